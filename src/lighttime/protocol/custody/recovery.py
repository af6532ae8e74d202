"""Rebuilds a node's durable state from its records."""

import numpy as np

from lighttime.plan.model import IntArray
from lighttime.protocol.bp.header import pack_header
from lighttime.protocol.custody import records
from lighttime.protocol.custody.locations import LocationTable
from lighttime.protocol.custody.record_index import RecordIndex
from lighttime.protocol.custody.record_ranges import overwrite_range
from lighttime.protocol.custody.records import Hold, RecordReader, Values
from lighttime.protocol.ranges import add_range


def _extend_hold(hold: Hold, following: Hold) -> bool:
    """Add `following` to `hold` if it continues it in the same state; return whether it does."""
    if hold.first + hold.count != following.first:
        return False
    if hold.depth != following.depth or hold.gaps != following.gaps:
        return False
    if pack_header(hold.header) != pack_header(following.header):
        return False
    hold.count += following.count
    return True


def _get_sort_key(hold: Hold) -> tuple[int, int, int, int]:
    return hold.header.stream, hold.header.origin, hold.header.offset, hold.first


def _merge_holds(holds: list[Hold]) -> list[Hold]:
    """Merge the adjacent ones of `holds` in place, and return the list."""
    merged: list[Hold] = []
    for hold in holds:
        if not merged or not _extend_hold(merged[-1], hold):
            merged.append(hold)
    holds[:] = merged
    return holds


class DurableState:
    """The result of applying `commits` in order. It does not depend on when snapshots were made.

    A copy whose release is tentative stays in custody, unless `applies_tentative`.
    """

    def __init__(self, commits: list[bytes], applies_tentative: bool = False) -> None:
        self.is_new = not commits
        self.time = 0
        self.max_lag = 0
        self.values: Values = {}
        self.delivered: dict[int, list[int]] = {}  # ranges of sequence numbers, by stream
        self.locations = LocationTable()  # includes those of bundles that have left custody
        self._holds: dict[tuple[int, int, int], list[Hold]] = {}  # by stream, offset and length
        # Of the bundles whose records are not applied.
        self.index = RecordIndex(b"".join(commits), applies_tentative)
        self.confirmed_time = self.index.confirmed_time if commits else -1
        for position in self.index.other_positions.data:
            self.apply_record(self.index.reader, position)

    def apply_record(self, reader: RecordReader, position: int) -> None:
        kind = reader.read_kind(position)
        if kind == records.HOLD:
            self._insert_hold(reader.read_hold(position))
        elif kind == records.LOCATION:
            self.locations.add_location(reader.read_location(position))
        elif kind == records.COMMIT:
            self.time = reader.read_word(position + records.COMMIT_TIME)
            self.max_lag = reader.read_word(position + records.COMMIT_MAX_LAG)
            for name, numbers in reader.read_values(position).items():
                if numbers:
                    self.values[name] = numbers
                else:
                    self.values.pop(name, None)
        else:
            stream = reader.read_word(position + records.STREAM)
            first = reader.read_word(position + records.FIRST)
            end = first + reader.read_word(position + records.COUNT)
            if kind == records.DELIVERY:
                add_range(self.delivered.setdefault(stream, []), first, end)
            else:
                offset = reader.read_word(position + records.OFFSET)
                length = reader.read_word(position + records.LENGTH)
                overwrite_range(self._holds[stream, offset, length], first, end, [])

    def restore_rows(self, rows: IntArray) -> None:
        """Apply the records of `rows` of the index."""
        for hold in self.index.decode_holds(rows):
            self._insert_hold(hold)
        for location in self.index.decode_locations(rows):
            self.locations.add_location(location)

    def list_holds(self) -> list[Hold]:
        """Return the maximal ranges of the applied records, by header and sequence number."""
        merged = [hold for holds in self._holds.values() for hold in _merge_holds(holds)]
        return sorted(merged, key=_get_sort_key)

    def list_all_holds(self) -> list[Hold]:
        """Apply the records of all rows of the index, and return `list_holds`."""
        self.restore_rows(np.arange(len(self.index.sequences)))
        return self.list_holds()

    def _insert_hold(self, hold: Hold) -> None:
        header = hold.header
        holds = self._holds.setdefault((header.stream, header.offset, header.length), [])
        if not holds or not _extend_hold(holds[-1], hold):
            overwrite_range(holds, hold.first, hold.first + hold.count, [hold])
