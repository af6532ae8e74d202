"""The client side of the hosts' trial service. Only data crosses the network."""

import contextlib
import tempfile
import threading
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Final

from lighttime.cluster.local.resources import Machine
from lighttime.cluster.manifest import RunError
from lighttime.cluster.placement.layout import HostEntry
from lighttime.cluster.remote.bootstrap import DaemonProblem, connect_daemons
from lighttime.cluster.remote.hosts_file import read_hosts_file
from lighttime.cluster.remote.messages import TRIAL_RESULT_NAME, RunTrial
from lighttime.cluster.remote.remote_host import DaemonClient
from lighttime.plan.document import raise_problems
from lighttime.transport.cluster_key import read_key

PROBE_INTERVAL_S: Final = 5.0
_MAX_PROBE_INTERVAL_S: Final = 300.0


class TrialHost:
    """A daemon that runs one trial per core. Any thread may use it.

    Without a `machine` it starts as lost, and calls `on_first_answer` before it is first usable.
    """

    def __init__(self, entry: HostEntry, machine: Machine | None, key: bytes) -> None:
        self.entry = entry
        self.name = entry.name
        self.machine = machine
        self.is_lost = machine is None
        self.on_first_answer: Callable[[Machine], None] = lambda _: None
        self._key = key
        self._closed = threading.Event()
        self._clients: set[DaemonClient] = set()
        self._probe_interval = PROBE_INTERVAL_S

    def run_trial(self, input_directory: Path, arguments: bytes) -> bytes:
        """Return the encoded result, or b"" if the host has too little memory for its trials.

        Raise OSError if the host is lost, and `RunError` if the trial's process fails.
        """
        with contextlib.ExitStack() as resources:
            directory = Path(resources.enter_context(tempfile.TemporaryDirectory("", "lighttime-")))
            client = DaemonClient(self.entry, self._key)
            self._clients.add(client)
            resources.callback(self._clients.remove, client)
            resources.callback(client.close)
            if self._closed.is_set():
                client.abort_requests()
            client.send_request(RunTrial(arguments), input_directory)
            client.download_files(directory)
            return (directory / TRIAL_RESULT_NAME).read_bytes()

    def mark_lost(self) -> None:
        """Set `is_lost` until the daemon accepts a connection again."""
        self.is_lost = True
        threading.Thread(target=self._wait_until_reachable, daemon=True).start()

    def close(self) -> None:
        """Make all calls of `run_trial` raise OSError. The daemon kills their processes."""
        self._closed.set()
        for client in self._clients.copy():
            client.abort_requests()

    def _wait_until_reachable(self) -> None:
        while not self._closed.wait(self._probe_interval):
            client = DaemonClient(self.entry, self._key)
            with contextlib.suppress(OSError, RunError), contextlib.closing(client):
                machine = client.describe_machine()
                if not self.machine:
                    self.machine = machine
                    self.on_first_answer(machine)
                # A host with a full disk accepts connections, and drops every trial.
                self._probe_interval = min(2 * self._probe_interval, _MAX_PROBE_INTERVAL_S)
                self.is_lost = False
                return


@contextlib.contextmanager
def open_trial_hosts(
    hosts_path: Path, on_warning: Callable[[str], None] = warnings.warn
) -> Iterator[list[TrialHost]]:
    """Reach or start the daemons in `hosts_path`; those started here exit after the block.

    Raise `InputError` if none answers, or if one has another key or release.
    """
    hosts_file = read_hosts_file(hosts_path)
    hosts, key = hosts_file.list_workers(), read_key(hosts_file.key_file)
    with contextlib.ExitStack() as resources:
        clients = [
            resources.enter_context(contextlib.closing(DaemonClient(entry, key))) for entry in hosts
        ]
        results = connect_daemons(clients, key)
        problems = [result for result in results if isinstance(result, DaemonProblem)]
        if len(problems) == len(results) or not all(item.is_unreachable for item in problems):
            raise_problems([problem.message for problem in problems])
        for problem in problems:
            on_warning(f"warning: {problem.message}; it gets trials once it answers")
        machines = [result if isinstance(result, Machine) else None for result in results]
        yield [
            resources.enter_context(contextlib.closing(TrialHost(entry, machine, key)))
            for entry, machine in zip(hosts, machines, strict=True)
        ]
