"""Plan-time timers with a total order."""

from __future__ import annotations

from collections.abc import Callable

from mypy_extensions import i64

from lighttime.plan.constants import NEVER


def multiply_time(time: i64, factor: i64) -> int:
    """Return a product that is below 8 * NEVER. Compiled code boxes an `int` factor above 2**30."""
    return time * factor


def round_up(time: int, period: int) -> int:
    """Return the first multiple of `period` at or after `time`; `period` 0 returns `time`."""
    return time + -time % period if period else time


class Timer:
    """A restartable timer. Equal deadlines fire in the order in which they were set."""

    def __init__(self) -> None:
        self.deadline = NEVER  # read-only; NEVER unless the timer is running
        self.order = 0
        self.scheduler: Scheduler | None = None  # while the timer is running
        self.first_child: Timer | None = None
        self.next_sibling: Timer | None = None
        self.predecessor: Timer | None = None  # the previous sibling, or else the parent

    def cancel(self) -> None:
        if self.scheduler is not None:
            self.scheduler.remove_timer(self)

    def fire(self) -> None:
        raise NotImplementedError


class CallbackTimer(Timer):
    def __init__(self, callback: Callable[[], None]) -> None:
        super().__init__()
        self.callback = callback

    def fire(self) -> None:
        self.callback()


def _merge_trees(first: Timer, second: Timer) -> Timer:
    """Make the later of two roots the first child of the earlier one, and return that."""
    if second.deadline < first.deadline or (
        second.deadline == first.deadline and second.order < first.order
    ):
        first, second = second, first
    sibling = second.next_sibling = first.first_child
    if sibling is not None:
        sibling.predecessor = second
    second.predecessor = first
    first.first_child = second
    return first


def _merge_siblings(first: Timer) -> Timer:
    """Merge `first` and its next siblings in pairs, and then the pairs from last to first."""
    pairs: Timer | None = None
    while (second := first.next_sibling) is not None:
        third = second.next_sibling
        first = _merge_trees(first, second)
        if third is None:
            break
        first.next_sibling = pairs
        pairs, first = first, third
    while pairs is not None:
        pair, pairs = pairs, pairs.next_sibling
        first = _merge_trees(first, pair)
    first.next_sibling = first.predecessor = None
    return first


class Scheduler:
    """A node's plan-time clock and its running timers.

    Most timers are cancelled, or fire soon after they are set. In a pairing heap, neither case
    visits the many timers with distant deadlines (journal/block-cost.md).
    """

    def __init__(self, now: int) -> None:
        self.now = now
        self._root: Timer | None = None
        self._next_deadline = NEVER
        self._order = 0

    def set_timer(self, timer: Timer, deadline: int) -> None:
        """Make `timer` fire at `deadline`, or at the current time if that has passed."""
        if deadline >= NEVER:
            timer.cancel()
            return
        self._order += 1
        self.insert_timer(timer, max(deadline, self.now), self._order)

    def insert_timer(self, timer: Timer, deadline: int, order: int) -> None:
        """Start `timer`. Among equal deadlines, the least `order` is first."""
        if timer.scheduler is not None:
            self.remove_timer(timer)
        timer.scheduler = self
        timer.deadline = deadline
        timer.order = order
        root = self._root = timer if self._root is None else _merge_trees(self._root, timer)
        self._next_deadline = root.deadline

    def advance_timer(self, timer: Timer, deadline: int) -> None:
        """Make `timer` fire no later than `deadline`."""
        if deadline < timer.deadline:
            self.set_timer(timer, deadline)

    def remove_timer(self, timer: Timer) -> None:
        timer.scheduler = None
        timer.deadline = NEVER
        predecessor, sibling, successor = timer.predecessor, timer.next_sibling, timer.first_child
        timer.predecessor = timer.next_sibling = timer.first_child = None
        if successor is not None:
            successor = _merge_siblings(successor)
        if predecessor is None:
            self._root = successor
            self._next_deadline = NEVER if successor is None else successor.deadline
            return
        if successor is None:
            successor = sibling
        elif sibling is not None:
            successor.next_sibling = sibling
            sibling.predecessor = successor
        if successor is not None:
            successor.predecessor = predecessor
        if predecessor.first_child is timer:
            predecessor.first_child = successor
        else:
            predecessor.next_sibling = successor

    def is_empty(self) -> bool:
        return self._root is None

    def get_next_timer(self) -> Timer:
        assert self._root is not None
        return self._root

    def get_next_deadline(self) -> int:
        return self._next_deadline

    def fire_next(self) -> None:
        """Fire the timer whose deadline `get_next_deadline` has just returned."""
        self.pop_timer().fire()

    def pop_timer(self) -> Timer:
        timer = self.get_next_timer()
        self.remove_timer(timer)
        return timer
