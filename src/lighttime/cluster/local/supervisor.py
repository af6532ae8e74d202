"""The process that forks one host's nodes and restarts them when they die.

It stays free of threads and of the analysis libraries, so that a fork is safe and cheap. Nodes
outlive it: its successor finds them by their locks and adopts them. Unless a clock paces the run,
it restarts all of them if one dies.
"""

import contextlib
import ctypes
import faulthandler
import gc
import logging
import mmap
import os
import signal
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Final, NoReturn

import msgspec

from lighttime.cluster.errors import DiskFullTimeoutError, RunError
from lighttime.cluster.host import find_latest_pace
from lighttime.cluster.local.command_log import CommandPublisher, create_runtime_log
from lighttime.cluster.local.deleted_stores import has_memory_watermarks, require_deleted_frames
from lighttime.cluster.local.host_state import (
    STATUS_ERROR_COUNT,
    STATUS_EXIT_CAUSE,
    STATUS_START_COUNT,
    HostState,
    StatusTable,
    compute_initial_elapsed_time,
)
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.local.log_handler import LogHandler
from lighttime.cluster.local.parallel_fork import fork_processes
from lighttime.cluster.local.process_lock import (
    ProcessLock,
    hold_file_lock,
    is_file_locked,
    is_process_alive,
    kill_holders,
)
from lighttime.cluster.local.resources import raise_soft_limits
from lighttime.cluster.local.restarts import (
    ExitRecorder,
    classify_error,
    end_backoff_if_stable,
    is_backing_off,
    record_fork,
)
from lighttime.cluster.local.services import HostServices
from lighttime.cluster.local.stack_dumps import enable_stack_dumps
from lighttime.cluster.local.subprocesses import SupervisorRequest
from lighttime.cluster.manifest import get_lock_path
from lighttime.cluster.placement.layout import Assignment
from lighttime.cluster.placement.witnesses import has_mirror_server
from lighttime.emulator import heap_template
from lighttime.emulator.checkpoints.barrier import RollbackRequiredError
from lighttime.emulator.context import (
    PHASE_CLOSED,
    PHASE_FINISHED,
    PHASE_RUNNING,
    PHASE_STARTING,
    STATUS_PHASE,
    STATUS_PID,
    STATUS_PROGRESS_TIME,
    STATUS_STEP_COUNT,
    STATUS_STOP,
    STATUS_WALL_ORIGIN,
    STATUS_WIDTH,
)
from lighttime.emulator.node_process import warm_up
from lighttime.plan.directory_pin import pin_directory, resolve_pinned_paths
from lighttime.plan.huge_pages import remap_code_to_huge_pages
from lighttime.store.errors import (
    CorruptStoreError,
    DiskFullError,
    FencedError,
    RolledBackStoreError,
    StoreError,
)
from lighttime.transport.retry_log import RetryLog

MAX_ERROR_COUNT: Final = 3
_POLL_INTERVAL_S: Final = 0.05
_SNAPSHOT_INTERVAL_S: Final = 5.0
# A launcher deletes only `active_path`. Within this time, `mv` or `rm` has deleted other files too.
_DELETION_DELAY_S: Final = 0.5
_PR_SET_NAME: Final = 15
_PR_SET_CHILD_SUBREAPER: Final = 36
_WAKE_SIGNALS: Final = {signal.SIGCHLD, signal.SIGUSR1, signal.SIGTERM}
# A process that dies of one of these has a defect. Any other signal is an injected fault.
_DEFECT_SIGNALS: Final = {
    signal.SIGABRT,
    signal.SIGBUS,
    signal.SIGFPE,
    signal.SIGILL,
    signal.SIGSEGV,
}
_LIBC: Final = ctypes.CDLL(None)
_logger: Final = logging.getLogger(__name__)


