"""Paths that keep leading to a directory after it has been moved, deleted or replaced."""

import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

from lighttime.plan.errors import InputError

_PINNED_PATH: Final = re.compile(r"/proc/self/fd/\d+")


def restore_paths(text: str, directory: Path | str) -> str:
    """Replace the results of `pin_directory(directory)` in `text` by `directory`."""
    return _PINNED_PATH.sub(lambda _: str(directory), text)


def resolve_pinned_paths(text: str) -> str:
    """Replace this process's results of `pin_directory` in `text` by their present locations."""
    return _PINNED_PATH.sub(lambda match: os.path.realpath(match[0]), text)


def _restore_error_paths(error: Exception, directory: Path) -> None:
    def restore_value(value: object) -> object:
        return restore_paths(str(value), directory) if isinstance(value, str | Path) else value

    error.args = tuple(map(restore_value, error.args))
    if isinstance(error, InputError):
        error.problems = error.args
    for name in ("strerror", "filename", "filename2"):  # of an OSError
        if value := getattr(error, name, None):
            setattr(error, name, restore_value(value))


def list_pinned_descriptors(path: Path | None) -> list[int]:
    """Return the descriptor that a child needs to use `path`, if `pin_directory` has given it."""
    return [int(path.parts[4])] if path and path.is_relative_to("/proc/self/fd") else []


@contextmanager
def pin_directory(directory: Path) -> Iterator[Path]:
    """Yield a path to what is now at `directory`. The block's errors name `directory` instead.

    The path is valid in this process, and in children that inherit its descriptors.
    """
    descriptor = os.open(directory, os.O_PATH | os.O_DIRECTORY)
    try:
        os.set_inheritable(descriptor, True)
        yield Path(f"/proc/self/fd/{descriptor}")
    except Exception as error:
        _restore_error_paths(error, directory)
        raise
    finally:
        os.close(descriptor)
