"""Watches the mirrors of an open store: which can commit, which lag, and which to replace."""

import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import Final

from lighttime.emulator.mirror.link import LinkContext, MirrorLink
from lighttime.emulator.mirror.sessions import MirrorAddress
from lighttime.emulator.mirror.status import MirrorStatus
from lighttime.store.log_format import Frame, Piece
from lighttime.transport.blocking import BlockingConnection

# Durations are counts of checks, because a deadline would expire while the process is paused.
CHECK_INTERVAL_SECONDS: Final = 0.25
_STALL_CHECK_COUNT: Final = 4
_DRAIN_TIMEOUT_SECONDS: Final = 2.0
_POLL_SECONDS: Final = 0.005

_logger: Final = logging.getLogger(__name__)


@dataclass(eq=False)
class _Watch:
    link: MirrorLink
    is_member: bool = False  # the log names it, so a read quorum without the store needs it
    step_count: int = 0  # at the last check
    awaited_sequence: int = 0  # the store's last frame when the mirror was last seen to keep up
    lag_count: int = 0  # checks since then
    stall_count: int = 0  # checks since it has advanced, or had nothing to do


class LinkSet:
    """Of two mirrors, one ceases to be a member if it is slow to sync its first frame, or has not
    advanced for `replacement_timeout` seconds. It then yields to a spare in the latter case. A
    mirror becomes a member once it has a copy and advances.
    """

    def __init__(
        self,
        spares: Iterable[MirrorAddress],
        replacement_timeout: float,
        report_status: Callable[[MirrorStatus], None],
    ) -> None:
        self._spares = deque(spares)
        self._replacement_timeout = replacement_timeout
        self._report_status = report_status
        self._status = MirrorStatus()
        self._status_lock = threading.Lock()
        self._watches: list[_Watch] = []  # replaced as a whole, so any thread may read it
        self._closing = threading.Event()
        self._thread: threading.Thread | None = None

    def start_links(
        self,
        context: LinkContext,
        addresses: Sequence[MirrorAddress],
        member_hosts: list[str],
        incomplete_pieces: set[Piece],
        connections: dict[str, BlockingConnection],
    ) -> None:
        """Each link removes its host's entry from `connections`, and continues that session."""
        self._context = context
        self._watches = [
            _Watch(MirrorLink(address, context, incomplete_pieces), address.host in member_hosts)
            for address in addresses
        ]
        for watch in self._watches:
            watch.link.start_thread(connections.pop(watch.link.address.host, None))
        if len(addresses) > 1:
            context.writer.permit_mirror_changes()
            self._thread = threading.Thread(target=self._watch_links, daemon=True)
            self._thread.start()

    def wait_for_members(self) -> None:
        """Wait until each mirror that the log names has synced all frames."""
        writer = self._context.writer
        while True:
            writer.raise_failure()
            history = writer.replica.get_history()
            sequences = {w.link.address.host: w.link.synced_sequence for w in self._watches}
            if all(sequences.get(m.host, 0) >= history.sequence for m in history.get_mirrors()):
                return
            time.sleep(_POLL_SECONDS)

    def enqueue_frame(self, frame: Frame) -> None:
        for watch in self._watches:
            watch.link.enqueue_frame(frame)

    def record_store_sync(self, sequence: int) -> None:
        for watch in self._watches:
            watch.link.record_store_sync(sequence)

    def list_addresses(self) -> list[MirrorAddress]:
        """The mirrors that can commit are first."""
        watches = sorted(self._watches, key=self._can_commit, reverse=True)
        return [watch.link.address for watch in watches]

    def has_substitute(self, link: MirrorLink) -> bool:
        return any(watch.link is not link and self._can_commit(watch) for watch in self._watches)

    def update_status(self) -> None:
        with self._status_lock:
            watches = self._watches
            members = [watch for watch in watches if watch.is_member]
            full_disk = ""
            if any(map(self._can_commit, watches)):
                lags = {watch.link.address.host: _describe_lag(watch) for watch in watches}
                status = MirrorStatus(lags={host: lag for host, lag in lags.items() if lag})
            else:
                links = [watch.link for watch in members]
                full_disk = max((link.full_disk for link in links), default="")
                error = "; ".join(link.error for link in links if link.error)
                is_stalled = all(watch.stall_count >= _STALL_CHECK_COUNT for watch in members)
                hosts = [link.address.host for link in links if error or is_stalled]
                status = MirrorStatus(error, hosts)
            self._context.writer.full_mirror_disk = full_disk
            if status != self._status and not self._closing.is_set():
                self._status = status
                self._report_status(status)

    def close(self) -> None:
        """Give the mirrors that keep up a moment to sync the last frames, and end all sessions."""
        sequence = self._context.writer.durable_sequence
        deadline = time.monotonic() + _DRAIN_TIMEOUT_SECONDS
        while time.monotonic() < deadline and any(
            watch.link.synced_sequence < sequence and not watch.link.last_error
            for watch in self._watches
        ):
            time.sleep(_POLL_SECONDS)
        self._closing.set()
        if self._thread is not None:
            self._thread.join()
        for watch in self._watches:
            watch.link.request_close()
        self._context.first_sync.set()
        for watch in self._watches:
            watch.link.close()

    def _can_commit(self, watch: _Watch) -> bool:
        link = watch.link
        is_healthy = link.is_streaming and not link.full_disk
        is_counted = watch.is_member and self._context.writer.is_counted(link.address.host)
        return is_healthy and is_counted and watch.stall_count < _STALL_CHECK_COUNT

    def _watch_links(self) -> None:
        try:
            while not self._closing.wait(CHECK_INTERVAL_SECONDS):
                for watch in self._watches:
                    self._check_progress(watch)
                for watch in self._watches:
                    if self.has_substitute(watch.link):
                        self._update_membership(watch)
                self.update_status()
        except Exception as error:
            self._context.writer.report_failure(error)

    def _check_progress(self, watch: _Watch) -> None:
        link = watch.link
        keeps_up = link.is_streaming and link.synced_sequence >= watch.awaited_sequence
        is_advancing = keeps_up or link.step_count > watch.step_count
        watch.step_count = link.step_count
        watch.stall_count = 0 if is_advancing else watch.stall_count + 1
        watch.lag_count = 0 if keeps_up else watch.lag_count + 1
        watch.awaited_sequence = self._context.writer.replica.version.sequence

    def _update_membership(self, watch: _Watch) -> None:
        """The other mirror can commit."""
        link = watch.link
        is_lost = watch.stall_count * CHECK_INTERVAL_SECONDS >= self._replacement_timeout
        is_member = link.is_streaming and link.synced_sequence > 0 and not watch.stall_count
        if watch.is_member:
            is_late = not link.synced_sequence and watch.lag_count >= _STALL_CHECK_COUNT
            is_member = not (is_lost or is_late)
        if is_member != watch.is_member:
            watch.is_member = is_member
            hosts = [item.link.address.host for item in self._watches if item.is_member]
            self._context.writer.change_mirrors(hosts)
        if is_lost and self._spares:
            self._replace_link(watch)

    def _replace_link(self, watch: _Watch) -> None:
        old, new = watch.link, MirrorLink(self._spares.popleft(), self._context, ())
        self._spares.append(old.address)
        _logger.warning(
            "node %d moves a mirror from host %s to host %s: %s",
            *(
                self._context.open_request.node,
                old.address.host,
                new.address.host,
                _describe_lag(watch),
            ),
        )
        with self._context.writer.replica_lock:  # no frame is being queued
            self._watches = [_Watch(new) if item is watch else item for item in self._watches]
        new.start_thread()
        old.close()


def _describe_lag(watch: _Watch) -> str:
    if watch.lag_count < _STALL_CHECK_COUNT:
        return ""
    if reason := watch.link.last_error:
        return reason
    if watch.stall_count >= _STALL_CHECK_COUNT:
        return "it does not answer"
    return "its disk or network is slow" if watch.link.is_streaming else "it is being copied"
