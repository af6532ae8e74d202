"""Opens an in-process replay on one core or on several. Its ledger does not depend on which."""

import os
import pickle
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from multiprocessing.connection import Connection, Pipe, wait
from pathlib import Path
from typing import Final, NoReturn

import numpy as np

from lighttime.emulator.capture.recorder import capture_simulation
from lighttime.emulator.driver import ChildUsage, Driver, NodeCounters
from lighttime.emulator.in_process import Simulation
from lighttime.emulator.load_forecast import LoadForecast, pack_loads
from lighttime.emulator.node_snapshots import NodeFiles, Snapshot
from lighttime.emulator.route_prefetch import count_prefetchers
from lighttime.emulator.shards.mailbox import Mailbox
from lighttime.emulator.shards.messages import (
    CLOSE,
    SIGNAL_STATUS,
    ShardReply,
    ShardRequest,
    select_main_tables,
)
from lighttime.ledger.schema import ALL_KINDS
from lighttime.plan.directory_pin import list_pinned_descriptors
from lighttime.plan.garbage_collection import use_replay_thresholds
from lighttime.scenario.run_config import RunConfig

_SERVER_MODULE: Final = "lighttime.emulator.shards.server"
_EXIT_TIMEOUT: Final = 10  # seconds
# Beyond these limits, another core gains little (journal/shards.md).
_MIN_NODES_PER_JOB: Final = 25
_MAX_JOB_COUNT: Final = 16
_JOBS_PER_PREFETCHER: Final = 8


class ShardError(ChildProcessError):
    """A process of a sharded replay has ended, for example because the kernel lacked memory."""


