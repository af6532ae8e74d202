"""Returns the closed store of an unpaced run to an earlier state."""

import os
from pathlib import Path

from lighttime.plan.file_system import sync_path
from lighttime.store import layout
from lighttime.store.layout import ARCHIVE_NAME, CURRENT_NAME, LOG_NAMES, PAYLOAD_NAME, FileRange
from lighttime.store.log_format import SALT_SIZE, Frame, SegmentHeader, encode_segment
from lighttime.store.unsynced_files import sync_tracked_file


def roll_back_files(directory: Path, archive_size: int, records: bytes) -> None:
    """Leave the first `archive_size` bytes of the archive, `records`, and no payload.

    This is not atomic, but it reads no other file, and so can be repeated after a failure.
    """
    current = directory / CURRENT_NAME
    for path in current.iterdir():
        if path.name != ARCHIVE_NAME:
            path.unlink()
    snapshot = Frame(1, 0, True, [records], memoryview(b""))
    logs = [
        encode_segment(SegmentHeader(os.urandom(SALT_SIZE), 1, archive_size), [snapshot]),
        encode_segment(SegmentHeader(os.urandom(SALT_SIZE), 0, 0), []),
    ]
    ranges = [
        FileRange(name, 0, memoryview(log)) for name, log in zip(LOG_NAMES, logs, strict=True)
    ]
    layout.stage_ranges(current, [*ranges, FileRange(PAYLOAD_NAME)])
    for path in current.iterdir():
        sync_tracked_file(path)
    for path in (current, directory):
        sync_path(path)
