"""A single-threaded epoll event loop."""

import heapq
import select
import time
from collections.abc import Callable
from typing import Final

from lighttime.transport.buffer_pool import BufferPool

Callback = Callable[[], object]

_READ_EVENTS: Final = select.EPOLLIN | select.EPOLLERR | select.EPOLLHUP
_WRITE_EVENTS: Final = select.EPOLLOUT | select.EPOLLERR | select.EPOLLHUP


class EventLoop:
    """Dispatches level-triggered descriptor events and timers.

    A callback can be spurious, so descriptors must be non-blocking. Remove a descriptor before
    closing it. After a fork, exactly one of the two processes may keep using the loop.
    """

    def __init__(self) -> None:
        self.buffers = BufferPool()
        self._epoll = select.epoll()
        self._readers: dict[int, Callback] = {}
        self._writers: dict[int, Callback] = {}
        self._registered: set[int] = set()
        self._timers: list[tuple[float, int, Callback]] = []
        self._timer_count = 0

    def add_reader(self, fd: int, callback: Callback) -> None:
        self._readers[fd] = callback
        self._update_registration(fd)

    def remove_reader(self, fd: int) -> None:
        if self._readers.pop(fd, None) is not None:
            self._update_registration(fd)

    def add_writer(self, fd: int, callback: Callback) -> None:
        self._writers[fd] = callback
        self._update_registration(fd)

    def remove_writer(self, fd: int) -> None:
        if self._writers.pop(fd, None) is not None:
            self._update_registration(fd)

    def call_later(self, seconds: float, callback: Callback) -> None:
        """Call `callback` once, in the first `poll` that ends at least `seconds` from now."""
        self._timer_count += 1
        heapq.heappush(self._timers, (time.monotonic() + seconds, self._timer_count, callback))

    def poll(self, timeout: float | None) -> None:
        """Wait up to `timeout` seconds, then dispatch descriptors and, after them, due timers.

        A callback must not call `poll`.
        """
        timers = self._timers
        if timers and timeout != 0:
            delay = max(0.0, timers[0][0] - time.monotonic())
            if timeout is None or delay < timeout:
                timeout = delay
        for fd, events in self._epoll.poll(timeout, len(self._registered) + 1):
            if events & _READ_EVENTS:
                callback = self._readers.get(fd)
                if callback is not None:
                    callback()
            if events & _WRITE_EVENTS:
                callback = self._writers.get(fd)
                if callback is not None:
                    callback()
        if timers:
            now = time.monotonic()
            while timers and timers[0][0] <= now:
                heapq.heappop(timers)[2]()

    def fileno(self) -> int:
        """Return a descriptor that is readable while one of the loop's descriptors is ready."""
        return self._epoll.fileno()

    def has_timers(self) -> bool:
        return len(self._timers) > 0

    def close(self) -> None:
        self._epoll.close()

    def _update_registration(self, fd: int) -> None:
        events = select.EPOLLIN if fd in self._readers else 0
        if fd in self._writers:
            events |= select.EPOLLOUT
        if not events:
            self._registered.remove(fd)
            self._epoll.unregister(fd)
        elif fd in self._registered:
            self._epoll.modify(fd, events)
        else:
            self._epoll.register(fd, events)
            self._registered.add(fd)
