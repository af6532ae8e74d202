"""What a team can request so that its traffic arrives, each kind in increasing sizes."""

import math
from bisect import bisect_left, insort
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import Final

import numpy as np

from lighttime.analysis.formatting import join_names
from lighttime.analysis.trial.outcome import Outcome, Pass, list_flow_classes
from lighttime.plan.constants import SECOND, UNLIMITED
from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.name_classes import compress_names
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import list_hop_names
from lighttime.plan.units import describe_duration, describe_size, format_duration
from lighttime.scenario.changes import AddedContact, Change, expand_assignments, list_kept_rows
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import find_passes
from lighttime.solvers.capacity import CapacityBound
from lighttime.solvers.derived import round_up_lifetime
from lighttime.solvers.derived_hops import round_up_significant
from lighttime.tuner.remedies.contingencies import describe_pass, list_link_pair
from lighttime.tuner.search.keys import format_assignments

INCREASES: Final = (0.02, 0.05, 0.1, 0.2, 0.35, 0.5, 0.75, 1, 1.5, 3, 7, 15, 31)
DEFERRED_SHARES: Final = (0.02, 0.05, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9)
STEP_COUNT: Final = len(INCREASES)
BINDING_UTILIZATION: Final = 0.5
LIFETIME_GROUP: Final = "lifetime"
EXPIRY_GROUP: Final = "shorter-lifetime"
DEFERRAL_GROUP: Final = "deferred-products"
_GOLDEN_RATIO: Final = 0.618034  # its multiples spread evenly modulo 1

Series = list[Change]  # one per step; neighbors can be equal


def describe_links(plan: Plan, links: Sequence[int]) -> str:
    names = list_hop_names(plan)
    return join_names(compress_names({names[link]: "" for link in links}, names))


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


def _create_step(
    settings: Settings, action: str, assignments: tuple[str, ...], group: str
) -> Change:
    text = f"{action} ({join_names(expand_assignments(settings, assignments))})"
    return Change(text, assignments, group)


def _list_lifetime_steps(
    plan: Plan, settings: Settings, outcomes: list[Outcome]
) -> Iterator[Change]:
    """Lengthen the lifetimes of the classes with undelivered submissions."""
    classes = {
        (item.name, item.priority)
        for outcome in outcomes
        for item in outcome.classes
        if item.delivered_count < item.offered_count
    }
    for increase in (*INCREASES[:-1], plan.end):
        lifetimes = {
            flow.class_name: round_up_lifetime(min(plan.end, flow.lifetime * (1 + increase)))
            for flow, key in zip(plan.flows, list_flow_classes(plan), strict=True)
            if key in classes and flow.min_lifetime < plan.end
        }
        assignments = format_assignments(plan, "flows", "lifetime", lifetimes)
        yield _create_step(settings, "relax the required lifetime", assignments, LIFETIME_GROUP)


def _list_expiry_steps(plan: Plan, settings: Settings, outcome: Outcome) -> Iterator[Change]:
    """Shorten the lifetimes at sources that hear no node, because only expiry frees their store."""
    flows = [
        flow
        for flow, count in zip(plan.flows, outcome.undelivered_counts, strict=True)
        if count
        and plan.nodes[flow.source.node].storage_bytes < UNLIMITED
        and not plan.get_inbound_links(flow.source.node)
    ]
    for increase in INCREASES:
        lifetimes = {
            flow.class_name: round_up_lifetime(flow.lifetime / (1 + increase)) for flow in flows
        }
        assignments = format_assignments(plan, "flows", "lifetime", lifetimes)
        yield _create_step(settings, "expire unconfirmed copies sooner", assignments, EXPIRY_GROUP)


def _list_storage_steps(plan: Plan, settings: Settings, nodes: list[int]) -> Iterator[Change]:
    for increase in INCREASES:
        budgets = {
            node.name: min(UNLIMITED, round_up_significant(node.storage_bytes * (1 + increase)))
            for node in map(plan.nodes.__getitem__, nodes)
        }
        assignments = format_assignments(plan, "nodes", "storage", budgets)
        yield _create_step(settings, "raise the storage", assignments, "storage")


