"""Describes each hop, wait, route choice and retransmission of one submission."""

from collections import defaultdict
from itertools import groupby
from typing import Final, NamedTuple

import polars as pl

from lighttime.analysis.explain.losses import (
    has_link_dropped_segments,
    is_block_refused,
    is_burst_lost_in_restart,
)
from lighttime.analysis.explain.route_choice import RouteComparison
from lighttime.analysis.explain.trace import Record, filter_records, select_records
from lighttime.analysis.metrics.outcomes import Cause
from lighttime.analysis.recorded_run import RecordedRun
from lighttime.analysis.summary import CAUSE_DESCRIPTIONS
from lighttime.ledger import schema
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.units import describe_duration, describe_size
from lighttime.protocol.ltp.messages import REASON_RETRY_LIMIT, REASON_SYSTEM

_ROUTING_REASONS: Final = {
    schema.QUEUED_NEW: "routed",
    schema.QUEUED_CONTACT_ENDED: "still queued when its route lapsed; rerouted",
    schema.QUEUED_CUSTODY_TIMEOUT: "no custody signal before the timeout; rerouted",
    schema.QUEUED_SESSION_CANCELLED: "its LTP session was cancelled; rerouted",
    schema.QUEUED_NEIGHBOR_FULL: "the next hop's storage is full; rerouted",
    schema.QUEUED_NEIGHBOR_SILENT: "the next hop does not respond; rerouted",
    schema.QUEUED_RETRY: "routed again",
    schema.QUEUED_RECOVERED: "routed after the restart",
    schema.QUEUED_OVERBOOKED: "displaced by higher-priority traffic; rerouted",
    schema.QUEUED_EXCHANGE: "exchanged to resolve a storage deadlock; routed",
    schema.QUEUED_ADDITIONAL_HOP: "its class also waited for another next hop; routed",
    schema.QUEUED_LATE: "routing finds no capacity before its deadline; routed by its expiry",
    schema.HELD_NO_ROUTE: "held: routing finds no route within the lifetime",
    schema.HELD_NEIGHBOR_FULL: "held: the next hop's storage is full",
    schema.HELD_DEFERRED: "held: it has a route, which routing uses later",
}
_TRANSMISSION_NAMES: Final = {
    schema.USE_FIRST: "block transmitted",
    schema.USE_CUSTODY_RESEND: "block transmitted",
    schema.USE_REPAIR: "missing segments retransmitted",
    schema.USE_CHECKPOINT_RESEND: "checkpoint retransmitted",
}
_TIMER_NAMES: Final = {schema.TIMER_CHECKPOINT: "LTP checkpoint", schema.TIMER_CUSTODY: "custody"}
_CANCEL_REASONS: Final = {
    REASON_RETRY_LIMIT: ": ltp.max_retries exceeded",
    REASON_SYSTEM: ": the receiver has no storage for the block",
}
_TEMPLATES: Final = {
    schema.STORE: "received from {peer} and taken into custody",
    schema.MERGE: "duplicate from {peer}: already stored",
    schema.DUPLICATE: "duplicate from {peer}: already delivered",
    schema.DECLINE: "refused custody from {peer}: storage full",
    schema.EXPIRE: "expired ({state}); expiry report created",
    schema.DELIVER: "delivered to the application",
    schema.CORRUPT: "the payload failed verification and could not be repaired",
    schema.RECOVER: "recovered from the store after a restart",
    schema.HELD: "still stored when the run ended ({state})",
}
_SESSION_KINDS: Final = (schema.TRANSMIT, schema.FEEDBACK, schema.TIMEOUT, schema.CANCEL)


class Event(NamedTuple):
    time: int
    node: int
    row: int
    text: str


def describe_state(record: Record) -> str:
    return CAUSE_DESCRIPTIONS[Cause(record["state"]).name.lower()]


def _create_event(record: Record, text: str) -> Event:
    return Event(record.get("start", record["time"]), record["node"], record["row"], text)


