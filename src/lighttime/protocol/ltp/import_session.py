"""The receiving side of an LTP session."""

from __future__ import annotations

from typing import Final

from librt import vecs
from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from lighttime.ledger.schema import TIMER_INACTIVITY, TIMER_REPORT
from lighttime.plan.constants import MINUTE, NEVER, SECOND
from lighttime.protocol.bp.block import Block
from lighttime.protocol.bp.block_offsets import count_bundles, find_intact_bundles
from lighttime.protocol.ltp.control import CancellationTable, ControlRequest
from lighttime.protocol.ltp.events import (
    BundlesReceived,
    ImportEnded,
    Reservation,
    SignalReceived,
)
from lighttime.protocol.ltp.export_session import choose_first_serial
from lighttime.protocol.ltp.hop import Hop
from lighttime.protocol.ltp.layout import measure_header, measure_report_body
from lighttime.protocol.ltp.messages import (
    CANCEL_BY_RECEIVER,
    CHECKPOINT_END_OF_BLOCK,
    GREEN_END_OF_BLOCK,
    REASON_RETRY_LIMIT,
    REPORT,
    Segment,
)
from lighttime.protocol.ltp.transmitter import MAX_BURST_TIME
from lighttime.protocol.range_vectors import (
    NO_RANGES,
    count_common,
    covers_prefix,
    create_range,
    intersect_range,
    subtract_ranges,
    unite_ranges,
)
from lighttime.protocol.timers import Timer, round_up

# Both timeouts exceed the longest burst, so that they cannot expire inside a batch.
GREEN_TIMEOUT: Final = 2 * MINUTE
INACTIVITY_TIMEOUT: Final = 20 * MINUTE
INACTIVITY_ROUND_TRIPS: Final = 3
MAX_CLAIM_SIZE: Final = 10
# Intact bundles wait this long for the repair of their block, which keeps their ranges undivided.
MAX_REPAIR_WAIT: Final = 30 * SECOND
MAX_REPORT_TIMER_PERIOD: Final = 2 * MINUTE


class ImportOwner:
    def __init__(self, hop: Hop) -> None:
        self.hop = hop
        self.cancellations = CancellationTable(hop, CANCEL_BY_RECEIVER)

    def remove_session(self, session: ImportSession) -> None:
        """Forget a session that is closing."""
        raise NotImplementedError

    def await_repetition(self, session: ImportSession) -> None:
        """Keep an incomplete session that cannot report, as far as storage permits."""
        raise NotImplementedError


@mypyc_attr(free_list_len=1)
class Report(ControlRequest):
    def __init__(self, owner: ImportSession, segment: Segment, serial: int) -> None:
        hop = owner.hop
        size = measure_header(hop.peer_engine, owner.session) + measure_report_body(segment)
        super().__init__(hop, owner.session, TIMER_REPORT, segment, size)
        self._owner = owner
        self.serial = serial

    def compute_deadline(self) -> int:
        """Round up to when the node sends its signals; the sender's timer covers a lost report.

        A node then needs no event of its own for the acknowledgement (journal/block-cost.md).
        """
        hop = self.hop
        deadline = super().compute_deadline()
        if not hop.policy.uses_probes:
            return deadline
        if deadline <= hop.context.now:
            return deadline + MAX_BURST_TIME  # the acknowledgement may wait for a burst
        return round_up(deadline, min(hop.parameters.signal_delay, MAX_REPORT_TIMER_PERIOD))

    def handle_retry_limit(self) -> None:
        self._owner.cancel_session(REASON_RETRY_LIMIT)


class DeferredCheckpoint(Timer):
    """A checkpoint behind a gap, which waits for the segments that it may have overtaken."""

    def __init__(self, owner: ImportSession, segment: Segment, end: int) -> None:
        super().__init__()
        self._owner = owner
        self._segment = segment
        self._end = end

    def fire(self) -> None:
        if not self._owner.is_closed:
            self._owner.process_tail(self._segment, self._end)


