"""Store commits of an unpaced run, for which no frame waits.

A custody signal may therefore precede the sync of its sender's copy. Its receiver keeps the
released bytes and custody records on its disk until all neighbors have synced past the release.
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
        self._unsynced_times = context.table.unsynced_times
        self._unwritten_time = 0  # of the earliest event since the last store commit
        self._unsynced: deque[tuple[int, int]] = deque()  # (ticket, time of its earliest event)

    def attach_node(self) -> None:
        """Take over the commits of the synchronizer's node, whose store is newly opened."""
        self._unsynced.clear()
        self.release_synced_commits()

    def begin_step(self, time: int) -> None:
        """Note that events from plan time `time` on are about to run."""
        if self._unwritten_time == NEVER:
            self._unwritten_time = time
            self._publish_unsynced_time()

    def write_commit(self, wait: bool) -> None:
        node = self._sync.node
        if node.has_crashed:  # a scripted crash has synced all that it keeps
            self._unsynced.clear()
        elif wait or self._unwritten_time < NEVER:
            wait = wait or len(self._unsynced) >= _MAX_UNSYNCED_COUNT
            ticket = node.committer.write_commit(node.now, wait)
            self._unsynced.append((ticket, self._unwritten_time))
        self._unwritten_time = NEVER
        self.release_synced_commits()

    def release_synced_commits(self) -> bool:
        """Publish and use the progress of syncs. Return whether all own commits are synced."""
        committer = self._sync.node.committer
        if self._unsynced:
            durable_ticket = committer.store.get_durable_ticket()
            while self._unsynced and self._unsynced[0][0] <= durable_ticket:
                self._unsynced.popleft()
        self._publish_unsynced_time()
        committer.free_released_space(self._get_neighbor_time())
        return not self._unsynced

    def request_neighbor_syncs(self) -> None:
        for neighbor in self._neighbors.tolist():
            self._sync.clock.wake_process(self._routes[neighbor], SYNC_REQUEST)

    def have_neighbors_synced(self) -> bool:
        return self._get_neighbor_time() >= self._sync.node.now

    def _get_neighbor_time(self) -> int:
        return int(self._unsynced_times[self._neighbors].min(initial=NEVER))

    def _publish_unsynced_time(self) -> None:
        time = self._unsynced[0][1] if self._unsynced else self._unwritten_time
        self._unsynced_times[self._sync.node.index] = time
