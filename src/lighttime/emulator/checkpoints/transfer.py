"""Copies checkpoints, with the ledger archives that they refer to, between hosts."""

import logging
import os
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Annotated, BinaryIO, Final, NoReturn

import msgspec

from lighttime.emulator.checkpoints.config import CheckpointConfig
from lighttime.emulator.checkpoints.files import (
    COPIES_NAME,
    CheckpointId,
    delete_checkpoints,
    get_archive_path,
    list_checkpoints,
    read_archive_size,
)
from lighttime.plan.file_system import replace_file, sync_path
from lighttime.store.file_io import start_writeback
from lighttime.store.layout import ARCHIVE_NAME
from lighttime.transport.blocking import BlockingConnection, PeerClosedError, open_connection
from lighttime.transport.gateway import create_route, create_service_listener
from lighttime.transport.sockets import accept_socket

_SERVICE_NAME: Final = "checkpoints"
_PART_SIZE: Final = 1 << 20
_CONNECT_TIMEOUT_SECONDS: Final = 5.0
_UNACKNOWLEDGED_TIMEOUT_SECONDS: Final = 20.0
_REPLY_TIMEOUT_SECONDS: Final = 120.0
_MAX_DOWNLOAD_COUNT: Final = 4  # at a time, so that the threads do not starve new handshakes

_logger: Final = logging.getLogger(__name__)
_Index = Annotated[int, msgspec.Meta(ge=0)]


class ListFiles(msgspec.Struct, tag=True):
    """The reply has the checkpoints of each node."""

    nodes: list[_Index]
    lists_only_copies: bool = False


class Download(msgspec.Struct, tag=True):
    """The reply says whether the host has the file. It then sends that, and the archive."""

    node: _Index
    checkpoint: CheckpointId


class Upload(msgspec.Struct, tag=True):
    """The file follows, and then the archive from the end of `base`, whose copy is kept."""

    node: _Index
    checkpoint: CheckpointId
    base: CheckpointId | None


class SyncUploads(msgspec.Struct, tag=True):
    """The reply follows once the connection's uploads are durable."""


_Request = ListFiles | Download | Upload | SyncUploads


def sync_paths(paths: list[Path]) -> None:
    """With all writes started first, one commit of the file system's journal serves all files."""
    for path in paths:
        with path.open("rb", 0) as file:
            start_writeback(file.fileno(), 0, 0)
    directories = {directory for path in paths for directory in path.parents[:3]}
    for path in [*paths, *directories]:
        sync_path(path)


def _send_range(connection: BlockingConnection, path: Path, start: int, end: int) -> None:
    """An empty message ends the range, which is shorter if the file is."""
    with path.open("rb", 0) as file:
        while data := os.pread(file.fileno(), max(0, min(_PART_SIZE, end - start)), start):
            connection.send(data)
            start += len(data)
    connection.send(b"")


def _send_checkpoint(
    connection: BlockingConnection, path: Path, archive_path: Path, offset: int
) -> None:
    _send_range(connection, path, 0, path.stat().st_size)
    _send_range(connection, archive_path, offset, read_archive_size(path))


def _receive_checkpoint(
    connection: BlockingConnection,
    path: Path,
    archive_path: Path,
    offset: int,
    report_progress: Callable[[], None] = lambda: None,
) -> None:
    """`path` appears only once the archive is complete."""

    def receive_range(file: BinaryIO) -> None:
        while data := connection.receive_view():
            file.write(data)
            report_progress()

    for directory in (path.parent, archive_path.parent):
        directory.mkdir(0o700, parents=True, exist_ok=True)
    with replace_file(path, sync=False) as temporary_path:
        with temporary_path.open("wb") as file:
            receive_range(file)
        with archive_path.open("r+b" if offset else "wb") as archive:
            archive.seek(offset)
            receive_range(archive)


