"""Carries a node's commit points to its store."""

from collections import deque
from typing import Final

from lighttime.emulator.ledger_prefix import LedgerPrefix
from lighttime.emulator.payload_index import PayloadIndex, merge_extents
from lighttime.ledger.schema import ROW_BYTES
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
# A node with this much in queued commits runs no event.
_MAX_QUEUED_ROWS: Final = 16 * MAX_BUFFERED_ROWS
_MAX_QUEUED_SIZE: Final = 4 * MAX_RETIRED_SIZE


class Prerequisite:
    """A signal that arrived at `arrival_time` confirms copies that `node` had stored by `time`."""

    def __init__(self, node: int, time: int, arrival_time: int) -> None:
        self.node = node
        self.time = time
        self.arrival_time = arrival_time


class _QueuedCommit:
    def __init__(self, time: int, records: bytes, rows: bytes, is_snapshot: bool) -> None:
        self.time = time
        self.records = records
        self.rows = rows
        self.is_snapshot = is_snapshot
        self.stored_time = 0  # the plan time in `records`
        self.retired_extents: list[tuple[int, int]] = []
        self.retired_size = 0
        self.prerequisite: Prerequisite | None = None


class Committer:
    """Groups commit points into store commits.

    The store never sees records beyond a commit point, so what a scripted crash keeps does not
    depend on when the commits were written.

    With `defers_releases`, a commit stays in a queue until the next hops have synced the copies
    that replace its releases. Each custody signal begins a commit, which therefore waits only for
    an earlier plan time.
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
        self.defers_releases = False
        self._prerequisite: Prerequisite | None = None  # of the next queued commit
        self._queue: deque[_QueuedCommit] = deque()
        self._queued_row_count = 0
        self._queued_size = 0
        self.written_time = 0  # the plan time in the last records that the store has received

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
        for commit in self._queue:
            commit.records, commit.is_snapshot = b"", False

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

    def write_commit(self, now: int, wait: bool) -> None:
        """Write all commit points so far. With `wait`, they are durable.

        With `defers_releases`, they are only queued.
        """
        self.queue_commit(now)
        if not self.defers_releases:
            self.write_queued_commits(None, wait)

    def await_next_hop(self, now: int, node: int, time: int) -> None:
        """Write nothing from here on before `node` has synced its events up to plan time `time`."""
        self.queue_commit(now)
        self._prerequisite = Prerequisite(node, time, now)

    def get_prerequisite(self) -> Prerequisite | None:
        """Return that of the first queued commit."""
        return self._queue[0].prerequisite if self._queue else None

    def is_queue_full(self) -> bool:
        return self._queued_row_count > _MAX_QUEUED_ROWS or self._queued_size > _MAX_QUEUED_SIZE

    def can_write_queue(self, synced_times: memoryview | None) -> bool:
        """`synced_times` is that of the `SyncTable`; None ignores the prerequisites."""
        prerequisite = self.get_prerequisite()
        if prerequisite is None or synced_times is None:
            return len(self._queue) > 0
        synced_time: int = synced_times[prerequisite.node]
        return synced_time > prerequisite.time

    def apply_queued_records(self, records: list[bytes]) -> None:
        """Update the store's `records` as if the queued commits had been written."""
        for commit in self._queue:
            if commit.is_snapshot:
                records.clear()
            records.append(commit.records)

    def inherit_queue(self, crashed: "Committer") -> None:
        """Take over the commits of `crashed`. The recovery has freed their retired extents."""
        self._queue = crashed._queue
        self._queued_row_count = crashed._queued_row_count
        self.written_time = crashed.written_time
        for commit in self._queue:
            commit.retired_extents, commit.retired_size = [], 0

    def queue_commit(self, now: int) -> None:
        """Encode all commit points so far."""
        if not self._journal.uncommitted_count:
            self._row_count = self._ledger.row_count
            self._time = now
        if self.has_record_gap:
            self._journal.take_commit(0, 0)
        stored_time = max(self._time, self.paced_time)
        records = self._journal.take_commit(stored_time, self.max_lag)
        rows = self._ledger.take_rows(self._row_count)
        commit = _QueuedCommit(now, records, rows, self._is_snapshot)
        commit.stored_time = stored_time
        commit.retired_extents, self._retired_extents = self._retired_extents, []
        commit.retired_size = self._retired_size
        commit.prerequisite, self._prerequisite = self._prerequisite, None
        self._queue.append(commit)
        self._queued_row_count += self._row_count
        self._queued_size += self._retired_size
        if self._is_snapshot:
            self._snapshot_time = now
        self._row_count = self._retired_size = 0
        self._is_snapshot = False

    def write_queued_commits(self, synced_times: memoryview | None, wait: bool) -> int:
        """Join the commits for which `can_write_queue` holds. Return their ticket, or else 0."""
        commits: list[_QueuedCommit] = []
        records: list[bytes] = []
        while self.can_write_queue(synced_times):
            commit = self._queue.popleft()
            commits.append(commit)
            if commit.is_snapshot:
                records.clear()
            records.append(commit.records)
        if not commits:
            return 0
        rows = b"".join([commit.rows for commit in commits])
        self._queued_row_count -= len(rows) // ROW_BYTES
        if self.ledger_prefix is not None:
            rows = self.ledger_prefix.remove_stored_rows(rows)
        store = self.store
        is_snapshot = any(commit.is_snapshot for commit in commits)
        ticket = store.commit(b"".join(records), rows, snapshot=is_snapshot, wait=wait)
        if commits[-1].records:
            self.written_time = commits[-1].stored_time
        if self.needs_sync:
            self.sync_ticket = ticket
        if self.needs_sync or self.needs_signal_sync:
            self.signal_ticket = ticket
        self.needs_sync = self.needs_signal_sync = False
        extents = [extent for commit in commits for extent in commit.retired_extents]
        if extents:
            self._queued_size -= sum([commit.retired_size for commit in commits])
            self._released_extents.append((commits[-1].time, merge_extents(extents)))
            self.free_released_space(self._confirmed_time)
        if store.needs_snapshot():
            self.request_snapshot()
        return ticket
