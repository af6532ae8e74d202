"""Divides the submissions of a long run into windows whose records fit in memory."""

from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

import polars as pl

from lighttime.analysis.finished_run import FinishedRun
from lighttime.ledger import schema
from lighttime.plan.constants import NEVER

WINDOW_SUBMISSION_COUNT = 1 << 20
_GROUP_FACTOR: Final = 2  # a group of flows is larger, because it takes a scan of the whole ledger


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


def _count_submissions(run: FinishedRun, streams: list[int]) -> dict[int, int]:
    """Return the counts of the planned flows among `streams`, or none if one window suffices."""
    if not (streams and run.summary.has_passed and any(map(run.ledger.is_large, run.ledger.nodes))):
        return {}
    flows, end = run.plan.flows, run.plan.end
    return {item: flows[item].count_submissions(end) for item in streams if item < len(flows)}


def list_windows(
    run: FinishedRun, streams: Iterable[int], kinds: Iterable[int]
) -> Iterator[Window]:
    """Yield windows that cover `streams` in order: parts of long flows, and groups of others."""
    streams, size = sorted(streams), WINDOW_SUBMISSION_COUNT
    counts, totals = _count_submissions(run, streams), {}
    if long_streams := [stream for stream, count in counts.items() if count > size]:
        frame = pl.concat(_measure_windows(run, long_streams, kind) for kind in kinds)
        frame = frame.group_by("stream", "index").agg(
            pl.col("first_time").min(), pl.col("last_time").max(), pl.col("count").sum()
        )
        totals = {(stream, index): values for stream, index, *values in frame.iter_rows()}
    group: list[int] = []
    group_size = 0
    for stream in streams:
        count = counts.get(stream, 0)
        if group and (count > size or group_size + count > _GROUP_FACTOR * size):
            yield Window(group)
            group, group_size = [], 0
        if count <= size:
            group.append(stream)
            group_size += count
            continue
        for start in range(0, count, size):
            end = min(count, start + size)
            first_time, last_time, delivered_count = totals.get((stream, start // size), (0, 0, 0))
            yield Window(
                [stream], start, end, first_time, last_time, delivered_count == end - start
            )
    if group:
        yield Window(group)
