"""When the missed submissions were due, and the links on which they travelled or waited."""

from collections import defaultdict, deque
from collections.abc import Iterator
from functools import cache
from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.model import Plan
from lighttime.replay.missed_traffic import MissedRange
from lighttime.replay.outcome import Outcome

MAX_ROUTE_COUNT: Final = 256


class MissedRoute(NamedTuple):
    start: int  # the creation of the first submission
    end: int  # the deadline or expiry of the last
    used_links: list[int]  # of the hops on which one was sent
    onward_links: list[int]  # from any node that held one, toward the destination


def find_due_period(plan: Plan, missed: MissedRange) -> tuple[int, int]:
    """Return the creation time of the first submission, and the time when the last is due."""
    flow, numbers = plan.flows[missed.flow], np.array([missed.first, missed.last])
    times = flow.get_times(numbers)
    limits = np.minimum(flow.get_deadlines(numbers), flow.get_lifetimes(numbers))
    return max(0, times.item(0)), min(plan.end, int((times + limits).max()))


def list_missed_routes(plan: Plan, outcomes: list[Outcome]) -> Iterator[MissedRoute]:
    """Yield the routes of up to `MAX_ROUTE_COUNT` evenly spaced ranges of missed submissions."""
    peers, senders = plan.link_destination.tolist(), defaultdict[int, list[int]](list)
    for node, peer in zip(plan.link_source.tolist(), peers, strict=True):
        senders[peer].append(node)

    @cache
    def count_hops(destination: int) -> dict[int, int]:
        """Return the least number of hops to `destination` from each node that can reach it."""
        counts, queue = {destination: 0}, deque([destination])
        while queue:
            peer = queue.popleft()
            for node in senders[peer]:
                if node not in counts:
                    counts[node] = counts[peer] + 1
                    queue.extend([node] * plan.nodes[node].transit)
        return counts

    ranges = [item for outcome in outcomes for item in outcome.missed_ranges]
    for missed in ranges[:: len(ranges) // (MAX_ROUTE_COUNT + 1) + 1]:
        flow = plan.flows[missed.flow]
        counts = count_hops(destination := flow.destination.node)
        holders = {flow.source.node, *(peer for _, peer in missed.hops)}
        onward_links, visited, queue = [], set(holders), deque(holders & counts.keys())
        while queue:
            node = queue.popleft()
            for link in plan.get_outbound_links(node) if node != destination else ():
                peer = peers[link]
                # Only a holder's own hop may lead to a node that is no nearer.
                is_nearer = peer in counts and counts[peer] < counts[node] + 2 * (node in holders)
                is_permitted = plan.nodes[peer].transit or peer == destination
                if is_nearer and is_permitted and (peer, node) not in missed.hops:
                    onward_links.append(link)
                    queue.extend({peer} - visited)
                    visited.add(peer)
        used_links = [link for hop in missed.hops for link in plan.find_links(*hop)]
        yield MissedRoute(*find_due_period(plan, missed), used_links, onward_links)
