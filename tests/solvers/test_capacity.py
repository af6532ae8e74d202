"""The capacity bound against an exhaustive search over transmission schedules."""

import itertools
from dataclasses import replace
from random import Random

import pytest

from lighttime.plan.model import Policy
from lighttime.plan.settings import Settings
from lighttime.solvers import capacity
from lighttime.solvers.capacity import (
    Bottleneck,
    compute_capacity_bound,
    compute_submission_bound,
    describe_bottleneck,
)
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

NODE_NAMES = "abcd"
HORIZON = 12
BYTE_PER_SECOND = 8


def search_best_schedule(contacts, submissions, storage):
    """Return the most bytes that reach "d" when each contact carries 0 or 1 byte per second."""
    states = {((0, 0, 0), ()): 0}  # (stored bytes, bytes in flight) -> delivered bytes
    for time in range(HORIZON):
        active = [contact for contact in contacts if contact[2] <= time < contact[3]]
        successors = {}
        for (stored, in_flight), delivered in states.items():
            for choice in itertools.product((False, True), repeat=len(active)):
                sent = list(itertools.compress(active, choice))
                levels = tuple(
                    min(
                        storage[node],
                        level
                        + [*in_flight, *submissions].count((time, node))
                        - sum(contact[0] == node for contact in sent),
                    )
                    for node, level in zip("abc", stored, strict=True)
                )
                if min(levels) < 0:
                    continue
                arrivals = [(time + contact[5] + 1, contact[1]) for contact in sent]
                pending = [
                    item for item in (*in_flight, *arrivals) if item[0] > time and item[1] != "d"
                ]
                state = (levels, tuple(sorted(pending)))
                total = delivered + sum(node == "d" for _, node in arrivals)
                successors[state] = max(total, successors.get(state, 0))
        states = successors
    return max(states.values())


@pytest.mark.parametrize("seed", range(40))
def test_bound_equals_the_best_schedule_and_coarsening_only_raises_it(seed, monkeypatch):
    random = Random(seed)
    contacts = []
    for ends in ["ab", "cd", *random.sample(["ac", "ba", "bc", "bd", "cb"], 3)]:
        start = random.randrange(HORIZON - 4)
        end = start + random.randint(1, 4)
        contacts.append((*ends, start, end, BYTE_PER_SECOND, random.randrange(2)))
    submissions = [(random.randrange(6), random.choice("aab")) for _ in range(8)]
    storage = {"a": 8, "b": random.randint(1, 4), "c": random.randint(1, 2)}
    flows = [make_flow(node, "d", size=1, start=time) for time, node in submissions]
    plan = make_scenario(contacts, flows, nodes=NODE_NAMES, storage=storage, end=20).plan
    expected = search_best_schedule(contacts, submissions, storage)
    monkeypatch.setattr(capacity, "_MAX_GRID_COUNT", 20)  # the schedule's one-second slots
    # The search frees storage at transmission. That of test_path_bound.py awaits the signals.
    monkeypatch.setattr(capacity, "expand_with_unconfirmed_copies", lambda *_: None)
    assert compute_capacity_bound(plan, Settings()).deliverable_bytes == expected
    monkeypatch.setattr(capacity, "_MAX_VERTEX_COUNT", 10)
    assert compute_capacity_bound(plan, Settings()).deliverable_bytes >= expected


def make_chain(count, storage=None, **flow_options):
    contacts = [("rover", "relay", 0, 100, 8000), ("relay", "earth", 200, 250, 8000)]
    flows = [make_flow("rover", "earth", count=count, interval=0.01, **flow_options)]
    return make_scenario(contacts, flows, storage=storage).plan


def test_minimum_cut_names_a_link():
    plan = make_chain(80)
    bound = compute_capacity_bound(plan, Settings())
    assert bound.offered_bytes == 80_000
    assert bound.deliverable_bytes == pytest.approx(50_000, rel=0.002)
    assert describe_bottleneck(plan, bound).startswith("relay->earth (50")


def test_minimum_cut_names_a_store():
    bound = compute_capacity_bound(make_chain(80, {"relay": 30_000}), Settings())
    assert (bound.deliverable_bytes, bound.bottlenecks) == (30_000, [Bottleneck(1, -1, 30_000)])


