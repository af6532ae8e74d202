"""The stores that hold too few submissions for flow control to work well (docs/known-issues.md)."""

from collections import Counter
from typing import Final

from lighttime.plan.model import Flow, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.protocol.routing.graph import build_graph_tables
from lighttime.protocol.routing.search import RouteSearch

MIN_SUBMISSIONS_PER_STORE: Final = 6
_MAX_FLOW_COUNT: Final = 1000  # those with the largest submissions; each costs one search


def list_small_store_warnings(plan: Plan, settings: Settings) -> list[str]:
    """Name each small store that the flows would overfill on their first earliest routes."""
    flows = [flow for flow in plan.flows if flow.count_submissions(plan.end)]
    flows = sorted(flows, key=lambda flow: -flow.max_size)[:_MAX_FLOW_COUNT]
    min_storage = min(node.storage_bytes for node in plan.nodes)
    if not flows or MIN_SUBMISSIONS_PER_STORE * flows[0].max_size <= min_storage:
        return []
    search = RouteSearch(build_graph_tables(plan, plan.contacts.rate), settings.processing_delay)
    largest_flows: dict[int, Flow] = {}  # by node
    sizes: Counter[int] = Counter()
    for flow in flows:
        source = flow.source.node
        _, windows = search.find_route(source, flow.destination.node, max(0, flow.get_time(0)))
        for index in [source, *map(search.get_receiver, windows)] if windows else []:
            largest_flows.setdefault(index, flow)
            is_destination = index == flow.destination.node
            sizes[index] += flow.max_size if is_destination else flow.count_bytes(plan.end)
    return [
        f"the store of {node.name} is too small: {describe_size(node.storage_bytes)} hold fewer "
        f"than {MIN_SUBMISSIONS_PER_STORE} submissions of {flow.name}, so traffic can stall there; "
        f"give it at least {describe_size(min_size)}"
        for index, flow in sorted(largest_flows.items())
        if (node := plan.nodes[index]).storage_bytes
        < min(sizes[index], min_size := MIN_SUBMISSIONS_PER_STORE * flow.max_size)
    ]
