"""The commands of a run that may have ended. Its first ledger file then has a verified copy."""

from functools import lru_cache
from pathlib import Path

import msgspec

from lighttime.ledger.checksum import has_valid_checksum
from lighttime.ledger.export import COMMANDS_NODE, get_ledger_path, read_ledger_commands
from lighttime.plan.errors import InputError
from lighttime.scenario.changed_input import load_current_input
from lighttime.scenario.commands import COMMAND_LOG_PATH, Command, read_commands


def encode_ledger_commands(directory: Path, node: int) -> bytes:
    """Return what the ledger file of `node` keeps of the log in its host's `directory`."""
    commands = read_run_commands(directory) if node == COMMANDS_NODE else ()
    return msgspec.json.encode(commands) if commands else b""


@lru_cache(maxsize=1)
def _decode_ledger_commands(path: Path, *_version: int) -> tuple[Command, ...]:
    data = read_ledger_commands(path) if has_valid_checksum(path) else b""
    return msgspec.json.decode(data, type=tuple[Command, ...]) if data else ()


def require_intact_commands(directory: Path) -> None:
    """Raise InputError if the ended run in `directory` may have had commands that are lost."""
    path = get_ledger_path(directory / "ledger", COMMANDS_NODE)
    if (directory / COMMAND_LOG_PATH).exists() or not any(path.parent.glob("*.parquet")):
        return
    is_intact = path.is_file() and has_valid_checksum(path)
    if not is_intact and load_current_input(directory).speed is not None:
        raise InputError(f"{path}: it has the run's commands, and is damaged or missing")


def read_run_commands(directory: Path) -> tuple[Command, ...]:
    """Return the commands of the ledger, and the later ones of a log that agrees with them."""
    path = get_ledger_path(directory / "ledger", COMMANDS_NODE)
    try:
        status = path.stat()
        recorded = _decode_ledger_commands(path, status.st_dev, status.st_ino, status.st_ctime_ns)
    except OSError:  # the audit reports it, if the run has ended
        recorded = ()
    try:
        logged = read_commands(directory)
    except InputError:
        if not recorded:
            raise
        return recorded
    return logged if logged[: len(recorded)] == recorded else recorded
