"""The path bound against an exhaustive search over the transmissions of each byte."""

import dataclasses
from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from lighttime.plan.settings import Settings
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.resolve import build_run_config
from lighttime.solvers import capacity, path_bound
from lighttime.solvers.bottleneck import assess_capacity
from lighttime.solvers.capacity import compute_capacity_bound, describe_bottleneck
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from tests.support.small_networks import make_random_relay_scenario, make_random_scenario

PLAN_END = 20
BYTE_PER_SECOND = 8


def compute_bounds(plan):
    """Return the (path, flow) bounds."""
    bounds = path_bound.compute_path_bound, compute_capacity_bound
    return tuple(compute(plan, Settings()).deliverable_bytes for compute in bounds)


def enumerate_paths(contacts, nodes, time, destination):
    """Yield each loop-free list of (contact, departure) from `nodes[-1]`, in one-second slots."""
    if nodes[-1] == destination:
        yield []
        return
    for contact in contacts:
        sender, receiver, start, end, _, delay = contact
        if sender == nodes[-1] and receiver not in nodes:
            for slot in range(max(time, start), end):
                for rest in enumerate_paths(
                    contacts, nodes + receiver, slot + delay + 1, destination
                ):
                    yield [(contact, slot), *rest]


def list_resource_sets(contacts, source, created, expiry, includes_release):
    """Return the contact slots and (node, time) storage units of each timely path to "d".

    With `includes_release`, a unit is the storage just before its time, and otherwise just after.
    """
    resource_sets = []
    for path in enumerate_paths(contacts, source, created, "d"):
        resources, arrival = list(path), created
        for (sender, receiver, *_, delay), slot in path:
            stored, arrival = arrival, slot + delay + 1
            replies = enumerate_paths(contacts, receiver, arrival, sender)
            release = min([expiry, *(time + contact[5] for *_, (contact, time) in replies)])
            release += includes_release
            resources += [(sender, time) for time in range(stored + 1, min(release, PLAN_END))]
        if arrival <= expiry:
            resource_sets.append(Counter(resources))
    return resource_sets


def count_most_delivered(choices, storage, used):
    if not choices:
        return 0
    best = count_most_delivered(choices[1:], storage, used)
    for resources in choices[0]:
        if all(used[key] < storage.get(key[0], 1) for key in resources):
            count = 1 + count_most_delivered(choices[1:], storage, used + resources)
            if count > best:
                return count
    return best


def make_searched_plan(random, includes_release):
    """Return a random plan, and the most bytes that any schedule delivers."""
    contacts = []
    for ends in ["ab", "bd", *random.sample(["ac", "ba", "bc", "cd", "db", "dc"], 4)]:
        start = random.randrange(7)
        end = start + random.randint(2, 4)
        contacts.append((*ends, start, end, BYTE_PER_SECOND, random.randrange(2)))
    lifetimes = random.choice(((3, 5, 30), (30,)))
    submissions = [(random.randrange(5), random.choice(lifetimes)) for _ in range(5)]
    storage = {"a": 5, "b": random.randint(1, 2), "c": 1}
    choices = [
        list_resource_sets(contacts, "a", time, time + lifetime, includes_release)
        for time, lifetime in submissions
    ]
    flows = [
        make_flow("a", "d", size=1, start=time, lifetime=lifetime) for time, lifetime in submissions
    ]
    plan = make_scenario(contacts, flows, nodes="abcd", storage=storage, end=PLAN_END).plan
    return plan, count_most_delivered(choices, storage, Counter())


def test_bound_is_at_least_the_best_schedule_and_usually_equals_it(monkeypatch):
    monkeypatch.setattr(path_bound, "_MAX_GRID_COUNT", PLAN_END)
    monkeypatch.setattr(capacity, "expand_with_unconfirmed_copies", lambda *_: None)
    random = Random(0)
    exact_count = tighter_count = 0
    for _ in range(40):
        plan, expected = make_searched_plan(random, includes_release=False)
        tight, loose = compute_bounds(plan)
        assert expected <= tight <= loose
        exact_count += tight == expected
        tighter_count += tight < loose
    assert exact_count >= 36
    assert tighter_count >= 20


def test_bound_of_large_plans_is_at_least_the_best_schedule(monkeypatch):
    monkeypatch.setattr(path_bound, "_MAX_FLOW_COUNT", 0)
    monkeypatch.setattr(capacity, "expand_with_unconfirmed_copies", lambda *_: None)
    random, tighter_count = Random(0), 0
    for _ in range(100):
        plan, expected = make_searched_plan(random, includes_release=False)
        tight, loose = compute_bounds(plan)
        assert expected <= tight <= loose
        tighter_count += tight < loose
    assert tighter_count >= 10


