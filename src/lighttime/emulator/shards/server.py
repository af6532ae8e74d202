"""The parent process of the shards. It has no threads, so it can fork.

It kills them and exits when one of them fails, on SIGTERM, and when its own parent ends.
"""

import gc
import os
import pickle
import signal
import sys
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Final

import numpy as np

from lighttime.emulator.capture.recorder import capture_simulation
from lighttime.emulator.driver import ChildUsage
from lighttime.emulator.node_process import warm_up
from lighttime.emulator.node_snapshots import NodeFiles
from lighttime.emulator.plan_caches import fill_plan_caches
from lighttime.emulator.route_prefetch import prefetch_cost_tables
from lighttime.emulator.shards import round_kernels
from lighttime.emulator.shards.mailbox import Mailbox
from lighttime.emulator.shards.messages import (
    CLOSE,
    SIGNAL_STATUS,
    ShardLoad,
    ShardReply,
    ShardRequest,
    select_main_tables,
)
from lighttime.emulator.shards.shard import Shard
from lighttime.emulator.shared_cost_tables import share_cost_tables
from lighttime.emulator.sync.lookahead import build_contact_graph
from lighttime.plan.cgroup import count_usable_cores
from lighttime.plan.constants import SECOND
from lighttime.plan.garbage_collection import use_replay_thresholds
from lighttime.plan.huge_pages import remap_code_to_huge_pages
from lighttime.plan.memory import get_anonymous_bytes
from lighttime.scenario.run_config import RunConfig
from lighttime.transport.system_calls import set_parent_death_signal

_AWAITED_SIGNALS: Final = {signal.SIGTERM, signal.SIGCHLD}


def _send_error(connection: Connection, error: Exception) -> None:
    """Send `error` with its traceback as a note, or only the latter if it cannot be unpickled."""
    text = "".join(traceback.format_exception(error))
    try:
        error = pickle.loads(pickle.dumps(error))
        error.add_note(f"In a shard: {text}")
    except Exception:
        error = RuntimeError(f"a shard failed: {text}")
    with suppress(OSError):
        connection.send(error)


def _serve_shard(
    request: ShardRequest, run_config: RunConfig, create_shard: Callable[[int], Shard], index: int
) -> None:
    """Answer the start and each command, until killed or an error occurs."""
    for other, descriptor in enumerate(request.connection_descriptors):
        if other != index:
            os.close(descriptor)
    connection = Connection(request.connection_descriptors[index])
    inherited_bytes = get_anonymous_bytes() if index else 0  # the first shard counts them
    try:
        shard = create_shard(index)
        shard.select_record_kinds(request.kind_mask)
        if request.capture_directory:
            capture_simulation(shard, run_config, request.capture_directory)
        rows, reply_number = shard.take_ledger_rows(), 0
        start_time, start_cpu_time = time.monotonic(), time.process_time()
        while True:
            request.row_mailboxes[index].write_message(reply_number, b"".join(rows))
            load = ShardLoad(
                shard.event_count, shard.early_event_count, shard.round_count, shard.wait_time
            )
            # A wait takes CPU time if the shard polls, and work can wait for a core.
            busy_seconds = time.monotonic() - start_time - shard.wait_time / SECOND
            usage = ChildUsage(
                get_anonymous_bytes() - inherited_bytes,
                min(busy_seconds, time.process_time() - start_cpu_time),
            )
            connection.send(ShardReply([*map(len, rows)], shard.list_counters(), usage, load))
            reply_number += 1
            if (command := connection.recv()) == CLOSE:
                rows = shard.close()
            elif isinstance(command, Path):
                rows = shard.save_nodes(command)
            else:
                shard.run_until(command)
                rows = shard.take_ledger_rows()
    except Exception as error:
        _send_error(connection, error)


def _fork_child(main: Callable[[], None]) -> int:
    parent_pid = os.getpid()
    if pid := os.fork():
        return pid
    try:
        signal.pthread_sigmask(signal.SIG_UNBLOCK, _AWAITED_SIGNALS)
        set_parent_death_signal(signal.SIGKILL)
        if os.getppid() == parent_pid:
            main()
    finally:
        os._exit(1)


def _await_end(shard_pids: list[int]) -> int:
    """Wait for SIGTERM or the end of a shard. Return the exit status for this process."""
    while True:
        is_terminated = signal.sigwait(_AWAITED_SIGNALS) == signal.SIGTERM
        for pid in shard_pids:
            if result := os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                return 0 if result.si_code == os.CLD_EXITED else SIGNAL_STATUS + result.si_status
        if is_terminated:
            return SIGNAL_STATUS + signal.SIGTERM


def _run_children(request: ShardRequest) -> int:
    files = NodeFiles(request.snapshot) if request.snapshot else None
    run_config = files.select_input(request.run_config) if files else request.run_config
    assert run_config
    shard_count, node_count = len(request.row_mailboxes), len(request.owners)
    share_cost_tables(run_config)
    fill_plan_caches(run_config)
    table = round_kernels.create_round_table(shard_count, node_count)
    table.progress_times[:] = files.snapshot.time if files else 0
    create_shard = partial(
        Shard,
        run_config,
        request.owners,
        table,
        [Mailbox() for _ in range(shard_count)],
        build_contact_graph(run_config, np.ones(node_count, np.bool_)),
        shard_count + request.prefetcher_count <= count_usable_cores(),
        files,
    )
    serve_shard = partial(_serve_shard, request, run_config, create_shard)
    gc.freeze()  # a child's collections would copy the pages of the objects that they traverse
    signal.pthread_sigmask(signal.SIG_BLOCK, _AWAITED_SIGNALS)
    shard_pids, prefetcher_pids = [], []
    try:
        for index in range(shard_count):
            shard_pids.append(_fork_child(partial(serve_shard, index)))
        for descriptor in request.connection_descriptors:
            os.close(descriptor)
        nodes, part_count = [*range(node_count)], request.prefetcher_count
        main_config = select_main_tables(run_config, request.snapshot)
        prefetch = partial(
            prefetch_cost_tables, main_config, table.progress_times, nodes, part_count
        )
        for part in range(part_count):
            prefetcher_pids.append(_fork_child(partial(prefetch, part)))
        return _await_end(shard_pids)
    finally:
        for pid in shard_pids + prefetcher_pids:
            os.kill(pid, signal.SIGKILL)
        for pid in shard_pids + prefetcher_pids:
            os.waitpid(pid, 0)


def serve_request(parent_pid: int) -> None:
    """Read a `ShardRequest` from standard input."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_SETMASK, ())
    set_parent_death_signal(signal.SIGTERM)
    if os.getppid() != parent_pid:
        return
    warm_up()
    round_kernels.warm_up()
    remap_code_to_huge_pages()
    request: ShardRequest = pickle.load(sys.stdin.buffer)
    with use_replay_thresholds(len(request.owners) // len(request.row_mailboxes)):
        try:
            os._exit(_run_children(request))
        except Exception as error:
            with suppress(OSError):
                _send_error(Connection(request.connection_descriptors[0]), error)


if __name__ == "__main__":
    serve_request(int(sys.argv[1]))
