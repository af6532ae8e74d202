"""What a host daemon gives to its node processes and its coordinator."""

import os
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from lighttime.emulator.checkpoints.config import CheckpointConfig
from lighttime.emulator.sync.table import SyncTable
from lighttime.scenario.run_config import RunConfig
from lighttime.store.interface import Store
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.mesh import Mesh, MeshHandler

# Indexes into `NodeContext.status`. The node writes these:
STATUS_PID: Final = 0
STATUS_PHASE: Final = 1
STATUS_PLAN_TIME: Final = 2
STATUS_WAITING_FOR: Final = 3  # the node that is furthest behind, or -1 for this one
STATUS_DELIVERED_COUNT: Final = 4
STATUS_DELIVERED_BYTES: Final = 5
STATUS_STORED_BYTES: Final = 6
STATUS_LAG: Final = 7  # paced runs: wall nanoseconds behind schedule
STATUS_MAX_LAG: Final = 8
# The daemon writes these, then sends SIGUSR1 to a node that has left PHASE_STARTING:
STATUS_WALL_ORIGIN: Final = 9  # paced runs: `time.monotonic_ns()` at plan time 0; 0 until known
STATUS_STOP: Final = 10  # 1 makes the node close its ledger at its current time and exit
# `time.monotonic_ns()` at the node's fork, or at the last change of its phase or plan time.
STATUS_PROGRESS_TIME: Final = 11
# The parts of stores and checkpoints that were verified or copied since the node's fork.
STATUS_STEP_COUNT: Final = 12
STATUS_LOG_VERSION: Final = 13  # changes after each write of the host's command log
STATUS_CREATION_TIME: Final = 14  # the latest of the bundles that the node recovered
STATUS_MISS_COUNT: Final = 15  # `LedgerWriter.miss_count`, since the node last started
# An observer writes its `time.monotonic_ns()` to request a `NodeSample`, or `BufferedRows`.
STATUS_SAMPLE_REQUEST: Final = 16
STATUS_ROWS_REQUEST: Final = 17
STATUS_WIDTH: Final = 18
# In STATUS_WAITING_FOR, from a scripted crash until the successor has recovered.
WAITING_FOR_STORE: Final = -2

PHASE_STARTING: Final = 0  # the daemon resets the phase to this before each fork
PHASE_CONNECTING: Final = 1
PHASE_RUNNING: Final = 2
# The node reached the plan's end. It keeps answering restarted neighbors until STATUS_STOP.
PHASE_FINISHED: Final = 3
PHASE_CLOSED: Final = 4  # the END record is durable


def record_step(status: memoryview) -> None:
    """Report progress that changes neither the node's phase nor its plan time."""
    status[STATUS_STEP_COUNT] += 1
    status[STATUS_PROGRESS_TIME] = time.monotonic_ns()


@dataclass(frozen=True)
class NodeContext:
    """The arguments of `node_process.run_node`.

    At a scripted crash the node closes its store, forks a successor that inherits the emulator's
    sockets and in-flight frames, writes the successor's pid to STATUS_PID and kills itself with
    SIGKILL. The daemon must be a child subreaper, and must not restart a node whose STATUS_PID
    differs from the pid that died.
    """

    run_config: RunConfig
    node: int
    table: SyncTable
    routes: list[int]  # by node: itself if it runs on this host, else `table.coordinator`
    # Private to the user, short enough for socket paths, and new when the host's nodes start. It
    # has the command log.
    runtime_directory: Path
    capture_directory: Path
    store_directory: Path
    status: memoryview  # STATUS_WIDTH int64 values shared with the daemon
    open_store: Callable[[], Store]
    is_store_disposable: bool  # no client has had access to the node
    checkpoints: CheckpointConfig
    can_roll_back: Callable[[], bool]  # as in `CoordinatorContext`
    run_id: str = ""
    epoch: int = 0
    has_left_fast_forward: bool = False  # any paced run: its clock has started, or may at any time
    host_directory: Path = Path(os.devnull)  # has the changed inputs; the default has none
    has_large_transfers: bool = False  # and the machine has room for the threads that move them

    def count_local_nodes(self) -> int:
        return len(self.routes) - self.routes.count(self.table.coordinator)


@dataclass(frozen=True)
class CoordinatorContext:
    """The arguments of `sync.coordinator.Coordinator`."""

    run_config: RunConfig
    host: int
    node_hosts: list[int]
    table: SyncTable
    status: memoryview
    open_mesh: Callable[[EventLoop, MeshHandler], Mesh]  # whose peers are the other hosts
    # Returns whether a failure rolls all nodes back. That ends with a fast-forward.
    can_roll_back: Callable[[], bool]
    writes_checkpoints: bool = False
    reached_time: int = 0  # by all nodes of the host before a rollback
    host_directory: Path = Path(os.devnull)  # as in `NodeContext`
    runtime_directory: Path = Path(os.devnull)  # has the command log; the default has none
