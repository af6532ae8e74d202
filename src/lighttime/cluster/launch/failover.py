"""Changes a run's epoch without an operator. Each daemon and each attached launcher runs this.

Timeouts decide only when to propose. The epoch record and the mirrors' fencing keep it safe.
"""

import contextlib
import logging
import math
import random
import secrets
import threading
import time
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Final, NamedTuple, Protocol

from msgspec.structs import replace

from lighttime.cluster.consensus.proposer import Survey
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.errors import RunError
from lighttime.cluster.host import Host, HostStatus
from lighttime.cluster.launch.deployment import Deployment, describe_takeover
from lighttime.cluster.launch.epoch_announcer import EpochAnnouncer
from lighttime.cluster.launch.epoch_proposal import EpochProposal
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.placement import failover as rules
from lighttime.cluster.placement.epochs import HostInventory, check_host_names
from lighttime.cluster.placement.failover import Heartbeat
from lighttime.cluster.placement.layout import Assignment, HostEntry, Layout, Origin
from lighttime.cluster.placement.shares import MAX_REJOIN_COPY_SIZE
from lighttime.cluster.remote.heartbeats import FailureDetector
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.plan.errors import InputError

_LEASE_SHARE: Final = 0.5  # of `failover_timeout`
_IDLE_INTERVAL_S: Final = 0.5
# In heartbeat intervals.
_RANK_DELAY: Final = 2
_RETRY_DELAY_RANGE: Final = (2, 6)
_REFUSAL_DELAY_FACTOR: Final = 3  # an attempt may read every log, so a lasting refusal is paced
_logger: Final = logging.getLogger(__name__)


class SiteState(NamedTuple):
    layout: Layout  # of the latest record that the site knows
    name: str  # as a voter
    origin: Origin
    active_epoch_id: str = ""
    is_interrupted: bool = False  # a failover has ended its nodes, or awaits a decision
    awaited_names: frozenset[str] = frozenset()
    start_counts: Mapping[int, int] = {}


class FailoverSite(Protocol):
    """A daemon's part of a run, or a launcher's run directory."""

    input_directory: Path
    run_directory: Path | None  # None for a daemon

    def read_state(self) -> SiteState | None:
        """Return None while the site must not propose."""

    def learn_record(self, record: EpochRecord) -> None: ...


def _require_daemon(host: Host) -> RemoteHost:
    assert isinstance(host, RemoteHost)
    return host


class _Proposal(EpochProposal):
    _max_copy_size = MAX_REJOIN_COPY_SIZE

    def _deactivate_host(self, host: Host) -> None:
        _require_daemon(host).suspend_nodes(self._layout.epoch)

    def _plan_layout(
        self, inventories: list[HostInventory], required_epoch: int, *, is_forced: bool
    ) -> Layout:
        next_layout = super()._plan_layout(inventories, required_epoch, is_forced=is_forced)
        rules.check_replicas(self._layout, inventories, required_epoch)
        return next_layout

    def _identify_epoch(self, next_layout: Layout) -> Layout:
        return rules.identify_failover(self._layout, next_layout, secrets.token_hex(8))


