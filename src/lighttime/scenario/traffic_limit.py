"""The refusal of traffic whose backlog no machine could replay, such as "64 GB" for "64 kB"."""

import operator
from typing import Final

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import MIN_FRAGMENT_SIZE, choose_fragment_size
from lighttime.plan.model import FloatArray, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.scenario.model import Scenario

MAX_STRANDED_FRAGMENTS: Final = 2_000_000  # per source
MAX_TOTAL_SIZE: Final = 10**18  # of all flows; sums of bytes have 63 bits


def _measure_capacities(plan: Plan) -> FloatArray:
    """Return the bytes that all contacts of each node carry."""
    contacts = plan.contacts
    volumes = (contacts.end - contacts.start) / SECOND * contacts.rate / 8
    return np.bincount(plan.link_source[contacts.link], volumes, len(plan.nodes)).astype(np.float64)


def may_exceed_traffic_limit(plan: Plan) -> bool:
    """Return whether the result of `check_traffic_limit` depends on the routes' fragment sizes."""
    excess_sizes = -_measure_capacities(plan)
    for flow in plan.flows:
        excess_sizes[flow.source.node] += flow.count_bytes(plan.end)
    return bool((excess_sizes > MAX_STRANDED_FRAGMENTS * MIN_FRAGMENT_SIZE).any())


def check_traffic_limit(scenario: Scenario, plan: Plan, settings: Settings) -> list[str]:
    """Return a problem for each source of `plan` that accepts far more than it can ever send."""
    sizes = [flow.count_bytes(plan.end) for flow in plan.flows]
    if sum(sizes) > MAX_TOTAL_SIZE:
        return [
            f"{scenario.locate_flow(plan.flows[sizes.index(max(sizes))])}: the flows offer "
            f"{sum(sizes):.3g} B, which exceeds the limit of {MAX_TOTAL_SIZE:.0e} B; check the "
            "unit of the size"
        ]
    fragmented_flows: dict[int, dict[int, int]] = {}  # fragment sizes by source and flow index
    for index, flow in enumerate(plan.flows):
        nodes = flow.bundle_source.node, flow.destination.node
        size = choose_fragment_size(plan, settings.max_bundle_size, *nodes, flow.max_size)
        if flow.max_size > size and flow.source.node != flow.destination.node:
            fragmented_flows.setdefault(flow.source.node, {})[index] = size
    capacities = _measure_capacities(plan)
    problems = []
    for source, fragment_sizes in fragmented_flows.items():
        flows = [plan.flows[index] for index in fragment_sizes]
        sizes = [flow.count_bytes(plan.end) for flow in flows]
        node = plan.nodes[source]
        stranded_size = min(node.storage_bytes, sum(sizes) - capacities[source])
        fragment_count = sum(map(operator.truediv, sizes, fragment_sizes.values()))
        if stranded_size * fragment_count > MAX_STRANDED_FRAGMENTS * sum(sizes):
            flow = flows[sizes.index(max(sizes))]
            problems.append(
                f"{scenario.locate_flow(flow)}: with a size of {describe_size(flow.max_size)}, "
                f"{node.name!r} is offered {describe_size(sum(sizes))}, and all its contacts carry "
                f"{describe_size(capacities[source])}. The rest exceeds the limit of "
                f"{MAX_STRANDED_FRAGMENTS:,} stored fragments; check the unit of the size, or "
                "limit the node's storage"
            )
    return problems
