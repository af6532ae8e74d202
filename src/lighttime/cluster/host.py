"""The operations of a launcher on one host of a run. All of them are idempotent."""

import time
from collections.abc import Iterable
from pathlib import Path
from typing import Protocol

import msgspec

from lighttime.cluster.local.host_state import NodeStatus
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.layout import Assignment
from lighttime.emulator.context import PHASE_RUNNING
from lighttime.emulator.mirror.status import MirrorStatus
from lighttime.emulator.samples import NodeSample
from lighttime.scenario.pace import PaceSegment


class HostStatus(msgspec.Struct):
    epoch: int = -1  # -1 if the host has no record of the run
    epoch_id: str = ""
    known_epoch: int = -1  # the latest that its voter knows to be chosen
    base_epoch_id: str = ""  # of that epoch's layout
    is_standby: bool = False  # a failover has ended its nodes, and may start them again
    failover_problem: str = ""  # why a failover that is due cannot proceed
    missing_voters: list[str] = []  # without which it cannot confirm `epoch` and start its nodes
    is_confirming: bool = False  # it starts no node until it has confirmed `epoch` and its disk
    host_name: str = ""  # in its assignment
    daemon_id: str = ""  # random, for each daemon process
    directory: str = ""  # the daemon's `RunRegistry.reported_directory`
    nodes: list[NodeStatus] = []
    is_active: bool = False  # its nodes should be running
    has_supervisor: bool = False
    is_supervisor_paused: bool = False
    is_mirror_server_paused: bool = False
    is_coordinator_paused: bool = False
    dead_coordinator: NodeStatus | None = None  # has the count and the cause of its exits
    has_served: bool = False  # it has recorded that the clock of `epoch` may start
    is_stopping: bool = False
    is_removed: bool = False  # a launcher has collected the results and deleted the stores
    # Paced runs, once started: wall nanoseconds since plan time 0, at `sample_time`. Hosts exchange
    # this duration instead of a timestamp, so their clocks need not agree.
    elapsed_time: int | None = None
    sample_time: int = 0  # `time.monotonic_ns()` of the process that holds this status
    command_count: int = 0
    pace: PaceSegment | None = None  # the last one of a paced run's commands
    is_held: bool = False  # its clock waits for an undecided command
    # By node: its step count and its own plan time. In `nodes`, a snapshot hides a rollback.
    progress: dict[int, tuple[int, int]] = {}
    stall_time: int = 0  # wall nanoseconds since any of its nodes made progress
    peer_errors: dict[int, str] = {}  # by host index: why this host cannot connect to that one
    mirror_statuses: dict[int, MirrorStatus] = {}  # by node, unless all its mirrors keep up
    full_disks: dict[int, str] = {}  # by node: the disk on which it waits for space
    failure: str = ""
    connection_error: str = ""  # if set, the host did not answer and the other fields are unknown

    def is_idle_in_pause(self) -> bool:
        """Return whether all its nodes run, and have reached the plan time of a pause."""
        pace = self.pace
        if pace is None or not pace.is_paused or self.elapsed_time is None:
            return False
        return all(n.phase == PHASE_RUNNING and n.plan_time >= pace.plan_time for n in self.nodes)

    def get_elapsed_time(self) -> int | None:
        if self.elapsed_time is None:
            return None
        return self.elapsed_time + time.monotonic_ns() - self.sample_time


def find_latest_pace(statuses: Iterable[HostStatus], speed: float) -> PaceSegment:
    """`speed` is the initial one."""
    status = max(statuses, key=lambda item: item.command_count, default=HostStatus())
    return status.pace or PaceSegment(speed)


class Host(Protocol):
    """Methods raise OSError if the host is unreachable, and `RunError` if it refuses."""

    def get_status(self, *, inspect_processes: bool = False) -> HostStatus:
        """With `inspect_processes`, dead nodes have pid 0, paused ones are marked, and a daemon
        sets `peer_errors`.
        """

    def get_inventory(self) -> HostInventory:
        """Return which replicas the host has, and the epochs in which they were complete."""

    def collect_stacks(self) -> str:
        """Return the Python stacks of the run's processes on this host."""

    def sample_nodes(self) -> list[NodeSample]:
        """See `observation.sample_nodes`."""

    def collect_live_ledgers(self, directory: Path) -> None:
        """See `observation.export_live_ledgers`."""

    def install_assignment(self, assignment: Assignment) -> None:
        """Make `assignment` durable. A new epoch kills all processes and clears a failure."""

    def start_nodes(self, *, reopen: bool = False) -> None:
        """Start whatever is not running. If all nodes have closed, do so only with `reopen`."""

    def restart_supervisor(self) -> None:
        """Replace the supervisor if it has died and no host daemon does that."""

    def record_service(self, epoch: int) -> None:
        """Durably record that the clock may start in `epoch`. Refuse unless its nodes run."""

    def set_elapsed_time(self, epoch: int, elapsed_time: int) -> None:
        """Start or advance a paced run's wall clock in `epoch`. It never moves backward."""

    def stop_nodes(self, *, has_finished: bool) -> None:
        """Tell the nodes to close their ledgers and exit.

        With `has_finished`, nodes that are recomputed meanwhile first reach the plan's end again.
        """

    def kill_nodes(self, epoch: int) -> None:
        """Kill the run's processes, unless their epoch is later than `epoch`. The stores stay."""

    def collect_results(self, run_directory: Path) -> None:
        """Export the closed nodes' ledgers, and bring them and the logs to `run_directory`."""

    def close(self) -> None:
        """Release this handle; the host's processes continue."""
