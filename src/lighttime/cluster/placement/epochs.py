"""Plans a run's next epoch from what its hosts hold, without I/O. See docs/storage.md."""

from typing import NamedTuple

import msgspec

from lighttime.cluster.placement.layout import HostEntry, Layout, relocate_nodes
from lighttime.plan.errors import InputError
from lighttime.store.identity import NO_EPOCH


class HostInventory(msgspec.Struct, frozen=True):
    """What one host's disk has of a run. The default is an empty disk."""

    name: str = ""  # in its assignment
    epoch: int = NO_EPOCH  # of its assignment
    served_epoch: int = NO_EPOCH  # the last in which it agreed to start the clock
    # By node: the last epoch in which the replica was complete.
    stores: dict[int, int] = {}
    mirrors: dict[int, int] = {}
    confirmed_epoch: int = NO_EPOCH  # of its newest replica that has a commit under the clock


class LaunchRecord(NamedTuple):
    """What the run directory knows of the current epoch."""

    is_deployed: bool  # a launcher may have started its nodes
    has_served: bool  # a launcher has seen its clock
    has_reached_all_hosts: bool = False  # certainly, although a release up to 0.3.0 began it


def check_host_names(layout: Layout, hosts: list[HostEntry], disk_names: list[str]) -> None:
    """Raise InputError if one of `hosts` has another host's disk. A disk may get a free name."""
    names, current_names = ({host.name for host in item} for item in (hosts, layout.hosts))
    for host, disk_name in zip(hosts, disk_names, strict=False):
        is_taken = disk_name in names or {disk_name, host.name} <= current_names
        if disk_name not in ("", host.name) and is_taken:
            raise InputError(
                f"the daemon at {host.address} port {host.port} has the run's files of host "
                f"{disk_name}; expected those of host {host.name}, or none. Give `resume --hosts` "
                "a file with each host's current address"
            )


def _list_replica_host_names(layout: Layout) -> list[str]:
    return [layout.get_host_name(host) for host in layout.list_replica_hosts()]


def may_have_served(layout: Layout, inventories: list[HostInventory], record: LaunchRecord) -> bool:
    """Return False only with proof that the clock has not started in the epoch of `layout`.

    The proof lasts only if the hosts were deactivated before they gave `inventories`.
    """
    if record.has_served or any(item.served_epoch >= layout.epoch for item in inventories):
        return True
    if not record.is_deployed or layout.lacks_replicas:
        return False
    names = set(_list_replica_host_names(layout))
    witnesses = names & {item.name for item in inventories if item.epoch == layout.epoch}
    if layout.has_identities:
        return not witnesses
    # Releases up to 0.3.0 started the clock without a record, once every node had a store.
    nodes = {node for item in inventories for node in (*item.stores, *item.mirrors)}
    return witnesses != names or len(nodes) == len(layout.node_names)


def _is_newest_epoch_confirmed(inventories: list[HostInventory]) -> bool:
    """An epoch that began without confirmed frames recomputes, which supersedes earlier ones."""
    epochs = [
        epoch for item in inventories for epoch in (*item.stores.values(), *item.mirrors.values())
    ]
    return any(item.confirmed_epoch >= max(epochs, default=0) for item in inventories)


def plan_epoch(
    layout: Layout, hosts: list[HostEntry], inventories: list[HostInventory], record: LaunchRecord
) -> Layout:
    """Return the layout after `layout` on `hosts`, which hold `inventories`.

    Raise InputError if `hosts` omits a host that may have a node's only current replica.
    """
    required_epoch, fallback_epoch = layout.required_epoch, layout.fallback_epoch
    witness_names = layout.witness_names
    if layout.speed is not None and may_have_served(layout, inventories, record):
        required_epoch, fallback_epoch = layout.epoch, required_epoch
        is_assumed = layout.has_identities and not record.has_served
        witness_names = _list_replica_host_names(layout) if is_assumed else []
        is_complete = record.has_reached_all_hosts or any(
            item.served_epoch >= layout.epoch for item in inventories
        )
        if not (layout.has_identities or is_complete):  # its launcher may have died meanwhile
            names = {host.name for host in layout.hosts}
            required_epoch = min([layout.epoch, *(i.epoch for i in inventories if i.name in names)])
    if any(item.served_epoch >= required_epoch for item in inventories):
        witness_names = []
    elif any(item.name in witness_names and item.epoch == required_epoch for item in inventories):
        required_epoch, witness_names = fallback_epoch, []
    nodes = range(len(layout.node_names))
    store_hosts: list[list[int]] = [[] for _ in nodes]
    mirror_hosts: list[list[int]] = [[] for _ in nodes]
    lacks_replicas = False
    if required_epoch > NO_EPOCH:
        for host, inventory in enumerate(inventories):
            for holders, epochs in (
                (store_hosts, inventory.stores),
                (mirror_hosts, inventory.mirrors),
            ):
                for node, epoch in epochs.items():
                    if epoch >= required_epoch:
                        holders[node].append(host)
        for node in nodes:
            if layout.hosts and not store_hosts[node] and not mirror_hosts[node]:
                _check_omitted_hosts(layout, hosts, node)
                lacks_replicas = True
    return msgspec.structs.replace(
        relocate_nodes(layout, hosts, store_hosts, mirror_hosts),
        has_stores=required_epoch > NO_EPOCH,
        required_epoch=required_epoch,
        witness_names=witness_names,
        fallback_epoch=fallback_epoch,
        has_identities=True,
        lacks_replicas=lacks_replicas,
        has_confirmed_frames=layout.has_confirmed_frames or _is_newest_epoch_confirmed(inventories),
    )


def _check_omitted_hosts(layout: Layout, hosts: list[HostEntry], node: int) -> None:
    """If no holder of `node` is omitted, its replicas are lost, and the node will report that."""
    holders = [layout.node_hosts[node], *layout.mirror_hosts[node : node + 1]]
    names = {layout.get_host_name(h) for h in (*holders, *layout.get_previous_mirrors(node))}
    omitted = " and ".join(sorted(names - {host.name for host in hosts}))
    if omitted and not layout.mirror_hosts:
        raise InputError(
            f"the hosts file omits {omitted}, whose nodes cannot move because the run has no "
            "mirrors"
        )
    if omitted:
        raise InputError(
            f"the hosts file omits {omitted}, and no other host has a complete, current copy of "
            f"the store of node {layout.node_names[node]}; keep a host that has one until the run "
            "is in the state `running` again"
        )
