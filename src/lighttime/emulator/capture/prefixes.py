"""Identifies what a node has captured up to a checkpoint, and truncates its files to that."""

import os
from pathlib import Path
from typing import Final

from xxhash import xxh3_64

from lighttime.emulator.capture.recorder import get_capture_name, list_captured_links
from lighttime.emulator.context import NodeContext, record_step

_READ_SIZE: Final = 1 << 20


class CapturePrefix:
    """The hash of the first bytes of a capture file, which grows by appends."""

    def __init__(self, context: NodeContext, path: Path) -> None:
        self._status, self._path = context.status, path
        self._hash, self._size = xxh3_64(), 0

    def hash_file(self) -> tuple[int, int]:
        """Return the size and the digest of the whole file. An absent file has size 0."""
        if self._path.exists():
            self._extend_hash(self._path.stat().st_size)
        return self._size, self._hash.intdigest()

    def restore_file(self, size: int, digest: int) -> bool:
        """Truncate the file to a result of `hash_file`. Return False if it lacks that prefix."""
        if not size:
            self._path.unlink(missing_ok=True)
            return True
        try:
            self._extend_hash(size)
        except OSError:
            return False
        if (self._size, self._hash.intdigest()) != (size, digest):
            return False
        os.truncate(self._path, size)
        return True

    def _extend_hash(self, size: int) -> None:
        with self._path.open("rb") as file:
            file.seek(self._size)
            while data := file.read(max(0, min(_READ_SIZE, size - self._size))):
                self._hash.update(data)
                self._size += len(data)
                record_step(self._status)


def list_capture_prefixes(context: NodeContext) -> list[CapturePrefix]:
    """Return an empty prefix for each captured link that starts at the node."""
    run_config = context.run_config
    return [
        CapturePrefix(context, context.capture_directory / get_capture_name(run_config.plan, link))
        for link in list_captured_links(run_config, context.node)
    ]
