"""Locates the copy that kept a submission from its destination.

The custodian in the summary may hold a stale copy, whose custody signal never came back, or a
fragment that did arrive.
"""

from typing import NamedTuple

import numpy as np

from lighttime.analysis.explain.trace import get_source
from lighttime.analysis.explain.undelivered import find_missed
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.recorded_run import convert_frame
from lighttime.analysis.tables import Table, concatenate_tables, search_rows, sort_table
from lighttime.ledger import schema
from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray


class FinalCopy(NamedTuple):
    """The fragment at `offset` expired or was held at `node` in `state`, with next hop `peer`."""

    store_time: int
    offset: int
    node: int
    peer: int
    state: int


class RecordSelector:
    """Selects the records of single undelivered or late submissions, with a cache by stream."""

    def __init__(self, run: FinishedRun) -> None:
        self._run = run
        self._records: dict[tuple[int, int], Table] = {}
        # The records by `first`, and the greatest end of the ranges up to each.
        self._streams: dict[tuple[int, int, int], tuple[Table, IntArray]] = {}

    def _read_records(self, kind: int, node: int) -> Table:
        """Of a large ledger, keep only the records of missed submissions."""
        run = self._run
        if not (run.ledger.is_large(node) and run.summary.has_passed):
            return run.read_records(kind, node)
        if (kind, node) not in self._records:
            missed, parts = find_missed(run), []
            for scan in run.scan_parts(kind, [node]):
                part = convert_frame(run.collect_frame(scan))
                last = [part.stream, part.first + part.count - 1]
                previous = missed[search_rows([missed.stream, missed.first], last)]
                is_missed = previous.is_found & (previous.first + previous.count > part.first)
                parts.append(part[is_missed].copy_columns())
            self._records[kind, node] = concatenate_tables(parts, parts[0].column_names)
        return self._records[kind, node]

    def select_submission(self, kind: int, node: int, stream: int, sequence: int) -> Table:
        """Return the records in execution order."""
        if (kind, node, stream) not in self._streams:
            records = self._read_records(kind, node)
            records = sort_table(records[records.stream == stream], "first")
            ends = np.maximum.accumulate(records.first + records.count)
            self._streams[kind, node, stream] = records, ends
        records, ends = self._streams[kind, node, stream]
        start, end = ends.searchsorted(sequence, "right"), records.first.searchsorted(sequence + 1)
        rows = np.arange(start, end)
        rows = rows[records.first[rows] + records.count[rows] > sequence]
        return records[rows[records.row[rows].argsort()]]

    def list_missing_fragments(
        self, stream: int, sequence: int, destination: int, expiry: int
    ) -> list[FinalCopy]:
        """Return the newest copy of each fragment that `destination` lacked at `expiry`."""
        copies = [
            copy for copy in self._list_final_copies(stream, sequence) if copy.store_time < expiry
        ]
        arrived_offsets = {copy.offset for copy in copies if copy.node == destination}
        newest = {copy.offset: copy for copy in sorted(copies)}
        return [copy for copy in newest.values() if copy.offset not in arrived_offsets]

    def _list_final_copies(self, stream: int, sequence: int) -> list[FinalCopy]:
        def list_rows(kind: int, node: int, *names: str) -> list[tuple[int, ...]]:
            columns = self.select_submission(kind, node, stream, sequence).get_columns(names)
            return list(zip(*(column.tolist() for column in columns), strict=True))

        copies = []
        nodes = [get_source(self._run.plan, stream)]
        for node in nodes:
            stores = list_rows(schema.STORE, node, "offset", "time")
            store_times = {store[0]: store[1] for store in stores}
            copies += [
                FinalCopy(store_times.get(offset, NEVER), offset, node, peer, state)
                for kind in (schema.EXPIRE, schema.HELD)
                for offset, peer, state in list_rows(kind, node, "offset", "peer", "state")
            ]
            peers = {peer for (peer,) in list_rows(schema.FORWARD, node, "peer")}
            nodes.extend(sorted(peers.difference(nodes)))
        return copies
