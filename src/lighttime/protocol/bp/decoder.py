"""Validates and decodes RFC 9171 bundles from other implementations.

CRCs cover the blocks as they were encoded, so the decoder reads CBOR items in place.
"""

from binascii import crc_hqx
from dataclasses import dataclass
from typing import Final

from crc32c import crc32c

from lighttime.plan.constants import EXPEDITED, NORMAL
from lighttime.protocol.bp.encoder import (
    BLOCK_AGE,
    BLOCK_HOP_COUNT,
    BLOCK_PAYLOAD,
    BLOCK_PRIORITY,
    CRC_32C,
    CRC_NONE,
    FLAG_FRAGMENT,
)

MAX_BLOCK_COUNT: Final = 256
MAX_URI_SIZE: Final = 1024

_UNSIGNED: Final = 0
_BYTES: Final = 2
_TEXT: Final = 3
_ARRAY: Final = 4
_INDEFINITE_ARRAY: Final = 0x9F
_BREAK: Final = 0xFF
_BLOCK_PREVIOUS_NODE: Final = 6
_BLOCK_CONFIDENTIALITY: Final = 12  # RFC 9172
_KNOWN_BLOCKS: Final = (
    BLOCK_PAYLOAD,
    _BLOCK_PREVIOUS_NODE,
    BLOCK_AGE,
    BLOCK_HOP_COUNT,
    BLOCK_PRIORITY,
)
_BLOCK_FLAG_DELETE_BUNDLE: Final = 0x4  # if the block cannot be processed
_SCHEME_DTN: Final = 1
_SCHEME_IPN: Final = 2
_REVERSED_BITS: Final = bytes(int(f"{value:08b}"[::-1], 2) for value in range(256))


class BundleError(ValueError):
    """The bytes are not a valid bundle."""


@dataclass(frozen=True)
class EndpointId:
    uri: str
    node_number: int = -1  # ipn scheme only
    service: int = 0


NULL_ENDPOINT: Final = EndpointId("dtn:none")


@dataclass(frozen=True)
class DecodedBundle:
    flags: int
    destination: EndpointId
    source: EndpointId
    report_to: EndpointId
    lifetime_ms: int
    priority: int  # from ION's priority block
    primary_block: memoryview
    payload: memoryview
    unsupported_types: list[int]  # of the blocks that forbid delivery of the bare payload


def _compute_crc(crc_type: int, data: memoryview, suffix: bytes) -> bytes:
    """Return the CRC of a block that consists of `data`, a zeroed CRC value and `suffix`."""
    if crc_type == CRC_32C:
        return crc32c(bytes(4) + suffix, crc32c(data)).to_bytes(4, "big")
    # The X.25 CRC is the bit-reflected form of the one in `binascii`.
    value = crc_hqx(bytes(data).translate(_REVERSED_BITS) + bytes(2) + suffix, 0xFFFF) ^ 0xFFFF
    return value.to_bytes(2, "little").translate(_REVERSED_BITS)


class _Reader:
    def __init__(self, data: memoryview) -> None:
        self.data = data
        self.offset = 0

    def require(self, condition: bool, expected: str) -> None:
        if not condition:
            raise BundleError(f"expected {expected} before offset {self.offset}")

    def read_raw(self, size: int) -> memoryview:
        self.offset += size
        self.require(self.offset <= len(self.data), f"{size} bytes")
        return self.data[self.offset - size : self.offset]

    def skip_byte(self, value: int) -> bool:
        """Consume the next byte if it equals `value`."""
        is_next = self.offset < len(self.data) and self.data[self.offset] == value
        self.offset += is_next
        return is_next

    def read_argument(self, major_type: int = _UNSIGNED) -> int:
        """Read an item's head; return an integer's value, or a string's or array's length."""
        found_type, argument = divmod(self.read_raw(1)[0], 32)
        self.require(found_type == major_type and argument < 28, f"CBOR major type {major_type}")
        if argument < 24:
            return argument
        return int.from_bytes(self.read_raw(1 << argument - 24), "big")

    def open_array(self) -> int | None:
        """Return an array's item count, or None if its length is indefinite."""
        return None if self.skip_byte(_INDEFINITE_ARRAY) else self.read_argument(_ARRAY)

    def close_array(self, item_count: int | None, expected_count: int) -> None:
        """End the array for which `open_array` returned `item_count`."""
        is_complete = self.skip_byte(_BREAK) if item_count is None else item_count == expected_count
        self.require(is_complete, f"an array of {expected_count} items")

    def read_numbers(self, min_count: int, max_count: int) -> list[int]:
        """Read an array of unsigned integers."""
        item_count = self.open_array()
        numbers: list[int] = []
        while not (self.skip_byte(_BREAK) if item_count is None else len(numbers) == item_count):
            self.require(len(numbers) < max_count, f"at most {max_count} numbers")
            numbers.append(self.read_argument())
        self.require(len(numbers) >= min_count, f"at least {min_count} numbers")
        return numbers

    def read_endpoint(self) -> EndpointId:
        item_count = self.open_array()
        endpoint = self._read_scheme_part(self.read_argument())
        self.close_array(item_count, 2)
        return endpoint

    def _read_scheme_part(self, scheme: int) -> EndpointId:
        if scheme == _SCHEME_DTN:
            if self.skip_byte(0):
                return NULL_ENDPOINT
            text = self.read_raw(self.read_argument(_TEXT))
            self.require(len(text) <= MAX_URI_SIZE, f"a URI of at most {MAX_URI_SIZE} bytes")
            self.require(all(0x20 < byte < 0x7F for byte in text), "a dtn URI in visible ASCII")
            return EndpointId(f"dtn:{str(text, 'ascii')}")
        self.require(scheme == _SCHEME_IPN, "the dtn or ipn scheme")
        allocator, node_number, service = [0, *self.read_numbers(2, 3)][-3:]
        node_number += allocator << 32
        if not node_number:  # the null ipn URI of RFC 9758
            return NULL_ENDPOINT
        return EndpointId(f"ipn:{node_number}.{service}", node_number, service)

    def read_crc_type(self) -> int:
        crc_type = self.read_argument()
        self.require(crc_type <= CRC_32C, "CRC type 0, 1 or 2")
        return crc_type

    def close_block(
        self, start: int, item_count: int | None, field_count: int, crc_type: int
    ) -> None:
        """Verify the CRC that follows `field_count` fields of the block at offset `start`."""
        if crc_type != CRC_NONE:
            size = self.read_argument(_BYTES)
            suffix = bytes([_BREAK]) if item_count is None else b""
            expected = _compute_crc(crc_type, self.data[start : self.offset], suffix)
            self.require(bytes(self.read_raw(size)) == expected, f"the CRC {expected.hex()}")
        self.close_array(item_count, field_count + min(crc_type, 1))


