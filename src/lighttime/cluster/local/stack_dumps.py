"""The Python stacks of a run's processes, including deadlocked ones."""

import contextlib
import faulthandler
import os
import signal
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO, Final

from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.process_lock import ProcessLock, get_process_state, is_process_paused

DUMP_SIGNAL: Final = signal.SIGUSR2
# Dumps, without the interpreter lock, only the thread that it interrupts. The frames of the other
# threads may be changing, and reading them can crash the process.
FORCED_DUMP_SIGNAL: Final = signal.SIGRTMIN
_STANDARD_ERROR_FD: Final = 2
_DUMP_TIMEOUT_S: Final = 2.0
_POLL_INTERVAL_S: Final = 0.05
_THREAD_INTERVAL_S: Final = 0.02
_MAX_STATE_CHECK_COUNT: Final = 50


def enable_stack_dumps() -> None:
    """Make this process and its forks write all threads' stacks to stderr on `DUMP_SIGNAL`."""
    if threading.current_thread() is threading.main_thread():
        signal.signal(DUMP_SIGNAL, lambda *_: faulthandler.dump_traceback(_STANDARD_ERROR_FD))
    faulthandler.register(FORCED_DUMP_SIGNAL, _STANDARD_ERROR_FD, all_threads=False)


def _list_process_groups() -> dict[int | None, list[int]]:
    groups: dict[int | None, list[int]] = defaultdict(list)
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(ProcessLookupError, PermissionError):
            groups[os.getpgid(pid)].append(pid)
    return groups


def _read_dump(log: BinaryIO) -> bytes:
    """Return what is appended to `log`, or nothing after `_DUMP_TIMEOUT_S`."""
    dump = b""
    deadline = time.monotonic() + _DUMP_TIMEOUT_S
    while time.monotonic() < deadline:
        time.sleep(_POLL_INTERVAL_S)
        if not (chunk := log.read()) and dump:
            break
        dump += chunk
    return dump


def _force_dumps(pid: int) -> str:
    """Signal each blocked thread of `pid`, and return a line about all its threads."""
    thread_ids = sorted(int(path.name) for path in Path(f"/proc/{pid}/task").iterdir())
    running_count = 0
    for thread_id in thread_ids:
        for _ in range(_MAX_STATE_CHECK_COUNT):
            time.sleep(_THREAD_INTERVAL_S)
            if get_process_state(thread_id) != "R":  # a running one may be changing its frames
                with contextlib.suppress(ProcessLookupError):
                    os.kill(thread_id, FORCED_DUMP_SIGNAL)  # Linux prefers the thread with this id
                break
        else:
            running_count += 1
    return f"No answer. Threads: {len(thread_ids)}; running, and so not shown: {running_count}\n"


def _request_dump(pid: int, log_path: Path) -> str:
    """Signal `pid`, and return what it appends to `log_path`."""
    if is_process_paused(pid):
        return "no stack: the process is paused\n"
    try:
        with log_path.open("rb") as log:
            log.seek(0, os.SEEK_END)
            os.kill(pid, DUMP_SIGNAL)
            if not (dump := _read_dump(log)):
                dump = _force_dumps(pid).encode() + _read_dump(log)
    except OSError as error:
        return f"no stack: {error}\n"
    return dump.decode(errors="replace")


def collect_stacks(state: HostState) -> str:
    """Return the stacks of all processes of the run on one host."""
    assignment = state.read_assignment()
    if assignment is None:
        return ""
    layout = assignment.layout
    host_name = layout.get_host_name(assignment.host)
    groups = _list_process_groups()

    def dump_group(name: str, lock: ProcessLock, log_path: Path) -> str:
        return "".join(
            f"== {name} on {host_name}, pid {pid}\n{_request_dump(pid, log_path)}\n"
            for pid in groups.get(lock.get_holder(), [])
        )

    services = [
        ("supervisor", state.supervisor_lock, state.supervisor_log_path),
        ("coordinator", state.coordinator_lock, state.coordinator_log_path),
        ("mirror server", state.mirror_lock, state.mirror_log_path),
    ]
    for node in assignment.get_nodes():
        name = layout.node_names[node]
        services.append((f"node {name}", state.get_node_lock(node), state.get_log_path(name)))
    with ThreadPoolExecutor() as executor:
        return "".join(executor.map(lambda service: dump_group(*service), services))
