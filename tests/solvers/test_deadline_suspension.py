"""The suspension of deadlines, and the scope of product selection."""

from dataclasses import replace

import numpy as np
import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.migrations.routing_tables import migrate_routing_tables
from lighttime.plan.model import Policy
from lighttime.protocol.forwarding.product_selection import PRODUCT_SELECTION_TABLE
from lighttime.scenario.resolve import build_run_config
from lighttime.solvers import deadline_safety
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

DAY, KILOBYTE = 86_400, 1000


def mark_open_bug(title):
    reason = f"journal/bugs/open-{title}.md"
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def make_passes(starts, duration, rate, delay=600):
    return [
        contact
        for start in starts
        for contact in make_bidirectional_contacts(
            "orbiter", "earth", start, start + duration, rate, delay
        )
    ]


def make_products(count, size, interval, **options):
    return make_flow("orbiter", "earth", count=count, size=size, interval=interval, **options)


def replay_flows(contacts, flows):
    """Return the summary of each flow, in a replay without reservations."""
    scenario = make_scenario(contacts, flows, settings=["routing.planner=none"])
    run_config = build_run_config(scenario, payload_mode="virtual")
    return audit_ledgers(run_config, run_in_process(run_config)).flows


def make_unrelated_traffic(flow_count, submission_count, sender):
    """Return the contacts and flows of an orbiter, and `flow_count` flows from `sender`."""
    days = range(0, 20 * DAY, DAY)
    contacts = make_passes([day + start for day in days for start in (10_000, 30_000)], 3600, 200)
    contacts += make_passes([day + 60_000 for day in days], 14_400, 200)
    contacts += make_bidirectional_contacts(sender, "receiver", 0, DAY, 1e9, 1)
    flows = [
        make_products(20, 85 * KILOBYTE, DAY, deadline=15_000, lifetime=80_000),
        make_products(20, 130 * KILOBYTE, DAY, lifetime=40_000),
    ]
    options = {"count": submission_count, "size": 10**7 // submission_count**2, "lifetime": 1000}
    flows += [make_flow(sender, "receiver", interval=1000, **options) for _ in range(flow_count)]
    return contacts, flows


@pytest.mark.parametrize(
    ("flow_count", "submission_count", "sender"),
    [
        (200, 1, "sender"),
        (800, 6, "sender"),
        pytest.param(800, 6, "orbiter", marks=mark_open_bug("long-samples-hide-endangered-flow")),
    ],
)
def test_deadline_expires_no_product_beside_unrelated_flows(flow_count, submission_count, sender):
    contacts, flows = make_unrelated_traffic(flow_count, submission_count, sender)
    assert replay_flows(contacts, flows)[1].bundles.delivered == 20


@mark_open_bug("long-samples-hide-endangered-flow")
def test_deadline_expires_no_product_beside_a_disconnected_deadline():
    contacts, flows = make_unrelated_traffic(800, 6, "sender")
    flows.append(make_flow("sender", "receiver", count=1, size=1000, deadline=500, lifetime=1000))
    assert replay_flows(contacts, flows)[1].bundles.delivered == 20


def test_deadline_is_met_if_twice_the_load_fits():
    flows = [
        make_products(5, 100 * KILOBYTE, 10, deadline=11_200),
        make_products(40, 100 * KILOBYTE, 10, lifetime=15_000),
    ]
    assert replay_flows(make_passes([10_000, 30_000], 7200, 20_000), flows)[0].late == 0


def test_deadline_is_met_between_two_peaks():
    flows = [
        make_products(4, 100 * KILOBYTE, DAY, start=DAY + 5000, deadline=5900, lifetime=40_000),
        make_products(4, 4000 * KILOBYTE, DAY, start=DAY, lifetime=30_000),
    ]
    flows += [
        make_products(80, 100 * KILOBYTE, 10, start=start, lifetime=30_000)
        for start in (0, 5 * DAY)
    ]
    contacts = make_passes(range(10_000, 6 * DAY, DAY), 3600, 20_000)
    assert replay_flows(contacts, flows)[0].late == 0


@pytest.mark.parametrize(
    "other_links",
    [
        [],
        [("orbiter", "rover", 0, 50)],
        [("orbiter", "rover", 0, 4_000_000), ("rover", "orbiter", 0, 4_000_000)],
    ],
    ids=["none", "ended", "dead end"],
)
def test_sampled_searches_take_linear_time_in_passes(monkeypatch, other_links):
    search_route, entry_counts = deadline_safety._Forwarding._search_route, []

    def count_entries(forwarding, sample, ready_times):
        arrival, route = search_route(forwarding, sample, ready_times)
        skipped_pass_count = (arrival - sample.time) // 10**12 if route else 0
        entry_counts[-1] += len(ready_times) + skipped_pass_count
        return arrival, route

    monkeypatch.setattr(deadline_safety._Forwarding, "_search_route", count_entries)
    for count in (1000, 4000):
        entry_counts.append(1)
        contacts = make_passes(range(100, count * 1000, 1000), 100, 80_000, 1)
        contacts += other_links
        flows = [make_products(1, 1000, 1, deadline=2000), make_products(count, 500_000, 0.01)]
        build_run_config(make_scenario(contacts, flows), payload_mode="virtual")
    assert entry_counts[1] <= 6 * entry_counts[0]


def test_tables_of_an_earlier_release_select_products():
    scenario = make_scenario(make_passes([1000], 2400, 100_000), [make_products(24, 3 * 10**6, 1)])
    tables = dict(build_run_config(scenario, payload_mode="virtual").routing_tables)
    del tables[PRODUCT_SELECTION_TABLE]
    if tables.pop("overloaded_pairs", None) is not None:
        tables["overload"] = np.ones(1, np.int64)
    migrate_routing_tables(scenario.plan, tables)
    assert PRODUCT_SELECTION_TABLE in tables


@pytest.mark.parametrize("is_overloaded", [False, True])
def test_replay_with_the_tables_of_0_5_0_completes_products(is_overloaded):
    count, lifetime = (24, 15_300) if is_overloaded else (8, 18_000)
    flows = [make_products(count, 3 * 10**6, 100, lifetime=lifetime)]
    contacts = make_passes([15_000], 2400, 100_000, 10)
    scenario = make_scenario(contacts, flows, settings=["routing.planner=quotas"])
    run_config = build_run_config(scenario, payload_mode="virtual")
    tables = dict(run_config.routing_tables)
    del tables[PRODUCT_SELECTION_TABLE]
    expected_pairs = tables.pop("overloaded_pairs").T.tolist()
    assert bool(expected_pairs) == is_overloaded
    tables["overload"] = np.array([is_overloaded], np.int64)
    run_config = replace(run_config, routing_tables=tables)
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.flows[0].bundles.delivered >= 8
    migrate_routing_tables(scenario.plan, tables)
    assert tables.get("overloaded_pairs", np.empty((2, 0))).T.tolist() == expected_pairs


def test_equal_policies_share_one_product_selection():
    flows = [make_products(6, 3 * 10**6, 400, start=100 * i, lifetime=15_300) for i in range(4)]
    scenario = make_scenario(make_passes([15_000], 2400, 100_000, 10), flows)
    plan = scenario.plan
    policies = [Policy(flow.source.node, flow.source, flow.destination, 1) for flow in plan.flows]
    scenario = replace(scenario, plan=replace(plan, policies=policies))
    run_config = build_run_config(scenario, payload_mode="virtual")
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert sum(flow.bundles.delivered for flow in summary.flows) >= 8


@mark_open_bug("overlapping-policies-split-product-selection")
def test_overlapping_policies_share_one_product_selection():
    flows = [make_products(6, 3 * 10**6, 400, start=100 * i, lifetime=15_300) for i in range(4)]
    contacts = make_passes([15_000], 2400, 100_000, 10)
    contacts += [("orbiter", "earth", 19_000, 19_010, 1000, 10, 0.0, name) for name in "wxyz"]
    scenario = make_scenario(contacts, flows)
    plan = scenario.plan
    policies = [
        Policy(flow.source.node, flow.source, flow.destination, 0b11111 ^ 1 << index)
        for flow, index in zip(plan.flows, map(plan.link_types.index, "wxyz"), strict=True)
    ]
    scenario = replace(scenario, plan=replace(plan, policies=policies))
    run_config = build_run_config(scenario, payload_mode="virtual")
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert sum(flow.bundles.delivered for flow in summary.flows) >= 8
