"""Compares an epoch's stores with the hosts that its nodes never ask, such as removed ones."""

import contextlib
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

from lighttime.cluster.errors import RunError
from lighttime.cluster.launch.run_daemons import RunDaemons, list_former_directories
from lighttime.cluster.manifest import Manifest
from lighttime.cluster.placement.commit_extents import (
    CommitExtents,
    describe_lost_commit,
    list_later_hosts,
    select_store_histories,
)
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.transport.cluster_key import read_key

ResultT = TypeVar("ResultT")


def _ask_hosts(
    hosts: Iterable[HostEntry], key: bytes, run_id: str, request: Callable[[RemoteHost], ResultT]
) -> dict[str, ResultT]:
    """Return the results by name, without the hosts that do not answer."""
    results: dict[str, ResultT] = {}

    def ask_host(entry: HostEntry) -> None:
        daemon = RemoteHost(entry, key, run_id)
        with contextlib.closing(daemon), contextlib.suppress(OSError, RunError):
            results[entry.name] = request(daemon)

    entries = list(hosts)
    with ThreadPoolExecutor(max(1, len(entries))) as executor:
        list(executor.map(ask_host, entries))
    return results


def read_holder_extents(
    hosts: Iterable[HostEntry], key: bytes, run_id: str, min_epoch: int
) -> dict[str, CommitExtents]:
    return _ask_hosts(hosts, key, run_id, lambda host: host.get_commit_extents(min_epoch, None))


def _read_former_directories(
    layout: Layout, entries: list[HostEntry], key: bytes
) -> dict[str, CommitExtents]:
    """`entries` are of `list_former_directories`."""

    def read_directory(host: RemoteHost) -> CommitExtents:
        return host.get_commit_extents(layout.epoch, None, host.entry.directory or "")

    return _ask_hosts(entries, key, layout.run_id, read_directory)


def record_rollback(hosts: Iterable[HostEntry], key: bytes, run_id: str, reason: str) -> bool:
    """Fail the run on `hosts`, until `resume --force`. Return whether any of them has answered."""
    return bool(_ask_hosts(hosts, key, run_id, lambda host: host.record_rollback(reason)))


def compare_closed_stores(manifest: Manifest) -> tuple[str, set[str]]:
    """Return which confirmed commit the closed stores lack, or "", and the silent removed hosts.

    Raise ConnectionError unless all hosts with nodes answer.
    """
    layout = manifest.layout
    hosts = layout.list_copy_holders()
    paths = manifest.host_directories
    has_witness = len(hosts) > 1 or bool(list_former_directories(manifest, hosts, paths))
    if not layout.has_voters() or layout.is_forced or not has_witness:
        return "", set()
    key = read_key(Path(manifest.key_file))
    with contextlib.ExitStack() as resources:
        former_hosts = RunDaemons(resources, manifest, hosts[len(layout.hosts) :], key)
        hosts = [*layout.hosts, *(daemon.entry for daemon in former_hosts.daemons.values())]
        witnesses = read_holder_extents(hosts, key, layout.run_id, layout.epoch)
        entries = list_former_directories(manifest, hosts, paths | former_hosts.paths)
        witnesses |= _read_former_directories(layout, entries, key)
    if names := set(map(layout.get_host_name, layout.node_hosts)) - witnesses.keys():
        raise ConnectionError(f"host {min(names)} did not list its commits")
    reason = describe_lost_commit(layout, witnesses, select_store_histories(layout, witnesses))
    return reason, {host.name for host in layout.lost_hosts} - witnesses.keys()


def compare_with_later_epoch(
    layout: Layout, name: str, own: CommitExtents, hosts: list[HostEntry], key: bytes
) -> set[int]:
    """Fail those `hosts` that have superseded `layout` if they lack a commit of `own`.

    Return the nodes whose comparison is final. `own` is of the host `name`, whose nodes have ended.
    """
    extents = read_holder_extents(hosts, key, layout.run_id, layout.epoch)
    compared_nodes: set[int] = set()
    later_hosts = list_later_hosts(own, extents)
    for histories in later_hosts.values():
        if reason := describe_lost_commit(layout, {name: own}, histories):
            entries = [host for host in hosts if host.name in later_hosts]
            is_recorded = record_rollback(entries, key, layout.run_id, reason)
            return set(range(len(layout.node_names) if is_recorded else 0))
        compared_nodes.update(histories)
    return compared_nodes
