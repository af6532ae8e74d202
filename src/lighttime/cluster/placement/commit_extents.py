"""Decides from the hosts' replicas whether a disk is old and an epoch may begin, without I/O.

Nodes may be running, so each caller reads a host after those with which it is compared.
"""

from collections.abc import Collection, Iterable
from typing import Final

import msgspec
from msgspec.structs import replace

from lighttime.cluster.placement.layout import Layout
from lighttime.store.history import History, find_missing_frame
from lighttime.store.identity import NO_EPOCH
from lighttime.store.interface import NO_FRAME, FrameId
from lighttime.store.quorum import (
    ReplicaState,
    find_confirmed_sequence,
    has_read_quorum,
    is_rolled_back,
)

_REMEDY: Final = "list a host that has a current one, or use `resume --force`"


class CommitExtents(msgspec.Struct, frozen=True):
    """By node: how far one host knows its log."""

    min_epoch: int = NO_EPOCH
    replicas: dict[int, list[ReplicaState]] = {}  # those that were complete in `min_epoch`
    acknowledged: dict[int, int] = {}  # the last frame on which a client or a neighbor may rely
    unverified_nodes: set[int] = set()  # their replicas have no version in a `RestoreGuard`
    # The highest `ReplicaState.acknowledged_sequence`, even of a deleted or outdated replica.
    retained_sequences: dict[int, int] = {}
    # The last confirmed frame of each replica, whatever its epoch, and those of the watermarks.
    confirmed_frames: dict[int, list[FrameId]] = {}
    witnessed_frames: dict[int, list[FrameId]] = {}
    rollback: str = ""  # a result of `describe_lost_commit` that the host has recorded
    # Of its assignment.
    epoch: int = NO_EPOCH
    epoch_id: str = ""
    is_forced: bool = False

    def get_sequence(self, node: int) -> int:
        return max((item.history.sequence for item in self.replicas.get(node, [])), default=0)

    def list_replicas(self) -> list[tuple[int, ReplicaState]]:
        return [(node, item) for node, items in self.replicas.items() for item in items]

    def has_suspects(self) -> bool:
        return any(item.is_suspect for items in self.replicas.values() for item in items)


def has_old_disk(own: CommitExtents, peers: Collection[CommitExtents]) -> bool:
    """One restored replica shows that all unverified ones of its host may be backups."""
    return own.has_suspects() or any(
        is_rolled_back(replica, find_confirmed_sequence(peer.replicas.get(node, [])))
        for node, replicas in own.replicas.items()
        for replica in replicas
        for peer in peers
    )


def find_confirmed_frame(history: History, watermark: FrameId = NO_FRAME) -> FrameId:
    """Return the last frame of `history` that it or its store's `watermark` shows as confirmed."""
    frame = history.identify_frame(history.confirmed_sequence)
    return max(frame, watermark) if history.has_frame(watermark) else frame


def _select_newest_histories(replicas: Iterable[tuple[int, ReplicaState]]) -> dict[int, History]:
    items = sorted(replicas, key=lambda item: item[1].history.get_version())
    return {node: replica.history for node, replica in items}


def select_store_histories(layout: Layout, hosts: dict[str, CommitExtents]) -> dict[int, History]:
    """Return, by node, the history of its store in the epoch of `layout`."""
    return _select_newest_histories(
        (node, replica)
        for node, host in enumerate(layout.node_hosts)
        for replica in hosts[layout.get_host_name(host)].replicas.get(node, [])
        if replica.is_store
    )


def list_later_hosts(
    own: CommitExtents, hosts: dict[str, CommitExtents]
) -> dict[str, dict[int, History]]:
    """Return the `hosts` whose unforced epoch follows or rivals that of `own`.

    Each has, by node, a history of that epoch, which must include all confirmed frames of `own`.
    """
    return {
        name: _select_newest_histories(
            (node, replica)
            for node, replica in extents.list_replicas()
            if replica.is_complete(extents.epoch)
        )
        for name, extents in hosts.items()
        if extents.epoch >= own.epoch and extents.epoch_id != own.epoch_id and not extents.is_forced
    }


