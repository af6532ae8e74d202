"""Small JSON records that are replaced atomically and survive power loss."""

from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import msgspec

from lighttime.plan.errors import InputError
from lighttime.plan.file_system import replace_file, sync_path

RecordT = TypeVar("RecordT")


def write_record(path: Path, record: object, *, sync: bool = True) -> None:
    """Replace `path` with `record` as JSON."""
    with replace_file(path, sync=sync) as temporary_path:
        temporary_path.write_bytes(msgspec.json.encode(record))
    if sync:
        sync_path(path.parent)


def read_record(
    path: Path, record_type: type[RecordT], migrate: Callable[[bytes], bytes] = bytes
) -> RecordT | None:
    """Return the JSON record at `path`, or None if there is no such file."""
    try:
        return msgspec.json.decode(migrate(path.read_bytes()), type=record_type)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error
