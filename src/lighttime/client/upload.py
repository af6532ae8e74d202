"""Sends one large payload in pipelined chunks, and starts again if the node restarts."""

import os
import stat
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Final, NamedTuple

from xxhash import xxh3_64

from lighttime.client.connection import NodeConnection
from lighttime.emulator.client_protocol import (
    CHUNK_SIZE,
    Accepted,
    Failure,
    FinishUpload,
    Offer,
    Submitted,
    Upload,
    create_digest,
)
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_size

MAX_PIPELINE_CHUNKS: Final = 4
# The size of a pipe, a device or a file in /proc is unknown until it is read into memory.
MAX_PIPE_SIZE: Final = 250_000_000
# A write sets the modification time when it begins, so a file this new is read twice.
MAX_WRITE_SECONDS: Final = 10.0


class UnreadableFileError(InputError):
    """A payload's file cannot be read, or changed while it was read. Nothing was accepted."""


class MeasuredFile(NamedTuple):
    path: Path
    size: int
    modification_time: int  # in nanoseconds


def measure_file(path: Path) -> MeasuredFile:
    try:
        status = path.stat()
    except OSError as error:
        raise UnreadableFileError(f"cannot read {path}: {error.strerror}") from error
    if not stat.S_ISREG(status.st_mode):
        raise UnreadableFileError(f"{path} is not a regular file")
    return MeasuredFile(path, *_get_version(status))


def _get_version(status: os.stat_result) -> tuple[int, int]:
    return status.st_size, status.st_mtime_ns


def _hash_file(fd: int, size: int) -> int:
    digest = xxh3_64()
    for offset in range(0, size, CHUNK_SIZE):
        digest.update(os.pread(fd, CHUNK_SIZE, offset))
    return digest.intdigest()


def read_file(path: Path) -> bytes:
    """Read a pipe, a device or a small file to its end, or raise if the file changes meanwhile."""
    try:
        with path.open("rb") as file:
            status = os.fstat(file.fileno())
            payload = file.read(min(status.st_size, MAX_PIPE_SIZE) + 1)
            if len(payload) > status.st_size:
                payload += file.read(MAX_PIPE_SIZE + 1 - len(payload))
            has_changed = False
            if stat.S_ISREG(status.st_mode):
                # The modification time is too coarse to show every write.
                if payload and len(payload) == status.st_size:
                    has_changed = os.pread(file.fileno(), len(payload), 0) != payload
                has_changed |= _get_version(os.fstat(file.fileno())) != _get_version(status)
    except OSError as error:
        raise UnreadableFileError(f"cannot read {path}: {error.strerror}") from error
    if has_changed:
        raise UnreadableFileError(f"{path} changed while it was read")
    if len(payload) > MAX_PIPE_SIZE:
        limit = describe_size(MAX_PIPE_SIZE)
        raise UnreadableFileError(f"a pipe or device may have at most {limit}; save it as a file")
    return payload


def read_chunks(payload: memoryview | MeasuredFile, size: int) -> Iterator[bytes | memoryview]:
    """Yield `size` bytes of `payload`, or raise if its file changes after its measurement."""
    offsets = range(0, size, CHUNK_SIZE)
    if isinstance(payload, memoryview):
        yield from (payload[offset : offset + CHUNK_SIZE] for offset in offsets)
        return
    path, modification_time = payload.path, payload.modification_time
    try:
        with path.open("rb") as file:
            is_new = time.time() - modification_time / 1e9 < MAX_WRITE_SECONDS
            digest = xxh3_64()
            for offset in offsets:
                chunk = file.read(CHUNK_SIZE)
                is_intact = len(chunk) == min(CHUNK_SIZE, size - offset)
                if is_new:
                    digest.update(chunk)
                    if offset == offsets[-1]:
                        is_intact &= _hash_file(file.fileno(), size) == digest.intdigest()
                version = _get_version(os.fstat(file.fileno()))
                if not is_intact or version != (size, modification_time):
                    raise UnreadableFileError(f"{path} changed while it was read")
                yield chunk
    except OSError as error:
        raise UnreadableFileError(f"cannot read {path}: {error.strerror}") from error


def _attempt_upload(
    connection: NodeConnection, offer: Offer, payload: memoryview | MeasuredFile
) -> Accepted | Failure:
    digest = create_digest(offer)
    chunks = enumerate(read_chunks(payload, offer.size))
    for _ in range(0, offer.size, CHUNK_SIZE):
        for index, chunk in chunks:
            digest.update(chunk)
            connection.send_request(Upload(offer, index * CHUNK_SIZE), chunk)
            if index + 1 >= MAX_PIPELINE_CHUNKS:
                break
        if results := connection.receive_reply(Submitted)[0].results:
            return results[0]
    # Only this request can be accepted, and its repetition after a restart needs no file.
    while True:
        if results := connection.call(FinishUpload(offer, digest.intdigest()), Submitted)[
            0
        ].results:
            return results[0]


def upload_payload(
    connection: NodeConnection, offer: Offer, payload: memoryview | MeasuredFile
) -> Accepted | Failure:
    """Return the node's decision. `connection` must have no unanswered request."""
    while True:
        try:
            result = _attempt_upload(connection, offer, payload)
        finally:
            connection.discard_unanswered()
        if isinstance(result, Accepted) or result.reason != "interrupted":
            return result
