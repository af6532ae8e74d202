"""Finds outdated replicas by comparing the hosts' sequence numbers, without I/O.

Nodes may be running, so each caller reads a host after those with which it is compared.
"""

from collections.abc import Collection

import msgspec

from lighttime.cluster.placement.layout import Layout
from lighttime.store.history import History


class CommitExtents(msgspec.Struct, frozen=True):
    """By node: how far one host knows its log, as sequence numbers of frames."""

    stored: dict[int, int] = {}  # the last in its replicas
    acknowledged: dict[int, int] = {}  # the last on which a client or a neighbor may rely
    confirmed: dict[int, int] = {}  # the last that was durable on all replicas
    catch_up_targets: dict[int, int] = {}  # see `compute_catch_up_targets`
    has_old_disk_marker: bool = False  # see `needs_old_disk_marker`


def needs_old_disk_marker(own: History, confirmed: int, min_epoch: int, target: int) -> bool:
    """Return whether catching up with frame `confirmed` would erase the evidence of an old disk.

    `own` is the replica's history, and `target` its catch-up target. The marker then stands for
    that evidence until the host has read all its peers and recorded new targets.
    """
    is_complete = own.sequence > 0 and own.get_epoch() >= min_epoch
    return is_complete and confirmed > max(own.sequence, target)


def _has_old_disk(own: CommitExtents, others: Collection[CommitExtents]) -> bool:
    """One replica that lacks a confirmed frame shows that all of its host's may be outdated."""
    return own.has_old_disk_marker or any(
        sequence > own.stored.get(node, sequence)
        for item in others
        for node, sequence in item.confirmed.items()
    )


def compute_catch_up_targets(
    own: CommitExtents, peers: Collection[CommitExtents]
) -> dict[int, int]:
    """Return, by node, the frame that the host's replica must reach before it suffices alone.

    Catching up destroys the evidence of an old disk, so the host first records these durably.
    """
    targets = dict(own.catch_up_targets)
    for peer in peers if _has_old_disk(own, peers) else ():
        for node, sequence in peer.stored.items():
            targets[node] = max(sequence, targets.get(node, 0))
    return targets


def _list_suspect_nodes(own: CommitExtents, others: Collection[CommitExtents]) -> set[int]:
    if _has_old_disk(own, others):
        return set(own.stored)
    targets = own.catch_up_targets
    return {node for node, sequence in own.stored.items() if sequence < targets.get(node, 0)}


def describe_outdated_store(
    layout: Layout, witnesses: dict[str, CommitExtents], sources: dict[str, CommitExtents]
) -> str:
    """Return "" unless the nodes, continuing from `sources`, may undo what `witnesses` show.

    Both are by host name. A witness that is also a source is left to the nodes, which ask it.
    """
    for name in sorted(witnesses.keys() - sources.keys()):
        for node, sequence in witnesses[name].acknowledged.items():
            if sequence > max((item.stored.get(node, 0) for item in sources.values()), default=0):
                return (
                    f"the hosts file omits {name}, which knows of later commits of node "
                    f"{layout.node_names[node]} than the listed hosts have; list it too"
                )
    for name, extents in sorted(sources.items()):
        nodes = _list_suspect_nodes(extents, witnesses.values())
        if nodes := nodes.difference(*(sources[other].stored for other in sources.keys() - {name})):
            return (
                f"host {name} has an old disk, and no other listed host has a copy of the store of "
                f"node {layout.node_names[min(nodes)]}; list a host that has a current one, or use "
                "`resume --force`"
            )
    return ""


def list_shared_nodes(layout: Layout, host: int, has_started: bool) -> dict[int, list[int]]:
    """Return, by other host, the nodes of which both it and `host` have a replica.

    The result is empty if no replica can be outdated, or if that is permitted.
    """
    shared_nodes: dict[int, list[int]] = {}
    if layout.is_forced or not (has_started or layout.has_stores):
        return shared_nodes
    for node in range(len(layout.mirror_hosts)):
        hosts = set(layout.get_replica_hosts(node))
        hosts.update([] if has_started else layout.get_previous_mirrors(node))
        for peer in sorted(hosts - {host}) if host in hosts else ():
            shared_nodes.setdefault(peer, []).append(node)
    return shared_nodes
