"""Encodes frames as fixed-width little-endian fields, in the order of their constructors.

A sequence starts with its length, and an optional part with a byte that is 1 if it is present.
"""

from typing import Final

from librt import vecs
from librt.strings import BytesWriter, read_i32_le, read_i64_le, write_i32_le, write_i64_le
from librt.vecs import vec
from mypy_extensions import i32, i64, mypyc_attr

from lighttime.emulator.frame import Frame, PayloadPieces
from lighttime.protocol.bp.block import Block, Entry, SignalBundle
from lighttime.protocol.ltp.messages import REPORT, Batch, Segment
from lighttime.protocol.range_vectors import NO_RANGES

# Raise it when the encoding changes. A node then discards the frames in its `FrameHistory`.
FRAME_FORMAT: Final = 1


def write_frame(writer: BytesWriter, frame: Frame) -> None:
    write_i64_le(writer, frame.time)
    write_i32_le(writer, frame.link)
    write_i64_le(writer, frame.burst_start)
    write_i64_le(writer, frame.first_start)
    write_i64_le(writer, frame.end)
    write_i64_le(writer, frame.arrival)
    write_i64_le(writer, frame.size)
    batch = frame.batch
    write_i64_le(writer, batch.session)
    writer.append(batch.priority)
    write_i64_le(writer, batch.charge)
    _write_vector(writer, batch.ranges)
    writer.append(batch.tail is not None)
    if batch.tail is not None:
        _write_segment(writer, batch.tail)
    writer.append(frame.pieces is not None)
    if frame.pieces is not None:
        _write_pieces(writer, frame.pieces)
    write_i64_le(writer, frame.sender_lag)


def write_payload(writer: BytesWriter, data: memoryview | None) -> None:
    writer.append(data is not None)
    if data is not None:
        _write_bytes(writer, data.tobytes())


def _write_segment(writer: BytesWriter, segment: Segment) -> None:
    writer.append(segment.type)
    write_i64_le(writer, segment.serial)
    if segment.type > REPORT:  # acknowledgements and cancellations have no other field
        return
    write_i64_le(writer, segment.reply_serial)
    writer.append(segment.block is not None)
    if segment.block is not None:
        _write_block(writer, segment.block)
    write_i64_le(writer, segment.lower)
    write_i64_le(writer, segment.upper)
    writer.append(len(segment.claims) > 0)
    if len(segment.claims):
        _write_vector(writer, segment.claims)
    write_i64_le(writer, segment.departure)
    write_i64_le(writer, segment.excess_delay)
    write_i64_le(writer, segment.echo)
    write_i64_le(writer, segment.reorder_time)


def _write_block(writer: BytesWriter, block: Block) -> None:
    write_i64_le(writer, block.length)
    write_i64_le(writer, block.red_length)
    write_i64_le(writer, block.custody_id)
    write_i32_le(writer, len(block.entries))
    for entry in block.entries:
        _write_bytes(writer, entry.packed_header)
        write_i64_le(writer, entry.first)
        write_i64_le(writer, entry.count)
        write_i64_le(writer, entry.depth)
        write_i64_le(writer, entry.encoded_size)
        writer.append(len(entry.gaps) > 0)
        if entry.gaps:
            _write_ranges(writer, list(entry.gaps))
    writer.append(block.signal is not None)
    if block.signal is not None:
        _write_signal(writer, block.signal)
    write_i64_le(writer, block.expedited_distance)


def _write_signal(writer: BytesWriter, signal: SignalBundle) -> None:
    write_i32_le(writer, signal.source)
    write_i32_le(writer, signal.destination)
    write_i64_le(writer, signal.created)
    write_i64_le(writer, signal.sequence)
    write_i32_le(writer, signal.hop_count)
    _write_ranges(writer, signal.accepted)
    _write_ranges(writer, signal.refused)
    write_i64_le(writer, signal.scope_start)
    write_i64_le(writer, signal.query_start)
    _write_bytes(writer, signal.status)


def _write_pieces(writer: BytesWriter, pieces: PayloadPieces) -> None:
    write_i64_le(writer, pieces.total_size)
    _write_ranges(writer, pieces.ranges)
    writer.append(pieces.is_mirrored)
    writer.append(pieces.is_damaged)
    writer.append(pieces.stream is not None)
    if pieces.stream is not None:
        write_i64_le(writer, pieces.stream[0])
        write_i64_le(writer, pieces.stream[1])


