"""Executes the requests that a host daemon receives from authenticated launchers."""

import contextlib
import os
import select
import shutil
import signal
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial
from pathlib import Path
from typing import Final

import msgspec

from lighttime.cluster.durable_files import read_record, write_record
from lighttime.cluster.errors import DiskFullTimeoutError
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.inventory import read_commit_extents, read_replica_versions
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.local.resources import describe_machine, measure_core_speed
from lighttime.cluster.local.result_files import (
    list_earlier_files,
    list_held_files,
    list_result_files,
)
from lighttime.cluster.local.subprocesses import discard_process, spawn_module
from lighttime.cluster.manifest import RunError
from lighttime.cluster.placement.commit_extents import CommitExtents
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.layout import HostEntry
from lighttime.cluster.remote import messages
from lighttime.cluster.remote.remote_host import probe_daemons
from lighttime.cluster.remote.run_registry import RunRegistry
from lighttime.cluster.remote.trial_server import TrialServer
from lighttime.cluster.remote.voting_host import VotingHost
from lighttime.cluster.remote.worker import EXIT_REFUSED, EXPORT_LOCK_NAME, check_stores_exist
from lighttime.plan.errors import InputError
from lighttime.scenario.run_config_files import load_run_config
from lighttime.store.file_io import has_payload_space
from lighttime.transport.blocking import BlockingConnection
from lighttime.transport.framing import ProtocolError

_WARM_UP_TIMEOUT_S: Final = 5.0  # no other failover begins meanwhile
_REQUEST_DECODER: Final = msgspec.msgpack.Decoder(messages.AnyRequest)


def _refuse_release(release: str) -> None:
    raise RunError(messages.describe_mixed_releases(messages.get_release(), release))


def _has_disk_space(directory: Path) -> bool:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        return has_payload_space(descriptor, 0, is_accepted=False)
    finally:
        os.close(descriptor)


class _Session:
    """One launcher's connection."""

    def __init__(self, connection: BlockingConnection, executor: ThreadPoolExecutor) -> None:
        self.connection = connection
        self.is_closed = False
        self._executor = executor

    def send_result(self, operation: Callable[[], object]) -> bool:
        """Run `operation`, sending heartbeats and then its reply. Return whether it succeeded."""
        try:
            future = self._executor.submit(operation)
        except RuntimeError as error:  # the daemon is exiting
            raise ConnectionAbortedError(str(error)) from error
        while wait([future], messages.HEARTBEAT_INTERVAL_S).not_done:
            self.connection.send(b"")
        value, error_text = None, ""
        try:
            value = future.result()
        except (OSError, InputError, RunError) as error:
            error_text = str(error) or repr(error)
        self.send_reply(value, error_text, isinstance(future.exception(), DiskFullTimeoutError))
        return not error_text

    def send_reply(self, value: object, error_text: str = "", is_disk_full: bool = False) -> None:
        encoded_value = msgspec.Raw(msgspec.msgpack.encode(value))
        reply = messages.Reply(encoded_value, error_text, is_disk_full, messages.get_release())
        self.connection.send(msgspec.msgpack.encode(reply))

    def run_export(self, directory: Path, request: messages.ExportRequest) -> None:
        """Run `cluster.remote.worker` to its end, or until the launcher disconnects."""
        worker = spawn_module("lighttime.cluster.remote.worker", directory)
        assert worker.stdin is not None and worker.stderr is not None
        output = b""
        poller = select.poll()  # `select.select` rejects descriptors from 1024 on
        poller.register(worker.stderr, select.POLLIN)
        try:
            with contextlib.suppress(BrokenPipeError):  # the exit status has the reason
                worker.stdin.write(msgspec.json.encode(request) + b"\n")
            while not self.is_closed:
                if poller.poll(1000 * messages.HEARTBEAT_INTERVAL_S):
                    if not (chunk := worker.stderr.read(4096)):
                        worker.wait()
                        break
                    output += chunk
        finally:
            discard_process(worker)
        if worker.returncode == -signal.SIGTERM:
            # A host shutdown signals every process. The launcher must see a lost host, whose
            # request it can repeat, rather than a failed request.
            self.connection.shutdown()
        if worker.returncode == EXIT_REFUSED:
            raise RunError(output.decode(errors="replace").strip())
        if worker.returncode:
            message = f"the export ended with status {worker.returncode}"
            raise RunError(f"{message}\n{output.decode(errors='replace')}".rstrip())


