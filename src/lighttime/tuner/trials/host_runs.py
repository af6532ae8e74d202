"""A run on the hosts of a hosts file that needs no operator: it is repeated without a lost host."""

import contextlib
import time
from dataclasses import replace
from pathlib import Path
from typing import Final

from lighttime.cluster.launch.provisioning import hold_daemons
from lighttime.cluster.manifest import RunError, read_manifest
from lighttime.cluster.remote.hosts_file import HostsFile, read_hosts_file
from lighttime.cluster.remote.remote_host import REQUEST_TIMEOUT_S, probe_daemons
from lighttime.cluster.remote.trials import PROBE_INTERVAL_S
from lighttime.plan.errors import InputError
from lighttime.replay.runner import Observer
from lighttime.scenario.run_config import RunConfig
from lighttime.transport.cluster_key import read_key
from lighttime.tuner.trials.processes import run_on_processes

HOST_TIMEOUT_S: Final = REQUEST_TIMEOUT_S


class _LostHostError(RunError):
    """Makes the launcher kill the nodes on the other hosts."""


def _select_reachable_hosts(hosts_file: HostsFile) -> HostsFile | None:
    workers = hosts_file.list_workers()
    errors = probe_daemons(workers, read_key(hosts_file.key_file))
    hosts = [host for index, host in enumerate(workers) if index not in errors]
    return replace(hosts_file, hosts=hosts) if hosts else None


def _sort_by_speed(hosts_file: HostsFile) -> HostsFile:
    with contextlib.ExitStack() as resources:
        machines = hold_daemons(resources, hosts_file.hosts, read_key(hosts_file.key_file))
    speeds = [machine.core_count * machine.core_speed for machine in machines]
    indexes = sorted(range(len(speeds)), key=speeds.__getitem__, reverse=True)
    return replace(hosts_file, hosts=[hosts_file.hosts[index] for index in indexes])


class _HostWatcher:
    def __init__(self, run_directory: Path) -> None:
        self._run_directory = run_directory
        self._probe_time = self._answer_time = time.monotonic()

    def probe_hosts(self) -> None:
        if time.monotonic() < self._probe_time + PROBE_INTERVAL_S:
            return
        manifest = read_manifest(self._run_directory)
        hosts = [manifest.layout.hosts[host] for host in set(manifest.layout.node_hosts)]
        if not probe_daemons(hosts, read_key(Path(manifest.key_file))):
            self._answer_time = time.monotonic()
        elif time.monotonic() > self._answer_time + HOST_TIMEOUT_S:
            raise _LostHostError(f"a host has not answered for {HOST_TIMEOUT_S:g} s")
        self._probe_time = time.monotonic()


def run_on_hosts(
    hosts_path: Path,
    run_config: RunConfig,
    run_directory: Path,
    seconds: float,
    observer: Observer,
) -> bool:
    """Call `run_on_processes` for the reachable hosts or, if there are none, for this machine."""
    deadline = time.monotonic() + seconds
    all_hosts = read_hosts_file(hosts_path)
    while hosts_file := _select_reachable_hosts(all_hosts):
        try:
            return run_on_processes(
                run_config,
                run_directory,
                deadline - time.monotonic(),
                observer,
                hosts_file=_sort_by_speed(hosts_file),
                on_poll=_HostWatcher(run_directory).probe_hosts,
            )
        except (RunError, InputError) as error:
            is_lost = isinstance(error, _LostHostError)
            if not is_lost and _select_reachable_hosts(hosts_file) == hosts_file:
                raise
            observer.show_message(f"warning: repeating the run on the reachable hosts: {error}")
    return run_on_processes(run_config, run_directory, deadline - time.monotonic(), observer)
