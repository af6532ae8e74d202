"""The ledger rows of retired log segments, as checksummed zstd chunks."""

import struct
from collections.abc import Iterable, Iterator
from itertools import starmap
from pathlib import Path
from typing import Final

import zstandard
from xxhash import xxh3_64_digest

from lighttime.store.errors import CorruptStoreError
from lighttime.store.file_io import read_range
from lighttime.store.layout import ARCHIVE_NAME, CURRENT_NAME, read_active_segment
from lighttime.store.log_format import Frame, Segment

_CHUNK_HEADER: Final = struct.Struct("<Q8s")  # size and checksum of the compressed rows
_COMPRESSION_LEVEL: Final = 1
MIN_COMPRESSED_SIZE: Final = 16 << 10
# malloc keeps the peak memory of each node's writer thread, so a chunk joins only this many bytes.
MAX_JOINED_SIZE: Final = 64 << 10


def compress_large_rows(frame: Frame) -> None:
    """Compress the ledger rows of `frame` if they are many."""
    if len(frame.ledger_rows) >= MIN_COMPRESSED_SIZE:
        frame.ledger_rows = memoryview(zstandard.compress(frame.ledger_rows, _COMPRESSION_LEVEL))
        frame.has_compressed_rows = True


def encode_chunk(rows: bytes | bytearray, is_compressed: bool = False) -> bytes:
    data = rows if is_compressed else zstandard.compress(rows, _COMPRESSION_LEVEL)
    return _CHUNK_HEADER.pack(len(data), xxh3_64_digest(data)) + data


def encode_chunks(segment: Segment) -> Iterator[bytes]:
    return starmap(encode_chunk, _group_rows(segment))


def read_compressed_chunks(fd: int, archive_size: int, offset: int = 0) -> Iterator[bytearray]:
    """Yield the verified zstd data of each chunk from `offset` up to `archive_size`."""
    while offset < archive_size:
        size, checksum = _CHUNK_HEADER.unpack(read_range(fd, offset, _CHUNK_HEADER.size))
        start = offset + _CHUNK_HEADER.size
        if (
            start + size > archive_size
            or xxh3_64_digest(data := read_range(fd, start, size)) != checksum
        ):
            raise CorruptStoreError(f"the ledger chunk at offset {offset} fails its checksum")
        yield data
        offset = start + size


def measure_chunk(data: bytearray) -> tuple[int, int]:
    """Return the archived size and the decompressed size of the chunk with zstd `data`."""
    return _CHUNK_HEADER.size + len(data), zstandard.frame_content_size(data)


def decompress_chunks(chunks: Iterable[bytearray]) -> Iterator[bytes]:
    return map(zstandard.decompress, chunks)


def read_segment_rows(segment: Segment) -> Iterator[bytes]:
    """Yield the ledger rows of `segment`, in non-empty chunks of whole commits."""
    for part, is_compressed in _group_rows(segment):
        yield zstandard.decompress(part) if is_compressed else part


def read_ledger_chunks(directory: Path, offset: int = 0) -> Iterator[bytes]:
    """Yield an idle store's ledger rows from archive `offset` on, in chunks of whole commits."""
    try:
        _, segment = read_active_segment(directory / CURRENT_NAME)
        if offset > segment.header.archive_size:
            raise CorruptStoreError(f"its archive ends before offset {offset}")
        with (directory / CURRENT_NAME / ARCHIVE_NAME).open("rb") as archive:
            chunks = read_compressed_chunks(archive.fileno(), segment.header.archive_size, offset)
            yield from filter(None, decompress_chunks(chunks))
    except CorruptStoreError as error:
        raise CorruptStoreError(f"cannot read the ledger in {directory}: {error}") from None
    yield from read_segment_rows(segment)


def _group_rows(segment: Segment) -> Iterator[tuple[bytes, bool]]:
    """Yield the rows of `segment` in non-empty parts, and whether each is compressed."""
    rows = bytearray()
    for frame in segment.frames:
        is_full = len(rows) + len(frame.ledger_rows) > MAX_JOINED_SIZE
        if rows and (is_full or frame.has_compressed_rows):
            yield bytes(rows), False
            rows.clear()
        if frame.has_compressed_rows:
            yield bytes(frame.ledger_rows), True
        else:
            rows += frame.ledger_rows
    if rows:
        yield bytes(rows), False
