"""The mirror's end of log mirroring, with one thread per connected node."""

import contextlib
import fcntl
import logging
import os
import secrets
import socket
import struct
from collections.abc import Callable
from itertools import chain
from pathlib import Path
from typing import Final, NoReturn

import msgspec

from lighttime.emulator.mirror import protocol
from lighttime.emulator.mirror.ownership import Owner, find_blocking_term
from lighttime.emulator.mirror.protocol import receive_message, send_message
from lighttime.emulator.mirror.witness import serve_witness
from lighttime.emulator.mirror.workers import WorkerPool
from lighttime.plan.directory_pin import resolve_pinned_paths
from lighttime.plan.file_system import sync_path
from lighttime.store import file_io, layout
from lighttime.store.errors import CorruptStoreError, DiskFullError, FencedError, StoreError
from lighttime.store.extents import MIN_BACKING_SIZE
from lighttime.store.history import History
from lighttime.store.identity import (
    NO_EPOCH,
    ReplicaIdentity,
    repair_identity,
    verify_identity,
    write_identity,
)
from lighttime.store.layout import FileRange
from lighttime.store.log_format import Frame, Piece
from lighttime.store.pieces import REMOVED
from lighttime.store.quorum import ReplicaState, confirm_synced_frame, is_rolled_back
from lighttime.store.replica import (
    VERIFY_INTERVAL_SECONDS,
    Replica,
    install_replica,
    open_replica,
    read_stored_pieces,
)
from lighttime.store.restore_guard import RestoreGuard
from lighttime.store.unsynced_files import forget_files
from lighttime.store.watermark import Watermark, read_watermark
from lighttime.transport.blocking import BlockingConnection, PeerClosedError
from lighttime.transport.gateway import create_service_listener
from lighttime.transport.tls import get_tls_context

_OWNER_MAGIC: Final = b"LTOWNR1\n"
_OWNER: Final = struct.Struct("<8sQQQQ")  # magic, `Owner`, a random number of the session
_DISK_POLL_SECONDS: Final = 0.2
# A session that waits for space reads nothing, so its node would time out and not learn the cause.
_DISK_FULL_TIMEOUT_SECONDS: Final = protocol.UNACKNOWLEDGED_TIMEOUT_SECONDS / 4
_DISCARD_SIZE: Final = 1 << 20

GuardFactory = Callable[[int], RestoreGuard | None]  # by node

_logger: Final = logging.getLogger(__name__)


def serve_mirrors(
    socket_directory: Path,
    mirror_directory: Path,
    key: bytes,
    epoch: int,
    host: str,
    create_guard: GuardFactory = lambda _: None,
) -> NoReturn:
    """Serve the connections that the gateway forwards, and refuse epochs below `epoch`.

    `host` is this host's name; a node that expects another one here is told to retry.

    Call this in a dedicated single-threaded process. Its children exit when it is killed.
    """

    def serve_session(stream: socket.socket) -> None:
        try:
            _serve_connection(stream, mirror_directory, key, epoch, host, create_guard)
        except Exception as error:
            _log_failure(mirror_directory, error)

    listener = create_service_listener(socket_directory, protocol.MIRROR_SERVICE)
    get_tls_context(key, is_client=False)
    file_io.limit_disk_full_timeout(_DISK_FULL_TIMEOUT_SECONDS)
    file_io.limit_sync_failures_to_threads()
    WorkerPool(listener, serve_session).serve_connections()


