"""The main loop of a node process in a paced run, which also serves clients."""

from collections import deque
from collections.abc import Callable
from time import monotonic, monotonic_ns
from typing import Final

import numpy as np

from lighttime.emulator.change_followers import NodeChangeFollower
from lighttime.emulator.command_reader import CommandReader
from lighttime.emulator.context import (
    PHASE_FINISHED,
    PHASE_RUNNING,
    STATUS_LAG,
    STATUS_MAX_LAG,
    STATUS_PLAN_TIME,
    STATUS_PROGRESS_TIME,
    STATUS_STOP,
    STATUS_WALL_ORIGIN,
    NodeContext,
)
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.node_status import StatusWriter
from lighttime.emulator.pacing import Pacer
from lighttime.emulator.sync.frame_message import OutboundMessage
from lighttime.emulator.sync.frame_repeats import FrameRepeater
from lighttime.emulator.sync.synchronizer import MAX_STEP_BYTES, MAX_STEP_EVENTS, Synchronizer
from lighttime.emulator.sync.table import PROMISED_ROUND_COUNT, STARTED_ROUND_COUNT
from lighttime.plan.constants import MILLISECOND, NEVER, SECOND
from lighttime.plan.model import ContactTable

# No event runs while this many payload bytes wait for a commit. Sockets are always read.
MAX_HELD_BYTES: Final = 32_000_000
STATUS_PERIOD_SECONDS: Final = 0.1
IDLE_TIMEOUT_SECONDS: Final = 1.0
_ROUND_POLL_PERIOD: Final = 10 * MILLISECOND


def find_earliest_departure(contacts: ContactTable, links: list[int], arrival: int) -> int:
    """Return the time from which no segment on `links` arrives before `arrival`."""
    departure = 0
    for link in links:
        rows = slice(contacts.offsets[link], contacts.offsets[link + 1])
        limits = np.minimum(contacts.end[rows], arrival - contacts.delay[rows])
        departure = max(departure, int(limits[limits > contacts.start[rows]].max(initial=0)))
    return departure


