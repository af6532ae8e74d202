"""Where the earlier revisions of a plan have left its traffic (journal/plan-revisions.md).

A revision is planned from there. Planning the whole forecast again would assume another past.
"""

from bisect import bisect_right
from collections import defaultdict
from dataclasses import replace
from heapq import heappop, heappush
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs

from lighttime.plan.constants import BUNDLE_HEADER_SIZE, EXPEDITED, NEVER
from lighttime.plan.model import Endpoint, Flow, IntArray, Plan, SubmissionList
from lighttime.plan.submissions import attach_submissions
from lighttime.protocol.routing.graph import END, LINK, START, WINDOW_OFFSET, index_windows
from lighttime.protocol.routing.policies import PolicyRestrictions
from lighttime.protocol.routing.quotas import QuotaTable
from lighttime.protocol.routing.reservations import Reservation, load_reservations
from lighttime.protocol.routing.search import RouteSearch
from lighttime.protocol.routing.window import GraphWindow

# The past traffic moves in about this many ranges. Reservations are for fewer submissions.
_RANGE_COUNT: Final = 4000
_MIN_FLOW_RANGE_COUNT: Final = 4
# Above this many stored submissions, neighboring ones share a row. Only quotas plan for so many.
_MAX_ROW_COUNT: Final = 100_000


class PlannedPast(NamedTuple):
    """`tables[i]` were in force from `times[i]` on, and the new revision is from `times[-1]` on."""

    times: list[int]
    tables: list[dict[str, IntArray]]

    def has_table(self, name: str) -> bool:
        return any(name in item for item in self.tables)


class _Range(NamedTuple):
    """Submissions `first:end` of `stream`, ready at `node` at `time` after `depth` hops."""

    stream: int
    first: int
    end: int
    size: int
    expiry: int
    node: int
    time: int
    depth: int = 0


class _Hop(NamedTuple):
    receiver: int
    end: int  # of the transmission
    arrival: int


class _Revision:
    """Forwards ranges as the nodes would under `tables`, in transfers that start before `end`."""

    def __init__(
        self,
        plan: Plan,
        tables: dict[str, IntArray],
        processing_delay: int,
        end: int,
        airtimes: dict[tuple[int, int], int],
    ) -> None:
        """`airtimes` has what earlier ranges take in any revision, by a window's link and start."""
        self.end = end
        self._plan, self._tables = plan, tables
        self._search = RouteSearch(tables, processing_delay)
        self._policies = PolicyRestrictions(plan, self._search)
        self._airtimes = airtimes
        self.transfer_ends: dict[int, int] = {}  # by link: that of its last transfer
        self._quotas: dict[int, QuotaTable] = {}  # by node
        self._reservations: dict[int, dict[tuple[int, int, int], Reservation]] = {}  # by node
        quotas = tables.get("quotas", np.empty((2, 0), np.int64))
        self._quota_pairs = set(zip(*quotas[:2].tolist(), strict=True))  # (node, destination)

    def find_reservation(self, item: _Range) -> Reservation | None:
        if (node := item.node) not in self._reservations:
            self._reservations[node] = load_reservations(self._tables.get("reservations"), node)
        return self._reservations[node].get((item.stream, item.first, item.depth))

    def list_reservation_columns(self, item: _Range) -> list[list[int]]:
        """Return the column of "reservations" for the next hop of `item`, if it has one."""
        if self.find_reservation(item) is None:
            return []
        table, key = self._tables["reservations"], (item.node, item.stream, item.first, item.depth)
        is_equal = np.asarray(np.array(key) == table[:4].T).all(axis=1)
        columns: list[list[int]] = table.T[is_equal].tolist()
        return columns

    def take_hop(self, item: _Range) -> _Hop | None:
        """Return the next hop of `item`, or None if it stays at its node."""
        node, flow = item.node, self._plan.flows[item.stream]
        if node not in self._quotas:
            self._quotas[node] = QuotaTable(self._tables.get("quotas"), node, self._search)
        if reservation := self.find_reservation(item):
            time = max(item.time, reservation.release_time)
            return self._send_to_neighbor(item, reservation.next_hop, time)
        if flow.priority != EXPEDITED and (node, flow.destination.node) in self._quota_pairs:
            return self._follow_quota(item, flow)
        return self._follow_cheapest_route(item, flow)

    def _follow_quota(self, item: _Range, flow: Flow) -> _Hop | None:
        for quota in reversed(self._quotas[item.node].list_quotas(0, flow.destination.node)):
            if quota.end > item.time and quota.arrival <= item.expiry:
                quota.size -= item.size
                receiver = self._search.get_receiver(quota.window)
                return self._send_to_neighbor(item, receiver, max(item.time, quota.start))
        return None

    def _send_to_neighbor(self, item: _Range, receiver: int, time: int) -> _Hop | None:
        """Use the first idle airtime from `time` on, as a node does, even if a later is planned."""
        size = item.size
        while (window := self._find_idle_window(item.node, receiver, time)) >= 0:
            hop, size = self._book_window(window, time, size)
            if not size:
                return hop
            time = self._search.tables.ends[window]
        return None

    def _find_idle_window(self, node: int, receiver: int, time: int) -> int:
        offsets, ends = self._search.links[WINDOW_OFFSET], self._search.tables.ends
        departure, window = self.end, -1
        for link in self._plan.find_links(node, receiver):
            first = bisect_right(ends, time, offsets[link], offsets[link + 1])
            for index in range(first, offsets[link + 1]):
                if (start := self._find_departure(index, time)) < ends[index]:
                    departure, window = min((departure, window), (start, index))
                    break
        return window

    def _follow_cheapest_route(self, item: _Range, flow: Flow) -> _Hop | None:
        excluded = dict(self._policies.get_flow_restrictions(flow) or {})
        hop_cost = self._tables["hop_costs"].item(int(flow.priority == EXPEDITED))
        while route := self._search.find_route(
            item.node,
            flow.destination.node,
            item.time,
            ready_times=excluded,
            hop_cost=hop_cost,
            deadline=item.expiry,
        )[1]:
            departure = self._find_departure(route[0], item.time)
            if departure < min(self.end, self._search.tables.ends[route[0]]):
                return self._send_to_neighbor(item, self._search.get_receiver(route[0]), departure)
            if departure >= self.end:
                break
            excluded[route[0]] = NEVER
        return None

    def _find_departure(self, index: int, time: int) -> int:
        key = self._get_window_key(index)
        return max(time, key[1] + self._airtimes[key])

    def _get_window_key(self, index: int) -> tuple[int, int]:
        return self._search.windows.item(LINK, index), int(self._search.tables.starts[index])

    def _book_window(self, index: int, time: int, size: int) -> tuple[_Hop, int]:
        """Return the hop, and the part of `size` that does not fit before the window's end."""
        window, departure = GraphWindow(self._search, index), self._find_departure(index, time)
        airtime = int(size * window.byte_time)
        excess = max(0, departure + airtime - window.end)
        key, end = self._get_window_key(index), departure + airtime - excess
        self._airtimes[key] += airtime - excess
        self.transfer_ends[key[0]] = max(end, self.transfer_ends.get(key[0], 0))
        hop = _Hop(window.receiver, end, end + window.latency)
        return hop, excess and int(excess / window.byte_time)


