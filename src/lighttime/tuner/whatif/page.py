"""The page for a review board: options side by side, products at risk, margins and volume."""

import math
import shlex
from typing import Final

import numpy as np
import polars as pl

from lighttime.analysis.formatting import format_percent, format_seconds, format_time
from lighttime.analysis.report.figures import (
    RED,
    SLATE,
    build_layout,
    build_row_axis,
    escape_distinct_labels,
    list_series_colors,
    round_values,
)
from lighttime.analysis.report.page import Callout, Chart, JsonObject, Metric, Page, Section
from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.plan.constants import SECOND
from lighttime.plan.model import Plan
from lighttime.plan.units import describe_size, format_count
from lighttime.tuner.whatif.result import WhatIfResult
from lighttime.tuner.whatif.text import describe_verdict, format_mean, tabulate_options

MAX_RISK_ROW_COUNT: Final = 1000
_MAX_POINT_COUNT: Final = 300  # per curve
_TIME_UNITS: Final = ((3600, "h"), (60, "min"), (1, "s"))
_SIZE_UNITS: Final = ((10**12, "TB"), (10**9, "GB"), (10**6, "MB"), (10**3, "kB"), (1, "B"))


def _choose_unit(max_value: float, units: tuple[tuple[int, str], ...]) -> tuple[int, str]:
    return next((unit for unit in units if max_value >= 2 * unit[0]), units[-1])


def _format_margin(seconds: float | None) -> str:
    if seconds is None or math.isinf(seconds):
        return NO_VALUE if seconds is None else "undelivered"
    return "-" * (seconds < 0) + format_seconds(abs(seconds))


def _build_zero_line() -> JsonObject:
    line = {"color": RED, "width": 1, "dash": "dot"}
    return {"type": "line", "x0": 0, "x1": 0, "y0": 0, "y1": 1, "yref": "paper", "line": line}


