"""What the tuner measures in one replay's ledger."""

from collections.abc import Callable, Mapping

import msgspec
import numpy as np

from lighttime.ledger.schema import (
    CANCEL,
    CANCELLED_NO_ROOM,
    DECLINE,
    DELIVER,
    END,
    FIELDS,
    FORWARD,
    REFUSE,
    RELEASE,
    RESERVE,
    ROW_WIDTH,
    STORE,
    TRANSMIT,
    USE_FIRST,
)
from lighttime.plan.arrays import expand_counts
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.tuner.windows import PERIOD_COUNT, PeriodGrid

# Returns all records of one kind as columns: "node", "time" and the kind's fields.
RecordReader = Callable[[int], Mapping[str, IntArray]]


class Outcome(msgspec.Struct, frozen=True):
    offered_bytes: int
    delivered_bytes: int
    undelivered_counts: list[int]  # submissions per flow
    refused_counts: list[int]  # those among them that the source did not accept
    airtime: list[int]  # per link
    link_waste: list[int]  # `wasted_airtime` per link
    wasted_airtime: int  # of repairs, retransmissions and control segments
    retransmitted_bytes: list[int]  # per flow, in repeated custody transfers
    declined_bytes: list[int]  # per node: received, but not stored for lack of space
    p99_latency: int
    max_latency: list[int]  # per flow
    peak_storage: list[int]  # per node
    # Per flow and period of `tuner.windows`, in ascending order: the submissions not delivered.
    undelivered_by_period: list[dict[int, int]] = []
    demand_periods: list[int] = []  # the period in which each of `demands` arises
    decline_periods: list[list[int]] = []  # per node: the periods with `declined_bytes`

    @property
    def undelivered_bytes(self) -> int:
        return self.offered_bytes - self.delivered_bytes

    @property
    def is_complete(self) -> bool:
        return not any(self.undelivered_counts)

    @property
    def is_lossless(self) -> bool:
        """Whether every accepted submission was delivered."""
        return self.undelivered_counts == self.refused_counts

    @property
    def biased_waste(self) -> float:
        """Wasted airtime plus 0.2% of all airtime, so that ratios ignore negligible waste."""
        return self.wasted_airtime + 0.002 * sum(self.airtime)

    def is_as_good_as(self, reference: "Outcome", max_waste_ratio: float) -> bool:
        """Return whether delivery is complete, with waste bounded relative to `reference`."""
        return self.is_complete and self.biased_waste <= max_waste_ratio * reference.biased_waste

    @property
    def demands(self) -> list[int]:
        """The use of each limit, in the order of `solvers.derived.list_limit_keys`."""
        return self.max_latency + self.peak_storage


def create_row_reader(ledgers: list[bytes]) -> RecordReader:
    """Return a reader of the raw ledger rows of each node."""
    tables = [np.frombuffer(rows, dtype=np.int64).reshape(-1, ROW_WIDTH) for rows in ledgers]
    kinds = [table[:, 1].astype(np.int8) for table in tables]

    def read_records(kind: int) -> dict[str, IntArray]:
        parts = [table[column == kind] for table, column in zip(tables, kinds, strict=True)]
        columns = dict(zip(("time", "kind", *FIELDS[kind]), np.concatenate(parts).T, strict=False))
        return columns | {"node": np.arange(len(parts)).repeat([len(part) for part in parts])}

    return read_records


def _sum_by_index(indexes: IntArray, values: IntArray, length: int) -> list[int]:
    """Return the sum of `values` for each index below `length`."""
    sums = np.zeros(length + 1, dtype=np.int64)
    np.add.at(sums, np.minimum(indexes, length), values)
    return [int(value) for value in sums[:length]]


def _measure_declines(
    plan: Plan, grid: PeriodGrid, forwards: Mapping[str, IntArray], read_records: RecordReader
) -> tuple[list[int], list[list[int]]]:
    """Return `declined_bytes` and `decline_periods`.

    A full node declines single bundles, or cancels the session of a whole block.
    """
    cancels, declines = read_records(CANCEL), read_records(DECLINE)
    has_no_room = (cancels["reason"] == CANCELLED_NO_ROOM) & (cancels["is_sender"] == 0)
    is_cancelled = np.zeros(len(forwards["node"]), dtype=np.bool_)
    for sender in np.unique(cancels["peer"][has_no_room]):
        sessions = cancels["session"][has_no_room & (cancels["peer"] == sender)]
        is_cancelled |= (forwards["node"] == sender) & np.isin(forwards["session"], sessions)
    nodes = np.append(forwards["peer"][is_cancelled], declines["node"])
    sizes = (forwards["count"] * forwards["length"])[is_cancelled]
    sizes = np.append(sizes, declines["count"] * declines["length"])
    has_declined = np.zeros((len(plan.nodes), PERIOD_COUNT), dtype=np.bool_)
    for records, rows in (cancels, has_no_room), (declines, declines["count"] > 0):
        has_declined[records["node"][rows], grid.find_periods(records["time"][rows])] = True
    periods = [np.flatnonzero(row).tolist() for row in has_declined]
    return _sum_by_index(nodes, sizes, len(plan.nodes)), periods


