"""Store commits of an unpaced run, for which no frame waits.

A custody signal may therefore precede the sync of its sender's copy, so its receiver writes the
release as tentative. A later commit confirms it, once all neighbors have synced past the release,
and have logged the frames from which a restart would compute their copies again. No sync waits for
that of another node (journal/tentative-releases.md).
"""

from collections import deque
from typing import Final

import numpy as np

from lighttime.emulator.context import NodeContext
from lighttime.emulator.sync.synchronizer import Synchronizer
from lighttime.emulator.sync.table import SYNC_REQUEST
from lighttime.plan.constants import NEVER

# With this many unsynced commits a node waits for its disk, which bounds the space in use.
_MAX_UNSYNCED_COUNT: Final = 16


class DeferredCommits:
    def __init__(self, context: NodeContext, sync: Synchronizer) -> None:
        self._sync = sync
        self._routes = context.routes
        self._neighbors = np.array(context.run_config.plan.get_neighbors(context.node), np.int64)
        is_local = np.array(context.routes)[self._neighbors] == self._neighbors
        self._local_neighbors = self._neighbors[is_local]
        self._remote_neighbors = self._neighbors[~is_local]
        self._table = context.table
        self._emitted_times: memoryview = context.table.emitted_times.data
        self._logged_times: memoryview = context.table.logged_times.data
        self._step_time = 0
        self._unsynced_times = context.table.unsynced_times
        self._unwritten_time = 0  # of the earliest event that no store commit has
        # Each commit's ticket, the time of its earliest event, and `Committer.total_freed_size`.
        self._unsynced: deque[tuple[int, int, int]] = deque()
        self._reusable_size = 0  # that size, as of the last synced commit

    def attach_node(self) -> None:
        """Take over the commits of the synchronizer's node, whose store is newly opened."""
        self._unsynced.clear()
        self._reusable_size = self._sync.node.committer.total_freed_size
        self.release_synced_commits()

    def begin_step(self, time: int) -> None:
        """Note that events from plan time `time` on are about to run."""
        self._step_time = time
        if self._unwritten_time == NEVER:
            self._unwritten_time = time
            self._publish_unsynced_time()

    def note_emission(self) -> None:
        """Call this before the frames of a step are sent."""
        node = self._sync.node
        emitted_time: int = self._emitted_times[node.index]
        logged_time: int = self._logged_times[node.index]
        if emitted_time <= logged_time:
            self._table.unlogged_times[node.index] = self._step_time
        if node.now >= emitted_time:
            self._emitted_times[node.index] = node.now + 1

    def write_commit(self, wait: bool) -> None:
        """Write the new events, or a confirmation that frees space. With `wait`, sync all."""
        node = self._sync.node
        committer = node.committer
        committer.confirm_releases(min(self._get_confirmed_time(), node.now))
        if self._unwritten_time < NEVER or committer.can_free_space() or (wait and self._unsynced):
            wait = wait or len(self._unsynced) >= _MAX_UNSYNCED_COUNT
            ticket = committer.write_commit(node.now, wait)
            self._unsynced.append((ticket, self._unwritten_time, committer.total_freed_size))
            self._unwritten_time = NEVER
        self.release_synced_commits()

    def confirm_all_releases(self) -> bool:
        """Sync all events. Return whether the neighbors' syncs have let it confirm all releases."""
        self.write_commit(True)
        node = self._sync.node
        time = node.committer.get_tentative_time()
        if time > self._get_neighbor_time():
            return False
        if time >= 0:
            node.committer.confirm_releases(time)
            node.committer.write_commit(node.now, True)
            self._reusable_size = node.committer.total_freed_size
        return True

    def release_synced_commits(self) -> None:
        """Publish and use the progress of syncs."""
        committer = self._sync.node.committer
        if self._unsynced:
            durable_ticket = committer.store.get_durable_ticket()
            while self._unsynced and self._unsynced[0][0] <= durable_ticket:
                self._reusable_size = self._unsynced.popleft()[2]
        self._publish_unsynced_time()
        committer.store.trim_free_extents()  # an idle node makes no commit
        if committer.protected_size:
            own_time = min(self._sync.clock.safe_time, self.get_unsynced_time())
            committer.release_protected_payloads(min(self._get_confirmed_time(), own_time))

    def get_retained_size(self) -> int:
        """Return the bytes of the released extents that the store cannot reuse yet."""
        return self._sync.node.committer.total_retired_size - self._reusable_size

    def request_neighbor_syncs(self) -> None:
        for neighbor in self._neighbors.tolist():
            self._sync.clock.wake_process(self._routes[neighbor], SYNC_REQUEST)

    def _get_neighbor_time(self) -> int:
        return int(self._unsynced_times[self._neighbors].min(initial=NEVER))

    def _get_confirmed_time(self) -> int:
        """Return the time up to which no restart here or at a neighbor can undo a release."""
        table = self._table
        # The order matters: a restarted neighbor begins a step before it logs that step.
        replay_time = min(
            int(table.logged_times[self._sync.node.index]) - 1,
            table.get_replay_time(self._local_neighbors),
            int(table.remote_replay_times[self._remote_neighbors].min(initial=NEVER)),
        )
        return min(replay_time, self._get_neighbor_time())

    def get_unsynced_time(self) -> int:
        # A commit that only confirms releases has no event.
        return min([self._unwritten_time, *[commit[1] for commit in self._unsynced]])

    def _publish_unsynced_time(self) -> None:
        self._unsynced_times[self._sync.node.index] = self.get_unsynced_time()
