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

    names = pl.Series(dtype=pl.String).extend_constant(None, len(indexes))
    part_groups = np.zeros(len(indexes), np.int64)
    named_rows, name_cells = list[int](), list[str | None]()
    for flow, first, count in zip(flows, counts.cumsum() - counts, counts.tolist(), strict=True):
        part_groups[first : first + count] = flow.get_part_groups(np.arange(count))
        if flow.submissions and flow.submissions.name_text is not None:
            named_rows += range(first, first + count)
            texts = map(flow.get_submission_name, range(count))
            name_cells += (escape_formula(text) or None for text in texts)
    if named_rows:
        names.scatter(named_rows, pl.Series(name_cells, dtype=pl.String))
    part_rows = np.flatnonzero(part_groups)
    numbers: dict[int, int] = {}  # in order of first occurrence
    part_groups[part_rows] = [
        numbers.setdefault(group, len(numbers) + 1) for group in part_groups[part_rows].tolist()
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
        "name": names,
        "green_size (B)": np.array([flow.green_size for flow in flows], np.int64)[indexes],
        "report_to": repeat_labels(lambda flow: format_cell(flow.report_to)),
        "part_of": pl.Series(part_groups).replace(0, None),
    }
    return pl.DataFrame(columns).fill_nan(None)