def _describe_wait(run: RecordedRun, forward: Record, queue_time: int) -> str:
    """Split the time in the queue into time with and without a planned contact."""
    end = forward["time"]
    passes = run.passes
    contact_time, covered_until = 0, queue_time
    for row in run.find_contacts(passes, (forward["node"], forward["peer"]), queue_time, end):
        pass_end = max(covered_until, min(end, passes.end[row]))
        contact_time += pass_end - max(covered_until, passes.start[row])
        covered_until = pass_end
    waits = {"for a contact": end - queue_time - contact_time, "in the queue": contact_time}
    parts = [f"{describe_duration(wait)} {text}" for text, wait in waits.items() if wait >= SECOND]
    return f", after waiting {' and '.join(parts)}" if parts else ""


def _describe_copy_record(
    run: RecordedRun, record: Record, queue_time: int, copy_depth: int
) -> str:
    """Return the text of a record of the submission itself, or "" if it adds nothing."""
    kind = record["kind"]
    peer = run.get_name(record["peer"]) if record.get("peer", -1) >= 0 else ""
    if kind == schema.QUEUE:
        if peer and record["reason"] == schema.HELD_NEIGHBOR_FULL:
            return f"held: {peer} has no storage for it"
        text = _ROUTING_REASONS[record["reason"]] + (f" to {peer}" if peer else "")
        # A bundle that is behind its planner's schedule has a projection in the past.
        if record["time"] < record["projected_arrival"] < NEVER:
            text += f", projected delivery {run.format_time(record['projected_arrival'])}"
        return text
    if kind == schema.FORWARD:
        attempt = f" (attempt {record['attempt'] + 1})" if record["attempt"] else ""
        wait = _describe_wait(run, record, queue_time)
        return f"sent to {peer} in LTP session {record['session']}{attempt}{wait}"
    if kind == schema.RELEASE and record["reason"] == schema.RELEASED_CUSTODY:
        return f"copy released: {peer} signalled custody"
    if kind == schema.REPORT:
        return f"expiry report from {run.get_name(record['reporter'])} delivered"
    if kind == schema.DECLINE and len(run.read_records(schema.REPAIR, record["node"])):
        return f"refused custody from {peer}: storage full, or the host had damaged the payload"
    if kind == schema.MERGE and record["depth"] > copy_depth:
        return f"returned from {peer}; the earlier copy was still stored"
    if kind == schema.STORE and not peer:
        return ""
    state = describe_state(record) if "state" in record else ""
    return _TEMPLATES.get(kind, "").format(peer=peer, state=state)


def _describe_transmissions(run: RecordedRun, bursts: list[Record]) -> str:
    size = sum(burst["data_size"] for burst in bursts)
    text = f"{_TRANSMISSION_NAMES[bursts[0]['use']]} ({describe_size(size)})"
    hop = (bursts[0]["node"], run.plan.link_destination[bursts[0]["link"]])
    outages = run.outages
    for burst in bursts:
        for row in run.find_contacts(outages, hop, burst["start"], burst["end"]):
            start, end = map(run.format_time, (outages.start[row], outages.end[row]))
            return f"{text} into an unannounced outage, {start} to {end}"
    if any(is_burst_lost_in_restart(run, hop[1], burst) for burst in bursts):
        peer = run.get_name(hop[1])
        return f"{text}; {peer} had an unscripted restart, which can discard data in flight to it"
    if bursts[0]["use"] in (schema.USE_FIRST, schema.USE_CUSTODY_RESEND):
        if is_block_refused(run, *hop, bursts[0]["session"]):
            return f"{text}; {run.get_name(hop[1])} had no storage for it"
        if has_link_dropped_segments(run, *hop, bursts[0]["session"]):
            return f"{text}; the link lost segments"
    return text


def _describe_session_record(record: Record) -> str:
    if record["kind"] == schema.TIMEOUT:
        return f"{_TIMER_NAMES[record['timer']]} timer expired"
    if record["kind"] == schema.CANCEL:
        return f"cancelled{_CANCEL_REASONS.get(record['reason'], '')}"
    missing = describe_size(record["missing_size"]) if record["missing_size"] else "nothing"
    return (
        f"report after a round trip of {describe_duration(record['round_trip'])}: {missing} missing"
    )


