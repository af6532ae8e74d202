"""What the plan's `transit` settings and link policies permit."""

from collections import defaultdict
from functools import reduce
from operator import and_

import numpy as np

from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.streams import get_stream_kinds
from lighttime.analysis.tables import Table, combine_columns, rank_values
from lighttime.ledger import schema
from lighttime.plan.constants import ALL_LINK_TYPES
from lighttime.plan.model import IntArray, Plan, Policy


def check_transit(shard: Shard) -> None:
    """Check that a node without transit receives only bundles of which it is an endpoint."""
    plan, stores = shard.run_config.plan, shard.records[schema.STORE]
    is_transit = np.array([node.transit for node in plan.nodes])
    received = stores[(stores.peer >= 0) & ~is_transit.take(stores.node)]
    if len(received):
        sources, destinations = shard.flows.find_endpoints(received.stream)
        flow = shard.flows.find_flows(received.stream)
        is_endpoint = (received.node == sources) | (received.node == destinations)
        is_endpoint |= flow.is_found & (received.node == flow.bundle_source)
        shard.findings.require("custody.transit", received, is_endpoint)


def _may_apply(plan: Plan, policy: Policy, stream: int, source: int, destination: int) -> bool:
    if stream < len(plan.flows):
        flow = plan.flows[stream]
        return (policy.source, policy.destination) == (flow.bundle_source, flow.destination)
    if get_stream_kinds(np.array(stream)) == schema.REPORT_STREAM and policy.source.service:
        return False
    return (policy.source.node, policy.destination.node) == (source, destination)


def find_link_masks(shard: Shard, records: Table) -> IntArray:
    """Return the link types that the plan's policies permit for the `stream` at each `node`.

    The ledger lacks the services of client bundles and reports, so every policy between their
    nodes counts.
    """
    plan = shard.run_config.plan
    if not plan.policies or not len(records):
        return np.full(len(records), ALL_LINK_TYPES)
    policies: defaultdict[int, list[Policy]] = defaultdict(list)
    for policy in plan.policies:
        policies[policy.node].append(policy)
    ranks, rows = rank_values(combine_columns([records.node, records.stream]))
    streams = records.stream.take(rows)
    keys = np.column_stack([records.node.take(rows), streams, *shard.flows.find_endpoints(streams)])
    masks = [
        reduce(
            and_,
            (policy.link_mask for policy in policies[node] if _may_apply(plan, policy, *bundle)),
            ALL_LINK_TYPES,
        )
        for node, *bundle in keys.tolist()
    ]
    return np.array(masks, np.int64).take(ranks)
