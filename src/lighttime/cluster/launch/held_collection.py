"""Fetches the client bundles of an ended or failed run from its hosts."""

import contextlib
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Final, NamedTuple

from lighttime.client.held_bundles import describe_export_damage, lacks_payloads, restore_payloads
from lighttime.cluster.launch.failover_follower import read_latest_manifest
from lighttime.cluster.launch.provisioning import hold_daemons
from lighttime.cluster.local.inventory import ReplicaVersion
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.manifest import Manifest, RunError, get_lock_path, open_run
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.plan.directory_pin import restore_paths
from lighttime.plan.errors import InputError
from lighttime.transport.cluster_key import read_key

_HOST_ERRORS: Final = (OSError, InputError, RunError)


class _Source(NamedTuple):
    host: int
    is_mirror: bool


@contextlib.contextmanager
def _connect_host(manifest: Manifest, host: int) -> Iterator[RemoteHost]:
    entry, key = manifest.layout.hosts[host], read_key(Path(manifest.key_file))
    with contextlib.ExitStack() as resources:
        hold_daemons(resources, [entry], key)
        yield resources.enter_context(
            contextlib.closing(RemoteHost(entry, key, manifest.layout.run_id))
        )


def _list_sources(manifest: Manifest, problems: list[str]) -> list[list[_Source]]:
    """Return each node's replicas, newest first. Append the errors of the hosts to `problems`.

    The assigned store is the newest only once the run has closed. Before, it may be a backup, and
    a node may have moved without its replicas. One of two mirrors may lag or have been replaced.
    """
    layout = manifest.layout
    replicas: list[tuple[int, ReplicaVersion]] = []
    is_assigned_newest = manifest.closed_nodes and not layout.second_mirror_hosts
    for host in range(0 if is_assigned_newest else len(layout.hosts)):
        try:
            with _connect_host(manifest, host) as remote:
                replicas += [(host, replica) for replica in remote.list_replicas()]
        except _HOST_ERRORS as error:
            problems.append(str(error))
    replicas.sort(key=lambda item: (item[1].version, not item[1].is_mirror), reverse=True)
    sources: list[list[_Source]] = [[] for _ in layout.node_names]
    for host, replica in replicas:
        sources[replica.node].append(_Source(host, replica.is_mirror))
    for is_mirror, hosts in ((False, layout.node_hosts), (True, layout.mirror_hosts)):
        for node, host in enumerate(hosts):
            if _Source(host, is_mirror) not in sources[node]:
                sources[node].append(_Source(host, is_mirror))
    return sources


def fetch_held_bundles(
    run_directory: Path, nodes: Iterable[int], directory: Path | None = None
) -> list[str]:
    """Replace the missing or damaged files of `nodes` in `directory`, by default `run_directory`.

    Each node's newest readable replica supplies them. Return the errors of the hosts.
    """
    with open_run(run_directory, None) as (pinned_directory, manifest):
        lock_path = get_lock_path(pinned_directory, "audit")
        errors = _fetch_from_hosts(manifest, nodes, directory or pinned_directory, lock_path)
    return [
        f"{run_directory}: cannot fetch the hosts' stores: {restore_paths(error, run_directory)}"
        for error in dict.fromkeys(errors)
    ]


def _fetch_from_hosts(
    manifest: Manifest, nodes: Iterable[int], target: Path, lock_path: Path
) -> list[str]:
    problems: list[str] = []
    if not manifest.layout.hosts:
        return problems
    manifest = read_latest_manifest(manifest)
    sources, has_ended = _list_sources(manifest, problems), bool(manifest.closed_nodes)

    def fetch_next_replicas(selected_nodes: list[int], directory: Path) -> None:
        nodes_by_source = defaultdict(list)
        for node in selected_nodes:
            nodes_by_source[sources[node].pop(0)].append(node)
        for source, source_nodes in nodes_by_source.items():
            try:
                with hold_file_lock(lock_path), _connect_host(manifest, source.host) as remote:
                    remote.collect_held_bundles(
                        directory, source_nodes, has_ended=has_ended, reads_mirrors=source.is_mirror
                    )
            except _HOST_ERRORS as error:
                problems.append(str(error))

    pending = nodes = list(nodes)
    while pending := [n for n in pending if sources[n] and describe_export_damage(target, n)]:
        fetch_next_replicas(pending, target)
    # The nodes of an ended run have repaired their stores. An older replica supplies only payloads.
    for node in nodes:
        while sources[node] and lacks_payloads(target, node, ignores_damaged=has_ended):
            with tempfile.TemporaryDirectory(dir=target) as name:
                fetch_next_replicas([node], Path(name))
                if not describe_export_damage(Path(name), node):
                    with hold_file_lock(lock_path):
                        restore_payloads(target, Path(name), node)
    return problems
