"""Atomic file replacement, and fsync by path."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final

from xxhash import xxh3_64_hexdigest

MAX_NAME_SIZE: Final = 255  # bytes of a path component


def shorten_name(name: str, max_size: int = MAX_NAME_SIZE) -> str:
    """Return `name`, with its end replaced by a hash if it exceeds `max_size` bytes."""
    data = os.fsencode(name)
    if len(data) <= max_size:
        return name
    suffix = f"~{xxh3_64_hexdigest(data)}"
    return data[: max_size - len(suffix)].decode(errors="ignore") + suffix


def sync_path(path: Path) -> None:
    """Call fsync on the file or directory at `path`."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def sync_tree(directory: Path) -> None:
    """Make `directory`, its content and its own directory entry durable."""
    for path in (*directory.rglob("*"), directory, directory.parent):
        sync_path(path)


@contextmanager
def attribute_errors(path: Path) -> Iterator[None]:
    """Give `path` to the block's OSErrors that name no file, such as those of a write."""
    try:
        yield
    except OSError as error:
        if error.strerror and error.filename is None:
            error.filename = os.fspath(path)
        raise


def describe_error(error: BaseException) -> str:
    """Return one line; for an OSError, its path and its reason."""
    if not isinstance(error, OSError) or not error.strerror:
        return str(error)
    return error.strerror if error.filename is None else f"{error.filename}: {error.strerror}"


@contextmanager
def replace_file(
    path: Path, *, sync: bool = True, temporary_path: Path | None = None
) -> Iterator[Path]:
    """Yield a temporary path to write, and rename it to `path` unless the block raises.

    With `sync`, the content is durable before the rename; the caller syncs `path.parent`. The
    default `temporary_path` is unique, so it permits concurrent writers.
    """
    unique_name = shorten_name(f".{path.name}.{os.urandom(4).hex()}")
    temporary_path = temporary_path or path.with_name(unique_name)
    try:
        # fsync reports the writeback errors that occur while its descriptor is open.
        with attribute_errors(path), temporary_path.open("wb") as file:
            yield temporary_path
            if sync:
                os.fsync(file.fileno())
        temporary_path.replace(path)
    except BaseException:
        temporary_path.unlink(missing_ok=True)
        raise


@contextmanager
def stage_output(path: Path, content: bytes) -> Iterator[None]:
    """Write `content` durably beside `path`, and replace `path` unless the block raises.

    `path` is a user's choice: a symbolic link and the file's mode are kept, and a device or pipe
    is written directly.
    """
    with suppress(FileNotFoundError):
        path.stat()  # raises OSError for a loop of symbolic links
    if path.exists() and not path.is_file():
        path.write_bytes(content)
        yield
        return
    with replace_file(path.resolve(), sync=False) as temporary_path:
        temporary_path.write_bytes(content)
        sync_path(temporary_path)
        if path.exists():
            temporary_path.chmod(path.stat().st_mode)
        yield


def write_output(path: Path, content: bytes) -> None:
    """Replace the file at `path`; on an error, such as a full disk, it is unchanged."""
    with stage_output(path, content):
        pass
