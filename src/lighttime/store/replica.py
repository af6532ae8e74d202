"""One copy of a store on a disk: the node's own, or its mirror."""

import errno
import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, suppress
from itertools import chain, pairwise
from pathlib import Path
from typing import Final, NamedTuple

from lighttime.store import layout, log_format
from lighttime.store.errors import CorruptStoreError
from lighttime.store.file_io import (
    raise_unless_read_error,
    read_prefix,
    read_range,
    sync_file,
    verify_path,
    write_range,
)
from lighttime.store.history import History
from lighttime.store.layout import ARCHIVE_NAME, LOG_NAMES, PAYLOAD_NAME, FileName, FileRange
from lighttime.store.ledger_archive import encode_chunks, read_compressed_chunks
from lighttime.store.log_format import (
    SALT_SIZE,
    Frame,
    Incarnation,
    Member,
    Piece,
    Segment,
    SegmentHeader,
)
from lighttime.store.log_summary import SummaryWriter
from lighttime.store.pieces import (
    MAX_PIECE_SIZE,
    PieceTable,
    UnmirroredPieces,
    find_damaged_pieces,
    ignore_progress,
    match_piece,
    read_pages,
    read_piece,
)
from lighttime.store.reserved_file import RESERVE_SIZE, ReservedFile

VERIFY_INTERVAL_SECONDS: Final = 0.5  # between the calls of `verify_files` on an idle replica
_ARCHIVE_TAIL_SIZE: Final = 64
_MIN_SEGMENT_SIZE: Final = 1 << 20
_MAX_SEGMENT_SIZE: Final = 8 << 20
_UNUSED_LOG: Final = log_format.encode_segment(SegmentHeader(b"unused\r\n", 0, 0), [])


class Version(NamedTuple):
    """Identifies a frame of one replica."""

    term: int
    sequence: int


EMPTY_VERSION: Final = Version(0, 0)


