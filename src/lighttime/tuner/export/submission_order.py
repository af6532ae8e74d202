"""The orders in which a program can queue simultaneous submissions.

Each flow has a sender of its own, so only the trials have an order between flows.
"""

from collections import Counter, defaultdict
from dataclasses import replace
from itertools import islice, zip_longest
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.model import Flow, IntArray, Plan

_MAX_ORDER_COUNT: Final = 8
_MAX_PERIODIC_COUNT: Final = 10_000  # the submissions of a periodic flow that are compared


def _list_sequence_numbers(flow: Flow, end: int) -> IntArray:
    count = flow.count_submissions(end)
    return np.arange(count if flow.submissions else min(count, _MAX_PERIODIC_COUNT))


def _find_min_slack(flow: Flow, end: int) -> int:
    """Return the least time from a submission, or from 0 for a backlog, until it is late."""
    numbers = _list_sequence_numbers(flow, end)
    latencies = np.minimum(flow.get_lifetimes(numbers), flow.get_deadlines(numbers))
    return int((latencies + np.minimum(0, flow.get_times(numbers))).min())


def _list_tied_flows(plan: Plan, indexes: list[int]) -> list[int]:
    """Return those of `indexes` that submit at the same time as another, the most urgent first.

    The most urgent flow to each destination precedes the second one to any.
    """
    times = {
        index: np.unique(flow.get_times(_list_sequence_numbers(flow, plan.end)).clip(0))
        for index, flow in zip(indexes, map(plan.flows.__getitem__, indexes), strict=True)
    }
    instants, counts = np.unique(np.concatenate(list(times.values())), return_counts=True)
    tied = [index for index in indexes if (counts[instants.searchsorted(times[index])] > 1).any()]
    tied.sort(key=lambda index: _find_min_slack(plan.flows[index], plan.end))
    ranks, flow_counts = {}, Counter[int]()
    for index in tied:
        destination = plan.flows[index].destination.node
        ranks[index] = flow_counts[destination]
        flow_counts[destination] += 1
    return sorted(tied, key=ranks.__getitem__)


def _delay_flow(flow: Flow) -> Flow:
    """Return `flow` 1 ns later. A backlog has no such time, and is queued by its index."""
    if flow.is_backlog:
        return flow
    rows = flow.submissions and structs.replace(flow.submissions, times=flow.submissions.times + 1)
    return structs.replace(flow, start=flow.start + 1, end=flow.end + 1, submissions=rows)


def list_reordered_plans(plan: Plan) -> list[Plan]:
    """Return plans that each queue one flow per source and priority after its simultaneous ones."""
    groups: dict[tuple[int, int], list[int]] = defaultdict(list)
    for index, flow in enumerate(plan.flows):
        if flow.source.node != flow.destination.node:
            groups[flow.source.node, flow.priority].append(index)
    candidates = [_list_tied_flows(plan, indexes) for indexes in groups.values()]
    plans = []
    for last_indexes in islice(zip_longest(*candidates), _MAX_ORDER_COUNT):
        flows = [flow for index, flow in enumerate(plan.flows) if index not in last_indexes]
        flows += [_delay_flow(plan.flows[index]) for index in last_indexes if index is not None]
        plans.append(replace(plan, flows=flows))
    return plans
