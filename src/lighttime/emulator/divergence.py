"""Until when the nodes of a run can load another timeline, and continue as a run of it would.

A channel decides the fate of a whole burst at its start, so it reads the actual contacts and its
receiver's crashes ahead of plan time (journal/timeline.md).
"""

from dataclasses import fields
from itertools import zip_longest
from typing import Final

import numpy as np

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.digest import compute_digest
from lighttime.plan.model import ContactTable, IntArray
from lighttime.protocol.ltp.layout import MAX_HEADER_SIZE
from lighttime.protocol.ltp.parameters import MAX_REORDER_TIME
from lighttime.protocol.ltp.transmitter import MAX_BURST_TIME
from lighttime.scenario.intervals import CONTACT_COLUMNS
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.timeline import Timeline

_ROUNDING_TIME: Final = SECOND
_TIMED_FIELDS: Final = ("contacts", "schedule", "flows")  # of `Plan`


def _digest_constants(run_config: RunConfig) -> str:
    """Identify what no timeline can change."""
    plan, branches = run_config.plan, run_config.list_branches()
    values = [getattr(plan, item.name) for item in fields(plan) if item.name not in _TIMED_FIELDS]
    loss_links = branches[0].loss_links if branches else np.arange(len(plan.link_source))
    return compute_digest((values, loss_links, run_config.payload_mode, run_config.speed))


def _digest_table(table: ContactTable) -> str:
    return compute_digest([getattr(table, name) for name in ("offsets", *CONTACT_COLUMNS)])


def _find_knowledge_difference(old: Timeline, new: Timeline) -> int:
    """Return when the nodes first know different things."""

    def digest_stages(timeline: Timeline) -> list[tuple[int, object]]:
        return [
            (time, (_digest_table(radio), settings, compute_digest(flows), priority_changes))
            for time, radio, settings, flows, _, priority_changes in timeline.stages
        ]

    def digest_revisions(run_config: RunConfig) -> list[tuple[int, object]]:
        return [
            (item.time, (item.nodes, _digest_table(item.contacts), compute_digest(tables)))
            for item in run_config.revisions or run_config.list_revisions(0)
            for tables in [sorted(item.routing_tables.items())]
        ]

    pairs = [
        *zip_longest(digest_stages(old), digest_stages(new)),
        *zip_longest(digest_revisions(old.run_config), digest_revisions(new.run_config)),
    ]
    times = (item[0] for pair in pairs if pair[0] != pair[1] for item in pair if item)
    return min(times, default=NEVER)


def _find_seed_difference(old: Timeline, new: Timeline) -> int:
    times = [stage.time for stage in old.stages + new.stages]
    return min(
        (time for time in times if old.get_stage(time).seed != new.get_stage(time).seed),
        default=NEVER,
    )


def _find_row_differences(old: ContactTable, new: ContactTable) -> IntArray:
    """Return, by link, the first time at which its rows differ, or NEVER."""
    counts = np.minimum(np.diff(old.offsets), np.diff(new.offsets))
    times = np.full(len(counts), NEVER)
    for table in old, new:
        links = np.flatnonzero(np.diff(table.offsets) > counts)
        times[links] = table.start[(table.offsets[:-1] + counts)[links]]
    links, indexes = expand_counts(counts)
    old_rows, new_rows = old.offsets[links] + indexes, new.offsets[links] + indexes
    for name in CONTACT_COLUMNS:
        is_different = getattr(old, name)[old_rows] != getattr(new, name)[new_rows]
        bounds = (old.end, new.end) if name == "end" else (old.start, new.start)
        starts = np.minimum(bounds[0][old_rows[is_different]], bounds[1][new_rows[is_different]])
        np.minimum.at(times, links[is_different], starts)
    return times


def _find_crash_differences(old: RunConfig, new: RunConfig) -> IntArray:
    """Return, by node, the time of its first crash that is in only one of the runs, or NEVER."""
    times = np.full(len(old.plan.nodes), NEVER)
    for crash in set(old.crashes) ^ set(new.crashes):
        times[crash.node] = min(times[crash.node], crash.time)
    return times


def _reduce_column(tables: list[ContactTable], name: str, function: np.ufunc) -> IntArray:
    """Return the least or the greatest value of each link. Without a row, it is NEVER or 0."""
    values = np.full(len(tables[0].offsets) - 1, NEVER if function is np.minimum else 0)
    for table in tables:
        links = np.flatnonzero(np.diff(table.offsets))
        found = function.reduceat(getattr(table, name), table.offsets[links])
        values[links] = function(values[links], found)
    return values


def _compute_read_ahead(old: Timeline, least_delays: IntArray) -> tuple[IntArray, IntArray]:
    """Return, by link, how far `old` reads ahead in the actual contacts and in the crashes.

    `least_delays` are by link, in the timeline that replaces `old`.
    """
    plan, settings = old.run_config.plan, old.run_config.settings
    tables = [old.run_config.actual, *(stage.radio for stage in old.stages)]
    hop_keys = plan.link_source * len(plan.nodes) + plan.link_destination
    _, first_links, hops = np.unique(hop_keys, return_index=True, return_inverse=True)
    min_rates = np.minimum.reduceat(_reduce_column(tables, "rate", np.minimum), first_links)[hops]
    segment_times = 8 * (settings.ltp.segment_size + MAX_HEADER_SIZE) * SECOND // min_rates
    # The channels of a hop also look for later segments that can overtake those that they emit.
    max_delays = np.maximum.reduceat(_reduce_column(tables, "delay", np.maximum), first_links)[hops]
    min_delays = np.minimum(_reduce_column(tables, "delay", np.minimum), least_delays)
    spreads = (max_delays - np.minimum.reduceat(min_delays, first_links)[hops]).clip(0)
    burst_times = segment_times.clip(MAX_BURST_TIME) + settings.processing_delay + _ROUNDING_TIME
    return burst_times + 2 * spreads + MAX_REORDER_TIME, burst_times + max_delays


def bound_read_ahead(timeline: Timeline) -> tuple[int, int]:
    """Return by how much `find_load_limit` can precede a change to `timeline`.

    The first value holds unless the change has a crash or a shorter delay; the second always does.
    """
    link_count = len(timeline.run_config.plan.link_source)
    usual_leads, _ = _compute_read_ahead(timeline, np.full(link_count, NEVER))
    greatest_leads, _ = _compute_read_ahead(timeline, np.zeros(link_count, np.int64))
    return int(usual_leads.max(initial=0)) + 1, int(greatest_leads.max(initial=0)) + 1


def find_load_limit(old: Timeline, new: Timeline) -> int:
    """Return the last plan time whose events the nodes may run on `old` before they load `new`.

    It is negative if they differ from the start.
    """
    old_config, new_config = old.run_config, new.run_config
    if _digest_constants(old_config) != _digest_constants(new_config):
        return -1
    least_delays = _reduce_column([new_config.actual], "delay", np.minimum)
    contact_leads, crash_leads = _compute_read_ahead(old, least_delays)
    crash_times = _find_crash_differences(old_config, new_config)
    contact_times = _find_row_differences(old_config.actual, new_config.actual)
    limits = (
        contact_times.clip(max=_find_seed_difference(old, new)) - contact_leads,
        crash_times[old_config.plan.link_destination] - crash_leads,
        crash_times,
    )
    time = min(int(item.min(initial=NEVER)) for item in limits)
    return min(time - 1, _find_knowledge_difference(old, new) - 1, old_config.plan.end)
