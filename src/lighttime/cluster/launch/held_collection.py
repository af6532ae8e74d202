"""Fetches the client bundles of an ended or failed run from its hosts."""

import contextlib
import tempfile
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Final, NamedTuple

from lighttime.client.held_bundles import describe_export_damage, lacks_payloads, restore_payloads
from lighttime.cluster.launch.failover_follower import read_latest_manifest
from lighttime.cluster.launch.run_daemons import RunDaemons, list_former_directories
from lighttime.cluster.local.inventory import ReplicaVersion
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.manifest import Manifest, RunError, get_lock_path, open_run
from lighttime.cluster.placement.commit_extents import CommitExtents, list_diverged_nodes
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.plan.directory_pin import restore_paths
from lighttime.plan.errors import InputError
from lighttime.store.identity import NO_EPOCH
from lighttime.transport.cluster_key import read_key

_HOST_ERRORS: Final = (OSError, InputError, RunError)
_DIVERGED_PREFIX: Final = "diverged-"


class _Source(NamedTuple):
    host_name: str
    is_mirror: bool


class _Replicas:
    """Downloads from the replicas on all hosts that may have one, each node's newest first."""

    def __init__(
        self, resources: contextlib.ExitStack, manifest: Manifest, lock_path: Path
    ) -> None:
        self._lock_path = lock_path
        layout, key = manifest.layout, read_key(Path(manifest.key_file))
        members = RunDaemons(resources, manifest, layout.list_members(), key)
        # These start last, since a retired entry may be a member's disk under an earlier login.
        retired = RunDaemons(resources, manifest, layout.retired_hosts, key)
        self._daemons = members.daemons | retired.daemons
        self.problems = list((members.problems | retired.problems).items())  # with the host's name
        hosts = [item.entry for item in self._daemons.values()]
        manifest = read_latest_manifest(manifest, hosts)
        self._former_paths: dict[str, str] = {}  # by name in `_daemons`
        for entry in list_former_directories(manifest, hosts, members.paths | retired.paths):
            daemon = RemoteHost(entry, key, layout.run_id)
            self._daemons[entry.name] = resources.enter_context(contextlib.closing(daemon))
            self._former_paths[entry.name] = entry.directory or ""
        self.current_names = {host.name for host in manifest.layout.hosts}
        self.sources = self._list_sources(manifest)

    def _list_sources(self, manifest: Manifest) -> list[list[_Source]]:
        """Until the run has closed, the assigned store may be a backup, or may not exist yet."""
        layout = manifest.layout
        replicas: list[tuple[str, ReplicaVersion]] = []
        for name, daemon in self._daemons.items():
            try:
                versions = daemon.list_replicas(self._former_paths.get(name, ""))
                replicas += [(name, replica) for replica in versions]
            except _HOST_ERRORS as error:
                self.problems.append((name, str(error)))
        # An omitted host may have continued the run by itself, after `resume --force`.
        final_names = self.current_names if manifest.closed_nodes else set()
        replicas.sort(
            key=lambda item: (item[0] in final_names, item[1].version, not item[1].is_mirror),
            reverse=True,
        )
        sources: list[list[_Source]] = [[] for _ in layout.node_names]
        for name, replica in replicas:
            sources[replica.node].append(_Source(name, replica.is_mirror))
        for is_mirror, hosts in ((False, layout.node_hosts), (True, layout.mirror_hosts)):
            for node, host in enumerate(hosts):
                source = _Source(layout.get_host_name(host), is_mirror)
                if source.host_name in self._daemons and source not in sources[node]:
                    sources[node].append(source)
        return sources

    def fetch_next(self, nodes: list[int], directory: Path, *, has_ended: bool) -> None:
        nodes_by_source = defaultdict(list)
        for node in nodes:
            nodes_by_source[self.sources[node].pop(0)].append(node)
        for source, source_nodes in nodes_by_source.items():
            self._fetch_source(source, source_nodes, directory, has_ended=has_ended)

    def fetch_diverged(self, sources: list[list[_Source]], directory: Path) -> None:
        """Fetch those `sources`, which are by node, whose host has commits that the run has lost.

        Each gets a subdirectory of `directory`.
        """
        hosts: dict[str, CommitExtents] = {}
        for name in sorted({source.host_name for items in sources for source in items}):
            try:
                path = self._former_paths.get(name, "")
                hosts[name] = self._daemons[name].get_commit_extents(NO_EPOCH, None, path)
            except _HOST_ERRORS as error:
                self.problems.append((name, str(error)))
        nodes_by_source = defaultdict(list)
        for name, extents in hosts.items():
            for node in list_diverged_nodes(extents, hosts.values()):
                for source in sources[node]:
                    if source.host_name == name:
                        nodes_by_source[source].append(node)
        for index, (source, nodes) in enumerate(nodes_by_source.items()):
            subdirectory = directory / f"{_DIVERGED_PREFIX}{index}"
            subdirectory.mkdir()
            self._fetch_source(source, nodes, subdirectory, has_ended=False)

    def _fetch_source(
        self, source: _Source, nodes: list[int], directory: Path, *, has_ended: bool
    ) -> None:
        name = source.host_name
        try:
            with hold_file_lock(self._lock_path):
                self._daemons[name].collect_held_bundles(
                    directory,
                    nodes,
                    has_ended=has_ended,
                    reads_mirrors=source.is_mirror,
                    former_path=self._former_paths.get(name, ""),
                )
        except _HOST_ERRORS as error:
            self.problems.append((name, str(error)))


