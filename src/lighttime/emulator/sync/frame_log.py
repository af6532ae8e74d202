"""An append-only file of message descriptors, from which an unpaced run recomputes nodes."""

import os
import struct
from collections.abc import Iterator
from functools import cache
from importlib.metadata import version
from pathlib import Path
from typing import Final, NamedTuple

import zstandard
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from lighttime.emulator.sync.frame_message import split_descriptors
from lighttime.store.file_io import open_or_create_file, start_writeback, sync_file, write_range
from lighttime.store.interface import Buffer

_CHUNK_HEADER: Final = struct.Struct("<Iqq")  # the size of the data, and the times of `Chunk`
_CHECKSUM_SIZE: Final = 8
_COMPRESSION_LEVEL: Final = 1


class LostFramesError(Exception):
    """A frame log lacks frames that their senders have dropped, so the host must be recomputed."""


class Chunk(NamedTuple):
    end_time: int  # the log is complete before this plan time
    latest_time: int  # of the frames in `data`
    data: bytes


@cache
def get_checksum_seed() -> int:
    """Another release may compute other frames, so its logs count as empty."""
    return xxh3_64_intdigest(version("lighttime").encode())


def decode_chunk(data: Buffer) -> list[memoryview]:
    return split_descriptors(zstandard.decompress(data))


class FrameLog:
    """Opens the longest valid prefix of the file at `path`, which must reach `required_time`."""

    def __init__(self, path: Path, required_time: int) -> None:
        if not path.parent.is_dir():
            raise LostFramesError(f"{path.parent} is missing")
        self._descriptor: int = open_or_create_file(path)
        self._size = os.fstat(self._descriptor).st_size
        self._seed: int = get_checksum_seed()
        self._buffer: list[bytes] = []
        self._latest_time = 0
        self.buffered_size = 0
        self.end_time = 0
        valid_size = 0
        for chunk in self.read_chunks():
            valid_size += _CHUNK_HEADER.size + len(chunk.data) + _CHECKSUM_SIZE
            self.end_time = chunk.end_time
        if self.end_time < required_time:
            raise LostFramesError(
                f"{path} ends at plan time {self.end_time}; expected {required_time} or later"
            )
        if valid_size < self._size:
            os.ftruncate(self._descriptor, valid_size)
            self._size = valid_size

    def read_chunks(self) -> Iterator[Chunk]:
        offset = 0
        while offset + _CHUNK_HEADER.size <= self._size:
            header = os.pread(self._descriptor, _CHUNK_HEADER.size, offset)
            data_size, end_time, latest_time = _CHUNK_HEADER.unpack(header)
            size = min(len(header) + data_size + _CHECKSUM_SIZE, self._size - offset)
            record = os.pread(self._descriptor, size, offset)
            if xxh3_64_digest(record[:-_CHECKSUM_SIZE], self._seed) != record[-_CHECKSUM_SIZE:]:
                return
            yield Chunk(end_time, latest_time, record[len(header) : -_CHECKSUM_SIZE])
            offset += size

    def append_descriptor(self, descriptor: bytes, latest_time: int) -> None:
        self._buffer.append(descriptor)
        self.buffered_size += len(descriptor)
        self._latest_time = max(self._latest_time, latest_time)

    def write_chunk(self, end_time: int) -> None:
        """Write the appended descriptors. They survive a kill, but not yet a power loss."""
        if not self._buffer and end_time <= self.end_time:
            return
        self.end_time = max(self.end_time, end_time)
        data = zstandard.compress(b"".join(self._buffer), _COMPRESSION_LEVEL)
        record = _CHUNK_HEADER.pack(len(data), self.end_time, self._latest_time) + data
        record += xxh3_64_digest(record, self._seed)
        write_range(self._descriptor, self._size, record)
        self._size += len(record)
        self._buffer = []
        self.buffered_size = self._latest_time = 0

    def start_writeback(self) -> None:
        start_writeback(self._descriptor, 0, 0)

    def sync_chunks(self) -> None:
        sync_file(self._descriptor)
