"""A non-blocking message connection on an event loop."""

import contextlib
import socket
from collections import deque
from itertools import islice
from typing import Final, cast

from librt.strings import BytesWriter, write_u32_le
from mypy_extensions import mypyc_attr

from lighttime.store.interface import Buffer, MessagePart, PayloadRange
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.framing import (
    HEADER,
    HEADER_SIZE,
    MAX_MESSAGE_SIZE,
    check_message_size,
    create_frame_size_error,
    remove_sent_bytes,
)
from lighttime.transport.sockets import (
    HANDSHAKE_TIMEOUT_SECONDS,
    UNIX_SEND_BUFFER_SIZE,
    configure_socket,
)
from lighttime.transport.tls import TlsSession
from lighttime.transport.zero_copy import RangeSender

# Parts below this size are copied; larger parts are referenced until they are written.
COPY_LIMIT: Final = 16384
_MAX_WRITE_PARTS: Final = 512
# Exceeds the content of a Unix socket, so one dispatch drains it, yet a fast sender cannot
# starve other connections.
_MAX_DISPATCH_SIZE: Final = 3 * UNIX_SEND_BUFFER_SIZE

_pack_header: Final = HEADER.pack
_unpack_header: Final = HEADER.unpack_from


@mypyc_attr(allow_interpreted_subclasses=True)
class Connection:
    """Owns `stream` and exchanges messages on it. Subclasses override the `on_` methods.

    With a `key`, `on_open` follows the handshake, in which exactly one end has `is_client` set.
    Without one, which only Unix sockets allow, the connection is open at once and `on_open` is
    not called. A `route` from `gateway.create_route` precedes the handshake.
    """

    def __init__(
        self,
        loop: EventLoop,
        stream: socket.socket,
        key: bytes | None = None,
        is_client: bool = False,
        route: bytes = b"",
    ) -> None:
        configure_socket(stream, key)
        stream.setblocking(False)
        self.is_open = key is None
        self.is_closed = False
        self.unsent_size = 0
        self._loop = loop
        self._stream = stream
        self._read_buffer = loop.buffers.read_buffer
        self._queue: deque[MessagePart] = deque()
        self._range_sender: RangeSender | None = None
        self._header_prefix = b""
        self._body: memoryview | None = None
        self._body_size = 0
        self._body_offset = 0
        self._session = None if key is None else TlsSession(key, is_client)
        loop.add_reader(stream.fileno(), self._read_available)
        if self._session is not None:
            if route:
                self._write_frame(route)
            self._session.advance_handshake(self._write_frame)
            loop.call_later(HANDSHAKE_TIMEOUT_SECONDS, self._expire_handshake)

    def on_open(self) -> None:
        """The peer proved that it has the key."""

    def on_message(self, data: memoryview) -> None:
        """A message arrived. `data` is valid during the call only."""

    def on_close(self, error: OSError | None) -> None:
        """The peer closed the connection or `error` ended it. Only `EventLoop.poll` calls this."""

    def on_write_error(self, error: OSError) -> None:
        """The unsent data was discarded. `on_close` follows in a later `EventLoop.poll`."""

    def on_unsent_change(self, delta: int) -> None:
        """`unsent_size` changed by `delta` bytes."""

    def send(self, *parts: Buffer) -> None:
        """Send the concatenation of `parts` as one message; drop it unless `is_open`.

        A part of `COPY_LIMIT` bytes or more must not be modified until `unsent_size` is 0.
        """
        self.send_parts(parts)

    def send_parts(self, parts: tuple[MessagePart, ...]) -> None:
        """Like `send`. Without a key, a part of `COPY_LIMIT` bytes or more may be a PayloadRange.

        It stays referenced until the peer has read it or the connection is closed. The caller must
        not reuse the range if the peer can still read it after that.
        """
        if not self.is_open:
            return
        size = 0
        for part in parts:
            size += len(part)
        if size >= COPY_LIMIT:
            check_message_size(size)
        if self._session is not None:
            buffers = (_pack_header(size), *cast("tuple[Buffer, ...]", parts))
            for records in self._session.encrypt_parts(buffers):
                self._write_frame(records)
            return
        if size < COPY_LIMIT:
            writer = BytesWriter()
            write_u32_le(writer, size)
            for part in parts:
                writer.write(part if isinstance(part, bytes) else bytes(cast("Buffer", part)))
            self._write_frame(writer.getvalue())
            return
        was_idle = not self.unsent_size
        self._queue.append(_pack_header(size))
        self._queue += [
            part if isinstance(part, PayloadRange) or len(part) >= COPY_LIMIT else bytes(part)
            for part in parts
        ]
        self._add_unsent_size(HEADER_SIZE + size)
        if was_idle:
            self._write_queue()
            if self.unsent_size:
                self._loop.add_writer(self._stream.fileno(), self._write_queue)

    def is_between_messages(self) -> bool:
        """Return whether the next byte of the socket starts a message."""
        return self.is_open and self._body is None and not self._header_prefix

    def parse_bytes(self, data: bytes) -> None:
        """Take up to READ_SIZE bytes that the caller has read while `is_between_messages`."""
        self._read_buffer[: len(data)] = data
        self._parse_frames(len(data))

    def fileno(self) -> int:
        return self._stream.fileno()

    def close(self) -> None:
        """Close the socket and discard unsent data, without calling `on_close`."""
        if self.is_closed:
            return
        self.is_open = False
        self.is_closed = True
        self._body = None
        self._discard_queue()
        self._loop.remove_reader(self._stream.fileno())
        self._stream.close()
        self._range_sender = None

    def abort(self, error: OSError | None) -> None:
        """Close the connection and call `on_close` with `error`."""
        if not self.is_closed:
            self.close()
            self.on_close(error)

    def _write_frame(self, frame: bytes) -> None:
        if not self.unsent_size:
            try:
                sent_size = self._stream.send(frame)
            except OSError:
                sent_size = 0  # `_write_queue` retries, and handles a persistent error
            if sent_size == len(frame):
                return
            frame = frame[sent_size:]
            self._loop.add_writer(self._stream.fileno(), self._write_queue)
        self._queue.append(frame)
        self._add_unsent_size(len(frame))

    def _write_queue(self) -> None:
        queue = self._queue
        self._release_read_ranges()
        try:
            while queue and self._write_parts():
                pass
        except BlockingIOError:
            return
        except OSError as error:
            # The reader dispatches what was already received, then reports the end of the stream.
            with contextlib.suppress(OSError):
                self._stream.shutdown(socket.SHUT_RDWR)
            self._discard_queue()
            self.on_write_error(error)
            return
        if not queue:
            self._loop.remove_writer(self._stream.fileno())

    def _write_parts(self) -> bool:
        """Write the first file range, or the buffers before it. Return False if some remain."""
        queue = self._queue
        first = queue[0]
        if isinstance(first, PayloadRange):
            if self._range_sender is None:
                self._range_sender = RangeSender(self._stream.fileno())
            is_complete = self._range_sender.send_range(first)
            if is_complete:
                self._add_unsent_size(-len(queue.popleft()))
            return is_complete
        buffers: list[Buffer] = []
        for part in islice(queue, _MAX_WRITE_PARTS):
            if isinstance(part, PayloadRange):
                break
            buffers.append(part)
        sent_size = self._stream.sendmsg(buffers)
        remove_sent_bytes(cast("deque[Buffer]", queue), sent_size)
        self._add_unsent_size(-sent_size)
        return sent_size == sum(map(len, buffers))

    def _release_read_ranges(self) -> None:
        if self._range_sender is not None and self._range_sender.unread_ranges:
            self._range_sender.release_read_ranges()

    def _discard_queue(self) -> None:
        self._queue.clear()
        self._loop.remove_writer(self._stream.fileno())
        self._add_unsent_size(-self.unsent_size)

    def _add_unsent_size(self, delta: int) -> None:
        self.unsent_size += delta
        self.on_unsent_change(delta)

    def _read_available(self) -> None:
        """Read until a short read shows that the socket is empty."""
        self._release_read_ranges()
        if not self.is_open and not self._continue_handshake():
            return
        total_size = 0
        while total_size < _MAX_DISPATCH_SIZE and not self.is_closed:
            body = self._body
            target = self._read_buffer
            prefix_size = 0
            if body is not None:
                target = body[self._body_offset : self._body_size]
            elif self._header_prefix:
                prefix_size = len(self._header_prefix)
                target[:prefix_size] = self._header_prefix
                target = target[prefix_size:]
            try:
                if self._session is None:
                    size = self._stream.recv_into(target)
                else:
                    size = self._read_plaintext(self._session, target)
            except BlockingIOError:
                return
            except OSError as error:
                self.abort(error)
                return
            if not size:
                self.abort(None)
            elif body is None:
                self._parse_frames(prefix_size + size)
            elif size < len(target):
                self._body_offset += size
            else:
                self._body = None
                self.on_message(body[: self._body_size])
                self._loop.buffers.release_buffer(body)
            if size < len(target):
                return
            total_size += size
        if self._session is not None and self.is_open and self._session.has_input():
            self._loop.call_later(0, self._read_available)

    def _continue_handshake(self) -> bool:
        """Return whether the handshake is complete."""
        session = self._session
        if session is None or self.is_closed:
            return False
        try:
            size = self._stream.recv_into(session.input_buffer)
            session.add_input(size)
            self.is_open = session.advance_handshake(self._write_frame)
        except BlockingIOError:
            return False
        except OSError as error:
            self.abort(error)
            return False
        if self.is_open:
            self.on_open()
        elif not size:
            self.abort(None)
        return self.is_open

    def _read_plaintext(self, session: TlsSession, target: memoryview) -> int:
        """Like `recv_into`: a short result means that no more data is available."""
        size = session.decrypt_into(target)
        while size < len(target):
            try:
                input_size = self._stream.recv_into(session.input_buffer)
            except OSError:
                if size:
                    break
                raise
            if not input_size:
                break
            session.add_input(input_size)
            size += session.decrypt_into(target[size:])
            if size and input_size < len(session.input_buffer):
                break
        return size

    def _parse_frames(self, end: int) -> None:
        """Dispatch the frames in the first `end` bytes of the read buffer and keep the rest."""
        buffer = self._read_buffer
        offset = 0
        self._header_prefix = b""
        while offset < end and not self.is_closed:
            start = offset + HEADER_SIZE
            if start > end:
                self._header_prefix = bytes(buffer[offset:end])
                return
            size: int = _unpack_header(buffer, offset)[0]
            offset = start + size
            if size > MAX_MESSAGE_SIZE:
                self.abort(create_frame_size_error(size, MAX_MESSAGE_SIZE))
            elif offset > end:
                self._body = self._loop.buffers.acquire_buffer(size)
                self._body[: end - start] = buffer[start:end]
                self._body_offset = end - start
                self._body_size = size
            else:
                self.on_message(buffer[start:offset])

    def _expire_handshake(self) -> None:
        if not self.is_open:
            self.abort(TimeoutError(f"no handshake within {HANDSHAKE_TIMEOUT_SECONDS} s"))
