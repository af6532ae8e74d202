"""The cost of closing a session. It replaces a private list, which needs the uncompiled module."""

import pytest

from lighttime.protocol.ltp.session_map import SessionMap


class CountingList(list):
    moved_count = 0

    def pop(self, index=-1):
        self.moved_count += len(self) - 1 - index % len(self)
        return super().pop(index)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-event-cost-grows.md"
)
def test_closing_the_oldest_session_does_not_move_all_others():
    sessions, numbers = SessionMap(), range(1, 1001)
    sessions._earlier = entries = CountingList()
    for number in numbers:
        sessions.add_session(number, object())
    for number in numbers:
        sessions.remove_session(number)
    assert entries.moved_count <= 10 * len(numbers)
