"""RFC 9171 encoding. It defines the airtime of every bundle and the bytes in a capture.

Sequence numbers, custody identifiers and creation times are at least 2**32, so the bundles of a
header differ in encoded size only by their payloads.
"""

from typing import Final

import cbor2
from crc32c import crc32c

from lighttime.ledger.schema import STREAM_NODE_BITS
from lighttime.plan.constants import DAY, MILLISECOND, NORMAL
from lighttime.plan.model import Plan
from lighttime.protocol.bp.block import SignalBundle
from lighttime.protocol.bp.fragment_series import get_bundle_range, get_offset, get_sequence
from lighttime.protocol.bp.header import Header, get_creation_time
from lighttime.protocol.bp.report_subject import ReportSubject

FLAG_FRAGMENT: Final = 0x1
FLAG_ADMINISTRATIVE: Final = 0x2
FLAG_DO_NOT_FRAGMENT: Final = 0x4
FLAG_REPORT_DELETION: Final = 0x40000
BLOCK_FLAG_REPLICATE: Final = 0x1
CRC_NONE: Final = 0
CRC_32C: Final = 2

BLOCK_PAYLOAD: Final = 1
BLOCK_AGE: Final = 7
BLOCK_HOP_COUNT: Final = 10
BLOCK_CUSTODY: Final = 13
BLOCK_PRIORITY: Final = 193
BLOCK_CUSTODY_DEPTH: Final = 200
BLOCK_GREEN_GAPS: Final = 201
BLOCK_STORAGE_STATUS: Final = 202
BLOCK_REPORT_COUNT: Final = 203
BLOCK_METADATA: Final = 204
BLOCK_FRAGMENT_CUSTODY: Final = 205  # CCSDS 734.6 permits BLOCK_CUSTODY only in whole bundles
BLOCK_SIGNAL_SCOPE: Final = 206
_UNREPLICATED_BLOCKS: Final = (BLOCK_GREEN_GAPS, BLOCK_METADATA)  # only some fragments have them

PRIORITY_FLAG_CUSTODY: Final = 64
RECORD_CUSTODY_SIGNAL: Final = 13
DISPOSITION_ACCEPTED: Final = 1
DISPOSITION_REFUSED: Final = -1
CUSTODY_SEQUENCE_ID: Final = 1
RECORD_STATUS_REPORT: Final = 1
REASON_EXPIRED: Final = 1
REASON_BLOCK_UNINTELLIGIBLE: Final = 8
# In `ReportSubject.flags`:
REPORT_UNFORWARDED: Final = 1  # the reporting node never forwarded this copy
REPORT_CORRUPT: Final = 2  # the copy did not expire, but was damaged beyond repair

SIGNAL_LIFETIME: Final = 7 * DAY
SIGNAL_HOP_LIMIT: Final = 23
MIN_EPOCH_MS: Final = 1 << 32  # DTN time on 2000-02-19
FIRST_CUSTODY_ID: Final = 1 << 32
FIRST_SIGNAL_SEQUENCE: Final = 1 << 59  # between the sequence numbers of flows and of clients

# Encoded sizes in bytes. The head of an array of fewer than 24 items takes 1.
_LARGE_INTEGER_SIZE: Final = 9  # from 2**32
_TIMESTAMP_SIZE: Final = 1 + 2 * _LARGE_INTEGER_SIZE
_CRC_SIZE: Final = 5
# The bundle's start and break; the primary block's head, version, CRC type, timestamp and CRC.
_FRAMING_SIZE: Final = 2 + 3 + _TIMESTAMP_SIZE + _CRC_SIZE


def get_trailer_size(header: Header) -> int:
    """Return the encoded bytes after the payload. A payload with a green part has no CRC."""
    return 1 if header.green_length else 6


def _encode_with_crc(fields: list[object]) -> bytes:
    encoded = cbor2.dumps([*fields, bytes(4)])
    return encoded[:-4] + crc32c(encoded).to_bytes(4, "big")


