"""Keeps one user from leaving files in another's run, which its processes could not open."""

import os
import pwd
import tempfile
from contextlib import suppress
from pathlib import Path

from lighttime.plan.errors import InputError


def require_owner(path: Path) -> None:
    """Raise InputError if a file that this process creates beside `path` gets another owner.

    A file system may map users, so the owner of a new file decides, and not the process's ID.
    """
    with suppress(OSError):  # a process that cannot write changes nothing
        owner_id = path.stat().st_uid
        if owner_id == os.geteuid():
            return
        with tempfile.TemporaryFile(dir=path.parent) as file:
            if os.fstat(file.fileno()).st_uid == owner_id:
                return
        name = f"#{owner_id}"
        with suppress(KeyError):
            name = pwd.getpwuid(owner_id).pw_name
        raise InputError(
            f"{path.parent}: the run belongs to user {name}, who could not open the files that "
            f"this command writes; repeat it as that user, such as with `sudo -u '{name}'`"
        )
