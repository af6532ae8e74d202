"""The rows of a backlog file, from a plan's flows."""

from collections.abc import Callable
from typing import Final

import numpy as np
import polars as pl

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.csv_text import escape_formula
from lighttime.plan.model import Endpoint, Flow, Plan
from lighttime.plan.submissions import SubmissionIndex
from lighttime.scenario.formats.times import MAX_PLAN_TIME
from lighttime.scenario.nodes import format_endpoint_uri

ADDED_COLUMN_COUNT: Final = 3  # the last columns, which the files of version 0.3.0 lack


def tabulate_backlog(plan: Plan, flows: list[Flow]) -> pl.DataFrame:
    """Return the backlog `flows` as the rows of a `files.backlog` for `plan`."""
    counts = np.array([flow.count_submissions(flow.end) for flow in flows], np.int64)
    indexes, sequences = expand_counts(counts)
    times, sizes, lifetimes, deadlines = SubmissionIndex(flows).find_submissions(indexes, sequences)

    def repeat_labels(get_label: Callable[[Flow], str]) -> pl.Series:
        return pl.Series([*map(get_label, flows)], dtype=pl.String).gather(indexes)

    def format_cell(endpoint: Endpoint) -> str:
        if plan.nodes[endpoint.node].name.isdigit():  # a spreadsheet would read "10:1" as a time
            return format_endpoint_uri(plan.nodes, endpoint)
        return plan.describe_endpoint(endpoint)

    names = [
        escape_formula(flows[index].get_submission_name(sequence)) or None
        for index, sequence in zip(indexes.tolist(), sequences.tolist(), strict=True)
    ]
    group_columns = [
        flow.get_part_groups(np.arange(count)) for flow, count in zip(flows, counts, strict=True)
    ]
    numbers: dict[int, int] = {}  # in order of first occurrence
    part_numbers = [
        numbers.setdefault(group, len(numbers) + 1) if group else None
        for column in group_columns
        for group in column.tolist()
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
        "green_size (B)": np.array([flow.green_size for flow in flows], np.int64)[indexes],
        "report_to": repeat_labels(lambda flow: format_cell(flow.report_to)),
        "part_of": pl.Series(part_numbers, dtype=pl.Int64),
    }
    return pl.DataFrame(columns).fill_nan(None)
