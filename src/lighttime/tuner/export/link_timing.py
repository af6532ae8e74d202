"""The link rate and time that ION and HDTN cannot use, as changes to a scenario's contacts.

Each wait is at its longest. The routers of a trial know the whole passes, as the programs' do.
"""

from dataclasses import replace
from typing import Final

import numpy as np

from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.fragments import get_base_bundle_size
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.scenario.intervals import clip_to_windows, find_passes
from lighttime.tuner.export.bundles import build_bundle_mix
from lighttime.tuner.export.ion_contacts import list_closures, remove_closures

# ION adds 6.25% to a bundle's volume, and the emulated headers about 1%.
_ION_RATE_SHARE: Final = 0.95
# Exported contacts have whole seconds, and the programs' daemons run once per second.
_CLOCK_PERIOD: Final = SECOND
HDTN_PING_INTERVAL: Final = 5 * SECOND


def _clip_passes(
    table: ContactTable, passes: ContactTable, start: IntArray, end: IntArray
) -> ContactTable:
    end = np.maximum(passes.start, end)
    return clip_to_windows(table, passes.offsets, np.minimum(start, end), end)[0]


def _find_max_bundle_sizes(plan: Plan, max_bundle_size: int) -> IntArray:
    """Return the largest bundle by priority and link.

    A flow may use any link that neither leaves its destination nor enters its source.
    """
    sizes = np.zeros((len(PRIORITY_NAMES), len(plan.link_source)), dtype=np.int64)
    for flow in plan.flows:
        is_usable = plan.link_source != flow.destination.node
        is_usable &= plan.link_destination != flow.source.node
        size = min(flow.max_size, max_bundle_size)
        sizes[flow.priority] = np.maximum(sizes[flow.priority], size * is_usable)
    return sizes


def _compute_ion_waits(
    plan: Plan, settings: Settings, contacts: ContactTable
) -> tuple[IntArray, IntArray]:
    """Return how long before its end each contact stops sending, and what a bundle waits in it.

    ION paces and aggregates once per second. A bundle waits for a less urgent one in transmission,
    and then for the next one, which can join its block and be of any size.
    """
    sizes = _find_max_bundle_sizes(plan, get_base_bundle_size(settings))
    has_higher_priority = np.maximum.accumulate(sizes[::-1])[::-1][1:] > 0
    blocking_sizes = (sizes[:-1] * has_higher_priority).max(axis=0)

    def compute_wait(link_sizes: IntArray) -> IntArray:
        airtime = np.ceil(link_sizes[contacts.link] * 8.0 * SECOND / contacts.rate).astype(np.int64)
        return airtime + _CLOCK_PERIOD + settings.ltp.aggregation_time

    return compute_wait(blocking_sizes), compute_wait(blocking_sizes + sizes.max(axis=0))


def model_ion_contacts(plan: Plan, settings: Settings, table: ContactTable) -> ContactTable:
    """Return `table` at the rate that ION uses, with its waits added to each delay."""
    table = replace(table, rate=np.ceil(table.rate * _ION_RATE_SHARE).astype(np.int64))
    return replace(table, delay=table.delay + _compute_ion_waits(plan, settings, table)[1])


def clip_ion_passes(plan: Plan, settings: Settings, table: ContactTable) -> ContactTable:
    passes = find_passes(table)
    end = passes.end - _compute_ion_waits(plan, settings, passes)[0]
    table = _clip_passes(table, passes, passes.start + _CLOCK_PERIOD, end)
    return remove_closures(plan, list_closures(plan, build_bundle_mix(plan, settings)), table)


def _find_ping_replies(plan: Plan, settings: Settings, passes: ContactTable, link: int) -> IntArray:
    """Return the time by which a ping is answered in each pass of `link`, or NEVER."""
    node, peer = int(plan.link_source[link]), int(plan.link_destination[link])
    # An unanswered ping is repeated after the LTP timeout. When the last retry has timed out, the
    # next ping waits for the ping interval too.
    interval = HopParameters(plan, settings, node, peer).fixed_timeout
    interval += HDTN_PING_INTERVAL + _CLOCK_PERIOD
    rows = slice(*passes.offsets[link : link + 2])
    first_arrival = passes.start[rows] + passes.delay[rows]
    replies = np.full_like(first_arrival, NEVER)
    for return_link in plan.find_links(peer, node):
        return_rows = np.arange(*passes.offsets[return_link : return_link + 2])
        return_rows = return_rows[(passes.end - passes.start)[return_rows] > interval]
        index = passes.end[return_rows].searchsorted(first_arrival + interval)
        start = np.append(passes.start[return_rows], NEVER)[index]
        delay = np.append(passes.delay[return_rows], 0)[index]
        replies = np.minimum(replies, np.maximum(first_arrival, start) + interval + delay)
    return replies


def clip_hdtn_passes(plan: Plan, settings: Settings, table: ContactTable) -> ContactTable:
    """HDTN may send no data in a pass until a ping or a repeated checkpoint is answered."""
    passes = find_passes(table)
    links = range(len(plan.link_source))
    start = np.concatenate([_find_ping_replies(plan, settings, passes, link) for link in links])
    return _clip_passes(table, passes, start, passes.end // SECOND * SECOND)
