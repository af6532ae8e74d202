"""An overloaded pass carries whole products, not fragments of one that cannot complete."""

from itertools import combinations

import pytest

from lighttime.emulator.in_process import run_in_process
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, SECOND
from lighttime.protocol.routing.outbound_capacity import OutboundCapacity
from tests.emulator.test_state_pickle import run_with_restores
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

PASS_SIZE = 1_000_000


def sum_delivered_bytes(run):
    return sum(record.count * record.size for record in run.select_records(schema.DELIVER))


@pytest.mark.parametrize("lifetime_step", [10, 500, 1000])
@pytest.mark.parametrize(
    "sizes",
    [
        [800_000, 1_500_000],
        [1_500_000, 800_000],
        [900_000, 200_000],
        [600_000, 300_000, 600_000],
        [600_000, 600_000, 300_000],
    ],
)
def test_pass_of_one_megabyte_delivers_the_products_that_fit(sizes, lifetime_step):
    """`sizes` is in order of expiry. With the least `lifetime_step`, they share a class."""
    flows = [
        make_flow("rover", "earth", size=size, lifetime=1000 + lifetime_step * index)
        for index, size in enumerate(sizes)
    ]
    contacts = make_bidirectional_contacts("rover", "earth", 100, 200, 80_000)
    run = replay_audited(contacts, flows, end=5000, settings=["max_bundle_size=50000"])
    totals = [sum(subset) for count in (1, 2, 3) for subset in combinations(sizes, count)]
    assert sum_delivered_bytes(run) == max(total for total in totals if total < PASS_SIZE)


@pytest.mark.parametrize("planner", ["auto", "none"])
def test_product_with_a_deadline_is_not_held_for_an_equal_one_without(planner):
    flows = [
        make_flow("rover", "earth", size=600_000, lifetime=1000, deadline=190),
        make_flow("rover", "earth", size=600_000, lifetime=1010),
    ]
    settings = ["max_bundle_size=50000", f"routing.planner={planner}"]
    contacts = make_bidirectional_contacts("rover", "earth", 100, 200, 80_000)
    run = replay_audited(contacts, flows, end=5000, settings=settings)
    assert [record.stream for record in run.select_records(schema.DELIVER)] == [0]


def test_link_at_twice_its_capacity_completes_products_instead_of_their_first_fragments():
    flow = make_flow("rover", "earth", count=60, size=500_000, interval=25, lifetime=300)
    contacts = make_bidirectional_contacts("rover", "earth", 0, 1800, 80_000)
    run = replay_audited(contacts, [flow], settings=["max_bundle_size=20000"])
    assert sum_delivered_bytes(run) >= 0.9 * 1800 * 10_000


def test_overloaded_relay_prefers_the_product_whose_other_part_has_arrived():
    contacts = [
        *make_bidirectional_contacts("rover", "earth", 10, 70, 80_000),
        *make_bidirectional_contacts("rover", "relay", 100, 200, 1e6),
        *make_bidirectional_contacts("relay", "earth", 300, 365, 80_000),
    ]
    flows = [
        make_flow("rover", "earth", size=1_000_000, lifetime=1100),
        make_flow("relay", "earth", size=500_000, lifetime=1000),
    ]
    run = replay_audited(contacts, flows, settings=["max_bundle_size=50000"])
    assert sum_delivered_bytes(run) == 1_000_000


@pytest.mark.parametrize("planner", ["auto", "none"])
def test_bulk_overload_holds_no_normal_product(planner):
    """Stream 1 fits only the first pass, and only without the margin for the later hop."""
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 100, 1100, 80_000, 0.01),
        *make_bidirectional_contacts("rover", "relay", 4000, 5000, 80_000, 0.01),
        *make_bidirectional_contacts("relay", "earth", 0, 20_000, 1e6, 600),
    ]
    flows = [
        make_flow("rover", "earth", count=12, size=1_000_000, lifetime=10_000),
        make_flow("rover", "earth", size=2_000_000, start=50, lifetime=2000),
        make_flow("rover", "earth", count=20, size=1_000_000, lifetime=10_000, priority=BULK),
    ]
    settings = ["max_bundle_size=50000", f"routing.planner={planner}"]
    run = replay_audited(contacts, flows, settings=settings)
    assert [run.sum_field(schema.DELIVER, stream=stream) for stream in range(3)] == [12, 1, 5]


@pytest.mark.parametrize("duration", [500, 1700])
def test_last_lossy_track_repeats_what_it_cannot_repair(duration):
    """The track permits no repair, or one of the two or three that 1% of loss needs."""
    contacts = make_bidirectional_contacts("orbiter", "earth", 0, duration, 1e6, 600, 0.01)
    contacts += make_bidirectional_contacts("orbiter", "earth", 50_000, 60_000, 1e6, 600, 0.01)
    flow = make_flow("orbiter", "earth", count=3, size=2_000_000, interval=1, lifetime=20_000)
    run = replay_audited(contacts, [flow])
    assert run.sum_field(schema.DELIVER) == 3
    assert run.select_records(schema.DELIVER)[-1].time <= (duration + 601) * SECOND


def test_track_that_ends_before_any_report_can_leave_repeats_its_blocks():
    contacts = make_bidirectional_contacts("orbiter", "station", 0, 500, 1e6, 600, 0.01)
    contacts += make_bidirectional_contacts("station", "earth", 0, 60_000)
    contacts.append(("earth", "orbiter", 50_000, 60_000, 1e6, 600))
    flow = make_flow("orbiter", "earth", count=3, size=2_000_000, interval=1)
    assert replay_audited(contacts, [flow]).sum_field(schema.DELIVER) == 3


def test_node_that_holds_products_continues_from_its_pickle():
    flow = make_flow("rover", "earth", count=12, size=500_000, interval=10, lifetime=200)
    contacts = make_bidirectional_contacts("rover", "earth", 0, 400, 80_000)
    run_config = make_run_config(contacts, [flow], settings=["max_bundle_size=50000"])
    times = range(20 * SECOND, 300 * SECOND, 40 * SECOND)
    assert run_with_restores(run_config, times) == run_in_process(run_config)


def test_fast_link_into_a_full_relay_does_not_repeat_the_selection(monkeypatch):
    """The link could carry the backlog in 0.1 s, and the relay's passes carry a third of it."""
    selecting_nodes, load_windows = [], OutboundCapacity.load_windows

    def record_selection(capacity, now, end):
        selecting_nodes.append(capacity.router.node)
        load_windows(capacity, now, end)

    monkeypatch.setattr(OutboundCapacity, "load_windows", record_selection)
    contacts = make_bidirectional_contacts("instrument", "orbiter", 0, 14_000, 1e10, 0.01)
    for start in range(600, 14_000, 4000):
        contacts += make_bidirectional_contacts("orbiter", "earth", start, start + 2700, 80_000, 90)
    flow = make_flow("instrument", "earth", size=500_000, interval=25, count=400, lifetime=8000)
    run_config = make_run_config(
        contacts,
        [flow],
        storage={"orbiter": 4_000_000},
        end=14_000,
        payload_mode="virtual",
        settings=["max_bundle_size=25000"],
    )
    run_in_process(run_config)
    assert 0 < selecting_nodes.count(run_config.plan.flows[0].source.node) < 130
