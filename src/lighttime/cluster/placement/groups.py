"""Chooses which nodes must share a host: splitting coupled ones gains cores and costs rounds."""

from collections.abc import Callable, Iterator
from itertools import product
from typing import Final

import numpy as np

from lighttime.cluster.placement.load import LoadForecast
from lighttime.cluster.placement.nodes import place_nodes
from lighttime.plan.constants import MAX_SHORT_DELAY
from lighttime.plan.model import Plan

MIN_COUPLED_DUTY_CYCLE: Final = 0.4
# A placement that leaves hosts empty must save this share of the time, and this many seconds.
_MIN_SAVED_SHARE: Final = 0.2
_MIN_SAVED_SECONDS: Final = 10.0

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
    forecast: LoadForecast, host_weights: list[float], can_leave_empty: Callable[[list[int]], bool]
) -> tuple[Groups, list[float]]:
    """Return the arguments of `place_nodes` with the least estimated run time.

    `host_weights` are in reference cores; those of unneeded hosts become 0. A placement that leaves
    hosts without nodes must be accepted by `can_leave_empty`, which takes the host of each node.
    """
    plan = forecast.plan
    singletons = [[node] for node in range(len(plan.nodes))]

    def estimate_cost(candidate: tuple[Groups, list[float]]) -> float:
        node_hosts = place_nodes(forecast, *candidate)
        seconds = forecast.estimate_run_seconds(node_hosts, host_weights)
        if candidate == (singletons, host_weights) or len(set(node_hosts)) == len(host_weights):
            return seconds
        if not can_leave_empty(node_hosts):
            return np.inf
        return max(seconds / (1 - _MIN_SAVED_SHARE), seconds + _MIN_SAVED_SECONDS)

    groupings = (find_groups(plan, 0), find_groups(plan, MIN_COUPLED_DUTY_CYCLE), singletons)
    distinct_groupings = {len(groups): groups for groups in groupings}.values()
    return min(product(distinct_groupings, _halve_hosts(host_weights)), key=estimate_cost)


def _halve_hosts(host_weights: list[float]) -> Iterator[list[float]]:
    """Yield the weights of all hosts, of the faster half, and so on down to one."""
    hosts = sorted(range(len(host_weights)), key=lambda host: -host_weights[host])
    while hosts:
        yield [weight * (host in hosts) for host, weight in enumerate(host_weights)]
        hosts = hosts[: len(hosts) // 2]
