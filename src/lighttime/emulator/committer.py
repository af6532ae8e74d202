"""Carries a node's commit points to its store."""

from collections import deque
from typing import Final

from lighttime.emulator.ledger_prefix import LedgerPrefix
from lighttime.emulator.payload_index import PayloadIndex, merge_extents
from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.constants import NEVER
from lighttime.protocol.agent import Agent
from lighttime.protocol.custody.journal import Journal
from lighttime.store.interface import Store

# Commit points that no output waits for are written once this much has accumulated.
MAX_BUFFERED_ROWS: Final = 8192
MAX_RETIRED_SIZE: Final = 64_000_000
# The stored `Value` that makes a recovery generate the payloads of all its copies again.
UNWRITTEN_PAYLOADS: Final = "unwritten_payloads"


class Committer:
    """Groups commit points into store commits.

    The store never sees records beyond a commit point, so what a scripted crash keeps does not
    depend on when the commits were written.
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
        self.has_record_gap = False  # since a restore, no snapshot has superseded the store's
        self._retired_extents: list[tuple[int, int]] = []
        self._retired_size = 0
        self.needs_sync = False  # outputs must wait for the next store commit
        self.needs_signal_sync = False  # custody signals must wait for the next store commit
        self.max_lag = 0  # paced runs: the largest lag of any incarnation
        self.paced_time = 0  # paced runs: the earliest plan time at which the node may restart
        self.sync_ticket = 0  # the store commit that outputs must wait for
        self.signal_ticket = 0  # the store commit that custody signals must wait for
        self.ledger_prefix: LedgerPrefix | None = None
        # The next hops have synced their copies of all bundles released up to this plan time.
        self._confirmed_time = NEVER
        self._snapshot_time = -1
        self._has_unwritten_payloads = False
        self.protected_size = 0  # of the payload file, as an earlier process left it
        self.protected_time = 0
        self._released_extents: deque[tuple[int, list[tuple[int, int]]]] = deque()

    def replace_stored_records(self, ledger_prefix: LedgerPrefix) -> None:
        """Make the first commit of a recomputed node supersede its store's records."""
        self.ledger_prefix = ledger_prefix
        self._is_snapshot = True

    def protect_stored_payloads(self, size: int, time: int) -> None:
        """Reuse none of the first `size` bytes of the payload file up to plan time `time`."""
        self.protected_size = size
        self.protected_time = time
        self.store.protect_payloads(size)

    def release_protected_payloads(self, synced_time: int) -> None:
        """This node and its neighbors have synced all their copies before `synced_time`."""
        if synced_time > self.protected_time or self.store.describe_full_disk(0):
            self.protect_stored_payloads(0, 0)

    def mark_unwritten_payloads(self) -> None:
        """Note that a recomputed node has written no payloads for its uncommitted releases.

        A crash before the next commit point reverts those releases.
        """
        if self._journal.uncommitted_count:
            self._has_unwritten_payloads = True
            self._journal.committed_values[UNWRITTEN_PAYLOADS] = (1,)

    def free_released_space(self, confirmed_time: int) -> None:
        """Let the store reuse the extents and log segments released up to `confirmed_time`."""
        self._confirmed_time = confirmed_time
        while self._released_extents and self._released_extents[0][0] <= confirmed_time:
            for position, size in self._released_extents.popleft()[1]:
                self.store.free_extent(position, size)
        self.store.trim_free_extents()  # an idle node makes no commit

    def request_snapshot(self) -> None:
        """Make the next commit point a snapshot, unless it would overwrite unconfirmed releases."""
        if self._snapshot_time <= self._confirmed_time:
            self.needs_snapshot = True

    def suspend_records(self) -> None:
        """Store no records before a snapshot: a restored node's store has later ones."""
        self.needs_snapshot = self.has_record_gap = not self._is_snapshot

    def add_commit_point(self, agent: Agent) -> None:
        self.needs_sync = self.needs_sync or self._journal.needs_sync
        self._index.apply_addition()
        if self._has_unwritten_payloads:
            self._has_unwritten_payloads = False
            self._journal.committed_values[UNWRITTEN_PAYLOADS] = ()
        if self.needs_snapshot:
            self._journal.begin_snapshot()
            agent.write_snapshot()
            self._index.write_snapshot()
            self.needs_snapshot = self.has_record_gap = False
            self._is_snapshot = True
        self._journal.add_commit_point()
        self._time = agent.context.now
        self._ledger.record_commit(self._time)
        self._row_count = self._ledger.row_count
        while self._index.retired_extents:
            self._retired_extents.append(self._index.retired_extents.pop())
            self._retired_size += self._retired_extents[-1][1]

    def is_write_due(self) -> bool:
        row_count = self._row_count if self._journal.uncommitted_count else self._ledger.row_count
        return row_count > MAX_BUFFERED_ROWS or self._retired_size > MAX_RETIRED_SIZE

    def is_signal_blocked(self, durable_ticket: int) -> bool:
        """Return whether a custody signal depends on commits after `durable_ticket`."""
        return self.needs_signal_sync or self.signal_ticket > durable_ticket

    def write_commit(self, now: int, wait: bool) -> int:
        """Write all commit points so far, and return the ticket. With `wait`, it is durable."""
        if not self._journal.uncommitted_count:
            self._row_count = self._ledger.row_count
            self._time = now
        if self.has_record_gap:
            self._journal.take_commit(0, 0)
        records = self._journal.take_commit(max(self._time, self.paced_time), self.max_lag)
        rows = self._ledger.take_rows(self._row_count)
        if self.ledger_prefix is not None:
            rows = self.ledger_prefix.remove_stored_rows(rows)
        store = self.store
        ticket = store.commit(records, rows, snapshot=self._is_snapshot, wait=wait)
        if self.needs_sync:
            self.sync_ticket = ticket
        if self.needs_sync or self.needs_signal_sync:
            self.signal_ticket = ticket
        if self._retired_extents:
            self._released_extents.append((now, merge_extents(self._retired_extents)))
            self.free_released_space(self._confirmed_time)
        if self._is_snapshot:
            self._snapshot_time = now
        self._retired_extents = []
        self._row_count = self._retired_size = 0
        self._is_snapshot = self.needs_sync = self.needs_signal_sync = False
        if store.needs_snapshot():
            self.request_snapshot()
        return ticket
