"""What each node of a finished run had in custody at one time, as a `files.backlog`."""

from dataclasses import replace
from typing import Final, NamedTuple

import numpy as np
import polars as pl
from msgspec import structs

from lighttime.analysis.audit.streams import FlowTable, format_stream
from lighttime.analysis.explain.paths import RECEIPT_KINDS
from lighttime.analysis.explain.trace import get_source
from lighttime.analysis.explain.undelivered import classify_submissions
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.tables import expand_ranges
from lighttime.ledger import schema
from lighttime.plan.backlog import convert_to_backlog
from lighttime.plan.constants import EXPEDITED, NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.flow_table import get_flow_table
from lighttime.plan.model import Endpoint, Flow, SubmissionList
from lighttime.plan.submissions import attach_submissions
from lighttime.protocol.custody.budget import MAX_HEADROOM_DIVISOR, RESERVE_DIVISOR
from lighttime.scenario.backlog import measure_charges, measure_largest_charges
from lighttime.scenario.backlog_table import tabulate_backlog
from lighttime.scenario.timeline import Timeline

_SUBMISSION_KEY: Final = ("stream", "sequence")
_STORED_COLUMNS: Final = (
    *_SUBMISSION_KEY, "node", "destination", "created", "size", "green_size", "lifetime",
    "priority", "part_group", "is_report",
)  # fmt: skip
# Submissions are located in slices, which bounds the joins' memory. Each slice scans the ledger.
_MIN_SLICE_LENGTH: Final = 500_000
_MAX_SLICE_COUNT: Final = 8


class Backlog(NamedTuple):
    rows: pl.DataFrame
    split_count: int  # submissions that have a row at each of several nodes
    omitted_count: int  # submissions of `retry` flows for which their source had no storage yet
    report_count: int  # rows of expired submissions, which stand for their pending reports
    omitted_report_count: int  # a row takes 1 B more than its report, which a full node lacks


def get_latest_time(run: FinishedRun) -> int:
    """Return the plan time of `--backlog-at now`."""
    return run.reached_time // SECOND * SECOND


def _find_client_time(run: FinishedRun, time: int) -> int:
    """Return the time before which clients' requests count. For the latest backlog, all do.

    Those of a pause are at the time that the run has reached, or just after it.
    """
    return NEVER if time >= get_latest_time(run) else time


def _list_client_submissions(
    run: FinishedRun, kind: int, time: int, *conditions: pl.Expr
) -> pl.DataFrame:
    """Return the keys of the clients' submissions that have a record of `kind` before `time`."""
    is_client = pl.col("stream") // (1 << schema.STREAM_KIND_SHIFT) == schema.CLIENT_STREAM
    sequences = pl.int_ranges("first", pl.col("first") + pl.col("count"))

    def select_keys(scan: pl.LazyFrame) -> pl.LazyFrame:
        records = scan.filter(is_client, pl.col("time") < time, *conditions)
        return records.select("stream", sequence=sequences)

    return run.query_records(kind, select_keys).explode("sequence")


def _omit_received(run: FinishedRun, submissions: pl.DataFrame, time: int) -> pl.DataFrame:
    """Omit what a client acknowledged before `time`, and what a mailbox keeps past its lifetime.

    The latter has no expiry report, and a backlog's row for it would expire at once.
    """
    is_acknowledgement = pl.col("reason") == schema.RELEASED_DELIVERED
    client_time = _find_client_time(run, time)
    acknowledged = _list_client_submissions(run, schema.RELEASE, client_time, is_acknowledgement)
    is_expired = pl.col("created") + pl.col("lifetime") < time
    retained = (
        submissions.filter(is_expired)
        .join(_list_client_submissions(run, schema.DELIVER, time), _SUBMISSION_KEY, "semi")
        .join(_list_client_submissions(run, schema.EXPIRE, time), _SUBMISSION_KEY, "anti")
    )
    received = pl.concat([acknowledged, retained.select(_SUBMISSION_KEY)])
    return submissions.join(received, _SUBMISSION_KEY, "anti")


