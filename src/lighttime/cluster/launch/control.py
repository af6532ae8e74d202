"""Gives a command to a paced run. journal/control.md has the design."""

import contextlib
import random
import secrets
import time
from collections.abc import Callable, Mapping
from itertools import count
from pathlib import Path
from typing import Any, Final, NamedTuple

from msgspec.structs import replace

from lighttime.cluster.errors import RunError
from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch.command_registers import (
    CommandRegister,
    FileRegister,
    LogReading,
    VoterRegister,
)
from lighttime.cluster.launch.run_options import MAX_SPEED, MIN_SPEED, parse_speed
from lighttime.cluster.local.command_log import compute_command_lead
from lighttime.cluster.manifest import MANIFEST_NAME, Manifest, open_run, read_manifest
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.file_owner import require_owner
from lighttime.plan.units import describe_duration, describe_size
from lighttime.scenario.commands import Command
from lighttime.scenario.pace import Pace

RETRY_TIMEOUT_S: Final = 20.0  # for a clock that is starting, and for competing proposers
MAX_TOTAL_CHANGE_SIZE: Final = 4_000_000  # bytes; every vote carries all changes
_MAX_BACKOFF_S: Final = 0.3
# A change is prepared for the time of a command that follows its build and this wall time.
_MIN_CHANGE_MARGIN: Final = SECOND // 2
_MIN_ATTEMPT_COUNT: Final = 3  # even if each prepares a change for longer than the timeout

# Takes the log, its clock and the elapsed time of an immediate command, and raises InputError to
# refuse. It runs before any clock is held, so it may be slow.
_CommandPreparer = Callable[[tuple[Command, ...], Pace, int], Command]


def _check_manifest(manifest: Manifest) -> float:
    """Return the run's initial speed, if it can take a command."""
    if manifest.layout.speed is None:
        raise InputError("the run is unpaced; start it with a numeric speed, such as `--speed 60`")
    if manifest.is_stopping or manifest.closed_nodes:
        raise InputError("the run has ended")
    if manifest.failure:
        raise InputError(f"the run has failed, and needs `resume`: {manifest.failure}")
    return manifest.layout.speed


def _find_elapsed_time(statuses: list[HostStatus]) -> int | None:
    """Return the most advanced clock, or None if a host lacks one for now."""
    if any(status.is_stopping for status in statuses):
        raise InputError("the run has ended")
    if failure := next((status.failure for status in statuses if status.failure), ""):
        raise InputError(f"the run has failed, and needs `resume`: {failure}")
    times = [time for status in statuses if (time := status.get_elapsed_time()) is not None]
    return max(times) if len(times) == len(statuses) else None


class _Submission:
    """One command, through all attempts to append it."""

    def __init__(
        self, register: CommandRegister, manifest: Manifest, prepare_command: _CommandPreparer
    ) -> None:
        self._register, self._prepare_command = register, prepare_command
        self._speed, self._plan_end = _check_manifest(manifest), manifest.plan_end
        self._lead_time = compute_command_lead(len(manifest.layout.node_names))
        self._id = secrets.token_hex(8)
        self._unix_time = time.time()
        self._undecided_version: object = None  # of the log on which the voters may yet choose it
        self._origin = 0  # `time.monotonic_ns()` at elapsed time 0
        self._delay_cause = ""

    def submit_command(self) -> Command:
        """Return the command once it is durable and the clock obeys it."""
        deadline = time.monotonic() + RETRY_TIMEOUT_S
        for attempt_count in count(1):
            try:
                commands = self._attempt_append()
            except InputError as error:
                if self._undecided_version is None:
                    raise
                commands, self._delay_cause = (), str(error)
            if command := self._find_command(commands):
                self._register.record_log(commands)
                delay = min(
                    self._lead_time, self._origin + command.elapsed_time - time.monotonic_ns()
                )
                time.sleep(max(0, delay) / SECOND)
                return command
            if time.monotonic() > deadline and attempt_count >= _MIN_ATTEMPT_COUNT:
                break
            time.sleep(random.uniform(0, _MAX_BACKOFF_S))
        if self._undecided_version is None:
            raise InputError(self._delay_cause)
        raise RunError(
            "the command is undecided, and may still take effect; `lighttime status` shows the "
            f"result once the hosts answer. The cause: {self._delay_cause}"
        )

    def _find_command(self, commands: tuple[Command, ...]) -> Command | None:
        return next((command for command in commands if command.id == self._id), None)

    def _attempt_append(self) -> tuple[Command, ...]:
        """Return the latest log that is known to be chosen."""
        reading = self._register.read_log()
        if reading.version != self._undecided_version:
            self._undecided_version = None
        if self._find_command(reading.commands):
            return reading.commands
        elapsed_time = _find_elapsed_time(self._register.poll_node_hosts())
        if elapsed_time is None:
            self._delay_cause = "the run's clock is not running; see `lighttime status`"
            return reading.commands
        self._origin = time.monotonic_ns() - elapsed_time
        self._delay_cause = (
            "other commands or a failover intervened, or a host did not hold its clock"
        )
        return self._propose_command(reading, elapsed_time)

    def _propose_command(self, reading: LogReading, elapsed_time: int) -> tuple[Command, ...]:
        pace = Pace(self._speed, reading.commands)
        min_time = pace.segments[-1].elapsed_time
        earliest_time = max(min_time, elapsed_time + self._lead_time)
        if pace.compute_plan_time(earliest_time) >= self._plan_end:
            raise InputError("the plan ends before the command could take effect")
        prepared = self._prepare_command(reading.commands, pace, earliest_time)

        def build_command(hold_time: int) -> Command | None:
            hold_time = max(min_time, hold_time)
            plan_time = pace.compute_plan_time(hold_time)
            is_change = prepared.kind == "apply"
            if plan_time >= self._plan_end or (is_change and plan_time > prepared.load_limit):
                self._delay_cause = "the clock passed the command's time before it was ready"
                return None
            self._undecided_version = reading.version
            return replace(
                prepared,
                time=prepared.time if is_change else plan_time,
                elapsed_time=hold_time,
                id=self._id,
                unix_time=self._unix_time,
            )

        commands = self._register.append_command(build_command)
        if commands is None:
            return reading.commands
        self._undecided_version = None
        return commands


