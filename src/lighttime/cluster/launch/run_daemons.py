"""Starts the daemons of an existing run on the directories that have its files."""

import contextlib
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path, PurePosixPath

from msgspec.structs import replace

from lighttime.cluster.local.resources import Machine
from lighttime.cluster.manifest import Manifest, RunError, update_manifest
from lighttime.cluster.placement.layout import HostDirectory, HostEntry, list_host_directories
from lighttime.cluster.remote.bootstrap import DaemonProblem, connect_daemons
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.plan.errors import InputError


def _locate_host(manifest: Manifest, host: HostEntry, *, is_from_file: bool) -> HostEntry:
    """Only a `directory` that a hosts file states or has removed overrides the daemon's last."""
    stated = {item.name: item.directory for item in manifest.layout.list_copy_holders()}
    if is_from_file and (host.directory or stated.get(host.name)):
        return host
    return replace(host, directory=manifest.host_directories.get(host.name, host.directory))


def _is_stated_directory(path: str, stated: str) -> bool:
    """`path` is absolute. `stated` may be relative to a home directory, which is unknown here."""
    parts = PurePosixPath(stated).parts
    parts = parts[1:] if stated.startswith("~") else parts
    return not parts or PurePosixPath(path).parts[-len(parts) :] == parts


def list_used_directories(
    manifest: Manifest, next_hosts: Sequence[HostEntry] = ()
) -> list[HostDirectory]:
    """Return every directory in which a daemon is known to have had the run.

    Those of a host also count for its name in `next_hosts`, which may be the same machine.
    """
    holders = manifest.layout.list_copy_holders()
    used = {*manifest.layout.used_directories, *manifest.pending_directories}
    used.update(list_host_directories(holders, manifest.host_directories))
    successors = {host.name: host for host in next_hosts}
    inherited = {
        HostDirectory(successor.address, successor.port, item.path)
        for host in holders
        if (successor := successors.get(host.name))
        for item in used
        if item.is_on_host(host)
    }
    return sorted(used | inherited)


def list_former_directories(
    manifest: Manifest, hosts: list[HostEntry], paths: Mapping[str, str]
) -> list[HostEntry]:
    """Return an entry for each directory that one of `hosts` has left for its one of `paths`."""
    used = list_used_directories(manifest)
    return [
        replace(host, name=f"{host.name} (its earlier directory {item.path})", directory=item.path)
        for host in hosts
        for item in used
        if item.is_on_host(host) and item.path != paths.get(host.name)
    ]


def record_host_directories(
    directory: Path, manifest: Manifest, paths: Mapping[str, str], copied_epoch: int = -1
) -> Manifest:
    """Record the daemons' directories, by host name. `copied_epoch` is that of `Manifest`."""
    recorded = manifest.host_directories | {name: path for name, path in paths.items() if path}
    if recorded == manifest.host_directories:
        return manifest
    pending = set(list_used_directories(manifest)).difference(manifest.layout.used_directories)
    changes = {
        "host_directories": recorded,
        "pending_directories": sorted(pending),
        "copied_epoch": max(copied_epoch, manifest.copied_epoch),
    }
    return update_manifest(directory, None, manifest.layout.run_id, **changes)


