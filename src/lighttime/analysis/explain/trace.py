"""Selects the ledger records of one submission."""

import re
from collections.abc import Iterable, Sequence
from typing import Final

import numpy as np
import polars as pl

from lighttime.analysis.audit.streams import format_stream
from lighttime.analysis.explain.decisions import list_decisions
from lighttime.analysis.recorded_run import RecordedRun
from lighttime.analysis.tables import Table
from lighttime.ledger import schema
from lighttime.plan.document import describe_unknown_name
from lighttime.plan.errors import InputError
from lighttime.plan.model import Plan

# The fields of a ledger record, and its `kind`, `node`, `row` and `time`.
Record = dict[str, int]

_BUNDLE_ID: Final = re.compile(r"(.*):([0-9]{1,18})", re.DOTALL)
_BUNDLE_KINDS: Final = [
    kind for kind, fields in schema.FIELDS.items() if "stream" in fields and kind != schema.SERVICES
]


def get_source(plan: Plan, stream: int) -> int:
    if stream < len(plan.flows):
        return plan.flows[stream].source.node
    return (stream >> schema.STREAM_NODE_BITS) % (1 << schema.STREAM_NODE_BITS)


def get_bundle_source(plan: Plan, stream: int) -> int:
    """Return the node that created `stream`. For a backlog, `get_source` is its first custodian."""
    if stream < len(plan.flows):
        return plan.flows[stream].bundle_source.node
    return get_source(plan, stream)


def find_streams(plan: Plan, name: str) -> list[int]:
    """Return the streams of the flow, class of flows or "client/SOURCE/DESTINATION" `name`."""
    streams = [
        index for index, flow in enumerate(plan.flows) if name in (flow.name, flow.class_name)
    ]
    indexes = {node.name: index for index, node in enumerate(plan.nodes)}
    return streams or [
        schema.CLIENT_STREAM << schema.STREAM_KIND_SHIFT
        | index << schema.STREAM_NODE_BITS
        | indexes[name.removeprefix(prefix)]
        for source, index in indexes.items()
        if name.startswith(prefix := f"client/{source}/") and name.removeprefix(prefix) in indexes
    ]


def _find_named_submissions(plan: Plan, name: str) -> list[tuple[int, int]]:
    """Return the stream and the sequence number of each listed submission that has `name`."""
    matches = []
    encoded = name.encode(errors="replace")
    for stream, flow in enumerate(plan.flows):
        listed = flow.submissions
        if name and listed and listed.name_bounds is not None and listed.name_text is not None:
            starts, ends = listed.name_bounds.T
            rows = np.flatnonzero(ends - starts == len(encoded))
            for offset, byte in enumerate(encoded):
                rows = rows[listed.name_text[starts[rows] + offset] == byte]
            matches += [(stream, row) for row in rows.tolist()]
    return matches


def parse_bundle_id(run: RecordedRun, text: str) -> tuple[int, int]:
    """Return the stream and the sequence number of a bundle id, or of a submission's name."""
    plan = run.plan
    match = _BUNDLE_ID.fullmatch(text.rstrip())
    bundles = []
    if match:  # a flow's own name takes precedence over the class of other flows
        streams = [index for index, flow in enumerate(plan.flows) if flow.name == match[1]]
        bundles = [(stream, int(match[2])) for stream in streams or find_streams(plan, match[1])]
    bundles = bundles or _find_named_submissions(plan, text)
    if len(bundles) > 1:
        ids = [f"{format_stream(plan, stream)}:{sequence}" for stream, sequence in bundles[:5]]
        raise InputError(f"{text!r} names {len(bundles):,} bundles, such as {', '.join(ids)}")
    if not bundles:
        names = [name for flow in plan.flows for name in (flow.name, flow.class_name)]
        raise InputError(
            describe_unknown_name("flow", match[1] if match else text, dict.fromkeys(names)),
            "expected FLOW:SEQUENCE, client/SOURCE/DESTINATION:SEQUENCE, a flow, or the name of a "
            "listed submission",
        )
    return bundles[0]


def select_records(
    run: RecordedRun, node: int, kinds: Iterable[int], condition: pl.Expr
) -> list[Record]:
    """Return the records at `node` of `kinds` that satisfy `condition`, in execution order."""
    frames = {kind: run.ledger.scan_records(kind, [node]).filter(condition) for kind in kinds}
    records = [
        record | {"kind": kind}
        for kind, frame in frames.items()
        for record in run.collect_frame(frame).to_dicts()
    ]
    return sorted(records, key=lambda record: record["row"])


def filter_records(records: Sequence[Record], *kinds: int, **fields: int) -> list[Record]:
    return [
        record for record in records if record["kind"] in kinds and fields.items() <= record.items()
    ]


def filter_fragment(records: Sequence[Record], offset: int) -> list[Record]:
    """Omit the records of other fragments than that at `offset`, and all but the first report."""
    first_report = filter_records(records, schema.REPORT)[:1]
    return [
        record
        for record in records
        if record.get("offset", offset) == offset
        and (record["kind"] != schema.REPORT or record in first_report)
    ]


def _apply_routes(
    run: RecordedRun, node: int, records: list[Record], sequence: int
) -> list[Record]:
    """Add the ROUTE records that apply to one submission's `records`, as QUEUE records."""
    queued = filter_records(records, schema.QUEUE)
    if not queued:
        return records

    def select_kind(kind: int) -> Table:
        rows = filter_records(records, kind)
        return Table(
            **{name: np.array([row.get(name, 0) for row in rows], np.int64) for name in queued[0]}
        )

    columns = list_decisions(run, node, select_kind, sequence).get_columns(queued[0])
    decisions = [dict(zip(queued[0], row, strict=True)) for row in np.array(columns).T.tolist()]
    others = [record for record in records if record["kind"] != schema.QUEUE]
    return sorted(others + decisions, key=lambda record: record["row"])


def trace_bundle(run: RecordedRun, stream: int, sequence: int) -> list[Record]:
    """Follow a submission from its source. Each node's records stay in execution order."""
    first = pl.col("first")
    is_covered = (pl.col("stream") == stream) & (first <= sequence)
    is_covered &= first + pl.col("count") > sequence
    nodes = [get_source(run.plan, stream)]
    records: list[Record] = []
    for node in nodes:
        last_restart = run.read_records(schema.RESTART, node).row.max(initial=-1)
        node_records = select_records(run, node, _BUNDLE_KINDS, is_covered)
        for record in _apply_routes(run, node, node_records, sequence):
            if record["kind"] == schema.HELD and record["row"] < last_restart:
                continue  # the run was stopped and then resumed
            records.append(record)
            is_forward = record["kind"] == schema.FORWARD
            successor = record["peer"] if is_forward else record.get("report_to", node)
            if successor not in nodes:
                nodes.append(successor)
    return records
