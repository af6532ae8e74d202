"""Folds ledger rows into an `Outcome`, in memory that does not grow with their number."""

import math
from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.ledger.schema import (
    COMMIT,
    CRASH,
    DELIVER,
    END,
    FIELDS,
    FORWARD,
    ROW_WIDTH,
    TRANSMIT,
    USE_FIRST,
)
from lighttime.plan.arrays import expand_in_chunks
from lighttime.plan.constants import MILLISECOND, NEVER, PRIORITY_NAMES
from lighttime.plan.model import IntArray
from lighttime.plan.submissions import SubmissionIndex
from lighttime.replay.cancellations import CancelledSubmissions
from lighttime.replay.deliveries import Deliveries
from lighttime.replay.missed_traffic import MissedTrafficMeter, PrefixOutcome
from lighttime.replay.outcome import ClassOutcome, Outcome, Pass, list_flow_classes
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.link_roles import find_permanent_rows
from lighttime.scenario.run_config import RunConfig

MEASURED_KINDS: Final = (COMMIT, CRASH, DELIVER, END, FORWARD, TRANSMIT)
CRITICAL_PASSES_PER_PRIORITY: Final = 64
_MAX_EXPANDED_COUNT: Final = 1 << 16  # submissions at a time; each takes about 125 B
_SHARE_UNIT: Final = 1e-6  # integer sums do not depend on the order of the records
_BUCKET_WIDTH: Final = 0.01  # of the logarithm of a latency
_BUCKET_COUNT: Final = math.ceil(math.log(NEVER) / _BUCKET_WIDTH)
_BUCKET_VALUES: Final = np.exp((np.arange(_BUCKET_COUNT) + 0.5) * _BUCKET_WIDTH)


def select_records(rows: IntArray, nodes: IntArray, kind: int) -> dict[str, IntArray]:
    """Return the records of `kind` as columns: "node", "time" and the kind's fields."""
    is_selected = rows[:, 1] == kind
    columns = zip(("time", "kind", *FIELDS[kind]), rows[is_selected].T, strict=False)
    return dict(columns) | {"node": nodes[is_selected]}


