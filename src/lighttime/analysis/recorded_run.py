"""Read access to the input and the ledger of a run."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from functools import cached_property
from itertools import groupby, islice
from pathlib import Path
from typing import Final

import numpy as np
import polars as pl

from lighttime.analysis.formatting import format_interval, format_time
from lighttime.analysis.tables import Table
from lighttime.ledger import schema
from lighttime.ledger.reader import Ledger
from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD
from lighttime.plan.errors import InputError
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.units import describe_duration
from lighttime.scenario.changed_input import load_current_input
from lighttime.scenario.intervals import find_passes, remove_windows, select_rows
from lighttime.scenario.run_config import RunConfig

_NODE_BATCH_SIZE: Final = 64  # Polars starts a thread for each file of a query
_MAX_STEP_COUNT: Final = 32  # in which the submissions of one ACCEPT record fill the storage


def convert_frame(frame: pl.DataFrame) -> Table:
    return Table(**{column.name: column.to_numpy() for column in frame.iter_columns()})


def clip_to_period(table: ContactTable, start: int, end: int) -> ContactTable:
    rows = np.flatnonzero((table.end > start) & (table.start < end))
    return select_rows(
        table, rows, start=table.start[rows].clip(start), end=table.end[rows].clip(max=end)
    )


class _LazyRecords(Table):
    """The records of `scan`, which are too many to read the columns that are not used."""

    def __init__(self, scan: pl.LazyFrame, collect: Callable[[pl.LazyFrame], pl.DataFrame]) -> None:
        self._scan, self._collect = scan, collect
        self._row_count = collect(scan.select(pl.len())).item()
        self.column_names = tuple(scan.collect_schema())

    def __getattr__(self, name: str) -> IntArray:
        if name not in self.column_names:
            return super().__getattr__(name)
        column: IntArray = self._collect(self._scan.select(name))[name].to_numpy()
        self.__dict__[name] = column
        return column


class RecordedRun:
    """A run whose records reach the plan time `end_time`. A subclass supplies them."""

    def __init__(self, directory: Path, end_time: int, run_config: RunConfig | None = None) -> None:
        self.directory = directory
        self.run_config = run_config or load_current_input(directory)
        self.plan = self.run_config.plan
        self.end_time = end_time
        self._records: dict[tuple[int, int], Table] = {}

    @cached_property
    def ledger(self) -> Ledger:
        raise NotImplementedError

    @cached_property
    def passes(self) -> ContactTable:
        """The planned contacts, with adjacent rows merged."""
        return find_passes(self.plan.contacts)

    @cached_property
    def outages(self) -> ContactTable:
        """The planned contact time that the actual contacts lack."""
        actual = find_passes(self.run_config.actual)
        return remove_windows(self.passes, actual.offsets, actual.start, actual.end)

    def get_known_plan(self, node: int, time: int) -> Plan:
        """Return the plan by which `node` routed at `time`; `self.plan` is the one in force."""
        revisions = [item for item in self.run_config.list_revisions(node) if item.time <= time]
        return replace(self.plan, contacts=revisions[-1].contacts)

    def get_name(self, node: int) -> str:
        return self.plan.nodes[node].name

    def format_time(self, time: int) -> str:
        return format_time(self.plan, time)

    def format_interval(self, start: int, end: int) -> str:
        return format_interval(self.plan, start, end)

    def format_hop(self, node: int, peer: int) -> str:
        return self.plan.format_hop(node, peer)

    def format_link(self, link: int) -> str:
        return self.plan.format_link(link)

    def describe_outage(self, row: int) -> str:
        start, end = self.outages.start[row], self.outages.end[row]
        return f"was down for {describe_duration(end - start)}, {self.format_interval(start, end)}"

    def find_contacts(
        self, table: ContactTable, hop: tuple[int, int], start: int, end: int
    ) -> list[int]:
        """Return the rows of `table` on `hop` that overlap `start:end`, by start time."""
        rows: list[int] = []
        for link in self.plan.find_links(*hop):
            first, last = table.offsets[link : link + 2]
            rows += range(
                first + table.end[first:last].searchsorted(start, "right"),
                first + table.start[first:last].searchsorted(end),
            )
        return sorted(rows, key=lambda row: table.start[row])

    def collect_frame(self, frame: pl.LazyFrame) -> pl.DataFrame:
        """Execute a query on the ledger."""
        try:
            return frame.collect()
        except (OSError, pl.exceptions.ComputeError, pl.exceptions.PanicException) as error:
            raise InputError(f"{self.directory}: cannot read the ledger: {error}") from error

    def scan_parts(self, kind: int, nodes: Iterable[int]) -> Iterator[pl.LazyFrame]:
        """Yield the records of `kind` at `nodes`: a batch of small ledgers, or a part of one."""
        ledger = self.ledger
        for is_large, group in groupby(nodes, ledger.is_large):
            while batch := list(islice(group, 1 if is_large else _NODE_BATCH_SIZE)):
                yield from (part.scan_records(kind, batch) for part in ledger.split_node(batch[0]))

    def query_records(
        self, kind: int, query: Callable[[pl.LazyFrame], pl.LazyFrame]
    ) -> pl.DataFrame:
        """Apply `query` to each part of the records of `kind`, and join the results."""
        scans = self.scan_parts(kind, self.ledger.nodes or [-1])
        return pl.concat(self.collect_frame(query(scan)) for scan in scans)

    def read_records(self, kind: int, node: int) -> Table:
        """Return the records of `kind` at `node` in execution order. The result is cached."""
        if (kind, node) not in self._records:
            scan = self.ledger.scan_records(kind, [node])
            self._records[kind, node] = (
                _LazyRecords(scan, self.collect_frame)
                if self.ledger.is_large(node)
                else convert_frame(self.collect_frame(scan))
            )
        return self._records[kind, node]

    def _read_storage(self, node: int) -> Iterator[tuple[IntArray, IntArray]]:
        """Yield in parts the time of each change of the storage of `node`, and the use after it."""
        charge = pl.col("count") * (pl.col("length") + BUNDLE_STORAGE_OVERHEAD)
        changes = {
            schema.STORE: charge,
            schema.RECOVER: charge,
            schema.RELEASE: -charge,
            schema.RESERVE: pl.col("size"),
            schema.RESTART: pl.lit(0, pl.Int64),
        }
        last_time = last_usage = 0
        for part in self.ledger.split_node(node):
            frame = pl.concat(
                part.scan_records(kind, [node]).select(
                    "row", "time", change=change, is_restart=kind == schema.RESTART
                )
                for kind, change in changes.items()
            )
            table = convert_frame(self.collect_frame(frame))
            table = table[table.row.argsort(kind="stable")]  # merges the sorted runs
            if len(table):
                sums = last_usage + table.change.cumsum()
                restarts = np.maximum.accumulate(np.arange(1, len(table) + 1) * table.is_restart)
                usage = sums - np.append(0, sums).take(restarts)
                times = np.maximum.accumulate(table.time.clip(last_time))
                last_time, last_usage = times[-1], usage[-1]
                yield times, usage

    def _list_unrecorded_changes(self, node: int) -> tuple[IntArray, IntArray]:
        """Return the sorted times and sizes by which the accepted bytes without a record change.

        A source charges a submission at its creation, and records it when it routes it. A flow with
        `retry` can be charged later, and is recorded within `RETRY_PERIOD` of that, so its records
        suffice. A restart repeats the records that it lost.
        """
        flows = self.plan.flows
        streams = [
            index for index, flow in enumerate(flows) if flow.source.node == node and not flow.retry
        ]
        is_deferred = pl.col("stream").is_in(streams) & (pl.col("created") < pl.col("time"))
        scan = self.ledger.scan_records(schema.ACCEPT, [node]).filter(is_deferred)
        names = "time", "count", "size", "created", "interval"
        records = convert_frame(self.collect_frame(scan.select(names)))
        step_counts = records.count.clip(max=_MAX_STEP_COUNT)
        rows, steps = expand_counts(step_counts)
        records, step_counts = records[rows], step_counts[rows]
        first, end = (records.count * index // step_counts for index in (steps, steps + 1))
        sizes = (end - first) * (records.size + BUNDLE_STORAGE_OVERHEAD)
        restarts = np.append(0, self.read_records(schema.RESTART, node).time)
        earliest = restarts[restarts.searchsorted(records.time, "right") - 1]
        starts = (records.created + (end - 1) * records.interval).clip(earliest, records.time)
        times = np.append(starts, records.time)
        order = times.argsort(kind="stable")
        return times[order], np.append(sizes, -sizes)[order]

    def _read_total_storage(self, node: int) -> Iterator[tuple[IntArray, IntArray]]:
        """Yield the parts of `_read_storage`, including the submissions that are not routed yet."""
        change_times, changes = self._list_unrecorded_changes(node)
        sums, start, last_usage = np.append(0, changes.cumsum()), 0, 0
        for times, usage in self._read_storage(node):
            end = int(change_times.searchsorted(times[-1], "right"))
            rows = times.searchsorted(change_times[start:end])
            times = np.insert(times, rows, change_times[start:end])
            usage = np.insert(usage, rows, np.append(last_usage, usage)[rows])
            start, last_usage = end, usage[-1]
            yield times, usage + sums[change_times.searchsorted(times, "right")]

    def find_peak_storage(self, node: int, edges: IntArray) -> IntArray:
        """Return the peak storage use of `node` between each two consecutive times in `edges`."""
        edge_usages, peaks = np.zeros((2, len(edges) + 1), np.int64)
        for times, usage in self._read_total_storage(node):
            rows = times.searchsorted(edges)
            edge_usages[1:][rows > 0] = usage[rows[rows > 0] - 1]
            np.maximum.at(
                peaks, np.arange(len(peaks)).repeat(np.diff([0, *rows, len(times)])), usage
            )
        return np.maximum(edge_usages, peaks)[1:-1]
