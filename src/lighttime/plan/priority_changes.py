"""The priorities that submissions get after their creation."""

from bisect import bisect_right
from typing import NamedTuple

from lighttime.plan.constants import NEVER


class PriorityChange(NamedTuple):
    """The submissions `first:end` of the flow `stream` get `priority`."""

    stream: int
    first: int
    end: int
    priority: int


class PriorityTable:
    """The `changes` of one stream are sorted and disjoint."""

    def __init__(self, changes: list[PriorityChange]) -> None:
        self.streams: dict[int, list[PriorityChange]] = {}
        for change in changes:
            self.streams.setdefault(change.stream, []).append(change)

    def find_priority(self, stream: int, sequence: int, default: int) -> tuple[int, int]:
        """Return the priority of a submission, and the sequence number up to which it holds."""
        changes = self.streams.get(stream, [])
        index = bisect_right(changes, sequence, key=lambda change: change.end)
        if index == len(changes):
            return default, NEVER
        _, first, end, priority = changes[index]
        return (priority, end) if first <= sequence else (default, first)
