"""The immutable fields that the bundles of a range share."""

from typing import Final

import msgspec

from lighttime.ledger.schema import STREAM_KIND_SHIFT, STREAM_NODE_BITS


class ReportSubject(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The submissions that an expiry report is about; the first was created at `created`."""

    stream: int
    first: int
    count: int
    source: int
    source_service: int
    created: int
    fragment: tuple[int, ...] = ()  # offset and length, if the expired bundles were fragments
    flags: int = 0


class Header(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One fragment position of the submissions of a stream.

    The bundle with sequence number `k` was created at `origin + k * interval`. Its payload is
    bytes `offset:offset + length` of the submission, of which the last `green_length` are
    best-effort.
    """

    stream: int
    source: int
    source_service: int
    destination: int
    destination_service: int
    report_to: int
    report_to_service: int
    priority: int
    origin: int
    interval: int
    lifetime: int
    total_length: int
    offset: int
    length: int
    green_length: int = 0
    checksum: int = 0  # client bundles: CRC-32C of the payload's red part
    subject: ReportSubject | None = None  # expiry reports only
    metadata: bytes = b""  # first fragment of a client bundle: see `metadata.Metadata`


_encoder: Final = msgspec.msgpack.Encoder()
_decoder: Final = msgspec.msgpack.Decoder(Header)


def pack_header(header: Header) -> bytes:
    return _encoder.encode(header)


def unpack_header(packed: bytes) -> Header:
    return _decoder.decode(packed)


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
        length = min(fragment_size, total - offset)
        green_length = min(length, max(0, offset + length - total + header.green_length))
        fragments.append(
            msgspec.structs.replace(header, offset=offset, length=length, green_length=green_length)
        )
    return fragments
