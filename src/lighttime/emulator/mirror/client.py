"""The node's end of log mirroring: its recovery from the mirrors, and the start of their links."""

import contextlib
import logging
import math
import threading
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import Final

from msgspec.structs import replace

from lighttime.emulator.mirror import protocol
from lighttime.emulator.mirror.link import LinkContext
from lighttime.emulator.mirror.link_set import LinkSet
from lighttime.emulator.mirror.protocol import send_message
from lighttime.emulator.mirror.requests import (
    SessionProgress,
    fetch_missing_pieces,
    open_mirror,
    receive_copy,
    track_copy,
)
from lighttime.emulator.mirror.sessions import Connector, MirrorAddress, ServerError, SessionClient
from lighttime.emulator.mirror.status import MirrorStatus
from lighttime.store.history import History
from lighttime.store.layout import FileRange, remove_linked_replica
from lighttime.store.log_format import Member, Piece
from lighttime.store.log_writer import LogWriter
from lighttime.store.quorum import OWN_REPLICA, ReplicaState
from lighttime.store.recovery import RecoveryState
from lighttime.store.restore_guard import RestoreGuard
from lighttime.transport.blocking import BlockingConnection
from lighttime.transport.retry_log import OutageTracker

_logger: Final = logging.getLogger(__name__)


