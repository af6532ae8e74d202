"""Folds over the contact tables of a growing list, such as the revisions after each change."""

import weakref
from collections.abc import Callable, Sequence
from typing import Final, Generic, NamedTuple, TypeVar

from lighttime.plan.model import ContactTable

_T = TypeVar("_T")
_MIN_CACHED_COUNT: Final = 3  # tables; a shorter prefix saves less than its result's memory


class _Entry(NamedTuple, Generic[_T]):
    tables: list[weakref.ref[ContactTable]]  # of the previous call
    arguments: list[object]
    prefix_count: int  # of the first `tables`, whose fold is `value`
    value: _T | None


class PrefixFold(Generic[_T]):
    """Keeps the fold of the prefix that the last two lists with one first table had in common.

    Tables are compared by identity, and their arguments by value. A list that only grows then
    takes a constant number of steps per call. No value may refer to the first table.
    """

    def __init__(self) -> None:
        self._entries: dict[int, _Entry[_T]] = {}  # by the identity of a live first table

    def fold_tables(
        self,
        tables: Sequence[ContactTable],
        arguments: Sequence[object],
        initial: Callable[[], _T],
        step: Callable[[_T, int], _T],
    ) -> _T:
        """Return `initial()` for `tables[0]`, after a `step` for the index of each later table.

        Up to any index, the value may depend only on `tables` and `arguments` up to that index.
        """
        key = id(tables[0])
        if (entry := self._entries.get(key)) is None:
            entry = _Entry([], [], 0, None)
            weakref.finalize(tables[0], self._entries.pop, key, None)
        common_count = 0
        for reference, argument in zip(entry.tables[: len(tables)], entry.arguments, strict=False):
            if reference() is not tables[common_count] or argument != arguments[common_count]:
                break
            common_count += 1
        is_valid = entry.prefix_count <= common_count
        count, cached = (entry.prefix_count, entry.value) if is_valid else (0, None)
        value = initial() if cached is None else cached
        for index in range(max(1, count), len(tables)):
            value = step(value, index)
            if index + 1 == common_count >= _MIN_CACHED_COUNT:
                count, cached = common_count, value
        self._entries[key] = _Entry([*map(weakref.ref, tables)], [*arguments], count, cached)
        return value
