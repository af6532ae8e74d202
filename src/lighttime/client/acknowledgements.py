"""RUN/acknowledged: for each mailbox, the last number acknowledged since the run's end.

Only one run directory may have these numbers, and none may disappear, or bundles would repeat.
"""

import contextlib
import ctypes
import fcntl
import os
import secrets
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from lighttime.migrations.acknowledgements import may_have_empty_files, migrate_acknowledgements
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import replace_file, sync_path
from lighttime.store.file_io import create_directory

DIRECTORY_NAME: Final = "acknowledged"
RECORD_PATH: Final = Path("control", "acknowledged.json")
_UNKNOWN_MARKER_NAME: Final = "unknown"  # exists if another run directory may have the numbers
_STAMP_PREFIX: Final = "acknowledged.stamp-"
_AT_FDCWD: Final = -100
_STATX_BTIME: Final = 0x800
_STATX: Final = struct.Struct("=I76xqI164x")  # the mask and the birth time of `struct statx`


class _Record(msgspec.Struct, frozen=True):
    """It is outside RUN/acknowledged, so it outlasts a deletion. Releases up to 0.5.0 have none."""

    directory_id: str = ""  # the inode of the run directory, and the birth time of the stamp
    # Each update replaces the stamp, so a restore must create the earlier one again. It is a
    # directory, since a backup's hard link would preserve a file.
    stamp_name: str = _STAMP_PREFIX
    file_names: frozenset[str] = frozenset()  # each is recorded before its first acknowledgement
    is_copy: bool = False  # the marker has been written


def _write_file(path: Path, content: bytes) -> None:
    with replace_file(path) as temporary_path:
        temporary_path.write_bytes(content)
    sync_path(path.parent)


def _read_birth_time(path: Path) -> int:
    """Without one, return the ctime: no copy has that either, but a link or `chown` changes it."""
    buffer = ctypes.create_string_buffer(_STATX.size)
    ctypes.CDLL(None).statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer)
    mask, seconds, nanoseconds = _STATX.unpack(buffer)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else path.stat().st_ctime_ns


class Acknowledgements:
    def __init__(self, run_directory: Path) -> None:
        self._run_directory = run_directory
        self._record_path = run_directory / RECORD_PATH
        self.directory = run_directory / DIRECTORY_NAME
        self.marker_path = self.directory / _UNKNOWN_MARKER_NAME

    def claim_directory(self, *, has_other_collector: bool = False) -> None:
        """Record that this run directory has the numbers, or mark it if another one may."""
        with self._lock_record():
            self._update_record(has_other_collector)

    def create_file(self, name: str) -> Path:
        """Return the path of the file `name`, which is created with 0 unless it has existed."""
        path = self.directory / name
        with self._lock_record():
            record = self._update_record(False)
            create_directory(self.directory)
            if not record.file_names:
                migrate_acknowledgements(self.directory)
            if name not in record.file_names and not path.exists():
                _write_file(path, b"0\n")
            sync_path(self.directory)
            names = record.file_names.union(item.name for item in self.directory.glob("[0-9]*"))
            self._write_record(record, replace(record, file_names=names))
        return path

    def read_number(self, name: str, subject: str) -> int:
        """Raise InputError if the file `name`, which is about `subject`, is missing or damaged."""
        path, names = self.directory / name, self._read_record().file_names
        try:
            default = b"0" if not names and may_have_empty_files(self.directory) else b""
            return int(path.read_bytes() or default)
        except FileNotFoundError:
            if name not in names:
                return 0
            problem = "missing"
        except ValueError:
            problem = "damaged"
        raise InputError(
            f"{path} is {problem}, so it is unknown which {subject} were acknowledged since the "
            "run's end. Write the last acknowledged number to that file, or write 0 to get the "
            "acknowledged ones again"
        )

    @contextlib.contextmanager
    def _lock_record(self) -> Iterator[None]:
        create_directory(self._record_path.parent)
        descriptor = os.open(self._record_path.parent, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)

    def _update_record(self, has_other_collector: bool) -> _Record:
        """Deleting the marker overrides it, but deleting all of RUN/acknowledged does not."""
        record = self._read_record()
        is_copy = (
            has_other_collector
            or record.directory_id not in ("", self._read_directory_id(record.stamp_name))
            or (record.is_copy and not self.directory.exists())
        )
        if is_copy:
            create_directory(self.directory)
            _write_file(self.marker_path, b"another run directory may have served receivers\n")
        is_marked = record.is_copy or self.marker_path.exists()
        name = f"{_STAMP_PREFIX}{secrets.token_hex(8)}"
        create_directory(self._record_path.with_name(name))
        directory_id = self._read_directory_id(name)
        updated = replace(record, directory_id=directory_id, stamp_name=name, is_copy=is_marked)
        self._write_record(record, updated)
        for path in self._record_path.parent.glob(f"{_STAMP_PREFIX}*"):
            if path.name != name:
                path.rmdir()
        sync_path(self._record_path.parent)
        return updated

    def _read_directory_id(self, stamp_name: str) -> str:
        try:
            birth_time = _read_birth_time(self._record_path.with_name(stamp_name))
        except FileNotFoundError:
            return ""
        return f"{self._run_directory.stat().st_ino:x}-{birth_time:x}"

    def _read_record(self) -> _Record:
        try:
            return msgspec.json.decode(self._record_path.read_bytes(), type=_Record)
        except FileNotFoundError:
            return _Record()
        except msgspec.DecodeError:  # it names no directory, so this one counts as a copy
            return _Record("damaged")

    def _write_record(self, previous: _Record, record: _Record) -> None:
        if record != previous:
            _write_file(self._record_path, msgspec.json.encode(record))
