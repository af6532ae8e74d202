"""Controls the processes of a run on this machine."""

import contextlib
import os
import signal
import subprocess
import threading
import time
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from lighttime.cluster.durable_files import write_record
from lighttime.cluster.errors import retry_on_full_disk
from lighttime.cluster.host import HostStatus
from lighttime.cluster.local.host_state import HostState, NodeStatus, StatusTable
from lighttime.cluster.local.inventory import read_inventory
from lighttime.cluster.local.mirroring import read_mirror_statuses
from lighttime.cluster.local.observation import export_live_ledgers, sample_nodes
from lighttime.cluster.local.process_lock import (
    ProcessLock,
    get_process_state,
    hold_file_lock,
    is_process_paused,
    kill_holders,
)
from lighttime.cluster.local.stack_dumps import collect_stacks
from lighttime.cluster.local.store_moves import demote_stores
from lighttime.cluster.local.subprocesses import (
    SupervisorRequest,
    discard_process,
    discard_unused_supervisor,
    spawn_supervisor,
)
from lighttime.cluster.manifest import RunError
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.layout import Assignment
from lighttime.emulator.context import (
    PHASE_CLOSED,
    PHASE_RUNNING,
    PHASE_STARTING,
    STATUS_PHASE,
    STATUS_PLAN_TIME,
    STATUS_PROGRESS_TIME,
    STATUS_STEP_COUNT,
    STATUS_WALL_ORIGIN,
)
from lighttime.emulator.samples import NodeSample
from lighttime.migrations.host_files import migrate_host_files
from lighttime.plan.file_system import sync_path, sync_tree
from lighttime.scenario.commands import read_command_log
from lighttime.scenario.pace import Pace
from lighttime.store.errors import StoreError

if TYPE_CHECKING:
    from lighttime.analysis.audit.run_directory import StoreExporter