def count_useful_jobs(node_count: int) -> int:
    """Return the most cores that make a replay of `node_count` nodes faster."""
    return max(1, min(_MAX_JOB_COUNT, node_count // _MIN_NODES_PER_JOB))


def choose_job_count(node_count: int, core_count: int) -> int:
    """For a replay that is alone. Its caller needs cores too, and would preempt the shards."""
    return min(count_useful_jobs(node_count), core_count - core_count // 4)


def _end_server(server: subprocess.Popen[bytes]) -> None:
    server.terminate()
    try:
        server.wait(_EXIT_TIMEOUT)
    except subprocess.TimeoutExpired:  # it is stopped; its children die with it
        server.kill()
        server.wait()


class ShardedDriver:
    """A `Driver` with `job_count` processes, which end with `resources` or the calling thread.

    `run_until` returns once the shards have finished the previous call, so that they work while the
    caller does. Until `close`, the rows and counters are therefore one call behind.
    """

    def __init__(
        self,
        resources: ExitStack,
        run_config: RunConfig,
        job_count: int,
        capture_directory: Path | None = None,
        snapshot: Snapshot | None = None,
        kind_mask: int = ALL_KINDS,
    ) -> None:
        self.now = snapshot.time if snapshot else 0
        node_count = len(run_config.plan.nodes)
        main_config = select_main_tables(run_config, snapshot)
        prefetcher_count = count_prefetchers(main_config, job_count, _JOBS_PER_PREFETCHER)
        shard_count = min(node_count, job_count - prefetcher_count)
        self._mailboxes = [resources.enter_context(closing(Mailbox())) for _ in range(shard_count)]
        self._connections: list[Connection] = []
        descriptors: list[int] = []
        with ExitStack() as child_ends:
            for _ in range(shard_count):
                own_end, child_end = Pipe()
                self._connections.append(resources.enter_context(own_end))
                descriptors.append(child_ends.enter_context(child_end).fileno())
            self._server = subprocess.Popen(
                [sys.executable, "-P", "-m", _SERVER_MODULE, str(os.getpid())],
                stdin=subprocess.PIPE,
                pass_fds=descriptors
                + list_pinned_descriptors(capture_directory)
                + [item for box in self._mailboxes for item in box.descriptors],
                start_new_session=True,  # the caller handles interrupts
                env=os.environ
                | {"OPENBLAS_NUM_THREADS": "1", "PYTHONPATH": os.pathsep.join(map(str, sys.path))},
            )
            resources.callback(_end_server, self._server)
        owners = pack_loads(LoadForecast(main_config).node_seconds, np.ones(shard_count))
        self._shard_nodes = [np.flatnonzero(owners == item).tolist() for item in range(shard_count)]
        self._rows: list[list[bytes]] = [[] for _ in range(node_count)]
        self._command_count = self._reply_count = 0
        self.replies: list[ShardReply] = []  # the latest of each shard
        request = ShardRequest(
            None if snapshot and snapshot.is_continued else run_config,
            snapshot,
            owners,
            prefetcher_count,
            capture_directory,
            descriptors,
            self._mailboxes,
            kind_mask,
        )
        assert self._server.stdin
        with suppress(BrokenPipeError), self._server.stdin as pipe:
            pickle.dump(request, pipe, pickle.HIGHEST_PROTOCOL)
        self._receive_replies()

    def run_until(self, end: int) -> None:
        self._send_command(end)
        self.now = end

    def take_ledger_rows(self) -> list[bytes]:
        rows, self._rows = self._rows, [[] for _ in self._rows]
        return [b"".join(parts) for parts in rows]

    def list_counters(self) -> list[NodeCounters]:
        counters: dict[int, NodeCounters] = {}
        for nodes, reply in zip(self._shard_nodes, self.replies, strict=True):
            counters.update(zip(nodes, reply.counters, strict=True))
        return [counters[node] for node in range(len(counters))]

    def get_child_usage(self) -> ChildUsage:
        return ChildUsage(*map(sum, zip(*(reply.usage for reply in self.replies), strict=True)))

    def save_nodes(self, directory: Path) -> list[bytes]:
        self._send_command(directory)
        self._receive_replies()
        return self.take_ledger_rows()

    def close(self) -> list[bytes]:
        self._send_command(CLOSE)
        self._receive_replies()
        return self.take_ledger_rows()

    def _send_command(self, command: int | Path) -> None:
        for connection in self._connections:
            with suppress(ConnectionError):  # reading from it explains that
                connection.send(command)
        if self._command_count == self._reply_count:
            self._receive_replies()
        self._command_count += 1

    def _receive_replies(self) -> None:
        replies: dict[object, ShardReply] = {}
        while awaited := [item for item in self._connections if item not in replies]:
            for connection in wait(awaited):
                assert isinstance(connection, Connection)
                try:
                    reply = replies[connection] = connection.recv()
                except (EOFError, OSError):
                    self._raise_failure()
                if isinstance(reply, Exception):
                    raise reply
        self.replies = [replies[connection] for connection in self._connections]
        for nodes, mailbox, reply in zip(
            self._shard_nodes, self._mailboxes, self.replies, strict=True
        ):
            offset = 0
            for node, size in zip(nodes, reply.row_sizes, strict=True):
                if size:
                    self._rows[node].append(mailbox.read_part(self._reply_count, offset, size))
                    offset += size
        self._reply_count += 1

    def _raise_failure(self) -> NoReturn:
        """Raise the error of the shard that has ended first; the server has killed the others."""
        with suppress(subprocess.TimeoutExpired):
            self._server.wait(_EXIT_TIMEOUT)
        for connection in self._connections:
            reply = None
            with suppress(EOFError, OSError):
                while not isinstance(reply, Exception) and connection.poll():
                    reply = connection.recv()
            if isinstance(reply, Exception):
                raise reply from None
        status = self._server.returncode or 0
        number = max(-status, status - SIGNAL_STATUS)
        cause = f"signal {number} ({signal.strsignal(number)})" if number > 0 else "an error"
        raise ShardError(f"a process of the in-process replay was ended by {cause}") from None


@contextmanager
def open_driver(
    run_config: RunConfig,
    job_count: int = 1,
    capture_directory: Path | None = None,
    snapshot: Snapshot | None = None,
    kind_mask: int = ALL_KINDS,
) -> Iterator[Driver]:
    """Start a replay on `job_count` cores. With 1, the nodes are in the calling process.

    The time of `snapshot` must not exceed `find_load_limit` for its input and `run_config`.
    The ledgers may omit the records whose bit in `kind_mask` is 0.
    """
    with ExitStack() as resources:
        if min(job_count, len(run_config.plan.nodes)) > 1:
            yield ShardedDriver(
                resources, run_config, job_count, capture_directory, snapshot, kind_mask
            )
        else:
            resources.enter_context(use_replay_thresholds(len(run_config.plan.nodes)))
            yield _create_simulation(run_config, capture_directory, snapshot, kind_mask)


def _create_simulation(
    run_config: RunConfig, capture_directory: Path | None, snapshot: Snapshot | None, kind_mask: int
) -> Simulation:
    files = NodeFiles(snapshot) if snapshot else None
    simulation = Simulation(files.select_input(run_config) if files else run_config, None, files)
    simulation.select_record_kinds(kind_mask)
    if capture_directory:
        capture_simulation(simulation, run_config, capture_directory)
    return simulation
