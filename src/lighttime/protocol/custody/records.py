"""The durable records of a node, as 64-bit words. docs/internals/storage.md has their layout."""

from __future__ import annotations

from typing import Final

import msgspec
from librt.strings import BytesWriter, read_i64_le, write_i64_le
from mypy_extensions import i64, mypyc_attr

from lighttime.plan.buffers import reset_buffer, split_buffer
from lighttime.plan.constants import NEVER
from lighttime.protocol.bp.header import Header, pack_header, unpack_header

Values = dict[str, tuple[int, ...]]  # named counters and tuples; in a commit, () is a deletion

WORD_SIZE: Final = 8
# A record's first word has its kind in the low bits, and above them its number of words.
KIND_BITS: Final = 8
HOLD: Final = 1
DROP: Final = 2
LOCATION: Final = 3
DELIVERY: Final = 4
COMMIT: Final = 5

# Word indexes. DELIVERY has the first three; HOLD, DROP and LOCATION have the first five.
STREAM: Final = 1
FIRST: Final = 2
COUNT: Final = 3
OFFSET: Final = 4
LENGTH: Final = 5
HOLD_DEPTH: Final = 6
HOLD_HEADER: Final = 7  # a byte string; the gaps follow it
DROP_TIME: Final = 6  # only in a release to a next hop
LOCATION_POSITION: Final = 6
EXTENT_POSITION: Final = 7
EXTENT_SIZE: Final = 8
COMMIT_TIME: Final = 1
COMMIT_MAX_LAG: Final = 2
COMMIT_VALUES: Final = 3  # a byte string; the confirmed time follows it, unless that is NEVER

_encode_values: Final = msgspec.msgpack.Encoder().encode
_decode_values: Final = msgspec.msgpack.Decoder(Values).decode


@mypyc_attr(acyclic=True)
class RangeRecord:
    """A record about the bundles `first:first + count`."""

    first: int
    count: int

    def select_range(self, first: int, end: int) -> RangeRecord:
        """Return a record of the same class about the bundles `first:end`."""
        raise NotImplementedError


@mypyc_attr(acyclic=True)
class Hold(RangeRecord):
    """Bundles are in custody, with this depth and these green gaps."""

    def __init__(
        self, header: Header, first: int, count: int, depth: int, gaps: tuple[int, ...]
    ) -> None:
        self.header = header
        self.first = first
        self.count = count
        self.depth = depth
        self.gaps = gaps

    def select_range(self, first: int, end: int) -> Hold:
        return Hold(self.header, first, end - first, self.depth, self.gaps)


@mypyc_attr(acyclic=True)
class Location(RangeRecord):
    """Payloads of `length` bytes each lie back to back from `position`, inside an extent."""

    def __init__(
        self,
        stream: int,
        offset: int,
        first: int,
        count: int,
        length: int,
        position: int,
        extent_position: int,
        extent_size: int,
    ) -> None:
        self.stream = stream
        self.offset = offset
        self.first = first
        self.count = count
        self.length = length
        self.position = position
        self.extent_position = extent_position
        self.extent_size = extent_size

    def select_range(self, first: int, end: int) -> Location:
        return Location(
            self.stream,
            self.offset,
            first,
            end - first,
            self.length,
            self.position + (first - self.first) * self.length,
            self.extent_position,
            self.extent_size,
        )


def _count_words(size: int) -> int:
    return (size + WORD_SIZE - 1) // WORD_SIZE


def _write_string(buffer: BytesWriter, data: bytes) -> None:
    write_i64_le(buffer, len(data))
    buffer.write(data)
    for _ in range(-len(data) % WORD_SIZE):
        buffer.append(0)


