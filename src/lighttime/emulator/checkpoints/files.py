"""The checkpoint files of a host.

`NODE/ID` is a checkpoint of a node of this host. It refers to a prefix of the ledger archive in
the node's store. `copies/NODE/ID` is a copy from another host, with the archive beside it.
`rejected/ID` exists if a node of this host could not restore that checkpoint.
"""

import os
import re
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

from lighttime.store.layout import ARCHIVE_NAME, CURRENT_NAME

# A file starts with its tag and the size of the archive's prefix.
HEADER: Final = struct.Struct("<32sQ")
COPIES_NAME: Final = "copies"
REJECTED_NAME: Final = "rejected"
_NAME_PATTERN: Final = re.compile(r"([0-9]+)-([0-9]+)")


class CheckpointId(NamedTuple):
    """A rollback reuses numbers, but with another token. Number 0 stands for plan time 0."""

    number: int
    token: int

    def get_path(self, directory: Path) -> Path:
        return directory / f"{self.number}-{self.token}"


def list_checkpoints(directory: Path) -> list[CheckpointId]:
    """Return the checkpoints that have a file in `directory`, the latest last."""
    try:
        matches = map(_NAME_PATTERN.fullmatch, os.listdir(directory))
    except (FileNotFoundError, NotADirectoryError):
        return []
    return sorted(CheckpointId(int(match[1]), int(match[2])) for match in matches if match)


def delete_checkpoints(directory: Path, kept: list[CheckpointId]) -> None:
    """Delete all files in `directory`, partial ones included, but `kept` and an archive."""
    kept_paths = {directory / ARCHIVE_NAME, *(item.get_path(directory) for item in kept)}
    with suppress(FileNotFoundError):
        for path in set(directory.iterdir()) - kept_paths:
            path.unlink(missing_ok=True)


def read_archive_size(path: Path) -> int:
    """Return the size of the archive's prefix to which the checkpoint at `path` refers."""
    with path.open("rb") as file:
        return int(HEADER.unpack(file.read(HEADER.size).ljust(HEADER.size, b"\0"))[1])


def get_archive_path(store_directory: Path) -> Path:
    return store_directory / CURRENT_NAME / ARCHIVE_NAME
