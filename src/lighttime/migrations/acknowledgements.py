"""Releases up to 0.4.0 left an empty file in `acknowledged/` for the number 0."""

from pathlib import Path
from typing import Final

from lighttime.plan.file_system import sync_path

_MARKER_NAME: Final = "format-2"  # from its creation on, an empty file is a damaged one


def may_have_empty_files(directory: Path) -> bool:
    return not (directory / _MARKER_NAME).exists()


def migrate_acknowledgements(directory: Path) -> None:
    """Write 0 to each empty file. The caller excludes concurrent calls, and syncs `directory`."""
    if may_have_empty_files(directory):
        for path in directory.glob("[0-9]*"):
            if not path.stat().st_size:
                path.write_bytes(b"0\n")
                sync_path(path)
        (directory / _MARKER_NAME).touch()
