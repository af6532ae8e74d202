"""Makes the disk of a mirror server slow or full while a file of that name exists."""

import errno
import os
import time
from pathlib import Path

from lighttime.emulator.mirror.server import serve_mirrors
from lighttime.store.restore_guard import RestoreGuard

SLOW_SYNC_SECONDS = 0.2


def inject_disk_faults(directory):
    """Affect this process and its children, depending on `directory`.slow and `directory`.full."""
    slow_path, full_path = (Path(f"{directory}.{name}") for name in ("slow", "full"))

    def delay_call(call):
        def call_slowly(*arguments):
            if slow_path.exists():
                time.sleep(SLOW_SYNC_SECONDS)
            return call(*arguments)

        return call_slowly

    def fail_call(call):
        def call_unless_full(*arguments, **options):
            if full_path.exists():
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            return call(*arguments, **options)

        return call_unless_full

    def get_disk_status(fd, call=os.fstatvfs):
        status = call(fd)
        return os.statvfs_result((*status[:3], 0, 0, *status[5:])) if full_path.exists() else status

    os.fdatasync, os.fsync = delay_call(os.fdatasync), delay_call(os.fsync)
    os.posix_fallocate, os.mkdir = fail_call(os.posix_fallocate), fail_call(os.mkdir)
    os.fstatvfs = get_disk_status


def create_guard(directory):
    """Both files are outside `directory`, which a test restores."""
    return RestoreGuard(
        *(Path(f"{directory}.{name}") for name in ("version", "retained", "old-disk")), 0
    )


def serve_faulty_mirrors(socket_directory, directory, *arguments):
    inject_disk_faults(directory)
    serve_mirrors(socket_directory, directory, *arguments, lambda _: create_guard(directory))
