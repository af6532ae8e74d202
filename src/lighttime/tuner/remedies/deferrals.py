"""Requests to leave other traffic for a later plan, so that the missed submissions arrive."""

import math
from collections import Counter
from collections.abc import Iterator

from lighttime.plan.model import Plan
from lighttime.plan.units import describe_size, format_duration
from lighttime.replay.outcome import Outcome
from lighttime.scenario.changes import Change, compute_thinned_interval, list_kept_rows
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.model import Scenario


def list_deferrable_flows(plan: Plan, outcomes: list[Outcome]) -> list[int]:
    """Return the flows that miss nothing, and have no higher priority than one that does."""
    missed_flows = {item.flow for outcome in outcomes for item in outcome.missed_ranges}
    priority = max((plan.flows[index].priority for index in missed_flows), default=-1)
    indexes = [
        index
        for index, flow in enumerate(plan.flows)
        if index not in missed_flows
        and flow.priority <= priority
        and not flow.is_backlog
        and flow.count_submissions(plan.end)
    ]
    return sorted(indexes, key=lambda index: plan.flows[index].priority)


def _defer_submissions(
    scenario: Scenario, plan: Plan, index: int, kept_count: int
) -> Iterator[Change]:
    """Yield one part for a periodic flow, or one for each deferred row of a listed flow."""
    flow, count = plan.flows[index], plan.flows[index].count_submissions(plan.end)
    if not flow.submissions:
        size = describe_size((count - kept_count) * flow.size)
        text = f"{count - kept_count:,} of {count:,} submissions of {flow.name} ({size})"
        action = "remove the flow"
        if kept_count:
            interval = format_duration(compute_thinned_interval(plan, flow, kept_count))
            action = f"set its interval to {interval}, and any count to {kept_count}"
        yield Change(text, kept_counts=((index, kept_count),), details=(f"defer {text}: {action}",))
        return
    for row in sorted(set(range(count)) - set(list_kept_rows(count, kept_count))):
        name = flow.get_submission_name(row) or f"{flow.name}:{row}"
        text = f"{name} ({describe_size(flow.get_size(row))})"
        time = describe_plan_time(plan, flow.get_time(row) + scenario.start * (not plan.has_epoch))
        yield Change(text, deferred_rows=((index, row),), details=(f"defer {text} at {time}",))


def list_deferrals(
    scenario: Scenario, plan: Plan, indexes: list[int], share: float
) -> Iterator[Change]:
    """Defer at least `share` of the bytes of these flows: evenly, and the lowest priority first."""
    sizes = Counter[int]()
    for flow in map(plan.flows.__getitem__, indexes):
        sizes[flow.priority] += flow.count_bytes(plan.end)
    for index in indexes:
        flow, count = plan.flows[index], plan.flows[index].count_submissions(plan.end)
        lower_size = sum(size for priority, size in sizes.items() if priority < flow.priority)
        fraction = min(1, (share * sizes.total() - lower_size) / sizes[flow.priority])
        if fraction > 0:
            yield from _defer_submissions(
                scenario, plan, index, count - math.ceil(fraction * count)
            )
