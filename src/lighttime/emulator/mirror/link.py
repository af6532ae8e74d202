"""Keeps one mirror of an open store up to date, on a thread that never delays the store."""

import contextlib
import logging
import os
import select
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Final, NamedTuple

from msgspec.structs import replace

from lighttime.emulator.mirror import protocol
from lighttime.emulator.mirror.protocol import receive_message, send_message
from lighttime.emulator.mirror.requests import (
    SessionProgress,
    fetch_missing_pieces,
    open_mirror,
    track_copy,
)
from lighttime.emulator.mirror.sessions import (
    MirrorAddress,
    ServerError,
    SessionClient,
    check_reply,
)
from lighttime.store import file_io
from lighttime.store.errors import CorruptStoreError, DiskFullError, StoreError
from lighttime.store.history import History, check_replacement
from lighttime.store.layout import PAYLOAD_NAME, FileRange
from lighttime.store.log_format import MAX_ENCODED_PIECE_SIZE, Frame, Piece
from lighttime.store.log_writer import LogWriter
from lighttime.store.pieces import REMOVED, match_piece, read_pages
from lighttime.store.quorum import check_rejected_term
from lighttime.store.recovery import record_term
from lighttime.transport.blocking import BlockingConnection

# A mirror that lags by more frame bytes than this catches up from the log, or gets a full copy.
MAX_BACKLOG_SIZE: Final = 32 << 20
_MIN_DROPPED_FRAME_COUNT: Final = 8  # more than are ever in flight
_FRAME_OVERHEAD_SIZE: Final = 512
_MAX_UNANSWERED_COUNT: Final = 4  # beyond this many requests, durable frames share the next one
_MAX_BATCH_LENGTH: Final = 1024
_RECONCILE_INTERVAL_SECONDS: Final = 2.0

_logger: Final = logging.getLogger(__name__)


class LinkContext(NamedTuple):
    """What the links of one incarnation share."""

    key: bytes
    open_request: protocol.Open  # each link sets the host and the sequence numbers
    writer: LogWriter
    first_sync: threading.Event  # set once the store has a frame of the requested term
    has_substitute: Callable[["MirrorLink"], bool]  # another mirror can commit
    report_change: Callable[[], None]  # of `error`, `full_disk` or `is_streaming`
    report_progress: Callable[[], None]
    is_stopping: Callable[[], bool]


def _measure_frame(frame: Frame) -> int:
    piece_size = MAX_ENCODED_PIECE_SIZE * (len(frame.pieces) + len(frame.piece_changes))
    return sum(map(len, frame.records)) + len(frame.ledger_rows) + piece_size + _FRAME_OVERHEAD_SIZE


