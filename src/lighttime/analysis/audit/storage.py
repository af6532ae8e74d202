"""Recomputes each node's storage use from its records."""

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.tables import Table, find_maxima
from lighttime.ledger.schema import END, RECOVER, RELEASE, RESERVE, STORE
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD
from lighttime.plan.fragments import choose_fragment_size
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig


def _accumulate_changes(shard: Shard, changes: IntArray) -> IntArray:
    """Return the running sum of `changes`, by position, starting at 0 in each incarnation."""
    sums = changes.cumsum()
    starts = shard.incarnations.start
    sums -= (sums.take(starts) - changes.take(starts)).take(shard.incarnation_by_position)
    return sums


def _list_fragment_sizes(run_config: RunConfig) -> IntArray:
    """Return the fragment size of each flow, followed by 0 for other streams."""
    plan, max_size = run_config.plan, run_config.settings.max_bundle_size
    sizes = [
        choose_fragment_size(plan, max_size, flow.source.node, flow.destination.node, flow.size)
        for flow in plan.flows
    ]
    return np.array([*sizes, 0], np.int64)


def check_storage(shard: Shard) -> Evidence:
    """Check the budgets, and return each node's peak use, final use and end time."""
    require = shard.findings.require
    records, incarnations = shard.records, shard.incarnations
    nodes = shard.run_config.plan.nodes
    budgets = np.array([node.storage_bytes for node in nodes])
    stores, reservations = records[STORE], records[RESERVE]

    flow = shard.flows.find_flows(stores.stream)
    lengths = np.minimum(
        flow.size - stores.offset, _list_fragment_sizes(shard.run_config).take(flow.index)
    )
    is_consistent = np.where(flow.is_found, stores.length == lengths, stores.length >= 0)
    require("storage.accounting", stores, is_consistent)
    changes = np.zeros(len(shard.times), np.int64)
    changes[reservations.position] = reservations.size
    reserved = _accumulate_changes(shard, changes).take(reservations.position)
    require("storage.accounting", reservations, reserved >= 0)

    for kind, sign in ((STORE, 1), (RECOVER, 1), (RELEASE, -1)):
        changes[records[kind].position] = sign * (
            records[kind].count * (records[kind].length + BUNDLE_STORAGE_OVERHEAD)
        )
    usage = _accumulate_changes(shard, changes)
    for increases in (stores, records[RECOVER], reservations[reservations.size > 0]):
        is_within_budget = usage.take(increases.position) <= budgets.take(increases.node)
        require("storage.over_budget", increases, is_within_budget)
        shard.findings.tally.add_checked("storage", len(increases))

    # A source charges a flow's submission before it records it, so END may report a higher peak.
    peaks = np.maximum.reduceat(usage, incarnations.start)
    ends = records[END]
    require("storage.over_budget", ends, ends.peak_storage <= budgets.take(ends.node))
    require("storage.accounting", ends, ends.peak_storage >= peaks.take(ends.incarnation))
    np.maximum.at(peaks, ends.incarnation, ends.peak_storage)
    final = incarnations[incarnations.is_final > 0]
    return {
        "nodes": Table(
            node=final.node,
            end_time=final.end_time,
            peak_storage=find_maxima(incarnations.node, peaks, len(nodes)).take(final.node),
            final_storage=usage.take(final.last_position),
        )
    }
