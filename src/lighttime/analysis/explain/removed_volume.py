"""Finds the downtime, outage or segment loss without which a queued bundle would have been sent.

A fault explains the bundle if it and the later faults of its kind removed more volume than the
older undelivered bytes need. That volume counts only as far as a backlog lasted from the fault to
the bundle's arrival.
"""

from collections.abc import Callable, Collection, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import lru_cache
from typing import Final, NamedTuple

import numpy as np
import polars as pl

from lighttime.analysis.explain.failure import UndeliveredBundle
from lighttime.analysis.explain.overload import count_bytes_ahead
from lighttime.analysis.explain.shortfalls import Shortfall, find_shortfall
from lighttime.analysis.explain.undelivered import find_undelivered
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.tables import Table
from lighttime.ledger import schema
from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.flow_table import get_flow_table
from lighttime.plan.model import ContactTable, FloatArray, IntArray
from lighttime.scenario.run_config import Crash

_BITS_PER_BYTE: Final = 8
_MAX_QUEUE_COUNT: Final = 16  # in the cache
_MAX_RESTART_COUNT: Final = 256  # in the cache
_COPY_COLUMNS: Final = ("stream", "first", "offset", "length")
_MIN_LOSS_FRACTION: Final = 0.25  # of a contact that counts as a fault


class _Interval(NamedTuple):
    start: int
    end: int
    rate: int


class _Fault(NamedTuple):
    intervals: list[_Interval]  # the contact time that it removed
    crash: Crash | None = None


@lru_cache(_MAX_QUEUE_COUNT)
def _measure_queue(
    run: FinishedRun, nodes: frozenset[int], destination: int
) -> tuple[IntArray, IntArray]:
    """Return times, and the bytes for `destination` that `nodes` had not passed on by each."""
    ranges = find_undelivered(run)
    streams = np.union1d(
        np.flatnonzero(get_flow_table(run.plan).destinations == destination),
        ranges.stream[ranges.destination == destination],  # those of clients
    )
    times, changes = [np.array([-NEVER])], [np.array([0])]
    for node in nodes:
        stores, forwards = (
            records[np.isin(records.stream, streams)]
            for records in (run.read_records(kind, node) for kind in (schema.STORE, schema.FORWARD))
        )
        stores = stores[~np.isin(stores.peer, [*nodes])]
        times.append(stores.time)
        changes.append(stores.count * stores.length)
        for peer in np.setdiff1d(forwards.peer, [*nodes]).tolist():
            copies = run.read_records(schema.STORE, peer)
            stores = copies[(copies.peer == node) & np.isin(copies.stream, streams)]
            rows = run.find_contacts(run.run_config.actual, (node, peer), 0, run.end_time)
            times.append(stores.time - run.run_config.actual.delay[rows].max(initial=0))
            changes.append(-stores.count * stores.length)
    order = np.argsort(all_times := np.concatenate(times), kind="stable")
    return all_times[order], np.concatenate(changes)[order].cumsum()


def _list_copies(transfers: Table) -> pl.DataFrame:
    """Return the `_COPY_COLUMNS` and the first time of each bundle in `transfers`."""
    rows, indexes = expand_counts(transfers.count)
    columns = {name: getattr(transfers, name)[rows] for name in (*_COPY_COLUMNS, "time")}
    frame = pl.DataFrame(columns | {"first": columns["first"] + indexes})
    return frame.group_by(_COPY_COLUMNS).min()


@lru_cache(_MAX_RESTART_COUNT)
def _count_resent_bytes(run: FinishedRun, crash: Crash, peer: int) -> int:
    """Return the bytes that the node sent after `crash` although `peer` had stored them."""
    forwards = run.read_records(schema.FORWARD, crash.node)
    forwards, stores = forwards[forwards.peer == peer], run.read_records(schema.STORE, peer)
    resent = (
        _list_copies(forwards[forwards.time > crash.time])
        .join(_list_copies(forwards[forwards.time <= crash.time]), _COPY_COLUMNS, "semi")
        .join(_list_copies(stores[stores.peer == crash.node]), _COPY_COLUMNS, suffix="_stored")
        .filter(pl.col("time_stored") <= pl.col("time"))
    )
    return int(resent["length"].sum())


