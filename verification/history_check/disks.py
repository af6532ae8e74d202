"""Mounts, fills and observes small ext4 file systems on loop devices. Mounting requires root."""

import contextlib
import errno
import fcntl
import os
import shutil
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from lighttime.plan.file_system import sync_path

MAX_HEADROOM_SIZE = 64 << 20  # stores keep this much, or a sixteenth of a disk, for their logs
MAX_ALLOCATION_SIZE = 1 << 20  # for one submission
SAMPLE_INTERVAL_S = 0.05
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2

Interval = tuple[float, float]  # of monotonic time


@contextlib.contextmanager
def monitor_disk(directory: Path) -> Iterator[list[Interval]]:
    """Yield a growing list of the sampling intervals that began or ended with a full disk."""
    full_intervals = []
    is_stopping = threading.Event()

    def sample_disk() -> None:
        previous_time, was_full = time.monotonic(), False
        while not is_stopping.wait(SAMPLE_INTERVAL_S):
            sample_time = time.monotonic()
            total_size, _, free_size = shutil.disk_usage(directory)
            is_full = free_size < min(MAX_HEADROOM_SIZE, total_size // 16) + MAX_ALLOCATION_SIZE
            if is_full or was_full:
                full_intervals.append((previous_time, time.monotonic()))
            previous_time, was_full = sample_time, is_full

    thread = threading.Thread(target=sample_disk)
    thread.start()
    try:
        yield full_intervals
    finally:
        is_stopping.set()
        thread.join()


def _mount_image(mount_point: Path) -> None:
    """The long commit interval leaves it to the product to sync its metadata."""
    image_path = mount_point.with_suffix(".img")
    subprocess.run(["mount", "-o", "loop,commit=300", image_path, mount_point], check=True)


@contextlib.contextmanager
def mount_disk(mount_point: Path, size: int) -> Iterator[None]:
    """Mount a new file system of `size` bytes; on exit, discard it with its content."""
    image_path = mount_point.with_suffix(".img")
    with contextlib.ExitStack() as cleanup:
        with image_path.open("xb") as image:
            image.truncate(size)
        cleanup.callback(image_path.unlink)
        subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", image_path], check=True)
        _mount_image(mount_point)
        cleanup.callback(subprocess.run, ["umount", "--lazy", mount_point], check=True)
        yield


def shut_down_disk(mount_point: Path) -> None:
    """End all writes, so that `remount_disk` loses the page cache and the uncommitted journal."""
    assert mount_point.is_mount(), f"{mount_point} is not a mount point"
    assert mount_point.with_suffix(".img").is_file(), f"{mount_point} is not from `mount_disk`"
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)


def remount_disk(mount_point: Path) -> None:
    """Mount a copy of the image, since another mount namespace may keep the old one mounted."""
    image_path, copy_path = mount_point.with_suffix(".img"), mount_point.with_suffix(".copy")
    subprocess.run(["cp", "--sparse=always", image_path, copy_path], check=True)
    copy_path.replace(image_path)
    subprocess.run(["umount", "--lazy", mount_point], check=True)
    _mount_image(mount_point)


def fill_disk(mount_point: Path) -> Path:
    """Allocate every free block of the file system to a file, and return its path."""
    assert mount_point.is_mount(), f"{mount_point} is not a mount point"
    path = mount_point / "filler"
    chunk_size = 1 << 30
    with path.open("ab") as file:
        while chunk_size >= 4096:
            try:
                os.posix_fallocate(file.fileno(), path.stat().st_size, chunk_size)
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
                chunk_size //= 2
    return path


def remove_filler(path: Path) -> None:
    """Undo `fill_disk` durably, so that a power loss does not fill the disk again."""
    path.unlink(missing_ok=True)
    sync_path(path.parent)
