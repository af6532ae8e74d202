"""Checks the two ways in which a copy ends at one node: delivery and expiry."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.ranges import History, Overlay, coalesce_ranges
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.streams import (
    FlowTable,
    compute_weights,
    get_stream_kinds,
)
from lighttime.analysis.tables import Table, concatenate_tables, join_table
from lighttime.ledger import schema

_RANGE_COLUMNS: Final = ("node", "time", "position", "stream", "first", "count")


def _check_fragments(shard: Shard) -> None:
    """Check that the destination holds every fragment of a submission when it delivers it."""
    deliveries = shard.records[schema.DELIVER]
    names = (*_RANGE_COLUMNS, "incarnation")
    required = compute_weights(0, deliveries.size)
    tables = [deliveries.select_columns(*names, change=0 * required, required=required)]
    stores = shard.records[schema.STORE].select_columns(*names, "offset", "length")
    for records, sign in (
        (shard.prepend_carried("copies", stores), 1),
        (shard.records[schema.RECOVER], 1),
        (shard.records[schema.RELEASE], -1),
    ):
        local = records[shard.flows.find_endpoints(records.stream)[1] == records.node]
        change = sign * compute_weights(local.offset, local.length)
        tables.append(local.select_columns(*names, change=change, required=0 * change))
    events = concatenate_tables(tables, tables[0].column_names)
    history = History(events, ("incarnation", "stream"))
    is_complete = (history.change != 0) | (history.sum_earlier(history.change) == history.required)
    shard.findings.require("delivery.incomplete", history, is_complete)


def _check_discards(shard: Shard) -> None:
    """Check that a delivery precedes each release as delivered and each discarded duplicate."""
    records = shard.records
    releases, reports = records[schema.RELEASE], records[schema.REPORT]
    delivered_reports = reports.select_columns(
        "node",
        "time",
        "position",
        stream=reports.report_stream,
        first=reports.report_sequence,
        count=np.ones(len(reports), np.int64),
    )
    deliveries = concatenate_tables([records[schema.DELIVER], delivered_reports], _RANGE_COLUMNS)
    deliveries = shard.prepend_carried("deliveries", deliveries)
    if shard.is_continued:
        shard.carry_rows("deliveries", coalesce_ranges(deliveries, ("node", "stream")), time=0)
    discards = concatenate_tables(
        [releases[releases.reason == schema.RELEASED_DELIVERED], records[schema.DUPLICATE]],
        _RANGE_COLUMNS,
    )
    overlay = Overlay([deliveries, discards], ("node", "stream"))
    discarded = overlay.split_records(discards)
    delivery = overlay.find_records(deliveries, discarded)
    is_delivered = delivery.is_found & (delivery.position < discarded.position)
    shard.findings.require("custody.undelivered", discarded, is_delivered)


def _check_expiries(shard: Shard, expired: Table) -> None:
    """Check that one commit covers each RELEASE in `expired`, its EXPIRE and its report's STORE."""
    stores = shard.records[schema.STORE]
    reports = stores[(get_stream_kinds(stores.stream) == schema.REPORT_STREAM) & (stores.peer < 0)]
    expiry = join_table(shard.records[schema.EXPIRE], position=expired.position + 1)
    report = join_table(
        reports,
        incarnation=expired.incarnation,
        stream=expiry.report_stream,
        first=expiry.report_sequence,
    )
    is_reported = expiry.is_found & report.is_found
    is_reported &= shard.find_next_commits(report) == shard.find_next_commits(expired)
    for name in ("stream", "first", "count", "offset"):
        is_reported &= getattr(expiry, name) == getattr(expired, name)
    shard.findings.require("custody.unreported", expired, is_reported)


def check_disposals(shard: Shard) -> None:
    releases = shard.records[schema.RELEASE]
    is_permitted = (releases.reason >= 0) & (releases.reason <= schema.RELEASED_EXPIRED)
    is_corrupt = np.isin(releases.stream, shard.records[schema.CORRUPT].stream)
    is_permitted |= is_corrupt & (releases.reason == schema.RELEASED_CORRUPT)
    shard.findings.require("storage.dropped", releases, is_permitted)
    shard.findings.reject_records("delivery.corrupt", shard.records[schema.CORRUPT])
    _check_fragments(shard)
    _check_discards(shard)
    expired = releases[is_permitted & (releases.reason >= schema.RELEASED_EXPIRED)]
    if len(expired):
        _check_expiries(shard, expired)


def check_unforwarded_reports(flows: FlowTable, evidence: Evidence, findings: Findings) -> None:
    """Check the reports which state that no copy went on from the reporting node.

    A relay has no record of an earlier copy that it released, so its report does not cover that.
    """
    reports = evidence["expiries"][evidence["expiries"].is_unforwarded > 0]
    if len(reports):
        forwards, releases = evidence["forwards"], evidence["releases"]
        overlay = Overlay([reports, forwards, releases], ("node", "stream", "offset"))
        reported = overlay.split_records(reports)
        is_relay = reported.node != flows.find_endpoints(reported.stream)[0]
        is_valid = ~overlay.find_records(forwards, reported).is_found
        is_valid |= is_relay & overlay.find_records(releases, reported).is_found
        findings.require("delivery.false_report", reported, is_valid)