def _assemble_bundle(
    primary: list[object], extensions: list[tuple[int, bytes]], payload: bytes, has_crc: bool
) -> bytes:
    parts = [b"\x9f", _encode_with_crc(primary)]
    for index, (block_type, data) in enumerate(extensions):
        flags = 0 if block_type in _UNREPLICATED_BLOCKS else BLOCK_FLAG_REPLICATE
        parts.append(cbor2.dumps([block_type, index + 2, flags, CRC_NONE, data]))
    if has_crc:
        parts.append(_encode_with_crc([BLOCK_PAYLOAD, 1, 0, CRC_32C, payload]))
    else:
        parts.append(cbor2.dumps([BLOCK_PAYLOAD, 1, 0, CRC_NONE, payload]))
    parts.append(b"\xff")
    return b"".join(parts)


def measure_string_growth(length: int) -> int:
    """Return how much longer a CBOR byte string of `length` bytes is than an empty one."""
    return length + _measure_integer(length) - 1


def _measure_integer(value: int) -> int:
    """Return the size of the CBOR encoding of a non-negative `value`."""
    if value < 1 << 8:
        return 1 if value < 24 else 2
    return 3 if value < 1 << 16 else 5 if value < 1 << 32 else 9


def _measure_block(block_type: int, data_size: int) -> int:
    """Return the size of a block with `data_size` bytes of data and no CRC."""
    # Its head, block number, flags and CRC type take 1 byte each.
    return 4 + _measure_integer(block_type) + _measure_integer(data_size) + data_size


def measure_custody_growth(old_number: int, new_number: int) -> int:
    """Return how a bundle's size changes with the ipn node number of its transmitter."""
    old_size = _measure_custody_block(BLOCK_CUSTODY, old_number)
    return _measure_custody_block(BLOCK_CUSTODY, new_number) - old_size


def _measure_custody_block(block_type: int, node_number: int) -> int:
    """Its array has the custody and sequence identifiers, and an endpoint with service 0."""
    return _measure_block(block_type, 6 + _LARGE_INTEGER_SIZE + _measure_integer(node_number))


def _get_flags(header: Header) -> int:
    flags = FLAG_FRAGMENT if header.length < header.total_length else FLAG_DO_NOT_FRAGMENT
    return flags | (FLAG_REPORT_DELETION if header.subject is None else FLAG_ADMINISTRATIVE)


def _encode_signal_record(signal: SignalBundle) -> bytes:
    """Return the CCSDS compressed custody signal."""
    by_disposition = {DISPOSITION_ACCEPTED: signal.accepted, DISPOSITION_REFUSED: signal.refused}
    sequences = {
        disposition: [
            [CUSTODY_SEQUENCE_ID, ranges[index], ranges[index + 1] - ranges[index]]
            for index in range(0, len(ranges), 2)
        ]
        for disposition, ranges in by_disposition.items()
        if ranges
    }
    return cbor2.dumps([RECORD_CUSTODY_SIGNAL, sequences])


