"""The open sessions of one direction, by number."""

from typing import Generic, TypeVar

_T = TypeVar("_T")


class SessionMap(Generic[_T]):
    """Keeps the order of insertion.

    Most sessions close before the next one opens, so the latest is not in the dictionary.
    """

    def __init__(self) -> None:
        self.count = 0
        self._latest_number = 0
        self._latest: _T | None = None
        self._earlier: dict[int, _T] = {}

    def find_session(self, number: int) -> _T | None:
        if number == self._latest_number:
            return self._latest
        return self._earlier.get(number) if self.count else None

    def list_sessions(self) -> list[_T]:
        sessions = list(self._earlier.values())
        return sessions if self._latest is None else [*sessions, self._latest]

    def add_session(self, number: int, session: _T) -> None:
        if self._latest is not None:
            self._earlier[self._latest_number] = self._latest
        self._latest_number, self._latest = number, session
        self.count += 1

    def remove_session(self, number: int) -> None:
        if number == self._latest_number:
            self._latest = None
        else:
            del self._earlier[number]
        self.count -= 1
