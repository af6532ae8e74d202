"""Fetches the client bundles of an ended or failed run from its hosts."""

import contextlib
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from lighttime.client.held_bundles import describe_export_damage
from lighttime.cluster.launch.provisioning import hold_daemons
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.manifest import Manifest, RunError, get_lock_path, open_run
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.plan.directory_pin import restore_paths
from lighttime.plan.errors import InputError
from lighttime.transport.cluster_key import read_key


def _fetch_from_host(
    manifest: Manifest, host: int, nodes: list[int], directory: Path, reads_mirrors: bool
) -> None:
    entry, key = manifest.layout.hosts[host], read_key(Path(manifest.key_file))
    with contextlib.ExitStack() as resources:
        hold_daemons(resources, [entry], key)
        remote = RemoteHost(entry, key, manifest.layout.run_id)
        resources.callback(remote.close)
        remote.collect_held_bundles(
            directory, nodes, has_ended=bool(manifest.closed_nodes), reads_mirrors=reads_mirrors
        )


def fetch_held_bundles(
    run_directory: Path, nodes: Iterable[int], directory: Path | None = None
) -> list[str]:
    """Replace the missing or damaged files of `nodes` in `directory`, by default `run_directory`.

    A node's mirror supplies what its own host cannot. Return the errors of the hosts.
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
    layout = manifest.layout
    problems: list[str] = []
    if not layout.hosts:
        return problems
    sources = (
        [layout.node_hosts, layout.mirror_hosts] if layout.mirror_hosts else [layout.node_hosts]
    )
    for node_hosts in sources:
        nodes = [node for node in nodes if describe_export_damage(target, node)]
        nodes_by_host = defaultdict(list)
        for node in nodes:
            nodes_by_host[node_hosts[node]].append(node)
        for host, host_nodes in nodes_by_host.items():
            try:
                with hold_file_lock(lock_path):
                    reads_mirrors = node_hosts is layout.mirror_hosts
                    _fetch_from_host(manifest, host, host_nodes, target, reads_mirrors)
            except (OSError, InputError, RunError) as error:
                problems.append(str(error))
    return problems
