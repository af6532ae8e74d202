"""Finds the deadlines that could make other bytes expire (journal/delivery-before-deadlines.md).

A node knows neither the later submissions nor other nodes' load, so it cannot tell whether the
bundles that it postpones will still arrive. Samples of the whole forecast are therefore forwarded
in order of priority and due time, with margins, by nodes that see only their own windows.
"""

from bisect import bisect_right
from collections import defaultdict
from heapq import heapify, heappop, heappush
from itertools import chain, pairwise, product
from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import BULK, BUNDLE_HEADER_SIZE, EXPEDITED, NEVER, UNLIMITED
from lighttime.plan.flow_table import get_flow_table
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.protocol.forwarding.deadlines import ENDANGERED_EXPIRIES_TABLE
from lighttime.protocol.routing.graph import LINK, MAX_VOLUME, WINDOW_OFFSET
from lighttime.protocol.routing.policies import PolicyRestrictions
from lighttime.protocol.routing.search import RouteSearch, get_first_hop_key
from lighttime.protocol.routing.window import GraphWindow
from lighttime.solvers.resources import AIRTIME_FACTOR
from lighttime.solvers.route_samples import FlowSamples

_SAMPLE_COUNT: Final = 1000  # for the bytes, and as many for the submissions
# Each flow gets _RUNS_PER_LIFETIME runs of submissions per lifetime, up to _MAX_RUN_COUNT in all.
_MAX_RUN_COUNT: Final = 4000
_RUNS_PER_LIFETIME: Final = 4
_STORAGE_INTERVAL_COUNT: Final = 4096
# Once the searches exceed the sum of these, the remaining samples count as lost.
_MAX_SEARCHES_PER_SAMPLE: Final = 16
_MAX_SEARCHES_PER_WINDOW: Final = 4
# The routes through this many neighbors are searched for this many samples of a flow.
_MAX_NEIGHBOR_COUNT: Final = 4
_ALTERNATIVE_SAMPLE_COUNT: Final = 8
_NEGLIGIBLE_WAIT_DIVISOR: Final = 100  # of a sample's lifetime

_Hop = tuple[int, int]


class _Sample(NamedTuple):
    """`size` bytes of `stream` that are ready at `node` at `time`. The first fields rank them."""

    negated_priority: int
    due_time: int
    stream: int
    created: int
    expiry: int
    node: int
    time: int
    size: int
    hops: tuple[_Hop, ...] = ()  # that they have taken
    is_critical: bool = False  # they arrive in the margin of their slack, or never


def _measure_flow(plan: Plan, flow: Flow) -> int:
    return flow.count_bytes(plan.end) + BUNDLE_HEADER_SIZE * flow.count_submissions(plan.end)


