"""Decides from the hosts' heartbeats whether a run needs another epoch, without I/O."""

from collections import Counter
from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.host import HostStatus
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.cluster.placement.witnesses import list_recording_witnesses


class Heartbeat(msgspec.Struct, frozen=True):
    """What a daemon or launcher knows. The default is that of a daemon without the active run."""

    known_epoch: int = -1  # the latest that it knows to be chosen
    active_epoch_id: str = ""  # of the epoch whose nodes it runs
    is_proposing: bool = False
    silent_names: frozenset[str] = frozenset()  # no answer for `failover_timeout`
    steady_names: frozenset[str] = frozenset()  # every answer for `failover_timeout`


def list_needed_hosts(layout: Layout) -> set[str]:
    """Return the names of the hosts without which some node cannot advance."""
    indexes = {*layout.list_replica_hosts(), *list_recording_witnesses(layout)}
    return set(map(layout.get_host_name, indexes))


def _find_disconnected_hosts(layout: Layout, heartbeats: Mapping[str, Heartbeat]) -> set[str]:
    """Return few hosts without which all others reach each other, in both directions."""
    names = [host.name for host in layout.hosts]
    needed_names = list_needed_hosts(layout)
    node_counts = Counter(map(layout.get_host_name, layout.node_hosts))
    links = {
        frozenset((name, other))
        for name, heartbeat in heartbeats.items()
        for other in heartbeat.silent_names.intersection(names)
    }
    removed_names = set()
    while broken_names := {name for link in links if link.issubset(names) for name in link}:
        # A launcher's link breaks a tie, but does not remove a host by itself.
        link_counts = Counter(name for link in links for name in link)
        *_, name = max(
            (
                *(link_counts[name], name not in needed_names, name not in heartbeats),
                *(-node_counts[name], names.index(name), name),
            )
            for name in broken_names
        )
        removed_names.add(name)
        links = {link for link in links if name not in link}
    return removed_names


def select_hosts(layout: Layout, heartbeats: Mapping[str, Heartbeat]) -> list[HostEntry]:
    """Return the hosts that are connected: those of `layout`, and then the ones that returned.

    `heartbeats` has, by name, the caller's own and those of the voters that answer it now.
    """
    removed_names = _find_disconnected_hosts(layout, heartbeats)
    hosts = [host for host in layout.hosts if host.name not in removed_names]
    observers = [heartbeats.get(host.name, Heartbeat()) for host in hosts]
    return hosts + [
        host
        for host in layout.lost_hosts
        if host.name in heartbeats and all(host.name in item.steady_names for item in observers)
    ]


def describe_minority(layout: Layout, voter_names: set[str]) -> str:
    """Say which voters a failover needs beside `voter_names`, or return "" if they suffice."""
    record = EpochRecord(layout)
    if record.has_majority(voter_names):
        return ""
    voters, directory_name = record.list_voters(), layout.directory.get_voter_name()
    missing = [
        "a launcher of the original run directory" if name == directory_name else f"host {name}"
        for name in voters
        if name not in voter_names
    ]
    return (
        f"it needs {len(voters) // 2 + 1} of {len(voters)} voters, and lacks {'; '.join(missing)}"
    )


def needs_other_hosts(layout: Layout, hosts: list[HostEntry]) -> bool:
    """A silent host that no node needs stays a voter, because a new epoch restarts all nodes."""
    names = {host.name for host in hosts}
    return not list_needed_hosts(layout) <= names <= {host.name for host in layout.hosts}


def limit_added_hosts(
    layout: Layout, hosts: list[HostEntry], voter_names: set[str]
) -> list[HostEntry]:
    """Drop returned hosts until `voter_names` are a majority of the next epoch too.

    A returned host may have an old or empty disk, and counts only once that majority confirms it.
    """
    lost_names = {host.name for host in layout.lost_hosts}
    hosts = list(hosts)
    while hosts[-1].name in lost_names:
        if EpochRecord(replace(layout, hosts=hosts)).has_majority(voter_names):
            break
        hosts.pop()
    return sorted(hosts, key=lambda host: host.voter_only)


def is_failover_due(layout: Layout, hosts: list[HostEntry], statuses: list[HostStatus]) -> bool:
    """Return whether `hosts`, which have `statuses`, may and must begin a new epoch.

    They may not if the run has failed, or a launcher has ended its processes.
    """
    current = [status for status in statuses if status.epoch == layout.epoch]
    if any(status.failure or not (status.is_active or status.is_standby) for status in current):
        return False
    active_count = sum(status.is_active for status in current)
    return needs_other_hosts(layout, hosts) or active_count < len(hosts)


def identify_failover(layout: Layout, next_layout: Layout, epoch_id: str) -> Layout:
    """Mark `next_layout` as a failover of `layout`. The run directory keeps its vote."""
    names = {host.name for host in next_layout.hosts}
    return replace(
        next_layout,
        epoch_id=epoch_id,
        base_epoch_id=layout.base_epoch_id or layout.epoch_id,
        lost_hosts=[host for host in layout.list_members() if host.name not in names],
    )
