"""Finds tightly coupled nodes, and the least latency between them."""

from typing import Final

import numpy as np

from lighttime.plan.constants import MAX_SHORT_DELAY
from lighttime.scenario.run_config import RunConfig

MIN_COUPLED_DUTY_CYCLE: Final = 0.4


def find_groups(run_config: RunConfig) -> list[list[int]]:
    """Partition the nodes into the components of the mostly open, low-delay links."""
    plan = run_config.plan
    actual = run_config.actual
    durations = np.where(actual.delay <= MAX_SHORT_DELAY, actual.end - actual.start, 0)
    open_time = np.bincount(actual.link, durations, len(plan.link_source))
    groups = [[node] for node in range(len(plan.nodes))]
    for link in np.flatnonzero(open_time >= MIN_COUPLED_DUTY_CYCLE * plan.end):
        ends = (groups[plan.link_source[link]], groups[plan.link_destination[link]])
        smaller, larger = sorted(ends, key=len)
        if smaller is not larger:
            larger += smaller
            for node in smaller:
                groups[node] = larger
    return sorted(sorted(group) for node, group in enumerate(groups) if group[0] == node)
