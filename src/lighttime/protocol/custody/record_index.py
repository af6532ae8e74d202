"""Finds the stored client bundles and expiry reports in a node's commits, without decoding them.

These bundles have a header each. Objects for their records would take most of the time and memory
of a restart (journal/lazy-recovery.md).
"""

from collections.abc import Iterator
from typing import Final

import msgspec
import numpy as np
from numpy.typing import NDArray

from lighttime.ledger.schema import FLOW_STREAM, STREAM_KIND_SHIFT
from lighttime.plan.model import IntArray
from lighttime.protocol.bp.header import Header
from lighttime.protocol.custody import record_kernels
from lighttime.protocol.custody.record_kernels import (
    ARRAY32_PREFIX_SIZE,
    COLUMN_COUNT,
    HOLD_POSITION,
    LOCATION_POSITION,
    SEQUENCE,
    ByteArray,
)
from lighttime.protocol.custody.records import (
    Clock,
    Drop,
    Hold,
    Location,
    Record,
    SnapshotItem,
    Value,
)

_CHUNK_COUNT: Final = 8192  # records that are processed at once
_record_decoder: Final = msgspec.msgpack.Decoder(list[Record])
_hold_decoder: Final = msgspec.msgpack.Decoder(list[Hold])
_location_decoder: Final = msgspec.msgpack.Decoder(list[Location])


def warm_up() -> None:
    """Compile or load the kernels."""
    index = RecordIndex([msgspec.msgpack.encode([Clock(0)])])
    index.decode_holds(index.sequences)