@dataclass(eq=False)
class Child:
    """A supervised process group."""

    name: str
    description: str
    lock: ProcessLock
    row: memoryview
    log_path: Path
    main: Callable[[], None]
    is_forked: bool = False  # this supervisor forked it and has not reaped it yet
    has_closed: bool = False
    is_exit_recorded: bool = False  # it awaits the end of its backoff


class _LogFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        return resolve_pinned_paths(super().format(record))


def _redirect_output(path: Path) -> None:
    with contextlib.suppress(OSError), path.open("ab") as log:  # a full disk must not stop a node
        os.dup2(log.fileno(), 1)
        os.dup2(log.fileno(), 2)


class Supervisor:
    def __init__(self, state: HostState, assignment: Assignment, key: bytes | None) -> None:
        self._state = state
        self._layout = assignment.layout
        self._node_indexes = assignment.get_nodes()
        self._children_by_pid: dict[int, Child] = {}
        self._clock_log = RetryLog("starting the clock")
        self._publisher = CommandPublisher(state)
        node_count = len(self._layout.node_names)
        has_table = state.has_runtime_directory() and state.table_path.exists()
        # Another release has other shared memory and messages, so its processes are replaced.
        release_path = state.get_release_path()
        is_current = has_table and release_path.exists()
        if is_current and self._has_live_processes() and not state.needs_restart():
            self._table = StatusTable(state.table_path)
        else:
            previous_table = StatusTable(state.table_path) if is_current else None
            state.remove_runtime_directory()
            state.create_runtime_directory(node_count + 2)  # with mirror server and coordinator
            self._table = StatusTable(state.table_path)
            if previous_table is not None:
                self._table.copy_supervisor_columns(previous_table)
            for status in state.read_statuses(self._node_indexes):  # with those of the snapshot
                self._table.get_row(status.node)[STATUS_START_COUNT] = status.start_count
            release_path.touch()
        create_runtime_log(state)
        if not self._layout.hosts:
            require_deleted_frames(state.directory, state.runtime_directory, state.run_id)
        if self._layout.mirror_hosts:
            state.create_version_directory()
        self._exits = ExitRecorder()
        self._is_rollback_due = False
        services = self._services = HostServices(state, assignment, key)
        self._nodes = [self._describe_node(services, node) for node in self._node_indexes]
        self._children = list(self._nodes)
        row = self._table.get_row(node_count + 1)
        self._coordinator = Child(
            name="coordinator",
            description="the coordinator",
            lock=state.coordinator_lock,
            row=row,
            log_path=state.coordinator_log_path,
            main=partial(services.run_coordinator, row[:STATUS_WIDTH]),
        )
        workers = [
            Child(
                name=name,
                description=f"a {name}",
                lock=ProcessLock(state.runtime_directory / f"{name}-{index}.process"),
                row=memoryview(mmap.mmap(-1, row.nbytes)).cast("q"),
                log_path=state.supervisor_log_path,
                main=main,
            )
            for index, (name, main) in enumerate(services.list_workers())
        ]
        self._children[:0] = [self._coordinator, *workers] if self._nodes else workers
        if has_mirror_server(self._layout):
            mirror_server = Child(
                name="mirror-server",
                description="the mirror server",
                lock=state.mirror_lock,
                row=self._table.get_row(node_count),
                log_path=state.mirror_log_path,
                main=services.run_mirror_server,
            )
            self._children.insert(0, mirror_server)

    def supervise_children(self, path: Path) -> bool:
        """Keep the children running while their directory is at `path`.

        Return whether the run has failed or closed. An absent `active_path` does not count,
        because a restore may be about to write it again.
        """
        state = self._state
        gc.collect()
        snapshot_time = time.monotonic() + _SNAPSHOT_INTERVAL_S
        try:
            while state.active_path.exists() and not state.read_failure():
                if self._is_stop_due():
                    self._stop_nodes()
                self._reap_children()
                if not state.is_located_at(path):
                    return False
                self._renew_lock()
                absent = [c for c in self._children if not c.is_forked and not c.has_closed]
                due = [] if state.needs_restart() else list(filter(self._prepare_restart, absent))
                if self._has_run_reached(PHASE_CLOSED):
                    return True
                if self._is_rollback_due:
                    state.restart_path.touch()
                if state.needs_restart():
                    return False
                self._fork_children(due)
                self._start_clock()
                if self._layout.speed is not None and not self._layout.hosts:
                    self._publisher.end_abandoned_hold()
                if time.monotonic() >= snapshot_time:
                    snapshot_time = time.monotonic() + _SNAPSHOT_INTERVAL_S
                    self._write_snapshot()
                    for node in self._nodes:
                        end_backoff_if_stable(node.row, True)
                received = signal.sigtimedwait(_WAKE_SIGNALS, _POLL_INTERVAL_S)
                if received is not None and received.si_signo == signal.SIGTERM:
                    return False
            return bool(state.read_failure())
        finally:
            self._kill_unlocked_children()
            self._write_snapshot()

    def _kill_unlocked_children(self) -> None:
        """`kill_processes` finds only the holders of locks, which a new child may not yet be."""
        for pid, child in self._children_by_pid.items():
            if child.row[STATUS_PID] != pid:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)

    def _renew_lock(self) -> None:
        """Lock the file that a restore has put in place of the locked one, or else exit."""
        lock = self._state.supervisor_lock
        if lock.get_holder() != os.getpgrp() and lock.path.exists():
            lock.close()
            if not lock.acquire():
                os._exit(0)  # a later supervisor holds it, and has adopted the children

    def _has_live_processes(self) -> bool:
        locks = [*map(self._state.get_node_lock, self._node_indexes), self._state.mirror_lock]
        return any(lock.get_holder() for lock in [*locks, self._state.coordinator_lock])

    def _describe_node(self, services: HostServices, node: int) -> Child:
        name = self._layout.node_names[node]
        row = self._table.get_row(node)
        return Child(
            name=name,
            description=f"node {name}",
            lock=self._state.get_node_lock(node),
            row=row,
            log_path=self._state.get_log_path(name),
            main=partial(services.run_node, node, row[:STATUS_WIDTH]),
        )

    def _has_run_reached(self, phase: int) -> bool:
        """On one machine, a run ends without its launcher."""
        return not self._layout.hosts and self._have_nodes_reached(phase)

    def _have_nodes_reached(self, phase: int) -> bool:
        return all(node.row[STATUS_PHASE] >= phase for node in self._nodes)

    def _start_clock(self) -> None:
        """On one machine, do that part of `Deployment.synchronize_pace` if no launcher does."""
        state, layout = self._state, self._layout
        if (
            layout.speed is None
            or self._table.get_row(0)[STATUS_WALL_ORIGIN]
            or not self._has_run_reached(PHASE_RUNNING)
            or is_file_locked(get_lock_path(state.directory, "launcher"))
        ):
            return
        host = LocalHost(state.directory, state.run_id)
        status = host.get_status()
        pace = find_latest_pace([status], layout.speed)
        elapsed_time = compute_initial_elapsed_time(status.nodes, pace)
        try:
            host.record_service(layout.epoch)
            host.set_elapsed_time(layout.epoch, elapsed_time)
        except DiskFullTimeoutError as error:
            state.record_failure(str(error))
        except (OSError, RunError) as error:  # also if a node has died, or the run is inactive
            self._clock_log.record_failure(error)
        else:
            self._clock_log.record_success()

    def _is_stop_due(self) -> bool:
        if not self._state.stop_path.exists():
            return self._has_run_reached(PHASE_FINISHED)
        return not self._state.finished_path.exists() or self._have_nodes_reached(PHASE_FINISHED)

    def _write_snapshot(self) -> None:
        statuses = map(self._table.read_status, self._node_indexes)  # its file may be deleted
        self._state.write_snapshot(self._state.restore_progress(statuses))

    def _stop_nodes(self) -> None:
        self._coordinator.row[STATUS_STOP] = 1
        nodes = [node for node in self._nodes if not node.row[STATUS_STOP]]
        for node in nodes:
            node.row[STATUS_STOP] = 1
        for node in nodes:
            if node.row[STATUS_PHASE] != PHASE_STARTING:
                node.lock.signal_holder(signal.SIGUSR1)
        for child in self._children:
            if child.row[STATUS_PHASE] != PHASE_CLOSED:
                child.lock.signal_holder(signal.SIGCONT)

    def _reap_children(self) -> None:
        with contextlib.suppress(ChildProcessError):
            while result := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG):
                self._exits.add_result(result)
                if child := self._children_by_pid.pop(result.si_pid, None):
                    child.is_forked = False
                    if result.si_code != os.CLD_EXITED and result.si_status in _DEFECT_SIGNALS:
                        self._count_error(child, signal.Signals(result.si_status).name)
                    elif result.si_code == os.CLD_EXITED and result.si_status:
                        self._count_error(child, f"exit status {result.si_status}")

    def _prepare_restart(self, child: Child) -> bool:
        """Return whether `child` must be forked."""
        pid = child.row[STATUS_PID]
        if child.lock.get_holder() is None:
            child.has_closed = child.row[STATUS_PHASE] == PHASE_CLOSED
            if child.has_closed or (pid and self._state.read_failure()):
                return False
            if pid and not child.is_exit_recorded:
                self._handle_exit(child, pid)
            return not is_backing_off(child.row)
        elif not is_process_alive(pid) and child.row[STATUS_PID] == pid:
            # The main process died without naming a successor, and left others of its group.
            child.lock.signal_holder(signal.SIGKILL)
        return False

    def _handle_exit(self, child: Child, pid: int) -> None:
        if self._state.restart_path.exists():  # it may have requested that, and exited
            return
        self._reap_children()
        child.is_exit_recorded = True
        is_node = child in self._nodes
        end_backoff_if_stable(child.row, is_node)
        cause = self._exits.record_exit(child.row, pid)
        _logger.warning("restarting %s, whose pid %d died of %s", child.description, pid, cause)
        if (is_node or child is self._coordinator) and self._services.can_roll_back():
            self._is_rollback_due = True
        elif child is self._coordinator and self._relays_paced_frames():
            # The frames that it lost change the result, so the nodes must record a restart.
            kill_holders([node.lock for node in self._nodes])

    def _relays_paced_frames(self) -> bool:
        return self._layout.speed is not None and len(self._nodes) < len(self._layout.node_names)

    def _fork_children(self, children: list[Child]) -> None:
        for child in children:
            child.is_exit_recorded = False
            record_fork(child.row)
            child.row[STATUS_STEP_COUNT] = 0
            child.row[STATUS_PHASE] = PHASE_STARTING
            child.row[STATUS_PROGRESS_TIME] = time.monotonic_ns()
        pids = fork_processes([partial(self._run_child, child) for child in children])
        for child, pid in zip(children, pids, strict=True):
            if pid:
                child.is_forked = True
                self._children_by_pid[pid] = child

    def _run_child(self, child: Child) -> NoReturn:
        """Errors are recorded here, since a successor of the supervisor gets no exit status."""
        try:
            os.setsid()
            if child.lock.acquire():
                child.row[STATUS_PID] = os.getpid()
                child.row[STATUS_PROGRESS_TIME] = time.monotonic_ns()
                # Closed only now, so that the process is never without a lock that reveals it.
                self._state.supervisor_lock.close()
                _redirect_output(child.log_path)
                _LIBC.prctl(_PR_SET_NAME, child.name.encode(), 0, 0, 0)
                signal.signal(signal.SIGUSR1, signal.SIG_IGN)
                signal.pthread_sigmask(signal.SIG_SETMASK, ())
                child.main()
        except RollbackRequiredError as error:
            self._state.restart_path.touch()
            _logger.warning("restarting all nodes of the host: %s", error)
        except StoreError as error:
            child.row[STATUS_EXIT_CAUSE] = classify_error(error)
            if isinstance(error, FencedError | DiskFullError | RolledBackStoreError):
                self._state.record_failure(f"{child.description}: {error}")
            elif child.row[STATUS_PHASE] == PHASE_STARTING or not isinstance(
                error, CorruptStoreError
            ):
                self._count_error(child, f"{type(error).__name__}: {error}")
            _logger.error("%s: %s", type(error).__name__, error)
        except Exception as error:
            child.row[STATUS_EXIT_CAUSE] = classify_error(error)
            self._count_error(child, f"{type(error).__name__}: {error}")
            _logger.exception("%s failed", child.description)
        finally:
            os._exit(0)

    def _count_error(self, child: Child, reason: str) -> None:
        child.row[STATUS_ERROR_COUNT] += 1
        if child.row[STATUS_ERROR_COUNT] >= MAX_ERROR_COUNT:
            self._state.record_failure(
                f"{child.description} failed {MAX_ERROR_COUNT} times, last with {reason}; "
                f"see {child.log_path}"
            )


