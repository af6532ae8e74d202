"""Seeded random damage and scripted faults, applied to contact tables."""

from functools import reduce

import numpy as np
import xxhash

from lighttime.plan.constants import MILLISECOND
from lighttime.plan.model import ContactTable, FloatArray, IntArray, Plan
from lighttime.plan.overrides import matches_pattern
from lighttime.scenario.acquisition import remove_acquisitions
from lighttime.scenario.intervals import find_passes, select_rows, subtract_contacts
from lighttime.scenario.model import ErrorModel, LinkFault
from lighttime.scenario.run_config import Crash
from lighttime.scenario.tracks import find_tracks


def _hash_to_uniform(seed: int, *keys: IntArray) -> FloatArray:
    """Return one uniform value in [0, 1) per element of `keys`, using the SplitMix64 mixer."""
    state = np.full(len(keys[0]), seed, dtype=np.uint64)
    for key in (np.zeros_like(keys[0]), *keys):
        state += key.astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
        state = (state ^ (state >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
        state = (state ^ (state >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
        state ^= state >> np.uint64(31)
    return (state >> np.uint64(11)).astype(np.float64) / (1 << 53)


def draw_damage(plan: Plan, passes: ContactTable, model: ErrorModel, seed: int) -> ContactTable:
    """Return the parts of `passes` that `model` removes for `seed`. A track shares its draws."""
    source, destination = plan.link_source[passes.link], plan.link_destination[passes.link]
    node_pair = np.minimum(source, destination) * len(plan.nodes) + np.maximum(source, destination)
    track_start = passes.start[find_tracks(plan, passes)]
    kind_draw, length_draw, position_draw = (
        _hash_to_uniform(seed, 3 * node_pair + stream, track_start) for stream in range(3)
    )
    thresholds = np.cumsum([model.lost, model.late, model.cut_short, model.interrupted])
    kind = thresholds.searchsorted(kind_draw, "right")
    is_lost, is_late, is_cut_short, is_intact = kind == 0, kind == 1, kind == 2, kind == 4

    duration = passes.end - passes.start
    fraction = model.min_fraction + (model.max_fraction - model.min_fraction) * length_draw
    length = np.where(is_lost, duration, _floor_to_milliseconds(duration * fraction))
    slack = duration - length
    start = passes.start + np.select(
        [is_late, is_cut_short], [0, slack], _floor_to_milliseconds(slack * position_draw)
    )
    rows = np.flatnonzero(~is_intact & (duration < plan.permanent_duration) & (length > 0))
    return select_rows(passes, rows, start=start[rows], end=(start + length)[rows])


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
    return remove_damage(plan, draw_damage(scheduled, find_passes(scheduled.contacts), model, seed))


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
