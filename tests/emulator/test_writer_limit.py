"""The limit on the nodes that write a checkpoint at once."""

import mmap
import os
import signal
import time
from contextlib import ExitStack, suppress

from lighttime.emulator.checkpoints.writer_limit import ProcessSemaphore, create_writer_limit

WAITING, WRITING, DONE = range(3)


def fork_writer(semaphore, states, index, is_paused=False):
    """The exit status is the number of writers that the child has seen, including itself."""
    if pid := os.fork():
        return pid
    writer_count = 0
    try:
        with suppress(ValueError), semaphore:
            states[index] = WRITING
            if is_paused:
                os.kill(os.getpid(), signal.SIGSTOP)
            time.sleep(0.02)
            writer_count = states[:].count(WRITING)
            states[index] = DONE
            raise ValueError("an error must release the permit too")
    finally:
        os._exit(writer_count)


def test_writers_are_limited_and_a_paused_one_blocks_no_other():
    semaphore, states = ProcessSemaphore(3), mmap.mmap(-1, 13)
    paused_pid = fork_writer(semaphore, states, 0, is_paused=True)
    try:
        os.waitpid(paused_pid, os.WUNTRACED)
        pids = [fork_writer(semaphore, states, index) for index in range(1, len(states))]
        writer_counts = {os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in pids}
        assert writer_counts <= {2, 3}
        assert list(states[:]) == [WRITING] + [DONE] * 12
    finally:
        os.kill(paused_pid, signal.SIGKILL)
        os.waitpid(paused_pid, 0)


def test_only_a_host_with_many_nodes_is_limited_and_a_rollback_leaks_no_descriptor():
    descriptor_count = len(os.listdir("/proc/self/fd"))
    assert isinstance(create_writer_limit(10_000), ProcessSemaphore)
    limit = create_writer_limit(14)
    with ExitStack() as stack:
        for _ in range(14):
            stack.enter_context(limit)
        assert len(os.listdir("/proc/self/fd")) <= descriptor_count
