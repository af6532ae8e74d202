"""The contact timeline: planned, actual and used time, a row per link."""

from typing import Final

import numpy as np
import polars as pl

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.recorded_run import convert_frame
from lighttime.analysis.report.figures import (
    BLUE,
    GRAY,
    ORANGE,
    RED,
    SLATE,
    TimeScale,
    build_layout,
    build_row_axis,
    escape_label,
    round_values,
)
from lighttime.analysis.report.outages import list_downtimes, list_outage_kinds
from lighttime.analysis.report.page import Chart, JsonObject
from lighttime.analysis.tables import Table
from lighttime.ledger import schema
from lighttime.plan.model import ContactTable, FloatArray, IntArray
from lighttime.plan.units import describe_duration

_USES: Final = (
    ("first transmission", BLUE, [schema.USE_FIRST]),
    (
        "retransmission",
        ORANGE,
        [schema.USE_REPAIR, schema.USE_CHECKPOINT_RESEND, schema.USE_CUSTODY_RESEND],
    ),
    ("control", SLATE, [schema.USE_CONTROL, schema.USE_CONTROL_RESEND]),
)
# Limits for the whole chart, which its rows share equally.
_MAX_BIN_COUNT: Final = 30_000
_MAX_WINDOW_COUNT: Final = 6_000
_MAX_OUTAGE_COUNT: Final = 600  # more markers would hide the bars
_MAX_BINS_PER_ROW: Final = 1500
_SHARE_DIGIT_COUNT: Final = 6  # fewer than interpolation keeps
_BAR_SIZE: Final = 0.8  # of the row height
_MIN_VISIBLE_FRACTION: Final = 0.06


def _list_windows(table: ContactTable, link: int, end: int, max_count: int) -> IntArray:
    """Return the (start, end) rows of `link` before `end`, with the shortest gaps closed."""
    rows = slice(*table.offsets[link : link + 2])
    bounds = np.column_stack([table.start[rows], table.end[rows].clip(max=end)])
    bounds = bounds[bounds[:, 0] < end]
    gaps = bounds[1:, 0] - bounds[:-1, 1]
    closed = gaps.argsort(kind="stable")[: max(0, len(bounds) - max_count)]
    return np.delete(bounds.ravel(), np.append(2 * closed + 1, 2 * closed + 2)).reshape(-1, 2)


def _select_outages(outages: ContactTable, link: int, end: int, max_count: int) -> IntArray:
    """Return the ascending rows of the `max_count` longest outages of `link` before `end`."""
    rows = np.arange(*outages.offsets[link : link + 2])
    rows = rows[outages.start[rows] < end]
    order = (outages.start[rows] - outages.end[rows]).argsort(kind="stable")
    return np.sort(rows[order[:max_count]])


def _choose_edges(windows: IntArray, outages: IntArray, bin_count: int) -> IntArray:
    """Divide the time inside `windows` into `bin_count` bins, and cut them at all bounds."""
    elapsed = np.append(0, np.diff(windows).cumsum())
    offsets = np.linspace(0, elapsed[-1], bin_count, endpoint=False).astype(np.int64)
    rows = elapsed.searchsorted(offsets, "right") - 1
    grid = windows[rows, 0] + offsets - elapsed[rows]
    return np.unique(np.concatenate([grid, windows.ravel(), outages.ravel()]))


def measure_utilization(bursts: Table, edges: IntArray) -> FloatArray:
    """Return the fraction of each interval between `edges` that the disjoint `bursts` occupy."""
    if not len(bursts):
        return np.zeros(len(edges) - 1)
    bounds = np.sort(np.append(bursts.start, bursts.end))
    busy = np.append(0, (bounds[1::2] - bounds[::2]).cumsum()).repeat(2)[1:-1]
    fractions: FloatArray = np.diff(np.interp(edges, bounds, busy)) / np.diff(edges)
    return fractions