class Replica:
    """Opens the files in `files_directory`, and verifies all but the payloads. Not thread-safe.

    With `needs_reserve`, the logs and the archive keep `RESERVE_SIZE` allocated ahead, in which a
    node commits the releases that free its payloads on a full disk.
    """

    def __init__(
        self,
        files_directory: Path,
        report_progress: Callable[[], None] = ignore_progress,
        needs_reserve: bool = True,
    ) -> None:
        index, segment = layout.read_active_segment(files_directory)
        self.files_directory = files_directory
        self.version = EMPTY_VERSION
        self.incarnations: list[Incarnation] = []
        self.members: list[Member] = []
        self.confirmed_sequence = 0
        self.payload_size = 0
        self.pieces = PieceTable()
        self.unmirrored = UnmirroredPieces()
        self.has_reserve = False
        self._reserve_size = RESERVE_SIZE if needs_reserve else 0
        self._report_progress = report_progress
        self._header = segment.header
        self._log_size = segment.size
        self._snapshot_size = self._size_since_snapshot = 0
        self._opened_records: list[bytes] = []
        for frame in segment.frames:
            self._apply_frame(frame)
            log_format.apply_records(self._opened_records, frame)
        self._size_since_snapshot = segment.size - self._snapshot_size
        # Only the replicas of a paced run have incarnations, and readers of their histories.
        self._summary = SummaryWriter(files_directory, segment) if self.incarnations else None
        self._payload_path = files_directory / PAYLOAD_NAME
        with ExitStack() as resources:
            self._log = _open_reserved_file(files_directory / LOG_NAMES[index], resources)
            self._spare_log = _open_reserved_file(files_directory / LOG_NAMES[1 - index], resources)
            self._archive = _open_reserved_file(files_directory / ARCHIVE_NAME, resources)
            self.payload_fd = os.open(self._payload_path, os.O_RDWR)
            resources.pop_all()
        # Offsets and bytes that older content of the files lacks.
        self._frame_header = self._previous_frame_header = segment.last_frame_header
        self._archive_tail = (0, b"")
        try:
            for chunk in read_compressed_chunks(self._archive.fd, self._header.archive_size):
                self._archive_tail = _get_tail(chunk, self._header.archive_size)
                report_progress()
            sync_file(self._log.fd)  # a killed writer may have left its last frame unsynced
            self.replenish_reserve()
        except BaseException:
            self.close()
            raise

    def get_history(self) -> History:
        return History(self.incarnations, *self.version, self.confirmed_sequence, self.members)

    def take_records(self) -> list[bytes]:
        """Return the records from the last snapshot on. Valid once, before `append_frame`."""
        records, self._opened_records = self._opened_records, []
        return records

    def append_frame(
        self, frame: Frame, before_sync: Callable[[Frame], None] | None = None
    ) -> None:
        """Make `frame` durable. The payload bytes that it refers to must be durable already."""
        self._write_frame(frame)
        if before_sync is not None:
            before_sync(frame)
        sync_file(self._log.fd)
        self._apply_frame(frame)
        if self._summary is not None:
            self._summary.record_history(self.get_history())

    def append_frames(self, frames: list[Frame]) -> None:
        """Like `append_frame`, with one sync per segment."""
        for frame, successor in pairwise(frames):
            if successor.is_snapshot:
                self.append_frame(frame)
            else:
                self._write_frame(frame)
                self._apply_frame(frame)
            self.verify_content()
        self.append_frame(frames[-1])

    def _write_frame(self, frame: Frame) -> None:
        self._opened_records = []
        if frame.is_snapshot:
            frame.pieces = self.pieces.get_pieces()
            frame.incarnations = frame.incarnations or self.incarnations
            frame.members = frame.members or self.members
        if not (frame.is_snapshot and self._start_segment(frame)):
            data = log_format.encode_frame(frame, self._header.salt)
            self._log.write_tail(self._log_size, data)
            self._previous_frame_header = self._frame_header
            self._frame_header = self._log_size, log_format.get_frame_header(data, 0)
            self._log_size += len(data)
            self._size_since_snapshot += len(data)
            if self._summary is not None:
                self._summary.add_frame(data)
        self.replenish_reserve()

    def verify_files(self) -> None:
        """Raise CorruptStoreError if a file was deleted or replaced, or `verify_content` fails."""
        for file in (self._log, self._spare_log, self._archive):
            verify_path(file.fd, file.path)
        verify_path(self.payload_fd, self._payload_path)
        self.verify_content()

    def verify_content(self) -> None:
        """Raise CorruptStoreError if the open log or ledger was overwritten with older content.

        Call this after each `append_frame`, because only the last two frames are compared.
        A range that the disk cannot read is skipped.
        """
        for file, (offset, expected) in (
            (self._log, self._previous_frame_header),
            (self._log, self._frame_header),
            (self._archive, self._archive_tail),
        ):
            try:
                if os.pread(file.fd, len(expected), offset) != expected:
                    raise CorruptStoreError(f"{file.path} was overwritten while it was open")
            except OSError as error:
                raise_unless_read_error(error)

    def replenish_reserve(self) -> None:
        """Try to allocate the space that commits use on a full disk, and set `has_reserve`."""
        self.has_reserve = (
            self._log.reserve_space(self._log_size + self._reserve_size)
            and self._spare_log.reserve_space(self._snapshot_size + self._reserve_size)
            and self._archive.reserve_space(self._header.archive_size + self._reserve_size)
        )

    def needs_snapshot(self, is_mirror_full: bool) -> bool:
        if is_mirror_full or not self.has_reserve:
            # A new segment reuses allocated space.
            return self._size_since_snapshot > RESERVE_SIZE // 4
        # A node with a large ledger is a busy one, and gets longer segments.
        segment_size = min(max(self._header.archive_size, _MIN_SEGMENT_SIZE), _MAX_SEGMENT_SIZE)
        return self._size_since_snapshot > segment_size + 2 * self._snapshot_size

    def read_segment(self) -> Segment:
        segment = log_format.parse_segment(read_prefix(self._log.fd, self._log_size))
        if segment.size != self._log_size:
            raise CorruptStoreError(f"log frame {self.version.sequence} is invalid")
        return segment

    def find_frames_after(self, history: History) -> list[Frame] | None:
        """Return the frames after the last of `history`, or None if the segment lacks that one."""
        if history.sequence < self._header.first_sequence:
            return None
        if not self.get_history().has_frame_of(history, history.sequence):
            return None
        first_frame, *frames = self._read_frames_from(history.sequence)
        return frames if first_frame.term == history.term else None

    def _read_frames_from(self, sequence: int) -> list[Frame]:
        """After a restart, a mirror lacks only the last frame, so the others are not decoded."""
        offset = self._previous_frame_header[0]
        if sequence == self.version.sequence - 1 and offset < self._frame_header[0]:
            header = log_format.encode_segment(self._header._replace(first_sequence=sequence), [])
            tail = read_range(self._log.fd, offset, self._log_size - offset)
            segment = log_format.parse_segment(header + tail)
            if segment.size == len(header) + len(tail):
                return segment.frames
        return self.read_segment().frames[sequence - self._header.first_sequence :]

    def find_damaged_pieces(self) -> list[Piece]:
        return find_damaged_pieces(self.payload_fd, self.pieces.get_pieces(), self._report_progress)

    def export_piece(self, piece: Piece) -> FileRange:
        """Return the unverified bytes of `piece`."""
        data = self.unmirrored.contents.get(piece) or read_piece(self.payload_fd, piece)
        return FileRange(PAYLOAD_NAME, piece[0], memoryview(data))

    def export_files(self, has_payloads: bool = True) -> Iterator[FileRange]:
        """Return a copy of the replica, without the payload bytes that can be recomputed.

        Frames may be appended while it is read. The pieces that they free may then be damaged.
        """
        return chain(
            _generate_blank_files(),
            list(_export_file(LOG_NAMES[0], self._log.fd, self._log_size)),
            _export_file(ARCHIVE_NAME, self._archive.fd, self._header.archive_size),
            # A damaged piece may still have intact bundles.
            map(self.export_piece, self.pieces.get_pieces() if has_payloads else []),
        )

    def close(self) -> None:
        for fd in (self._log.fd, self._spare_log.fd, self._archive.fd, self.payload_fd):
            os.close(fd)
        if self._summary is not None:
            self._summary.close()

    def _start_segment(self, snapshot: Frame) -> bool:
        """Archive the ledger rows and write `snapshot` to the spare log, if there is space."""
        self.verify_content()
        archive_size, archive_tail = self._header.archive_size, self._archive_tail
        for chunk in encode_chunks(self.read_segment()):
            if not self._archive.reserve_space(archive_size + len(chunk)):
                return False
            write_range(self._archive.fd, archive_size, chunk)
            archive_size += len(chunk)
            archive_tail = _get_tail(chunk, archive_size)
        header = SegmentHeader(os.urandom(SALT_SIZE), snapshot.sequence, archive_size)
        data = log_format.encode_segment(header, [snapshot])
        if not self._spare_log.reserve_space(len(data)):
            return False
        sync_file(self._archive.fd)
        self._log, self._spare_log = self._spare_log, self._log
        self._log.write_tail(0, data)
        self._header = header
        self._log_size = len(data)
        if self._summary is not None:
            self._summary.start_segment()
            self._summary.add_frame(data)
        self._archive_tail = archive_tail
        offset = log_format.SECTOR_SIZE
        self._frame_header = offset, log_format.get_frame_header(data, offset)
        self._previous_frame_header = self._frame_header
        return True

    def _apply_frame(self, frame: Frame) -> None:
        if frame.is_snapshot:
            self._snapshot_size = sum(map(len, frame.records))
            self._snapshot_size += log_format.MAX_ENCODED_PIECE_SIZE * len(frame.pieces)
            self._size_since_snapshot = 0
        self.pieces = self.pieces.apply_frame(frame)
        self.version = Version(frame.term, frame.sequence)
        self.incarnations = frame.incarnations or self.incarnations
        self.members = frame.members or self.members
        self.confirmed_sequence = frame.confirmed_sequence
        self.payload_size = frame.payload_size