class NodeLoop:
    """Runs the events that are safe and due, sends their frames once synced, and waits."""

    def __init__(self, context: NodeContext, sync: Synchronizer, status: StatusWriter) -> None:
        run_config = context.run_config
        assert run_config.speed is not None
        self.loop = sync.loop
        self.after_events: Callable[[], None] | None = None
        self.before_close: Callable[[], None] | None = None  # at the closing time
        self._context = context
        self._commands = CommandReader(context.runtime_directory, context.status)
        self._sync = sync
        self._status = status
        self._plan_end: int = run_config.plan.end
        self._pacer = Pacer(run_config.speed, context.node, len(run_config.plan.nodes))
        self._pacer.load_log(self._commands.log)
        self._changes = NodeChangeFollower(context, sync)
        self._changes.read_commands(self._commands.log.commands)
        self._repeater = FrameRepeater(sync)
        self._earliest_send_time = 0
        self._held_messages: deque[tuple[int, OutboundMessage]] = deque()  # with their tickets
        self._held_size = 0
        self._durable_ticket = 0
        self._durable_callbacks: deque[tuple[int, Callable[[], None]]] = deque()
        self._uncommitted_callbacks: list[Callable[[], None]] = []
        self._refresh_time = -1  # the admission time when the safe time last grew
        self._status_time = 0.0

    @property
    def node(self) -> EmulatedNode:
        return self._sync.node

    @property
    def wall_time(self) -> int:
        """The plan time that the clock had reached when the current client request began."""
        return self._pacer.wall_time

    def limit_transmissions(self) -> None:
        """After a recovery from the store, send nothing that a neighbor could no longer accept."""
        sync = self._sync
        node = self.node
        self._changes.load_changes()  # before the first grant, which it would revoke
        header = sync.clock.header
        round_count = NEVER  # of the rounds that may have a time of the previous process
        while not self._status.row[STATUS_STOP]:
            sync.read_input()
            if sync.clock.safe_time:
                round_count = min(round_count, header[STARTED_ROUND_COUNT])
            if header[PROMISED_ROUND_COUNT] >= round_count:
                break
            node.committer.store.get_durable_ticket()  # raises if the store's files have changed
            sync.report_times(node.now, NEVER if sync.clock.safe_time else -1)
            self._status.write_status(node.now)
            sync.wait_for_input(_ROUND_POLL_PERIOD if sync.clock.safe_time else SECOND)
        table, run_config = self._context.table, self._context.run_config
        # A neighbor that is recomputed runs to the end of the fast-forward without these frames.
        paced_time = run_config.fast_forward if self._context.has_left_fast_forward else 0
        self._earliest_send_time = max(paced_time, int(table.promised_times[node.index]))
        contacts = node.timeline.run_config.actual
        for peer, links in run_config.plan.group_links_by_neighbor(node.index)[0].items():
            arrival = int(table.start_times[peer]) + 1 - run_config.settings.processing_delay
            peer_time = (
                find_earliest_departure(contacts, links, arrival) if arrival > node.now else 0
            )
            if time := max(self._earliest_send_time, peer_time):
                node.set_earliest_send_time(peer, time)

    def run_until_stop(self) -> None:
        """Return after a scripted crash, or when the daemon asks the node to stop."""
        sync = self._sync
        descriptor = self.node.committer.store.get_notification_descriptor()
        self.loop.add_reader(descriptor, self._handle_durability)
        self._handle_durability()
        self._set_phase(PHASE_RUNNING)
        while not self._status.row[STATUS_STOP] and not self.node.has_crashed:
            self._read_times()
            has_run = self._run_events()
            self._publish_output()
            if has_run:
                sync.wait_for_input(0)
            else:
                self._wait_for_progress()
            if monotonic() >= self._status_time + STATUS_PERIOD_SECONDS:
                self._run_periodic_tasks()
        self._handle_durability()
        self.loop.remove_reader(descriptor)

    def close(self) -> None:
        """Answer the pending client requests and close the node."""
        if self._uncommitted_callbacks or self._durable_callbacks:
            self.node.committer.write_commit(self.node.now, True)
            self._release_callbacks(NEVER)
            for callback in self._uncommitted_callbacks:
                callback()
        is_finished = self._status.phase == PHASE_FINISHED
        time = self._plan_end if is_finished else self._find_client_time()
        if self.before_close is not None and self.node.has_started:
            self.node.advance_clock(max(time, self.node.now))
            self.before_close()
        self.node.close(time)
        self._update_status()

    def begin_client_event(self) -> int:
        """Advance the node's clock for a client request.

        Return the admission time, before which the request must cause no transmission, or -1 if
        the node is down or the plan has ended.
        """
        node = self.node
        if not node.has_started or self._status.phase == PHASE_FINISHED:
            return -1
        node.advance_clock(self._find_client_time())
        self._pacer.record_client_activity()
        return max(self._pacer.admission_time, node.now)

    def call_when_durable(self, callback: Callable[[], None]) -> None:
        """End a client request; call `callback` once all that it depends on is synced."""
        self.node.commit_if_requested()
        self._uncommitted_callbacks.append(callback)

    def _read_times(self) -> None:
        clock = self._sync.clock
        safe_time = clock.safe_time
        self._sync.read_input()
        self._update_wall_time()
        self._changes.load_due_changes(self._pacer)
        if clock.safe_time > safe_time:
            self._refresh_time = self._pacer.admission_time
        inbox = self._sync.inbox
        if inbox.control_messages:
            self._repeater.handle_records()
        if inbox.awaits_repeats and self._pacer.origin:
            self._repeater.request_frames(self._pacer.admission_time)
        self._repeater.exchange_inventories()
        self._repeater.expire_inventories()

    def _is_exchanging_frames(self) -> bool:
        return self._sync.inbox.awaits_repeats or self._repeater.is_blocking_events()

    def _get_input_time(self) -> int:
        """Return the plan time before which the node has all its frames, and may emit others."""
        safe_time = self._sync.clock.safe_time
        return min(safe_time, self.node.now) if self._is_exchanging_frames() else safe_time

    def _can_repeat_frames(self) -> bool:
        is_blocked = self._sync.is_blocked() or self._held_size > MAX_HELD_BYTES
        return not is_blocked and self._repeater.has_output()

    def _update_wall_time(self) -> None:
        self._pacer.origin = self._status.row[STATUS_WALL_ORIGIN]
        sample_time = monotonic_ns()  # if the log has no hold yet, its writer samples a later time
        if self._commands.refresh_log():
            self._pacer.load_log(self._commands.log)
            self._changes.read_commands(self._commands.log.commands)
        self._pacer.update_wall_time(sample_time)

    def _find_client_time(self) -> int:
        self._update_wall_time()
        limit = min(self._get_input_time(), self._sync.inbox.get_next_time()) - 1
        return max(self.node.now, min(self._pacer.wall_time, min(limit, self._plan_end)))

    def _handle_durability(self) -> None:
        self._durable_ticket = self.node.committer.store.get_durable_ticket()
        self._release_durable()

    def _release_durable(self) -> None:
        while self._held_messages and self._held_messages[0][0] <= self._durable_ticket:
            message = self._held_messages.popleft()[1]
            self._held_size -= message.payload_size
            self._sync.send_unnumbered_message(message)
        self._release_callbacks(self._durable_ticket)

    def _release_callbacks(self, ticket: int) -> None:
        while self._durable_callbacks and self._durable_callbacks[0][0] <= ticket:
            self._durable_callbacks.popleft()[1]()

    def _run_events(self) -> bool:
        node = self.node
        sync = self._sync
        if sync.is_blocked() or self._held_size > MAX_HELD_BYTES:
            return False
        limit = min(self._plan_end, self._pacer.wall_time)
        node.pace = self._pacer.pace
        event_count = size = 0
        while event_count < MAX_STEP_EVENTS and size < MAX_STEP_BYTES and not node.has_crashed:
            time = sync.inbox.get_next_time()
            if time > limit or (time >= self._get_input_time() and not node.is_restart_due()):
                break
            node.lag = self._pacer.measure_lag(time)
            node.committer.max_lag = max(node.committer.max_lag, node.lag)
            is_start = not node.has_started
            node.run_event(time)
            event_count += 1
            if node.outbox:
                size += sync.collect_frames()
            if is_start:  # `after_events` must precede the first expiry
                break
        if event_count and self.after_events is not None:
            self.after_events()
        return event_count > 0

    def _publish_output(self) -> None:
        node = self.node
        committer = node.committer
        messages = self._sync.take_messages()
        if self._can_repeat_frames():
            messages += self._repeater.take_messages()
        # Each start is committed at once, so that the next one is recorded as a restart.
        is_urgent = bool(messages or self._uncommitted_callbacks) or not committer.sync_ticket
        if (is_urgent and committer.needs_sync) or committer.is_write_due():
            committer.write_commit(node.now, False)
        for message in messages:
            self._held_messages.append((self._commit_dependencies(message), message))
            self._held_size += message.payload_size
        for callback in self._uncommitted_callbacks:
            self._durable_callbacks.append((committer.sync_ticket, callback))
        self._uncommitted_callbacks = []
        self._release_durable()
        self._report_times()

    def _commit_dependencies(self, message: OutboundMessage) -> int:
        """Return the store commit that `message` waits for, and start it if needed."""
        committer = self.node.committer
        if not committer.is_signal_blocked(self._durable_ticket) or not message.has_signal():
            return committer.sync_ticket
        if committer.needs_signal_sync:
            committer.write_commit(self.node.now, False)
        return committer.signal_ticket

    def _report_times(self) -> None:
        node = self.node
        sync = self._sync
        safe_time = sync.clock.safe_time
        admission_time = self._pacer.admission_time
        event_time = node.now if node.has_crashed else sync.inbox.get_next_time()
        bound = max(min(event_time, max(node.now, admission_time)), self._earliest_send_time)
        if self._is_exchanging_frames():
            bound = max(node.now, self._earliest_send_time)
        if self._held_messages:
            bound = min(bound, self._held_messages[0][1].emission_time)
        wake_time = max(safe_time, min(event_time, self._plan_end))
        is_before_pause = self._pacer.is_paused and safe_time <= self._pacer.wall_time
        if is_before_pause or safe_time < admission_time != self._refresh_time:
            wake_time = safe_time  # so that the clock of an idle node can follow the wall clock
        if safe_time > self._plan_end or wake_time > self._changes.load_limit:
            wake_time = NEVER
        bound = min(bound, self._changes.change_time)
        sync.inbox.promised_time = max(sync.inbox.promised_time, bound)
        sync.report_times(bound, wake_time)

    def _wait_for_progress(self) -> None:
        sync = self._sync
        pacer = self._pacer
        event_time = sync.inbox.get_next_time()
        safe_time = self._get_input_time()
        if min(event_time, safe_time) > self._plan_end and pacer.wall_time >= self._plan_end:
            self._set_phase(PHASE_FINISHED)
        can_run = event_time < safe_time and self._held_size <= MAX_HELD_BYTES
        timeout = pacer.get_timeout(event_time if can_run and not sync.is_blocked() else NEVER)
        if pacer.is_paused and self._status.row[STATUS_PLAN_TIME] < pacer.wall_time:
            timeout = min(timeout, STATUS_PERIOD_SECONDS)
        if self._is_exchanging_frames():
            timeout = min(timeout, STATUS_PERIOD_SECONDS)
        if self._uncommitted_callbacks or self._can_repeat_frames():
            timeout = 0.0
        sync.wait_for_input(int(min(IDLE_TIMEOUT_SECONDS, timeout) * SECOND))

    def _run_periodic_tasks(self) -> None:
        self._status_time = monotonic()
        self._record_blocked_lag()
        self._update_status()
        self.node.lag = 0
        self._commit_paced_time()
        if self.node.has_started and not self.node.has_crashed:
            self._repeater.run_periodic_tasks()

    def _record_blocked_lag(self) -> None:
        """Measure and store the lag of a node that runs no event because it waits for a peer."""
        node = self.node
        safe_time = self._get_input_time()
        if safe_time > self._plan_end or node.has_crashed:
            return
        lag = self._pacer.measure_blocked_lag(max(safe_time, node.now))
        node.lag = max(node.lag, lag)
        node.committer.max_lag = max(node.committer.max_lag, lag)
        if node.has_started and self._pacer.request_lag_commit(lag):
            node.committer.write_commit(node.now, False)

    def _commit_paced_time(self) -> None:
        """Store the plan time periodically, so that an idle node restarts near the wall clock."""
        if not self.node.has_started or self.node.has_crashed:
            return
        committer = self.node.committer
        time: int = self._status.row[STATUS_PLAN_TIME]
        if self._pacer.request_clock_commit(time, time - self.node.now):
            committer.paced_time = time
            committer.write_commit(self.node.now, False)

    def _set_phase(self, phase: int) -> None:
        if phase > self._status.phase:
            if phase == PHASE_FINISHED:
                # The stop may follow at once, and would close a restarted node at its stored time.
                self.node.committer.paced_time = self._plan_end
                self.node.committer.write_commit(self.node.now, True)
            self._status.phase = phase
            self._update_status()

    def _update_status(self) -> None:
        row = self._status.row
        row[STATUS_LAG] = self.node.lag
        row[STATUS_MAX_LAG] = max(row[STATUS_MAX_LAG], self.node.committer.max_lag)
        time = self.node.now if self._sync.inbox.awaits_repeats else self._pacer.wall_time
        self._status.write_status(min(self._plan_end, time))
        if self._pacer.is_paused and row[STATUS_PLAN_TIME] >= self._pacer.wall_time:
            row[STATUS_PROGRESS_TIME] = monotonic_ns()  # a pause is no stall
