"""Checks that no bulk segment starts while an expedited bundle waits for the same next hop."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.ranges import History
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.streams import get_stream_kinds
from lighttime.analysis.tables import (
    BoolArray,
    Table,
    concatenate_tables,
    expand_ranges,
    join_table,
    search_rows,
    sort_table,
)
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED
from lighttime.plan.model import IntArray, Plan

# An upper bound of an LTP data segment's header.
_MAX_HEADER_SIZE: Final = 128
_UNKNOWN: Final = -1
_EVENT_COLUMNS: Final = (
    *("kind", "node", "time", "position", "incarnation"),
    *("stream", "first", "count", "offset", "peer", "priority", "link_mask"),
)


def _find_priorities(shard: Shard, records: Table) -> IntArray:
    """Return the priority that each record's stream implies; a client stream implies none."""
    flow = shard.flows.find_flows(records.stream)
    is_report = get_stream_kinds(records.stream) == schema.REPORT_STREAM
    return np.where(flow.is_found, flow.priority, np.where(is_report, EXPEDITED, _UNKNOWN))


def _find_waits(shard: Shard) -> Table:
    """Return the intervals `time:end` in which an expedited bundle is queued for `peer`."""
    tables = []
    for kind in (schema.QUEUE, schema.FORWARD, schema.RELEASE):
        priorities = _find_priorities(shard, shard.records[kind])
        events = shard.records[kind][(priorities == EXPEDITED) | (priorities == _UNKNOWN)]
        priorities = priorities.take(events.index)
        if kind == schema.QUEUE:
            events.set_columns(priority=np.maximum(priorities, events.priority))
        else:
            events.set_columns(priority=priorities, link_mask=0 * priorities)
        tables.append(events)
    if not any(tables):
        return tables[0]
    history = History(
        concatenate_tables(tables, _EVENT_COLUMNS), ("incarnation", "stream", "offset")
    )
    is_expedited = history.priority == EXPEDITED

    forwards = history[is_expedited & (history.kind == schema.FORWARD)]
    previous = history[forwards.index - 1]
    is_queued = (previous.kind == schema.QUEUE) & (previous.peer == forwards.peer)
    is_queued &= ~history.is_last.take(previous.index)
    shard.findings.require("priority.unqueued", forwards, is_queued)

    waits = history[is_expedited & (history.kind == schema.QUEUE) & (history.peer >= 0)]
    next_time = history.time.take(waits.index + 1, mode="clip")
    end_time = shard.incarnations.end_time.take(waits.incarnation)
    waits.set_columns(end=np.where(history.is_last.take(waits.index), end_time, next_time))
    return waits


def _expand_links(plan: Plan, waits: Table) -> Table:
    """Return one row per wait and link to its next hop; `link_mask` counts only under a policy."""
    link_hops = plan.link_source * len(plan.nodes) + plan.link_destination
    hops = waits.node * len(plan.nodes) + waits.peer
    first_links = link_hops.searchsorted(hops)
    rows, links = expand_ranges(first_links, link_hops.searchsorted(hops, "right") - first_links)
    is_permitted = waits.link_mask.take(rows) >> plan.link_type.take(links) & 1 > 0
    is_permitted |= ~np.isin(waits.node, [policy.node for policy in plan.policies]).take(rows)
    expanded = waits[rows[is_permitted]]
    expanded.set_columns(link=links[is_permitted])
    return expanded


def _find_gaps(first_bursts: Table) -> Table:
    """Return the intervals `time:end` before each burst of an expedited first transmission."""
    bursts = sort_table(first_bursts, "incarnation", "session", "start")
    previous = bursts[np.arange(len(bursts)) - 1]
    is_continuation = previous.is_found & (previous.session == bursts.session)
    is_continuation &= previous.incarnation == bursts.incarnation
    gap_start = np.where(is_continuation, previous.last_start, bursts.forward_time - 1)
    bursts.set_columns(time=gap_start, end=bursts.start)
    return bursts[~is_continuation | (previous.link == bursts.link)]


def _is_free_of_bulk(shard: Shard, bulk: Table, intervals: Table) -> BoolArray:
    """Return whether no segment of `bulk` starts strictly inside each interval, on its link."""
    start, end = intervals.time, intervals.end
    burst = bulk[
        search_rows(
            [bulk.incarnation, bulk.link, bulk.start],
            [intervals.incarnation, intervals.link, end - 1],
        )
    ]
    # TRANSMIT gives the starts of a burst's first and last segments only. One of the others
    # starts inside every interval that is longer than a segment's airtime.
    max_segment_size = shard.run_config.settings.ltp.segment_size + _MAX_HEADER_SIZE
    max_airtime = (burst.end - burst.start) / np.maximum(burst.size, 1) * max_segment_size
    last_start = np.maximum(burst.last_start, burst.end - max_airtime.astype(np.int64) - 1)
    has_start = (burst.start > start) | (last_start < end) | (end - start > max_airtime)
    is_free: BoolArray = ~(burst.is_found & (last_start > start) & has_start)
    return is_free


def check_priority(shard: Shard) -> None:
    require = shard.findings.require
    bursts, forwards = shard.records[schema.TRANSMIT], shard.records[schema.FORWARD]
    first_bursts = bursts[
        (bursts.use == schema.USE_FIRST) | (bursts.use == schema.USE_CUSTODY_RESEND)
    ]
    forward = join_table(
        forwards, incarnation=first_bursts.incarnation, session=first_bursts.session
    )
    priorities = _find_priorities(shard, forward)
    is_labeled = (priorities == first_bursts.priority) | (priorities == _UNKNOWN)
    require("priority.mislabeled", first_bursts, forward.is_found & is_labeled)

    waits = _find_waits(shard)
    if not len(waits):
        return
    shard.findings.tally.add_checked("priority", waits.count.sum())
    bulk = bursts[(bursts.priority == BULK) & (bursts.size > 0)]
    waits = _expand_links(shard.run_config.plan, waits[waits.end > waits.time])
    require("priority.bulk_first", waits, _is_free_of_bulk(shard, bulk, waits))
    first_bursts.set_columns(forward_time=forward.time)
    gaps = _find_gaps(first_bursts[forward.is_found & (first_bursts.priority == EXPEDITED)])
    require("priority.interleaved", gaps, _is_free_of_bulk(shard, bulk, gaps))
