"""Operations on the submissions of all flows of a plan, whether periodic or listed."""

import math
from dataclasses import replace
from functools import cached_property
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs

from lighttime.plan.errors import InputError
from lighttime.plan.model import Flow, IntArray, Plan, SubmissionList

MAX_FLOW_SUBMISSIONS: Final = 10**9
MAX_LISTED_SUBMISSIONS: Final = 10**8
MAX_SUBMISSION_SIZE: Final = 10**12
# The relative error in a periodic flow's bytes that `scale_traffic` accepts to keep the sizes.
_LOAD_TOLERANCE: Final = 0.01
_GOLDEN_RATIO: Final = (math.sqrt(5) - 1) / 2


class Submissions(NamedTuple):
    time: IntArray
    size: IntArray
    lifetime: IntArray
    deadline: IntArray


class SubmissionIndex:
    """Looks up submissions by flow index and sequence number."""

    def __init__(self, flows: list[Flow]) -> None:
        # A listed flow has one row per submission, and a periodic flow one row for all.
        self._is_listed = np.array([flow.submissions is not None for flow in flows], np.bool_)
        self._interval = np.array([flow.interval for flow in flows], np.int64) * ~self._is_listed
        parts = [_tabulate_rows(flow) for flow in flows]
        self._offsets: IntArray = np.cumsum([0, *(part.shape[1] for part in parts)])
        self._rows = Submissions(*np.hstack([np.empty((4, 0), np.int64), *parts]))

    @cached_property
    def _cumulative_sizes(self) -> IntArray:
        return np.append(0, self._rows.size.cumsum())

    def find_submissions(self, flow_indexes: IntArray, sequence_numbers: IntArray) -> Submissions:
        """Return the submissions' fields. A number outside a list selects its nearest row."""
        first_rows = self._offsets[flow_indexes]
        rows = (first_rows + sequence_numbers).clip(first_rows, self._offsets[flow_indexes + 1] - 1)
        time, size, lifetime, deadline = (column[rows] for column in self._rows)
        time += sequence_numbers * self._interval[flow_indexes]
        return Submissions(time, size, lifetime, deadline)

    def sum_sizes(self, flow_indexes: IntArray, first: IntArray, count: IntArray) -> IntArray:
        """Return the payload bytes of the sequence numbers `first:first + count` of each flow."""
        first_rows, end_rows = self._offsets[flow_indexes], self._offsets[flow_indexes + 1]
        before, after = (
            self._cumulative_sizes[(first_rows + bound).clip(first_rows, end_rows)]
            for bound in (first, first + count)
        )
        periodic_sizes = count * self._rows.size[first_rows]
        return np.asarray(np.where(self._is_listed[flow_indexes], after - before, periodic_sizes))


def _tabulate_rows(flow: Flow) -> IntArray:
    """Return the columns of `Submissions` for `flow`, with at least one row."""
    if flow.submissions is None or not len(flow.submissions.times):
        return np.array([[flow.start], [flow.size], [flow.lifetime], [flow.deadline]])
    rows = np.arange(len(flow.submissions.times))
    getters = flow.get_times, flow.get_sizes, flow.get_lifetimes, flow.get_deadlines
    return np.array([get_column(rows) for get_column in getters])


def attach_submissions(flow: Flow, rows: SubmissionList) -> Flow:
    """Return `flow` as the listed flow of the non-empty `rows`, with matching summary fields."""
    fields: dict[str, int] = {}
    for field, column in (("lifetime", rows.lifetimes), ("deadline", rows.deadlines)):
        if column is not None:
            fields[field] = int(column.max())
            if column.min() == fields[field]:
                rows = structs.replace(rows, **{f"{field}s": None})
    start, last_time = rows.times.item(0), rows.times.item(-1)
    return structs.replace(
        flow,
        start=start,
        end=last_time + 1,
        interval=max(1, (last_time - start) // max(1, len(rows.times) - 1)),
        size=math.ceil(rows.sizes.mean()),
        submissions=rows,
        **fields,
    )


def _scale_list(rows: SubmissionList, load: float) -> SubmissionList:
    """Return `load` times the bytes of `rows`. The result contains that of every lower `load`.

    After the whole multiples, rows are added in one order, of which each prefix is spread over the
    list. The last one is truncated.
    """
    count, total_size = len(rows.sizes), int(rows.sizes.sum())
    whole_count, extra_size = divmod(max(1, round(load * total_size)), total_size)
    order = (np.arange(count) * _GOLDEN_RATIO % 1).argsort()
    ends = rows.sizes[order].cumsum()
    added = order[ends - rows.sizes[order] < extra_size]
    copy_counts = np.full(count, whole_count)
    copy_counts[added] += 1
    scaled = rows.select_rows(np.arange(count).repeat(copy_counts))
    if len(added):
        scaled.sizes[copy_counts[: added[-1] + 1].sum() - 1] -= ends[len(added) - 1] - extra_size
    return scaled


def _scale_flow(flow: Flow, load: float) -> Flow:
    count = flow.count_submissions(flow.end)
    if not count or flow.is_backlog:
        return flow
    if flow.submissions:
        rows = flow.submissions.select_rows(slice(count))
        return attach_submissions(flow, _scale_list(rows, load))
    duration = min(count * flow.interval, flow.end - flow.start)
    scaled_count = min(max(1, round(count * load)), duration)
    interval = duration // scaled_count
    factor = load * count / scaled_count
    factor = 1.0 if abs(factor - 1) <= _LOAD_TOLERANCE else factor
    return structs.replace(
        flow,
        end=flow.start + scaled_count * interval,
        interval=interval,
        size=max(1, round(flow.size * factor)),
        green_size=round(flow.green_size * factor),
    )


def scale_traffic(plan: Plan, load: float) -> Plan:
    """Return `plan` with `load` times the bytes in each flow, over the same period.

    A periodic flow changes its interval, and its size only if a whole number of submissions would
    miss `load` by more than 1%. A listed flow repeats or omits rows. A backlog does not change.
    """
    if load == 1:
        return plan
    if not 0 < load < math.inf:
        raise InputError(f"load: expected a positive factor such as 1.5, got {load}")
    counts = [load * flow.count_submissions(flow.end) for flow in plan.flows]
    listed_count = sum(
        count for count, flow in zip(counts, plan.flows, strict=True) if flow.submissions
    )
    if max(counts, default=0) > MAX_FLOW_SUBMISSIONS or listed_count > MAX_LISTED_SUBMISSIONS:
        raise InputError(
            f"load {load:g} exceeds the limit of {MAX_FLOW_SUBMISSIONS:,} submissions per flow, "
            f"or of {MAX_LISTED_SUBMISSIONS:,} in the submissions list"
        )
    return replace(plan, flows=[_scale_flow(flow, load) for flow in plan.flows])