def _is_export_record(record: Record) -> bool:
    """Return whether the session number is the recording node's, and not its peer's."""
    if record["kind"] == schema.TRANSMIT:
        return record["use"] in _TRANSMISSION_NAMES
    return (
        record.get("timer") in _TIMER_NAMES or record.get("is_sender", "timer" not in record) == 1
    )


def _list_session_events(run: RecordedRun, node: int, sessions: list[int]) -> list[Event]:
    records = select_records(run, node, _SESSION_KINDS, pl.col("session").is_in(sessions))
    records = sorted(filter(_is_export_record, records), key=lambda record: record["session"])
    events = []
    for (session, use), group in groupby(records, lambda item: (item["session"], item.get("use"))):
        members = list(group)
        if use is None:
            texts = [_describe_session_record(record) for record in members]
        else:
            texts = [_describe_transmissions(run, members)]
        for record, text in zip(members, texts, strict=False):
            events.append(_create_event(record, f"  session {session}: {text}"))
    return events


def _list_crash_events(run: RecordedRun, node: int, records: list[Record]) -> list[Event]:
    return [
        Event(crash.time, node, NEVER, f"crashed; down for {describe_duration(crash.downtime)}")
        for crash in run.run_config.crashes
        if crash.node == node and records[0]["time"] <= crash.time < records[-1]["time"]
    ]


def _explain_routes(
    run: RecordedRun, node: int, records: list[Record], destination: int
) -> list[Event]:
    """Return the reason for each routing decision, once for fragments that share it.

    Clear the `projected_arrival` of those `records` whose next hop cannot achieve it.
    """
    decisions = defaultdict[tuple[int, int], list[Record]](list)
    for record in filter_records(records, schema.QUEUE):
        if record["peer"] >= 0 and record["reason"] != schema.HELD_NEIGHBOR_FULL:
            decisions[record["time"], record["peer"]].append(record)
    stores = filter_records(records, schema.STORE)
    previous_hop = stores[0]["peer"] if stores else -1
    events, comparison = [], None
    for group in decisions.values():
        decision = group[-1]
        plan = run.get_known_plan(node, decision["time"])
        if comparison is None or comparison.plan.contacts is not plan.contacts:
            comparison = RouteComparison(run, plan, node, decision["stream"], destination)
        earliest = comparison.bound_projection(decision)
        for record in group:
            record["projected_arrival"] *= record["projected_arrival"] >= earliest
        reason = comparison.describe_choice(decision, previous_hop)
        events.append(_create_event(decision, f"  why: {reason}"))
    return events


def list_events(
    run: RecordedRun, records: list[Record], offsets: list[int], destination: int
) -> list[Event]:
    """Return the events of the trace `records` by time; `offsets` are those of all fragments."""
    events = []
    for node, group in groupby(records, lambda record: record["node"]):
        node_records = list(group)
        route_events = _explain_routes(run, node, node_records, destination)
        queue_times: dict[int, int] = {}
        depths: dict[int, int] = {}
        for record in node_records:
            offset = record.get("offset", -1)
            if record["kind"] == schema.QUEUE:
                queue_times[offset] = record["time"]
            queue_time, depth = queue_times.get(offset, record["time"]), depths.get(offset, 0)
            if record["kind"] in (schema.STORE, schema.RECOVER):
                depths[offset] = record["depth"]
            elif record["kind"] == schema.MERGE:
                depths[offset] = max(depth, record["depth"])
            if text := _describe_copy_record(run, record, queue_time, depth):
                if len(offsets) > 1 and offset >= 0:
                    text = f"fragment {offsets.index(offset) + 1}/{len(offsets)}: {text}"
                events.append(_create_event(record, text))
        if forwards := filter_records(node_records, schema.FORWARD):
            events += _list_session_events(run, node, [record["session"] for record in forwards])
        events += _list_crash_events(run, node, node_records)
        events += route_events
    return sorted(events, key=lambda event: event[:3])
