"""The search for the budgets of distant nodes, on whole samples.

A partial block can occupy such a node for days, so no window reproduces its congestion. Each batch
of whole samples moves all of these budgets at once, by a step that halves at each reversal.
A failure therefore does not show that any one of them is minimal.
"""

from collections.abc import Collection
from typing import Final

MAX_REDUCTION: Final = 4  # in levels


class Staircase:
    """Proposes level changes for the limits at `indexes`."""

    def __init__(self, indexes: Collection[int]) -> None:
        self._offsets = dict.fromkeys(indexes, 0)  # the sum of all proposed changes
        self._failed_offsets: dict[int, int] = {}  # the highest that caused a failure
        self._passed_offsets: dict[int, int] = {}

    def record_failure(self, causes: Collection[int], step: int) -> dict[int, int]:
        """Raise `causes` halfway to their last success. Before one, raise them by `step`."""
        changes = {}
        for index in causes:
            offset = self._failed_offsets[index] = self._offsets[index]
            changes[index] = step
            if self._passed_offsets:
                changes[index] = max(1, (self._passed_offsets[index] - offset + 1) // 2)
        return self._apply_changes(changes)

    def record_success(self) -> dict[int, int]:
        """Return the next reductions; none once every budget failed one level lower."""
        self._passed_offsets = dict(self._offsets)
        gaps = {index: self._offsets[index] - item for index, item in self._failed_offsets.items()}
        return self._apply_changes(
            {
                index: -min(MAX_REDUCTION, gaps.get(index, 2 * MAX_REDUCTION) // 2)
                for index in self._offsets
            }
        )

    def list_suspects(self) -> list[int]:
        """Return the budgets that are lower than in the last batch that passed."""
        return [
            index
            for index, offset in self._offsets.items()
            if offset < self._passed_offsets.get(index, offset + 1)
        ]

    def _apply_changes(self, changes: dict[int, int]) -> dict[int, int]:
        for index, change in changes.items():
            self._offsets[index] += change
        return changes
