"""The content of generated payloads: each flow is a byte stream that cycles through one pad."""

from functools import cache
from random import Random
from typing import Final

from lighttime.protocol.bp.fragment_series import get_offset, get_sequence, is_series
from lighttime.protocol.bp.header import Header

# A prime, so that bundles repeat only after this many submissions.
PAD_SIZE: Final = 1_048_573
STREAM_STRIDE: Final = 7919


@cache
def get_payload_pattern() -> bytes:
    return Random(0).randbytes(PAD_SIZE)


def locate_payloads(header: Header, first: int, count: int) -> list[tuple[int, int]]:
    """Return the pad ranges whose concatenation is the payloads of `count` bundles."""
    size: int = header.length
    total_length: int = header.total_length
    stream: int = header.stream
    offset: int = header.offset
    if is_series(header):
        first, offset = get_sequence(header, first), get_offset(header, first)
        size, count = size * count, 1
    elif size == total_length:
        size, count = size * count, 1
    ranges = []
    for sequence in range(first, first + count):
        position = stream * STREAM_STRIDE + sequence * total_length + offset
        start = position % PAD_SIZE
        end = start + size
        while end > 0:
            ranges.append((start, min(end, PAD_SIZE)))
            start = 0
            end -= PAD_SIZE
    return ranges


def generate_payloads(header: Header, first: int, count: int) -> list[memoryview]:
    pad = memoryview(get_payload_pattern())
    return [pad[start:end] for start, end in locate_payloads(header, first, count)]
