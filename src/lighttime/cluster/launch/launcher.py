"""Starts, resumes and stops runs. A launcher is on neither the data path nor the time path."""

import contextlib
import subprocess
import threading
import time
import warnings
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import msgspec

from lighttime.analysis.audit.run_directory import audit_run
from lighttime.analysis.summary import Summary
from lighttime.client.endpoints import ENDPOINTS_FILE_NAME, Endpoints
from lighttime.cluster.durable_files import write_record
from lighttime.cluster.errors import DiskFullTimeoutError, retry_on_full_disk
from lighttime.cluster.launch import provisioning
from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.launch.earlier_files import (
    describe_uncollected_hosts,
    remove_collected_files,
)
from lighttime.cluster.launch.epoch_change import renew_epoch
from lighttime.cluster.launch.failover_follower import read_latest_manifest, record_failover
from lighttime.cluster.launch.hosts_change import check_mirror_key, describe_unmoved_nodes
from lighttime.cluster.launch.interrupts import request_stop_on_signal
from lighttime.cluster.launch.monitor import MissingHostsError, Monitor, StatusCallback
from lighttime.cluster.launch.partial_results import audit_partial_results
from lighttime.cluster.launch.run_daemons import RunDaemons, record_host_directories
from lighttime.cluster.launch.run_recovery import describe_run, fetch_run
from lighttime.cluster.launch.status import build_run_status
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.local.resources import describe_machine
from lighttime.cluster.local.results import describe_result_damage
from lighttime.cluster.manifest import (
    MANIFEST_NAME,
    Manifest,
    RunError,
    get_lock_path,
    open_run,
    read_manifest,
    update_manifest,
)
from lighttime.cluster.placement.layout import list_host_directories
from lighttime.cluster.remote.hosts_file import HostsFile
from lighttime.plan.cgroup import check_job_count
from lighttime.plan.directory_pin import restore_paths
from lighttime.plan.document import raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.file_owner import require_owner
from lighttime.plan.memory import release_free_memory
from lighttime.scenario.run_config import RunConfig
from lighttime.transport.cluster_key import read_key


def _describe_ended_run(manifest: Manifest) -> str:
    """Say why `resume` will not advance the plan time, or return ""."""
    if manifest.closed_nodes and manifest.plan_time < manifest.plan_end:
        return (
            "the run was stopped, and a stop is final; `resume` only reports the result. To replay "
            "the whole plan, start a new run with `lighttime run`"
        )
    if manifest.is_stopping and not manifest.closed_nodes:
        return "the nodes were told to close, which is final; `resume` closes and audits them"
    return ""


def _has_custody(summary: Summary) -> bool:
    """Return whether a node's store has a bundle or a report at the end of the audited run."""
    stored_sizes = (node.final_storage_bytes for node in summary.nodes)
    return bool(summary.bundles.held or summary.bundles.report_pending or any(stored_sizes))