class RequestServer:
    def __init__(self, registry: RunRegistry, trial_server: TrialServer) -> None:
        self._registry = registry
        self._trial_server = trial_server

    def serve_requests(
        self, connection: BlockingConnection, hold_daemon: Callable[[], None] = lambda: None
    ) -> None:
        """Answer requests until the connection ends, which raises OSError.

        Each calls `hold_daemon` first, unless it is refused because its run is dormant.
        """
        with ThreadPoolExecutor(1) as executor:
            session = _Session(connection, executor)
            try:
                while True:
                    request = _REQUEST_DECODER.decode(connection.receive())
                    if self._awaits_rejoin(request):
                        session.send_reply(None, "its daemon continues the run only after `resume`")
                    else:
                        hold_daemon()
                        self._serve_request(session, request)
            finally:
                session.is_closed = True

    def _awaits_rejoin(self, request: messages.AnyRequest) -> bool:
        return (
            isinstance(request, messages.RunRequest)
            and not isinstance(request, messages.DormantRunRequest)
            and self._registry.is_dormant(request.run_id)
        )

    def _serve_request(self, session: _Session, request: messages.AnyRequest) -> None:
        match request:
            case _ if request.release != messages.get_release():
                session.send_result(partial(_refuse_release, request.release))
            case messages.ExchangeHeartbeat(run_id, name, heartbeat):
                session.send_reply(self._registry.exchange_heartbeat(run_id, name, heartbeat))
            case messages.RunTrial(arguments):
                self._serve_trial(session, arguments)
            case messages.UploadInput(run_id):
                state = self._registry.create_run(run_id).state
                if state.assignment_path.exists() and not self._has_damaged_input(run_id):
                    raise ProtocolError(f"run {run_id} already has its input")
                messages.receive_files(session.connection, state.input_directory)
                session.send_result(lambda: None)
            case messages.DownloadInput(run_id):
                if session.send_result(lambda: self._get_run(run_id).state.run_id):
                    directory = self._get_run(run_id).state.input_directory
                    messages.send_files(session.connection, directory, directory.iterdir())
            case messages.CollectLiveLedgers(run_id):
                self._send_live_ledgers(session, run_id)
            case messages.CollectEarlierFiles(run_id, current_nodes):
                self._send_earlier_files(session, run_id, current_nodes)
            case (
                messages.CollectResults()
                | messages.CollectOpenLedgers()
                | messages.CollectHeldBundles()
            ):
                paths: list[Path] = []
                if session.send_result(lambda: paths.extend(self._export_files(session, request))):
                    directory = self._get_export_state(request).directory
                    messages.send_files(session.connection, directory, paths)
            case _:
                session.send_result(partial(self._execute_request, request))

    def _execute_request(self, request: messages.AnyRequest) -> object:
        match request:
            case messages.DescribeMachine():
                machine = describe_machine(self._registry.directory)
                return msgspec.structs.replace(
                    machine,
                    core_speed=measure_core_speed(),
                    directory=self._registry.reported_directory,
                )
            case messages.RejoinRun(run_id):
                self._registry.rejoin_dormant_run(run_id)
            case messages.ListRuns():
                return self._registry.list_runs()
            case messages.GetStatus(run_id, inspect_processes):
                return self._registry.get_status(run_id, inspect_processes=inspect_processes)
            case messages.AskVoter(run_id, voter_request):
                host = self._registry.find_run(run_id)
                return None if host is None else host.ask_voter(voter_request)
            case messages.CheckRejoin(_, hosts):
                return self._can_rejoin(hosts)
            case messages.GetInventory(run_id):
                host = self._registry.find_run(run_id)
                return HostInventory() if host is None else host.get_inventory()
            case messages.GetCommitExtents(run_id, min_epoch, nodes, former_path) if former_path:
                return read_commit_extents(self._get_state(run_id, former_path), min_epoch, nodes)
            case messages.GetCommitExtents(run_id, min_epoch, nodes):
                host = self._registry.find_run(run_id)
                return (
                    read_commit_extents(host.state, min_epoch, nodes) if host else CommitExtents()
                )
            case messages.RecordRollback(run_id, reason):
                self._get_run(run_id).record_rollback(reason)
            case messages.ListReplicas(run_id, former_path):
                return read_replica_versions(self._get_state(run_id, former_path))
            case messages.CheckInput(run_id):
                return self._has_damaged_input(run_id)
            case messages.CollectStacks(run_id):
                return self._get_run(run_id).collect_stacks()
            case messages.SampleNodes(run_id):
                return self._get_run(run_id).sample_nodes()
            case messages.InstallAssignment(run_id, assignment):
                self._get_run(run_id).install_assignment(assignment)
                if assignment.layout.base_epoch_id:  # its proposer may not live to start it
                    self._registry.watch_run(run_id)
            case messages.RecordService(run_id, epoch):
                self._get_run(run_id).record_service(epoch)
            case messages.SetElapsedTime(run_id, epoch, elapsed_time):
                self._get_run(run_id).set_elapsed_time(epoch, elapsed_time)
            case messages.StartNodes(run_id, reopen):
                self._get_run(run_id).start_nodes(reopen=reopen)
                self._registry.watch_run(run_id)
            case messages.StopNodes(run_id, has_finished):
                self._get_run(run_id).stop_nodes(has_finished=has_finished)
            case messages.KillNodes(run_id, epoch):
                self._get_run(run_id).end_epoch(epoch)
            case messages.SuspendNodes(run_id, epoch):
                self._get_run(run_id).suspend_nodes(epoch)
            case messages.AssignCollector(run_id, collector_id):
                return self._assign_collector(self._get_run(run_id), collector_id)
            case messages.RemoveRun(run_id):
                self._remove_run(self._get_run(run_id))
        return None

    def _can_rejoin(self, hosts: list[HostEntry]) -> bool:
        """A host that joins `hosts` warms up first, because their nodes would wait for it."""
        registry = self._registry
        if not _has_disk_space(registry.directory):
            return False
        return not hosts or (
            not probe_daemons(hosts, registry.key)
            and registry.spare_supervisor.wait_until_ready(_WARM_UP_TIMEOUT_S)
        )

    def _get_run(self, run_id: str) -> VotingHost:
        host = self._registry.find_run(run_id)
        if host is None:
            raise RunError(f"{self._registry.directory} has no record of run {run_id}")
        return host

    def _get_state(self, run_id: str, former_path: str) -> HostState:
        """`former_path` is a directory that a daemon has left; "" means the current one."""
        if former_path:
            return HostState(Path(former_path, "runs", run_id), run_id)
        return self._get_run(run_id).state

    def _get_export_state(self, request: messages.ExportRequest) -> HostState:
        former_path = request.directory if isinstance(request, messages.CollectHeldBundles) else ""
        return self._get_state(request.run_id, former_path)

    def _has_damaged_input(self, run_id: str) -> bool:
        host = self._registry.find_run(run_id)
        if host is None or not host.state.assignment_path.exists():
            return False
        try:
            load_run_config(host.state.input_directory)
        except InputError:
            return True
        return False

    def _export_files(self, session: _Session, request: messages.ExportRequest) -> list[Path]:
        """Return the files to send. A concurrent export replaces them only with equal ones."""
        state = self._get_export_state(request)
        session.run_export(state.directory, request)
        with hold_file_lock(state.control_directory / EXPORT_LOCK_NAME):
            check_stores_exist(state)
            if isinstance(request, messages.CollectHeldBundles):
                return list_held_files(state, request.nodes)
            if isinstance(request, messages.CollectOpenLedgers):
                return list(state.ledger_directory.glob("*.parquet"))
            return list_result_files(state)

    def _send_earlier_files(
        self, session: _Session, run_id: str, current_nodes: list[int] | None
    ) -> None:
        paths: list[Path] = []

        def list_files() -> None:
            if host := self._registry.find_run(run_id):
                paths.extend(list_earlier_files(host.state, current_nodes))

        if session.send_result(list_files):
            directory = self._get_run(run_id).state.directory if paths else Path()
            messages.send_files(session.connection, directory, paths)

    def _send_live_ledgers(self, session: _Session, run_id: str) -> None:
        with tempfile.TemporaryDirectory(prefix="lighttime-", ignore_cleanup_errors=True) as name:
            directory = Path(name)
            if session.send_result(lambda: self._get_run(run_id).collect_live_ledgers(directory)):
                messages.send_files(session.connection, directory, directory.iterdir())

    def _assign_collector(self, host: LocalHost, collector_id: str) -> bool:
        path = host.state.collector_path
        with hold_file_lock(host.state.control_directory / EXPORT_LOCK_NAME):
            if not path.exists():
                host.state.write_end_of_run(partial(write_record, path, collector_id))
            return read_record(path, str) == collector_id

    def _remove_run(self, host: VotingHost) -> None:
        """The assignment stays, to tell a host that returns late that its epoch is over."""
        with hold_file_lock(host.state.control_directory / EXPORT_LOCK_NAME):
            host.end_epoch(host.get_status().epoch)
            host.state.remove_version_directory()
            host.state.removed_path.touch()
            for path in host.state.directory.iterdir():
                if path != host.state.control_directory:
                    shutil.rmtree(path)

    def _serve_trial(self, session: _Session, arguments: bytes) -> None:
        def run_trial(directory: Path) -> None:
            if not self._trial_server.run_trial(directory, arguments, lambda: session.is_closed):
                session.connection.shutdown()  # the launcher repeats the trials of a lost host

        with self._trial_server.create_directory() as name:
            directory = Path(name)
            messages.receive_files(session.connection, directory, sync=False)
            if session.send_result(partial(run_trial, directory)):
                result_path = directory / messages.TRIAL_RESULT_NAME
                messages.send_files(session.connection, directory, [result_path])
