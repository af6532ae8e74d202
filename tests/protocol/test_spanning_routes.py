"""A bundle that no remaining pass can carry whole is sent as one block over several passes."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_fault, make_flow

END_S = 40_000
SIZE = 900_000


def list_passes(first, second, duration=120, rate=32_000, offset=0, loss=0.0):
    """Return a pass per 600 s, by default of 480 kB."""
    starts = range(offset, END_S, 600)
    return [
        c
        for t in starts
        for c in make_bidirectional_contacts(first, second, t, t + duration, rate, 1, loss)
    ]


def replay_lost_pass(flows, short_passes=None, *, is_announced=False, faults=(), **options):
    """The flows from rover are fragmented for the relay's only pass, which is lost."""
    contacts = make_bidirectional_contacts("rover", "relay", 300, 400, 2e6)
    contacts += make_bidirectional_contacts("relay", "earth", 0, END_S, 2e6)
    contacts += short_passes or list_passes("rover", "earth", offset=600)
    faults = [make_fault("rover", "relay", announced=is_announced), *faults]
    return replay_audited(contacts, flows, faults=faults, **options)


@pytest.mark.parametrize("is_announced", [False, True])
@pytest.mark.parametrize("priority", [BULK, NORMAL, EXPEDITED])
@pytest.mark.parametrize("size", [SIZE, 3 * SIZE])
def test_flow_whose_large_pass_is_lost_takes_short_ones(size, priority, is_announced):
    flow = make_flow("rover", "earth", count=4, size=size, priority=priority)
    run = replay_lost_pass([flow], is_announced=is_announced)
    assert run.sum_field(schema.DELIVER, stream=0) == 4


def test_relay_whose_large_pass_is_lost_takes_short_ones():
    contacts = make_bidirectional_contacts(
        "rover", "relay", 0, 100, 2e6
    ) + make_bidirectional_contacts("relay", "earth", 200, 300, 2e6)
    contacts += list_passes("relay", "orbiter", offset=600, loss=0.01)
    contacts += list_passes("orbiter", "earth", offset=900)
    flows = [make_flow("rover", "earth", count=4, size=SIZE)]
    run = replay_audited(contacts, flows, faults=[make_fault("relay", "earth")])
    assert run.sum_field(schema.DELIVER) == 4


def test_stored_bundles_take_short_passes_after_a_plan_update_withdraws_the_large_one():
    short_passes = list_passes("rover", "earth", offset=600)
    contacts = [
        *make_bidirectional_contacts("rover", "earth", 300, 400, 2e6, 1, 0, "ka"),
        *short_passes,
    ]
    flows = [make_flow("rover", "earth", count=4, size=SIZE)]
    run = replay_audited(contacts, flows, plan_updates=[(100, short_passes)])
    assert run.sum_field(schema.DELIVER) == 4


@pytest.mark.parametrize("node", ["rover", "earth"])
def test_crash_between_the_passes_of_a_block_loses_nothing(node):
    flows = [make_flow("rover", "earth", count=4, size=SIZE)]
    assert replay_lost_pass(flows, crashes=[(node, 900, 10)]).sum_field(schema.DELIVER) == 4


def test_silent_neighbor_is_replaced_by_another_with_short_passes():
    passes = list_passes("rover", "earth", offset=600) + list_passes("rover", "orbiter", offset=900)
    passes += make_bidirectional_contacts("orbiter", "earth", 0, END_S, 2e6)
    flows = [make_flow("rover", "earth", count=8, size=SIZE)]
    run = replay_lost_pass(flows, passes, faults=[make_fault("rover", "earth")])
    assert run.sum_field(schema.DELIVER) == 8


def replay_failed_relay(fault, count=4):
    """The relay's passes recur until the plan's end, and the direct ones start after the first."""
    contacts = [
        c
        for t in range(300, END_S, 3600)
        for c in make_bidirectional_contacts("rover", "relay", t, t + 100)
    ]
    contacts += make_bidirectional_contacts("relay", "earth", 0, END_S) + list_passes(
        "rover", "earth", offset=600
    )
    flows = [make_flow("rover", "earth", count=count, size=SIZE)]
    return replay_audited(contacts, flows, faults=[fault])


@pytest.mark.parametrize("is_announced", [False, True])
def test_bundles_do_not_wait_for_the_last_large_pass_of_a_failed_relay(is_announced):
    run = replay_failed_relay(make_fault("rover", "relay", announced=is_announced))
    assert run.sum_field(schema.DELIVER) == 4


def test_bundles_return_to_a_relay_that_answers_again():
    run = replay_failed_relay(make_fault("rover", "relay", 0, 36_000), count=12)
    assert run.sum_field(schema.DELIVER) == 12


def test_submissions_that_cannot_complete_take_no_airtime():
    flows = [
        make_flow("rover", "earth", count=4, size=3 * SIZE, lifetime=5500),
        make_flow(
            "rover", "earth", count=10, size=100_000, start=500, lifetime=5000, priority=BULK
        ),
    ]
    run = replay_lost_pass(flows, is_announced=True)
    assert [run.sum_field(schema.DELIVER, stream=stream) for stream in (0, 1)] == [1, 10]


def test_small_bundles_on_a_slow_link_keep_no_backlog_from_a_relay_with_space():
    contacts = list_passes("rover", "earth", duration=30, rate=1000)
    contacts += make_bidirectional_contacts("rover", "relay", 24_000, 24_100, 2e6)
    contacts += make_bidirectional_contacts("relay", "earth", 30_000, END_S, 2e6)
    flows = [
        make_flow("rover", "earth", count=400, size=512, interval=0.01),
        make_flow("rover", "earth", count=148, size=100_000, start=10),
    ]
    run = replay_audited(contacts, flows, storage={"relay": 20_000_000})
    assert [run.sum_field(schema.DELIVER, stream=stream) for stream in (0, 1)] == [400, 148]


def test_late_pass_for_a_few_bundles_keeps_no_backlog_from_a_relay_with_space():
    contacts = make_bidirectional_contacts("rover", "earth", 35_000, 35_010, 1e6)
    contacts += make_bidirectional_contacts("rover", "relay", 24_000, 24_100, 2e6)
    contacts += make_bidirectional_contacts("relay", "earth", 30_000, END_S, 2e6)
    flows = [make_flow("rover", "earth", count=150, size=100_000)]
    run = replay_audited(contacts, flows, storage={"relay": 20_000_000})
    assert run.sum_field(schema.DELIVER) == 150
