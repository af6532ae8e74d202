"""Sends one large payload in pipelined chunks, and starts again if the node restarts."""

import os
import stat
from collections.abc import Iterator
from pathlib import Path
from typing import Final

from lighttime.client.connection import NodeConnection
from lighttime.emulator.client_protocol import (
    CHUNK_SIZE,
    Accepted,
    Failure,
    Offer,
    Submitted,
    Upload,
)
from lighttime.plan.errors import InputError

MAX_PIPELINE_CHUNKS: Final = 4


class UnreadableFileError(InputError):
    """A payload's file cannot be read, or changed while it was read. Nothing was accepted."""


def measure_file(path: Path) -> int:
    try:
        status = path.stat()
    except OSError as error:
        raise UnreadableFileError(f"cannot read {path}: {error.strerror}") from error
    if not stat.S_ISREG(status.st_mode):
        raise UnreadableFileError(f"{path} is not a regular file")
    return status.st_size


def read_chunks(payload: memoryview | Path, size: int) -> Iterator[bytes | memoryview]:
    """Yield the `size` bytes of `payload`, or raise if its file changes meanwhile."""
    offsets = range(0, size, CHUNK_SIZE)
    if isinstance(payload, memoryview):
        yield from (payload[offset : offset + CHUNK_SIZE] for offset in offsets)
        return
    try:
        with payload.open("rb") as file:
            modification_time = os.fstat(file.fileno()).st_mtime_ns
            for _ in offsets:
                chunk = file.read(CHUNK_SIZE)
                status = os.fstat(file.fileno())
                if (status.st_size, status.st_mtime_ns) != (size, modification_time):
                    raise UnreadableFileError(f"{payload} changed while it was read")
                yield chunk
    except OSError as error:
        raise UnreadableFileError(f"cannot read {payload}: {error.strerror}") from error


def _attempt_upload(
    connection: NodeConnection, offer: Offer, payload: memoryview | Path
) -> Accepted | Failure:
    chunks = enumerate(read_chunks(payload, offer.size))
    while True:
        for index, chunk in chunks:
            connection.send_request(Upload(offer, index * CHUNK_SIZE), chunk)
            if index + 1 >= MAX_PIPELINE_CHUNKS:
                break
        if results := connection.receive_reply(Submitted)[0].results:
            return results[0]


def upload_payload(
    connection: NodeConnection, offer: Offer, payload: memoryview | Path
) -> Accepted | Failure:
    """Return the node's decision. `connection` must have no unanswered request."""
    while True:
        try:
            result = _attempt_upload(connection, offer, payload)
        finally:
            connection.discard_unanswered()
        if isinstance(result, Accepted) or result.reason != "interrupted":
            return result
