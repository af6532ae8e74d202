"""`lighttime host`: serves one machine to runs and tuner trials, on one TCP port.

The daemon hands node and mirror connections to their processes, so it is not on the data path. A
restarted daemon continues every active run in its directory, once it has confirmed the epoch. One
that OpenSSH has started continues only the runs for which a launcher asks.
"""

import contextlib
import logging
import socket
import threading
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final

import msgspec

from lighttime.cluster.remote.daemon_requests import RequestServer
from lighttime.cluster.remote.run_registry import RunRegistry
from lighttime.cluster.remote.trial_server import TrialServer
from lighttime.cluster.remote.voting_host import VotingHost
from lighttime.emulator.client_protocol import (
    CLIENT_SERVICE_PREFIX,
    EndCall,
    encode_message,
    get_client_socket_path,
)
from lighttime.emulator.mirror.protocol import MIRROR_SERVICE
from lighttime.emulator.relay_heartbeat import HEARTBEAT_INTERVAL_SECONDS, write_relay_heartbeat
from lighttime.plan.errors import InputError
from lighttime.transport.blocking import BlockingConnection, PeerClosedError, open_connection
from lighttime.transport.framing import AuthenticationError, ProtocolError
from lighttime.transport.gateway import forward_socket, read_route, wait_for_service
from lighttime.transport.retry_log import RetryLog

_TICK_INTERVAL_S: Final = 0.2
_IDLE_TIMEOUT_S: Final = 1.0
_FIRST_REQUEST_TIMEOUT_S: Final = 60.0
# A receiver locks its endpoint until its connection closes, and a lost machine sends no reset.
_CLIENT_UNACKNOWLEDGED_TIMEOUT_S: Final = 10.0
# An open launcher connection prevents the exit of an idle daemon.
_LAUNCHER_UNACKNOWLEDGED_TIMEOUT_S: Final = 60.0
_logger: Final = logging.getLogger(__name__)


def _copy_messages(
    source: BlockingConnection,
    target: BlockingConnection,
    has_lease: Callable[[], bool],
    timeout_message: bytes = b"",
) -> None:
    """Send `timeout_message` to `target` if `source` has become unreachable."""
    try:
        message = source.receive()
        while has_lease():
            target.send(message)
            message = source.receive()
    except OSError as error:
        if timeout_message and isinstance(error, TimeoutError):
            with contextlib.suppress(OSError):
                target.send(timeout_message)
    source.shutdown()
    target.shutdown()


