"""Backlog flows: submissions that are in a node's custody at plan time 0 (journal/backlog.md)."""

import math
from collections.abc import Iterator
from dataclasses import replace
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.model import Endpoint, Flow, Plan

_MAX_BURST_COUNT: Final = 8  # per flow
_MIN_BURST_LENGTH: Final = 32


def convert_to_backlog(flow: Flow, node: int) -> Flow:
    """Return the listed `flow`, whose times are at most 0, as a backlog in custody at `node`."""
    return structs.replace(
        flow,
        source=Endpoint(node, flow.source.service),
        original_source=flow.bundle_source,
        start=0,
        end=flow.count_submissions(flow.end),
        interval=1,
    )


def _split_into_bursts(flow: Flow) -> Iterator[Flow]:
    rows = np.arange(flow.count_submissions(flow.end))
    expiries = flow.get_times(rows) + flow.get_lifetimes(rows)
    burst_count = max(1, min(_MAX_BURST_COUNT, len(rows) // _MIN_BURST_LENGTH))
    for burst_rows in np.array_split(expiries.argsort(kind="stable"), burst_count):
        yield structs.replace(
            flow,
            end=len(burst_rows),
            size=math.ceil(flow.get_sizes(burst_rows).mean()),
            lifetime=max(1, int(np.median(expiries[burst_rows]))),
            submissions=None,
        )


def approximate_backlog(plan: Plan) -> Plan:
    """Return `plan` with its backlog as periodic bursts at time 0, with remaining lifetimes."""
    flows = [flow for flow in plan.flows if not flow.is_backlog]
    if len(flows) == len(plan.flows):
        return plan
    for flow in plan.flows:
        if flow.is_backlog and flow.source.node != flow.destination.node:
            flows += _split_into_bursts(flow)
    return replace(plan, flows=flows)
