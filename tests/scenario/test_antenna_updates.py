"""A distant transmitter does not act on a plan update, or on a light time, before it knows it."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from tests.support.records import RecordedRun
from tests.support.scenarios import make_fault, make_flow, make_run_config

MARS_PASS = ("mars", "station", 700, 2000, 1e5, 600)
MOON_PASS = ("moon", "station", 1000, 1800, 1e5, 1)
FLOWS = [make_flow(name, "station", count=100, size=100_000) for name in ("mars", "moon")]


def replay_audited(contacts, antennas, **options):
    options |= {"antennas": antennas, "payload_mode": "virtual", "end": 3000}
    run = RecordedRun(make_run_config(contacts, FLOWS, **options))
    assert audit_ledgers(run.run_config, run.ledgers).violations == []
    return run


@pytest.mark.parametrize(
    "antennas",
    [
        {"station": 1},
        pytest.param(
            {"station": 1, "mars": 1},
            marks=pytest.mark.xfail(strict=True, reason="it follows the allocation in force"),
        ),
    ],
)
@pytest.mark.parametrize("faults", [[], [make_fault("moon", "station", 1100, 1200)]])
def test_transmitter_continues_until_it_learns_that_the_antenna_is_taken(antennas, faults):
    updates = [(1000, [MARS_PASS, MOON_PASS])]
    run = replay_audited([MARS_PASS], antennas, plan_updates=updates, faults=faults)
    starts = [burst.start for burst in run.select_records(schema.TRANSMIT, node="mars")]
    assert starts[0] == 700 * SECOND
    assert not any(1000 * SECOND <= start < 1200 * SECOND for start in starts)
    received = run.select_records(schema.RECEIVE, node="station")
    assert not any(700 * SECOND <= record.start < 1000 * SECOND for record in received)


@pytest.mark.xfail(strict=True, reason="antennas follow the planned light time")
def test_one_antenna_receives_one_neighbor_at_a_time_after_a_change_of_delay():
    contacts = [("mars", "station", 0, 390, 1e5, 600), MOON_PASS]
    faults = [make_fault("mars", "station", delay=900)]
    run = replay_audited(contacts, {"station": 1}, faults=faults)
    received = run.select_records(schema.RECEIVE, node="station")
    mars_end = max(record.arrival for record in received if record.start < 390 * SECOND)
    assert mars_end <= min(record.arrival for record in received if record.start >= 1000 * SECOND)
