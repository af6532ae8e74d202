"""Colors, layouts and generic charts in Plotly's JSON schema."""

import colorsys
import html
from collections.abc import Mapping, Sequence
from itertools import cycle
from typing import Any, Final

import numpy as np
from numpy.typing import ArrayLike

from lighttime.analysis.formatting import format_percent
from lighttime.analysis.report.page import Chart, JsonObject, TimeAxis
from lighttime.plan.constants import DAY, HOUR, MILLISECOND, MINUTE, SECOND
from lighttime.plan.model import Plan

BLUE: Final = "#2470b3"
TEAL: Final = "#2aa198"
ORANGE: Final = "#f0a020"
RED: Final = "#c9302c"
PURPLE: Final = "#8559b5"
SLATE: Final = "#5a6877"
GRAY: Final = "#d5dce4"
SERIES_COLORS: Final = (BLUE, TEAL, PURPLE, ORANGE, "#8c6d46", "#d670ad", "#7fb8e6", SLATE)
SIZE_AXIS: Final[JsonObject] = {"ticksuffix": "B", "tickformat": "~s", "hoverformat": ".3~s"}
_MAX_LABEL_LENGTH: Final = 44
_MARKERS: Final = ({"size": 7}, {"size": 13, "symbol": "circle-open", "line": {"width": 2}})
_BAR_HEIGHT: Final = 30  # Firefox measures labels taller, and hides them in lower bars


def list_series_colors(count: int) -> list[str]:
    """Return `count` distinct colors. Beyond `SERIES_COLORS`, neighbors differ in lightness too."""
    if count <= len(SERIES_COLORS):
        return list(SERIES_COLORS[:count])
    colors = (
        colorsys.hls_to_rgb(index / count, 0.3 + 0.15 * (index % 3), 0.7) for index in range(count)
    )
    return ["#" + bytes(round(255 * value) for value in color).hex() for color in colors]


def escape_label(text: str) -> str:
    """Return `text`, shortened, with Plotly's markup and `%{...}` templates disabled."""
    if len(text) > _MAX_LABEL_LENGTH:
        text = f"{text[: _MAX_LABEL_LENGTH // 2]}\u2026{text[-_MAX_LABEL_LENGTH // 2 :]}"
    return html.escape(text, quote=False).replace("%", "&#37;")


def escape_distinct_labels(texts: Sequence[str]) -> list[str]:
    """Like `escape_label`, but number the labels if shortening makes two of them equal."""
    labels = list(map(escape_label, texts))
    if len(set(labels)) == len(labels):
        return labels
    return [f"{number}: {label}" for number, label in enumerate(labels, 1)]


def round_values(values: ArrayLike, decimals: int) -> list[Any]:
    """Return `values` as nested lists whose JSON is short."""
    return list(np.round(np.asarray(values, np.float64), decimals).tolist())


def build_layout(height: int, xaxis: JsonObject, yaxis: JsonObject, **options: Any) -> JsonObject:
    axis = {"gridcolor": "#edf0f4", "zeroline": False, "automargin": True, "ticklabelstandoff": 6}
    return {
        "height": height,
        "margin": {"l": 8, "r": 16, "t": 24, "b": 8},
        "font": {"size": 12, "color": "#1c2733"},
        "showlegend": True,
        "legend": {"orientation": "h", "traceorder": "normal", "y": 0, "yref": "container"},
        "hoverlabel": {"namelength": -1},
        "xaxis": axis | xaxis,
        "yaxis": axis | {"fixedrange": True} | yaxis,
        **options,
    }


def build_row_axis(labels: Sequence[str]) -> JsonObject:
    """Return an axis with row `i`, counted from the top, at `i`; `labels` need not be unique."""
    return {
        "tickvals": list(range(len(labels))),
        "ticktext": [escape_label(label) for label in labels],
        "range": [len(labels) - 0.5, -0.5],
        "showgrid": False,
    }


