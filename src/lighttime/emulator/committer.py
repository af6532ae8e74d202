"""Carries a node's commit points to its store."""

from collections import deque
from typing import Final

from lighttime.emulator.payload_index import PayloadIndex, merge_extents
from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.constants import NEVER
from lighttime.protocol.agent import Agent
from lighttime.protocol.custody.journal import Journal
from lighttime.store.interface import Store

# Commit points that no output waits for are written once this much has accumulated.
MAX_BUFFERED_ROWS: Final = 8192
MAX_RETIRED_SIZE: Final = 64_000_000
_MAX_CARRIED_SIZE: Final = 64_000
# The stored `Value` that makes a recovery generate the payloads of all its copies again.
UNWRITTEN_PAYLOADS: Final = "unwritten_payloads"


class Committer:
    """Groups commit points into store commits.

    The store never sees records beyond a commit point, so what a scripted crash keeps does not
    depend on when the commits were written.

    A release to a next hop is tentative until a commit has a `confirmed_time` that covers it.
    Until then the store keeps the copy: its extent is not freed, and no snapshot omits it.
    """

    def __init__(
        self, store: Store, journal: Journal, ledger: LedgerWriter, index: PayloadIndex, time: int
    ) -> None:
        self.store = store
        self._journal = journal
        self._ledger = ledger
        self._index = index
        self._time = time
        self._row_count = 0
        self._is_snapshot = False
        self.needs_snapshot = False
        self._retired_extents: list[tuple[int, int]] = []
        self._retired_size = 0
        # The bytes of all extents that commit points have retired, and of those freed since.
        self.total_retired_size = 0
        self.total_freed_size = 0
        self.needs_sync = False  # outputs must wait for the next store commit
        self.needs_signal_sync = False  # custody signals must wait for the next store commit
        self.max_lag = 0  # paced runs: the largest lag of any incarnation
        self.paced_time = 0  # paced runs: the earliest plan time at which the node may restart
        self.sync_ticket = 0  # the store commit that outputs must wait for
        self.signal_ticket = 0  # the store commit that custody signals must wait for
        # The next hops have synced their copies of all bundles released up to this plan time.
        self.confirmed_time = NEVER
        self._stored_confirmed_time = -1  # in the last commit
        # A snapshot that awaits the confirmation of `_snapshot_time`, and the commits after it.
        self._deferred_snapshot: list[bytes] = []
        self._snapshot_time = -1
        self._earlier_records = b""  # those before that snapshot, until the next commit
        self._has_unwritten_payloads = False
        self._released_extents: deque[tuple[int, list[tuple[int, int]]]] = deque()

    def inherit_state(self, crashed: "Committer") -> None:
        """Continue in the store of an incarnation that has had a scripted crash."""
        self.confirmed_time = crashed.confirmed_time
        self._stored_confirmed_time = crashed._stored_confirmed_time
        self._journal.transfer_time = crashed._journal.transfer_time

    def mark_unwritten_payloads(self) -> None:
        """Note that a restored node has written no payloads for its uncommitted releases.

        A crash before the next commit point reverts those releases.
        """
        if self._journal.uncommitted_count:
            self._has_unwritten_payloads = True
            self._journal.committed_values[UNWRITTEN_PAYLOADS] = (1,)

    def confirm_releases(self, time: int) -> None:
        """Make the next commit confirm the releases up to plan time `time`."""
        self.confirmed_time = max(self.confirmed_time, time)

    def get_tentative_time(self) -> int:
        """Return the plan time of the latest release that no commit has confirmed, or -1."""
        time = self._journal.transfer_time
        return time if time > self._stored_confirmed_time else -1

    def can_free_space(self) -> bool:
        """Return whether the next commit frees extents."""
        released = self._released_extents
        return len(released) > 0 and released[0][0] <= self.confirmed_time

    def free_released_space(self, time: int) -> None:
        """Let the store reuse the extents released up to `time`, once its commits are durable."""
        while self._released_extents and self._released_extents[0][0] <= time:
            for position, size in self._released_extents.popleft()[1]:
                self.store.free_extent(position, size)
                self.total_freed_size += size

    def add_commit_point(self, agent: Agent) -> None:
        self.needs_sync = self.needs_sync or self._journal.needs_sync
        self._index.apply_addition()
        if self._has_unwritten_payloads:
            self._has_unwritten_payloads = False
            self._journal.committed_values[UNWRITTEN_PAYLOADS] = ()
        if self.needs_snapshot:
            self._write_snapshot(agent)
        self._journal.add_commit_point()
        self._time = agent.context.now
        self._ledger.record_commit(self._time)
        self._row_count = self._ledger.row_count
        while self._index.retired_extents:
            self._retired_extents.append(self._index.retired_extents.pop())
            size = self._retired_extents[-1][1]
            self._retired_size += size
            self.total_retired_size += size

    def count_committed_rows(self) -> int:
        """Return how many buffered ledger rows precede the last commit point."""
        return self._row_count

    def count_buffered_rows(self) -> int:
        """Return how many ledger rows the next store commit would take."""
        return self._row_count if self._journal.uncommitted_count else self._ledger.row_count

    def is_write_due(self) -> bool:
        row_count = self.count_buffered_rows()
        return row_count > MAX_BUFFERED_ROWS or self._retired_size > MAX_RETIRED_SIZE

    def is_signal_blocked(self, durable_ticket: int) -> bool:
        """Return whether a custody signal depends on commits after `durable_ticket`."""
        return self.needs_signal_sync or self.signal_ticket > durable_ticket

    def write_commit(self, now: int, wait: bool) -> int:
        """Write all commit points so far, and return the ticket. With `wait`, it is durable."""
        if not self._journal.uncommitted_count:
            self._row_count = self._ledger.row_count
            self._time = now
        records = self._take_records()
        rows = self._ledger.take_rows(self._row_count)
        store = self.store
        ticket = store.commit(records, rows, snapshot=self._is_snapshot, wait=wait)
        self._stored_confirmed_time = self.confirmed_time
        if self.needs_sync:
            self.sync_ticket = ticket
        if self.needs_sync or self.needs_signal_sync:
            self.signal_ticket = ticket
        self.needs_sync = self.needs_signal_sync = self._is_snapshot = False
        if self._retired_extents:
            self._released_extents.append((now, merge_extents(self._retired_extents)))
            self._retired_extents = []
        self._row_count = self._retired_size = 0
        self.free_released_space(self.confirmed_time)
        if not self._deferred_snapshot and store.needs_snapshot():
            self.needs_snapshot = True
        return ticket

    def begin_segment(self, records: bytes) -> None:
        """Make the store archive its ledger rows, and continue with its `records` in a new log."""
        self.store.commit(records, b"", snapshot=True, wait=True)
        if len(records) > _MAX_CARRIED_SIZE and not self._deferred_snapshot:
            self.needs_snapshot = True  # the store takes `records` for a compact snapshot

    def _write_snapshot(self, agent: Agent) -> None:
        """Defer a snapshot that omits unconfirmed releases; the log continues meanwhile."""
        journal = self._journal
        is_deferred = journal.transfer_time > self.confirmed_time
        if is_deferred:
            journal.add_commit_point()
            self._earlier_records = self._take_commit()
        journal.begin_snapshot()
        agent.write_snapshot()
        self._index.write_snapshot()
        if is_deferred:
            journal.add_commit_point()
            self._deferred_snapshot = [self._take_commit()]
            self._snapshot_time = journal.transfer_time
        else:
            self._is_snapshot = True
        self.needs_snapshot = False

    def _take_commit(self) -> bytes:
        time = max(self._time, self.paced_time)
        return self._journal.take_commit(time, self.max_lag, self.confirmed_time)

    def _take_records(self) -> bytes:
        """Return the records of the next store commit. Set `_is_snapshot` if one is confirmed."""
        records = self._take_commit()
        if not self._deferred_snapshot:
            return records
        self._deferred_snapshot.append(records)
        earlier_records, self._earlier_records = self._earlier_records, b""
        if self._snapshot_time > self.confirmed_time:
            return earlier_records + records
        self._is_snapshot = True
        commits, self._deferred_snapshot = self._deferred_snapshot, []
        return b"".join(commits)
