"""The explanation of one submission: its events, its outcome and the cause of a failure."""

from dataclasses import dataclass, replace
from typing import Final

import numpy as np

from lighttime.analysis.audit.streams import format_stream
from lighttime.analysis.explain.advice import Advice
from lighttime.analysis.explain.attribution import DEFAULT_REPLAY_SECONDS
from lighttime.analysis.explain.causes import describe_cause
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.failure import MissedBundle
from lighttime.analysis.explain.history import Event, describe_state, list_events
from lighttime.analysis.explain.paths import RECEIPT_COLUMNS, RECEIPT_KINDS, list_path_rows
from lighttime.analysis.explain.trace import (
    Record,
    filter_fragment,
    filter_records,
    get_bundle_source,
    parse_bundle_id,
    trace_bundle,
)
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import join_names
from lighttime.analysis.metrics.outcomes import Cause, Outcome
from lighttime.analysis.recorded_run import RecordedRun
from lighttime.analysis.tables import Table
from lighttime.analysis.text_table import TextTable, escape_controls
from lighttime.ledger import schema
from lighttime.plan.constants import PRIORITY_NAMES
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_duration, describe_size

_MAX_INTERLEAVED_FRAGMENTS: Final = 2


@dataclass(frozen=True)
class ExplainedEvent:
    time_ns: int
    node: str
    text: str
    time: str  # `time_ns` for display


@dataclass(frozen=True)
class Explanation:
    description: str
    events: list[ExplainedEvent]
    outcome: str  # a field of `summary.Outcomes`
    conclusion: str
    cause: Advice | None  # None if the submission was delivered in time
    projected_arrival_ns: int | None = None  # only in a run that has not ended

    def format_text(self) -> str:
        rows = [(event.time, event.node, event.text) for event in self.events]
        lines = [self.conclusion]
        if self.cause:
            lines += ["", self.cause.format_heading()]
            lines += [f"  {line}" for line in self.cause.evidence]
        if self.cause and self.cause.remedies:
            lines += ["What to change:", *(f"  {line}" for line in self.cause.remedies)]
        table = TextTable("Events", ("time", "node", "event"), rows).format_text()
        return "\n".join(
            [escape_controls(self.description), "", table, "", *map(escape_controls, lines)]
        )


def find_outcome(records: list[Record], offer: Record) -> tuple[Outcome, Record]:
    """Return the outcome and the record that shows it."""
    records = sorted(records, key=lambda record: (record["time"], record["node"]))
    if offer["kind"] == schema.REFUSE:
        cause = Cause.SOURCE_DOWN if offer["reason"] == schema.REFUSED_DOWN else Cause.SOURCE_FULL
        return Outcome.REFUSED, offer | {"state": cause, "peer": -1}
    deliveries = filter_records(records, schema.DELIVER)
    # A client's bundle counts only once it is acknowledged, which releases it.
    if deliveries and filter_records(records, schema.RELEASE, reason=schema.RELEASED_DELIVERED):
        return Outcome.DELIVERED, deliveries[0]
    expiries = filter_records(records, schema.EXPIRE)
    reported = [
        (report["time"], index)
        for index, expiry in enumerate(expiries)
        for report in filter_records(records, schema.REPORT, reporter=expiry["node"])
        if report["report_sequence"] == expiry["report_sequence"]
    ]
    if reported:
        return Outcome.EXPIRED, expiries[min(reported)[1]]
    if expiries:
        return Outcome.REPORT_PENDING, expiries[0]
    if copies := filter_records(records, schema.HELD):
        return Outcome.HELD, min(copies, key=lambda copy: (copy["offset"], copy["node"]))
    return Outcome.LOST, offer | {"state": Cause.UNACCOUNTED, "peer": -1}


def _find_path(records: list[Record], delivery: Record) -> tuple[list[int], int]:
    """Return the path and the offset of the fragment that arrived last, or -1 if none moved."""
    rows = filter_records(records, *RECEIPT_KINDS)
    columns = {name: np.array([row[name] for row in rows]) for name in RECEIPT_COLUMNS}
    receipts = Table(index=np.zeros(len(rows), np.int64), **columns)
    is_arrival = (receipts.kind == schema.STORE) & (receipts.node == delivery["node"])
    arrivals = np.flatnonzero(
        is_arrival & (receipts.time <= delivery["time"]) & (receipts.peer >= 0)
    )
    if not len(arrivals):
        return [delivery["node"]], -1
    last = int(arrivals[receipts.time[arrivals].argmax()])
    return receipts.node[list_path_rows(receipts, last)[::-1]].tolist(), rows[last]["offset"]


def _choose_fragment(offsets: list[int], decisive_offset: int, requested: int | None) -> int:
    """Return the number, from 1, of the fragment whose events are listed, or 0 for all."""
    if requested is None:
        if len(offsets) <= _MAX_INTERLEAVED_FRAGMENTS:
            return 0
        return offsets.index(decisive_offset) + 1 if decisive_offset >= 0 else len(offsets)
    if not 0 <= requested <= len(offsets):
        raise InputError(f"there is no fragment {requested}: the bundle has {len(offsets):,}")
    return requested


def find_offer(run: RecordedRun, records: list[Record], sequence: int) -> Record | None:
    """Return the ACCEPT or REFUSE record, with the values of the submission `sequence` alone."""
    if not (offers := filter_records(records, schema.ACCEPT, schema.REFUSE)):
        return None
    offer = {"lifetime": 0} | offers[0]
    created = offer["created"] + (sequence - offer["first"]) * offer["interval"]
    return offer | {"first": sequence, "count": 1, "created": created}


