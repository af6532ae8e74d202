"""An append-only file of message descriptors, from which an unpaced run recomputes nodes."""

import errno
import logging
import os
import struct
import time
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from importlib.metadata import version
from pathlib import Path
from typing import Final, NamedTuple

import zstandard
from librt.strings import BytesWriter
from xxhash import xxh3_64_intdigest

from lighttime.emulator.sync.frame_message import split_descriptors
from lighttime.emulator.sync.table import SyncTable
from lighttime.store.file_io import open_or_create_file, start_writeback, sync_file, write_range
from lighttime.store.interface import Buffer

_CHUNK_HEADER: Final = struct.Struct("<Iqq")  # the size of the data, and the times of `Chunk`
_CHECKSUM: Final = struct.Struct("<Q")
_COMPRESSION_LEVEL: Final = 1
_SYNC_PERIOD_SECONDS: Final = 8.0
# Raise it when a build computes other frames than an earlier build with the same version number.
_FRAME_REVISION: Final = 4

_logger: Final = logging.getLogger(__name__)


class LostFramesError(Exception):
    """A frame log lacks frames that their senders have dropped, so the host must be recomputed."""


class LogPosition(NamedTuple):
    """Identifies a prefix of a log, because each checksum is the seed of the next."""

    size: int
    checksum: int


class Chunk(NamedTuple):
    end_time: int  # the log is complete before this plan time
    latest_time: int  # of the frames in `data`
    data: bytes
    end: LogPosition


@cache
def get_checksum_seed() -> int:
    """Another release may compute other frames, so its logs count as empty."""
    return xxh3_64_intdigest(version("lighttime").encode(), _FRAME_REVISION)


def decode_chunk(data: Buffer) -> list[memoryview]:
    return split_descriptors(zstandard.decompress(data))


class FrameLog:
    """Opens the longest valid prefix of the file at `path`, which must reach `required_time`.

    A file that was written with another `label` counts as empty.
    """

    def __init__(self, path: Path, required_time: int, label: str = "") -> None:
        if not path.parent.is_dir():
            raise LostFramesError(f"{path.parent} is missing")
        self._path = path
        self._descriptor: int = open_or_create_file(path)
        self._size = os.fstat(self._descriptor).st_size
        self._start = LogPosition(0, xxh3_64_intdigest(label.encode(), get_checksum_seed()))
        self._buffer = BytesWriter()
        self._latest_time = 0
        self.buffered_size = 0
        self.end_time = 0
        self.position = self._start  # of the end
        for chunk in self._read_valid_chunks(self._start):
            self.position = chunk.end
            self.end_time = chunk.end_time
        if self.end_time < required_time:
            raise LostFramesError(
                f"{path} ends at plan time {self.end_time}; expected {required_time} or later"
            )
        if self.position.size < self._size:
            os.ftruncate(self._descriptor, self.position.size)
            self._size = self.position.size

    def has_prefix(self, position: LogPosition) -> bool:
        if not position.size:
            return position == self._start
        data = self._read_range(position.size - _CHECKSUM.size, _CHECKSUM.size)
        return data == _CHECKSUM.pack(position.checksum)

    def read_chunks(self, start: LogPosition | None = None) -> Iterator[Chunk]:
        """Yield all chunks from `start` on. Raise LostFramesError at a damaged or missing one."""
        position = start or self._start
        for chunk in self._read_valid_chunks(position):
            position = chunk.end
            yield chunk
        if position != self.position:
            raise LostFramesError(
                f"{self._path} is damaged at offset {position.size} of {self.position.size}"
            )

    def _read_range(self, offset: int, size: int) -> bytes:
        """Return no bytes for an unreadable range, which therefore counts as damaged."""
        try:
            return os.pread(self._descriptor, size, offset)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            _logger.warning("cannot read %s at offset %d: %s", self._path, offset, error)
            return b""

    def _read_valid_chunks(self, start: LogPosition) -> Iterator[Chunk]:
        offset, checksum = start
        while offset + _CHUNK_HEADER.size <= self._size:
            header = self._read_range(offset, _CHUNK_HEADER.size)
            if len(header) < _CHUNK_HEADER.size:
                return
            data_size, end_time, latest_time = _CHUNK_HEADER.unpack(header)
            size = min(len(header) + data_size + _CHECKSUM.size, self._size - offset)
            record = self._read_range(offset, size)
            checksum = xxh3_64_intdigest(record[: -_CHECKSUM.size], checksum)
            if _CHECKSUM.pack(checksum) != record[-_CHECKSUM.size :]:
                return
            offset += size
            data = record[len(header) : -_CHECKSUM.size]
            yield Chunk(end_time, latest_time, data, LogPosition(offset, checksum))

    def append_descriptor(self, descriptor: bytes, latest_time: int) -> None:
        self._buffer.write(descriptor)
        self.buffered_size += len(descriptor)
        self._latest_time = max(self._latest_time, latest_time)

    def write_chunk(self, end_time: int) -> None:
        """Write the appended descriptors. They survive a kill, but not yet a power loss."""
        if not self.buffered_size and end_time <= self.end_time:
            return
        self.end_time = max(self.end_time, end_time)
        data = zstandard.compress(self._buffer.getvalue(), _COMPRESSION_LEVEL)
        record = _CHUNK_HEADER.pack(len(data), self.end_time, self._latest_time) + data
        checksum = xxh3_64_intdigest(record, self.position.checksum)
        write_range(self._descriptor, self._size, record + _CHECKSUM.pack(checksum))
        self._size += len(record) + _CHECKSUM.size
        self.position = LogPosition(self._size, checksum)
        self._buffer = BytesWriter()
        self.buffered_size = self._latest_time = 0

    def sync_chunks(self) -> None:
        sync_file(self._descriptor)


def open_published_log(path: Path, table: SyncTable, receivers: list[int], label: str) -> FrameLog:
    """Open the log of the frames for `receivers`, and publish its end time in `table`."""
    log = FrameLog(path, int(table.logged_times[receivers].max()), label)
    table.logged_times[receivers] = log.end_time
    table.has_logged_time[receivers] = 1
    return log


def sync_changed_files(directory: Path, synced_times: dict[Path, int]) -> None:
    """Sync the files whose change time is not in `synced_times`, and update it.

    A failed sync ends the process, as in a store.
    """
    change_times: dict[Path, int] = {}
    # With all writes started, one commit of the file system's journal serves all files.
    for path in directory.glob("*"):
        with suppress(FileNotFoundError), path.open("rb", 0) as file:  # checkpoints are renamed
            change_time = os.fstat(file.fileno()).st_ctime_ns
            if synced_times.get(path) != change_time:
                change_times[path] = change_time
                start_writeback(file.fileno(), 0, 0)
    for path in [*change_times, directory]:
        with suppress(FileNotFoundError):
            descriptor = os.open(path, os.O_RDONLY)
            sync_file(descriptor)
            os.close(descriptor)
    synced_times.update(change_times)


def sync_frame_directory(directory: Path) -> None:
    """Sync the changed frame logs and checkpoints periodically, until the process is killed."""
    synced_times: dict[Path, int] = {}
    while True:
        time.sleep(_SYNC_PERIOD_SECONDS)
        sync_changed_files(directory, synced_times)
