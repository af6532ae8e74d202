"""Polls a run's hosts for its status and its nodes' samples."""

import contextlib
import time
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Final

from lighttime.analysis.summary import Summary, read_summary
from lighttime.cluster.errors import RunError
from lighttime.cluster.host import Host, HostStatus
from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.launch.status import RunStatus, poll_run
from lighttime.cluster.manifest import Manifest, read_manifest
from lighttime.emulator.samples import NodeSample
from lighttime.plan.constants import MILLISECOND, SECOND
from lighttime.plan.model import ContactTable
from lighttime.scenario.changed_input import list_changes, load_current_input
from lighttime.scenario.commands import Command
from lighttime.scenario.intervals import find_passes, remove_windows
from lighttime.scenario.run_commands import read_run_commands
from lighttime.scenario.run_config import RunConfig

LIVE_STATES: Final = ("starting", "running", "paused", "stalled")
# A node is silent once its next sample is this late. Idle unpaced nodes wake less often in
# larger runs; see `compute_commit_period`.
SILENCE_TIMEOUT: Final = 4 * SECOND
_SILENCE_TIMEOUT_PER_NODE: Final = 2 * MILLISECOND


@dataclass(frozen=True, eq=False)
class RunInput:
    """A run's input after `changes`."""

    run_config: RunConfig
    changes: tuple[str, ...]

    @cached_property
    def planned_passes(self) -> ContactTable:
        return find_passes(self.run_config.plan.contacts)

    @cached_property
    def actual_passes(self) -> ContactTable:
        return find_passes(self.run_config.actual)

    @cached_property
    def outages(self) -> ContactTable:
        """The planned contact time that the actual contacts lack."""
        actual = self.actual_passes
        return remove_windows(self.planned_passes, actual.offsets, actual.start, actual.end)


@dataclass(frozen=True)
class Observation:
    name: str  # of the run directory
    run_input: RunInput
    commands: tuple[Command, ...]
    status: RunStatus
    silent_hosts: list[str]
    samples: dict[int, NodeSample]  # by node; a silent one has none
    is_in_process: bool  # its nodes take no samples
    summary: Summary | None  # once the run is audited

    @property
    def plan_time(self) -> int:
        return round(self.status.plan_time_s * SECOND)

    @property
    def has_samples(self) -> bool:
        return self.status.state in LIVE_STATES and not self.is_in_process

    def list_silent_nodes(self) -> list[int]:
        nodes = range(len(self.status.nodes)) if self.has_samples else ()
        return [node for node in nodes if node not in self.samples]


class Observer:
    def __init__(self, run_directory: Path) -> None:
        self._directory = run_directory
        self._run_id = read_manifest(run_directory).layout.run_id
        self._input: RunInput | None = None

    def observe_run(self) -> Observation:
        """Raise `InputError`, `RunError` or `OSError` if the run directory is unreadable."""
        read_manifest(self._directory, self._run_id)
        start_time = time.monotonic_ns()
        manifest, status, statuses = poll_run(self._directory)
        delay = time.monotonic_ns() - start_time
        is_sampled = status.state in LIVE_STATES and not manifest.in_process
        samples = self._sample_nodes(manifest, status, statuses, delay) if is_sampled else {}
        commands = read_run_commands(self._directory)
        changes = list_changes(commands)
        if self._input is None or self._input.changes != changes:
            self._input = RunInput(load_current_input(self._directory), changes)
        return Observation(
            name=self._directory.resolve().name,
            run_input=self._input,
            commands=commands,
            status=status,
            silent_hosts=[
                manifest.layout.get_host_name(index)
                for index, host_status in enumerate(statuses)
                if host_status.connection_error
            ],
            samples=samples,
            is_in_process=manifest.in_process,
            summary=read_summary(self._directory) if manifest.is_audited else None,
        )

    def _sample_nodes(
        self, manifest: Manifest, status: RunStatus, statuses: list[HostStatus], delay: int
    ) -> dict[int, NodeSample]:
        """No node got a request during `delay`, which lasts seconds if a host does not answer."""
        layout = manifest.layout
        timeout = delay + SILENCE_TIMEOUT + len(layout.node_names) * _SILENCE_TIMEOUT_PER_NODE

        def sample_host(index: int, host: Host) -> list[NodeSample]:
            if statuses[index].epoch == layout.epoch and statuses[index].nodes:
                with contextlib.suppress(OSError, RunError):  # its nodes are then silent
                    return [s for s in host.sample_nodes() if layout.node_hosts[s.node] == index]
            return []

        with contextlib.closing(Deployment.open(self._directory, manifest)) as deployment:
            host_samples = deployment.map_hosts(sample_host)
        return {
            sample.node: sample
            for samples in host_samples
            for sample in samples
            if sample.next_sample_time > -timeout and status.nodes[sample.node].pid
        }
