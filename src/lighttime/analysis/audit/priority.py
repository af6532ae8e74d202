"""Checks that no bulk segment starts while an expedited bundle waits for the same next hop."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.policies import find_link_masks
from lighttime.analysis.audit.priority_changes import (
    find_changed_priorities,
    may_be_changed,
)
from lighttime.analysis.audit.ranges import History, Overlay
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.streams import get_stream_kinds
from lighttime.analysis.audit.unrouted import check_unrouted_waits
from lighttime.analysis.tables import (
    BoolArray,
    Table,
    concatenate_tables,
    expand_ranges,
    find_maxima,
    join_table,
    search_rows,
    sort_table,
    sum_groups,
)
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED
from lighttime.plan.model import IntArray

# An upper bound of an LTP data segment's header.
_MAX_HEADER_SIZE: Final = 128
_UNKNOWN: Final = -1
_REASON_MASK: Final = (1 << schema.BASIS_SHIFT) - 1
_EVENT_COLUMNS: Final = (
    *("kind", "node", "time", "position", "incarnation"),
    *("stream", "first", "count", "offset", "length", "peer", "priority", "link_mask"),
    *("reason", "projected_arrival"),
)


def _find_priorities(shard: Shard, records: Table) -> IntArray:
    """Return the priority that each record's stream implies; a client's or a changed one none."""
    flow = shard.flows.find_flows(records.stream)
    is_known = flow.is_found & ~may_be_changed(shard.flows.priority_changes, records)
    is_report = get_stream_kinds(records.stream) == schema.REPORT_STREAM
    return np.where(is_known, flow.priority, np.where(is_report, EXPEDITED, _UNKNOWN))


def _find_waits(shard: Shard) -> Table:
    """Return the intervals `time:end` in which an expedited bundle waits for `peer`.

    `peer` is -1 if the node names no next hop, for whatever reason.
    """
    tables = []
    for kind in (schema.QUEUE, schema.FORWARD, schema.RELEASE, schema.STORE, schema.RECOVER):
        priorities = _find_priorities(shard, shard.records[kind])
        events = shard.records[kind][(priorities == EXPEDITED) | (priorities == _UNKNOWN)]
        priorities = priorities.take(events.index)
        if kind == schema.QUEUE:
            events.set_columns(priority=np.maximum(priorities, events.priority))
        else:
            zeros = 0 * priorities
            events.set_columns(
                priority=priorities, link_mask=zeros, reason=zeros, projected_arrival=zeros
            )
        if kind in (schema.STORE, schema.RECOVER):
            events.set_columns(peer=np.full(len(events), -1))
        tables.append(events)
    merged = shard.prepend_carried("waits", concatenate_tables(tables, _EVENT_COLUMNS))
    history = History(merged, ("incarnation", "stream", "offset"))
    is_expedited = history.priority == EXPEDITED

    forwards = history[is_expedited & (history.kind == schema.FORWARD)]
    previous = history[forwards.index - 1]
    is_queued = (previous.kind == schema.QUEUE) & (previous.peer == forwards.peer)
    is_queued &= ~history.is_last.take(previous.index)
    shard.findings.require("priority.unqueued", forwards, is_queued)

    is_wait = is_expedited & (history.kind != schema.FORWARD) & (history.kind != schema.RELEASE)
    # A change of the next hop that is reverted in the same instant does not interrupt a wait.
    is_followed = is_wait[:-1] & is_wait[1:] & ~history.is_last[:-1]
    is_reverted = is_followed[:-1] & is_followed[1:] & (history.time[1:-1] == history.time[2:])
    rows = (is_reverted & (history.peer[:-2] == history.peer[2:])).nonzero()[0]
    rows = rows[history.peer.take(rows) >= 0]
    history.peer[rows + 1], history.link_mask[rows + 1] = (
        history.peer[rows],
        history.link_mask[rows],
    )
    # Consecutive records with the same next hop, or with none, are one wait.
    is_repeat = np.zeros(len(history) + 1, bool)
    is_repeat[1:-1] = is_wait[1:] & is_wait[:-1] & ~history.is_last[:-1]
    is_repeat[1:-1] &= np.diff(history.peer.clip(-1)) == 0
    is_repeat[1:-1] &= (np.diff(history.link_mask) == 0) | (history.peer[1:] < 0)
    waits = history[is_wait & ~is_repeat[:-1]]
    last_rows = (is_wait & ~is_repeat[1:]).nonzero()[0]
    is_open = history.is_last.take(last_rows)
    is_carried = is_open & shard.is_continuing(waits)
    if shard.is_continued:
        shard.carry_rows("waits", waits[is_carried])
    next_time = history.time.take(last_rows + 1, mode="clip")
    end_time = shard.incarnations.end_time.take(waits.incarnation)
    is_forwarded = ~is_open & (history.kind.take(last_rows + 1, mode="clip") == schema.FORWARD)
    waits.set_columns(
        end=np.where(is_open, end_time, next_time),
        is_carried=is_carried.astype(np.int64),
        is_forwarded=is_forwarded.astype(np.int64),
        follows_wait=np.append(False, is_followed).take(waits.index).astype(np.int64),
    )
    return waits


def _list_additional_hops(shard: Shard) -> Table:
    """Return the ROUTE records that add a next hop to a class queue."""
    routes = shard.records[schema.ROUTE]
    routes = routes[routes.reason & _REASON_MASK == schema.QUEUED_ADDITIONAL_HOP]
    queue = routes.reason >> schema.QUEUE_INDEX_SHIFT
    hops = routes.select_columns("incarnation", "position", "time", "peer", queue=queue)
    hops = shard.prepend_carried("additional_hops", hops)
    if shard.is_continued:
        latest = join_table(hops, incarnation=hops.incarnation, queue=hops.queue, peer=hops.peer)
        latest = hops[np.unique(latest.index)]
        shard.carry_rows("additional_hops", latest[shard.is_continuing(latest)])
    return hops


def _find_choice_times(shard: Shard, waits: Table) -> IntArray:
    """Return when the next hop of each wait was chosen, which may precede its QUEUE record.

    A node could conceal a wait by naming the next hop only in the instant of the FORWARD. It has
    done so if its projected arrival has passed, or if nothing but the end of a burst caused that.
    """
    previous = waits[np.arange(len(waits)) - 1]
    queue, reason = waits.reason >> schema.QUEUE_INDEX_SHIFT, waits.reason & _REASON_MASK
    is_change = (waits.follows_wait > 0) & (waits.is_forwarded > 0) & (waits.end == waits.time)
    is_in_queue = is_change & (queue > 0) & (queue == previous.reason >> schema.QUEUE_INDEX_SHIFT)
    is_stale = is_in_queue & (waits.projected_arrival > 0) & (waits.projected_arrival < waits.time)
    times = np.where(is_stale, np.maximum(previous.time, waits.projected_arrival), waits.time)

    burst = join_table(shard.records[schema.TRANSMIT], position=waits.position - 1)
    follows_burst = burst.is_found & (burst.end == waits.time) & (reason == schema.QUEUED_RETRY)
    follows_burst &= shard.run_config.plan.link_destination.take(burst.link) == waits.peer
    times = np.where(is_in_queue & follows_burst, previous.time, times)

    hops = _list_additional_hops(shard)
    hop = hops[
        search_rows(
            [hops.incarnation, hops.queue, hops.peer, hops.position],
            [waits.incarnation, queue, waits.peer, waits.position],
        )
    ]
    is_additional = is_change & (reason == schema.QUEUED_ADDITIONAL_HOP)
    return np.where(is_additional, np.maximum(previous.time, hop.time * hop.is_found), times)


def _expand_links(shard: Shard, waits: Table) -> Table:
    """Return one row per wait and link to `peer` that the plan or its `link_mask` permits."""
    plan = shard.run_config.plan
    link_hops = plan.link_source * len(plan.nodes) + plan.link_destination
    hops = waits.node * len(plan.nodes) + waits.peer
    first_links = link_hops.searchsorted(hops)
    rows, links = expand_ranges(first_links, link_hops.searchsorted(hops, "right") - first_links)
    link_masks = waits.link_mask | find_link_masks(shard, waits)
    is_permitted = link_masks.take(rows) >> plan.link_type.take(links) & 1 > 0
    expanded = waits[rows[is_permitted]]
    expanded.set_columns(link=links[is_permitted])
    return expanded


def _find_gaps(shard: Shard, first_bursts: Table) -> Table:
    """Return the intervals `time:end` in which an expedited first transmission awaits a `link`.

    They lie before each burst and, on the parallel links, also last until its last segment.
    """
    bursts = sort_table(first_bursts, "incarnation", "session", "start")
    previous = bursts[np.arange(len(bursts)) - 1]
    is_continuation = previous.is_found & (previous.session == bursts.session)
    is_continuation &= previous.incarnation == bursts.incarnation
    gap_start = np.where(is_continuation, previous.last_start, bursts.previous_start)
    previous_link = np.where(is_continuation, previous.link, bursts.previous_link)
    bursts.set_columns(time=gap_start, end=bursts.start)
    names = ("node", "incarnation", "time", "end", "link")
    peers = shard.run_config.plan.link_destination.take(bursts.link)
    spans = bursts.select_columns(
        *("node", "incarnation", "stream"),
        time=gap_start + 1,
        end=bursts.last_start,
        peer=peers,
        link_mask=0 * peers,
        burst_link=bursts.link,
    )
    spans = _expand_links(shard, spans[spans.end > spans.time])
    gaps = bursts[(previous_link < 0) | (previous_link == bursts.link)]
    return concatenate_tables([gaps, spans[spans.link != spans.burst_link]], names)


def is_free_of_bulk(shard: Shard, bulk: Table, intervals: Table) -> BoolArray:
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


def _list_blocks(shard: Shard) -> Table:
    """Return a row per FORWARD record, after the blocks of earlier sections with data to send."""
    forwards = shard.records[schema.FORWARD]
    blocks = forwards.select_columns(
        "incarnation",
        "session",
        "stream",
        priority=_find_priorities(shard, forwards),
        unsent_size=forwards.count * forwards.length,
        last_start=forwards.time - 1,
        link=np.full(len(forwards), -1),
    )
    return shard.prepend_carried("blocks", blocks)


def _check_blocks(shard: Shard, first_bursts: Table, bulk: Table) -> None:
    """Check the priority of first transmissions, and that bulk interrupts no expedited one."""
    blocks = _list_blocks(shard)
    block = join_table(blocks, incarnation=first_bursts.incarnation, session=first_bursts.session)
    is_labeled = (block.priority == first_bursts.priority) | (block.priority == _UNKNOWN)
    # `unsent_size` omits bundle headers, so a burst of that size can outlive its block's row.
    may_be_tail = (first_bursts.incarnation == 0) & ("blocks" in shard.carried)
    is_valid = np.where(block.is_found, is_labeled, may_be_tail)
    shard.findings.require("priority.mislabeled", first_bursts, is_valid)
    first_bursts.set_columns(
        previous_start=block.last_start, previous_link=block.link, stream=block.stream
    )
    gaps = _find_gaps(shard, first_bursts[block.is_found & (first_bursts.priority == EXPEDITED)])
    shard.findings.require("priority.interleaved", gaps, is_free_of_bulk(shard, bulk, gaps))
    if shard.is_continued:
        last_rows = join_table(blocks, incarnation=blocks.incarnation, session=blocks.session).index
        sizes = sum_groups(last_rows, blocks.unsent_size, len(blocks))
        sizes -= sum_groups(block.index, first_bursts.data_size, len(blocks) + 1)[:-1]
        unsent = blocks[(sizes > 0) & shard.is_continuing(blocks)]
        burst = join_table(first_bursts, incarnation=unsent.incarnation, session=unsent.session)
        shard.carry_rows(
            "blocks",
            unsent,
            unsent_size=sizes.take(unsent.index),
            last_start=np.where(burst.is_found, burst.last_start, unsent.last_start),
            link=np.where(burst.is_found, burst.link, unsent.link),
        )


def _check_routed_waits(shard: Shard, waits: Table, bulk: Table) -> None:
    plan = shard.run_config.plan
    waits = waits[np.arange(len(waits))]
    waits.set_columns(time=_find_choice_times(shard, waits))
    waits = waits[waits.peer >= 0]
    shard.findings.tally.add_checked("priority", waits.count.sum(where=waits.position >= 0))
    names = ("node", "time", "end", "incarnation", "stream", "first", "link")
    waits = _expand_links(shard, waits[waits.end > waits.time]).select_columns(*names)
    waits = shard.prepend_carried("recent_waits", waits)
    is_free = is_free_of_bulk(shard, bulk, waits)
    shard.findings.require("priority.bulk_first", waits, is_free)
    if shard.is_continued:
        # A burst that is still being radiated has its record in the next section.
        bursts = shard.records[schema.TRANSMIT]
        ends = find_maxima(bursts.link, bursts.end, len(plan.link_source))
        is_recent = (waits.end > ends.take(waits.link)) & (waits.end < shard.times[-1])
        shard.carry_rows("recent_waits", waits[is_free & is_recent & shard.is_continuing(waits)])


def _list_client_labels(shard: Shard, first_bursts: Table) -> Table:
    """Return the priorities at which client bundles were queued and first transmitted."""
    queued, forwarded = (
        records[get_stream_kinds(records.stream) == schema.CLIENT_STREAM]
        for records in (shard.records[schema.QUEUE], shard.records[schema.FORWARD])
    )
    burst = join_table(first_bursts, incarnation=forwarded.incarnation, session=forwarded.session)
    forwarded.set_columns(priority=burst.priority)
    names = ("node", "time", "stream", "first", "count", "priority")
    return concatenate_tables([queued, forwarded[burst.is_found]], names)


def _check_changed_flows(shard: Shard, first_bursts: Table) -> None:
    """Check the priorities at which the bundles of changed flows were queued and transmitted."""
    if not len(changes := shard.flows.priority_changes):
        return
    queued, forwarded = (
        records[may_be_changed(changes, records)]
        for records in (shard.records[schema.QUEUE], shard.records[schema.FORWARD])
    )
    burst = join_table(first_bursts, incarnation=forwarded.incarnation, session=forwarded.session)
    # A refused or evicted bundle can be queued and sent without a routing decision.
    is_remote = forwarded.node != shard.flows.find_endpoints(forwarded.stream)[1]
    is_routed = is_remote & (forwarded.attempt == 0)
    forwarded.set_columns(priority=burst.priority, is_routed=is_routed.astype(np.int64))
    reasons = schema.HELD_NEIGHBOR_FULL, schema.QUEUED_EXCHANGE
    queued.set_columns(is_routed=(~np.isin(queued.reason & _REASON_MASK, reasons)).astype(np.int64))
    names = ("node", "time", "stream", "first", "count", "priority", "is_routed")
    labels = concatenate_tables([queued, forwarded[burst.is_found]], names)
    if len(labels):
        parts, priorities = find_changed_priorities(changes, labels)
        is_old = parts.priority == shard.flows.find_flows(parts.stream).priority
        is_old |= parts.changed_mask >> parts.priority & 1 == 1
        may_be_old = (priorities < 0) | (parts.is_routed == 0)
        is_valid = (parts.priority == priorities) | (is_old & may_be_old)
        shard.findings.require("priority.mislabeled", parts, is_valid)


def _list_backdated(shard: Shard) -> Table:
    """Return the client bulk that was created before `end`, when an earlier expedited one was.

    A source routes a client's bundle from its creation time on.
    """
    accepts = shard.records[schema.ACCEPT]
    is_client = get_stream_kinds(accepts.stream) == schema.CLIENT_STREAM
    accepts = accepts[is_client & shard.is_durable(accepts)]
    expedited = accepts[accepts.priority == EXPEDITED].select_columns("node", "position", "created")
    expedited = shard.prepend_carried("expedited_accepts", expedited)
    if shard.is_continued:
        shard.carry_rows("expedited_accepts", expedited[np.arange(len(expedited))[-1:]])
    bulk = accepts[accepts.priority == BULK]
    latest = expedited[
        search_rows([expedited.node, expedited.position], [bulk.node, bulk.position])
    ]
    bulk.set_columns(end=latest.created)
    backdated = bulk[latest.is_found & (bulk.created < latest.created)]
    return backdated.select_columns("node", "stream", "first", "count", "end")


def list_bulk_bursts(shard: Shard) -> Table:
    """Return the bursts of bulk, after each link's last one of the earlier sections."""
    bursts = shard.records[schema.TRANSMIT]
    names = ("incarnation", "link", "start", "end", "last_start", "size")
    bulk = bursts[(bursts.priority == BULK) & (bursts.size > 0)].select_columns(*names)
    return shard.prepend_carried("bulk_bursts", bulk)


