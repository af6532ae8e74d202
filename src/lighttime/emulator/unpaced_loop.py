"""The main loop of a node process while no wall clock paces it and no client can reach it."""

from time import monotonic_ns
from typing import Final

from lighttime.emulator.checkpoints.node_checkpoints import NodeCheckpoints
from lighttime.emulator.context import (
    PHASE_FINISHED,
    PHASE_RUNNING,
    STATUS_STOP,
    STATUS_WALL_ORIGIN,
    NodeContext,
)
from lighttime.emulator.deferred_commits import DeferredCommits
from lighttime.emulator.heap_template import discard_pages_if_due
from lighttime.emulator.node_status import StatusWriter
from lighttime.emulator.node_store import check_store_location
from lighttime.emulator.sync.synchronizer import MAX_STEP_BYTES, MAX_STEP_EVENTS, Synchronizer
from lighttime.emulator.sync.table import (
    CHECKPOINT_GENERATION,
    HALTED_GENERATION,
    IS_CLOSING,
    SYNC_REQUEST,
)
from lighttime.plan.constants import MILLISECOND, NEVER

# Wall nanoseconds. Nodes commit at the same multiples of the period, so that their delays overlap.
_MIN_COMMIT_PERIOD: Final = 100 * MILLISECOND
_COMMIT_PERIOD_PER_NODE: Final = 4 * MILLISECOND
_STATUS_PERIOD_DIVISOR: Final = 4
_SYNC_POLL_PERIOD: Final = 2 * MILLISECOND
_POLL_DIVISOR: Final = 8  # the polls of a slow sync prolong it by at most this fraction
# A node runs no event while it retains more released bytes than this per `_MIN_COMMIT_PERIOD`.
MAX_RETAINED_SIZE: Final = 256_000_000


def compute_commit_period(node_count: int) -> int:
    return max(_MIN_COMMIT_PERIOD, node_count * _COMMIT_PERIOD_PER_NODE)


def compute_retained_limit(node_count: int) -> int:
    """Return the released bytes above which each of `node_count` nodes runs no event."""
    return MAX_RETAINED_SIZE * compute_commit_period(node_count) // _MIN_COMMIT_PERIOD


