"""The two places in which a paced run's commands get their order: a locked file, or the voters."""

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple, Protocol

from lighttime.cluster.consensus.proposer import Survey
from lighttime.cluster.errors import RunError
from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch.deployment import describe_outdated_directory
from lighttime.cluster.launch.failover_follower import adopt_layout, read_latest_manifest
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.local.command_log import CommandPublisher, record_commands
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.local.process_lock import hold_file_lock, is_file_locked
from lighttime.cluster.manifest import Manifest, get_lock_path
from lighttime.plan.errors import InputError
from lighttime.scenario.commands import Command, read_commands

# Its argument is the elapsed time at which the hosts hold their clocks. None withdraws the command.
CommandBuilder = Callable[[int], Command | None]


class LogReading(NamedTuple):
    commands: tuple[Command, ...]
    version: object  # a proposal whose result is unknown can be chosen until this changes


class CommandRegister(Protocol):
    """`poll_node_hosts` and `append_command` refer to the last `read_log`."""

    def read_log(self) -> LogReading:
        """Raise InputError if the log cannot be changed now."""

    def poll_node_hosts(self) -> list[HostStatus]:
        """Raise InputError if one does not answer."""

    def append_command(self, build_command: CommandBuilder) -> tuple[Command, ...] | None:
        """Return the durable log, which may lack the command, or None if the result is unknown."""

    def record_log(self, commands: tuple[Command, ...]) -> None:
        """Keep the chosen `commands` in the run directory."""

    def close(self) -> None: ...


class FileRegister:
    """The log of a run on one machine."""

    def __init__(self, directory: Path, manifest: Manifest) -> None:
        self._host = LocalHost(directory, manifest.layout.run_id)
        self._commands: tuple[Command, ...] = ()

    def read_log(self) -> LogReading:
        self._commands = read_commands(self._host.state.directory)
        return LogReading(self._commands, len(self._commands))

    def poll_node_hosts(self) -> list[HostStatus]:
        status = self._host.get_status()
        if status.has_supervisor or status.is_stopping or status.failure:
            return [status]
        status = self._host.get_status(inspect_processes=True)
        if any(node.pid for node in status.nodes):
            return [status]
        if is_file_locked(get_lock_path(self._host.state.directory, "launcher")):
            return [HostStatus()]  # the shared memory may have the clock of killed nodes
        raise InputError("the run is interrupted, and needs `resume`")

    def append_command(self, build_command: CommandBuilder) -> tuple[Command, ...]:
        state = self._host.state
        with hold_file_lock(state.command_lock_path):
            commands = read_commands(state.directory)
            if commands == self._commands:
                publisher = CommandPublisher(state)
                try:
                    hold_time = publisher.hold_clock(commands)
                    if hold_time is not None and (command := build_command(hold_time)):
                        commands += (command,)
                finally:
                    publisher.publish_commands(commands)
        return commands

    def record_log(self, commands: tuple[Command, ...]) -> None:
        pass

    def close(self) -> None:
        self._host.close()


class VoterRegister:
    """The log of a run on several hosts, which is a part of its epoch record."""

    def __init__(self, directory: Path, manifest: Manifest) -> None:
        self._directory, self._manifest = directory, manifest
        self._voters = Voters.open_for_launcher(directory, manifest)
        self._survey: Survey | None = None

    def read_log(self) -> LogReading:
        survey = self._voters.survey_voters()
        if not (survey.has_majority() and survey.record.has_epoch_of(self._manifest.layout)):
            # No launcher may have recorded the failovers in the run directory.
            latest = adopt_layout(self._manifest, survey.record.layout)
            if latest is self._manifest and latest.layout.lost_hosts:
                latest = read_latest_manifest(latest, latest.layout.lost_hosts)
            if latest is not self._manifest:
                self._voters.close()
                self._manifest = latest
                self._voters = Voters.open_for_launcher(self._directory, latest)
                return self.read_log()
        if not survey.record.has_epoch_of(self._manifest.layout):
            raise InputError(describe_outdated_directory(survey.record.layout))
        if not survey.has_majority():
            raise InputError(
                f"the run has no majority: {self._voters.describe_needed_voters(survey)}"
            )
        self._survey = survey
        return LogReading(survey.record.list_commands(), survey.record.get_version())

    def poll_node_hosts(self) -> list[HostStatus]:
        survey, layout = self._survey, self._manifest.layout
        assert survey is not None
        statuses = []
        for host in map(self._voters.hosts.__getitem__, sorted(set(layout.node_hosts))):
            name = host.entry.name
            try:
                if name not in survey.votes:
                    raise RunError(self._voters.errors.get(name, "its disk lacks the run"))
                status = host.get_status()
            except (OSError, RunError) as error:
                raise InputError(
                    f"host {name} has nodes and does not answer ({error}); repeat the command "
                    "after its return or a failover"
                ) from error
            is_current = status.epoch_id == layout.epoch_id and survey.record.has_started
            is_current = is_current and not survey.has_pending_epoch()
            statuses.append(status if is_current else HostStatus())
        return statuses

    def append_command(self, build_command: CommandBuilder) -> tuple[Command, ...] | None:
        assert self._survey is not None
        record = self._voters.propose_command(self._survey, build_command)
        return record.list_commands() if record else None

    def record_log(self, commands: tuple[Command, ...]) -> None:
        with contextlib.suppress(OSError):  # the voters have them, and a launcher copies them
            record_commands(HostState(self._directory, self._manifest.layout.run_id), commands)

    def close(self) -> None:
        self._voters.close()
