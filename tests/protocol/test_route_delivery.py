"""Plans on which default settings must deliver every byte."""

import itertools
from dataclasses import replace

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.fragments import choose_fragment_size
from lighttime.plan.model import Policy
from lighttime.scenario.resolve import build_run_config
from tests.support.scenarios import both_ways, make_fault, make_flow, make_scenario
from verification.feasible_plans import check_seed

SHORT_PASSES = [
    contact
    for start in range(60, 6000, 600)
    for contact in both_ways("a", "b", start, start + 60, 9600)
]


def assert_full_delivery(scenario):
    run_config = build_run_config(scenario, payload_mode="virtual")
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.has_passed
    assert summary.undelivered == []
    assert summary.bundles.delivered > 0


def make_chain(nodes, *values):
    return [contact for ends in itertools.pairwise(nodes) for contact in both_ways(*ends, *values)]


def test_submission_larger_than_a_pass():
    assert_full_delivery(make_scenario(SHORT_PASSES, [make_flow("a", "b", size=300_000)]))


def test_short_passes_are_used_although_a_long_one_follows_the_expiry():
    contacts = [*SHORT_PASSES, *make_chain("acb", 8000, 9000)]
    assert_full_delivery(
        make_scenario(contacts, [make_flow("a", "b", size=300_000, lifetime=7000)])
    )


def test_submission_larger_than_a_relay():
    flows = [make_flow("a", "c", size=3_000_000)]
    assert_full_delivery(make_scenario(make_chain("abc", 0, 900), flows, storage={"b": 700_000}))


@pytest.mark.parametrize(("destination", "expected"), [(1, 9000), (2, 1_000_000)])
def test_fragments_outside_the_forecast_suit_the_widest_path(destination, expected):
    plan = make_scenario([*SHORT_PASSES, ("a", "c", 0, 900)]).plan
    assert choose_fragment_size(plan, 1_000_000, 0, destination, 5_000_000) == expected


def test_aggregation_does_not_miss_the_last_contact():
    flows = [make_flow("a", "d", count=290, size=20_000)]
    assert_full_delivery(make_scenario(make_chain("abcd", 0, 300, 1e8, 0.2), flows, end=9000))


def test_dispatch_does_not_miss_a_later_hop():
    contacts = [*both_ways("a", "b", 0, 9000, 1e8, 0), *both_ways("b", "c", 0, 325)]
    assert_full_delivery(make_scenario(contacts, [make_flow("a", "c", start=301)]))


def test_short_lived_backlog_displaces_a_long_lived_one_to_a_later_path():
    hops = [("ab", 0), ("bd", 200), ("ac", 400), ("cd", 2000)]
    contacts = [contact for ends, start in hops for contact in both_ways(*ends, start, start + 100)]
    backlog = {"count": 100, "size": 100_000, "interval": 0.001}
    flows = [make_flow("a", "d", **backlog), make_flow("a", "d", start=1, lifetime=400, **backlog)]
    assert_full_delivery(make_scenario(contacts, flows))


def test_source_avoids_a_relay_whose_policy_forbids_its_link():
    contacts = [
        *make_chain("abd", 0, 900, 1e6, 0, 0, "x"),
        *make_chain("acd", 0, 900, 1e6, 5, 0, "ka"),
    ]
    scenario = make_scenario(contacts, [make_flow("a", "d")])
    plan, flow = scenario.plan, scenario.plan.flows[0]
    policy = Policy(1, flow.source, flow.destination, 1 << plan.link_types.index("ka"))
    assert_full_delivery(replace(scenario, plan=replace(plan, policies=[policy])))


@pytest.mark.parametrize(("period", "lifetime"), [(3600, 5000), (600, 20_000)])
def test_bundle_leaves_a_station_whose_passes_fail(period, lifetime):
    contacts, faults = make_chain(["failed", "a", "working"], 0, 30_000), []
    for start in range(100, 25_000, period):
        relay = f"relay{start}"
        contacts += make_chain(["failed", relay, "b"], start, start + 100)
        contacts += both_ways("working", "b", start + 400, start + 500)
        faults.append(make_fault("failed", relay, announced=True))
    assert_full_delivery(
        make_scenario(contacts, [make_flow("a", "b", lifetime=lifetime)], faults=faults)
    )


@pytest.mark.parametrize("seed", range(15))
def test_plan_with_a_feasible_schedule_delivers_everything(seed):
    assert check_seed(seed) == []
