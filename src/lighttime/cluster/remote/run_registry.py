"""The runs in a host daemon's directory, each kept going by one thread."""

import contextlib
import logging
import re
import secrets
import threading
import time
from pathlib import Path
from typing import Final

import msgspec

from lighttime.cluster.errors import RolledBackHostError
from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch.deployment import Deployment, describe_takeover
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.manifest import RunError
from lighttime.cluster.placement.layout import RUN_ID_PATTERN
from lighttime.cluster.remote.messages import StoredRun
from lighttime.cluster.remote.remote_host import probe_daemons
from lighttime.plan.errors import InputError
from lighttime.store.file_io import create_directory

_SUPERVISOR_CHECK_INTERVAL_S: Final = 0.2
_PEER_CHECK_INTERVAL_S: Final = 5.0
_logger: Final = logging.getLogger(__name__)


def _migrate_stop_file(state: HostState) -> None:
    """Like `read_manifest`, take a stop by release 0.1.0, without frame logs, for the end."""
    if state.stop_path.exists() and not state.frame_directory.exists():
        assignment = state.read_assignment()
        if assignment and assignment.layout.speed is None and not assignment.layout.has_identities:
            state.finished_path.touch()


class RunRegistry:
    def __init__(self, directory: Path, key: bytes) -> None:
        self.directory = directory
        self._runs_directory = directory / "runs"
        create_directory(self._runs_directory, 0o700)
        self._key = key
        self._daemon_id = secrets.token_hex(8)
        self._lock = threading.Lock()
        self._closed = threading.Event()
        self._watched_run_ids: set[str] = set()
        self._hosts: dict[str, LocalHost] = {}

    def find_run(self, run_id: str) -> LocalHost | None:
        """An operator may restore, replace or delete a run's directory while the daemon runs."""
        path = self._runs_directory / run_id
        with self._lock:
            host = previous = self._hosts.get(run_id)
            if not (re.fullmatch(RUN_ID_PATTERN, run_id) and path.is_dir()):
                return host
            runtime_directory = HostState(path, run_id).runtime_directory
            if host is None or host.state.runtime_directory != runtime_directory:
                host = self._hosts[run_id] = LocalHost(path, run_id, self._key)
        if previous is not None and previous is not host:
            previous.kill_processes()
        return host

    def create_run(self, run_id: str) -> LocalHost:
        create_directory(self._runs_directory / run_id, 0o700)
        host = self.find_run(run_id)
        assert host is not None
        return host

    def _find_runs(self) -> list[LocalHost]:
        """Directories whose names are not run IDs, such as backups, are ignored."""
        hosts = (self.find_run(path.name) for path in self._runs_directory.iterdir())
        return [host for host in hosts if host is not None]

    def get_status(self, run_id: str, *, inspect_processes: bool) -> HostStatus:
        host = self.find_run(run_id)
        if host is None:
            return HostStatus()
        peer_errors = {}
        if inspect_processes and (assignment := host.state.read_assignment()):
            peer_errors = probe_daemons(assignment.layout.hosts, self._key)
            peer_errors.pop(assignment.host, None)  # behind NAT, a host may not reach itself
        # Sampled after the probes, whose timeout would make `elapsed_time` stale.
        status = host.get_status(inspect_processes=inspect_processes)
        status.peer_errors = peer_errors
        status.daemon_id = self._daemon_id
        return status

    def list_runs(self) -> list[StoredRun]:
        runs = []
        for state in [host.state for host in self._find_runs()]:
            try:
                assignment = state.read_assignment()
            except InputError as error:  # one corrupt run must not hide the others
                _logger.warning("run %s: %s", state.run_id, error)
                continue
            if assignment is not None:
                # A new launcher decides again that the run has finished.
                is_stopping = state.stop_path.exists() and not state.finished_path.exists()
                is_exported = any(state.ledger_directory.glob("*.parquet"))
                # A host with only mirrors exports nothing, and up to 0.3.0 recorded no collector.
                if not (assignment.get_nodes() or assignment.layout.has_identities):
                    is_exported |= state.stop_path.exists()
                flags = is_stopping, state.removed_path.exists(), is_exported
                runs.append(StoredRun(assignment.layout, assignment.origin, *flags))
        return runs

    def has_active_runs(self) -> bool:
        return bool(self._watched_run_ids)

    def rejoin_runs(self) -> None:
        for host in self._find_runs():
            if host.state.active_path.exists():
                with contextlib.suppress(InputError, OSError):  # the supervisor reports both
                    host.kill_other_release()
                    _migrate_stop_file(host.state)
                self.watch_run(host.state.run_id)

    def watch_run(self, run_id: str) -> None:
        with self._lock:
            if run_id not in self._watched_run_ids:
                _logger.info("run %s: active", run_id)
                self._watched_run_ids.add(run_id)
                threading.Thread(target=self._maintain_run, args=(run_id,), daemon=True).start()

    def close(self) -> None:
        self._closed.set()
        for run_id in list(self._watched_run_ids):
            self._hosts[run_id].kill_processes()

    def _maintain_run(self, run_id: str) -> None:
        peer_check_time = 0.0
        confirmed_host = None  # `find_run` returns another object for a restored directory
        while self._is_active(run_id):
            try:
                host = self.find_run(run_id)
                assert host is not None
                if host is not confirmed_host:
                    self._confirm_assignment(host)
                    confirmed_host = host
                with host.lock:
                    if not self._closed.is_set():
                        host.restart_supervisor()
                if time.monotonic() >= peer_check_time and self._consult_peers(host):
                    peer_check_time = time.monotonic() + _PEER_CHECK_INTERVAL_S
            except (OSError, InputError, RunError) as error:
                _logger.warning("run %s: %s", run_id, error)
                self._closed.wait(_PEER_CHECK_INTERVAL_S)
            except RuntimeError:  # an exiting interpreter refuses work for a thread pool
                if not self._closed.is_set():
                    raise
            self._closed.wait(_SUPERVISOR_CHECK_INTERVAL_S)
        _logger.info("run %s: no longer active", run_id)

    def _is_active(self, run_id: str) -> bool:
        with self._lock:
            if self._closed.is_set() or not self._hosts[run_id].state.active_path.exists():
                if not self._closed.is_set():
                    self._watched_run_ids.remove(run_id)
                return False
        return True

    def _confirm_assignment(self, host: LocalHost) -> None:
        """Deactivate a run whose directory is outdated, or a copy of another daemon's.

        Hosts that do not answer are skipped, so the rules of the stores remain necessary.
        """
        assignment = host.state.read_assignment()
        if assignment is None or host.state.supervisor_lock.get_holder() is not None:
            return
        layout = assignment.layout
        with host.lock:  # a launcher may be installing the assignment
            # Hosts that joined after the backup of a sole host are unknown to it.
            if layout.is_self_mirrored() and host.state.may_be_restored():
                _logger.warning(
                    "run %s: no other host can confirm that epoch %d is current; waiting for "
                    "`resume`",
                    *(layout.run_id, layout.epoch),
                )
                host.kill_nodes(layout.epoch)
                return
        known = msgspec.structs.replace(layout, hosts=[*layout.hosts, *layout.former_hosts])
        with contextlib.closing(Deployment.connect(known, self._key)) as deployment:
            statuses = deployment.poll_hosts()
        own_status = statuses[assignment.host]
        if describe_takeover(layout, statuses):
            _logger.info("run %s: epoch %d is superseded", layout.run_id, layout.epoch)
            host.kill_nodes(layout.epoch)
        elif own_status.epoch == layout.epoch and own_status.daemon_id != self._daemon_id:
            _logger.warning(
                "run %s: another daemon is host %s; this copy waits for `resume --hosts`",
                *(layout.run_id, own_status.host_name),
            )
            host.kill_nodes(layout.epoch)

    def _consult_peers(self, host: LocalHost) -> bool:
        """Learn from the other hosts what a launcher, which may be dead, would say.

        Return False while this host's nodes still lack a paced run's wall clock.
        """
        assignment = host.state.read_assignment()
        if assignment is None:
            return True
        layout = assignment.layout
        with contextlib.closing(Deployment.connect(layout, self._key)) as deployment:
            statuses = deployment.poll_hosts()
            if describe_takeover(layout, statuses):
                _logger.info("run %s: epoch %d is superseded", layout.run_id, layout.epoch)
                host.kill_nodes(layout.epoch)
                return True
            try:
                deployment.synchronize_pace(statuses)
            except RolledBackHostError as error:
                host.state.record_failure(str(error))
                return True
        return layout.speed is None or statuses[assignment.host].elapsed_time is not None
