"""`RUN/endpoints.json`, which says how a client reaches each node of a run."""

import os
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Final, Literal, TypeVar

import msgspec

from lighttime.client.dialer import Dialer, HostAddress
from lighttime.emulator.client_protocol import CLIENT_SERVICE_PREFIX, get_client_socket_path
from lighttime.plan.errors import InputError
from lighttime.transport.blocking import BlockingConnection, open_connection
from lighttime.transport.cluster_key import read_key
from lighttime.transport.gateway import create_route
from lighttime.transport.peer_users import find_unix_peer_user
from lighttime.transport.sockets import HANDSHAKE_TIMEOUT_SECONDS, connect_socket

ENDPOINTS_FILE_NAME: Final = "endpoints.json"
MANIFEST_FILE_NAME: Final = "run.json"

# The node's last known host is tried alone for this long, and then beside the other hosts.
_HEAD_START_SECONDS: Final = 0.25

RecordT = TypeVar("RecordT")


class Endpoints(msgspec.Struct, frozen=True):
    format_version: Literal[1] = 1
    has_ended: bool = False
    # A run on one machine: the directory of the nodes' Unix sockets.
    socket_directory: str | None = None
    # A run on several hosts: the address of each node's host daemon, which relays clients.
    daemon_addresses: list[tuple[str, int]] = []
    run_id: str = ""
    key_file: str = ""


class _Host(msgspec.Struct, frozen=True):
    address: str
    port: int


class RunIdentity(msgspec.Struct, frozen=True):
    run_id: str
    epoch: int = 0
    hosts: list[_Host] = []
    lost_hosts: list[_Host] = []


class _Manifest(msgspec.Struct, frozen=True):
    """The part of `cluster.manifest.Manifest` that clients read."""

    layout: RunIdentity


class RunEndedError(InputError):
    """The run has ended, so its nodes will not accept connections again."""


def _read_record(path: Path, record_type: type[RecordT]) -> RecordT:
    try:
        return msgspec.json.decode(path.read_bytes(), type=record_type)
    except msgspec.DecodeError as error:
        raise InputError(f"{path}: {error}") from error


def read_endpoints(run_directory: Path) -> Endpoints:
    """Raise FileNotFoundError if the run has not started yet."""
    return _read_record(run_directory / ENDPOINTS_FILE_NAME, Endpoints)


def read_run_identity(run_directory: Path) -> RunIdentity:
    return _read_record(run_directory / MANIFEST_FILE_NAME, _Manifest).layout


def _connect_local_node(
    run_directory: Path, socket_directory: Path, node_index: int
) -> BlockingConnection:
    attributes = run_directory.stat()
    # The suffix is that of `HostState.runtime_directory`. A copy has the original's endpoints.
    if not socket_directory.name.endswith(f"-{attributes.st_dev:x}-{attributes.st_ino:x}"):
        raise ConnectionRefusedError(f"{run_directory} has no nodes until `lighttime resume`")
    path = get_client_socket_path(socket_directory, node_index)
    stream = connect_socket(path, HANDSHAKE_TIMEOUT_SECONDS)
    # Any user can create `socket_directory` again after a reboot.
    user_id = find_unix_peer_user(stream)
    if user_id not in (os.geteuid(), (run_directory / ENDPOINTS_FILE_NAME).stat().st_uid):
        stream.close()
        raise PermissionError(f"{path} belongs to user {user_id}, who did not start the run")
    return BlockingConnection(stream)


class NodeLocator:
    """Connects to a node's client socket, on whichever of the run's hosts it runs.

    Without a launcher, the run directory does not learn that a failover has moved the node.
    """

    def __init__(self, run_directory: Path, node_index: int) -> None:
        self._run_directory = run_directory
        self._node_index = node_index
        self._dialer = Dialer()
        self._recorded_address: HostAddress | None = None  # in the run directory
        self.address: HostAddress | None = None  # at which the node was last found

    def connect_node(self) -> BlockingConnection:
        """OSError means that the node is starting, restarting or unreachable; callers retry."""
        endpoints = read_endpoints(self._run_directory)
        if endpoints.has_ended:
            raise RunEndedError(f"{self._run_directory}: the run has ended")
        if endpoints.socket_directory is not None:
            directory = Path(endpoints.socket_directory)
            return _connect_local_node(self._run_directory, directory, self._node_index)
        address = endpoints.daemon_addresses[self._node_index]
        if address == self._recorded_address:
            address = self.address or address
        self._recorded_address = endpoints.daemon_addresses[self._node_index]
        dial = partial(self._dialer.dial_addresses, timeout=_HEAD_START_SECONDS)
        connect = self._create_connector(endpoints)
        found = dial([address], connect) or dial([address, *self._list_addresses()], connect)
        if found is None:
            self.address = address
            raise self._dialer.get_error(address)
        self.address, connection = found
        return connection

    def poll_other_hosts(self) -> tuple[HostAddress, BlockingConnection] | None:
        """Return a connection to the node on another host, which an earlier call has begun."""
        if self.address is None:
            return None
        addresses = [address for address in self._list_addresses() if address != self.address]
        connect = self._create_connector(read_endpoints(self._run_directory))
        return self._dialer.dial_addresses(addresses, connect, 0)

    def close(self) -> None:
        self._dialer.close()

    def _list_addresses(self) -> list[HostAddress]:
        identity = read_run_identity(self._run_directory)
        return [(host.address, host.port) for host in (*identity.hosts, *identity.lost_hosts)]

    def _create_connector(
        self, endpoints: Endpoints
    ) -> Callable[[HostAddress], BlockingConnection]:
        key = read_key(Path(endpoints.key_file))
        route = create_route(key, endpoints.run_id, f"{CLIENT_SERVICE_PREFIX}{self._node_index}")
        return partial(open_connection, key=key, route=route)
