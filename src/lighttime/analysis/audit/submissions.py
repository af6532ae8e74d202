"""Checks a source's decisions against the plan's flows, and collects the records of outcomes."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.ranges import Overlay
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.streams import get_stream_kinds, get_stream_nodes
from lighttime.analysis.tables import Table, concatenate_tables, find_maxima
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
    limit = np.minimum(np.minimum(flows.end, plan.end), end_time + 1)
    count = -((flows.start - limit) // flows.interval)
    streams = np.arange(len(flows))
    due = Table(node=flows.source, time=end_time, stream=streams, first=0 * count, count=count)
    return due[(count > 0) & (end_time >= 0)]


def _check_offers(shard: Shard, offers: Table) -> None:
    require = shard.findings.require
    due = _list_due_submissions(shard)
    overlay = Overlay([due, offers], ("stream",))
    due_parts = overlay.split_records(due)
    require("delivery.undecided", due_parts, overlay.find_records(offers, due_parts).is_found)
    parts = overlay.split_records(offers)
    is_first = overlay.find_records(offers, parts).index == parts.index
    require("delivery.decided_twice", parts, is_first)

    flow = shard.flows.find_flows(offers.stream)
    last_created = offers.created + (offers.count - 1) * offers.interval
    is_planned = (offers.lifetime == flow.lifetime) & (offers.report_to == flow.report_to)
    is_planned |= offers.reason != ACCEPTED
    is_planned &= (offers.node == flow.source) & (last_created < flow.end)
    is_planned &= offers.created == flow.start + offers.first * flow.interval
    is_planned &= last_created <= offers.time
    for name in ("size", "destination", "priority", "interval"):
        is_planned &= getattr(offers, name) == getattr(flow, name)
    source, destination = get_stream_nodes(offers.stream)
    is_client = get_stream_kinds(offers.stream) == schema.CLIENT_STREAM
    is_client &= (offers.node == source) & (offers.destination == destination)
    require("delivery.unplanned", offers, np.where(flow.is_found, is_planned, is_client))


def check_submissions(shard: Shard) -> Evidence:
    """Check that every due submission was decided once; return the records that give outcomes."""
    records = shard.records
    offers = _collect_offers(shard)
    _check_offers(shard, offers)
    held = shard.select_final(schema.HELD)
    held.set_columns(start_time=shard.incarnations.start_time.take(held.incarnation))
    is_report = get_stream_kinds(held.stream) == schema.REPORT_STREAM
    expiries = records[schema.EXPIRE][shard.is_durable(records[schema.EXPIRE])]
    report_columns = (*_RANGE_COLUMNS, "report_stream", "report_sequence")
    return {
        "offers": offers,
        "deliveries": records[schema.DELIVER].select_columns(
            *_RANGE_COLUMNS, "size", "missing_size"
        ),
        "expiries": expiries.select_columns(*report_columns, "peer", "state"),
        "reports": records[schema.REPORT].select_columns(*report_columns),
        "held": held[~is_report].select_columns(
            *_RANGE_COLUMNS, "offset", "length", "peer", "state", "start_time"
        ),
        "held_reports": held[is_report].select_columns("stream", "first", "count"),
    }
