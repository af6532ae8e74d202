"""The client side of the host daemon's protocol."""

import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Final

import msgspec

from lighttime.cluster.consensus.voter import Vote, VoterRequest
from lighttime.cluster.errors import DiskFullTimeoutError
from lighttime.cluster.host import HostStatus
from lighttime.cluster.local.host_state import RESULT_DIRECTORY_NAMES
from lighttime.cluster.local.inventory import ReplicaVersion
from lighttime.cluster.local.resources import Machine
from lighttime.cluster.local.result_files import get_earlier_path
from lighttime.cluster.manifest import RunError
from lighttime.cluster.placement.commit_extents import CommitExtents
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.failover import Heartbeat
from lighttime.cluster.placement.layout import Assignment, HostEntry
from lighttime.cluster.remote import messages
from lighttime.emulator.samples import NodeSample
from lighttime.plan.file_system import MAX_NAME_SIZE, shorten_name
from lighttime.store.layout import encode_file_name
from lighttime.transport.blocking import BlockingConnection, open_connection
from lighttime.transport.framing import ProtocolError

CONNECT_TIMEOUT_S: Final = 3.0
STATUS_TIMEOUT_S: Final = 3.0
REQUEST_TIMEOUT_S: Final = 30.0


class DaemonClient:
    """A connection to a host daemon that is reopened after an error. Not thread-safe."""

    def __init__(self, entry: HostEntry, key: bytes) -> None:
        self.entry = entry
        self.connect_timeout = CONNECT_TIMEOUT_S
        self._key = key
        self._connection: BlockingConnection | None = None
        self._is_aborted = False

    def describe_machine(self) -> Machine:
        reply = self.send_request(messages.DescribeMachine())
        return msgspec.msgpack.decode(reply, type=Machine)

    def list_runs(self) -> list[messages.StoredRun]:
        reply = self.send_request(messages.ListRuns())
        return msgspec.msgpack.decode(reply, type=list[messages.StoredRun])

    def download_input(self, run_id: str, input_directory: Path) -> None:
        self.send_request(messages.DownloadInput(run_id))
        self.download_files(input_directory)

    def send_request(
        self,
        request: messages.Request,
        upload_directory: Path | None = None,
        timeout: float = REQUEST_TIMEOUT_S,
    ) -> msgspec.Raw:
        """Send `request` and the files in `upload_directory`; return the reply's value."""
        request = msgspec.structs.replace(request, release=messages.get_release())
        with self._use_connection() as connection:
            connection.set_timeout(timeout)
            connection.send(msgspec.msgpack.encode(request))
            if upload_directory is not None:
                messages.send_files(connection, upload_directory, upload_directory.iterdir())
            while not (message := connection.receive()):
                pass
            reply = msgspec.msgpack.decode(message, type=messages.Reply)
        if reply.release != request.release:
            self.close()
            problem = messages.describe_mixed_releases(reply.release, request.release)
            raise RunError(f"host {self.entry.name}: {problem}")
        if reply.error:
            error_type = DiskFullTimeoutError if reply.is_disk_full else RunError
            raise error_type(f"host {self.entry.name}: {reply.error}")
        return reply.value

    def download_files(self, directory: Path, subdirectories: tuple[str, ...] = ()) -> None:
        with self._use_connection() as connection:
            messages.receive_files(connection, directory, subdirectories, self._qualify_log_path)

    def _qualify_log_path(self, path: Path) -> Path:
        """Add the host's name to the logs of its services, whose names all hosts share."""
        if not path.match("logs/*.txt"):
            return path
        stem = f"{path.stem}-{encode_file_name(self.entry.name)}"
        return path.with_stem(shorten_name(stem, MAX_NAME_SIZE - len(path.suffix)))

    def abort_requests(self) -> None:
        """From any thread, make the current request and all later ones raise OSError."""
        self._is_aborted = True
        if connection := self._connection:
            connection.shutdown()

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    @contextmanager
    def _use_connection(self) -> Iterator[BlockingConnection]:
        try:
            if self._connection is None and not self._is_aborted:
                address = (self.entry.address, self.entry.port)
                self._connection = open_connection(address, self._key, self.connect_timeout)
            if self._is_aborted or self._connection is None:
                raise ConnectionAbortedError("the request was aborted")
            yield self._connection
        except BaseException as error:
            self.close()
            if isinstance(error, msgspec.DecodeError):
                raise ProtocolError(f"malformed reply: {error}") from error
            raise


def probe_daemons(entries: Sequence[HostEntry], key: bytes) -> dict[int, str]:
    """Return the connection error of each unreachable daemon, by its index in `entries`."""

    def probe_daemon(entry: HostEntry) -> str:
        try:
            open_connection((entry.address, entry.port), key, CONNECT_TIMEOUT_S).close()
        except OSError as error:
            return str(error) or repr(error)
        return ""

    with ThreadPoolExecutor(len(entries)) as executor:
        errors = executor.map(probe_daemon, entries)
    return {index: error for index, error in enumerate(errors) if error}


