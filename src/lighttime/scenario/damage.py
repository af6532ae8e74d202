"""Seeded random damage and scripted faults, applied to contact tables."""

from dataclasses import replace
from functools import reduce
from typing import Final

import numpy as np
import xxhash
from numpy.typing import NDArray

from lighttime.plan.constants import MILLISECOND
from lighttime.plan.model import ContactTable, FloatArray, IntArray, Plan, Schedule
from lighttime.plan.overrides import matches_pattern
from lighttime.scenario.acquisition import remove_acquisitions
from lighttime.scenario.conditions import DAMAGE_KINDS
from lighttime.scenario.intervals import (
    clip_to_windows,
    find_passes,
    overlay_contacts,
    select_rows,
    subtract_contacts,
)
from lighttime.scenario.link_patterns import LinkMatcher
from lighttime.scenario.link_roles import find_permanent_rows
from lighttime.scenario.model import ErrorModel, LinkFault
from lighttime.scenario.outages import draw_outages
from lighttime.scenario.run_config import Crash
from lighttime.scenario.schema import MAX_RATE
from lighttime.scenario.tracks import find_tracks

_FRACTION_FIELDS: Final = ("min_fraction", "max_fraction")


def hash_to_uniform(seed: int, *keys: IntArray) -> FloatArray:
    """Return one uniform value in [0, 1) per element of `keys`, using the SplitMix64 mixer."""
    state = np.full(len(keys[0]), seed, dtype=np.uint64)
    for key in (np.zeros_like(keys[0]), *keys):
        state += key.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
        state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        state ^= state >> np.uint64(31)
    return (state >> np.uint64(11)).astype(np.float64) / (1 << 53)


def tabulate_link_models(plan: Plan, model: ErrorModel) -> dict[str, FloatArray]:
    """Return each value of `LinkModel` by link."""
    defaults = {name: getattr(model, name) for name in (*DAMAGE_KINDS, *_FRACTION_FIELDS)}
    defaults |= {"rate_factor": 1, "rate_spread": 0}
    values = {name: np.full(len(plan.link_source), item, float) for name, item in defaults.items()}
    if model.links:
        matcher = LinkMatcher(plan)
        for rule in model.links:
            links = np.flatnonzero(matcher.match_links(rule.link, rule.link_type))
            for name, column in values.items():
                if (value := getattr(rule, name)) is not None:
                    column[links] = value
    return values


def _scale_rates(table: ContactTable, factors: FloatArray) -> ContactTable:
    return replace(table, rate=np.rint(table.rate * factors).clip(1, MAX_RATE).astype(np.int64))


def bound_rates(plan: Plan, table: ContactTable, model: ErrorModel, sign: int) -> ContactTable:
    """Return `table` with the least rates that `model` draws if `sign` is -1, or the greatest."""
    values = tabulate_link_models(plan, model)
    return _scale_rates(
        table, (values["rate_factor"] * (1 + sign * values["rate_spread"]))[table.link]
    )


def draw_rates(
    plan: Plan, table: ContactTable, passes: ContactTable, model: ErrorModel, seed: int
) -> ContactTable:
    """Return `table`, which lies within `passes`, with the rates that `model` draws for them."""
    if not model.has_rate_factors:
        return table
    values, links = tabulate_link_models(plan, model), passes.link
    hops = plan.link_source[links] * len(plan.nodes) + plan.link_destination[links]
    deviations = values["rate_spread"][links] * (2 * hash_to_uniform(seed, ~hops, passes.start) - 1)
    deviations[find_permanent_rows(plan, passes)] = 0
    table, rows = clip_to_windows(table, passes.offsets, passes.start, passes.end)
    return _scale_rates(table, (values["rate_factor"][links] * (1 + deviations))[rows])


def find_tracked_time(
    passes: ContactTable, schedule: Schedule | None
) -> tuple[ContactTable, IntArray]:
    """Return the parts of `passes` that have an antenna, and their passes' indexes.

    A pass that never has one remains whole.
    """
    if not (schedule and len(schedule.blocked.start)):
        return passes, np.arange(len(passes.start))
    windows = passes.offsets, passes.start, passes.end
    parts, indexes = clip_to_windows(subtract_contacts(passes, schedule.blocked), *windows)
    whole = select_rows(passes, np.setdiff1d(np.arange(len(passes.start)), indexes))
    return clip_to_windows(overlay_contacts(parts, whole), *windows)


