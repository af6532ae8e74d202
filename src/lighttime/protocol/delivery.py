"""Reassembly and exactly-once delivery at the destination."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from operator import attrgetter
from typing import Final

from lighttime.ledger.schema import (
    CLIENT_STREAM,
    RELEASED_DELIVERED,
    STATE_AT_DESTINATION,
    STATE_HANDED_OVER,
)
from lighttime.plan.constants import EXPEDITED
from lighttime.plan.flow_table import PartIndex, get_flow_table
from lighttime.protocol.bp.header import Header, get_stream_kind, measure_payloads
from lighttime.protocol.bp.payload_port import PayloadReadError
from lighttime.protocol.bp.report_subject import ReportSubject
from lighttime.protocol.context import Context
from lighttime.protocol.custody.classes import LOCAL_CLASS
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import BundleRange, Holding, RangeOwner
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.mailbox import (
    Mailbox,
    find_repeated_submission,
    get_active_services,
    register_external_bundle,
    unregister_external_bundle,
)
from lighttime.protocol.queues import ReadyQueue
from lighttime.protocol.ranges import add_range, find_present, measure_ranges
from lighttime.protocol.timers import CallbackTimer

_AT_DESTINATION: Final = RangeOwner(STATE_AT_DESTINATION, -1)
_HANDED_OVER: Final = RangeOwner(STATE_HANDED_OVER, -1)
_NO_RANGES: Final[list[int]] = []


def _measure_gaps(fragments: list[BundleRange]) -> int:
    """Return the green bytes that each submission of `fragments` lacks."""
    size = 0
    for bundle_range in fragments:
        if bundle_range.gaps:
            size += measure_ranges(list(bundle_range.gaps))
    return size


class Assembly:
    """The fragments of one submission that are stored at its destination."""

    def __init__(self, header: Header, sequence: int) -> None:
        self.header = header
        self.sequence = sequence
        self.holdings: list[Holding] = []
        self.size = 0
        self.charge = 0

    def list_ranges(self) -> list[BundleRange]:
        """Return the ranges of its fragments, in arrival order. Only a series has longer ones."""
        ranges: list[BundleRange] = []
        for holding in self.holdings:
            if holding.is_series:
                ranges += [stored for stored in holding.ranges if stored.owner is _AT_DESTINATION]
            else:
                ranges += holding.select_ranges(self.sequence, self.sequence + 1)
        return ranges


class _TimedQueue(ReadyQueue):
    """Starts a timer for each range, also for those that replace a placeholder.

    The timer calls `on_timeout` in the last instant of the range's lifetime.
    """

    def __init__(self, context: Context, on_timeout: Callable[[BundleRange], None]) -> None:
        super().__init__()
        self._context = context
        self._on_timeout = on_timeout

    def track_range(self, bundle_range: BundleRange) -> None:
        super().track_range(bundle_range)
        expiry = bundle_range.get_expiry()
        if self._context.now <= expiry <= self._context.plan_end:
            self._context.set_timer(CallbackTimer(partial(self._on_timeout, bundle_range)), expiry)


class Delivery:
    """Hands flows to the built-in application at once, and client bundles over on request."""

    def __init__(
        self,
        context: Context,
        custodian: Custodian,
        journal: Journal,
        delivered: dict[int, list[int]],
    ) -> None:
        self._context = context
        self._custodian = custodian
        self._journal = journal
        self._delivered = delivered
        # Fragmented and handed-over submissions, by (stream, sequence).
        self._assemblies: dict[tuple[int, int], Assembly] = {}
        self._parts: PartIndex = get_flow_table(context.plan).parts
        self._ready: dict[int, _TimedQueue] = {}  # by service number
        self.unreadable_ranges: list[BundleRange] = []  # taken from those queues for now
        self.client_arrival_count = 0  # increases whenever a client has something new to read
        totals = journal.values.get("delivered", (0, 0))
        self.delivered_count = totals[0]
        self.delivered_size = totals[1]
        context.payloads.on_repair = self._record_repair

    def get_mailbox(self, kind: str, service: int) -> Mailbox:
        return Mailbox(self._journal, kind, service)

    def list_handed_over(self, stream: int, sequence: int) -> list[BundleRange]:
        """Return the fragments of a submission in a mailbox, by offset; none if it was corrupt."""
        assembly = self._assemblies.get((stream, sequence))
        if assembly is None:
            return []
        if len(assembly.holdings) > 1:
            assembly.holdings.sort(key=attrgetter("offset"))
        return assembly.list_ranges()

    def find_delivered(self, stream: int, first: int, end: int) -> list[int]:
        """The caller must not change the result."""
        ranges = self._delivered.get(stream)
        if not ranges or first >= ranges[-1]:
            return _NO_RANGES
        return find_present(ranges, first, end)

    def find_delivered_bundles(self, holding: Holding, first: int, end: int) -> list[int]:
        """Return the ranges among bundles `first:end` whose submissions have been delivered."""
        if not holding.is_series:
            return self.find_delivered(holding.stream, first, end)
        sequence = holding.get_sequence(first)
        return [first, end] if self.find_delivered(holding.stream, sequence, sequence + 1) else []

    def can_reassemble(self, holding: Holding, number: int, granted_size: int) -> bool:
        """Return whether all missing fragments of the submission fit beside `granted_size` bytes.

        The submission that last received a fragment can then complete and free its storage.
        """
        charge = self._custodian.compute_required_charge(holding, self._context.node)
        assembly = self._assemblies.get((holding.stream, holding.get_sequence(number)))
        if assembly is not None:
            charge -= assembly.charge
        budget = self._custodian.budget
        is_expedited = holding.priority == EXPEDITED
        return charge + granted_size <= budget.measure_space(
            LOCAL_CLASS, is_expedited, charge, budget.get_stored_size()
        )

    def receive_range(self, bundle_range: BundleRange) -> None:
        """Process a stored range that is addressed to this node."""
        holding = bundle_range.holding
        header = holding.header
        bundle_range.move_to(_AT_DESTINATION)
        if header.subject is not None:
            self._deliver_report(bundle_range, header.subject)
            return
        is_client = get_stream_kind(holding.stream) == CLIENT_STREAM
        if is_client and self.find_delivered(
            holding.stream, bundle_range.first, bundle_range.first + 1
        ):
            bundle_range.move_to(_HANDED_OVER)
            self._add_fragment(holding, bundle_range.first)
            return
        if is_client and header.origin > self._context.now:
            # The source restarted at a commit that precedes the creation time.
            self._context.set_timer(
                CallbackTimer(partial(self.receive_range, bundle_range)), header.origin
            )
            return
        end = bundle_range.first + bundle_range.count
        first = max(bundle_range.first, holding.find_first_alive(self._context.now))
        if first >= end:
            return
        if holding.length == header.total_length and holding.stream not in self._parts:
            if is_client:
                self.queue_submission(bundle_range)
            else:
                self._deliver_ranges(
                    [
                        bundle_range.split(first - bundle_range.first)
                        if first > bundle_range.first
                        else bundle_range
                    ]
                )
            return
        count = bundle_range.count if holding.is_series else 1
        for number in range(first, end, count):
            sequence = holding.get_sequence(number)
            if self._add_fragment(holding, sequence, count).size < header.total_length:
                continue
            if is_client:
                self.queue_submission(bundle_range)
            else:
                self._deliver_assembly(holding.stream, sequence)

    def queue_submission(self, bundle_range: BundleRange) -> None:
        """Offer receivers the client submission that the range completes, or a placeholder's."""
        self.client_arrival_count += 1
        bundle_range.rank = bundle_range.rank or self.client_arrival_count
        bundle_range.move_to(self.get_queue(bundle_range.holding.header.destination_service))

    def list_incomplete_ranges(self) -> list[BundleRange]:
        return [
            bundle_range
            for assembly in self._list_incomplete()
            for bundle_range in assembly.list_ranges()
        ]

    def withdraw_fragment(self, bundle_range: BundleRange) -> bool:
        """Remove `bundle_range` from an incomplete assembly, and return whether it was in one."""
        holding = bundle_range.holding
        identity = (holding.stream, bundle_range.get_sequence())
        assembly = self._assemblies.get(identity)
        if (
            assembly is None
            or not self._is_incomplete(assembly)
            or bundle_range.holding not in assembly.holdings
        ):
            return False
        count = bundle_range.count if holding.is_series else 1
        if not holding.is_series:
            assembly.holdings.remove(holding)
        assembly.size -= count * holding.length
        assembly.charge -= count * holding.charge
        if not assembly.charge:
            del self._assemblies[identity]
        return True

    def discard_expired(self, bundle_range: BundleRange) -> None:
        """Forget the assemblies of an expired or corrupt range."""
        if bundle_range.owner is _HANDED_OVER:
            header = bundle_range.holding.header
            unregister_external_bundle(self._journal, header, bundle_range.first)
        if self._assemblies:
            first = bundle_range.get_sequence()
            for sequence in range(first, first + bundle_range.count_submissions()):
                self._assemblies.pop((bundle_range.holding.stream, sequence), None)

    def move_to_mailbox(self, service: int) -> bool:
        """Move the oldest complete, unexpired submission to the bundle mailbox, or return False."""
        ready = self._ready.get(service)
        while ready is not None and ready.size:
            head = ready.get_first_range()
            if head.get_expiry() < self._context.now:
                head.move_to(_AT_DESTINATION)
            elif not self._is_readable(head):  # in a mailbox, it would block all later ones
                head.move_to(_AT_DESTINATION)
                self.unreadable_ranges.append(head)
            elif self._hand_over_submission(head, service):
                return True
        return False

    def queue_unreadable_ranges(self) -> None:
        """Offer receivers again the submissions that `move_to_mailbox` could not read."""
        while self.unreadable_ranges:
            head = self.unreadable_ranges.pop()
            if head.owner is _AT_DESTINATION:
                self.queue_submission(head)

    def acknowledge_bundles(self, service: int, number: int) -> None:
        """Release the handed-over submissions up to and including mailbox entry `number`."""
        for entry in self.get_mailbox("bundles", service).acknowledge(number):
            self._release_submission(entry[0], entry[1])

    def write_snapshot(self) -> None:
        for stream, ranges in self._delivered.items():
            for index in range(0, len(ranges), 2):
                first = ranges[index]
                self._journal.record_delivery(stream, first, ranges[index + 1] - first)

    def _list_incomplete(self) -> list[Assembly]:
        return [assembly for assembly in self._assemblies.values() if self._is_incomplete(assembly)]

    def _is_incomplete(self, assembly: Assembly) -> bool:
        return assembly.size < assembly.header.total_length or assembly.header.stream in self._parts

    def _deliver_assembly(self, stream: int, sequence: int) -> None:
        """Deliver a complete assembly. The parts of a submission in a backlog wait for the last."""
        identities = [(stream, sequence)]
        if stream in self._parts:
            identities = self._parts[stream].get(sequence, identities)
        for identity in identities:
            assembly = self._assemblies.get(identity)
            if assembly is None or assembly.size < assembly.header.total_length:
                return
        for identity in identities:
            self._deliver_ranges(self._assemblies.pop(identity).list_ranges())

    def _add_fragment(self, holding: Holding, sequence: int, count: int = 1) -> Assembly:
        identity = (holding.stream, sequence)
        assembly = self._assemblies.get(identity)
        if assembly is None:
            assembly = self._assemblies[identity] = Assembly(holding.header, sequence)
        if not holding.is_series or holding not in assembly.holdings:
            assembly.holdings.append(holding)
        assembly.size += count * holding.length
        assembly.charge += count * holding.charge
        return assembly

    def get_queue(self, service: int) -> ReadyQueue:
        if service not in self._ready:
            on_timeout = partial(self._hand_over_expiring, service)
            self._ready[service] = _TimedQueue(self._context, on_timeout)
        return self._ready[service]

    def _hand_over_expiring(self, service: int, bundle_range: BundleRange) -> None:
        """Keep a submission for an active receiver, which only wall time has kept from asking."""
        is_ready = bundle_range.owner is self._ready[service]
        if is_ready and service in get_active_services(self._journal):
            self._hand_over_submission(bundle_range, service)

    def _release_submission(self, stream: int, sequence: int) -> None:
        assembly = self._assemblies.pop((stream, sequence), None)
        if assembly is not None:
            fragments = assembly.list_ranges()
            self._count_delivered(1, assembly.size - _measure_gaps(fragments))
            for bundle_range in fragments:
                self._custodian.release_range(bundle_range, RELEASED_DELIVERED)

    def _is_readable(self, head: BundleRange) -> bool:
        assembly = self._assemblies.get((head.holding.stream, head.first))
        try:
            for part in [head] if assembly is None else assembly.list_ranges():
                self._context.payloads.read_bundle(part.holding.header, part.first, part.gaps)
        except PayloadReadError:
            return False
        return True

    def _hand_over_submission(self, head: BundleRange, service: int) -> bool:
        """Return False, and release it, if it repeats an external bundle that was handed over.

        A repetition of a submission that is damaged and unacknowledged is handed over too.
        """
        holding = head.holding
        assembly = self._assemblies.get((holding.stream, head.first))
        ranges = (assembly or self._add_fragment(holding, head.first)).list_ranges()
        self._record_delivery(ranges)
        for bundle_range in ranges:
            bundle_range.move_to(_HANDED_OVER)
        self._journal.request_sync()
        header = self.list_handed_over(holding.stream, head.first)[0].holding.header
        if self._is_redundant(header, head.first):
            self._release_submission(holding.stream, head.first)
            return False
        register_external_bundle(self._journal, header, head.first)
        mailbox = self.get_mailbox("bundles", service)
        mailbox.append((holding.stream, head.first, self._context.now))
        return True

    def _is_redundant(self, header: Header, sequence: int) -> bool:
        """Return whether the first fragment `header` repeats a bundle not known to be damaged."""
        repeated = find_repeated_submission(self._journal, header, sequence)
        if repeated is None:
            return False
        payloads = self._context.payloads
        with suppress(PayloadReadError):
            for part in self.list_handed_over(repeated[0], repeated[1]):
                if payloads.read_bundle(part.holding.header, part.first, part.gaps) is None:
                    return False
        return True

    def _deliver_ranges(self, fragments: list[BundleRange]) -> None:
        """Give submissions of a flow to the built-in application, which verifies them."""
        context = self._context
        head = fragments[0]
        # Reception has verified a whole submission earlier in the same event.
        if len(fragments) > 1 or head.previous_hop < 0:
            for part in fragments:
                header = part.holding.header
                if not context.payloads.verify_bundles(header, part.first, part.count, part.gaps):
                    context.ledger.record_corruption(
                        context.now, header.stream, part.get_sequence(), part.count_submissions()
                    )
        self._record_delivery(fragments)
        size = 0
        for part in fragments:
            size += measure_payloads(part.holding.header, part.first, part.count)
        count = head.count_submissions()
        self._count_delivered(count, size - count * _measure_gaps(fragments))
        for bundle_range in fragments:
            self._custodian.release_range(bundle_range, RELEASED_DELIVERED)

    def _record_delivery(self, fragments: list[BundleRange]) -> None:
        """Record whole submissions, given one range per fragment position."""
        context = self._context
        head = fragments[0]
        stream = head.holding.stream
        header = head.holding.header
        first, count = head.get_sequence(), head.count_submissions()
        if header.table is None:
            missing_size = _measure_gaps(fragments)
            context.ledger.record_delivery(
                context.now, stream, first, count, header.total_length, missing_size
            )
        else:
            for sequence in range(first, first + count):
                size = measure_payloads(header, sequence, 1)
                context.ledger.record_delivery(context.now, stream, sequence, 1, size, 0)
        self._mark_delivered(stream, first, count)

    def _count_delivered(self, count: int, size: int) -> None:
        self.delivered_count += count
        self.delivered_size += size
        self._journal.set_value("delivered", (self.delivered_count, self.delivered_size))

    def _record_repair(self, size: int) -> None:
        self._context.ledger.record_repair(self._context.now, size)

    def _deliver_report(self, bundle_range: BundleRange, subject: ReportSubject) -> None:
        header = bundle_range.holding.header
        now = self._context.now
        stream, first, count = subject.stream, subject.first, subject.count
        # The reports about copies that expire at one instant are equal, so they can form a range.
        for sequence in range(bundle_range.first, bundle_range.first + bundle_range.count):
            self._context.ledger.record_report(
                now, stream, first, count, header.source, header.stream, sequence
            )
        # Each fragment and each copy is reported, but a client reads one report per submission.
        # The reported submissions are kept with the delivered ones, under the negated stream.
        is_client = get_stream_kind(stream) == CLIENT_STREAM
        if is_client and not self.find_delivered(-stream, first, first + 1):
            self._mark_delivered(-stream, first, 1)
            mailbox = self.get_mailbox("reports", header.destination_service)
            details = (subject.flags, subject.source_service)
            mailbox.append((stream, first, header.source, header.origin, *details))
            self._journal.request_sync()
            self.client_arrival_count += 1
        self._mark_delivered(header.stream, bundle_range.first, bundle_range.count)
        self._custodian.release_range(bundle_range, RELEASED_DELIVERED)

    def _mark_delivered(self, stream: int, first: int, count: int) -> None:
        ranges = self._delivered.get(stream)
        if ranges is None:
            ranges = self._delivered[stream] = []
        add_range(ranges, first, first + count)
        self._journal.record_delivery(stream, first, count)