class RecordWriter:
    def __init__(self) -> None:
        self._buffer = BytesWriter()

    def get_size(self) -> int:
        return len(self._buffer)

    def truncate_records(self, size: int) -> None:
        self._buffer.truncate(size)

    def write_encoded(self, records: bytes) -> None:
        self._buffer.write(records)

    def write_hold(
        self, header: Header, first: int, count: int, depth: int, gaps: tuple[int, ...]
    ) -> None:
        packed_header = pack_header(header)
        word_count = HOLD_HEADER + 1 + _count_words(len(packed_header)) + len(gaps)
        buffer = self._begin_record(HOLD, word_count, header.stream, first, count)
        write_i64_le(buffer, header.offset)
        write_i64_le(buffer, header.length)
        write_i64_le(buffer, depth)
        _write_string(buffer, packed_header)
        for bound in gaps:
            write_i64_le(buffer, bound)

    def write_drop(self, header: Header, first: int, count: int, time: int = -1) -> None:
        """Record that bundles left custody.

        With a plan `time`, the release is tentative until a commit's confirmed time reaches it.
        """
        word_count = DROP_TIME if time < 0 else DROP_TIME + 1
        buffer = self._begin_record(DROP, word_count, header.stream, first, count)
        write_i64_le(buffer, header.offset)
        write_i64_le(buffer, header.length)
        if time >= 0:
            write_i64_le(buffer, time)

    def write_location(self, location: Location) -> None:
        buffer = self._begin_record(
            LOCATION, EXTENT_SIZE + 1, location.stream, location.first, location.count
        )
        write_i64_le(buffer, location.offset)
        write_i64_le(buffer, location.length)
        write_i64_le(buffer, location.position)
        write_i64_le(buffer, location.extent_position)
        write_i64_le(buffer, location.extent_size)

    def write_delivery(self, stream: int, first: int, count: int) -> None:
        """Record that submissions were handed to the application."""
        self._begin_record(DELIVERY, COUNT + 1, stream, first, count)

    def take_commit(
        self, size: int, values: Values, time: int, max_lag: int, confirmed_time: int = NEVER
    ) -> bytes:
        """Remove the first `size` bytes of records, and return them followed by a COMMIT record.

        The node restarts at plan time `time`; `max_lag` is its largest lag in wall nanoseconds.
        The next hops have synced their copies of all bundles released up to `confirmed_time`.
        """
        buffer = self._buffer
        later_records = split_buffer(buffer, size)
        encoded: bytes = _encode_values(values) if values else b""
        word_count = COMMIT_VALUES + 1 + _count_words(len(encoded)) + int(confirmed_time < NEVER)
        write_i64_le(buffer, COMMIT | word_count << KIND_BITS)
        write_i64_le(buffer, time)
        write_i64_le(buffer, max_lag)
        _write_string(buffer, encoded)
        if confirmed_time < NEVER:
            write_i64_le(buffer, confirmed_time)
        commit = buffer.getvalue()
        self._buffer = reset_buffer(buffer, later_records)
        return commit

    def _begin_record(
        self, kind: i64, word_count: i64, stream: i64, first: i64, count: i64
    ) -> BytesWriter:
        buffer = self._buffer
        write_i64_le(buffer, kind | word_count << KIND_BITS)
        write_i64_le(buffer, stream)
        write_i64_le(buffer, first)
        write_i64_le(buffer, count)
        return buffer


class RecordReader:
    """Each `position` is the index of a record's first word in `data`."""

    def __init__(self, data: bytes) -> None:
        self._data = data

    def read_kind(self, position: int) -> int:
        return self._data[position * WORD_SIZE]

    def read_word(self, index: int) -> int:
        return read_i64_le(self._data, index * WORD_SIZE)

    def read_encoded(self, position: int) -> bytes:
        end = position + (self.read_word(position) >> KIND_BITS)
        return self._data[position * WORD_SIZE : end * WORD_SIZE]

    def read_hold(self, position: int) -> Hold:
        packed_header = self._read_string(position + HOLD_HEADER)
        gaps_start = position + HOLD_HEADER + 1 + _count_words(len(packed_header))
        end = position + (self.read_word(position) >> KIND_BITS)
        return Hold(
            unpack_header(packed_header),
            self.read_word(position + FIRST),
            self.read_word(position + COUNT),
            self.read_word(position + HOLD_DEPTH),
            tuple([self.read_word(index) for index in range(gaps_start, end)]),
        )

    def read_location(self, position: int) -> Location:
        return Location(
            self.read_word(position + STREAM),
            self.read_word(position + OFFSET),
            self.read_word(position + FIRST),
            self.read_word(position + COUNT),
            self.read_word(position + LENGTH),
            self.read_word(position + LOCATION_POSITION),
            self.read_word(position + EXTENT_POSITION),
            self.read_word(position + EXTENT_SIZE),
        )

    def read_values(self, position: int) -> Values:
        encoded = self._read_string(position + COMMIT_VALUES)
        return _decode_values(encoded) if encoded else {}

    def read_confirmed_time(self, position: int) -> int:
        word_index = COMMIT_VALUES + 1 + _count_words(self.read_word(position + COMMIT_VALUES))
        is_present = word_index < self.read_word(position) >> KIND_BITS
        return self.read_word(position + word_index) if is_present else NEVER

    def _read_string(self, index: int) -> bytes:
        start = (index + 1) * WORD_SIZE
        return self._data[start : start + self.read_word(index)]
