"""The deadlines of bundles, which every node reads from the traffic forecast."""

from bisect import bisect_right
from typing import Final

from lighttime.plan.flow_table import get_flow_table
from lighttime.plan.model import IntArray, Plan
from lighttime.protocol.bp.header import get_creation_time
from lighttime.protocol.custody.holdings import BundleRange

# Columns of a stream and the first and last expiry of traffic that its deadlines could displace.
# They ascend, and the periods of a stream are disjoint.
ENDANGERED_EXPIRIES_TABLE: Final = "endangered_expiries"


class DeadlineTable:
    """Sets `BundleRange.lead_time`. Clients' bundles and reports have no deadline."""

    def __init__(self, plan: Plan, tables: dict[str, IntArray]) -> None:
        self._plan = plan
        self._endangered_expiries = tables.get(ENDANGERED_EXPIRIES_TABLE)
        self._periods: dict[int, list[list[int]]] = {}  # that table's two expiry rows by stream
        self._plan_end: int = plan.end
        self.is_empty = not get_flow_table(plan).deadline_streams

    def has_stream(self, stream: int) -> bool:
        return stream in get_flow_table(self._plan).deadline_streams

    def find_lead_time(self, now: int, bundle_range: BundleRange) -> int:
        """Return how long the first bundle's deadline precedes its expiry.

        The result is 0 if the deadline does not, if it has passed for all of the range, or if the
        range could pass bundles that would then expire.
        """
        holding = bundle_range.holding
        if not self._has_active_deadline(bundle_range):
            return 0
        deadline = self.get_deadline(holding.stream, bundle_range.get_sequence())
        lead_time = holding.first_expiry - holding.header.origin - deadline
        if lead_time <= 0 or bundle_range.expiry - lead_time >= self._plan_end:
            return 0
        return lead_time if bundle_range.get_last_expiry() - lead_time >= now else 0

    def _has_active_deadline(self, bundle_range: BundleRange) -> bool:
        expiries, holding = self._endangered_expiries, bundle_range.holding
        if expiries is None or not self.has_stream(holding.stream):
            return self.has_stream(holding.stream)
        periods = self._periods.get(holding.stream)
        if periods is None:
            first, end = expiries[0].searchsorted([holding.stream, holding.stream + 1]).tolist()
            periods = self._periods[holding.stream] = expiries[1:, first:end].tolist()
        index = bisect_right(periods[1], get_creation_time(holding.header, bundle_range.first))
        return index == len(periods[0]) or bundle_range.get_last_expiry() <= periods[0][index]

    def split_range(self, bundle_range: BundleRange) -> list[BundleRange]:
        """Return the parts of `bundle_range` that can meet or miss a deadline separately.

        Those are the fragments of single submissions, and the runs with one relative deadline.
        """
        holding, first = bundle_range.holding, bundle_range.first
        count = bundle_range.count_submissions()
        parts = [bundle_range]
        if (
            count > 1
            and (holding.is_fragment or holding.table)
            and self._has_active_deadline(bundle_range)
        ):
            deadline = self.get_deadline(holding.stream, first)
            for sequence in range(first + 1, first + count):
                previous, deadline = deadline, self.get_deadline(holding.stream, sequence)
                if holding.is_fragment or deadline != previous:
                    parts.append(parts[-1].split(sequence - parts[-1].first))
        return parts

    def get_deadline(self, stream: int, sequence: int) -> int:
        """Return the latency that the submission may have."""
        flow = self._plan.flows[stream]
        if flow.submissions is None or flow.submissions.deadlines is None:
            return flow.deadline
        deadline: int = flow.submissions.deadlines.item(sequence)
        return deadline
