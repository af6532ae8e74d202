"""Tells a run directory from a copy of it, and from a backup that was restored in place.

No copy of a file has its ctime. `control/identity` never changes, so its ctime names the directory,
but an incremental restore skips it. Each vote therefore records the ctime of a new *stamp* file,
and deletes the previous one. A restored vote names a stamp that is missing, or has another ctime.
"""

import contextlib
import secrets
from pathlib import Path
from typing import Final

import msgspec

from lighttime.cluster.consensus.voter import VoterState
from lighttime.cluster.consensus.voter_file import VOTER_FILE_NAME
from lighttime.cluster.durable_files import read_record, write_record
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import sync_path

_IDENTITY_NAME: Final = "identity"
_STAMP_PREFIX: Final = "stamp-"


class _Stamp(msgspec.Struct, frozen=True):
    """The default matches no file."""

    name: str = _STAMP_PREFIX
    ctime: int = 0


class _StampRecord(msgspec.Struct, frozen=True):
    """The identity file, or the keys beside the `VoterState`. Up to 0.5.0, neither has them."""

    stamp: _Stamp | None = None
    identity_ctime: int | None = None  # of the identity that has cast the vote


def _read_ctime(path: Path) -> int | None:
    try:
        return path.stat().st_ctime_ns
    except (FileNotFoundError, NotADirectoryError):
        return None


def _read_stamp_record(path: Path) -> _StampRecord:
    with contextlib.suppress(InputError):
        return read_record(path, _StampRecord) or _StampRecord()
    return _StampRecord()


def _read_stamp(control_directory: Path, identity_ctime: int) -> _Stamp | None:
    """Return the stamp of the identity's last vote, or else its first one."""
    record = _read_stamp_record(control_directory / VOTER_FILE_NAME)
    if record.identity_ctime != identity_ctime:
        record = _read_stamp_record(control_directory / _IDENTITY_NAME)
    return record.stamp


def _create_stamp(control_directory: Path) -> _Stamp:
    path = control_directory / f"{_STAMP_PREFIX}{secrets.token_hex(8)}"
    write_record(path, "the ctime of this file shows that the vote is current; do not change it")
    return _Stamp(path.name, path.stat().st_ctime_ns)


def read_identity_ctime(control_directory: Path) -> int | None:
    """Return None if the directory has no identity, or its vote was restored, lost or damaged."""
    identity_ctime = _read_ctime(control_directory / _IDENTITY_NAME)
    previous_stamp = None
    while identity_ctime is not None:  # another process may be replacing the stamp
        stamp = _read_stamp(control_directory, identity_ctime)
        if stamp is None or _read_ctime(control_directory / stamp.name) == stamp.ctime:
            return identity_ctime
        if stamp == previous_stamp:
            break
        previous_stamp = stamp
    return None


def create_identity(control_directory: Path) -> None:
    record = _StampRecord(_create_stamp(control_directory))
    write_record(control_directory / _IDENTITY_NAME, record)


def write_stamped_state(path: Path, state: VoterState) -> None:
    """Replace the vote at `path`. A directory whose stamp does not match never gets one again."""
    directory = path.parent
    identity_ctime = _read_ctime(directory / _IDENTITY_NAME)
    stamp = _Stamp() if read_identity_ctime(directory) is None else _create_stamp(directory)
    record = _StampRecord(stamp, identity_ctime)
    write_record(path, msgspec.structs.asdict(state) | msgspec.structs.asdict(record))


def delete_previous_stamps(control_directory: Path) -> None:
    """Call this before each answer to a proposer, which may repeat an interrupted request."""
    identity_ctime = read_identity_ctime(control_directory)
    if identity_ctime is None or not (stamp := _read_stamp(control_directory, identity_ctime)):
        return
    for path in control_directory.glob(f"{_STAMP_PREFIX}*"):
        if path.name != stamp.name:
            path.unlink()
            sync_path(control_directory)
