"""Takes the start of a `BytesWriter` with one copy, and keeps its memory for later writes."""

from typing import Final

from librt.strings import BytesWriter
from mypy_extensions import i64

_MAX_REUSED_SIZE: Final = 1 << 20
_BYTE_READ_COST: Final = 16  # in copied bytes


def split_buffer(buffer: BytesWriter, size: i64) -> bytes:
    """Truncate `buffer` to `size` bytes, and return the others."""
    if (len(buffer) - size) * _BYTE_READ_COST > size:
        remainder = buffer.getvalue()[size:]
    else:
        writer = BytesWriter()
        for index in range(size, len(buffer)):
            writer.append(buffer[index])
        remainder = writer.getvalue()
    buffer.truncate(size)
    return remainder


def reset_buffer(buffer: BytesWriter, data: bytes) -> BytesWriter:
    """Return a buffer that has only `data`: `buffer` itself, unless that is large."""
    if len(buffer) > _MAX_REUSED_SIZE:
        buffer = BytesWriter()
    buffer.truncate(0)
    buffer.write(data)
    return buffer
