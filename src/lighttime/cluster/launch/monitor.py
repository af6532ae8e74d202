"""Watches a deployed run until its ledgers are collected. Several monitors may watch one run."""

import contextlib
import math
import secrets
import shutil
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from threading import Event
from typing import Final

from lighttime.client.acknowledgements import Acknowledgements
from lighttime.cluster.consensus.voter import Read
from lighttime.cluster.errors import retry_on_full_disk
from lighttime.cluster.host import Host, HostStatus
from lighttime.cluster.launch.deployment import Deployment, describe_takeover, merge_node_statuses
from lighttime.cluster.launch.earlier_files import collect_removed_hosts, preserve_downloads
from lighttime.cluster.launch.epoch_change import has_partial_service, renew_epoch
from lighttime.cluster.launch.failover import Failover
from lighttime.cluster.launch.failover_follower import (
    DirectorySite,
    list_failed_over_hosts,
    read_latest_manifest,
    record_failover,
)
from lighttime.cluster.launch.provisioning import confirm_for_daemons, deploy_run
from lighttime.cluster.launch.rollback_checks import compare_closed_stores, record_rollback
from lighttime.cluster.launch.run_daemons import record_host_directories
from lighttime.cluster.launch.status import STALL_TIMEOUT_S, RunStatus, build_run_status
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.local.command_log import record_commands
from lighttime.cluster.local.host_state import RESULT_DIRECTORY_NAMES, HostState, NodeStatus
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.local.results import describe_result_damage
from lighttime.cluster.manifest import (
    Manifest,
    RunError,
    get_lock_path,
    open_run,
    read_manifest,
    record_run_failure,
    update_manifest,
)
from lighttime.cluster.placement.failover import is_failover_expected
from lighttime.cluster.placement.layout import Layout
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.emulator.context import PHASE_CLOSED, PHASE_FINISHED, PHASE_RUNNING
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import sync_tree
from lighttime.plan.units import format_count
from lighttime.scenario.commands import read_commands
from lighttime.transport.cluster_key import read_key
from lighttime.transport.retry_log import RetryLog

STOP_TIMEOUT_S: Final = 20.0  # how long a requested stop waits for a silent host
CLOSE_TIMEOUT_S: Final = 90.0  # and for nodes without progress; they wait 60 s for a full disk
_POLL_INTERVAL_S: Final = 0.05
_PACED_POLL_INTERVAL_S: Final = 0.2
_POLL_INTERVAL_PER_NODE_S: Final = 0.0003
_STALLED_POLL_INTERVAL_S: Final = 0.5  # each such poll makes every daemon probe all others
_SNAPSHOT_INTERVAL_S: Final = 1.0
_HOLD_TIMEOUT_S: Final = 3.0  # no shorter than the daemons', so that they rarely compete with it
_MAX_EXPORT_FAILURE_COUNT: Final = 5
_MAX_NAMED_NODE_COUNT: Final = 3

StatusCallback = Callable[[RunStatus], None]


class MissingHostsError(RunError):
    """A requested stop cannot close all nodes, because hosts are missing."""


def _get_stop_timeout(layout: Layout, statuses: list[HostStatus]) -> float:
    """Return how long a stop waits for missing hosts, which includes a failover that can begin."""
    is_expected = is_failover_expected(layout, statuses)
    return STOP_TIMEOUT_S + (layout.failover_timeout / SECOND if is_expected else 0)


def _are_nodes_closed(nodes: list[NodeStatus]) -> bool:
    return all(node.phase == PHASE_CLOSED for node in nodes)


