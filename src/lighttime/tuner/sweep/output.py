"""The table, Parquet file and plots of a sweep."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from itertools import islice
from pathlib import Path
from statistics import fmean
from typing import Final

import msgspec
import polars as pl

from lighttime.analysis.formatting import join_names
from lighttime.analysis.report.figures import (
    build_layout,
    build_peak_storage_chart,
    escape_distinct_labels,
    list_series_colors,
)
from lighttime.analysis.report.page import Callout, Chart, Level, Page, Section, render_page
from lighttime.analysis.text_table import TextTable, escape_controls
from lighttime.plan.constants import MINUTE, SECOND
from lighttime.plan.file_system import replace_file
from lighttime.plan.units import format_count
from lighttime.replay.log import archive_outputs
from lighttime.replay.outcome import Outcome
from lighttime.replay.selection import MIN_RANDOM_SAMPLE_COUNT, select_best
from lighttime.scenario.writer import write_files
from lighttime.tuner.output.tables import summarize_outcomes
from lighttime.tuner.sweep.minimum_output import describe_case, describe_minimum, plot_tested_values
from lighttime.tuner.sweep.result import Margin, SweepResult, Variant, describe_variant

FRAME_NAME: Final = "sweep.parquet"
TABLE_NAME: Final = "sweep.txt"
PAGE_NAME: Final = "sweep.html"
MARGINS_NAME: Final = "margins.json"
MINIMUMS_NAME: Final = "minimums.json"
SCENARIOS_NAME: Final = "minimums"
OUTPUT_NAMES: Final = (
    FRAME_NAME,
    TABLE_NAME,
    PAGE_NAME,
    MARGINS_NAME,
    MINIMUMS_NAME,
    SCENARIOS_NAME,
)
_MAX_STORAGE_SERIES_COUNT: Final = 8


def build_frame(outcomes: Mapping[tuple[Variant, float], Mapping[int, Outcome]]) -> pl.DataFrame:
    names = "is_on_time", "offered_bytes", "delivered_bytes", "undelivered_count", "late_count"
    rows = [
        {
            **dict(variant),
            "load": load,
            "seed": seed,
            **{name: getattr(outcome, name) for name in names},
            **{
                f"{item.name}_{name}_s": getattr(item, f"{name}_latency") / SECOND or None
                for item in outcome.priorities
                for name in ("median", "p99", "max")
            },
            "lateness_s": outcome.lateness / SECOND,
            "airtime_s": sum(outcome.airtime) / SECOND,
            "wasted_airtime_s": outcome.wasted_airtime / SECOND,
            "max_peak_storage_bytes": max(outcome.peak_storage),
        }
        for (variant, load), by_seed in outcomes.items()
        for seed, outcome in by_seed.items()
    ]
    return pl.DataFrame(rows, infer_schema_length=None).cast({pl.Null: pl.Float64})


def tabulate_sweep(result: SweepResult) -> TextTable:
    rows = [
        {**dict(variant), "Load": f"{load:g}", **summarize_outcomes(outcomes)}
        for (variant, load), outcomes in result.outcomes.items()
    ]
    headers = list(rows[0]) if rows else []
    return TextTable("Means over the seeds", headers, [list(row.values()) for row in rows])


def _describe_margin(margin: Margin) -> str:
    subject = f"Margin with {describe_variant(margin.variant)}" if margin.variant else "Margin"
    if margin.load is None:
        return f"{subject}: none; no load tried is on time with every seed."
    if margin.failing_load is None:
        return f"{subject}: at least {margin.load:g} times the traffic arrives on time."
    return (
        f"{subject}: {margin.load:g} times the traffic arrives on time with every seed; "
        f"{margin.failing_load:g} times does not."
    )


def _describe_lower_loads(result: SweepResult, margin: Margin) -> str:
    """Name the loads of `--load` that fail below `margin`."""
    loads = [
        f"{load:g}"
        for (variant, load), outcomes in result.outcomes.items()
        if variant == margin.variant and load < (margin.load or 0)
        if not all(item.is_on_time for item in outcomes)
    ]
    return f" Lower loads that are NOT on time: {join_names(loads)}." * bool(loads)


def _describe_margins(result: SweepResult) -> list[str]:
    lines = [
        _describe_margin(item) + _describe_lower_loads(result, item) for item in result.margins
    ]
    count = sum(
        0 < outcome.partial_count == outcome.missed_count
        for outcomes in result.outcomes.values()
        for outcome in outcomes
    )
    if lines and count:
        lines.append(
            f"{format_count(count, 'replay')} missed only best-effort bytes, which are never "
            "repaired. For the margin of reliable delivery, remove green_size from the flows."
        )
    return lines


def _describe_minimums(result: SweepResult) -> list[str]:
    return [
        line
        for minimum in result.minimums
        for line in describe_minimum(minimum, result.run_options)
    ]


def _describe_duration(result: SweepResult) -> list[str]:
    text = f"All results cover only the traffic of the first {result.duration} (--duration)."
    return [text] * bool(result.duration)


def _describe_winners(result: SweepResult) -> Iterator[str]:
    """Rank the variants at each load that they all replayed with every seed."""
    variants = list(dict.fromkeys(variant for variant, _ in result.outcomes))
    loads = sorted({load for _, load in result.outcomes})
    for load in loads if len(variants) > 1 else ():
        outcomes = {variant: result.outcomes.get((variant, load), []) for variant in variants}
        seed_count, *other_counts = set(map(len, outcomes.values()))
        if other_counts:
            continue
        if result.uses_seed and seed_count < MIN_RANDOM_SAMPLE_COUNT:
            yield (
                f"At load {load:g}, chance can explain any ranking of the variants; use at least "
                f"{MIN_RANDOM_SAMPLE_COUNT} seeds."
            )
            continue
        indexes = select_best([*outcomes.values()], is_random=result.uses_seed)
        names = [describe_variant(variants[index]) for index in indexes]
        verdict = f"{names[0]} is best" if len(names) == 1 else f"{join_names(names)} tie"
        yield f"At load {load:g}, {verdict}."


def _list_ineffective_keys(result: SweepResult) -> Iterator[str]:
    """Yield a warning for each varied key whose values all gave the same outcomes."""
    for index, (key, _) in enumerate(next(iter(result.outcomes), ((), 1))[0]):
        groups = defaultdict(list)
        for (variant, load), outcomes in result.outcomes.items():
            groups[variant[:index] + variant[index + 1 :], load].append(outcomes)
        compared = [group for group in groups.values() if len(group) > 1]
        if compared and all(item == group[0] for group in compared for item in group):
            yield (
                f"warning: {key} had no effect: its values gave identical replays. It may match "
                "nothing, be overridden by a more specific key, or not apply to these settings."
            )


def format_sweep(result: SweepResult) -> str:
    lines = [*_describe_winners(result), *_describe_margins(result), *_describe_minimums(result)]
    lines += [*_describe_duration(result), *_list_ineffective_keys(result)]
    return "\n".join([tabulate_sweep(result).format_text(), *map(escape_controls, lines)])


def _plot_measure(
    result: SweepResult, title: str, unit: str, get_value: Callable[[Outcome], float | None]
) -> Chart:
    """Plot the mean and range over the seeds, against the load or, with one load, the variant."""
    has_loads = len({load for _, load in result.outcomes}) > 1
    texts = {
        variant: ", ".join(value for _, value in variant) or "all seeds"
        for variant, _ in result.outcomes
    }
    labels = dict(zip(texts, escape_distinct_labels([*texts.values()]), strict=True))
    series = defaultdict(list)
    for (variant, load), outcomes in result.outcomes.items():
        label = labels[variant]
        mean = error_above = error_below = None
        if values := [value for value in map(get_value, outcomes) if value is not None]:
            mean = fmean(values)
            error_above, error_below = max(values) - mean, mean - min(values)
        series[label].append((load if has_loads else label, mean, error_above, error_below))
    data = []
    for label, points in series.items():
        x, y, above, below = zip(*points, strict=True)
        errors = {"type": "data", "symmetric": False, "array": above, "arrayminus": below}
        data.append({"mode": "lines+markers", "name": label, "x": x, "y": y, "error_y": errors})
    xaxis = {"title": {"text": "load"}} if has_loads else {"type": "category"}
    yaxis = {"ticksuffix": unit, "rangemode": "tozero"}
    layout = build_layout(320, xaxis, yaxis, colorway=list_series_colors(len(data)))
    return Chart(title, data, layout, "Mean and range over the seeds.", is_half_width=True)


def _plot_peak_storage(result: SweepResult) -> Chart:
    series = {
        ", ".join(filter(None, ["at the minimum", describe_case(item)])): [
            *item.peak_storage_bytes.values()
        ]
        for item in result.minimums
        if item.value
    }
    for (variant, load), outcomes in result.outcomes.items():
        label = ", ".join([*(value for _, value in variant), f"load {load:g}"])
        series[label] = [*map(max, zip(*(item.peak_storage for item in outcomes), strict=True))]
    caption = "The largest over the seeds."
    if len(series) > _MAX_STORAGE_SERIES_COUNT:
        caption += f" Showing the first {_MAX_STORAGE_SERIES_COUNT} of {len(series):,} cases."
    shown = dict(islice(series.items(), _MAX_STORAGE_SERIES_COUNT))
    return build_peak_storage_chart(result.node_names, shown, caption)


def build_sweep_page(name: str, result: SweepResult) -> Page:
    outcomes = [outcome for items in result.outcomes.values() for outcome in items]
    on_time_count = sum(outcome.is_on_time for outcome in outcomes)
    charts = [
        _plot_measure(
            result,
            "Bytes on time",
            "%",
            lambda item: (
                100 - 100 * item.missed_bytes / item.offered_bytes if item.offered_bytes else None
            ),
        ),
        _plot_measure(result, "Missed submissions", "", lambda item: item.missed_count),
        _plot_measure(
            result,
            "Worst latency",
            " min",
            lambda item: item.max_latency / MINUTE if item.delivered_bytes else None,
        ),
    ]
    texts: list[tuple[str, list[str], Level]] = [
        ("Ranking", list(_describe_winners(result)), "neutral"),
        ("Traffic margin", _describe_margins(result), "neutral"),
        ("Minimum", [*map(str.strip, _describe_minimums(result))], "neutral"),
        ("Duration", _describe_duration(result), "neutral"),
        ("Keys without effect", list(_list_ineffective_keys(result)), "warning"),
    ]
    verdict = f"{on_time_count:,} of {len(outcomes):,} replays delivered everything on time."
    if result.failure_count:
        verdict += f" {format_count(result.failure_count, 'other replay')} failed with an error."
    return Page(
        title=f"Sweep of {name}",
        subtitle="In-process replays with virtual payloads, not audited",
        verdict=verdict,
        level="ok" if on_time_count == len(outcomes) + result.failure_count else "warning",
        callouts=[Callout(title, "", lines, level=level) for title, lines, level in texts if lines],
        sections=[
            *(
                [Section("Minimum", [plot_tested_values(result.minimums)])]
                if result.minimums
                else []
            ),
            Section("Results", [*charts, tabulate_sweep(result)]),
            *([Section("Storage", [_plot_peak_storage(result)])] if result.node_names else []),
        ],
    )


def write_outputs(
    directory: Path, name: str, result: SweepResult, scenario_files: Mapping[str, str]
) -> None:
    archive_outputs(directory, OUTPUT_NAMES)
    with replace_file(directory / FRAME_NAME) as path, path.open("wb") as file:
        result.frame.write_parquet(file)  # Polars would expand "~" in a path, and needs UTF-8
    files = {
        TABLE_NAME: format_sweep(result) + "\n",
        PAGE_NAME: render_page(build_sweep_page(name, result)),
    }
    if result.margins:
        files[MARGINS_NAME] = msgspec.json.encode(result.margins).decode() + "\n"
    if result.minimums:
        files[MINIMUMS_NAME] = msgspec.json.encode(result.minimums).decode() + "\n"
    write_files(directory, {**files, **scenario_files})
