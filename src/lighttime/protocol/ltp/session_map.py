"""The open sessions of one direction, by number."""

from typing import Generic, TypeVar

from librt import vecs
from librt.vecs import vec
from mypy_extensions import i64

from lighttime.protocol.range_vectors import count_bounds

_T = TypeVar("_T")


class SessionMap(Generic[_T]):
    """Sorted by number, which a dictionary would box at each access.

    Most sessions close before the next one opens, so the greatest is not in the lists. An earlier
    one leaves a free slot, until half of the slots are free.
    """

    def __init__(self) -> None:
        self.count = 0
        self._latest_number: i64 = 0  # the greatest so far
        self._latest: _T | None = None
        self._numbers = vec[i64]()  # strictly ascending, with those of the free slots
        self._earlier: list[_T | None] = []

    def find_session(self, number: i64) -> _T | None:
        if number >= self._latest_number:
            return self._latest if number == self._latest_number else None
        index = count_bounds(self._numbers, number) - 1
        return self._earlier[index] if index >= 0 and self._numbers[index] == number else None

    def list_sessions(self) -> list[_T]:
        sessions = [session for session in self._earlier if session is not None]
        if self._latest is not None:
            sessions.append(self._latest)
        return sessions

    def add_session(self, number: i64, session: _T) -> None:
        self.count += 1
        if number < self._latest_number:
            index = self._open_slot(number)
            self._numbers[index], self._earlier[index] = number, session
            return
        if self._latest is not None:
            self._numbers = vecs.append(self._numbers, self._latest_number)
            self._earlier.append(self._latest)
        self._latest_number, self._latest = number, session

    def remove_session(self, number: i64) -> None:
        """Remove the session `number`, which must be open."""
        self.count -= 1
        if number == self._latest_number:
            self._latest = None
            return
        index = count_bounds(self._numbers, number) - 1
        assert self._numbers[index] == number and self._earlier[index] is not None
        self._earlier[index] = None
        if 2 * self.count <= len(self._earlier) + 1:
            self._remove_free_slots()

    def _open_slot(self, number: i64) -> i64:
        """Return the index for `number`. The sessions between it and the nearest free slot move."""
        index = count_bounds(self._numbers, number)
        left, right = index - 1, index
        while left < 0 or self._earlier[left] is not None:
            if right == len(self._numbers):
                self._numbers = vecs.append(self._numbers, number)
                self._earlier.append(None)
            if self._earlier[right] is None:
                for target in range(right, index, -1):
                    self._move_slot(target - 1, target)
                return index
            left -= 1
            right += 1
        for target in range(left, index - 1):
            self._move_slot(target + 1, target)
        return index - 1

    def _move_slot(self, source: i64, target: i64) -> None:
        self._numbers[target], self._earlier[target] = self._numbers[source], self._earlier[source]

    def _remove_free_slots(self) -> None:
        end: i64 = 0
        for index in range(len(self._numbers)):
            if self._earlier[index] is not None:
                self._move_slot(index, end)
                end += 1
        while len(self._numbers) > end:
            self._numbers = vecs.pop(self._numbers)[0]
            self._earlier.pop()