def _list_ranges(plan: Plan, time: int) -> list[_Range]:
    """Return the submissions before `time` at their sources, in the order of their service."""
    counts = [flow.count_submissions(time) for flow in plan.flows]
    total_size = max(1, sum(flow.count_bytes(time) for flow in plan.flows))
    ranges, is_sparse = [], sum(counts) <= _RANGE_COUNT
    for stream, (flow, count) in enumerate(zip(plan.flows, counts, strict=True)):
        range_count = _MIN_FLOW_RANGE_COUNT + _RANGE_COUNT * flow.count_bytes(time) // total_size
        range_count = count if is_sparse else min(count, range_count)
        bounds = np.arange(range_count + 1) * count // max(1, range_count)
        first, end = bounds[:-1], bounds[1:]
        sizes = np.diff(flow.sum_sizes(bounds) + BUNDLE_HEADER_SIZE * bounds)
        times = flow.get_times((first + end) // 2)
        expiries = (times + flow.get_lifetimes((first + end) // 2)).clip(max=plan.end)
        rows = np.column_stack([first, end, sizes, expiries, times.clip(0)]).tolist()
        ranges += [
            _Range(stream, start, stop, size, expiry, flow.source.node, ready_time)
            for start, stop, size, expiry, ready_time in rows
        ]
    return sorted(ranges, key=lambda item: (-plan.flows[item.stream].priority, item.time))


class _State(NamedTuple):
    """The traffic when the new revision begins."""

    ranges: list[_Range]  # that are still on their way
    # Of the transfers in progress: their end by link, and their columns of "reservations".
    transfer_ends: dict[int, int]
    reservations: list[list[int]]


def _locate_ranges(plan: Plan, processing_delay: int, past: PlannedPast) -> _State:
    airtimes: dict[tuple[int, int], int] = defaultdict(int)
    revisions = [
        _Revision(plan, tables, processing_delay, end, airtimes)
        for tables, end in zip(past.tables, past.times[1:], strict=True)
    ]
    located: dict[int, _Range] = {}  # by rank in `_list_ranges`
    reservations: list[list[int]] = []
    pending: list[tuple[int, int, int, _Range]] = []  # a heap

    def queue_range(rank: int, item: _Range) -> None:
        """A link sends reserved submissions by their due times, and the others after them."""
        if item.node == plan.flows[item.stream].destination.node or item.time >= item.expiry:
            return
        if item.time >= past.times[-1]:
            located[rank] = item
            return
        index = bisect_right(past.times, item.time) - 1
        reservation = revisions[index].find_reservation(item)
        heappush(pending, (index, reservation.due_time if reservation else NEVER, rank, item))

    for rank, item in enumerate(_list_ranges(plan, past.times[-1])):
        queue_range(rank, item)
    while pending:
        index, _, rank, item = heappop(pending)
        if hop := revisions[index].take_hop(item) if item.depth < 2 * len(plan.nodes) else None:
            if hop.end > past.times[-1]:
                reservations += revisions[index].list_reservation_columns(item)
            item = item._replace(node=hop.receiver, time=hop.arrival, depth=item.depth + 1)
        else:
            item = item._replace(time=revisions[index].end)
        queue_range(rank, item)
    ends = sorted(item for revision in revisions for item in revision.transfer_ends.items())
    transfer_ends = {link: end for link, end in ends if end > past.times[-1]}
    return _State([*located.values()], transfer_ends, reservations)


def _has_contact(plan: Plan, sender: int, receiver: int, time: int) -> bool:
    contacts = plan.contacts
    rows = (slice(*contacts.offsets[link : link + 2]) for link in plan.find_links(sender, receiver))
    return any(((contacts.start[i] <= time) & (time < contacts.end[i])).any() for i in rows)


class RemainingTraffic:
    """`plan` has the flows' later submissions, and a flow per stream and node for the earlier ones.

    `streams` has the original stream of each of its flows.
    """

    def __init__(self, plan: Plan, processing_delay: int, past: PlannedPast) -> None:
        time = past.times[-1]
        flows, self.streams = [], []
        # By flow: the first original sequence number, or each row's number and hop count.
        self._origins: list[int | IntArray] = []
        for stream, flow in enumerate(plan.flows):
            if flow.count_submissions(time) < flow.count_submissions(plan.end):
                flows.append(flow.select_period(time, plan.end))
                self.streams.append(stream)
                self._origins.append(flow.count_submissions(time))
        groups: dict[tuple[int, int], list[_Range]] = defaultdict(list)
        located, self._transfer_ends, columns = _locate_ranges(plan, processing_delay, past)
        # The new revision may have cancelled the rest of a transfer's pass.
        self._open_reservations = [
            column for column in columns if _has_contact(plan, column[0], column[4], time)
        ]
        for item in located:
            groups[item.stream, item.node].append(item)
        count = sum(item.end - item.first for ranges in groups.values() for item in ranges)
        step = 1 + count // _MAX_ROW_COUNT
        for (stream, node), ranges in sorted(groups.items()):
            flow, origins = _build_stored_flow(plan.flows[stream], node, ranges, step)
            flows.append(flow)
            self.streams.append(stream)
            self._origins.append(origins)
        self.plan = replace(plan, flows=flows)

    def remove_busy_airtime(self, search: RouteSearch, tables: dict[str, IntArray]) -> RouteSearch:
        """Return `search` of `tables` without the airtime of the transfers in progress."""
        if not self._open_reservations:  # under quotas, the past has no location for a submission
            return search
        windows = tables["windows"].copy()
        ends = np.zeros(len(self.plan.link_source), np.int64)
        ends[list(self._transfer_ends)] = list(self._transfer_ends.values())
        windows[START] = ends[windows[LINK]].clip(windows[START], windows[END] - 1)
        tables = tables | {"windows": windows} | index_windows(self.plan, windows)
        return RouteSearch(tables, search.processing_delay)

    def restore_identities(self, reservations: IntArray) -> IntArray:
        """Return `reservations` for `plan`, with the run's streams, sequence numbers and depths.

        A transfer in progress keeps its reservation, which its unsent fragments still need.
        """
        rows = reservations.T.tolist()
        for row in rows:
            origins = self._origins[row[1]]
            sequence, depth = (
                (origins + row[2], 0) if isinstance(origins, int) else origins[:, row[2]].tolist()
            )
            row[1:4] = self.streams[row[1]], sequence, depth + row[3]
        return np.array(sorted(rows + self._open_reservations), dtype=np.int64).T.copy()


def _build_stored_flow(
    flow: Flow, node: int, ranges: list[_Range], step: int
) -> tuple[Flow, IntArray]:
    """Return `ranges` at `node` in rows of `step` submissions, and their numbers and hop counts."""
    ranges = sorted(ranges, key=lambda item: (item.time, item.first))
    parts = [np.arange(item.first, item.end, step) for item in ranges]
    numbers, columns = np.concatenate(parts), [(item.time, item.depth, item.end) for item in ranges]
    times, depths, ends = np.repeat(columns, list(map(len, parts)), axis=0).T
    sizes = flow.sum_sizes(np.minimum(numbers + step, ends)) - flow.sum_sizes(numbers)
    ages = times - flow.get_times(numbers)
    lifetimes, deadlines = (
        np.where(column < NEVER, (column - ages).clip(1), NEVER)
        for column in (flow.get_lifetimes(numbers), flow.get_deadlines(numbers))
    )
    rows = SubmissionList(times.copy(), sizes, lifetimes, deadlines)
    stored = structs.replace(
        flow,
        name=f"{flow.name}@{node}",
        source=Endpoint(node, 0),
        original_source=flow.bundle_source,
        retry=False,
    )
    return attach_submissions(stored, rows), np.array([numbers, depths])
