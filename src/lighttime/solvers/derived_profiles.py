"""The properties of each hop that its timers and limits follow from."""

from collections import defaultdict
from dataclasses import dataclass
from typing import Literal

import numpy as np

from lighttime.plan.constants import MAX_SHORT_DELAY
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.settings_file import list_hop_names

HopClass = Literal["long_delay", "short_delay", "permanent"]


@dataclass(frozen=True)
class HopProfile:
    """One direction between two nodes, over all its links."""

    name: str
    source: int
    destination: int
    hop_class: HopClass
    min_rate: int
    max_rate: int
    delay: int  # the maximum, as are `loss`, `return_delay` and `return_loss`
    loss: float
    return_rate: int  # the minimum; 0 without a return contact
    return_delay: int
    return_loss: float
    return_gap: int  # the longest wait of a reply for a return contact
    return_gap_start: int
    unanswered_airtime: int  # the most contact time between a segment and its reply
    outbound_gap: int  # the longest time between two contacts


def _group_rows_by_hop(plan: Plan) -> dict[tuple[int, int], IntArray]:
    """Return the contact rows of each hop that has any, sorted by start time."""
    table = plan.contacts
    parts = defaultdict(list)
    for link in np.flatnonzero(np.diff(table.offsets)):
        hop = int(plan.link_source[link]), int(plan.link_destination[link])
        parts[hop].append(np.arange(table.offsets[link], table.offsets[link + 1]))
    merged = {hop: np.concatenate(rows) for hop, rows in parts.items()}
    return {hop: rows[table.start[rows].argsort(kind="stable")] for hop, rows in merged.items()}


def _measure_reply_waits(plan: Plan, rows: IntArray, return_rows: IntArray) -> tuple[int, int, int]:
    """Return `return_gap`, `return_gap_start` and `unanswered_airtime`."""
    table = plan.contacts
    start, end, delay = table.start[rows], table.end[rows], table.delay[rows]
    if not len(return_rows):
        return 0, 0, int((end - start).sum())
    # The first segment that arrives in a gap between return contacts waits longest.
    gap_end = table.start[return_rows]
    gap_start = np.append(0, np.maximum.accumulate(table.end[return_rows])[:-1])
    index = np.maximum.accumulate(end + delay).searchsorted(gap_start)
    is_reached = index < len(rows)
    index, gap_end = index[is_reached], gap_end[is_reached]
    arrival = np.maximum(gap_start[is_reached], (start + delay)[index])
    wait = np.maximum(0, gap_end - arrival)
    reply_arrival = arrival + wait + table.delay[return_rows][is_reached]

    cumulative_airtime = np.cumsum(end - start)

    def compute_airtime_before(time: IntArray) -> IntArray:
        row = np.maximum(0, start.searchsorted(time, "right") - 1)
        airtime: IntArray = cumulative_airtime[row] - (end[row] - time).clip(0, (end - start)[row])
        return airtime

    airtime = compute_airtime_before(reply_arrival) - compute_airtime_before(arrival - delay[index])
    return int(wait.max()), int(arrival[wait.argmax()]), int(airtime.max())


def build_hop_profiles(plan: Plan) -> list[HopProfile]:
    table = plan.contacts
    hops = zip(plan.link_source.tolist(), plan.link_destination.tolist(), strict=True)
    names = dict(zip(hops, list_hop_names(plan), strict=True))
    hop_rows = _group_rows_by_hop(plan)
    profiles = []
    for (source, destination), rows in hop_rows.items():
        return_rows = hop_rows.get((destination, source), rows[:0])
        delay = int(table.delay[rows].max())
        gaps = table.start[rows][1:] - np.maximum.accumulate(table.end[rows])[:-1]
        outbound_gap = int(gaps.max(initial=0))
        hop_class: HopClass = "short_delay"
        if delay > MAX_SHORT_DELAY:
            hop_class = "long_delay"
        elif not outbound_gap and table.end[rows].max() - table.start[rows[0]] >= plan.end:
            hop_class = "permanent"
        return_gap, return_gap_start, airtime = _measure_reply_waits(plan, rows, return_rows)
        profile = HopProfile(
            name=names[source, destination],
            source=source,
            destination=destination,
            hop_class=hop_class,
            min_rate=int(table.rate[rows].min()),
            max_rate=int(table.rate[rows].max()),
            delay=delay,
            loss=float(table.loss[rows].max()),
            return_rate=int(table.rate[return_rows].min()) if len(return_rows) else 0,
            return_delay=int(table.delay[return_rows].max()) if len(return_rows) else delay,
            return_loss=float(table.loss[return_rows].max(initial=0)),
            return_gap=return_gap,
            return_gap_start=return_gap_start,
            unanswered_airtime=airtime,
            outbound_gap=outbound_gap,
        )
        profiles.append(profile)
    return profiles
