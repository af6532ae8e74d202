"""The life of a node process, from fork to exit."""

import ctypes
import gc
import logging
import os
import signal
import time
from contextlib import suppress
from typing import Final

from lighttime.emulator import group_kernels
from lighttime.emulator.application import ApplicationPort
from lighttime.emulator.capture.recorder import capture_node
from lighttime.emulator.client_protocol import get_client_socket_path
from lighttime.emulator.client_service import ClientService
from lighttime.emulator.context import (
    PHASE_CLOSED,
    STATUS_PHASE,
    STATUS_PID,
    STATUS_WAITING_FOR,
    WAITING_FOR_STORE,
    NodeContext,
)
from lighttime.emulator.node import GC_THRESHOLDS
from lighttime.emulator.node_loop import NodeLoop
from lighttime.emulator.pattern import get_pad
from lighttime.emulator.tcpcl.service import TcpclService
from lighttime.protocol.custody import record_index
from lighttime.protocol.routing import factory
from lighttime.transport.event_loop import EventLoop

# glibc's M_TRIM_THRESHOLD and M_MMAP_THRESHOLD, with values above the size of a block.
_MALLOC_OPTIONS: Final = {-1: 16 << 20, -3: 8 << 20}
_THREAD_POLL_SECONDS: Final = 0.001
# A count instead of a deadline, which would expire while the process is paused.
_MAX_THREAD_POLL_COUNT: Final = 10_000

_logger: Final = logging.getLogger(__name__)


def warm_up() -> None:
    """Prepare, in the parent of the node processes, all that they can share."""
    factory.warm_up()
    group_kernels.warm_up()
    record_index.warm_up()
    get_pad()


def _wake_on_signal(loop: EventLoop) -> None:
    reader, writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.set_wakeup_fd(writer, warn_on_full_buffer=False)
    signal.signal(signal.SIGUSR1, lambda *_: None)
    loop.add_reader(reader, lambda: os.read(reader, 4096))


def _disable_wakeup_preemption() -> None:
    """Let a sender finish waking its peers before they take its core (journal/scale-out.md)."""
    with suppress(OSError):  # some sandboxes refuse a change of scheduling policy
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))


def _retain_freed_memory() -> None:
    """Make malloc reuse payload buffers instead of mapping new pages for each one."""
    with suppress(AttributeError):  # the C library is not glibc
        for option, value in _MALLOC_OPTIONS.items():
            ctypes.CDLL(None).mallopt(option, value)


def _serve_applications(context: NodeContext, node_loop: NodeLoop) -> TcpclService | None:
    port = ApplicationPort(context, node_loop)
    socket_path = get_client_socket_path(context.runtime_directory, context.node)
    ClientService(node_loop.loop, port, socket_path)
    if any(listener.node == context.node for listener in context.run_config.tcpcl_listeners):
        return TcpclService(node_loop.loop, port, context.run_config, context.node)
    return None


def _wait_for_thread_exit() -> None:
    """Wait until the kernel lists only the calling thread.

    `Thread.join` can return before the thread has run its native destructors. OpenSSL's holds a
    global lock, which a fork would leave locked in the child (journal/fork-deadlock.md).
    """
    for _ in range(_MAX_THREAD_POLL_COUNT):
        if len(thread_ids := os.listdir("/proc/self/task")) == 1:
            return
        time.sleep(_THREAD_POLL_SECONDS)
    _logger.warning("forking with threads %s; the successor inherits their locks", thread_ids)


def _continue_in_successor(context: NodeContext) -> None:
    """Kill this process, and return in a child of it once it is dead."""
    _wait_for_thread_exit()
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


def run_node(context: NodeContext) -> None:
    gc.set_threshold(*GC_THRESHOLDS)
    context.status[STATUS_PID] = os.getpid()
    if context.run_config.speed is None:
        _disable_wakeup_preemption()
    if context.run_config.payload_mode == "real":
        _retain_freed_memory()
    node_loop = NodeLoop(context)
    _wake_on_signal(node_loop.loop)
    capture_node(lambda: node_loop.node, context.run_config, context.capture_directory)
    tcpcl = None if context.run_config.speed is None else _serve_applications(context, node_loop)
    node_loop.run_until_stop()
    while node_loop.node.has_crashed:
        context.status[STATUS_WAITING_FOR] = WAITING_FOR_STORE
        node_loop.release_store()
        _continue_in_successor(context)
        node_loop.replace_node(node_loop.node.create_successor(context.open_store()))
        context.status[STATUS_WAITING_FOR] = -1
        node_loop.run_until_stop()
    node_loop.close()
    if tcpcl is not None:
        tcpcl.close()
    context.status[STATUS_PHASE] = PHASE_CLOSED