def _list_live_submissions(run: FinishedRun, time: int) -> pl.DataFrame:
    """Return the accepted submissions that precede `time`, and were not delivered before it."""
    flows = FlowTable(run.run_config)
    ranges = classify_submissions(run, list(run.flow_summaries))
    is_delivered = (ranges.outcome == Outcome.DELIVERED.value) & (ranges.time < time)
    is_delivered &= ranges.stream < len(run.plan.flows)  # a client's `time` is that of its handover
    is_refused = ranges.outcome == Outcome.REFUSED.value
    client_time, flow_count = _find_client_time(run, time), len(run.plan.flows)
    limits = np.where(ranges.stream < flow_count, time, client_time)
    ranges = ranges[~is_delivered & ~is_refused & (ranges.created <= limits)]
    rows, sequences = expand_ranges(ranges.first, ranges.count)
    items = ranges[rows]
    columns = ("stream", "size", "lifetime", "destination", "priority")
    frame = pl.DataFrame(dict(zip(columns, items.get_columns(columns), strict=True))).with_columns(
        sequence=sequences,
        created=items.created + (sequences - items.first) * items.interval,
        source=flows.find_endpoints(items.stream)[0],
    )
    for stream, first, end, priority in Timeline(run.run_config).get_stage(time).priority_changes:
        is_changed = (pl.col("stream") == stream) & pl.col("sequence").is_between(first, end - 1)
        frame = frame.with_columns(
            priority=pl.when(is_changed).then(priority).otherwise("priority")
        )
    backlog_streams = [index for index, flow in enumerate(run.plan.flows) if flow.is_backlog]
    green_sizes = {index: flow.green_size for index, flow in enumerate(run.plan.flows)}
    green_size = pl.col("stream").replace_strict(green_sizes, default=0, return_dtype=pl.Int64)
    limit = pl.when(pl.col("stream") < flow_count).then(time).otherwise(client_time)
    frame = frame.filter((pl.col("created") < limit) | pl.col("stream").is_in(backlog_streams))
    frame = frame.with_columns(green_size=green_size, created=pl.col("created").clip(None, time))
    return _omit_received(run, frame, time)


def _read_receipts(run: FinishedRun, submissions: pl.DataFrame, time: int) -> pl.DataFrame:
    """Return the committed STORE and MERGE records before `time`, with a row per fragment."""
    sequence = pl.col("sequence")
    bounds = submissions.group_by("stream").agg(low=sequence.min(), high=sequence.max() + 1).lazy()

    def select_receipts(scan: pl.LazyFrame) -> pl.LazyFrame:
        first = pl.max_horizontal("first", "low")
        end = pl.min_horizontal(pl.col("first") + pl.col("count"), "high")
        records = scan.filter(pl.col("time") < time).join(bounds, "stream").filter(first < end)
        columns = ("node", "row", "stream", "offset", "length", "depth")
        return records.select(columns, sequence=pl.int_ranges(first, end))

    receipts = pl.concat(run.query_records(kind, select_receipts) for kind in RECEIPT_KINDS)
    for node in {crash.node for crash in run.run_config.crashes}:
        commit_rows = np.append(-1, run.read_records(schema.COMMIT, node).row)
        for crash_row in run.read_records(schema.CRASH, node).row.tolist():
            commit_row = commit_rows.item(commit_rows.searchsorted(crash_row) - 1)
            is_discarded = (pl.col("node") == node) & pl.col("row").is_between(
                commit_row, crash_row
            )
            receipts = receipts.filter(~is_discarded)
    return receipts.explode("sequence")


def _locate_parts(submissions: pl.DataFrame, receipts: pl.DataFrame) -> pl.DataFrame:
    """Return a row per submission and custodian, with the `size` and `green_size` there.

    A fragment's custodian is its destination if that has a copy, and otherwise the node with the
    greatest custody depth, which no signal can have released. A source may record a submission
    after it has accepted it, so one without a receipt is at its source.
    """
    red_size = pl.col("size") - pl.col("green_size")
    targets = submissions.select(*_SUBMISSION_KEY, "destination", red_size=red_size)
    green_length = (pl.col("offset") + pl.col("length") - pl.col("red_size")).clip(0, "length")
    parts = (
        receipts.join(targets, _SUBMISSION_KEY)
        .sort(pl.col("node") == pl.col("destination"), "depth", "node")
        .unique((*_SUBMISSION_KEY, "offset"), keep="last")
        .group_by(*_SUBMISSION_KEY, "node")
        .agg(pl.col("length").sum(), green_length=green_length.sum())
    )
    return submissions.join(parts, _SUBMISSION_KEY, "left").with_columns(
        is_recorded=pl.col("node").is_not_null(),
        node=pl.coalesce("node", "source"),
        size=pl.coalesce("length", "size").clip(1),  # a client may submit an empty payload
        green_size=pl.coalesce("green_length", "green_size"),
    )