class RemoteHost(DaemonClient):
    """Implements `host.Host` through the host's daemon."""

    def __init__(self, entry: HostEntry, key: bytes, run_id: str) -> None:
        super().__init__(entry, key)
        self._run_id = run_id

    def rejoin_run(self) -> None:
        self.send_request(messages.RejoinRun(self._run_id))

    def get_status(self, *, inspect_processes: bool = False) -> HostStatus:
        request = messages.GetStatus(self._run_id, inspect_processes)
        reply = self.send_request(request, timeout=STATUS_TIMEOUT_S)
        sample_time = time.monotonic_ns()
        status = msgspec.msgpack.decode(reply, type=HostStatus)
        status.sample_time = sample_time
        return status

    def ask_voter(self, request: VoterRequest) -> Vote | None:
        reply = self.send_request(
            messages.AskVoter(self._run_id, request), timeout=STATUS_TIMEOUT_S
        )
        vote: Vote | None = msgspec.msgpack.decode(reply, type=Vote | None)
        return vote

    def exchange_heartbeat(self, name: str, heartbeat: Heartbeat, timeout: float) -> Heartbeat:
        request = messages.ExchangeHeartbeat(self._run_id, name, heartbeat)
        return msgspec.msgpack.decode(self.send_request(request, timeout=timeout), type=Heartbeat)

    def can_rejoin(self, entries: list[HostEntry]) -> bool:
        reply = self.send_request(messages.CheckRejoin(self._run_id, entries))
        return msgspec.msgpack.decode(reply, type=bool)

    def get_inventory(self) -> HostInventory:
        reply = self.send_request(messages.GetInventory(self._run_id))
        return msgspec.msgpack.decode(reply, type=HostInventory)

    def get_commit_extents(
        self, min_epoch: int, nodes: list[int] | None, directory: str = ""
    ) -> CommitExtents:
        request = messages.GetCommitExtents(self._run_id, min_epoch, nodes, directory)
        return msgspec.msgpack.decode(self.send_request(request), type=CommitExtents)

    def record_rollback(self, reason: str) -> None:
        self.send_request(messages.RecordRollback(self._run_id, reason))

    def list_replicas(self, directory: str = "") -> list[ReplicaVersion]:
        reply = self.send_request(messages.ListReplicas(self._run_id, directory))
        return msgspec.msgpack.decode(reply, type=list[ReplicaVersion])

    def collect_stacks(self) -> str:
        reply = self.send_request(messages.CollectStacks(self._run_id))
        return msgspec.msgpack.decode(reply, type=str)

    def sample_nodes(self) -> list[NodeSample]:
        reply = self.send_request(messages.SampleNodes(self._run_id), timeout=STATUS_TIMEOUT_S)
        return msgspec.msgpack.decode(reply, type=list[NodeSample])

    def collect_live_ledgers(self, directory: Path) -> None:
        self.send_request(messages.CollectLiveLedgers(self._run_id))
        with self._use_connection() as connection:
            messages.receive_files(connection, directory, sync=False)

    def has_damaged_input(self) -> bool:
        reply = self.send_request(messages.CheckInput(self._run_id))
        return msgspec.msgpack.decode(reply, type=bool)

    def upload_input(self, input_directory: Path) -> None:
        self.send_request(messages.UploadInput(self._run_id), input_directory)

    def install_assignment(self, assignment: Assignment) -> None:
        self.send_request(messages.InstallAssignment(self._run_id, assignment))

    def start_nodes(self, *, reopen: bool = False) -> None:
        self.send_request(messages.StartNodes(self._run_id, reopen))

    def restart_supervisor(self) -> None:
        """The daemon does this by itself."""

    def record_service(self, epoch: int) -> None:
        self.send_request(messages.RecordService(self._run_id, epoch))

    def set_elapsed_time(self, epoch: int, elapsed_time: int) -> None:
        self.send_request(messages.SetElapsedTime(self._run_id, epoch, elapsed_time))

    def stop_nodes(self, *, has_finished: bool) -> None:
        self.send_request(messages.StopNodes(self._run_id, has_finished))

    def kill_nodes(self, epoch: int) -> None:
        self.send_request(messages.KillNodes(self._run_id, epoch), timeout=STATUS_TIMEOUT_S)

    def suspend_nodes(self, epoch: int) -> None:
        self.send_request(messages.SuspendNodes(self._run_id, epoch))

    def collect_results(self, run_directory: Path) -> None:
        self.send_request(messages.CollectResults(self._run_id))
        self.download_files(run_directory, RESULT_DIRECTORY_NAMES)

    def collect_earlier_files(self, run_directory: Path, current_nodes: list[int] | None) -> None:
        """Download the logs and captures of all but `current_nodes`; see `CollectEarlierFiles`."""

        def qualify_path(path: Path) -> Path:
            if path.suffix == ".txt" or len(path.relative_to(run_directory).parts) > 2:
                return self._qualify_log_path(path)
            return get_earlier_path(path, self.entry.name)

        self.send_request(messages.CollectEarlierFiles(self._run_id, current_nodes))
        with self._use_connection() as connection:
            messages.receive_files(connection, run_directory, ("logs", "pcap"), qualify_path)

    def collect_open_ledgers(self, directory: Path) -> None:
        self.send_request(messages.CollectOpenLedgers(self._run_id))
        self.download_files(directory, ("ledger",))

    def collect_held_bundles(
        self,
        directory: Path,
        nodes: list[int],
        *,
        has_ended: bool,
        reads_mirrors: bool,
        former_path: str = "",
    ) -> None:
        """Replace the files of `nodes` in `directory`/held, as far as their stores are readable."""
        self.send_request(
            messages.CollectHeldBundles(self._run_id, nodes, has_ended, reads_mirrors, former_path)
        )
        self.download_files(directory, ("held",))

    def assign_collector(self, collector_id: str) -> bool:
        """Return False if another run directory may have served the ended run's receivers."""
        reply = self.send_request(messages.AssignCollector(self._run_id, collector_id))
        return msgspec.msgpack.decode(reply, type=bool)

    def remove_run(self) -> None:
        self.send_request(messages.RemoveRun(self._run_id))
