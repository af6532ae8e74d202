"""Admission of submissions at their source: the one path for flows and clients."""

from lighttime.ledger.schema import SERVICES, STREAM_KIND_SHIFT
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, EXPEDITED
from lighttime.plan.policy_table import get_policy_table
from lighttime.protocol.bp.fragment_series import fragment_into_series, get_bundle_range
from lighttime.protocol.bp.header import (
    Header,
    fragment_header,
    get_creation_time,
    measure_payloads,
)
from lighttime.protocol.custody.classes import SOURCE_CLASS
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.custody.journal import Journal


def measure_charge(fragments: list[Header]) -> int:
    """Return the storage that all `fragments` of one submission take."""
    header = fragments[0]
    count = 1 if len(fragments) == 1 else -(-header.total_length // header.length)
    return header.total_length + count * BUNDLE_STORAGE_OVERHEAD


class Admission:
    """An application fragments a submission, asks whether it fits, and accepts or refuses it."""

    def __init__(self, custodian: Custodian, journal: Journal) -> None:
        self._context = custodian.context
        self._custodian = custodian
        self._journal = journal

    def allocate_sequence(self, stream: int) -> int:
        return self._journal.increment_counter(f"sequence/{stream}")

    def choose_fragment_size(self, header: Header) -> int:
        return self._custodian.choose_fragment_size(header)

    def fragment_submission(self, header: Header) -> list[Header]:
        return fragment_header(header, self.choose_fragment_size(header))

    def fragment_listed(self, header: Header, sequence: int, fragment_size: int) -> list[Header]:
        """Fragment a submission of a listed flow, into series where a block can take many."""
        if self._context.block_growth_divisor:
            return fragment_into_series(header, sequence, fragment_size)
        return fragment_header(header, fragment_size)

    def count_admissible(self, fragments: list[Header]) -> int:
        """Return how many submissions with these `fragments` the budget has space for."""
        header = fragments[0]
        return self._custodian.budget.count_submittable(
            header.priority == EXPEDITED,
            measure_charge(fragments),
            header.length + BUNDLE_STORAGE_OVERHEAD,
        )

    def can_admit_all(self, charge: int) -> bool:
        """Return whether submissions of `charge` bytes in all fit, in any order and priority."""
        budget = self._custodian.budget
        return charge <= budget.measure_space(SOURCE_CLASS, False, charge, budget.used)

    def accept_submissions(
        self, fragments: list[Header], first: int, count: int
    ) -> list[BundleRange]:
        """Store admissible submissions whose payloads exist. The caller dispatches the ranges."""
        header = fragments[0]
        if header.table is None:
            self._record_acceptance(header, first, count, header.total_length)
        else:
            for sequence in range(first, first + count):
                self._record_acceptance(header, sequence, 1, measure_payloads(header, sequence, 1))
        if header.stream >> STREAM_KIND_SHIFT:
            self.record_services(header, first, count)
        ranges: list[BundleRange] = []
        for fragment in fragments:
            first_number, bundle_count = get_bundle_range(fragment, first, count)
            ranges.append(self.create_range(fragment, first_number, bundle_count))
        return ranges

    def refuse_submissions(self, header: Header, first: int, count: int, reason: int) -> None:
        self._context.ledger.record_refusal(
            self._context.now,
            header.stream,
            first,
            count,
            header.total_length,
            header.destination,
            header.priority,
            get_creation_time(header, first),
            header.interval,
            reason,
        )
        self._journal.needs_commit = True

    def create_range(self, header: Header, first: int, count: int) -> BundleRange:
        """Take bundles that originate at this node into custody."""
        holding = self._custodian.get_holding(header)
        bundle_range = BundleRange(holding, first, count, 0, -1)
        self._custodian.store_range(bundle_range, 0)
        self._journal.request_sync()
        return bundle_range

    def record_services(self, header: Header, first: int, count: int) -> None:
        """Let the audit find the link policies of client submissions or reports."""
        context = self._context
        plan, pair = context.plan, (header.source, header.destination)
        if plan.policies and pair in get_policy_table(plan).node_pairs:
            source, destination = header.source_service, header.destination_service
            context.ledger.append(
                context.now, SERVICES, header.stream, first, count, source, destination
            )

    def _record_acceptance(self, header: Header, first: int, count: int, size: int) -> None:
        self._context.ledger.record_acceptance(
            self._context.now,
            header.stream,
            first,
            count,
            size,
            header.destination,
            header.priority,
            get_creation_time(header, first),
            header.interval,
            header.lifetime,
            header.report_to,
        )
