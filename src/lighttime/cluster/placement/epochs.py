"""Plans a run's next epoch from what its hosts hold, without I/O. See docs/internals/epochs.md."""

from collections.abc import Mapping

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
    is_continuous: bool = False  # its daemon has not restarted since it received `epoch`
    start_counts: dict[int, int] = {}  # by node of its assignment
    mirror_sizes: dict[int, int] = {}  # by node: the disk space of its mirror's payloads, if any


def merge_start_counts(
    layout: Layout, inventories: list[HostInventory], known_counts: Mapping[int, int]
) -> list[int]:
    """Return how often each node's process has started, up to the end of the epoch of `layout`.

    `known_counts` are by node, and may be out of date. All hosts start an epoch together, so a node
    that no inventory has is taken to have started in it if another node has.
    """
    counts = layout.start_counts or [0] * len(layout.node_names)
    current_counts = {
        node: count
        for inventory in inventories
        if inventory.epoch == layout.epoch
        for node, count in inventory.start_counts.items()
    }
    has_started = any(count > counts[node] for node, count in current_counts.items())
    return [
        max(count, known_counts.get(node, 0), current_counts.get(node, count + has_started))
        for node, count in enumerate(counts)
    ]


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


def _is_newest_epoch_confirmed(inventories: list[HostInventory]) -> bool:
    """An epoch that began without confirmed frames recomputes, which supersedes earlier ones."""
    epochs = [
        epoch for item in inventories for epoch in (*item.stores.values(), *item.mirrors.values())
    ]
    return any(item.confirmed_epoch >= max(epochs, default=0) for item in inventories)


def find_required_epoch(
    layout: Layout,
    has_started: bool,
    inventories: list[HostInventory],
    may_have_started: bool = False,
) -> int:
    """Return the last epoch whose clock may have started, given the epoch record of `layout`.

    A host's own record precedes the agreement, and is the only one on a single machine.
    `may_have_started` says that the epoch was deployed, and that the record may lack the agreement.
    The start is then ruled out only if a host with a replica still has the epoch's assignment.
    """
    names = set(map(layout.get_host_name, layout.list_replica_hosts()))
    is_installed = any(item.name in names and item.epoch == layout.epoch for item in inventories)
    has_started = (
        has_started
        or any(item.served_epoch >= layout.epoch for item in inventories)
        or (may_have_started and not is_installed)
    )
    return layout.epoch if has_started and layout.speed is not None else layout.required_epoch


def _list_replica_epochs(inventories: list[HostInventory], node: int) -> list[int]:
    return [
        replicas.get(node, NO_EPOCH)
        for item in inventories
        for replicas in (item.stores, item.mirrors)
    ]


def lacks_current_replica(
    layout: Layout, inventories: list[HostInventory], required_epoch: int
) -> bool:
    nodes = range(len(layout.node_names))
    return any(max(_list_replica_epochs(inventories, node)) < required_epoch for node in nodes)


def plan_epoch(
    layout: Layout,
    hosts: list[HostEntry],
    inventories: list[HostInventory],
    required_epoch: int,
    *,
    is_forced: bool = False,
) -> Layout:
    """Return the layout after `layout` on `hosts`, which hold `inventories`.

    Raise InputError if `hosts` omits a host that may have a node's only current replica. With
    `is_forced`, such a node continues from its newest replica instead, or else from an empty store.
    """
    nodes = range(len(layout.node_names))
    min_epochs = [required_epoch] * len(nodes)
    if is_forced:
        min_epochs = [min(required_epoch, max(_list_replica_epochs(inventories, n))) for n in nodes]
    store_hosts: list[list[int]] = [[] for _ in nodes]
    mirror_hosts: list[list[int]] = [[] for _ in nodes]
    for host, inventory in enumerate(inventories):
        for holders, epochs in ((store_hosts, inventory.stores), (mirror_hosts, inventory.mirrors)):
            for node, epoch in epochs.items():
                if epoch >= min_epochs[node] > NO_EPOCH:
                    holders[node].append(host)
    for node in nodes:
        # A node cannot run on a host with `voter_only`, but it can fetch a mirror from there.
        store_hosts[node] = [h for h in store_hosts[node] if not (hosts and hosts[h].voter_only)]
        is_held = store_hosts[node] or mirror_hosts[node]
        if layout.hosts and min_epochs[node] > NO_EPOCH and not (is_held or is_forced):
            _check_omitted_hosts(layout, hosts, node)
    return msgspec.structs.replace(
        relocate_nodes(layout, hosts, store_hosts, mirror_hosts),
        has_stores=min(min_epochs) > NO_EPOCH,
        required_epoch=min(min_epochs),
        has_confirmed_frames=layout.has_confirmed_frames or _is_newest_epoch_confirmed(inventories),
        is_forced=layout.is_forced or is_forced,
    )


def _check_omitted_hosts(layout: Layout, hosts: list[HostEntry], node: int) -> None:
    """If no holder of `node` is omitted, its replicas are lost, and the node will report that."""
    holders = layout.get_replica_hosts(node)
    names = {layout.get_host_name(h) for h in (*holders, *layout.get_previous_mirrors(node))}
    omitted = " and ".join(sorted(names - {host.name for host in hosts if not host.voter_only}))
    if omitted and not layout.mirror_hosts:
        raise InputError(
            f"the next epoch omits {omitted}, whose nodes cannot move because the run has no "
            "mirrors"
        )
    if omitted:
        raise InputError(
            f"the next epoch omits {omitted}, and no other host has a complete, current copy of "
            f"the store of node {layout.node_names[node]}; keep a host that has one until the run "
            "is in the state `running` again"
        )
