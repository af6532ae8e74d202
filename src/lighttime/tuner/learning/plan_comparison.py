"""Compares what a run measured with the scenario's plan, which need not be the run's own."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np
import polars as pl
from msgspec import structs

from lighttime.plan.errors import InputError
from lighttime.plan.model import Plan
from lighttime.replay.samples import list_link_names
from lighttime.scenario.conditions import LinkFault
from lighttime.scenario.intervals import find_passes
from lighttime.tuner.learning.link_estimates import LinkEstimates, estimate_links
from lighttime.tuner.learning.runs import MeasuredRun


def _mark_shared_passes(plan: Plan, periods: pl.DataFrame) -> pl.DataFrame:
    """Add `is_shared`: whether `plan` has a pass with the same link, and start or end."""
    passes = find_passes(plan.contacts)
    for name, times in ("pass_start", passes.start), ("pass_end", passes.end):
        bounds = pl.DataFrame({"link": passes.link, name: times, f"has_{name}": times >= 0})
        periods = periods.join(bounds, on=["link", name], how="left")
    return periods.with_columns(
        is_shared=pl.coalesce("has_pass_start", "has_pass_end").is_not_null()
    )


def _compare_periods(plan: Plan, periods: pl.DataFrame) -> pl.DataFrame:
    """Add `excess_delay`, `rate_ratio` and `planned_loss`, which refer to `plan`.

    A pass that `plan` lacks is compared with the value of its link that is nearest to the run's
    planned one. Geometry changes between plans, so it deviates at most as much as in the run.
    """
    table, names = plan.contacts, ("delay", "rate", "loss")
    contacts = pl.DataFrame({name: getattr(table, name) for name in ("link", "start", *names)})
    references = {}
    for name in names:
        values = contacts.select("link", pl.col(name).alias(f"current_{name}"), burst_start="start")
        periods = periods.sort("burst_start").join_asof(
            values.sort("burst_start"), on="burst_start", by="link", check_sortedness=False
        )
        values = contacts.select("link", name, pl.col(name).alias(f"nearest_{name}"))
        periods = periods.sort(name).join_asof(
            values.sort(name), on=name, by="link", strategy="nearest", check_sortedness=False
        )
        current_value = pl.when("is_shared").then(f"current_{name}")
        references[name] = pl.coalesce(current_value, f"nearest_{name}")

    def limit_deviation(deviation: pl.Expr, run_deviation: pl.Expr, neutral: int) -> pl.Expr:
        bounds = (
            pl.min_horizontal(run_deviation, neutral),
            pl.max_horizontal(run_deviation, neutral),
        )
        return pl.when("is_shared").then(deviation).otherwise(deviation.clip(*bounds))

    delay, rate = pl.col("measured_delay"), pl.col("measured_rate")
    return periods.sort("link", "start").with_columns(
        excess_delay=limit_deviation(delay - references["delay"], delay - pl.col("delay"), 0),
        rate_ratio=limit_deviation(rate / references["rate"], rate / pl.col("rate"), 1),
        planned_loss=references["loss"],
    )


def _find_offset(plan: Plan, start: int, run: MeasuredRun) -> int:
    """Return the time of `plan`, whose scenario begins at `start`, at which `run` began."""
    if plan.has_epoch and run.plan.has_epoch:
        return run.plan.start_unix_time - plan.start_unix_time
    if run.start is not None:
        return run.start - start
    run_ends, ends = run.plan.contacts.end, plan.contacts.end
    offset = int(ends.max() - run_ends.max())  # if both are parts of one plan
    is_same_plan = np.isin(run_ends + offset, ends)[run_ends + offset > 0].all()
    if is_same_plan and (offset == -start or not np.isin(run_ends, ends).all()):
        return offset
    return 0


def estimate_plan_links(
    plan: Plan, start: int, run: MeasuredRun, faults: Sequence[LinkFault] = ()
) -> LinkEstimates:
    """Return the estimates of `run` for the links that have contacts in `plan`, with its indexes.

    Its periods have the columns of `_compare_periods`. Times count from the start of `plan` if the
    two plans share a pass, and otherwise from that of the run. `faults` are on `plan`.
    """
    names = list_link_names(plan)
    indexes = {names[link]: link for link in np.unique(plan.contacts.link).tolist()}
    mapping = {link: indexes.get(name) for link, name in enumerate(list_link_names(run.plan))}
    if set(mapping.values()) <= {None}:
        raise InputError(f"{run.name}: the run shares no link with the scenario")
    offset = _find_offset(plan, start, run)
    run_links = {link: run_link for run_link, link in mapping.items()}
    run_faults = [
        structs.replace(
            fault,
            links=[run_links[link] for link in fault.links if link in run_links],
            start=fault.start - offset,
            end=fault.end - offset,
        )
        for fault in faults
    ]
    processing_delay = run.settings.processing_delay
    estimates = estimate_links(run.plan, processing_delay, run.read_records, run_faults)
    link = pl.col("link").replace_strict(mapping, return_dtype=pl.Int64)
    links, periods, outages, passes = (
        frame.with_columns(link).drop_nulls("link")
        for frame in (estimates.links, estimates.periods, estimates.outages, estimates.passes)
    )
    times = pl.col("start", "end", "pass_start", "pass_end")
    periods = periods.with_columns(times + offset, pl.col("burst_start") + offset)
    periods = _mark_shared_passes(plan, periods)
    if periods["is_shared"].any():
        outages = outages.with_columns(times + offset)
    else:
        periods = periods.with_columns(times - offset)
    periods, outages = _compare_periods(plan, periods), outages.sort("link", "start")
    return replace(estimates, links=links, periods=periods, outages=outages, passes=passes)
