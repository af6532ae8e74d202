"""Decides what the hosts file of `resume --hosts` changes in a run, without I/O."""

import dataclasses
from pathlib import Path

from msgspec.structs import replace

from lighttime.cluster.placement.layout import Layout, choose_mirror_host
from lighttime.cluster.placement.mirrors import place_second_mirrors
from lighttime.cluster.placement.shares import can_move_nodes
from lighttime.cluster.remote.hosts_file import HostsFile
from lighttime.plan.errors import InputError


def needs_mirrors(layout: Layout, hosts_file: HostsFile) -> bool:
    """A single host keeps the mirrors that it has, and otherwise gets none."""
    is_possible = layout.speed is not None and len(hosts_file.list_workers()) > 1
    return bool(layout.mirror_hosts) or (hosts_file.mirror and is_possible)


def check_mirror_key(layout: Layout, hosts_file: HostsFile) -> None:
    if layout.speed is not None and layout.mirror_hosts and not hosts_file.mirror:
        raise InputError(
            "the hosts file has `mirror = false`, but the run has mirrors, which may have commits "
            "that its stores lack; remove that key"
        )


def has_other_weights(layout: Layout, hosts_file: HostsFile) -> bool:
    weights = {host.name: host.weight for host in layout.list_members()}
    return any(weights.get(h.name, h.weight) != h.weight for h in hosts_file.list_workers())


def has_pending_moves(layout: Layout) -> bool:
    """Return whether `plan_shared_epoch` would move a node to its home host."""
    worker_names = {host.name for host in layout.hosts if not host.voter_only}
    return (
        len(set(layout.home_hosts)) > 1
        and not layout.is_forced
        and any(
            home in worker_names and home != layout.get_host_name(host)
            for home, host in zip(layout.home_hosts, layout.node_hosts, strict=True)
        )
    )


def _select_epoch_keys(layout: Layout, hosts_file: HostsFile) -> HostsFile:
    """Reset the keys that take effect without a new epoch. The caller compares the cluster key."""
    hosts = [
        replace(host, ssh=None, ssh_options=[], command="", directory=None)
        for host in sorted(hosts_file.hosts, key=lambda host: host.name)
    ]
    return dataclasses.replace(
        hosts_file,
        hosts=hosts if can_move_nodes(layout) else [replace(h, weight=None) for h in hosts],
        key_file=Path(),
        mirror=needs_mirrors(layout, hosts_file),
    )


def needs_new_epoch(layout: Layout, hosts_file: HostsFile) -> bool:
    """A removed host needs one either to rejoin or to be retired."""
    recorded = HostsFile(layout.hosts, Path(), bool(layout.mirror_hosts), layout.failover_timeout)
    return (
        _select_epoch_keys(layout, hosts_file) != _select_epoch_keys(layout, recorded)
        or bool(layout.lost_hosts)
        or has_pending_moves(layout)
    )


def add_mirrors(layout: Layout, next_layout: Layout) -> Layout:
    """Give mirrors to the epoch after the unmirrored `layout`, whose witnesses its nodes ask."""
    count = sum(not host.voter_only for host in next_layout.hosts)
    node_hosts = next_layout.node_hosts
    mirror_hosts = [choose_mirror_host(*item, count) for item in enumerate(node_hosts)]
    return replace(
        next_layout,
        mirror_hosts=mirror_hosts,
        second_mirror_hosts=place_second_mirrors(node_hosts, mirror_hosts, count),
        had_witnessed_mirrors=len(layout.hosts) > 1,
    )


def describe_unmoved_nodes(previous: Layout, layout: Layout, hosts_file: HostsFile) -> str:
    """Say why `hosts_file`, which has turned `previous` into `layout`, has moved no node."""
    if can_move_nodes(previous):
        return ""
    if has_pending_moves(layout):
        return (
            "the stores get mirrors first; to spread the nodes over the hosts, repeat this "
            "command once the run is in the state `running`"
        )
    if has_other_weights(previous, hosts_file) and not layout.mirror_hosts:
        return "the new `weight` moves no node, because the run has no mirrors"
    return ""