def _measure_disposition(ranges: list[int]) -> int:
    """Return the size that the custody identifier `ranges` add to a signal's record."""
    if not ranges:
        return 0
    size = 1 + _measure_integer(len(ranges) // 2)
    for index in range(0, len(ranges), 2):
        size += 2 + _measure_integer(ranges[index])
        size += _measure_integer(ranges[index + 1] - ranges[index])
    return size


def _encode_gaps(header: Header, gaps: tuple[int, ...]) -> bytes:
    return cbor2.dumps([header.green_length, *gaps])


def make_sequence_number(stream: int, sequence: int) -> int:
    """Return a number that is unique at the source, and at least 2**32."""
    if sequence < 1 << 32:
        return (stream + 1) << 32 | sequence
    # A restarted source numbers client bundles from the time in microseconds; 48 bits last 8 years.
    destination = stream % (1 << STREAM_NODE_BITS)
    return 1 << 62 | destination << 48 | sequence % (1 << 48)


def encode_external_bundle(
    source: tuple[int, int],
    destination: tuple[int, int],
    sequence_number: int,
    lifetime: int,
    age: int,
    priority: int,
    green_length: int,
    gaps: list[int],
    payload: bytes,
) -> bytes:
    """Encode a bundle that leaves the emulation, between two (ipn node number, service) pairs.

    Plan time is unrelated to the receiver's clock, so it has an age instead of a creation time.
    A payload with `gaps` in its green part has a block that lists them, and no CRC.
    """
    endpoints = [[2, destination], [2, source], [1, 0]]
    primary: list[object] = [
        7,
        0,
        CRC_32C,
        *endpoints,
        [0, sequence_number],
        lifetime // MILLISECOND,
    ]
    extensions = [(BLOCK_AGE, cbor2.dumps(age // MILLISECOND))]
    if priority != NORMAL:
        extensions.append((BLOCK_PRIORITY, cbor2.dumps([0, priority, 0, 0])))
    if gaps:
        extensions.append((BLOCK_GREEN_GAPS, cbor2.dumps([green_length, *gaps])))
    return _assemble_bundle(primary, extensions, payload, not gaps)


class BundleEncoder:
    """Encodes the bundles that `node` transmits."""

    def __init__(self, plan: Plan, node: int) -> None:
        self._plan = plan
        self._nodes = plan.nodes
        self._node = node
        self._number_size = _measure_integer(plan.nodes[node].number)

    def encode_bundle(
        self,
        header: Header,
        sequence: int,
        custody_id: int,
        depth: int,
        gaps: tuple[int, ...],
        payload: bytes,
    ) -> bytes:
        """Encode one bundle under custody. An expiry report ignores `payload`."""
        is_fragment = header.length < header.total_length
        custody_type = BLOCK_FRAGMENT_CUSTODY if is_fragment else BLOCK_CUSTODY
        extensions = [
            (custody_type, cbor2.dumps([custody_id, 1, self._make_endpoint(self._node, 0)])),
            (BLOCK_PRIORITY, cbor2.dumps([PRIORITY_FLAG_CUSTODY, header.priority, 0, 0])),
            (BLOCK_CUSTODY_DEPTH, cbor2.dumps(depth.to_bytes(3, "big"))),
        ]
        if header.green_length:
            extensions.append((BLOCK_GREEN_GAPS, _encode_gaps(header, gaps)))
        if header.metadata:
            extensions.append((BLOCK_METADATA, header.metadata))
        if header.subject is not None:
            payload = self._encode_status_report(header.subject)
            extensions.append((BLOCK_REPORT_COUNT, cbor2.dumps(header.subject.count)))
        created = get_creation_time(header, sequence)
        offset, sequence = get_offset(header, sequence), get_sequence(header, sequence)
        primary: list[object] = [
            7,
            _get_flags(header),
            CRC_32C,
            self._make_endpoint(header.destination, header.destination_service),
            self._make_endpoint(header.source, header.source_service),
            self._make_endpoint(header.report_to, header.report_to_service),
            self._make_timestamp(created, make_sequence_number(header.stream, sequence)),
            header.lifetime // MILLISECOND,
        ]
        if is_fragment:
            primary += [offset, header.total_length]
        return _assemble_bundle(primary, extensions, payload, not header.green_length)

    def measure_bundle(self, header: Header, gaps: tuple[int, ...]) -> int:
        """Return the encoded size of the largest bundle of `header`."""
        size = _FRAMING_SIZE + _measure_integer(_get_flags(header))
        size += self._measure_endpoint(header.destination, header.destination_service)
        size += self._measure_endpoint(header.source, header.source_service)
        size += self._measure_endpoint(header.report_to, header.report_to_service)
        size += _measure_integer(header.lifetime // MILLISECOND)
        custody_type = BLOCK_CUSTODY
        if header.length < header.total_length:
            custody_type = BLOCK_FRAGMENT_CUSTODY
            offset = get_offset(header, get_bundle_range(header, 0, 1)[0])
            size += _measure_integer(offset) + _measure_integer(header.total_length)
        size += _measure_custody_block(custody_type, self._plan.nodes[self._node].number)
        size += _measure_block(BLOCK_PRIORITY, 5 + _measure_integer(header.priority))
        size += _measure_block(BLOCK_CUSTODY_DEPTH, 4)
        if header.green_length:
            size += _measure_block(BLOCK_GREEN_GAPS, len(_encode_gaps(header, gaps)))
        else:
            size += _CRC_SIZE
        if len(header.metadata):
            size += _measure_block(BLOCK_METADATA, len(header.metadata))
        if header.subject is not None:
            size += _measure_block(BLOCK_REPORT_COUNT, _measure_integer(header.subject.count))
            size += measure_string_growth(len(self._encode_status_report(header.subject)))
        return size + _measure_block(BLOCK_PAYLOAD, header.length)

    def encode_signal(self, signal: SignalBundle) -> bytes:
        primary: list[object] = [
            7,
            FLAG_ADMINISTRATIVE | FLAG_DO_NOT_FRAGMENT,
            CRC_32C,
            self._make_endpoint(signal.destination, 0),
            self._make_endpoint(signal.source, 0),
            [1, 0],  # dtn:none
            self._make_timestamp(signal.created, signal.sequence),
            SIGNAL_LIFETIME // MILLISECOND,
        ]
        extensions = [
            (BLOCK_HOP_COUNT, cbor2.dumps([SIGNAL_HOP_LIMIT, signal.hop_count])),
            (BLOCK_STORAGE_STATUS, signal.status),
            (BLOCK_SIGNAL_SCOPE, cbor2.dumps([signal.scope_start, signal.query_start])),
        ]
        return _assemble_bundle(primary, extensions, _encode_signal_record(signal), True)

    def measure_signal(self, signal: SignalBundle) -> int:
        """Return the length of the result of `encode_signal`."""
        size = _FRAMING_SIZE + _measure_integer(FLAG_ADMINISTRATIVE | FLAG_DO_NOT_FRAGMENT)
        size += self._measure_endpoint(signal.destination, 0)
        size += self._measure_endpoint(signal.source, 0) + 3  # with dtn:none
        size += _measure_integer(SIGNAL_LIFETIME // MILLISECOND)
        size += _measure_block(BLOCK_HOP_COUNT, 2 + _measure_integer(signal.hop_count))
        size += _measure_block(BLOCK_STORAGE_STATUS, len(signal.status))
        scope_size = 1 + _measure_integer(signal.scope_start) + _measure_integer(signal.query_start)
        size += _measure_block(BLOCK_SIGNAL_SCOPE, scope_size)
        record_size = 3 + _measure_disposition(signal.accepted)
        record_size += _measure_disposition(signal.refused)
        return size + _measure_block(BLOCK_PAYLOAD, record_size) + _CRC_SIZE

    def _encode_status_report(self, subject: ReportSubject) -> bytes:
        sequence = make_sequence_number(subject.stream, subject.first)
        report = [
            [[False], [not subject.flags & REPORT_UNFORWARDED], [False], [True]],
            REASON_BLOCK_UNINTELLIGIBLE if subject.flags & REPORT_CORRUPT else REASON_EXPIRED,
            self._make_endpoint(subject.source, subject.source_service),
            self._make_timestamp(subject.created, sequence),
            *subject.fragment,
        ]
        return cbor2.dumps([RECORD_STATUS_REPORT, report])

    def _make_endpoint(self, node: int, service: int) -> list[object]:
        return [2, [self._plan.nodes[node].number, service]]

    def _measure_endpoint(self, node: int, service: int) -> int:
        is_own = node == self._node
        size = self._number_size if is_own else _measure_integer(self._nodes[node].number)
        return 3 + size + _measure_integer(service)

    def _make_timestamp(self, created: int, sequence: int) -> list[int]:
        time: int = max(self._plan.epoch_ms, MIN_EPOCH_MS) + created // MILLISECOND
        return [max(time, MIN_EPOCH_MS), sequence]  # a backlog has negative `created`