def _count_short_runs(plan: Plan, stream: int) -> int:
    """Return how many runs of the flow's submissions are short against its first lifetime."""
    flow = plan.flows[stream]
    count = flow.count_submissions(plan.end)
    duration = flow.get_time(count - 1) - flow.get_time(0)
    return min(count, 1 + _RUNS_PER_LIFETIME * duration // max(1, flow.get_lifetime(0)))


def _allocate_runs(plan: Plan, streams: list[int]) -> dict[int, int]:
    """Return each stream's max-min fair share of _MAX_RUN_COUNT.

    A run has the creation time of its first submission and the expiry of its last, so a long one
    overstates their lifetime.
    """
    demands = sorted((_count_short_runs(plan, stream), stream) for stream in streams)
    run_counts: dict[int, int] = {}
    remaining_count = _MAX_RUN_COUNT
    for index, (demand, stream) in enumerate(demands):
        run_counts[stream] = min(demand, remaining_count // (len(demands) - index))
        remaining_count -= run_counts[stream]
    return run_counts


def _list_competing_streams(
    plan: Plan, search: RouteSearch, streams: list[int], flow_samples: list[FlowSamples]
) -> list[int]:
    """Return those of `streams` that leave a node on a sampled route of a flow with deadlines."""
    window_senders = plan.link_source[search.windows[LINK]]
    senders = {
        item.flow.name: set(window_senders[[*chain(*item.routes)]].tolist())
        for item in flow_samples
    }
    deadline_names = (plan.flows[stream].name for stream in get_flow_table(plan).deadline_streams)
    nodes = {node for name in deadline_names for node in senders.get(name, ())}
    return [s for s in streams if not nodes.isdisjoint(senders.get(plan.flows[s].name, ()))]


def _list_samples(plan: Plan, stream: int, max_count: int, max_size: int) -> list[_Sample]:
    """Return runs of the flow's submissions, in parts of at most `max_size` bytes."""
    flow = plan.flows[stream]
    count = flow.count_submissions(plan.end)
    run_count = min(count, max_count + _measure_flow(plan, flow) // max_size)
    bounds = np.arange(run_count + 1) * count // run_count
    sizes = np.diff(flow.sum_sizes(bounds) + BUNDLE_HEADER_SIZE * bounds)
    part_counts = -(-sizes // max_size)
    last = bounds[1:] - 1
    times, lifetimes = flow.get_times(last), flow.get_lifetimes(last)
    due_times = times + np.minimum(flow.get_deadlines(last), lifetimes)
    columns = [due_times, flow.get_times(bounds[:-1]), times + lifetimes, sizes // part_counts]
    node = flow.source.node
    return [
        _Sample(-flow.priority, due_time, stream, created, expiry, node, max(0, created), size)
        for due_time, created, expiry, size in np.repeat(columns, part_counts, axis=1).T.tolist()
    ]


class _Airtime:
    """The idle intervals of `window`."""

    def __init__(self, window: GraphWindow) -> None:
        self.window = window
        self.starts, self.ends = [window.start], [window.end]

    def book_bytes(self, time: int, limit: int, size: int) -> tuple[int, int]:
        """Book up to `size` bytes in `time:limit`. Return their number, and when they have left."""
        starts, ends, byte_time = self.starts, self.ends, AIRTIME_FACTOR * self.window.byte_time
        airtime = remaining = 1 + int(size * byte_time)
        index = bisect_right(ends, time)
        while remaining and index < len(ends) and (start := max(time, starts[index])) < limit:
            time = min(ends[index], limit, start + remaining)
            remaining -= time - start
            idle = [(starts[index], start), (time, ends[index])]
            starts[index : index + 1] = [first for first, end in idle if first < end]
            ends[index : index + 1] = [end for first, end in idle if first < end]
            index = bisect_right(ends, time)
        return size * (airtime - remaining) // airtime, time


class _Forwarding:
    """`endangered` has the samples that load delays into the margin before their expiry."""

    def __init__(self, plan: Plan, search: RouteSearch, hop_costs: list[int]) -> None:
        self._plan, self._search, self._hop_costs = plan, search, hop_costs
        self._policies = PolicyRestrictions(plan, search)
        self._airtimes: dict[int, _Airtime] = {}  # by window
        # By window without idle time: a later index, before which all windows have none either.
        self._depleted: dict[int, int] = {}
        self._interval = plan.end // _STORAGE_INTERVAL_COUNT + 1
        self._stored_sizes: dict[int, IntArray] = defaultdict(  # by relay and interval
            lambda: np.zeros(_STORAGE_INTERVAL_COUNT + 1, np.int64)
        )
        self._pending: list[_Sample] = []  # a heap
        self.flow_hops: dict[int, set[_Hop]] = defaultdict(set)  # by stream
        self.busy_hops: set[_Hop] = set()
        self.endangered: list[_Sample] = []  # whose `hops` include their route without load

    def forward_samples(self, samples: list[_Sample]) -> None:
        self._pending = samples
        heapify(samples)
        search_count = _MAX_SEARCHES_PER_SAMPLE * len(samples)
        search_count += _MAX_SEARCHES_PER_WINDOW * self._search.windows.shape[1]
        while samples:
            sample: _Sample | None = heappop(samples)
            excluded: dict[int, int] = {}
            while sample is not None:
                search_count -= 1
                route = self._find_route(sample, excluded) if search_count > 0 else []
                if route:
                    sample = self._follow_route(sample, route, excluded)
                    continue
                if sample.due_time < sample.expiry:
                    heappush(samples, sample._replace(due_time=sample.expiry))
                else:
                    self._store_sample(sample, sample.expiry)
                    self._check_arrival(sample, NEVER)
                break

    def _search_route(self, sample: _Sample, ready_times: dict[int, int]) -> tuple[int, list[int]]:
        flow = self._plan.flows[sample.stream]
        return self._search.find_route(
            sample.node,
            flow.destination.node,
            sample.time,
            ready_times=ready_times | (self._policies.get_flow_restrictions(flow) or {}),
            hop_cost=self._hop_costs[flow.priority == EXPEDITED],
            deadline=min(self._plan.end, sample.due_time),
        )

    def _find_route(self, sample: _Sample, excluded: dict[int, int]) -> list[int]:
        """Return a route whose first window has idle time; add depleted runs to `excluded`."""
        search, links = self._search, self._search.tables.window_links
        while True:
            if excluded:  # a search examines every window from its start time, even excluded ones
                if (time := self._find_first_departure(sample, excluded)) == NEVER:
                    return []
                sample = sample._replace(time=max(sample.time, time))
            route = self._search_route(sample, excluded)[1]
            if not route or route[0] not in self._depleted:
                return route
            link, index = links[route[0]], self._skip_depleted(route[0])
            is_same_link = index < len(links) and links[index] == link
            excluded[route[0]] = NEVER
            excluded[search.get_link_key(link)] = (
                search.tables.starts[index] if is_same_link else NEVER
            )

    def _find_first_departure(self, sample: _Sample, excluded: dict[int, int]) -> int:
        """Return a time before which no route of `sample` starts, or 0 without a depleted run."""
        links = self._plan.get_outbound_links(sample.node)
        times = [excluded.get(self._search.get_link_key(link)) for link in links]
        if all(time is None for time in times):
            return 0
        return min(
            self._find_useful_time(sample, link) if time is None else time
            for link, time in zip(links, times, strict=True)
        )

    def _find_useful_time(self, sample: _Sample, link: int) -> int:
        """Return the start of the current or next window of `link`, or NEVER for a dead end."""
        plan, tables = self._plan, self._search.tables
        first, end = self._search.links[WINDOW_OFFSET, link : link + 2].tolist()
        if (index := bisect_right(tables.ends, sample.time, first, end)) == end:
            return NEVER
        receiver = plan.link_destination.item(link)
        if receiver != plan.flows[sample.stream].destination.node:
            peers = map(plan.link_destination.item, plan.get_outbound_links(receiver))
            if not plan.nodes[receiver].transit or all(peer == sample.node for peer in peers):
                return NEVER
        return int(tables.starts[index])

    def _skip_depleted(self, index: int) -> int:
        """Return the first window from `index` that is not depleted, and compress the path."""
        path: list[int] = []
        while index in self._depleted:
            path.append(index)
            index = self._depleted[index]
        self._depleted.update(dict.fromkeys(path, index))
        return index

    def _follow_route(
        self, sample: _Sample, route: list[int], excluded: dict[int, int]
    ) -> _Sample | None:
        """Forward `sample` until a window lacks space; exclude that, and return what remains."""
        for index in route:
            if index not in self._airtimes:
                self._airtimes[index] = _Airtime(GraphWindow(self._search, index))
        airtimes = [self._airtimes[index] for index in route]
        limits = [min(self._plan.end, sample.due_time)]  # of each hop's arrival, the last first
        for airtime in airtimes[:0:-1]:
            limits.append(min(airtime.window.end, limits[-1] - airtime.window.latency))
        for position, airtime in enumerate(airtimes):
            window, limit = airtime.window, limits.pop() - airtime.window.latency
            hop, ready_time = (sample.node, window.receiver), max(sample.time, window.start)
            start, size = max(ready_time, excluded.get(route[position], 0)), sample.size
            retry_time = NEVER
            if limits and self._has_limited_storage(window.receiver):
                departure = max(start, airtimes[position + 1].window.start)
                size, retry_time = self._fit_storage(window.receiver, start, departure, size)
            size, time = airtime.book_bytes(start, limit, size)
            self.flow_hops[sample.stream].add(hop)
            max_wait = (sample.expiry - sample.created) // _NEGLIGIBLE_WAIT_DIVISOR
            if size < sample.size or time - ready_time > max_wait:
                self.busy_hops.add(hop)
            if not airtime.ends:
                self._depleted.setdefault(route[position], route[position] + 1)
            self._store_sample(sample._replace(size=size), time + 2 * window.latency)
            hops = (*sample.hops, hop)
            sent = sample._replace(
                node=window.receiver, time=time + window.latency, size=size, hops=hops
            )
            if size and not limits:
                self._check_arrival(sent, sent.time)
            if size < sample.size:
                if size and limits:
                    heappush(self._pending, sent)
                excluded[route[position]] = retry_time
                return sample._replace(size=sample.size - size)
            sample = sent
        return None

    def _fit_storage(self, relay: int, start: int, end: int, size: int) -> tuple[int, int]:
        """Return the part of `size` that `relay` can store in `start:end`, and when to retry."""
        first = start // self._interval
        capacity = int(self._plan.nodes[relay].bundle_capacity / AIRTIME_FACTOR)
        free_sizes = capacity - self._stored_sizes[relay][first : end // self._interval + 1]
        if (free_size := int(free_sizes.min(initial=size))) == size:
            return size, NEVER
        last = first + np.flatnonzero(free_sizes == free_size).item(-1)
        return max(0, free_size), (last + 1) * self._interval

    def _store_sample(self, sample: _Sample, end: int) -> None:
        if end >= sample.time and self._has_limited_storage(sample.node):
            intervals = slice(sample.time // self._interval, end // self._interval + 1)
            self._stored_sizes[sample.node][intervals] += sample.size

    def _has_limited_storage(self, index: int) -> bool:
        node = self._plan.nodes[index]
        return node.transit and node.bundle_capacity < UNLIMITED

    def add_alternative_hops(self, sample: _Sample) -> None:
        """Add the timely routes through other neighbors, which its source may prefer."""
        excluded: dict[int, int] = {}
        while len(excluded) < _MAX_NEIGHBOR_COUNT and (
            route := self._search_route(sample, excluded)[1]
        ):
            hops = self._list_hops(sample.node, route)
            self.flow_hops[sample.stream].update(hops)
            excluded[get_first_hop_key(hops[0][1])] = NEVER

    def _list_hops(self, node: int, route: list[int]) -> list[_Hop]:
        return list(pairwise([node, *map(self._search.get_receiver, route)]))

    def _check_arrival(self, sample: _Sample, arrival: int) -> None:
        lifetime = sample.expiry - sample.created
        if arrival <= min(self._plan.end, sample.created + lifetime / AIRTIME_FACTOR):
            return
        node = self._plan.flows[sample.stream].source.node
        original = sample._replace(node=node, time=max(0, sample.created), due_time=sample.expiry)
        idle_arrival, route = self._search_route(original, {})
        if arrival - idle_arrival > lifetime // _NEGLIGIBLE_WAIT_DIVISOR:
            hops = (*sample.hops, *self._list_hops(node, route))
            # This margin omits the wait for a pass, which does not grow with the load.
            limit = idle_arrival + (sample.expiry - idle_arrival) / AIRTIME_FACTOR
            is_critical = arrival > min(self._plan.end, limit)
            self.endangered.append(sample._replace(hops=hops, is_critical=is_critical))


class _Period(NamedTuple):
    start: int
    first_expiry: int
    last_expiry: int
    is_critical: bool


def _merge_periods(periods: list[_Period]) -> list[_Period]:
    """Return the union of `periods` as disjoint ones, in ascending order."""
    merged: list[_Period] = []
    for period in sorted(periods):
        if merged and period.start <= (last := merged[-1]).last_expiry:
            merged[-1] = _Period(
                last.start,
                min(last.first_expiry, period.first_expiry),
                max(last.last_expiry, period.last_expiry),
                last.is_critical or period.is_critical,
            )
        else:
            merged.append(period)
    return merged


def _summarize_periods(forwarding: _Forwarding) -> dict[tuple[int, _Hop], list[_Period]]:
    """Return the critical ones of the endangered samples' merged lifetimes, by priority and hop."""
    periods: dict[tuple[int, _Hop], list[_Period]] = defaultdict(list)
    for sample in forwarding.endangered:
        period = _Period(sample.created, sample.expiry, sample.expiry, sample.is_critical)
        for hop in forwarding.busy_hops.intersection(sample.hops):
            periods[-sample.negated_priority, hop].append(period)
    return {
        key: [period for period in _merge_periods(lifetimes) if period.is_critical]
        for key, lifetimes in periods.items()
    }


def find_endangered_expiries(
    plan: Plan,
    search: RouteSearch,
    hop_costs: list[int],
    flow_samples: list[FlowSamples],
    has_quotas: bool,
) -> dict[str, IntArray]:
    """Return ENDANGERED_EXPIRIES_TABLE, or no table if no deadline endangers a sample.

    A flow endangers the samples of its priority with which it shares a busy hop. If it has several
    paths, its choice also displaces lower priorities, unless quotas protect them. Expedited bundles
    take nearly the earliest route in any case.
    """
    streams = get_flow_table(plan).deadline_streams
    if not streams:
        return {}
    min_priority = min(plan.flows[stream].priority for stream in streams) if has_quotas else BULK
    sizes = {
        stream: size
        for stream, flow in enumerate(plan.flows)
        if flow.priority >= min_priority
        and flow.source.node != flow.destination.node
        and (size := _measure_flow(plan, flow))
    }
    if not 0 < sum(sizes.values()) <= MAX_VOLUME:
        return {}
    max_count = max(1, _SAMPLE_COUNT // len(sizes))
    max_size = sum(sizes.values()) // _SAMPLE_COUNT + BUNDLE_HEADER_SIZE
    forwarding = _Forwarding(plan, search, hop_costs)
    run_counts = _allocate_runs(plan, list(sizes))
    # These have the budget to themselves, so that traffic elsewhere does not lengthen their runs.
    run_counts |= _allocate_runs(
        plan, _list_competing_streams(plan, search, [*sizes], flow_samples)
    )
    samples = {
        stream: _list_samples(plan, stream, max(max_count, run_counts[stream]), max_size)
        for stream in sizes
    }
    forwarding.forward_samples([*chain(*samples.values())])
    if not forwarding.endangered:
        return {}
    periods = _summarize_periods(forwarding)
    endangered_streams = {sample.stream for sample in forwarding.endangered}
    columns: list[tuple[int, int, int]] = []
    for stream in sorted(streams & samples.keys()):
        for sample in samples[stream][:: len(samples[stream]) // _ALTERNATIVE_SAMPLE_COUNT + 1]:
            forwarding.add_alternative_hops(sample)
        flow, hops = plan.flows[stream], forwarding.flow_hops[stream]
        has_one_path = len(dict(hops)) == len(hops)
        # On a single path, it precedes the bundles of other flows that expire later in any case.
        keeps_order = has_one_path and stream not in endangered_streams
        is_isolated = has_one_path or has_quotas or flow.priority == EXPEDITED
        flow_periods = [
            period._replace(start=period.first_expiry) if keeps_order else period
            for key in product([flow.priority] if is_isolated else {BULK, flow.priority}, hops)
            for period in periods.get(key, ())
        ]
        columns += [(stream, item.start, item.last_expiry) for item in _merge_periods(flow_periods)]
    return {ENDANGERED_EXPIRIES_TABLE: np.array(columns, np.int64).T.copy()} if columns else {}