def test_large_plan_limits_a_periodic_flow_to_the_contacts_within_two_lifetimes():
    contacts = [("a", "b", 0, 3_100_000, 1600, 0)]
    contacts += [("a", "c", 1000 * n, 1000 * n + 10, 10**9, 0) for n in range(1, 3100)]
    contacts += [("c", "b", 3_099_000, 3_099_500, 10**9, 0)]
    flows = [make_flow("a", "b", count=3000, size=100_000, interval=1000, lifetime=4000)]
    plan = make_scenario(contacts, [*flows, make_flow("a", "b", lifetime=3_100_000)]).plan
    assert compute_capacity_bound(plan, Settings()).max_load > 100
    assert 2 <= path_bound.compute_path_bound(plan, Settings()).max_load <= 4.01


def test_flow_bound_with_gates_is_at_least_the_best_schedule():
    random = Random(0)
    for _ in range(200):
        plan, expected = make_searched_plan(random, includes_release=True)
        assert expected <= compute_capacity_bound(plan, Settings()).deliverable_bytes


def test_each_bundle_must_arrive_before_its_own_expiry():
    flows = [make_flow("a", "b", count=100, size=1000, lifetime=31.5)]
    plan = make_scenario([("a", "b", 100, 101, 800_000, 0)], flows).plan
    assert compute_bounds(plan) == (30_000, 100_000)


def test_relay_forwards_one_store_per_round_trip():
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 1000, 8000),
        *make_bidirectional_contacts("b", "c", 0, 1000, 8000, 200),
    ]
    flows = [make_flow("a", "c", count=1000)]
    tight, loose = compute_bounds(make_scenario(contacts, flows, storage={"b": 50_000}).plan)
    assert 150_000 <= tight <= 151_000
    assert tight <= loose <= 200_000


def test_bottleneck_is_the_hop_that_only_the_path_bound_saturates():
    contacts = [
        ("a", "b", 0, 10, 8000, 0),
        ("a", "b", 500, 600, 10**6, 0),
        ("c", "b", 0, 10, 16_000, 0),
    ]
    flows = [make_flow("a", "b", size=40_000, lifetime=100), make_flow("c", "b", size=10_000)]
    plan = make_scenario(contacts, flows).plan
    assert describe_bottleneck(plan, compute_capacity_bound(plan, Settings())).startswith("c->b")
    bound = path_bound.compute_path_bound(plan, Settings())
    assert bound.deliverable_bytes == pytest.approx(20_000, rel=0.01)
    assert bound.max_load == pytest.approx(0.25, rel=0.03)
    assert describe_bottleneck(plan, bound).startswith("a->b (10 kB), at")


@pytest.mark.parametrize(
    ("make_random", "count", "min_tight_count"),
    [(make_random_relay_scenario, 15, 4), (make_random_scenario, 5, 0)],
)
def test_no_run_delivers_more_than_the_bound(make_random, count, min_tight_count):
    tight_count = 0
    for seed in range(count):
        run_config = build_run_config(make_random(Random(seed)), payload_mode="virtual")
        delivered_bytes = measure_replay(run_config, ReplayLimits()).outcome.delivered_bytes
        bounds = assess_capacity(run_config.plan, run_config.actual, run_config.settings)
        bound = min(bounds.planned_bytes, bounds.actual_bytes)
        assert delivered_bytes <= bound, seed
        tight_count += 0 < 0.6 * bound < delivered_bytes and bound < bounds.offered_bytes
    assert tight_count >= min_tight_count


@pytest.mark.parametrize(("retry", "expected"), [(False, 10_000), (True, 50_000)])
def test_retried_submissions_need_no_storage_until_they_can_leave(retry, expected):
    flows = [make_flow("a", "b", count=50, retry=retry)]
    plan = make_scenario(
        make_bidirectional_contacts("a", "b", 100, 160, 8000), flows, storage={"a": 10_000}
    ).plan
    assert compute_bounds(plan) == (expected, expected)


def test_retry_does_not_enlarge_the_store_for_unconfirmed_or_relayed_copies():
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 100, 8000),
        *make_bidirectional_contacts("b", "c", 200, 300, 8000, 200),
    ]
    flows = [make_flow("a", "c", count=40), make_flow("b", "c", count=40, retry=True)]
    plan = make_scenario(contacts, flows, storage={"b": 10_000}, end=1000).plan
    assert compute_bounds(plan) == (10_000, 10_000)


