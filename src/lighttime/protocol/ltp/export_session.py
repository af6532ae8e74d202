"""The sending side of LTP sessions."""

from __future__ import annotations

from typing import Final

from librt import vecs
from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from lighttime.ledger.schema import (
    TIMER_CHECKPOINT,
    USE_CHECKPOINT_RESEND,
    USE_CONTROL_RESEND,
    USE_REPAIR,
)
from lighttime.plan.constants import (
    BULK,
    CONTROL,
    EXPEDITED,
    MAX_SHORT_DELAY,
    MILLISECOND,
    MINUTE,
    NEVER,
    NORMAL,
)
from lighttime.protocol.bp.block import Block
from lighttime.protocol.bp.block_offsets import count_bundles
from lighttime.protocol.ltp.control import CancellationTable
from lighttime.protocol.ltp.copies import count_copies
from lighttime.protocol.ltp.events import (
    CopyQueued,
    ExportCancelled,
    ExportCompleted,
    ExportEvent,
    ExportRadiated,
    ExportResumable,
    RepairQueued,
)
from lighttime.protocol.ltp.hop import Hop
from lighttime.protocol.ltp.layout import MAX_HEADER_SIZE, DataFormat, DataTransmission
from lighttime.protocol.ltp.messages import (
    CANCEL_BY_SENDER,
    CHECKPOINT,
    CHECKPOINT_END_OF_BLOCK,
    CHECKPOINT_END_OF_RED,
    GREEN_END_OF_BLOCK,
    REASON_RETRY_LIMIT,
    Segment,
)
from lighttime.protocol.ltp.parameters import MAX_REPETITIONS
from lighttime.protocol.ltp.retry import Request
from lighttime.protocol.ltp.send_queue import DataSender
from lighttime.protocol.ltp.session_map import SessionMap
from lighttime.protocol.range_vectors import (
    NO_RANGES,
    count_members,
    covers_prefix,
    create_range,
    subtract_ranges,
    unite_ranges,
)
from lighttime.protocol.timers import multiply_time, round_up

INACTIVITY_TIMEOUT: Final = MINUTE
# The receiver keeps an incomplete block longer than this, and recognizes more closed sessions.
REPETITION_TIMEOUT: Final = 20 * MINUTE
MAX_REPEATING_SESSIONS: Final = 128
# After every other block, and before the key of an empty queue. Each repetition adds 1.
REPETITION_KEY: Final = 4 * NEVER - 2 - MAX_REPETITIONS
_REPAIR_ROUND_COUNT: Final = 3  # round trips that a repair leaves before the last timely pass ends
_RESUMED_SERIAL_STEP: Final = 1 << 20  # exceeds the checkpoints of a session in one incarnation
_MAX_REPAIR_PASS_COUNT: Final = 4  # that are examined


def choose_first_serial(session: int) -> int:
    """Return a pseudorandom initial serial number in 1..2**14 - 1."""
    return 1 + session * 7919 % 16381


@mypyc_attr(free_list_len=1)
class Checkpoint(Request):
    """The last segment of `transmission`."""

    def __init__(self, export: ExportSession, transmission: DataTransmission, serial: int) -> None:
        super().__init__(export.hop.prober, export.session, TIMER_CHECKPOINT)
        self._export = export
        self.transmission = transmission
        self.serial = serial

    def get_data_size(self) -> int:
        return self.transmission.tail_length

    def resend(self) -> None:
        previous = self.transmission
        ranges = create_range(previous.ranges[-1] - previous.tail_length, previous.ranges[-1])
        self.transmission = self._export.queue_data(
            ranges, USE_CHECKPOINT_RESEND, previous.tail.copy(), True
        )

    def handle_retry_limit(self) -> None:
        self._export.cancel_session(REASON_RETRY_LIMIT)


class EarlyRepair(DataSender):
    """Repeats the red part of an open session, until its timer fires.

    If `is_urgent`, the first of `transmissions` has the session's rank. Others take idle airtime.
    """

    def __init__(
        self, export: ExportSession, transmissions: list[DataTransmission], is_urgent: bool
    ) -> None:
        super().__init__(BULK, REPETITION_KEY, export.link_mask)
        if is_urgent:
            self.priority, self.key = transmissions[0].priority, export.key
        self._export = export
        self.pending = transmissions
        self.expiry = 0  # any idle link takes it, whatever its loss rate
        self._is_closed = False

    def handle_burst_start(self, arrival: int) -> None:
        pass

    def handle_burst_end(self, departure: int, arrival: int) -> None:
        if self._is_closed:
            return
        self._export.record_arrival(arrival)
        if self.pending[0].sent_count == self.pending[0].count:
            self.pending.pop(0)
            # The block with the fewest repetitions is next.
            self.priority, self.key = BULK, max(self.key, REPETITION_KEY) + 1
        if self.pending:
            self._export.hop.queue.add_sender(self, True)
        else:
            self._export.end_early_repair()

    def fire(self) -> None:
        self._export.end_early_repair()

    def close(self) -> None:
        self._is_closed = True
        self.cancel()
        if self.pending:
            self._export.hop.withdraw_sender(self)