class RunDaemons:
    """Reaches or starts the daemons of `hosts`, which do not exit until `resources` close.

    One that OpenSSH starts serves only the run's files until `rejoin_run`.
    """

    def __init__(
        self,
        resources: contextlib.ExitStack,
        manifest: Manifest,
        hosts: list[HostEntry],
        key: bytes,
        *,
        is_from_file: bool = False,
    ) -> None:
        self._manifest = manifest

        def create_client(entry: HostEntry) -> RemoteHost:
            client = RemoteHost(entry, key, manifest.layout.run_id)
            return resources.enter_context(contextlib.closing(client))

        entries = (_locate_host(manifest, host, is_from_file=is_from_file) for host in hosts)
        daemons = list(map(create_client, entries))
        # All are by host name.
        self.daemons: dict[str, RemoteHost] = {}  # those that answer
        self.paths: dict[str, str] = {}  # of their directories
        self.problems: dict[str, str] = {}  # of the others
        self._hosts = {host.name: host for host in hosts}
        self._recorded = {host.name: host for host in manifest.layout.list_copy_holders()}
        results = connect_daemons(daemons, key) if daemons else []
        for index, result in enumerate(results):
            if isinstance(result, DaemonProblem) and result.has_exited:
                host = hosts[index]
                if host != daemons[index].entry and self._may_be_replaced(host):
                    daemons[index] = create_client(host)  # in its own default directory
                    (results[index],) = connect_daemons([daemons[index]], key)
        for daemon, result in zip(daemons, results, strict=True):
            if isinstance(result, Machine):
                self.daemons[daemon.entry.name] = daemon
                self.paths[daemon.entry.name] = result.directory
            else:
                self.problems[daemon.entry.name] = result.message

    def check_directories(self) -> None:
        """Raise InputError if a running daemon keeps a changed `directory` from taking effect."""
        for name, path in self.paths.items():
            host, recorded = self._hosts[name], self._recorded.get(name)
            is_changed = recorded is not None and recorded.directory != host.directory
            if (
                is_changed
                and host.ssh
                and path
                and not _is_stated_directory(path, host.directory or path)
            ):
                raise InputError(
                    f"host {name}: its daemon runs in {path}; expected the new `directory` "
                    f"{host.directory}. End that daemon with SIGTERM, and only then move its "
                    "directory, or else state the directory that it uses"
                )

    def check_copies(self) -> None:
        """Raise InputError if all hosts of some store are in directories that the run has left.

        An epoch that began there would fail, and might make the current directories out of date.
        """
        manifest, layout = self._manifest, self._manifest.layout
        if not (layout.has_voters() and manifest.is_deployed):
            return
        moved_names = filter(self._has_moved, self.daemons.keys() & manifest.host_directories)
        old_names = {name for name in moved_names if 0 <= self._read_epoch(name) < layout.epoch}
        for node in range(len(layout.node_names) if old_names else 0):
            names = list(map(layout.get_host_name, layout.get_replica_hosts(node)))
            if old_names.issuperset(names):
                raise InputError(
                    f"host {names[0]}: its daemon runs in {self.paths[names[0]]}, which is out of "
                    f"date; the run has continued in {manifest.host_directories[names[0]]}. End "
                    "that daemon with SIGTERM and use the latter, or else use `resume --force`"
                )

    def rejoin_run(self, directory: Path) -> Manifest:
        """Let the daemons continue the run, and return the manifest of the run `directory`.

        A daemon may then serve clients, so a directory to which it has moved is recorded first.
        """
        manifest = self._manifest
        for name in filter(self._has_moved, self.daemons):
            if (epoch := self._read_epoch(name)) >= manifest.layout.epoch:
                paths = {name: self.paths[name]}
                manifest = record_host_directories(directory, manifest, paths, epoch)

        def rejoin_daemon(daemon: RemoteHost) -> None:
            with contextlib.suppress(OSError, RunError):
                daemon.rejoin_run()

        with ThreadPoolExecutor(max(1, len(self.daemons))) as executor:
            list(executor.map(rejoin_daemon, self.daemons.values()))
        return manifest

    def include_directories(self, manifest: Manifest) -> Manifest:
        """Return `manifest` with the daemons' directories, for the layout of a next epoch."""
        current = list_host_directories(list(self._hosts.values()), self.paths)
        return replace(manifest, pending_directories=[*manifest.pending_directories, *current])

    def _may_be_replaced(self, host: HostEntry) -> bool:
        old = self._recorded.get(host.name, host)
        return (old.address, old.port, old.ssh) != (host.address, host.port, host.ssh)

    def _read_epoch(self, name: str) -> int:
        """Return the epoch of the run's files of host `name` at its address, or -1."""
        with contextlib.suppress(OSError, RunError):  # the caller's next request reports it
            for run in self.daemons[name].list_runs():
                if (run.layout.run_id, run.host_name) == (self._manifest.layout.run_id, name):
                    return run.layout.epoch
        return -1

    def _has_moved(self, name: str) -> bool:
        """Return whether host `name` has its recorded address, and another directory."""
        host, recorded = self._hosts[name], self._recorded.get(name)
        if recorded is None or (recorded.address, recorded.port) != (host.address, host.port):
            return False
        if path := self._manifest.host_directories.get(name):
            return path != self.paths[name]
        return recorded.directory != host.directory  # releases up to 0.5.0 record only the key