class _Attempt:
    """One reading of the hosts that have `heartbeats`, and at most one proposal and deployment."""

    def __init__(
        self,
        site: FailoverSite,
        state: SiteState,
        heartbeats: dict[str, Heartbeat],
        start_counts: Mapping[int, int],
        key: bytes,
    ) -> None:
        self._start_counts = start_counts
        self._site, self._origin, self._layout = site, state.origin, state.layout
        self._awaited_names = rules.list_awaited_hosts(heartbeats)
        answering = [host for host in state.layout.list_members() if host.name in heartbeats]
        known = EpochRecord(state.layout)
        self._voters = Voters.open_for_failover(known, answering, key, site.run_directory)
        self._daemons = {h.name: RemoteHost(h, key, state.layout.run_id) for h in answering}

    def abort_requests(self, names: frozenset[str] | None = None) -> None:
        """From any thread, fail the requests to the hosts `names`, or to all."""
        for host in (*self._daemons.values(), *self._voters.hosts):
            if names is None or host.entry.name in names:
                host.abort_requests()

    def change_epoch(self, hosts: list[HostEntry]) -> None:
        """Learn of a later epoch, or else begin one on `hosts` if there are any."""
        with contextlib.ExitStack() as resources:
            resources.callback(self._voters.close)
            for daemon in self._daemons.values():
                resources.callback(daemon.close)
            survey = self._voters.survey_voters()
            if not survey.record.has_epoch_of(self._layout):
                self._site.learn_record(survey.record)
            elif hosts and not survey.has_majority():
                raise InputError(self._voters.describe_needed_voters(survey))
            elif hosts and survey.has_pending_epoch() and survey.state.accepted:
                self._voters.propose_record(survey, survey.state.accepted.record)
            elif hosts and survey.has_reached_hosts(hosts):
                self._begin_usable_epoch(survey, hosts)

    def _begin_usable_epoch(self, survey: Survey, hosts: list[HostEntry]) -> None:
        """Begin it on the first selection of `hosts` that has a read quorum of every store."""

        def begin_epoch(selection: list[HostEntry]) -> None:
            layout = replace(self._layout, hosts=selection)
            daemons = [self._daemons[host.name] for host in layout.hosts]
            with contextlib.closing(Deployment(layout, daemons)) as deployment:
                self._begin_epoch(survey, deployment)

        *preferred_selections, last_selection = self._list_selections(survey, hosts)
        for selection in preferred_selections:
            with contextlib.suppress(InputError):
                return begin_epoch(selection)
        return begin_epoch(last_selection)

    def _list_selections(self, survey: Survey, hosts: list[HostEntry]) -> list[list[HostEntry]]:
        layout, selections = self._layout, []
        # A host with a full disk cannot install an epoch.
        writable_hosts = [host for host in hosts if self._daemons[host.name].can_rejoin([])]
        if writable_hosts != hosts and any(host in layout.hosts for host in writable_hosts):
            selections.append(self._select_usable_hosts(survey, writable_hosts))
        usable_hosts = self._select_usable_hosts(survey, hosts)
        # A paced node moves home only from an epoch that has started.
        is_starting = layout.has_voters() and not survey.record.has_started
        kept_hosts = [host for host in usable_hosts if host not in layout.lost_hosts]
        if is_starting and usable_hosts != kept_hosts == layout.hosts:
            selections.append(kept_hosts)
        return [*selections, usable_hosts]

    def _select_usable_hosts(self, survey: Survey, hosts: list[HostEntry]) -> list[HostEntry]:
        """Leave out the returned hosts that would only delay the run."""
        layout = self._layout
        lost_names = {host.name for host in layout.lost_hosts}
        kept_hosts = [host for host in hosts if host.name not in lost_names]
        usable_hosts = list(kept_hosts)
        if hosts != kept_hosts and not self._daemons[hosts[0].name].get_status().is_stopping:
            for host in hosts[len(kept_hosts) :]:
                if self._daemons[host.name].can_rejoin(usable_hosts):
                    usable_hosts.append(host)
        voter_names = {vote.name for vote in survey.votes.values()} - lost_names
        return rules.limit_added_hosts(layout, usable_hosts, voter_names)

    def _begin_epoch(self, survey: Survey, deployment: Deployment) -> None:
        layout, hosts = self._layout, deployment.layout.hosts
        statuses = deployment.map_hosts(lambda _, host: host.get_status())
        is_due = rules.is_failover_due(layout, hosts, statuses, self._awaited_names)
        if not is_due or describe_takeover(layout, statuses):
            return
        if all(host.voter_only for host in hosts):
            raise InputError("all connected hosts have `voter_only`")
        check_host_names(layout, hosts, [status.host_name for status in statuses])

        def upload_input(index: int, host: Host) -> None:
            daemon, status = _require_daemon(host), statuses[index]
            if status.epoch < 0 or (status.epoch < layout.epoch and daemon.has_damaged_input()):
                daemon.upload_input(self._site.input_directory)

        deployment.map_hosts(upload_input)
        proposal = _Proposal(layout, deployment, self._voters, survey, self._start_counts)
        if next_layout := proposal.choose_epoch():
            names = ", ".join(host.name for host in hosts)
            _logger.info(
                "run %s: failing over to epoch %d on %s", layout.run_id, next_layout.epoch, names
            )
            self._deploy_epoch(next_layout, deployment, statuses)

    def _deploy_epoch(
        self, layout: Layout, deployment: Deployment, statuses: list[HostStatus]
    ) -> None:
        """Only its proposer deploys an epoch, and only once. If that fails, another one follows.

        It uses the connections on which it read `statuses`, so no daemon has restarted since.
        """
        is_stopping = layout.speed is not None and any(item.is_stopping for item in statuses)

        def install_epoch(index: int, host: Host) -> None:
            host.install_assignment(Assignment(layout, index, self._origin))
            if is_stopping:
                host.stop_nodes(has_finished=False)

        # Every mirror server of an earlier epoch is dead before any node of this epoch starts.
        deployment.map_hosts(install_epoch)
        deployment.map_hosts(lambda _, host: host.start_nodes())


