"""The title and the evidence of each cause."""

import shlex
from collections.abc import Iterator, Sequence
from typing import Final

import numpy as np

from lighttime.analysis.explain.advice import FACTS_PREFIX, Advice, format_bundle
from lighttime.analysis.explain.attribution import Attribution, ReplayCauses
from lighttime.analysis.explain.counterfactuals import STORAGE_FAILURES, Undo
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.facts import (
    describe_downtimes,
    describe_full_sender,
    describe_storage,
    describe_storm,
    describe_wait,
    measure_volume,
)
from lighttime.analysis.explain.failure import Diagnosis, Failure, MissedBundle
from lighttime.analysis.explain.timers import find_timer_storms
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent, join_names, join_successive_names
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.ledger import schema
from lighttime.plan.model import ContactTable
from lighttime.plan.units import describe_duration, describe_size, format_count
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.reachability import list_policies
from lighttime.scenario.relaxations import RATE_FACTOR

_MAX_LISTED_COUNT: Final = 3
_MAX_CHANGE_COUNT: Final = 8
_MIN_SOLO_SHARE: Final = 0.9  # below this share of its gain alone, a title names the other causes
_NODE_TITLES: Final = {
    Failure.RELAY_OVERFLOW: "Relay overflow at {}",
    Failure.DESTINATION_FULL: "Destination storage full at {}",
    Failure.SOURCE_FULL: "Source storage full at {}",
    Failure.STORAGE_LIMIT: "Storage limit of {}",
    Failure.NODE_DOWN: "{} was down",
}


def format_storm_title(run: FinishedRun) -> str:
    storm, *others = find_timer_storms(run).values()
    is_covered = storm.custody_timeout and storm.assumed_round_trip >= storm.actual_round_trip
    suffix = f" and {format_count(len(others), 'other hop')}" if others else ""
    title = "Spurious retransmissions" if is_covered else "Timer storm"
    return f"{title} on {run.format_link(storm.link)}{suffix}"


def _format_update_title(run: FinishedRun) -> str:
    times = [run.format_time(revision.time) for revision in run.run_config.revisions[1:]]
    return f"Plan update{'s' * (len(times) > 1)} at {join_names(times, _MAX_LISTED_COUNT)}"


def _get_hop(run: FinishedRun, undo: Undo) -> tuple[int, int]:
    link = undo.links[0]
    return run.plan.link_source.item(link), run.plan.link_destination.item(link)


def _select_main_direction(run: FinishedRun, undos: Sequence[Undo]) -> list[Undo]:
    return [undo for undo in undos if _get_hop(run, undo) == _get_hop(run, undos[0])]


def _find_pass(passes: ContactTable, undo: Undo) -> tuple[int, int]:
    """Return the pass of `passes` that contains the outage `undo`."""
    is_match = (passes.link == undo.links[0]) & (passes.start <= undo.start)
    row = np.flatnonzero(is_match)[-1]
    return passes.start.item(row), passes.end.item(row)


def _describe_unplanned(run: FinishedRun, undo: Undo, start: int, end: int) -> list[str]:
    unplanned = run.run_config.unplanned
    if unplanned is None or undo.diagnosis.failure != Failure.OUTAGE:
        return []
    return [
        f"The actual contact {run.format_interval(unplanned.start[row], unplanned.end[row])} lies "
        "outside the plan, so nothing was sent in it."
        for row in run.find_contacts(unplanned, _get_hop(run, undo), start, end)[:1]
    ]


def _format_outage_title(run: FinishedRun, undos: Sequence[Undo], is_moved: bool) -> str:
    undo = undos[0]
    if len(_select_main_direction(run, undos)) > 1:
        return f"Outages on {run.format_hop(*_get_hop(run, undo))}"
    start, end = _find_pass(run.passes, undo)
    kind = "Interrupted" if undo.end < end else "Short"
    if (undo.start, undo.end) == (start, end):
        kind = "Moved" if is_moved else "Lost"
    return f"{kind} contact on {run.format_link(undo.links[0])}"


def _list_uninformed_nodes(run: FinishedRun) -> list[str]:
    """Return the nodes that routed bundles and lacked a plan update."""
    revision_count = sum(not item.is_redundant for item in run.run_config.revisions)
    return [
        node.name
        for index, node in enumerate(run.plan.nodes)
        if len(run.run_config.list_revisions(index)) < revision_count
        and len(run.read_records(schema.QUEUE, index))
    ]


