"""The output directory of `lighttime calibrate`."""

from pathlib import Path
from typing import Final

import msgspec
import polars as pl

from lighttime.analysis.report import figures
from lighttime.analysis.report.page import (
    Callout,
    Chart,
    Listing,
    Metric,
    Page,
    Section,
    render_page,
)
from lighttime.analysis.report.page_files import REPORT_NAME
from lighttime.plan.csv_text import FORMULA_START
from lighttime.plan.errors import InputError
from lighttime.plan.toml_file import format_toml
from lighttime.replay.log import archive_outputs, check_scenario_path
from lighttime.scenario.schema import ErrorModelFile
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.tuner.calibration import text
from lighttime.tuner.calibration.result import CalibrationResult

SUMMARY_NAME: Final = "calibration.json"
PASSES_NAME: Final = "passes.csv"
MODEL_NAME: Final = "error_model.toml"
TEXT_NAME: Final = "report.txt"
SCENARIO_NAME: Final = "scenario"
PESSIMISTIC_NAME: Final = "pessimistic"
_OUTPUT_NAMES: Final = (
    PASSES_NAME, MODEL_NAME, TEXT_NAME, REPORT_NAME, SCENARIO_NAME, PESSIMISTIC_NAME, SUMMARY_NAME,
)  # fmt: skip
_MAX_ROW_COUNT: Final = 5000  # per table and chart of a report
_OUTCOME_COLORS: Final = {
    "intact": figures.BLUE,
    "late": figures.ORANGE,
    "cut_short": figures.PURPLE,
    "interrupted": figures.TEAL,
    "lost": figures.RED,
    "unlisted": figures.RED,
}


def _format_model(result: CalibrationResult) -> str:
    """Return the TOML text, with the confidence intervals as comments before it."""
    tables = text.build_estimate_tables(result.summary)
    comments = "\n\n".join(f"{table.title}\n{table.format_text()}" for table in tables)
    header = f'Written by `lighttime calibrate`, for error_model = "{MODEL_NAME}" under [files].'
    lines = [f"# {line}".rstrip() for line in f"{header}\n\n{comments}".split("\n")]
    return "\n".join(
        [*lines, format_toml(ErrorModelFile(result.scenario.error_model), {}, "", defaults=False)]
    )


def _build_charts(passes: pl.DataFrame) -> list[Chart]:
    passes = passes.filter(pl.col("outcome") != "permanent")
    if passes.is_empty():
        return []
    step = -(-len(passes) // _MAX_ROW_COUNT)
    caption = f"One of every {step} passes." * (step > 1)
    passes = passes.gather_every(step).with_columns(pl.col("ratio") * 100)
    is_dated = passes["start"].dtype.is_temporal()
    passes = passes.with_columns(
        pl.col("start").dt.strftime("%F %T") if is_dated else pl.col("start") / 3600
    )

    def list_traces(x: str, y: str) -> list[dict[str, object]]:
        return [
            {
                "mode": "markers",
                "name": outcome,
                "marker": {"color": _OUTCOME_COLORS.get(outcome, figures.SLATE), "size": 7},
                "cliponaxis": False,
                "x": rows[x].to_list(),
                "y": rows[y].to_list(),
                "text": [*map(figures.escape_label, rows["link"])],
            }
            for (outcome,), rows in passes.group_by("outcome", maintain_order=True)
        ]

    sizes = [0, passes["predicted_size"].max()]
    diagonal = {
        "mode": "lines",
        "name": "as predicted",
        "line": {"color": figures.GRAY},
        "x": sizes,
        "y": sizes,
    }
    size_axes = (
        figures.SIZE_AXIS | {"title": {"text": title}, "rangemode": "tozero"}
        for title in ("Predicted", "Actual")
    )
    time_axis = {"title": {"text": "Start"}} | (
        {"type": "date"} if is_dated else {"ticksuffix": " h"}
    )
    share_layout = figures.build_layout(380, time_axis, {"ticksuffix": "%", "rangemode": "tozero"})
    return [
        Chart(
            "Actual against predicted volume",
            [diagonal, *list_traces("predicted_size", "actual_size")],
            figures.build_layout(380, *size_axes),
            caption,
            is_half_width=True,
        ),
        Chart(
            "Share of the predicted volume",
            list_traces("start", "ratio"),
            share_layout,
            caption,
            is_half_width=True,
        ),
    ]


def _build_page(result: CalibrationResult, model_text: str) -> Page:
    summary, outcomes = result.summary, result.passes["outcome"]
    counts = {
        "Passes": len(outcomes),
        "Lost": outcomes.is_in(["lost", "unlisted"]).sum(),
        "Late, cut short or interrupted": outcomes.is_in(
            ["late", "cut_short", "interrupted"]
        ).sum(),
    }
    warnings = Callout("Warnings", "", summary.warnings, level="warning")
    return Page(
        f"Calibration of {summary.scenario}",
        "Volumes count as capacity: a pass that ran out of data looks interrupted or slow.",
        text.describe_totals(summary),
        "neutral",
        [Metric(label, f"{count:,}") for label, count in counts.items()],
        [warnings] * bool(summary.warnings),
        [
            Section(
                "Estimates", [*text.build_estimate_tables(summary), Listing(MODEL_NAME, model_text)]
            ),
            Section(
                "Passes",
                [
                    *_build_charts(result.passes),
                    text.build_pass_table(result.passes, _MAX_ROW_COUNT),
                ],
            ),
        ],
    )


def write_outputs(result: CalibrationResult, directory: Path) -> None:
    existing = [directory / name for name in _OUTPUT_NAMES if (directory / name).exists()]
    if existing and not (directory / SUMMARY_NAME).exists():
        raise InputError(f"{existing[0]}: exists and was not written by lighttime calibrate")
    check_scenario_path(result.scenario, directory, _OUTPUT_NAMES)
    model_text = _format_model(result)
    labels = pl.col("link", "link_type").str.replace(f"^{FORMULA_START}", "'${0}")
    warnings = "".join(f"warning: {warning}\n" for warning in result.summary.warnings)
    files = {
        SUMMARY_NAME: msgspec.json.format(msgspec.json.encode(result.summary)).decode() + "\n",
        PASSES_NAME: result.passes.with_columns(labels).write_csv(datetime_format="%FT%T%.3fZ"),
        MODEL_NAME: model_text,
        TEXT_NAME: f"{warnings}{text.format_result(result, _MAX_ROW_COUNT)}\n",
        REPORT_NAME: render_page(_build_page(result, model_text)),
    }
    for name, scenario, values in (
        (SCENARIO_NAME, result.scenario, "the estimates"),
        (PESSIMISTIC_NAME, result.pessimistic_scenario, "the worse ends of the intervals"),
    ):
        header = f"Written by `lighttime calibrate`. The error model has {values}."
        files |= {f"{name}/{key}": item for key, item in format_scenario(scenario, header).items()}
    archive_outputs(directory, _OUTPUT_NAMES)
    write_files(directory, files)
