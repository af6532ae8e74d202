"""The history of a log's prefix, which spares a reader the decoding of those frames.

A summary is only a cache. It counts if its checksum covers the very bytes that the log has now, so
a restored, damaged or recycled log gives the same result with it as without it.
"""

import os
import struct
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final

import msgspec
from xxhash import xxh3_64

from lighttime.store.history import History
from lighttime.store.layout import SUMMARY_NAME, read_active_segment
from lighttime.store.log_format import Frame, LogData, LogPrefix, Segment, parse_segment

SUMMARY_INTERVAL: Final = 32  # in frames
_MAGIC: Final = b"LTSUMM1\n"
_HEADER: Final = struct.Struct("<8sQQ")  # magic, size of the prefix, size of the encoded history
_CHECKSUM_SIZE: Final = 8


class SummaryWriter:
    """Follows the bytes of a log as they are written. It never reads them back, nor syncs."""

    def __init__(self, files_directory: Path, segment: Segment) -> None:
        self._path = files_directory / SUMMARY_NAME
        self._fd: int | None = None
        self._hasher = xxh3_64(segment.content)
        self._size = segment.size
        self._pending_count = len(segment.frames)

    def start_segment(self) -> None:
        self._hasher.reset()
        self._size = self._pending_count = 0

    def add_frame(self, data: bytes) -> None:
        """`data` is one encoded frame, preceded by the header if it is a segment's first."""
        self._hasher.update(data)
        self._size += len(data)
        self._pending_count += 1

    def record_history(self, history: History) -> None:
        """Write a summary if one is due. `history` is that after the last added frame."""
        if self._pending_count < SUMMARY_INTERVAL:
            return
        self._pending_count = 0
        body = msgspec.msgpack.encode(history)
        content = _HEADER.pack(_MAGIC, self._size, len(body)) + body
        hasher = self._hasher.copy()
        hasher.update(content)
        with suppress(OSError):  # readers then decode more frames
            if self._fd is None:
                self._fd = os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600)
            os.pwrite(self._fd, content + hasher.digest(), 0)

    def close(self) -> None:
        if self._fd is not None:
            os.close(self._fd)


def _verify_summary(summary: bytes, data: LogData) -> LogPrefix | None:
    """Return the prefix of the log `data` that `summary` describes, or None if it does not."""
    if len(summary) < _HEADER.size or not summary.startswith(_MAGIC):
        return None
    _, size, body_size = _HEADER.unpack_from(summary)
    end = _HEADER.size + body_size
    hasher = xxh3_64(memoryview(data)[:size])
    hasher.update(summary[:end])
    if hasher.digest() != summary[end : end + _CHECKSUM_SIZE]:
        return None
    history = msgspec.msgpack.decode(summary[_HEADER.size : end], type=History)
    frame = Frame(history.sequence, history.term, False, [], memoryview(b""))
    frame.incarnations, frame.members = history.incarnations, history.members
    frame.confirmed_sequence = history.confirmed_sequence
    return LogPrefix(size, frame)


def _parse_log_tail(summary: bytes, data: LogData) -> Segment:
    return parse_segment(data, _verify_summary(summary, data))


def read_log_history(files_directory: Path) -> History:
    """Return the history of the active segment, or raise the error of `read_active_segment`."""
    try:
        summary = (files_directory / SUMMARY_NAME).read_bytes()  # first, so the log has its prefix
    except OSError:
        summary = b""
    frames = read_active_segment(files_directory, partial(_parse_log_tail, summary))[1].frames
    incarnations = next((f.incarnations for f in reversed(frames) if f.incarnations), [])
    members = next((f.members for f in reversed(frames) if f.members), [])
    last = frames[-1]
    return History(incarnations, last.term, last.sequence, last.confirmed_sequence, members)
