"""Storage that a node keeps free for expedited bundles and for the floors of other classes."""

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, DAY, EXPEDITED, SECOND
from lighttime.protocol.custody.budget import LargestCharges, StorageBudget
from lighttime.protocol.custody.classes import SOURCE_CLASS, get_traffic_class
from tests.support.records import RecordedRun
from tests.support.scenarios import both_ways, make_flow, make_run_config

CAPACITY = 1_000_000
CHARGE = 1000


def make_budget():
    budget = StorageBudget(0, CAPACITY, LargestCharges(CHARGE, CHARGE, CHARGE))
    budget.add_usage(SOURCE_CLASS, CHARGE)
    return budget


def test_claimed_storage_is_unavailable_to_bulk_but_not_to_expedited_submissions():
    budget = make_budget()
    bulk_count = budget.count_submittable(BULK, CHARGE, CHARGE)
    expedited_count = budget.count_submittable(EXPEDITED, CHARGE, CHARGE)
    budget.claimed_size = 200 * CHARGE
    assert budget.count_submittable(BULK, CHARGE, CHARGE) == bulk_count - 200
    assert budget.count_submittable(EXPEDITED, CHARGE, CHARGE) == expedited_count


def test_advertised_credit_does_not_take_the_floor_of_another_class():
    budget = make_budget()
    busy_class, idle_class = (get_traffic_class(node, BULK, DAY, DAY) for node in (1, 2))
    floors = {idle_class: 200 * CHARGE}
    budget.set_guarantees(floors, floors, floors)
    assert 750 < budget.count_admissible(busy_class, CHARGE, credit=CAPACITY) < 800


def test_declined_expedited_bundle_has_a_claim_before_its_sender_can_request_one():
    """The relay can reserve the bundle's block, but its store is too full for transit."""
    contacts = [*both_ways("a", "relay", 0, 900, 1e6, 100), *both_ways("relay", "b", 500, 900)]
    flows = [
        make_flow("relay", "b", size=850_000, priority=BULK),
        make_flow("a", "b", size=99_744, priority=EXPEDITED),
    ]
    options = {"storage": {"relay": CAPACITY}, "settings": ["routing.algorithm=cgr"]}

    def check_claim(simulation):
        budget = simulation.nodes[1].agent.custodian.budget
        simulation.run_until(100 * SECOND)
        assert budget.claimed_size == 0
        simulation.run_until(110 * SECOND)
        assert budget.claimed_size == 100_000

    run = RecordedRun(make_run_config(contacts, flows, **options), drive_simulation=check_claim)
    assert run.select_records(schema.DECLINE, node="relay")[0].time < 110 * SECOND
