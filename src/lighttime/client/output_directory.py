"""Saves each received bundle as one file, even if the process is killed at any point.

A payload is synced under a hidden staging name. That name is then added to a durable list, and the
file is renamed, which is atomic and never replaces a file. A name that is listed but absent
therefore shows that its bundle was saved, whatever has become of the file since. The name stays
listed until the node has the acknowledgement. A lock admits one process per mailbox.

Without that kind of rename, the file is linked instead. If a kill follows and the directory lacks
the link, the user must decide whether the bundle was saved.
"""

import ctypes
import errno
import fcntl
import hashlib
import itertools
import os
import re
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Final

from lighttime.client.conversion import MAX_NAME_SIZE
from lighttime.client.errors import ClientError, CorruptPayloadError, EndpointBusyError
from lighttime.client.model import Bundle
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import attribute_errors, replace_file, sync_path
from lighttime.store.file_io import create_directory, start_writeback

STAGING_PREFIX: Final = ".lighttime-"
# From this many files on, one sync of the file system is faster than one per file.
MIN_SYNCFS_COUNT: Final = 32
_MAX_EXTENSION_SIZE: Final = 32
_UNSAFE_CHARACTERS: Final = re.compile(r"[/\x00-\x1f\x7f-\x9f]")
_RENAME_NOREPLACE: Final = 1
_CLOCK_POLL_SECONDS: Final = 0.001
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
    stem, extension = os.path.splitext(name)
    if len(os.fsencode(extension)) > _MAX_EXTENSION_SIZE:
        stem, extension = name, ""
    for index in itertools.count(1):
        while len(os.fsencode(candidate := f"{stem}.{index}{extension}")) > MAX_NAME_SIZE:
            stem = stem[:-1]
        yield candidate


@contextmanager
def _hold_lock_file(path: Path) -> Iterator[None]:
    """Lock `path`, and remove it afterwards. Raise `EndpointBusyError` if it is locked."""
    while True:
        with path.open("ab") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise EndpointBusyError(
                    f"{path.parent}: another process is saving the same bundles here; continue or "
                    "end that process"
                ) from None
            # Its previous holder may have removed the file meanwhile.
            if path.exists() and os.path.samestat(os.fstat(file.fileno()), path.stat()):
                try:
                    yield
                finally:
                    path.unlink(missing_ok=True)
                return


def _may_have_been_linked(path: Path) -> bool:
    """A link changes the inode, also if it is removed again. So does a backup."""
    status = path.lstat()
    return status.st_nlink > 1 or status.st_ctime_ns != status.st_mtime_ns