class HostDaemon:
    def __init__(
        self, listener: socket.socket, directory: Path, key: bytes, trial_module: str
    ) -> None:
        self._listener = listener
        self._key = key
        self._registry = RunRegistry(directory, key)
        self._trial_server = TrialServer(directory / "trials", trial_module)
        self._request_server = RequestServer(self._registry, self._trial_server)
        self._launcher_connections: set[BlockingConnection] = set()
        self._route_logs: dict[tuple[str, str], RetryLog] = {}  # of the routes that are failing
        self._idle_deadline = time.monotonic() + _FIRST_REQUEST_TIMEOUT_S

    def serve_connections(self, *, exit_when_idle: bool, rejoins_runs: bool = True) -> None:
        """Serve until interrupted; then kill the nodes, which the next daemon restarts."""
        self._listener.settimeout(_TICK_INTERVAL_S)
        if rejoins_runs:
            self._registry.rejoin_runs()
        else:
            self._registry.keep_runs_dormant()
        has_stopped = threading.Event()
        threading.Thread(target=self._write_heartbeats, args=(has_stopped,), daemon=True).start()
        try:
            while not (exit_when_idle and self._is_idle()):
                try:
                    stream, peer = self._listener.accept()
                except TimeoutError:
                    continue
                except OSError as error:
                    _logger.warning("cannot accept a connection: %s", error)
                    time.sleep(_TICK_INTERVAL_S)
                    continue
                threading.Thread(
                    target=self._serve_socket, args=(stream, peer[0]), daemon=True
                ).start()
        finally:
            has_stopped.set()
            self._trial_server.close()
            self._registry.close()

    def _write_heartbeats(self, has_stopped: threading.Event) -> None:
        while not has_stopped.wait(HEARTBEAT_INTERVAL_SECONDS):
            self._registry.spare_supervisor.discard_expired_process()
            with contextlib.suppress(OSError):
                for path in (self._registry.directory / "runs").iterdir():
                    if self._registry.has_lease(path.name):
                        self._write_heartbeat(path.name)

    def _write_heartbeat(self, run_id: str) -> None:
        with contextlib.suppress(OSError, InputError):  # the thread that maintains the run logs it
            host = self._registry.find_run(run_id)
            if host and self._admits_clients(host) and host.state.has_runtime_directory():
                write_relay_heartbeat(host.state.runtime_directory)

    def _admits_clients(self, host: VotingHost) -> bool:
        return host.is_confirmed() and self._registry.has_lease(host.state.run_id)

    def _is_idle(self) -> bool:
        if self._launcher_connections or self._registry.has_active_runs():
            self._idle_deadline = time.monotonic() + _IDLE_TIMEOUT_S
        return time.monotonic() > self._idle_deadline

    def _serve_socket(self, stream: socket.socket, peer_address: str) -> None:
        with stream:
            try:
                route = read_route(stream, self._key)
                if route is None:
                    self._serve_launcher(BlockingConnection(stream, self._key))
                else:
                    self._serve_route(stream, *route)
            except (AuthenticationError, ProtocolError, msgspec.DecodeError, ValueError) as error:
                _logger.warning("refused a connection from %s: %s", peer_address, error)
            except PeerClosedError:
                pass
            except OSError as error:
                _logger.warning("a connection from %s failed: %s", peer_address, error)

    def _serve_launcher(self, connection: BlockingConnection) -> None:
        connection.set_unacknowledged_timeout(_LAUNCHER_UNACKNOWLEDGED_TIMEOUT_S)
        connections = self._launcher_connections
        try:
            self._request_server.serve_requests(connection, partial(connections.add, connection))
        finally:
            if connection in connections:
                self._idle_deadline = time.monotonic() + _IDLE_TIMEOUT_S
                connections.remove(connection)

    def _serve_route(self, stream: socket.socket, run_id: str, service: str) -> None:
        """Peers retry many times per second while `service` restarts, so errors are summarized."""
        route = run_id, service
        try:
            self._route_socket(stream, run_id, service)
        except (FileNotFoundError, ConnectionRefusedError) as error:
            retry_log = RetryLog(f"run {run_id}: forwarding a connection to {service}")
            self._route_logs.setdefault(route, retry_log).record_failure(error)
        else:
            self._route_logs.pop(route, None)

    def _route_socket(self, stream: socket.socket, run_id: str, service: str) -> None:
        host = self._registry.find_run(run_id)
        if host is None:
            raise FileNotFoundError(f"{self._registry.directory} has no record of the run")
        if self._registry.is_dormant(run_id):
            raise ConnectionRefusedError("this daemon has not rejoined the run")
        runtime_directory = host.state.runtime_directory
        if service == MIRROR_SERVICE:  # a refused node would wait for seconds before it retries
            wait_for_service(runtime_directory, service, host.state.active_path.exists)
        if not host.state.has_runtime_directory():  # raises if it is another user's
            raise FileNotFoundError(f"{runtime_directory} does not exist")
        if not service.startswith(CLIENT_SERVICE_PREFIX):
            forward_socket(stream, runtime_directory, service)
            return
        has_lease = partial(self._registry.has_lease, run_id)
        if not self._admits_clients(host):
            raise ConnectionRefusedError("no majority has confirmed the epoch of this host")
        node = int(service.removeprefix(CLIENT_SERVICE_PREFIX))
        with open_connection(get_client_socket_path(runtime_directory, node)) as node_connection:
            self._write_heartbeat(run_id)  # the node may have started since the last one
            client = BlockingConnection(stream, self._key)
            client.set_unacknowledged_timeout(_CLIENT_UNACKNOWLEDGED_TIMEOUT_S)
            copy_messages = partial(_copy_messages, has_lease=has_lease)
            thread = threading.Thread(target=copy_messages, args=(node_connection, client))
            thread.start()
            closing_message = encode_message(EndCall(is_closing=True))
            copy_messages(client, node_connection, timeout_message=closing_message)
            thread.join()
