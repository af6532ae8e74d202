"""The output directory of `lighttime whatif`."""

from collections.abc import Mapping
from typing import Final

import msgspec
import polars as pl

from lighttime.analysis.report.page import render_page
from lighttime.analysis.report.page_files import REPORT_NAME
from lighttime.plan.csv_text import FORMULA_START
from lighttime.plan.file_system import replace_file
from lighttime.plan.model import Plan
from lighttime.replay.log import archive_outputs
from lighttime.scenario.writer import write_files
from lighttime.tuner.whatif.page import build_page
from lighttime.tuner.whatif.result import WhatIfResult

SUMMARY_NAME: Final = "whatif.json"
PRODUCTS_NAME: Final = "products.csv"
OPTIONS_NAME: Final = "options"
OUTPUT_NAMES: Final = (SUMMARY_NAME, PRODUCTS_NAME, REPORT_NAME, OPTIONS_NAME)


def write_outputs(
    result: WhatIfResult, plan: Plan, period: str, option_files: Mapping[str, Mapping[str, str]]
) -> None:
    """Write `result`, and the files of each option's scenario. The summary is written last."""
    directory, page = result.directory, render_page(build_page(result, plan, period))
    archive_outputs(directory, OUTPUT_NAMES)
    for name, files in option_files.items():
        write_files(directory / OPTIONS_NAME / name, files)
    texts = pl.col("option", "flow", "name").str.replace(f"^{FORMULA_START}", "'${0}")
    rounded = (
        pl.col("on_time_probability").round(4),
        pl.col("margin_median_s", "margin_p5_s").round(3),
    )
    with replace_file(directory / PRODUCTS_NAME) as path, path.open("wb") as file:
        products = result.products.with_columns(texts, *rounded)
        products.write_csv(file, datetime_format="%Y-%m-%dT%H:%M:%S%.3fZ")
    summary = msgspec.json.format(msgspec.json.encode(result.summary)).decode() + "\n"
    write_files(directory, {REPORT_NAME: page})
    write_files(directory, {SUMMARY_NAME: summary})
