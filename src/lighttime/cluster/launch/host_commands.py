"""Completes the command log of a run directory whose run may be in progress on other hosts."""

import contextlib
from pathlib import Path

from lighttime.cluster.launch.command_registers import VoterRegister
from lighttime.cluster.manifest import MANIFEST_NAME, open_run
from lighttime.plan.errors import InputError
from lighttime.plan.file_owner import require_owner
from lighttime.scenario.commands import read_commands
from lighttime.scenario.run_commands import require_intact_commands


def fetch_commands(run_directory: Path) -> None:
    """Add the voters' commands to the log in `run_directory`, or raise InputError."""
    if not (run_directory / MANIFEST_NAME).exists():
        require_intact_commands(run_directory)
        return
    with open_run(run_directory, None) as (directory, manifest):
        if manifest.closed_nodes:
            require_intact_commands(directory)
        if manifest.layout.speed is None or not manifest.layout.hosts or manifest.closed_nodes:
            return
        with contextlib.closing(VoterRegister(directory, manifest)) as register:
            try:
                commands = register.read_log().commands
            except InputError as error:
                raise InputError(
                    f"{run_directory}: cannot read the commands that the run's hosts have: {error}"
                ) from error
            if len(read_commands(directory)) < len(commands):
                require_owner(run_directory / MANIFEST_NAME)
                register.record_log(commands)
        if len(read_commands(directory)) < len(commands):
            raise InputError(
                f"{run_directory}: it lacks commands that the run's hosts have, and is not writable"
            )
