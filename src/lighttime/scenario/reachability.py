"""Warnings about flows that the planned contacts cannot deliver, whatever the other traffic."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from lighttime.plan.arrays import sort_unique
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, NEVER, SECOND
from lighttime.plan.model import FloatArray, Flow, IntArray, Plan, Policy
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, describe_size
from lighttime.solvers.arrivals import FlowArrivals, LinkMasks
from lighttime.solvers.route_index import RouteIndex

_MAX_SEARCH_WORK: Final = 50_000_000  # link visits, shared by all flows
_NODE_WORK: Final = 8  # the link visits that take as long as a visit to a node
_MAX_SAMPLES_PER_FLOW: Final = 500
_MAX_SAMPLES_PER_SOURCE: Final = 5000


def list_policies(plan: Plan, flow: Flow) -> list[Policy]:
    endpoints = (flow.bundle_source, flow.destination)
    return [policy for policy in plan.policies if (policy.source, policy.destination) == endpoints]


def _spread_indexes(count: int, limit: int) -> IntArray:
    """Return at most `limit` evenly spaced indexes below `count`."""
    sample_count = min(count, limit)
    return np.arange(sample_count) * (count - 1) // max(1, sample_count - 1)


def _describe_range(durations: IntArray) -> str:
    return " to ".join(dict.fromkeys(map(describe_duration, (durations.min(), durations.max()))))


def _describe_limits(key: str, limits: IntArray) -> str:
    """Return a subject and its verb. The rows of a list can have different `limits`."""
    text = _describe_range(limits)
    return f"the {key}s of {text} are" if " to " in text else f"the {key} of {text} is"


class _CumulativeVolume:
    """The bytes that the planned contacts of `links` can carry up to each time."""

    def __init__(self, plan: Plan, links: Sequence[int]) -> None:
        table = plan.contacts
        rows = np.concatenate([np.arange(*table.offsets[link : link + 2]) for link in links])
        times = np.concatenate([[0], table.start[rows], table.end[rows]]).clip(0, plan.end)
        order = times.argsort(kind="stable")
        rates = np.concatenate([[0], table.rate[rows], -table.rate[rows]])[order].cumsum()
        self._seconds = times[order] / SECOND
        self._sizes = np.append(0, (rates[:-1] / 8 * np.diff(self._seconds)).cumsum())

    def measure_between(self, starts: IntArray, ends: IntArray) -> FloatArray:
        sizes = np.interp(np.array([starts, ends]) / SECOND, self._seconds, self._sizes)
        return np.asarray(sizes[1] - sizes[0])


class _SourceChecker:
    """Checks flows with one source and equal policies, which share their route searches."""

    def __init__(
        self,
        plan: Plan,
        flows: list[Flow],
        routes: RouteIndex,
        report_routes: RouteIndex,
        sample_count: int,
    ) -> None:
        self._plan = plan
        self._volumes: dict[tuple[int, bool], _CumulativeVolume] = {}  # by node and `is_source`
        self._routes, self._report_routes = routes, report_routes
        samples = [
            flow.get_times(_spread_indexes(flow.count_submissions(plan.end), _MAX_SAMPLES_PER_FLOW))
            for flow in flows
        ]
        times = sort_unique(np.concatenate(samples))
        self._times = times[_spread_indexes(len(times), sample_count)]
        self._remaining_search_count = sample_count  # for submissions between `_times`
        self._destinations = np.array(sorted({flow.destination.node for flow in flows}))
        self._arrivals: dict[int, IntArray] = {}  # at `_destinations`, by index of `_times`

    def _bound_arrivals(self, flow: Flow, samples: IntArray, deadlines: IntArray) -> IntArray:
        """Return upper bounds on the arrivals from `_times[samples]`, exact past `deadlines`."""
        source, destination, times = flow.source.node, flow.destination.node, self._times.clip(0)
        arrivals = self._routes.bound_arrivals(np.array([source]), destination, times)
        missed = np.flatnonzero(arrivals[samples] > deadlines)
        column = self._destinations.searchsorted(destination)
        for sample in set(samples[missed].tolist()):
            if sample not in self._arrivals:
                self._arrivals[sample] = self._routes.finder.find_arrivals(
                    source, self._destinations, times[sample]
                )
            arrivals[sample] = self._arrivals[sample][column]
        if len(routed := missed[arrivals[samples[missed]] <= deadlines[missed]]):
            index = routed[len(routed) // 2]
            self._routes.record_route(source, destination, times[samples[index]], deadlines[index])
        return arrivals[samples]

    def _compute_latencies(
        self, flow: Flow, times: IntArray, limits: IntArray
    ) -> tuple[IntArray, bool]:
        """Return latencies, of which those above the least of `limits` are lower bounds.

        `limits` has one row per kind of limit. The second result is whether the latencies exceed
        every limit that the exact ones exceed.
        """
        last_arrivals = times + limits.min(axis=0)
        samples = self._times.searchsorted(times, "right") - 1
        latencies = self._bound_arrivals(flow, samples, last_arrivals) - times
        # A submission between two sampled times arrives between their arrivals.
        rows = np.flatnonzero(self._times[samples] < times)
        max_latencies = latencies.copy()
        max_latencies[rows] = NEVER
        if len(rows := rows[samples[rows] + 1 < len(self._times)]):
            arrivals = self._bound_arrivals(flow, samples[rows] + 1, last_arrivals[rows])
            max_latencies[rows] = arrivals - times[rows]
        undecided = np.flatnonzero(((latencies <= limits) & (limits < max_latencies)).any(axis=0))
        searched = undecided[: self._remaining_search_count]
        self._remaining_search_count -= len(searched)
        source, destinations = flow.source.node, np.array([flow.destination.node])
        for row in searched.tolist():
            (arrival,) = self._routes.finder.find_arrivals(source, destinations, max(0, times[row]))
            latencies[row] = arrival - times[row]
        return latencies, len(searched) == len(undecided)

    def _check_latency(self, flow: Flow, routed_count: int) -> list[str]:
        """Test the first submission after each sampled time.

        If the rows of a list have deadlines of their own, it tests all of them.
        """
        numbers = sort_unique(flow.count_before(self._times))
        if flow.submissions and flow.submissions.deadlines is not None:
            numbers = np.arange(numbers.min(), routed_count)
        numbers = numbers[numbers < routed_count]
        numbers = numbers[~flow.is_report(numbers)]
        times = flow.get_times(numbers)
        all_limits = np.array([flow.get_lifetimes(numbers) - 1, flow.get_deadlines(numbers)])
        latencies, is_exact = self._compute_latencies(flow, times, all_limits)
        for key, limits in zip(("lifetime", "deadline"), all_limits, strict=True):
            if len(late := np.flatnonzero(latencies > limits)):
                slowest = late[latencies[late].argmax()]
                return [
                    f"{_describe_limits(key, limits[late])} shorter than any planned route for "
                    f"{'' if is_exact else 'at least '}{len(late)} of {len(numbers)} submissions "
                    f"tested; they need at least {_describe_range(latencies[late])} "
                    f"(the one at {describe_duration(times[slowest])})"
                ]
        return self._check_volume(flow, numbers)

    def _check_volume(self, flow: Flow, numbers: IntArray) -> list[str]:
        """Warn if the contacts of the source or destination are too short for a deadline."""
        plan, source, destination = self._plan, flow.source.node, flow.destination.node
        numbers = numbers[flow.get_deadlines(numbers) < flow.get_lifetimes(numbers)]
        if source == destination or not len(numbers):
            return []
        times, deadlines = flow.get_times(numbers), flow.get_deadlines(numbers)
        sizes = flow.get_sizes(numbers)
        for node, is_source in ((source, True), (destination, False)):
            if (node, is_source) not in self._volumes:
                links = plan.get_outbound_links(node) if is_source else plan.get_inbound_links(node)
                self._volumes[node, is_source] = _CumulativeVolume(plan, links)
            volumes = self._volumes[node, is_source].measure_between(times, times + deadlines)
            if len(late := np.flatnonzero((sizes > volumes + 1) & (times + deadlines < plan.end))):
                first = late[0]
                return [
                    f"{_describe_limits('deadline', deadlines[late])} too short for "
                    f"{len(late)} of {len(numbers)} submissions tested; the one at "
                    f"{describe_duration(times[first])} has {describe_size(sizes[first])}, and "
                    f"{plan.nodes[node].name} can {'send' if is_source else 'receive'} only "
                    f"{describe_size(int(volumes[first]))} by then"
                ]
        return []

    def _check_return_route(self, flow: Flow) -> list[str]:
        """Warn if no neighbor of the source can send it reports and custody signals."""
        plan, source = self._plan, flow.source.node
        links = plan.get_outbound_links(source)
        peers = plan.link_destination[links.start : links.stop]
        if source == flow.destination.node or self._report_routes.has_route(
            peers, source, flow.start
        ):
            return []
        node = plan.nodes[source]
        warning = (
            f"no route leads back to {node.name}, so it never learns of a loss, and keeps each "
            "bundle until it expires"
        )
        first_expiry = min(plan.end, flow.first_expiry)
        size = flow.count_bytes(first_expiry)
        size += flow.count_submissions(first_expiry) * BUNDLE_STORAGE_OVERHEAD
        if size > node.storage_bytes:
            warning += (
                f"; that takes {describe_size(size)}, and its storage is "
                f"{describe_size(node.storage_bytes)}"
            )
        return [warning]

    def _check_size(self, flow: Flow) -> list[str]:
        subject = "the largest submission" if flow.submissions else "every submission"
        effects = {flow.destination.node: "is undeliverable", flow.source.node: "is refused"}
        return [
            f"{subject} {effect}: {describe_size(flow.max_size)} and its header exceed the "
            f"{describe_size(node.storage_bytes)} of storage on {node.name}"
            for index, effect in reversed(effects.items())
            if flow.max_size + BUNDLE_STORAGE_OVERHEAD
            > (node := self._plan.nodes[index]).storage_bytes
        ]

    def _describe_restrictions(self) -> str:
        text = "" if self._routes is self._report_routes else " under its policies"
        has_non_transit = not self._routes.finder.is_transit.all()
        return text + (" through nodes that allow `transit`" if has_non_transit else "")

    def check_flow(self, flow: Flow) -> list[str]:
        plan, nodes = self._plan, self._plan.nodes
        source, destination = flow.source.node, flow.destination.node
        count = flow.count_submissions(plan.end)
        if not count:  # the loader warns of those that neither `--duration` nor `start` empties
            return []
        warnings = self._check_size(flow)
        routed_count = count
        if not self._routes.has_route(np.array([source]), destination, flow.get_time(count - 1)):
            last_departure = self._routes.finder.list_last_departures(destination).item(source)
            routed_count = flow.count_submissions(min(plan.end, last_departure + 1))
        unreachable = (
            f"destination {nodes[destination].name} is unreachable from {nodes[source].name}"
        )
        if not routed_count:
            warnings.append(unreachable + self._describe_restrictions())
        else:
            warnings += self._check_latency(flow, routed_count) + self._check_return_route(flow)
            if routed_count < count:
                remaining_time = describe_duration(plan.end - flow.get_time(routed_count))
                warnings.append(
                    f"{unreachable} for the last {count - routed_count:,} of {count:,} "
                    f"submissions, from {remaining_time} before the plan ends"
                )
        # A bundle can expire at either end of its route.
        for node in (source, destination) if routed_count else (source,):
            if not self._report_routes.has_route(np.array([node]), flow.report_to.node, flow.start):
                warnings.append(
                    f"report-to node {nodes[flow.report_to.node].name} is unreachable from "
                    f"{nodes[node].name}, so expiry reports from there stay pending"
                )
        return warnings


def find_flow_warnings(plan: Plan, settings: Settings) -> dict[str, list[str]]:
    """Return the warnings about each flow, by name. `plan` is resolved with `settings`."""
    arrivals = FlowArrivals(plan, settings)
    groups: dict[tuple[int, LinkMasks], list[Flow]] = {}
    for flow in plan.flows:
        groups.setdefault((flow.source.node, arrivals.get_link_masks(flow)), []).append(flow)
    search_count = _MAX_SEARCH_WORK // max(
        2000, len(plan.link_source) + _NODE_WORK * len(plan.nodes)
    )

    report_routes = RouteIndex(plan, arrivals.unrestricted)
    indexes: dict[LinkMasks, RouteIndex] = {frozenset(): report_routes}
    warnings: dict[str, list[str]] = {}
    for (_, masks), flows in groups.items():
        if masks not in indexes:
            indexes[masks] = RouteIndex(plan, arrivals.get_finder(flows[0]))
        sample_count = min(
            _MAX_SAMPLES_PER_SOURCE, 1 + search_count * len(flows) // len(plan.flows)
        )
        checker = _SourceChecker(plan, flows, indexes[masks], report_routes, sample_count)
        warnings |= {flow.name: checker.check_flow(flow) for flow in flows}
    return warnings
