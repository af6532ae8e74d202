"""Sends frame messages to the processes of a host, and resends what a restart has lost."""

import time
from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.emulator.sync.frame_message import EXPLAINED, replace_connection_time
from lighttime.emulator.sync.node_clock import Sleeper
from lighttime.emulator.sync.table import HAS_INPUT
from lighttime.store.interface import MessagePart
from lighttime.transport.connection import Connection
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.local_sockets import LocalSender

_MIN_TRIM_COUNT: Final = 256
_MIN_CONNECTION_LIMIT: Final = 24
_ACCEPT_DELAY_SECONDS: Final = 0.001


@mypyc_attr(acyclic=True)
class RetainedMessage:
    def __init__(self, receiver: int, active_time: int, latest_time: int, descriptor: bytes):
        self.receiver = receiver
        self.active_time = active_time
        self.latest_time = latest_time
        self.descriptor = descriptor
        self.connection_time = EXPLAINED


class Outbox:
    """`routes[node]` is the process that takes the messages for `node`."""

    def __init__(self, sleeper: Sleeper, loop: EventLoop, routes: list[int]) -> None:
        self.sender = LocalSender(loop, sleeper.table.directory)
        # (receiver, active time) pairs for the scheduler, once `sender` has written all.
        self.posts: list[int] = []
        self.retained: list[RetainedMessage] = []
        self._sleeper = sleeper
        self._routes = routes
        self._connection_times: dict[int, int] = {}  # by process, of the latest attempt
        self._logged_times: memoryview = sleeper.table.logged_times.data
        self._trim_count = _MIN_TRIM_COUNT
        self._connection_limit = _MIN_CONNECTION_LIMIT

    def send_message(self, receiver: int, active_time: int, parts: tuple[MessagePart, ...]) -> None:
        process = self._routes[receiver]
        connection = self.sender.connections.get(process)
        if connection is None:
            connection = self._connect_process(process)
        if connection is not None:
            connection.send_parts(parts)
        self.posts.append(receiver)
        self.posts.append(active_time)

    def retain_message(self, message: RetainedMessage) -> None:
        """Keep `message`, which was just sent or replayed, until it is in a frame log."""
        process = self._routes[message.receiver]
        message.connection_time = self._connection_times.get(process, EXPLAINED)
        self.retained.append(message)
        if len(self.retained) > self._trim_count:
            self.drop_logged_messages()

    def drop_logged_messages(self) -> None:
        retained = []
        for message in self.retained:
            logged_time: int = self._logged_times[message.receiver]
            if message.latest_time >= logged_time:
                retained.append(message)
        self.retained = retained
        self._trim_count = _MIN_TRIM_COUNT + 2 * len(retained)

    def close_idle_connections(self) -> None:
        """If many connections are open, close those whose messages have all been logged.

        Every message so far must have been retained, or a new connection could overtake it.
        """
        connections = self.sender.connections
        if len(connections) > self._connection_limit:
            active_processes = {self._routes[message.receiver] for message in self.retained}
            for process, connection in list(connections.items()):
                if process not in active_processes and not connection.unsent_size:
                    connection.abort(None)
            self._connection_limit = _MIN_CONNECTION_LIMIT + 2 * len(connections)

    def resend_lost_messages(self) -> None:
        """Send the retained messages that no open connection has carried.

        Those of a dead receiver are posted too: it may have died after a report that omits them.
        """
        self.drop_logged_messages()
        for process in {self._routes[message.receiver] for message in self.retained}:
            if process not in self.sender.connections and self._connect_process(process) is None:
                self._resend_messages(process, None)

    def wake_receiver(self, receiver: int) -> None:
        """Make `receiver` read its sockets before it has a safe event."""
        self._sleeper.wake_process(self._routes[receiver], HAS_INPUT)

    def wake_blocking_receivers(self) -> None:
        for process, connection in self.sender.connections.items():
            if connection.unsent_size:
                self._sleeper.wake_process(process, HAS_INPUT)

    def _connect_process(self, process: int) -> Connection | None:
        self._connection_times[process] = time.monotonic_ns()
        while True:
            try:
                connection = self.sender.connect_process(process)
                break
            except BlockingIOError:
                self._sleeper.wake_process(process, HAS_INPUT)
                time.sleep(_ACCEPT_DELAY_SECONDS)
        if connection is not None:
            self._resend_messages(process, connection)
        return connection

    def _resend_messages(self, process: int, connection: Connection | None) -> None:
        active_times: dict[int, int] = {}
        for message in self.retained:
            if self._routes[message.receiver] == process:
                if connection is not None:
                    data = replace_connection_time(message.descriptor, message.connection_time)
                    connection.send_parts((data,))
                active_time = active_times.get(message.receiver, message.active_time)
                active_times[message.receiver] = min(active_time, message.active_time)
        for post in active_times.items():
            self.posts += post
