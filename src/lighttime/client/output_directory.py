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
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, suppress
from functools import partial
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


class OutputDirectory(AbstractContextManager["OutputDirectory"]):
    """Files in `directory`. `mailbox_name` identifies the run and the endpoint."""

    def __init__(self, directory: Path, mailbox_name: str) -> None:
        create_directory(directory)
        self.path = directory
        self._fd = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        digest = hashlib.sha256(os.fsencode(mailbox_name)).hexdigest()
        self._prefix = f"{STAGING_PREFIX}{digest[:16]}-"
        self._candidates: dict[str, Iterator[str]] = {}  # for the names that have collided
        self._sync_error = 0
        # Creating, syncing and linking files take similar times, so batches overlap in them.
        self._stager = ThreadPoolExecutor(1)
        self._linker = ThreadPoolExecutor(1)

    def __exit__(self, *exception: object) -> None:
        self._stager.shutdown()
        self._linker.shutdown()
        os.close(self._fd)

    def remove_acknowledged(self, acknowledged_number: int) -> None:
        """Remove the staging names that a killed process left after its acknowledgement."""
        for path in self.path.glob(f"{self._prefix}*"):
            match = re.fullmatch(r"(\d+)-[\d.]+", path.name.removeprefix(self._prefix))
            if match and int(match[1]) <= acknowledged_number:
                path.unlink()

    def start_saving(
        self, bundles: list[Bundle], read_chunks: ChunkReader
    ) -> Future[list[SaveResult]]:
        """Start to save durably. `read_chunks` is called before the return, for absent payloads."""
        stage_bundles = partial(self._stage_bundles, bundles, read_chunks)
        if all(len(bundle.payload) == bundle.size for bundle in bundles):
            get_results = self._stager.submit(stage_bundles).result
            return self._linker.submit(lambda: self._link_bundles(bundles, get_results()))
        return self._linker.submit(self._link_bundles, bundles, stage_bundles())

    def remove_staged(self, bundles: list[Bundle]) -> None:
        """Finish saved bundles that cannot be received again."""
        self._linker.submit(self._unlink_bundles, bundles)

    def _stage_bundles(
        self, bundles: list[Bundle], read_chunks: ChunkReader
    ) -> dict[int, SaveResult]:
        """Return the results of the bundles that are not staged, by number."""
        results: dict[int, SaveResult] = {}
        for index, bundle in enumerate(bundles):
            try:
                if not self._stage_bundle(bundle, read_chunks, len(bundles) < MIN_SYNCFS_COUNT):
                    results[bundle.number] = None
            except CorruptPayloadError as error:
                results[bundle.number] = error
            except Exception:
                self._unlink_bundles([b for b in bundles[:index] if b.number not in results])
                raise
        return results

    def _link_bundles(
        self, bundles: list[Bundle], results: dict[int, SaveResult]
    ) -> list[SaveResult]:
        if len(bundles) >= MIN_SYNCFS_COUNT:
            self._sync_file_system()
        names = [
            results[b.number] if b.number in results else self._link_bundle(b) for b in bundles
        ]
        os.fsync(self._fd)
        return names

    def _sync_file_system(self) -> None:
        """syncfs reports an error only once, whichever staged files it concerns."""
        if _libc.syncfs(self._fd):
            self._sync_error = ctypes.get_errno()
        if self._sync_error:
            raise OSError(self._sync_error, os.strerror(self._sync_error))

    def _unlink_bundles(self, bundles: list[Bundle]) -> None:
        for bundle in bundles:
            with suppress(FileNotFoundError):  # a corrupt bundle has no file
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
