"""The open sessions of one direction, by number."""

from typing import Generic, TypeVar

from librt import vecs
from librt.vecs import vec
from mypy_extensions import i64

from lighttime.protocol.range_vectors import count_bounds

_T = TypeVar("_T")


class SessionMap(Generic[_T]):
    """Sorted by number, which a dictionary would box at each access.

    Most sessions close before the next one opens, so the greatest is not in the lists.
    """

    def __init__(self) -> None:
        self.count = 0
        self._latest_number: i64 = 0  # the greatest so far
        self._latest: _T | None = None
        self._numbers = vec[i64]()
        self._earlier: list[_T] = []

    def find_session(self, number: i64) -> _T | None:
        if number >= self._latest_number:
            return self._latest if number == self._latest_number else None
        index = count_bounds(self._numbers, number) - 1
        return self._earlier[index] if index >= 0 and self._numbers[index] == number else None

    def list_sessions(self) -> list[_T]:
        return self._earlier.copy() if self._latest is None else [*self._earlier, self._latest]

    def add_session(self, number: i64, session: _T) -> None:
        self.count += 1
        if number < self._latest_number:
            numbers, index = self._numbers, count_bounds(self._numbers, number)
            self._numbers = vecs.extend(vecs.append(numbers[:index], number), numbers[index:])
            self._earlier.insert(index, session)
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
        assert self._numbers[index] == number
        self._numbers = vecs.pop(self._numbers, index)[0]
        self._earlier.pop(index)
