"""Assignment of nodes and their mirrors to hosts.

A group that exceeds every host's share of the load sets the speed of the run, and all its members
wait whenever one of them waits for a mirror. Its host therefore holds no mirrors, and its own
mirrors get hosts without nodes as far as the other hosts have capacity to spare.
"""

from typing import Final

from lighttime.cluster.placement.layout import Layout, list_mirror_candidates
from lighttime.cluster.placement.nodes import MAX_IMBALANCE, place_nodes
from lighttime.emulator.load_forecast import LoadForecast

MAX_RESERVED_HOST_COUNT: Final = 2
# After a reservation, the load per weight of the other hosts relative to that of the group's host.
MAX_RELATIVE_LOAD: Final = 0.7


def _reserve_hosts(group_load: float, host_weights: list[float]) -> list[int]:
    """Return the hosts that the nodes outside a group with `group_load` do not need."""
    largest, *others = sorted(range(len(host_weights)), key=lambda host: -host_weights[host])
    load_per_weight = MAX_RELATIVE_LOAD * group_load / host_weights[largest]
    reserved: list[int] = []
    while len(reserved) < MAX_RESERVED_HOST_COUNT and len(others) > 1:
        if sum(host_weights[host] for host in others[:-1]) * load_per_weight < 1 - group_load:
            break
        reserved.append(others.pop())
    return reserved


def place_mirrored_nodes(
    forecast: LoadForecast, groups: list[list[int]], host_weights: list[float]
) -> tuple[list[int], list[int]]:
    """Return the host index of each node and of each node's mirror, given two hosts or more."""
    node_load = forecast.node_shares
    group_load, group = max((float(node_load[group].sum()), group) for group in groups)
    is_bottleneck = group_load > MAX_IMBALANCE * max(host_weights) / sum(host_weights)
    reserved = _reserve_hosts(group_load, host_weights) if is_bottleneck else []
    hosts = [host for host in range(len(host_weights)) if host not in reserved]
    weights = [host_weights[host] for host in hosts]
    node_hosts = [hosts[index] for index in place_nodes(forecast, groups, weights)]
    bottleneck_host = node_hosts[group[0]] if is_bottleneck and len(hosts) > 2 else -1
    candidates = {
        host: [other for other in hosts if other not in (host, bottleneck_host)] for host in hosts
    }
    if reserved:
        candidates[node_hosts[group[0]]] = reserved
    mirror_hosts = [
        candidates[host][node % len(candidates[host])] for node, host in enumerate(node_hosts)
    ]
    return node_hosts, mirror_hosts


def list_unplanned_mirror_hosts(layout: Layout, has_served: bool) -> list[int]:
    """Return the hosts that may have received a mirror after the epoch of `layout` was planned.

    The nodes of the previous epoch run until then, and may choose a node's next host too.
    """
    return [] if has_served else [*range(len(layout.hosts))]


def needs_deactivation(layout: Layout, planned: Layout) -> bool:
    """Return whether the running nodes of `layout` could still invalidate the next epoch's plan.

    They could start the clock, or a node on an omitted host could add a mirror on another one.
    """
    if layout.speed is None:
        return False
    return can_lose_read_quorum(layout, planned) or not (
        planned.required_epoch == layout.epoch and planned.has_confirmed_frames
    )


def can_lose_read_quorum(layout: Layout, planned: Layout) -> bool:
    names = {host.name for host in planned.hosts}
    omitted = {
        i for i, host in enumerate(layout.hosts) if not (host.name in names or host.voter_only)
    }
    has_omitted_node = not omitted.isdisjoint(layout.node_hosts)
    return bool(layout.second_mirror_hosts) and has_omitted_node and len(omitted) > 1


def place_second_mirrors(
    node_hosts: list[int], mirror_hosts: list[int], host_count: int
) -> list[int]:
    """Return the host of each node's second mirror, or nothing with under three hosts.

    A host with nodes and no first mirror, such as that of a bottleneck group, is the last choice.
    """
    avoided_hosts = set(node_hosts) - set(mirror_hosts)
    return [
        min(
            (h for h in list_mirror_candidates(node, node_hosts[node], host_count) if h != first),
            key=avoided_hosts.__contains__,
        )
        for node, first in enumerate(mirror_hosts if host_count > 2 else [])
    ]
