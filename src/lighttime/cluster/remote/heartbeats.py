"""The failure detector: one thread and one connection for each other host of a run.

Neither end reads a disk, takes a lock or logs, so a heartbeat waits only for a core.
"""

import contextlib
import math
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Final

from lighttime.cluster.errors import RunError
from lighttime.cluster.placement.failover import Heartbeat
from lighttime.cluster.placement.layout import Layout
from lighttime.cluster.remote.remote_host import STATUS_TIMEOUT_S, RemoteHost
from lighttime.plan.constants import SECOND

_MAX_INTERVAL_S: Final = 0.5
_MIN_HEARTBEATS_PER_TIMEOUT: Final = 20
_MIN_CONNECTIONS_PER_TIMEOUT: Final = 3


@dataclass
class _Peer:
    heartbeat: Heartbeat | None = None  # None if the last request has failed
    # These are values of `FailureDetector.observed_time`.
    answer_time: float = 0.0
    failure_time: float = 0.0
    # The `time.monotonic()` at which it last knew of the run, and of no later epoch than we did.
    support_time: float = -math.inf


class FailureDetector:
    """Watches the members of `layout` other than `name`, and sends them `get_heartbeat()`."""

    def __init__(
        self, layout: Layout, key: bytes, name: str, get_heartbeat: Callable[[], Heartbeat]
    ) -> None:
        self.timeout_s = layout.failover_timeout / SECOND
        self.interval_s = min(_MAX_INTERVAL_S, self.timeout_s / _MIN_HEARTBEATS_PER_TIMEOUT)
        # Excludes this process's own pauses, during which it could not have heard any host.
        self.observed_time = 0.0
        self.start_counts: dict[int, int] = {}  # by node: the greatest of all heartbeats
        self._tick_time = time.monotonic()
        self._layout, self._name, self._get_heartbeat = layout, name, get_heartbeat
        self._closed = threading.Event()
        members = [host for host in layout.list_members() if host.name != name]
        self._hosts = [RemoteHost(host, key, layout.run_id) for host in members]
        self._peers = {host.name: _Peer() for host in members}
        self._launcher = _Peer()
        for host in self._hosts:
            threading.Thread(target=self._probe_host, args=(host,), daemon=True).start()

    def close(self) -> None:
        self._closed.set()
        for host in self._hosts:
            host.abort_requests()

    def has_members_of(self, layout: Layout) -> bool:
        own, other = (
            (item.failover_timeout, {host.get_identity() for host in item.list_members()})
            for item in (self._layout, layout)
        )
        return own == other

    def advance_time(self) -> None:
        """Call this once per `interval_s`."""
        now = time.monotonic()
        self.observed_time += min(now - self._tick_time, 2 * self.interval_s)
        self._tick_time = now

    def _probe_host(self, host: RemoteHost) -> None:
        peer = self._peers[host.entry.name]
        timeout = max(STATUS_TIMEOUT_S, self.timeout_s / _MIN_CONNECTIONS_PER_TIMEOUT)
        host.connect_timeout = timeout  # a starved daemon needs seconds for a handshake
        with contextlib.closing(host):
            while not self._closed.is_set():
                request_time = time.monotonic()
                try:
                    heartbeat = host.exchange_heartbeat(self._name, self._get_heartbeat(), timeout)
                except (OSError, RunError):
                    peer.heartbeat, peer.failure_time = None, self.observed_time
                else:
                    self._record_answer(peer, heartbeat, request_time)
                self._closed.wait(self.interval_s)

    def _record_answer(self, peer: _Peer, heartbeat: Heartbeat, request_time: float) -> None:
        peer.heartbeat, peer.answer_time = heartbeat, self.observed_time
        for node, count in heartbeat.start_counts.items():
            self.start_counts[node] = max(count, self.start_counts.get(node, 0))
        if 0 <= heartbeat.known_epoch <= self._get_heartbeat().known_epoch:
            peer.support_time = request_time

    def record_launcher(self, heartbeat: Heartbeat) -> None:
        """The voting run directory has no address, so its launcher's requests stand for answers."""
        self._record_answer(self._launcher, heartbeat, time.monotonic())

    def is_other_proposing(self) -> bool:
        peers = (*self._peers.values(), self._launcher)
        min_time = self.observed_time - self.timeout_s / 2
        heartbeats = (peer.heartbeat for peer in peers if peer.answer_time > min_time)
        return any(heartbeat and heartbeat.is_proposing for heartbeat in heartbeats)

    def get_heartbeats(self) -> dict[str, Heartbeat]:
        """Return, by name, the last heartbeat of each host that answers."""
        silent_names = self.list_silent_hosts()
        return {
            name: heartbeat
            for name, peer in self._peers.items()
            if (heartbeat := peer.heartbeat) and name not in silent_names
        }

    def list_silent_hosts(self, timeout_share: float = 1.0) -> frozenset[str]:
        min_time = self.observed_time - timeout_share * self.timeout_s
        return frozenset(name for name, peer in self._peers.items() if peer.answer_time < min_time)

    def list_steady_hosts(self) -> frozenset[str]:
        return frozenset(
            name
            for name, peer in self._peers.items()
            if peer.answer_time > peer.failure_time + self.timeout_s
        )

    def list_supporters(self, layout: Layout, min_time: float) -> set[str]:
        """Return the voters that have shown since `min_time` that they know of no later epoch."""
        peers = self._peers | {layout.directory.get_voter_name(): self._launcher}
        return {name for name, peer in peers.items() if peer.support_time > min_time}
