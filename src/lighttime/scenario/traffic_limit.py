"""The refusal of traffic whose backlog no machine could replay, such as "64 GB" for "64 kB"."""

from typing import Final

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.model import Flow, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.scenario.model import Scenario

MAX_STRANDED_FRAGMENTS: Final = 2_000_000  # per source


def check_traffic_limit(scenario: Scenario, plan: Plan, settings: Settings) -> list[str]:
    """Return a problem for each source of `plan` that accepts far more than it can ever send."""
    fragmented_flows: dict[int, list[Flow]] = {}
    for flow in plan.flows:
        if flow.max_size > settings.max_bundle_size and flow.source.node != flow.destination.node:
            fragmented_flows.setdefault(flow.source.node, []).append(flow)
    contacts = plan.contacts
    volumes = (contacts.end - contacts.start) / SECOND * contacts.rate / 8
    capacities = np.bincount(plan.link_source[contacts.link], volumes, len(plan.nodes))
    problems = []
    for source, flows in fragmented_flows.items():
        sizes = [flow.count_bytes(plan.end) for flow in flows]
        node = plan.nodes[source]
        stranded_size = min(node.storage_bytes, sum(sizes) - capacities[source])
        if stranded_size > MAX_STRANDED_FRAGMENTS * settings.max_bundle_size:
            flow = flows[sizes.index(max(sizes))]
            problems.append(
                f"{scenario.locate_flow(flow)}: with a size of {describe_size(flow.max_size)}, "
                f"{node.name!r} is offered {describe_size(sum(sizes))}, and all its contacts carry "
                f"{describe_size(capacities[source])}. The rest exceeds the limit of "
                f"{MAX_STRANDED_FRAGMENTS:,} stored fragments; check the unit of the size, or "
                "limit the node's storage"
            )
    return problems