def test_store_that_fills_repeatedly_is_described_by_its_budget():
    contacts = [("a", "relay", start, start + 100) for start in (0, 400, 800)]
    contacts += [("relay", "b", start, start + 100) for start in (200, 600, 1000)]
    contacts.append(("b", "relay", 0, 1100))
    flow = make_flow("a", "b", size=200_000)
    plan = make_scenario(contacts, [flow], storage={"relay": 30_000}).plan
    description = describe_bottleneck(plan, compute_capacity_bound(plan, Settings()))
    assert description.startswith("relay storage (30 kB, full 3 times)")


@pytest.mark.parametrize("pass_count", [4, 900])
@pytest.mark.parametrize(("size", "max_load"), [(50_000, 0.4), (15_000, 1.33)])
def test_relay_takes_one_store_in_a_pass_shorter_than_its_round_trip(pass_count, size, max_load):
    contacts = []
    for start in range(0, 10_000 * pass_count, 10_000):
        contacts += make_bidirectional_contacts(
            "rover", "relay", start + 1000, start + 1500, 2000, 0
        )
        contacts += make_bidirectional_contacts("relay", "earth", start, start + 7000, 2000, 600)
    flow = make_flow("rover", "earth", count=pass_count, size=size, interval=10_000)
    plan = make_scenario(contacts, [flow], storage={"relay": 20_000}).plan
    bound = compute_capacity_bound(plan, Settings())
    assert bound.deliverable_bytes == pass_count * min(size, 20_000)
    assert bound.max_load == pytest.approx(max_load, rel=0.03)
    assert describe_bottleneck(plan, bound).startswith("relay storage (20 kB")


def test_uncongested_plan_reports_the_load_factor_that_saturates_it():
    bound = compute_capacity_bound(make_chain(20), Settings())
    assert (bound.deliverable_bytes, bound.load_factor) == (20_000, pytest.approx(2.5, rel=0.01))
    assert "at 2.5 times" in describe_bottleneck(make_chain(20), bound)


def test_nothing_is_deliverable_after_the_last_expiry():
    plan = make_chain(20, lifetime=150)
    bound = compute_capacity_bound(plan, Settings())
    assert bound.deliverable_bytes == 0
    assert describe_bottleneck(plan, bound).endswith("20 kB has no permitted route in time")


def test_plan_without_traffic_has_a_zero_bound():
    bound = compute_capacity_bound(make_scenario([("a", "b", 0, 10)]).plan, Settings())
    assert (bound.offered_bytes, bound.deliverable_bytes, bound.bottlenecks) == (0, 0, [])


def test_opposite_flows_do_not_satisfy_each_other():
    flows = [make_flow("a", "b"), make_flow("b", "a")]
    plan = make_scenario([("a", "b", 0, 10)], flows).plan
    assert compute_capacity_bound(plan, Settings()).deliverable_bytes == 1000


def test_policy_excludes_a_link():
    contacts = [("a", "b", 0, 10, 10**6, 1, 0.0, "high"), ("a", "b", 0, 10, 80_000, 1, 0.0, "low")]
    plan = make_scenario(contacts, [make_flow("a", "b", size=10**6)]).plan
    policy = Policy(0, plan.flows[0].source, plan.flows[0].destination, 0b10)
    bound = compute_capacity_bound(replace(plan, policies=[policy]), Settings())
    assert bound.deliverable_bytes == pytest.approx(100_000, rel=0.001)


@pytest.mark.parametrize(
    ("green_size", "expected"), [(0, 40_000), (5000, 45_000), (10_000, 50_000), (50_000, 50_000)]
)
def test_submissions_need_no_capacity_for_their_green_bytes(green_size, expected):
    flows = [make_flow("a", "b", size=50_000, green_size=green_size)]
    plan = make_scenario([("a", "b", 0, 40, 8000)], flows).plan
    bound = compute_submission_bound(plan, Settings())
    assert (bound.offered_bytes, bound.deliverable_bytes) == (50_000, expected)


@pytest.mark.parametrize("count", [3, 47, 80, 900])
def test_load_bound_is_within_five_percent(count):
    bound = compute_capacity_bound(make_chain(count), Settings())
    assert 1 <= bound.max_load / (50 / count) < 1.05


def test_node_without_transit_sends_only_its_own_bundles():
    contacts = [("a", "b", 0, 10), ("b", "c", 0, 20), ("a", "c", 0, 10, 8000)]
    plan = make_scenario(contacts, [make_flow("a", "c", size=50_000)], non_transit="ab").plan
    assert compute_capacity_bound(plan, Settings()).deliverable_bytes == pytest.approx(
        10_000, abs=99
    )