def open_replica(
    directory: Path,
    report_progress: Callable[[], None] = ignore_progress,
    needs_reserve: bool = True,
) -> Replica | None:
    """Open the replica in a store directory. Return None if the directory is empty."""
    current = layout.find_current_directory(directory)
    return None if current is None else Replica(current, report_progress, needs_reserve)


def create_replica(directory: Path, history: History, needs_reserve: bool = True) -> Replica:
    """Create a replica whose only frame is an empty snapshot, the last frame of `history`."""
    header = SegmentHeader(os.urandom(SALT_SIZE), history.sequence, 0)
    frame = Frame(history.sequence, history.term, True, [], memoryview(b""))
    frame.incarnations, frame.members = history.incarnations, history.members
    log = log_format.encode_segment(header, [frame])
    staging = layout.create_staging_directory(directory)
    layout.stage_ranges(
        staging, [*_generate_blank_files(), FileRange(LOG_NAMES[0], 0, memoryview(log))]
    )
    return Replica(layout.install_files(staging), needs_reserve=needs_reserve)


def install_replica(
    staging: Path, report_progress: Callable[[], None] = ignore_progress, *, can_retry: bool = True
) -> Replica:
    """Verify the copy in `staging`, then make it the current replica.

    The pieces that are damaged in the copy are taken from the replica that it replaces. If one is
    unreadable there, it may be intact: with `can_retry`, raise OSError and keep that replica.
    """
    with closing(Replica(staging, report_progress)) as copy:
        for file_range in read_stored_pieces(staging.parent, copy.find_damaged_pieces()):
            if can_retry and not file_range.data:
                raise OSError(
                    errno.EIO,
                    f"cannot read {staging.parent / layout.CURRENT_NAME / PAYLOAD_NAME} at offset "
                    f"{file_range.offset}, and the other replica's payload there is damaged; "
                    "to continue without the payloads that only this file has, delete it",
                )
            layout.stage_ranges(staging, [file_range])
    return Replica(layout.install_files(staging), report_progress)


