"""The headers and storage charges of a flow's submissions, by sequence number."""

from typing import Final

import numpy as np
from mypy_extensions import i64

from lighttime.emulator.int_column import IntColumn
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, EXPEDITED, SECOND
from lighttime.plan.cursor import compute_volume
from lighttime.plan.fragments import measure_fragments
from lighttime.plan.model import Flow, Plan, SubmissionList
from lighttime.protocol.admission import Admission, measure_charge
from lighttime.protocol.bp.bundle_table import TableBuilder
from lighttime.protocol.bp.encoder import measure_string_growth
from lighttime.protocol.bp.header import Header, fragment_header

# The fragments that the submissions `first:first + count` share, `first` and `count`.
SubmissionGroup = tuple[list[Header], int, int]

# A table ends at each multiple of this sequence number. Every block entry repeats its table.
_MAX_TABLE_LENGTH: Final = 64
# Decisions treat each bundle of a table as the largest. So that this costs little, none takes more
# than 1/n of any store, or this airtime in any contact.
_MIN_STORED_COUNT: Final = 256
_MAX_AIRTIME: Final = 2 * SECOND
_MAX_SHARING_SIZE: Final = 1_000_000


def find_sharing_limit(plan: Plan) -> int:
    """Return the payload size up to which listed submissions may share a header."""
    volume = compute_volume(_MAX_AIRTIME, plan.contacts.min_rate)
    storage_size: int = plan.storage_budgets[-1] // _MIN_STORED_COUNT - BUNDLE_STORAGE_OVERHEAD
    return min(volume, storage_size, _MAX_SHARING_SIZE)


class FlowSubmissions:
    def __init__(self, stream: int, flow: Flow) -> None:
        self._stream = stream
        self._source: int = flow.bundle_source.node
        self._source_service: int = flow.bundle_source.service
        self._destination: int = flow.destination.node
        self._destination_service: int = flow.destination.service
        self._report_to: int = flow.report_to.node
        self._report_to_service: int = flow.report_to.service
        self._priority: int = flow.priority
        self._green_size: int = flow.green_size

    def get_time(self, sequence: int) -> int:
        raise NotImplementedError

    def count_until(self, time: int) -> int:
        """Return the number of submissions up to and including `time`, ignoring the plan's end."""
        raise NotImplementedError

    def measure_charge(self, first: int, count: int) -> int:
        raise NotImplementedError

    def count_within(self, first: int, charge: int) -> int:
        """Return how many submissions from `first` on take at most `charge` bytes."""
        raise NotImplementedError

    def list_groups(self, first: int, count: int) -> list[SubmissionGroup]:
        """Return groups of equal submissions."""
        raise NotImplementedError

    def list_shared_groups(self, first: int, count: int) -> list[SubmissionGroup]:
        """Return as few groups as possible, whose headers may have tables."""
        return self.list_groups(first, count)

    def _build_header(self, origin: int, interval: int, lifetime: int, size: int) -> Header:
        return Header(
            self._stream,
            self._source,
            self._source_service,
            self._destination,
            self._destination_service,
            self._report_to,
            self._report_to_service,
            self._priority,
            origin,
            interval,
            lifetime,
            size,
            0,
            size,
            self._green_size,
        )


class PeriodicSubmissions(FlowSubmissions):
    """All submissions share their headers."""

    def __init__(self, stream: int, flow: Flow, admission: Admission) -> None:
        super().__init__(stream, flow)
        self._start: int = flow.start
        self._interval: i64 = flow.interval
        header = self._build_header(flow.start, flow.interval, flow.lifetime, flow.size)
        self._fragments = admission.fragment_submission(header)
        self._charge = measure_charge(self._fragments)

    def get_time(self, sequence: int) -> int:
        return self._start + sequence * self._interval

    def count_until(self, time: int) -> int:
        return (time - self._start) // self._interval + 1

    def measure_charge(self, first: int, count: int) -> int:
        return count * self._charge

    def count_within(self, first: int, charge: int) -> int:
        return charge // self._charge

    def list_groups(self, first: int, count: int) -> list[SubmissionGroup]:
        return [(self._fragments, first, count)]


