"""Placement records by bundle identity."""

from lighttime.ledger.schema import CLIENT_STREAM, STREAM_KIND_SHIFT
from lighttime.protocol.bp.header import Header
from lighttime.protocol.custody.record_ranges import find_overlap, overwrite_range, slice_record
from lighttime.protocol.custody.records import Placement


def _get_key(stream: int, offset: int) -> int:
    """Combine `stream` and a fragment `offset`; an integer is hashed faster than a tuple."""
    return offset << 32 | stream


def _select_placements(placements: list[Placement], first: int, end: int) -> list[Placement]:
    head = placements[0]
    if head.first == first and head.count == end - first:
        return [head]
    left, right = find_overlap(placements, first, end)
    selected = placements[left:right]
    # Only the first and the last placement can extend beyond the range.
    for index in range(0, len(selected), max(1, len(selected) - 1)):
        found = selected[index]
        found_first: int = found.first
        found_end: int = found_first + found.count
        if found_first < first or found_end > end:
            selected[index] = slice_record(found, max(first, found_first), min(end, found_end))
    return selected


class PlacementTable:
    """Sorted lists of ranges. Bundles with a header each leave in any order, so they use dicts."""

    def __init__(self) -> None:
        self._ranges: dict[int, list[Placement]] = {}
        self._singles: dict[int, dict[int, Placement]] = {}  # by key and sequence number

    def is_empty(self) -> bool:
        return not self._ranges and not self._singles

    def add_placement(self, placement: Placement, is_single: bool = False) -> None:
        """Add `placement`, replacing earlier ones. `is_single` is the same for a whole stream."""
        stream: int = placement.stream
        first: int = placement.first
        key = _get_key(stream, placement.offset)
        if is_single or stream >> STREAM_KIND_SHIFT == CLIENT_STREAM:
            singles = self._singles.get(key)
            if singles is None:
                singles = self._singles[key] = {}
            count: int = placement.count
            for sequence in range(first, first + count):
                part = placement if count == 1 else slice_record(placement, sequence, sequence + 1)
                singles[sequence] = part
            return
        placements = self._ranges.get(key)
        if placements is None:
            self._ranges[key] = [placement]
        elif first >= placements[-1].first + placements[-1].count:
            placements.append(placement)
        else:
            overwrite_range(placements, first, first + placement.count, [placement])

    def find_placements(self, header: Header, first: int, count: int) -> list[Placement]:
        key = _get_key(header.stream, header.offset)
        singles = self._singles.get(key)
        if singles is not None:
            return [singles[number] for number in range(first, first + count) if number in singles]
        placements = self._ranges.get(key)
        return [] if placements is None else _select_placements(placements, first, first + count)

    def remove_placements(self, header: Header, first: int, count: int) -> list[Placement]:
        """Remove and return the placements of bundles `first:first + count`."""
        key = _get_key(header.stream, header.offset)
        singles = self._singles.get(key)
        if singles is not None:
            removed = [singles.pop(n) for n in range(first, first + count) if n in singles]
            if not singles:
                del self._singles[key]
            return removed
        placements = self._ranges.get(key)
        if placements is None:
            return []
        removed = _select_placements(placements, first, first + count)
        if len(removed) == 1 and removed[0] is placements[0]:
            placements.pop(0)
        else:
            overwrite_range(placements, first, first + count, [])
        if not placements:
            del self._ranges[key]
        return removed

    def copy_placements(
        self, source: "PlacementTable", header: Header, first: int, count: int
    ) -> None:
        """Add the placements that `source` has for bundles `first:first + count`."""
        selected = source.find_placements(header, first, count)
        if len(selected) > 1 and header.interval:
            placements = self._ranges.setdefault(_get_key(header.stream, header.offset), [])
            overwrite_range(placements, first, first + count, selected)
        else:
            for placement in selected:
                self.add_placement(placement, not header.interval)

    def list_placements(self) -> list[Placement]:
        result: list[Placement] = []
        for placements in self._ranges.values():
            result += placements
        for by_sequence in self._singles.values():
            result += by_sequence.values()
        return result
