"""One-way message connections between the numbered processes of a host, opened on first use."""

import socket
from collections.abc import Callable
from pathlib import Path

from lighttime.transport.connection import Connection
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.sockets import connect_socket, create_listener

# Takes the connection and a message that is valid during the call only.
MessageHandler = Callable[[Connection, memoryview], None]
# Takes the error because of which messages were dropped.
LossHandler = Callable[[OSError], None]


def _get_socket_path(directory: Path, process: int) -> Path:
    return directory / f"frames-{process}.sock"


class LocalReceiver:
    def __init__(
        self,
        loop: EventLoop,
        directory: Path,
        process: int,
        handle_message: MessageHandler,
        handle_loss: LossHandler,
    ) -> None:
        self._loop = loop
        self._handle_loss = handle_loss
        self._handle_message = handle_message
        self._has_new_connection = False
        self._listener = create_listener(_get_socket_path(directory, process))
        self._listener.setblocking(False)
        loop.add_reader(self._listener.fileno(), self._accept_connections)

    def receive_messages(self) -> None:
        """Poll the loop until every message that was written before the call has been handled."""
        self._has_new_connection = True
        while self._has_new_connection:
            self._has_new_connection = False
            self._loop.poll(0)

    def on_read(self, connection: Connection, descriptor: int) -> None:
        """The loop has read from `connection`, and may have closed it."""

    def _accept_connections(self) -> None:
        self._has_new_connection = True
        while True:
            try:
                stream = self._listener.accept()[0]
            except BlockingIOError:
                return
            _InboundConnection(self, stream)


class _InboundConnection(Connection):
    def __init__(self, receiver: LocalReceiver, stream: socket.socket) -> None:
        self._receiver = receiver
        self._descriptor = stream.fileno()
        super().__init__(receiver._loop, stream)

    def on_message(self, data: memoryview) -> None:
        self._receiver._handle_message(self, data)

    def on_close(self, error: OSError | None) -> None:
        if error is not None:
            self._receiver._handle_loss(error)

    def _read_available(self) -> None:
        super()._read_available()
        self._receiver.on_read(self, self._descriptor)


class LocalSender:
    def __init__(self, loop: EventLoop, directory: Path, handle_loss: LossHandler) -> None:
        self.connections: dict[int, Connection] = {}
        self.unsent_size = 0
        self._loop = loop
        self._directory = directory
        self._handle_loss = handle_loss

    def connect_process(self, process: int) -> Connection | None:
        """Return a new connection, or report a loss and return None if `process` has no socket.

        Raise BlockingIOError if `process` must first accept earlier connections.
        """
        try:
            stream = connect_socket(_get_socket_path(self._directory, process), 0)
        except (FileNotFoundError, ConnectionError) as error:
            self._handle_loss(error)
            return None
        connection = self.connections[process] = _OutboundConnection(self, stream, process)
        return connection


class _OutboundConnection(Connection):
    def __init__(self, sender: LocalSender, stream: socket.socket, process: int) -> None:
        self._sender = sender
        self._process = process
        super().__init__(sender._loop, stream)

    def abort(self, error: OSError | None) -> None:
        """The end of the stream may be read before a failed write is repeated."""
        if error is None and self.unsent_size:
            error = BrokenPipeError("the connection has ended with unsent messages")
        super().abort(error)

    def on_close(self, error: OSError | None) -> None:
        del self._sender.connections[self._process]
        if error is not None:  # the peer has not read all messages
            self._sender._handle_loss(error)

    def on_write_error(self, error: OSError) -> None:
        self._sender._handle_loss(error)

    def on_unsent_change(self, delta: int) -> None:
        self._sender.unsent_size += delta
