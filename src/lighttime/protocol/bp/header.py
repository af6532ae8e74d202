"""The immutable fields that the bundles of a range share."""

from typing import Any, Final

import msgspec
import numpy as np
from librt.strings import (
    BytesWriter,
    read_i64_le,
    read_u16_le,
    read_u32_le,
    read_u64_le,
    write_i64_le,
    write_u16_le,
    write_u32_le,
    write_u64_le,
)
from mypy_extensions import i64, mypyc_attr

from lighttime.ledger.schema import STREAM_KIND_SHIFT, STREAM_NODE_BITS
from lighttime.protocol.bp.bundle_table import TABLE_TAG, BundleTable
from lighttime.protocol.bp.report_subject import ReportSubject

# A packed header. Its table follows, or a MessagePack array of its subject and metadata, if any.
PACKED_FIELDS: Final = np.dtype(
    [
        ("stream", "<u4"),
        ("source", "<u2"),
        ("source_service", "<u8"),
        ("destination", "<u2"),
        ("destination_service", "<u8"),
        ("report_to", "<u2"),
        ("report_to_service", "<u8"),
        ("priority", "<u2"),
        ("origin", "<i8"),
        ("interval", "<i8"),
        ("lifetime", "<i8"),
        ("total_length", "<i8"),
        ("offset", "<i8"),
        ("length", "<i8"),
        ("green_length", "<i8"),
        ("checksum", "<u4"),
    ]
)
_FIXED_SIZE: Final[int] = PACKED_FIELDS.itemsize
_FIELD_NAMES: Final = (*(PACKED_FIELDS.names or ()), "subject", "metadata")
_encode_optional: Final = msgspec.msgpack.Encoder().encode
_decode_optional: Final = msgspec.msgpack.Decoder(tuple[ReportSubject | None, bytes]).decode


@mypyc_attr(acyclic=True)
class Header:
    """One fragment position of the submissions of a stream.

    The bundle with sequence number `k` was created at `origin + k * interval`. Its payload is
    bytes `offset:offset + length` of the submission, of which the last `green_length` are
    best-effort. Only a new result of `copy_header` may be changed.

    With a `table`, each bundle is a whole submission with its own creation time and size, and
    `length` is only their maximum. Exact values come from the functions of this module.
    The bundles of a header from `fragment_series` are instead the fragments of one submission.
    """

    def __init__(
        self,
        stream: int,
        source: int,
        source_service: int,
        destination: int,
        destination_service: int,
        report_to: int,
        report_to_service: int,
        priority: int,
        origin: int,
        interval: int,
        lifetime: int,
        total_length: int,
        offset: int,
        length: int,
        green_length: int = 0,
        checksum: int = 0,
        subject: ReportSubject | None = None,
        metadata: bytes = b"",
        table: BundleTable | None = None,
    ) -> None:
        self.stream = stream
        self.source = source
        self.source_service = source_service
        self.destination = destination
        self.destination_service = destination_service
        self.report_to = report_to
        self.report_to_service = report_to_service
        self.priority = priority
        self.origin = origin
        self.interval = interval
        self.lifetime = lifetime
        self.total_length = total_length
        self.offset = offset
        self.length = length
        self.green_length = green_length
        self.checksum = checksum  # client bundles: CRC-32C of the payload's red part
        self.subject = subject  # expiry reports only
        self.metadata = metadata  # first fragment of a client bundle: see `metadata.Metadata`
        self.table = table
        self.cached_packing = b""  # the result of `pack_header`, once known


def copy_header(header: Header) -> Header:
    return Header(
        header.stream,
        header.source,
        header.source_service,
        header.destination,
        header.destination_service,
        header.report_to,
        header.report_to_service,
        header.priority,
        header.origin,
        header.interval,
        header.lifetime,
        header.total_length,
        header.offset,
        header.length,
        header.green_length,
        header.checksum,
        header.subject,
        header.metadata,
        header.table,
    )


def get_creation_time(header: Header, sequence: int) -> int:
    if header.table is not None:
        return header.table.get_creation_time(sequence)
    interval: i64 = header.interval  # compiled code would box a product of large integers
    return header.origin + sequence * interval


