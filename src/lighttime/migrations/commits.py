"""Converts a commit of store format version 1, which is a MessagePack array of records."""

from typing import Final

from msgspec import msgpack

from lighttime.protocol.bp.header import Header
from lighttime.protocol.custody.records import Location, RecordWriter, Values

_MIN_ARRAY_MARKER: Final = 0x90


def migrate_commits(commits: list[bytes]) -> list[bytes]:
    """Return `commits` in the current format. A store has both versions until its next snapshot."""
    return list(map(_migrate_commit, commits))


def _migrate_commit(commit: bytes) -> bytes:
    if not commit or commit[0] < _MIN_ARRAY_MARKER:
        return commit
    writer = RecordWriter()
    values: Values = {}
    time = max_lag = paced_time = 0
    for record in msgpack.decode(commit):
        match record:
            case [1, header, first, count, depth, gaps]:
                writer.write_hold(Header(*msgpack.decode(header)), first, count, depth, tuple(gaps))
            case [2, header, first, count]:
                writer.write_drop(Header(*msgpack.decode(header)), first, count)
            case [3, stream, first, count]:
                writer.write_delivery(stream, first, count)
            case [4, name, numbers]:
                values[name] = tuple(numbers)
            case [5, *fields]:
                writer.write_location(Location(*fields))
            case [6, *fields]:
                time, max_lag, paced_time = [*fields, 0, 0][:3]
            case _:
                raise ValueError(f"a commit of format version 1 has the unknown record {record}")
    return writer.take_commit(writer.get_size(), values, max(time, paced_time), max_lag)