class TimeScale:
    """Converts nanoseconds up to `end` to the unit of an axis."""

    def __init__(self, end: float) -> None:
        self.end = max(round(end), 1)
        units = ((30, DAY, "d"), (3, HOUR, "h"), (3, MINUTE, "min"))
        self.unit_duration, self.unit = next(
            ((size, name) for min_count, size, name in units if end >= min_count * size),
            (SECOND, "s"),
        )

    def convert_times(self, times: ArrayLike) -> list[float]:
        return round_values(np.asarray(times) / self.unit_duration, 4 + (self.unit == "d"))

    def build_time_axis(self, plans: Sequence[Plan]) -> TimeAxis:
        """Return an axis that shows UTC if all `plans` have the same epoch."""
        epochs = {plan.start_unix_time // MILLISECOND if plan.has_epoch else None for plan in plans}
        return TimeAxis(
            self.unit_duration // MILLISECOND, epochs.pop() if len(epochs) == 1 else None
        )

    def build_axis(self) -> JsonObject:
        end = self.end / self.unit_duration
        return {
            "range": [0, end],
            "minallowed": 0,
            "maxallowed": end,
            "ticksuffix": f" {self.unit}",
            "hoverformat": ".3f",
            "exponentformat": "none",
        }


def build_bar_chart(
    title: str,
    labels: Sequence[str],
    series: Mapping[str, Sequence[float | None]],
    suffix: str,
    *,
    colors: Sequence[str] = (),
    is_stacked: bool = True,
    caption: str = "",
    is_half_width: bool = False,
) -> Chart:
    """Return horizontal bars: a row per label and a color per series, with `suffix` as the unit."""
    colors = colors or list_series_colors(len(series))

    def format_value(value: float) -> str:
        return (
            format_percent(value, 100) if suffix == "%" else f"{float(f'{value:.3g}'):,g}{suffix}"
        )

    data = [
        {
            "type": "bar",
            "orientation": "h",
            "name": escape_label(name),
            "x": list(values),
            "marker": {"color": color},
            "text": [
                "" if value is None else escape_label(format_value(value)) for value in values
            ],
            "textposition": "inside" if is_stacked else "outside",
            "textangle": 0,
            "insidetextanchor": "middle",
            "cliponaxis": False,
            "hovertemplate": "%{text}",
        }
        for (name, values), color in zip(series.items(), colors, strict=True)
    ]
    row_height = _BAR_HEIGHT if is_stacked else 16 * len(series) + 12
    layout = build_layout(
        110 + row_height * len(labels),
        {"ticksuffix": suffix, "fixedrange": True, "rangemode": "tozero"},
        build_row_axis(labels),
        barmode="stack" if is_stacked else "group",
        bargap=0.15,
        uniformtext={"mode": "hide", "minsize": 11},
    )
    if not is_stacked:
        layout["margin"]["r"] = 56  # for the label of the longest bar
    return Chart(title, data, layout, caption, is_half_width)


def build_peak_storage_chart(
    names: Sequence[str], series: Mapping[str, Sequence[int]], caption: str = ""
) -> Chart:
    """Return a bar in bytes for each node and series. The nodes are in order of their peaks."""
    peaks = np.array([*series.values()], np.int64).reshape(-1, len(names))
    nodes = np.argsort(-peaks.max(axis=0, initial=0), kind="stable")
    x = escape_distinct_labels([names[node] for node in nodes])
    data: list[JsonObject] = [
        {"type": "bar", "name": label, "x": x, "y": values[nodes].tolist()}
        for label, values in zip(escape_distinct_labels([*series]), peaks, strict=True)
    ]
    colors = list_series_colors(len(data))
    yaxis = SIZE_AXIS | {"fixedrange": False}
    layout = build_layout(
        360, {"type": "category"}, yaxis, colorway=colors, showlegend=len(data) > 1
    )
    return Chart("Peak storage of each node", data, layout, caption)


def build_scatter_chart(
    title: str,
    series: Mapping[str, tuple[Sequence[float], Sequence[float]]],
    axis_titles: tuple[str, str],
    caption: str = "",
) -> Chart:
    """Return a half-width chart with markers at the (x, y) values of each series."""
    data = [
        {
            "mode": "markers",
            "marker": marker,
            "cliponaxis": False,
            "name": escape_label(name),
            "x": list(x),
            "y": list(y),
        }
        for (name, (x, y)), marker in zip(series.items(), cycle(_MARKERS))
    ]
    xaxis, yaxis = (
        {"title": {"text": escape_label(text)}, "rangemode": "tozero"} for text in axis_titles
    )
    layout = build_layout(320, xaxis, yaxis | {"fixedrange": False}, colorway=(BLUE, ORANGE))
    return Chart(title, data, layout, caption, is_half_width=True)
