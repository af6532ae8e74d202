"""A cache of what is derived from parts of a plan, which its revisions and all its nodes share."""

from collections.abc import Callable
from typing import Final, Generic, TypeVar

_Value = TypeVar("_Value")

# Around a change of the plan, a process has nodes with several versions of a part.
_MAX_ENTRY_COUNT: Final = 3


class IdentityCache(Generic[_Value]):
    """The latest results of `build_value`, by the identity of its arguments.

    A node's state must not refer to a result, or each checkpoint would have a copy of it.
    """

    def __init__(self, build_value: Callable[..., _Value]) -> None:
        self._build_value = build_value
        # Each entry has the arguments, which keeps their identities unique.
        self._entries: dict[tuple[int, ...], tuple[tuple[object, ...], _Value]] = {}
        self._pinned_entries: dict[tuple[int, ...], tuple[tuple[object, ...], _Value]] = {}

    def get_value(self, *arguments: object) -> _Value:
        key = tuple(map(id, arguments))
        entry = self._entries.get(key) or self._pinned_entries.get(key)
        if entry is None:
            entry = arguments, self._build_value(*arguments)
            recent_items = list(self._entries.items())[1 - _MAX_ENTRY_COUNT :]
            self._entries = dict([*recent_items, (key, entry)])
        return entry[1]

    def pin_value(self, *arguments: object) -> None:
        """Keep the result for `arguments` until the process ends."""
        self._pinned_entries[tuple(map(id, arguments))] = arguments, self.get_value(*arguments)
