"""One row per submission of a finished run: its times, its outcome and its path."""

import io
import itertools
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final

import numpy as np
import polars as pl

from lighttime.analysis.audit.ranges import Overlay
from lighttime.analysis.audit.streams import format_stream
from lighttime.analysis.explain.paths import (
    RECEIPT_COLUMNS,
    RECEIPT_KINDS,
    find_previous_receipts,
    mark_hops,
)
from lighttime.analysis.explain.trace import get_bundle_source
from lighttime.analysis.explain.undelivered import TIMED_KINDS, classify_window
from lighttime.analysis.explain.windows import Window, list_windows
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.recorded_run import convert_frame
from lighttime.analysis.tables import Table, expand_ranges, rank_values, search_rows
from lighttime.ledger import schema
from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.csv_text import FORMULA_START
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import write_output
from lighttime.plan.model import IntArray
from lighttime.plan.progress import track_stage
from lighttime.plan.submissions import SubmissionIndex

_BATCH_SIZE: Final = 250_000  # submissions whose copies are expanded together
_SUFFIXES: Final = (".csv", ".parquet")


def _expand_copies(stores: Table, parts: Table, overlay: Overlay) -> Table:
    """Return a row per receipt and row of `parts`, which is its `index`."""
    indexes = np.full(overlay.interval_count, -1)
    indexes[parts.interval_index] = np.arange(len(parts))
    copies = overlay.split_records(stores)
    copy_indexes = indexes.take(copies.interval_index)
    is_needed = copy_indexes >= 0
    return copies[is_needed].select_columns(*RECEIPT_COLUMNS, index=copy_indexes[is_needed])


def _trace_paths(run: FinishedRun, copies: Table, submissions: Table) -> tuple[pl.Series, IntArray]:
    """Return the path and the hop count of each submission's last fragment to be stored."""
    is_delivered = (submissions.outcome == Outcome.DELIVERED.value)[copies.index]
    is_final = copies.node == submissions.destination[copies.index]
    is_final &= (copies.time <= submissions.time[copies.index]) & (copies.kind == schema.STORE)
    candidates = np.flatnonzero(np.where(is_delivered, is_final, mark_hops(copies)))
    indexes = np.arange(len(submissions))
    rows = search_rows(
        [copies.index[candidates], copies.time[candidates]],
        [indexes, np.full_like(indexes, run.end_time)],
    )
    indexes, rows = indexes[rows >= 0], candidates[rows[rows >= 0]]
    predecessors = find_previous_receipts(copies)
    paths = [""]
    path_ids, node_counts = np.zeros((2, len(submissions)), np.int64)
    while len(rows):
        nodes, suffixes = copies.node[rows], path_ids[indexes]
        ranks, distinct = rank_values(suffixes * len(run.plan.nodes) + nodes)
        path_ids[indexes] = len(paths) + ranks
        node_counts[indexes] += 1
        paths += [
            run.get_name(node) + (f" -> {paths[suffix]}" if suffix else "")
            for node, suffix in zip(nodes[distinct], suffixes[distinct], strict=True)
        ]
        rows = predecessors[rows]
        indexes, rows = indexes[rows >= 0], rows[rows >= 0]
    return pl.Series([None, *paths[1:]], dtype=pl.String).gather(path_ids), (node_counts - 1).clip(
        0
    )


def _list_names(run: FinishedRun, streams: IntArray, sequences: IntArray) -> pl.Series:
    flows = run.plan.flows
    named_streams = [
        stream
        for stream, flow in enumerate(flows)
        if flow.submissions and flow.submissions.name_text is not None
    ]
    names: list[str | None] = [None] * len(streams)
    for row in np.flatnonzero(np.isin(streams, named_streams)).tolist():
        names[row] = flows[streams[row]].get_submission_name(sequences[row]) or None
    return pl.Series(names, dtype=pl.String)


def _tabulate_batch(
    run: FinishedRun, ranges: Table, stores: Table, gaps: Table, index: SubmissionIndex
) -> pl.DataFrame:
    rows, sequences = expand_ranges(ranges.first, ranges.count)
    submissions, plan = ranges[rows], run.plan
    streams = submissions.stream
    created = submissions.created + (sequences - submissions.first) * submissions.interval
    sizes, deadlines = submissions.size.copy(), submissions.lifetime.copy()
    is_flow = streams < len(plan.flows)
    created[is_flow], sizes[is_flow], _, deadlines[is_flow] = index.find_submissions(
        streams[is_flow], sequences[is_flow]
    )
    # The submissions of one part have the same receipts, and so the same path.
    overlay = Overlay([ranges, stores], ("stream",))
    parts = overlay.split_records(ranges)
    paths, hop_counts = _trace_paths(run, _expand_copies(stores, parts, overlay), parts)
    part_rows = np.arange(len(parts)).repeat(parts.count)
    distinct, ranks = np.unique(streams, return_inverse=True)
    gap = gaps[search_rows([gaps.stream, gaps.first], [streams, sequences])]
    has_gap = gap.is_found & (sequences < gap.first + gap.count)
    has_gap &= submissions.outcome == Outcome.DELIVERED.value

    def select_names(names: Sequence[str], indexes: IntArray) -> pl.Series:
        return pl.Series(names, dtype=pl.String).gather(indexes)

    sources = [run.get_name(get_bundle_source(plan, stream)) for stream in distinct.tolist()]
    frame = pl.DataFrame(
        {
            "flow": select_names([format_stream(plan, item) for item in distinct.tolist()], ranks),
            "sequence": sequences,
            "name": _list_names(run, streams, sequences),
            "source": select_names(sources, ranks),
            "destination": select_names(
                [node.name for node in plan.nodes], submissions.destination
            ),
            "priority": select_names(PRIORITY_NAMES, submissions.priority),
            "size": sizes,
            "outcome": select_names([item.name.lower() for item in Outcome], submissions.outcome),
            "green_missing": gap.missing_size * has_gap,
            "created": created,
            "delivered": submissions.time,
            "deadline": deadlines,
        }
    )
    return frame.with_columns(
        delivered=pl.when(pl.col("outcome") == "delivered").then("delivered"),
        deadline=pl.when(pl.col("deadline") < NEVER).then(pl.col("created") + pl.col("deadline")),
    ).with_columns(
        latency_s=(pl.col("delivered") - pl.col("created")) / SECOND,
        late=(pl.col("delivered") > pl.col("deadline")).fill_null(False),
        hops=hop_counts[part_rows],
        path=paths.gather(part_rows),
    )


