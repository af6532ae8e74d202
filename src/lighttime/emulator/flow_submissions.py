"""The headers and storage charges of a flow's submissions, by sequence number."""

import numpy as np
from mypy_extensions import i64

from lighttime.emulator.int_column import IntColumn
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD
from lighttime.plan.fragments import MIN_STORED_BUNDLES
from lighttime.plan.model import Flow, SubmissionList
from lighttime.protocol.admission import Admission, measure_charge
from lighttime.protocol.bp.header import Header, fragment_header

# The fragments that the submissions `first:first + count` share, `first` and `count`.
SubmissionGroup = tuple[list[Header], int, int]


class FlowSubmissions:
    def __init__(self, stream: int, flow: Flow) -> None:
        self._stream = stream
        self._source: int = flow.source.node
        self._source_service: int = flow.source.service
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
        raise NotImplementedError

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
    """Each submission has its own headers. `capacity` is that of the smaller endpoint."""

    def __init__(
        self, stream: int, flow: Flow, rows: SubmissionList, admission: Admission, capacity: int
    ) -> None:
        super().__init__(stream, flow)
        sizes = rows.sizes
        # Small submissions can use the fragment size of the largest of them.
        is_large = sizes > capacity // MIN_STORED_BUNDLES
        distinct = np.append(sizes[~is_large].max(initial=0), np.unique(sizes[is_large]))
        headers = [self._build_header(0, 0, flow.lifetime, size) for size in distinct.tolist()]
        choices = np.array([admission.choose_fragment_size(header) for header in headers])
        fragment_sizes = choices.take(distinct.searchsorted(sizes))
        charges = sizes + BUNDLE_STORAGE_OVERHEAD * np.maximum(1, -(-sizes // fragment_sizes))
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
            fragments = fragment_header(header, self._fragment_sizes.get_value(sequence))
            groups.append((fragments, sequence, 1))
        return groups