class Failover:
    """Watches the hosts from a thread until `close`, and proposes an epoch when one is due."""

    def __init__(self, site: FailoverSite, key: bytes) -> None:
        self.problem = ""  # why a due failover cannot proceed
        self._site, self._key = site, key
        self._announcer = EpochAnnouncer(key)
        self._closed = threading.Event()
        self._state: SiteState | None = None
        self._detector: FailureDetector | None = None
        self._attempt: _Attempt | None = None
        self._guarded_hosts: list[RemoteHost] = []
        self._lease_time = time.monotonic()
        self._retry_time = 0.0
        # Values of `FailureDetector.observed_time`: since when the condition has held.
        self._inactive_time = self._due_time = self._single_host_time = math.inf
        self._thread = threading.Thread(target=self._watch_hosts, daemon=True)
        self._thread.start()

    def close(self) -> None:
        self._closed.set()
        self._thread.join()

    def get_heartbeat(self) -> Heartbeat:
        state, detector = self._state, self._detector
        if state is None or detector is None:
            return Heartbeat()
        return Heartbeat(
            known_epoch=state.layout.epoch,
            active_epoch_id=state.active_epoch_id,
            is_proposing=self._attempt is not None,
            awaited_names=state.awaited_names,
            silent_names=detector.list_silent_hosts(),
            steady_names=detector.list_steady_hosts(),
            start_counts=dict(state.start_counts),
        )

    def receive_heartbeat(self, name: str, heartbeat: Heartbeat) -> None:
        state, detector = self._state, self._detector
        if state and detector and name == state.layout.directory.get_voter_name():
            detector.record_launcher(heartbeat)

    def renew_lease(self, confirmation_time: float) -> None:
        """A majority has confirmed the epoch since `time.monotonic()` was `confirmation_time`."""
        self._lease_time = confirmation_time

    def has_lease(self) -> bool:
        """Return whether a majority has shown recently that a paced run's epoch is current."""
        state, detector = self._state, self._detector
        if state is None or detector is None or state.layout.speed is None:
            return True
        min_time = time.monotonic() - _LEASE_SHARE * detector.timeout_s
        names = {state.name, *detector.list_supporters(state.layout, min_time)}
        return self._lease_time > min_time or EpochRecord(state.layout).has_majority(names)

    def list_suspected_hosts(self) -> frozenset[str]:
        """Return the names of the members whose silence will probably last until the timeout."""
        return self._detector.list_silent_hosts(_LEASE_SHARE) if self._detector else frozenset()

    def expects_epoch(self) -> bool:
        """Return whether a host of the epoch is suspected, or a removed one answers again."""
        state, detector = self._state, self._detector
        if state is None or detector is None:
            return False
        suspected_names, heartbeats = self.list_suspected_hosts(), detector.get_heartbeats()
        return any(host.name in suspected_names for host in state.layout.hosts) or any(
            host.name in heartbeats for host in state.layout.lost_hosts
        )

    @contextlib.contextmanager
    def guard_requests(self, hosts: list[RemoteHost]) -> Iterator[None]:
        """Fail the requests to those of `hosts` that fall silent. Only one thread may call this."""
        self._guarded_hosts = hosts
        try:
            yield
        finally:
            self._guarded_hosts = []

    def _watch_hosts(self) -> None:
        while not self._closed.is_set():
            with contextlib.suppress(OSError, InputError):  # the site's owner reports these
                self._check_hosts()
            self._closed.wait(self._detector.interval_s if self._detector else _IDLE_INTERVAL_S)
        if self._detector:
            self._detector.close()
        if attempt := self._attempt:
            attempt.abort_requests()

    def _check_hosts(self) -> None:
        previous, state = self._state, self._site.read_state()
        self._state = state
        if state is None:
            return
        layout, detector = state.layout, self._detector
        if detector is None or not detector.has_members_of(layout):
            if detector:
                detector.close()
            detector = FailureDetector(layout, self._key, state.name, self.get_heartbeat)
            self._detector, self._lease_time = detector, time.monotonic()
        if previous is None or previous.layout.epoch != layout.epoch:
            self._inactive_time = self._due_time = self._single_host_time = math.inf
            self._retry_time, self.problem = 0.0, ""
        detector.advance_time()
        heartbeats = detector.get_heartbeats() | {state.name: self.get_heartbeat()}
        self._announcer.announce_epoch(layout, state.name, heartbeats)
        silent_names = detector.list_silent_hosts()
        for host in self._guarded_hosts:
            if host.entry.name in silent_names:
                host.abort_requests()
        if attempt := self._attempt:
            attempt.abort_requests(silent_names)
        elif any(heartbeat.known_epoch > layout.epoch for heartbeat in heartbeats.values()):
            self._start_attempt(state, detector, heartbeats, [])
        elif hosts := self._select_next_hosts(state, detector, heartbeats):
            self._start_attempt(state, detector, heartbeats, hosts)

    def _select_next_hosts(
        self, state: SiteState, detector: FailureDetector, heartbeats: dict[str, Heartbeat]
    ) -> list[HostEntry]:
        """Return the hosts of the epoch that this site should propose now, or none."""
        layout, now = state.layout, detector.observed_time
        if not EpochRecord(layout).has_majority(set(heartbeats)):
            min_time = time.monotonic() - detector.timeout_s
            voter_names = {state.name, *detector.list_supporters(layout, min_time)}
            is_due = not detector.list_silent_hosts().isdisjoint(h.name for h in layout.hosts)
            self.problem = rules.describe_minority(layout, voter_names) if is_due else ""
            self._single_host_time = math.inf
            return []
        hosts = rules.select_hosts(layout, heartbeats)
        is_single_host = sum(host in hosts for host in layout.hosts) == 1 < len(layout.hosts)
        self._single_host_time = min(now, self._single_host_time) if is_single_host else math.inf
        names = [host.name for host in hosts]
        is_active = all(
            heartbeats[name].active_epoch_id == layout.epoch_id
            for name in heartbeats.keys() & names
        )
        self._inactive_time = math.inf if is_active else min(now, self._inactive_time)
        is_interrupted = state.is_interrupted or now > self._inactive_time + detector.timeout_s
        awaited_names = rules.list_awaited_hosts(heartbeats)
        if not (is_interrupted or rules.needs_other_hosts(layout, hosts, awaited_names)):
            self._due_time, self.problem = math.inf, ""
            return []
        self._due_time = min(now, self._due_time)
        # The sites take turns, so that they rarely compete. A launcher is last.
        names += [state.name] if self._site.run_directory else []
        if state.name not in names or detector.is_other_proposing():
            return []
        # Only a launcher can add hosts to a single one. A daemon needs a removed host's vote, so
        # that host answers, and its `silent_names` may be left from a partition that has ended.
        is_recent = is_single_host and now < self._single_host_time + detector.timeout_s
        if is_recent and not self._site.run_directory:
            return []
        delay = (1 + _RANK_DELAY * names.index(state.name)) * detector.interval_s
        return hosts if now >= self._due_time + delay else []

    def _start_attempt(
        self,
        state: SiteState,
        detector: FailureDetector,
        heartbeats: dict[str, Heartbeat],
        hosts: list[HostEntry],
    ) -> None:
        if time.monotonic() < self._retry_time:
            return
        start_counts = detector.start_counts.copy()
        attempt = self._attempt = _Attempt(self._site, state, heartbeats, start_counts, self._key)

        def run_attempt() -> None:
            problem, delay = "", random.uniform(*_RETRY_DELAY_RANGE) * detector.interval_s
            try:
                attempt.change_epoch(hosts)
            except (OSError, InputError, RunError) as error:
                problem = str(error) or repr(error)
                if isinstance(error, InputError) and problem == self.problem:
                    delay *= _REFUSAL_DELAY_FACTOR
            except RuntimeError:  # an exiting interpreter refuses work for a thread pool
                if not self._closed.is_set():
                    raise
            finally:
                self._retry_time, self._attempt = time.monotonic() + delay, None
            if problem and problem != self.problem:
                _logger.info("run %s: cannot fail over: %s", state.layout.run_id, problem)
            self.problem = problem

        threading.Thread(target=run_attempt, daemon=True).start()
