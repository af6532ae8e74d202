"""Checks a node's claim that an expedited bundle has no next hop, by searching the plan itself.

The search is conservative, so that it finds only routes which no router may overlook: those that
were in the plan that the node knew at the time, and that the transmitters could then use.
"""

from typing import Final

import numpy as np

from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.tables import Table, combine_columns, join_table, sort_table
from lighttime.ledger import schema
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, MINUTE, NEVER, SECOND
from lighttime.plan.model import ContactTable, IntArray
from lighttime.scenario.intervals import clip_to_windows, select_rows
from lighttime.scenario.run_config import RunConfig

_HOP_MARGIN: Final = MINUTE
_CAPACITY_FACTOR: Final = 2


def _list_contacts(radio: ContactTable, known: ContactTable, start: int, end: int) -> Table:
    """Return the time in `start:end` that both tables have, with the worse net rate and delay."""
    radio = select_rows(radio, ((radio.end > start) & (radio.start < end)).nonzero()[0])
    common, rows = clip_to_windows(radio, known.offsets, known.start, known.end)
    loss = np.maximum(common.loss, known.loss.take(rows))
    return Table(
        link=common.link,
        start=common.start,
        end=common.end,
        rate=(np.minimum(common.rate, known.rate.take(rows)) * (1 - loss)).astype(np.int64),
        delay=np.maximum(common.delay, known.delay.take(rows)),
    )


def _has_route(
    run_config: RunConfig,
    known: ContactTable,
    bursts: Table,
    destination: int,
    end: int,
    volume: int,
) -> bool:
    """Return whether `volume` bytes, sent instead of one of `bursts`, can arrive before `end`."""
    plan = run_config.plan
    node = plan.link_source[bursts.link[0]]
    can_store = np.array([item.storage_bytes >= volume for item in plan.nodes])
    can_send = np.array([item.transit for item in plan.nodes])
    can_store[node], can_send[node] = False, True
    can_send[[policy.node for policy in plan.policies]] = False
    is_usable = can_send.take(plan.link_source) & can_store.take(plan.link_destination)
    contacts = _list_contacts(run_config.radio, known, int(bursts.start.min()), end)
    contacts = contacts[is_usable.take(contacts.link)]
    airtime = (volume * 8.0 * SECOND / contacts.rate.clip(1)).clip(0, NEVER).astype(np.int64)
    latency = contacts.delay + run_config.settings.processing_delay
    first_departures = np.full(len(plan.link_source), NEVER)
    np.minimum.at(first_departures, bursts.link, bursts.start)
    arrivals = np.full(len(plan.nodes), NEVER)
    while arrivals[destination] >= end:
        departures = np.minimum(first_departures, arrivals.take(plan.link_source))
        finish = np.maximum(departures.take(contacts.link), contacts.start) + airtime + _HOP_MARGIN
        times = np.where(finish <= contacts.end, finish + latency, NEVER)
        previous = arrivals.copy()
        np.minimum.at(arrivals, plan.link_destination.take(contacts.link), times)
        if (previous == arrivals).all():
            return False
    return True


def _select_first_rows(table: Table, *columns: IntArray) -> Table:
    """Return the first row of `table` for each distinct combination of `columns`."""
    return table[np.unique(combine_columns(list(columns)), return_index=True)[1]]


def _list_next_hops(shard: Shard) -> Table:
    """Return each `peer` for which a node has queued bundles addressed to a `destination`."""
    queued = shard.records[schema.QUEUE]
    destinations = shard.flows.find_endpoints(queued.stream)[1]
    hops = queued.select_columns("node", "peer", destination=destinations)
    hops = shard.prepend_carried("next_hops", hops)
    hops = _select_first_rows(hops, hops.node, hops.peer, hops.destination)
    if shard.is_continued:
        shard.carry_rows("next_hops", hops)
    return hops


