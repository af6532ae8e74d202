"""The runs in a host daemon's directory, each kept going by one thread and a `Failover`."""

import contextlib
import logging
import random
import re
import secrets
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final

from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Learn
from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch.deployment import (
    Deployment,
    describe_takeover,
    have_replica_hosts_ended,
)
from lighttime.cluster.launch.failover import Failover, SiteState
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.local.host_state import get_runtime_directory
from lighttime.cluster.local.mirroring import (
    list_awaited_hosts,
    reclaim_versions,
    transfer_versions,
)
from lighttime.cluster.local.spare_supervisor import SpareSupervisor
from lighttime.cluster.manifest import RunError
from lighttime.cluster.placement.failover import Heartbeat
from lighttime.cluster.placement.layout import RUN_ID_PATTERN, Assignment
from lighttime.cluster.remote.disk_check import check_disk, update_old_disk_marker
from lighttime.cluster.remote.messages import StoredRun
from lighttime.cluster.remote.remote_host import RemoteHost, probe_daemons
from lighttime.cluster.remote.superseded_commits import report_lost_commits
from lighttime.cluster.remote.voting_host import VotingHost
from lighttime.emulator.lease_marker import (
    is_lease_expired,
    record_lease_expiry,
    record_lease_renewal,
)
from lighttime.migrations.host_files import migrate_stop_file
from lighttime.migrations.unagreed_epochs import is_unagreed
from lighttime.plan.errors import InputError
from lighttime.store.file_io import create_directory

_SUPERVISOR_CHECK_INTERVAL_S: Final = 0.2
_CONFIRMATION_INTERVAL_S: Final = 0.5
_STANDBY_CHECK_INTERVAL_S: Final = 0.05  # the next epoch's nodes wait for its confirmation
_PEER_CHECK_INTERVAL_S: Final = 5.0
_HOLD_TIMEOUT_RANGE_S: Final = (1.5, 3.0)  # random, so that the hosts rarely compete
_logger: Final = logging.getLogger(__name__)


class _DaemonSite:
    """Implements `failover.FailoverSite`."""

    def __init__(self, find_host: Callable[[], VotingHost | None], directory: Path) -> None:
        self.run_directory: Path | None = None
        self.input_directory = directory / "input"
        self._find_host = find_host

    def read_state(self) -> SiteState | None:
        host = self._find_host()
        assignment = host.state.read_assignment() if host else None
        if not (host and assignment and (known := host.get_known_layout(assignment.layout.epoch))):
            return None
        layout = assignment.layout
        is_current = known.epoch_id == layout.epoch_id or known.is_failover_of(layout)
        if is_unagreed(layout) or not (layout.epoch_id and is_current):
            return None
        state = SiteState(known, layout.get_host_name(assignment.host), assignment.origin)
        if not host.state.active_path.exists():
            return state._replace(is_interrupted=True)
        awaited_names = list_awaited_hosts(host.state)
        if layout.has_voters() and not host.has_started_clock():
            awaited_names |= set(map(layout.get_host_name, layout.list_replica_hosts()))
        return state._replace(
            active_epoch_id=layout.epoch_id,
            is_interrupted=host.has_pending_failover(),  # it keeps restarted hosts unconfirmed
            awaited_names=awaited_names,
            start_counts=host.state.read_start_counts(assignment.get_nodes()),
        )

    def learn_record(self, record: EpochRecord) -> None:
        if host := self._find_host():
            host.ask_voter(Learn(record))


