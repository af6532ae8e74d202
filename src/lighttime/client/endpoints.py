"""`RUN/endpoints.json`, which says how a client reaches each node of a run."""

import os
from pathlib import Path
from typing import Final, Literal, TypeVar

import msgspec

from lighttime.emulator.client_protocol import CLIENT_SERVICE_PREFIX, get_client_socket_path
from lighttime.plan.errors import InputError
from lighttime.transport.blocking import BlockingConnection, open_connection
from lighttime.transport.cluster_key import read_key
from lighttime.transport.gateway import create_route
from lighttime.transport.peer_users import find_unix_peer_user
from lighttime.transport.sockets import HANDSHAKE_TIMEOUT_SECONDS, connect_socket

ENDPOINTS_FILE_NAME: Final = "endpoints.json"
MANIFEST_FILE_NAME: Final = "run.json"
# Has one file per mailbox, with the last number acknowledged since the run's end.
ACKNOWLEDGED_DIRECTORY_NAME: Final = "acknowledged"
UNKNOWN_MARKER_NAME: Final = "unknown"  # exists there if another run directory has those files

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


class RunIdentity(msgspec.Struct, frozen=True):
    run_id: str
    epoch: int = 0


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


def connect_to_node(run_directory: Path, node_index: int) -> BlockingConnection:
    """Open a message connection to a node's client socket.

    OSError means that the node is starting, restarting or unreachable, and that the call may be
    retried. Each call reads the file again, so a retry follows a node that `resume` has moved.
    """
    endpoints = read_endpoints(run_directory)
    if endpoints.has_ended:
        raise RunEndedError(f"{run_directory}: the run has ended")
    if endpoints.socket_directory is not None:
        return _connect_local_node(run_directory, Path(endpoints.socket_directory), node_index)
    key = read_key(Path(endpoints.key_file))
    route = create_route(key, endpoints.run_id, f"{CLIENT_SERVICE_PREFIX}{node_index}")
    return open_connection(endpoints.daemon_addresses[node_index], key, route=route)
