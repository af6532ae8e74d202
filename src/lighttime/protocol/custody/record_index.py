"""Finds the stored client bundles and expiry reports in a node's commits, without decoding them.

These bundles have a header each. Objects for their records would take most of the time and memory
of a restart (journal/lazy-recovery.md).
"""

from typing import Final

import numpy as np

from lighttime.ledger.schema import FLOW_STREAM, STREAM_KIND_SHIFT
from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray
from lighttime.protocol.bp.header import PACKED_FIELDS
from lighttime.protocol.custody import record_kernels, records
from lighttime.protocol.custody.records import WORD_SIZE, Hold, Location, RecordReader, RecordWriter

_TIMED_DROP: Final = records.DROP | records.DROP_TIME + 1 << records.KIND_BITS  # its first word


def warm_up() -> None:
    """Compile or load the kernels."""
    RecordIndex(b"")


class RecordIndex:
    """Has one row for each client bundle or expiry report in custody after the records `data`.

    Unless `applies_tentative`, it omits the releases after the last commit's confirmed time.
    """

    def __init__(self, data: bytes, applies_tentative: bool = False) -> None:
        self.reader = RecordReader(data)
        self._words: IntArray = np.frombuffer(data, "<i8")
        words = self._words
        positions = record_kernels.locate_records(words)
        self.confirmed_time = self.reader.read_confirmed_time(positions.item(-1)) if data else NEVER
        if self.confirmed_time < NEVER and not applies_tentative:
            drops = np.flatnonzero(words.take(positions) == _TIMED_DROP)
            times = self._read_words(positions.take(drops), records.DROP_TIME)
            positions = np.delete(positions, drops[times > self.confirmed_time])
        is_indexed = words.take(positions) % (1 << records.KIND_BITS) <= records.LOCATION
        is_indexed &= (
            self._read_words(positions, records.STREAM) >> STREAM_KIND_SHIFT != FLOW_STREAM
        )
        self.other_positions: IntArray = positions[~is_indexed]  # of all other records, in order
        positions = positions[is_indexed]
        capacity = int(self._read_words(positions, records.COUNT).sum())
        table = np.empty((capacity, record_kernels.COLUMN_COUNT), np.int64)
        buckets = np.full(1 << (capacity // 2).bit_length(), -1)
        columns = table[: record_kernels.update_bundles(table, buckets, words, positions)].T
        rows = np.flatnonzero(columns[record_kernels.HOLD_POSITION] >= 0)
        self.sequences: IntArray = columns[record_kernels.SEQUENCE][rows]
        self._hold_positions: IntArray = columns[record_kernels.HOLD_POSITION][rows]
        self._location_positions: IntArray = columns[record_kernels.LOCATION_POSITION][rows]
        self.depths = self._read_words(self._hold_positions, records.HOLD_DEPTH)

    def decode_holds(self, rows: IntArray) -> list[Hold]:
        """Return a record of one bundle for each of `rows`."""
        positions: list[int] = self._hold_positions.take(rows).tolist()
        sequences: list[int] = self.sequences.take(rows).tolist()
        return [
            self.reader.read_hold(position).select_range(sequence, sequence + 1)
            for position, sequence in zip(positions, sequences, strict=True)
        ]

    def decode_locations(self, rows: IntArray) -> list[Location]:
        """Return the locations of those `rows` that have a payload."""
        positions: list[int] = self._find_location_records(rows).tolist()
        return [self.reader.read_location(position) for position in positions]

    def write_snapshot(self, rows: IntArray, writer: RecordWriter) -> None:
        """Write the holds and locations of `rows`, where possible without decoding them."""
        positions = self._hold_positions.take(rows)
        is_single = self._read_words(positions, records.COUNT) == 1
        for position in np.append(positions[is_single], self._find_location_records(rows)).data:
            writer.write_encoded(self.reader.read_encoded(position))
        for hold in self.decode_holds(rows[~is_single]):
            writer.write_hold(hold.header, hold.first, hold.count, hold.depth, hold.gaps)

    def read_extents(self, rows: IntArray) -> tuple[IntArray, IntArray]:
        """Return the extent positions and extent sizes of `decode_locations(rows)`."""
        positions = self._find_location_records(rows)
        sizes = self._read_words(positions, records.EXTENT_SIZE)
        return self._read_words(positions, records.EXTENT_POSITION), sizes

    def read_header_sizes(self) -> IntArray:
        return self._read_words(self._hold_positions, records.HOLD_HEADER)

    def read_headers(self, names: list[str]) -> dict[str, IntArray]:
        """Return a column for each of `names`, which are fields of `PACKED_FIELDS`."""
        # Element `k` is the header that starts at word `k`.
        count = max(0, len(self._words) - PACKED_FIELDS.itemsize // WORD_SIZE + 1)
        overlapping = np.ndarray(count, f"V{PACKED_FIELDS.itemsize}", self._words, 0, (WORD_SIZE,))
        headers = overlapping[self._hold_positions + records.HOLD_HEADER + 1].view(PACKED_FIELDS)
        return {name: headers[name].astype(np.int64) for name in names}

    def _read_words(self, positions: IntArray, word_index: int) -> IntArray:
        return self._words[word_index:].take(positions)

    def _find_location_records(self, rows: IntArray) -> IntArray:
        positions = self._location_positions.take(rows)
        return positions.compress(positions >= 0)