class LocalHost:
    """Implements `host.Host`. `spare_supervisor` is an unused result of `spawn_supervisor`."""

    def __init__(
        self,
        directory: Path,
        run_id: str,
        key: bytes | None = None,
        spare_supervisor: subprocess.Popen[bytes] | None = None,
    ) -> None:
        self.state = HostState(directory.absolute(), run_id)
        self.lock = threading.RLock()
        self._key = key
        self._spare_supervisor = spare_supervisor
        self._supervisor: subprocess.Popen[bytes] | None = None
        self._exporter: StoreExporter | None = None

    def get_status(self, *, inspect_processes: bool = False) -> HostStatus:
        state = self.state
        assignment = state.read_assignment()
        if assignment is None or assignment.layout.run_id != state.run_id:
            return HostStatus()
        supervisor_pid = state.supervisor_lock.get_holder()
        status = HostStatus(
            epoch=assignment.layout.epoch,
            epoch_id=assignment.layout.epoch_id,
            host_name=assignment.layout.get_host_name(assignment.host),
            is_active=state.active_path.exists(),
            nodes=state.read_statuses(assignment.get_nodes()),
            has_supervisor=supervisor_pid is not None,
            has_served=state.read_served_epoch() == assignment.layout.epoch,
            is_stopping=state.stop_path.exists(),
            is_removed=state.removed_path.exists(),
            failure=state.read_failure(),
            mirror_statuses=read_mirror_statuses(state),
        )
        if assignment.layout.speed is not None:
            log = read_command_log(state.directory)
            status.command_count, status.is_held = len(log.commands), log.hold_time is not None
            status.pace = Pace(assignment.layout.speed, log.commands).segments[-1]
        if inspect_processes:
            status.is_supervisor_paused = is_process_paused(supervisor_pid)
            status.is_mirror_server_paused = is_process_paused(state.mirror_lock.get_holder())
            status.is_coordinator_paused = is_process_paused(state.coordinator_lock.get_holder())
            for node in status.nodes:
                if state.get_node_lock(node.node).get_holder() is None:
                    node.pid = 0
                node.is_paused = is_process_paused(node.pid)
                if node.pid and (disk := state.read_full_disk(node.node)):
                    status.full_disks[node.node] = disk
        status.sample_time = time.monotonic_ns()
        with contextlib.suppress(FileNotFoundError):
            table = StatusTable(state.table_path)
            if origin := table.get_row(0)[STATUS_WALL_ORIGIN]:
                status.elapsed_time = status.sample_time - origin
            is_dead = inspect_processes and state.coordinator_lock.get_holder() is None
            if is_dead and state.get_release_path().exists():  # other releases have other rows
                status.dead_coordinator = table.read_status(len(assignment.layout.node_names) + 1)
            rows = {node.node: table.get_row(node.node) for node in status.nodes}
            status.progress = {
                node: (row[STATUS_STEP_COUNT], row[STATUS_PLAN_TIME]) for node, row in rows.items()
            }
            if progress_time := max((r[STATUS_PROGRESS_TIME] for r in rows.values()), default=0):
                status.stall_time = status.sample_time - progress_time
        # The node that is furthest behind may be computing one long event.
        awaited = {node.node if node.waiting_for < 0 else node.waiting_for for node in status.nodes}
        slowest_pids = (node.pid for node in status.nodes if node.node in awaited)
        if inspect_processes and any(get_process_state(pid) == "R" for pid in slowest_pids):
            status.stall_time = 0
        return status

    def get_inventory(self) -> HostInventory:
        with self.lock:
            return read_inventory(self.state)

    def collect_stacks(self) -> str:
        return collect_stacks(self.state)

    def sample_nodes(self) -> list[NodeSample]:
        return sample_nodes(self.state)

    def collect_live_ledgers(self, directory: Path) -> None:
        export_live_ledgers(self.state, directory)

    def install_assignment(self, assignment: Assignment) -> None:
        with self.lock:
            retry_on_full_disk(self.state.directory, partial(self._write_assignment, assignment))

    def _write_assignment(self, assignment: Assignment) -> None:
        state = self.state
        installed = state.read_assignment()
        if installed == assignment:
            return
        if installed is not None and installed.layout.epoch >= assignment.layout.epoch:
            raise RunError(
                f"{state.directory} already belongs to host {installed.host} in epoch "
                f"{installed.layout.epoch} of the run"
            )
        self.kill_nodes(assignment.layout.epoch)
        if installed is not None:
            migrate_host_files(state, installed)
            if state.served_path.exists():  # if damaged, it stands for `installed`
                write_record(state.served_path, state.read_served_epoch())
            demote_stores(state, assignment)
        start_counts = dict(enumerate(assignment.layout.start_counts))
        progress = state.restore_progress(
            NodeStatus(node, start_count=start_counts.get(node, 0))
            for node in assignment.get_nodes()
        )
        state.snapshot_path.unlink(missing_ok=True)  # a full disk must leave no closed phase
        state.write_snapshot(progress)
        state.failure_path.unlink(missing_ok=True)
        for directory in (state.control_directory, state.log_directory):
            directory.mkdir(exist_ok=True)
        sync_tree(state.input_directory)
        sync_path(state.directory / "..")
        write_record(state.assignment_path, assignment)

    def start_nodes(self, *, reopen: bool = False) -> None:
        with self.lock:
            status = self.get_status()
            if not status.is_active:
                if {node.phase for node in status.nodes} != {PHASE_CLOSED}:
                    self._activate_run()
                elif reopen:
                    self.reopen_nodes()
            self.kill_other_release()
            if not reopen:  # a stop that reopens a host has read its table already
                self._remove_stale_table()
            self.restart_supervisor()

    def _remove_stale_table(self) -> None:
        """Remove the status table of killed nodes now, as the next supervisor would later.

        A stop would take their progress as the maximum that the restarted nodes must exceed.
        """
        state = self.state
        if state.active_path.exists() and state.table_path.exists() and not state.read_failure():
            locks = map(ProcessLock, state.runtime_directory.glob("*.process"))
            if not any(lock.get_holder() for lock in (state.supervisor_lock, *locks)):
                self.kill_processes()

    def kill_other_release(self) -> None:
        """Kill the run's processes if their release, and so their messages, differ from ours."""
        state = self.state
        with self.lock:
            is_supervised = state.supervisor_lock.get_holder() and state.table_path.exists()
            if is_supervised and not state.get_release_path().exists():
                self.kill_processes()

    def restart_supervisor(self) -> None:
        state = self.state
        with self.lock:
            if self._supervisor is not None:
                if self._supervisor.poll() is None:
                    return
                self._check_supervisor_exit(self._supervisor)
                self._discard_supervisor()
            if (
                state.active_path.exists()
                and state.supervisor_lock.get_holder() is None
                and not state.read_failure()
            ):
                self._supervisor = self._take_supervisor()
                directory = os.fsencode(state.directory.resolve())  # it may be below /proc/self
                runtime_name = state.runtime_directory.name
                request = SupervisorRequest(directory, state.run_id, self._key, runtime_name)
                assert self._supervisor.stdin is not None
                with contextlib.suppress(BrokenPipeError), self._supervisor.stdin as pipe:
                    pipe.write(msgspec.msgpack.encode(request))

    def _take_supervisor(self) -> subprocess.Popen[bytes]:
        supervisor, self._spare_supervisor = self._spare_supervisor, None
        return supervisor or spawn_supervisor()

    def record_service(self, epoch: int) -> None:
        write_epoch = partial(self._write_served_epoch, epoch, PHASE_RUNNING)
        retry_on_full_disk(self.state.directory, write_epoch)

    def _write_served_epoch(self, epoch: int, min_phase: int) -> None:
        state = self.state
        # The startup lock orders this with `kill_nodes` in another launcher's process, and with a
        # restarted node's choice between a rollback and its store.
        with self.lock, hold_file_lock(state.startup_lock_path):
            assignment = state.read_assignment()
            if not (assignment and assignment.layout.epoch == epoch and state.active_path.exists()):
                raise RunError(f"{state.directory.resolve()} is not active in epoch {epoch}")
            if state.read_served_epoch() == epoch:
                sync_path(state.control_directory)  # its writer may have failed after the rename
                return
            statuses = state.read_statuses(assignment.get_nodes())
            if any(self._get_live_phase(status) < min_phase for status in statuses):
                raise RunError(
                    f"a node in {state.directory.resolve()} has restarted in epoch {epoch}"
                )
            write_record(state.served_path, epoch)

    def _get_live_phase(self, status: NodeStatus) -> int:
        """A dead node keeps its phase in `status` until the supervisor forks it again."""
        is_dead = self.state.get_node_lock(status.node).get_holder() is None
        return PHASE_STARTING if is_dead and status.phase != PHASE_CLOSED else status.phase

    def set_elapsed_time(self, epoch: int, elapsed_time: int) -> None:
        origin = time.monotonic_ns() - elapsed_time
        state = self.state
        with self.lock, contextlib.suppress(FileNotFoundError):
            table = StatusTable(state.table_path)
            assignment = state.read_assignment()
            previous_origin = table.get_row(0)[STATUS_WALL_ORIGIN]
            if assignment is None or (previous_origin and previous_origin <= origin):
                return
            self._write_served_epoch(epoch, PHASE_STARTING)
            nodes = assignment.get_nodes()
            with hold_file_lock(state.startup_lock_path):  # another process may have set it since
                origin = min(origin, table.get_row(0)[STATUS_WALL_ORIGIN] or origin)
                for node in (*reversed(nodes), 0):  # row 0 marks the origin as complete
                    table.get_row(node)[STATUS_WALL_ORIGIN] = origin
            for node in nodes:
                if table.get_row(node)[STATUS_PHASE] != PHASE_STARTING:
                    state.get_node_lock(node).signal_holder(signal.SIGUSR1)

    def stop_nodes(self, *, has_finished: bool) -> None:
        if has_finished:
            self._create_marker(self.state.finished_path)
        self._create_marker(self.state.stop_path)
        for signal_number in (signal.SIGCONT, signal.SIGUSR1):
            self.state.supervisor_lock.signal_holder(signal_number)

    def _create_marker(self, path: Path) -> None:
        self.state.write_end_of_run(path.touch)
        sync_path(path.parent)

    def kill_nodes(self, epoch: int) -> None:
        with self.lock:
            installed = self.state.read_assignment()
            is_same_run = installed is not None and installed.layout.run_id == self.state.run_id
            if installed is not None and is_same_run and installed.layout.epoch <= epoch:
                self.state.deactivate()
                self.kill_processes()

    def kill_processes(self) -> None:
        """Kill all processes, but leave the run active for `restart_supervisor`."""
        with self.lock, contextlib.ExitStack() as locks:
            self._discard_supervisor()
            with contextlib.suppress(FileNotFoundError):  # the run has been removed
                locks.enter_context(hold_file_lock(self.state.startup_lock_path))
            kill_holders([self.state.supervisor_lock])
            if self.state.table_path.exists():
                self.state.write_snapshot(self.get_status().nodes)
            self.state.remove_runtime_directory()

    def reopen_nodes(self) -> None:
        """Make the closed nodes restart, and so restore their stores and close them again."""
        with self.lock:
            self.kill_processes()
            statuses = self.get_status().nodes
            self.state.write_snapshot(
                [msgspec.structs.replace(status, phase=PHASE_STARTING) for status in statuses]
            )
            self._activate_run()

    def _activate_run(self) -> None:
        """The caller holds `lock` during the wait, so that a later `kill_nodes` takes effect."""
        state = self.state
        write_marker = partial(write_record, state.active_path, True)
        if state.is_essential() or not state.stop_path.exists():
            retry_on_full_disk(state.directory, write_marker)
        else:
            with contextlib.suppress(OSError):  # the nodes can close without this host
                write_marker()

    def follow_stores(self, run_directory: Path) -> None:
        """Begin the work of `collect_results` while the nodes run."""
        from lighttime.cluster.local.results import create_exporter  # imports PyArrow

        self._exporter = create_exporter(HostState(run_directory, self.state.run_id))
        self._exporter.follow_stores()

    def collect_results(self, run_directory: Path) -> None:
        """If a store is not the intact, closed one, restart closed nodes and raise `RunError`.

        `run_directory` is a path to this host's directory, which may have been moved.
        """
        from lighttime.cluster.local.results import create_exporter, export_results

        host = LocalHost(run_directory, self.state.run_id, self._key)
        try:
            export_results(host.state, self._exporter or create_exporter(host.state))
        except StoreError as error:
            # A supervisor may have restarted the nodes since the launcher saw them closed.
            if all(node.phase == PHASE_CLOSED for node in host.get_status().nodes):
                self._discard_supervisor()
                host.reopen_nodes()
            raise RunError(str(error)) from error

    def close(self) -> None:
        discard_unused_supervisor(self._spare_supervisor)
        if self._exporter is not None:
            self._exporter.close()

    def _check_supervisor_exit(self, supervisor: subprocess.Popen[bytes]) -> None:
        """Fail the run if `supervisor` exited with an error, rather than being killed."""
        if supervisor.returncode > 0:
            assert supervisor.stderr is not None
            os.set_blocking(supervisor.stderr.fileno(), False)
            output = (supervisor.stderr.read() or b"").decode(errors="replace")
            self.state.record_failure(f"the supervisor failed to start:\n{output}")

    def _discard_supervisor(self) -> None:
        if self._supervisor is not None:
            discard_process(self._supervisor)
            self._supervisor = None