class Monitor:
    """Owns `deployment`, and replaces it when a failover or a `resume` begins a new epoch."""

    def __init__(
        self,
        run_directory: Path,
        deployment: Deployment,
        stop_requested: Event,
        on_status: StatusCallback,
        pinned_directory: Path | None = None,
    ) -> None:
        self.deployment = deployment
        self._run_directory = run_directory
        self._host_directory = pinned_directory or run_directory
        self._run_id = deployment.layout.run_id
        self._stop_requested = stop_requested
        self._on_status = on_status
        # By epoch, node and phase: the maxima of `HostStatus.progress`.
        self._max_progress: dict[tuple[int, int, int], tuple[int, ...]] = {}
        self._progress_time = time.monotonic()
        self._snapshot_time = 0.0
        self._hold_time = time.monotonic()  # when a poll last found no hold, or ended one
        self._stop_time: float | None = None  # when `stop_requested` was first seen
        self._export_failure_count = 0
        self._missing_time = math.inf  # since when each poll has lacked a host
        self._failover: Failover | None = None
        self._collection_log = RetryLog("collecting the ledgers")

    def watch_run(self) -> None:
        """Return once the ledgers are collected, or raise `RunError`. No process is left."""
        layout = self.deployment.layout
        interval = _POLL_INTERVAL_S if layout.speed is None else _PACED_POLL_INTERVAL_S
        try:
            with self._run_failover():
                while not self._advance_run():
                    delay = _STALLED_POLL_INTERVAL_S if self._is_stalled() else interval
                    time.sleep(delay + _POLL_INTERVAL_PER_NODE_S * len(layout.node_names))
        except (RunError, KeyboardInterrupt) as error:
            self._kill_nodes()
            reason = str(error) or "the run was aborted before its nodes had closed"
            record_run_failure(self._run_directory, self.deployment.layout, reason)
            raise
        self._kill_nodes()

    @contextlib.contextmanager
    def _run_failover(self) -> Iterator[None]:
        """Only a launcher can cast the run directory's vote."""
        with open_run(self._run_directory, self._run_id) as (directory, manifest):
            if manifest.key_file and not manifest.closed_nodes:
                key = read_key(Path(manifest.key_file))
                self._failover = Failover(DirectorySite(directory), key)
            try:
                yield
            finally:
                if self._failover:
                    self._failover.close()

    def _kill_nodes(self) -> None:
        self.deployment.notify_hosts(lambda _, host: host.kill_nodes(self.deployment.layout.epoch))

    def _advance_run(self) -> bool:
        with open_run(self._run_directory, self._run_id) as (directory, manifest):
            return self._poll_run(directory, manifest)

    def _poll_run(self, directory: Path, manifest: Manifest) -> bool:
        layout = manifest.layout
        if layout.epoch != self.deployment.layout.epoch:
            self.deployment.close()
            self.deployment = Deployment.open(self._host_directory, manifest)
        if manifest.closed_nodes:
            return True
        is_inspected = self._is_stalled()
        statuses = self.deployment.poll_hosts(inspect_processes=is_inspected)
        if hosts := list_failed_over_hosts(layout, statuses):
            latest = read_latest_manifest(manifest, hosts)
            record_failover(directory, manifest, latest)
            return False
        failures = [s.failure for s in statuses if s.failure and s.epoch == layout.epoch]
        if (
            failure := manifest.failure
            or describe_takeover(layout, statuses)
            or "\n".join(failures)
        ):
            # The hosts learn of an epoch before its launcher writes it to `run.json`.
            with hold_file_lock(get_lock_path(directory, "deployment")):
                latest = read_manifest(self._run_directory, self._run_id)
            if latest.layout.epoch != layout.epoch or latest.closed_nodes:
                return False  # another launcher has just fenced or collected this epoch
            raise RunError(failure)
        if not self._copy_commands(directory, statuses):
            return False
        nodes = merge_node_statuses(layout, statuses)
        has_clock = any(s.epoch == layout.epoch and s.elapsed_time is not None for s in statuses)
        manifest = self._record_decisions(manifest, min(node.phase for node in nodes), has_clock)
        is_installed = all(status.epoch == layout.epoch for status in statuses)
        if is_installed and layout.base_epoch_id and not manifest.is_deployed:
            manifest = update_manifest(directory, layout.epoch, self._run_id, is_deployed=True)
        if manifest.layout.epoch != layout.epoch:
            return False
        self._record_moved_hosts(directory, manifest, statuses)
        self._direct_hosts(directory, manifest, statuses)
        self._end_abandoned_holds(directory, manifest, statuses)
        self._reopen_hosts(directory, statuses)
        self._record_progress(directory, statuses, nodes)
        if self._is_stalled() and is_installed and has_partial_service(layout, statuses):
            self._renew_epoch(directory)
            return False
        self._report_status(manifest, statuses, is_inspected)
        self._check_close_timeout(nodes)
        if is_inspected and _are_nodes_closed(nodes):
            nodes = self._poll_nodes()  # inspection clears the pids, which reveal a restart
        return _are_nodes_closed(nodes) and self._collect_results(directory, nodes)

    def _copy_commands(self, directory: Path, statuses: list[HostStatus]) -> bool:
        """Return whether `directory` has all commands that the hosts know of."""
        status, host = max(
            zip(statuses, self.deployment.hosts, strict=True), key=lambda p: p[0].command_count
        )
        if not (isinstance(host, RemoteHost) and status.command_count):
            return True
        with contextlib.suppress(InputError):  # a damaged copy is replaced
            if status.command_count <= len(read_commands(directory)):
                return True
        try:
            vote = host.ask_voter(Read())
        except (OSError, RunError):
            return False
        commands = vote.state.record.list_commands() if vote else ()
        state = HostState(directory, self._run_id)
        retry_on_full_disk(directory, lambda: record_commands(state, commands))
        return True

    def _poll_nodes(self) -> list[NodeStatus]:
        return merge_node_statuses(self.deployment.layout, self.deployment.poll_hosts())

    def _get_stall_time(self) -> float:
        return time.monotonic() - self._progress_time

    def _is_stalled(self) -> bool:
        return self._get_stall_time() > STALL_TIMEOUT_S

    def _record_decisions(self, manifest: Manifest, phase: int, has_clock: bool) -> Manifest:
        changes: dict[str, object] = {}
        if phase >= PHASE_RUNNING and not manifest.has_started:
            changes["has_started"] = True
        if has_clock and manifest.served_epoch < manifest.layout.epoch:
            changes["served_epoch"] = manifest.layout.epoch
        if not manifest.is_stopping and (phase >= PHASE_FINISHED or self._stop_requested.is_set()):
            changes["is_stopping"] = True
            changes["has_finished"] = phase >= PHASE_FINISHED and manifest.layout.speed is None
        if not changes:
            return manifest
        return update_manifest(self._run_directory, None, self._run_id, **changes)

    def _record_moved_hosts(
        self, directory: Path, manifest: Manifest, statuses: list[HostStatus]
    ) -> None:
        """An operator may restart a daemon by hand, on a copy of its directory."""
        epoch, recorded = manifest.layout.epoch, manifest.host_directories
        paths = {s.host_name: s.directory for s in statuses if s.epoch == epoch and s.directory}
        has_moved = any(recorded.get(name, path) != path for name, path in paths.items())
        record_host_directories(directory, manifest, paths, epoch if has_moved else -1)

    def _direct_hosts(
        self, directory: Path, manifest: Manifest, statuses: list[HostStatus]
    ) -> None:
        def direct_host(index: int, host: Host) -> None:
            status = statuses[index]
            if status.epoch == manifest.layout.epoch:
                if manifest.is_stopping and (not status.is_stopping or status.is_supervisor_paused):
                    host.stop_nodes(has_finished=manifest.has_finished)
                if not status.has_supervisor:
                    host.restart_supervisor()
            elif status.is_active and not manifest.layout.base_epoch_id:  # its disk is old
                host.kill_nodes(manifest.layout.epoch - 1)

        def agree_on_start() -> bool:
            if not manifest.layout.has_voters():
                return True
            with contextlib.closing(Voters.open_for_launcher(directory, manifest)) as voters:
                return voters.agree_on_start()

        # Beside a lost host, `resume` must see the replicas before any of them catches up.
        is_complete = all(status.epoch == manifest.layout.epoch for status in statuses)
        if is_complete and any(status.missing_voters for status in statuses):
            confirm_for_daemons(directory, manifest)
        self.deployment.synchronize_pace(statuses, agree_on_start)
        self.deployment.notify_hosts(direct_host)

    def _end_abandoned_holds(
        self, directory: Path, manifest: Manifest, statuses: list[HostStatus]
    ) -> None:
        """The daemons cannot decide a command if the majority needs the run directory's vote."""
        layout = manifest.layout
        if layout.has_voters() and any(s.is_held and s.epoch == layout.epoch for s in statuses):
            if time.monotonic() < self._hold_time + _HOLD_TIMEOUT_S:
                return
            with contextlib.closing(Voters.open_for_launcher(directory, manifest)) as voters:
                voters.end_holds()
        self._hold_time = time.monotonic()

    def _reopen_hosts(self, directory: Path, statuses: list[HostStatus]) -> None:
        """Restart the hosts that a collection or another launcher has ended, if a node is open.

        It needs their mirrors and frames. Before a stop, daemons stay inactive, since a launcher of
        another run directory may be beginning an epoch.
        """
        layout = self.deployment.layout
        current = {i: status for i, status in enumerate(statuses) if status.epoch == layout.epoch}
        ended = {
            index
            for index, status in current.items()
            if not (status.has_supervisor or status.is_standby)
            and (status.is_stopping if layout.hosts else not status.is_active)
        }
        is_closed = all(_are_nodes_closed(status.nodes) for status in current.values())
        if is_closed or not ended:
            return

        def reopen_host(index: int, host: Host) -> None:
            if index in ended:
                host.start_nodes(reopen=True)

        # A launcher that begins an epoch deactivates the hosts while it holds this lock.
        with hold_file_lock(get_lock_path(directory, "deployment")):
            latest = read_manifest(directory, self._run_id)
            if latest.layout.epoch == layout.epoch and not (latest.failure or latest.closed_nodes):
                self.deployment.notify_hosts(reopen_host)

    def _renew_epoch(self, directory: Path) -> None:
        """Act as `resume`: a fast-forward cannot be rolled back beside paced nodes."""
        with hold_file_lock(get_lock_path(directory, "deployment")):
            manifest = read_manifest(directory, self._run_id)
            if manifest.layout.epoch != self.deployment.layout.epoch or manifest.failure:
                return
            try:
                manifest = renew_epoch(directory, manifest, None)
            except (OSError, InputError) as error:
                raise RunError(f"cannot begin a new epoch: {error}") from error
            self.deployment.close()
            self.deployment = Deployment.open(self._host_directory, manifest)
            deploy_run(self._run_directory, directory, manifest, self.deployment)

    def _record_progress(
        self, directory: Path, statuses: list[HostStatus], nodes: list[NodeStatus]
    ) -> None:
        """The snapshot supplies the progress of hosts that become unreachable or lose a disk."""
        layout = self.deployment.layout
        progress = {
            (status.epoch, node.node, node.phase): status.progress.get(node.node, (0, 0))
            for status in statuses
            for node in status.nodes
        }
        for key, values in progress.items():
            previous = self._max_progress.get(key)
            self._max_progress[key] = tuple(map(max, values, previous or values))
            if self._max_progress[key] != previous:
                self._progress_time = time.monotonic()
        # During a stop, a node that restarts must get further than before, or the stop is endless.
        if not self._stop_requested.is_set():
            self._max_progress = dict(progress)
            if all(statuses[host].is_idle_in_pause() for host in set(layout.node_hosts)):
                self._progress_time = time.monotonic()
        if layout.hosts and time.monotonic() >= self._snapshot_time:
            self._snapshot_time = time.monotonic() + _SNAPSHOT_INTERVAL_S
            state = HostState(directory, layout.run_id)
            state.write_snapshot(state.restore_progress(nodes))

    def _report_status(
        self, manifest: Manifest, statuses: list[HostStatus], is_inspected: bool
    ) -> None:
        layout = manifest.layout
        if self._failover and self._failover.problem:
            statuses[0].failover_problem = self._failover.problem
        status = build_run_status(
            self._run_directory, manifest, statuses, is_inspected=is_inspected
        )
        self._on_status(status)
        # The stall time alone would include a pause of this process.
        now, is_missing = time.monotonic(), any(host.epoch != layout.epoch for host in statuses)
        self._missing_time = min(now, self._missing_time) if is_missing else math.inf
        wait_time = min(self._get_stall_time(), now - self._missing_time)
        if self._stop_requested.is_set() and wait_time > _get_stop_timeout(layout, statuses):
            causes = "; ".join(status.waiting_for)
            raise MissingHostsError(f"the nodes cannot close without {causes}")

    def _check_close_timeout(self, nodes: list[NodeStatus]) -> None:
        if not self._stop_requested.is_set():
            return
        self._stop_time = self._stop_time or time.monotonic()
        open_nodes = [node.node for node in nodes if node.phase != PHASE_CLOSED]
        wait_time = min(self._get_stall_time(), time.monotonic() - self._stop_time)
        if open_nodes and wait_time > CLOSE_TIMEOUT_S:
            names = map(self.deployment.layout.describe_node, open_nodes[:_MAX_NAMED_NODE_COUNT])
            raise RunError(
                f"no node has advanced for {CLOSE_TIMEOUT_S:g} s since the stop; still open: "
                f"{format_count(len(open_nodes), 'node')}, such as {', '.join(names)}"
            )

    def _have_nodes_stayed_closed(self, nodes: list[NodeStatus]) -> bool:
        """A host that restarts rewrites its stores, so its exported ledgers may be incomplete."""
        return self._poll_nodes() == nodes

    def _tolerate_idle_host(self, index: int) -> contextlib.AbstractContextManager[None]:
        """A host without essential replicas has no ledger, so the results do not wait for it."""
        is_idle = index not in self.deployment.layout.list_essential_hosts()
        return contextlib.suppress(OSError, RunError) if is_idle else contextlib.nullcontext()

    def _transfer_results(self, directory: Path) -> list[str]:
        """Return the names of the epoch's hosts that could not be collected."""
        layout = self.deployment.layout
        has_mailboxes = bool(layout.hosts) and layout.speed is not None
        if layout.speed is not None:  # before `collector_id`, which a backup has too
            Acknowledgements(directory).claim_directory()
        # Recorded first, so that no later launcher takes this export for another directory's.
        if has_mailboxes and not read_manifest(directory).collector_id:
            update_manifest(directory, collector_id=secrets.token_hex(8))

        def collect_host(index: int, host: Host) -> bool:
            with self._tolerate_idle_host(index):
                host.collect_results(directory)
                if isinstance(host, RemoteHost) and layout.epoch:
                    host.collect_earlier_files(directory, layout.get_nodes(index))
                return True
            return False

        if layout.hosts:
            preserve_downloads(directory, layout)
        results = enumerate(self.deployment.map_hosts(collect_host))
        names = [layout.get_host_name(index) for index, is_collected in results if not is_collected]
        if not layout.hosts:  # downloads are synced as they are written
            for name in RESULT_DIRECTORY_NAMES:
                if (directory / name).exists():
                    sync_tree(directory / name)
        elif has_mailboxes:
            self._assign_collector(directory)
        return names

    def _assign_collector(self, directory: Path) -> None:
        """Let only one run directory serve receivers, whose acknowledgements no host learns."""
        collector_id = read_manifest(directory).collector_id

        def has_other_collector(index: int, host: Host) -> bool:
            with self._tolerate_idle_host(index):
                return isinstance(host, RemoteHost) and not host.assign_collector(collector_id)
            return False

        # Concurrent launchers ask the hosts in the same order, so one of them succeeds.
        if any(has_other_collector(*item) for item in enumerate(self.deployment.hosts)):
            Acknowledgements(directory).claim_directory(has_other_collector=True)

    def _collect_results(self, directory: Path, nodes: list[NodeStatus]) -> bool:
        with hold_file_lock(get_lock_path(directory, "audit")):
            manifest = read_manifest(self._run_directory, self._run_id)
            if manifest.closed_nodes:
                return True
            if manifest.layout.epoch != self.deployment.layout.epoch:
                return False
            try:
                # It is read first, since the export then shows that the stores were intact.
                rollback, silent_names = compare_closed_stores(manifest)
                names = retry_on_full_disk(directory, lambda: self._transfer_results(directory))
                if silent_names and not rollback:  # one may have returned during the download
                    rollback, still_silent_names = compare_closed_stores(manifest)
                    silent_names &= still_silent_names
            except (OSError, RunError) as error:
                self._export_failure_count += isinstance(error, RunError)
                can_retry = self._export_failure_count < _MAX_EXPORT_FAILURE_COUNT
                if can_retry and not self._have_nodes_stayed_closed(nodes):
                    return False
                if isinstance(error, RunError):
                    raise
                if isinstance(error, ConnectionError | TimeoutError):
                    self._collection_log.record_failure(error)
                    return False
                raise RunError(f"cannot collect the ledgers: {error}") from error
            if not self._have_nodes_stayed_closed(nodes):
                return False
            if damage := describe_result_damage(directory, self.deployment.layout):
                self._export_failure_count += 1
                if self._export_failure_count < _MAX_EXPORT_FAILURE_COUNT:
                    return False
                raise RunError(f"cannot collect the results: {damage}")
            if rollback:
                shutil.rmtree(directory / "ledger")  # they would pass `audit`; the hosts keep them
                key = read_key(Path(manifest.key_file))
                record_rollback(manifest.layout.hosts, key, self._run_id, rollback)
                raise RunError(rollback)
            plan_time = min(node.plan_time for node in nodes)
            # A host that was not compared keeps its files: they may have the only copy of a commit.
            names += sorted(
                {*collect_removed_hosts(directory, read_manifest(directory)), *silent_names}
            )
            update_manifest(
                self._run_directory,
                run_id=self._run_id,
                closed_nodes=nodes,
                plan_time=plan_time,
                uncollected_hosts=names,
            )
        return True