class MirrorClient(SessionClient):
    """The `Replicator` of `node` on `host`, whose mirrors were at `addresses` when `epoch` began.

    `previous_addresses` held its mirrors in earlier epochs; recovery also fences and consults
    them, and those of `other_addresses` that a log names as members. `spare_addresses` may replace
    one of two mirrors; see `LinkSet`. `report_progress` is called for each part that is copied in
    either direction, or that a mirror verifies, but not again in a retry. Once `is_stopping`
    returns True, every new session for the frames is a retry. With `is_forced`, recovery needs no
    read quorum. A mirror in `local_mirror_directory`, on `host`, gives its payload file to a store
    that is copied from it, unless it is a mirror of this epoch too.
    """

    def __init__(
        self,
        addresses: Sequence[MirrorAddress],
        key: bytes,
        run_id: str,
        node: int,
        epoch: int,
        previous_addresses: Sequence[MirrorAddress] = (),
        *,
        host: str = "",
        spare_addresses: Sequence[MirrorAddress] = (),
        other_addresses: Sequence[MirrorAddress] = (),
        local_mirror_directory: Path | None = None,
        replacement_timeout: float = math.inf,
        guard: RestoreGuard | None = None,
        is_forced: bool = False,
        report_status: Callable[[MirrorStatus], None] = lambda _: None,
        report_progress: Callable[[], None] = lambda: None,
        is_stopping: Callable[[], bool] = lambda: False,
    ) -> None:
        super().__init__(f"the mirror session of node {node}", key, run_id, self._report_outage)
        self._open_request = protocol.Open(run_id, node, "", epoch, 0, 0)
        self._initial_members = [Member(host), *(Member(address.host) for address in addresses)]
        self._previous_hosts = [address.host for address in previous_addresses]
        self._candidates = [*addresses, *spare_addresses]
        self._addresses = {
            item.host: item for item in (*previous_addresses, *self._candidates, *other_addresses)
        }
        self._local_mirror_directory = local_mirror_directory
        self._replacement_timeout = replacement_timeout
        self._guard = guard
        self._is_forced = is_forced
        self._report_status = report_status
        self._report_progress = report_progress
        self._is_stopping = is_stopping
        self._members = self._initial_members
        self._awaited_hosts: list[str] = []
        self._links: LinkSet | None = None
        self._payload_fd = -1  # of the store, while `_links` is set
        # A replica lacks these, and the other one may only have been unable to read them.
        self._incomplete_pieces: set[Piece] = set()

    def catch_up(self, state: RecoveryState) -> None:
        def connect_mirror(
            address: MirrorAddress,
        ) -> contextlib.AbstractContextManager[BlockingConnection]:
            state.verify_files()
            return self._connect_mirror(address, is_retained=True)

        self._closing.clear()
        selection = state.selection
        selection.needs_quorum &= not self._is_forced
        if not self._is_store_verified(state):
            progress = {host: SessionProgress(self._report_progress) for host in self._addresses}
            self._visit_hosts(
                partial(self._list_pending_hosts, state),
                lambda host, connection: self._compare_mirror(
                    state, host, progress[host], connection
                ),
                connect_mirror,
                lambda: [a.host for a in self._candidates if a.host not in selection.replicas],
            )
        self._open_request = replace(self._open_request, term=state.term, nonce=state.nonce)
        self._members = state.members = selection.list_members(self._initial_members)

    def start_replication(self, writer: LogWriter) -> None:
        def record_sync(history: History) -> None:
            if self._guard is not None:
                self._guard.record_version(history)
            links.record_store_sync(history.sequence)
            first_sync.set()

        first_sync = threading.Event()
        self._payload_fd = writer.replica.payload_fd
        hosts = [member.host for member in self._members[1:]]
        # Its mirrors come first. If it has only one, the next candidate is to become the second.
        addresses = sorted(self._candidates, key=lambda address: address.host not in hosts)
        link_count = len(self._initial_members) - 1
        spares = addresses[link_count:]
        self._links = links = LinkSet(spares, self._replacement_timeout, self._report_status)
        record_confirmation = self._guard.record_acknowledgement if self._guard else None
        writer.attach_mirrors(self._members, links.enqueue_frame, record_sync, record_confirmation)
        context = LinkContext(
            self._key,
            self._open_request,
            writer,
            first_sync,
            links.has_substitute,
            links.update_status,
            self._report_progress,
            self._is_stopping,
        )
        self._report_status(MirrorStatus())
        connections = self._retained_connections
        links.start_links(
            context, addresses[:link_count], hosts, self._incomplete_pieces, connections
        )
        self._close_retained_connections()

    def wait_for_redundancy(self) -> None:
        assert self._links is not None
        # The store and a mirror are complete in this epoch, so no read quorum needs that replica.
        if self._local_mirror_directory is not None:
            remove_linked_replica(self._local_mirror_directory, self._payload_fd)
        self._links.wait_for_members()

    def fetch_pieces(
        self, pieces: list[Piece], store_range: Callable[[FileRange], None]
    ) -> set[int]:
        def list_pending_hosts() -> list[str]:
            # A previous mirror's host must be reachable only until replication has started.
            hosts = [*(member.host for member in self._members[1:]), *self._previous_hosts]
            if self._links is not None:
                hosts = [address.host for address in self._links.list_addresses()]
            return [host for host in hosts if missing and host not in unreadable_pages]

        def fetch_missing(host: str, connection: BlockingConnection) -> None:
            unreadable_pages[host] = fetch_missing_pieces(connection, node, missing, store_range)

        node = self._open_request.node
        missing = {piece[0]: piece for piece in pieces}
        unreadable_pages: dict[str, set[int]] = {}  # by host
        self._visit_hosts(list_pending_hosts, fetch_missing, self._open_connection, list)
        _logger.warning(
            "%d payload ranges of node %d are damaged, and its mirror restored %d",
            *(len(pieces), node, len(pieces) - len(missing)),
        )
        if self._links is None:
            self._incomplete_pieces = set(missing.values())
        return set().union(*unreadable_pages.values()) if missing else set()

    def close(self) -> None:
        super().close()
        links, self._links = self._links, None
        if links is not None:
            links.close()
        if self._guard is not None:
            self._guard.close()

    def _report_outage(self, reason: str) -> None:
        self._report_status(MirrorStatus(reason, self._awaited_hosts if reason else []))

    def _visit_hosts(
        self,
        list_pending: Callable[[], list[str]],
        run_session: Callable[[str, BlockingConnection], None],
        connect: Connector,
        list_alternatives: Callable[[], list[str]],
    ) -> None:
        """Run sessions until none is pending. While all those fail, also try the alternatives."""

        def visit_host(host: str) -> str:
            address, session = self._addresses[host], partial(run_session, host)
            return "" if self._attempt_session(address, session, connect) else self.last_error

        outages = OutageTracker()
        while (hosts := list_pending()) and not self._closing.is_set():
            self._awaited_hosts = hosts
            if reason := outages.describe_lasting_outage(hosts):
                self._report_outage(reason)
            if any(
                outages.attempt_operation(host, partial(visit_host, host))
                for host in dict.fromkeys([*hosts, *list_alternatives()])
            ):
                self._record_success()
            else:
                self._closing.wait(self._backoff.draw_delay())

    def _is_store_verified(self, state: RecoveryState) -> bool:
        selection, guard = state.selection, self._guard
        if guard is None:
            return False
        own = selection.replicas[OWN_REPLICA]
        selection.add_replica(OWN_REPLICA, guard.inspect_replica(own))
        return selection.can_skip_mirrors()

    def _list_pending_hosts(self, state: RecoveryState) -> list[str]:
        return state.selection.list_pending_hosts(
            self._initial_members, self._previous_hosts, self._addresses
        )

    def _fence_mirror(
        self,
        state: RecoveryState,
        host: str,
        progress: SessionProgress,
        connection: BlockingConnection,
    ) -> protocol.Opened:
        sequence = state.selection.history.confirmed_sequence
        open_request = replace(
            self._open_request, host=host, nonce=state.nonce, confirmed_sequence=sequence
        )
        while True:
            open_request = replace(open_request, term=state.reserve_term())
            reply = open_mirror(connection, open_request, progress)
            if isinstance(reply, protocol.Opened):
                return reply
            state.term = reply.term + 1

    def _compare_mirror(
        self,
        state: RecoveryState,
        host: str,
        progress: SessionProgress,
        connection: BlockingConnection,
    ) -> None:
        """Fence the mirror on `host`, and copy it if that is all that is pending."""

        def fetch_ranges(has_payloads: bool) -> Iterable[FileRange]:
            send_message(connection, protocol.Fetch(has_payloads))
            return track_copy(receive_copy(connection), progress.record_step)

        selection = state.selection
        progress.step_count = 0
        try:
            opened = self._fence_mirror(state, host, progress, connection)
        except ServerError as error:
            # Only a mirror that does not exist needs space to open. The other one can commit.
            if not (error.full_disk_error and len(self._initial_members) > 2):
                raise
            opened = protocol.Opened(ReplicaState(), [])
        selection.add_replica(host, opened.replica)
        if self._guard is not None and selection.is_store_rolled_back():
            self._guard.mark_disk()
        if self._list_pending_hosts(state) == [host]:
            is_former = host == self._initial_members[0].host and all(
                address.host != host for address in self._candidates
            )
            # A damaged range may be a bad sector, which a copy leaves behind.
            directory = self._local_mirror_directory
            source_directory = directory if is_former and not opened.damaged_pieces else None
            state.restore_files(fetch_ranges, progress.record_step, source_directory)
