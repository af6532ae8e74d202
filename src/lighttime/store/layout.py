"""The files of a store directory, and their atomic replacement."""

import os
import shutil
from collections.abc import Callable, Iterable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Final, Literal
from urllib.parse import quote

import msgspec

from lighttime.plan.file_system import shorten_name, sync_path
from lighttime.store.errors import CorruptStoreError
from lighttime.store.file_io import (
    create_directory,
    create_entry,
    open_or_create_file,
    read_prefix,
    read_range,
    write_range,
)
from lighttime.store.log_format import (
    SECTOR_SIZE,
    LogData,
    Offset,
    Segment,
    find_active_segment,
    parse_segment,
)
from lighttime.store.unsynced_files import forget_files, sync_tracked_file, track_file

FileName = Literal["log-0", "log-1", "ledger", "payload", "restored"]
LOG_NAMES: Final[tuple[FileName, FileName]] = ("log-0", "log-1")
ARCHIVE_NAME: Final = "ledger"
PAYLOAD_NAME: Final = "payload"
RESTORED_NAME: Final = "restored"  # exists from a catch-up until the next snapshot
SUMMARY_NAME: Final = "summary"  # see `log_summary`
CURRENT_NAME: Final = "current"
WATERMARK_NAME: Final = "watermark"
TERM_NAME: Final = "term"
STORE_SYNC_NAME: Final = "store-sync"  # in a mirror: the last frame that its store has synced too
MIN_LINKED_SIZE: Final = 1 << 20  # a smaller payload file is copied as fast as the log
_STAGING_NAME: Final = "staging"
_PREVIOUS_NAME: Final = "previous"
_NO_DATA: Final = memoryview(b"")


class FileRange(msgspec.Struct, array_like=True, tag=True):
    """The unit in which a store is copied."""

    name: FileName
    offset: Offset = 0
    data: memoryview = _NO_DATA


def encode_file_name(node_name: str) -> str:
    """Return `node_name` as a single path component."""
    name = quote(node_name, safe="")
    return shorten_name(f"%2E{name[1:]}" if name.startswith(".") else name)


def get_store_directory(run_directory: Path, node_name: str) -> Path:
    return run_directory / "nodes" / encode_file_name(node_name)


def get_watermark_path(run_directory: Path, node: int) -> Path:
    """Return the path of the watermark of `node` that lies outside its store."""
    return run_directory / "control" / "witnesses" / str(node)


def get_witness_path(mirror_directory: Path, node: int, first_epoch: int = 0) -> Path:
    return mirror_directory / f"{node}-{first_epoch}.witness"


def read_active_segment(
    files_directory: Path, parse_log: Callable[[LogData], Segment] = parse_segment
) -> tuple[int, Segment]:
    """Return the index and content of the current log file in `files_directory`."""
    for name in (*LOG_NAMES, ARCHIVE_NAME, PAYLOAD_NAME):
        if not (files_directory / name).is_file():
            raise CorruptStoreError(f"{files_directory / name} is missing")
    with ExitStack() as stack:
        files = [stack.enter_context((files_directory / name).open("rb")) for name in LOG_NAMES]
        fds = [file.fileno() for file in files]
        return find_active_segment(
            [bytes(read_range(fd, 0, SECTOR_SIZE)) for fd in fds],
            lambda index: read_prefix(fds[index], os.fstat(fds[index]).st_size),
            parse_log,
        )


def find_current_directory(directory: Path) -> Path | None:
    """Return the subdirectory that has the store's files, or None for an empty store."""
    current = directory / CURRENT_NAME
    if not current.exists() and (directory / _PREVIOUS_NAME).exists():
        # `install_files` was interrupted.
        create_entry(current, (directory / _PREVIOUS_NAME).rename)
    if not current.exists():
        return None
    sync_path(directory)  # a killed process may have left its rename unsynced
    return current


def has_files(directory: Path) -> bool:
    """Return whether `find_current_directory` would find any, without changing `directory`."""
    return any((directory / name).exists() for name in (CURRENT_NAME, _PREVIOUS_NAME))


def create_staging_directory(directory: Path) -> Path:
    """Return an empty subdirectory for the files that will replace the current ones."""
    staging = directory / _STAGING_NAME
    forget_files(staging)
    shutil.rmtree(staging, ignore_errors=True)
    create_entry(directory, create_directory)
    create_entry(staging, lambda path: path.mkdir(0o700))
    return staging


def stage_ranges(staging: Path, ranges: Iterable[FileRange]) -> None:
    for file_range in ranges:
        fd = open_or_create_file(staging / file_range.name)
        try:
            track_file(staging / file_range.name, fd)
            write_range(fd, file_range.offset, file_range.data)
        finally:
            os.close(fd)


def link_payload_file(directory: Path, staging: Path) -> bool:
    """Give `staging` the payload file of the replica in `directory`, if that is large.

    Once `staging` is installed, call `remove_linked_replica` before writing to that file.
    """
    path = directory / CURRENT_NAME / PAYLOAD_NAME
    with suppress(OSError):
        if path.stat().st_size >= MIN_LINKED_SIZE:
            os.link(path, staging / PAYLOAD_NAME)
            return True
    return False


def remove_linked_replica(directory: Path, payload_fd: int) -> None:
    """Delete the replica in `directory` if `payload_fd` is its payload file too."""
    with suppress(FileNotFoundError):
        if os.path.samestat((directory / CURRENT_NAME / PAYLOAD_NAME).stat(), os.fstat(payload_fd)):
            shutil.rmtree(directory, ignore_errors=True)
            sync_path(directory.parent)


def install_files(staging: Path) -> Path:
    """Durably replace the current files with those in `staging`; return their new directory."""
    for path in staging.iterdir():
        sync_tracked_file(path)
    sync_path(staging)
    current = staging.with_name(CURRENT_NAME)
    previous = staging.with_name(_PREVIOUS_NAME)
    if current.exists():
        shutil.rmtree(previous, ignore_errors=True)
        create_entry(previous, current.rename)
    create_entry(current, staging.rename)
    sync_path(current.parent)
    shutil.rmtree(previous, ignore_errors=True)
    return current
