"""The scheduled time that each pass loses to busy antennas and to acquisition."""

from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.model import ContactTable, FloatArray, IntArray, Plan, Schedule
from lighttime.plan.units import describe_duration, format_count
from lighttime.scenario.antennas import find_antenna_key
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import clip_to_windows, find_passes, subtract_contacts

_MAX_HANDOVER_LOSS: Final = SECOND  # back-to-back passes overlap by a light time; no warning


class PassLosses(NamedTuple):
    """The columns have one element per row of `passes`."""

    passes: ContactTable
    blocked_time: IntArray
    acquisition_time: IntArray
    volume: FloatArray  # the bytes that both times could have carried


def compute_pass_losses(plan: Plan, schedule: Schedule) -> PassLosses:
    passes = find_passes(schedule.contacts)

    def sum_by_pass(table: ContactTable) -> tuple[IntArray, FloatArray]:
        parts, indexes = clip_to_windows(table, passes.offsets, passes.start, passes.end)
        durations, volumes = np.zeros_like(passes.start), np.zeros(len(passes.start))
        np.add.at(durations, indexes, parts.end - parts.start)
        np.add.at(volumes, indexes, (parts.end - parts.start) / SECOND * parts.rate / 8)
        return durations, volumes

    lost_time, volume = sum_by_pass(subtract_contacts(schedule.contacts, plan.contacts))
    blocked_time, _ = sum_by_pass(schedule.blocked)
    return PassLosses(passes, blocked_time, lost_time - blocked_time, volume)


def list_loss_warnings(plan: Plan) -> list[str]:
    """Describe the antenna conflicts, and the passes that end before they are acquired."""
    if plan.schedule is None:
        return []
    passes, blocked_time, _, _ = compute_pass_losses(plan, plan.schedule)
    ends = np.column_stack([plan.link_source, plan.link_destination])[passes.link]

    def describe_pass(row: int) -> str:
        start, end = (describe_plan_time(plan, item[row]) for item in (passes.start, passes.end))
        return f"the pass {plan.format_hop(*ends[row])} from {start} to {end}"

    warnings = []
    if rows := np.flatnonzero(blocked_time > _MAX_HANDOVER_LOSS).tolist():
        row = int(blocked_time.argmax())
        link_type = plan.link_types[plan.link_type[passes.link[row]]]
        limits = ", ".join(
            f"{node.name!r} has {format_count(count, 'antenna')}"
            + f" for {link_type!r}" * isinstance(node.antennas, dict)
            for node in map(plan.nodes.__getitem__, ends[row].tolist())
            if (count := find_antenna_key(node, link_type)[1])
        )
        warnings.append(
            f"antenna conflict: {describe_pass(row)} loses {describe_duration(blocked_time[row])} "
            f"({limits}); such conflicts take {describe_duration(blocked_time[rows].sum())} from "
            f"{len(rows):,} of {len(ends):,} passes"
        )
    acquisition_times = passes.get_acquisition_times(0)
    if rows := np.flatnonzero(acquisition_times >= passes.end - passes.start).tolist():
        warnings.append(
            f"{describe_pass(rows[0])} ends within its acquisition_time of "
            f"{describe_duration(acquisition_times[rows[0]])}, so it carries no data "
            f"({len(rows):,} of {len(ends):,} passes)"
        )
    return warnings