class RunRegistry:
    def __init__(self, directory: Path, key: bytes) -> None:
        self.directory = directory
        # A launcher records it as text, so a path that is not valid UTF-8 is left out.
        self.reported_directory = str(directory) if str(directory).isprintable() else ""
        self._runs_directory = directory / "runs"
        create_directory(self._runs_directory, 0o700)
        reclaim_versions(self._runs_directory)
        self.key = key
        self.spare_supervisor = SpareSupervisor()
        self._daemon_id = secrets.token_hex(8)
        self._lock = threading.Lock()
        self._closed = threading.Event()
        self._failovers: dict[str, Failover] = {}  # of the watched runs
        self._hosts: dict[str, VotingHost] = {}
        self._dormant_run_ids: set[str] = set()

    def find_run(self, run_id: str) -> VotingHost | None:
        """An operator may restore, replace or delete a run's directory while the daemon runs."""
        path = self._runs_directory / run_id
        with self._lock:
            host = previous = self._hosts.get(run_id)
            if not (re.fullmatch(RUN_ID_PATTERN, run_id) and path.is_dir()):
                return host
            runtime_directory = get_runtime_directory(path, run_id)
            if host is None or host.state.runtime_directory != runtime_directory:
                host = VotingHost(path, run_id, self.key, self.spare_supervisor)
                self._hosts[run_id] = host
                if previous is not None:
                    transfer_versions(previous.state, host.state)
        if previous is not None and previous is not host:
            previous.kill_processes()
        return host

    def create_run(self, run_id: str) -> VotingHost:
        if not (self._runs_directory / run_id).exists():
            reclaim_versions(self._runs_directory, kept_run_id=run_id)
        create_directory(self._runs_directory / run_id, 0o700)
        host = self.find_run(run_id)
        assert host is not None
        return host

    def _find_runs(self) -> list[VotingHost]:
        """Directories whose names are not run IDs, such as backups, are ignored."""
        hosts = (self.find_run(path.name) for path in self._runs_directory.iterdir())
        return [host for host in hosts if host is not None]

    def get_status(self, run_id: str, *, inspect_processes: bool) -> HostStatus:
        host = self.find_run(run_id)
        if host is None:
            return HostStatus()
        peer_errors = {}
        if inspect_processes and (assignment := host.state.read_assignment()):
            peer_errors = probe_daemons(assignment.layout.hosts, self.key)
            peer_errors.pop(assignment.host, None)  # behind NAT, a host may not reach itself
        # Sampled after the probes, whose timeout would make `elapsed_time` stale.
        status = host.get_status(inspect_processes=inspect_processes)
        status.peer_errors = peer_errors
        status.daemon_id, status.directory = self._daemon_id, self.reported_directory
        if known := host.get_known_layout(status.epoch):
            status.known_epoch, status.base_epoch_id = known.epoch, known.base_epoch_id
        if failover := self._failovers.get(run_id):
            status.failover_problem = failover.problem
        elif status.is_active and host.is_confirmed():  # a restore has recreated `active_path`
            self.watch_run(run_id)
        return status

    def exchange_heartbeat(self, run_id: str, name: str, heartbeat: Heartbeat) -> Heartbeat:
        """Answer from memory, and without a lock."""
        if not (failover := self._failovers.get(run_id)):
            return Heartbeat()
        failover.receive_heartbeat(name, heartbeat)
        return failover.get_heartbeat()

    def has_lease(self, run_id: str) -> bool:
        failover = self._failovers.get(run_id)
        return failover is not None and failover.has_lease()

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
                flags = is_stopping, state.removed_path.exists()
                name = assignment.layout.get_host_name(assignment.host)
                runs.append(StoredRun(assignment.layout, assignment.origin, *flags, name))
        return runs

    def has_active_runs(self) -> bool:
        return bool(self._failovers)

    def rejoin_runs(self) -> None:
        for host in self._find_runs():
            self._rejoin_run(host)

    def keep_runs_dormant(self) -> None:
        """In place of `rejoin_runs`: start no node and cast no vote for the existing runs."""
        self._dormant_run_ids = {host.state.run_id for host in self._find_runs()}

    def is_dormant(self, run_id: str) -> bool:
        return run_id in self._dormant_run_ids

    def rejoin_dormant_run(self, run_id: str) -> None:
        if self.is_dormant(run_id) and (host := self.find_run(run_id)):
            self._rejoin_run(host)

    def _rejoin_run(self, host: VotingHost) -> None:
        if is_watched := host.is_watched():
            with contextlib.suppress(InputError, OSError):  # the supervisor reports both
                host.kill_other_release()
                migrate_stop_file(host.state)
        self._dormant_run_ids.discard(host.state.run_id)
        if is_watched:
            self.watch_run(host.state.run_id)

    def watch_run(self, run_id: str) -> None:
        with self._lock:
            if run_id not in self._failovers:
                _logger.info("run %s: active", run_id)
                site = _DaemonSite(partial(self.find_run, run_id), self._runs_directory / run_id)
                self._failovers[run_id] = Failover(site, self.key)
                threading.Thread(target=self._maintain_run, args=(run_id,), daemon=True).start()

    def close(self) -> None:
        self._closed.set()
        for run_id, failover in list(self._failovers.items()):
            failover.close()
            self._hosts[run_id].kill_processes()
        self.spare_supervisor.close()
        reclaim_versions(self._runs_directory)

    def _maintain_run(self, run_id: str) -> None:
        peer_check_time = hold_check_time = 0.0
        held_version = None
        failover = self._failovers[run_id]
        while self._is_active(run_id):
            try:
                host = self.find_run(run_id)
                assert host is not None
                if not self._is_serving(host, failover):
                    is_active = host.state.active_path.exists()
                    self._closed.wait(
                        _CONFIRMATION_INTERVAL_S if is_active else _STANDBY_CHECK_INTERVAL_S
                    )
                    continue
                with host.lock:
                    if not self._closed.is_set():
                        host.restart_supervisor()
                if failover.expects_epoch():
                    self.spare_supervisor.prepare_process()
                update_old_disk_marker(host.state)
                previous_version, held_version = held_version, host.get_held_version()
                is_new_hold = held_version != previous_version
                if held_version and (is_new_hold or time.monotonic() >= hold_check_time):
                    if not is_new_hold:
                        self._end_holds(host, failover)
                    hold_check_time = time.monotonic() + random.uniform(*_HOLD_TIMEOUT_RANGE_S)
                if time.monotonic() >= peer_check_time and self._fetch_peer_state(host, failover):
                    peer_check_time = time.monotonic() + _PEER_CHECK_INTERVAL_S
            except (OSError, InputError, RunError) as error:
                _logger.warning("run %s: %s", run_id, error)
                self._closed.wait(_PEER_CHECK_INTERVAL_S)
            except RuntimeError:  # an exiting interpreter refuses work for a thread pool
                if not self._closed.is_set():
                    raise
            self._closed.wait(_SUPERVISOR_CHECK_INTERVAL_S)
        failover.close()
        _logger.info("run %s: no longer active", run_id)

    def _is_serving(self, host: VotingHost, failover: Failover) -> bool:
        """Return whether the nodes may serve clients. Only a later epoch ends their processes."""
        if not host.state.active_path.exists():
            self._check_standby(host)
            return False
        if not failover.has_lease():
            host.revoke_confirmation()
            self._refuse_clients(host)
        if not host.is_confirmed():
            if host.state.supervisor_lock.get_holder() is None:  # it warms up meanwhile
                self.spare_supervisor.prepare_process()
            start_time = time.monotonic()
            if not self._confirm_assignment(host):
                return False
            failover.renew_lease(start_time)
        if host.state.has_runtime_directory():
            record_lease_renewal(host.state.runtime_directory)
        return True

    def _refuse_clients(self, host: VotingHost) -> None:
        state = host.state
        with host.lock:  # a new file would obstruct the deletion of the runtime directory
            has_nodes = state.has_runtime_directory() and state.table_path.exists()
            if has_nodes and not is_lease_expired(state.runtime_directory):
                _logger.warning("run %s: refusing clients; the nodes have no lease", state.run_id)
                try:
                    record_lease_expiry(state.runtime_directory)
                except OSError:
                    host.kill_processes()

    def _check_standby(self, host: VotingHost) -> None:
        """Stop watching a run whose latest epoch does not have this host."""
        assignment, known = host.state.read_assignment(), host.get_known_layout()
        if not (assignment and known) or known.epoch <= assignment.layout.epoch:
            return
        layout = assignment.layout
        names = [entry.name for entry in known.hosts]
        if not known.is_failover_of(layout):
            host.end_epoch(layout.epoch)
        elif layout.get_host_name(assignment.host) not in names:
            # Meanwhile the others' heartbeats connect, which keeps an idle daemon from exiting.
            self._closed.wait(_PEER_CHECK_INTERVAL_S)
            host.end_epoch(layout.epoch)

    def _is_active(self, run_id: str) -> bool:
        with self._lock:
            if self._closed.is_set() or not self._hosts[run_id].is_watched():
                if not self._closed.is_set():
                    del self._failovers[run_id]
                return False
        return True

    def _open_voters(self, host: VotingHost, assignment: Assignment) -> contextlib.closing[Voters]:
        return contextlib.closing(Voters.open_for_daemon(assignment, self.key, host.ask_voter))

    def _end_holds(self, host: VotingHost, failover: Failover) -> None:
        if assignment := host.state.read_assignment():
            with (
                self._open_voters(host, assignment) as voters,
                failover.guard_requests(voters.hosts),
            ):
                voters.end_holds()

    def _leave_epoch(self, host: VotingHost, assignment: Assignment) -> None:
        """Deactivate the run, and keep the later record as evidence against a stale `resume`."""
        layout = assignment.layout
        host.suspend_nodes(layout.epoch)
        known = host.get_known_layout()
        if not (known and known.is_failover_of(layout)):
            with self._open_voters(host, assignment) as voters:
                record = voters.survey_voters().record
            host.ask_voter(Learn(record))
            if not record.layout.is_failover_of(layout):
                host.end_epoch(layout.epoch)
        _logger.info("run %s: epoch %d is superseded", layout.run_id, layout.epoch)
        arguments = host, assignment, self.key, self._closed
        threading.Thread(target=report_lost_commits, args=arguments, daemon=True).start()

    def _confirm_assignment(self, host: VotingHost) -> bool:
        """Return whether the host's epoch is current. Deactivate the run if it is outdated."""
        assignment = host.state.read_assignment()
        if assignment is None:
            return False
        layout, known = assignment.layout, host.get_known_layout()
        if known and known.is_failover_of(layout):  # the lost host would delay the next epoch
            self._leave_epoch(host, assignment)
            return False
        with contextlib.closing(Deployment.connect(layout, self.key)) as deployment:
            statuses = deployment.poll_hosts()
        own_status = statuses[assignment.host]
        if describe_takeover(layout, statuses):
            self._leave_epoch(host, assignment)
        elif own_status.epoch == layout.epoch and own_status.daemon_id != self._daemon_id:
            _logger.warning(
                "run %s: another daemon is host %s; this copy waits for `resume --hosts`",
                *(layout.run_id, own_status.host_name),
            )
            host.end_epoch(layout.epoch)
        elif is_unagreed(layout):
            _logger.warning("run %s: it has no epoch record; waiting for `resume`", layout.run_id)
            host.end_epoch(layout.epoch)
        elif layout.has_voters():
            self._confirm_with_majority(host, assignment)
        else:
            host.record_confirmation(EpochRecord(layout))
        return host.is_confirmed()

    def _confirm_with_majority(self, host: VotingHost, assignment: Assignment) -> None:
        layout = assignment.layout
        with self._open_voters(host, assignment) as voters:
            survey = voters.survey_voters()
            if not survey.record.has_epoch_of(layout):
                self._leave_epoch(host, assignment)
                return
            if voters.confirm_epoch(survey):
                host.missing_voters = []  # `status` must not ask for `resume` during the check
                check_disk(host.state, assignment, survey.record, voters)
                missing_voters = []
            elif survey.has_majority():
                missing_voters = ["the launcher that has proposed the next epoch"]
            else:
                missing_voters = voters.list_missing_voters(survey)
        if not missing_voters:
            host.record_confirmation(survey.record)
        elif missing_voters != host.missing_voters:
            _logger.warning(
                "run %s: waiting for `resume`, because epoch %d is unconfirmed without %s",
                *(layout.run_id, layout.epoch, "; ".join(missing_voters)),
            )
            host.missing_voters = missing_voters

    def _fetch_peer_state(self, host: VotingHost, failover: Failover) -> bool:
        """Learn from the other hosts what a launcher, which may be dead, would say.

        Return False while this host's nodes still lack a paced run's wall clock.
        """
        assignment = host.state.read_assignment()
        if assignment is None:
            return True
        layout = assignment.layout

        def agree_on_start() -> bool:
            if assignment.host != layout.node_hosts[0]:  # proposers would obstruct each other
                return False
            with self._open_voters(host, assignment) as voters:
                return voters.agree_on_start()

        # A request to a lost host would delay the next epoch until its timeout.
        suspected_names = failover.list_suspected_hosts() & {entry.name for entry in layout.hosts}
        daemons = [RemoteHost(entry, self.key, layout.run_id) for entry in layout.hosts]
        for daemon in daemons:
            if daemon.entry.name in suspected_names:
                daemon.abort_requests()
        with (
            contextlib.closing(Deployment(layout, daemons)) as deployment,
            failover.guard_requests(daemons),
        ):
            statuses = deployment.poll_hosts()
            if describe_takeover(layout, statuses):
                self._leave_epoch(host, assignment)
                return True
            is_idle = assignment.host not in layout.list_essential_hosts()
            if is_idle and have_replica_hosts_ended(layout, statuses):  # it has missed the end
                host.end_epoch(layout.epoch)
                return True
            deployment.synchronize_pace(statuses, agree_on_start)
        return layout.speed is None or statuses[assignment.host].elapsed_time is not None