class ExportTable:
    """The open export sessions toward one neighbor."""

    def __init__(self, hop: Hop) -> None:
        self.hop = hop
        self.sessions: SessionMap[ExportSession] = SessionMap()
        self.counts = [0, 0, 0, 0]  # by priority
        self.cancellations = CancellationTable(hop, CANCEL_BY_SENDER)
        self.buffered_session = 0  # the latest whose block uses the peer's input buffer
        self.repeating: dict[ExportSession, None] = {}  # oldest first

    def count_limited(self, priority: int) -> int:
        """Return the sessions at `priority` that count against `max_sessions`: no repetitions."""
        return self.counts[priority] - (len(self.repeating) if priority == BULK else 0)

    def handle_refusal(self, refused: ExportSession) -> None:
        """Give the key of `refused` to the earlier sessions, whose reservations may exclude it."""
        for export in self.sessions.list_sessions():
            if (
                export.session < refused.session
                and export.priority == refused.priority
                and export.key > refused.key
                and export not in self.repeating
            ):
                export.set_key(refused.key)

    def add_session(self, export: ExportSession) -> None:
        self.sessions.add_session(export.session, export)
        self.counts[export.priority] += 1

    def remove_session(self, export: ExportSession) -> None:
        self.sessions.remove_session(export.session)
        if self.repeating:
            self.repeating.pop(export, None)
        if self.counts[export.priority] >= self.hop.parameters.max_sessions:
            self.hop.queue.request_service()
        self.counts[export.priority] -= 1