def _build_rectangles(
    name: str, color: str, windows_by_row: list[IntArray], scale: TimeScale
) -> JsonObject:
    x: list[float | None] = []
    y: list[float | None] = []
    for row, windows in enumerate(windows_by_row):
        bottom, top = round_values([row + _BAR_SIZE / 2, row - _BAR_SIZE / 2], 2)
        x += [*scale.convert_times(windows.repeat(2)), None]
        y += [*[bottom, top, top, bottom] * len(windows), None]
    style = {"mode": "none", "fill": "toself", "fillcolor": color, "hoverinfo": "skip"}
    return {"name": name, "x": x, "y": y, "visible": len(x) > len(windows_by_row), **style}


def _measure_links(run: FinishedRun, edges: dict[int, IntArray]) -> dict[int, FloatArray]:
    """Return the busy share of the planned time by use and interval, for each link with a burst."""
    fractions: dict[int, FloatArray] = {}
    senders = np.unique(run.plan.link_source[list(edges)]).tolist()
    for scan in run.scan_parts(schema.TRANSMIT, senders):
        scan = scan.filter(pl.col("link").is_in(list(edges))).select("link", "start", "end", "use")
        for (link,), frame in run.collect_frame(scan).partition_by("link", as_dict=True).items():
            bursts = convert_frame(frame)
            uses = (bursts[np.isin(bursts.use, values)] for *_, values in _USES)
            part = np.array([measure_utilization(use, edges[link]) for use in uses])
            fractions[link] = fractions.get(link, 0) + part
    for link, values in fractions.items():
        rows = slice(*run.passes.offsets[link : link + 2])
        passes = Table(start=run.passes.start[rows], end=run.passes.end[rows])
        shares = measure_utilization(passes, edges[link]).round(_SHARE_DIGIT_COUNT)
        np.divide(values, np.maximum(shares, values.sum(axis=0)), out=values, where=shares > 0)
    return fractions


def _build_usage_traces(
    fractions: FloatArray, row: int, edges: IntArray, scale: TimeScale
) -> list[JsonObject]:
    """Return stacked step areas, whose full height is a transmitter that is always busy."""
    percents = np.pad(100 * fractions, ((0, 0), (0, 1))).round(2)
    is_step = np.append(True, np.diff(percents).any(axis=0))
    percents = percents[:, is_step]
    x = scale.convert_times(edges[is_step])
    heights = percents.cumsum(axis=0) / 100
    heights *= np.maximum(1, _MIN_VISIBLE_FRACTION / heights[-1].clip(1e-9))
    lines = [f"{name} %{{customdata[{index}]}}%" for index, (name, *_) in enumerate(_USES)]
    baseline = {
        "y": round_values(np.full(len(x), row + _BAR_SIZE / 2), 2),
        "customdata": percents.T.tolist(),
        "hovertemplate": f"from %{{x}}<br>{'<br>'.join(lines)}<extra></extra>",
        "hoverlabel": {"bgcolor": "white"},
    }
    areas = [
        {
            "y": round_values(row + _BAR_SIZE * (0.5 - height), 2),
            "fill": "tonexty",
            "fillcolor": color,
            "hoverinfo": "skip",
        }
        for (_, color, _), height, percent in zip(_USES, heights, percents, strict=True)
        if percent.any()
    ]
    style = {"mode": "lines", "line": {"shape": "hv", "width": 0, "simplify": False}}
    return [{"x": x, "showlegend": False, **style, **trace} for trace in (baseline, *areas)]