def _format_title(run: FinishedRun, undos: Sequence[Undo], is_moved: bool = False) -> str:
    """Return the title of `undos`, which have one location."""
    undo = undos[0]
    failure, node, peer = undo.diagnosis.failure, undo.diagnosis.node, undo.diagnosis.peer
    if failure in _NODE_TITLES:
        return _NODE_TITLES[failure].format(run.get_name(node))
    match failure:
        case Failure.DEADLOCK:
            return f"Storage deadlock between {run.get_name(node)} and {run.get_name(peer)}"
        case Failure.TIMER_STORM:
            return format_storm_title(run)
        case Failure.OUTAGE:
            return _format_outage_title(run, undos, is_moved)
        case Failure.OUTDATED_PLAN:
            names = join_names(_list_uninformed_nodes(run), _MAX_LISTED_COUNT)
            return f"Outdated plan at {names}" if names else "Outdated plan before its update"
        case Failure.PLAN_UPDATE:
            return _format_update_title(run)
        case Failure.LINK_CHOICE:
            return f"Link choice: the use of {run.format_link(undo.links[0])}"
        case Failure.ROUTING if undo.assignments:
            return "Routing and scheduling"
        case Failure.ROUTING if undo.reset_key == "routing.algorithm":
            routers = (item.routing.algorithm for item in run.run_config.list_settings())
            return f"Routing by {join_successive_names(routers)}"
        case Failure.ROUTING | Failure.SETTING:
            return f"The setting of {undo.reset_key}"
    return f"{failure.value} on {run.format_hop(node, peer)}"


def _format_options(assignments: Sequence[str]) -> str:
    return shlex.join(word for assignment in assignments for word in ("--set", assignment))


def _describe_change(run: FinishedRun, undos: Sequence[Undo]) -> str:
    """Describe, for use after "a replay with", the change of `undos`, which have one location."""
    undo = undos[0]
    failure, node, peer = undo.diagnosis.failure, undo.diagnosis.node, undo.diagnosis.peer
    if undo.assignments:
        return _format_options(undo.assignments)
    if undo.reset_key:
        return f"the default {undo.reset_key}"
    if failure in STORAGE_FAILURES:
        names = [run.get_name(item) for item in (node, peer) if item >= 0]
        return _format_options([f"nodes.{name}.storage=unlimited" for name in names])
    if failure == Failure.OUTDATED_PLAN:
        return "the updated plan known to all nodes from the start"
    if failure == Failure.PLAN_UPDATE:
        return "no plan update"
    periods = _select_main_direction(run, undos) if undo.links else undos
    times = f" at {join_names((run.format_time(item.start) for item in periods), 2)}"
    if failure == Failure.NODE_DOWN:
        return f"no downtime of {run.get_name(node)}{times}"
    hop = run.format_hop(*_get_hop(run, undo))
    if len(periods) < len(undos):
        hop, times = f"{hop} or back", times * (len(periods) == 1)
    return {
        Failure.OUTAGE: f"no outage on {hop}{times}",
        Failure.REDUCED_RATE: f"the planned rate on {hop}",
        Failure.CHANGED_DELAY: f"the planned light time on {hop}",
        Failure.SEGMENT_LOSS: f"no segment loss on {hop}",
        Failure.LINK_CHOICE: f"no contacts on {run.format_link(undo.links[0])}",
        Failure.NO_CAPACITY: f"{RATE_FACTOR:,} times the rate on {hop}",
    }[failure]


def _split_locations(undos: Sequence[Undo]) -> list[list[Undo]]:
    locations: dict[object, list[Undo]] = {}
    for undo in undos:
        locations.setdefault(undo.location, []).append(undo)
    return [*locations.values()]


def _describe_changes(run: FinishedRun, undos: Sequence[Undo]) -> str:
    texts = [_describe_change(run, group) for group in _split_locations(undos)]
    omitted = [format_count(len(texts) - _MAX_CHANGE_COUNT, "other change")]
    return "; ".join(texts[:_MAX_CHANGE_COUNT] + omitted * (len(texts) > _MAX_CHANGE_COUNT))


