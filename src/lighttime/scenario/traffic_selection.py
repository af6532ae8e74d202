"""The traffic of a plan or a scenario under `--duration` and `--load`."""

from dataclasses import replace

from lighttime.plan.model import Flow, Plan
from lighttime.plan.submissions import attach_submissions, scale_traffic
from lighttime.scenario.branches import edit_unchanged_scenario
from lighttime.scenario.model import Scenario


def _cut_flow(flow: Flow, end: int) -> Flow:
    """A list that loses rows gets the summary fields of a file with only its other rows."""
    cut = flow.select_period(0, end)
    if cut.submissions and 0 < cut.count_submissions(end) < flow.count_submissions(flow.end):
        return cut if cut.is_backlog else attach_submissions(cut, cut.submissions)
    return cut


def select_plan_traffic(plan: Plan, duration: int | None, load: float = 1.0) -> Plan:
    """End the traffic at `duration`, and multiply it by `load`. Neither changes the backlog."""
    end = plan.end if duration is None else min(duration, plan.end)
    return scale_traffic(replace(plan, flows=[_cut_flow(flow, end) for flow in plan.flows]), load)


def select_scenario_traffic(
    scenario: Scenario, duration: int | None, load: float = 1.0
) -> Scenario:
    """Apply `select_plan_traffic` before the changes of `scenario`, which have their own flows."""
    if duration is None and load == 1:
        return scenario
    return edit_unchanged_scenario(
        scenario, lambda base: replace(base, plan=select_plan_traffic(base.plan, duration, load))
    )