def _list_bookings(shard: Shard, waits: Table) -> Table:
    """Return the `size` that a node's expedited bundles may have booked, from `time` on."""
    sizes = waits.count * (waits.length + BUNDLE_STORAGE_OVERHEAD)
    sizes *= (waits.kind == schema.QUEUE) | (waits.end > waits.time)
    bookings = waits.select_columns("node", "time", "is_carried", size=sizes)
    bookings = shard.prepend_carried("bookings", bookings)
    if shard.is_continued:
        size = int(bookings.size.sum(where=bookings.is_carried == 0))
        first = bookings[np.arange(len(bookings))[:1]]
        shard.carry_rows("bookings", first, time=-1, is_carried=0, size=size)
    return bookings


def _add_earlier_bursts(shard: Shard, unrouted: Table, bulk: Table) -> Table:
    """Return `bulk`, after each link's first bursts in the waits that began in earlier sections."""
    bulk = shard.prepend_carried("displacing_bursts", bulk)
    start_times = unrouted.time[unrouted.is_carried > 0]
    if len(start_times):
        bursts = bulk[shard.is_continuing(bulk) & (bulk.last_start > start_times.min())]
        bursts = sort_table(bursts, "start")
        revision_times = np.array([item.time for item in shard.run_config.revisions], np.int64)
        periods = np.union1d(start_times, revision_times).searchsorted(bursts.last_start)
        shard.carry_rows("displacing_bursts", _select_first_rows(bursts, bursts.link, periods))
    return bulk


def _is_withheld(
    shard: Shard, waits: Table, rows: IntArray, bulk: Table, hops: Table, bookings: Table
) -> bool:
    """Return whether the span of `rows`, which share a node and a destination, has a route.

    If it has none, then neither has any of those waits.
    """
    row, ends = int(rows[0]), waits.end.take(rows)
    node, start, end = int(waits.node[row]), int(waits.time.take(rows).min()), int(ends.max())
    destination = int(shard.flows.find_endpoints(waits.stream[row : row + 1])[1][0])
    peers = shard.run_config.plan.link_destination.take(bulk.link)
    is_candidate = bulk.incarnation == waits.incarnation[row]
    next_hops = hops.peer[(hops.node == node) & (hops.destination == destination)]
    is_candidate &= np.isin(peers, np.append(next_hops, destination))
    # Any expedited bundle of this node may have booked the route's contacts.
    is_competing = (bookings.node == node) & (bookings.time < ends.min())
    volume = _CAPACITY_FACTOR * int(bookings.size.sum(where=is_competing))
    revisions = shard.run_config.list_revisions(node)
    expiry_times = [*(revision.time for revision in revisions[1:]), end]
    for revision, expiry_time in zip(revisions, expiry_times, strict=True):
        known_start, known_end = max(start, revision.time), min(end, expiry_time)
        if known_start < known_end:
            bursts = bulk[is_candidate & (bulk.last_start > known_start) & (bulk.start < known_end)]
            bursts.set_columns(start=bursts.start.clip(known_start))
            if len(bursts) and _has_route(
                shard.run_config, revision.contacts, bursts, destination, end, volume
            ):
                return True
    return False


def check_unrouted_waits(shard: Shard, waits: Table, bulk: Table) -> None:
    """Reject the `waits` without a `peer` in which the bundle could have replaced `bulk` data."""
    unrouted = waits[(waits.peer < 0) & (waits.end > waits.time + _HOP_MARGIN)]
    bulk = _add_earlier_bursts(shard, waits[waits.peer < 0], bulk)
    rows = unrouted.index[join_table(bulk, incarnation=unrouted.incarnation).is_found]
    if not (len(rows) or shard.is_continued):
        return
    hops, bookings = _list_next_hops(shard), _list_bookings(shard, waits)
    rows = rows[waits.end.take(rows).argsort(kind="stable")]
    destinations = shard.flows.find_endpoints(waits.stream.take(rows))[1]
    keys = combine_columns([waits.incarnation.take(rows), destinations])
    groups = [rows[keys == key] for key in np.unique(keys).tolist()]
    while groups:
        group = groups.pop()
        if not _is_withheld(shard, waits, group, bulk, hops, bookings):
            continue
        if np.ptp(waits.time.take(group)) or np.ptp(waits.end.take(group)):
            groups += np.array_split(group, 2)
        else:
            shard.findings.reject_records("priority.withheld", waits[group])
