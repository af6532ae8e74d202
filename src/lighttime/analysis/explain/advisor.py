"""The evidence for each kind of failure."""

from dataclasses import replace

from lighttime.analysis.explain.advice import Advice, format_bundle
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.failure import Diagnosis, Failure, UndeliveredBundle
from lighttime.analysis.explain.loss_advice import describe_segment_loss
from lighttime.analysis.explain.overload import measure_hop_load
from lighttime.analysis.explain.shortfalls import describe_shortfall, format_shortfall_title
from lighttime.analysis.explain.storage_advice import (
    describe_full_destination,
    describe_full_relay,
    describe_full_source,
    list_main_next_hops,
)
from lighttime.analysis.formatting import (
    format_percent,
)
from lighttime.plan.units import describe_duration, describe_size, format_count
from lighttime.scenario.reachability import list_policies


class Advisor:
    def __init__(self, classifier: FailureClassifier) -> None:
        self._classifier = classifier
        self._run = classifier.run

    def describe_failure(self, diagnosis: Diagnosis, bundle: UndeliveredBundle) -> Advice:
        advice = self._describe_first_cause(diagnosis, bundle)
        if diagnosis.full_relay < 0:
            return advice
        name = self._run.get_name(diagnosis.full_relay)
        second_cause = (
            f"A second cause: {name} was full while {format_bundle(self._run.plan, bundle)} "
            f"waited. Its delivery can require more storage at {name} as well."
        )
        return replace(advice, evidence=[*advice.evidence, second_cause])

    def _describe_first_cause(self, diagnosis: Diagnosis, bundle: UndeliveredBundle) -> Advice:
        run = self._run
        name = run.get_name(diagnosis.node)
        if diagnosis.node >= 0:
            bundle = replace(bundle, node=diagnosis.node)
        match diagnosis.failure:
            case Failure.RELAY_OVERFLOW if diagnosis.node == bundle.destination:
                return describe_full_destination(run, bundle)
            case Failure.RELAY_OVERFLOW:
                return describe_full_relay(self._classifier, diagnosis.node)
            case Failure.TIMER_STORM:
                return self.describe_storms()
            case Failure.SHORT_CONTACT:
                return self._describe_short_contact(diagnosis, bundle)
            case Failure.SHORTFALL:
                shortfall = diagnosis.shortfall
                assert shortfall
                title = format_shortfall_title(run, shortfall)
                return Advice(title, [describe_shortfall(run, shortfall)])
            case Failure.SEGMENT_LOSS:
                return describe_segment_loss(self._classifier, diagnosis, bundle)
            case Failure.SOURCE_FULL:
                return describe_full_source(self._classifier, bundle)
            case Failure.NODE_DOWN:
                return self._describe_crash(diagnosis, bundle)
            case Failure.UNREACHABLE | Failure.SHORT_LIFETIME:
                return self._describe_missing_route(diagnosis, bundle)
            case Failure.NO_CAPACITY | Failure.UNCONFIRMED:
                return self._describe_stalled_copy(diagnosis, bundle)
            case Failure.ROUTING_LOOP:
                visits = self._classifier.list_visits(bundle)
                names = ", ".join(sorted({run.get_name(visit.node) for visit in visits}))
                bundle_id = format_bundle(run.plan, bundle)
                return Advice(
                    f"Routing loop that ended at {name}",
                    [f"{bundle_id} made {visits[0].depth:,} hops among {names}."],
                )
            case Failure.NOT_RECEIVED:
                is_client = bundle.stream >= len(run.plan.flows)
                return Advice(
                    f"Not handed to the application at {name}",
                    [f"Data reached {name}, but fragments were missing or no client received it."],
                    ["Run `lighttime recv` on the destination endpoint."] * is_client,
                )
            case Failure.OUTDATED_PLAN:
                effect = "had no timely route, although the updated contacts did"
                if diagnosis.peer >= 0:
                    effect = (
                        f"had a route through {run.get_name(diagnosis.peer)} that an update removed"
                    )
                return Advice(
                    f"Outdated plan at {name}",
                    [f"For {format_bundle(run.plan, bundle)}, the plan of {name} {effect}."],
                    [f"Give {name} the plan update earlier."],
                )
            case Failure.CORRUPT:
                return Advice(
                    f"Corrupt payload at {name}",
                    ["Its stored bytes failed verification, and no intact copy could repair them."],
                    [f"Check the disk of the host that ran {name}. The mission is not at fault."],
                )
            case Failure.STOPPED:
                return Advice(
                    "The run was stopped with bundles in transit",
                    [f"It omits the plan time {run.format_interval(run.end_time, run.plan.end)}."],
                    ["Run the scenario again, to its end."],
                )
            case Failure.UNACCOUNTED:
                return Advice(
                    f"Bundles from {name} are unaccounted for",
                    ["The ledger has no copy, delivery or expiry report of them."],
                    ["See the audit's violations; no setting permits this outcome."],
                )

    def describe_storms(self) -> Advice:
        run = self._run
        storm, *others = self._classifier.storms.values()
        link = run.summary.links[storm.link]
        assumed, actual = map(
            describe_duration, (storm.assumed_round_trip, storm.actual_round_trip)
        )
        evidence = [
            f"The timers assume a round trip of {assumed}. It takes up to {actual}, plus any wait "
            "for a return contact.",
            f"{format_count(storm.timeout_count, 'timeout')} resent "
            f"{describe_size(link.spurious_bytes)} that {link.destination} already had: "
            f"{format_percent(link.spurious_bytes, link.sent_bytes)} of what the link sent.",
        ]
        title = "Timer storm"
        if storm.custody_timeout and storm.assumed_round_trip >= storm.actual_round_trip:
            title = "Spurious retransmissions"
            timeout = describe_duration(storm.custody_timeout)
            evidence.insert(1, f"Custody times out after {timeout}, even during an LTP repair.")
        suffix = f" and {format_count(len(others), 'other hop')}" if others else ""
        return Advice(f"{title} on {run.format_link(storm.link)}{suffix}", evidence)

    def _describe_short_contact(self, diagnosis: Diagnosis, bundle: UndeliveredBundle) -> Advice:
        run = self._run
        hop, window = (diagnosis.node, diagnosis.peer), (diagnosis.start, diagnosis.end)
        start, end = max(window[0], bundle.created), min(window[1], bundle.expiry)
        rows = run.find_contacts(run.outages, hop, start, end)
        title, ending = "Short contact", "ended before their transfer was complete"
        location = run.format_hop(*hop)
        if rows:
            durations = run.outages.end[rows] - run.outages.start[rows]
            location = run.format_link(run.outages.link[rows[durations.argmax()]])
            ending = run.describe_outage(rows[durations.argmax()])
            if run.outages.end[rows[durations.argmax()]] < diagnosis.end:
                title = "Interrupted contact"
            elif durations.max() == diagnosis.end - diagnosis.start:
                title, ending = "Lost contact", "did not take place"
        evidence = [
            f"Routing put the bundles on the contact planned {run.format_interval(*window)}, which "
            f"{ending}."
        ]
        unplanned = run.run_config.unplanned
        if (
            rows
            and unplanned
            and (moved := run.find_contacts(unplanned, hop, bundle.created, bundle.expiry))
        ):
            title = "Moved contact" if title == "Lost contact" else title
            interval = run.format_interval(unplanned.start[moved[0]], unplanned.end[moved[0]])
            evidence.append(
                f"The actual contact {interval} lies outside the plan, so nothing was sent in it."
            )
        later = run.find_contacts(run.passes, hop, window[1], run.plan.end)
        if not later:
            evidence.append("The plan has no later contact on this hop.")
        elif bundle.expiry < run.plan.end:
            evidence.append(
                f"The hop's next contact starts at {run.format_time(run.passes.start[later[0]])}; "
                f"{format_bundle(run.plan, bundle)} lives until "
                f"{run.format_time(bundle.expiry)}."
            )
        idle_size, peer = self._classifier.routes.find_idle_hop(bundle, diagnosis.peer, start)
        if idle_size >= bundle.size:
            evidence.append(
                f"{run.format_hop(diagnosis.node, peer)}, which also leads to "
                f"{run.get_name(bundle.destination)} in time, left "
                f"{describe_size(idle_size)} unused."
            )
        remedy = "Correct the plan, or upload the new schedule with [[plan_updates]]."
        if title != "Moved contact":
            remedy = (
                f"Add a contact from {run.get_name(diagnosis.node)} before "
                f"{run.format_time(min(bundle.expiry, run.plan.end))}."
            )
        return Advice(f"{title} on {location}", evidence, [remedy])

    def _describe_crash(self, diagnosis: Diagnosis, bundle: UndeliveredBundle) -> Advice:
        run = self._run
        name = run.get_name(diagnosis.node)
        return Advice(
            f"{name} was down",
            [
                f"{name} was down {run.format_interval(crash.time, crash.time + crash.downtime)}, "
                "while the bundles needed it."
                for crash in run.run_config.crashes
                if crash.node == diagnosis.node and crash.time + crash.downtime >= diagnosis.start
            ][:1],
            ["Set retry = true on the flows that start there."] * (not bundle.lifetime),
        )

    def _describe_missing_route(self, diagnosis: Diagnosis, bundle: UndeliveredBundle) -> Advice:
        run = self._run
        path = f"from {run.get_name(diagnosis.node)} to {run.get_name(diagnosis.peer)}"
        created = run.format_time(bundle.created)
        policies = [
            f"A policy restricts the link types that this flow uses at {run.get_name(policy.node)}."
            for flow in run.plan.flows[bundle.stream : bundle.stream + 1]
            for policy in list_policies(run.plan, flow)
        ]
        if diagnosis.failure == Failure.UNREACHABLE:
            return Advice(
                f"No planned route {path}",
                [
                    f"No sequence of planned contacts leads {path} for a submission at {created}.",
                    *policies,
                ],
                [f"Add contacts {path} after {created}, or end the traffic earlier (--duration)."],
            )
        latency = self._classifier.routes.find_planned_arrival(bundle) - bundle.created
        return Advice(
            f"Lifetime shorter than any route {path}",
            [
                f"{format_bundle(run.plan, bundle)}, submitted at {created}, lives "
                f"{describe_duration(bundle.lifetime)}. The fastest planned route takes "
                f"{describe_duration(latency)}.",
                *policies,
            ],
        )

    def _describe_stalled_copy(self, diagnosis: Diagnosis, bundle: UndeliveredBundle) -> Advice:
        run, node, peer = self._run, diagnosis.node, diagnosis.peer
        name = run.get_name(node)
        interval = run.format_interval(diagnosis.start, diagnosis.end)
        stored = f"{name} stored {format_bundle(run.plan, bundle)} {interval}"
        if diagnosis.failure == Failure.UNCONFIRMED:
            return Advice(
                f"Unconfirmed transfer on {run.format_hop(node, peer)}",
                [f"{stored} and sent it, but no custody signal came back in that time."],
                [f"Add contact time on {run.format_hop(peer, node)} for LTP reports."],
            )
        location = f"on {run.format_hop(node, peer)}" if peer >= 0 else f"from {name}"
        state = (
            "waiting for contact time" if peer >= 0 else "and found no route with time and volume"
        )
        evidence = [f"{stored}, {state}."]
        if diagnosis.waiting_node >= 0:
            evidence = [
                f"{format_bundle(run.plan, bundle)} waited at "
                f"{run.get_name(diagnosis.waiting_node)} while {name} was full, and the contacts "
                f"of {name} {interval} had too little unused volume for it and the older bundles."
            ]
        for next_hop in [peer] if peer >= 0 else list_main_next_hops(run, node)[:1]:
            load = measure_hop_load(run, (node, next_hop), diagnosis.start, diagnosis.end)
            if load.is_saturated:
                evidence.append(
                    f"{run.format_hop(node, next_hop)} was overloaded: in that time it sent "
                    f"{describe_size(load.sent)} on contacts that carry "
                    f"{describe_size(load.actual)}."
                )
        return Advice(f"Insufficient contact capacity {location}", evidence)
