"""The main loop of a node process."""

import os
from collections import deque
from collections.abc import Callable
from time import monotonic, monotonic_ns
from typing import Final

from lighttime.emulator.context import (
    PHASE_CONNECTING,
    PHASE_FINISHED,
    PHASE_RUNNING,
    STATUS_DELIVERED_BYTES,
    STATUS_DELIVERED_COUNT,
    STATUS_LAG,
    STATUS_MAX_LAG,
    STATUS_PHASE,
    STATUS_PLAN_TIME,
    STATUS_PROGRESS_TIME,
    STATUS_STOP,
    STATUS_STORED_BYTES,
    STATUS_WAITING_FOR,
    STATUS_WALL_ORIGIN,
    NodeContext,
)
from lighttime.emulator.group_clock import GroupClock
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.pacing import Pacer
from lighttime.emulator.synchronizer import Synchronizer
from lighttime.plan.constants import NEVER
from lighttime.transport.event_loop import EventLoop

# Outputs are sent after at most this many events or payload bytes, to keep the neighbors busy.
MAX_STEP_EVENTS: Final = 64
MAX_STEP_BYTES: Final = 2_000_000
# No event runs while this many bytes wait for a socket or a commit. Sockets are always read.
MAX_UNSENT_BYTES: Final = 32_000_000
STATUS_PERIOD_SECONDS: Final = 0.1
IDLE_TIMEOUT_SECONDS: Final = 1.0
# A node with a core to itself polls this long before it sleeps (journal/synchronization.md).
SPIN_SECONDS: Final = 0.005


