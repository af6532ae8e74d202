"""Bundles without a reservation, at a 1 MB relay through which other submissions are reserved."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)

PRIORITY_PAIRS = [(EXPEDITED, BULK), (NORMAL, NORMAL), (BULK, NORMAL)]
DIRECT_CONTACTS = make_bidirectional_contacts("rover", "earth", 5500, 5600, 2_000_000, 1)
DIRECT_OUTAGE = [
    make_fault(source, destination, 5400, 5700, announced=True)
    for source, destination in make_bidirectional_contacts("rover", "earth")
]


def make_relay_contacts(start, downlink_offset=500):
    downlink_start = start + downlink_offset
    return [
        *make_bidirectional_contacts("rover", "orbiter", start, start + 100, 2_000_000, 0.01),
        *make_bidirectional_contacts(
            "orbiter", "earth", downlink_start, downlink_start + 600, 1_000_000, 240
        ),
    ]


def count_deliveries(contacts, priorities, reserved_start, *, lifetime=None, faults=()):
    """Return the deliveries of 8 x 50 kB for the direct contact, and 8 x 100 kB for the relay."""
    route = {"source": "rover", "destination": "earth", "count": 8}
    flows = [
        make_flow(**route, size=50_000, start=5000, priority=priorities[0], lifetime=lifetime),
        make_flow(**route, size=100_000, start=reserved_start, priority=priorities[1]),
    ]
    run_config = make_run_config(
        contacts, flows, faults=faults, storage={"orbiter": 1_000_000}, payload_mode="virtual"
    )
    assert "reservations" in run_config.routing_tables
    run = RecordedRun(run_config)
    return [run.sum_field(schema.DELIVER, stream=stream) for stream in range(len(flows))]


def test_second_copies_do_not_block_reserved_submissions():
    """The direct contact is shorter than its round trip, so no custody signal returns."""
    contacts = [
        *make_bidirectional_contacts("rover", "earth", 5500, 5600, 2_000_000, 240),
        *make_relay_contacts(6000),
    ]
    direct_count, reserved_count = count_deliveries(contacts, (EXPEDITED, BULK), 5900)
    assert direct_count == 8
    assert reserved_count >= 4


def test_rerouted_bundles_and_reserved_submissions_fill_the_relay():
    contacts = [*DIRECT_CONTACTS, *make_relay_contacts(6000)]
    rerouted_count, reserved_count = count_deliveries(
        contacts, (EXPEDITED, BULK), 5900, faults=DIRECT_OUTAGE
    )
    assert rerouted_count == 8
    assert reserved_count >= 4


@pytest.mark.parametrize("priorities", PRIORITY_PAIRS)
def test_relay_accepts_bundles_that_leave_before_the_reserved_submissions_arrive(priorities):
    contacts = [*DIRECT_CONTACTS, *make_relay_contacts(6000), *make_relay_contacts(20_500, 1500)]
    counts = count_deliveries(contacts, priorities, 19_000, lifetime=10_800, faults=DIRECT_OUTAGE)
    assert counts == [8, 8]
