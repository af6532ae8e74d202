"""Saves each received bundle as one file, even if the process is killed at any point.

A payload is synced under a hidden staging name and then hard-linked to its final name, which is
atomic and never replaces a file. The staging name stays until the node has the acknowledgement,
so if the bundle is received again, a link count above 1 shows that it was already saved.
"""

import ctypes
import hashlib
import itertools
import os
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import Final

from lighttime.client.conversion import MAX_NAME_SIZE
from lighttime.client.errors import CorruptPayloadError
from lighttime.client.model import Bundle
from lighttime.store.file_io import create_directory, start_writeback

STAGING_PREFIX: Final = ".lighttime-"
# From this many files on, one sync of the file system is faster than one per file.
MIN_SYNCFS_COUNT: Final = 32
_MAX_EXTENSION_SIZE: Final = 32
_UNSAFE_CHARACTERS: Final = re.compile(r"[/\x00-\x1f\x7f-\x9f]")
_libc: Final = ctypes.CDLL(None, use_errno=True)

ChunkReader = Callable[[Bundle], Iterable[bytes | memoryview]]
# A file name, None if an earlier process saved the bundle, or why it was not saved.
SaveResult = str | CorruptPayloadError | None


def choose_file_name(bundle: Bundle) -> str:
    """Return a single path component: the bundle's name if it is usable, else its number."""
    name = _UNSAFE_CHARACTERS.sub("_", bundle.name)
    if name in ("", ".", "..") or name.startswith(STAGING_PREFIX):
        return f"bundle-{bundle.number:06}"
    return name


def _generate_candidates(name: str) -> Iterator[str]:
    """Yield "STEM.1.EXTENSION", "STEM.2.EXTENSION" and so on."""
    stem, extension = os.path.splitext(os.fsencode(name))
    if len(extension) > _MAX_EXTENSION_SIZE:
        stem, extension = stem + extension, b""
    for index in itertools.count(1):
        suffix = b".%d%s" % (index, extension)
        yield os.fsdecode(stem[: MAX_NAME_SIZE - len(suffix)] + suffix)


def _sync_file_system(fd: int) -> None:
    """Call syncfs, which reports the writeback errors since `fd` was opened."""
    if _libc.syncfs(fd):
        number = ctypes.get_errno()
        raise OSError(number, os.strerror(number))


class OutputDirectory(AbstractContextManager["OutputDirectory"]):
    """Files in `directory`. `mailbox_name` identifies the run and the endpoint."""

    def __init__(self, directory: Path, mailbox_name: str) -> None:
        create_directory(directory)
        self.path = directory
        self._fd = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        digest = hashlib.sha256(os.fsencode(mailbox_name)).hexdigest()
        self._prefix = f"{STAGING_PREFIX}{digest[:16]}-"
        self._candidates: dict[str, Iterator[str]] = {}  # for the names that have collided

    def __exit__(self, *exception: object) -> None:
        os.close(self._fd)

    def remove_acknowledged(self, acknowledged_number: int) -> None:
        """Remove the staging names that a killed process left after its acknowledgement."""
        for path in self.path.glob(f"{self._prefix}*"):
            match = re.fullmatch(r"(\d+)-[\d.]+", path.name.removeprefix(self._prefix))
            if match and int(match[1]) <= acknowledged_number:
                path.unlink()

    def save_bundles(self, bundles: list[Bundle], read_chunks: ChunkReader) -> list[SaveResult]:
        """Save durably, and return the result for each bundle."""
        syncs_each_file = len(bundles) < MIN_SYNCFS_COUNT
        results: dict[int, SaveResult] = {}
        staged: list[Bundle] = []
        try:
            for bundle in bundles:
                try:
                    if self._stage_bundle(bundle, read_chunks, syncs_each_file):
                        staged.append(bundle)
                except CorruptPayloadError as error:
                    results[bundle.number] = error
            if not syncs_each_file:
                _sync_file_system(self._fd)
        except Exception:
            self.remove_staged(staged)
            raise
        results |= {bundle.number: self._link_bundle(bundle) for bundle in staged}
        os.fsync(self._fd)
        return [results.get(bundle.number) for bundle in bundles]

    def remove_staged(self, bundles: list[Bundle]) -> None:
        """Finish saved bundles that cannot be received again."""
        for bundle in bundles:
            with suppress(FileNotFoundError):
                os.unlink(self._get_staging_name(bundle), dir_fd=self._fd)

    def _get_staging_name(self, bundle: Bundle) -> str:
        # The creation time differs between runs that used the same run directory.
        return f"{self._prefix}{bundle.number}-{bundle.creation_time:.9f}"

    def _stage_bundle(self, bundle: Bundle, read_chunks: ChunkReader, syncs: bool) -> bool:
        """Write the staged file. Return False if `bundle` is already saved."""
        name = self._get_staging_name(bundle)
        try:
            fd = os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666, dir_fd=self._fd)
        except FileExistsError:
            if os.lstat(name, dir_fd=self._fd).st_nlink > 1:
                return False
            os.unlink(name, dir_fd=self._fd)
            return self._stage_bundle(bundle, read_chunks, syncs)
        try:
            offset = 0
            for chunk in read_chunks(bundle):
                size = 0
                while size < len(chunk):
                    size += os.write(fd, chunk[size:])
                if size < bundle.size:
                    start_writeback(fd, offset, size)
                offset += size
            if syncs:
                os.fsync(fd)
        except BaseException:
            os.unlink(name, dir_fd=self._fd)
            raise
        finally:
            os.close(fd)
        return True

    def _link_bundle(self, bundle: Bundle) -> str:
        staging_name = self._get_staging_name(bundle)
        name = original_name = choose_file_name(bundle)
        while True:
            try:
                os.link(staging_name, name, src_dir_fd=self._fd, dst_dir_fd=self._fd)
            except FileExistsError:
                candidates = _generate_candidates(original_name)
                name = next(self._candidates.setdefault(original_name, candidates))
            else:
                return name
