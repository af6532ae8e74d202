"""Gives a host that has returned, or was added, its share of the nodes. It does no I/O."""

import math
from collections import Counter
from collections.abc import Collection
from typing import Final

from msgspec.structs import replace

from lighttime.cluster.placement.epochs import HostInventory, plan_epoch
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.store.identity import NO_EPOCH

# Of payloads that a rejoining host fetches while all clients wait: 2 s at 1 Gbit/s.
MAX_REJOIN_COPY_SIZE: Final = 256 << 20


def can_move_nodes(layout: Layout) -> bool:
    return bool(layout.hosts) and (layout.speed is None or bool(layout.mirror_hosts))


def _demote_stores(inventory: HostInventory, nodes: Collection[int]) -> HostInventory:
    """Return `inventory` as it is after `local.store_moves.demote_stores` for `nodes`."""
    stores, mirrors = dict(inventory.stores), dict(inventory.mirrors)
    for node in stores.keys() & nodes:
        mirrors[node] = max(stores.pop(node), mirrors.get(node, NO_EPOCH))
    return replace(inventory, stores=stores, mirrors=mirrors)


def _limit_moves(
    moves: dict[int, str], inventories: list[HostInventory], epoch: int, max_copy_size: float
) -> dict[int, str]:
    """Drop the largest of `moves` until no host must fetch over `max_copy_size` payload bytes."""
    holders = {inventory.name: inventory.mirrors for inventory in inventories}

    def get_copy_size(node: int) -> int:
        if holders.get(moves[node], {}).get(node, NO_EPOCH) >= epoch:
            return 0
        current = (item for item in inventories if item.mirrors.get(node, NO_EPOCH) >= epoch)
        return max((item.mirror_sizes.get(node, 0) for item in current), default=0)

    totals: Counter[str] = Counter()
    kept_moves = {}
    for size, node in sorted((get_copy_size(node), node) for node in moves):
        totals[moves[node]] += size
        if totals[moves[node]] <= max_copy_size:
            kept_moves[node] = moves[node]
    return kept_moves


def plan_shared_epoch(
    layout: Layout,
    hosts: list[HostEntry],
    inventories: list[HostInventory],
    required_epoch: int,
    *,
    is_forced: bool = False,
    has_failed: bool = False,
    max_copy_size: float = math.inf,
) -> Layout:
    """Return the result of `plan_epoch`, with each node on its home host if `hosts` has that.

    The nodes of a run that fits one host stay where they are, since a move would gain nothing.
    So do nodes with stores, unless the last epoch has started and not failed: a node's watermark
    may show a rollback, and stays on its host. With two mirrors, a node that would exceed its
    home's `max_copy_size` gets one there, which is copied while the run continues, and moves in a
    later epoch.
    """
    planned = plan_epoch(layout, hosts, inventories, required_epoch, is_forced=is_forced)
    if not can_move_nodes(layout):
        return planned
    homes = layout.home_hosts or [layout.get_host_name(host) for host in layout.node_hosts]
    worker_names = {host.name for host in hosts if not host.voter_only}
    moves = {
        node: home
        for node, home in enumerate(homes)
        if home in worker_names and home != planned.get_host_name(planned.node_hosts[node])
    }
    if planned.second_mirror_hosts:  # a node waits for the copy to its only mirror in any case
        moves = _limit_moves(moves, inventories, required_epoch, max_copy_size)
    is_verified = required_epoch == NO_EPOCH or (required_epoch == layout.epoch and not has_failed)
    if moves and len(set(homes)) > 1 and is_verified and not planned.is_forced:
        members = {host.name: host for host in (*layout.hosts, *hosts)}
        indexes = {name: index for index, name in enumerate(members)}
        node_hosts = [
            indexes[moves[node]] if node in moves else host
            for node, host in enumerate(layout.node_hosts)
        ]
        demoted = [
            _demote_stores(inventory, {node for node, home in moves.items() if home != host.name})
            for host, inventory in zip(hosts, inventories, strict=True)
        ]
        moved = replace(layout, hosts=list(members.values()), node_hosts=node_hosts)
        planned = replace(
            plan_epoch(moved, hosts, demoted, required_epoch),
            had_witnessed_mirrors=planned.had_witnessed_mirrors,
        )
    return replace(planned, home_hosts=homes)


def list_demoted_nodes(layout: Layout, host: int) -> list[int]:
    """Return the nodes of other hosts that read their mirror on `host` when they recover."""
    return [
        node
        for node, node_host in enumerate(layout.node_hosts if layout.has_stores else [])
        if host != node_host
        and host in (*layout.get_replica_hosts(node), *layout.get_previous_mirrors(node))
    ]
