"""Checks a node's claim that an expedited bundle has no next hop, by searching the plan itself.

The search is conservative, so that it finds only routes which no router may overlook.
"""

from typing import Final

import numpy as np

from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.tables import Table, join_table
from lighttime.ledger import schema
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, MINUTE, NEVER, SECOND
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig

_MAX_SEARCH_COUNT: Final = 8  # per shard; the longest waits are searched
_HOP_MARGIN: Final = MINUTE
_CAPACITY_FACTOR: Final = 2


def _has_route(
    run_config: RunConfig, bursts: Table, destination: int, end: int, volume: int
) -> bool:
    """Return whether `volume` bytes, sent instead of one of `bursts`, can arrive before `end`."""
    plan, radio = run_config.plan, run_config.radio
    node = plan.link_source[bursts.link[0]]
    can_store = np.array([item.storage_bytes >= volume for item in plan.nodes])
    can_send = np.array([item.transit for item in plan.nodes])
    can_store[node], can_send[node] = False, True
    can_send[[policy.node for policy in plan.policies]] = False
    is_usable = can_send.take(plan.link_source) & can_store.take(plan.link_destination)
    contacts = Table(
        link=radio.link, start=radio.start, end=radio.end, rate=radio.rate, delay=radio.delay
    )[is_usable.take(radio.link) & (radio.end > bursts.start.min()) & (radio.start < end)]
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


def _list_next_hops(shard: Shard, node: int, destination: int) -> IntArray:
    """Return `destination` and the neighbors for which `node` queued bundles addressed to it."""
    queued = shard.records[schema.QUEUE][shard.records[schema.QUEUE].node == node]
    is_selected = shard.flows.find_endpoints(queued.stream)[1] == destination
    return np.append(np.unique(queued.peer[is_selected]), destination)


def _is_withheld(shard: Shard, waits: Table, row: int, bulk: Table) -> bool:
    node, start, end = (int(column[row]) for column in (waits.node, waits.time, waits.end))
    destination = int(shard.flows.find_endpoints(waits.stream[row : row + 1])[1][0])
    peers = shard.run_config.plan.link_destination.take(bulk.link)
    is_passing = (bulk.incarnation == waits.incarnation[row]) & (bulk.last_start > start)
    is_passing &= (bulk.start < end) & np.isin(peers, _list_next_hops(shard, node, destination))
    bursts = bulk[is_passing]
    bursts.set_columns(start=bursts.start.clip(start))
    # Any expedited bundle of this node may have booked the route's contacts.
    charges = waits.count * (waits.length + BUNDLE_STORAGE_OVERHEAD)
    is_competing = (waits.node == node) & (waits.time < end)
    is_competing &= (waits.kind == schema.QUEUE) | (waits.end > waits.time)
    volume = _CAPACITY_FACTOR * int(charges.sum(where=is_competing))
    return len(bursts) > 0 and _has_route(shard.run_config, bursts, destination, end, volume)


def check_unrouted_waits(shard: Shard, waits: Table, bulk: Table) -> None:
    """Reject the `waits` without a `peer` in which the bundle could have replaced `bulk` data."""
    unrouted = waits[(waits.peer < 0) & (waits.end > waits.time + _HOP_MARGIN)]
    rows = unrouted.index[join_table(bulk, incarnation=unrouted.incarnation).is_found]
    rows = rows[(waits.time - waits.end).take(rows).argsort(kind="stable")[:_MAX_SEARCH_COUNT]]
    is_withheld = np.array([_is_withheld(shard, waits, row, bulk) for row in rows.tolist()], bool)
    shard.findings.reject_records("priority.withheld", waits[rows[is_withheld]])