def check_priority(shard: Shard) -> Evidence:
    """Check the order of transmissions, and return the labels that only a source can confirm."""
    bursts = shard.records[schema.TRANSMIT]
    first_bursts = bursts[
        (bursts.use == schema.USE_FIRST) | (bursts.use == schema.USE_CUSTODY_RESEND)
    ]
    bulk = list_bulk_bursts(shard)
    if shard.is_continued:
        latest = join_table(bulk, link=np.unique(bulk.link))
        shard.carry_rows("bulk_bursts", latest[shard.is_continuing(latest)])
    _check_blocks(shard, first_bursts, bulk)
    _check_changed_flows(shard, first_bursts)
    waits = _find_waits(shard)
    _check_routed_waits(shard, waits, bulk)
    check_unrouted_waits(shard, waits, bulk)
    labels = _list_client_labels(shard, first_bursts)
    return {"labels": labels, "backdated_offers": _list_backdated(shard)}


def check_backdated_offers(evidence: Evidence, findings: Findings) -> None:
    """Check that no client's bulk left before an expedited bundle, accepted earlier, was routed."""
    offers, forwards = evidence["backdated_offers"], evidence["forwards"]
    if len(offers):
        overlay = Overlay([offers, forwards], ("node", "stream"))
        sent = overlay.split_records(forwards)
        offer = overlay.find_records(offers, sent)
        findings.require("priority.backdated", sent, ~offer.is_found | (offer.end <= sent.time))


def check_client_labels(evidence: Evidence, findings: Findings) -> None:
    """Check that every node gave a client bundle the priority with which it was accepted."""
    offers, labels = evidence["offers"], evidence["labels"]
    if len(labels):
        overlay = Overlay([offers, labels], ("stream",))
        labeled = overlay.split_records(labels)
        offer = overlay.find_records(offers, labeled)
        is_valid = ~offer.is_found | (offer.priority == labeled.priority)
        findings.require("priority.mislabeled", labeled, is_valid)
