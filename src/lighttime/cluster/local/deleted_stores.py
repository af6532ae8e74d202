"""Keeps the last confirmed frames of a run on one machine whose directory is deleted while it runs.

`mv` to another file system copies the directory and then deletes it, and the nodes commit in
between. Only their shared memory can show that the copy lacks those commits.
"""

import contextlib
import os
from pathlib import Path
from typing import Final

import msgspec

from lighttime.cluster.durable_files import read_record, write_record
from lighttime.store.interface import FrameId
from lighttime.store.layout import get_watermark_path
from lighttime.store.watermark import raise_watermark, read_watermark

_SUFFIX: Final = ".watermark"


class _DeletedStores(msgspec.Struct, frozen=True):
    directory: bytes  # where the run was
    frames: dict[int, FrameId]  # by node


def get_memory_watermark_path(runtime_directory: Path, node: int) -> Path:
    return runtime_directory / f"{node}{_SUFFIX}"


def has_memory_watermarks(runtime_directory: Path) -> bool:
    return any(runtime_directory.glob(f"*{_SUFFIX}"))


def _get_record_path(runtime_directory: Path, run_id: str) -> Path:
    """Unlike the name of `runtime_directory`, this one is the same for a copy of the run."""
    return runtime_directory.with_name(f"lighttime-{run_id}.deleted")


def save_deleted_frames(directory: Path, runtime_directory: Path, run_id: str) -> None:
    """Record the watermarks in `runtime_directory`, whose nodes must be dead."""
    frames = {int(p.stem): read_watermark(p) for p in runtime_directory.glob(f"*{_SUFFIX}")}
    if any(frame.sequence for frame in frames.values()):
        record = _DeletedStores(os.fsencode(directory.resolve()), frames)
        write_record(_get_record_path(runtime_directory, run_id), record, sync=False)


def require_deleted_frames(directory: Path, runtime_directory: Path, run_id: str) -> None:
    """Raise the watermarks of `directory` to those of its original, if that one is gone."""
    path = _get_record_path(runtime_directory, run_id)
    is_own = path.exists() and path.lstat().st_uid == os.geteuid()
    if not (is_own and (record := read_record(path, _DeletedStores))):
        return
    original = Path(os.fsdecode(record.directory))
    with contextlib.suppress(OSError):
        has_run = run_id.encode() in (original / "run.json").read_bytes()
        if has_run and not original.samefile(directory):
            return  # `directory` is a copy that continues separately
    for node, frame in record.frames.items():
        raise_watermark(get_watermark_path(directory, node), frame)
    path.unlink(missing_ok=True)