def _tabulate_window(
    run: FinishedRun, window: Window, index: SubmissionIndex
) -> Iterator[pl.DataFrame]:
    ranges = classify_window(run, window)
    is_selected = window.select_ranges(*map(pl.col, ("stream", "first", "count")))
    is_selected &= window.select_times()
    columns = ("stream", "first", "count", *RECEIPT_COLUMNS)

    def query_records(kind: int, condition: pl.Expr, *names: str) -> pl.DataFrame:
        kinds = pl.lit(kind, pl.Int64).alias("kind")
        return run.query_records(
            kind, lambda scan: scan.filter(condition).with_columns(kinds).select(names)
        )

    stores = pl.concat(query_records(kind, is_selected, *columns) for kind in RECEIPT_KINDS)
    store_table = convert_frame(stores.sort("stream", maintain_order=True))
    has_gap = is_selected & (pl.col("missing_size") > 0)
    gaps = convert_frame(query_records(schema.DELIVER, has_gap, *columns[:3], "missing_size"))
    bounds = np.flatnonzero(np.diff(ranges.count.cumsum() // _BATCH_SIZE)) + 1
    for start, end in itertools.pairwise([0, *bounds, len(ranges)]):
        batch = ranges[np.arange(start, end)]
        stream_bounds = [batch.stream.min(initial=NEVER), batch.stream.max(initial=-1) + 1]
        receipts = store_table[np.arange(*store_table.stream.searchsorted(stream_bounds))]
        is_needed = receipts.first < (batch.first + batch.count).max(initial=0)
        is_needed &= receipts.first + receipts.count > batch.first.min(initial=NEVER)
        yield _tabulate_batch(run, batch, receipts[is_needed], gaps, index)


def tabulate_submissions(run: FinishedRun, streams: list[int] | None) -> Iterator[pl.DataFrame]:
    """Yield the rows of `streams` (None: all) in batches, with times in plan nanoseconds."""
    selected = run.flow_summaries if streams is None else streams
    index = SubmissionIndex(run.plan.flows)
    windows = list(list_windows(run, selected, TIMED_KINDS + RECEIPT_KINDS)) or [Window([])]
    with track_stage("tracing the submissions", len(windows)) as stage:
        for window in windows:
            yield from _tabulate_window(run, window, index)
            stage.advance()


def read_submissions(run: FinishedRun) -> pl.DataFrame:
    """Return all submissions. Times are UTC if the plan has an epoch, and else plan seconds."""
    run.require_evidence()
    times = pl.col("created", "delivered", "deadline")
    if run.plan.has_epoch:
        times = (times // 1000 + run.plan.start_unix_time // 1000).cast(pl.Datetime("us", "UTC"))
    else:
        times = times / SECOND
    return pl.concat(frame.with_columns(times) for frame in tabulate_submissions(run, None))


def _has_last_columns(path: Path, titles: list[str]) -> bool:
    scan = pl.scan_csv if path.suffix.lower() == ".csv" else pl.scan_parquet
    try:
        with path.open("rb") as file:  # Polars would expand "~" in a path, and needs UTF-8
            return scan(file).collect_schema().names()[-len(titles) :] == titles
    except (OSError, pl.exceptions.PolarsError):
        return False


def check_table_path(path: Path, *last_titles: list[str]) -> None:
    """Refuse `path` unless it is new, or a table whose columns end with one of `last_titles`."""
    if path.suffix.lower() not in _SUFFIXES:
        raise InputError(f"{path}: expected a file name that ends in {' or '.join(_SUFFIXES)}")
    if path.exists() and not any(_has_last_columns(path, titles) for titles in last_titles):
        raise InputError(f"{path}: the file exists and was not written by `lighttime report`")


def write_submissions(run: FinishedRun, path: Path) -> None:
    """Write `read_submissions(run)` to `path`, which must be new or an earlier such table."""
    check_table_path(path, ["late", "hops", "path"])
    frame, content = read_submissions(run), io.BytesIO()
    if path.suffix.lower() == ".csv":
        frame = frame.with_columns(pl.col(pl.String).str.replace(f"^{FORMULA_START}", "'${0}"))
        frame.write_csv(content, float_precision=3, datetime_format="%Y-%m-%dT%H:%M:%S%.3fZ")
    else:
        frame.write_parquet(content)
    write_table(path, content.getvalue())


def write_table(path: Path, content: bytes) -> None:
    try:
        path.parent.mkdir(parents=True, exist_ok=True)
        write_output(path, content)
    except OSError as error:
        raise InputError(f"{path}: cannot write the table: {error.strerror or error}") from error
