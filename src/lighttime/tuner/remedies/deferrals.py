"""Requests to leave other traffic for a later plan, so that the missed submissions arrive."""

import math
from collections import Counter
from collections.abc import Iterator

import numpy as np

from lighttime.plan.model import Flow, Plan
from lighttime.plan.units import describe_size, format_duration
from lighttime.replay.outcome import Outcome
from lighttime.scenario.branches import get_past_scenario
from lighttime.scenario.changes import Change
from lighttime.scenario.flow_edits import compute_thinned_interval, list_kept_rows, trace_flows
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.model import Scenario
from lighttime.scenario.products import FlowPart
from lighttime.scenario.unavailable_time import get_present


def _count_future_bytes(scenario: Scenario, flow: Flow) -> int:
    return flow.count_bytes(scenario.plan.end) - flow.count_bytes(get_present(scenario))


def list_deferrable_flows(scenario: Scenario, plan: Plan, outcomes: list[Outcome]) -> list[int]:
    """Return the flows that miss nothing, and have no higher priority than one that does.

    Of a periodic flow that changes have split, only the last part can be shortened.
    """
    missed_flows = {item.flow for outcome in outcomes for item in outcome.missed_ranges}
    priority = max((plan.flows[index].priority for index in missed_flows), default=-1)
    parts, last_rows = trace_flows(scenario), dict[int, int]()
    for part in (part for part in parts if len(part.rows)):
        last_rows[part.base_index] = max(last_rows.get(part.base_index, 0), part.rows[-1])
    indexes = [
        index
        for index, (flow, part) in enumerate(zip(plan.flows, parts, strict=True))
        if index not in missed_flows
        and flow.priority <= priority
        and not flow.is_backlog
        and _count_future_bytes(scenario, flow)
        and (flow.submissions or part.rows[-1] == last_rows[part.base_index])
    ]
    return sorted(indexes, key=lambda index: plan.flows[index].priority)


def _defer_submissions(
    scenario: Scenario, plan: Plan, index: int, part: FlowPart, share: float
) -> Iterator[Change]:
    """Yield one part for a periodic flow, or one for each deferred row of a listed flow.

    The texts name the submissions as the scenario's own files do.
    """
    flow, own_flow = plan.flows[index], get_past_scenario(scenario, 0).plan.flows[part.base_index]
    count, past_count = (
        flow.count_submissions(plan.end),
        flow.count_submissions(get_present(scenario)),
    )
    kept_count = count - math.ceil(share * (count - past_count))

    def describe_time(row: int) -> str:
        return describe_plan_time(plan, flow.get_time(row) + scenario.start * (not plan.has_epoch))

    if flow.submissions:
        kept_rows = list_kept_rows(count - past_count, kept_count - past_count)
        for row in np.delete(np.arange(past_count, count), kept_rows).tolist():
            name = flow.get_submission_name(row) or f"{own_flow.name}:{part.rows[row]}"
            text = f"{name} ({describe_size(flow.get_size(row))})"
            detail = f"defer {text} at {describe_time(row)}"
            yield Change(text, deferred_rows=((index, row),), details=(detail,))
        return
    own_count, size = own_flow.count_submissions(plan.end), (count - kept_count) * flow.size
    text = f"{count - kept_count:,} of {count:,} submissions of {own_flow.name}"
    text += f" ({describe_size(size)})"
    if past_count or count < own_count:  # another interval would change its other submissions
        detail = f"defer {text}: set its end to {describe_time(kept_count)}"
        yield Change(text, deferred_rows=((index, kept_count),), details=(detail,))
        return
    action = "remove the flow"
    if kept_count:
        interval = format_duration(compute_thinned_interval(plan, flow, kept_count))
        action = f"set its interval to {interval}, and any count to {kept_count}"
    yield Change(text, kept_counts=((index, kept_count),), details=(f"defer {text}: {action}",))


def list_deferrals(
    scenario: Scenario, plan: Plan, indexes: list[int], share: float
) -> Iterator[Change]:
    """Defer at least `share` of these flows' future bytes: evenly, the lowest priority first."""
    sizes, parts = Counter[int](), trace_flows(scenario)
    for flow in map(plan.flows.__getitem__, indexes):
        sizes[flow.priority] += _count_future_bytes(scenario, flow)
    for index in indexes:
        flow = plan.flows[index]
        lower_size = sum(size for priority, size in sizes.items() if priority < flow.priority)
        fraction = min(1, (share * sizes.total() - lower_size) / sizes[flow.priority])
        if fraction > 0:
            yield from _defer_submissions(scenario, plan, index, parts[index], fraction)
