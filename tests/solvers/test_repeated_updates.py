"""Several plan updates that change no contact cost no delivery."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from tests.support.scenarios import make_flow, make_run_config

PASSES = [
    ("r0", "o0", 12000, 12800, 0.01),
    ("r0", "o0", 14000, 14400, 0.01),
    ("r0", "o2", 10000, 10900, 0.01),
    ("r0", "o2", 14000, 15000, 0.01),
    ("r1", "o0", 10000, 10900, 0.01),
    ("r1", "o1", 2000, 2600, 0.01),
    ("r1", "o2", 8000, 9000, 0.01),
    ("o0", "st", 20000, 20900, 600),
    ("o1", "st", 16000, 16600, 600),
    ("o2", "st", 12000, 12900, 600),
    ("o2", "st", 16000, 17100, 600),
]
CONTACTS = [
    contact
    for sender, receiver, start, end, delay in PASSES
    for contact in (
        (sender, receiver, start, end, 200_000, delay),
        (receiver, sender, start + delay, end + delay + 200, 256_000, delay),
    )
]
LOST_PRODUCTS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="open-repeated-unchanged-updates-lose-products.md"
)


@pytest.mark.parametrize(
    "update_times", [[13_500], pytest.param([12_050, 12_200, 13_500], marks=LOST_PRODUCTS)], ids=str
)
def test_updates_during_a_pass_deliver_every_product(update_times):
    flows = [
        make_flow(rover, "st", size=4_000_000, interval=interval, count=10, lifetime=29_000)
        for rover, interval in (("r0", 300), ("r1", 10))
    ]
    run_config = make_run_config(
        CONTACTS,
        flows,
        plan_updates=[(time, CONTACTS) for time in update_times],
        end=40_000,
        payload_mode="virtual",
    )
    assert audit_ledgers(run_config, run_in_process(run_config)).bundles.delivered == 20
