"""The node's end of log mirroring."""

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import Final, TypeVar

from lighttime.emulator.mirror import protocol
from lighttime.emulator.mirror.protocol import receive_message, send_message
from lighttime.emulator.mirror.sessions import MirrorAddress, SessionClient, check_reply
from lighttime.store import file_io
from lighttime.store.errors import CorruptStoreError, FencedError
from lighttime.store.history import History, check_replacement
from lighttime.store.layout import PAYLOAD_NAME, FileRange
from lighttime.store.log_format import Frame, Piece
from lighttime.store.log_writer import LogWriter
from lighttime.store.pieces import REMOVED, match_piece, read_pages
from lighttime.store.recovery import RecoveryState
from lighttime.store.replica import Replica
from lighttime.transport.blocking import BlockingConnection

_RECONCILE_INTERVAL_SECONDS: Final = 2.0

_logger: Final = logging.getLogger(__name__)
_Reply = TypeVar("_Reply")


class _SessionProgress:
    """Calls `report_progress` only for the steps of an attempt that no earlier attempt reached."""

    def __init__(self, report_progress: Callable[[], None]) -> None:
        self.report_progress = report_progress
        self.step_count = 0  # of the current attempt
        self.max_step_count = 0

    def record_step(self) -> None:
        self.step_count += 1
        if self.step_count > self.max_step_count:
            self.max_step_count = self.step_count
            self.report_progress()