def list_diverged_exports(directory: Path) -> list[Path]:
    """Return where `fetch_held_bundles` has put the replicas with commits that the run has lost."""
    return sorted(directory.glob(f"{_DIVERGED_PREFIX}*"))


def fetch_held_bundles(
    run_directory: Path, nodes: Iterable[int], directory: Path | None = None
) -> list[str]:
    """Replace the missing or damaged files of `nodes` in `directory`, by default `run_directory`.

    Each node's newest readable replica supplies them; only for `directory` may that be one that
    its node has not closed. Return the errors of the hosts.
    """
    with open_run(run_directory, None) as (pinned_directory, manifest):
        lock_path = get_lock_path(pinned_directory, "audit")
        has_ended = bool(manifest.closed_nodes) and directory is None
        target = directory or pinned_directory
        try:
            errors = _fetch_from_hosts(manifest, nodes, target, lock_path, has_ended=has_ended)
        except InputError as error:  # the cluster key is lost
            errors = [str(error)]
    return [
        f"{run_directory}: cannot fetch the hosts' stores: {restore_paths(error, run_directory)}"
        for error in dict.fromkeys(errors)
    ]


def _fetch_from_hosts(
    manifest: Manifest, nodes: Iterable[int], target: Path, lock_path: Path, *, has_ended: bool
) -> list[str]:
    def is_incomplete(node: int) -> bool:
        # The nodes of an ended run have repaired their stores.
        return lacks_payloads(target, node, ignores_damaged=has_ended)

    def list_missing(candidates: list[int]) -> list[int]:
        return [n for n in candidates if describe_export_damage(target, n) or is_incomplete(n)]

    if not (nodes := list_missing(list(nodes)) if manifest.layout.hosts else []):
        return []
    with contextlib.ExitStack() as resources:
        replicas = _Replicas(resources, manifest, lock_path)
        sources, pending = replicas.sources, nodes
        if not manifest.closed_nodes:
            replicas.fetch_diverged(sources, target)
        while pending := [n for n in pending if sources[n] and describe_export_damage(target, n)]:
            replicas.fetch_next(pending, target, has_ended=has_ended)
        for node in nodes:  # an older replica supplies only payloads
            while sources[node] and is_incomplete(node):
                with tempfile.TemporaryDirectory(dir=target) as name:
                    replicas.fetch_next([node], Path(name), has_ended=False)
                    if not describe_export_damage(Path(name), node):
                        with hold_file_lock(lock_path):
                            restore_payloads(target, Path(name), node)
    is_complete = not replicas.problems or not list_missing(nodes)
    return [
        problem
        for name, problem in replicas.problems
        if name in replicas.current_names or not is_complete
    ]
