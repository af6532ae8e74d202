"""Encoding and recovery of log segments, without I/O. See docs/internals/storage.md.

A frame is written only after the previous one is durable. An invalid frame is therefore a torn
write if no valid frame follows it, and corruption otherwise. Only a lagging mirror syncs several
frames at once; if they are torn, it counts as corrupt and is copied again.
"""

import mmap
import struct
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Annotated, Final, NamedTuple

import msgspec
from xxhash import xxh3_64_digest

from lighttime.store.errors import CorruptStoreError, StoreError

FORMAT_VERSION: Final = 3  # versions 1 and 2 differ only in the encoding of `Frame.records`
SECTOR_SIZE: Final = 512  # a write of one aligned sector is assumed to be atomic
SALT_SIZE: Final = 8
_MAGIC: Final = b"LTSTORE\n"
_SEGMENT_HEADER: Final = struct.Struct("<8sI8sQQ")  # magic, version, `SegmentHeader`
_FRAME_HEADER: Final = struct.Struct("<8sQ8s")  # salt, body size, body checksum

LogData = bytes | mmap.mmap
Offset = Annotated[int, msgspec.Meta(ge=0, le=1 << 60)]
# Position, size and checksum of a range of mirrored payload bytes.
Piece = tuple[Offset, Offset, int]
MAX_ENCODED_PIECE_SIZE: Final = 28


class Incarnation(NamedTuple):
    """One opening of a paced run's store, which wrote the frames from `first_sequence` on."""

    epoch: int
    term: int
    nonce: int
    first_sequence: int


class Member(NamedTuple):
    """The host of one of a node's replicas."""

    host: str
    # Both are 0 for a member since the epoch began.
    first_sequence: int = 0  # of the frame that adds it, which it may not have synced yet
    synced_sequence: int = 0  # its last synced frame at that time; 0 up to release 0.5.0


class Frame(msgspec.Struct, array_like=True, gc=False):
    """One or more commits that become durable together."""

    sequence: int
    term: int  # the incarnation that wrote the frame, as accepted by the mirror
    is_snapshot: bool  # `records` and `pieces` supersede those of earlier frames
    records: list[bytes]
    ledger_rows: memoryview  # not copied by decoding
    payload_size: int = 0  # minimum size of the payload file
    piece_changes: list[Piece] = []
    pieces: list[Piece] = []  # in a snapshot: all pieces before `piece_changes`
    has_compressed_rows: bool = False  # `ledger_rows` is a zstd frame
    # All incarnations so far; set in a snapshot and in the first frame of an incarnation.
    incarnations: list[Incarnation] = []
    confirmed_sequence: int = 0  # the last durable frame at this one's writing, if the clock ran
    # The store, then its mirrors; set like `incarnations`, and in a frame that changes them.
    members: list[Member] = []


class SegmentHeader(NamedTuple):
    salt: bytes  # random; tells this segment's frames from stale data in a recycled file
    first_sequence: int
    archive_size: int  # size of the ledger archive, which has the rows of all earlier frames


@dataclass(frozen=True)
class Segment:
    header: SegmentHeader
    frames: list[Frame]
    size: int  # the offset of the next frame
    last_frame_header: tuple[int, bytes]  # its offset and bytes
    content: memoryview  # the first `size` bytes of the log


class LogPrefix(NamedTuple):
    """The start of a log, which is known to have only valid frames."""

    size: int
    frame: Frame  # stands for all of them in `Segment.frames`


_encode_body: Final = msgspec.msgpack.Encoder().encode
_decode_body: Final = msgspec.msgpack.Decoder(Frame).decode


def encode_frame(frame: Frame, salt: bytes) -> bytes:
    """Return `frame` padded to whole sectors."""
    body = _encode_body(frame)
    padding = bytes(-(_FRAME_HEADER.size + len(body)) % SECTOR_SIZE)
    return b"".join((_FRAME_HEADER.pack(salt, len(body), xxh3_64_digest(body)), body, padding))


def get_frame_header(data: LogData, offset: int) -> bytes:
    """Return the header of the frame at `offset`, which identifies its segment and its body."""
    return data[offset : offset + _FRAME_HEADER.size]