@dataclass
class Launcher:
    """Each public method returns once the run is audited, or raises `RunError`."""

    run_directory: Path
    on_status: StatusCallback = lambda _: None
    on_warning: Callable[[str], None] = warnings.warn
    start_time: float = field(default_factory=time.monotonic)  # of the command
    spare_supervisor: subprocess.Popen[bytes] | None = None  # from `spawn_supervisor`
    _stop_requested: threading.Event = field(default_factory=threading.Event, init=False)
    _run_id: str | None = field(default=None, init=False)  # the path may get another run later

    def start_run(
        self,
        run_config: RunConfig,
        hosts_file: HostsFile | None = None,
        *,
        in_process: bool = False,
        job_count: int | None = None,
        preflight: bool = True,
    ) -> None:
        if in_process and (hosts_file or run_config.speed is not None):
            raise InputError("an in-process run can neither be paced nor use a hosts file")
        check_job_count(job_count)
        if job_count and not in_process:
            raise InputError("--jobs needs --in-process; any other run has one process per node")
        provisioning.check_run_directory(self.run_directory)
        with contextlib.ExitStack() as resources:
            machines = [describe_machine(self.run_directory)]
            if hosts_file:
                key = read_key(hosts_file.key_file)
                machines = provisioning.hold_daemons(resources, hosts_file.hosts, key)
            model = provisioning.create_resource_model(run_config)
            layout = provisioning.create_layout(run_config, model, hosts_file, machines)
            if preflight and not in_process:
                result = provisioning.check_machines(model, layout, machines)
                raise_problems(result.problems)
                for warning in result.warnings:
                    self.on_warning(warning)
            start_time = time.time() - (time.monotonic() - self.start_time)
            origin = provisioning.create_origin(self.run_directory, start_time)
            manifest = provisioning.create_manifest(run_config, layout, origin, hosts_file)
            paths = {
                host.name: machine.directory
                for host, machine in zip(layout.hosts, machines, strict=False)
                if machine.directory
            }
            used_directories = list_host_directories(layout.hosts, paths)
            manifest = msgspec.structs.replace(
                manifest,
                layout=msgspec.structs.replace(manifest.layout, used_directories=used_directories),
                in_process=in_process,
                job_count=job_count and int(job_count),
                host_directories=paths,
            )
            self._create_run_directory(resources, run_config, manifest)
            del run_config, model  # hundreds of megabytes, which the run reads from disk
            release_free_memory()
            self._complete_run(resources, lambda _, manifest: manifest)

    def resume_run(
        self, hosts_file: HostsFile | None = None, run_id: str | None = None, *, force: bool = False
    ) -> None:
        """Restart what has died. Nodes of hosts that `hosts_file` omits move to the others.

        An absent or empty run directory is rebuilt from the hosts; `run_id` selects the run.
        With `force`, a paced run continues without a majority, and its audit then fails.
        """
        with contextlib.ExitStack() as resources:
            if not (self.run_directory / MANIFEST_NAME).exists():
                self._recover_run_directory(resources, hosts_file, run_id)
            self._run_id = self._run_id or run_id
            manifest = self._read_manifest()
            if notice := _describe_ended_run(manifest):
                self.on_warning(f"{self.run_directory}: {notice}")
            self._attach_to_run(hosts_file, force=force)

    def stop_run(self) -> None:
        """End the run at its current plan time."""
        self._stop_requested.set()
        if not self._read_manifest().closed_nodes:
            require_owner(self.run_directory / MANIFEST_NAME)
            with self._report_unrecorded_stop():
                update_manifest(self.run_directory, run_id=self._run_id, is_stopping=True)
        self._attach_to_run(None)

    @contextlib.contextmanager
    def _report_unrecorded_stop(self) -> Iterator[None]:
        """`resume` continues a run whose stop is not in `run.json`, so the error must say that."""
        try:
            yield
        except DiskFullTimeoutError as error:
            if self._stop_requested.is_set() and not self._read_manifest().is_stopping:
                raise RunError(
                    f"{error}; the stop is not recorded, so use `lighttime stop` to end it"
                ) from error
            raise

    def _read_manifest(self) -> Manifest:
        manifest = read_manifest(self.run_directory, self._run_id)
        self._run_id = manifest.layout.run_id
        return manifest

    def _create_run_directory(
        self, resources: contextlib.ExitStack, run_config: RunConfig, manifest: Manifest
    ) -> None:
        self._run_id = manifest.layout.run_id
        directory = provisioning.lock_run_directory(resources, self.run_directory)
        self._announce_launcher(resources, directory)
        provisioning.write_run_files(directory, run_config, manifest)

    def _recover_run_directory(
        self, resources: contextlib.ExitStack, hosts_file: HostsFile | None, run_id: str | None
    ) -> None:
        if hosts_file is None:
            raise InputError(
                f"{self.run_directory}: not a run directory; it has no {MANIFEST_NAME}. If a run "
                "on several hosts lost its directory, add --hosts FILE to rebuild it"
            )
        provisioning.check_run_directory(self.run_directory)
        provisioning.hold_daemons(resources, hosts_file.hosts, read_key(hosts_file.key_file))
        run_config, manifest = fetch_run(resources, self.run_directory, hosts_file, run_id)
        self._create_run_directory(resources, run_config, manifest)
        description = describe_run(manifest.layout.run_id, manifest.origin)
        self.on_warning(f"{self.run_directory}: rebuilt from the hosts for {description}")

    def _attach_to_run(self, hosts_file: HostsFile | None, *, force: bool = False) -> None:
        manifest = self._read_manifest()
        if hosts_file and not manifest.layout.hosts:
            raise InputError(
                f"{self.run_directory}: the run was started without a hosts file, so its nodes "
                "have no mirrors and cannot move"
            )
        if manifest.is_audited:  # the directory may be read-only
            HostState(self.run_directory, manifest.layout.run_id).delete_checkpoints()
            return
        require_owner(self.run_directory / MANIFEST_NAME)
        self.start_time = time.monotonic() - max(0, time.time() - manifest.origin.start_time)
        with contextlib.ExitStack() as resources:

            def renew_manifest(directory: Path, manifest: Manifest) -> Manifest:
                if hosts_file:
                    manifest = self._renew_on_listed_hosts(
                        resources, directory, manifest, hosts_file, force
                    )
                elif manifest.layout.hosts:
                    manifest = self._renew_on_recorded_hosts(resources, directory, manifest, force)
                else:
                    manifest = renew_epoch(directory, manifest, None, force=force)
                if manifest.layout.is_forced:
                    self.on_warning(
                        f"{self.run_directory}: `resume --force` has continued the run, so bundles "
                        "may be lost or repeated, and its audit cannot pass"
                    )
                return manifest

            self._announce_launcher(resources, self.run_directory)
            self._complete_run(resources, renew_manifest)

    def _renew_on_listed_hosts(
        self,
        resources: contextlib.ExitStack,
        directory: Path,
        manifest: Manifest,
        hosts_file: HostsFile,
        force: bool,
    ) -> Manifest:
        previous, key = manifest.layout, read_key(hosts_file.key_file)
        check_mirror_key(previous, hosts_file)
        daemons = RunDaemons(resources, manifest, hosts_file.hosts, key, is_from_file=True)
        raise_problems(list(daemons.problems.values()))
        daemons.check_directories()
        if not force:
            daemons.check_copies()
        manifest = daemons.include_directories(daemons.rejoin_run(directory))
        manifest = renew_epoch(directory, manifest, hosts_file, force=force)
        if notice := describe_unmoved_nodes(previous, manifest.layout, hosts_file):
            self.on_warning(f"{self.run_directory}: {notice}")
        return record_host_directories(directory, manifest, daemons.paths)

    def _renew_on_recorded_hosts(
        self, resources: contextlib.ExitStack, directory: Path, manifest: Manifest, force: bool
    ) -> Manifest:
        """The daemon of a host that a failover has removed is started too, so that it rejoins."""
        key = read_key(Path(manifest.key_file))
        daemons = RunDaemons(resources, manifest, manifest.layout.list_members(), key)
        if not force:
            daemons.check_copies()
        manifest = daemons.rejoin_run(directory)
        hosts = [daemon.entry for daemon in daemons.daemons.values()]
        manifest = record_failover(directory, manifest, read_latest_manifest(manifest, hosts))
        for host in [] if manifest.is_stopping else manifest.layout.lost_hosts:
            if problem := daemons.problems.get(host.name):
                self.on_warning(f"a failover has removed {problem}")
        hosts_file = provisioning.select_recorded_hosts(directory, manifest, daemons.problems)
        manifest = daemons.include_directories(manifest)
        manifest = renew_epoch(directory, manifest, hosts_file, force=force)
        return record_host_directories(directory, manifest, daemons.paths)

    @property
    def is_stop_requested(self) -> bool:
        """Whether a signal or a call asked for a stop, even if the run had ended by then."""
        return self._stop_requested.is_set()

    def request_stop(self) -> None:
        """From any thread, make a running `start_run` end the run at its current plan time."""
        self._stop_requested.set()

    def _announce_launcher(self, resources: contextlib.ExitStack, directory: Path) -> None:
        path = get_lock_path(directory, "launcher")
        resources.enter_context(hold_file_lock(path, shared=True))

    def _complete_run(
        self, resources: contextlib.ExitStack, renew_manifest: Callable[[Path, Manifest], Manifest]
    ) -> None:
        monitor = None
        directory, manifest = resources.enter_context(open_run(self.run_directory, self._run_id))
        with request_stop_on_signal(self._stop_requested), self._report_unrecorded_stop():
            if manifest.in_process:
                self._simulate_run(directory)
            elif not manifest.is_audited:
                try:
                    deployment = self._deploy_run(directory, renew_manifest)
                except (OSError, RunError) as error:
                    if not isinstance(error.__cause__ or error, ConnectionError | TimeoutError):
                        raise
                    # A host was lost meanwhile. This attempt names it, or awaits a failover.
                    deployment = self._deploy_run(directory, renew_manifest)
                monitor = Monitor(
                    self.run_directory, deployment, self._stop_requested, self.on_status, directory
                )
                resources.callback(lambda: monitor.deployment.close())
                try:
                    monitor.watch_run()
                except MissingHostsError as error:
                    text = audit_partial_results(directory, monitor.deployment, self.start_time)
                    raise MissingHostsError(f"{error}. {text}") from error
        manifest = self._read_manifest()
        with ThreadPoolExecutor(1) as executor:  # deleting thousands of files takes time
            executor.submit(HostState(directory, manifest.layout.run_id).delete_checkpoints)
            path, endpoints = directory / ENDPOINTS_FILE_NAME, Endpoints(has_ended=True)
            retry_on_full_disk(directory, partial(write_record, path, endpoints))
            are_stores_unneeded = self._audit_run(directory)
        for notice in describe_uncollected_hosts(manifest):
            self.on_warning(notice)
        if are_stores_unneeded and monitor is not None:
            remove_collected_files(self._read_manifest(), monitor.deployment)

    def _deploy_run(
        self, directory: Path, renew_manifest: Callable[[Path, Manifest], Manifest]
    ) -> Deployment:
        with hold_file_lock(get_lock_path(directory, "deployment")):
            manifest = self._read_manifest()
            damage = ""
            if manifest.closed_nodes:
                damage = describe_result_damage(self.run_directory, manifest.layout)
            is_deployable = bool(damage) or not manifest.closed_nodes
            try:
                manifest = renew_manifest(directory, manifest) if is_deployable else manifest
            except InputError as error:
                is_live = isinstance(error, provisioning.SilentHostsError)
                if not (is_live or self._stop_requested.is_set()):
                    raise
                self.on_warning(restore_paths(str(error), self.run_directory))
                is_deployable = False  # the monitor still reaches the hosts that answer
                manifest = self._read_manifest()
            if damage and is_deployable:
                self.on_warning(f"{damage}; collecting the results again")
                with hold_file_lock(get_lock_path(directory, "audit")):
                    manifest = update_manifest(
                        self.run_directory, run_id=self._run_id, closed_nodes=[], is_audited=False
                    )
            deployment = Deployment.open(directory, manifest, self.spare_supervisor)
            if is_deployable:
                provisioning.deploy_run(self.run_directory, directory, manifest, deployment)
                if isinstance(host := deployment.hosts[0], LocalHost) and not manifest.layout.speed:
                    host.follow_stores(directory)
            return deployment

    def _simulate_run(self, directory: Path) -> None:
        from lighttime.cluster.launch.in_process_run import simulate_run  # imports Numba

        with hold_file_lock(get_lock_path(directory, "audit")):
            if not self._read_manifest().closed_nodes:
                simulate_run(self.run_directory, directory, self._stop_requested, self.on_status)

    def _audit_run(self, directory: Path) -> bool:
        """Return True if this call audited the run, and found that the stores are not needed."""
        with hold_file_lock(get_lock_path(directory, "audit")):
            manifest = self._read_manifest()
            if manifest.is_audited:
                return False
            if not manifest.closed_nodes:
                raise RunError("another launcher is collecting the results again")
            self.on_status(build_run_status(self.run_directory, manifest, []))
            stop_time = manifest.plan_time if manifest.plan_time < manifest.plan_end else None
            restart_counts = {
                manifest.layout.node_names[node.node]: node.count_restarts()
                for node in manifest.closed_nodes
                if node.count_restarts()
            }
            audit = partial(audit_run, directory, self.start_time, stop_time, restart_counts)
            summary = retry_on_full_disk(directory, audit)
            # A node that was restarted after it had closed reports no stored bytes.
            closed_nodes = [
                msgspec.structs.replace(status, stored_bytes=node.final_storage_bytes)
                for status, node in zip(manifest.closed_nodes, summary.nodes, strict=True)
            ]
            update_manifest(
                self.run_directory, run_id=self._run_id, is_audited=True, closed_nodes=closed_nodes
            )
        if not manifest.layout.hosts or not summary.has_passed or _has_custody(summary):
            return False
        return not describe_result_damage(directory, manifest.layout)