def stack_rows(ledgers: list[bytes]) -> tuple[IntArray, IntArray]:
    """Return the rows of all nodes, and the node of each row."""
    rows = np.frombuffer(b"".join(ledgers), np.int64).reshape(-1, ROW_WIDTH)
    counts = [len(ledger) // (8 * ROW_WIDTH) for ledger in ledgers]
    return rows, np.arange(len(ledgers)).repeat(counts)


class OutcomeMeter:
    def __init__(self, run_config: RunConfig, *, records_deliveries: bool = False) -> None:
        self._plan = plan = run_config.plan
        self._submissions = SubmissionIndex(plan.flows)
        flow_classes = list_flow_classes(plan)
        self._classes = list(dict.fromkeys(flow_classes))
        self._class_indexes = np.array([*map(self._classes.index, flow_classes)], np.int64)
        # Per class: the count and the bytes of its offered, delivered and late submissions.
        self._totals = np.zeros((len(self._classes), 6), np.int64)
        for index, flow in zip(self._class_indexes, plan.flows, strict=True):
            self._totals[index, :2] += flow.count_submissions(plan.end), flow.count_bytes(plan.end)
        counts = [flow.count_submissions(plan.end) for flow in plan.flows]
        self._undelivered_counts = np.array(counts, np.int64)
        self._offsets = np.append(0, self._undelivered_counts.cumsum())
        self._delivery_times = np.full(sum(counts), NEVER) if records_deliveries else None
        self._missing_sizes: IntArray | None = None  # like the times, once a delivery lacks bytes
        self._missed_traffic = MissedTrafficMeter(plan)
        self._histograms = np.zeros((len(self._classes), _BUCKET_COUNT), np.int64)
        self._max_latency = np.zeros(len(self._classes), np.int64)
        self._max_deadline_share = np.zeros(len(self._classes))
        self._partial_counts = np.zeros(len(self._classes), np.int64)
        self._lateness = np.zeros(len(self._classes), np.int64)  # ms; a sum of ns can overflow
        self._late_share_sums = np.zeros(len(self._classes), np.int64)  # in `_SHARE_UNIT`
        self._airtime = np.zeros(len(plan.link_source), np.int64)
        self._wasted_airtime = 0
        self._burst_count = 0
        self._peak_storage = np.zeros(len(plan.nodes), np.int64)
        self._passes = find_passes(plan.contacts)
        self._pass_keys = self._passes.link + self._passes.start / (plan.end + 1)
        self._pass_bytes = np.zeros((len(PRIORITY_NAMES), len(self._pass_keys)), np.int64)
        self._is_pass_used = np.zeros(len(self._pass_keys), np.bool_)
        self._uncommitted = {crash.node: b"" for crash in run_config.crashes}
        self._cancelled = CancelledSubmissions(run_config)
        self._deferred_deliveries: list[dict[str, IntArray]] = []  # until all transfers are known

    def add_rows(self, ledgers: list[bytes]) -> int:
        """Add each node's next rows. Return the number of bursts so far."""
        rows, nodes = stack_rows(
            [
                self._select_committed(node, ledger) if node in self._uncommitted else ledger
                for node, ledger in enumerate(ledgers)
            ]
        )
        transfers = select_records(rows, nodes, FORWARD)
        self._missed_traffic.add_transfers(transfers)
        if self._cancelled:
            self._cancelled.add_transfers(transfers)
            self._deferred_deliveries.append(select_records(rows, nodes, DELIVER))
        else:
            self._add_deliveries(select_records(rows, nodes, DELIVER))
        self._add_bursts(select_records(rows, nodes, TRANSMIT))
        ends = select_records(rows, nodes, END)
        np.maximum.at(self._peak_storage, ends["node"], ends["peak_storage"])
        return self._burst_count

    def _select_committed(self, node: int, ledger: bytes) -> bytes:
        """Defer the rows after the last commit, and drop the deliveries that a crash discarded."""
        rows, _ = stack_rows([self._uncommitted[node], ledger])
        markers = np.flatnonzero(np.isin(rows[:, 1], (COMMIT, CRASH, END)))
        rows, deferred = np.split(rows, [markers.max(initial=-1) + 1])
        self._uncommitted[node] = deferred.tobytes()
        next_kinds = rows[markers[markers.searchsorted(np.arange(len(rows)))], 1]
        return bytes(rows[(rows[:, 1] != DELIVER) | (next_kinds != CRASH)].tobytes())

    def _add_deliveries(self, records: dict[str, IntArray]) -> None:
        is_flow = records["stream"] < len(self._plan.flows)
        for rows, offsets in expand_in_chunks(records["count"] * is_flow, _MAX_EXPANDED_COUNT):
            self._add_submissions(records, rows, offsets)

    def _add_submissions(
        self, records: dict[str, IntArray], rows: IntArray, offsets: IntArray
    ) -> None:
        """Add submission `offsets[i]` of the `DELIVER` record `rows[i]`, for each `i`."""
        flows, numbers = records["stream"][rows], records["first"][rows] + offsets
        if self._cancelled:
            is_kept = ~self._cancelled.contains(flows, numbers)
            rows, flows, numbers = rows[is_kept], flows[is_kept], numbers[is_kept]
        np.subtract.at(self._undelivered_counts, flows, 1)
        if self._delivery_times is not None:
            self._delivery_times[self._offsets[flows] + numbers] = records["time"][rows]
        submissions = self._submissions.find_submissions(flows, numbers)
        classes, latency = self._class_indexes[flows], records["time"][rows] - submissions.time
        late = (latency > submissions.deadline).astype(np.int64)
        self._missed_traffic.add_timely_deliveries(flows[late == 0], numbers[late == 0])
        missing_sizes = records["missing_size"][rows]
        if self._delivery_times is not None and missing_sizes.any():
            if self._missing_sizes is None:
                self._missing_sizes = np.zeros_like(self._delivery_times)
            self._missing_sizes[self._offsets[flows] + numbers] = missing_sizes
        sizes = submissions.size - missing_sizes
        columns = np.ones_like(late), sizes, late, late * sizes
        for index, column in enumerate(columns, 2):
            np.add.at(self._totals[:, index], classes, column)
        np.add.at(self._partial_counts, classes[(missing_sizes > 0) & (late == 0)], 1)
        late_rows = np.flatnonzero(late)
        lateness = latency[late_rows] - submissions.deadline[late_rows]
        np.add.at(self._lateness, classes[late_rows], lateness // MILLISECOND)
        late_shares = (lateness / latency[late_rows] / _SHARE_UNIT).astype(np.int64)
        np.add.at(self._late_share_sums, classes[late_rows], late_shares)
        buckets = (np.log(latency.clip(1)) / _BUCKET_WIDTH).astype(np.int64)
        np.add.at(self._histograms.reshape(-1), classes * _BUCKET_COUNT + buckets, 1)
        np.maximum.at(self._max_latency, classes, latency)
        shares = latency / submissions.deadline * (submissions.deadline < NEVER)
        np.maximum.at(self._max_deadline_share, classes, shares)

    def _add_bursts(self, records: dict[str, IntArray]) -> None:
        airtime, is_first = records["end"] - records["start"], records["use"] == USE_FIRST
        self._burst_count += len(airtime)
        np.add.at(self._airtime, records["link"], airtime)
        self._wasted_airtime += int(airtime[~is_first].sum())
        is_data = is_first & (records["priority"] < len(PRIORITY_NAMES))
        keys = records["link"] + records["start"] / (self._plan.end + 1)
        passes = self._pass_keys.searchsorted(keys, "right") - 1
        self._is_pass_used[passes] = True
        priorities, sizes = records["priority"][is_data], records["data_size"][is_data]
        np.add.at(self._pass_bytes, (priorities, passes[is_data]), sizes)

    def _find_critical_passes(self, is_scheduled: NDArray[np.bool_]) -> list[Pass]:
        """Rank the passes by their bytes times the wait for the sender's next used pass.

        Those with only repairs, reports or custody signals come last, in order of time.
        """
        plan, passes = self._plan, self._passes
        senders = plan.link_source[passes.link]
        ranks: list[tuple[int, int]] = []
        for sizes in self._pass_bytes:
            rows = np.flatnonzero((sizes > 0) & is_scheduled)
            rows = rows[np.lexsort((passes.start[rows], senders[rows]))]
            has_successor = np.diff(senders[rows], append=-1) == 0
            waits = np.diff(passes.start[rows], append=0) * has_successor
            costs = sizes[rows] * np.maximum(waits, (passes.end - passes.start)[rows]).astype(float)
            ranks += enumerate(rows[np.argsort(-costs)][:CRITICAL_PASSES_PER_PRIORITY].tolist())
        other_rows = np.flatnonzero(self._is_pass_used & is_scheduled & ~self._pass_bytes.any(0))
        other_rows = other_rows[passes.start[other_rows].argsort(kind="stable")]
        ranked_rows = [row for _, row in sorted(ranks)]
        ranked_rows += other_rows[:CRITICAL_PASSES_PER_PRIORITY].tolist()
        return [
            Pass(passes.link.item(row), passes.start.item(row), passes.end.item(row))
            for row in dict.fromkeys(ranked_rows)
        ]

    def _summarize_classes(self, name: str, priority: int, indexes: list[int]) -> ClassOutcome:
        histogram = self._histograms[indexes].sum(axis=0)
        count, max_latency = histogram.sum(), int(self._max_latency[indexes].max(initial=0))
        median, p99 = _BUCKET_VALUES[histogram.cumsum().searchsorted([0.5 * count, 0.99 * count])]
        mean = (histogram * _BUCKET_VALUES).sum() / max(1, count)
        values = self._totals[indexes].sum(axis=0).tolist()
        values += [min(max_latency, int(value)) for value in (mean, median, p99, max_latency)]
        values.append(float(self._max_deadline_share[indexes].max(initial=0)))
        values.append(int(self._partial_counts[indexes].sum()))
        values.append(min(NEVER, int(self._lateness[indexes].sum()) * MILLISECOND))
        values.append(int(self._late_share_sums[indexes].sum()) * _SHARE_UNIT)
        return ClassOutcome(name, priority, *values)

    def build_deliveries(self) -> Deliveries | None:
        """Call this after `build_outcome`."""
        if self._delivery_times is None:
            return None
        names = [flow.name for flow in self._plan.flows]
        return Deliveries.encode_times(
            names, self._offsets, self._delivery_times, self._missing_sizes
        )

    def build_prefix_outcome(self, end: int) -> PrefixOutcome | None:
        """Return None if a delivery may be cancelled later, or if one was partial."""
        if self._cancelled or self._partial_counts.any():
            return None
        return self._missed_traffic.measure_prefix(end)

    def build_outcome(self) -> Outcome:
        self._cancelled.simulate_sessions()
        while self._deferred_deliveries:
            self._add_deliveries(self._deferred_deliveries.pop())
        plan, classes = self._plan, list(enumerate(self._classes))
        sent_bytes = np.zeros(len(plan.nodes), np.int64)
        np.add.at(sent_bytes, plan.link_source[self._passes.link], self._pass_bytes.sum(axis=0))
        is_scheduled = ~find_permanent_rows(plan, self._passes)
        return Outcome(
            priorities=[
                self._summarize_classes(
                    name, priority, [index for index, key in classes if key[1] == priority]
                )
                for priority, name in enumerate(PRIORITY_NAMES)
            ],
            classes=[self._summarize_classes(*key, [index]) for index, key in classes],
            undelivered_counts=self._undelivered_counts.tolist(),
            airtime=self._airtime.tolist(),
            wasted_airtime=self._wasted_airtime,
            sent_bytes=sent_bytes.tolist(),
            peak_storage=self._peak_storage.tolist(),
            critical_passes=self._find_critical_passes(is_scheduled),
            used_pass_count=int((self._is_pass_used & is_scheduled).sum()),
            burst_count=self._burst_count,
            missed_ranges=self._missed_traffic.list_ranges(),
            first_cancellation=self._cancelled.first_session,
        )
