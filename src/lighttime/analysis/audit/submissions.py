"""Checks a source's decisions against the plan's flows, and collects the records of outcomes."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.ranges import Overlay, coalesce_ranges
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.streams import get_stream_kinds, get_stream_nodes
from lighttime.analysis.tables import Table, concatenate_tables, find_maxima, join_table
from lighttime.ledger import schema

ACCEPTED: Final = -1  # the `reason` of an accepted offer
_RANGE_COLUMNS: Final = ("node", "time", "stream", "first", "count")
_OFFER_COLUMNS: Final = (*_RANGE_COLUMNS, "size", "destination", "priority", "created", "interval")


def _collect_offers(shard: Shard) -> Table:
    accepts, refusals = shard.records[schema.ACCEPT], shard.records[schema.REFUSE]
    unused = np.zeros(len(refusals), np.int64)
    tables = [
        accepts.select_columns(
            *_OFFER_COLUMNS, "lifetime", "report_to", reason=np.full(len(accepts), ACCEPTED)
        ),
        refusals.select_columns(
            *_OFFER_COLUMNS, lifetime=unused, report_to=unused, reason=refusals.reason.clip(0)
        ),
    ]
    return concatenate_tables(tables, tables[0].column_names)


def _list_due_submissions(shard: Shard) -> Table:
    """Return the submissions of each flow that starts in the shard, up to its source's END."""
    plan, ends = shard.run_config.plan, shard.select_final(schema.END)
    flows = shard.flows
    end_time = find_maxima(ends.node, ends.time, len(plan.nodes)).take(flows.source)
    streams = (end_time >= 0).nonzero()[0]
    time = end_time.take(streams)
    count = np.array(
        [
            plan.flows[stream].count_submissions(min(plan.end, end + 1))
            for stream, end in zip(streams.tolist(), time.tolist(), strict=True)
        ],
        np.int64,
    )
    node = flows.source.take(streams)
    return Table(node=node, time=time, stream=streams, first=0 * count, count=count)[count > 0]


def _check_decisions(shard: Shard, offers: Table) -> None:
    """Check that each due submission is accepted or refused exactly once."""
    require = shard.findings.require
    decisions = shard.prepend_carried("decisions", offers.select_columns(*_RANGE_COLUMNS))
    if shard.is_continued:
        shard.carry_rows("decisions", coalesce_ranges(decisions, ("node", "stream")), time=0)
    due = _list_due_submissions(shard)
    overlay = Overlay([due, decisions], ("stream",))
    due_parts = overlay.split_records(due)
    require("delivery.undecided", due_parts, overlay.find_records(decisions, due_parts).is_found)
    parts = overlay.split_records(decisions)
    is_first = overlay.find_records(decisions, parts).index == parts.index
    require("delivery.decided_twice", parts, is_first)


def _check_offers(shard: Shard, offers: Table) -> None:
    flows = shard.flows
    flow = flows.find_flows(offers.stream)
    is_accepted = offers.reason == ACCEPTED
    is_planned = (offers.node == flow.source) & (offers.first + offers.count <= flow.count)
    is_planned &= (offers.destination == flow.destination) & (offers.priority == flow.priority)
    is_planned &= ~is_accepted | (offers.report_to == flow.report_to)
    for index in (0, offers.count - 1):
        planned = flows.find_submissions(offers.stream, offers.first + index)
        is_planned &= offers.created + index * offers.interval == planned.time
        is_planned &= (planned.time <= offers.time) & (offers.size == planned.size)
        is_planned &= ~is_accepted | (offers.lifetime == planned.lifetime)
    source, destination = get_stream_nodes(offers.stream)
    is_client = get_stream_kinds(offers.stream) == schema.CLIENT_STREAM
    is_client &= (offers.node == source) & (offers.destination == destination)
    is_valid = np.where(flow.is_found, is_planned, is_client)
    shard.findings.require("delivery.unplanned", offers, is_valid)


def _list_acknowledgements(shard: Shard) -> Table:
    """Return the client submissions that a destination released because a client had them."""
    releases = shard.records[schema.RELEASE]
    is_acknowledgement = get_stream_kinds(releases.stream) == schema.CLIENT_STREAM
    is_acknowledgement &= releases.reason == schema.RELEASED_DELIVERED
    return releases[is_acknowledgement].select_columns(*_RANGE_COLUMNS)


def check_submissions(shard: Shard) -> Evidence:
    """Check that every due submission was decided once; return the records that give outcomes."""
    records = shard.records
    offers = _collect_offers(shard)
    _check_decisions(shard, offers)
    _check_offers(shard, offers)
    held = shard.select_final(schema.HELD)
    held.set_columns(start_time=shard.incarnations.start_time.take(held.incarnation))
    is_report = get_stream_kinds(held.stream) == schema.REPORT_STREAM
    expiries = records[schema.EXPIRE][shard.is_durable(records[schema.EXPIRE])]
    release = join_table(records[schema.RELEASE], position=expiries.position - 1)
    report_columns = (*_RANGE_COLUMNS, "report_stream", "report_sequence")
    return {
        "offers": offers,
        "deliveries": records[schema.DELIVER].select_columns(
            *_RANGE_COLUMNS, "size", "missing_size"
        ),
        "acknowledgements": _list_acknowledgements(shard),
        "expiries": expiries.select_columns(
            *report_columns, "offset", "peer", "state", "is_unforwarded", reason=release.reason
        ),
        "reports": records[schema.REPORT].select_columns(*report_columns),
        "held": held[~is_report].select_columns(
            *_RANGE_COLUMNS, "offset", "length", "peer", "state", "start_time"
        ),
        "held_reports": held[is_report].select_columns("stream", "first", "count"),
    }