class MirrorClient(SessionClient):
    """The `Replicator` of `node`, whose mirror is at `address`.

    `previous_addresses` held the mirror in earlier epochs; recovery also fences and consults
    them. While a mirror is unreachable, recovery and durability wait. `report_progress` is called
    for each part that is copied in either direction, or that the mirror verifies, but not again in
    a retry. Once `is_stopping` returns True, every new session for the frames is a retry.
    """

    def __init__(
        self,
        address: MirrorAddress,
        key: bytes,
        run_id: str,
        node: int,
        epoch: int,
        previous_addresses: Sequence[MirrorAddress] = (),
        report_error: Callable[[str], None] = lambda _: None,
        report_progress: Callable[[], None] = lambda: None,
        is_stopping: Callable[[], bool] = lambda: False,
        report_comparison: protocol.ComparisonCallback = lambda *_: None,
    ) -> None:
        super().__init__(f"the mirror session of node {node}", key, run_id, report_error)
        self._address = address
        self._previous_addresses = previous_addresses
        self._run_id = run_id
        self._node = node
        self._nonce = 0
        self._epoch = epoch
        self._report_progress = report_progress
        self._is_stopping = is_stopping
        self._report_comparison = report_comparison
        self._is_streaming = False  # guarded by the writer's `replica_lock`
        # A replica lacks these, and the other one may only have been unable to read them.
        self._incomplete_pieces: set[Piece] = set()

    def catch_up(self, state: RecoveryState) -> None:
        def connect_mirror(
            address: MirrorAddress,
        ) -> contextlib.AbstractContextManager[BlockingConnection]:
            state.verify_files()
            return self._connect_mirror(address)

        self._closing.clear()
        self._nonce = state.nonce
        for address in (*self._previous_addresses, self._address):
            progress = _SessionProgress(self._report_progress)
            fetch_if_newer = partial(self._fetch_if_newer, state, address.host, progress)
            self._retry_session(address, fetch_if_newer, connect_mirror)
            self._record_success()

    def start_replication(self, writer: LogWriter) -> None:
        writer.attach_mirror(partial(self._stream_frame, writer.replica))
        self._thread = threading.Thread(target=self._run_replication, args=(writer,), daemon=True)
        self._thread.start()

    def fetch_pieces(
        self, pieces: list[Piece], store_range: Callable[[FileRange], None]
    ) -> set[int]:
        def fetch_missing(connection: BlockingConnection) -> None:
            unreadable_pages.update(self._fetch_missing(connection, missing, store_range))

        missing = {piece[0]: piece for piece in pieces}
        unreadable_pages: set[int] = set()
        # A previous mirror's host must be reachable only until replication has started.
        for address in (self._address, *(() if self._thread else self._previous_addresses)):
            self._retry_session(address, fetch_missing, self._open_connection)
        _logger.warning(
            "%d payload ranges of node %d are damaged, and its mirror restored %d",
            *(len(pieces), self._node, len(pieces) - len(missing)),
        )
        if self._thread is None:
            self._incomplete_pieces = set(missing.values())
        return unreadable_pages

    def _fetch_missing(
        self,
        connection: BlockingConnection,
        missing: dict[int, Piece],
        store_range: Callable[[FileRange], None],
    ) -> set[int]:
        """Remove each fetched piece from `missing`. Return the mirror's unreadable pages."""
        unreadable_pages: set[int] = set()
        send_message(connection, protocol.FetchPieces(self._node, list(missing.values())))
        for file_range in _receive_copy(connection):
            piece = missing.get(file_range.offset)
            if not file_range.data:
                unreadable_pages.add(file_range.offset)
            elif piece is not None and match_piece(piece, file_range.data):
                store_range(file_range)
                del missing[file_range.offset]
        return unreadable_pages

    def _describe_mirror(self, host: str) -> str:
        return f"the mirror of node {self._node} on host {host}"

    def _open_mirror(
        self,
        connection: BlockingConnection,
        host: str,
        term: int,
        confirmed_sequence: int,
        progress: _SessionProgress,
    ) -> protocol.Opened | protocol.TermRejected:
        request = protocol.Open(
            self._run_id, self._node, host, self._epoch, term, self._nonce, confirmed_sequence
        )
        send_message(connection, request)
        while isinstance(reply := receive_message(connection), protocol.Verifying):
            progress.record_step()
        if isinstance(reply, protocol.TermRejected):
            return reply
        return check_reply(reply, protocol.Opened)

    def _fetch_if_newer(
        self,
        state: RecoveryState,
        host: str,
        progress: _SessionProgress,
        connection: BlockingConnection,
    ) -> None:
        progress.step_count = 0
        own = state.selection.history
        while isinstance(
            reply := self._open_mirror(
                connection, host, state.term, own.confirmed_sequence, progress
            ),
            protocol.TermRejected,
        ):
            state.term = reply.term + 1
        self._report_comparison(self._node, own, reply.history.confirmed_sequence)
        name = self._describe_mirror(host)
        if state.selection.is_superseded_by(name, reply.history, reply.identity_epoch):
            send_message(connection, protocol.Fetch())
            ranges = _track_copy(_receive_copy(connection), progress.record_step)
            state.restore_files(ranges, progress.record_step)

    def _run_replication(self, writer: LogWriter) -> None:
        try:
            progress = _SessionProgress(self._report_progress)
            replicate_frames = partial(self._replicate_frames, writer, progress)
            self._retry_session(self._address, replicate_frames, self._connect_mirror)
        except Exception as error:
            writer.report_failure(error)

    def _replicate_frames(
        self, writer: LogWriter, progress: _SessionProgress, connection: BlockingConnection
    ) -> None:
        """Update the mirror, then process its acknowledgements until the connection fails."""
        progress.step_count = 0
        opened = self._open_mirror(
            connection, self._address.host, writer.term, writer.replica.confirmed_sequence, progress
        )
        if isinstance(opened, protocol.TermRejected):
            raise FencedError(f"another incarnation of node {self._node} has taken over its mirror")
        with writer.replica_lock:
            names = (
                self._describe_mirror(self._address.host),
                f"the store in {writer.replica.files_directory.parent}",
            )
            check_replacement(opened.history, writer.replica.get_history(), *names)
            writer.full_mirror_disk = ""
            unsent = self._incomplete_pieces
            if self._has_server_failed and _can_replace(writer.replica, opened.damaged_pieces):
                # A bad sector may refuse the repair, and a copy goes to new files.
                unsent.update(_send_replica(connection, writer, progress))
            else:
                unsent.update(_send_pieces(connection, writer.replica, opened.damaged_pieces))
                _update_mirror(connection, writer, opened.history, unsent, progress)
            if not self._is_stopping():
                progress.max_step_count = 0
            writer.acknowledge_sequence(writer.replica.version.sequence)
            self._is_streaming = True
        try:
            self._record_success()
            reconcile_time = time.monotonic() + _RECONCILE_INTERVAL_SECONDS
            while True:
                while self._incomplete_pieces:
                    if (seconds := reconcile_time - time.monotonic()) <= 0:
                        self._reconcile_pieces(connection, writer)
                        reconcile_time = time.monotonic() + _RECONCILE_INTERVAL_SECONDS
                    elif connection.wait_until_readable(seconds):
                        break
                writer.acknowledge_sequence(_receive_synced_sequence(connection, writer, progress))
        except OSError as error:
            if not self._closing.is_set():
                _logger.warning("node %d lost its mirror connection: %s", self._node, error)
            raise
        finally:
            connection.shutdown()
            with writer.replica_lock:
                self._is_streaming = False

    def _reconcile_pieces(self, connection: BlockingConnection, writer: LogWriter) -> None:
        """Copy each incomplete piece from the replica that can now read it to the other one."""
        replica = writer.replica
        missing: dict[int, Piece] = {}
        is_unreadable = False

        def is_current(piece: Piece) -> bool:
            # While `replica_lock` is held, the extent of such a piece cannot be reused.
            return piece in replica.pieces.find_overlapping(piece[0], piece[1])

        def store_range(file_range: FileRange) -> None:
            # After a failed write, the node fetches the piece when it needs it.
            with writer.replica_lock, contextlib.suppress(OSError):
                if is_current(missing[file_range.offset]):
                    file_io.write_range(replica.payload_fd, file_range.offset, file_range.data)
                    file_io.sync_file(replica.payload_fd)

        with writer.replica_lock:
            for piece in filter(is_current, self._incomplete_pieces):
                data = memoryview(bytearray(piece[1]))
                is_unreadable |= bool(read_pages(replica.payload_fd, piece[0], data))
                if match_piece(piece, data):
                    send_message(connection, FileRange(PAYLOAD_NAME, piece[0], data))
                else:
                    missing[piece[0]] = piece
        if missing:
            with self._open_connection(self._address) as fetch_connection:
                is_unreadable |= bool(self._fetch_missing(fetch_connection, missing, store_range))
        self._incomplete_pieces = set(missing.values()) if is_unreadable else set()

    def _stream_frame(self, replica: Replica, frame: Frame) -> None:
        """Send `frame` if the mirror is up to date; otherwise the next session sends it."""
        connection = self._connection
        if self._is_streaming and connection is not None:
            try:
                _send_frame(connection, replica, frame)
            except OSError:
                self._is_streaming = False
                connection.shutdown()


