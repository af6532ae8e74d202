"""Keeps the captures and logs that nodes wrote on earlier hosts, and deletes only what it has."""

import contextlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.launch.run_daemons import RunDaemons
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.result_files import get_earlier_path, list_node_files
from lighttime.cluster.manifest import Manifest, RunError, read_manifest, update_manifest
from lighttime.cluster.placement.layout import Layout
from lighttime.plan.file_system import sync_path
from lighttime.scenario.run_config_files import load_run_config
from lighttime.store.file_io import create_directory
from lighttime.transport.cluster_key import read_key


def preserve_downloads(directory: Path, layout: Layout) -> None:
    """Call this before each collection: a failover may have moved nodes since the last one."""
    previous_names = read_manifest(directory).collected_node_hosts
    names = list(map(layout.get_host_name, layout.node_hosts))
    state, has_captures = HostState(directory, layout.run_id), layout.speed is not None
    for name in set(previous_names):
        nodes = [n for n, item in enumerate(previous_names) if item == name != names[n]]
        for path in list_node_files(state, layout, nodes, has_captures=has_captures):
            target = get_earlier_path(path, name)
            create_directory(target.parent)
            path.replace(target)
            sync_path(target.parent)
            sync_path(path.parent)
    update_manifest(directory, collected_node_hosts=names)


def collect_removed_hosts(directory: Path, manifest: Manifest) -> list[str]:
    """Collect from the hosts outside the epoch. Return the names of those that keep their files.

    An operator has retired a host, so that one is asked only for captures that cannot be repeated.
    """
    layout = manifest.layout
    hosts = layout.lost_hosts
    if layout.retired_hosts and layout.speed and load_run_config(directory / "input").capture:
        hosts = layout.list_copy_holders()[len(layout.hosts) :]
    if not hosts:
        return []

    def collect_host(name: str) -> bool:
        with contextlib.suppress(OSError, RunError):
            if daemon := daemons.get(name):
                status = daemon.get_status()
                # Only a host of the epoch has its assignment, so this is that host's old address.
                if (status.epoch, status.epoch_id) != (layout.epoch, layout.epoch_id):
                    daemon.collect_earlier_files(directory, None)
                return True
        return False

    names = [host.name for host in hosts]
    with contextlib.ExitStack() as resources, ThreadPoolExecutor(len(hosts)) as executor:
        daemons = RunDaemons(resources, manifest, hosts, read_key(Path(manifest.key_file))).daemons
        results = zip(names, executor.map(collect_host, names), strict=True)
        return [name for name, is_collected in results if not is_collected]


def describe_uncollected_hosts(manifest: Manifest) -> list[str]:
    directories = {host.name: host.directory or "" for host in manifest.layout.retired_hosts}
    directories |= manifest.host_directories
    return [
        f"host {name} could not be collected, so any logs and captures remain there, in "
        f"{Path(directories.get(name, ''), 'runs', manifest.layout.run_id)}"
        for name in manifest.uncollected_hosts
    ]


def remove_collected_files(manifest: Manifest, deployment: Deployment) -> None:
    """Delete the run on the members that were collected, and that answer."""
    deployment.remove_run(manifest.uncollected_hosts)
    hosts = [h for h in manifest.layout.lost_hosts if h.name not in manifest.uncollected_hosts]
    with contextlib.ExitStack() as resources:
        key = read_key(Path(manifest.key_file))
        for daemon in RunDaemons(resources, manifest, hosts, key).daemons.values():
            with contextlib.suppress(OSError, RunError):
                daemon.remove_run()