def draw_damage(
    plan: Plan,
    passes: ContactTable,
    model: ErrorModel,
    seed: int,
    draw_times: IntArray | None = None,
    schedule: Schedule | None = None,
) -> ContactTable:
    """Return the parts of `passes` that `model` removes for `seed`. A track shares its draws.

    They are keyed by its `draw_times`, which default to the starts of `passes`. Partial damage is
    a fraction of the time that `schedule` does not block, and lies in that time.
    """
    source, destination = plan.link_source[passes.link], plan.link_destination[passes.link]
    node_pair = np.minimum(source, destination) * len(plan.nodes) + np.maximum(source, destination)
    track_start = (passes.start if draw_times is None else draw_times)[find_tracks(plan, passes)]
    kind_draw, length_draw, position_draw = (
        hash_to_uniform(seed, 3 * node_pair + stream, track_start) for stream in range(3)
    )
    values = tabulate_link_models(plan, model)
    thresholds = np.cumsum([values[name] for name in DAMAGE_KINDS], axis=0)
    kind = sum(row[passes.link] <= kind_draw for row in thresholds)
    is_lost, is_late, is_cut_short, is_intact = kind == 0, kind == 1, kind == 2, kind == 4

    parts, indexes = find_tracked_time(passes, schedule)
    # Sums can exceed 63 bits, but their differences within a pass are exact.
    sums = np.append(0, (parts.end - parts.start).cumsum())
    bounds = indexes.searchsorted(np.arange(len(passes.start) + 1))
    duration = np.diff(sums[bounds])
    min_fraction, max_fraction = (values[name][passes.link] for name in _FRACTION_FIELDS)
    fraction = min_fraction + (max_fraction - min_fraction) * length_draw
    length = np.where(is_lost, duration, _floor_to_milliseconds(duration * fraction))
    slack = duration - length
    offset = np.select(
        [is_late, is_cut_short], [0, slack], _floor_to_milliseconds(slack * position_draw)
    )
    part_offsets = sums[:-1] - sums[bounds[indexes]]

    def convert_to_times(offsets: IntArray, is_reached: NDArray[np.bool_]) -> IntArray:
        rows = bounds[:-1] + np.bincount(indexes[is_reached], minlength=len(offsets)).clip(1) - 1
        return np.asarray(parts.start[rows] + offsets - part_offsets[rows])

    start = convert_to_times(offset, part_offsets <= offset[indexes])
    end = convert_to_times(offset + length, part_offsets < (offset + length)[indexes])
    start, end = np.where(is_lost, passes.start, start), np.where(is_lost, passes.end, end)
    rows = np.flatnonzero(~is_intact & ~find_permanent_rows(plan, passes) & (length > 0))
    return select_rows(passes, rows, start=start[rows], end=end[rows])


def remove_damage(plan: Plan, damage: ContactTable) -> ContactTable:
    """Return the planned contacts less `damage`, and less the acquisition after each part."""
    actual, scheduled = subtract_contacts(plan.contacts, damage), plan.get_scheduled_plan().contacts
    if scheduled.acquisition_time is None:
        return actual
    return remove_acquisitions(actual, subtract_contacts(scheduled, damage))


def sample_actual_contacts(plan: Plan, model: ErrorModel, seed: int) -> ContactTable:
    """Return the planned contacts less the damage that `model` draws for `seed`."""
    if not model.has_outages:
        return plan.contacts
    scheduled = plan.get_scheduled_plan()
    passes = find_passes(scheduled.contacts)
    damage = draw_damage(scheduled, passes, model, seed, schedule=plan.schedule)
    if model.outages:
        damage = overlay_contacts(damage, draw_outages(scheduled, model, seed))
    return draw_rates(scheduled, remove_damage(plan, damage), passes, model, seed)


def remove_reacquisitions(table: ContactTable, plan: Plan, faults: list[LinkFault]) -> ContactTable:
    """Return `table` less the acquisition time that follows each outage in `faults`."""
    scheduled = plan.get_scheduled_plan().contacts
    outages = [fault for fault in faults if fault.outage and not fault.includes_acquisition]
    if scheduled.acquisition_time is None or not outages:
        return table
    return remove_acquisitions(table, reduce(apply_fault, outages, scheduled))


def sample_crashes(plan: Plan, model: ErrorModel, seed: int) -> list[Crash]:
    """Return the crashes that `model` draws for `seed`. Each key and node has its own stream."""
    crashes = []
    for pattern, crash_model in model.crashes.items():
        for index, node in enumerate(plan.nodes):
            if matches_pattern(pattern, node.name):
                stream = xxhash.xxh3_64_intdigest(f"{pattern} {node.name}".encode())
                generator = np.random.default_rng([seed, stream])
                count = generator.poisson(plan.end / crash_model.mean_interval)
                times = _floor_to_milliseconds(generator.uniform(0, plan.end, count))
                crashes += [Crash(index, time, crash_model.duration) for time in times.tolist()]
    return crashes


def _floor_to_milliseconds(duration: FloatArray) -> IntArray:
    return duration.astype(np.int64) // MILLISECOND * MILLISECOND


def apply_fault(table: ContactTable, fault: LinkFault) -> ContactTable:
    """Split the rows that `fault` overlaps, and remove or change the parts inside it."""
    is_faulty_link = np.zeros(len(table.offsets) - 1, dtype=np.bool_)
    is_faulty_link[fault.links] = True
    is_affected = is_faulty_link[table.link] & (fault.start < fault.end)
    # Each row has three possibly empty parts: before, inside and after the fault.
    bounds = np.empty((len(table.start), 4), dtype=np.int64)
    bounds[:, 0], bounds[:, 3] = table.start, table.end
    for column, time in ((1, fault.start), (2, fault.end)):
        bounds[:, column] = np.minimum(np.maximum(is_affected * time, table.start), table.end)
    keep = bounds[:, :3] < bounds[:, 1:]
    if fault.outage:
        keep[:, 1] = False
    rows, part = keep.nonzero()
    result = select_rows(table, rows, start=bounds[rows, part], end=bounds[rows, part + 1])
    for name in ("rate", "delay", "loss", "burst"):
        if (value := getattr(fault, name)) is not None:
            getattr(result, name)[part == 1] = value
    return result