class NodeLoop:
    """Runs the events that are safe, publishes the results, and waits for input."""

    def __init__(self, context: NodeContext) -> None:
        run_config = context.run_config
        self._status = context.status
        self._plan_end: int = run_config.plan.end
        self.loop = EventLoop()
        self.node = EmulatedNode(run_config, context.node, context.open_store())
        self._pacer = (
            None
            if run_config.speed is None
            else Pacer(run_config.speed, len(run_config.plan.nodes))
        )
        # A small commit is faster inline than through the store's thread.
        self._commits_inline: bool = (
            run_config.speed is None and run_config.payload_mode == "virtual"
        )
        has_spare_cores = 2 * len(run_config.plan.nodes) <= len(os.sched_getaffinity(0))
        self._spins: bool = run_config.speed is None and has_spare_cores
        group = None
        if len(context.group) > 1:
            directory = context.runtime_directory
            group = GroupClock(run_config, context.group, context.node, directory, self.loop)
        self._sync = Synchronizer(run_config, self.node, group, self._write_commit)
        self._sync.mesh = context.open_mesh(self.loop, self._sync)
        if run_config.speed is None and run_config.payload_mode == "real":
            self._sync.zero_copy_peers = self._sync.mesh.get_local_peers()
            # Frames in flight must survive a scripted crash, which frees the sender's extents.
            if not any(crash.node == context.node for crash in run_config.crashes):
                self.node.payloads.zero_copy_peers = self._sync.zero_copy_peers
        self._durable_ticket = 0
        self._durable_callbacks: deque[tuple[int, Callable[[], None]]] = deque()
        self._uncommitted_callbacks: list[Callable[[], None]] = []
        self._client_time_limit = 0
        self._status_time = 0.0
        self._phase = PHASE_CONNECTING
        self.after_events: Callable[[], None] | None = None
        self._watch_store()
        self._update_status()

    def run_until_stop(self) -> None:
        """Return after a scripted crash, or when the daemon asks the node to stop."""
        sync = self._sync
        while sync.ungreeted_count and not self._status[STATUS_STOP]:
            self._wait_for_input(IDLE_TIMEOUT_SECONDS)
        self._set_phase(PHASE_RUNNING)
        is_due = True
        while not self._status[STATUS_STOP] and not self.node.has_crashed:
            if is_due or self._has_new_input():
                is_due = self._publish()
                if is_due or sync.held_size or sync.mesh.unsent_size:
                    self.loop.poll(0)
                    is_due = is_due or self._has_new_input()
            if self._run_events():
                is_due = True
            elif not is_due:
                is_due = self._wait_for_progress()
        if self.node.has_crashed:
            self._publish()

    def replace_node(self, node: EmulatedNode) -> None:
        """Continue with the incarnation that follows a scripted crash."""
        self.node = self._sync.node = node
        self._watch_store()

    def release_store(self) -> None:
        """Send what waits for the crashed node's store, and close it."""
        store = self.node.committer.store
        self._handle_durability()
        self.loop.remove_reader(store.get_notification_descriptor())
        store.close()

    def close(self) -> None:
        """Answer the pending client requests and close the node."""
        if self._uncommitted_callbacks or self._durable_callbacks:
            self.node.committer.write_commit(self.node.now, True)
            self._release_callbacks(NEVER)
            for callback in self._uncommitted_callbacks:
                callback()
        is_finished = self._phase == PHASE_FINISHED
        self.node.close(self._plan_end if is_finished else self._find_client_time())
        self._update_status()

    def begin_client_event(self) -> int:
        """Advance the node's clock for a client request of a paced run.

        Return the admission time, before which the request must cause no transmission, or -1 if
        the node is down or the plan has ended.
        """
        node = self.node
        if self._pacer is None or not node.has_started or self._phase == PHASE_FINISHED:
            return -1
        node.advance_clock(self._find_client_time())
        self._pacer.record_client_activity()
        return max(self._pacer.admission_time, node.now)

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        """End a client request; call `callback` once all that it depends on is synced."""
        self.node.commit_if_requested()
        self._uncommitted_callbacks.append(callback)

    def _has_new_input(self) -> bool:
        return self._sync.needs_publishing() or len(self._uncommitted_callbacks) > 0

    def _find_client_time(self) -> int:
        if self._pacer is None:
            return self.node.now
        self._pacer.update()
        limit = min(self._client_time_limit, self.node.get_next_time()) - 1
        return max(self.node.now, min(self._pacer.wall_time, min(limit, self._plan_end)))

    def _watch_store(self) -> None:
        descriptor = self.node.committer.store.get_notification_descriptor()
        self.loop.add_reader(descriptor, self._handle_durability)
        self._handle_durability()

    def _handle_durability(self) -> None:
        self._release_durable(self.node.committer.store.get_durable_ticket())

    def _release_durable(self, ticket: int) -> None:
        self._durable_ticket = ticket
        self._sync.release_messages(ticket)
        self._release_callbacks(ticket)

    def _release_callbacks(self, ticket: int) -> None:
        while self._durable_callbacks and self._durable_callbacks[0][0] <= ticket:
            self._durable_callbacks.popleft()[1]()

    def _run_events(self) -> bool:
        node = self.node
        sync = self._sync
        pacer = self._pacer
        if sync.held_size + sync.mesh.unsent_size > MAX_UNSENT_BYTES:
            return False
        limit = self._plan_end if pacer is None else min(self._plan_end, pacer.wall_time)
        event_count = size = 0
        while event_count < MAX_STEP_EVENTS and size < MAX_STEP_BYTES and not node.has_crashed:
            time = node.get_next_time()
            if time > limit or (time >= sync.get_safe_time() and not node.is_restart_due()):
                break
            if pacer is not None:
                node.lag = pacer.measure_lag(time)
                node.committer.max_lag = max(node.committer.max_lag, node.lag)
            node.run_event(time)
            event_count += 1
            if node.outbox:
                size += sync.collect_frames()
        if event_count and self.after_events is not None:
            self._client_time_limit = 0
            self.after_events()
        return event_count > 0

    def _write_commit(self) -> None:
        committer = self.node.committer
        committer.write_commit(self.node.now, self._commits_inline)
        if self._commits_inline:
            self._release_durable(committer.signal_ticket)

    def _publish(self) -> bool:
        node = self.node
        committer = node.committer
        has_output = self._sync.has_new_frames or len(self._uncommitted_callbacks) > 0
        # Each start is committed at once, so that the next one is recorded as a restart.
        is_urgent = has_output or not committer.sync_ticket
        starts_early = not self._commits_inline and committer.is_signal_imminent()
        if (is_urgent and committer.needs_sync) or starts_early or committer.is_write_due():
            self._write_commit()
        if self._uncommitted_callbacks:
            for callback in self._uncommitted_callbacks:
                self._durable_callbacks.append((committer.sync_ticket, callback))
            self._uncommitted_callbacks = []
            self._release_durable(self._durable_ticket)
        event_time = node.now if node.has_crashed else node.get_next_time()
        if event_time > self._plan_end:
            event_time = NEVER
        event_bound = event_time
        if self._pacer is not None:
            self._pacer.origin = self._status[STATUS_WALL_ORIGIN]
            self._pacer.update()
            event_bound = min(event_time, max(node.now, self._pacer.admission_time))
        has_mail = self._sync.publish(event_time, event_bound)
        self._client_time_limit = 0 if has_mail else self._sync.get_safe_time()
        return has_mail

    def _wait_for_progress(self) -> bool:
        """Block until there is input. Return True if publishing is due regardless of it."""
        sync = self._sync
        pacer = self._pacer
        event_time = self.node.get_next_time()
        safe_time = sync.get_safe_time()
        if min(event_time, safe_time) > self._plan_end and (
            pacer is None or pacer.wall_time >= self._plan_end
        ):
            self._set_phase(PHASE_FINISHED)
        timeout = IDLE_TIMEOUT_SECONDS
        if pacer is not None:
            timeout = min(
                timeout, pacer.get_timeout(event_time if event_time < safe_time else NEVER)
            )
        return self._wait_for_input(timeout) or pacer is not None

    def _wait_for_input(self, timeout: float) -> bool:
        if self._spins:
            self.loop.spin(SPIN_SECONDS)
        self.loop.poll(timeout)
        now = monotonic()
        if now < self._status_time + STATUS_PERIOD_SECONDS:
            return False
        self._status_time = now
        self._record_blocked_lag()
        self._update_status()
        self.node.lag = 0
        self._commit_paced_time()
        if self._sync.group is not None:
            # The member that should have signalled this one may have been killed.
            self._sync.group.is_signalled = True
        return True

    def _record_blocked_lag(self) -> None:
        """Measure and store the lag of a node that runs no event because it waits for a peer."""
        node = self.node
        safe_time = self._sync.get_safe_time()
        if self._pacer is None or safe_time > self._plan_end:
            return
        lag = self._pacer.measure_blocked_lag(max(safe_time, node.now))
        node.lag = max(node.lag, lag)
        node.committer.max_lag = max(node.committer.max_lag, lag)
        if node.has_started and self._pacer.request_lag_commit(lag):
            node.committer.write_commit(node.now, False)

    def _commit_paced_time(self) -> None:
        """Store the plan time periodically, so that an idle node restarts near the wall clock."""
        if self._pacer is None or not self.node.has_started or self.node.has_crashed:
            return
        committer = self.node.committer
        time: int = self._status[STATUS_PLAN_TIME]
        period = self._pacer.get_clock_commit_period(time - self.node.now)
        if time >= committer.paced_time + period:
            committer.paced_time = time
            committer.write_commit(self.node.now, False)

    def _set_phase(self, phase: int) -> None:
        if phase > self._phase:
            if phase == PHASE_FINISHED:
                self.node.committer.write_commit(self.node.now, True)
            self._phase = phase
            self._update_status()

    def _update_status(self) -> None:
        status = self._status
        node = self.node
        time = min(node.get_next_time(), min(self._sync.get_safe_time(), self._plan_end))
        if self._pacer is not None:
            time = min(time, self._pacer.wall_time)
            status[STATUS_LAG] = node.lag
            status[STATUS_MAX_LAG] = max(status[STATUS_MAX_LAG], node.committer.max_lag)
        time = max(node.now, time)
        if time != status[STATUS_PLAN_TIME] or self._phase != status[STATUS_PHASE]:
            status[STATUS_PROGRESS_TIME] = monotonic_ns()
        status[STATUS_PLAN_TIME] = time
        status[STATUS_WAITING_FOR] = self._sync.find_blocking_peer()
        status[STATUS_DELIVERED_COUNT] = node.agent.delivery.delivered_count
        status[STATUS_DELIVERED_BYTES] = node.agent.delivery.delivered_size
        status[STATUS_STORED_BYTES] = node.agent.custodian.budget.used
        status[STATUS_PHASE] = self._phase
