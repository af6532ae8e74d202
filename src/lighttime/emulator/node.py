"""One emulated node: protocol core, channels, traffic and store. Both drivers run this class."""

from collections.abc import Callable
from functools import partial
from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.emulator.channel import Channel, ChannelOutput
from lighttime.emulator.committer import UNWRITTEN_PAYLOADS, Committer
from lighttime.emulator.frame import Frame
from lighttime.emulator.frame_history import FrameHistory
from lighttime.emulator.overtaking import OvertakingTracker
from lighttime.emulator.payloads import Payloads
from lighttime.emulator.traffic import Traffic
from lighttime.ledger.schema import ALL_KINDS, FAILED_STORE
from lighttime.ledger.writer import LedgerWriter
from lighttime.migrations.commits import migrate_commits
from lighttime.migrations.routing_tables import migrate_routing_tables
from lighttime.plan.constants import HOUR, NEVER
from lighttime.plan.model import IntArray
from lighttime.protocol.agent import Agent
from lighttime.protocol.context import Context
from lighttime.protocol.custody.backlog_table import BacklogTable
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.custody.recovery import DurableState
from lighttime.protocol.ltp.layout import Burst
from lighttime.protocol.ltp.messages import Batch, is_passive
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.routing.cost_tables import release_table_ring
from lighttime.protocol.timers import CallbackTimer, Scheduler, Timer
from lighttime.scenario.pace import Pace
from lighttime.scenario.run_config import PlanRevision, RunConfig
from lighttime.scenario.timeline import Timeline, count_past_items
from lighttime.store.interface import PayloadRange, Recovery, Store

SEQUENCE_BITS: Final = 40
# A repeated frame may precede the restart by this plan time. It is below LTP's `BUFFER_TIMEOUT`.
MAX_REPEAT_AGE: Final = 12 * HOUR
# A successor that has decoded more store commits writes a snapshot, which bounds the next recovery.
_MAX_REPLAYED_COMMIT_COUNT: Final = 32
# A frame that waits to be sent: (peer, frame, real payload bytes).
OutboundFrame = tuple[int, Frame, memoryview | list[PayloadRange] | None]


@mypyc_attr(free_list_len=1)
class InboundFrame(Timer):
    def __init__(self, peer: int, link: int, frame: Frame) -> None:
        super().__init__()
        self.peer = peer
        self.link = link
        self.frame = frame
        self.is_recorded = False  # an earlier incarnation has its RECEIVE record