def measure_payloads(header: Header, first: int, count: int) -> int:
    """Return the payload bytes of bundles `first:first + count`."""
    size = count * header.length
    if header.table is not None:
        size -= header.table.measure_payload_deficit(first, count)
    return size


def measure_bundles(table: BundleTable | None, encoded_size: int, first: int, count: int) -> int:
    """Return the encoded bytes of bundles `first:first + count` of at most `encoded_size` each."""
    size = count * encoded_size
    if table is not None:
        size -= table.measure_encoded_deficit(first, count)
    return size


def count_within(table: BundleTable | None, encoded_size: int, first: int, size: int) -> int:
    """Return the greatest `count` for which `measure_bundles` is at most `size`."""
    if table is None:
        return size // encoded_size
    return table.count_within(first, encoded_size, size)


def pack_header(header: Header) -> bytes:
    if not len(header.cached_packing):
        buffer = BytesWriter()
        write_u32_le(buffer, header.stream)
        write_u16_le(buffer, header.source)
        write_u64_le(buffer, header.source_service)
        write_u16_le(buffer, header.destination)
        write_u64_le(buffer, header.destination_service)
        write_u16_le(buffer, header.report_to)
        write_u64_le(buffer, header.report_to_service)
        write_u16_le(buffer, header.priority)
        write_i64_le(buffer, header.origin)
        write_i64_le(buffer, header.interval)
        write_i64_le(buffer, header.lifetime)
        write_i64_le(buffer, header.total_length)
        write_i64_le(buffer, header.offset)
        write_i64_le(buffer, header.length)
        write_i64_le(buffer, header.green_length)
        write_u32_le(buffer, header.checksum)
        if header.table is not None:
            buffer.write(header.table.data)
        elif header.subject is not None or len(header.metadata):
            buffer.write(_encode_optional((header.subject, header.metadata)))
        header.cached_packing = buffer.getvalue()
    return header.cached_packing


def unpack_table(packed: bytes) -> BundleTable | None:
    has_table = len(packed) > _FIXED_SIZE and packed[_FIXED_SIZE] == TABLE_TAG
    return BundleTable(packed[_FIXED_SIZE:]) if has_table else None


def unpack_header(packed: bytes) -> Header:
    header = Header(
        stream=read_u32_le(packed, 0),
        source=read_u16_le(packed, 4),
        source_service=read_u64_le(packed, 6),
        destination=read_u16_le(packed, 14),
        destination_service=read_u64_le(packed, 16),
        report_to=read_u16_le(packed, 24),
        report_to_service=read_u64_le(packed, 26),
        priority=read_u16_le(packed, 34),
        origin=read_i64_le(packed, 36),
        interval=read_i64_le(packed, 44),
        lifetime=read_i64_le(packed, 52),
        total_length=read_i64_le(packed, 60),
        offset=read_i64_le(packed, 68),
        length=read_i64_le(packed, 76),
        green_length=read_i64_le(packed, 84),
        checksum=read_u32_le(packed, 92),
        table=unpack_table(packed),
    )
    if len(packed) > _FIXED_SIZE and header.table is None:
        header.subject, header.metadata = _decode_optional(packed[_FIXED_SIZE:])
    header.cached_packing = packed
    return header


def list_header_fields(header: Header) -> list[Any]:
    """Return the arguments of `Header`, which is how MessagePack formats store a header."""
    return [getattr(header, name) for name in _FIELD_NAMES]


def make_stream(kind: int, source: int, destination: int) -> int:
    return kind << STREAM_KIND_SHIFT | source << STREAM_NODE_BITS | destination


def get_stream_kind(stream: int) -> int:
    return stream >> STREAM_KIND_SHIFT


def fragment_header(header: Header, fragment_size: int) -> list[Header]:
    """Split the header of a whole submission into fragments of at most `fragment_size`."""
    total = header.total_length
    if total <= fragment_size:
        return [header]
    fragments = []
    for offset in range(0, total, fragment_size):
        fragment = copy_header(header)
        fragment.offset = offset
        fragment.length = length = min(fragment_size, total - offset)
        fragment.green_length = min(length, max(0, offset + length - total + header.green_length))
        if offset:
            fragment.metadata = b""
        fragments.append(fragment)
    return fragments
