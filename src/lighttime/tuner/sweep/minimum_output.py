"""The text and the chart of `sweep --find-minimum`."""

import math
import shlex
from collections.abc import Callable, Iterator, Sequence
from typing import Final

from lighttime.analysis.formatting import join_names
from lighttime.analysis.report.figures import (
    SIZE_AXIS,
    build_layout,
    escape_distinct_labels,
    list_series_colors,
)
from lighttime.analysis.report.page import Chart
from lighttime.plan.constants import HOUR, SECOND
from lighttime.plan.units import describe_size, format_rate, format_size
from lighttime.tuner.search.validation import CONFIDENCE
from lighttime.tuner.sweep.quantities import format_seconds
from lighttime.tuner.sweep.result import Minimum, describe_variant

_MAX_PLOTTED_FACTOR: Final = 16  # of the minimum; the search can try the end of its range
# By the last part of a key: the format of a value, its unit on an axis, and that axis.
_UNITS: Final = {
    "storage": (format_size, 1, SIZE_AXIS),
    "lifetime": (format_seconds, HOUR // SECOND, {"ticksuffix": " h"}),
    "rate": (format_rate, 1, SIZE_AXIS | {"ticksuffix": "bit/s"}),
}


def describe_case(minimum: Minimum) -> str:
    """Return the varied settings and the load, or "" if the scenario is unchanged."""
    parts = [describe_variant(minimum.variant)] * bool(minimum.variant)
    return " and ".join(parts + [f"load {minimum.load:g}"] * (minimum.load != 1))


def _describe_failure(minimum: Minimum, text: str) -> str:
    item = next(item for item in minimum.tested_values if item.value == minimum.failing_value)
    if item.refusal:
        return f"{text} is refused ({item.refusal})"
    count = minimum.seed_count - item.on_time_count
    seeds = f" with {count} of {minimum.seed_count} seeds" * (minimum.seed_count > 1)
    return (
        f"{text} is not on time{seeds} (at most {describe_size(item.max_missed_bytes or 0)} missed)"
    )


def _describe_confidence(minimum: Minimum) -> str:
    if minimum.max_miss_probability is None:
        return "The scenario has no random input, so one replay decides."
    count = minimum.unseen_seed_count
    text = f"{count - minimum.unseen_miss_count} of {count} unseen seeds are on time at that value."
    if minimum.unseen_miss_count < count:
        text += f" With {CONFIDENCE:.0%} confidence, the chance of a miss is below"
        text += f" {minimum.max_miss_probability:.1%} per replay."
    return text + " More seeds give a safer value." * bool(minimum.unseen_miss_count)


def _describe_other_values(minimum: Minimum, format_value: Callable[[int], str]) -> str:
    """Name the tested values that a monotonic result would not have."""
    value, larger, smaller = minimum.value or 0, [], []
    for item in minimum.tested_values:
        is_on_time = item.on_time_count == minimum.seed_count
        if item.value > value and not is_on_time:
            larger.append(format_value(item.value))
        elif item.value < value and is_on_time:
            smaller.append(format_value(item.value))
    parts = [f"larger values that are NOT on time: {join_names(larger)}"] * bool(larger)
    parts += [
        f"smaller ones that are on time, but next to one that is not: {join_names(smaller)}"
    ] * bool(smaller)
    return f"Delivery is not monotonic; {'; '.join(parts)}." if parts else ""


def describe_minimum(minimum: Minimum, run_options: Sequence[str] = ()) -> Iterator[str]:
    format_value = _UNITS[minimum.key.rpartition(".")[2]][0]
    case = describe_case(minimum)
    subject = f"Minimum {minimum.key}" + f" with {case}" * bool(case)
    failure = ""
    if minimum.failing_value is not None:
        failure = _describe_failure(minimum, format_value(minimum.failing_value))
    if minimum.value is None:
        yield f"{subject}: " + (f"none; even {failure}." if failure else "a replay failed.")
        if failure and (count := len(minimum.tested_values) - 1):
            least = format_value(minimum.tested_values[0].value)
            yield f"  Nor is any of {count} smaller values, from {least}. No other was tried."
        return
    seeds = f" with all {minimum.seed_count} seeds" * (minimum.seed_count > 1)
    failure = failure or "no smaller value is tried, so the traffic may not depend on it"
    yield f"{subject}: {format_value(minimum.value)} is on time{seeds}; {failure}."
    if text := _describe_other_values(minimum, format_value):
        yield f"  {text}"
    yield f"  {_describe_confidence(minimum)}"
    if not minimum.scenario_name:
        assignments = [*map("=".join, minimum.variant), *minimum.assignments]
        options = [word for item in assignments for word in ("--set", item)]
        options += ["--load", f"{minimum.load:.15g}"] * (minimum.load != 1)
        yield f"  Its options for lighttime run: {shlex.join([*options, *run_options])}"
    elif minimum.assignments:
        yield f"  Give lighttime run the scenario {minimum.scenario_name}."
    else:
        yield f"  It is those links' highest planned rate in the scenario {minimum.scenario_name}."


def plot_tested_values(minimums: Sequence[Minimum]) -> Chart:
    key = minimums[0].key
    _, unit, axis = _UNITS[key.rpartition(".")[2]]
    labels = escape_distinct_labels([describe_case(item) or "all seeds" for item in minimums])
    data = []
    for label, minimum in zip(labels, minimums, strict=True):
        limit = _MAX_PLOTTED_FACTOR * minimum.value if minimum.value else math.inf
        items = [item for item in minimum.tested_values if item.value <= limit]
        x = [item.value / unit for item in items]
        y = [100 * item.on_time_count / minimum.seed_count for item in items]
        data.append({"mode": "lines+markers", "name": label, "x": x, "y": y, "cliponaxis": False})
    yaxis = {"ticksuffix": "%", "range": [-5, 105]}
    layout = build_layout(
        320, axis | {"type": "log"}, yaxis, colorway=list_series_colors(len(data))
    )
    return Chart(f"Seeds on time, by {key}", data, layout, "The values that the search tried.")