def encode_segment(header: SegmentHeader, frames: Sequence[Frame]) -> bytes:
    fields = _SEGMENT_HEADER.pack(_MAGIC, FORMAT_VERSION, *header)
    sector = (fields + xxh3_64_digest(fields)).ljust(SECTOR_SIZE, b"\0")
    return b"".join([sector, *(encode_frame(frame, header.salt) for frame in frames)])


def parse_segment_header(data: bytes) -> SegmentHeader:
    fields = data[: _SEGMENT_HEADER.size]
    if not data.startswith(_MAGIC) or not data.startswith(xxh3_64_digest(fields), len(fields)):
        raise CorruptStoreError("a log segment header is invalid")
    _, version, salt, first_sequence, archive_size = _SEGMENT_HEADER.unpack(fields)
    if not 1 <= version <= FORMAT_VERSION:
        raise StoreError(f"the store has format version {version}; expected 1 to {FORMAT_VERSION}")
    return SegmentHeader(salt, first_sequence, archive_size)


def parse_segment(data: LogData, prefix: LogPrefix | None = None) -> Segment:
    """Return the frames of a log file, without a torn last frame."""
    header = parse_segment_header(data[:SECTOR_SIZE])
    frames = [] if prefix is None else [prefix.frame]
    size = SECTOR_SIZE if prefix is None else prefix.size
    last_offset = SECTOR_SIZE
    expected_sequence = header.first_sequence if prefix is None else prefix.frame.sequence + 1
    while parsed := _parse_frame(data, size, header.salt):
        frame, end = parsed
        if frame.sequence != expected_sequence:
            break
        frames.append(frame)
        last_offset, size = size, end
        expected_sequence += 1
    for offset in _find_sectors(data, size, header.salt[0]):
        if parsed := _parse_frame(data, offset, header.salt):
            raise CorruptStoreError(
                f"log frame {expected_sequence} at offset {size} is invalid,"
                f" but frame {parsed[0].sequence} follows it"
            )
    last_frame_header = last_offset, get_frame_header(data, last_offset)
    return Segment(header, frames, size, last_frame_header, memoryview(data)[:size])


def find_active_segment(
    first_sectors: Sequence[bytes],
    read_log: Callable[[int], LogData],
    parse_log: Callable[[LogData], Segment] = parse_segment,
) -> tuple[int, Segment]:
    """Return the index and content of the current one of two log files."""
    first_sequences = [parse_segment_header(data).first_sequence for data in first_sectors]
    index = first_sequences.index(max(first_sequences))
    segment = parse_log(read_log(index))
    if segment.frames:
        return index, segment
    # The first write to the newer file was torn.
    segment = parse_log(read_log(1 - index))
    if not segment.frames or segment.frames[-1].sequence + 1 < first_sequences[index]:
        raise CorruptStoreError(f"the snapshot in log frame {first_sequences[index]} is invalid")
    return 1 - index, segment


def apply_records(records: list[bytes], frame: Frame) -> None:
    """Update `records`, which start at the last snapshot, with the next `frame`."""
    if frame.is_snapshot:
        records.clear()
    records += frame.records


def _find_sectors(data: LogData, start: int, first_byte: int) -> Iterator[int]:
    """Yield the offset of each sector from offset `start` on that begins with `first_byte`."""
    first_bytes, index = data[start::SECTOR_SIZE], -1
    while (index := first_bytes.find(first_byte, index + 1)) >= 0:
        yield start + index * SECTOR_SIZE


def _parse_frame(data: LogData, offset: int, salt: bytes) -> tuple[Frame, int] | None:
    """Return the frame at `offset` and the offset of the next, or None if it is invalid."""
    start = offset + _FRAME_HEADER.size
    if start > len(data):
        return None
    frame_salt, size, checksum = _FRAME_HEADER.unpack_from(data, offset)
    if frame_salt != salt:
        return None
    end = start + size
    body = memoryview(data)[start:end]
    if end > len(data) or xxh3_64_digest(body) != checksum:
        return None
    try:
        return _decode_body(body), end + -end % SECTOR_SIZE
    except msgspec.DecodeError as error:
        raise CorruptStoreError(f"the log frame at offset {offset} is malformed: {error}") from None
