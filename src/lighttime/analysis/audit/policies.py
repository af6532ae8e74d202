"""What the plan's `transit` settings and link policies permit."""

from collections import defaultdict
from functools import reduce
from operator import and_

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.ranges import Overlay
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.streams import FlowTable, get_stream_kinds, get_stream_nodes
from lighttime.analysis.tables import Table, combine_columns, rank_values
from lighttime.ledger import schema
from lighttime.plan.constants import ALL_LINK_TYPES, EXPEDITED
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

    Only a source's ledger has the services of client bundles and reports, so every policy between
    their nodes counts here. `check_link_masks` verifies the rest of their masks.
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


def collect_link_masks(shard: Shard) -> Evidence:
    """Return the services of client bundles and reports, and the masks that restrict them.

    A source may reuse the sequence numbers that a crash has discarded.
    """

    def select_lasting(records: Table) -> Table:
        is_last = shard.incarnations.is_last.take(records.incarnation) > 0
        is_relayed = records.node != get_stream_nodes(records.stream)[0]
        return records[is_last | is_relayed | shard.is_durable(records)]

    queued, names = shard.records[schema.QUEUE], ("node", "time", "stream", "first", "count")
    is_restricted = (queued.priority == EXPEDITED) & (queued.link_mask != ALL_LINK_TYPES)
    queued = select_lasting(queued[is_restricted & (queued.stream >= len(shard.flows))])
    services = select_lasting(shard.records[schema.SERVICES])
    return {
        "link_masks": queued.select_columns(*names, "link_mask"),
        "services": services.select_columns(*names, "source_service", "destination_service"),
    }


def check_link_masks(flows: FlowTable, evidence: Evidence, findings: Findings) -> None:
    """Check that no node barred an expedited client bundle or report from a permitted link type."""
    services, queued = evidence["services"], evidence["link_masks"]
    if not len(services) or not len(queued):
        return
    overlay = Overlay([services, queued], ("stream",))
    parts = overlay.split_records(queued)
    found = overlay.find_records(services, parts)
    sources, destinations = get_stream_nodes(parts.stream)
    keys = np.column_stack(
        [parts.node, sources, found.source_service, destinations, found.destination_service]
    )
    masks = np.full(len(parts), ALL_LINK_TYPES)
    for policy in flows.policies:
        source, destination = policy.source, policy.destination
        key = (policy.node, source.node, source.service, destination.node, destination.service)
        masks[(keys == key).all(axis=1)] &= policy.link_mask
    is_valid = ~found.is_found | (masks & ~parts.link_mask == 0)
    findings.require("priority.mislabeled", parts, is_valid)
