"""Lists the submissions that were undelivered or late, as the audit classifies them."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import lru_cache, partial
from typing import Final

import numpy as np
import polars as pl

from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.outcomes import OutcomeAudit
from lighttime.analysis.audit.sections import Section
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.streams import FlowTable, format_stream
from lighttime.analysis.audit.submissions import check_submissions
from lighttime.analysis.explain.failure import MissedBundle
from lighttime.analysis.explain.windows import Window, list_windows
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Cause, Outcome, count_late
from lighttime.analysis.summary import CAUSE_DESCRIPTIONS
from lighttime.analysis.tables import Table, concatenate_tables, expand_ranges, sort_table
from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.ledger import schema
from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray
from lighttime.plan.progress import track_stage
from lighttime.plan.units import describe_size

TIMED_KINDS: Final = (schema.ACCEPT, schema.DELIVER)  # a `Window` must have their times
_OTHER_KINDS: Final = (schema.REFUSE, schema.EXPIRE, schema.REPORT, schema.HELD)
_INCARNATION_KINDS: Final = (schema.RESTART, schema.END)
GROUP_COLUMNS: Final = ("stream", "outcome", "cause", "node", "peer")
_COLUMNS: Final = (
    *GROUP_COLUMNS, "first", "count", "size", "created", "interval", "lifetime", "destination",
    "priority", "time",
)  # fmt: skip
_BUNDLE_COLUMNS: Final = (
    *GROUP_COLUMNS,
    "first",
    "size",
    "created",
    "interval",
    "lifetime",
    "destination",
)
_THREAD_COUNT: Final = 4


def _read_section(run: FinishedRun, window: Window, node: int) -> Section:
    """Return the records at `node` that determine the outcomes of `window`."""
    kind, stream = pl.col("kind"), pl.col("f0")
    is_selected = window.select_ranges(stream, pl.col("f1"), pl.col("f2"))
    is_report = stream >= schema.REPORT_STREAM << schema.STREAM_KIND_SHIFT
    # Equality tests let the reader skip row groups by their statistics.
    is_needed = pl.any_horizontal(kind == value for value in TIMED_KINDS) & window.select_times()
    is_needed |= pl.any_horizontal(kind == value for value in _OTHER_KINDS + _INCARNATION_KINDS)
    is_needed &= kind.is_in(_INCARNATION_KINDS) | is_selected | is_report
    if client_streams := [item for item in window.streams if item >= len(run.plan.flows)]:
        is_needed |= (kind == schema.RELEASE) & stream.is_in(client_streams)
    records = run.ledger.scan_node(node)
    frame = run.collect_frame(records.filter(is_needed))
    if schema.EXPIRE in frame["kind"]:  # only one before its incarnation's last commit counts
        ends = np.append(frame.filter(kind == schema.RESTART)["row"], NEVER)
        commits = np.append(-1, run.read_records(schema.COMMIT, node).row)
        rows = commits[commits.searchsorted(ends) - 1]
        is_last = pl.col("row").is_between(rows[0], rows[-1]) & pl.col("row").is_in(rows.tolist())
        frame = frame.vstack(run.collect_frame(records.filter(kind == schema.COMMIT, is_last)))
    return Section(node, frame.sort("row").drop("row").to_numpy(order="c"))


def classify_window(run: FinishedRun, window: Window) -> Table:
    """Return the ranges of submissions of `window`, sorted by `stream` and `first`.

    `node` is the custodian, and `time` is that of the delivery, or -1.
    """
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        sections = list(executor.map(partial(_read_section, run, window), run.ledger.nodes))
    shard = Shard(run.run_config, FlowTable(run.run_config), sections, Findings(run.plan), {})
    audit = OutcomeAudit(shard.flows, check_submissions(shard), shard.findings)
    ranges = audit.classify_submissions()
    first = ranges.first.clip(window.start)
    ranges.set_columns(
        time=np.where(ranges.outcome == Outcome.DELIVERED.value, ranges.time, -1),
        created=ranges.created + (first - ranges.first) * ranges.interval,
        count=(ranges.first + ranges.count).clip(max=window.end) - first,
        first=first,
    )
    return sort_table(ranges[ranges.count > 0], "stream", "first").select_columns(*_COLUMNS)


def _join_ranges(tables: Iterable[Table]) -> Table:
    empty = Table(**dict.fromkeys(_COLUMNS, np.empty(0, np.int64)))
    return concatenate_tables([empty, *tables], _COLUMNS)


def classify_submissions(run: FinishedRun, streams: list[int]) -> Table:
    """Return the result of `classify_window` for all submissions of `streams`."""
    windows = list_windows(run, streams, TIMED_KINDS)
    return _join_ranges(classify_window(run, window) for window in windows)


def _select_missed(run: FinishedRun, window: Window) -> Table:
    ranges = classify_window(run, window)
    planned = FlowTable(run.run_config).find_submissions(ranges.stream, ranges.first)
    late_counts = count_late(ranges, np.where(planned.is_found, planned.deadline, NEVER))
    is_delivered = ranges.outcome == Outcome.DELIVERED.value
    ranges.set_columns(count=np.where(is_delivered, late_counts, ranges.count))
    return ranges[ranges.count > 0].select_columns(*_COLUMNS)


@lru_cache(maxsize=1)
def find_missed(run: FinishedRun) -> Table:
    """Return the rows of `classify_submissions` that were not delivered, or were delivered late."""
    streams = [
        stream
        for stream, flow in run.flow_summaries.items()
        if flow.late or flow.bundles.delivered < flow.bundles.offered
    ]
    windows = [
        window
        for window in list_windows(run, streams, TIMED_KINDS)
        if not window.is_delivered or run.flow_summaries[window.streams[0]].late
    ]
    tables = []
    with track_stage("listing the missed bundles", len(windows)) as stage:
        for window in windows:
            tables.append(_select_missed(run, window))
            stage.advance()
    return _join_ranges(tables)


def find_undelivered(run: FinishedRun) -> Table:
    """Return the rows of `classify_submissions` that were not delivered."""
    ranges = find_missed(run)
    return ranges[ranges.outcome != Outcome.DELIVERED.value].select_columns(*_COLUMNS)


def select_intervals(ranges: Table, starts: IntArray, ends: IntArray) -> Table:
    """Return the ranges of the submissions `starts:ends`, which are counted through `ranges`."""
    offsets = np.append(0, ranges.count.cumsum())
    first_rows = offsets.searchsorted(starts, "right") - 1
    intervals, rows = expand_ranges(first_rows, offsets.searchsorted(ends) - first_rows)
    first = np.maximum(starts[intervals], offsets[rows])
    selected = ranges[rows].select_columns(*_COLUMNS)
    selected.set_columns(
        first=selected.first + first - offsets[rows],
        created=selected.created + (first - offsets[rows]) * selected.interval,
        count=np.minimum(ends[intervals], offsets[rows + 1]) - first,
    )
    return selected


def select_submissions(ranges: Table, indexes: IntArray) -> Table:
    """Return the ranges of the submissions at the ascending `indexes`, counted likewise."""
    is_start = np.diff(indexes, prepend=-2) > 1
    return select_intervals(ranges, indexes[is_start], indexes[np.roll(is_start, -1)] + 1)


def select_bundle(ranges: Table, row: int, index: int) -> MissedBundle:
    """Return submission `index` of the range `row`."""
    values = {name: int(getattr(ranges, name)[row]) for name in _BUNDLE_COLUMNS}
    return MissedBundle(
        sequence=values.pop("first") + index,
        created=values.pop("created") + index * values.pop("interval"),
        outcome=Outcome(values.pop("outcome")),
        cause=Cause(values.pop("cause")),
        **values,
    )


def _merge_adjacent(ranges: Table) -> Table:
    is_start = np.ones(len(ranges), bool)
    is_start[1:] = ranges.first[1:] != (ranges.first + ranges.count)[:-1]
    for column in ranges.get_columns(GROUP_COLUMNS):
        is_start[1:] |= column[1:] != column[:-1]
    starts = is_start.nonzero()[0]
    return ranges[starts].select_columns(
        *GROUP_COLUMNS,
        "first",
        "created",
        count=np.add.reduceat(ranges.count, starts),
        total_size=np.add.reduceat(ranges.count * ranges.size, starts),
    )


def tabulate_undelivered(
    run: FinishedRun, outcomes: list[Outcome], limit: int, streams: list[int] | None = None
) -> TextTable:
    """List the first `limit` ranges (0: all) that have one of `outcomes`, by submission time."""
    ranges = find_undelivered(run)
    if streams is not None:
        ranges = ranges[np.isin(ranges.stream, streams)]
    ranges = sort_table(_merge_adjacent(ranges[np.isin(ranges.outcome, outcomes)]), "created")
    values = np.array(ranges.get_columns(ranges.column_names)).T[: limit or None].tolist()
    rows = [
        (
            f"{format_stream(run.plan, stream)}:{first}",
            f"{count:,}",
            describe_size(total_size),
            run.format_time(created),
            Outcome(outcome).name.lower(),
            run.get_name(node),
            run.get_name(peer) if peer >= 0 else NO_VALUE,
            CAUSE_DESCRIPTIONS[Cause(cause).name.lower()],
        )
        for stream, outcome, cause, node, peer, first, created, count, total_size in values
    ]
    headers = ("first bundle", "count", "bytes", "submitted", "outcome", "at", "next hop", "state")
    caption = f"Showing {len(rows):,} of {len(ranges):,} ranges; --limit 0 shows all."
    return TextTable("Undelivered", headers, rows, caption if len(rows) < len(ranges) else "")
