"""Two LTP spans that exchange single segments, without agents or the emulator."""

from functools import partial
from types import SimpleNamespace

from lighttime.ledger.schema import USE_FIRST
from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.constants import ALL_LINK_TYPES, NEVER, NORMAL, SECOND
from lighttime.plan.cursor import ContactCursor
from lighttime.protocol.bp.block import Block, Entry
from lighttime.protocol.bp.payload_port import PayloadPort
from lighttime.protocol.context import Context
from lighttime.protocol.link_scheduler import LinkScheduler
from lighttime.protocol.ltp.events import (
    BundlesReceived,
    ExportCancelled,
    ExportCompleted,
    ImportEnded,
    ImportOpened,
)
from lighttime.protocol.ltp.export_session import ExportSession
from lighttime.protocol.ltp.layout import DataTransmission
from lighttime.protocol.ltp.messages import Batch
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.range_vectors import NO_RANGES, count_members, create_range
from lighttime.protocol.timers import CallbackTimer
from lighttime.scenario.resolve import resolve_plan
from tests.support.scenarios import make_bidirectional_contacts, make_scenario, to_nanoseconds

SEGMENT_SIZE = 1000


class NoPayloads(PayloadPort):
    def ignore_call(self, *_):
        pass

    open_import = close_import = open_export = close_export = ignore_call


class SegmentRadio(Radio):
    def __init__(self, engine, link):
        super().__init__(link, ContactCursor(engine.context.plan.contacts, link))
        self._engine = engine

    def start_burst(self, burst):
        for index in range(burst.first, burst.end - 1):
            timer = CallbackTimer(partial(self._send_unless_last, burst, index))
            self._engine.context.set_timer(timer, burst.get_start_time(index + 1))

    def finish_burst(self, burst):
        self.busy_until = burst.get_start_time(burst.end)
        self._send_segment(burst, burst.end - 1)

    def _send_unless_last(self, burst, index):
        if index < burst.end - 1:
            self._send_segment(burst, index)

    def _send_segment(self, burst, index):
        transmission = burst.transmission
        tail = transmission.tail if index == transmission.count - 1 else None
        ranges, charge, priority = NO_RANGES, 0, transmission.priority
        if isinstance(transmission, DataTransmission):
            ranges = transmission.find_data_ranges(create_range(index, index + 1))
            priority = transmission.data_format.priority
            charge = transmission.data_format.charge if tail else transmission.plain_charge
        batch = Batch(transmission.session, priority, charge, ranges, tail)
        self._engine.carry_batch(batch, burst.get_start_time(index + 1) + self.schedule.delay)


class Engine:
    """A span and its client. `get_extra_delay(batch)` returns seconds, or None for a loss."""

    def __init__(self, scenario, node):
        self.context = Context(
            0,
            resolve_plan(scenario.plan, scenario.settings),
            scenario.settings,
            node,
            0,
            LedgerWriter(),
            NoPayloads(),
        )
        radios = [SegmentRadio(self, node)]
        self.span = Span(self.context, 1 - node, radios, [1 - node])
        # The bundle layer of a node at which no bundle waits.
        idle = SimpleNamespace(
            context=self.context,
            span=self.span,
            queues={},
            get_queue_key=lambda *_: NEVER,
            has_expedited=lambda _: False,
            has_refused_expedited=lambda _: False,
            is_resending=lambda _: False,
        )
        idle.back_pressure = idle.expedited = idle
        self._link = LinkScheduler(self.span.transmitters[0], idle, idle, idle)
        self._reservations = set()
        self.peer = None
        self.get_extra_delay = lambda batch: 0
        self.sent = []
        self.free_size = NEVER
        self.deliveries = []  # (seconds, session, bundle index ranges)

    def send_block(self, count, size, *, priority=NORMAL, key=0):
        """Send `count` bundles of `size` bytes, and return the session's observer."""
        length = count * size
        block = Block(length, length, 1, [Entry(b"", 0, count, 1, size, ())])
        observer = SimpleNamespace(result=None)
        session = self.context.allocate_session()
        ExportSession(
            self.span.exports, session, block, priority, key, length, ALL_LINK_TYPES, observer
        ).start(USE_FIRST)
        return observer

    def drop_once(self, matches):
        """Lose the first segment for which `matches(batch)` is true."""
        self.get_extra_delay = lambda batch: (
            None if matches(batch) and sum(map(matches, self.sent)) == 1 else 0
        )

    def list_segments(self, segment_type):
        return [batch.tail for batch in self.sent if has_type(segment_type)(batch)]

    def measure_sent_data(self):
        return sum(count_members(batch.ranges) for batch in self.sent)

    def carry_batch(self, batch, arrival):
        self.sent.append(batch)
        extra_delay = self.get_extra_delay(batch)
        if extra_delay is not None:
            arrival += to_nanoseconds(extra_delay)
            receive = partial(self.peer.receive_batch, self.context.node, arrival, batch)
            self.peer.context.set_timer(CallbackTimer(receive), arrival + SECOND)

    @property
    def reserved_size(self):
        return sum(reservation.size for reservation in self._reservations)

    def receive_batch(self, link, arrival, batch):
        self.span.receive_batch(link, arrival, batch, batch.charge <= self.free_size)

    def finish_event(self):
        if self.span.queue.needs_service:
            self._link.serve()
            self.span.queue.needs_service = False
        while event := self.context.take_event():
            self._handle_event(event)

    def _handle_event(self, event):
        match event:
            case ExportCompleted():
                event.owner.result = "completed"
            case ExportCancelled():
                event.owner.result = f"cancelled with reason {event.reason}"
            case ImportOpened():
                self._reservations.add(event.reservation)
            case BundlesReceived():
                self.deliveries.append(
                    (self.context.now / SECOND, event.reservation.session, list(event.indexes))
                )
                size = count_members(event.indexes) * event.block.entries[0].encoded_size
                event.reservation.size -= size
            case ImportEnded():
                self._reservations.remove(event.reservation)


def has_type(segment_type):
    return lambda batch: batch.tail is not None and batch.tail.type == segment_type


def has_offset(offset):
    return lambda batch: list(batch.ranges[:1]) == [offset]


def connect_engines(*settings, delay=1):
    """Return a sender and a receiver that a 1 Mbit/s link joins for a day."""
    settings = [f"ltp.segment_size={SEGMENT_SIZE}", *settings]
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 86_400, 1e6, delay), settings=settings
    )
    sender, receiver = Engine(scenario, 0), Engine(scenario, 1)
    sender.peer, receiver.peer = receiver, sender
    return sender, receiver


def run_until(engine, seconds):
    """Process the events of `engine` and its peer up to `seconds`."""
    engines = (engine, engine.peer)
    while True:
        for member in engines:
            member.finish_event()
        context = min((member.context for member in engines), key=Context.get_next_deadline)
        for member in engines:
            member.context.now = min(context.get_next_deadline(), to_nanoseconds(seconds))
        if context.get_next_deadline() > context.now:
            return
        context.fire_next()