def _serve_connection(
    stream: socket.socket,
    directory: Path,
    key: bytes,
    epoch: int,
    host: str,
    create_guard: GuardFactory,
) -> None:
    with contextlib.suppress(PeerClosedError), BlockingConnection(stream, key) as connection:
        connection.set_unacknowledged_timeout(protocol.UNACKNOWLEDGED_TIMEOUT_SECONDS)
        try:
            request = receive_message(connection)
            if isinstance(request, protocol.FetchPieces):
                directory /= str(request.node)
                protocol.send_copy(connection, read_stored_pieces(directory, request.pieces))
                return
            if not isinstance(request, protocol.Open | protocol.OpenWitness):
                raise protocol.create_order_error(request)
            if request.host != host:
                raise ConnectionRefusedError(f"this is host {host}; expected host {request.host}")
            if isinstance(request, protocol.OpenWitness):
                serve_witness(connection, directory, request, epoch)
            directory /= str(request.node)
            session = _Session(connection, directory, epoch, create_guard(request.node))
            with contextlib.closing(session):
                session.serve_requests(request)
        except PeerClosedError:
            raise
        except Exception as error:
            _log_failure(directory, error)
            with contextlib.suppress(OSError):  # `error` may be the loss of the connection
                connection.set_timeout(protocol.UNACKNOWLEDGED_TIMEOUT_SECONDS)
                send_message(connection, _create_error_reply(error))
                # A node that is sending a copy reads the reply only after its last range.
                stream.shutdown(socket.SHUT_WR)
                stream.settimeout(protocol.UNACKNOWLEDGED_TIMEOUT_SECONDS)
                while stream.recv(_DISCARD_SIZE):
                    pass


def _log_failure(directory: Path, error: Exception) -> None:
    is_defect = not isinstance(error, OSError | StoreError)
    _logger.warning("a mirror session in %s failed: %s", directory, error, exc_info=is_defect)


def _create_error_reply(error: Exception) -> protocol.Message:
    reason = resolve_pinned_paths(str(error))
    if isinstance(error, DiskFullError):
        return protocol.Failed(reason, is_disk_full=True)
    # After corruption, the node reconnects and seeds the mirror again.
    if isinstance(error, StoreError) and not isinstance(error, CorruptStoreError):
        return protocol.Refused(reason, isinstance(error, FencedError))
    return protocol.Failed(f"{type(error).__name__}: {reason}")