@mypyc_attr(free_list_len=1)
class ExportSession(DataSender):
    """Transmits one block and repairs its red part. Its own timer detects inactivity.

    Its events carry `owner`. If that is None, it emits none.
    """

    def __init__(
        self,
        table: ExportTable,
        session: int,
        block: Block,
        priority: int,
        key: int,
        charge: int,
        link_mask: int,
        owner: object,
    ) -> None:
        super().__init__(priority, key, link_mask)
        parameters = table.hop.parameters
        self._table = table
        self.hop = table.hop
        self.session = session
        self.claimed = NO_RANGES  # the block ranges that the peer has reported
        self.has_long_delay = False  # on the link of the latest burst
        self.is_unconfirmable = False  # neither a report nor a custody signal can arrive
        self.has_deadline = False  # `expiry` stems from the deadline of a bundle
        # With `balanced`: the bytes that a segment costs if it is not repaired by `expiry`.
        self.unit_size = 0
        self._early_repair: EarlyRepair | None = None
        self._is_scheduled = False  # in the send queue, or being radiated
        self._is_closed = False
        self.block = block
        self._length: int = block.length
        self._red_length: int = block.red_length
        self._owner = owner
        has_pointer = (
            parameters.has_partial_custody
            and self._length > parameters.segment_size
            and count_bundles(block) > 1
        )
        self._format = DataFormat(
            table.hop.engine, session, self.priority, parameters.segment_size, charge, has_pointer
        )
        self._serial = choose_first_serial(session)
        self._checkpoints: list[Checkpoint] = []  # unanswered
        self._report_serials = vec[i64]()
        self._initial_count = 0  # pending transmissions that carry data for the first time
        self._planned_arrival = 0  # the latest of all radiated segments
        self._max_loss = 0.0  # planned, of all bursts on parallel links

    def start(self, use: int) -> None:
        """Queue the block's first transmission, whose airtime counts as `use`."""
        parameters = self.hop.parameters
        self._table.add_session(self)
        if self.priority != CONTROL:
            self.hop.context.payloads.open_export(self.session, self.block)
        red_length = self._red_length
        is_buffered = red_length == self._length and self._can_buffer(red_length)
        if is_buffered and self.priority != CONTROL and red_length > parameters.segment_size:
            # A block that preempts a buffered one must not replace it in the buffer.
            previous = self._table.sessions.find_session(self._table.buffered_session)
            is_buffered = previous is None or not previous._initial_count
            if is_buffered:
                self._table.buffered_session = self.session
        step = parameters.checkpoint_interval * parameters.segment_size or red_length
        offset = 0
        while offset < red_length:
            self._send_red(
                create_range(offset, min(offset + step, red_length)), use, 0, is_buffered
            )
            offset += step
        if red_length < self._length:
            tail = Segment(GREEN_END_OF_BLOCK, 0, 0, self.block)
            self.queue_data(create_range(red_length, self._length), use, tail, False)
        self._initial_count = len(self.pending)

    def resume(self, departure: int, arrival: int) -> None:
        """Await the report of a block that an earlier incarnation has radiated by `departure`."""
        context = self.hop.context
        self._table.add_session(self)
        context.payloads.open_export(self.session, self.block)
        self._serial += _RESUMED_SERIAL_STEP * context.incarnation
        self.has_long_delay = True
        self.record_arrival(arrival)
        deadline = self.hop.round_trip.find_reply_deadline(departure - 1)
        context.set_timer(self, max(deadline, context.now + INACTIVITY_TIMEOUT))

    def get_arrival(self) -> int:
        """Return when the segments that have left reach the peer."""
        return self._planned_arrival + self.hop.round_trip.outbound.excess_delay

    def record_arrival(self, arrival: int) -> None:
        self._planned_arrival = max(self._planned_arrival, arrival)

    def end_early_repair(self) -> None:
        repair, self._early_repair = self._early_repair, None
        if repair is not None:
            repair.close()

    def defer_copy(self, waiting_size: int) -> None:
        """Leave the urgent copy to idle airtime if `waiting_size` bytes fit only without it."""
        repair, hop = self._early_repair, self.hop
        if repair is None or not waiting_size:
            return
        links = [link for link in hop.transmitters if link.type_bit & self.link_mask]
        volume = sum([link.measure_volume(repair.deadline) for link in links])
        size = waiting_size + self._red_length
        size += (size // hop.parameters.segment_size + 1) * MAX_HEADER_SIZE
        if waiting_size <= volume < size:
            is_queued = all(link.sender is not repair for link in links)
            if is_queued:
                hop.queue.remove_sender(repair)
            repair.priority, repair.key = BULK, max(repair.key, REPETITION_KEY)
            if is_queued:
                hop.queue.add_sender(repair, False)
            hop.queue.request_service()

    def has_unsent_data(self) -> bool:
        """Return whether data waits for its first transmission or for a repair."""
        return any(transmission.use != USE_CHECKPOINT_RESEND for transmission in self.pending)

    def needs_link(self) -> bool:
        """Return whether data is unsent, reported missing, or unanswered after its deadline."""
        if self.pending or not self._checkpoints:
            return True
        return any(
            checkpoint.retry_count or not checkpoint.is_waiting for checkpoint in self._checkpoints
        )

    def get_probe_departure(self) -> int:
        """Return when a resent checkpoint that awaits its answer left, or 0 if there is none."""
        for checkpoint in self._checkpoints:
            if checkpoint.retry_count and checkpoint.is_waiting:
                return checkpoint.departure
        return 0

    def queue_data(
        self, ranges: vec[i64], use: int, tail: Segment, is_buffered: bool
    ) -> DataTransmission:
        if self.priority == CONTROL and use in (USE_REPAIR, USE_CHECKPOINT_RESEND):
            use = USE_CONTROL_RESEND
        transmission = DataTransmission(self._format, self.priority, use, tail, ranges, is_buffered)
        if (
            use in (USE_REPAIR, USE_CHECKPOINT_RESEND)
            and self._may_repeat()
            and self.priority < EXPEDITED
            and not self._initial_count
            and 2 * transmission.size < self._red_length
        ):
            self.set_key(min(self.key, self._find_repair_limit()))
        self.pending.append(transmission)
        if not self._is_scheduled:
            self._is_scheduled = True
            self.hop.queue.add_sender(self, False)
        return transmission

    def set_key(self, key: int) -> None:
        self.key = key
        if self._is_scheduled and all(link.sender is not self for link in self.hop.transmitters):
            self.hop.queue.remove_sender(self)
            self.hop.queue.add_sender(self, True)

    def handle_burst_start(self, arrival: int) -> None:
        reorder_time = max(0, self._planned_arrival - arrival) + self.hop.parameters.reorder_time
        self.pending[0].tail.reorder_time = round_up(reorder_time, MILLISECOND)

    def handle_burst_end(self, departure: int, arrival: int) -> None:
        if self._is_closed:
            return
        self.record_arrival(arrival)
        if self.link is not None:
            self._max_loss = max(self._max_loss, self.link.loss)
        self.has_long_delay = arrival - departure > MAX_SHORT_DELAY
        transmission = self.pending[0]
        is_finished = False
        if transmission.sent_count == transmission.count:
            self.pending.pop(0)
            if self._table.repeating and self in self._table.repeating:
                self.key += 1  # the block with the fewest repetitions is next
            for checkpoint in self._checkpoints:
                if checkpoint.transmission is transmission:
                    checkpoint.answer_delay = transmission.tail.reorder_time
                    checkpoint.link = self.link
                    checkpoint.start_timer(departure)
                    break
            is_finished = not self._red_length or not self.hop.round_trip.can_answer(departure - 1)
            if self._initial_count:
                self._initial_count -= 1
                if not self._initial_count and self.priority != CONTROL:
                    deadline = self.hop.policy.find_custody_deadline(departure)
                    if deadline < NEVER:
                        self._emit_event(ExportRadiated(self.hop.peer, self._owner, deadline))
                    if (self.has_deadline or self._may_repeat()) and not is_finished:
                        self._start_early_repair(departure, arrival)
                    if self.has_long_delay and self._is_resumable(departure, arrival, is_finished):
                        self._emit_event(ExportResumable(self.hop.peer, self._owner, departure))
        if self.pending:
            self.hop.queue.add_sender(self, True)
            return
        self._is_scheduled = False
        if (
            is_finished
            and self._needs_repetitions(departure, arrival)
            and self._queue_repetitions(departure)
        ):
            self._emit_event(ExportCompleted(self.hop.peer, self._owner, self.get_arrival()))
            self._owner, self.is_unconfirmable = None, False
        elif is_finished or covers_prefix(self.claimed, self._red_length):
            self.close()
            self._emit_event(ExportCompleted(self.hop.peer, self._owner, self.get_arrival()))
        elif not self._checkpoints:
            self._start_inactivity_timer()

    def receive_report(self, report: Segment) -> None:
        serial: int = report.serial
        if serial in self._report_serials:
            return
        claims = report.claims
        has_reneged = self._merge_claims(claims)
        if self._close_checkpoint(report.reply_serial) and self.priority != CONTROL:
            self._record_feedback(report, count_members(claims))
        if covers_prefix(self.claimed, self._red_length):
            if not self._initial_count:
                self.close()
                self._emit_event(ExportCompleted(self.hop.peer, self._owner, report.departure))
            return
        self._report_serials = vecs.append(self._report_serials, serial)
        lower, upper = (0, self._red_length) if has_reneged else (report.lower, report.upper)
        missing = subtract_ranges(lower, upper, self.claimed)
        if len(missing):
            self._send_red(missing, USE_REPAIR, serial, self._can_buffer(count_members(missing)))
            if self._may_repeat() and not self.hop.round_trip.outbound.has_parallel_links:
                self._repeat_last_repair(missing)
            self._emit_event(RepairQueued(self.hop.peer, self._owner))
        elif not self._checkpoints:
            self._start_inactivity_timer()

    def fire(self) -> None:
        """Ask for a full report, because part of a split report never arrived."""
        if self in self._table.repeating:
            self.close()
        elif not self._checkpoints:
            last_byte = create_range(self._red_length - 1, self._red_length)
            self._send_red(last_byte, USE_CHECKPOINT_RESEND, 0, True)

    def resend_checkpoints(self) -> None:
        """Resend the unanswered checkpoints, whether or not they are overdue yet."""
        if not self.pending:
            for checkpoint in self._checkpoints:
                checkpoint.cancel()
                checkpoint.is_waiting = False
                checkpoint.departure = NEVER
                checkpoint.resend()

    def update_timers(self) -> None:
        for checkpoint in self._checkpoints:
            checkpoint.update_timer()
        if self.deadline < NEVER and self not in self._table.repeating:
            self._start_inactivity_timer()

    def cancel_session(self, reason: int) -> None:
        if not self._is_closed:
            self._table.cancellations.send_cancellation(self.session, reason)
            self.handle_cancellation(reason)

    def handle_cancellation(self, reason: int) -> None:
        self.close()
        self._emit_event(ExportCancelled(self.hop.peer, self._owner, reason))

    def close(self) -> None:
        if self._is_closed:
            return
        self._is_closed = True
        self.cancel()
        while self._checkpoints:
            self._checkpoints.pop().close()
        if self._is_scheduled:
            self.hop.withdraw_sender(self)
        self.end_early_repair()
        self._table.remove_session(self)
        if self.priority != CONTROL:
            self.hop.context.payloads.close_export(self.session)

    def _emit_event(self, event: ExportEvent) -> None:
        if event.owner is not None:
            self.hop.context.emit_event(event)

    def _is_resumable(self, departure: int, arrival: int, is_finished: bool) -> bool:
        """Return False for a block that is repeated, which a resend after a restart replaces."""
        if 2 * arrival - departure <= self.hop.context.transfer_record_time:
            return False
        if self._early_repair is not None or self._red_length < self._length:
            return False
        is_repeated = is_finished and self._needs_repetitions(departure, arrival)
        loss = max(self._max_loss, self.hop.round_trip.outbound.find_max_loss(departure - 1))
        return not (is_repeated and self.hop.parameters.count_repetitions(self._length, loss))

    def _may_repeat(self) -> bool:
        return self.has_long_delay and self.unit_size > 0

    def _find_repair_limit(self) -> int:
        """Return the last useful departure of a repair, or NEVER if many passes are timely.

        The block's own key counts on other neighbors' passes, and leaves no time for more rounds.
        """
        outbound, time = self.hop.round_trip.outbound, self.hop.context.now
        limit = NEVER
        for _ in range(_MAX_REPAIR_PASS_COUNT + 1):
            start, end = outbound.find_window(time)
            latency = outbound.find_arrival(start) - start
            if start >= NEVER or start + latency > self.expiry:
                return limit
            repair_time = multiply_time(latency, 2 * _REPAIR_ROUND_COUNT)
            limit, time = max(1, min(end, self.expiry) - repair_time), end
        return NEVER

    def _repeat_last_repair(self, missing: vec[i64]) -> None:
        """Queue copies of the repair of `missing` if no other could follow it in time."""
        round_trip, size = self.hop.round_trip, count_members(missing)
        start = round_trip.outbound.find_window(self.hop.context.now)[0]
        next_arrival = round_trip.outbound.find_arrival(round_trip.find_reply_deadline(start))
        if round_trip.outbound.find_arrival(start) < self.expiry < next_arrival:
            loss, tail = round_trip.outbound.find_max_loss(start), self.pending[-1].tail
            # Copies of a gap that an outage has left would cost more than a block.
            count = self.hop.parameters.count_repetitions(size, loss)
            for _ in range(min(count, self._red_length // size - 1)):
                self.queue_data(missing, USE_REPAIR, tail.copy(), False)

    def _start_early_repair(self, departure: int, arrival: int) -> None:
        """Repeat the block in this pass if a repair after its report would be too late."""
        hop, outbound = self.hop, self.hop.round_trip.outbound
        repair_time = hop.round_trip.find_reply_deadline(departure - 1)
        if not arrival < self.expiry < outbound.find_arrival(repair_time):
            return
        pass_end = outbound.find_window(departure - 1)[1]
        end = min(pass_end, departure + self.expiry - arrival)
        is_pass_ending = self._is_pass_ending(departure, arrival)
        # With parallel links, `repair_time` is that of the slowest one.
        if end <= departure or (
            outbound.has_parallel_links and not (self.has_deadline or is_pass_ending)
        ):
            return
        transmissions = self._list_repetitions(departure)
        if transmissions:
            loss = outbound.find_max_loss(departure - 1)
            copy_count = count_copies(self.unit_size, hop.parameters.segment_size, loss)
            is_urgent = copy_count > 1 and is_pass_ending and not self.has_deadline
            self._early_repair = repair = EarlyRepair(self, transmissions, is_urgent)
            hop.queue.add_sender(repair, is_urgent)
            hop.context.set_timer(repair, end)
            if is_urgent:
                self._emit_event(CopyQueued(hop.peer, self._owner))

    def _is_pass_ending(self, departure: int, arrival: int) -> bool:
        """Return whether the pass ends within a round trip from `departure`."""
        return self.hop.round_trip.outbound.find_window(departure - 1)[1] < 2 * arrival - departure

    def _needs_repetitions(self, departure: int, arrival: int) -> bool:
        """Return whether a block that gets no report is repeated. A resend needs another pass."""
        return self.is_unconfirmable or (
            self._owner is not None
            and self._red_length > 0
            and self._may_repeat()
            and self._is_pass_ending(departure, arrival)
        )

    def _list_repetitions(self, departure: int) -> list[DataTransmission]:
        """Return copies of the red part, if a link that carried it has losses."""
        hop, end = self.hop, self._red_length
        loss = self._max_loss
        if self.link is None:
            loss = hop.round_trip.outbound.find_max_loss(departure - 1)
        segment_type = CHECKPOINT_END_OF_BLOCK if end == self._length else CHECKPOINT_END_OF_RED
        priority = min(self.priority, NORMAL)  # no repetition takes airtime as expedited
        transmissions: list[DataTransmission] = []
        for _ in range(hop.parameters.count_repetitions(end, loss)):
            tail = Segment(segment_type, self._serial, 0, self.block)
            transmissions.append(
                DataTransmission(
                    self._format, priority, USE_REPAIR, tail, create_range(0, end), False
                )
            )
            self._serial += 1
        return transmissions

    def _queue_repetitions(self, departure: int) -> bool:
        """Send the red part again in idle airtime, if no report can ask for a repair."""
        hop, table = self.hop, self._table
        self.pending += self._list_repetitions(departure)
        if not self.pending:
            return False
        while self._checkpoints:
            self._checkpoints.pop().close()
        table.counts[self.priority] -= 1
        table.counts[BULK] += 1
        self.priority = BULK
        self.key, self._is_scheduled = REPETITION_KEY, True
        self.expiry = 0  # any idle link takes a repetition, whatever its loss rate
        hop.queue.add_sender(self, False)
        hop.context.set_timer(self, hop.context.now + REPETITION_TIMEOUT)
        table.repeating[self] = None
        if len(table.repeating) > MAX_REPEATING_SESSIONS:
            hop.context.set_timer(next(iter(table.repeating)), hop.context.now)
        return True

    def _can_buffer(self, size: int) -> bool:
        hop = self.hop
        if size <= self._format.segment_size:
            return True
        outbound = hop.round_trip.outbound
        contact = outbound.find_contact(hop.context.now)
        return (
            contact is not None
            and contact.delay <= MAX_SHORT_DELAY
            and not outbound.has_parallel_links
            and hop.parameters.can_buffer(self._length, contact.rate)
        )

    def _close_checkpoint(self, serial: int) -> bool:
        for index, checkpoint in enumerate(self._checkpoints):
            if checkpoint.serial == serial:
                self._checkpoints.pop(index).close_answered()
                return True
        return False

    def _merge_claims(self, claims: vec[i64]) -> bool:
        """Add `claims`. Return True, and discard all earlier ones, if the receiver has reneged.

        A receiver that has the whole red part claims it in one report. If it takes several
        reports to cover it, the receiver lost data between them in a restart.
        """
        red_length = self._red_length
        if covers_prefix(claims, red_length):
            self.claimed = claims
        if covers_prefix(self.claimed, red_length):
            return False
        self.claimed = unite_ranges(self.claimed, claims)
        if not covers_prefix(self.claimed, red_length):
            return False
        self.claimed = claims
        return True

    def _send_red(self, ranges: vec[i64], use: int, report_serial: int, is_buffered: bool) -> None:
        end: int = ranges[-1]
        segment_type = CHECKPOINT
        if end == self._length:
            segment_type = CHECKPOINT_END_OF_BLOCK
        elif end == self._red_length:
            segment_type = CHECKPOINT_END_OF_RED
        tail = Segment(segment_type, self._serial, report_serial, self.block)
        transmission = self.queue_data(ranges, use, tail, is_buffered)
        self._checkpoints.append(Checkpoint(self, transmission, self._serial))
        self._serial += 1

    def _start_inactivity_timer(self) -> None:
        context = self.hop.context
        start = context.now + INACTIVITY_TIMEOUT
        deadline = self.hop.round_trip.find_reply_deadline(start)
        context.set_timer(self, deadline if deadline < NEVER else start)

    def _record_feedback(self, report: Segment, claimed_size: int) -> None:
        hop = self.hop
        model = hop.round_trip
        now = hop.context.now
        measured: int = now - report.echo
        expected = measured - model.outbound.excess_delay - model.inbound.excess_delay
        scope: int = report.upper - report.lower
        hop.context.ledger.record_feedback(
            now, hop.peer, self.session, measured, expected, scope, scope - claimed_size
        )
