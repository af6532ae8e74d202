"""A plan that is revised during a run keeps the past as it was planned."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import SECOND
from lighttime.solvers.planned_past import PlannedPast, RemainingTraffic
from tests.support.scenarios import make_flow, make_run_config

PASSES = [
    ("orbiterA", "station", 100, 200, 600),
    ("rover1", "orbiterA", 2000, 3200, 0.01),
    ("rover1", "orbiterB", 4000, 5200, 0.01),
    ("rover2", "orbiterB", 20_000, 21_200, 0.01),
    ("rover2", "orbiterC", 22_000, 23_200, 0.01),
    ("orbiterB", "station", 30_000, 31_100, 600),
    ("orbiterC", "station", 40_000, 41_100, 600),
]
# It would suit rover1's data, if that had not left for orbiterB.
UNUSABLE_PASS = ("orbiterA", "station", 25_000, 26_100, 600)
FLOWS = [
    make_flow(rover, "station", size=10_000_000, interval=10, count=20, lifetime=45_000)
    for rover in ("rover1", "rover2")
]


def list_contacts(passes):
    return [
        contact
        for sender, receiver, start, end, delay in passes
        for contact in (
            (sender, receiver, start, end, 2e6, delay),
            (receiver, sender, start + delay, end + delay + 300, 256_000, delay),
        )
    ]


def make_revised_run_config(planner, *updates):
    return make_run_config(
        list_contacts(PASSES),
        FLOWS,
        plan_updates=[(time, list_contacts(passes)) for time, passes in updates],
        settings=[f"routing.planner={planner}"],
        end=50_000,
        payload_mode="virtual",
    )


def count_delivered(run_config):
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.violations == []
    return summary.bundles.delivered


@pytest.mark.parametrize("planner", ["auto", "quotas"])
@pytest.mark.parametrize("times", [[10_000], [4500], [1000, 10_000, 15_000]], ids=str)
def test_added_pass_that_no_bundle_can_use_costs_nothing(planner, times):
    updates = [(time, [*PASSES, UNUSABLE_PASS] if time > 3200 else PASSES) for time in times]
    assert count_delivered(make_revised_run_config(planner, *updates)) == 40


@pytest.mark.parametrize("planner", ["auto", "quotas"])
def test_stored_traffic_is_planned_onto_the_pass_that_replaces_a_cancelled_one(planner):
    moved_pass = ("orbiterB", "station", 28_000, 29_100, 600)
    passes = [*PASSES[:5], moved_pass, PASSES[6], UNUSABLE_PASS]
    assert count_delivered(make_revised_run_config(planner, (10_000, passes))) == 40


@pytest.mark.parametrize("planner", ["auto", "quotas"])
@pytest.mark.parametrize(
    ("time", "expected"),
    [
        (105, {"rover1": 20, "rover2": 20}),
        (10_000, {"orbiterB": 20, "rover2": 20}),
        (45_000, {}),
    ],
)
def test_remaining_traffic_is_where_the_first_plan_has_left_it(planner, time, expected, request):
    run_config = make_revised_run_config(planner)
    past = PlannedPast([0, time * SECOND], [run_config.routing_tables])
    plan = RemainingTraffic(run_config.plan, run_config.settings.processing_delay, past).plan
    counts = {}
    for flow in plan.flows:
        name = plan.nodes[flow.source.node].name
        counts[name] = counts.get(name, 0) + flow.count_submissions(plan.end)
        assert flow.get_time(0) >= time * SECOND
    if (planner, time) == ("quotas", 45_000):  # a quota of 70.1 MB takes eight whole submissions
        request.applymarker(pytest.mark.xfail(strict=True, reason="journal/plan-revisions.md"))
    assert counts == expected


def test_submission_that_a_pass_does_not_complete_remains_at_its_sender():
    flow = make_flow("rover1", "station", size=100_000_000, interval=1, count=3, lifetime=45_000)
    contacts = list_contacts([PASSES[2], PASSES[5], ("rover1", "station", 41_000, 41_001, 600)])
    run_config = make_run_config(contacts, [flow], end=50_000, payload_mode="virtual")
    past = PlannedPast([0, 10_000 * SECOND], [run_config.routing_tables])
    plan = RemainingTraffic(run_config.plan, run_config.settings.processing_delay, past).plan
    counts = {plan.nodes[f.source.node].name: f.count_submissions(plan.end) for f in plan.flows}
    assert counts == {"rover1": 1, "orbiterB": 2}  # the pass has less than 300 MB of goodput


def test_remaining_traffic_has_all_bytes_of_many_submissions_in_few_rows():
    flow = make_flow("rover2", "station", size=10, interval=0.001, count=3_000_001, lifetime=45_000)
    run_config = make_run_config(list_contacts(PASSES), [flow], end=50_000, payload_mode="virtual")
    past = PlannedPast([0, 10_000 * SECOND], [run_config.routing_tables])
    plan = RemainingTraffic(run_config.plan, run_config.settings.processing_delay, past).plan
    assert sum(flow.count_bytes(plan.end) for flow in plan.flows) == 30_000_010
    assert sum(flow.count_submissions(plan.end) for flow in plan.flows) < 110_000