class MirrorLink(SessionClient):
    """A replica lacks `incomplete_pieces`, and the other may only have been unable to read them."""

    def __init__(
        self, address: MirrorAddress, context: LinkContext, incomplete_pieces: Iterable[Piece]
    ) -> None:
        open_request = context.open_request
        description = f"the mirror session of node {open_request.node}"
        super().__init__(description, context.key, open_request.run_id, self._record_error)
        self.address = address
        self.error = ""  # the cause of a lasting outage
        self.full_disk = ""  # its description
        self.is_streaming = False  # it has been connected since it had a copy
        self.synced_sequence = 0
        self.step_count = 0  # rises while the mirror advances
        self._context = context
        self._writer = context.writer
        self._replica = context.writer.replica
        self._incomplete_pieces = set(incomplete_pieces)
        self._progress = SessionProgress(self._record_step)
        self._wake_fd = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self._lock = threading.Lock()  # guards both attributes below
        self._backlog: deque[Frame] | None = None  # the unsent frames, while a session takes them
        self._backlog_size = 0
        self._logged_sequence = 0  # the session began with the frames up to this one
        self._has_caught_up = False  # with them
        self._store_sequence = 0  # the store has synced the frames up to this one
        self._early_sequence = 0  # of a frame that was sent before that, until `StoreSynced`

    def start_thread(self, connection: BlockingConnection | None = None) -> None:
        """The first session uses `connection`, on which the node has compared this mirror."""
        if connection is not None:
            self._retained_connections[self.address.host] = connection
        self._thread = threading.Thread(target=self._run_sessions, daemon=True)
        self._thread.start()

    def enqueue_frame(self, frame: Frame) -> None:
        """The caller holds the writer's `replica_lock`."""
        with self._lock:
            if self._backlog is None:
                return
            self._backlog.append(frame)
            self._backlog_size += _measure_frame(frame)
            is_long = len(self._backlog) >= _MIN_DROPPED_FRAME_COUNT
            if is_long and self._backlog_size > MAX_BACKLOG_SIZE:
                self._backlog = None
            os.eventfd_write(self._wake_fd, 1)

    def record_store_sync(self, sequence: int) -> None:
        """The caller holds the writer's `replica_lock`."""
        with self._lock:
            self._store_sequence = sequence
            if self._backlog is not None:
                os.eventfd_write(self._wake_fd, 1)

    def close(self) -> None:
        super().close()
        os.close(self._wake_fd)

    def _record_step(self) -> None:
        self.step_count += 1
        self._context.report_progress()

    def _record_error(self, reason: str) -> None:
        self.error = reason
        self._context.report_change()

    def _check_disk_full_timeout(self, error: DiskFullError | None) -> None:
        super()._check_disk_full_timeout(None if self._context.has_substitute(self) else error)

    def _run_sessions(self) -> None:
        try:
            # A term that a mirror has accepted must not be chosen again after a crash.
            self._context.first_sync.wait()
            self._retry_session(self.address, self._run_session, self._connect_mirror)
        except Exception as error:
            self._writer.report_failure(error)

    def _run_session(self, connection: BlockingConnection) -> None:
        """Update the mirror until the connection fails."""
        try:
            self._begin_session(connection, self._open_mirror(connection))
            self.is_streaming = True
            self._context.report_change()
            self._stream_frames(connection)
        except OSError as error:
            if self.is_streaming and not self._closing.is_set():
                node = self._context.open_request.node
                _logger.warning("node %d lost its mirror connection: %s", node, error)
            raise
        finally:
            self.is_streaming = False
            with self._lock:
                self._backlog = None
            self._context.report_change()

    def _open_mirror(self, connection: BlockingConnection) -> protocol.Opened:
        self._progress.step_count = 0
        history = self._replica.get_history()
        open_request = replace(
            self._context.open_request,
            host=self.address.host,
            sequence=history.sequence,
            confirmed_sequence=history.confirmed_sequence,
            synced_sequence=self.synced_sequence,
            is_optional=self._context.has_substitute(self),
        )
        opened = open_mirror(connection, open_request, self._progress)
        if isinstance(opened, protocol.TermRejected):
            check_rejected_term(history, self.address.host, open_request.node)
            record_term(self._replica.files_directory.parent, opened.term)
            raise StoreError(
                f"an interrupted recovery has left term {opened.term} on host {self.address.host}, "
                f"so node {open_request.node} restarts with a higher one than {open_request.term}"
            )
        self.full_disk = ""
        return opened

    def _begin_session(self, connection: BlockingConnection, opened: protocol.Opened) -> None:
        """Queue the frames that the mirror lacks if the log has them, or else send a full copy."""
        replica, history = self._replica, opened.replica.history
        # A bad sector may refuse the repair, and a copy goes to new files.
        needs_copy = self._has_server_failed and self._can_replace(opened.damaged_pieces)
        with self._writer.replica_lock:
            store_name = f"the store in {replica.files_directory.parent}"
            mirror_name = f"the mirror on host {self.address.host}"
            check_replacement(history, replica.get_history(), mirror_name, store_name)
            frames = None if needs_copy else self._find_missing_frames(history)
            copy = replica.export_files() if frames is None else None
            pieces = replica.pieces.get_pieces() if frames is None else []
            self._logged_sequence, self._has_caught_up = replica.version.sequence, False
            self._store_sequence, self._early_sequence = self._logged_sequence, 0
            with self._lock:
                self._backlog, self._backlog_size = deque(frames or ()), 0
        if not needs_copy:
            self._incomplete_pieces.update(self._send_pieces(connection, opened.damaged_pieces))
        if copy is not None:
            self._send_copy(connection, copy, pieces)
        elif not frames:
            send_message(connection, protocol.StoreSynced())
            self._wait_for_reply(connection)

    def _find_missing_frames(self, history: History) -> list[Frame] | None:
        own = self._replica.get_history()
        # The first frame of an epoch marks a mirror as complete, so no confirmed frame may follow.
        if history.get_epoch() < own.get_epoch() and history.sequence < own.confirmed_sequence:
            return None
        return self._replica.find_frames_after(history)

    def _can_replace(self, damaged_pieces: list[Piece]) -> bool:
        """Return whether the mirror has `damaged_pieces`, and a copy would repair them all.

        A piece that the mirror cannot read may still be the only intact one.
        """
        return bool(damaged_pieces) and all(
            match_piece(piece, self._replica.export_piece(piece).data)
            for piece in self._select_current(damaged_pieces)
        )

    def _send_copy(
        self, connection: BlockingConnection, copy: Iterable[FileRange], pieces: list[Piece]
    ) -> None:
        unsent = {piece[0]: piece for piece in pieces}

        def verify_ranges() -> Iterator[FileRange]:
            for file_range in copy:
                piece = unsent.get(file_range.offset) if file_range.name == PAYLOAD_NAME else None
                if piece is not None and match_piece(piece, file_range.data):
                    del unsent[file_range.offset]
                yield file_range

        protocol.send_copy(connection, track_copy(verify_ranges(), self._progress.record_step))
        self._wait_for_reply(connection)
        self._incomplete_pieces.update(unsent.values())

    def _wait_for_reply(self, connection: BlockingConnection) -> None:
        while not self._receive_reply(connection):
            pass

    def _send_pieces(self, connection: BlockingConnection, pieces: list[Piece]) -> list[Piece]:
        """Send the intact ones of `pieces`, and return the others."""
        unsent: list[Piece] = []
        for piece in pieces:
            file_range = self._replica.export_piece(piece)
            if match_piece(piece, file_range.data):
                send_message(connection, file_range)
            else:
                unsent.append(piece)
        return unsent

    def _stream_frames(self, connection: BlockingConnection) -> None:
        poller = select.poll()
        poller.register(connection, select.POLLIN)
        poller.register(self._wake_fd, select.POLLIN)
        unanswered_count = 0
        reconcile_time = time.monotonic() + _RECONCILE_INTERVAL_SECONDS
        while True:
            if connection.wait_until_readable(0):
                unanswered_count -= self._receive_reply(connection)
            elif 0 < self._early_sequence <= self._store_sequence:
                self._early_sequence = 0
                send_message(connection, protocol.StoreSynced())
            elif frames := self._take_frames(unanswered_count < _MAX_UNANSWERED_COUNT):
                self._send_frames(connection, frames)
                unanswered_count += 1
            elif not self._incomplete_pieces or time.monotonic() < reconcile_time:
                timeout = max(0.0, reconcile_time - time.monotonic()) * 1000
                if self._wake_fd in dict(poller.poll(timeout if self._incomplete_pieces else None)):
                    os.eventfd_read(self._wake_fd)
            else:
                self._reconcile_pieces(connection)
                reconcile_time = time.monotonic() + _RECONCILE_INTERVAL_SECONDS

    def _take_frames(self, can_send: bool) -> list[Frame]:
        """Return the next frame, and those after it that are durable without this mirror."""
        with self._lock:
            backlog = self._backlog
            if backlog is None:
                raise ConnectionAbortedError(f"it lags by over {MAX_BACKLOG_SIZE >> 20} MiB of log")
            durable_sequence = max(self._writer.durable_sequence, self._replica.confirmed_sequence)
            frames: list[Frame] = []
            can_send = can_send and not self._early_sequence
            while can_send and backlog and len(frames) < _MAX_BATCH_LENGTH:
                if frames and backlog[0].sequence > durable_sequence:
                    break
                frames.append(frame := backlog.popleft())
                if frame.sequence > self._logged_sequence:
                    self._backlog_size -= _measure_frame(frame)
            return frames

    def _send_frames(self, connection: BlockingConnection, frames: list[Frame]) -> None:
        for frame in frames:
            pieces = [piece for piece in frame.piece_changes if piece[2] != REMOVED]
            if unsent := self._send_pieces(connection, pieces):
                # A later frame that is durable may have freed the extent.
                if frame.sequence > max(self._logged_sequence, self._writer.durable_sequence):
                    message = f"a payload of log frame {frame.sequence} fails its checksum"
                    raise CorruptStoreError(message)
                self._incomplete_pieces.update(unsent)
        is_synced = frames[-1].sequence <= self._store_sequence
        self._early_sequence = 0 if is_synced else frames[-1].sequence
        send_message(connection, protocol.Append(frames, is_synced))

    def _receive_reply(self, connection: BlockingConnection) -> bool:
        """Return whether the next message has answered a request."""
        message = receive_message(connection)
        if isinstance(message, protocol.Verifying):
            self._progress.record_step()
        elif isinstance(message, protocol.DiskStatus):
            self.full_disk = message.full_disk
            self._context.report_change()
            if self.full_disk and self._context.has_substitute(self):
                raise ServerError(protocol.Failed(f"{self.full_disk} is full", is_disk_full=True))
        else:
            self._record_sync(check_reply(message, protocol.Synced).sequence)
            return True
        return False

    def _record_sync(self, sequence: int) -> None:
        self._writer.acknowledge_sequence(self.address.host, sequence)
        self.synced_sequence = sequence
        self.step_count += 1
        if sequence < self._logged_sequence:
            self._context.report_progress()  # no later attempt repeats a synced frame
        elif not self._has_caught_up:
            self._has_caught_up = True
            if not self._context.is_stopping():
                self._progress.max_step_count = 0
            self._record_success()

    def _select_current(self, pieces: Iterable[Piece]) -> list[Piece]:
        with self._writer.replica_lock:
            return list(filter(self._is_current, pieces))

    def _is_current(self, piece: Piece) -> bool:
        """While the caller holds `replica_lock`, the extent of such a piece cannot be reused."""
        return piece in self._replica.pieces.find_overlapping(piece[0], piece[1])

    def _reconcile_pieces(self, connection: BlockingConnection) -> None:
        """Copy each incomplete piece from the replica that can now read it to the other one."""
        payload_fd = self._replica.payload_fd
        missing: dict[int, Piece] = {}
        is_unreadable = False

        def store_range(file_range: FileRange) -> None:
            # After a failed write, the node fetches the piece when it needs it.
            with self._writer.replica_lock, contextlib.suppress(OSError):
                if self._is_current(missing[file_range.offset]):
                    file_io.write_range(payload_fd, file_range.offset, file_range.data)
                    file_io.sync_file(payload_fd)

        for piece in self._select_current(self._incomplete_pieces):
            data = memoryview(bytearray(piece[1]))
            is_unreadable |= bool(read_pages(payload_fd, piece[0], data))
            if match_piece(piece, data):
                send_message(connection, FileRange(PAYLOAD_NAME, piece[0], data))
            else:
                missing[piece[0]] = piece
        if missing:
            with self._open_connection(self.address) as other:
                node = self._context.open_request.node
                is_unreadable |= bool(fetch_missing_pieces(other, node, missing, store_range))
        self._incomplete_pieces = set(missing.values()) if is_unreadable else set()
