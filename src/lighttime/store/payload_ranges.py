"""Describes an exported payload file by ranges of a store's, so that a host needs no copy."""

import os
from collections.abc import Iterator
from pathlib import Path
from typing import Final

import msgspec

from lighttime.store.file_io import read_padded

RANGES_SUFFIX: Final = ".ranges"
ZERO_POSITION: Final = -1  # of a range that consists of zeros


class PayloadRanges(msgspec.Struct):
    source_path: bytes
    ranges: list[tuple[int, int]]  # the position and the size of each

    def measure_size(self) -> int:
        return sum(size for _, size in self.ranges)

    def read_chunks(self, max_size: int) -> Iterator[bytes]:
        """Yield the exported file. Unreadable bytes become zeros, which their reader detects."""
        chunk = bytearray()
        with Path(os.fsdecode(self.source_path)).open("rb", buffering=0) as file:
            for position, size in self.ranges:
                for offset in range(0, size, max_size):
                    part = memoryview(bytearray(min(max_size, size - offset)))
                    if position != ZERO_POSITION:
                        read_padded(file.fileno(), position + offset, part)
                    if len(chunk) + len(part) > max_size:
                        yield bytes(chunk)
                        chunk.clear()
                    chunk += part
        if chunk:
            yield bytes(chunk)


def read_payload_ranges(payload_path: Path) -> PayloadRanges:
    """Return the ranges that stand for the exported file `payload_path`."""
    data = payload_path.with_suffix(RANGES_SUFFIX).read_bytes()
    return msgspec.msgpack.decode(data, type=PayloadRanges)
