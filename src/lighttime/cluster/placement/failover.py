"""Decides from the hosts' heartbeats whether a run needs another epoch, without I/O."""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import Final

import msgspec
from msgspec.structs import replace

from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.host import HostStatus
from lighttime.cluster.placement.epochs import HostInventory, lacks_current_replica
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.cluster.placement.witnesses import list_recording_witnesses
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError

MAX_AWAITED_TIMEOUT: Final = 60 * SECOND  # `stop` and `resume` do not wait for a later failover


class Heartbeat(msgspec.Struct, frozen=True):
    """What a daemon or launcher knows. The default is that of a daemon without the active run."""

    known_epoch: int = -1  # the latest that it knows to be chosen
    active_epoch_id: str = ""  # of the epoch whose nodes it runs
    is_proposing: bool = False
    awaited_names: frozenset[str] = frozenset()  # the clock, a commit or a recovery waits for them
    silent_names: frozenset[str] = frozenset()  # no answer for `failover_timeout`
    steady_names: frozenset[str] = frozenset()  # every answer for `failover_timeout`
    start_counts: dict[int, int] = {}  # by node of its own, so that they outlast its disk


def list_awaited_hosts(heartbeats: Mapping[str, Heartbeat]) -> set[str]:
    return {name for heartbeat in heartbeats.values() for name in heartbeat.awaited_names}


def list_uninformed_hosts(
    layout: Layout, name: str, heartbeats: Mapping[str, Heartbeat]
) -> list[HostEntry]:
    """Return the hosts to which the site `name` announces the epoch of `layout`.

    An omitted host has no heartbeat, so one daemon keeps telling it.
    """
    if not layout.has_voters() or layout.is_forced:
        return []
    names = {other for other, item in heartbeats.items() if item.known_epoch < layout.epoch}
    is_first = name == layout.get_host_name(layout.node_hosts[0])
    hosts = [host for host in layout.list_members() if host.name in names and host.name != name]
    return hosts + (layout.retired_hosts if is_first else [])


def _list_needed_hosts(layout: Layout, awaited_names: Collection[str]) -> set[str]:
    """Return the names of the hosts without which some node cannot advance."""
    indexes = {*layout.list_essential_hosts(), *list_recording_witnesses(layout)}
    return {h.name for i, h in enumerate(layout.hosts) if i in indexes or h.name in awaited_names}


def _find_disconnected_hosts(layout: Layout, heartbeats: Mapping[str, Heartbeat]) -> set[str]:
    """Return few hosts without which all others reach each other, in both directions."""
    names = [host.name for host in layout.hosts]
    needed_names = _list_needed_hosts(layout, ())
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


def needs_other_hosts(
    layout: Layout, hosts: list[HostEntry], awaited_names: Collection[str] = ()
) -> bool:
    """A new epoch restarts all nodes, so a silent host that no node needs stays a voter.

    It does not if one more loss would end the majority, which a new epoch of `hosts` would survive.
    """
    names, record = {host.name for host in hosts}, EpochRecord(layout)
    voter_names = {*names, layout.directory.get_voter_name()}
    is_fragile = len(hosts) > 2 and not record.has_majority(voter_names - {hosts[0].name})
    needed_names = _list_needed_hosts(layout, awaited_names)
    return is_fragile or not needed_names <= names <= {host.name for host in layout.hosts}


def is_failover_expected(layout: Layout, statuses: list[HostStatus]) -> bool:
    """Return whether the hosts that answer, with a launcher, can fail over soon enough to await."""
    names = {layout.directory.get_voter_name(), *(status.host_name for status in statuses)}
    return layout.failover_timeout <= MAX_AWAITED_TIMEOUT and EpochRecord(layout).has_majority(
        names
    )


def can_attach_launcher(layout: Layout, statuses: list[HostStatus]) -> bool:
    """Return whether the run continues without an operator, although some hosts do not answer."""
    answers = [status for status in statuses if not status.connection_error]
    names = {status.host_name for status in answers}
    is_live = all(
        status.epoch == layout.epoch
        and (status.is_active or status.is_standby)
        and not status.failure
        for status in answers
    )
    is_redundant = _list_needed_hosts(layout, ()) <= names and all(
        status.has_supervisor and (layout.speed is None or status.elapsed_time is not None)
        for status in answers
    )
    return is_live and (is_redundant or is_failover_expected(layout, statuses))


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


def is_failover_due(
    layout: Layout,
    hosts: list[HostEntry],
    statuses: list[HostStatus],
    awaited_names: Collection[str] = (),
) -> bool:
    """Return whether `hosts`, which have `statuses`, may and must begin a new epoch.

    They may not if the run has failed, or a launcher has ended its processes.
    """
    current = [status for status in statuses if status.epoch == layout.epoch]
    if any(status.failure or not (status.is_active or status.is_standby) for status in current):
        return False
    active_count = sum(status.is_active for status in current)
    return needs_other_hosts(layout, hosts, awaited_names) or active_count < len(hosts)


def check_replicas(layout: Layout, inventories: list[HostInventory], required_epoch: int) -> None:
    """Unlike `resume`, a failover waits for a missing store, because its disk may yet return."""
    if lacks_current_replica(layout, inventories, required_epoch):
        raise InputError(
            "no connected host has a current copy of every store; restore a host or its disk"
        )


def identify_failover(layout: Layout, next_layout: Layout, epoch_id: str) -> Layout:
    """Mark `next_layout` as a failover of `layout`. The run directory keeps its vote."""
    names = {host.name for host in next_layout.hosts}
    return replace(
        next_layout,
        epoch_id=epoch_id,
        base_epoch_id=layout.base_epoch_id or layout.epoch_id,
        lost_hosts=[host for host in layout.list_members() if host.name not in names],
    )
