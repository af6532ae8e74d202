"""The check of a backlog against the storage budgets."""

from collections import defaultdict
from functools import partial

import numpy as np

from lighttime.plan.fragments import choose_fragment_size, get_endpoint_capacity, measure_fragments
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.scenario.model import Scenario


def measure_charges(plan: Plan, settings: Settings, flow: Flow, sizes: IntArray) -> IntArray:
    """Return the storage that submissions of `flow` with these `sizes` take."""
    nodes = flow.bundle_source.node, flow.destination.node
    choose_size = partial(choose_fragment_size, plan, settings.max_bundle_size, *nodes)
    return measure_fragments(sizes, get_endpoint_capacity(plan, *nodes), choose_size)[1]


def check_backlog_storage(scenario: Scenario, plan: Plan, settings: Settings) -> list[str]:
    """Return a problem for each node whose backlog exceeds its budget in a run's `plan`."""
    flows_by_node = defaultdict(list)
    for flow in plan.flows:
        if flow.is_backlog and flow.submissions:
            flows_by_node[flow.source.node].append((flow, flow.submissions.sizes))
    problems = []
    for index, flows in flows_by_node.items():
        node = plan.nodes[index]
        charges = np.concatenate([measure_charges(plan, settings, *item) for item in flows])
        if (excess := int(charges.sum()) - node.bundle_capacity) <= 0:
            continue
        location = scenario.flow_locations.get(flows[0][0].name, scenario.name)
        if scenario.backlog_lines:
            lines = np.concatenate([scenario.backlog_lines[flow.name] for flow, _ in flows])
            order = lines.argsort()
            row = order[charges[order].cumsum().searchsorted(node.bundle_capacity, "right")]
            location += f":{lines[row]}"
        problems.append(
            f"{location}: the backlog at {node.name!r} exceeds its storage of "
            f"{describe_size(node.storage_bytes)} from this row on, by {describe_size(excess)} in "
            "total with bundle headers and input buffers"
        )
    return problems