def _read_canonical_blocks(reader: _Reader) -> tuple[dict[int, memoryview], list[int]]:
    """Read through the payload block; return the data by block type, and the unsupported types."""
    unsupported_types: list[int] = []
    blocks: dict[int, memoryview] = {}
    numbers = {0}
    while BLOCK_PAYLOAD not in blocks:
        start = reader.offset
        item_count = reader.open_array()
        block_type = reader.read_argument()
        number = reader.read_argument()
        reader.require(number not in numbers, "a unique block number")
        reader.require((block_type == BLOCK_PAYLOAD) == (number == 1), "block 1 to be the payload")
        reader.require(len(numbers) <= MAX_BLOCK_COUNT, f"at most {MAX_BLOCK_COUNT} blocks")
        numbers.add(number)
        is_critical = reader.read_argument() & _BLOCK_FLAG_DELETE_BUNDLE != 0
        if block_type == _BLOCK_CONFIDENTIALITY or (
            is_critical and block_type not in _KNOWN_BLOCKS
        ):
            unsupported_types.append(block_type)
        crc_type = reader.read_crc_type()
        blocks[block_type] = reader.read_raw(reader.read_argument(_BYTES))
        reader.close_block(start, item_count, 5, crc_type)
    return blocks, unsupported_types


def _read_priority(block_data: memoryview) -> int:
    """The block type is in the private range, so other content is not an error."""
    try:
        return min(_Reader(block_data).read_numbers(4, 4)[1], EXPEDITED)
    except BundleError:
        return NORMAL


def _open_primary_block(reader: _Reader) -> tuple[int | None, int, int]:
    """Read up to the destination. Return the block's item count, flags and CRC type."""
    reader.require(reader.skip_byte(_INDEFINITE_ARRAY), "an indefinite-length array")
    item_count = reader.open_array()
    reader.require(reader.read_argument() == 7, "version 7")
    return item_count, reader.read_argument(), reader.read_crc_type()


def decode_destination(data: memoryview) -> EndpointId:
    """Return the destination of the bundle that starts with `data`, or raise BundleError."""
    reader = _Reader(data)
    _open_primary_block(reader)
    return reader.read_endpoint()


def decode_bundle(data: memoryview) -> DecodedBundle:
    """Decode exactly one bundle, or raise BundleError. The result refers to `data`."""
    reader = _Reader(data)
    item_count, flags, crc_type = _open_primary_block(reader)
    fragment_field_count = 2 if flags & FLAG_FRAGMENT else 0
    destination, source, report_to = [reader.read_endpoint() for _ in range(3)]
    reader.read_numbers(2, 2)  # creation time and sequence number
    lifetime_ms = reader.read_argument()
    for _ in range(fragment_field_count):  # offset and total length
        reader.read_argument()
    reader.close_block(1, item_count, 8 + fragment_field_count, crc_type)
    primary_block = data[1 : reader.offset]
    blocks, unsupported_types = _read_canonical_blocks(reader)
    reader.require(reader.skip_byte(_BREAK) and reader.offset == len(data), "the bundle's end")
    priority = _read_priority(blocks[BLOCK_PRIORITY]) if BLOCK_PRIORITY in blocks else NORMAL
    payload = blocks[BLOCK_PAYLOAD]
    return DecodedBundle(
        flags,
        destination,
        source,
        report_to,
        lifetime_ms,
        priority,
        primary_block,
        payload,
        unsupported_types,
    )
