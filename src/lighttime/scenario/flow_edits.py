"""Removes submissions, which are named as the changes of a scenario have left its flows."""

from collections import defaultdict
from dataclasses import replace

import numpy as np
from msgspec import structs

from lighttime.plan.model import Flow, Plan
from lighttime.plan.submissions import attach_submissions
from lighttime.scenario.branches import edit_unchanged_scenario, get_past_scenario
from lighttime.scenario.change_types import Change
from lighttime.scenario.model import Scenario
from lighttime.scenario.products import FlowPart, split_flows


def list_kept_rows(count: int, kept_count: int) -> list[int]:
    """Return `kept_count` evenly spaced indexes below `count`."""
    return [index * count // kept_count for index in range(kept_count)]


def compute_thinned_interval(plan: Plan, flow: Flow, kept_count: int) -> int:
    """Return the interval at which the periodic `flow` has `kept_count` submissions."""
    return -(-flow.count_submissions(plan.end) * flow.interval // kept_count)


def trace_flows(scenario: Scenario) -> list[FlowPart]:
    """Return each flow of `scenario` as a part of a flow of the scenario without its changes."""
    parts = split_flows(get_past_scenario(scenario, 0).plan.flows, (), 0)
    for branch in scenario.list_branches():
        later_parts = []
        for flow, index, rows in split_flows(branch.flows, branch.change.products, branch.time):
            _, base_index, base_rows = parts[index]
            selection = slice(rows.start, rows.stop) if isinstance(rows, range) else rows
            base_rows = (
                base_rows[selection]
                if isinstance(selection, slice)
                else np.asarray(base_rows)[selection]
            )
            later_parts.append(FlowPart(flow, base_index, base_rows))
        parts = later_parts
    return parts


def _omit_rows(plan: Plan, flow: Flow, rows: set[int]) -> Flow:
    """A periodic `flow` ends before the first of `rows`."""
    if not flow.submissions:
        return flow.select_period(0, flow.get_time(min(rows)) if min(rows) else 0)
    kept_rows = np.setdiff1d(np.arange(flow.count_submissions(plan.end)), [*rows])
    if not len(kept_rows):
        return structs.replace(flow, original_source=None).select_period(0, 0)  # a backlog too
    return attach_submissions(flow, flow.submissions.select_rows(kept_rows))


def remove_submissions(scenario: Scenario, change: Change) -> Scenario:
    """Apply `change.kept_counts` and `change.deferred_rows` to the scenario's own flows."""
    plan, parts = get_past_scenario(scenario, 0).plan, trace_flows(scenario)
    flows, omitted_rows = list(plan.flows), defaultdict[int, set[int]](set)
    for index, row in change.deferred_rows:
        omitted_rows[parts[index].base_index].add(int(parts[index].rows[row]))
    for index, kept_count in change.kept_counts:
        part, base_index, rows = parts[index]
        flow, count = flows[base_index], part.count_submissions(plan.end)
        if flow.submissions:
            kept_rows = list_kept_rows(count, kept_count)
            omitted_rows[base_index].update(np.delete(rows[:count], kept_rows).tolist())
        elif kept_count and count == flow.count_submissions(plan.end):
            interval = compute_thinned_interval(plan, flow, kept_count)
            flows[base_index] = structs.replace(flow, interval=interval)
        elif kept_count < count:
            omitted_rows[base_index].add(int(rows[kept_count]))
    for index, row_set in omitted_rows.items():
        if row_set:
            flows[index] = _omit_rows(plan, flows[index], row_set)
    return edit_unchanged_scenario(
        scenario, lambda base: replace(base, plan=replace(base.plan, flows=flows))
    )
