"""Runs in-process trials on the hosts of a hosts file. Only data crosses the network."""

import contextlib
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Final

import msgspec

from lighttime.analysis.trial.replay import ReplayLimits, TrialResult, measure_replay
from lighttime.cluster.placement.layout import HostEntry
from lighttime.cluster.remote.bootstrap import reach_daemons
from lighttime.cluster.remote.hosts_file import read_hosts_file
from lighttime.cluster.remote.messages import RunTrial
from lighttime.cluster.remote.remote_host import DaemonClient
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from lighttime.transport.cluster_key import read_key

_LIMITS_NAME: Final = "limits.json"
_RESULT_NAME: Final = "result.json"


@dataclass(frozen=True)
class TrialHost:
    """A daemon that runs up to `core_count` trials at once. Any thread or process may use it."""

    entry: HostEntry
    core_count: int
    key: bytes = field(repr=False)

    def run_trial(self, run_config: RunConfig, limits: ReplayLimits) -> TrialResult:
        """Return what `measure_replay` returns on this host.

        Raise OSError if the host is lost, so that the trial can be retried elsewhere, and
        `RunError` if the trial itself fails.
        """
        with (
            tempfile.TemporaryDirectory(prefix="lighttime-trial-") as name,
            contextlib.closing(DaemonClient(self.entry, self.key)) as client,
        ):
            save_run_config(run_config, Path(name, "input"))
            Path(name, "input", _LIMITS_NAME).write_bytes(msgspec.json.encode(limits))
            client.send_request(RunTrial(), Path(name, "input"))
            client.download_files(Path(name, "output"))
            result = Path(name, "output", _RESULT_NAME).read_bytes()
        return msgspec.json.decode(result, type=TrialResult)


def serve_trial(directory: Path) -> None:
    """Replay `directory/input`, and write the result to `directory/ledger` for the daemon."""
    input_directory = directory / "input"
    limits = msgspec.json.decode((input_directory / _LIMITS_NAME).read_bytes(), type=ReplayLimits)
    result = measure_replay(load_run_config(input_directory), limits)
    (directory / "ledger").mkdir()
    (directory / "ledger" / _RESULT_NAME).write_bytes(msgspec.json.encode(result))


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
