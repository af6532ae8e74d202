"""Group commit: turns commits into log frames and tracks which are durable."""

import os
import threading
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import ExitStack, suppress
from typing import Final

from lighttime.store.errors import CorruptStoreError
from lighttime.store.file_io import sync_payload_file
from lighttime.store.history import History
from lighttime.store.interface import NO_FRAME, FrameId
from lighttime.store.ledger_archive import compress_large_rows
from lighttime.store.log_format import Frame, Incarnation, Member, Piece
from lighttime.store.quorum import can_send_early, change_mirrors, find_mirrored_sequence
from lighttime.store.replica import VERIFY_INTERVAL_SECONDS, Replica
from lighttime.store.watermark import Watermark

# Beyond this many frames that no mirror has acknowledged, commits join the next frame.
_MAX_FRAMES_IN_FLIGHT: Final = 4
# Up to this size of the payload file, a frame goes to the mirror before the payload sync. A node
# that is killed in between must be restored from the mirror, which is slow for a larger store.
_MAX_EARLY_SEND_SIZE: Final = 256 << 20


class CommitGroup:
    """The commits that will share the next frame."""

    def __init__(self) -> None:
        self.ticket = 0
        self.is_snapshot = False
        self.records: list[bytes] = []
        self.ledger_rows: list[bytes] = []
        self.piece_changes: list[Piece] = []
        self.incarnations: list[Incarnation] = []  # in the first group, which is never merged
        self.members: list[Member] = []
        self.payload_size = 0
        self.is_payload_dirty = False
        self.barrier: Future[None] | None = None  # the payload writes of another thread

    def merge_group(self, later: "CommitGroup") -> None:
        if later.is_snapshot:
            self.is_snapshot = True
            self.records.clear()
        self.ticket = later.ticket
        self.records += later.records
        self.ledger_rows += later.ledger_rows
        self.piece_changes += later.piece_changes
        self.payload_size = later.payload_size
        self.is_payload_dirty |= later.is_payload_dirty
        self.barrier = later.barrier or self.barrier


