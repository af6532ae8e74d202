"""Sends frame messages to the processes of a host."""

import time
from typing import Final

from lighttime.emulator.sync.node_clock import Sleeper
from lighttime.emulator.sync.table import HAS_INPUT
from lighttime.store.interface import MessagePart
from lighttime.transport.connection import Connection
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.local_sockets import LocalSender, LossHandler
from lighttime.transport.zero_copy import measure_unread

_MIN_CONNECTION_LIMIT: Final = 24
_ACCEPT_DELAY_SECONDS: Final = 0.001


class Outbox:
    """`routes[node]` is the process that takes the messages for `node`."""

    def __init__(
        self, sleeper: Sleeper, loop: EventLoop, routes: list[int], handle_loss: LossHandler
    ) -> None:
        self.sender = LocalSender(loop, sleeper.table.directory, handle_loss)
        # (receiver, active time) pairs for the scheduler, once `sender` has written all.
        self.posts: list[int] = []
        self._sleeper = sleeper
        self._routes = routes
        self._active_processes: set[int] = set()  # since the last `close_idle_connections`
        self._connection_limit = _MIN_CONNECTION_LIMIT

    def send_message(self, receiver: int, active_time: int, parts: tuple[MessagePart, ...]) -> None:
        process = self._routes[receiver]
        connection = self.sender.connections.get(process)
        if connection is None:
            connection = self._connect_process(process)
        if connection is not None:
            connection.send_parts(parts)
        self._active_processes.add(process)
        self.posts.append(receiver)
        self.posts.append(active_time)

    def close_idle_connections(self) -> None:
        """If many connections are open, close the idle ones, which a new one cannot overtake."""
        connections = self.sender.connections
        if len(connections) > self._connection_limit:
            for process, connection in list(connections.items()):
                is_idle = process not in self._active_processes and not connection.unsent_size
                if is_idle and not measure_unread(connection.fileno()):
                    connection.abort(None)
            self._connection_limit = _MIN_CONNECTION_LIMIT + 2 * len(connections)
        self._active_processes.clear()

    def wake_receiver(self, receiver: int) -> None:
        """Make `receiver` read its sockets before it has a safe event."""
        self._sleeper.wake_process(self._routes[receiver], HAS_INPUT)

    def wake_blocking_receivers(self) -> None:
        for process, connection in self.sender.connections.items():
            if connection.unsent_size:
                self._sleeper.wake_process(process, HAS_INPUT)

    def _connect_process(self, process: int) -> Connection | None:
        while True:
            try:
                return self.sender.connect_process(process)
            except BlockingIOError:
                self._sleeper.wake_process(process, HAS_INPUT)
                time.sleep(_ACCEPT_DELAY_SECONDS)
