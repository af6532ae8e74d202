"""Store commits of an unpaced run, for which no frame waits.

A custody signal may therefore precede the sync of its sender's copy, so its receiver writes the
release as tentative. A later commit confirms it, once all neighbors have synced past the release.
No sync waits for that of another node (journal/tentative-releases.md).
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
# A node that has released this many bytes within a period asks its neighbors to sync. Its file
# would otherwise grow, and new blocks are several times slower (journal/payloads-on-many-nodes.md).
MIN_REQUEST_SIZE: Final = 32_000_000
REQUEST_SIZE_PER_NEIGHBOR: Final = 2_000_000  # the disk writes this in about the time of a sync
_CHECKS_PER_REQUEST: Final = 4  # of whether those syncs are complete


def compute_request_size(neighbor_count: int) -> int:
    return max(MIN_REQUEST_SIZE, REQUEST_SIZE_PER_NEIGHBOR * neighbor_count)


class DeferredCommits:
    def __init__(self, context: NodeContext, sync: Synchronizer) -> None:
        self._sync = sync
        self._routes = context.routes
        self._neighbors = np.array(context.run_config.plan.get_neighbors(context.node), np.int64)
        self._unsynced_times = context.table.unsynced_times
        self._unwritten_time = 0  # of the earliest event that no store commit has
        # Each commit's ticket, the time of its earliest event, and `Committer.total_freed_size`.
        self._unsynced: deque[tuple[int, int, int]] = deque()
        self._reusable_size = 0  # that size, as of the last synced commit
        self._request_size = compute_request_size(len(self._neighbors))
        self._next_check_size = self._next_request_size = 0  # of `Committer.total_retired_size`

    def attach_node(self) -> None:
        """Take over the commits of the synchronizer's node, whose store is newly opened."""
        self._unsynced.clear()
        self._reusable_size = self._sync.node.committer.total_freed_size
        self._next_check_size = 0
        self.postpone_sync_request()
        self.release_synced_commits()

    def begin_step(self, time: int) -> None:
        """Note that events from plan time `time` on are about to run."""
        if self._unwritten_time == NEVER:
            self._unwritten_time = time
            self._publish_unsynced_time()

    def write_commit(self, wait: bool) -> None:
        """Write the new events, or a confirmation that frees space. With `wait`, sync all."""
        node = self._sync.node
        committer = node.committer
        committer.confirm_releases(min(self._get_neighbor_time(), node.now))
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

    def get_retained_size(self) -> int:
        """Return the bytes of the released extents that the store cannot reuse yet."""
        return self._sync.node.committer.total_retired_size - self._reusable_size

    def reclaim_space(self) -> None:
        """Sync ahead of the period, if that would come too late to keep the payload file small."""
        committer = self._sync.node.committer
        if committer.total_retired_size < self._next_check_size:
            return
        self._next_check_size = (
            committer.total_retired_size + self._request_size // _CHECKS_PER_REQUEST
        )
        committer.confirm_releases(min(self._get_neighbor_time(), self._sync.node.now))
        if committer.total_retired_size >= self._next_request_size:
            self.write_commit(False)
            self.request_neighbor_syncs()
        elif committer.can_free_space():
            self.write_commit(False)

    def postpone_sync_request(self) -> None:
        self._next_request_size = self._sync.node.committer.total_retired_size + self._request_size

    def request_neighbor_syncs(self) -> None:
        """Wake the neighbors whose unsynced events delay the confirmation of a release."""
        self.postpone_sync_request()
        is_unsynced = self._unsynced_times[self._neighbors] <= self._sync.node.now
        for neighbor in self._neighbors[is_unsynced].tolist():
            self._sync.clock.wake_process(self._routes[neighbor], SYNC_REQUEST)

    def _get_neighbor_time(self) -> int:
        return int(self._unsynced_times[self._neighbors].min(initial=NEVER))

    def get_unsynced_time(self) -> int:
        # A commit that only confirms releases has no event.
        return min([self._unwritten_time, *[commit[1] for commit in self._unsynced]])

    def _publish_unsynced_time(self) -> None:
        self._unsynced_times[self._sync.node.index] = self.get_unsynced_time()
