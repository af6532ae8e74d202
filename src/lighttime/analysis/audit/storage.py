"""Recomputes each node's storage use from its records."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.input_buffers import list_arrivals
from lighttime.analysis.audit.ranges import Overlay
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.streams import compute_weights
from lighttime.analysis.tables import Table, find_maxima, sum_groups
from lighttime.ledger.schema import (
    ACCEPT,
    END,
    RECOVER,
    REFUSE,
    REFUSED_STORAGE,
    RELEASE,
    RESERVE,
    STORE,
)
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, UNLIMITED
from lighttime.plan.model import IntArray

_NO_STORAGE: Final = Table(
    **dict.fromkeys(("usage", "reserved", "incarnation_peak", "peak"), np.zeros(1, np.int64))
)


def _accumulate_changes(shard: Shard, changes: IntArray) -> IntArray:
    """Return the running sum of `changes`, by position, starting at 0 in each incarnation."""
    sums = changes.cumsum()
    starts = shard.incarnations.start
    sums -= (sums.take(starts) - changes.take(starts)).take(shard.incarnation_by_position)
    return sums


def _check_source_copies(shard: Shard) -> None:
    """Check that the fragments which a source stores tile each submission that it accepts."""
    accepts, stores = shard.records[ACCEPT], shard.records[STORE]
    copies = stores[stores.peer < 0]
    overlay = Overlay([accepts, copies], ("stream",))
    fragments, accepted = overlay.split_records(copies), overlay.split_records(accepts)
    weights = compute_weights(fragments.offset, fragments.length)
    sums = sum_groups(fragments.interval_index, weights, overlay.interval_count)
    planned = shard.flows.find_submissions(accepted.stream, accepted.first)
    sizes = np.where(planned.is_found, planned.size, accepted.size)
    is_tiled = sums.take(accepted.interval_index) == compute_weights(0, sizes)
    shard.findings.require("storage.accounting", accepted, is_tiled)


def check_storage(shard: Shard) -> Evidence:
    """Check the budgets, and return each node's peak use, final use and end time."""
    require = shard.findings.require
    records, incarnations = shard.records, shard.incarnations
    nodes = shard.run_config.plan.nodes
    budgets = np.array([node.storage_bytes for node in nodes])
    buffer_sizes = np.array([node.input_buffer_count * node.input_buffer_size for node in nodes])
    budgets = np.where(budgets < UNLIMITED, budgets - buffer_sizes, budgets)
    stores, reservations = records[STORE], records[RESERVE]

    planned = shard.flows.find_submissions(stores.stream, stores.first)
    is_inside = stores.offset + stores.length <= planned.size
    require("storage.accounting", stores, ~planned.is_found | is_inside)
    _check_source_copies(shard)
    refusals = records[REFUSE][records[REFUSE].reason == REFUSED_STORAGE]
    require("storage.accounting", refusals, budgets.take(refusals.node) < UNLIMITED)
    # A later section starts with a COMMIT record, whose position takes the carried values.
    carried = shard.carried.get("storage", _NO_STORAGE)
    changes = np.zeros(len(shard.times), np.int64)
    changes[0] = carried.reserved[0]
    changes[reservations.position] = reservations.size
    reserved = _accumulate_changes(shard, changes)
    require("storage.accounting", reservations, reserved.take(reservations.position) >= 0)

    changes[0] += carried.usage[0] - carried.reserved[0]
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
    peaks[0] = max(peaks[0], carried.incarnation_peak[0])
    ends = records[END]
    require("storage.over_budget", ends, ends.peak_storage <= budgets.take(ends.node))
    require("storage.accounting", ends, ends.peak_storage >= peaks.take(ends.incarnation))
    np.maximum.at(peaks, ends.incarnation, ends.peak_storage)
    node_peaks = find_maxima(incarnations.node, peaks, len(nodes)).clip(carried.peak[0])
    if shard.is_continued:
        state = Table(usage=usage[-1:], reserved=reserved[-1:], incarnation_peak=peaks[-1:])
        shard.carry_rows("storage", state, peak=node_peaks.max())
    final = incarnations[incarnations.is_final > 0]
    return {
        "arrivals": list_arrivals(shard, budgets, usage, node_peaks > budgets // 2),
        "nodes": Table(
            node=final.node,
            end_time=final.end_time,
            peak_storage=node_peaks.take(final.node),
            final_storage=usage.take(final.last_position),
        ),
    }
