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
    """Sorted lists for flows. Client bundles are single and leave in any order, so use dicts."""

    def __init__(self) -> None:
        self._flows: dict[int, list[Placement]] = {}
        self._clients: dict[int, dict[int, Placement]] = {}  # by key and sequence number

    def is_empty(self) -> bool:
        return not self._flows and not self._clients

    def add_placement(self, placement: Placement) -> None:
        """Add `placement`, replacing earlier placements of its bundles."""
        stream: int = placement.stream
        first: int = placement.first
        key = _get_key(stream, placement.offset)
        if stream >> STREAM_KIND_SHIFT == CLIENT_STREAM:
            by_sequence = self._clients.get(key)
            if by_sequence is None:
                by_sequence = self._clients[key] = {}
            by_sequence[first] = placement
            return
        placements = self._flows.get(key)
        if placements is None:
            self._flows[key] = [placement]
        elif first >= placements[-1].first + placements[-1].count:
            placements.append(placement)
        else:
            overwrite_range(placements, first, first + placement.count, [placement])

    def find_placements(self, header: Header, first: int, count: int) -> list[Placement]:
        key = _get_key(header.stream, header.offset)
        placements = self._flows.get(key)
        if placements is not None:
            return _select_placements(placements, first, first + count)
        by_sequence = self._clients.get(key)
        return [by_sequence[first]] if by_sequence is not None and first in by_sequence else []

    def remove_placements(self, header: Header, first: int, count: int) -> list[Placement]:
        """Remove and return the placements of bundles `first:first + count`."""
        removed = self.find_placements(header, first, count)
        if not removed:
            return removed
        key = _get_key(header.stream, header.offset)
        placements = self._flows.get(key)
        if placements is not None:
            if len(removed) == 1 and removed[0] is placements[0]:
                placements.pop(0)
            else:
                overwrite_range(placements, first, first + count, [])
            if not placements:
                del self._flows[key]
        elif len(self._clients[key]) > 1:
            del self._clients[key][first]
        else:
            del self._clients[key]
        return removed

    def copy_placements(
        self, source: "PlacementTable", header: Header, first: int, count: int
    ) -> None:
        """Add the placements that `source` has for bundles `first:first + count`."""
        selected = source.find_placements(header, first, count)
        if len(selected) > 1:
            placements = self._flows.setdefault(_get_key(header.stream, header.offset), [])
            overwrite_range(placements, first, first + count, selected)
        elif selected:
            self.add_placement(selected[0])

    def list_placements(self) -> list[Placement]:
        result: list[Placement] = []
        for placements in self._flows.values():
            result += placements
        for by_sequence in self._clients.values():
            result += by_sequence.values()
        return result