class _BundleTable:
    """The hash table of `record_kernels.update_bundles`, sized for about `capacity` bundles."""

    def __init__(self, capacity: int) -> None:
        self._rows: IntArray = np.empty((capacity, COLUMN_COUNT), np.int64)
        self._row_count = 0
        self._buckets: IntArray = np.full(1 << (capacity // 2).bit_length(), -1)

    def update_column(self, column: int, updates: IntArray) -> None:
        capacity = self._row_count + int(updates[3].sum())
        if capacity > len(self._rows):  # equal reports can share a record
            self._rows = np.resize(self._rows, (2 * capacity, COLUMN_COUNT))
        self._row_count = record_kernels.update_bundles(
            self._rows, self._row_count, self._buckets, column, updates
        )

    def get_column(self, column: int) -> IntArray:
        return self._rows[: self._row_count, column]


class RecordIndex:
    """Has one row for each client bundle or expiry report that is in custody after `commits`."""

    def __init__(self, commits: list[bytes]) -> None:
        self._data: ByteArray = np.concatenate(
            [np.frombuffer(commit, np.uint8) for commit in [b"", *commits]]
        )
        positions = record_kernels.locate_elements(self._data)
        table = _BundleTable(len(positions))
        chunks = [
            self._apply_records(table, positions[start : start + _CHUNK_COUNT])
            for start in range(0, len(positions), _CHUNK_COUNT)
        ]
        self._other_positions = self._remove_stale_values(np.concatenate([positions[:0], *chunks]))
        rows = np.flatnonzero(table.get_column(HOLD_POSITION) >= 0)
        self.sequences: IntArray = table.get_column(SEQUENCE)[rows]
        self._hold_positions: IntArray = table.get_column(HOLD_POSITION)[rows]
        self._location_positions: IntArray = table.get_column(LOCATION_POSITION)[rows]
        fields = self._read_fields(Hold, self._hold_positions, ["packed_header", "depth"])
        self._header_positions: IntArray = fields[0]
        self.depths: IntArray = fields[1]

    def decode_other_records(self) -> Iterator[list[Record]]:
        """Yield, in log order, the records that are not about client bundles or expiry reports.

        A `Value` is omitted if it is a deletion, or if a later one has the same name.
        """
        for start in range(0, len(self._other_positions), _CHUNK_COUNT):
            positions = self._other_positions[start : start + _CHUNK_COUNT]
            yield _record_decoder.decode(self._gather_records(positions))

    def decode_holds(self, rows: IntArray) -> list[Hold]:
        """Return a record of one bundle for each of `rows`."""
        holds = _hold_decoder.decode(self._gather_records(self._hold_positions.take(rows)))
        for hold, sequence in zip(holds, self.sequences.take(rows).tolist(), strict=True):
            hold.first = sequence
            hold.count = 1
        return holds

    def decode_locations(self, rows: IntArray) -> list[Location]:
        """Return the locations of those `rows` that have a payload."""
        return _location_decoder.decode(self._gather_records(self._find_location_records(rows)))

    def build_snapshot(self, rows: IntArray) -> list[SnapshotItem]:
        """Return the holds and locations of `rows`, still encoded where possible."""
        positions = self._hold_positions.take(rows)
        is_single = self._read_fields(Hold, positions, ["count"])[0] == 1
        positions = np.concatenate([positions[is_single], self._find_location_records(rows)])
        # One item has all copied records; empty items give the array its correct length.
        items: list[SnapshotItem] = [msgspec.Raw()] * len(positions)
        if items:
            items[0] = msgspec.Raw(self._gather_records(positions)[ARRAY32_PREFIX_SIZE:])
        items += self.decode_holds(rows[~is_single])
        return items

    def read_extents(self, rows: IntArray) -> IntArray:
        """Return the extent positions and extent sizes of `decode_locations(rows)`."""
        names = ["extent_position", "extent_size"]
        return self._read_fields(Location, self._find_location_records(rows), names)

    def read_headers(self, names: list[str]) -> dict[str, IntArray]:
        """Return header fields of all rows, as `_read_fields` defines them."""
        columns = self._read_fields(Header, self._header_positions, names)
        return dict(zip(names, columns, strict=True))

    def _apply_records(self, table: _BundleTable, positions: IntArray) -> IntArray:
        """Update `table` with the records at `positions`; return the positions of all others."""
        tags, streams = self._read_fields(Location, positions, ["tag", "stream"])
        is_drop = tags == Drop.__struct_config__.tag
        # A `Drop` has the first fields of a `Hold`. Both begin with a header, not with a stream.
        has_header = is_drop | (tags == Hold.__struct_config__.tag)
        streams[has_header] = self._read_fields(Header, streams[has_header], ["stream"])[0]
        is_indexed: NDArray[np.bool_] = has_header | (tags == Location.__struct_config__.tag)
        is_indexed &= streams >> STREAM_KIND_SHIFT != FLOW_STREAM

        holds = positions[is_indexed & has_header]
        headers, *ranges = self._read_fields(Hold, holds, ["packed_header", "first", "count"])
        fields = self._read_fields(Header, headers, ["stream", "offset"])
        holds[is_drop[is_indexed & has_header]] = -1
        table.update_column(HOLD_POSITION, np.array([*fields, *ranges, holds]))

        locations = positions[is_indexed & ~has_header]
        fields = self._read_fields(Location, locations, ["stream", "offset", "first", "count"])
        table.update_column(LOCATION_POSITION, np.array([*fields, locations]))
        return positions[~is_indexed]

    def _remove_stale_values(self, positions: IntArray) -> IntArray:
        """Omit overwritten and deleted values, of which each client submission writes three."""
        is_value = self._read_fields(Value, positions, ["tag"])[0] == Value.__struct_config__.tag
        values = positions[is_value]
        slots = np.full(2 << len(values).bit_length(), -1)
        record_kernels.find_last_records(self._data, values, slots)
        values = np.sort(slots[slots >= 0])
        starts, ends = self._read_fields(Value, values, ["numbers", "end"])
        return np.sort(np.concatenate([positions[~is_value], values[starts < ends]]), kind="stable")

    def _read_fields(
        self, struct_type: type[msgspec.Struct], positions: IntArray, names: list[str]
    ) -> IntArray:
        """Return a column for each of `names`, which are in the order of `struct_type`.

        A field that is not an integer gives the position of its content, and "end" that of the
        structure's end.
        """
        tag = [] if struct_type.__struct_config__.tag is None else ["tag"]
        all_names = [*tag, *struct_type.__struct_fields__, "end"]
        fields = np.array([all_names.index(name) for name in names])
        columns = np.empty((len(names), len(positions)), np.int64)
        record_kernels.read_fields(self._data, positions, fields, columns)
        return columns

    def _find_location_records(self, rows: IntArray) -> IntArray:
        positions = self._location_positions.take(rows)
        return positions.compress(positions >= 0)

    def _gather_records(self, positions: IntArray) -> memoryview:
        return record_kernels.gather_items(self._data, positions).data
