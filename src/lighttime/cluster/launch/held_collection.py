"""Fetches the client bundles of an ended or failed run from its hosts."""

import contextlib
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from lighttime.client.held_bundles import describe_export_damage
from lighttime.cluster.launch.provisioning import hold_daemons
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.manifest import Manifest, RunError, get_lock_path, read_manifest
from lighttime.cluster.remote.remote_host import RemoteHost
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
    manifest = read_manifest(run_directory)
    layout, target = manifest.layout, directory or run_directory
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
                with hold_file_lock(get_lock_path(run_directory, "audit")):
                    reads_mirrors = node_hosts is layout.mirror_hosts
                    _fetch_from_host(manifest, host, host_nodes, target, reads_mirrors)
            except (OSError, InputError, RunError) as error:
                problems.append(f"{run_directory}: cannot fetch the hosts' stores: {error}")
    return list(dict.fromkeys(problems))
