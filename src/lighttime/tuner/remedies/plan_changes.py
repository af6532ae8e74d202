"""The kinds of change to a mission that can make its traffic arrive, each in several sizes."""

from typing import Final

import numpy as np

from lighttime.analysis.trial.outcome import Outcome, list_flow_classes
from lighttime.plan.constants import SECOND, UNLIMITED
from lighttime.plan.model import Plan
from lighttime.plan.name_classes import compress_names
from lighttime.plan.settings_file import list_hop_names
from lighttime.plan.units import format_duration
from lighttime.scenario.changes import Change
from lighttime.solvers.capacity import CapacityBound
from lighttime.solvers.derived import round_up_lifetime
from lighttime.solvers.derived_hops import round_up_significant
from lighttime.tuner.search.keys import format_assignments
from lighttime.tuner.trials.samples import find_traffic_period

CHANGE_FRACTIONS: Final = (0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1, 1.5, 2, 4, 10, 30)
BINDING_UTILIZATION: Final = 0.5
LIFETIME_GROUP: Final = "lifetime"
TRAFFIC_GROUPS: Final = ("load", "duration")
_MAX_LISTED_COUNT: Final = 6


def join_names(names: list[str]) -> str:
    other_count = len(names) - _MAX_LISTED_COUNT
    return ", ".join(names[:_MAX_LISTED_COUNT]) + f" and {other_count:,} more" * (other_count > 0)


def describe_links(plan: Plan, links: tuple[int, ...]) -> str:
    names = list_hop_names(plan)
    return join_names(list(compress_names({names[link]: "" for link in links}, names)))


def find_binding_resources(
    plan: Plan, proof: CapacityBound | None, outcome: Outcome
) -> tuple[list[int], tuple[int, ...]]:
    """Return the nodes and the links in the minimum cut of `proof`, and those heavily used."""
    table = plan.contacts
    hops = list(zip(plan.link_source.tolist(), plan.link_destination.tolist(), strict=True))
    cut = {(item.node, item.peer) for item in proof.bottlenecks} if proof else set()
    too_small = {
        endpoint.node
        for flow in plan.flows
        for endpoint in (flow.source, flow.destination)
        if flow.max_size >= BINDING_UTILIZATION * plan.nodes[endpoint.node].storage_bytes
    }
    nodes = [
        index
        for index, (node, peak) in enumerate(zip(plan.nodes, outcome.peak_storage, strict=True))
        if (index, -1) in cut
        or index in too_small
        or peak >= BINDING_UTILIZATION * node.storage_bytes
    ]
    contact_time = np.bincount(table.link, table.end - table.start, len(hops))
    utilization = np.array(outcome.airtime) / np.maximum(contact_time, 1)
    is_busy = utilization > BINDING_UTILIZATION * utilization.max(initial=0)
    pairs = {frozenset(hop) for link, hop in enumerate(hops) if is_busy[link] or hop in cut}
    return nodes, tuple(link for link, hop in enumerate(hops) if frozenset(hop) in pairs)


def relax_lifetimes(plan: Plan, outcomes: list[Outcome], fraction: float) -> Change:
    """Lengthen the lifetimes of the classes with undelivered submissions by `fraction`."""
    classes = {
        (item.name, item.priority)
        for outcome in outcomes
        for item in outcome.classes
        if item.delivered_count < item.offered_count
    }
    factor = 1 + fraction if fraction < CHANGE_FRACTIONS[-1] else plan.end
    lifetimes = {
        flow.class_name: round_up_lifetime(min(plan.end, flow.lifetime * factor))
        for flow, key in zip(plan.flows, list_flow_classes(plan), strict=True)
        if key in classes and flow.min_lifetime < plan.end
    }
    assignments = format_assignments(plan, "flows", "lifetime", lifetimes)
    text = f"relax the required lifetime ({join_names(list(assignments))})"
    return Change(text, assignments, LIFETIME_GROUP)


def list_plan_changes(
    plan: Plan, nodes: list[int], links: tuple[int, ...], fraction: float
) -> list[Change]:
    """Return one change of relative size `fraction` per kind. Its `group` names the kind."""
    budgets = {
        node.name: min(UNLIMITED, round_up_significant(node.storage_bytes * (1 + fraction)))
        for node in map(plan.nodes.__getitem__, nodes)
    }
    storage = format_assignments(plan, "nodes", "storage", budgets)
    hops, load = describe_links(plan, links), round(1 / (1 + fraction), 2)
    start, end = find_traffic_period(plan)
    traffic_end = (int(start + (end - start) * load) // SECOND + 1) * SECOND
    longer_passes = f"make each pass of {hops} {fraction:.0%} longer"
    higher_rate = f"raise the rate of {hops} by {fraction:.0%}"
    earlier_end = f"end the traffic earlier (--duration '{format_duration(traffic_end)}')"
    return [
        Change(f"raise the storage ({join_names(list(storage))})", storage, "storage"),
        Change(longer_passes, (), "passes", links, pass_extension=fraction),
        Change(higher_rate, (), "rate", links, rate_increase=fraction),
        Change(f"send less (--load {load:g})", (), "load", load=load),
        Change(earlier_end, (), "duration", traffic_end=traffic_end),
    ]