def supervise_host(request: SupervisorRequest) -> None:
    """Neither this process nor its children write into a later directory of the same path."""
    path = Path(os.fsdecode(request.directory))
    with contextlib.ExitStack() as resources:
        try:
            state = HostState(resources.enter_context(pin_directory(path)), request.run_id)
        except FileNotFoundError:
            return
        if state.runtime_directory.name == request.runtime_name:
            _supervise_directory(state, path, request.key)


def _supervise_directory(state: HostState, path: Path, key: bytes | None) -> None:
    signal.pthread_sigmask(signal.SIG_BLOCK, _WAKE_SIGNALS)
    enable_stack_dumps()  # before the lock reveals this process
    with hold_file_lock(state.startup_lock_path):
        if not state.supervisor_lock.acquire() or not state.active_path.exists():
            return
    os.set_blocking(2, False)  # if the log cannot be created, output goes to an unread pipe
    _redirect_output(state.supervisor_log_path)
    faulthandler.enable()
    handler = LogHandler()
    handler.setFormatter(_LogFormatter("%(asctime)s pid %(process)d: %(message)s"))
    logging.basicConfig(handlers=[handler])
    is_over = True
    try:
        assignment = state.read_assignment()
        assert assignment is not None
        raise_soft_limits()
        _LIBC.prctl(_PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        is_over = Supervisor(state, assignment, key).supervise_children(path)
        while not is_over and state.active_path.exists() and state.needs_restart():
            if not state.table_path.exists():
                _logger.warning("restarting all processes: %s was deleted", state.table_path)
            is_over = Supervisor(state, assignment, key).supervise_children(path)
    except Exception as error:
        state.record_failure(f"the supervisor failed: {error}; see {state.supervisor_log_path}")
        raise
    finally:
        has_lost_file = not (is_over or state.active_path.exists() or state.stop_path.exists())
        if is_over:
            state.deactivate()
        state.kill_processes()
        if has_lost_file and has_memory_watermarks(state.runtime_directory):
            time.sleep(_DELETION_DELAY_S)
        state.save_frames_if_deleted()
        if not state.has_unsaved_state():
            state.remove_runtime_directory()


if __name__ == "__main__":
    os.chdir("/")
    warm_up()
    heap_template.warm_up()
    remap_code_to_huge_pages()
    with open(os.devnull, "wb") as null:
        os.dup2(null.fileno(), 1)
    if encoded_request := sys.stdin.buffer.read():
        supervise_host(msgspec.msgpack.decode(encoded_request, type=SupervisorRequest))
