"""Reassembly and exactly-once delivery at the destination."""

from collections import defaultdict
from functools import partial
from typing import Final

from lighttime.ledger.schema import (
    CLIENT_STREAM,
    CORRUPT,
    DELIVER,
    RELEASED_DELIVERED,
    REPORT,
    STATE_AT_DESTINATION,
    STATE_HANDED_OVER,
)
from lighttime.protocol.bp.header import Header, ReportSubject, get_stream_kind
from lighttime.protocol.context import Context
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import BundleRange, Holding, RangeOwner
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.custody.records import Delivered, Record
from lighttime.protocol.mailbox import Mailbox
from lighttime.protocol.queues import ReadyQueue
from lighttime.protocol.ranges import add_range, find_present, measure_ranges
from lighttime.protocol.timers import CallbackTimer

_AT_DESTINATION: Final = RangeOwner(STATE_AT_DESTINATION, -1)
_HANDED_OVER: Final = RangeOwner(STATE_HANDED_OVER, -1)


class Assembly:
    """The fragments of one submission that are stored at its destination."""

    def __init__(self, header: Header, sequence: int) -> None:
        self.header = header
        self.sequence = sequence
        self.holdings: list[Holding] = []
        self.size = 0
        self.charge = 0

    def list_ranges(self) -> list[BundleRange]:
        """Return one single-bundle range per fragment, in arrival order."""
        end = self.sequence + 1
        return [
            bundle_range
            for holding in self.holdings
            for bundle_range in holding.select_ranges(self.sequence, end)
        ]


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
        self._awaited: Assembly | None = None
        self._ready: dict[int, ReadyQueue] = defaultdict(ReadyQueue)  # by service number
        self.client_arrival_count = 0  # increases whenever a client has something new to read
        totals = journal.values.get("delivered", (0, 0))
        self.delivered_count = totals[0]
        self.delivered_size = totals[1]

    def get_bundle_mailbox(self, service: int) -> Mailbox:
        """Return the handed-over submissions, as (stream, sequence, time, is_corrupt)."""
        return Mailbox(self._journal, f"bundles/{service}")

    def get_report_mailbox(self, service: int) -> Mailbox:
        """Return the expiry reports of `service`, as (stream, sequence, reporter, time)."""
        return Mailbox(self._journal, f"reports/{service}")

    def get_assembly(self, stream: int, sequence: int) -> Assembly:
        return self._assemblies[stream, sequence]

    def find_delivered(self, stream: int, first: int, end: int) -> list[int]:
        ranges = self._delivered.get(stream)
        if not ranges or first >= ranges[-1]:
            return []
        return find_present(ranges, first, end)

    def can_reassemble(self, holding: Holding, sequence: int) -> bool:
        """Return whether all missing fragments of the submission fit in the free storage.

        The submission that last received a fragment can then complete and free its storage.
        """
        charge = self._custodian.compute_required_charge(holding, self._context.node)
        assembly = self._assemblies.get((holding.stream, sequence))
        if assembly is not None:
            charge -= assembly.charge
        if self._awaited is not None and self._awaited is not assembly:
            charge += self._compute_missing_charge(self._awaited)
        return self._custodian.budget.can_reassemble(holding.priority, charge)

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
        if holding.length == header.total_length:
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
        for sequence in range(first, end):
            if self._add_fragment(holding, sequence).size < header.total_length:
                continue
            if is_client:
                self.queue_submission(bundle_range)
            else:
                self._deliver_ranges(self._assemblies.pop((holding.stream, sequence)).list_ranges())

    def queue_submission(self, bundle_range: BundleRange) -> None:
        """Offer receivers the client submission that the range completes, or a placeholder's."""
        self.client_arrival_count += 1
        bundle_range.rank = bundle_range.rank or self.client_arrival_count
        bundle_range.move_to(self._ready[bundle_range.holding.header.destination_service])

    def list_incomplete_ranges(self) -> list[BundleRange]:
        return [
            bundle_range
            for assembly in self._list_incomplete()
            for bundle_range in assembly.list_ranges()
        ]

    def withdraw_fragment(self, bundle_range: BundleRange) -> None:
        """Remove `bundle_range` from its incomplete assembly, so that it can be evicted."""
        identity = (bundle_range.holding.stream, bundle_range.first)
        assembly = self._assemblies[identity]
        assembly.holdings.remove(bundle_range.holding)
        assembly.size -= bundle_range.holding.length
        assembly.charge -= bundle_range.holding.charge
        if not assembly.holdings:
            self._discard_assembly(identity)

    def choose_awaited(self) -> tuple[int, int] | None:
        """Return the incomplete submission for which storage is kept until it is complete."""
        incomplete = self._list_incomplete()
        if self._awaited not in incomplete:
            self._awaited = min(incomplete, key=self._compute_missing_charge, default=None)
        awaited = self._awaited
        return None if awaited is None else (awaited.header.stream, awaited.sequence)

    def discard_expired(self, bundle_range: BundleRange) -> None:
        """Forget the assemblies of an expired range."""
        if self._assemblies:
            for sequence in range(bundle_range.first, bundle_range.first + bundle_range.count):
                self._discard_assembly((bundle_range.holding.stream, sequence))

    def hand_over(self, service: int) -> None:
        """Move the oldest complete, unexpired submission, if any, to the bundle mailbox."""
        ready = self._ready.get(service)
        now = self._context.now
        while ready is not None and ready.size:
            head = ready.get_first_range()
            head.move_to(_AT_DESTINATION)
            if head.get_expiry() >= now:
                identity = (head.holding.stream, head.first)
                if identity not in self._assemblies:
                    self._add_fragment(head.holding, head.first)
                ranges = self._assemblies[identity].list_ranges()
                is_corrupt = not self._record_delivery(ranges)
                for bundle_range in ranges:
                    bundle_range.move_to(_HANDED_OVER)
                self.get_bundle_mailbox(service).append((*identity, now, int(is_corrupt)))
                self._journal.request_sync()
                return

    def acknowledge_bundles(self, service: int, number: int) -> None:
        """Release the handed-over submissions up to and including mailbox entry `number`."""
        for entry in self.get_bundle_mailbox(service).acknowledge(number):
            for bundle_range in self._assemblies.pop((entry[0], entry[1])).list_ranges():
                self._custodian.release_range(bundle_range, RELEASED_DELIVERED)

    def build_snapshot(self) -> list[Record]:
        return [
            Delivered(stream, ranges[index], ranges[index + 1] - ranges[index])
            for stream, ranges in self._delivered.items()
            for index in range(0, len(ranges), 2)
        ]

    def _list_incomplete(self) -> list[Assembly]:
        assemblies = self._assemblies.values()
        return [assembly for assembly in assemblies if assembly.size < assembly.header.total_length]

    def _discard_assembly(self, identity: tuple[int, int]) -> None:
        if self._assemblies.pop(identity, None) is self._awaited:
            self._awaited = None

    def _compute_missing_charge(self, assembly: Assembly) -> int:
        charge = self._custodian.compute_required_charge(assembly.holdings[0], self._context.node)
        return charge - assembly.charge

    def _add_fragment(self, holding: Holding, sequence: int) -> Assembly:
        identity = (holding.stream, sequence)
        assembly = self._assemblies.get(identity)
        if assembly is None:
            assembly = self._assemblies[identity] = Assembly(holding.header, sequence)
        assembly.holdings.append(holding)
        assembly.size += holding.length
        assembly.charge += holding.charge
        return assembly

    def _deliver_ranges(self, fragments: list[BundleRange]) -> None:
        self._record_delivery(fragments)
        for bundle_range in fragments:
            self._custodian.release_range(bundle_range, RELEASED_DELIVERED)

    def _record_delivery(self, fragments: list[BundleRange]) -> bool:
        """Record whole submissions, one range per fragment position; return if they are intact."""
        context = self._context
        header = fragments[0].holding.header
        first = fragments[0].first
        count = fragments[0].count
        missing_size = 0
        is_intact = True
        for bundle_range in fragments:
            if bundle_range.gaps:
                missing_size += measure_ranges(list(bundle_range.gaps))
            if not context.payloads.verify_bundles(
                bundle_range.holding.header, first, count, bundle_range.gaps
            ):
                context.ledger.append(context.now, CORRUPT, header.stream, first, count)
                is_intact = False
        size = header.total_length
        context.ledger.append(context.now, DELIVER, header.stream, first, count, size, missing_size)
        self.delivered_count += count
        self.delivered_size += count * size
        self._journal.set_value("delivered", (self.delivered_count, self.delivered_size))
        self._mark_delivered(header.stream, first, count)
        return is_intact

    def _deliver_report(self, bundle_range: BundleRange, subject: ReportSubject) -> None:
        header = bundle_range.holding.header
        now = self._context.now
        stream, first, count = subject.stream, subject.first, subject.count
        # The reports about copies that expire at one instant are equal, so they can form a range.
        for sequence in range(bundle_range.first, bundle_range.first + bundle_range.count):
            self._context.ledger.append(
                now, REPORT, stream, first, count, header.source, header.stream, sequence
            )
        # Each fragment and each copy is reported, but a client reads one report per submission.
        # The reported submissions are kept with the delivered ones, under the negated stream.
        is_client = get_stream_kind(stream) == CLIENT_STREAM
        if is_client and not self.find_delivered(-stream, first, first + 1):
            self._mark_delivered(-stream, first, 1)
            mailbox = self.get_report_mailbox(header.destination_service)
            mailbox.append((stream, first, header.source, header.origin))
            self._journal.request_sync()
            self.client_arrival_count += 1
        self._mark_delivered(header.stream, bundle_range.first, bundle_range.count)
        self._custodian.release_range(bundle_range, RELEASED_DELIVERED)

    def _mark_delivered(self, stream: int, first: int, count: int) -> None:
        add_range(self._delivered.setdefault(stream, []), first, first + count)
        self._journal.records.append(Delivered(stream, first, count))
        self._journal.needs_commit = True