def _build_outage_markers(
    run: FinishedRun, links: list[int], outage_rows: list[IntArray], scale: TimeScale
) -> JsonObject:
    """Return a marker with details for each outage, which may be narrower than a pixel."""
    outages, kinds = run.outages, list_outage_kinds(run)
    entries, downtimes = [], list_downtimes(run)
    for row, (link, indexes) in enumerate(zip(links, outage_rows, strict=True)):
        label = escape_label(run.format_link(link))
        entries += [
            (row, outages.start[index], outages.end[index], f"{label}: contact {kinds[index]}")
            for index in indexes
        ]
        entries += [
            (row, start, end, f"{escape_label(run.get_name(node))} down")
            for node, start, end in downtimes
            if node in (run.plan.link_source[link], run.plan.link_destination[link])
        ]
    return {
        "x": scale.convert_times([start for _, start, _, _ in entries]),
        "y": [row - _BAR_SIZE / 4 for row, *_ in entries],
        "text": [
            f"{text}<br>{describe_duration(end - start)}, {run.format_interval(start, end)}"
            for _, start, end, text in entries
        ],
        "mode": "markers",
        "marker": {"symbol": "triangle-down", "size": 7, "color": "#7d1512"},
        "hoverinfo": "text",
        "showlegend": False,
    }


def build_timeline(run: FinishedRun, links: list[int], scale: TimeScale) -> Chart:
    end, max_count = scale.end, _MAX_WINDOW_COUNT // len(links)
    outage_count = _MAX_OUTAGE_COUNT // max(
        1, int(np.count_nonzero(np.diff(run.outages.offsets)[links]))
    )
    windows = [_list_windows(run.passes, link, end, max_count) for link in links]
    outage_rows = [_select_outages(run.outages, link, end, outage_count) for link in links]
    outage_bounds = np.column_stack([run.outages.start, run.outages.end.clip(max=end)])
    outages = [outage_bounds[rows] for rows in outage_rows]
    bin_count = min(_MAX_BINS_PER_ROW, _MAX_BIN_COUNT // len(links))
    data = [_build_rectangles("planned contact, idle", GRAY, windows, scale)]
    for name, color, _ in _USES:
        legend = {"name": name, "fill": "toself", "fillcolor": color}
        data.append({"x": [None], "y": [None], "mode": "none", **legend})
    edges = {
        link: _choose_edges(windows[row], outages[row], bin_count)
        for row, link in enumerate(links)
        if len(windows[row])
    }
    downtimes, fractions = [], _measure_links(run, edges)
    for row, link in enumerate(links):
        if link in fractions:
            data += _build_usage_traces(fractions[link], row, edges[link], scale)
        ends = (run.plan.link_source[link], run.plan.link_destination[link])
        crashes = [crash for crash in run.run_config.crashes if crash.node in ends]
        bounds = [(crash.time, crash.time + crash.downtime) for crash in crashes]
        downtimes.append(np.array(bounds, np.int64).reshape(-1, 2).clip(max=end))
    data.append(_build_rectangles("planned contact, down", f"{RED}d9", outages, scale))
    data.append(_build_rectangles("node down", "#1c2733b3", downtimes, scale))
    data.append(_build_outage_markers(run, links, outage_rows, scale))

    row_height = min(44, max(15, 300 // len(links)))
    rows = build_row_axis([run.format_link(link) for link in links]) | {"tickfont": {"size": 11}}
    layout = build_layout(105 + row_height * len(links), scale.build_axis(), rows)
    layout["legend"] |= {"itemclick": False, "itemdoubleclick": False}
    caption = (
        "A bar's filled height is the share of time that the transmitter was busy; lighter use "
        f"is drawn as {_MIN_VISIBLE_FRACTION:.0%}. A triangle marks an outage; point at it for "
        "details. Drag to zoom all time charts, and double-click to reset."
    )
    if max(map(len, windows)) == max_count:
        caption += " Bars join passes across short gaps, which do not count as idle time."
    if max(map(len, outages)) == outage_count:
        caption += f" A row has its {outage_count:,} longest outages; the outage table has all."
    if len(links) < len(run.summary.links):
        caption += (
            f" Showing {len(links)} of {len(run.summary.links):,} links: those of any node that a "
            "cause names, then the busiest."
        )
    return Chart("Contacts: planned, actual and used", data, layout, caption, has_time_axis=True)
