"""What a team can request so that its traffic arrives, each kind in increasing sizes."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import Final

import numpy as np

from lighttime.analysis.formatting import join_names
from lighttime.plan.constants import UNLIMITED
from lighttime.plan.model import Plan
from lighttime.plan.name_classes import compress_names
from lighttime.plan.settings_file import list_hop_names
from lighttime.replay.outcome import Outcome, list_flow_classes
from lighttime.scenario.changes import Change
from lighttime.scenario.model import Scenario
from lighttime.solvers.capacity import CapacityBound
from lighttime.solvers.derived import round_up_lifetime
from lighttime.solvers.derived_hops import round_up_significant
from lighttime.tuner.passes.advice import list_candidate_requests
from lighttime.tuner.remedies.deferrals import list_deferrable_flows, list_deferrals
from lighttime.tuner.remedies.pass_requests import PassRequests
from lighttime.tuner.remedies.reduction import (
    ADDITION_GROUP,
    DEFERRAL_GROUP,
    EXTENSION_GROUP,
    join_parts,
)
from lighttime.tuner.search.keys import format_assignments
from lighttime.tuner.search.limits import find_max_deadline

INCREASES: Final = (0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1, 1.5, 3, 7, 15, 31)
DEFERRED_SHARES: Final = (0.02, 0.05, 0.1, 0.15, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1)
STEP_COUNT: Final = len(INCREASES)
BINDING_UTILIZATION: Final = 0.5
LIFETIME_GROUP: Final = "lifetime"
EXPIRY_GROUP: Final = "shorter-lifetime"

Series = list[Change]  # one per step; neighbors can be equal


def describe_links(plan: Plan, links: Sequence[int]) -> str:
    names = list_hop_names(plan)
    return join_names(compress_names({names[link]: "" for link in links}, names))


def find_busy_links(plan: Plan, outcome: Outcome) -> tuple[int, ...]:
    """Return the links whose utilization is near the highest one."""
    table = plan.contacts
    contact_time = np.bincount(table.link, table.end - table.start, len(plan.link_source))
    utilization = np.array(outcome.airtime) / np.maximum(contact_time, 1)
    is_busy = utilization > BINDING_UTILIZATION * utilization.max(initial=0)
    return tuple(np.flatnonzero(is_busy).tolist())


def find_binding_resources(
    plan: Plan, proof: CapacityBound | None, outcome: Outcome
) -> tuple[list[int], tuple[int, ...]]:
    """Return the nodes and the links in the minimum cut of `proof`, and those heavily used.

    The links include both directions.
    """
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
    busy_links = set(find_busy_links(plan, outcome))
    pairs = {frozenset(hop) for link, hop in enumerate(hops) if link in busy_links or hop in cut}
    return nodes, tuple(link for link, hop in enumerate(hops) if frozenset(hop) in pairs)


def _list_lifetime_steps(plan: Plan, uncut_plan: Plan, outcomes: list[Outcome]) -> Iterator[Change]:
    """Lengthen the lifetimes of the classes with undelivered submissions."""
    classes = {
        (item.name, item.priority)
        for outcome in outcomes
        for item in outcome.classes
        if item.delivered_count < item.offered_count
    }
    names = {
        flow.class_name
        for flow, key in zip(plan.flows, list_flow_classes(plan), strict=True)
        if key in classes and flow.min_lifetime < plan.end
    }
    # A setting replaces the lifetime of every row of its class, so the longest one comes last.
    flows = sorted([*plan.flows, *uncut_plan.flows], key=lambda flow: flow.lifetime)
    longest = {flow.class_name: flow.lifetime for flow in flows if flow.class_name in names}
    for increase in (*INCREASES[:-1], plan.end):
        lifetimes = {
            name: round_up_lifetime(min(plan.end, lifetime * (1 + increase)))
            for name, lifetime in longest.items()
        }
        assignments = format_assignments(plan, "flows", "lifetime", lifetimes)
        yield Change("relax the required lifetime", assignments, LIFETIME_GROUP)


def _list_expiry_steps(plan: Plan, uncut_plan: Plan, outcome: Outcome) -> Iterator[Change]:
    """Shorten the lifetimes at sources that hear no node, because only expiry frees their store."""
    flows = [
        flow
        for flow, count in zip(plan.flows, outcome.undelivered_counts, strict=True)
        if count
        and plan.nodes[flow.source.node].storage_bytes < UNLIMITED
        and not plan.get_inbound_links(flow.source.node)
    ]
    # No replay has the rows after `--duration`, so their deadlines are a lower bound.
    omitted_counts, deadlines = Counter[str](), defaultdict[str, int](int)
    for flow in uncut_plan.flows:
        omitted_counts[flow.class_name] += flow.count_submissions(plan.end)
        deadlines[flow.class_name] = max(deadlines[flow.class_name], find_max_deadline(flow))
    for flow in plan.flows:
        omitted_counts[flow.class_name] -= flow.count_submissions(plan.end)
    for increase in INCREASES:
        lifetimes = {
            flow.class_name: max(
                round_up_lifetime(flow.lifetime / (1 + increase)),
                deadlines[flow.class_name] if omitted_counts[flow.class_name] else 0,
            )
            for flow in flows
        }
        assignments = format_assignments(plan, "flows", "lifetime", lifetimes)
        yield Change("expire unconfirmed copies sooner", assignments, EXPIRY_GROUP)


def _list_storage_steps(plan: Plan, nodes: list[int]) -> Iterator[Change]:
    for increase in INCREASES:
        budgets = {
            node.name: min(UNLIMITED, round_up_significant(node.storage_bytes * (1 + increase)))
            for node in map(plan.nodes.__getitem__, nodes)
        }
        assignments = format_assignments(plan, "nodes", "storage", budgets)
        yield Change("raise the storage", assignments, "storage")


def list_limit_series(
    plan: Plan, outcomes: list[Outcome], proof: CapacityBound | None, uncut_plan: Plan | None = None
) -> list[Series]:
    """Return the lifetimes and budgets to try. Both plans have the settings of `outcomes`.

    `uncut_plan` has the traffic that `--duration` has removed from `plan` too.
    """
    uncut_plan = uncut_plan or plan
    nodes, _ = find_binding_resources(plan, proof, outcomes[0])
    series = [
        list(_list_lifetime_steps(plan, uncut_plan, outcomes)),
        list(_list_storage_steps(plan, nodes)),
        list(_list_expiry_steps(plan, uncut_plan, outcomes[0])),
    ]
    return [steps for steps in series if steps[-1].assignments]


def list_pass_series(
    scenario: Scenario,
    plan: Plan,
    outcomes: list[Outcome],
    proof: CapacityBound | None,
    *,
    keeps_draws: bool = False,
) -> list[Series]:
    """Return ever more of the extended passes, and of the added ones: from one to all.

    A scenario with candidates gets only those. See `list_candidate_requests` for `keeps_draws`.
    """
    if scenario.candidate_contacts:
        requests = {ADDITION_GROUP: list_candidate_requests(scenario, plan, outcomes, keeps_draws)}
    else:
        _, links = find_binding_resources(plan, proof, outcomes[0])
        list_requests = PassRequests(scenario, plan, outcomes, links).list_requests
        requests = {group: list_requests(group) for group in (EXTENSION_GROUP, ADDITION_GROUP)}
    return [
        [
            join_parts(group, parts[: math.ceil(len(parts) ** (step / (STEP_COUNT - 1)))])
            for step in range(STEP_COUNT)
        ]
        for group, parts in requests.items()
        if parts
    ]


def list_deferral_series(scenario: Scenario, plan: Plan, outcomes: list[Outcome]) -> list[Series]:
    if not (indexes := list_deferrable_flows(scenario, plan, outcomes)):
        return []
    steps = (list(list_deferrals(scenario, plan, indexes, share)) for share in DEFERRED_SHARES)
    return [[join_parts(DEFERRAL_GROUP, parts) for parts in steps]]
