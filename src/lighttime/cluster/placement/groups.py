"""Chooses which nodes must share a host: splitting coupled ones gains cores and costs rounds."""

from collections.abc import Callable
from typing import Final

import numpy as np

from lighttime.cluster.placement.nodes import place_nodes
from lighttime.emulator.load_forecast import LoadForecast
from lighttime.plan.constants import MAX_SHORT_DELAY
from lighttime.plan.model import Plan

MIN_COUPLED_DUTY_CYCLE: Final = 0.4

Groups = list[list[int]]


def find_groups(plan: Plan, min_duty_cycle: float) -> Groups:
    """Return the components of the low-delay links that are open for over `min_duty_cycle`."""
    contacts = plan.contacts
    durations = np.where(contacts.delay <= MAX_SHORT_DELAY, contacts.end - contacts.start, 0)
    open_time = np.bincount(contacts.link, durations, len(plan.link_source))
    groups = [[node] for node in range(len(plan.nodes))]
    for link in np.flatnonzero(open_time > min_duty_cycle * plan.end):
        ends = (groups[plan.link_source[link]], groups[plan.link_destination[link]])
        smaller, larger = sorted(ends, key=len)
        if smaller is not larger:
            larger += smaller
            for node in smaller:
                groups[node] = larger
    return sorted(sorted(group) for node, group in enumerate(groups) if group[0] == node)


def choose_groups(
    forecast: LoadForecast, host_weights: list[float], is_acceptable: Callable[[list[int]], bool]
) -> Groups:
    """Return the groups for `place_nodes` with the least estimated run time.

    `host_weights` are in reference cores. `is_acceptable` takes the host of each node; if it
    refuses all groupings, each node is its own group.
    """
    plan = forecast.plan
    singletons = [[node] for node in range(len(plan.nodes))]

    def estimate_seconds(groups: Groups) -> float:
        node_hosts = place_nodes(forecast, groups, host_weights)
        if len(groups) == len(singletons) or is_acceptable(node_hosts):
            return forecast.estimate_run_seconds(node_hosts, host_weights)
        return np.inf

    groupings = (find_groups(plan, 0), find_groups(plan, MIN_COUPLED_DUTY_CYCLE), singletons)
    return min({len(groups): groups for groups in groupings}.values(), key=estimate_seconds)