def _submit_command(run_directory: Path, prepare_command: _CommandPreparer) -> Command:
    with open_run(run_directory, None) as (directory, manifest):
        _check_manifest(manifest)
        require_owner(run_directory / MANIFEST_NAME)
        register_type = VoterRegister if manifest.layout.hosts else FileRegister
        with contextlib.closing(register_type(directory, manifest)) as register:
            return _Submission(register, manifest, prepare_command).submit_command()


def pause_run(run_directory: Path | str) -> Command:
    """Do what `lighttime control RUN pause` does, and return the command with its plan time.

    Like the other commands, raise `InputError` if it is refused, and so has no effect. Raise
    `RunError` if hosts failed meanwhile, so that it may still take effect.
    """

    def prepare_command(_: tuple[Command, ...], pace: Pace, elapsed_time: int) -> Command:
        if (segment := pace.segments[-1]).is_paused:
            raise InputError(f"the run is already paused at {describe_duration(segment.plan_time)}")
        return Command("pause", 0)

    return _submit_command(Path(run_directory), prepare_command)


def continue_run(run_directory: Path | str) -> Command:
    """Do what `lighttime control RUN continue` does."""

    def prepare_command(_: tuple[Command, ...], pace: Pace, elapsed_time: int) -> Command:
        if not pace.segments[-1].is_paused:
            raise InputError("the run is not paused")
        return Command("continue", 0)

    return _submit_command(Path(run_directory), prepare_command)


def set_run_speed(run_directory: Path | str, speed: float | str) -> Command:
    """Do what `lighttime control RUN speed N` does. A paused run stays paused."""
    value = None
    with contextlib.suppress(InputError):
        value = parse_speed(speed)
    if value is None:
        raise InputError(
            f"invalid speed {speed!r}; expected a number from {MIN_SPEED} to {MAX_SPEED:.0f}"
        )
    command = Command("speed", 0, speed=value)
    return _submit_command(Path(run_directory), lambda *_: command)


class ChangeResult(NamedTuple):
    command: Command
    warnings: list[str]


def change_run(
    run_directory: Path | str, changes: Path | str | Mapping[str, Any], *, at: str | None = None
) -> ChangeResult:
    """Do what `lighttime control RUN apply` does. `changes` is a file, or a mapping of its keys."""
    from lighttime.emulator import live_changes  # imports the planner

    margin = _MIN_CHANGE_MARGIN
    warnings: list[str] = []

    def prepare_command(commands: tuple[Command, ...], pace: Pace, elapsed_time: int) -> Command:
        nonlocal margin
        start_time = time.monotonic_ns()
        directory = Path(run_directory)
        has_hosts = bool(read_manifest(directory).layout.hosts)
        build_time = live_changes.estimate_build_time(directory, commands, has_hosts)
        reached_time = pace.compute_plan_time(elapsed_time + margin + build_time)
        command, warnings[:] = live_changes.build_apply_command(
            directory, commands, changes, reached_time, at
        )
        if sum(len(item.change.encode()) for item in (*commands, command)) > MAX_TOTAL_CHANGE_SIZE:
            raise InputError(
                f"the run's changes would exceed {describe_size(MAX_TOTAL_CHANGE_SIZE)}"
            )
        margin += 2 * (time.monotonic_ns() - start_time)  # in case the clock has passed its limit
        return command

    return ChangeResult(_submit_command(Path(run_directory), prepare_command), warnings)
