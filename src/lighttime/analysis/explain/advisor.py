"""The evidence for each kind of failure, and the setting or contact to change."""

from dataclasses import replace
from typing import Final

import msgspec
import numpy as np

from lighttime.analysis.explain.advice import Advice, format_bundle, format_lifetime_key
from lighttime.analysis.explain.diagnosis import (
    Diagnosis,
    Failure,
    FailureClassifier,
    UndeliveredBundle,
)
from lighttime.analysis.explain.loss_advice import describe_segment_loss
from lighttime.analysis.explain.shortfalls import describe_shortfall, format_shortfall_title
from lighttime.analysis.explain.storage_advice import (
    describe_full_destination,
    describe_full_relay,
    describe_full_source,
)
from lighttime.analysis.formatting import (
    format_interval,
    format_percent,
    format_plan_time,
)
from lighttime.ledger import schema
from lighttime.plan.constants import MINUTE, SECOND
from lighttime.plan.units import describe_duration, describe_size, format_count, format_duration
from lighttime.scenario.reachability import list_policies

_BITS_PER_BYTE: Final = 8
_TUNING_REMEDY: Final = "Or size lifetimes and storage for it with `lighttime tune --from-run`."


def _format_minimum(duration: int) -> str:
    """Return the first whole number of minutes above `duration`."""
    return format_duration((duration // MINUTE + 1) * MINUTE)


class Advisor:
    def __init__(self, classifier: FailureClassifier) -> None:
        self._classifier = classifier
        self._run = classifier.run
        self._settings = classifier.run.run_config.settings

    def describe_failure(self, diagnosis: Diagnosis, bundle: UndeliveredBundle) -> Advice:
        run = self._run
        name = run.get_name(diagnosis.node)
        if diagnosis.node >= 0:
            bundle = replace(bundle, node=diagnosis.node)
        match diagnosis.failure:
            case Failure.RELAY_OVERFLOW if diagnosis.node == bundle.destination:
                return describe_full_destination(run, bundle)
            case Failure.RELAY_OVERFLOW:
                return self.describe_overflow(diagnosis.node)
            case Failure.TIMER_STORM:
                return self.describe_storms()
            case Failure.SHORT_CONTACT:
                return self._describe_short_contact(diagnosis, bundle)
            case Failure.SHORTFALL:
                shortfall = diagnosis.shortfall
                assert shortfall
                title = format_shortfall_title(run, shortfall)
                evidence, remedy = describe_shortfall(run, shortfall)
                return Advice(title, [evidence], [remedy, _TUNING_REMEDY])
            case Failure.SEGMENT_LOSS:
                return describe_segment_loss(self._classifier, diagnosis, bundle)
            case Failure.SOURCE_FULL:
                return describe_full_source(self._classifier, bundle)
            case Failure.NODE_DOWN:
                return self._describe_crash(diagnosis)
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
                    ["Try another routing.algorithm.", *self._suggest_lifetime(bundle, 0)],
                )
            case Failure.NOT_RECEIVED:
                remedies = [f"Raise {format_lifetime_key(run.plan, bundle)}."]
                if bundle.stream >= len(run.plan.flows):
                    remedies.insert(0, "Run `lighttime recv` on the destination endpoint.")
                return Advice(
                    f"Not handed to the application at {name}",
                    [f"Data reached {name}, but fragments were missing or no client received it."],
                    remedies,
                )
            case Failure.STOPPED:
                return Advice(
                    "The run was stopped with bundles in transit",
                    [f"It omits the plan time {format_interval(run.end_time, run.plan.end)}."],
                    ["Run the scenario again, to its end."],
                )
            case Failure.UNACCOUNTED:
                return Advice(
                    f"Bundles from {name} are unaccounted for",
                    ["The ledger has no copy, delivery or expiry report of them."],
                    ["See the audit's violations; no setting permits this outcome."],
                )

    def describe_overflow(self, node: int) -> Advice:
        advice = describe_full_relay(self._classifier, node)
        return replace(advice, remedies=advice.remedies + self._suggest_routing())

    def describe_storms(self) -> Advice:
        run = self._run
        (hop, storm), *others = self._classifier.storms.items()
        link = run.summary.links[storm.link]
        assumed, actual = map(
            describe_duration, (storm.assumed_round_trip, storm.actual_round_trip)
        )
        contact_time = sum(msgspec.structs.astuple(link.airtime_s))
        evidence = [
            f"The timers assume a round trip of {assumed}. It takes up to {actual}, plus any wait "
            "for a return contact.",
            f"{format_count(storm.timeout_count, 'timeout')} resent "
            f"{describe_size(link.spurious_bytes)} that {link.destination} already had: "
            f"{format_percent(link.airtime_s.spurious, contact_time)} of the link's contact time.",
        ]
        title = "Timer storm"
        key = f"hops.{run.format_hop(*hop)}"
        if storm.custody_timeout is None:
            excess = (storm.actual_round_trip - storm.assumed_round_trip) // 2
            remedies = [
                f"Correct the planned delays of {run.format_hop(*hop)} and its return link.",
                f"Or raise {key}.margin to {_format_minimum(excess)}.",
            ]
        else:
            remedies = ["Set timers.policy=plan, which derives each timeout from the contact plan."]
            if storm.assumed_round_trip < storm.actual_round_trip:
                minimum = _format_minimum(storm.actual_round_trip)
                remedies.append(f"Or raise {key}.round_trip to at least {minimum}.")
            else:
                title = "Spurious retransmissions"
                timeout = describe_duration(storm.custody_timeout)
                evidence.insert(1, f"Custody times out after {timeout}, even during an LTP repair.")
                remedies.append(f"Or raise {key}.custody_timeout above {timeout}.")
        suffix = f" and {format_count(len(others), 'other hop')}" if others else ""
        return Advice(f"{title} on {run.format_link(storm.link)}{suffix}", evidence, remedies)

    def _describe_short_contact(self, diagnosis: Diagnosis, bundle: UndeliveredBundle) -> Advice:
        run = self._run
        hop, window = (diagnosis.node, diagnosis.peer), (diagnosis.start, diagnosis.end)
        start, end = max(window[0], bundle.created), min(window[1], bundle.deadline)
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
            f"Routing put the bundles on the contact planned {format_interval(*window)}, which "
            f"{ending}."
        ]
        remedies = []
        later = run.find_contacts(run.passes, hop, window[1], run.plan.end)
        if not later:
            evidence.append("The plan has no later contact on this hop.")
        elif bundle.deadline < run.plan.end:
            evidence.append(
                f"The hop's next contact starts at {format_plan_time(run.passes.start[later[0]])}; "
                f"{format_bundle(run.plan, bundle)} lives until "
                f"{format_plan_time(bundle.deadline)}."
            )
        idle_size, peer = self._find_idle_hop(bundle, diagnosis.peer, start)
        if idle_size >= bundle.size:
            evidence.append(
                f"{run.format_hop(diagnosis.node, peer)}, which also leads to "
                f"{run.get_name(bundle.destination)} in time, left "
                f"{describe_size(idle_size)} unused."
            )
            remedies += self._suggest_routing()
        remedies += self._suggest_lifetime(bundle, run.outages.end[rows[-1]] if rows else end)
        remedies.append(
            f"Add contact time from {run.get_name(diagnosis.node)} before "
            f"{format_plan_time(min(bundle.deadline, run.plan.end))}."
        )
        return Advice(f"{title} on {location}", evidence, remedies)

    def _find_idle_hop(
        self, bundle: UndeliveredBundle, failed_peer: int, start: int
    ) -> tuple[float, int]:
        """Return the most unused bytes, and the peer, of another hop that meets the deadline."""
        run, node = self._run, bundle.node
        actual = run.run_config.actual
        bursts = run.read_records(schema.TRANSMIT, node)
        candidates = [(0.0, -1)]
        for link in run.plan.get_outbound_links(node):
            peer = int(run.plan.link_destination[link])
            if peer == failed_peer:
                continue
            rows = slice(*actual.offsets[link : link + 2])
            end = self._classifier.find_latest_departure(bundle, peer, start)
            end -= actual.delay[rows].max(initial=0)
            durations = np.minimum(actual.end[rows], end) - np.maximum(actual.start[rows], start)
            capacity = (durations.clip(0) / SECOND) @ actual.rate[rows] / _BITS_PER_BYTE
            is_used = (bursts.link == link) & (bursts.end > start) & (bursts.start < end)
            candidates.append((capacity - bursts.size[is_used].sum(), peer))
        return max(candidates)

    def _describe_crash(self, diagnosis: Diagnosis) -> Advice:
        name = self._run.get_name(diagnosis.node)
        return Advice(
            f"{name} was down",
            [
                f"{name} was down {format_interval(crash.time, crash.time + crash.downtime)}, "
                "while the bundles needed it."
                for crash in self._run.run_config.crashes
                if crash.node == diagnosis.node and crash.time + crash.downtime >= diagnosis.start
            ][:1],
            ["Set retry = true on flows that start there, and use lifetimes that cover the crash."],
        )

    def _describe_missing_route(self, diagnosis: Diagnosis, bundle: UndeliveredBundle) -> Advice:
        run = self._run
        path = f"from {run.get_name(diagnosis.node)} to {run.get_name(diagnosis.peer)}"
        created = format_plan_time(bundle.created)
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
        latency = self._classifier.find_planned_arrival(bundle) - bundle.created
        return Advice(
            f"Lifetime shorter than any route {path}",
            [
                f"{format_bundle(run.plan, bundle)}, submitted at {created}, lives "
                f"{describe_duration(bundle.lifetime)}. The fastest planned route takes "
                f"{describe_duration(latency)}.",
                *policies,
            ],
            [
                self._format_lifetime_remedy(bundle, latency),
                f"Or add contacts {path} before {format_plan_time(bundle.deadline)}.",
            ],
        )

    def _describe_stalled_copy(self, diagnosis: Diagnosis, bundle: UndeliveredBundle) -> Advice:
        run, node, peer = self._run, diagnosis.node, diagnosis.peer
        name = run.get_name(node)
        interval = format_interval(diagnosis.start, diagnosis.end)
        stored = f"{name} stored {format_bundle(run.plan, bundle)} {interval}"
        remedies = self._suggest_lifetime(bundle, diagnosis.end)
        if diagnosis.failure == Failure.UNCONFIRMED:
            return Advice(
                f"Unconfirmed transfer on {run.format_hop(node, peer)}",
                [f"{stored} and sent it, but no custody signal came back in that time."],
                [*remedies, f"Add contact time on {run.format_hop(peer, node)} for LTP reports."],
            )
        location = f"on {run.format_hop(node, peer)}" if peer >= 0 else f"from {name}"
        state = (
            "waiting for contact time" if peer >= 0 else "and found no route with time and volume"
        )
        return Advice(
            f"Insufficient contact capacity {location}",
            [f"{stored}, {state}."],
            [f"Add contact time {location}, {interval}.", *remedies, *self._suggest_routing()],
        )

    def _suggest_routing(self) -> list[str]:
        if self._settings.routing.algorithm == "balanced":
            return []
        return ["Try routing.algorithm=balanced, which weighs volume, deadlines and storage."]

    def _format_lifetime_remedy(self, bundle: UndeliveredBundle, latency: int) -> str:
        plan = self._run.plan
        lifetime, minimum = describe_duration(bundle.lifetime), _format_minimum(latency)
        return (
            f"Raise {format_lifetime_key(plan, bundle)} from {lifetime}: "
            f"{format_bundle(plan, bundle)} needs at least {minimum}."
        )

    def _suggest_lifetime(self, bundle: UndeliveredBundle, departure: int) -> list[str]:
        """Suggest the lifetime that a departure from the custodian after `departure` needs."""
        departure = max(int(departure), bundle.deadline)
        arrival = self._classifier.find_arrival(bundle, bundle.node, departure)
        if arrival > self._run.plan.end:
            return []
        return [self._format_lifetime_remedy(bundle, arrival - bundle.created)]