def _find_peak_times(node_count: int, read_records: RecordReader) -> list[int]:
    """Return when the payloads and partial blocks of each node take the most storage."""
    stores, releases, reservations = map(read_records, (STORE, RELEASE, RESERVE))
    changes = (
        (stores["node"], stores["time"], stores["count"] * stores["length"]),
        (releases["node"], releases["time"], -releases["count"] * releases["length"]),
        (reservations["node"], reservations["time"], reservations["size"]),
    )
    nodes, times, sizes = map(np.concatenate, zip(*changes, strict=True))
    order = np.lexsort((times, nodes))
    return [
        int(times[rows[sizes[rows].cumsum().argmax()]]) if len(rows) else 0
        for rows in np.split(order, nodes[order].searchsorted(np.arange(1, node_count)))
    ]


def _count_undelivered(
    plan: Plan, grid: PeriodGrid, flow: Flow, delivered_times: IntArray
) -> dict[int, int]:
    """`delivered_times` are the creation times of the delivered submissions of `flow`."""
    offered_times = flow.start + flow.interval * np.arange(flow.count_submissions(plan.end))
    offered, delivered = (
        np.bincount(grid.find_periods(times), minlength=PERIOD_COUNT)
        for times in (offered_times, delivered_times)
    )
    return {period: count for period, count in enumerate((offered - delivered).tolist()) if count}


def measure_outcome(
    plan: Plan, read_records: RecordReader, grid: PeriodGrid | None = None
) -> Outcome:
    """If `plan` is restricted to a window, `grid` is that of the whole plan."""
    grid = grid or PeriodGrid(plan)
    flows = [
        (flow.start, flow.interval, flow.size, flow.count_submissions(plan.end))
        for flow in plan.flows
    ]
    start, interval, size, offered = np.array(flows, dtype=np.int64).reshape(-1, 4).T
    deliveries = read_records(DELIVER)
    record, offset = expand_counts(deliveries["count"] * (deliveries["stream"] < len(flows)))
    flow = deliveries["stream"][record]
    created = start[flow] + (deliveries["first"][record] + offset) * interval[flow]
    latency = deliveries["time"][record] - created
    delivered = np.bincount(flow, minlength=len(flows))
    max_latency = np.zeros(len(flows), dtype=np.int64)
    np.maximum.at(max_latency, flow, latency)
    is_slowest = latency == max_latency[flow]
    slowest_times = np.zeros(len(flows), dtype=np.int64)
    slowest_times[flow[is_slowest]] = created[is_slowest]
    peak_times = _find_peak_times(len(plan.nodes), read_records)

    forwards = read_records(FORWARD)
    repeated_sizes = (forwards["attempt"] > 0) * forwards["count"] * forwards["length"]
    declined_bytes, decline_periods = _measure_declines(plan, grid, forwards, read_records)
    refusals = read_records(REFUSE)
    bursts = read_records(TRANSMIT)
    burst_airtime = bursts["end"] - bursts["start"]
    burst_waste = burst_airtime * (bursts["use"] != USE_FIRST)
    ends = read_records(END)
    peak_storage = np.zeros(len(plan.nodes), dtype=np.int64)
    np.maximum.at(peak_storage, ends["node"], ends["peak_storage"])
    return Outcome(
        offered_bytes=int(offered @ size),
        delivered_bytes=int(delivered @ size),
        undelivered_counts=(offered - delivered).tolist(),
        refused_counts=_sum_by_index(refusals["stream"], refusals["count"], len(flows)),
        airtime=_sum_by_index(bursts["link"], burst_airtime, len(plan.link_source)),
        link_waste=_sum_by_index(bursts["link"], burst_waste, len(plan.link_source)),
        wasted_airtime=int(burst_waste.sum()),
        retransmitted_bytes=_sum_by_index(forwards["stream"], repeated_sizes, len(flows)),
        declined_bytes=declined_bytes,
        p99_latency=int(np.quantile(latency, 0.99)) if len(latency) else 0,
        max_latency=max_latency.tolist(),
        peak_storage=peak_storage.tolist(),
        undelivered_by_period=[
            _count_undelivered(plan, grid, item, created[flow == index])
            if delivered[index] < offered[index]
            else {}
            for index, item in enumerate(plan.flows)
        ],
        demand_periods=grid.find_periods(np.append(slowest_times, peak_times)).tolist(),
        decline_periods=decline_periods,
    )