def _describe_outages(run: FinishedRun, undos: Sequence[Undo]) -> Iterator[str]:
    scheduled = find_passes(run.plan.get_scheduled_plan().contacts)
    for undo in sorted(undos, key=lambda undo: undo.start - undo.end)[:_MAX_LISTED_COUNT]:
        ending = "did not take place"
        if _find_pass(run.passes, undo) != (undo.start, undo.end):
            duration = describe_duration(undo.end - undo.start)
            ending = f"was down for {duration}, {run.format_interval(undo.start, undo.end)}"
        interval = run.format_interval(*_find_pass(scheduled, undo))
        yield f"The contact on {run.format_link(undo.links[0])} planned {interval} {ending}."


def _describe_next_contact(
    classifier: FailureClassifier, undos: Sequence[Undo], bundle: MissedBundle
) -> Iterator[str]:
    """State the hop's next actual pass, if the last outage before `bundle` was due ended a pass."""
    due_time = classifier.get_due_time(bundle)
    if not (undos := [undo for undo in undos if undo.start <= due_time]):
        return
    undo = max(undos, key=lambda undo: undo.end)
    run, hop = classifier.run, _get_hop(classifier.run, undo)
    actual = run.run_config.actual
    if not (planned_rows := run.find_contacts(run.passes, hop, undo.end, run.plan.end)):
        yield "The plan has no later contact on this hop."
    elif not (rows := run.find_contacts(actual, hop, undo.end, run.plan.end)):
        yield "No later contact on this hop took place."
    elif run.passes.start.item(planned_rows[0]) > undo.end:
        start = actual.start.item(rows[0])
        verb = "is due by" if bundle.is_late else "lives until"
        example = f"; {format_bundle(run.plan, bundle)} {verb} {run.format_time(due_time)}"
        example *= due_time < run.plan.end and bundle.outcome != Outcome.REFUSED
        yield f"The hop is next usable at {run.format_time(start)}{example}."


def _describe_hop_values(classifier: FailureClassifier, diagnosis: Diagnosis) -> Iterator[str]:
    run, hop = classifier.run, (diagnosis.node, diagnosis.peer)
    name, planned, actual = run.format_hop(*hop), run.plan.contacts, run.run_config.actual
    rows = run.find_contacts(actual, hop, 0, run.end_time)
    if diagnosis.failure == Failure.REDUCED_RATE:
        sizes = [measure_volume(run, item, hop, 0, run.end_time) for item in (actual, planned)]
        yield f"The contacts of {name} had {format_percent(*sizes)} of their planned volume."
    elif diagnosis.failure == Failure.CHANGED_DELAY:
        planned_delay = planned.delay[run.find_contacts(planned, hop, 0, run.end_time)].max()
        delay, planned_text = map(describe_duration, (actual.delay[rows].max(), planned_delay))
        yield f"The light time is up to {delay}, and the plan says {planned_text}."
    else:
        yield f"{name} loses up to {100 * actual.loss[rows].max():.3g}% of its segments."
        reports = run.read_records(schema.FEEDBACK, hop[0])
        reports = reports[(reports.peer == hop[1]) & (reports.missing_size > 0)]
        sender, receiver = map(run.get_name, hop)
        if not classifier.has_return_route(*hop):
            yield (
                f"No planned route leads from {receiver} back to {sender}, so {sender} never "
                "learns what to repair."
            )
        elif len(reports):
            round_trip = describe_duration(float(np.median(reports.round_trip)))
            yield (
                f"Each repair waits for a report, which took {round_trip} (median), and then for "
                "contact time."
            )
        else:
            yield f"No report of missing segments reached {sender}."


def _describe_bound(causes: ReplayCauses) -> list[str]:
    if not (bound := causes.bound):
        return []
    deliverable, offered = map(describe_size, (bound.deliverable_bytes, bound.offered_bytes))
    if bound.max_load >= 1 or bound.deliverable_bytes >= bound.offered_bytes:
        return ["The capacity bound of the planned contacts admits all traffic that has a route."]
    return [
        f"The capacity bound of the planned contacts admits at most {deliverable} of {offered} "
        "before their deadlines or expiries, even with unlimited storage."
    ]


