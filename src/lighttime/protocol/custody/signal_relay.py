"""Routes the custody signals that a node issues or forwards."""

from __future__ import annotations

from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.ledger.schema import USE_CONTROL
from lighttime.plan.constants import ALL_LINK_TYPES, CONTROL, HOUR, MINUTE, NEVER
from lighttime.protocol.bp.block import Block, SignalBundle
from lighttime.protocol.bp.encoder import SIGNAL_HOP_LIMIT, SIGNAL_LIFETIME, BundleEncoder
from lighttime.protocol.context import Context
from lighttime.protocol.ltp.events import (
    Event,
    ExportCancelled,
    ExportCompleted,
    ExportEvent,
)
from lighttime.protocol.ltp.export_session import ExportSession
from lighttime.protocol.ltp.messages import REASON_RETRY_LIMIT, REASON_USER
from lighttime.protocol.ltp.round_trip import Direction
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.routing.interface import Router
from lighttime.protocol.timers import Timer

# A signal waits this long for a direct contact before it takes the earliest route instead.
MAX_DIRECT_WAIT: Final = 4 * HOUR
SELECTIVE_DIRECT_WAIT: Final = 10 * MINUTE  # with `custody.selective_resend`


@mypyc_attr(free_list_len=1)
class SignalRouted(Event):
    """`peer` is the next hop of `signal`."""

    def __init__(self, peer: int, signal: SignalBundle, is_reliable: bool) -> None:
        super().__init__(peer)
        self.signal = signal
        self.is_reliable = is_reliable


class SignalExport(Timer):
    """One reliable hop of a signal. Its timer detects that the hop's contact has ended."""

    def __init__(self, relay: SignalRelay, span: Span, signal: SignalBundle) -> None:
        super().__init__()
        self._relay = relay
        self._span = span
        self._signal = signal
        self._start_time = span.context.now
        self.session = 0

    def watch_contact(self) -> None:
        self._span.context.set_timer(self, self._span.find_radio_window()[1])

    def handle_event(self, event: ExportEvent) -> None:
        if isinstance(event, ExportCompleted):
            self.cancel()
        elif isinstance(event, ExportCancelled):
            self._handle_cancelled(event.reason)

    def _handle_cancelled(self, reason: int) -> None:
        self.cancel()
        span = self._span
        # Fixed timers can reach their retry limit before the plan has a contact for the report.
        is_premature = (
            reason == REASON_RETRY_LIMIT
            and span.context.now < span.round_trip.find_reply_deadline(self._start_time)
        )
        if (self._signal.accepted or self._signal.refused) and not is_premature:
            self._relay.relay_signal(self._signal)

    def fire(self) -> None:
        span = self._span
        export = span.exports.sessions.find_session(self.session)
        assert export is not None
        if export.needs_link() or span.prober.is_silent:
            next_hop = self._relay.find_next_hop(self._signal.destination)
            if next_hop >= 0 and next_hop != span.peer:
                export.cancel_session(REASON_USER)
                return
        self.watch_contact()


class SignalRelay:
    def __init__(self, context: Context, router: Router, encoder: BundleEncoder) -> None:
        self._context = context
        self.router = router
        self._encoder = encoder
        self.spans: dict[int, Span] = {}  # of the neighbors that the node has used
        is_selective = context.settings.custody.selective_resend
        self.max_direct_wait = SELECTIVE_DIRECT_WAIT if is_selective else MAX_DIRECT_WAIT

    def find_route(
        self, source: int, destination: int, direct: Direction, time: int
    ) -> tuple[int, int]:
        """Return (arrival, first hop) of a signal between neighbors that is ready at `time`."""
        direct_arrival = direct.find_arrival(time)
        if direct.find_window(time)[0] > time + self.max_direct_wait:
            arrival, next_hop = self.router.find_earliest_arrival(source, destination, time)
            if arrival + SELECTIVE_DIRECT_WAIT < direct_arrival or direct_arrival >= NEVER:
                return arrival, next_hop
        return direct_arrival, destination

    def find_next_hop(self, destination: int) -> int:
        context = self._context
        span = self.spans.get(destination)
        if span is None:
            return self.router.find_earliest_arrival(context.node, destination, context.now)[1]
        return self.find_route(context.node, destination, span.round_trip.outbound, context.now)[1]

    def send_signal(self, signal: SignalBundle, is_reliable: bool) -> None:
        """Send `signal` as a red block or, unless `is_reliable`, as one green segment."""
        context = self._context
        next_hop = self.find_next_hop(signal.destination)
        if next_hop >= 0 and context.now - signal.created <= SIGNAL_LIFETIME:
            context.emit_event(SignalRouted(next_hop, signal, is_reliable))

    def start_export(self, span: Span, signal: SignalBundle, is_reliable: bool) -> None:
        size = self._encoder.measure_signal(signal)
        session = self._context.allocate_session()
        owner: SignalExport | None = None
        red_length = 0
        if is_reliable or size > span.parameters.segment_size:
            red_length = size
            owner = SignalExport(self, span, signal)
            owner.session = session
            if span.parameters.has_selective_resend and (signal.accepted or signal.refused):
                owner.watch_contact()
        block = Block(size, red_length, 0, [], signal)
        ExportSession(span.exports, session, block, CONTROL, 0, 0, ALL_LINK_TYPES, owner).start(
            USE_CONTROL
        )

    def relay_signal(self, signal: SignalBundle) -> None:
        """Send `signal` on toward its destination, unless it has reached its hop limit."""
        if signal.hop_count < SIGNAL_HOP_LIMIT:
            self.send_signal(signal.copy_for_next_hop(), True)
