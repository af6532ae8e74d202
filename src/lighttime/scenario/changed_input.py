"""The input of a paced run after its `apply` commands, saved so that a host builds it once.

It follows from the run's input and its commands, so a missing or damaged copy is built again.
"""

import subprocess
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Final

import msgspec

from lighttime.plan.digest import compute_digest
from lighttime.plan.errors import InputError
from lighttime.scenario.commands import COMMAND_LOG_PATH, Command, read_commands
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import CHECKSUMS_NAME, load_run_config

CHANGED_INPUTS_PATH: Final = COMMAND_LOG_PATH.with_name("inputs")


def select_apply_commands(commands: Iterable[Command]) -> list[Command]:
    return [command for command in commands if command.kind == "apply"]


def list_changes(commands: Iterable[Command]) -> tuple[str, ...]:
    return tuple(command.change for command in select_apply_commands(commands))


def get_changed_input_directory(directory: Path, changes: Sequence[str]) -> Path:
    """`directory` is a run directory or a host's, and `changes` is from `list_changes`."""
    checksums = [path.read_bytes() for path in (directory / "input").glob(CHECKSUMS_NAME)]
    return (
        directory / CHANGED_INPUTS_PATH / f"{len(changes)}-{compute_digest((checksums, changes))}"
    )


def find_changed_input(
    directory: Path, changes: Sequence[str], *, is_verified: bool = False
) -> RunConfig | None:
    """Return the input after at least one change, if it is saved and intact."""
    try:
        return load_run_config(
            get_changed_input_directory(directory, changes), is_verified=is_verified
        )
    except InputError:
        return None


class InputBuilder:
    """Saves a changed input in another process, because planners start threads."""

    def __init__(self, directory: Path, changes: Sequence[str]) -> None:
        self._input_directory = get_changed_input_directory(directory, changes)
        self.process = subprocess.Popen(
            [sys.executable, "-P", "-m", "lighttime.scenario.rehearsal"],
            stdin=subprocess.PIPE,
            stderr=subprocess.PIPE,
            cwd=directory,
        )
        assert self.process.stdin is not None
        with self.process.stdin as pipe:
            pipe.write(msgspec.json.encode(changes))

    def wait_for_input(self) -> RunConfig:
        assert self.process.stderr is not None
        with self.process:
            message = self.process.stderr.read().decode(errors="replace").strip()
        if self.process.returncode:
            reason = message or f"exit status {self.process.returncode}"
            raise InputError(f"{self._input_directory}: cannot build the changed input: {reason}")
        return load_run_config(self._input_directory)


def load_changed_input(directory: Path, changes: Sequence[str]) -> RunConfig:
    """Return the input after `changes`. Unless it is saved, this builds and saves it."""
    if not changes:
        return load_run_config(directory / "input")
    return (
        find_changed_input(directory, changes) or InputBuilder(directory, changes).wait_for_input()
    )


def load_current_input(directory: Path) -> RunConfig:
    """Return the input of the run in `directory`, with all the changes of its command log."""
    return load_changed_input(directory, list_changes(read_commands(directory)))
