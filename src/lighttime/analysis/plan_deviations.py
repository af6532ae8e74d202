"""Differences between the planned and the actual contacts that invalidate the plan."""

from typing import Final, NamedTuple

import numpy as np

from lighttime.analysis.formatting import format_interval, format_time
from lighttime.plan.constants import NEVER
from lighttime.plan.units import describe_duration, format_count
from lighttime.scenario.intervals import clip_to_windows, find_passes
from lighttime.scenario.run_config import RunConfig

# A smaller error, or one that the timer margin covers, has no effect worth a warning.
_MIN_DELAY_ERROR: Final = 0.05


class Deviation(NamedTuple):
    title: str
    detail: str


def _format_hops(run_config: RunConfig, example_link: int, link_count: int) -> str:
    plan = run_config.plan
    hop = plan.format_hop(plan.link_source[example_link], plan.link_destination[example_link])
    return hop + (f" and {format_count(link_count - 1, 'other link')}" if link_count > 1 else "")


def find_delay_deviation(run_config: RunConfig, end_time: int = NEVER) -> Deviation | None:
    plan, actual = run_config.plan, run_config.actual
    actual, rows = clip_to_windows(
        actual, plan.contacts.offsets, plan.contacts.start, plan.contacts.end
    )
    planned_delays = plan.contacts.delay[rows]
    errors = np.abs(actual.delay - planned_delays)
    errors *= errors > np.maximum(
        _MIN_DELAY_ERROR * planned_delays, run_config.settings.timers.margin
    )
    errors *= actual.start < end_time
    if not errors.any():
        return None
    row = errors.argmax()
    hops = _format_hops(run_config, actual.link[row], len(np.unique(actual.link[errors > 0])))
    return Deviation(
        f"Light time differs from the plan on {hops}",
        f"At {format_time(plan, actual.start[row])} the one-way light time is "
        f"{describe_duration(actual.delay[row])}, and the plan says "
        f"{describe_duration(planned_delays[row])}. Routes and timers follow the plan.",
    )


def find_unplanned_contacts(run_config: RunConfig, end_time: int = NEVER) -> Deviation | None:
    if run_config.unplanned is None:
        return None
    passes = find_passes(run_config.unplanned)
    planned = run_config.plan.get_scheduled_plan().contacts
    # The overhang of a pass that was planned is no deviation of its own.
    overhangs, _ = clip_to_windows(passes, planned.offsets, planned.start - 1, planned.end + 1)
    bounds = {*zip(overhangs.link.tolist(), overhangs.start.tolist(), strict=True)}
    bounds.update(zip(overhangs.link.tolist(), overhangs.end.tolist(), strict=True))
    columns = np.column_stack([passes.link, passes.start, passes.end])
    rows = columns[passes.start < end_time].tolist()
    rows = [row for row in rows if bounds.isdisjoint([(row[0], row[1]), (row[0], row[2])])]
    if not rows:
        return None
    link, start, end = rows[0]
    hops = _format_hops(run_config, link, len({row[0] for row in rows}))
    return Deviation(
        f"Actual contact outside the plan on {hops}",
        f"Nodes transmit only in planned contacts, so {format_count(len(rows), 'actual contact')} "
        f"carried nothing, for example the one {format_interval(run_config.plan, start, end)}.",
    )


def list_deviations(run_config: RunConfig, end_time: int = NEVER) -> list[Deviation]:
    """Consider only the contacts that start before `end_time`."""
    deviations = (
        find_delay_deviation(run_config, end_time),
        find_unplanned_contacts(run_config, end_time),
    )
    return [deviation for deviation in deviations if deviation]


def list_run_warnings(run_config: RunConfig) -> list[str]:
    """Return the warnings that `run` prints in addition to those of the scenario's files."""
    warnings = []
    if deviation := find_delay_deviation(run_config):
        warnings.append(f"{deviation.title}. {deviation.detail}")
    plan = run_config.plan
    has_traffic = any(flow.count_submissions(plan.end) for flow in plan.flows)
    if run_config.speed is None and not has_traffic:
        warnings.append(
            "the run offers no traffic, so it tests nothing: no flow submits within its duration, "
            "and clients need --speed"
        )
    return warnings