class _Session:
    """One connection's access to a node's mirror.

    The `owner` file names the latest session. Each request is handled under a lock on that file
    and only while it names this session, which fences the sessions of earlier incarnations.
    """

    def __init__(
        self,
        connection: BlockingConnection,
        directory: Path,
        min_epoch: int,
        guard: RestoreGuard | None,
    ) -> None:
        self._guard = guard
        self._min_version = 0, 0  # from this term and sequence number on, `guard` records it
        self._connection = connection
        self._directory = directory
        self._min_epoch = min_epoch
        file_io.create_entry(directory, file_io.create_directory)
        self._owner_path = directory / "owner"
        self._store_sync_path = directory / layout.STORE_SYNC_NAME
        with contextlib.ExitStack() as resources:
            self._owner_fd = file_io.open_or_create_file(self._owner_path)
            resources.callback(os.close, self._owner_fd)
            self._store_sync = Watermark(self._store_sync_path, is_synced=False)
            resources.pop_all()
        self._owner = b""
        self._identity = ReplicaIdentity("", 0, "", NO_EPOCH)
        self._replica: Replica | None = None
        self._staging: Path | None = None
        self._damaged_pieces: list[Piece] = []  # when `_replica` was opened
        self._payload_mtime = 0  # after this session's last change of the payload file
        self._is_payload_dirty = False
        self._is_disk_full = False

    def serve_requests(self, first_request: protocol.Open) -> None:
        """Handle requests until a later session takes over."""
        open_request: protocol.Message = first_request
        while not self._take_ownership(open_request):
            fcntl.flock(self._owner_fd, fcntl.LOCK_UN)
            open_request = receive_message(self._connection)
        while True:
            fcntl.flock(self._owner_fd, fcntl.LOCK_UN)
            timeout = _DISK_POLL_SECONDS if self._is_disk_full else VERIFY_INTERVAL_SECONDS
            is_idle = not self._connection.wait_until_readable(timeout)
            request = None if is_idle else receive_message(self._connection)
            fcntl.flock(self._owner_fd, fcntl.LOCK_EX)
            try:
                if os.pread(self._owner_fd, _OWNER.size, 0) != self._owner:
                    return
            except OSError as error:
                if request is not None:  # it must not be handled by a fenced session
                    raise
                file_io.raise_unless_read_error(error)
                continue
            if request is not None:
                self._handle_request(request)
            elif self._replica is not None:
                self._verify_files(self._replica)
                if self._is_disk_full:
                    self._replica.replenish_reserve()
                    self._report_disk_status(self._replica)

    def close(self) -> None:
        """Close all files, which releases the lock that a failed request still holds."""
        with contextlib.ExitStack() as resources:
            resources.callback(os.close, self._owner_fd)
            resources.callback(self._store_sync.close)
            resources.callback(self._close_replica)
            if self._guard is not None:
                resources.callback(self._guard.close)
            if self._staging is not None:
                resources.callback(forget_files, self._staging)

    def _close_replica(self) -> None:
        replica, self._replica = self._replica, None
        if replica is not None:
            replica.close()

    def _verify_files(self, replica: Replica) -> None:
        """Raise CorruptStoreError if another process has changed the files, as a restore does.

        The node then opens a new session, which brings the present files up to date.
        """
        file_io.verify_path(self._owner_fd, self._owner_path)
        replica.verify_files()
        self._verify_payload_mtime(replica)
        if self._identity.epoch != NO_EPOCH:
            repair_identity(self._directory, self._identity)

    def _verify_payload_mtime(self, replica: Replica) -> None:
        if os.fstat(replica.payload_fd).st_mtime_ns != self._payload_mtime:
            raise CorruptStoreError(f"another process changed the payloads in {self._directory}")

    def _record_payload_mtime(self, replica: Replica) -> None:
        self._payload_mtime = os.fstat(replica.payload_fd).st_mtime_ns

    def _report_progress(self) -> None:
        with contextlib.suppress(OSError):  # a complete copy is installed even without its node
            send_message(self._connection, protocol.Verifying())

    def _report_disk_status(self, replica: Replica) -> None:
        fd = replica.payload_fd
        is_full = not (replica.has_reserve and file_io.has_payload_space(fd, 0, is_accepted=True))
        if is_full != self._is_disk_full:
            self._is_disk_full = is_full
            full_disk = file_io.describe_disk(fd) if is_full else ""
            send_message(self._connection, protocol.DiskStatus(full_disk))

    def _take_ownership(self, request: protocol.Message) -> bool:
        """Lock the `owner` file, reply to `request`, and return whether its term was accepted.

        A session that is the owner already has verified its replica, and keeps it open.
        """
        if not isinstance(request, protocol.Open):
            raise protocol.create_order_error(request)
        fd = self._owner_fd
        if request.is_optional and not file_io.has_payload_space(fd, 0, is_accepted=True):
            raise DiskFullError(f"{file_io.describe_disk(fd)} is full")
        fcntl.flock(fd, fcntl.LOCK_EX)
        is_open = bool(self._owner) and self._replica is not None
        self._identity = ReplicaIdentity(request.run_id, request.node, request.host, NO_EPOCH)
        self._identity = verify_identity(self._directory, self._identity) or self._identity
        data = bytearray(_OWNER.size)
        file_io.read_padded(self._owner_fd, 0, memoryview(data))
        magic, *fields, _ = _OWNER.unpack(data)
        owner = Owner(*fields) if magic == _OWNER_MAGIC else Owner()
        candidate = Owner(request.epoch, request.term, request.nonce)
        term = find_blocking_term(candidate, owner, History(), self._min_epoch)
        if term is None:
            history = self._get_verified_history() if is_open else self._open_replica()
            term = find_blocking_term(candidate, owner, history, self._min_epoch)
        if term is not None:
            send_message(self._connection, protocol.TermRejected(term))
            return False
        frame = read_watermark(self._store_sync_path)
        history = confirm_synced_frame(history, self._identity.host, frame)
        state = ReplicaState(history, self._identity.epoch, self._identity.host)
        state = self._inspect_state(state, request)
        if not (self._owner and candidate == owner):
            self._owner = _OWNER.pack(_OWNER_MAGIC, *candidate, secrets.randbits(64))
            file_io.write_range(self._owner_fd, 0, self._owner)
            file_io.sync_file(self._owner_fd)
        if magic != _OWNER_MAGIC:
            sync_path(self._directory)
        if not is_open:
            self._damaged_pieces = self._find_damaged_pieces()
        self._identity = msgspec.structs.replace(self._identity, host=request.host)
        send_message(self._connection, protocol.Opened(state, self._damaged_pieces))
        return True

    def _inspect_state(self, state: ReplicaState, request: protocol.Open) -> ReplicaState:
        """Add whether the mirror may be a backup. It is none once it has the store's frames."""
        if self._guard is None:
            return state
        history = state.history
        is_behind = history.sequence < request.synced_sequence or is_rolled_back(
            state, request.confirmed_sequence
        )
        if is_behind and history.get_epoch() == request.epoch:
            self._guard.mark_disk()
        state = self._guard.inspect_replica(state)
        self._min_version = self._guard.read_version() or (request.term, request.sequence)
        return state

    def _find_damaged_pieces(self) -> list[Piece]:
        if self._replica is None:
            return []
        self._record_payload_mtime(self._replica)
        return self._replica.find_damaged_pieces()

    def _get_verified_history(self) -> History:
        assert self._replica is not None
        self._verify_files(self._replica)
        return self._replica.get_history()

    def _open_replica(self) -> History:
        self._close_replica()
        try:
            self._replica = open_replica(self._directory, self._report_progress)
        except CorruptStoreError as error:
            _logger.warning("the mirror in %s is corrupt: %s", self._directory, error)
        return History() if self._replica is None else self._replica.get_history()

    def _record_sync(self, replica: Replica) -> None:
        """Record that `replica` is complete in its epoch, and that the store has all its frames."""
        self._verify_files(replica)
        history = replica.get_history()
        self._store_sync.write_frame(history.identify_frame(history.sequence))
        if history.get_epoch() not in (NO_EPOCH, self._identity.epoch):
            self._identity = msgspec.structs.replace(self._identity, epoch=history.get_epoch())
            write_identity(self._directory, self._identity)
        if self._guard is not None and replica.version >= self._min_version:
            self._guard.record_version(history)
            self._guard.record_acknowledgement(history.sequence)

    def _acknowledge_frames(self, replica: Replica) -> None:
        self._record_sync(replica)
        send_message(self._connection, protocol.Synced(replica.version.sequence))

    def _append_frames(self, replica: Replica, frames: list[Frame], is_synced: bool) -> None:
        if self._is_payload_dirty:
            file_io.sync_file(replica.payload_fd)
            self._is_payload_dirty = False
        replica.append_frames(frames)
        self._report_disk_status(replica)
        if is_synced:
            self._acknowledge_frames(replica)
        for position, size, checksum in chain.from_iterable(f.piece_changes for f in frames):
            is_freed = checksum == REMOVED and size >= MIN_BACKING_SIZE
            # A later one of `frames` may have reused the extent.
            if is_freed and not replica.pieces.find_overlapping(position, size):
                self._verify_payload_mtime(replica)
                file_io.punch_hole(replica.payload_fd, position, size)
                self._record_payload_mtime(replica)

    def _handle_request(self, request: protocol.Message) -> None:
        replica, staging = self._replica, self._staging
        match request:
            case protocol.Append(frames, is_synced) if replica and all(
                frame.sequence == sequence
                for sequence, frame in enumerate(frames, replica.version.sequence + 1)
            ):
                self._append_frames(replica, frames, is_synced)
            case protocol.Open():
                self._take_ownership(request)
            case protocol.StoreSynced() if replica:
                self._acknowledge_frames(replica)
            case FileRange() if staging:
                layout.stage_ranges(staging, [request])
            case FileRange(layout.PAYLOAD_NAME, offset, data) if replica:
                self._verify_payload_mtime(replica)
                file_io.write_range(replica.payload_fd, offset, data)
                self._record_payload_mtime(replica)
                self._is_payload_dirty = True
            case protocol.BeginCopy():
                self._staging = layout.create_staging_directory(self._directory)
            case protocol.EndCopy() if staging:
                self._close_replica()
                self._replica = install_replica(staging, self._report_progress)
                self._record_payload_mtime(self._replica)
                self._staging = None
                self._acknowledge_frames(self._replica)
            case protocol.Fetch(has_payloads) if replica:
                protocol.send_copy(self._connection, replica.export_files(has_payloads))
            case _:
                raise protocol.create_order_error(request)
