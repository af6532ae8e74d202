"""Writes a host's command log, and tells its nodes. journal/control.md has the design.

The processes read a copy in the runtime directory, which a restore of the disk does not change.
"""

import contextlib
import os
import signal
import time
from pathlib import Path
from typing import Final

from lighttime.cluster.durable_files import write_record
from lighttime.cluster.local.host_state import HostState, StatusTable
from lighttime.cluster.local.process_lock import ProcessLock, hold_file_lock
from lighttime.emulator.context import (
    PHASE_STARTING,
    STATUS_LOG_VERSION,
    STATUS_PHASE,
    STATUS_WALL_ORIGIN,
)
from lighttime.emulator.pacing import compute_admission_lead
from lighttime.plan.constants import MILLISECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.commands import (
    COMMAND_LOG_PATH,
    Command,
    CommandLog,
    read_command_log,
    read_commands,
)

# A hold is this far ahead of the clock, so that a command is usually chosen before any node waits.
HOLD_LEAD_TIME: Final = 500 * MILLISECOND


def compute_command_lead(node_count: int) -> int:
    """Return the usual wall nanoseconds from a hold to the time of its command."""
    return max(HOLD_LEAD_TIME, compute_admission_lead(node_count))


def read_elapsed_time(state: HostState) -> int | None:
    """Return None unless the clock runs in nodes that read the command log."""
    with contextlib.suppress(FileNotFoundError):
        origin = StatusTable(state.table_path).get_row(0)[STATUS_WALL_ORIGIN]
        if origin and state.get_release_path().exists():
            return time.monotonic_ns() - origin
    return None


def create_runtime_log(state: HostState) -> None:
    """Copy the log to the runtime directory, unless a publisher has.

    The release marker must exist, so that a publisher replaces the copy after any later write.
    """
    path = state.runtime_directory / COMMAND_LOG_PATH
    path.parent.mkdir(exist_ok=True)
    with contextlib.suppress(FileNotFoundError, FileExistsError):
        temporary_path = path.with_suffix(".initial")
        temporary_path.unlink(missing_ok=True)
        temporary_path.write_bytes((state.directory / COMMAND_LOG_PATH).read_bytes())
        os.link(temporary_path, path)


def _read_intact_log(directory: Path) -> CommandLog | None:
    try:
        return read_command_log(directory)
    except InputError:
        return None


class CommandPublisher:
    """The one writer of the log of a host. Its first call completes a killed predecessor's work."""

    def __init__(self, state: HostState) -> None:
        self._state = state
        self._announced_log: CommandLog | None = None
        self._change_time = 0  # the log file's ctime after the last `end_abandoned_hold`

    def publish_commands(self, commands: tuple[Command, ...]) -> None:
        """Make `commands` the host's durable log, and end any hold."""
        self._write_log(_read_intact_log(self._state.directory), CommandLog(commands))

    def hold_clock(self, commands: tuple[Command, ...]) -> int | None:
        """Make `commands` the host's durable log, and limit its clock until `publish_commands`.

        Return the elapsed time that no node of the host has passed or will pass, even with its
        admission time, or None if the host has no clock or is stopping.
        """
        previous = _read_intact_log(self._state.directory)
        elapsed_time = read_elapsed_time(self._state)
        hold_time = 0 if elapsed_time is None else elapsed_time + HOLD_LEAD_TIME
        for log in (previous, _read_intact_log(self._state.runtime_directory)):
            if log and log.hold_time is not None and log.commands == commands:
                hold_time = min(hold_time, log.hold_time)
        self._write_log(previous, CommandLog(commands, hold_time))
        elapsed_time = read_elapsed_time(self._state)  # of any node that has not seen the hold
        assignment = self._state.read_assignment()
        if elapsed_time is None or assignment is None or self._state.stop_path.exists():
            return None
        admission_lead = compute_admission_lead(len(assignment.layout.node_names))
        return max(hold_time, elapsed_time + admission_lead)

    def end_abandoned_hold(self) -> None:
        """On one machine, complete the work of a `control` process that was killed."""
        lock = ProcessLock(self._state.command_lock_path)
        path = self._state.directory / COMMAND_LOG_PATH
        with contextlib.suppress(OSError, InputError):  # the next command reports a damaged log
            # A withdrawn command restores the content, so the content does not reveal it.
            change_time = path.stat().st_ctime_ns
            if change_time != self._change_time and lock.path.exists() and lock.acquire():
                with contextlib.closing(lock):
                    self._announced_log = None
                    self.publish_commands(read_commands(self._state.directory))
                    self._change_time = path.stat().st_ctime_ns

    def _write_log(self, previous: CommandLog | None, log: CommandLog) -> None:
        path = self._state.directory / COMMAND_LOG_PATH
        if log != previous:
            self._announced_log = None
            write_record(path, log)
        if log != self._announced_log and path.exists():
            is_only_hold = log.hold_time is not None and previous == CommandLog(log.commands)
            self._notify_processes(log, wakes_nodes=not is_only_hold)
        self._announced_log = log

    def _notify_processes(self, log: CommandLog, *, wakes_nodes: bool) -> None:
        """A supervisor that starts later copies the log anyway."""
        state = self._state
        assignment = state.read_assignment()
        if assignment is None or not state.get_release_path().exists():
            return
        with contextlib.suppress(FileNotFoundError):
            path = state.runtime_directory / COMMAND_LOG_PATH
            if not path.exists() or _read_intact_log(state.runtime_directory) != log:
                write_record(path, log, sync=False)
            table, nodes = StatusTable(state.table_path), assignment.get_nodes()
            coordinator = len(assignment.layout.node_names) + 1
            version = time.monotonic_ns()
            for row in (coordinator, *nodes):
                table.get_row(row)[STATUS_LOG_VERSION] = version
            for node in nodes if wakes_nodes else []:
                if table.get_row(node)[STATUS_PHASE] != PHASE_STARTING:
                    state.get_node_lock(node).signal_holder(signal.SIGUSR1)


def record_commands(state: HostState, commands: tuple[Command, ...]) -> None:
    """Copy the voters' `commands` to a launcher's directory, unless that has later ones."""
    with hold_file_lock(state.command_lock_path):
        previous = _read_intact_log(state.directory)
        if previous is None or previous.commands[: len(commands)] != commands:
            write_record(state.directory / COMMAND_LOG_PATH, CommandLog(commands))