def _rank_passes(
    plan: Plan, passes: ContactTable, links: Sequence[int], outcomes: list[Outcome]
) -> list[Pass]:
    """Return the critical passes of `links`, their others spread over time, then other links'."""
    critical = []
    for item in (item for outcome in outcomes for item in outcome.critical_passes):
        # The model of a target uses only a part of the planned pass.
        first, last = passes.offsets[item.link : item.link + 2]
        row = first + passes.end[first:last].searchsorted(item.start, "right")
        critical.append(Pass(item.link, passes.start.item(row), passes.end.item(row)))
    airtime = np.sum([outcome.airtime for outcome in outcomes], axis=0)
    is_scheduled = passes.end - passes.start < plan.end
    rows = np.flatnonzero(np.isin(passes.link, links) & is_scheduled)
    rows = rows[np.lexsort((rows * _GOLDEN_RATIO % 1, airtime[passes.link[rows]] == 0))]
    others = np.column_stack([passes.link, passes.start, passes.end])[rows].tolist()
    binding = set(links)
    ranked = [item for item in critical if item.link in binding]
    ranked += [*(Pass(*row) for row in others), *critical]
    pairs = {link: list_link_pair(plan, link) for link in {item.link for item in ranked}}
    unique: dict[object, Pass] = {}
    for item in ranked:
        unique.setdefault((pairs[item.link], item.start), item)
    return list(unique.values())