class _PageBuilder:
    def __init__(self, result: WhatIfResult, plan: Plan) -> None:
        self._result = result
        self._plan = plan
        self._options = options = result.options
        self._names = [option.name for option in options]
        self._labels = escape_distinct_labels(self._names)
        self._colors = list_series_colors(len(options))
        count = result.summary.product_count
        self._frames = [
            result.products.slice(index * count, count) for index in range(len(options))
        ]

    def plot_differences(self, title: str, name: str, unit: tuple[int, str]) -> Chart:
        differences = [getattr(option, name) for option in self._options]
        error_bars = {
            "array": [(item.maximum - item.mean) / unit[0] for item in differences],
            "arrayminus": [(item.mean - item.minimum) / unit[0] for item in differences],
        }
        trace = {
            "mode": "markers",
            "x": [item.mean / unit[0] for item in differences],
            "y": list(range(len(differences))),
            "error_x": {"type": "data", "color": SLATE, "thickness": 1.5} | error_bars,
            "marker": {"size": 10, "color": self._colors},
            "cliponaxis": False,
            "hovertemplate": "%{x}<extra></extra>",
        }
        xaxis = {"ticksuffix": f" {unit[1]}".rstrip(), "hoverformat": "+,.4~g"}
        layout = build_layout(90 + 34 * len(differences), xaxis, build_row_axis(self._names))
        layout |= {"showlegend": False, "shapes": [_build_zero_line()]}
        caption = f"Mean, least and greatest difference to {self._names[0]}, sample by sample."
        return Chart(title, [trace], layout, caption, is_half_width=True)

    def build_comparison(self) -> Section:
        max_latency = max(abs(option.latency_difference_s.mean) for option in self._options)
        rows = [[option.name, option.changes] for option in self._options]
        blocks: list[Chart | TextTable] = [
            tabulate_options(self._result.summary),
            self.plot_differences("More missed products", "missed_count_difference", (1, "")),
            self.plot_differences(
                "More mean latency", "latency_difference_s", _choose_unit(max_latency, _TIME_UNITS)
            ),
            TextTable("What each option changes", ["Option", "Change"], rows),
        ]
        return Section("Options", blocks)

    def tabulate_flows(self) -> TextTable:
        flow = pl.col("flow").replace({item.name: item.class_name for item in self._plan.flows})
        chance = pl.col("on_time_probability").mean()
        tables = [
            frame.group_by(flow, maintain_order=True).agg(pl.len(), chance)
            for frame in self._frames
        ]
        chances = np.array([table["on_time_probability"] for table in tables])
        rows = [
            [tables[0]["flow"][row], f"{tables[0]['len'][row]:,}"]
            + [format_percent(value, 1) for value in chances[:, row]]
            for row in chances.min(axis=0).argsort(kind="stable")[:MAX_RISK_ROW_COUNT].tolist()
        ]
        return TextTable("Products on time, by flow", ["Flow", "Products", *self._names], rows)

    def tabulate_risks(self) -> TextTable | str:
        """List named products first, and then by their chance in the first option."""
        chances = np.array([frame["on_time_probability"] for frame in self._frames])
        is_dropped = np.array([frame["dropped"] for frame in self._frames])
        kept_chances = np.where(is_dropped, 1, chances)
        rows = np.flatnonzero(kept_chances.min(axis=0) < 1)
        if not len(rows):
            return "No sample of any option misses a product that the option keeps."
        is_unnamed = self._frames[0]["name"].gather(rows).is_null().to_numpy()
        order = np.lexsort((kept_chances[:, rows].mean(axis=0), kept_chances[0, rows], is_unnamed))
        shown = rows[order[:MAX_RISK_ROW_COUNT]]
        cells = []
        for row, item in zip(shown, self._frames[0][shown].iter_rows(named=True), strict=True):
            deadline = item["deadline"]
            if isinstance(deadline, float):
                deadline = format_time(self._plan, round(deadline * SECOND))
            elif deadline:
                deadline = f"{deadline:%Y-%m-%dT%H:%M:%SZ}"
            cells.append(
                [
                    item["name"] or f"{item['flow']}:{item['sequence']}",
                    describe_size(item["size"]),
                    deadline or NO_VALUE,
                    *(
                        "dropped" if is_gone else format_percent(chance, 1)
                        for chance, is_gone in zip(chances[:, row], is_dropped[:, row], strict=True)
                    ),
                ]
            )
        caption = "The share of each option's samples in which the product is on time."
        if len(shown) < len(rows):
            caption += (
                f" These are {len(shown):,} of {len(rows):,}: named products first, and then the "
                "least chances. products.csv covers all."
            )
        headers = ["Product", "Size", "Deadline", *self._names]
        return TextTable("Chance of being on time", headers, cells, caption)

    def build_margins(self) -> Section:
        columns = [frame["margin_p5_s"].drop_nulls().sort().to_numpy() for frame in self._frames]
        if not len(columns[0]):
            return Section("Deadline margins", ["No product has a deadline or a stated lifetime."])
        finite = [column[np.isfinite(column)] for column in columns]
        scale, unit = _choose_unit(max(np.abs(item).max(initial=0) for item in finite), _TIME_UNITS)
        data = []
        for label, color, column, values in zip(
            self._labels, self._colors, columns, finite, strict=True
        ):
            # Half of the points resolve the least margins, which decide.
            steps = np.geomspace(1, max(1, len(values)), _MAX_POINT_COUNT // 2)
            steps = np.append(steps, np.linspace(1, len(values), _MAX_POINT_COUNT // 2))
            counts = np.unique(steps.round().astype(np.int64).clip(1))[: len(values)]
            shares = 100 * (counts + len(column) - len(values)) / len(column)
            x, y = round_values(values[counts - 1] / scale, 4), round_values(shares, 4)
            line = {"color": color, "shape": "hv"}
            mode = "lines" if len(x) > 1 else "markers"
            data.append({"mode": mode, "name": label, "x": x, "y": y, "line": line})
        xaxis = {"title": {"text": "margin"}, "ticksuffix": f" {unit}"}
        yaxis = {"ticksuffix": "%", "rangemode": "tozero", "fixedrange": False}
        chart = Chart(
            "Products with at most this margin",
            data,
            build_layout(380, xaxis, yaxis, shapes=[_build_zero_line()]),
            "Each product's 5th percentile over the samples. Left of the dotted line it is late. "
            "A curve starts at the share that is undelivered or dropped.",
        )
        rows = []
        for name, frame in zip(self._names, self._frames, strict=True):
            kept = frame.filter(~pl.col("dropped")).drop_nulls("margin_p5_s")
            if len(kept):
                worst = kept.row(kept["margin_p5_s"].arg_min() or 0, named=True)
                median = kept["margin_median_s"].quantile(0.5, "lower")
                margins = map(_format_margin, (median, worst["margin_p5_s"]))
                rows.append(
                    [name, *margins, worst["name"] or f"{worst['flow']}:{worst['sequence']}"]
                )
        headers = ["Option", "Median margin", "Least margin (5th percentile)", "Its product"]
        return Section("Deadline margins", [chart, TextTable("Margins", headers, rows)])

    def build_volumes(self, period: str) -> Section:
        volumes = self._result.volumes
        scale, unit = _choose_unit(volumes["p95_bytes"].to_numpy().max(), _SIZE_UNITS)
        frames = volumes.partition_by("option", maintain_order=True)
        data = []
        for label, color, frame in zip(self._labels, self._colors, frames, strict=True):
            mean, low, high = (
                frame[f"{name}_bytes"].to_numpy() / scale for name in ("mean", "p5", "p95")
            )
            errors = {
                "array": round_values((high - mean).clip(0), 4),
                "arrayminus": round_values((mean - low).clip(0), 4),
                "visible": bool((high > low).any()),
                **{"type": "data", "color": SLATE, "thickness": 1, "width": 0},
            }
            x, y = frame["period"].to_list(), round_values(mean, 4)
            bar = {"type": "bar", "name": label, "x": x, "y": y, "marker": {"color": color}}
            data.append(bar | {"error_y": errors})
        layout = build_layout(
            360, {"type": "category"}, {"ticksuffix": f" {unit}"}, barmode="group"
        )
        title = f"Delivered per {period}"
        sizes = [[*map(describe_size, frame["mean_bytes"])] for frame in frames]
        rows = list(zip(frames[0]["period"], *sizes, strict=True))
        chart = Chart(title, data, layout, "Mean, 5th and 95th percentile over the samples.")
        return Section("Volume", [chart, TextTable(title, ["Period", *self._names], rows)])

    def tabulate_samples(self) -> TextTable:
        rows = [
            [option.name, str(item.seed), f"{item.missed_count:,}", f"{item.cost:.3g}", item.digest]
            for option in self._options
            for item in option.samples
        ]
        first = self._options[0]
        path = shlex.quote(f"options/{first.name}")
        caption = f"To repeat and audit one: lighttime run {path} --seed {first.samples[0].seed}"
        return TextTable("Samples", ["Option", "Seed", "Missed", "Cost", "Digest"], rows, caption)


def build_page(result: WhatIfResult, plan: Plan, period: str) -> Page:
    builder, summary, first = _PageBuilder(result, plan), result.summary, result.options[0]
    missed_size = first.compute_mean("missed_bytes")
    is_on_time = not first.at_risk_count and not first.dropped_count
    metrics = [
        Metric("Options hold from", format_time(plan, round(summary.at_s * SECOND))),
        Metric("Samples", f"{len(first.samples):,}", "the same for each option"),
        Metric(
            "Bytes on time",
            format_percent(summary.offered_bytes - missed_size, summary.offered_bytes),
            f"with {first.name}",
        ),
        Metric("Missed products", format_mean(first.compute_mean("missed_count")), "on average"),
        Metric(
            "Products at risk",
            f"{first.at_risk_count:,}",
            f"of {summary.product_count:,}",
            "warning" if first.at_risk_count else "ok",
        ),
    ]
    title = format_count(len(summary.warnings), "warning")
    return Page(
        title=f"Options for {summary.scenario}",
        subtitle="In-process replays with virtual payloads, not audited",
        verdict=describe_verdict(summary),
        level="ok" if is_on_time else "warning",
        metrics=metrics,
        callouts=[Callout(title, "", summary.warnings, level="warning")] * bool(summary.warnings),
        sections=[
            builder.build_comparison(),
            Section("Products at risk", [builder.tabulate_flows(), builder.tabulate_risks()]),
            builder.build_margins(),
            builder.build_volumes(period),
            Section("Samples", [builder.tabulate_samples()]),
        ],
    )
