"""Location records by bundle identity."""

from typing import Final

from lighttime.ledger.schema import CLIENT_STREAM, STREAM_KIND_SHIFT
from lighttime.protocol.bp.header import Header
from lighttime.protocol.custody.record_ranges import find_overlap, overwrite_range
from lighttime.protocol.custody.records import Location
from lighttime.protocol.list_splice import MIN_LONG_LENGTH

_FILLER: Final = Location(0, 0, -1, 0, 0, 0, 0, 0)  # see `overwrite_range`


def _get_key(stream: int, offset: int) -> int:
    """Combine `stream` and a fragment `offset`; an integer is hashed faster than a tuple."""
    return offset << 32 | stream


def _select_locations(locations: list[Location], first: int, end: int) -> list[Location]:
    head = locations[0]
    if head.first == first and head.count == end - first:
        return [head]
    left, right = find_overlap(locations, first, end)
    selected = locations[left:right]
    # Only the first and the last location can extend beyond the range.
    for index in range(0, len(selected), max(1, len(selected) - 1)):
        found = selected[index]
        found_first: int = found.first
        found_end: int = found_first + found.count
        if found_first < first or found_end > end:
            selected[index] = found.select_range(max(first, found_first), min(end, found_end))
    return selected


class LocationTable:
    """Sorted lists for flows. Client bundles are single and leave in any order, so use dicts."""

    def __init__(self) -> None:
        self._flows: dict[int, list[Location]] = {}
        self._clients: dict[int, dict[int, Location]] = {}  # by key and sequence number

    def is_empty(self) -> bool:
        return not self._flows and not self._clients

    def add_location(self, location: Location) -> None:
        """Add `location`, replacing earlier locations of its bundles."""
        stream: int = location.stream
        first: int = location.first
        key = _get_key(stream, location.offset)
        if stream >> STREAM_KIND_SHIFT == CLIENT_STREAM:
            by_sequence = self._clients.get(key)
            if by_sequence is None:
                by_sequence = self._clients[key] = {}
            by_sequence[first] = location
            return
        locations = self._flows.get(key)
        if locations is None:
            self._flows[key] = [location]
        elif first >= locations[-1].first + locations[-1].count:
            locations.append(location)
        else:
            overwrite_range(locations, first, first + location.count, [location], _FILLER)

    def find_locations(self, header: Header, first: int, count: int) -> list[Location]:
        key = _get_key(header.stream, header.offset)
        locations = self._flows.get(key)
        if locations is not None:
            return _select_locations(locations, first, first + count)
        by_sequence = self._clients.get(key)
        return [by_sequence[first]] if by_sequence is not None and first in by_sequence else []

    def remove_locations(self, header: Header, first: int, count: int) -> list[Location]:
        """Remove and return the locations of bundles `first:first + count`."""
        removed = self.find_locations(header, first, count)
        if not removed:
            return removed
        key = _get_key(header.stream, header.offset)
        locations = self._flows.get(key)
        if locations is not None:
            if (
                len(removed) == 1
                and removed[0] is locations[0]
                and len(locations) <= MIN_LONG_LENGTH
            ):
                locations.pop(0)
            else:
                overwrite_range(locations, first, first + count, [], _FILLER)
            if not locations:
                del self._flows[key]
        elif len(self._clients[key]) > 1:
            del self._clients[key][first]
        else:
            del self._clients[key]
        return removed

    def copy_locations(
        self, source: "LocationTable", header: Header, first: int, count: int
    ) -> None:
        """Add the locations that `source` has for bundles `first:first + count`."""
        selected = source.find_locations(header, first, count)
        if len(selected) > 1:
            locations = self._flows.setdefault(_get_key(header.stream, header.offset), [])
            overwrite_range(locations, first, first + count, selected, _FILLER)
        elif selected:
            self.add_location(selected[0])

    def list_locations(self) -> list[Location]:
        result: list[Location] = []
        for locations in self._flows.values():
            result += [location for location in locations if location.first >= 0]
        for by_sequence in self._clients.values():
            result += by_sequence.values()
        return result