class EmulatedNode(ChannelOutput):
    """One incarnation of a node, recovered from `store`.

    At equal times, the start comes first, then a scripted crash, then frames by link and order of
    transmission, then timers.

    With `is_successor`, the node continues after a scripted crash, which keeps tentative releases.
    """

    def __init__(
        self,
        run_config: RunConfig,
        index: int,
        store: Store,
        recovery: Recovery | None = None,
        is_successor: bool = False,
    ) -> None:
        if recovery is None:
            recovery = store.recover()
        state = DurableState(migrate_commits(recovery.records), applies_tentative=is_successor)
        has_long_log = is_successor and len(recovery.records) > _MAX_REPLAYED_COMMIT_COUNT
        recovery.records.clear()  # frees the memory; `state` has a copy
        self.index = index
        self.now = state.time
        self.outbox: list[OutboundFrame] = []
        self.has_crashed = False
        self.has_started = False
        self.is_closed = False
        self._is_successor = (
            is_successor  # it has the frames that were in flight at a scripted crash
        )
        self.has_run = not state.is_new  # events up to `now` may have been processed
        self.lag = 0  # paced runs: wall nanoseconds by which the current event is late
        self.burst_observer: Callable[[int, Burst], None] | None = None
        self.frame_history: FrameHistory | None = None  # only in a paced run
        self.timeline = Timeline(run_config)
        self._speed: float = run_config.speed or 0.0
        self.pace: Pace | None = None  # set once the clock runs
        self._processing_delay: int = run_config.settings.processing_delay
        self._inbox = Scheduler(0)  # of `InboundFrame`
        self._passive_inbox = Scheduler(0)  # a paced run measures their delay, so it has none
        self._journal = Journal(state.values)
        self._ledger = LedgerWriter()
        self.was_closed = "closed" in state.values

        self._crash_count = self._journal.get_counter("crashes")
        self._last_crash_time = -1
        self._crash_time = self._restart_time = NEVER
        self._stage_time = NEVER  # of the next stage that changes this node
        self._timeline_timers: list[Timer] = []
        self._start_time = max(self.now, self._journal.get_counter("down_until"))

        is_real = run_config.payload_mode == "real"
        self.payloads = Payloads(
            store, self._journal, is_real, run_config.plan.flows, self._record_regeneration
        )
        backlog = BacklogTable(state, run_config.plan, index, self._start_time)
        self._backlog: BacklogTable | None = backlog  # until the start
        self.last_creation_time = backlog.last_creation_time  # of the recovered bundles
        self.payloads.index.recover_locations(state.locations, backlog)
        if recovery.restored:
            self.record_failure(-1, FAILED_STORE)
        if recovery.restored or UNWRITTEN_PAYLOADS in state.values:
            self.payloads.regenerate_payloads(backlog.other_holds)
        self.committer = Committer(
            store, self._journal, self._ledger, self.payloads.index, self.now
        )
        self.committer.needs_snapshot = recovery.restored or has_long_log
        self.committer.max_lag = state.max_lag
        self._channels: dict[int, list[Channel]] = {}  # by peer, once used
        self._earliest_send_times: dict[int, int] = {}  # by peer
        # By link: the end of the segment that was being radiated at a scripted crash.
        pairs = state.values.get("busy_until", ())
        self._busy_times: dict[int, int] = dict(zip(pairs[::2], pairs[1::2], strict=True))
        self._delivered = state.delivered
        # Of the known plan update. Those of the first plan stay cached for the next replay.
        self._update_tables: dict[str, IntArray] = {}
        self.agent = self._create_agent()
        self.context: Context = self.agent.context
        self._traffic = Traffic(self.agent, self.payloads)
        self._schedule_timeline()

    @property
    def traffic(self) -> Traffic:
        return self._traffic

    def load_timeline(self, timeline: Timeline) -> None:
        """Continue as if the run had always had `timeline`. Call this between events.

        The node must have run no event after `divergence.find_load_limit`. A restart needs
        `timeline.run_config`, and nothing else.
        """
        self.timeline = timeline
        self.payloads.index.addressing.load_flows(timeline.run_config.plan.flows)
        if not self.has_started:  # its agent has the plan of its start time, which may be far ahead
            self.agent = self._create_agent()
            self.context = self.agent.context
            self._traffic = Traffic(self.agent, self.payloads)
        self._schedule_timeline()
        for channels in self._channels.values():
            tracker = OvertakingTracker()
            for channel in channels:
                channel.load_timeline(timeline, tracker)

    def create_successor(self, store: Store) -> "EmulatedNode":
        """Return the incarnation after a scripted crash, with the frames that are in flight."""
        successor = EmulatedNode(self.timeline.run_config, self.index, store, is_successor=True)
        successor.committer.inherit_state(self.committer)
        successor._inbox, successor._passive_inbox = self._inbox, self._passive_inbox
        successor.burst_observer = self.burst_observer
        successor.splits_batches = self.splits_batches
        successor.payloads.inherit_spools(self.payloads)
        successor._earliest_send_times = self._earliest_send_times
        if self.frame_history is not None:
            successor.start_frame_history(self.frame_history.start_time)
            assert successor.frame_history is not None
            successor.frame_history.queued_frames = self.frame_history.queued_frames
        return successor

    def start_frame_history(self, start_time: int) -> None:
        """Store what a restarted node needs to get the frames after `start_time` again."""
        if self.frame_history is None:  # a checkpoint has it
            self.frame_history = FrameHistory(self._journal, self.payloads, start_time)
            self.context.transfer_record_time = start_time

    def select_records(self, kind_mask: int) -> None:
        """Omit the ledger records that `kind_mask` lacks, and the store records that are not read.

        With a mask other than ALL_KINDS, only a scripted crash of `timeline` may cause a recovery.
        """
        self._ledger.kind_mask = kind_mask
        self._journal.is_recoverable = kind_mask == ALL_KINDS or self._crash_time < NEVER

    def restore_payloads(self) -> None:
        """Generate the payloads of a node that is restored without its payload file."""
        if self._backlog is not None:  # the node is down after a scripted crash
            holds = self._backlog.other_holds
        else:
            holds = self.agent.custodian.list_holds()
        self.payloads.restore_payloads(holds)
        self.committer.mark_unwritten_payloads()

    def record_failure(self, peer: int, cause: int) -> None:
        self._ledger.record_failure(self.now, peer, cause)

    def receive_frame(
        self, peer: int, frame: Frame, data: memoryview | None, sequence: int
    ) -> None:
        """`sequence` grows with the order in which `peer` has emitted its frames."""
        time: int = frame.time
        link: int = frame.link
        if self.frame_history is not None and not self.frame_history.add_queued_frame(frame, False):
            return
        if time < self.now:
            raise RuntimeError(
                f"node {self.index} at plan time {self.now} received a frame for plan time "
                f"{frame.time} from node {peer}"
            )
        if frame.pieces is not None:
            self.payloads.spool_frame(peer, frame.batch.session, frame.pieces, data)
        inbox = self._passive_inbox if is_passive(frame.batch) and not self._speed else self._inbox
        inbox.insert_timer(InboundFrame(peer, link, frame), time, link << SEQUENCE_BITS | sequence)

    def receive_repeated_frame(
        self, peer: int, frame: Frame, data: memoryview | None, sequence: int
    ) -> None:
        """Take a result of the sender's `FrameHistory.list_repeats`, after a restart.

        A frame whose effects the store lacks may be overdue, and is then processed at once. Of a
        processed one, only the data is used again, which rebuilds its import session.
        """
        self._queue_stored_frame(peer, frame, data, sequence, self.now)

    def receive_missing_frame(
        self, peer: int, frame: Frame, data: memoryview | None, sequence: int, promised_time: int
    ) -> None:
        """Take a result of `FrameHistory.list_missing_frames`, after a restart of `peer`.

        This node has promised to emit nothing before `promised_time`, so an overdue frame waits.
        """
        assert self.frame_history is not None
        for crash in self.timeline.list_crashes(self.index):
            if crash.time <= frame.time <= crash.time + crash.downtime:
                return
        if not self.frame_history.is_processed(frame):
            self._queue_stored_frame(peer, frame, data, sequence, max(self.now, promised_time))

    def _queue_stored_frame(
        self, peer: int, frame: Frame, data: memoryview | None, sequence: int, earliest_time: int
    ) -> None:
        assert self.frame_history is not None
        is_expired = frame.time < earliest_time - MAX_REPEAT_AGE
        if is_expired or not self.frame_history.add_queued_frame(frame, True):
            return
        inbound = InboundFrame(peer, frame.link, frame)
        if self.frame_history.is_processed(frame):
            inbound.is_recorded = True
            frame.batch.tail = None
        if frame.pieces is not None:
            self.payloads.spool_frame(peer, frame.batch.session, frame.pieces, data)
        order = frame.link << SEQUENCE_BITS | sequence
        self._inbox.insert_timer(inbound, max(frame.time, earliest_time), order)

    def is_export_open(self, peer: int, session: int) -> bool:
        neighbor = self.agent.neighbors.get(peer)
        if neighbor is None:
            return False
        return neighbor.span.exports.sessions.find_session(session) is not None

    def set_earliest_send_time(self, peer: int, time: int) -> None:
        """Start no transmission to `peer` before `time`."""
        self._earliest_send_times[peer] = time
        for channel in self._channels.get(peer, []):
            if time < channel.blocked_until:
                span = self.agent.neighbors[peer].span
                self.context.set_timer(CallbackTimer(span.request_service), time)
            channel.blocked_until = time

    def get_next_time(self) -> int:
        """Return the time of the next event. Earlier passive frames are processed with it."""
        if not self.has_started:
            return self._start_time
        time = min(self.context.get_next_deadline(), self._crash_time)
        return min(time, self._inbox.get_next_deadline())

    def is_restart_due(self) -> bool:
        """Return whether the next event is a restart at the current time, which needs no input."""
        return not self.has_started and self._start_time == self.now

    def run_event(self, time: int) -> None:
        """Process the event whose time `get_next_time` has just returned."""
        if not self.has_started:
            self._start()
            self.agent.finish_event()
        else:
            if self._passive_inbox.get_next_deadline() <= time:
                self._run_passive_frames(time)
                if self.get_next_time() > time:  # they have cancelled its timer
                    return
            self._set_clock(time)
            if time == self._crash_time:
                self._crash()
                return
            if self._inbox.get_next_deadline() == time:
                self._run_frame_event(self._inbox)
            else:
                self.context.fire_next()
                self.agent.finish_event()
        self.commit_if_requested()

    def advance_clock(self, time: int) -> None:
        """Move to `time`, up to which the node has no event left."""
        self._run_passive_frames(time + 1)
        self._set_clock(time)

    def commit_if_requested(self) -> None:
        if self._journal.needs_commit:
            self.committer.add_commit_point(self.agent)

    def close(self, time: int) -> None:
        """End the ledger at `time` and close the store. No later frame is sent."""
        if not self.was_closed or self.has_started:
            if not self.has_started:
                # A node that is down recovers early, only to list the copies that it holds.
                self._start_time = self.context.now = min(self._start_time, max(time, self.now))
                self._start()
            self.advance_clock(max(time, self.now))
            self._traffic.record_decisions(True)
            self.agent.stop_transmitters()
            self.payloads.finish_moving()
            self._journal.set_value("closed", (1,))
            self.committer.add_commit_point(self.agent)
            self.agent.record_held()
            self._ledger.record_end(self.now, self._get_peak_storage())
            self.committer.write_commit(self.now, True)
        self.committer.store.close()
        self.is_closed = True

    def emit_frame(self, peer: int, frame: Frame) -> None:
        if self.lag:
            frame.sender_lag = self.lag
        data = self.payloads.load_frame(peer, frame)
        history = self.frame_history
        if history is not None and not isinstance(data, list):
            history.record_emission(peer, frame, data)
            # A restart may continue a transfer only if it can repeat the transfer's frames.
            self.context.transfer_record_time = NEVER if history.is_full() else history.start_time
        self.outbox.append((peer, frame, data))

    def record_burst(self, link: int, burst: Burst) -> None:
        if self.burst_observer is not None:
            self.burst_observer(link, burst)

    def _record_regeneration(self, size: int, peer: int, cause: int) -> None:
        self._ledger.record_regeneration(self.now, size, peer, cause)

    def _create_channels(self, links: list[int]) -> list[Radio]:
        trackers: dict[int, OvertakingTracker] = {}
        radios: list[Radio] = []
        for link in links:
            channel = Channel(self.context, self.timeline, link, self, trackers)
            channel.busy_until = self._busy_times.get(link, 0)
            channel.blocked_until = self._earliest_send_times.get(channel.peer, 0)
            self._channels.setdefault(channel.peer, []).append(channel)
            radios.append(channel)
        return radios

    def _create_agent(self) -> Agent:
        """Return the protocol core, with the plan and the settings of the start time."""
        timeline, time, journal = self.timeline, self._start_time, self._journal
        revisions = timeline.list_revisions(self.index)
        for known in revisions:
            migrate_routing_tables(timeline.run_config.plan, known.routing_tables)
        revision = revisions[count_past_items(revisions, time) - 1]
        self._update_tables = revision.routing_tables if revision.time else {}
        plan, settings = (
            timeline.build_known_plan(revision, time),
            timeline.get_stage(time).settings,
        )
        incarnation = journal.get_counter("incarnation")
        context = Context(
            time, plan, settings, self.index, incarnation, self._ledger, self.payloads
        )
        if self.frame_history is not None:
            context.transfer_record_time = self.frame_history.start_time
        context.detects_silence = timeline.run_config.session_contacts is None
        tables = revision.routing_tables
        agent = Agent(
            context, journal, self._delivered, self._create_channels, tables, self._commit_now
        )
        agent.load_priority_changes(timeline.get_stage(time).priority_changes)
        return agent

    def _schedule_timeline(self) -> None:
        """Schedule the next crash, and all later stages and revisions.

        These precede the other timers of their time, whenever those were set.
        """
        timeline, now = self.timeline, self.context.now
        crashes = timeline.list_crashes(self.index)
        self._last_crash_time = crashes[self._crash_count - 1].time if self._crash_count else -1
        self._crash_time = self._restart_time = NEVER
        if self._crash_count < len(crashes):
            crash = crashes[self._crash_count]
            self._crash_time = crash.time
            self._restart_time = min(crash.time + crash.downtime, timeline.run_config.plan.end)
        timers: list[tuple[int, Timer]] = []
        time = self._stage_time = timeline.find_next_stage(self.index, now)
        while time < NEVER:
            timers.append((time, CallbackTimer(self.commit_if_requested)))
            time = timeline.find_next_stage(self.index, time)
        stage_times = {stage.time for stage in timeline.stages}
        for later in timeline.list_revisions(self.index):
            if later.time > now and later.time not in stage_times:
                timers.append((later.time, CallbackTimer(partial(self._apply_revision, later))))
        for timer in self._timeline_timers:
            timer.cancel()
        self._timeline_timers = [timer for _, timer in timers]
        for index, (time, timer) in enumerate(timers):
            self.context.insert_timer(timer, time, index - len(timers))

    def _replace_plan(self, revision: PlanRevision, time: int) -> None:
        """Adopt the plan of `revision`, and free the cost tables of the update that it replaces."""
        self.context.plan = self.timeline.build_known_plan(revision, time)
        release_table_ring(self._update_tables)
        self._update_tables = revision.routing_tables

    def _apply_revision(self, revision: PlanRevision) -> None:
        self._replace_plan(revision, self.now)
        self.agent.apply_plan_update(revision.routing_tables)
        self._traffic.apply_plan_update()

    def _enter_stage(self) -> None:
        """Adopt a stage's radios, plan, forecast and settings, before any event at its time."""
        timeline, context, time = self.timeline, self.context, self._stage_time
        old, new = timeline.get_stage(time - 1), timeline.get_stage(time)
        self._stage_time = timeline.find_next_stage(self.index, time)
        self._traffic.submit_due(time - 1)
        changed_links = timeline.list_changed_links(self.index, time)
        for peer, channels in self._channels.items():
            span = self.agent.neighbors[peer].span
            for channel, transmitter in zip(channels, span.transmitters, strict=True):
                if channel.link in changed_links:
                    transmitter.preempt()
                    channel.schedule.load_table(new.radio, channel.link)
                    channel.schedule.seek(self.now)
        revisions = timeline.list_stage_revisions(self.index, time)
        if not revisions:
            for neighbor in list(self.agent.neighbors.values()):
                neighbor.apply_plan_update()
            return
        context.settings = new.settings
        self._replace_plan(revisions[-1], time)
        if new.settings != old.settings:
            self.agent.load_settings(revisions[-1].routing_tables, old.settings)
        self.agent.apply_plan_update(revisions[-1].routing_tables)
        self._traffic.apply_plan_update()
        self.agent.load_priority_changes(new.priority_changes)
        if new.flows is not old.flows or new.settings != old.settings:
            self._traffic.reload_flows()

    def _list_busy_times(self) -> tuple[int, ...]:
        """Return each link that is radiating a segment, followed by the segment's end time."""
        times = self._busy_times.copy()
        for channels in self._channels.values():
            for channel in channels:
                times[channel.link] = channel.busy_until
        return tuple([value for pair in times.items() if pair[1] > self.now for value in pair])

    def _get_peak_storage(self) -> int:
        return max(self.agent.custodian.budget.peak, self._journal.get_counter("peak_storage"))

    def _commit_now(self) -> None:
        self.committer.needs_signal_sync = True
        self.committer.add_commit_point(self.agent)

    def _start(self) -> None:
        journal = self._journal
        self.has_started = self.has_run = True
        self.now = self._start_time
        was_down = "down_until" in journal.values
        for name in ("down_until", "closed", UNWRITTEN_PAYLOADS):
            if name in journal.values:
                journal.set_value(name, ())
        if journal.increment_counter("incarnation"):
            self._ledger.record_restart(self.now, self.context.incarnation, self._is_successor)
        journal.request_sync()
        if self._backlog is not None:
            restore_location = self.payloads.index.restore_location
            self.agent.recover_bundles(self._backlog, restore_location, not was_down)
            self._backlog = None
        if was_down:
            self._traffic.refuse_downtime(self.now)
            for inbox in (self._inbox, self._passive_inbox):
                while inbox.get_next_deadline() <= self.now:
                    self._process_frame(inbox, False)

    def _crash(self) -> None:
        self._traffic.record_decisions(False)
        self.commit_if_requested()
        self.agent.stop_transmitters()
        self._ledger.record_crash(self.now)
        self._journal.discard_uncommitted(
            {
                "crashes": (self._crash_count + 1,),
                "down_until": (self._restart_time,),
                "busy_until": self._list_busy_times(),
                "peak_storage": (self._get_peak_storage(),),
            }
        )
        self.committer.write_commit(self.now, True)
        self.has_crashed = True

    def _set_clock(self, time: int) -> None:
        self.now = self.context.now = time
        if time >= self._stage_time:
            self._enter_stage()
        if time >= self._traffic.next_time:
            self._traffic.submit_due(time)

    def _run_passive_frames(self, end: int) -> None:
        """Process those before `end` at their own times, and move those at `end` to `_inbox`."""
        inbox = self._passive_inbox
        while (time := inbox.get_next_deadline()) < end:
            self._set_clock(time)
            self._run_frame_event(inbox)
            self.commit_if_requested()
        while inbox.get_next_deadline() == end:
            inbound = inbox.pop_timer()
            self._inbox.insert_timer(inbound, end, inbound.order)

    def _run_frame_event(self, inbox: Scheduler) -> None:
        """Other processes do not wait for a passive frame's effects, so it must have none."""
        deadline, frame_count = self.context.get_next_deadline(), len(self.outbox)
        is_passive_event = is_passive(self._process_frame(inbox, True)) and deadline > self.now
        self.agent.finish_event(is_passive_event)
        if is_passive_event:
            assert len(self.outbox) == frame_count and self.context.get_next_deadline() >= deadline

    def _process_frame(self, inbox: Scheduler, is_up: bool) -> Batch:
        inbound = inbox.pop_timer()
        assert isinstance(inbound, InboundFrame)
        peer, link, frame = inbound.peer, inbound.link, inbound.frame
        end: int = frame.end
        arrival: int = frame.arrival
        if is_up and arrival + self._processing_delay > self._last_crash_time:
            redundant_size = self.agent.receive_batch(peer, link, arrival, frame.batch)
            wall_delay = 0
            late_arrival: int = arrival + self.now - frame.time  # a repeated frame may be overdue
            if (pace := self.pace) is not None:
                wall_delay = pace.compute_running_time(late_arrival)
                wall_delay -= pace.compute_running_time(end)
                wall_delay += self.lag - frame.sender_lag
            elif self._speed:
                wall_delay = int((late_arrival - end) / self._speed)
            if not inbound.is_recorded:
                self._ledger.record_reception(
                    self.now,
                    link,
                    frame.burst_start,
                    frame.first_start,
                    end,
                    arrival,
                    frame.size,
                    redundant_size,
                    wall_delay,
                )
        if self.frame_history is not None:
            self.frame_history.record_reception(frame)
        if frame.pieces is not None:
            self.payloads.finish_frame(peer, frame.batch.session)
        return frame.batch
