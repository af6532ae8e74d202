"""Charts of bytes over time: cumulative delivery, and storage against budget."""

from typing import Final

import numpy as np
import polars as pl
from numpy.typing import ArrayLike

from lighttime.analysis.explain.undelivered import find_undelivered
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.report.figures import (
    BLUE,
    ORANGE,
    PURPLE,
    RED,
    SERIES_COLORS,
    SIZE_AXIS,
    SLATE,
    TimeScale,
    build_layout,
    escape_label,
    list_series_colors,
    round_values,
)
from lighttime.analysis.report.page import Chart, JsonObject
from lighttime.analysis.report.summary_blocks import rank_nodes
from lighttime.analysis.tables import Table, expand_ranges
from lighttime.ledger import schema
from lighttime.plan.model import FloatArray, IntArray
from lighttime.plan.units import describe_size

_POINT_COUNT: Final = 1200
_CHART_HEIGHT: Final = 240
_FAILURE_SERIES: Final = (
    ("refused", ORANGE, [Outcome.REFUSED]),
    ("expired", RED, [Outcome.EXPIRED, Outcome.REPORT_PENDING]),
)
_MIN_FULL_SCALE_PERCENT: Final = 25


def _create_grid(end: int) -> IntArray:
    return np.arange(_POINT_COUNT + 1) * (end // _POINT_COUNT + 1)


def _accumulate_sizes(
    run: FinishedRun, kind: int, grid: IntArray, min_stream: int = 0
) -> FloatArray:
    """Return the payload bytes that the records of `kind` have before each time in `grid`."""
    index = (pl.col("time") // int(grid[1]) + 1).alias("index")
    size = pl.col("size") - (pl.col("missing_size") if kind == schema.DELIVER else 0)
    is_selected, total = pl.col("stream") >= min_stream, size.dot(pl.col("count"))
    sums = run.query_records(kind, lambda scan: scan.filter(is_selected).group_by(index).agg(total))
    return np.bincount(sums["index"], sums["size"], len(grid)).cumsum(dtype=np.float64)


def _accumulate_offers(run: FinishedRun, grid: IntArray) -> FloatArray:
    """Flows count at their submission times, which precede their ACCEPT records."""
    flows = run.plan.flows
    offered = np.zeros(len(grid))
    for stream, flow in enumerate(flows):
        offered_count = run.flow_summaries[stream].bundles.offered
        offered += flow.sum_sizes(
            flow.count_before(grid.clip(max=run.end_time + 1)).clip(max=offered_count)
        )
    if len(run.flow_summaries) > len(flows):
        for kind in (schema.ACCEPT, schema.REFUSE):
            offered += _accumulate_sizes(run, kind, grid, len(flows))
    return offered


def _accumulate_failures(ranges: Table, grid: IntArray) -> FloatArray:
    """Count each submission at the end of its lifetime, which is 0 if it was refused."""
    step, interval = grid[1], ranges.interval.clip(1)
    start = (ranges.created + ranges.lifetime).clip(0)
    last_bin = (start + (ranges.count - 1) * interval) // step
    rows, bins = expand_ranges(start // step, last_bin - start // step + 1)
    before, after = (
        (-((start[rows] - edges * step) // interval[rows])).clip(0, ranges.count[rows])
        for edges in (bins, bins + 1)
    )
    sizes = np.bincount(bins + 1, (after - before) * ranges.size[rows], len(grid))
    return sizes[: len(grid)].cumsum(dtype=np.float64)


def _build_line(name: str, x: list[float], y: ArrayLike, color: str) -> JsonObject:
    line = {"color": color, "width": 1.8}
    return {"name": name, "x": x, "y": round_values(y, 5), "mode": "lines", "line": line}


def _build_limit(name: str, x: list[float], value: float, color: str) -> JsonObject:
    line = _build_line(name, [x[0], x[-1]], np.full(2, value), color)
    line["line"] |= {"dash": "dash", "width": 1.2}
    return line | {"hoverinfo": "skip"}


def _build_time_chart(
    title: str, data: list[JsonObject], scale: TimeScale, yaxis: JsonObject, caption: str
) -> Chart:
    yaxis = {"rangemode": "tozero", **yaxis}
    layout = build_layout(_CHART_HEIGHT, scale.build_axis(), yaxis, hovermode="x unified")
    return Chart(title, data, layout, caption, has_time_axis=True)


def build_delivery_chart(
    run: FinishedRun, scale: TimeScale, bound: int | None, caption: str
) -> Chart:
    grid = _create_grid(scale.end)
    x = scale.convert_times(grid)
    delivered = _accumulate_sizes(run, schema.DELIVER, grid)
    data = [
        _build_line("offered", x, _accumulate_offers(run, grid), SLATE),
        _build_line("delivered", x, delivered, BLUE)
        | {"fill": "tozeroy", "fillcolor": f"{BLUE}22"},
    ]
    undelivered = find_undelivered(run)
    for name, color, outcomes in _FAILURE_SERIES:
        if len(ranges := undelivered[np.isin(undelivered.outcome, outcomes)]):
            data.append(_build_line(name, x, _accumulate_failures(ranges, grid), color))
    if run.plan.flows and bound is not None:
        client_flows = (flow for flow in run.summary.flows if flow.stream >= len(run.plan.flows))
        if client_size := sum(flow.bytes.offered for flow in client_flows):
            caption += f" The line adds the {describe_size(client_size)} that clients offered."
        data.append(_build_limit("capacity bound", x, bound + client_size, PURPLE))
    return _build_time_chart("Offered against delivered", data, scale, SIZE_AXIS, caption)


def build_delivery_comparison(runs: dict[str, FinishedRun], scale: TimeScale) -> Chart:
    """Plot the delivered bytes of `runs`, which are keyed by label."""
    data = []
    for (label, run), color in zip(runs.items(), list_series_colors(len(runs)), strict=True):
        grid = _create_grid(run.end_time)
        sizes = _accumulate_sizes(run, schema.DELIVER, grid)
        data.append(_build_line(escape_label(label), scale.convert_times(grid), sizes, color))
    return _build_time_chart("Delivered over time", data, scale, SIZE_AXIS, "")


def _build_storage_chart(
    run: FinishedRun, nodes: list[int], full_nodes: set[int], scale: TimeScale
) -> Chart:
    """Plot the first of `nodes`, which either all have a budget or all have none."""
    summaries = run.summary.nodes
    grid = _create_grid(scale.end)
    x = scale.convert_times(grid[:-1])
    data = []
    for node, color in zip(nodes, SERIES_COLORS, strict=False):
        name, budget = summaries[node].name, summaries[node].storage_bytes
        usage = run.find_peak_storage(node, grid) * (100 / budget if budget else 1.0)
        label = escape_label(name) + (f" ({describe_size(budget)})" if budget else "")
        data.append(_build_line(label, x, usage, RED if node in full_nodes else color))
        if node in full_nodes:
            data[-1] |= {"fill": "tozeroy", "fillcolor": f"{RED}22", "zorder": 1}
    caption = ""
    if len(data) < len(nodes):
        caption = (
            f"Showing the {len(data)} fullest of {len(nodes):,} nodes; the node table has all."
        )
    if not summaries[nodes[0]].storage_bytes:
        return _build_time_chart("Storage without a budget", data, scale, SIZE_AXIS, caption)
    yaxis: JsonObject = {"ticksuffix": "%", "hoverformat": ".3~r", "exponentformat": "none"}
    if max(data[0]["y"]) >= _MIN_FULL_SCALE_PERCENT:
        data.append(_build_limit("budget", x, 100, RED))
    else:
        caption = f"{caption} The budget, 100%, is above the end of the axis.".lstrip()
    return _build_time_chart("Storage against budget", data, scale, yaxis, caption)


def list_storage_charts(run: FinishedRun, full_nodes: set[int], scale: TimeScale) -> list[Chart]:
    """Return a chart of the nodes with a budget, and one of the others."""
    groups = rank_nodes(run.summary)
    return [_build_storage_chart(run, nodes, full_nodes, scale) for nodes in groups if nodes]
