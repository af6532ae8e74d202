"""A plan update that changes no contact costs neither deliveries nor memory."""

import tracemalloc

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import SECOND
from lighttime.solvers.planned_past import PlannedPast, RemainingTraffic
from tests.support.scenarios import make_flow, make_run_config

PASSES = [
    ("r0", "o0", 16000, 16900, 0.01),
    ("r0", "o0", 20000, 20600, 0.01),
    ("r0", "o1", 12000, 12600, 0.01),
    ("r0", "o1", 14000, 14600, 0.01),
    ("r0", "o2", 16000, 17100, 0.01),
    ("r1", "o0", 4000, 5100, 0.01),
    ("r1", "o0", 20000, 20800, 0.01),
    ("r1", "o1", 10000, 11100, 0.01),
    ("r1", "o1", 14000, 14500, 0.01),
    ("r1", "o2", 10000, 10700, 0.01),
    ("o0", "st", 12000, 12900, 600),
    ("o0", "st", 30000, 30300, 600),
    ("o1", "st", 12000, 12600, 600),
    ("o1", "st", 20000, 20300, 600),
    ("o2", "st", 16000, 16900, 600),
]
CONTACTS = [
    contact
    for sender, receiver, start, end, delay in PASSES
    for contact in (
        (sender, receiver, start, end, 200_000, delay),
        (receiver, sender, start + delay, end + delay + 200, 256_000, delay),
    )
]


@pytest.mark.parametrize("update_times", [[], [13_500]], ids=str)
def test_update_with_the_same_usable_contacts_delivers_every_product(update_times):
    flows = [
        make_flow(rover, "st", size=2_812_500, interval=10, count=10, lifetime=29_000)
        for rover in ("r0", "r1")
    ]
    unusable_contact = ("o0", "st", 39_000, 39_100, 200_000, 600)  # without it, nothing is planned
    run_config = make_run_config(
        CONTACTS,
        flows,
        plan_updates=[(time, [*CONTACTS, unusable_contact]) for time in update_times],
        end=40_000,
        payload_mode="virtual",
    )
    assert audit_ledgers(run_config, run_in_process(run_config)).bundles.delivered == 20


def test_remaining_traffic_takes_no_memory_per_submission():
    submission_count = 3_000_000
    flow = make_flow("r0", "st", size=10, interval=0.001, count=submission_count)
    run_config = make_run_config(CONTACTS, [flow], payload_mode="virtual")
    past = PlannedPast([0, 3500 * SECOND], [run_config.routing_tables])
    tracemalloc.start()
    try:
        RemainingTraffic(run_config.plan, run_config.settings.processing_delay, past)
        peak_size = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert peak_size < 16 * submission_count