class CheckpointClient:
    """A connection to the `CheckpointServer` at `address`. Every failure raises OSError."""

    def __init__(self, config: CheckpointConfig, address: tuple[str, int]) -> None:
        key = config.cluster_key
        assert key is not None
        route = create_route(key, config.run_id, _SERVICE_NAME)
        self._config = config
        self._connection = open_connection(address, key, _CONNECT_TIMEOUT_SECONDS, route)
        self._connection.set_unacknowledged_timeout(_UNACKNOWLEDGED_TIMEOUT_SECONDS)
        self._connection.set_timeout(_REPLY_TIMEOUT_SECONDS)

    def close(self) -> None:
        self._connection.close()

    def list_files(self, *, lists_only_copies: bool) -> list[list[CheckpointId]]:
        """Return the checkpoints that the server has of each node of this host."""
        self._send_request(ListFiles(self._config.nodes, lists_only_copies))
        return msgspec.msgpack.decode(self._connection.receive(), type=list[list[CheckpointId]])

    def download_checkpoint(
        self,
        node: int,
        checkpoint: CheckpointId,
        archive_path: Path,
        report_progress: Callable[[], None],
    ) -> bool:
        """Make it a checkpoint of this host. Return False if the server lacks it."""
        self._send_request(Download(node, checkpoint))
        if not msgspec.msgpack.decode(self._connection.receive(), type=bool):
            return False
        path = checkpoint.get_path(self._config.directory / str(node))
        _receive_checkpoint(self._connection, path, archive_path, 0, report_progress)
        return True

    def upload_latest_checkpoints(self) -> None:
        """Return once the server has synced the latest checkpoint of each node of this host."""
        config = self._config
        for node, copies in zip(config.nodes, self.list_files(lists_only_copies=True), strict=True):
            directory = config.directory / str(node)
            checkpoints = list_checkpoints(directory)
            if checkpoints and checkpoints[-1] not in copies:
                base = max(set(checkpoints).intersection(copies), default=None)
                offset = read_archive_size(base.get_path(directory)) if base else 0
                self._send_request(Upload(node, checkpoints[-1], base))
                path = checkpoints[-1].get_path(directory)
                archive_path = get_archive_path(config.store_directories[node])
                _send_checkpoint(self._connection, path, archive_path, offset)
        self._send_request(SyncUploads())
        self._connection.receive()

    def _send_request(self, request: _Request) -> None:
        self._connection.send(msgspec.msgpack.encode(request))


class CheckpointServer:
    """Keeps the copies of other hosts, and serves them and this host's own checkpoints."""

    def __init__(self, config: CheckpointConfig) -> None:
        self._config = config
        self._listener = create_service_listener(config.runtime_directory, _SERVICE_NAME)
        self._downloads = threading.Semaphore(_MAX_DOWNLOAD_COUNT)

    def serve_connections(self) -> NoReturn:
        while True:
            with suppress(OSError):  # the client retries
                stream = accept_socket(self._listener)
                threading.Thread(target=self._serve_socket, args=(stream,), daemon=True).start()

    def _serve_socket(self, stream: socket.socket) -> None:
        unsynced_paths: list[Path] = []
        try:
            with BlockingConnection(stream, self._config.cluster_key) as connection:
                connection.set_timeout(_REPLY_TIMEOUT_SECONDS)
                while True:
                    request = msgspec.msgpack.decode(connection.receive(), type=_Request)
                    self._serve_request(connection, request, unsynced_paths)
        except PeerClosedError:
            pass
        except (OSError, msgspec.DecodeError) as error:
            _logger.warning("a transfer of checkpoints failed: %s", error)

    def _serve_request(
        self, connection: BlockingConnection, request: _Request, unsynced_paths: list[Path]
    ) -> None:
        match request:
            case ListFiles(nodes, lists_only_copies):
                reply = [self._list_files(node, lists_only_copies) for node in nodes]
                connection.send(msgspec.msgpack.encode(reply))
            case Download(node, checkpoint):
                with self._downloads:
                    self._send_files(connection, node, checkpoint)
            case Upload(node, checkpoint, base):
                directory, archive_path = self._list_sources(node)[0]
                delete_checkpoints(directory, [base] if base else [])
                path = checkpoint.get_path(directory)
                offset = read_archive_size(base.get_path(directory)) if base else 0
                _receive_checkpoint(connection, path, archive_path, offset)
                unsynced_paths += [archive_path, path]
            case SyncUploads():
                sync_paths(unsynced_paths)
                unsynced_paths.clear()
                connection.send(b"")

    def _list_sources(self, node: int) -> list[tuple[Path, Path]]:
        """Return the directory and the archive of the copies of `node`, then of its originals."""
        config = self._config
        directory = config.directory / COPIES_NAME / str(node)
        return [
            (directory, directory / ARCHIVE_NAME),
            (config.directory / str(node), get_archive_path(config.store_directories[node])),
        ]

    def _list_files(self, node: int, lists_only_copies: bool) -> list[CheckpointId]:
        sources = self._list_sources(node)[: 1 if lists_only_copies else None]
        return [
            checkpoint
            for directory, archive_path in sources
            for checkpoint in list_checkpoints(directory)
            if _has_files(checkpoint.get_path(directory), archive_path)
        ]

    def _send_files(self, connection: BlockingConnection, node: int, item: CheckpointId) -> None:
        for directory, archive_path in self._list_sources(node):
            if _has_files(item.get_path(directory), archive_path):
                connection.send(msgspec.msgpack.encode(True))
                _send_checkpoint(connection, item.get_path(directory), archive_path, 0)
                return
        connection.send(msgspec.msgpack.encode(False))


def _has_files(path: Path, archive_path: Path) -> bool:
    try:
        return archive_path.stat().st_size >= read_archive_size(path)
    except OSError:
        return False
