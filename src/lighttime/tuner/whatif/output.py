"""The output directory of `lighttime whatif`."""

from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final

import msgspec
import polars as pl

from lighttime.analysis.report.page import render_page
from lighttime.analysis.report.page_files import REPORT_NAME
from lighttime.plan.csv_text import FORMULA_START
from lighttime.plan.file_system import replace_file
from lighttime.replay.log import archive_outputs
from lighttime.scenario.branches import get_base_scenario
from lighttime.scenario.changed_files import format_changed_scenario
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.writer import write_files
from lighttime.tuner.whatif.page import build_page
from lighttime.tuner.whatif.result import WhatIfResult

SUMMARY_NAME: Final = "whatif.json"
PRODUCTS_NAME: Final = "products.csv"
OPTIONS_NAME: Final = "options"
OUTPUT_NAMES: Final = (SUMMARY_NAME, PRODUCTS_NAME, REPORT_NAME, OPTIONS_NAME)
_OPTION_HEADER: Final = "An option of `lighttime whatif`. Its change is under [branch]."


def _write_products(products: pl.DataFrame, path: Path) -> None:
    texts = pl.col("option", "flow", "name").str.replace(f"^{FORMULA_START}", "'${0}")
    margins = pl.col("margin_median_s", "margin_p5_s").round(3)
    products = products.with_columns(texts, margins, pl.col("on_time_probability").round(4))
    with replace_file(path, sync=False) as temporary_path, temporary_path.open("wb") as file:
        products.write_csv(file, datetime_format="%Y-%m-%dT%H:%M:%S%.3fZ")


def write_outputs(
    result: WhatIfResult, scenario: Scenario, changes: Iterable[Change], period: str
) -> None:
    """Write `result`, and `scenario` with each of `changes`. The summary is written last."""
    directory = result.directory
    archive_outputs(directory, OUTPUT_NAMES)

    def write_option(change: Change) -> None:
        settings = change_settings(scenario.settings, [change])
        files = format_changed_scenario(scenario, settings, [change], _OPTION_HEADER)
        write_files(directory / OPTIONS_NAME / change.description, files)

    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(_write_products, result.products, directory / PRODUCTS_NAME)]
        futures += [pool.submit(write_option, change) for change in changes]
        page = render_page(build_page(result, get_base_scenario(scenario).plan, period))
        write_files(directory, {REPORT_NAME: page})
    for future in futures:
        future.result()
    summary = msgspec.json.format(msgspec.json.encode(result.summary)).decode() + "\n"
    write_files(directory, {SUMMARY_NAME: summary})
