"""Storage that a node keeps free for expedited bundles and for the floors of other classes."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, DAY, EXPEDITED, SECOND
from lighttime.protocol.custody.budget import RESERVE_DIVISOR, StorageBudget
from lighttime.protocol.custody.classes import LOCAL_CLASS, SOURCE_CLASS, get_traffic_class
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

CAPACITY = 1_000_000
CHARGE = 1000
SOURCE_SHARE = 100 * CHARGE
FREE_COUNT = CAPACITY // CHARGE - 1  # bundles beside the one of `make_budget`
RESERVE_COUNT = CAPACITY // RESERVE_DIVISOR // CHARGE  # the headroom included


def make_budget():
    budget = StorageBudget(CAPACITY, CHARGE)
    budget.add_usage(SOURCE_CLASS, CHARGE)
    return budget


def test_submissions_leave_one_expedited_bundle_and_transit_the_whole_expedited_reserve():
    budget = make_budget()
    bulk_class = get_traffic_class(1, BULK, DAY, DAY)
    transit_space = budget.measure_space(bulk_class, False, CHARGE, budget.used)
    assert budget.count_submittable(False, CHARGE, CHARGE) == FREE_COUNT - RESERVE_COUNT
    budget.expedited_reserve, budget.expedited_charge = 200 * CHARGE, CHARGE
    assert budget.measure_space(bulk_class, False, CHARGE, CHARGE) == transit_space - 200 * CHARGE
    assert budget.count_submittable(False, CHARGE, CHARGE) == FREE_COUNT - RESERVE_COUNT
    budget.expedited_charge = 50 * CHARGE
    assert budget.count_submittable(False, CHARGE, CHARGE) == FREE_COUNT - 50
    assert budget.count_submittable(True, CHARGE, CHARGE) == FREE_COUNT - 1  # the headroom


@pytest.mark.xfail(strict=True, reason="K25: a source also keeps storage for its neighbors")
@pytest.mark.parametrize("cause", ["full neighbor", "expedited submission"])
def test_source_refuses_only_within_one_bundle_or_two_percent_of_its_store(cause):
    budget = StorageBudget(CAPACITY, 20 * CHARGE)
    if cause == "full neighbor":
        budget.full_peers.add(1)
    else:
        budget.expedited_reserve = budget.expedited_charge = 50 * CHARGE
    assert budget.count_submittable(False, CHARGE, CHARGE) >= FREE_COUNT - RESERVE_COUNT


def test_one_large_bundle_keeps_at_most_a_quarter_of_the_store():
    budget = StorageBudget(CAPACITY)
    budget.grow_headroom(900 * CHARGE)
    assert budget.count_submittable(False, CHARGE, CHARGE) == 750


@pytest.mark.parametrize(
    ("reserve_count", "is_prompt", "is_kept"),
    [(100, True, True), (200, True, False), (100, False, False)],
)
def test_open_blocks_leave_an_expedited_reserve_of_up_to_an_eighth(
    reserve_count, is_prompt, is_kept
):
    budget = make_budget()
    budget.record_arrival(CHARGE, is_prompt)
    budget.expedited_reserve = reserve_count * CHARGE
    while budget.can_reserve(BULK, CHARGE):
        budget.add_reservation(CHARGE)
    assert budget.can_reserve(EXPEDITED, budget.expedited_reserve) == is_kept
    assert budget.is_mostly_reserved() == is_kept


def test_open_blocks_and_unread_deliveries_leave_space_for_an_expedited_block():
    reserving, delivering = make_budget(), make_budget()
    while reserving.can_reserve(BULK, CHARGE):
        reserving.add_reservation(CHARGE)
    while delivering.can_reserve(BULK, CHARGE):
        delivering.add_usage(LOCAL_CLASS, CHARGE)
    for budget in (reserving, delivering):
        assert budget.get_free_size() == CAPACITY // 100
        assert budget.can_reserve(EXPEDITED, CAPACITY // 100)


def test_advertised_credit_does_not_take_the_floor_of_another_class():
    budget = make_budget()
    busy_class, idle_class = (get_traffic_class(node, BULK, DAY, DAY) for node in (1, 2))
    floors = {idle_class: 200 * CHARGE}
    budget.set_floors(floors)
    space = budget.measure_space(busy_class, False, CHARGE, budget.used, credit=CAPACITY)
    assert space == CAPACITY - budget.used - budget.headroom - 200 * CHARGE


def test_bulk_in_transit_leaves_unused_floors_for_expedited_bundles():
    budget = make_budget()
    bulk_class, idle_class = (get_traffic_class(node, BULK, DAY, DAY) for node in (1, 2))
    expedited_class = get_traffic_class(1, EXPEDITED, DAY, DAY)
    budget.set_floors({idle_class: 200 * CHARGE})
    budget.add_usage(bulk_class, budget.measure_space(bulk_class, False, CHARGE, budget.used))
    space = budget.measure_space(expedited_class, True, CHARGE, budget.used)
    assert space == 200 * CHARGE  # it may take the floors of lower priorities


def test_class_borrows_up_to_half_of_the_store_beside_an_unused_share():
    budget = StorageBudget(CAPACITY, CHARGE)
    busy_class, idle_class = (get_traffic_class(node, BULK, DAY, DAY) for node in (1, 2))
    budget.add_usage(busy_class, CHARGE)
    assert budget.measure_space(busy_class, False, CHARGE, CHARGE) == budget.shared_limit - CHARGE
    budget.set_shares({idle_class: 100 * CHARGE}, {})
    assert budget.measure_space(busy_class, False, CHARGE, CHARGE) == CAPACITY // 2 - CHARGE
    budget.set_shares({idle_class: 100 * CHARGE, busy_class: 800 * CHARGE}, {})
    assert budget.measure_space(busy_class, False, CHARGE, CHARGE) == 799 * CHARGE


def make_relay_budget():
    """Return a budget with one bundle in transit, and a firm share for 100 submissions."""
    budget = StorageBudget(CAPACITY, CHARGE)
    budget.add_usage(get_traffic_class(0, BULK, DAY, DAY), CHARGE)
    shares = {SOURCE_CLASS: SOURCE_SHARE}
    budget.set_floors({}, SOURCE_SHARE)
    budget.set_shares(shares, shares)
    return budget


def fill_with_transit(budget, priority, destination=0):
    key = get_traffic_class(destination, priority, DAY, DAY)
    space = budget.measure_space(key, priority == EXPEDITED, CHARGE, budget.used, credit=CAPACITY)
    budget.add_usage(key, space)


@pytest.mark.parametrize("priority", [BULK, EXPEDITED])
def test_advertised_credit_and_new_classes_leave_the_source_share(priority):
    budget = make_relay_budget()
    for destination in range(200):
        fill_with_transit(budget, priority, destination)
    assert budget.count_submittable(False, CHARGE, CHARGE) == 100


def test_open_blocks_leave_the_source_share():
    budget = make_relay_budget()
    budget.grow_headroom(50 * CHARGE)
    while budget.can_reserve(BULK, CHARGE):
        budget.add_reservation(CHARGE)
    assert budget.count_submittable(False, CHARGE, CHARGE) == 100


def test_floor_that_is_added_to_a_full_store_does_not_displace_the_source_share():
    budget = make_relay_budget()
    fill_with_transit(budget, BULK)
    budget.set_floors({get_traffic_class(1, BULK, DAY, DAY): 200 * CHARGE}, SOURCE_SHARE)
    assert budget.count_submittable(False, CHARGE, CHARGE) == 100


def test_source_share_does_not_grow_into_an_existing_floor():
    budget = make_relay_budget()
    idle_class = get_traffic_class(1, BULK, DAY, DAY)
    floors = {idle_class: 200 * CHARGE}
    budget.set_floors(floors, SOURCE_SHARE)
    fill_with_transit(budget, BULK)
    budget.set_floors(floors, 3 * SOURCE_SHARE)
    assert budget.count_submittable(False, CHARGE, CHARGE) == 100
    assert budget.measure_space(idle_class, False, CHARGE, budget.used) == 200 * CHARGE


def test_declined_expedited_bundle_has_a_reserve_before_its_sender_can_request_one():
    """The relay can reserve the bundle's block, but its store is too full for transit."""
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 900, 1e6, 100),
        *make_bidirectional_contacts("relay", "b", 500, 900),
    ]
    flows = [
        make_flow("relay", "b", size=850_000, priority=BULK),
        make_flow("a", "b", size=99_744, priority=EXPEDITED),
    ]
    options = {"storage": {"relay": CAPACITY}, "settings": ["routing.algorithm=cgr"]}

    run_config = make_run_config(contacts, flows, **options)
    del run_config.routing_tables["transit_load"]

    def check_reserve(simulation):
        budget = simulation.nodes[1].agent.custodian.budget
        simulation.run_until(100 * SECOND)
        assert budget.expedited_reserve == 0
        simulation.run_until(110 * SECOND)
        assert budget.expedited_reserve == 100_000

    run = RecordedRun(run_config, drive_simulation=check_reserve)
    assert run.select_records(schema.DECLINE, node="relay")[0].time < 110 * SECOND
