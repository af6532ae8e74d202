"""What a ground link, a pass and a station are. No other module decides it."""

from dataclasses import replace
from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.constants import MAX_SHORT_DELAY, NEVER, SECOND
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.scenario.contact_list import compute_link_keys
from lighttime.scenario.model import Scenario

_MAX_WIRED_DELAY: Final = SECOND


def _list_link_keys(plan: Plan) -> IntArray:
    return compute_link_keys(plan.link_source, plan.link_destination, plan.link_type)


def _find_continuous_links(plan: Plan, delay_limit: int) -> IntArray:
    """Return the links that are up with a delay below `delay_limit`, except for short gaps."""
    table, durations = plan.contacts, np.zeros(len(plan.link_source), np.int64)
    np.add.at(durations, table.link, (table.end - table.start) * (table.delay < delay_limit))
    return np.flatnonzero(durations >= plan.min_permanent_duration)


def find_wired_links(plan: Plan) -> IntArray:
    """Return the links of the ground network: permanent but for short gaps, and of low delay."""
    if plan.schedule:
        return plan.schedule.wired_links
    if plan.wired_link_keys is None:
        return _find_continuous_links(plan, _MAX_WIRED_DELAY)
    return np.flatnonzero(np.isin(_list_link_keys(plan), plan.wired_link_keys))


def set_wired_links(plan: Plan, links: IntArray) -> Plan:
    """Return `plan` with the ground network `links`, whatever time its contacts have left them."""
    keys, scheduled = None, plan.get_scheduled_plan()
    if not np.array_equal(links, _find_continuous_links(scheduled, _MAX_WIRED_DELAY)):
        keys = tuple(_list_link_keys(plan)[links].tolist())
    return plan if keys == plan.wired_link_keys else replace(plan, wired_link_keys=keys)


def find_permanent_rows(plan: Plan, passes: ContactTable) -> NDArray[np.bool_]:
    """Return which of `passes`, on the links of `plan`, are time of a permanent link and no pass.

    A gap does not divide a ground link into passes.
    """
    is_wired = np.zeros(len(plan.link_source), np.bool_)
    is_wired[find_wired_links(plan)] = True
    if plan.permanent_duration == plan.end:  # the whole plan may be one pass
        table = plan.get_scheduled_plan().contacts
        starts, ends = np.full(len(is_wired), NEVER), np.zeros(len(is_wired), np.int64)
        np.minimum.at(starts, table.link, table.start)
        np.maximum.at(ends, table.link, table.end)
        is_wired &= ends - starts >= plan.end
    return is_wired[passes.link] | (passes.end - passes.start >= plan.permanent_duration)


def find_stations(scenario: Scenario) -> set[int]:
    """Return the nodes that join the ground network to other links.

    A node of `time_reference` is on the ground, and so is one with a slower permanent link.
    """
    plan = scenario.plan.get_scheduled_plan()
    ends = np.array([plan.link_source, plan.link_destination])
    ground_links = find_wired_links(plan)
    ground_links = np.union1d(ground_links, _find_continuous_links(plan, MAX_SHORT_DELAY + 1))
    ground_nodes = {*scenario.time_reference, *ends[:, ground_links].ravel().tolist()}
    return ground_nodes & set(np.delete(ends, ground_links, axis=1).ravel().tolist())