def _compute_removed_sizes(intervals: list[_Interval], times: IntArray) -> FloatArray:
    """Return the bytes of `intervals` after each of `times`."""
    starts, ends, rates = np.array(intervals).T
    bounds = np.union1d(starts, ends)
    sizes = (ends - bounds[:, None].clip(starts, ends)) / SECOND @ rates / _BITS_PER_BYTE
    return np.asarray(np.interp(times, bounds, sizes))


@dataclass(frozen=True)
class QueuedBundle:
    """`bundle` waited at `nodes`. The last one could have sent it to `peers` in `start:end`."""

    run: FinishedRun
    bundle: UndeliveredBundle
    nodes: list[int]
    peers: set[int]
    start: int
    end: int
    compute_full_level: Callable[[int], int]  # of a node's storage
    idle_size: float = 0  # unused volume, which the older bundles could have had anyway

    def find_costly_crash(self) -> Crash | None:
        fault = self._find_costly_fault(self._list_downtimes())
        return fault.crash if fault else None

    def find_costly_outages(self) -> Shortfall | None:
        """Return the shortfall since the outage that explains the bundle."""
        return self._find_costly_shortfall(self._list_outages(), includes_loss=False)

    def find_costly_loss(self) -> Shortfall | None:
        """Return the shortfall since the lossy contact that explains the bundle."""
        return self._find_costly_shortfall(self._list_losses(), includes_loss=True)

    def _find_costly_shortfall(
        self, faults: Iterable[_Fault], includes_loss: bool
    ) -> Shortfall | None:
        if not (fault := self._find_costly_fault(faults)):
            return None
        since = min(fault.intervals).start
        return find_shortfall(self.run, self.nodes[-1], self.peers, since, self.end, includes_loss)

    def _list_intervals(
        self, table: ContactTable, peer: int, start: int, end: int
    ) -> list[_Interval]:
        """Return the contacts of `table` to `peer`, clipped to `start:end` and to `self.end`."""
        end = min(end, self.end)
        rows = self.run.find_contacts(table, (self.nodes[-1], peer), start, end)
        columns = table.start[rows].clip(start), table.end[rows].clip(max=end), table.rate[rows]
        return [
            _Interval(first, last, rate)
            for first, last, rate in np.column_stack(columns).tolist()
            if first < last and rate
        ]

    def _list_downtimes(self) -> Iterator[_Fault]:
        """Yield the downtimes of the hop, latest first, except those in which it stayed blocked."""
        config = self.run.run_config
        for crash in sorted(config.crashes, key=lambda item: -item.time):
            restart = crash.time + crash.downtime
            intervals = [
                interval
                for peer in self.peers
                if crash.node in (self.nodes[-1], peer)
                for interval in self._list_intervals(config.actual, peer, crash.time, restart)
            ]
            if crash.node == self.nodes[-1] and crash.time < self.end:
                intervals += [
                    interval for peer in self.peers for interval in self._list_resends(crash, peer)
                ]
            if intervals and not (self._is_blocked(crash.time) and self._is_blocked(restart)):
                yield _Fault(intervals, crash)

    def _is_blocked(self, time: int) -> bool:
        """Return whether all of `peers` were full at `time`."""
        return all(
            self.run.find_peak_storage(peer, np.array([time, time]))[0]
            >= self.compute_full_level(peer)
            for peer in self.peers
        )

    def _list_resends(self, crash: Crash, peer: int) -> Iterator[_Interval]:
        """Yield the first contact time after the restart that holds what `crash` made it resend."""
        bits: float = _BITS_PER_BYTE * _count_resent_bytes(self.run, crash, peer)
        actual, restart = self.run.run_config.actual, crash.time + crash.downtime
        for start, end, rate in self._list_intervals(actual, peer, restart, self.end):
            if (duration := round(bits / rate * SECOND)) <= 0:
                return
            yield _Interval(start, min(end, start + duration), rate)
            bits -= (end - start) / SECOND * rate

    def _list_losses(self) -> Iterator[_Fault]:
        """Yield the lost volume of each contact that began before `start`, latest first."""
        run, actual = self.run, self.run.run_config.actual
        intervals = []
        for peer in self.peers:
            for row in run.find_contacts(actual, (self.nodes[-1], peer), 0, self.start):
                link = actual.link.item(row)
                fraction = run.measure_loss_fractions(link)[row - actual.offsets[link]]
                if fraction > _MIN_LOSS_FRACTION:
                    start, end = actual.start.item(row), min(self.end, actual.end.item(row))
                    intervals.append(_Interval(start, end, round(actual.rate[row] * fraction)))
        for interval in sorted(intervals, reverse=True):
            yield _Fault([interval])

    def _list_outages(self) -> Iterator[_Fault]:
        """Yield the outages of the hop, latest first."""
        run = self.run
        outages = [
            (run.outages.start.item(row), run.outages.end.item(row), peer)
            for peer in self.peers
            for row in run.find_contacts(run.outages, (self.nodes[-1], peer), 0, self.end)
        ]
        for start, end, peer in sorted(outages, reverse=True):
            yield _Fault(self._list_intervals(run.plan.contacts, peer, start, end))

    def _count_older_bytes(self, nodes: Collection[int], time: int) -> int:
        return sum(
            count_bytes_ahead(self.run, replace(self.bundle, node=node), time) for node in nodes
        )

    def _find_blocked_senders(self, fault: _Fault) -> list[int]:
        """Return the previous hops that had contact in `fault`, but found the node full or down."""
        run, (*senders, node) = self.run, self.nodes
        if fault.crash and fault.crash.node == node:
            senders += np.setdiff1d(run.read_records(schema.STORE, node).peer, -1).tolist()
        return [
            sender
            for sender in senders
            if any(
                run.find_contacts(run.run_config.actual, (sender, node), item.start, item.end)
                for item in fault.intervals
            )
        ]

    def _has_lasting_backlog(self, fault: _Fault, intervals: list[_Interval]) -> bool:
        """Return whether the backlog and later `intervals` always exceeded the older bytes."""
        since = min(fault.intervals).start
        holders = frozenset({self.nodes[-1], *self._find_blocked_senders(fault)})
        times, sizes = _measure_queue(self.run, holders, self.bundle.destination)
        first, last = times.searchsorted([since, self.start], "right")
        instants = np.append(times[first:last], max(since, self.start))
        gains = sizes[times.searchsorted(instants) - 1] + _compute_removed_sizes(
            intervals, instants
        )
        # `sizes` includes all bytes that ever expired at `holders`.
        older_size = self._count_older_bytes(holders, -NEVER)
        older_size += self._count_older_bytes({*self.nodes} - holders, since)
        return bool((gains > max(0, older_size - self.idle_size)).all())

    def _find_costly_fault(self, faults: Iterable[_Fault]) -> _Fault | None:
        """Return the first of `faults` with which their volume exceeds the older bytes."""
        if not any(
            self._list_intervals(self.run.plan.contacts, peer, self.start, self.end)
            for peer in self.peers
        ):
            return None
        intervals: list[_Interval] = []
        for fault in (item for item in faults if item.intervals):
            intervals += fault.intervals
            since = min(fault.intervals).start
            removed_size = _compute_removed_sizes(intervals, np.array([since]))[0]
            is_sufficient = removed_size + self.idle_size > self._count_older_bytes(
                self.nodes, since
            )
            if since < self.start and not self._has_lasting_backlog(fault, intervals):
                return None
            if is_sufficient:
                return fault
        return None
