"""Calibrates a scenario's error model from a log of flown passes."""

from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Final

import numpy as np
import polars as pl

from lighttime.plan.constants import SECOND
from lighttime.plan.document import raise_problems
from lighttime.plan.errors import InputError
from lighttime.scenario.branches import edit_unchanged_scenario
from lighttime.scenario.conditions import DAMAGE_KINDS, MAX_RATE_FACTOR, ErrorModel
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.in_memory import Rows, open_table_files
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import Scenario
from lighttime.tuner.calibration.comparison import PassComparison, compare_passes
from lighttime.tuner.calibration.fit import MIN_RATE_FACTOR, LinkFitter, build_error_model
from lighttime.tuner.calibration.log import PassLog, load_pass_log
from lighttime.tuner.calibration.output import write_outputs
from lighttime.tuner.calibration.result import (
    CalibrationOptions,
    CalibrationResult,
    CalibrationSummary,
    LinkCalibration,
)
from lighttime.tuner.learning.estimators import CONFIDENCE

_MAX_PLAUSIBLE_FACTOR: Final = 1.05


def _tabulate_passes(scenario: Scenario, comparison: PassComparison) -> pl.DataFrame:
    plan, planned, is_listed = scenario.plan, comparison.planned, pl.Series(comparison.is_listed)
    passes, names = planned.passes, pl.Series([node.name for node in plan.nodes])
    outcomes = np.select(
        [planned.is_permanent, comparison.is_scripted, ~comparison.is_listed],
        ["permanent", "scripted", "unlisted"],
        np.array([*DAMAGE_KINDS, "intact"])[comparison.kinds],
    )
    sources, destinations = (
        names.gather(nodes[passes.link]) for nodes in (plan.link_source, plan.link_destination)
    )
    columns = {
        "link": sources + "->" + destinations,
        "link_type": pl.Series(plan.link_types).gather(plan.link_type[passes.link]),
        "start": passes.start,
        "end": passes.end,
        "logged_start": pl.Series(comparison.logged_start).set(~is_listed, None),
        "logged_end": pl.Series(comparison.logged_end).set(~is_listed, None),
        "predicted_size": comparison.predicted_sizes.round().astype(np.int64),
        "actual_size": comparison.actual_sizes.round().astype(np.int64),
        "ratio": (comparison.actual_sizes / comparison.predicted_sizes.clip(1e-9)).round(6),
        "outcome": outcomes,
    }
    times = pl.col("start", "end", "logged_start", "logged_end")
    if plan.has_epoch:
        times = (times // 1000 + plan.start_unix_time // 1000).cast(pl.Datetime("us", "UTC"))
    else:
        times = ((times + scenario.start) / SECOND).round(6)
    frame = pl.DataFrame(columns).filter(comparison.is_compared)
    return frame.sort("start", maintain_order=True).with_columns(times)


def _check_rate_factors(log: PassLog, links: list[LinkCalibration]) -> list[str]:
    """Refuse the factors that only a wrong unit explains, and warn of those above 1."""
    problems, warnings = list[str](), list[str]()
    for item in links:
        factor = item.rate_factor.value if item.rate_factor else 1
        text = (
            f"{log.path}: {item.link} has {factor:.3g} times the volume that its planned rate gives"
        )
        if not MIN_RATE_FACTOR <= factor <= MAX_RATE_FACTOR:
            problems.append(
                f"{text}; state the unit in the title, as in 'volume (MB)', and omit the links "
                "that had too little data to send"
            )
        elif factor > _MAX_PLAUSIBLE_FACTOR:
            warnings.append(f"{text}; check that the volumes exclude framing, and their unit")
    raise_problems(problems)
    return warnings[:1] + [f"{log.path}: so have {len(warnings) - 1:,} more links"] * (
        len(warnings) > 1
    )


def _list_warnings(scenario: Scenario, log: PassLog, comparison: PassComparison) -> list[str]:
    plan, passes, warnings = scenario.plan, comparison.planned.passes, []
    is_unlisted = comparison.is_compared & ~comparison.is_listed & ~comparison.is_scripted
    if len(indexes := np.flatnonzero(is_unlisted)):
        index = indexes[passes.start[indexes].argmin()]
        warnings.append(
            f"{log.path}: the log has no row for {len(indexes):,} of the planned passes in its "
            f"period, first {plan.format_link(passes.link[index])} at "
            f"{describe_plan_time(plan, passes.start.item(index))}. They count as lost; if it "
            "omits passes that took place, give --skip-unlisted"
        )
    if count := int((comparison.is_compared & comparison.is_scripted).sum()):
        warnings.append(
            f"the estimates omit the passes that a scripted fault or crash overlaps ({count:,})"
        )
    if len(indexes := np.flatnonzero(comparison.is_contradictory)):
        index = indexes[passes.start[indexes].argmin()]
        warnings.append(
            f"{log.path}: {len(indexes):,} of the passes, first "
            f"{plan.format_link(passes.link[index])} at "
            f"{describe_plan_time(plan, passes.start.item(index))}, failed by their status, but "
            "have their whole volume. They count as lost; if that data arrived, change the status"
        )
    if scenario.actual:
        warnings.append(
            "the calibrated scenarios omit `actual_contacts`, so that runs draw from the model"
        )
    if scenario.time_reference and not scenario.list_branches():
        warnings.append(
            "the calibrated scenarios have transmit times, as must the contacts that you add to "
            "them; to keep your own files and times, name error_model.toml under [files] instead"
        )
    return warnings


def _replace_error_model(scenario: Scenario, model: ErrorModel) -> Scenario:
    edit = partial(replace, actual=None, error_model=model, warnings=[])
    return edit_unchanged_scenario(scenario, edit)


def calibrate_scenario(
    scenario: Scenario | Path | str,
    log: Rows | Path | str,
    output_directory: Path | str | None = None,
    parameters: CalibrationOptions | None = None,
) -> CalibrationResult:
    """Do what `lighttime calibrate` does. Without `output_directory`, write nothing."""
    parameters = parameters or CalibrationOptions()
    if not isinstance(scenario, Scenario):
        scenario = load_scenario(scenario)
    with open_table_files() as files:
        log_path = Path(files.save_table("log", log))
        pass_log = load_pass_log(log_path, scenario, (*parameters.columns.items(),))
        comparison = compare_passes(scenario, pass_log, parameters.skip_unlisted)
        fitter = LinkFitter(scenario, pass_log, comparison, parameters.skip_unlisted)
        indexes = np.unique(comparison.planned.passes.link[comparison.is_compared]).tolist()
        if not indexes:
            raise InputError(f"{pass_log.path}: none of the logged passes has usable planned time")
        links = [*map(fitter.fit_link, indexes)]
        warnings = scenario.warnings + pass_log.warnings + _check_rate_factors(pass_log, links)
        warnings = files.shorten_paths(warnings + _list_warnings(scenario, pass_log, comparison))
    link_types = fitter.fit_link_types() if parameters.pool else {}
    summary = CalibrationSummary(scenario.name, CONFIDENCE, links, link_types, warnings)
    scenarios = (
        _replace_error_model(scenario, build_error_model(scenario, summary, is_pessimistic=flag))
        for flag in (False, True)
    )
    directory = None if output_directory is None else Path(output_directory)
    result = CalibrationResult(
        directory, summary, _tabulate_passes(scenario, comparison), *scenarios
    )
    if directory:
        write_outputs(result, directory)
    return result