class UnpacedLoop:
    """Runs the events up to the plan's end, or before the time at which pacing starts."""

    def __init__(
        self,
        context: NodeContext,
        sync: Synchronizer,
        status: StatusWriter,
        checkpoints: NodeCheckpoints,
    ) -> None:
        run_config = context.run_config
        self._sync = sync
        self._status = status
        self._checkpoints = checkpoints
        self._can_roll_back = context.can_roll_back
        self._table = context.table
        self._store_directory = context.store_directory
        self._commits = DeferredCommits(context, sync)
        self._pacing_time: int = NEVER if run_config.speed is None else run_config.fast_forward
        self._end_time: int = min(run_config.plan.end, self._pacing_time - 1)
        node_count = len(context.routes) - context.routes.count(context.table.coordinator)
        self._commit_period = compute_commit_period(node_count)
        self._status_period = max(_MIN_COMMIT_PERIOD, self._commit_period // _STATUS_PERIOD_DIVISOR)
        self._max_retained_size = compute_retained_limit(node_count)
        self._is_waiting_for_space = False
        self._commit_deadline = 0
        self._status_deadline = 0
        self._wake_deadline = 0  # later, so that a grant usually comes first
        self._is_halted = False
        self._is_checkpoint_due = False
        self._requested_time = 0  # a neighbor waits for the sync of the events before this time
        self._urgent_start = 0  # the wall time of the last commit ahead of its period
        self._has_finished = False
        if run_config.speed is None:
            status.phase = PHASE_RUNNING

    def run_until_stop(self) -> None:
        """Return after a scripted crash, or when the node must close or be paced."""
        sync = self._sync
        clock = sync.clock
        clock.register_process()
        self._commits.attach_node()
        sync.node.committer.store.set_strict_reads(True)  # a rollback generates the bytes again
        now = monotonic_ns()
        while not clock.header[IS_CLOSING]:
            if sync.read_input():
                self._begin_generation()
            if self._is_checkpoint_due and not sync.node.has_crashed:
                self._write_checkpoint()
            event_time = self._run_events()
            if sync.has_messages():
                sync.send_numbered_messages()
            can_run = self._report_times(event_time)
            self._commits.reclaim_space()
            if sync.node.committer.is_write_due():
                self._commits.write_commit(False)
            if self._exceeds_retained_limit() and not self._is_waiting_for_space:
                self._is_waiting_for_space = True
                self._commits.request_neighbor_syncs()
                now = monotonic_ns()
                self._status_deadline = self._commit_deadline = 0
            if clock.take_flag(SYNC_REQUEST):
                self._requested_time = sync.node.now + 1
                self._status_deadline = self._commit_deadline = 0
            if now >= self._status_deadline:
                self._run_periodic_tasks(now)
            if can_run:
                clock.wait_for_wake(0, 0)
                now = monotonic_ns()
            elif (sync.node.has_crashed or event_time > self._end_time) and self._is_done():
                break
            else:
                now = sync.wait_for_grant(now, self._wake_deadline - now)
        while not self._commits.confirm_all_releases():
            sync.wait_for_input(self._status_period)
        sync.node.committer.store.set_strict_reads(False)

    def is_complete(self) -> bool:
        """Return whether the node has run all events of this loop."""
        return self._get_completed_time() > self._end_time

    def close(self) -> None:
        self._verify_ledger()
        node = self._sync.node
        is_complete = self.is_complete()
        node.close(self._end_time if is_complete else node.now)
        self._status.write_status(self._end_time if is_complete else self._end_time - 1)

    def _verify_ledger(self) -> None:
        """A node that is recomputed beside paced ones lacks their frames, so it may differ."""
        if self._can_roll_back():
            self._checkpoints.verify_ledger()

    def _run_events(self) -> int:
        """Run one step, which includes all events of its last time. Return the next event time."""
        sync = self._sync
        node = sync.node
        if node.has_crashed:
            return node.now
        time = sync.inbox.get_next_time()
        limit = min(sync.clock.safe_time, self._end_time + 1)
        if time >= limit or self._is_blocked():
            return time
        self._commits.begin_step(time)
        event_count = size = 0
        while time < limit:
            node.run_event(time)
            if node.outbox:
                size += sync.collect_frames()
            if node.has_crashed:
                self._commits.request_neighbor_syncs()
                self._status_deadline = self._commit_deadline = 0
                return node.now
            event_count += 1
            if event_count >= MAX_STEP_EVENTS or size >= MAX_STEP_BYTES:
                limit = time + 1
            time = sync.inbox.get_next_time()
        return time

    def _report_times(self, event_time: int) -> bool:
        """Return whether the event at `event_time` can run now."""
        sync = self._sync
        if self._is_halted and (self._is_checkpoint_due or sync.is_blocked()):
            return False  # a report would tell the coordinator that its step is done
        safe_time = sync.clock.safe_time
        end_time = self._end_time
        bound = event_time if event_time <= end_time else self._pacing_time
        wake_time = max(safe_time, min(event_time, end_time)) if safe_time <= end_time else NEVER
        if sync.outbox.posts or not sync.clock.is_report_needless(bound):
            sync.report_times(bound, wake_time)
        return event_time < min(safe_time, end_time + 1) and not (
            sync.node.has_crashed or self._is_blocked()
        )

    def _is_blocked(self) -> bool:
        return self._is_halted or self._is_waiting_for_space or self._sync.is_blocked()

    def _exceeds_retained_limit(self) -> bool:
        return self._commits.get_retained_size() > self._max_retained_size

    def _begin_generation(self) -> None:
        clock = self._sync.clock
        node = self._sync.node
        self._is_halted = clock.generation == clock.header[HALTED_GENERATION]
        self._is_checkpoint_due = clock.generation == clock.header[CHECKPOINT_GENERATION]
        if self._is_halted:
            node.payloads.finish_moving()  # while the senders still run

    def _write_checkpoint(self) -> None:
        self._commits.write_commit(True)
        self._checkpoints.write_checkpoint(self._sync)
        self._is_checkpoint_due = False

    def _get_completed_time(self) -> int:
        """Return the time before which the node has run all its events."""
        sync = self._sync
        if sync.node.has_crashed:
            return sync.node.now + 1
        return min(sync.clock.safe_time, sync.inbox.get_next_time())

    def _run_periodic_tasks(self, now: int) -> None:
        node, commits = self._sync.node, self._commits
        if node.payloads.mover is not None:
            node.payloads.mover.raise_thread_error()
        discard_pages_if_due(node.committer.store)
        if now >= self._commit_deadline:
            if self._commit_deadline:  # the neighbors commit now too
                commits.postpone_sync_request()
            else:
                self._urgent_start = now
            self._commit_deadline = now + self._commit_period - now % self._commit_period
            self._sync.outbox.close_idle_connections()
            commits.write_commit(False)
        elif self._is_waiting_for_space:
            commits.write_commit(False)
        commits.release_synced_commits()
        is_urgent = self._is_waiting_for_space or commits.get_unsynced_time() < self._requested_time
        self._is_waiting_for_space = self._is_waiting_for_space and self._exceeds_retained_limit()
        period = self._status_period
        if is_urgent or node.has_crashed:
            period = min(
                period, max(_SYNC_POLL_PERIOD, (now - self._urgent_start) // _POLL_DIVISOR)
            )
        self._status_deadline = now + period - now % period
        self._wake_deadline = self._status_deadline + period // 2
        self._status.write_status(self._end_time + (self._pacing_time < NEVER))

    def _is_done(self) -> bool:
        """Finish a node that has no event left, and return whether the loop must end."""
        if self._sync.node.has_crashed:
            # Recovery frees the extents of all released copies.
            return self._commits.confirm_all_releases()
        if not self._has_finished and self.is_complete():
            if self._pacing_time == NEVER:
                self._commits.write_commit(True)
                self._has_finished = True
                self._status.phase = PHASE_FINISHED
            elif self._commits.confirm_all_releases():  # a paced node recovers from its store
                self._verify_ledger()
                self._has_finished = True
                self._status.phase = PHASE_FINISHED
                # Once the clock has started, the store cannot be recomputed.
                check_store_location(self._store_directory, self._sync.node.committer.store)
                self._status.phase = PHASE_RUNNING
            self._run_periodic_tasks(monotonic_ns())
        row = self._status.row
        # A paced neighbor closes without the coordinator, which then cannot halt this node.
        is_stopped = row[STATUS_STOP] and self._table.start_times.max() >= self._pacing_time
        return self._has_finished and bool(row[STATUS_WALL_ORIGIN] or is_stopped)