class LogWriter:
    """Writes on the caller's thread until a commit does not wait, and on its own thereafter.

    With `preserve_commits`, it verifies the replica's files after each frame and while it is idle.
    If they have changed, it calls that function with the last confirmed sequence number, and fails.
    If they have not, it calls `repair_identity`.
    """

    def __init__(
        self,
        replica: Replica,
        term: int,
        watermarks: list[Watermark],
        preserve_commits: Callable[[Replica, int], None] | None = None,
        repair_identity: Callable[[], None] | None = None,
    ) -> None:
        self.replica = replica
        self.replica_lock = threading.Lock()
        self.issued_ticket = 0
        self.durable_ticket = 0
        self.full_mirror_disk = ""  # its description, while no mirror with space can commit
        self._notification_fd = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        self.term = term
        # Until the run's clock starts, nothing relies on a frame, and a later epoch may drop it.
        self.is_confirming = False
        self.durable_sequence = 0
        self._first_servable_sequence = 0  # of the first frame that records a confirmed one
        self.watermarks = watermarks
        self._preserve_commits = preserve_commits
        self._repair_identity = repair_identity
        self._has_changed_files = False  # guarded by `replica_lock`
        self._send_frame: Callable[[Frame], None] | None = None
        self._record_sync: Callable[[History], None] | None = None
        self._record_confirmation: Callable[[int], None] | None = None
        self._send_history: Callable[[History], None] | None = None
        self._awaits_acknowledgements = False
        self._thread: threading.Thread | None = None
        self._is_asynchronous = False  # `_thread` writes all further groups
        self._lock = threading.Lock()  # guards all attributes below; taken after `replica_lock`
        self._condition = threading.Condition(self._lock)
        self._pending: CommitGroup | None = None
        self._in_flight: deque[tuple[int, int]] = deque()  # (sequence, ticket), locally durable
        self._members: list[Member] = []
        self._next_mirror_hosts: list[str] = []  # set if the next frame changes them
        self._mirrored_sequences: dict[str, int] = {}  # by host
        self._written_ticket = 0
        self._witnessed_sequence = 0
        self._error: Exception | None = None
        self._is_observed = False  # by a caller of `get_notification_descriptor`
        self._is_notified = False
        self._is_closing = False

    def start_thread(self) -> None:
        """Start the idle verification, unless a commit has started it. `close` joins the thread."""
        if self._thread is None:
            self._thread = threading.Thread(target=self._write_groups, daemon=True)
            self._thread.start()

    def attach_mirrors(
        self,
        members: list[Member],
        send_frame: Callable[[Frame], None],
        record_sync: Callable[[History], None],
        record_confirmation: Callable[[int], None] | None,
    ) -> None:
        """Call `send_frame` before each frame is synced locally, and `record_sync` afterwards.

        Both are called with `replica_lock` held, and must not block. A frame that changes the
        members is sent after its sync. From now on a frame is durable only after
        `acknowledge_sequence` for one of the mirrors in `members`. Under the clock,
        `record_confirmation` then gets its sequence number.
        """
        self._members = members
        self._send_frame = send_frame
        self._record_sync = record_sync
        self._record_confirmation = record_confirmation
        self._awaits_acknowledgements = True

    def permit_mirror_changes(self) -> None:
        """Call this before the first commit. The writer's thread then writes all frames."""
        self._is_asynchronous = True

    def change_mirrors(self, hosts: list[str]) -> None:
        """Name `hosts` in the next frame, which only a retained mirror can make durable."""
        with self._lock:
            self._next_mirror_hosts = hosts
            self._condition.notify_all()

    def is_counted(self, host: str) -> bool:
        """Return whether the mirror on `host` can make a frame durable."""
        return self._find_mirrored_sequence({host: 1}) > 0

    def attach_witness(self, send_history: Callable[[History], None]) -> None:
        """Call `send_history` after each frame is synced locally.

        From now on a frame is durable only after `record_witnessed_sequence`.
        """
        self._send_history = send_history
        self._awaits_acknowledgements = True

    def acknowledge_sequence(self, host: str, sequence: int) -> None:
        """Record that the mirror on `host` has synced the frames up to `sequence`."""
        with self._lock:
            self._mirrored_sequences[host] = sequence
            self._advance_durable_ticket()

    def record_witnessed_sequence(self, sequence: int) -> None:
        with self._lock:
            self._witnessed_sequence = sequence
            self._advance_durable_ticket()

    def get_servable_frame(self) -> FrameId:
        sequence = self.durable_sequence
        if not 0 < self._first_servable_sequence <= sequence:
            return NO_FRAME
        return self.replica.get_history().identify_frame(sequence)

    def report_failure(self, error: Exception) -> None:
        """Make the committing thread raise `error`. The caller must not hold `replica_lock`."""
        with self.replica_lock, suppress(CorruptStoreError, OSError):
            self._verify_files()  # a change may have caused `error`, which ends the process
        with self._lock:
            self._error = error
            self._signal_descriptor()
            self._condition.notify_all()

    def submit_group(self, group: CommitGroup, wait: bool) -> int:
        """Return the ticket of `group`; with `wait`, once it is durable."""
        self.raise_failure()
        self.issued_ticket = group.ticket = self.issued_ticket + 1
        if wait and not self._is_asynchronous:
            self._write_group(group)
        else:
            with self._lock:
                self._is_asynchronous = True
                if self._pending is None:
                    self._pending = group
                    self._condition.notify_all()
                else:
                    self._pending.merge_group(group)
            self.start_thread()
        if wait and self.durable_ticket < self.issued_ticket:
            self._wait_until_durable()
        return self.issued_ticket

    def get_notification_descriptor(self) -> int:
        """Until this is called, a commit saves the two system calls of its notification."""
        with self._lock:
            if self._is_asynchronous and not self._is_observed:
                self._signal_descriptor()
            self._is_observed = True
        return self._notification_fd

    def clear_notification(self) -> None:
        """Make the notification descriptor unreadable, and raise any failure of another thread."""
        if self._is_notified:
            self.raise_failure()
            with self._lock:
                self._is_notified = self._error is not None
                if not self._is_notified:
                    os.eventfd_read(self._notification_fd)

    def stop_thread(self) -> None:
        """Wait until all commits are durable, then stop the thread. A later commit starts one."""
        self._wait_until_durable()
        self._join_thread()
        self._thread, self._is_closing = None, False

    def close(self) -> None:
        """Wait until all commits are durable, then stop the thread."""
        try:
            self._wait_until_durable()
        finally:
            self._join_thread()
            with self._lock:
                self._in_flight.clear()  # a later acknowledgement must not write the watermarks
            self._is_notified = False
            os.close(self._notification_fd)

    def _join_thread(self) -> None:
        with self._lock:
            self._is_closing = True
            self._condition.notify_all()
        if self._thread is not None:
            self._thread.join()

    def _wait_until_durable(self) -> None:
        with self._lock:
            while self.durable_ticket < self.issued_ticket:
                self.raise_failure()
                self._condition.wait()

    def raise_failure(self) -> None:
        if self._error is not None:
            raise self._error

    def _write_groups(self) -> None:
        while not self._is_closing and self._error is None:
            if (group := self._take_group()) is not None:
                self._write_group(group)
            elif self.replica_lock.acquire(blocking=False):  # a copy to the mirror may be stalled
                try:
                    with ExitStack() as stack:
                        stack.callback(self.replica_lock.release)
                        self._verify_files()
                except Exception as error:
                    self.report_failure(error)

    def _verify_files(self) -> None:
        """The caller holds `replica_lock`."""
        if self._preserve_commits is None:
            return
        if self._has_changed_files:
            raise CorruptStoreError(f"the files in {self.replica.files_directory} have changed")
        try:
            self.replica.verify_files()
            if self._repair_identity is not None:
                self._repair_identity()
        except CorruptStoreError:
            self._has_changed_files = True
            sequence = self.durable_sequence if self.is_confirming else 0
            if sequence := max(sequence, self.replica.confirmed_sequence):
                self._preserve_commits(self.replica, sequence)
            raise

    def _take_group(self) -> CommitGroup | None:
        """Return None if the writer has ended, or its files are due for verification."""
        timeout = None if self._preserve_commits is None else VERIFY_INTERVAL_SECONDS
        with self._lock:
            while not self._is_closing and self._error is None:
                is_due = self._pending is not None or self._next_mirror_hosts
                if is_due and len(self._in_flight) < _MAX_FRAMES_IN_FLIGHT:
                    return self._take_pending_group()
                if not self._condition.wait(timeout):
                    break
        return None

    def _take_pending_group(self) -> CommitGroup:
        group, self._pending = self._pending, None
        if group is None:
            group = CommitGroup()
            group.ticket, group.payload_size = self._written_ticket, self.replica.payload_size
        if hosts := self._next_mirror_hosts:
            sequence, self._next_mirror_hosts = self.replica.version.sequence + 1, []
            self._members = change_mirrors(self._members, hosts, sequence, self._mirrored_sequences)
            group.members = self._members
        return group

    def _write_group(self, group: CommitGroup) -> None:
        frame = Frame(
            self.replica.version.sequence + 1,
            self.term,
            group.is_snapshot,
            group.records,
            memoryview(b"".join(group.ledger_rows)),
            group.payload_size,
            group.piece_changes,
            incarnations=group.incarnations,
            confirmed_sequence=self.replica.confirmed_sequence,
            members=group.members,
        )
        self._written_ticket = group.ticket
        if self.is_confirming:
            frame.confirmed_sequence = self.durable_sequence
        if frame.confirmed_sequence and not self._first_servable_sequence:
            self._first_servable_sequence = frame.sequence
        try:
            compress_large_rows(frame)
            if group.barrier is not None:
                group.barrier.result()
            self._append_frame(frame, group.is_payload_dirty)
            if self._send_history is not None:
                self._send_history(self.replica.get_history())
            if not self._awaits_acknowledgements:  # a watermark may be synced, so without `_lock`
                self._confirm_frame(frame.sequence)
            with self._lock:
                self._in_flight.append((frame.sequence, group.ticket))
                self._advance_durable_ticket()
        except Exception as error:
            self.report_failure(error)

    def _append_frame(self, frame: Frame, is_payload_dirty: bool) -> None:
        is_early = can_send_early(frame.members)
        send_frame = self._send_frame if is_early else None
        is_small = not frame.is_snapshot and frame.payload_size <= _MAX_EARLY_SEND_SIZE
        with self.replica_lock:
            if is_payload_dirty:
                if send_frame is not None and is_small:
                    send_frame(frame)
                    send_frame = None
                sync_payload_file(self.replica.payload_fd)
            self.replica.append_frame(frame, send_frame)
            self._verify_files()
            if self._send_frame is not None and not is_early:
                self._send_frame(frame)
            if self._record_sync is not None:
                self._record_sync(self.replica.get_history())

    def _find_mirrored_sequence(self, synced_sequences: dict[str, int]) -> int:
        durable_sequence = max(self.durable_sequence, self.replica.confirmed_sequence)
        return find_mirrored_sequence(self._members[1:], synced_sequences, durable_sequence)

    def _is_acknowledged(self, sequence: int) -> bool:
        if self._members and sequence > self._find_mirrored_sequence(self._mirrored_sequences):
            return False
        return self._send_history is None or sequence <= self._witnessed_sequence

    def _advance_durable_ticket(self) -> None:
        while self._in_flight and self._is_acknowledged(self._in_flight[0][0]):
            sequence, ticket = self._in_flight.popleft()
            if self._awaits_acknowledgements:
                self._confirm_frame(sequence)
            self.durable_ticket = ticket
            self._condition.notify_all()
            if self._is_asynchronous and self._is_observed:
                self._signal_descriptor()

    def _confirm_frame(self, sequence: int) -> None:
        self.durable_sequence = sequence
        if self.is_confirming:
            for watermark in self.watermarks:
                watermark.write_frame(self.replica.get_history().identify_frame(sequence))
            if self._record_confirmation is not None:
                self._record_confirmation(sequence)

    def _signal_descriptor(self) -> None:
        if not self._is_notified and not self._is_closing:
            self._is_notified = True
            os.eventfd_write(self._notification_fd, 1)
