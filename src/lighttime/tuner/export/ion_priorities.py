"""Expresses deadlines as ION's priorities, within which its queues are first in, first out."""

import math
from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise
from typing import Final

from msgspec import structs

from lighttime.plan.constants import EXPEDITED
from lighttime.plan.model import Flow, Plan
from lighttime.plan.settings import Settings
from lighttime.tuner.export.bundles import build_bundle_mix
from lighttime.tuner.export.ion_routes import IonRoutingModel
from lighttime.tuner.export.queue_model import TIMINGS

# The limits count work instead of time, so that the trials and the export get equal priorities.
_MAX_CONTACT_COUNT: Final = 10_000
_MAX_EVENT_COUNT: Final = 200_000
_MAX_CANDIDATE_COUNT: Final = 4


def _get_time_limit(flow: Flow) -> int:
    return min(flow.deadline, flow.lifetime)


def _split_priority(plan: Plan, priority: int, deadline: int) -> Plan:
    """Put the flows of `priority` that are due within `deadline` above its other flows.

    One priority must be unused. All flows keep their order relative to those of other priorities.
    """
    unused = set(range(EXPEDITED + 1)) - {flow.priority for flow in plan.flows}
    free = min(unused, key=lambda item: (item < priority, abs(item - priority)))
    flows = []
    for flow in plan.flows:
        is_urgent = flow.priority == priority and _get_time_limit(flow) <= deadline
        is_above = is_urgent or flow.priority > priority
        step = int(is_above and flow.priority < free) - int(not is_above and flow.priority > free)
        flows.append(structs.replace(flow, priority=flow.priority + step))
    return replace(plan, flows=flows)


def _list_splits(plan: Plan) -> Iterator[Plan]:
    """Yield plans that divide a priority at one of its deadlines, the widest gap first."""
    limits = {(flow.priority, _get_time_limit(flow)) for flow in plan.flows}
    if len({priority for priority, _ in limits}) > EXPEDITED:
        return
    deadlines = {
        (flow.priority, flow.deadline) for flow in plan.flows if flow.deadline < flow.lifetime
    }
    gaps = [
        (deadline / upper[1], priority, deadline)
        for (priority, deadline), upper in pairwise(sorted(limits))
        if upper[0] == priority and (priority, deadline) in deadlines
    ]
    for _, priority, deadline in sorted(gaps)[:_MAX_CANDIDATE_COUNT]:
        yield _split_priority(plan, priority, deadline)


def _count_misses(plan: Plan) -> float:
    model = IonRoutingModel(plan, build_bundle_mix(plan, Settings()), TIMINGS[0])
    return model.count_all_misses(_MAX_EVENT_COUNT)


def assign_deadline_priorities(plan: Plan) -> Plan:
    """Give urgent flows an unused priority, if fewer bundles then miss in the model of ION."""
    while len(plan.contacts.start) <= _MAX_CONTACT_COUNT and (splits := list(_list_splits(plan))):
        if not 0 < (miss_count := _count_misses(plan)) < math.inf:
            break
        counts = list(map(_count_misses, splits))
        if min(counts) >= miss_count:
            break
        plan = splits[counts.index(min(counts))]
    return plan
