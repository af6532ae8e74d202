"""Divides the submissions of a long run into windows whose records fit in memory."""

from collections.abc import Iterable, Iterator
from itertools import groupby
from typing import NamedTuple

import polars as pl

from lighttime.analysis.finished_run import FinishedRun
from lighttime.ledger import schema
from lighttime.plan.constants import NEVER

WINDOW_SUBMISSION_COUNT = 1 << 20


class Window(NamedTuple):
    """The sequence numbers `start:end` of `streams`."""

    streams: list[int]
    start: int = 0
    end: int = NEVER
    # The times of its first and last record of the kinds for which it was listed.
    first_time: int = 0
    last_time: int = NEVER
    is_delivered: bool = False  # it is known to have no undelivered submission

    def select_ranges(self, stream: pl.Expr, first: pl.Expr, count: pl.Expr) -> pl.Expr:
        is_selected = stream.is_in(self.streams)
        if self.end < NEVER:
            is_selected &= (first < self.end) & (first + count > self.start)
        return is_selected

    def select_times(self) -> pl.Expr:
        """Return a condition by which the reader skips row groups."""
        return (pl.col("time") >= self.first_time) & (pl.col("time") <= self.last_time)


def _measure_windows(run: FinishedRun, streams: list[int], kind: int) -> pl.DataFrame:
    """Return the times and the `count` of the records of `kind`, by `stream` and window `index`."""
    first, end, size = pl.col("first"), pl.col("first") + pl.col("count"), WINDOW_SUBMISSION_COUNT
    start, time = pl.col("index") * size, pl.col("time")
    count = pl.min_horizontal(end, start + size) - pl.max_horizontal(first, start)
    return run.query_records(
        kind,
        lambda scan: (
            scan.filter(pl.col("stream").is_in(streams))
            .select("stream", "first", "count", "time")
            .with_columns(index=pl.int_ranges(first // size, (end - 1) // size + 1))
            .explode("index")
            .group_by("stream", "index")
            .agg(first_time=time.min(), last_time=time.max(), count=count.sum())
        ),
    ).with_columns(pl.col("count") * (kind == schema.DELIVER))


def list_windows(
    run: FinishedRun, streams: Iterable[int], kinds: Iterable[int]
) -> Iterator[Window]:
    """Yield windows that cover `streams` in order. Only long flows of large ledgers are split."""
    streams, plan, size = sorted(streams), run.plan, WINDOW_SUBMISSION_COUNT
    counts = {}
    if streams and run.summary.has_passed and any(map(run.ledger.is_large, run.ledger.nodes)):
        flows = {stream: plan.flows[stream] for stream in streams if stream < len(plan.flows)}
        counts = {stream: flow.count_submissions(plan.end) for stream, flow in flows.items()}
        counts = {stream: count for stream, count in counts.items() if count > size}
    totals = {}
    if counts:
        frame = pl.concat(_measure_windows(run, list(counts), kind) for kind in kinds)
        frame = frame.group_by("stream", "index").agg(
            pl.col("first_time").min(), pl.col("last_time").max(), pl.col("count").sum()
        )
        totals = {(stream, index): values for stream, index, *values in frame.iter_rows()}
    for is_long, group in groupby(streams, counts.__contains__):
        if not is_long:
            yield Window(list(group))
            continue
        for stream in group:
            for start in range(0, counts[stream], size):
                end = min(counts[stream], start + size)
                first_time, last_time, count = totals.get((stream, start // size), (0, 0, 0))
                yield Window([stream], start, end, first_time, last_time, count == end - start)