class OutputDirectory(AbstractContextManager["OutputDirectory"]):
    """Files in `directory`. `mailbox_name` identifies the run and the endpoint."""

    def __init__(self, directory: Path, mailbox_name: str) -> None:
        create_directory(directory)
        self.path = directory
        digest = hashlib.sha256(os.fsencode(mailbox_name)).hexdigest()
        self._prefix = f"{STAGING_PREFIX}{digest[:16]}-"
        self._list_path = directory / f"{self._prefix}saved"
        self._partial_path = directory / f"{self._prefix}partial"
        self._linking_path = directory / f"{self._prefix}linking"  # names the latest linked file
        self._version_path = directory / f"{self._prefix}version"
        # Has the staged files that may have been saved. Their names are listed.
        self._uncertain_directory = directory / f"{self._prefix}uncertain"
        self._candidates: dict[str, Iterator[str]] = {}  # for the names that have collided
        self._sync_error = 0
        with ExitStack() as resources:
            self._fd = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
            resources.callback(os.close, self._fd)
            resources.enter_context(_hold_lock_file(directory / f"{self._prefix}lock"))
            self._saved_names = self._read_list()  # the staging names of unacknowledged files
            self._discard_staged_files()
            self._resources = resources.pop_all()
        # Creating, syncing and renaming files take similar times, so batches overlap in them.
        self._stager = ThreadPoolExecutor(1)
        self._linker = ThreadPoolExecutor(1)

    def __exit__(self, error_type: object, error: object, traceback: object) -> None:
        self._stager.shutdown()
        self._linker.shutdown()
        with self._resources:
            self._discard_staged_files()
            if not isinstance(error, ClientError):  # an unreachable node may be being restored
                self._version_path.unlink(missing_ok=True)

    def read_store_version(self) -> str:
        """Return what a process that was killed or lost its node has recorded, or ""."""
        with suppress(FileNotFoundError):
            return self._version_path.read_text(errors="replace")
        return ""

    def record_store_version(self, version: str) -> None:
        """The file is a lower bound, so it is not synced. `version` never gets shorter."""
        with attribute_errors(self.path):
            fd = os.open(self._version_path, os.O_WRONLY | os.O_CREAT, 0o666)
            try:
                os.write(fd, version.encode())
            finally:
                os.close(fd)

    def forget_acknowledged(self, acknowledged_number: int) -> None:
        """Forget the bundles that a killed process had acknowledged."""
        self._saved_names = {
            name
            for name in self._saved_names
            if int(name.removeprefix(self._prefix).partition("-")[0]) > acknowledged_number
        }

    def start_saving(
        self, bundles: list[Bundle], read_chunks: ChunkReader
    ) -> Future[list[SaveResult]]:
        """Start to save durably. `read_chunks` is called before the return, for absent payloads."""
        self._check_uncertain_files(bundles)
        stage_bundles = partial(self._stage_bundles, bundles, read_chunks)
        if all(len(bundle.payload) == bundle.size for bundle in bundles):
            get_results = self._stager.submit(stage_bundles).result
            return self._linker.submit(lambda: self._link_bundles(bundles, get_results()))
        return self._linker.submit(self._link_bundles, bundles, stage_bundles())

    def remove_saved_records(self, bundles: list[Bundle]) -> None:
        """Finish saved bundles that cannot be received again."""
        self._saved_names.difference_update(list(map(self._get_staging_name, bundles)))

    def _check_uncertain_files(self, bundles: list[Bundle]) -> None:
        """Refuse a bundle that may have been saved, at any size: an edit changes every link."""
        if not self._uncertain_directory.exists():
            return
        for bundle in bundles:
            path = self._uncertain_directory / self._get_staging_name(bundle)
            if path.name in self._saved_names and path.exists():
                raise InputError(
                    f"a killed process may have saved {choose_file_name(bundle)} before it left "
                    f"{self.path}. If you have that file, delete {path}. If not, move that hidden "
                    f"file, which may be incomplete, to {self.path} under the same hidden name, to "
                    "receive the bundle again. Do the same for the other hidden files beside it, "
                    "and repeat the command"
                )

    def _resolve_linked_file(self, path: Path) -> None:
        """List the staged file `path`, which may have been linked, and delete or move it."""
        inodes = set()
        for other_path in self.path.iterdir():
            if not other_path.name.startswith(STAGING_PREFIX):
                with suppress(FileNotFoundError):
                    inodes.add(other_path.lstat().st_ino)
        self._saved_names.add(path.name)
        self._write_list(self._saved_names)
        if path.lstat().st_ino in inodes:
            path.unlink()
        else:
            create_directory(self._uncertain_directory)
            path.rename(self._uncertain_directory / path.name)
            sync_path(self._uncertain_directory)

    def _discard_staged_files(self) -> None:
        """Remove the staged files, once the list has only the names of saved bundles."""
        if self._linking_path.exists():
            path = self.path / self._linking_path.read_text()
            if path.is_file() and _may_have_been_linked(path):
                self._resolve_linked_file(path)
            self._linking_path.unlink()
        staged_paths = list(self.path.glob(f"{self._prefix}[0-9]*"))
        self._saved_names -= {path.name for path in staged_paths}
        if self._saved_names != self._read_list():  # on a full disk, a write would fail
            self._write_list(self._saved_names)
        staged_paths += [
            path
            for path in self._uncertain_directory.glob("*")
            if path.name not in self._saved_names
        ]
        for path in (*staged_paths, self._partial_path):
            path.unlink(missing_ok=True)
        with suppress(OSError):  # it is absent or not empty
            self._uncertain_directory.rmdir()

    def _read_list(self) -> set[str]:
        return set(self._list_path.read_text().split() if self._list_path.exists() else ())

    def _write_list(self, names: set[str]) -> None:
        if names:
            with replace_file(self._list_path, temporary_path=self._partial_path):
                self._partial_path.write_text("\n".join(names))
        else:
            self._list_path.unlink(missing_ok=True)
        os.fsync(self._fd)

    def _stage_bundles(
        self, bundles: list[Bundle], read_chunks: ChunkReader
    ) -> dict[int, SaveResult]:
        """Return the results of the bundles that are not staged, by number."""
        results: dict[int, SaveResult] = {}
        for bundle in bundles:
            try:
                with attribute_errors(self.path):
                    if not self._stage_bundle(bundle, read_chunks, len(bundles) < MIN_SYNCFS_COUNT):
                        results[bundle.number] = None
            except CorruptPayloadError as error:
                results[bundle.number] = error
        return results

    def _link_bundles(
        self, bundles: list[Bundle], results: dict[int, SaveResult]
    ) -> list[SaveResult]:
        with attribute_errors(self.path):
            if len(bundles) >= MIN_SYNCFS_COUNT:
                self._sync_file_system()
            os.fsync(self._fd)  # a listed name must not vanish in a power loss
            staged_names = {self._get_staging_name(b) for b in bundles if b.number not in results}
            self._write_list(staged_names | self._saved_names)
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

    def _get_staging_name(self, bundle: Bundle) -> str:
        # The creation time differs if a run was restored from a backup and reuses a number.
        return f"{self._prefix}{bundle.number}-{bundle.creation_time:.9f}"

    def _stage_bundle(self, bundle: Bundle, read_chunks: ChunkReader, syncs: bool) -> bool:
        """Write the staged file. Return False if `bundle` is already saved."""
        name = self._get_staging_name(bundle)
        if name in self._saved_names:
            return False
        fd = os.open(f"{self.path}/{name}", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o666)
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

    def _rename_exclusively(self, source: str, target: str) -> None:
        """Rename `source`, or raise FileExistsError if `target` exists."""
        arguments = self._fd, os.fsencode(source), self._fd, os.fsencode(target)
        if not _libc.renameat2(*arguments, _RENAME_NOREPLACE):
            return
        if (error_number := ctypes.get_errno()) != errno.EINVAL:
            raise OSError(error_number, os.strerror(error_number))
        # NFS lacks the flag. The link must get another timestamp than the last write.
        write_time = os.stat(source, dir_fd=self._fd).st_mtime_ns
        self._linking_path.write_text(source)
        while self._linking_path.stat().st_mtime_ns == write_time:
            time.sleep(_CLOCK_POLL_SECONDS)
            self._linking_path.touch()
        os.link(source, target, src_dir_fd=self._fd, dst_dir_fd=self._fd)
        os.unlink(source, dir_fd=self._fd)

    def _link_bundle(self, bundle: Bundle) -> str:
        staging_name = self._get_staging_name(bundle)
        name = original_name = choose_file_name(bundle)
        while True:
            try:
                self._rename_exclusively(staging_name, name)
            except FileExistsError:
                candidates = _generate_candidates(original_name)
                name = next(self._candidates.setdefault(original_name, candidates))
            else:
                self._saved_names.add(staging_name)
                return name
