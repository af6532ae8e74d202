"""The check of a backlog against the storage budgets, and its conversion to a table."""

from collections import defaultdict
from collections.abc import Callable
from functools import partial

import numpy as np
import polars as pl

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.csv_text import escape_formula
from lighttime.plan.fragments import choose_fragment_size, get_endpoint_capacity, measure_fragments
from lighttime.plan.model import Endpoint, Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.submissions import SubmissionIndex
from lighttime.plan.units import describe_size
from lighttime.scenario.formats.times import MAX_PLAN_TIME
from lighttime.scenario.model import Scenario
from lighttime.scenario.nodes import format_endpoint


def measure_charges(plan: Plan, settings: Settings, flow: Flow, sizes: IntArray) -> IntArray:
    """Return the storage that submissions of `flow` with these `sizes` take."""
    nodes = flow.bundle_source.node, flow.destination.node
    choose_size = partial(choose_fragment_size, plan, settings.max_bundle_size, *nodes)
    return measure_fragments(sizes, get_endpoint_capacity(plan, *nodes), choose_size)[1]


def check_backlog_storage(scenario: Scenario, plan: Plan, settings: Settings) -> list[str]:
    """Return a problem for each node whose backlog exceeds its budget in a run's `plan`."""
    flows_by_node = defaultdict(list)
    for flow in plan.flows:
        if flow.is_backlog and flow.submissions:
            flows_by_node[flow.source.node].append((flow, flow.submissions.sizes))
    problems = []
    for index, flows in flows_by_node.items():
        node = plan.nodes[index]
        charges = np.concatenate([measure_charges(plan, settings, *item) for item in flows])
        if (excess := int(charges.sum()) - node.bundle_capacity) <= 0:
            continue
        location = scenario.flow_locations.get(flows[0][0].name, scenario.name)
        if scenario.backlog_lines:
            lines = np.concatenate([scenario.backlog_lines[flow.name] for flow, _ in flows])
            order = lines.argsort()
            row = order[charges[order].cumsum().searchsorted(node.bundle_capacity, "right")]
            location += f":{lines[row]}"
        problems.append(
            f"{location}: the backlog at {node.name!r} exceeds its storage of "
            f"{describe_size(node.storage_bytes)} from this row on, by {describe_size(excess)} in "
            "total with bundle headers and input buffers"
        )
    return problems


def tabulate_backlog(plan: Plan, flows: list[Flow]) -> pl.DataFrame:
    """Return the backlog `flows` as the rows of a `files.backlog` for `plan`."""
    counts = np.array([flow.count_submissions(flow.end) for flow in flows], np.int64)
    indexes, sequences = expand_counts(counts)
    times, sizes, lifetimes, deadlines = SubmissionIndex(flows).find_submissions(indexes, sequences)

    def repeat_labels(get_label: Callable[[Flow], str]) -> pl.Series:
        return pl.Series([*map(get_label, flows)], dtype=pl.String).gather(indexes)

    def format_cell(endpoint: Endpoint) -> str:
        if plan.nodes[endpoint.node].name.isdigit():  # a spreadsheet would read "10:1" as a time
            return format_endpoint(plan.nodes, endpoint)
        return plan.describe_endpoint(endpoint)

    names = [
        escape_formula(flows[index].get_submission_name(sequence)) or None
        for index, sequence in zip(indexes.tolist(), sequences.tolist(), strict=True)
    ]
    has_lifetime = (deadlines < NEVER) | (times + lifetimes <= plan.end)
    # An empty deadline equals a stated lifetime, so MAX_PLAN_TIME stands for no deadline.
    has_deadline = has_lifetime & (deadlines != lifetimes)
    columns = {
        "node": repeat_labels(lambda flow: plan.nodes[flow.source.node].name),
        "age (s)": -times / SECOND,
        "source": repeat_labels(lambda flow: format_cell(flow.bundle_source)),
        "destination": repeat_labels(lambda flow: format_cell(flow.destination)),
        "size (B)": sizes,
        "priority": repeat_labels(lambda flow: PRIORITY_NAMES[flow.priority]),
        "lifetime (s)": np.where(has_lifetime, lifetimes / SECOND, np.nan),
        "deadline (s)": np.where(has_deadline, deadlines.clip(max=MAX_PLAN_TIME) / SECOND, np.nan),
        "flow": repeat_labels(lambda flow: escape_formula(flow.class_name)),
        "name": pl.Series(names, dtype=pl.String),
    }
    return pl.DataFrame(columns).fill_nan(None)
