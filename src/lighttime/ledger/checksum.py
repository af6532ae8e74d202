"""A checksum of a whole Parquet file, stored in the file's key-value metadata.

A damaged length can make a Parquet reader abort the process, so the bytes are verified before
they are parsed.
"""

import mmap
from pathlib import Path
from typing import Final

from xxhash import xxh3_64

CHECKSUM_KEY: Final = "lighttime.ledger.checksum"
_PREFIX: Final = b"xxh3-64:"
_DIGIT_COUNT: Final = 16
CHECKSUM_PLACEHOLDER: Final = _PREFIX.decode() + "0" * _DIGIT_COUNT


def _compute_checksum(data: mmap.mmap) -> tuple[slice, bytes]:
    """Return the range of the checksum's digits, and the hash of all other bytes."""
    offset = data.rfind(_PREFIX) + len(_PREFIX)
    with memoryview(data) as view:
        digest = xxh3_64(view[:offset])
        digest.update(view[offset + _DIGIT_COUNT :])
    return slice(offset, offset + _DIGIT_COUNT), digest.hexdigest().encode()


def write_checksum(path: Path) -> None:
    """Replace the `CHECKSUM_PLACEHOLDER` in the file with the checksum."""
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        digit_range, digits = _compute_checksum(data)
        data[digit_range] = digits


def has_valid_checksum(path: Path) -> bool:
    if not path.stat().st_size:
        return False
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        digit_range, digits = _compute_checksum(data)
        return data[digit_range] == digits
