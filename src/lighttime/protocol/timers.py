"""Plan-time timers with a total order."""

from __future__ import annotations

from collections.abc import Callable
from typing import Final

from librt import vecs
from librt.vecs import vec
from mypy_extensions import i64

from lighttime.plan.constants import NEVER


def round_up(time: int, period: int) -> int:
    """Return the first multiple of `period` at or after `time`; `period` 0 returns `time`."""
    return time + -time % period if period else time


class Timer:
    """A restartable timer. Equal deadlines fire in the order in which they were set."""

    def __init__(self) -> None:
        self.deadline = NEVER  # read-only; NEVER unless the timer is running
        self.order = 0
        self.heap_index: i64 = 0
        self.scheduler: Scheduler | None = None  # while the timer is running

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


_NO_TIMER: Final = Timer()


def _is_earlier(first: Timer, second: Timer) -> bool:
    if first.deadline == second.deadline:
        return first.order < second.order
    return first.deadline < second.deadline


class Scheduler:
    """A node's plan-time clock and its running timers.

    Most timers are cancelled. `heapq` cannot remove an entry, so this is an indexed binary heap
    (journal/block-cost.md).
    """

    def __init__(self, now: int) -> None:
        self.now = now
        self._heap = vec[Timer]()  # unlike a list, it needs no type check per item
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
        timer.deadline = deadline
        timer.order = order
        if timer.scheduler is None:
            timer.scheduler = self
            timer.heap_index = len(self._heap)
            self._heap = vecs.append(self._heap, timer)
        self._sift_timer(timer, timer.heap_index)

    def advance_timer(self, timer: Timer, deadline: int) -> None:
        """Make `timer` fire no later than `deadline`."""
        if deadline < timer.deadline:
            self.set_timer(timer, deadline)

    def remove_timer(self, timer: Timer) -> None:
        timer.scheduler = None
        timer.deadline = NEVER
        last = self._heap[-1]
        self._heap[-1] = _NO_TIMER  # a vec keeps the reference to a popped item
        self._heap, _ = vecs.pop(self._heap)
        if last is not timer:
            self._sift_timer(last, timer.heap_index)
        elif not timer.heap_index:
            self._next_deadline = NEVER

    def is_empty(self) -> bool:
        return len(self._heap) == 0

    def get_next_timer(self) -> Timer:
        return self._heap[0]

    def get_next_deadline(self) -> int:
        return self._next_deadline

    def fire_next(self) -> None:
        """Fire the timer whose deadline `get_next_deadline` has just returned."""
        self.pop_timer().fire()

    def pop_timer(self) -> Timer:
        timer = self._heap[0]
        self.remove_timer(timer)
        return timer

    def _sift_timer(self, timer: Timer, index: i64) -> None:
        """Put `timer` at heap position `index`, and move it up or down to restore the order."""
        heap = self._heap
        is_root = index == 0
        while index:
            parent = heap[(index - 1) >> 1]
            if not _is_earlier(timer, parent):
                break
            heap[index] = parent
            parent.heap_index, index = index, parent.heap_index
        size = len(heap)
        while 2 * index + 1 < size:
            child = heap[2 * index + 1]
            if 2 * index + 2 < size and _is_earlier(heap[2 * index + 2], child):
                child = heap[2 * index + 2]
            if not _is_earlier(child, timer):
                break
            heap[index] = child
            child.heap_index, index = index, child.heap_index
        heap[index] = timer
        timer.heap_index = index
        if is_root or not index:
            self._next_deadline = heap[0].deadline