def _describe_offer(run: RecordedRun, offer: Record) -> str:
    stream, sequence = offer["stream"], offer["first"]
    text = f"{format_stream(run.plan, stream)}:{sequence}"
    if stream < len(run.plan.flows) and (
        name := run.plan.flows[stream].get_submission_name(sequence)
    ):
        text += f" ({name})"
    text += (
        f": {describe_size(offer['size'])}, {PRIORITY_NAMES[offer['priority']]}, from "
        f"{run.get_name(get_bundle_source(run.plan, stream))} to "
        f"{run.get_name(offer['destination'])}"
    )
    if offer["lifetime"] and offer["created"] + offer["lifetime"] < run.plan.end:
        text += f", lifetime {describe_duration(offer['lifetime'])}"
    return text


def describe_outcome(
    run: RecordedRun, records: list[Record], offer: Record, outcome: Outcome, last: Record
) -> tuple[str, int]:
    """Describe a result of `find_outcome`; also return the offset of its fragment, or -1."""
    if outcome == Outcome.DELIVERED:
        nodes, offset = _find_path(records, last)
        path = " -> ".join(map(run.get_name, nodes))
        text = f"Delivered after {describe_duration(last['time'] - offer['created'])}: {path}."
        if last["missing_size"]:
            text += f" {describe_size(last['missing_size'])} of best-effort data is missing."
        return text, offset
    is_expired = outcome in (Outcome.EXPIRED, Outcome.REPORT_PENDING)
    verb = "Expired" if is_expired else outcome.name.capitalize()
    if is_expired and filter_records(records, schema.CORRUPT, node=last["node"]):
        verb = "Damaged beyond repair"
    text = f"{verb} at {run.get_name(last['node'])}: {describe_state(last)}."
    if is_expired:
        verb = "reached" if outcome == Outcome.EXPIRED else "has not reached"
        text += f" The expiry report {verb} {run.get_name(offer['report_to'])}."
    return text, last.get("offset", -1)


def build_explanation(
    run: RecordedRun,
    result: Explanation,
    records: list[Record],
    offer: Record,
    decisive_offset: int,
    fragment: int | None,
) -> Explanation:
    """Return `result` with the submission's description and events."""
    description = _describe_offer(run, offer)
    offsets = sorted({record["offset"] for record in records if "offset" in record})
    if number := _choose_fragment(offsets, decisive_offset, fragment):
        records = filter_fragment(records, offsets[number - 1])
        description += f"; fragment {number} of {len(offsets)} (--fragment 0 lists all)"
    decision = "refused" if offer["kind"] == schema.REFUSE else "accepted"
    stream = offer["stream"]
    if decision == "accepted" and stream < len(run.plan.flows) and run.plan.flows[stream].retry:
        decision += " at once or on a retry"  # the ledger does not record when
    text = "scheduled submission" if "is_forecast" in offer else f"submitted and {decision}"
    events = [Event(offer["created"], offer["node"], 0, text)]
    if stream < len(run.plan.flows) and (source := run.plan.flows[stream].original_source):
        events = [
            Event(offer["created"], source.node, 0, "submitted before the run"),
            Event(0, offer["node"], 0, "in custody as backlog"),
        ]
    events += [  # a lagging source dates a client's submission ahead of its own plan time
        event._replace(time=max(event.time, offer["created"]))
        for event in list_events(run, records, offsets, offer["destination"])
    ]
    named = [
        ExplainedEvent(
            event.time, run.get_name(event.node), event.text, run.format_time(event.time)
        )
        for event in events
    ]
    return replace(result, description=description, events=named)


def explain_bundle(
    run: FinishedRun,
    bundle_id: str,
    fragment: int | None = None,
    replay_seconds: float = DEFAULT_REPLAY_SECONDS,
) -> Explanation:
    """`fragment` counts from 1, and 0 selects all. The default is the one that set the outcome."""
    stream, sequence = parse_bundle_id(run, bundle_id)
    records = trace_bundle(run, stream, sequence)
    if (offer := find_offer(run, records, sequence)) is None:
        flow = run.flow_summaries.get(stream)
        others = [
            repr(format_stream(run.plan, item))
            for item in (flow.streams if flow else ())
            if item != stream
        ]
        raise InputError(
            f"the run has no bundle {bundle_id!r}: {format_stream(run.plan, stream)!r} offered "
            f"{flow.bundles.offered if flow else 0:,}"
            + f" together with {join_names(others)}" * bool(others)
            + ", and sequence numbers start at 0"
        )
    outcome, last = find_outcome(records, offer)
    conclusion, offset = describe_outcome(run, records, offer, outcome, last)
    advice, classifier = None, FailureClassifier(run)
    fields = (offer["size"], offer["created"], offer["lifetime"], offer["destination"])
    if outcome == Outcome.DELIVERED:
        bundle = MissedBundle(stream, sequence, *fields, outcome, Cause.AT_DESTINATION, -1, -1)
        delay = last["time"] - bundle.created - classifier.get_time_limit(bundle)
        if delay > 0 and stream < len(run.plan.flows):
            advice = describe_cause(classifier, bundle, replay_seconds)
            conclusion += f" That is {describe_duration(delay)} after its deadline."
    else:
        ending = (outcome, Cause(last["state"]), last["node"], last["peer"])
        bundle = MissedBundle(stream, sequence, *fields, *ending)
        advice = describe_cause(classifier, bundle, replay_seconds)
        missing = classifier.locate_missing_fragment(bundle)
        offset = missing.offset
        if missing.node != bundle.node:
            conclusion += (
                f" The newest copy of missing data was at {run.get_name(missing.node)}: "
                f"{describe_state({'state': missing.cause})}."
            )
    result = Explanation(bundle_id, [], outcome.name.lower(), conclusion, advice)
    return build_explanation(run, result, records, offer, offset, fragment)