def _locate_reports(run: FinishedRun, expired: pl.DataFrame, time: int) -> pl.DataFrame:
    """Return a row like those of `_locate_parts` per pending report on `expired` submissions.

    The row has 1 B of one of the report's subjects, which expires there when a run starts. A
    submission that no node has collected yet has its own row, at one of its custodians.
    """
    report_key = {"stream": "report_stream", "sequence": "report_sequence"}

    def select_subjects(scan: pl.LazyFrame) -> pl.LazyFrame:
        records = scan.filter(pl.col("time") < time)
        end = pl.col("first") + pl.col("count")
        return records.select("stream", *report_key.values(), sequence=pl.int_ranges("first", end))

    reported = run.query_records(schema.REPORT, select_subjects).explode("sequence")
    expired = expired.join(reported, _SUBMISSION_KEY, "anti")
    subjects = (
        run.query_records(schema.EXPIRE, select_subjects)
        .explode("sequence")
        .join(expired, _SUBMISSION_KEY, "semi")
    )
    custodians = (
        _read_receipts(run, subjects.select(**report_key), time)
        .sort("depth", "node")
        .unique(_SUBMISSION_KEY, keep="last")
        .select(*_SUBMISSION_KEY, report_node="node")
        .rename(report_key)
    )
    reports = (
        subjects.join(custodians, list(report_key.values()))
        .sort(*_SUBMISSION_KEY, *report_key.values())
        .unique(_SUBMISSION_KEY, keep="first", maintain_order=True)
    )
    representatives = reports.unique(report_key.values(), keep="first")
    expired = expired.join(
        reports.join(representatives, _SUBMISSION_KEY, "anti"), _SUBMISSION_KEY, "anti"
    )
    return (
        _locate_parts(expired, _read_receipts(run, expired, time))
        .sort("node")
        .unique(_SUBMISSION_KEY, keep="first")
        .join(representatives.select(*_SUBMISSION_KEY, "report_node"), _SUBMISSION_KEY, "left")
        .with_columns(node=pl.coalesce("report_node", "node"), is_recorded=True)
        .with_columns(size=pl.lit(1, pl.Int64), green_size=pl.lit(0, pl.Int64))
        .drop("report_node")
    )


def _assign_part_groups(run: FinishedRun, parts: pl.DataFrame) -> pl.DataFrame:
    """Add `SubmissionList.part_groups` as `part_group`. A backlog's groups are kept."""
    identities = [
        (stream, sequence, *group[0])
        for stream, groups in get_flow_table(run.plan).parts.items()
        for sequence, group in groups.items()
    ]
    names = (*_SUBMISSION_KEY, "first_stream", "first_sequence")
    first_parts = pl.DataFrame(identities, dict.fromkeys(names, pl.Int64), orient="row")
    whole = pl.struct(pl.coalesce(f"first_{name}", name) for name in _SUBMISSION_KEY)
    return (
        parts.join(first_parts, _SUBMISSION_KEY, "left")
        .with_columns(part_group=whole.rank("dense").cast(pl.Int64))
        .with_columns(pl.col("part_group") * (pl.len().over("part_group") > 1))
    )


def _get_flow(run: FinishedRun, parts: pl.DataFrame) -> Flow:
    """Return the flow of `parts`, which have one stream. The ledger lacks clients' services."""
    plan, stream = run.plan, parts["stream"][0]
    if stream < len(plan.flows):
        return plan.flows[int(stream)]
    source, destination = (
        Endpoint(get_source(plan, stream), 1),
        Endpoint(parts["destination"][0], 1),
    )
    name = format_stream(plan, stream)
    return Flow(name, source, destination, source, 0, 0, 0, 0, 0, parts["priority"][0])


