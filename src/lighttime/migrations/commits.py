"""Converts a commit of store format version 1, which is a MessagePack array of these structures."""

from typing import Final

import msgspec

from lighttime.protocol.bp.header import Header
from lighttime.protocol.custody.records import Location, RecordWriter, Values


class _Record(msgspec.Struct, array_like=True, gc=False):
    pass


class _Hold(_Record, tag=1):
    header: bytes
    first: int
    count: int
    depth: int
    gaps: tuple[int, ...]


class _Drop(_Record, tag=2):
    header: bytes
    first: int
    count: int


class _Delivered(_Record, tag=3):
    stream: int
    first: int
    count: int


class _Value(_Record, tag=4):
    name: str
    numbers: tuple[int, ...]


class _Location(_Record, tag=5):
    stream: int
    offset: int
    first: int
    count: int
    length: int
    position: int
    extent_position: int
    extent_size: int


class _Clock(_Record, tag=6):
    time: int
    max_lag: int = 0
    paced_time: int = 0


_MIN_ARRAY_MARKER: Final = 0x90
_decoder: Final = msgspec.msgpack.Decoder(
    list[_Hold | _Drop | _Delivered | _Value | _Location | _Clock]
)


def migrate_commits(commits: list[bytes]) -> list[bytes]:
    """Return `commits` in the current format. A store has both versions until its next snapshot."""
    return list(map(_migrate_commit, commits))


def _migrate_commit(commit: bytes) -> bytes:
    if not commit or commit[0] < _MIN_ARRAY_MARKER:
        return commit
    writer = RecordWriter()
    values: Values = {}
    clock = _Clock(0)
    for record in _decoder.decode(commit):
        match record:
            case _Hold(header, first, count, depth, gaps):
                fields = msgspec.msgpack.decode(header)
                writer.write_hold(Header(*fields), first, count, depth, gaps)
            case _Drop(header, first, count):
                writer.write_drop(Header(*msgspec.msgpack.decode(header)), first, count)
            case _Delivered(stream, first, count):
                writer.write_delivery(stream, first, count)
            case _Value(name, numbers):
                values[name] = numbers
            case _Location():
                writer.write_location(Location(*msgspec.structs.astuple(record)))
            case _Clock():
                clock = record
    time = max(clock.time, clock.paced_time)
    return writer.take_commit(writer.get_size(), values, time, clock.max_lag)
