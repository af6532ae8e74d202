"""The life of a node process, from fork to exit."""

import fcntl
import logging
import os
import resource
import signal
import socket
import threading
import time
from contextlib import suppress
from typing import Final

from lighttime.emulator import heap_template, payload_kernel, payload_mover
from lighttime.emulator.application import ApplicationPort
from lighttime.emulator.capture.recorder import capture_node, sync_captures
from lighttime.emulator.change_followers import load_start_config
from lighttime.emulator.checkpoints.node_checkpoints import NodeCheckpoints
from lighttime.emulator.client_protocol import get_client_socket_path
from lighttime.emulator.client_service import ClientService
from lighttime.emulator.context import (
    PHASE_CLOSED,
    STATUS_PHASE,
    STATUS_PID,
    STATUS_WAITING_FOR,
    STATUS_WALL_ORIGIN,
    WAITING_FOR_STORE,
    NodeContext,
)
from lighttime.emulator.descriptors import PEAK_DESCRIPTOR_FACTOR, count_required_descriptors
from lighttime.emulator.load_forecast import is_among_busiest
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.node_loop import NodeLoop
from lighttime.emulator.node_status import StatusWriter
from lighttime.emulator.node_store import open_successor, recover_store
from lighttime.emulator.pattern import get_payload_pattern
from lighttime.emulator.sync import dispatch, receive_kernel, scheduler, wakeup
from lighttime.emulator.sync.atomics import get_entry_point
from lighttime.emulator.sync.synchronizer import Synchronizer
from lighttime.emulator.tcpcl.service import TcpclService, open_listeners
from lighttime.emulator.unpaced_loop import UnpacedLoop
from lighttime.ledger.schema import FAILED_PROCESS
from lighttime.plan.constants import NEVER
from lighttime.plan.garbage_collection import set_node_thresholds
from lighttime.plan.memory import limit_freed_memory, retain_freed_memory
from lighttime.protocol.custody import record_index
from lighttime.protocol.custody.recovery import DurableState
from lighttime.protocol.routing import factory
from lighttime.transport.event_loop import EventLoop

# From this many nodes on, memory matters more than the page faults of large buffers.
_MIN_LARGE_NODE_COUNT: Final = 100
_MAX_FREED_SIZE: Final = 512 << 10
# The busiest nodes reuse their commit buffers, for about 1 MB each (journal/node-pauses.md).
_BUSY_NODE_COUNT: Final = 128
_MAX_BUSY_FREED_SIZE: Final = 4 << 20
_THREAD_POLL_SECONDS: Final = 0.001
# A count instead of a deadline, which would expire while the process is paused.
_MAX_THREAD_POLL_COUNT: Final = 10_000

_logger: Final = logging.getLogger(__name__)


def warm_up() -> None:
    """Prepare, in the parent of the node processes, all that they can share."""
    factory.warm_up()
    wakeup.warm_up()
    dispatch.warm_up()
    scheduler.warm_up()
    receive_kernel.warm_up()
    for kernel in (
        dispatch.wait_for_dispatch,
        wakeup.submit_report,
        wakeup.wait_for_wake,
        receive_kernel.read_ready_sockets,
    ):
        get_entry_point(kernel)
    record_index.warm_up()
    payload_kernel.warm_up()
    get_payload_pattern()


def _wake_on_signal(loop: EventLoop) -> None:
    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(writer, warn_on_full_buffer=False)
    signal.signal(signal.SIGUSR1, lambda *_: None)
    loop.add_reader(reader, lambda: os.read(reader, 4096))


def _disable_wakeup_preemption() -> None:
    """Let a sender finish waking its peers before they take its core (journal/scale-out.md)."""
    with suppress(OSError):  # some sandboxes refuse a change of scheduling policy
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def _reserve_descriptors(context: NodeContext) -> None:
    """Size the descriptor table for all neighbors, before the process has a second thread.

    Afterwards, Linux blocks for about 25 ms whenever the table grows, and all nodes would wait.
    """
    neighbor_count = len(context.run_config.plan.get_neighbors(context.node))
    count = PEAK_DESCRIPTOR_FACTOR * count_required_descriptors(neighbor_count)
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    # It stays open, so that a fork gets a table of the same size.
    fcntl.fcntl(0, fcntl.F_DUPFD_CLOEXEC, min(count, limit - 1))


def _serve_applications(
    context: NodeContext, node_loop: NodeLoop, listeners: list[socket.socket]
) -> TcpclService | None:
    port = ApplicationPort(context, node_loop)
    socket_path = get_client_socket_path(context.runtime_directory, context.node)
    ClientService(node_loop.loop, port, socket_path)
    if listeners:
        arguments = context.run_config, context.node, listeners, context.runtime_directory
        return TcpclService(node_loop.loop, port, *arguments)
    return None


def _wait_for_thread_exit() -> bool:
    """Wait until the kernel lists only the calling thread. Return False if another one stays.

    `Thread.join` can return before the thread has run its native destructors. OpenSSL's holds a
    global lock, which a fork would leave locked in the child (journal/fork-deadlock.md).
    """
    for _ in range(_MAX_THREAD_POLL_COUNT if threading.active_count() == 1 else 0):
        if len(os.listdir("/proc/self/task")) == 1:
            return True
        time.sleep(_THREAD_POLL_SECONDS)
    return False