def _omit_excess_rows(run: FinishedRun, parts: pl.DataFrame) -> pl.DataFrame:
    """Omit the latest unrecorded `retry` submissions, then reports, beyond a node's budget.

    As in admission, such a submission leaves headroom for a bundle, except a source's first. One
    that waits blocks only the later ones of its own flow.
    """
    plan, settings = run.plan, run.run_config.settings
    retry_streams = [index for index, flow in enumerate(plan.flows) if flow.retry]
    if parts.is_empty() or not (retry_streams or parts["is_report"].any()):
        return parts

    def add_charges(group: pl.DataFrame) -> pl.DataFrame:
        flow, sizes = _get_flow(run, group), group["size"].to_numpy()
        return group.with_columns(
            charge=measure_charges(plan, settings, flow, sizes),
            bundle_charge=measure_largest_charges(plan, settings, flow, sizes),
        )

    parts = pl.concat(map(add_charges, parts.partition_by("stream", "node")))
    is_certain = pl.col("is_recorded") | ~pl.col("stream").is_in(retry_streams)
    capacities = pl.lit(pl.Series([node.bundle_capacity for node in plan.nodes]))
    capacity = capacities.gather(pl.col("node"))
    is_first = (pl.col("node") == pl.col("source")).cum_sum().over("node") == 1
    headroom = pl.min_horizontal("bundle_charge", capacity // MAX_HEADROOM_DIVISOR)
    # Only an expedited submission, or one larger than all earlier ones together, takes the reserve.
    is_large = 2 * pl.col("charge") > pl.col("charge").cum_sum().over("node")
    keeps_reserve = ~is_large & (pl.col("priority") != EXPEDITED)
    headroom = pl.max_horizontal(headroom, capacity // RESERVE_DIVISOR * keeps_reserve)
    limit = pl.when(is_certain | is_first).then(capacity).otherwise(capacity - headroom)
    has_storage = pl.col("charge").cum_sum().over("node") <= limit
    parts = parts.sort(~is_certain, "is_report", "created", *_SUBMISSION_KEY)
    parts = parts.filter(~(is_certain & pl.col("is_report")) | has_storage)
    while len(waiting := parts.filter(~is_certain & ~has_storage).unique("node", keep="first")):
        limits = waiting.select("node", "stream", waiting_sequence="sequence")
        parts = (
            parts.join(limits, ("node", "stream"), "left", maintain_order="left")
            .filter(is_certain | (pl.col("sequence") < pl.col("waiting_sequence")).fill_null(True))
            .drop("waiting_sequence")
        )
    return parts


def _build_backlog_flow(run: FinishedRun, parts: pl.DataFrame, time: int) -> Flow:
    flow = _get_flow(run, parts)
    names = ("sequence", "created", "size", "lifetime", "part_group")
    sequences, created, sizes, lifetimes, part_groups = (parts[name].to_numpy() for name in names)
    rows = flow.submissions.select_rows(sequences) if flow.submissions else None
    rows = structs.replace(
        rows or SubmissionList(created, sizes),
        times=created - time,
        sizes=sizes,
        lifetimes=lifetimes,
        part_groups=part_groups,
    )
    flow = structs.replace(flow, green_size=parts["green_size"][0], priority=parts["priority"][0])
    return convert_to_backlog(attach_submissions(flow, rows), parts["node"][0])


def _list_parts(run: FinishedRun, time: int) -> pl.DataFrame:
    """Return the rows of `_locate_parts` and `_locate_reports`, with their part groups."""
    submissions = _list_live_submissions(run, time)
    is_expired = pl.col("created") + pl.col("lifetime") < time
    reports = _locate_reports(run, submissions.filter(is_expired), time)
    submissions = submissions.filter(~is_expired)
    length = max(_MIN_SLICE_LENGTH, -(-len(submissions) // _MAX_SLICE_COUNT))
    slices = [*submissions.iter_slices(length)] or [submissions]
    parts = pl.concat(_locate_parts(item, _read_receipts(run, item, time)) for item in slices)
    return pl.concat(
        [_assign_part_groups(run, parts), reports.with_columns(part_group=0)],
        how="diagonal_relaxed",
    ).with_columns(is_report=is_expired)


def find_backlog(run: FinishedRun, time: int) -> Backlog:
    """Return each undelivered, unexpired byte at the plan time `time` once, at its custodian.

    Pending expiry reports have rows too.
    """
    run.require_evidence()
    end = run.reached_time if run.summary.is_stopped else run.plan.end
    if time > end:
        raise InputError(f"{run.format_time(time)} is after the run's end, {run.format_time(end)}")
    parts = _list_parts(run, time)
    split_count = parts.filter(pl.col("part_group") > 0)["part_group"].n_unique()
    part_count, all_report_count = len(parts), int(parts["is_report"].sum())
    parts = _omit_excess_rows(run, parts).select(_STORED_COLUMNS)
    report_count = int(parts["is_report"].sum())
    omitted_report_count = all_report_count - report_count
    omitted_count = part_count - len(parts) - omitted_report_count
    parts = parts.sort("node", "stream", "created", "sequence")
    flows = [
        _build_backlog_flow(run, group, time)
        for group in parts.partition_by("node", "stream", "green_size", "priority")
    ]
    del parts
    rows = tabulate_backlog(replace(run.plan, end=run.plan.end - time), flows)
    return Backlog(rows, split_count, omitted_count, report_count, omitted_report_count)
