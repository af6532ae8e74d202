"""Expands a burst into RFC 5326 segments, whose sizes equal those that `layout` computes."""

import struct
from bisect import bisect_left
from collections.abc import Iterator
from typing import Final

from lighttime.plan.constants import MILLISECOND
from lighttime.protocol.bp.block_offsets import list_bundle_starts
from lighttime.protocol.ltp.layout import Burst, DataTransmission
from lighttime.protocol.ltp.messages import (
    CANCEL_BY_RECEIVER,
    CANCEL_BY_RECEIVER_ACK,
    CANCEL_BY_SENDER_ACK,
    CHECKPOINT,
    CHECKPOINT_END_OF_BLOCK,
    GREEN_DATA,
    GREEN_END_OF_BLOCK,
    RED_DATA,
    REPORT,
    Segment,
)
from lighttime.protocol.range_vectors import create_range

CLIENT_SERVICE_BP: Final = 1
# Header extension tags, from the range for private use.
EXTENSION_RESERVATION: Final = 0xC0
EXTENSION_CHECKPOINT: Final = 0xC1
EXTENSION_REPORT: Final = 0xC2

_SENT_BY_RECEIVER: Final = (REPORT, CANCEL_BY_SENDER_ACK, CANCEL_BY_RECEIVER)


def encode_sdnvs(*values: int) -> bytes:
    encoded = bytearray()
    for value in values:
        for shift in range((value.bit_length() - 1) // 7 * 7, 0, -7):
            encoded.append(0x80 | value >> shift & 0x7F)
        encoded.append(value & 0x7F)
    return bytes(encoded)


def _encode_header(segment_type: int, session_id: bytes, tag: int = 0, value: bytes = b"") -> bytes:
    """Return a header with at most one extension, because Wireshark 4.0 misparses a second."""
    extension = bytes([1 << 4, tag, len(value)]) + value if value else b"\0"
    return bytes([segment_type]) + session_id + extension


def _encode_data(
    segment: Segment, session_id: bytes, reservation: bytes, offset: int, data: bytes
) -> bytes:
    fields = encode_sdnvs(CLIENT_SERVICE_BP, offset, len(data))
    tag, value = EXTENSION_RESERVATION, reservation
    if CHECKPOINT <= segment.type <= CHECKPOINT_END_OF_BLOCK:
        fields += encode_sdnvs(segment.serial, segment.reply_serial)
        tag = EXTENSION_CHECKPOINT
        reorder_time = segment.reorder_time // MILLISECOND
        value += struct.pack(">qqI", segment.departure, segment.excess_delay, reorder_time)
        if segment.block is not None and segment.block.expedited_distance:
            value += encode_sdnvs(segment.block.expedited_distance)
    return _encode_header(segment.type, session_id, tag, value) + fields + data


def _encode_report(report: Segment, session_id: bytes) -> bytes:
    timing = struct.pack(">qqq", report.departure, report.excess_delay, report.echo)
    claims = report.claims
    fields = [report.serial, report.reply_serial, report.upper, report.lower, len(claims) // 2]
    for index in range(0, len(claims), 2):
        fields += [claims[index] - report.lower, claims[index + 1] - claims[index]]
    return _encode_header(REPORT, session_id, EXTENSION_REPORT, timing) + encode_sdnvs(*fields)


def _encode_control(segment: Segment, session_id: bytes) -> bytes:
    if segment.type == REPORT:
        return _encode_report(segment, session_id)
    if segment.type in (CANCEL_BY_SENDER_ACK, CANCEL_BY_RECEIVER_ACK):
        return _encode_header(segment.type, session_id)
    # A cancellation's reason is below 128, so its byte equals its SDNV.
    return _encode_header(segment.type, session_id) + encode_sdnvs(segment.serial)


def encode_burst(burst: Burst, engine: int, peer_engine: int, block_data: bytes) -> Iterator[bytes]:
    """Yield the segments that `engine` radiates. A control segment ignores `block_data`."""
    transmission = burst.transmission
    tail = transmission.tail
    originator = peer_engine if tail.type in _SENT_BY_RECEIVER else engine
    session_id = encode_sdnvs(originator, transmission.session)
    if not isinstance(transmission, DataTransmission):
        yield _encode_control(tail, session_id)
        return
    data_format = transmission.data_format
    bundle_starts = list_bundle_starts(tail.block) if tail.block is not None else []
    plain = Segment(GREEN_DATA if tail.type == GREEN_END_OF_BLOCK else RED_DATA)
    for index in range(burst.first, burst.end):
        start, end = transmission.find_data_ranges(create_range(index, index + 1))
        is_tail = index == transmission.count - 1
        charge = data_format.charge if is_tail else transmission.plain_charge
        reservation = bytes([data_format.priority]) + encode_sdnvs(charge)
        if data_format.has_pointer:
            bundle_start = bundle_starts[bisect_left(bundle_starts, start)]
            reservation += struct.pack(">H", min(bundle_start, end) - start)
        segment = tail if is_tail else plain
        yield _encode_data(segment, session_id, reservation, start, block_data[start:end])