class ListedSubmissions(FlowSubmissions):
    """Each submission has its own time and size.

    `capacity` is that of the smaller endpoint. Submissions of at most `sharing_limit` bytes may
    share a header.
    """

    def __init__(
        self,
        stream: int,
        flow: Flow,
        rows: SubmissionList,
        admission: Admission,
        capacity: int,
        sharing_limit: int,
    ) -> None:
        super().__init__(stream, flow)
        sizes = rows.sizes
        fragment_sizes, charges = measure_fragments(
            flow,
            sizes,
            capacity,
            lambda size: admission.choose_fragment_size(self._build_header(0, 0, 0, size)),
        )
        self._sharing_limit = 0 if flow.green_size or flow.priority == EXPEDITED else sharing_limit
        self._admission = admission
        self._is_backlog: bool = flow.is_backlog
        self._times = IntColumn(rows.times)
        self._sizes = IntColumn(sizes)
        self._lifetimes = IntColumn(flow.get_lifetimes(np.arange(len(sizes))))
        self._fragment_sizes = IntColumn(fragment_sizes)
        self._charge_sums = IntColumn(np.append(0, charges.cumsum()))

    def get_time(self, sequence: int) -> int:
        return self._times.get_value(sequence)

    def count_until(self, time: int) -> int:
        return self._times.count_until(time)

    def measure_charge(self, first: int, count: int) -> int:
        return self._charge_sums.get_value(first + count) - self._charge_sums.get_value(first)

    def count_within(self, first: int, charge: int) -> int:
        sums = self._charge_sums
        return sums.count_until(sums.get_value(first) + charge) - first - 1

    def list_groups(self, first: int, count: int) -> list[SubmissionGroup]:
        groups: list[SubmissionGroup] = []
        for sequence in range(first, first + count):
            lifetime, size = self._lifetimes.get_value(sequence), self._sizes.get_value(sequence)
            header = self._build_header(self.get_time(sequence), 0, lifetime, size)
            fragment_size = self._fragment_sizes.get_value(sequence)
            if (
                self._is_backlog or size <= fragment_size
            ):  # a backlog's parts are joined by sequence
                fragments = fragment_header(header, fragment_size)
            else:
                fragments = self._admission.fragment_listed(header, sequence, fragment_size)
            groups.append((fragments, sequence, 1))
        return groups

    def list_shared_groups(self, first: int, count: int) -> list[SubmissionGroup]:
        groups: list[SubmissionGroup] = []
        end = first + count
        while first < end:
            count = self._count_sharing(first, end)
            if count > 1:
                groups.append(([self._build_shared_header(first, first + count)], first, count))
            else:
                count = 1
                groups += self.list_groups(first, 1)
            first += count
        return groups

    def _count_sharing(self, first: int, end: int) -> int:
        """Return how many leading submissions of `first:end` can share a header."""
        lifetime = self._lifetimes.get_value(first)
        end = min(end, first - first % _MAX_TABLE_LENGTH + _MAX_TABLE_LENGTH)
        for sequence in range(first, end):
            max_size = min(self._sharing_limit, self._fragment_sizes.get_value(sequence))
            is_small = 0 < self._sizes.get_value(sequence) <= max_size
            if not is_small or self._lifetimes.get_value(sequence) != lifetime:
                return sequence - first
        return end - first

    def _build_shared_header(self, first: int, end: int) -> Header:
        max_size = 0
        for sequence in range(first, end):
            max_size = max(max_size, self._sizes.get_value(sequence))
        max_growth = measure_string_growth(max_size)
        builder = TableBuilder(first)
        for sequence in range(first, end):
            size: int = self._sizes.get_value(sequence)
            encoded_deficit = max_growth - measure_string_growth(size)
            builder.add_bundle(self.get_time(sequence), max_size - size, encoded_deficit)
        lifetime = self._lifetimes.get_value(first)
        header = self._build_header(self.get_time(first), 0, lifetime, max_size)
        header.table = builder.build_table()
        return header
