"""One rule plans every contended forecast, whatever its size and format."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.errors import InputError
from lighttime.plan.model import SubmissionList
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.search.proposals import HopClasses, list_delivery_changes
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_flow,
    make_run_config,
    make_scenario,
)

HOUR, DAY = 3600, 86_400
ROVERS = [f"rover{index}" for index in range(4)]


def make_rovers(size=10_000_000, fast_rate=2e6, day_count=1, planner="auto"):
    """The earliest routes overload "slow". Only files that "fast" takes instead arrive in time."""
    end = (day_count + 1) * DAY
    contacts = []
    for start in range(0, end, 12 * HOUR):
        contacts += make_bidirectional_contacts(
            "slow", "earth", start, start + 10 * HOUR, 200_000, 900
        )
        contacts += make_bidirectional_contacts(
            "fast", "earth", start + 9 * HOUR, start + 11 * HOUR, fast_rate, 900
        )
    for index, rover in enumerate(ROVERS):
        for start in range(900 * index, end, 4 * HOUR):
            contacts += make_bidirectional_contacts(rover, "slow", start, start + 720, 2e6, 0.01)
            contacts += make_bidirectional_contacts(
                rover, "fast", start + 7200, start + 7920, 2e6, 0.01
            )
    interval = size // 14_000
    files = {"size": size, "interval": interval, "count": day_count * DAY // interval}
    flows = [make_flow(rover, "earth", lifetime=14 * HOUR, **files) for rover in ROVERS]
    flows.append(make_flow("rover0", "earth", size=1000, interval=30, count=2880))
    settings = [f"routing.planner={planner}"]
    return make_scenario(contacts, flows, non_transit=ROVERS, settings=settings)


def convert_to_list(flow):
    numbers = np.arange(flow.count_submissions(flow.end))
    rows = SubmissionList(flow.get_times(numbers), flow.get_sizes(numbers))
    return [structs.replace(flow, submissions=rows)]


def convert_to_single_submissions(flow):
    count = flow.count_submissions(flow.end)
    times = [] if count > 1000 else flow.get_times(np.arange(count)).tolist()
    return [
        structs.replace(flow, name=f"{flow.name}-{time}", start=time, end=time + 1)
        for time in times
    ] or [flow]


def measure_delivered_share(scenario):
    run_config = build_run_config(scenario, payload_mode="virtual")
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.has_passed
    return summary.bytes.delivered / summary.bytes.offered


def list_planned_tables(run_config):
    return [name for name in ("quotas", "reservations") if name in run_config.routing_tables]


def test_rovers_lose_data_without_a_planner():
    assert measure_delivered_share(make_rovers(planner="none")) < 0.9


@pytest.mark.parametrize("size", [1_000_000, 10_000_000, 20_000_000])
def test_file_size_does_not_disable_planning(size):
    assert measure_delivered_share(make_rovers(size)) == 1


@pytest.mark.parametrize("convert_flow", [convert_to_list, convert_to_single_submissions])
def test_traffic_format_does_not_disable_planning(convert_flow):
    scenario = make_rovers()
    flows = [part for flow in scenario.plan.flows for part in convert_flow(flow)]
    assert measure_delivered_share(replace(scenario, plan=replace(scenario.plan, flows=flows))) == 1


def test_ample_capacity_on_a_later_route_does_not_disable_planning():
    scenario = make_rovers(size=5_000_000, fast_rate=8e6)
    flows = [structs.replace(flow, interval=flow.interval * 3 // 2) for flow in scenario.plan.flows]
    assert measure_delivered_share(replace(scenario, plan=replace(scenario.plan, flows=flows))) == 1


def test_window_count_does_not_disable_planning():
    run_config = build_run_config(make_rovers(day_count=400), payload_mode="virtual")
    assert run_config.routing_tables["windows"].shape[1] > 40_000
    plan, quotas = run_config.plan, run_config.routing_tables["quotas"]
    is_rover = np.array([node.name in ROVERS for node in plan.nodes])
    offered_size = sum(flow.count_bytes(plan.end) for flow in plan.flows)
    assert quotas[-1, is_rover[quotas[0]]].sum() == pytest.approx(offered_size, rel=0.02)


def test_no_quota_leads_through_a_node_without_transit():
    contacts = [
        *make_bidirectional_contacts("a", "closed", 0, 1000),
        *make_bidirectional_contacts("closed", "b", 0, 1000),
        *make_bidirectional_contacts("a", "b", 2000, 3000),
    ]
    flows = [make_flow(*nodes, count=50) for nodes in ("ab", ("a", "closed"), ("closed", "b"))]
    settings = ["routing.planner=quotas"]
    run_config = make_run_config(contacts, flows, non_transit=["closed"], settings=settings)
    senders, destinations, ends, *_ = run_config.routing_tables["quotas"]
    flow = run_config.plan.flows[0]
    is_selected = (senders == flow.source.node) & (destinations == flow.destination.node)
    assert ends[is_selected].tolist() == [run_config.plan.contacts.end.max()]


@pytest.mark.parametrize(
    ("planner", "expected"),
    [("auto", ["quotas"]), ("quotas", ["quotas"]), ("reservations", []), ("none", [])],
)
def test_setting_selects_the_planner_of_a_dense_forecast(planner, expected):
    assert list_planned_tables(build_run_config(make_rovers(planner=planner))) == expected


@pytest.mark.parametrize(("planner", "expected"), [("auto", []), ("quotas", ["quotas"])])
def test_uncontended_plan_gets_quotas_only_on_request(planner, expected):
    settings = [f"routing.planner={planner}"]
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 100), [make_flow(*"ab")], settings=settings
    )
    assert list_planned_tables(run_config) == expected


@pytest.mark.parametrize("nodes", ["aa", "ac"], ids=["local", "unreachable"])
def test_requested_quotas_are_empty_if_no_flow_uses_a_link(nodes):
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 100),
        *make_bidirectional_contacts("c", "d", 0, 100),
    ]
    run_config = make_run_config(contacts, [make_flow(*nodes)], settings=["routing.planner=quotas"])
    assert not run_config.routing_tables["quotas"].size
    assert audit_ledgers(run_config, run_in_process(run_config)).has_passed


def test_unknown_planner_is_refused():
    with pytest.raises(InputError, match="reservations"):
        load_settings(assignments=["routing.planner=flow"])


@pytest.mark.parametrize(
    ("assignment", "expected"),
    [
        ("routing.planner=auto", ["quotas", "reservations", "none"]),
        ("routing.planner=none", ["quotas", "reservations"]),
        ("routing.algorithm=sabr", []),
    ],
)
def test_tuner_proposes_the_other_planners(assignment, expected):
    settings = load_settings(assignments=[assignment])
    changes = list_delivery_changes(HopClasses(make_rovers().plan, settings), settings, [])
    pairs = [item.split("=") for change in changes for item in change.assignments]
    assert [value for key, value in pairs if key == "routing.planner"] == expected