def _list_location_facts(
    classifier: FailureClassifier, causes: ReplayCauses, undos: Sequence[Undo], bundle: MissedBundle
) -> list[str]:
    run, diagnosis = classifier.run, undos[0].diagnosis
    due_time = classifier.get_due_time(bundle)
    match diagnosis.failure:
        case Failure.DEADLOCK:
            lines = [describe_storage(run, node)[0] for node in (diagnosis.node, diagnosis.peer)]
            return ["Each node held bundles for which the other had no storage.", *lines]
        case Failure.STORAGE_LIMIT:
            return describe_storage(run, diagnosis.node) + describe_wait(classifier, bundle)
        case Failure.DESTINATION_FULL:
            return describe_storage(run, diagnosis.node)
        case Failure.RELAY_OVERFLOW | Failure.SOURCE_FULL:
            return describe_full_sender(run, diagnosis.node, bundle.destination, due_time)
        case Failure.TIMER_STORM:
            return describe_storm(run, next(iter(find_timer_storms(run).values())))
        case Failure.NODE_DOWN:
            return describe_downtimes(run, [diagnosis.node], [(undo.start,) * 2 for undo in undos])
        case Failure.OUTAGE:
            undos = _select_main_direction(run, undos)
            lines = [*_describe_outages(run, undos)]
            lines += _describe_unplanned(run, undos[0], bundle.created, due_time)
            return [*lines, *_describe_next_contact(classifier, undos, bundle)]
        case Failure.REDUCED_RATE | Failure.CHANGED_DELAY | Failure.SEGMENT_LOSS:
            return [*_describe_hop_values(classifier, diagnosis)]
        case Failure.OUTDATED_PLAN | Failure.PLAN_UPDATE:
            return describe_wait(classifier, bundle)
    return _describe_bound(causes) + describe_wait(classifier, bundle)


def _describe_gain(item: Attribution) -> str:
    """Describe the replay's own totals, unless its gain is just the bytes of the cause."""
    before, after = item.totals
    gains, size = np.subtract(before, after), describe_size(item.size)
    if gains.min() >= 0 and describe_size(int(gains.sum())) == size:
        return f"recovers {size}"
    changes = " and ".join(
        f"{describe_size(new)} {outcome} instead of {describe_size(old)}"
        for outcome, old, new in zip(("undelivered", "late"), before, after, strict=True)
        if old != new
    )
    return f"has {changes or 'other misses of the same size'}; this cause counts for {size}"


def describe_attribution(
    classifier: FailureClassifier, causes: ReplayCauses, item: Attribution, bundle: MissedBundle
) -> Advice:
    """Describe a cause that replays show; `bundle` is one of its submissions."""
    run = classifier.run
    lines = [f"Tested: a replay with {_describe_changes(run, item.undos)} {_describe_gain(item)}."]
    if item.context:
        context = _describe_changes(run, item.context)
        lines.append(f"That replay, and the one that it is compared with, also have {context}.")
    if item.context and item.solo_size is not None:
        lines.append(f"Without those other changes, it recovers {describe_size(item.solo_size)}.")
    if not causes.is_reproduced:
        lines.append("--budget had no room to confirm that an unchanged replay equals the run.")
    locations = _split_locations(item.undos)
    if len(locations) > 1:
        kinds = join_names(group[0].diagnosis.failure.value.lower() for group in locations)
        lines.append(f"The replays could not separate them: {causes.limitation}.")
        return Advice(f"One or more of {len(locations):,} possible causes: {kinds}", lines)
    due_time = classifier.get_due_time(bundle)
    is_moved = bool(_describe_unplanned(run, item.undos[0], bundle.created, due_time))
    facts = _list_location_facts(classifier, causes, item.undos, bundle)
    title = _format_title(run, item.undos, is_moved)
    if item.context and item.solo_size is None:
        title += " (not tested alone)"
    elif item.solo_size is not None and item.solo_size < _MIN_SOLO_SHARE * item.size:
        first, *others = _split_locations(item.context)
        title += f" (jointly with: {'other conditions' if others else _format_title(run, first)})"
    return Advice(title, [*dict.fromkeys(facts), *lines])