def _write_ranges(writer: BytesWriter, bounds: list[int]) -> None:
    write_i32_le(writer, len(bounds))
    for bound in bounds:
        write_i64_le(writer, bound)


def _write_vector(writer: BytesWriter, bounds: vec[i64]) -> None:
    write_i32_le(writer, i32(len(bounds)))
    for bound in bounds:
        write_i64_le(writer, bound)


def _write_bytes(writer: BytesWriter, data: bytes) -> None:
    write_i32_le(writer, len(data))
    writer.write(data)


@mypyc_attr(acyclic=True, free_list_len=1)
class FrameReader:
    """Decodes the frames in `data` from `offset` on. Truncated data raises IndexError."""

    def __init__(self, data: bytes, offset: int) -> None:
        self._data = data
        self._offset: i64 = offset

    def read_frame(self) -> Frame:
        return Frame(
            self._read_i64(),
            self._read_i32(),
            self._read_i64(),
            self._read_i64(),
            self._read_i64(),
            self._read_i64(),
            self._read_i64(),
            Batch(
                self._read_i64(),
                self._read_byte(),
                self._read_i64(),
                self._read_vector(),
                self._read_segment() if self._read_byte() else None,
            ),
            self._read_pieces() if self._read_byte() else None,
            self._read_i64(),
        )

    def read_payload(self) -> memoryview | None:
        return memoryview(self._read_bytes()) if self._read_byte() else None

    def is_at_end(self) -> bool:
        return self._offset == len(self._data)

    def _read_segment(self) -> Segment:
        segment = Segment(self._read_byte(), self._read_i64())
        if segment.type <= REPORT:
            segment.reply_serial = self._read_i64()
            segment.block = self._read_block() if self._read_byte() else None
            segment.lower = self._read_i64()
            segment.upper = self._read_i64()
            if self._read_byte():
                segment.claims = self._read_vector()
            segment.departure = self._read_i64()
            segment.excess_delay = self._read_i64()
            segment.echo = self._read_i64()
            segment.reorder_time = self._read_i64()
        return segment

    def _read_block(self) -> Block:
        return Block(
            self._read_i64(),
            self._read_i64(),
            self._read_i64(),
            [self._read_entry() for _ in range(self._read_i32())],
            self._read_signal() if self._read_byte() else None,
            self._read_i64(),
        )

    def _read_entry(self) -> Entry:
        return Entry(
            self._read_bytes(),
            self._read_i64(),
            self._read_i64(),
            self._read_i64(),
            self._read_i64(),
            tuple(self._read_ranges()) if self._read_byte() else (),
        )

    def _read_signal(self) -> SignalBundle:
        return SignalBundle(
            self._read_i32(),
            self._read_i32(),
            self._read_i64(),
            self._read_i64(),
            self._read_i32(),
            self._read_ranges(),
            self._read_ranges(),
            self._read_i64(),
            self._read_i64(),
            self._read_bytes(),
        )

    def _read_pieces(self) -> PayloadPieces:
        return PayloadPieces(
            self._read_i64(),
            self._read_ranges(),
            self._read_byte() > 0,
            self._read_byte() > 0,
            (self._read_i64(), self._read_i64()) if self._read_byte() else None,
        )

    def _read_ranges(self) -> list[int]:
        return [self._read_i64() for _ in range(self._read_i32())]

    def _read_vector(self) -> vec[i64]:
        count = self._read_i32()
        if not count:
            return NO_RANGES
        bounds = vec[i64](capacity=min(count, len(self._data)))
        for _ in range(count):
            bounds = vecs.append(bounds, self._read_i64())
        return bounds

    def _read_bytes(self) -> bytes:
        size = self._read_i32()
        start: int = self._offset
        self._offset += size
        return self._data[start : start + size]

    def _read_byte(self) -> int:
        self._offset += 1
        return self._data[self._offset - 1]

    def _read_i32(self) -> int:
        self._offset += 4
        return read_i32_le(self._data, self._offset - 4)

    def _read_i64(self) -> int:
        self._offset += 8
        return read_i64_le(self._data, self._offset - 8)
