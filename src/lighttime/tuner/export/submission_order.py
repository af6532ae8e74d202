"""The orders in which a program can queue simultaneous submissions.

Each flow has a sender of its own, so only the trials have an order between flows. A sender
needs time to start and for each file, so times within `MAX_SENDER_DELAY` count as simultaneous.
"""

from collections import Counter, defaultdict
from dataclasses import replace
from itertools import islice, zip_longest
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.constants import SECOND
from lighttime.plan.model import Flow, IntArray, Plan, SubmissionList
from lighttime.plan.submissions import attach_submissions

_MAX_ORDER_COUNT: Final = 8
MAX_SENDER_DELAY: Final = 2 * SECOND
_MAX_PERIODIC_COUNT: Final = 10_000  # of a periodic flow; later ones are compared only near others


def _list_sequence_numbers(flow: Flow, end: int) -> IntArray:
    count = flow.count_submissions(end)
    return np.arange(count if flow.submissions else min(count, _MAX_PERIODIC_COUNT))


def _find_min_slack(flow: Flow, end: int) -> int:
    """Return the least time from a submission, or from 0 for a backlog, until it is late."""
    numbers = _list_sequence_numbers(flow, end)
    latencies = np.minimum(flow.get_lifetimes(numbers), flow.get_deadlines(numbers))
    return int((latencies + np.minimum(0, flow.get_times(numbers))).min())


def _list_times(flow: Flow, end: int) -> IntArray:
    return np.unique(flow.get_times(_list_sequence_numbers(flow, end)).clip(0))


def _add_nearby_times(plan: Plan, times: dict[int, IntArray]) -> dict[int, IntArray]:
    """Return `times` with the later submissions of each long flow that are next to another's."""
    result = dict(times)
    for index, own in times.items():
        flow = plan.flows[index]
        count = flow.count_submissions(plan.end)
        if flow.submissions or count <= _MAX_PERIODIC_COUNT:
            continue
        others = np.concatenate([own[:1], *(item for key, item in times.items() if key != index)])
        limits = np.concatenate([others + 1, others + MAX_SENDER_DELAY + 1])
        numbers = (flow.count_before(limits) - 1).clip(0, count - 1)
        result[index] = np.union1d(own, flow.get_times(numbers))
    return result


def _count_tied_times(times: IntArray, instants: IntArray) -> IntArray:
    """Count the sorted `instants` from each of `times` until `MAX_SENDER_DELAY` after it."""
    return instants.searchsorted(times + MAX_SENDER_DELAY, "right") - instants.searchsorted(times)


def _list_tied_flows(plan: Plan, times: dict[int, IntArray]) -> list[int]:
    """Return the flow indexes in `times` that another flow can overtake, the most urgent first.

    The most urgent flow to each destination precedes the second one to any.
    """
    instants = np.sort(np.concatenate(list(times.values())))
    tied = [
        index
        for index, own in times.items()
        if (_count_tied_times(own, instants) > _count_tied_times(own, own)).any()
    ]
    tied.sort(key=lambda index: _find_min_slack(plan.flows[index], plan.end))
    ranks, flow_counts = {}, Counter[int]()
    for index in tied:
        destination = plan.flows[index].destination.node
        ranks[index] = flow_counts[destination]
        flow_counts[destination] += 1
    return sorted(tied, key=ranks.__getitem__)


def _compute_delay(plan: Plan, index: int, times: dict[int, IntArray]) -> int:
    """Return the least delay that puts flow `index` after every submission that is tied with it.

    Following a backlog needs no delay: backlogs are queued first, in order of their indexes.
    """
    columns = [
        item for key, item in times.items() if key != index and not plan.flows[key].is_backlog
    ]
    others = np.unique(np.concatenate([np.empty(0, np.int64), *columns]))
    own = times[index][_count_tied_times(times[index], others) > 0]
    last_times = others[others.searchsorted(own + MAX_SENDER_DELAY, "right") - 1]
    return int((last_times - own + 1).max(initial=0))


def _submit_backlog(flow: Flow, time: int, end: int) -> Flow:
    """Return the backlog `flow` as submissions at `time`, with the time that they had left at 0."""
    numbers = _list_sequence_numbers(flow, end)
    numbers = numbers[~flow.is_report(numbers)]
    if not len(numbers):
        return flow
    lifetimes = flow.get_lifetimes(numbers)
    lifetimes, deadlines = (
        (column + flow.get_times(numbers)).clip(1)
        for column in (lifetimes, np.minimum(lifetimes, flow.get_deadlines(numbers)))
    )
    times = np.full(len(numbers), time)
    rows = SubmissionList(times, flow.get_sizes(numbers), lifetimes, deadlines)
    return attach_submissions(structs.replace(flow, original_source=None), rows)


def _delay_flow(flow: Flow, delay: int, end: int) -> Flow:
    if flow.is_backlog:
        return _submit_backlog(flow, delay, end) if delay else flow
    if rows := flow.submissions:
        rows = structs.replace(rows, times=rows.times + delay)
    return structs.replace(flow, start=flow.start + delay, end=flow.end + delay, submissions=rows)


def list_reordered_plans(plan: Plan) -> list[Plan]:
    """Return plans that each queue one flow per source and priority after its simultaneous ones."""
    groups: dict[tuple[int, int], dict[int, IntArray]] = defaultdict(dict)
    for index, flow in enumerate(plan.flows):
        if flow.source.node != flow.destination.node:
            groups[flow.source.node, flow.priority][index] = _list_times(flow, plan.end)
    groups = {key: _add_nearby_times(plan, times) for key, times in groups.items()}
    candidates = [_list_tied_flows(plan, times) for times in groups.values()]
    plans = []
    for last_indexes in islice(zip_longest(*candidates), _MAX_ORDER_COUNT):
        flows = [flow for index, flow in enumerate(plan.flows) if index not in last_indexes]
        flows += [
            _delay_flow(plan.flows[index], _compute_delay(plan, index, times), plan.end)
            for index, times in zip(last_indexes, groups.values(), strict=True)
            if index is not None
        ]
        plans.append(replace(plan, flows=flows))
    return plans
