"""Which submissions a replay missed, and the hops on which they were sent."""

from collections import defaultdict
from typing import Final

import msgspec
import numpy as np

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.submissions import SubmissionIndex

MAX_BIN_COUNT: Final = 1 << 16  # plus one per flow; with fewer submissions, each has its own bin
MAX_RANGE_COUNT: Final = 64  # plus one per flow


class MissedRange(msgspec.Struct, frozen=True, array_like=True):
    """Sequence numbers `first` to `last` of `flow`, which contain undelivered or late ones."""

    flow: int
    first: int
    last: int
    hops: list[tuple[int, int]]  # each node and peer between which a missed one was forwarded


class PrefixOutcome(msgspec.Struct, frozen=True):
    """The submissions that were certainly due by plan time `end`, at which a replay ended."""

    end: int
    due_count: int
    missed_count: int  # undelivered or late
    first_miss_time: int  # one of those was due by then; NEVER if there is none


class MissedTrafficMeter:
    """Counts in bins of consecutive submissions, so that its memory is bounded."""

    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._node_count = len(plan.nodes)
        counts = np.array([flow.count_submissions(plan.end) for flow in plan.flows], np.int64)
        self._bin_size = size = int(counts.sum()) // MAX_BIN_COUNT + 1
        bin_counts = -(-counts // size)
        self._offsets = np.append(0, bin_counts.cumsum())
        self._flows, indexes = expand_counts(bin_counts)
        self._first = indexes * size
        self._missed_counts = np.minimum(size, counts[self._flows] - self._first)
        self._last = self._first + self._missed_counts - 1
        self._hop_keys: set[int] = set()  # each encodes a bin, a node and a peer

    def _find_bins(self, flows: IntArray, numbers: IntArray) -> IntArray:
        return np.asarray(self._offsets[flows] + numbers // self._bin_size)

    def add_timely_deliveries(self, flows: IntArray, numbers: IntArray) -> None:
        np.subtract.at(self._missed_counts, self._find_bins(flows, numbers), 1)

    def add_transfers(self, records: dict[str, IntArray]) -> None:
        """Add the columns of `FORWARD` records."""
        is_flow = records["stream"] < len(self._offsets) - 1
        flows, first, count, node, peer = (
            records[name][is_flow] for name in ("stream", "first", "count", "node", "peer")
        )
        first_bins = self._find_bins(flows, first)
        rows, offsets = expand_counts(self._find_bins(flows, first + count - 1) - first_bins + 1)
        keys = ((first_bins[rows] + offsets) * self._node_count + node[rows]) * self._node_count
        self._hop_keys.update(np.unique(keys + peer[rows]).tolist())

    def measure_prefix(self, end: int) -> PrefixOutcome:
        flows = self._plan.flows
        times = SubmissionIndex(flows).find_submissions(self._flows, self._last).time
        deadlines = np.array([flow.deadline for flow in flows], np.int64)  # the longest of each
        due_times = times + deadlines[self._flows].clip(max=end + 1)
        is_due = due_times <= end
        missed_counts = self._missed_counts * is_due
        return PrefixOutcome(
            end,
            int((self._last - self._first + 1)[is_due].sum()),
            int(missed_counts.sum()),
            int(due_times[missed_counts > 0].min(initial=NEVER)),
        )

    def list_ranges(self) -> list[MissedRange]:
        """Return ranges that cover all missed submissions, split at the largest gaps."""
        bins = np.flatnonzero(self._missed_counts > 0)
        if not len(bins):
            return []
        gaps = np.diff(bins, prepend=bins[0] - 1) - 1
        is_first = np.diff(self._flows[bins], prepend=-1) > 0
        largest = np.argsort(-gaps * ~is_first, kind="stable")[:MAX_RANGE_COUNT]
        is_first[largest[gaps[largest] > 0]] = True
        range_indexes = np.full(len(self._flows), -1)
        range_indexes[bins] = is_first.cumsum() - 1
        hop_count = self._node_count**2
        key_bins, key_hops = np.divmod(np.fromiter(self._hop_keys, np.int64), hop_count)
        keys = range_indexes[key_bins] * hop_count + key_hops
        hops = defaultdict[int, list[tuple[int, int]]](list)
        for key in np.unique(keys[keys >= 0]).tolist():
            hops[key // hop_count].append(divmod(key % hop_count, self._node_count))
        first_bins, last_bins = bins[is_first], bins[np.roll(is_first, -1)]
        columns = self._flows[first_bins], self._first[first_bins], self._last[last_bins]
        rows = np.column_stack(columns).tolist()
        return [
            MissedRange(flow, first, last, hops[index])
            for index, (flow, first, last) in enumerate(rows)
        ]