def _continue_in_successor(context: NodeContext) -> bool:
    """Kill this process, and return True in a child of it once it is dead.

    Return False in this process if it has other threads, such as a plugin's. A child would have
    their locks and queues, but not the threads.
    """
    if not _wait_for_thread_exit():
        _logger.warning("other threads run, so the node recovers from its crashes in this process")
        return False
    reader, writer = os.pipe()
    if pid := os.fork():
        context.status[STATUS_PID] = pid
        os.kill(os.getpid(), signal.SIGKILL)
    os.close(writer)
    os.read(reader, 1)
    os.close(reader)
    if context.status[STATUS_PID] != os.getpid():
        # The parent was killed before it named its successor, so the daemon restarts the node.
        os._exit(1)
    return True


def _create_synchronizer(context: NodeContext, checkpoints: NodeCheckpoints) -> Synchronizer:
    """Recover the node from its store if pacing has begun, else from a checkpoint or time 0."""
    run_config = context.run_config
    if run_config.speed is None:
        return checkpoints.restore_node()
    store, recovery = recover_store(context)
    is_paced = not run_config.fast_forward or context.has_left_fast_forward or recovery.has_served
    if not is_paced and DurableState(recovery.records).time < run_config.fast_forward:
        return checkpoints.restore_node(store, bool(recovery.records))
    node = EmulatedNode(load_start_config(context), context.node, store, recovery)
    context.table.start_times[context.node] = node.now
    sync = Synchronizer(context, node, True)
    if node.has_run or context.has_left_fast_forward:  # the clock starts only once all have run
        node.record_failure(-1, FAILED_PROCESS)
        sync.inbox.awaits_repeats = node.now < run_config.plan.end  # else its senders may close
    return sync


def _run_incarnations(
    context: NodeContext, sync: Synchronizer, loop: UnpacedLoop | NodeLoop
) -> None:
    can_fork = True
    loop.run_until_stop()
    while sync.node.has_crashed:
        context.status[STATUS_WAITING_FOR] = WAITING_FOR_STORE
        sync.node.committer.store.close()
        can_fork = can_fork and _continue_in_successor(context)
        open_successor(context, sync)
        context.status[STATUS_WAITING_FOR] = -1
        loop.run_until_stop()


def _has_scripted_crashes(context: NodeContext) -> bool:
    return any(crash.node == context.node for crash in context.run_config.crashes)


def _can_use_movers(context: NodeContext) -> bool:
    """Return whether all nodes of the run leave their payload I/O to threads."""
    run_config = context.run_config
    node_count = len(run_config.plan.nodes)
    return (
        run_config.payload_mode == "real"
        and run_config.speed is None
        and run_config.capture is None
        and not run_config.crashes
        and (node_count <= payload_mover.MAX_NODE_COUNT or context.has_large_transfers)
        and context.routes[:node_count] == list(range(node_count))
    )


def _run_unpaced(
    context: NodeContext, sync: Synchronizer, status: StatusWriter, checkpoints: NodeCheckpoints
) -> bool:
    """Return True if the node has closed, and False if pacing begins."""
    run_config = context.run_config
    # Frames in flight must survive a scripted crash, which frees the sender's extents.
    if run_config.speed is None and not _has_scripted_crashes(context):
        sync.node.payloads.zero_copy_peers = {
            peer
            for peer in run_config.plan.get_neighbors(context.node)
            if context.routes[peer] == peer
        }
    if _can_use_movers(context):
        sync.node.payloads.start_mover(context.runtime_directory, context.node, sync.handle_loss)
    sync.join_host()
    loop = UnpacedLoop(context, sync, status, checkpoints)
    heap_template.discard_unchanged_pages()
    _run_incarnations(context, sync, loop)
    if not context.status[STATUS_WALL_ORIGIN]:
        loop.close()
        return True
    committer = sync.node.committer
    committer.confirm_releases(NEVER)
    committer.paced_time = run_config.fast_forward
    committer.write_commit(sync.node.now, True)
    return False


def _run_paced(
    context: NodeContext, sync: Synchronizer, status: StatusWriter, listeners: list[socket.socket]
) -> None:
    context.table.unsynced_times[context.node] = NEVER  # a paced node signals only synced copies
    loop = NodeLoop(context, sync, status)
    tcpcl = _serve_applications(context, loop, listeners)
    if sync.is_recovered:
        sync.join_host()
        loop.limit_transmissions()
    _run_incarnations(context, sync, loop)
    loop.close()
    if tcpcl is not None:
        tcpcl.close()


def run_node(context: NodeContext) -> None:
    set_node_thresholds(len(context.run_config.plan.nodes), _has_scripted_crashes(context))
    context.status[STATUS_PID] = os.getpid()
    _reserve_descriptors(context)
    if context.run_config.speed is None:
        _disable_wakeup_preemption()
    if context.run_config.payload_mode == "real":
        retain_freed_memory()
    elif len(context.routes) >= _MIN_LARGE_NODE_COUNT:
        is_busy = is_among_busiest(context.run_config, context.node, _BUSY_NODE_COUNT)
        limit_freed_memory(_MAX_BUSY_FREED_SIZE if is_busy else _MAX_FREED_SIZE)
    checkpoints = NodeCheckpoints(context)
    sync = _create_synchronizer(context, checkpoints)
    if context.run_config.speed is not None:
        _wake_on_signal(sync.loop)
        sync.node.start_frame_history(context.run_config.fast_forward)
    capture_node(lambda: sync.node, context.run_config, context.capture_directory)
    status = StatusWriter(context, sync)
    # A fast-forward reports `PHASE_RUNNING` before the paced loop begins.
    listeners = open_listeners(context.run_config, context.node)
    with checkpoints.reject_on_defect():
        has_closed = not sync.is_recovered and _run_unpaced(context, sync, status, checkpoints)
    if not has_closed:
        _run_paced(context, sync, status, listeners)
    sync_captures(context.run_config, context.node, context.capture_directory)
    context.status[STATUS_PHASE] = PHASE_CLOSED
