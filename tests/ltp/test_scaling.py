"""The cost of closing a session. It replaces a private list, which needs the uncompiled module."""

from lighttime.protocol.ltp.session_map import SessionMap


class CountingList(list):
    moved_count = 0

    def pop(self, index=-1):
        self.moved_count += len(self) - 1 - index % len(self)
        return super().pop(index)

    def insert(self, index, value):
        self.moved_count += len(self) - index
        super().insert(index, value)

    def __setitem__(self, index, value):
        self.moved_count += 1
        super().__setitem__(index, value)


def test_closing_the_oldest_session_does_not_move_all_others():
    sessions, numbers = SessionMap(), range(1, 1001)
    sessions._earlier = entries = CountingList()
    for number in numbers:
        sessions.add_session(number, object())
    for number in numbers:
        sessions.remove_session(number)
    assert entries.moved_count <= 10 * len(numbers)


def test_opening_a_late_session_does_not_move_all_later_ones():
    sessions, numbers = SessionMap(), range(2, 2002, 2)
    sessions._earlier = entries = CountingList()
    for number in numbers:
        sessions.add_session(number, object())
    for number in numbers:
        sessions.remove_session(number)
        sessions.add_session(number + 1, object())
    assert entries.moved_count <= 10 * len(numbers)
