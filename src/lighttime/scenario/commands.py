"""The commands that an operator has given to a paced run, in their agreed order."""

from pathlib import Path
from typing import Final, Literal

import msgspec

from lighttime.plan.errors import InputError

# Relative to a run directory, or to a daemon's directory for the run.
COMMAND_LOG_PATH: Final = Path("control", "commands.json")

CommandKind = Literal["pause", "continue", "speed", "apply"]


class Command(msgspec.Struct, frozen=True, omit_defaults=True):
    kind: CommandKind
    time: int  # the plan time at which it takes effect
    # The wall nanoseconds since plan time 0, with pauses, at which the clock obeys the command.
    elapsed_time: int = 0
    id: str = ""  # random, so that its proposer recognizes it in the log
    unix_time: float = 0.0  # at which it was given
    speed: float = 0.0  # "speed": plan seconds per wall second
    change: str = ""  # "apply": the encoded change, which refers to no file
    load_limit: int = 0  # "apply": no node has run an event after this time without the change


class CommandLog(msgspec.Struct, frozen=True, omit_defaults=True):
    """A host's copy. `commands` only grows; an "apply" may take effect after a later command."""

    commands: tuple[Command, ...] = ()
    # While the next command is undecided, the `elapsed_time` that this host's nodes must not pass.
    hold_time: int | None = None


def read_command_log(directory: Path) -> CommandLog:
    """Return the log of the run in `directory`. A run without commands has no file."""
    path = directory / COMMAND_LOG_PATH
    try:
        return msgspec.json.decode(path.read_bytes(), type=CommandLog)
    except (FileNotFoundError, NotADirectoryError):
        return CommandLog()
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error


def read_commands(directory: Path) -> tuple[Command, ...]:
    return read_command_log(directory).commands
