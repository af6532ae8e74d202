"""The outcomes, paths and slowest deliveries of one flow, or of one class of flows."""

from collections.abc import Iterator
from typing import Final

import polars as pl

from lighttime.analysis.explain.undelivered import tabulate_undelivered
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent, format_seconds
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.submission_table import tabulate_submissions
from lighttime.analysis.text_table import NO_VALUE, TextTable, escape_controls
from lighttime.plan.units import describe_size, format_count

_PERCENTILES: Final = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1.0}


def _describe_totals(name: str, frame: pl.DataFrame, latencies: pl.Series) -> Iterator[str]:
    """`frame` has the sums of each outcome."""
    total_count, size = int(frame["len"].sum()), int(frame["size"].sum())
    total = f"{format_count(total_count, 'submission')} ({describe_size(size)})"
    outcomes = frame.sort("len", descending=True, maintain_order=True).select("outcome", "len")
    parts = [
        f"{count:,} {outcome} ({format_percent(count, total_count)})"
        for outcome, count in outcomes.rows()
    ]
    yield f"{name}: {', '.join([total, *parts])}."
    if len(latencies):
        values = {label: latencies.quantile(value) or 0 for label, value in _PERCENTILES.items()}
        parts = [f"{label} {format_seconds(value)}" for label, value in values.items()]
        yield f"Latency: {', '.join(parts)}."
        if frame["deadline"].sum():
            yield f"Delivered after the deadline: {frame['late'].sum():,}."


def _tabulate_paths(deliveries: pl.DataFrame, limit: int) -> TextTable:
    latency = pl.col("latency_s")
    paths = deliveries.group_by("path").agg(pl.len(), median=latency.median(), max=latency.max())
    paths = paths.with_columns(pl.col("path").cast(pl.String))
    rows = [
        (path, f"{count:,}", format_seconds(median), format_seconds(maximum))
        for path, count, median, maximum in paths.sort("len", "path", descending=True)
        .head(limit)
        .rows()
    ]
    caption = f"Showing {len(rows):,} of {len(paths):,} paths." * (len(rows) < len(paths))
    return TextTable("Paths", ("path", "deliveries", "median", "max"), rows, caption)


def _select_slowest(deliveries: pl.DataFrame, limit: int) -> pl.DataFrame:
    ordered = deliveries.lazy().sort("latency_s", descending=True, maintain_order=True)
    return ordered.head(limit or len(deliveries)).collect()


def _tabulate_slowest(run: FinishedRun, slowest: pl.DataFrame) -> TextTable:
    rows = [
        (
            f"{row['flow']}:{row['sequence']}",
            row["name"] or NO_VALUE,
            run.format_time(row["created"]),
            run.format_time(row["delivered"]),
            format_seconds(row["latency_s"]),
            "yes" if row["late"] else "no",
            row["path"],
        )
        for row in slowest.to_dicts()
    ]
    headers = ("bundle", "name", "created", "delivered", "latency", "late", "path")
    return TextTable("Slowest deliveries", headers, rows)


def explain_flow(run: FinishedRun, name: str, streams: list[int], limit: int) -> str:
    """Return the text for `streams`; each table has at most `limit` rows, or all with 0."""
    sums, latencies, candidates = [], [], []
    for batch in tabulate_submissions(run, streams):  # a flow may have too many rows for memory
        counts = pl.col("size", "late").sum(), pl.col("deadline").count(), pl.len()
        sums.append(batch.group_by("outcome", maintain_order=True).agg(counts))
        delivered = batch.filter(pl.col("outcome") == "delivered")
        latencies.append(delivered.select("latency_s", pl.col("path").cast(pl.Categorical)))
        candidates.append(_select_slowest(delivered, limit))
    deliveries = pl.concat(latencies)
    tables = [
        _tabulate_paths(deliveries, limit or len(deliveries)),
        _tabulate_slowest(run, _select_slowest(pl.concat(candidates), limit)),
        tabulate_undelivered(run, list(Outcome), limit, streams),
    ]
    outcomes = pl.concat(sums).group_by("outcome", maintain_order=True).sum()
    lines = _describe_totals(name, outcomes, deliveries["latency_s"].drop_nulls())
    totals = "\n".join(map(escape_controls, lines))
    texts = (f"{table.title}:\n{table.format_text()}" for table in tables if table.rows)
    return "\n\n".join([totals, *texts])
