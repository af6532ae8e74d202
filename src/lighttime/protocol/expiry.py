"""Replaces expired bundles, and those damaged beyond repair, with reports."""

from functools import partial

from lighttime.ledger.schema import (
    QUEUED_NEW,
    RELEASED_CORRUPT,
    RELEASED_EXPIRED,
    REPORT_STREAM,
    STATE_AT_DESTINATION,
    STATE_HANDED_OVER,
)
from lighttime.plan.constants import EXPEDITED, NEVER
from lighttime.protocol.admission import Admission
from lighttime.protocol.bp.encoder import REPORT_CORRUPT, REPORT_UNFORWARDED
from lighttime.protocol.bp.header import Header, get_creation_time, make_stream
from lighttime.protocol.bp.report_subject import ReportSubject
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import (
    BundleRange,
    Holding,
)
from lighttime.protocol.delivery import Delivery
from lighttime.protocol.forwarding.forwarder import Forwarder
from lighttime.protocol.timers import CallbackTimer


class Expiry:
    def __init__(
        self, custodian: Custodian, admission: Admission, delivery: Delivery, forwarder: Forwarder
    ) -> None:
        self._context = custodian.context
        self._custodian = custodian
        self._admission = admission
        self._delivery = delivery
        self.forwarder = forwarder
        self._start_time = self._context.now
        # By stream: when a copy that had been forwarded last expired here.
        self._forwarded_expiries: dict[int, int] = {}
        self._context.payloads.on_corruption = self._schedule_discard

    def expire_bundles(self, holding: Holding) -> None:
        """Replace the expired bundles of `holding` with one report per consecutive range."""
        group: list[BundleRange] = []
        reports: list[BundleRange] = []
        end = holding.find_first_alive(self._context.now)
        if holding.table is not None:  # each RELEASE record must directly precede its EXPIRE
            for sequence in range(holding.table.first, end):
                holding.select_ranges(sequence, sequence + 1)
        if holding.is_series:  # a report names one fragment
            for stored in holding.select_ranges(0, end):
                for number in range(stored.first, stored.first + stored.count):
                    holding.select_ranges(number, number + 1)
        is_handed_over = False
        for bundle_range in holding.select_ranges(0, end):
            if bundle_range.owner is not None and bundle_range.owner.state == STATE_HANDED_OVER:
                is_handed_over = True  # a client's bundles with one header all expire together
                continue
            if group and (
                holding.is_series or group[-1].first + group[-1].count != bundle_range.first
            ):
                reports.append(self._replace_with_report(group, RELEASED_EXPIRED))
                group = []
            group.append(bundle_range)
        if group:
            reports.append(self._replace_with_report(group, RELEASED_EXPIRED))
        if holding.has_ranges() and not is_handed_over:
            self._custodian.schedule_expiry(holding.get_range(0))
        for report in reports:
            self.forwarder.dispatch_range(report, QUEUED_NEW)

    def discard_corrupt(self, bundle_range: BundleRange) -> BundleRange:
        """Replace a bundle of an irreparable submission with a report that is not dispatched."""
        context = self._context
        stream = bundle_range.holding.stream
        context.ledger.record_corruption(context.now, stream, bundle_range.first, 1)
        return self._replace_with_report([bundle_range], RELEASED_CORRUPT)

    def _schedule_discard(self, header: Header, sequence: int) -> None:
        """Discard a bundle in an event of its own, since its transmission is in progress."""
        timer = CallbackTimer(partial(self._discard_exported, header, sequence))
        self._context.set_timer(timer, self._context.now)

    def _discard_exported(self, header: Header, sequence: int) -> None:
        holding = self._custodian.get_holding(header)
        for bundle_range in holding.select_ranges(sequence, sequence + 1):
            self.forwarder.dispatch_range(self.discard_corrupt(bundle_range), QUEUED_NEW)

    def _may_have_left(self, bundle_range: BundleRange) -> bool:
        holding = bundle_range.holding
        expiry = bundle_range.get_expiry()
        latest_expiry = self._forwarded_expiries.get(holding.stream, -1)
        if bundle_range.may_be_forwarded:
            expiry = min(bundle_range.get_last_expiry(), self._context.now)
            self._forwarded_expiries[holding.stream] = max(latest_expiry, expiry)
            return True
        if not bundle_range.depth:
            return False
        # The copy has returned to its source, or may repeat one that was forwarded and then expired
        # or was lost in a crash.
        created = get_creation_time(holding.header, bundle_range.first)
        is_repeat = expiry <= latest_expiry or created < self._start_time
        flows = self._context.plan.flows
        # The first custodian of a backlog is its flow's source, which the header does not name.
        source: int = (
            flows[holding.stream].source.node if holding.stream < len(flows) else holding.source
        )
        return is_repeat or source == self._context.node

    def _replace_with_report(self, ranges: list[BundleRange], reason: int) -> BundleRange:
        context = self._context
        holding = ranges[0].holding
        header = holding.header
        stream = make_stream(REPORT_STREAM, context.node, header.report_to)
        sequence = self._admission.allocate_sequence(stream)
        is_unforwarded = not sum(map(self._may_have_left, ranges))
        flags = REPORT_UNFORWARDED if is_unforwarded else 0
        if reason == RELEASED_CORRUPT:
            flags |= REPORT_CORRUPT
        for bundle_range in ranges:
            peer, state = bundle_range.get_final_state()
            if state in (STATE_AT_DESTINATION, STATE_HANDED_OVER):
                self._delivery.discard_expired(bundle_range)
            self.forwarder.refund_range(bundle_range)
            self._custodian.release_range(bundle_range, reason)
            holding.record_expiry(
                bundle_range.first,
                bundle_range.count,
                peer,
                state,
                stream,
                sequence,
                is_unforwarded,
            )
        first = ranges[0].first
        subject = ReportSubject(
            stream=header.stream,
            first=ranges[0].get_sequence(),
            count=ranges[-1].first + ranges[-1].count - first,
            source=header.source,
            source_service=header.source_service,
            created=get_creation_time(header, first),
            fragment=(ranges[0].get_offset(), header.length) if holding.is_fragment else (),
            flags=flags,
        )
        report = Header(
            stream=stream,
            source=context.node,
            source_service=0,
            destination=header.report_to,
            destination_service=header.report_to_service,
            report_to=context.node,
            report_to_service=0,
            priority=EXPEDITED,
            origin=context.now,
            interval=0,
            lifetime=NEVER,
            total_length=0,
            offset=0,
            length=0,
            subject=subject,
        )
        self._admission.record_services(report, sequence, 1)
        return self._admission.create_range(report, sequence, 1)