def read_stored_pieces(directory: Path, pieces: Iterable[Piece]) -> Iterator[FileRange]:
    """Yield those `pieces` that a store directory has intact, whatever the state of its log.

    An empty range is the offset of an unreadable page in one of the others.
    """
    path = directory / layout.CURRENT_NAME / PAYLOAD_NAME
    with suppress(FileNotFoundError), path.open("rb") as file:
        for piece in pieces:
            data = memoryview(bytearray(piece[1]))
            unreadable_pages = read_pages(file.fileno(), piece[0], data)
            if match_piece(piece, data):
                yield FileRange(PAYLOAD_NAME, piece[0], data)
            else:
                yield from (FileRange(PAYLOAD_NAME, page) for page in unreadable_pages)


def _open_reserved_file(path: Path, resources: ExitStack) -> ReservedFile:
    file = ReservedFile(path)
    resources.callback(os.close, file.fd)
    return file


def _get_tail(chunk: bytes | bytearray, end_offset: int) -> tuple[int, bytes]:
    """Return the offset and the last bytes of a ledger `chunk` that ends at `end_offset`."""
    tail = bytes(chunk[-_ARCHIVE_TAIL_SIZE:])
    return end_offset - len(tail), tail


def _generate_blank_files() -> Iterator[FileRange]:
    yield FileRange(LOG_NAMES[1], 0, memoryview(_UNUSED_LOG))
    yield FileRange(ARCHIVE_NAME)
    yield FileRange(PAYLOAD_NAME)


def _export_file(name: FileName, fd: int, size: int) -> Iterator[FileRange]:
    for offset in range(0, size, MAX_PIECE_SIZE):
        data = read_range(fd, offset, min(MAX_PIECE_SIZE, size - offset))
        yield FileRange(name, offset, memoryview(data))
