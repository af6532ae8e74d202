"""Follows a host's command log from a node or the coordinator."""

from pathlib import Path

from lighttime.emulator.context import STATUS_LOG_VERSION
from lighttime.scenario.commands import CommandLog, read_command_log


class CommandReader:
    """`status` is the process's row of the status table, and `directory` has the log."""

    def __init__(self, directory: Path, status: memoryview) -> None:
        self._directory = directory
        self._status = status
        self._version: int = status[STATUS_LOG_VERSION]
        self.log: CommandLog = read_command_log(directory)

    def refresh_log(self) -> bool:
        """Return whether `log` was read again. Unless it has changed, this reads one word."""
        version: int = self._status[STATUS_LOG_VERSION]
        if version == self._version:
            return False
        self._version = version
        log = read_command_log(self._directory)
        if len(log.commands) >= len(self.log.commands):  # else the file was restored from a backup
            self.log = log
        return True