def _request_pass(
    plan: Plan, passes: ContactTable, item: Pass, *, is_extension: bool
) -> tuple[str, list[AddedContact]]:
    """Double `item`, or repeat it in the middle of the longer gap beside it, with its returns."""
    rows = slice(*passes.offsets[item.link : item.link + 2])
    index = passes.start[rows].searchsorted(item.start)
    previous_end = int(np.append(0, passes.end[rows])[index])
    next_start = int(np.append(passes.start[rows], plan.end)[index + 1])
    gap_start, gap = item.end, next_start - item.end
    if not is_extension and item.start - previous_end > gap:
        gap_start, gap = previous_end, item.start - previous_end
    duration = min(item.end - item.start, gap if is_extension else gap // 2) // SECOND * SECOND
    start = (gap_start + (gap - duration) // 2) // SECOND * SECOND
    contacts = []
    for link in list_link_pair(plan, item.link) if duration else ():
        rows = slice(*passes.offsets[link : link + 2])
        for first, last in zip(passes.start[rows].tolist(), passes.end[rows].tolist(), strict=True):
            if first < item.end and last > item.start:
                offset = last if is_extension else max(0, start + first - item.start)
                end = min(plan.end, offset + min(duration, last - first))
                contacts.append(AddedContact(link, offset, end, last - 1))
    text = f"{describe_pass(plan, item)} by {format_duration(duration)}"
    if not is_extension:
        text = f"{describe_pass(plan, Pass(item.link, start, 0))} for {format_duration(duration)}"
    return text, contacts


def _has_overlap(sorted_contacts: list[AddedContact], contact: AddedContact) -> bool:
    index = bisect_left(sorted_contacts, contact)
    neighbors = sorted_contacts[max(0, index - 1) : index + 1]
    return any(item.start < contact.end and contact.start < item.end for item in neighbors)


def _list_pass_steps(
    plan: Plan, links: Sequence[int], outcomes: list[Outcome], *, is_extension: bool
) -> Iterator[Change]:
    passes = find_passes(plan.contacts)
    requests: dict[str, list[AddedContact]] = {}
    requested = defaultdict[int, list[AddedContact]](list)  # by link, sorted
    for item in _rank_passes(plan, passes, links, outcomes):
        text, added = _request_pass(plan, passes, item, is_extension=is_extension)
        if added and not any(_has_overlap(requested[new.link], new) for new in added):
            requests[text] = added
            for contact in added:
                insort(requested[contact.link], contact)
    verb, group = ("extend", "extended-passes") if is_extension else ("add", "added-passes")
    for step in range(STEP_COUNT):
        texts = list(requests)[: math.ceil(len(requests) ** (step / (STEP_COUNT - 1)))]
        description = f"{verb} the pass {join_names(texts)}"
        if len(texts) > 1:
            duration = sum(max(row.end - row.start for row in requests[text]) for text in texts)
            description = f"{verb} {len(texts):,} passes, {describe_duration(duration)} in all: "
            description += join_names(texts)
        contacts = tuple(contact for text in texts for contact in requests[text])
        details = tuple(f"{verb} {text}" for text in texts)
        yield Change(description, group=group, added_contacts=contacts, details=details)


def _describe_deferrals(plan: Plan, kept_counts: dict[int, int]) -> Iterator[str]:
    for index, kept_count in kept_counts.items():
        flow, count = plan.flows[index], plan.flows[index].count_submissions(plan.end)
        if not flow.submissions:
            yield f"defer {count - kept_count:,} of {count:,} submissions of {flow.name}"
            continue
        for row in sorted(set(range(count)) - set(list_kept_rows(count, kept_count))):
            name = flow.get_submission_name(row) or f"{flow.name}:{row}"
            yield f"defer {name} at {describe_plan_time(plan, flow.get_time(row))}"


def _list_deferral_steps(plan: Plan, outcomes: list[Outcome]) -> Iterator[Change]:
    """Omit submissions of the classes that miss any: evenly, and the lowest priority first."""
    keys = list_flow_classes(plan)
    classes = {
        (item.name, item.priority)
        for outcome in outcomes
        for item in outcome.classes
        if item.missed_count
    }
    indexes = [
        index
        for index, key in enumerate(keys)
        if key in classes
        and not plan.flows[index].is_backlog
        and plan.flows[index].count_submissions(plan.end)
    ]
    sizes = Counter[int]()
    for flow in map(plan.flows.__getitem__, indexes):
        sizes[flow.priority] += flow.count_bytes(plan.end)
    for share in DEFERRED_SHARES:
        kept_counts, counts = {}, Counter[str]()
        pending_size = deferred_size = 0.0
        for index in indexes:
            flow, count = plan.flows[index], plan.flows[index].count_submissions(plan.end)
            lower_size = sum(size for priority, size in sizes.items() if priority < flow.priority)
            fraction = (share * sizes.total() - lower_size) / sizes[flow.priority]
            pending_size += min(1, max(0, fraction)) * count * flow.size
            if fraction > 0 and (deferred_count := min(count, round(pending_size / flow.size))) > 0:
                kept_counts[index] = count - deferred_count
                counts[keys[index][0]] += deferred_count
                pending_size -= deferred_count * flow.size
                deferred_size += deferred_count * flow.size
        names = join_names(f"{count:,} of {name}" for name, count in counts.items())
        yield Change(
            f"defer about {describe_size(deferred_size)} of submissions ({names})",
            group=DEFERRAL_GROUP,
            kept_counts=tuple(kept_counts.items()),
            details=tuple(_describe_deferrals(plan, kept_counts)),
        )


def list_remedy_series(
    plan: Plan, settings: Settings, outcomes: list[Outcome], proof: CapacityBound | None
) -> list[Series]:
    """Return the kinds that apply to `plan`, which is resolved with the outcomes' `settings`."""
    nodes, links = find_binding_resources(plan, proof, outcomes[0])
    series = [
        list(_list_lifetime_steps(plan, settings, outcomes)),
        list(_list_storage_steps(plan, settings, nodes)),
        list(_list_expiry_steps(plan, settings, outcomes[0])),
        list(_list_pass_steps(plan, links, outcomes, is_extension=True)),
        list(_list_pass_steps(plan, links, outcomes, is_extension=False)),
        list(_list_deferral_steps(plan, outcomes)),
    ]
    return [steps for steps in series if steps[-1].assignments or steps[-1].affects_plan]
