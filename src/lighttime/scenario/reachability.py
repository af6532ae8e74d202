"""Warnings about flows that the planned contacts cannot deliver, whatever their volume."""

import bisect
from dataclasses import replace
from functools import lru_cache
from typing import Final

import msgspec
import numpy as np

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD
from lighttime.plan.model import Flow, Plan, Policy
from lighttime.plan.settings import RoutingSettings, Settings
from lighttime.plan.units import describe_duration, describe_size
from lighttime.protocol.routing.factory import create_router
from lighttime.scenario.intervals import select_rows
from lighttime.scenario.model import Scenario
from lighttime.solvers.tables import build_routing_tables

_LIFETIME_SAMPLE_COUNT: Final = 20_000  # route searches, shared by all flows
_MAX_SAMPLES_PER_FLOW: Final = 500
_MAX_CACHED_FINDERS: Final = 4  # each may hold a copy of the contacts


class ArrivalFinder:
    """Earliest arrivals of a zero-size bundle over the planned contacts."""

    def __init__(self, plan: Plan, settings: Settings) -> None:
        settings = msgspec.structs.replace(settings, routing=RoutingSettings(algorithm="cgr"))
        self._router = create_router(plan, settings, build_routing_tables(plan, settings), 0, {})

    def find_arrival(self, source: int, destination: int, time: int) -> int:
        """Return the earliest arrival of a bundle that is submitted at `time`, or `NEVER`."""
        if source == destination:
            return time
        return self._router.find_earliest_arrival(source, destination, time)[0]


def list_policies(plan: Plan, flow: Flow) -> list[Policy]:
    endpoints = (flow.source, flow.destination)
    return [policy for policy in plan.policies if (policy.source, policy.destination) == endpoints]


class FlowArrivals:
    """An `ArrivalFinder` for each flow, over the contacts that its policies permit."""

    def __init__(self, plan: Plan, settings: Settings) -> None:
        self._plan = plan
        self._settings = settings
        self.unrestricted = ArrivalFinder(plan, settings)
        self.get_finder = lru_cache(_MAX_CACHED_FINDERS)(self._create_finder)

    def _create_finder(self, flow: Flow) -> ArrivalFinder:
        plan = self._plan
        is_permitted = np.ones(len(plan.link_source), dtype=np.bool_)
        for policy in list_policies(plan, flow):
            has_listed_type = policy.link_mask >> plan.link_type & 1 == 1
            is_permitted &= has_listed_type | (plan.link_source != policy.node)
        if is_permitted.all():
            return self.unrestricted
        contacts = select_rows(plan.contacts, np.flatnonzero(is_permitted[plan.contacts.link]))
        return ArrivalFinder(replace(plan, contacts=contacts), self._settings)


def _check_lifetime(plan: Plan, flow: Flow, search: ArrivalFinder, times: range) -> list[str]:
    """Compare the lifetime with the latency of a sample of the submissions at `times`."""
    limit = min(_MAX_SAMPLES_PER_FLOW, max(2, _LIFETIME_SAMPLE_COUNT // len(plan.flows)))
    sample = {times[index * (len(times) - 1) // (limit - 1)] for index in range(limit)}
    latencies = sorted(
        (search.find_arrival(flow.source.node, flow.destination.node, time) - time, time)
        for time in sample
    )
    late_count = sum(latency >= flow.lifetime for latency, _ in latencies)
    if not late_count:
        return []
    (least, _), (greatest, slowest_time) = latencies[-late_count], latencies[-1]
    return [
        f"the lifetime of {describe_duration(flow.lifetime)} is shorter than any route for "
        f"{late_count} of {len(latencies)} submissions tested; they need from "
        f"{describe_duration(least)} to {describe_duration(greatest)} "
        f"(the one at {describe_duration(slowest_time)})"
    ]


def _check_return_route(plan: Plan, flow: Flow, search: ArrivalFinder, times: range) -> list[str]:
    """Warn if no neighbor of the source can send it reports and custody signals."""
    source, node = flow.source.node, plan.nodes[flow.source.node]
    peers = {int(plan.link_destination[link]) for link in plan.get_outbound_links(source)}
    if source == flow.destination.node or any(
        search.find_arrival(peer, source, flow.start) <= plan.end for peer in peers
    ):
        return []
    warning = (
        f"no route leads back to {node.name}, so it never learns of a loss, and keeps each bundle "
        "until it expires"
    )
    stored_count = min(len(times), flow.lifetime // flow.interval)
    size = stored_count * (flow.size + BUNDLE_STORAGE_OVERHEAD)
    if size > node.storage_bytes:
        warning += (
            f"; that takes {describe_size(size)}, and its storage is "
            f"{describe_size(node.storage_bytes)}"
        )
    return [warning]


def _check_flow(
    plan: Plan, flow: Flow, search: ArrivalFinder, report_search: ArrivalFinder
) -> list[str]:
    source, destination, report_to = flow.source.node, flow.destination.node, flow.report_to.node
    source_node = plan.nodes[source]
    times = range(flow.start, min(flow.end, plan.end), flow.interval)
    if not times:
        return ["it submits nothing, because it does not start before it ends"]
    warnings = []
    for end_node, effect in (
        (source_node, "is refused"),
        (plan.nodes[destination], "is undeliverable"),
    ):
        if flow.size + BUNDLE_STORAGE_OVERHEAD > end_node.storage_bytes:
            warnings.append(
                f"every submission {effect}: {describe_size(flow.size)} and its header exceed the "
                f"{describe_size(end_node.storage_bytes)} of storage on {end_node.name}"
            )
    # Arrival times never decrease, so the submissions with a route form a prefix.
    routed_count = bisect.bisect_right(
        times, plan.end, key=lambda time: search.find_arrival(source, destination, time)
    )
    unreachable = (
        f"destination {plan.nodes[destination].name} is unreachable from {source_node.name}"
    )
    if not routed_count:
        warnings.append(unreachable + ("" if search is report_search else " under its policies"))
    else:
        warnings += _check_lifetime(plan, flow, search, times[:routed_count])
        warnings += _check_return_route(plan, flow, report_search, times)
        if stranded := times[routed_count:]:
            warnings.append(
                f"{unreachable} for the last {len(stranded):,} of {len(times):,} submissions, "
                f"from {describe_duration(plan.end - stranded[0])} before the plan ends"
            )
    # A bundle can expire at either end of its route.
    for node in (source, destination) if routed_count else (source,):
        if report_search.find_arrival(node, report_to, flow.start) > plan.end:
            warnings.append(
                f"report-to node {plan.nodes[report_to].name} is unreachable from "
                f"{plan.nodes[node].name}, so expiry reports from there stay pending"
            )
    return warnings


def check_flows(scenario: Scenario, plan: Plan, settings: Settings) -> list[str]:
    """Return warnings about `plan`, which is `scenario.plan` resolved with `settings`."""
    if not plan.flows:
        return []
    arrivals = FlowArrivals(plan, settings)
    warnings = []
    for flow in plan.flows:
        location = scenario.flow_locations.get(flow.name, scenario.name)
        for warning in _check_flow(plan, flow, arrivals.get_finder(flow), arrivals.unrestricted):
            warnings.append(f"{location}: flow {flow.name!r}: {warning}")
    return warnings
