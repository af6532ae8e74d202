"""The output directory of `lighttime whatif` and `lighttime passes`."""

from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
import polars as pl

from lighttime.analysis.report.page import Page, render_page
from lighttime.analysis.report.page_files import REPORT_NAME
from lighttime.plan.csv_text import FORMULA_START
from lighttime.plan.file_system import replace_file
from lighttime.replay.log import archive_outputs, check_scenario_path
from lighttime.scenario.changed_files import format_changed_scenario
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.writer import write_files
from lighttime.tuner.whatif.result import WhatIfResult

SUMMARY_NAME: Final = "whatif.json"
PRODUCTS_NAME: Final = "products.csv"
OPTIONS_NAME: Final = "options"
OUTPUT_NAMES: Final = (SUMMARY_NAME, PRODUCTS_NAME, REPORT_NAME, OPTIONS_NAME)
MAX_UNMERGED_COUNT: Final = 10_000  # products; 100 options then still fit in a spreadsheet
_MARGIN_COLUMNS: Final = ("margin_median_s", "margin_p5_s")
_OPTION_HEADER: Final = "A replayed option. Its change is under [branch]."


def _merge_products(products: pl.DataFrame) -> pl.DataFrame:
    """Merge consecutive unnamed products that differ only in their times and margins."""
    keys = pl.col("option", "flow", "size", "priority", "on_time_probability")
    is_first = pl.any_horizontal(keys.ne_missing(keys.shift()))
    is_named = pl.col("name").is_not_null()
    is_first |= is_named | is_named.shift(fill_value=True)
    first_rows = products.select(is_first).to_series().arg_true().to_numpy()
    margins = (
        pl.Series(name, np.fmin.reduceat(products[name].to_numpy(), first_rows), nan_to_null=True)
        for name in _MARGIN_COLUMNS
    )
    counts = pl.Series("count", np.diff(first_rows, append=len(products)))
    return products[first_rows].with_columns(*margins, counts)


def _write_products(result: WhatIfResult, path: Path) -> None:
    if result.summary.product_count > MAX_UNMERGED_COUNT:
        products = _merge_products(result.products)
    else:
        products = result.products.with_columns(count=1)
    texts = pl.col("option", "flow", "name").str.replace(f"^{FORMULA_START}", "'${0}")
    margins = pl.col(_MARGIN_COLUMNS).round(3)
    products = products.with_columns(texts, margins, pl.col("on_time_probability").round(4))
    with replace_file(path, sync=False) as temporary_path, temporary_path.open("wb") as file:
        products.write_csv(file, datetime_format="%Y-%m-%dT%H:%M:%S%.3fZ")


def check_option_names(scenario: Scenario, directory: Path, names: Iterable[str]) -> None:
    """Raise `InputError` if one of these options would replace the files of `scenario`."""
    check_scenario_path(scenario, directory, (f"{OPTIONS_NAME}/{name}" for name in names))


def write_outputs(
    result: WhatIfResult,
    scenario: Scenario,
    changes: Iterable[Change],
    build_page: Callable[[], Page],
    summary_name: str,
    summary: msgspec.Struct,
) -> None:
    """Write `result`, and `scenario` with each of `changes`. `summary` is written last."""
    directory = result.directory
    archive_outputs(directory, (summary_name, *OUTPUT_NAMES), scenario)

    def write_option(change: Change) -> None:
        settings = change_settings(scenario.settings, [change])
        files = format_changed_scenario(scenario, settings, [change], _OPTION_HEADER)
        write_files(directory / OPTIONS_NAME / change.description, files)

    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(_write_products, result, directory / PRODUCTS_NAME)]
        futures += [pool.submit(write_option, change) for change in changes]
        write_files(directory, {REPORT_NAME: render_page(build_page())})
    for future in futures:
        future.result()
    text = msgspec.json.format(msgspec.json.encode(summary)).decode() + "\n"
    write_files(directory, {summary_name: text})