def describe_lost_commit(
    layout: Layout, witnesses: dict[str, CommitExtents], histories: dict[int, History]
) -> str:
    """Return "" unless one of `histories`, which are by node, lacks a confirmed frame.

    The commits of a forced epoch bind no other.
    """
    for name, extents in sorted(witnesses.items()):
        if extents.is_forced:
            continue
        if extents.rollback:
            return extents.rollback
        for node, history in sorted(histories.items()):
            frames = extents.confirmed_frames.get(node, []) + extents.witnessed_frames.get(node, [])
            if frame := find_missing_frame(history, frames):
                return (
                    f"the histories of node {layout.node_names[node]} have diverged: host {name} "
                    f"knows of its confirmed log frame {frame.sequence}, which its replica of "
                    f"epoch {history.get_epoch()} lacks, so a disk was restored from a backup and "
                    "bundles may be lost or repeated. No replica is overwritten; `resume --force` "
                    "without that host continues, but the audit cannot pass"
                )
    return ""


def list_diverged_nodes(extents: CommitExtents, hosts: Iterable[CommitExtents]) -> list[int]:
    """Return the nodes whose newest replica on `hosts` lacks a confirmed frame of `extents`."""
    histories = _select_newest_histories(item for host in hosts for item in host.list_replicas())
    return [
        node
        for node, history in sorted(histories.items())
        if find_missing_frame(history, extents.confirmed_frames.get(node, []))
    ]


def describe_outdated_store(
    layout: Layout,
    witnesses: dict[str, CommitExtents],
    sources: dict[str, CommitExtents],
    former_hosts: dict[str, CommitExtents] | None = None,
) -> str:
    """Return "" unless the nodes, continuing from `sources`, may undo a confirmed commit.

    All are by host name; `former_hosts` are in neither epoch. The watermarks of a source are left
    to the nodes, which ask it, and so is a node of which no source has a replica.
    """
    histories = _select_newest_histories(
        item for extents in sources.values() for item in extents.list_replicas()
    )
    listed = {
        name: replace(witnesses[name], witnessed_frames={})
        for name in witnesses.keys() & sources.keys()
    }
    return _describe_unread_commits(layout, witnesses, sources) or describe_lost_commit(
        layout, witnesses | listed | (former_hosts or {}), histories
    )


def _describe_unread_commits(
    layout: Layout, witnesses: dict[str, CommitExtents], sources: dict[str, CommitExtents]
) -> str:
    for name in sorted(witnesses.keys() - sources.keys()):
        for node, sequence in witnesses[name].acknowledged.items():
            if sequence > max((item.get_sequence(node) for item in sources.values()), default=0):
                return (
                    f"the next epoch omits {name}, which knows of later commits of node "
                    f"{layout.node_names[node]} than the listed hosts have; list it too"
                )
    min_epoch = max((item.min_epoch for item in sources.values()), default=NO_EPOCH)
    holders: dict[int, list[tuple[str, ReplicaState]]] = {}
    for name, extents in sorted(sources.items()):
        is_old = has_old_disk(extents, witnesses.values())
        for node, replicas in extents.replicas.items():
            if is_old and node in extents.unverified_nodes:
                replicas = [replace(replica, is_suspect=True) for replica in replicas]
            holders.setdefault(node, []).extend((name, replica) for replica in replicas)
    for node, items in sorted(holders.items()) if min_epoch > NO_EPOCH else ():
        replicas = [replica for _, replica in items]
        if not has_read_quorum(replicas, min_epoch):
            return _describe_missing_quorum(layout.node_names[node], items)
        for name, extents in sorted(witnesses.items()):
            record = ReplicaState(acknowledged_sequence=extents.retained_sequences.get(node, 0))
            if not has_read_quorum([*replicas, record], min_epoch):
                return (
                    f"host {name} has acknowledged later commits of node {layout.node_names[node]} "
                    f"than the listed hosts have, so their disks may be old; {_REMEDY}"
                )
    return ""


def _describe_missing_quorum(node_name: str, holders: list[tuple[str, ReplicaState]]) -> str:
    if names := [name for name, replica in holders if replica.is_suspect]:
        return (
            f"host {names[0]} has an old disk, and no other listed host has a copy of the store of "
            f"node {node_name} with all its commits; {_REMEDY}"
        )
    return (
        f"the mirror of node {node_name} on host {holders[0][0]} may lag, and the listed hosts "
        f"have no copy of its store or of its other mirror; {_REMEDY}"
    )
