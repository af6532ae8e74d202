"""Rebuilds a node's durable state from its records."""

import numpy as np

from lighttime.plan.model import IntArray
from lighttime.protocol.custody.locations import LocationTable
from lighttime.protocol.custody.record_index import RecordIndex
from lighttime.protocol.custody.record_ranges import overwrite_range
from lighttime.protocol.custody.records import (
    Clock,
    Delivered,
    Drop,
    Hold,
    Location,
    Record,
    Value,
)
from lighttime.protocol.ranges import add_range


def _extend_hold(hold: Hold, following: Hold) -> bool:
    """Add `following` to `hold` if it continues it in the same state; return whether it does."""
    if hold.first + hold.count != following.first:
        return False
    if hold.depth != following.depth or hold.gaps != following.gaps:
        return False
    hold.count += following.count
    return True


def _insert_hold(holds: list[Hold], hold: Hold) -> None:
    if not holds or not _extend_hold(holds[-1], hold):
        overwrite_range(holds, hold.first, hold.first + hold.count, [hold])


def _merge_holds(holds: list[Hold]) -> list[Hold]:
    """Merge the adjacent ones of `holds` in place, and return the list."""
    merged: list[Hold] = []
    for hold in holds:
        if not merged or not _extend_hold(merged[-1], hold):
            merged.append(hold)
    holds[:] = merged
    return holds


class DurableState:
    """The result of applying `commits` in order. It does not depend on when snapshots were made."""

    def __init__(self, commits: list[bytes]) -> None:
        self.is_new = not commits
        self.time = 0
        self.max_lag = 0
        self.values: dict[str, tuple[int, ...]] = {}
        self.delivered: dict[int, list[int]] = {}  # ranges of sequence numbers, by stream
        self.locations = LocationTable()  # includes those of bundles that have left custody
        self._holds: dict[bytes, list[Hold]] = {}  # by packed header
        self.index = RecordIndex(commits)  # of the bundles whose records are not applied
        for records in self.index.decode_other_records():
            self.apply_records(records)

    def apply_records(self, records: list[Record]) -> None:
        for record in records:
            # The most frequent records skip the slower `isinstance` tests.
            if type(record) is Location:
                self.locations.add_location(record)
            elif type(record) is Value:
                self.values[record.name] = record.numbers
            else:
                self._apply_record(record)

    def restore_rows(self, rows: IntArray) -> None:
        """Apply the records of `rows` of the index."""
        self.apply_records([*self.index.decode_holds(rows), *self.index.decode_locations(rows)])

    def list_holds(self) -> list[Hold]:
        """Return the maximal ranges of the applied records, by header and sequence number."""
        return [
            hold for header in sorted(self._holds) for hold in _merge_holds(self._holds[header])
        ]

    def list_all_holds(self) -> list[Hold]:
        """Apply the records of all rows of the index, and return `list_holds`."""
        self.restore_rows(np.arange(len(self.index.sequences)))
        return self.list_holds()

    def _apply_record(self, record: Record) -> None:
        if isinstance(record, Hold):
            _insert_hold(self._holds.setdefault(record.packed_header, []), record)
        elif isinstance(record, Drop):
            holds = self._holds[record.packed_header]
            overwrite_range(holds, record.first, record.first + record.count, [])
        elif isinstance(record, Delivered):
            ranges = self.delivered.setdefault(record.stream, [])
            add_range(ranges, record.first, record.first + record.count)
        elif isinstance(record, Clock):
            self.time = max(record.time, record.paced_time)
            self.max_lag = record.max_lag