def _track_copy(
    ranges: Iterable[FileRange], report_progress: Callable[[], None]
) -> Iterator[FileRange]:
    for file_range in ranges:
        report_progress()
        yield file_range


def _update_mirror(
    connection: BlockingConnection,
    writer: LogWriter,
    history: History,
    unsent: set[Piece],
    progress: _SessionProgress,
) -> None:
    """Send the frames after the mirror's `history` if possible, and otherwise a full copy.

    Add the pieces that are damaged in that copy to `unsent`.
    """
    replica = writer.replica
    # The first frame of an epoch marks a mirror as complete, so no confirmed frame may follow it.
    is_outdated = history.get_epoch() < replica.get_history().get_epoch() and (
        history.sequence < replica.confirmed_sequence
    )
    frames = None if is_outdated else replica.find_frames_after(history)
    if frames is not None:
        # The extent of an old frame's piece may have been reused since.
        with contextlib.suppress(CorruptStoreError):
            for frame in frames:
                _send_frame(connection, replica, frame)
                _receive_synced_sequence(connection, writer, progress)
                progress.report_progress()  # no later attempt repeats a synced frame
            return
    unsent.update(_send_replica(connection, writer, progress))


def _can_replace(replica: Replica, damaged_pieces: list[Piece]) -> bool:
    """Return whether a mirror has `damaged_pieces`, and a copy of `replica` would repair them all.

    A piece that the mirror cannot read may still be the only intact one.
    """
    return bool(damaged_pieces) and all(
        match_piece(piece, replica.export_piece(piece).data)
        for piece in set(damaged_pieces).intersection(replica.pieces.get_pieces())
    )


def _send_replica(
    connection: BlockingConnection, writer: LogWriter, progress: _SessionProgress
) -> list[Piece]:
    """Send a full copy, and return the pieces that are damaged in it."""
    unsent = {piece[0]: piece for piece in writer.replica.pieces.get_pieces()}

    def verify_ranges() -> Iterator[FileRange]:
        for file_range in writer.replica.export_files():
            piece = unsent.get(file_range.offset) if file_range.name == PAYLOAD_NAME else None
            if piece is not None and match_piece(piece, file_range.data):
                del unsent[file_range.offset]
            yield file_range

    protocol.send_copy(connection, _track_copy(verify_ranges(), progress.record_step))
    _receive_synced_sequence(connection, writer, progress)
    return list(unsent.values())


def _send_pieces(
    connection: BlockingConnection, replica: Replica, pieces: list[Piece]
) -> list[Piece]:
    """Send the intact ones of `pieces`, and return the others."""
    unsent: list[Piece] = []
    for piece in pieces:
        file_range = replica.export_piece(piece)
        if match_piece(piece, file_range.data):
            send_message(connection, file_range)
        else:
            unsent.append(piece)
    return unsent


def _send_frame(connection: BlockingConnection, replica: Replica, frame: Frame) -> None:
    pieces = [piece for piece in frame.piece_changes if piece[2] != REMOVED]
    if _send_pieces(connection, replica, pieces):
        raise CorruptStoreError(f"a payload of log frame {frame.sequence} fails its checksum")
    send_message(connection, protocol.Append(frame))


def _receive_synced_sequence(
    connection: BlockingConnection, writer: LogWriter, progress: _SessionProgress
) -> int:
    while isinstance(
        message := receive_message(connection), protocol.DiskStatus | protocol.Verifying
    ):
        if isinstance(message, protocol.DiskStatus):
            writer.full_mirror_disk = message.full_disk
        else:
            progress.record_step()
    return check_reply(message, protocol.Synced).sequence


def _receive_copy(connection: BlockingConnection) -> Iterator[FileRange]:
    _receive_reply(connection, protocol.BeginCopy)
    while isinstance(message := receive_message(connection), FileRange):
        yield message
    check_reply(message, protocol.EndCopy)


def _receive_reply(connection: BlockingConnection, expected_type: type[_Reply]) -> _Reply:
    return check_reply(receive_message(connection), expected_type)
