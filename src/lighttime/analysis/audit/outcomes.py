"""Gives every submission its outcome, from the records of all nodes, and checks that outcome."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.ranges import Overlay
from lighttime.analysis.audit.streams import FlowTable, compute_weights
from lighttime.analysis.audit.submissions import ACCEPTED
from lighttime.analysis.metrics.outcomes import Cause, Outcome
from lighttime.analysis.tables import BoolArray, Table, search_rows, sum_groups
from lighttime.ledger.schema import REFUSED_DOWN, RELEASED_CORRUPT
from lighttime.plan.constants import MINUTE, NEVER
from lighttime.plan.model import IntArray

# A node that is up must expire a copy within this time after the end of its lifetime.
MAX_EXPIRY_DELAY: Final = 2 * MINUTE


def _match_reports(evidence: Evidence, findings: Findings) -> Table:
    """Return the expiries whose report exists, by ascending `report_time` (NEVER if held)."""
    expiries, reports, held = evidence["expiries"], evidence["reports"], evidence["held_reports"]
    if not len(expiries) and not len(reports):
        return expiries.select_columns(*expiries.column_names, report_time=expiries.time)
    overlay = Overlay([expiries, reports], ("report_stream", "report_sequence", "stream"))
    reported = overlay.split_records(reports)
    expiry = overlay.find_records(expiries, reported)
    findings.require("delivery.false_report", reported, expiry.is_found)
    is_first = overlay.find_records(reports, reported).index == reported.index
    findings.require("delivery.duplicate", reported, is_first)

    expired = overlay.split_records(expiries)
    report = overlay.find_records(reports, expired)
    identity = [expired.report_stream, expired.report_sequence]
    copy = held[search_rows([held.stream, held.first], identity)]
    exists = report.is_found | copy.is_found & (expired.report_sequence < copy.first + copy.count)
    findings.require("delivery.report_lost", expired, exists)
    expired.set_columns(report_time=np.where(report.is_found, report.time, NEVER))
    order = np.lexsort([expired.node, expired.time, expired.report_time])
    return expired[order[exists.take(order)]]


def _compute_created(offer: Table, sequence: IntArray) -> IntArray:
    return offer.origin + sequence * offer.interval


class OutcomeAudit:
    """The submissions of the streams in one partition."""

    def __init__(self, flows: FlowTable, evidence: Evidence, findings: Findings) -> None:
        self._flows = flows
        self._findings = findings
        self._offers = offers = evidence["offers"]
        offers.set_columns(origin=offers.created - offers.first * offers.interval)
        self._deliveries = evidence["deliveries"]
        self._acknowledgements = evidence["acknowledgements"]
        self._reports = evidence["reports"]
        self._expiries = _match_reports(evidence, findings)
        self._held = held = evidence["held"]
        if len(held):
            # One copy of each fragment remains: the one at the lowest node index.
            held = held[held.node.argsort(kind="stable")]
            self._held = Overlay([held], ("stream", "offset")).split_distinct(held)
        tables = [offers, self._deliveries, self._reports, self._expiries, self._held]
        self._overlay = Overlay([*tables, self._acknowledgements], ("stream",))

    def check_records(self) -> None:
        """Check the deliveries, expiries, reports and held copies against their ACCEPT records."""
        require = self._findings.require
        delivered, offer = self._find_acceptances(self._deliveries)
        first_delivery = self._overlay.find_records(self._deliveries, delivered)
        require("delivery.duplicate", delivered, first_delivery.index == delivered.record)
        require("delivery.wrong_node", delivered, delivered.node == offer.destination)
        is_alive = delivered.time <= _compute_created(offer, delivered.first) + offer.lifetime
        is_alive &= delivered.time >= offer.time
        require("delivery.outside_lifetime", delivered, is_alive)
        flow = self._flows.find_flows(delivered.stream)
        is_complete = delivered.missing_size <= np.where(flow.is_found, flow.green_size, offer.size)
        require("delivery.incomplete", delivered, is_complete & (delivered.size == offer.size))
        if len(self._expiries):
            expired, offer = self._find_acceptances(self._expiries)
            deadline = _compute_created(offer, expired.first + expired.count - 1) + offer.lifetime
            is_due = (expired.time > deadline) | (expired.reason == RELEASED_CORRUPT)
            require("delivery.early_expiry", expired, is_due)
        if len(self._reports):
            reported, offer = self._find_acceptances(self._reports)
            require("delivery.wrong_node", reported, reported.node == offer.report_to)
        if len(self._held):
            self._find_acceptances(self._held)

    def classify_submissions(self) -> Table:
        """Return ranges of submissions with their `outcome`, its `time`, `cause` and custodian."""
        overlay, findings = self._overlay, self._findings
        offered = overlay.split_distinct(self._offers)
        findings.tally.add_checked("delivery", offered.count.sum())
        delivery = overlay.find_records(self._deliveries, offered)
        expiry = overlay.find_records(self._expiries, offered)
        copy = overlay.find_records(self._held, offered)
        fragments = overlay.split_records(self._held)
        held_weights = sum_groups(
            fragments.interval_index,
            compute_weights(fragments.offset, fragments.length),
            overlay.interval_count,
        ).take(offered.interval_index)
        is_held = held_weights == compute_weights(0, offered.size)
        is_delivered = delivery.is_found & (
            self._flows.find_flows(offered.stream).is_found
            | overlay.find_records(self._acknowledgements, offered).is_found
        )
        is_handed_over = is_held & delivery.is_found
        is_reported = expiry.is_found & (expiry.report_time < NEVER)
        refusal = np.where(offered.reason == REFUSED_DOWN, Cause.SOURCE_DOWN, Cause.SOURCE_FULL)

        columns = np.empty((5, len(offered)), np.int64)
        outcome, time, cause, node, peer = columns

        def override_rows(is_case: BoolArray | bool, *values: IntArray | int) -> None:
            for column, value in zip(columns, values, strict=False):
                np.copyto(column, value, where=is_case)

        override_rows(True, Outcome.LOST, NEVER, Cause.UNACCOUNTED, offered.node, -1)
        override_rows(is_held, Outcome.HELD, NEVER, copy.state, copy.node, copy.peer)
        override_rows(is_handed_over, Outcome.HELD, NEVER, Cause.HANDED_OVER, delivery.node, -1)
        override_rows(
            expiry.is_found, Outcome.REPORT_PENDING, NEVER, expiry.state, expiry.node, expiry.peer
        )
        override_rows(is_reported, Outcome.EXPIRED, expiry.report_time)
        override_rows(is_delivered, Outcome.DELIVERED, delivery.time, 0, -1, -1)
        is_refused = offered.reason != ACCEPTED
        override_rows(is_refused, Outcome.REFUSED, offered.time, refusal, offered.node, -1)

        findings.require("delivery.lost", offered, outcome != Outcome.LOST.value)
        created = _compute_created(offered, offered.first)
        deadline = np.maximum(created + offered.lifetime, copy.start_time) + MAX_EXPIRY_DELAY
        is_overdue = (outcome == Outcome.HELD.value) & (copy.time > deadline) & ~is_handed_over
        findings.require("delivery.overdue", copy, ~is_overdue)
        offered.set_columns(outcome=outcome, time=time, cause=cause, node=node, peer=peer)
        offered.set_columns(created=created, missing_size=delivery.missing_size * is_delivered)
        return offered

    def _find_acceptances(self, records: Table) -> tuple[Table, Table]:
        """Return the parts of `records` whose submissions were accepted, and their offers."""
        parts = self._overlay.split_records(records)
        parts.set_columns(record=parts.index)
        offer = self._overlay.find_records(self._offers, parts)
        is_accepted = offer.is_found & (offer.reason == ACCEPTED)
        self._findings.require("delivery.unaccepted", parts, is_accepted)
        return (parts, offer) if is_accepted.all() else (parts[is_accepted], offer[is_accepted])