def test_listed_submissions_have_their_own_times_sizes_and_lifetimes():
    flows = [make_flow("a", "b", submissions=[(0, 700, 500), (1, 50, 9), (150, 9000, 500)])]
    plan = make_scenario([("a", "b", 100, 110, 8000)], flows).plan
    assert compute_capacity_bound(plan, Settings()).deliverable_bytes == 750
    plan = make_scenario([("a", "b", 100, 101, 8000)], flows).plan
    assert compute_bounds(plan) == (700, 750)


def test_bound_holds_when_the_solver_stops_at_its_work_limit(monkeypatch):
    monkeypatch.setattr(path_bound, "_MAX_GRID_COUNT", PLAN_END)
    monkeypatch.setattr(capacity, "expand_with_unconfirmed_copies", lambda *_: None)
    random = Random(0)
    plans = [make_searched_plan(random, includes_release=False) for _ in range(20)]
    converged = [compute_bounds(plan)[0] for plan, _ in plans]
    monkeypatch.setattr(path_bound, "_MAX_ROW_COUNT", 0)
    stopped = [compute_bounds(plan)[0] for plan, _ in plans]
    assert all(bound >= expected for bound, (_, expected) in zip(stopped, plans, strict=True))
    assert sum(stopped) > sum(converged)


@pytest.mark.parametrize(
    ("other_sizes", "pass_count"),
    [
        ([1000], 1),
        ([10**9], 1),
        ([1000] * 60, 1),
        ([1000], 3000),
        ([1000] * 1000, 1),
    ],
)
def test_max_load_counts_each_lifetime_although_the_forecast_fits(other_sizes, pass_count):
    contacts = [("a", "b", 100, 110, 10_000, 0)]
    contacts += [("a", "b", 500 * n, 500 * n + 400, 10**9, 0) for n in range(1, pass_count + 1)]
    flows = [make_flow("a", "b", count=10, lifetime=200)]
    flows += [make_flow("a", "b", size=size) for size in other_sizes]
    plan = make_scenario(contacts, flows).plan
    bound = path_bound.compute_path_bound(plan, Settings())
    assert bound.deliverable_bytes == bound.offered_bytes
    assert 1.25 <= round(bound.max_load, 6) <= 1.25 * 1.03
    assert describe_bottleneck(plan, bound).startswith("a->b (12.5 kB), at 1.2")


@pytest.mark.parametrize("seed", [0, 1, 2, 7, 176])
def test_max_load_agrees_with_the_bounds_of_scaled_traffic(seed):
    plan = build_run_config(make_random_relay_scenario(Random(seed))).plan
    max_load = path_bound.compute_path_bound(plan, Settings()).max_load
    for factor in 0.9, 1.1:
        flows = [replace(flow, size=round(factor * max_load * flow.size)) for flow in plan.flows]
        scaled = path_bound.compute_path_bound(dataclasses.replace(plan, flows=flows), Settings())
        assert min(256, scaled.max_load * factor * max_load) == pytest.approx(max_load, rel=0.05)


@pytest.mark.parametrize(
    ("lifetime", "storage", "rate", "expected"),
    [(300, 10**12, 10**5, 45), (300, 10**12, 10**6, 256), (10**5, 10**7, 10**6, 256)],
)
def test_stated_multiple_shortens_intervals_as_the_load_option_does(
    lifetime, storage, rate, expected
):
    flows = [make_flow("a", "b", count=8, size=10**6, interval=3600, lifetime=lifetime)]
    contacts = make_bidirectional_contacts("a", "b", 0, 36_000, rate, 1)
    plan = make_scenario(contacts, flows, storage={"a": storage}).plan
    text = assess_capacity(plan, plan.contacts, Settings()).bottleneck
    assert float(text.split(" at ")[1].split()[0]) == pytest.approx(expected, rel=0.05)
    assert text.startswith("no link" if expected == 256 else "a->b")


def test_stated_multiple_ignores_added_submissions_without_a_route():
    flows = [make_flow("a", "b", count=1, size=10_000, interval=3600, lifetime=20)]
    plan = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 10, 40_000, 0), flows, end=3600
    ).plan
    text = assess_capacity(plan, plan.contacts, Settings()).bottleneck
    assert text == (
        "a->b (50 kB), at 5 times the forecast traffic, "
        "an upper bound on what fits if submission times stay the same"
    )