def _describe_missing_route(
    classifier: FailureClassifier, diagnosis: Diagnosis, bundle: MissedBundle
) -> Advice:
    run, plan = classifier.run, classifier.run.plan
    path = f"from {run.get_name(diagnosis.node)} to {run.get_name(diagnosis.peer)}"
    start = max(0, bundle.created)
    if diagnosis.failure == Failure.UNREACHABLE:
        line = f"No sequence of planned contacts leads {path} after {run.format_time(start)}."
    else:
        limit = classifier.get_time_limit(bundle)
        verb = "is due after" if bundle.is_late else "lives"
        line = (
            f"{format_bundle(plan, bundle)}, submitted at {run.format_time(bundle.created)}, "
            f"{verb} {describe_duration(limit)}."
        )
        if bundle.created < 0:
            remaining = describe_duration(max(0, bundle.created + limit))
            line += f" It is backlog, and had {remaining} left at the start."
        latency = classifier.find_bundle_arrival(plan.contacts, bundle) - start
        line += f" The fastest planned route takes {describe_duration(latency)}."
    policies = [
        f"A policy restricts the link types that this flow uses at {run.get_name(policy.node)}."
        for flow in plan.flows[bundle.stream : bundle.stream + 1]
        for policy in list_policies(plan, flow)
    ]
    return Advice(f"{diagnosis.failure.value} {path}", [line, *policies])


def _describe_unexplained(
    classifier: FailureClassifier, causes: ReplayCauses, diagnosis: Diagnosis, bundle: MissedBundle
) -> Advice:
    run = classifier.run
    reason = causes.limitation or "the net gains of the replayed changes do not include them"
    if bundle.stream >= len(run.plan.flows):
        reason = "clients' bundles are not replayed"
    lines = [f"No cause is shown for these bundles, because {reason}. The following are facts."]
    lines += describe_wait(classifier, bundle)
    arrival = classifier.find_bundle_arrival(run.run_config.actual, bundle)
    if arrival > classifier.get_due_time(bundle):
        lines.append("The planned contacts have a route in time, and the actual ones have none.")
    title = f"{FACTS_PREFIX}bundles that waited at {run.get_name(diagnosis.node)}"
    return Advice(title, lines + _describe_bound(causes))


def describe_diagnosis(
    classifier: FailureClassifier, causes: ReplayCauses, diagnosis: Diagnosis, bundle: MissedBundle
) -> Advice:
    """Describe a result of `FailureClassifier.diagnose_bundle`."""
    run, failure = classifier.run, diagnosis.failure
    name, bundle_id = run.get_name(diagnosis.node), format_bundle(run.plan, bundle)
    match failure:
        case Failure.UNREACHABLE | Failure.SHORT_LIFETIME | Failure.SHORT_DEADLINE:
            return _describe_missing_route(classifier, diagnosis, bundle)
        case Failure.PLAN_UPDATE:
            line = f"The first plan has a route in time for {bundle_id}; the updated one has none."
            return Advice(_format_update_title(run), [line])
        case Failure.EXPIRED_BACKLOG:
            age = describe_duration(-classifier.get_due_time(bundle))
            line = f"The backlog row {bundle_id} had expired {age} before the run began."
            return Advice(f"{failure.value} at {name}", [line])
        case Failure.OVERSIZED:
            budget = describe_size(run.plan.nodes[diagnosis.node].storage_bytes)
            line = f"{bundle_id} has {describe_size(bundle.size)}, and {name} stores {budget}."
            return Advice(f"Submission larger than the storage of {name}", [line])
        case Failure.NODE_DOWN:
            lines = describe_downtimes(run, [diagnosis.node], [(bundle.created, bundle.created)])
            return Advice(f"{name} was down", [*lines, f"It therefore refused {bundle_id}."])
        case Failure.NOT_RECEIVED:
            return Advice(
                f"{failure.value} at {name}",
                [f"The data reached {name} in time, but no client acknowledged it."],
                ["Run `lighttime recv` on the destination endpoint."],
            )
        case Failure.CORRUPT:
            return Advice(
                f"{failure.value} at {name}",
                ["Its stored bytes failed verification, and no intact copy could repair them."],
                [f"Check the disk of the host that ran {name}. The mission is not at fault."],
            )
        case Failure.STOPPED:
            return Advice(
                "The run was stopped with bundles in transit",
                [f"It omits the time {run.format_interval(run.reached_time, run.plan.end)}."],
                ["Run the scenario again, to its end."],
            )
        case Failure.UNACCOUNTED:
            return Advice(
                f"Bundles from {name} are unaccounted for",
                ["The ledger has no copy, delivery or expiry report of them."],
                ["See the audit's violations; no setting permits this outcome."],
            )
    return _describe_unexplained(classifier, causes, diagnosis, bundle)
