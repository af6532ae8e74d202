"""Ways in which an operator changes the files of a directory that a process has open."""

import shutil
from pathlib import Path

RESTORE_METHODS = ["replaced", "overwritten", "deleted"]


def restore_files(backup, directory, method, pattern="*"):
    """Act like `rsync -a`, `cp -a` or `rm` on the files of `backup` that match `pattern`."""
    for source in filter(Path.is_file, backup.rglob(pattern)):
        path = directory / source.relative_to(backup)
        if method == "replaced":
            Path(shutil.copy2(source, path.with_name(".restored"))).rename(path)
        elif method == "overwritten":
            shutil.copy2(source, path)
        else:
            path.unlink()