class ReceivedData(Timer):
    """The byte ranges of one block that have arrived."""

    def __init__(self, received: vec[i64]) -> None:
        super().__init__()
        self.received = received

    def receive_data(self, ranges: vec[i64]) -> int:
        """Add block data, and return how many of its bytes were already here."""
        previous = self.received
        self.received = unite_ranges(previous, ranges)
        return count_common(previous, ranges)


@mypyc_attr(acyclic=True, free_list_len=1)
class DeliveredSession:
    """What a closed session keeps to answer a late checkpoint, which repeats the block's fields."""

    def __init__(
        self, received: vec[i64], next_serial: int, has_ended: bool, answers_probes: bool
    ) -> None:
        self.received = received
        self.next_serial = next_serial  # of a report
        self.has_ended = has_ended
        self.answers_probes = answers_probes


@mypyc_attr(free_list_len=1)
class ImportSession(ReceivedData):
    """Collects one block. Its timer detects inactivity."""

    def __init__(self, owner: ImportOwner, reservation: Reservation, received: vec[i64]) -> None:
        super().__init__(received)
        self._owner = owner
        self.hop = owner.hop
        self.session = session = reservation.session
        self.reservation = reservation
        self._is_reserved = reservation.size > 0
        self.is_delivered = False
        self.is_closed = False
        self.reports: list[Report] = []  # unacknowledged
        self.tail_count = 0
        self._last_arrival = 0
        self._block: Block | None = None
        self._red_length = NEVER
        self._has_ended = False  # the sender has radiated the whole block
        # The sender would take a serial number of an earlier incarnation for a duplicate.
        self._first_serial = choose_first_serial(session + owner.hop.context.incarnation)
        self._lower_bounds = vec[i64]()  # of every report so far
        self._checkpoint_serials = vec[i64]()
        self._primary_upper = 0
        self._has_claimed_all = False
        # Partial custody: the ranges received at a checkpoint, until their intact bundles are
        # handed to the client, and the index ranges of the bundles that it has taken.
        self._reported = NO_RANGES
        self._taken = NO_RANGES

    def record_activity(self, arrival: int, tail: Segment | None, end: int) -> None:
        """Act on received segments that carry the block's charge, the last of them up to `end`."""
        self._last_arrival = arrival
        if tail is not None:
            self.tail_count += 1
            if covers_prefix(self.received, end) or not self._defer_checkpoint(tail, end):
                self.process_tail(tail, end)
        if not self.is_delivered and not self.is_closed and self.deadline == NEVER:
            self.hop.context.set_timer(self, self.hop.context.now + INACTIVITY_TIMEOUT)

    def process_tail(self, tail: Segment, end: int) -> None:
        hop = self.hop
        now = hop.context.now
        block = self._block = tail.block
        assert block is not None
        self._red_length = block.red_length
        tail_type: int = tail.type
        # Repairs are queued behind the green part.
        if tail_type >= CHECKPOINT_END_OF_BLOCK or tail.reply_serial:
            self._has_ended = True
        can_report = now < hop.round_trip.outbound.last_end
        if tail_type != GREEN_END_OF_BLOCK and can_report:
            self._answer_checkpoint(tail, end)
        if not self._has_red_part():
            self._schedule_partial_custody()
        elif not self.is_delivered and self._has_ended:
            self._deliver_block()
        elif not self.is_delivered:
            hop.context.set_timer(self, now + GREEN_TIMEOUT)
        # On parallel links, the end of a green part can overtake the red part.
        is_final = self._has_ended and not (
            tail_type == GREEN_END_OF_BLOCK and hop.round_trip.inbound.has_parallel_links
        )
        if self.is_delivered and not self.reports:
            self.close()
        elif is_final and not can_report:
            if self.is_delivered or not hop.round_trip.inbound.find_max_loss(tail.departure - 1):
                self.close()
            else:
                self._owner.await_repetition(self)

    def receive_report_ack(self, serial: int) -> None:
        for index, report in enumerate(self.reports):
            if report.serial == serial:
                self.reports.pop(index).close_answered()
                self.hop.prober.record_answer(report.departure)
                if self.is_delivered and not self.reports:
                    self.close()
                return

    def fire(self) -> None:
        context = self.hop.context
        self._deliver_intact()
        awaits_green = self._has_red_part()
        deadline = self._find_green_deadline() if awaits_green else self._find_idle_deadline()
        if deadline > context.now:
            context.set_timer(self, deadline)
        elif awaits_green:
            self._deliver_block()
            if not self.reports or context.now >= self.hop.round_trip.outbound.last_end:
                self.close()
        else:
            context.ledger.record_timeout(
                context.now, self.hop.peer, self.session, TIMER_INACTIVITY, False
            )
            self.cancel_session(REASON_RETRY_LIMIT)

    def update_timers(self) -> None:
        for report in self.reports:
            report.update_timer()
        if not self.is_delivered:
            self.hop.context.advance_timer(self, self.hop.context.now + INACTIVITY_TIMEOUT)

    def cancel_session(self, reason: int) -> None:
        """Abandon the session. A delivered block is not cancelled: its custody signal ends it."""
        self.close()
        if not self.is_delivered:
            self._owner.cancellations.send_cancellation(self.session, reason)

    def close(self) -> None:
        self.is_closed = True
        self.cancel()
        self._owner.remove_session(self)
        while self.reports:
            self.reports.pop().close()
        if not self.is_delivered:
            self._deliver_intact()
            self._end_reservation()

    def summarize_delivery(self) -> DeliveredSession:
        # A sender with fixed timers does not wait for the answer to a probe.
        answers_probes = len(self.reports) > 0 or self.hop.policy.uses_probes
        next_serial = self._first_serial + len(self._lower_bounds)
        return DeliveredSession(self.received, next_serial, self._has_ended, answers_probes)

    def resume_delivered(self, delivered: DeliveredSession) -> None:
        """Prepare a new session to answer a repeated checkpoint of the `delivered` one."""
        self.is_delivered = True
        self.tail_count = 1
        self._first_serial = delivered.next_serial
        self._has_ended = delivered.has_ended

    def _has_red_part(self) -> bool:
        return covers_prefix(self.received, self._red_length)

    def _defer_checkpoint(self, checkpoint: Segment, end: int) -> bool:
        """Return False if `checkpoint` cannot wait, as when the return contact is ending."""
        context = self.hop.context
        round_trip = self.hop.round_trip
        deadline: int = context.now + checkpoint.reorder_time
        _, window_end = round_trip.outbound.find_window(context.now)
        if deadline == context.now or window_end < deadline + round_trip.turnaround:
            return False
        context.set_timer(DeferredCheckpoint(self, checkpoint, end), deadline)
        return True

    def _schedule_partial_custody(self) -> None:
        hop = self.hop
        block = self._block
        if not hop.parameters.has_partial_custody or block is None or count_bundles(block) < 2:
            return
        self._reported = self.received
        deadline = hop.context.now + MAX_REPAIR_WAIT
        if hop.round_trip.find_reply_deadline(hop.context.now) > deadline:
            self._deliver_intact()
        else:
            hop.context.advance_timer(self, deadline)

    def _deliver_intact(self) -> None:
        if len(self._reported) and self._block is not None:
            intact = find_intact_bundles(self._block, self._reported)
            self._reported = NO_RANGES
            self._deliver_bundles(self._block, intact)

    def _deliver_bundles(self, block: Block, intact: vec[i64]) -> None:
        """Hand over those bundles in the index ranges `intact` that the client has not taken."""
        indexes = intact
        if len(self._taken):
            indexes = vec[i64]()
            for bound in range(0, len(intact), 2):
                untaken = subtract_ranges(intact[bound], intact[bound + 1], self._taken)
                indexes = vecs.extend(indexes, untaken)
        self._taken = intact
        if len(indexes):
            self.hop.context.emit_event(
                BundlesReceived(self.hop.peer, self.reservation, block, self.received, indexes)
            )

    def _deliver_block(self) -> None:
        block = self._block
        assert block is not None
        self.is_delivered = True
        self.cancel()
        signal = block.signal
        if signal is None:
            self._deliver_bundles(block, create_range(0, count_bundles(block)))
            self._end_reservation()
        else:
            self.hop.context.emit_event(SignalReceived(self.hop.peer, signal))

    def _end_reservation(self) -> None:
        if self._is_reserved:
            self.hop.context.emit_event(ImportEnded(self.hop.peer, self.reservation))

    def _answer_checkpoint(self, checkpoint: Segment, upper: int) -> None:
        """Send the report whose scope RFC 5326, 6.11 defines, in as many segments as needed."""
        checkpoint_serial: int = checkpoint.serial
        if checkpoint_serial in self._checkpoint_serials:
            for report in self.reports:
                if report.segment.reply_serial == checkpoint_serial:
                    report.segment = report.segment.copy()
                    report.segment.echo = checkpoint.departure
                    report.resend()
            # Late data may have completed the red part since that report.
            if self._has_claimed_all or not self._has_red_part():
                return
        self._checkpoint_serials = vecs.append(self._checkpoint_serials, checkpoint_serial)
        if self._has_red_part():
            self._has_claimed_all = True
            self._send_report(checkpoint, 0, create_range(0, self._red_length))
            return
        lower = 0
        report_index: int = checkpoint.reply_serial - self._first_serial
        if 0 <= report_index < len(self._lower_bounds):
            lower = self._lower_bounds[report_index]
        elif not checkpoint.reply_serial and self._primary_upper < upper:
            lower = self._primary_upper
            self._primary_upper = upper
        if lower >= upper:
            lower = 0
        claims = intersect_range(self.received, lower, upper)
        step = 2 * (self.hop.parameters.segment_size // MAX_CLAIM_SIZE)
        index = 0
        while index < len(claims):
            part = claims if len(claims) <= step else claims[index : index + step]
            self._send_report(checkpoint, lower, part)
            lower = part[-1]
            index += step

    def _send_report(self, checkpoint: Segment, lower: int, claims: vec[i64]) -> None:
        serial = self._first_serial + len(self._lower_bounds)
        segment = Segment(REPORT, serial, checkpoint.serial, None, lower, claims[-1], claims)
        segment.echo = checkpoint.departure
        self._lower_bounds = vecs.append(self._lower_bounds, lower)
        report = Report(self, segment, serial)
        self.reports.append(report)
        report.send()

    def _find_green_deadline(self) -> int:
        """Return when the green part, which may continue in the next contact, counts as lost."""
        inbound = self.hop.round_trip.inbound
        light_time = inbound.get_delay()
        start, _ = inbound.find_window(max(0, self._last_arrival - light_time) + GREEN_TIMEOUT)
        return (start + light_time if start < NEVER else self._last_arrival) + GREEN_TIMEOUT

    def _find_idle_deadline(self) -> int:
        round_trip = self.hop.round_trip
        deadline = self._last_arrival
        for _ in range(INACTIVITY_ROUND_TRIPS):
            deadline += INACTIVITY_TIMEOUT
            next_arrival = round_trip.find_reply_deadline(deadline)
            if next_arrival >= NEVER:
                next_arrival = round_trip.inbound.find_arrival(deadline)
            if next_arrival >= NEVER:  # segments of the last contact may still be in flight
                return max([deadline, *round_trip.inbound.last_reply_times])
            deadline = next_arrival
        return deadline
