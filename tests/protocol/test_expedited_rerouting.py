"""Bulk gets no airtime while an expedited bundle leaves a next hop and returns to it."""

from lighttime.plan.constants import BULK, EXPEDITED
from tests.protocol.test_expedited_hops import assert_full_delivery, list_passing_bursts
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def test_replanned_bundle_does_not_wait_for_the_previous_hop_that_it_avoids():
    contacts = [
        ("source", "relay", 0, 10),
        ("relay", "source", 1000, 1010),
        *make_bidirectional_contacts("source", "sink", 1020, 1030),
        *(
            c
            for start in (100, 500, 1500)
            for c in make_bidirectional_contacts("relay", "next", start, start + 10)
        ),
        *(
            c
            for start in (120, 2000)
            for c in make_bidirectional_contacts("next", "sink", start, start + 10)
        ),
    ]
    flows = [
        make_flow("source", "sink", priority=EXPEDITED),
        make_flow("relay", "next", priority=BULK, count=5),
    ]
    faults = [make_fault("relay", "next", 100, 110, announced=True)]
    run = RecordedRun(make_run_config(contacts, flows, faults=faults))
    assert list_passing_bursts(run, "relay", 10) == []
    assert_full_delivery(run)
