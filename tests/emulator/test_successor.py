import subprocess
import sys
import threading

import pytest

from lighttime.emulator import node_process
from tests.support.cluster import TIMEOUT_S

# The destructor of a thread-specific value runs after `Thread.join` has returned, as OpenSSL's
# does. Here it is `usleep`, and the value is its argument.
SCRIPT = """
import ctypes, mmap, os, threading, types
from lighttime.emulator.node_process import _continue_in_successor

libc, key = ctypes.CDLL(None), ctypes.c_uint()
assert not libc.pthread_key_create(ctypes.byref(key), libc.usleep)
thread_counts = []
os.register_at_fork(before=lambda: thread_counts.append(len(os.listdir("/proc/self/task"))))
thread = threading.Thread(target=libc.pthread_setspecific, args=(key, ctypes.c_void_p(300_000)))
thread.start()
thread.join()
_continue_in_successor(types.SimpleNamespace(status=memoryview(mmap.mmap(-1, 4096)).cast("q")))
print(thread_counts)
"""


def test_successor_is_forked_after_the_destructors_of_joined_threads(monkeypatch):
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")
    result = subprocess.run(
        [sys.executable, "-c", SCRIPT], capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert result.stdout == "[1]\n", result.stderr


def test_no_successor_is_forked_beside_a_thread_that_does_not_exit(monkeypatch):
    monkeypatch.setattr("os.fork", lambda: pytest.fail("the node forked"))
    may_exit = threading.Event()
    threading.Thread(target=may_exit.wait).start()
    try:
        assert not node_process._continue_in_successor(None)
    finally:
        may_exit.set()
