"""Locates the copy that kept a submission from its destination.

The custodian in the summary may hold a stale copy, whose custody signal never came back, or a
fragment that did arrive.
"""

from typing import NamedTuple

from lighttime.analysis.explain.trace import get_source
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.tables import Table
from lighttime.ledger import schema
from lighttime.plan.constants import NEVER


class FinalCopy(NamedTuple):
    """The fragment at `offset` expired or was held at `node` in `state`, with next hop `peer`."""

    store_time: int
    offset: int
    node: int
    peer: int
    state: int


class RecordSelector:
    """Selects the records of single submissions, with a cache by stream."""

    def __init__(self, run: FinishedRun) -> None:
        self._run = run
        self._streams: dict[tuple[int, int, int], Table] = {}

    def select_stream(self, kind: int, node: int, stream: int) -> Table:
        if (kind, node, stream) not in self._streams:
            records = self._run.read_records(kind, node)
            self._streams[kind, node, stream] = records[records.stream == stream]
        return self._streams[kind, node, stream]

    def select_submission(self, kind: int, node: int, stream: int, sequence: int) -> Table:
        records = self.select_stream(kind, node, stream)
        index = sequence - records.first
        return records[(index >= 0) & (index < records.count)]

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
