"""Small JSON records that are replaced atomically and survive power loss."""

from collections.abc import Callable
from functools import lru_cache
from pathlib import Path
from typing import Any, Final, TypeVar, cast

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


def _decode_record(data: bytes, record_type: Any, migrate: Callable[[bytes], bytes]) -> object:
    return msgspec.json.decode(migrate(data), type=record_type)


_decode_shared_record: Final[Callable[..., object]] = lru_cache(maxsize=8)(_decode_record)


def read_record(
    path: Path,
    record_type: type[RecordT],
    migrate: Callable[[bytes], bytes] = bytes,
    *,
    is_shared: bool = False,
) -> RecordT | None:
    """Return the JSON record at `path`, or None if there is no such file.

    With `is_shared`, the same bytes are decoded once, so the caller must not modify the result.
    """
    decode_record = _decode_shared_record if is_shared else _decode_record
    try:
        return cast("RecordT", decode_record(path.read_bytes(), record_type, migrate))
    except (FileNotFoundError, NotADirectoryError):
        return None
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error
