"""Checkpoints of a busy node in an unpaced run, which bound the time to recompute it.

A checkpoint is a sleeping fork of the node's process, so it needs no serialization, and costs only
the pages that change. If the node is killed, it takes over and replays the rest of the frame log.
"""

import contextlib
import os
import select
import time
from typing import Final

from lighttime.emulator.context import STATUS_CHECKPOINT_PID, STATUS_PID
from lighttime.transport.system_calls import open_process

# In CPU seconds of the node's main thread. The period grows with the run, so few nodes reach it.
MIN_PERIOD_SECONDS: Final = 5.0
PERIOD_PER_NODE_SECONDS: Final = 0.025
PERIOD_VARIABLE: Final = "LIGHTTIME_CHECKPOINT_SECONDS"


def compute_period(node_count: int) -> float:
    default_period = MIN_PERIOD_SECONDS + node_count * PERIOD_PER_NODE_SECONDS
    return float(os.environ.get(PERIOD_VARIABLE, default_period))


def _list_descriptors() -> set[int]:
    names = os.listdir("/proc/self/fd")
    return {int(name) for name in names if os.path.lexists(f"/proc/self/fd/{name}")}


class Checkpoints:
    """Create it before the node opens its store and sockets, which a checkpoint must not hold."""

    def __init__(self, status: memoryview, node_count: int, is_enabled: bool) -> None:
        self._status = status
        self._inherited_descriptors = _list_descriptors()
        self._period = compute_period(node_count)
        self._due_time = self._period if is_enabled else float("inf")
        self._pipe = -1  # the checkpoint exits when it reads a byte, and takes over at its end

    def is_due(self) -> bool:
        return time.thread_time() >= self._due_time

    def replace_checkpoint(self) -> bool:
        """Return False in the node. Return True in the checkpoint once the node has died."""
        self.discard_checkpoint()
        reader, writer = os.pipe()
        if pid := os.fork():
            self._status[STATUS_CHECKPOINT_PID] = pid
            self._pipe = writer
        else:
            os.close(writer)
            self._wait_for_death(reader)
        os.close(reader)
        self._due_time = time.thread_time() + (self._period if pid else 0)
        return not pid

    def discard_checkpoint(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while os.waitpid(-1, os.WNOHANG)[0]:  # earlier checkpoints
                pass
        if self._pipe >= 0:
            self._status[STATUS_CHECKPOINT_PID] = 0
            with contextlib.suppress(BrokenPipeError):  # it has been killed
                os.write(self._pipe, b"\0")
            os.close(self._pipe)
            self._pipe = -1

    def _wait_for_death(self, reader: int) -> None:
        # The numbers stay in use, because the objects that own them may still close them.
        descriptors = _list_descriptors() - self._inherited_descriptors - {reader}
        with open(os.devnull, "r+b") as null_file:
            for descriptor in descriptors:
                os.dup2(null_file.fileno(), descriptor)
        if os.read(reader, 1):
            os._exit(0)
        with contextlib.suppress(ProcessLookupError):  # wait until its sockets and locks are closed
            descriptor = open_process(self._status[STATUS_PID])
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            poller.poll()
            os.close(descriptor)
        self._status[STATUS_PID] = os.getpid()
