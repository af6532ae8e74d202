"""Finds tightly coupled nodes, and the least latency between them."""

from typing import Final

import numpy as np

from lighttime.plan.constants import HOUR, MAX_SHORT_DELAY, NEVER
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig

MIN_COUPLED_DUTY_CYCLE: Final = 0.4
# A sender runs at most this far ahead of a receiver that has no link back to it.
MAX_RUN_AHEAD: Final = HOUR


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


def build_latency_matrix(run_config: RunConfig, members: list[int]) -> IntArray:
    """Return `latency[receiver, sender]` over single links, by index into `members`."""
    plan = run_config.plan
    actual = run_config.actual
    slots = {node: slot for slot, node in enumerate(members)}
    latency = np.full((len(members), len(members)), NEVER, np.int64)
    for sender, node in enumerate(members):
        for link in plan.get_outbound_links(node):
            receiver = slots.get(int(plan.link_destination[link]))
            delays = actual.delay[actual.offsets[link] : actual.offsets[link + 1]]
            if receiver is not None and len(delays):
                least = delays.min() + run_config.settings.processing_delay
                latency[receiver, sender] = min(latency[receiver, sender], least)
    return np.minimum(latency, latency.T + MAX_RUN_AHEAD)
