"""Store commits of an unpaced run, for which no frame waits.

A custody signal may therefore precede the sync of its sender's copy. Its receiver runs on, but
writes the release only after that sync. It keeps the released bytes on its disk until all neighbors
have synced past the release, and have logged the frames from which a restart would compute their
copies again.
"""

from collections import deque
from typing import Final

import numpy as np

from lighttime.emulator.committer import Prerequisite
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
        self._synced_times: memoryview = context.table.synced_times.data
        self._unwritten_time = 0  # of the earliest event that no store commit has
        self._has_new_events = True  # since this class last queued a commit
        self._requested_prerequisite: Prerequisite | None = None
        self._unsynced: deque[tuple[int, int]] = deque()  # (ticket, time of its earliest event)

    def attach_node(self) -> None:
        """Take over the commits of the synchronizer's node, whose store is newly opened."""
        self._unsynced.clear()
        self._sync.node.committer.defers_releases = True
        self.release_synced_commits()

    def detach_node(self) -> None:
        """Let the node write its own commits. `flush_commits` must have returned True."""
        self._sync.node.committer.defers_releases = False

    def begin_step(self, time: int) -> None:
        """Note that events from plan time `time` on are about to run."""
        self._step_time = time
        self._has_new_events = True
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
        """Queue the new events, and write the queued commits that no next hop holds back."""
        node = self._sync.node
        committer = node.committer
        if self._has_new_events and not node.has_crashed:  # a crash has queued all that it keeps
            committer.queue_commit(node.now)
        self._has_new_events = False
        wait = wait or len(self._unsynced) >= _MAX_UNSYNCED_COUNT
        if ticket := committer.write_queued_commits(self._synced_times, wait):
            self._unsynced.append((ticket, self._unwritten_time))
        prerequisite = committer.get_prerequisite()
        self._unwritten_time = NEVER if prerequisite is None else prerequisite.arrival_time
        self.release_synced_commits()

    def flush_commits(self) -> bool:
        """Write and sync all that no next hop holds back. Return whether that is everything."""
        self.write_commit(True)
        self.request_next_hop_sync()
        return self.get_unsynced_time() == NEVER

    def can_write_queue(self) -> bool:
        return self._sync.node.committer.can_write_queue(self._synced_times)

    def release_synced_commits(self) -> None:
        """Publish and use the progress of syncs."""
        committer = self._sync.node.committer
        if self._unsynced:
            durable_ticket = committer.store.get_durable_ticket()
            while self._unsynced and self._unsynced[0][0] <= durable_ticket:
                self._unsynced.popleft()
        self._publish_unsynced_time()
        confirmed_time = self._get_confirmed_time()
        committer.free_released_space(confirmed_time)
        if committer.protected_size:
            own_time = min(self._sync.clock.safe_time, self.get_unsynced_time())
            committer.release_protected_payloads(min(confirmed_time, own_time))

    def request_next_hop_sync(self) -> None:
        """Ask the node for which the first queued commit waits to sync, once."""
        prerequisite = self._sync.node.committer.get_prerequisite()
        if prerequisite is not None and prerequisite is not self._requested_prerequisite:
            self._requested_prerequisite = prerequisite
            self._sync.clock.wake_process(self._routes[prerequisite.node], SYNC_REQUEST)

    def request_neighbor_syncs(self) -> None:
        for neighbor in self._neighbors.tolist():
            self._sync.clock.wake_process(self._routes[neighbor], SYNC_REQUEST)

    def have_neighbors_synced(self) -> bool:
        return self._get_neighbor_time() >= self._sync.node.now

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
        return self._unsynced[0][1] if self._unsynced else self._unwritten_time

    def _publish_unsynced_time(self) -> None:
        node = self._sync.node
        unsynced_time = self._unsynced_times[node.index] = self.get_unsynced_time()
        synced_time = min(unsynced_time, node.now + 1)
        if synced_time > self._synced_times[node.index]:
            self._synced_times[node.index] = synced_time
            if len(self._remote_neighbors):
                self._sync.clock.wake_process(self._table.coordinator, SYNC_REQUEST)
