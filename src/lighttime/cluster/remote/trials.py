"""Runs in-process trials on the hosts of a hosts file. Only data crosses the network."""

import contextlib
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import zstandard

from lighttime.cluster.placement.layout import HostEntry
from lighttime.cluster.remote.bootstrap import reach_daemons
from lighttime.cluster.remote.hosts_file import read_hosts_file
from lighttime.cluster.remote.messages import RunTrial
from lighttime.cluster.remote.remote_host import DaemonClient
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import save_run_config
from lighttime.transport.cluster_key import read_key


@dataclass(frozen=True)
class TrialHost:
    """A daemon that runs up to `core_count` trials at once. Any thread or process may use it."""

    entry: HostEntry
    core_count: int
    key: bytes = field(repr=False)

    def run_trial(self, run_config: RunConfig) -> list[bytes]:
        """Return what `emulator.in_process.run_in_process(replay)` returns.

        Raise OSError if the host is lost, so that the trial can be retried elsewhere, and
        `RunError` if the trial itself fails.
        """
        with (
            tempfile.TemporaryDirectory(prefix="lighttime-trial-") as name,
            contextlib.closing(DaemonClient(self.entry, self.key)) as client,
        ):
            save_run_config(run_config, Path(name, "input"))
            client.send_request(RunTrial(), Path(name, "input"))
            client.download_files(Path(name, "ledger"))
            return [
                zstandard.decompress(Path(name, "ledger", str(node)).read_bytes())
                for node in range(len(run_config.plan.nodes))
            ]


@contextlib.contextmanager
def open_trial_hosts(hosts_path: Path) -> Iterator[list[TrialHost]]:
    """Reach or start the daemons in `hosts_path`; those started here exit after the block."""
    hosts_file = read_hosts_file(hosts_path)
    key = read_key(hosts_file.key_file)
    clients = [DaemonClient(entry, key) for entry in hosts_file.hosts]
    try:
        yield [
            TrialHost(entry, machine.core_count, key)
            for entry, machine in zip(hosts_file.hosts, reach_daemons(clients, key), strict=True)
        ]
    finally:
        for client in clients:
            client.close()
