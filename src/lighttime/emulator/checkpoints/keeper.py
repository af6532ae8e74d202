"""The process that syncs a host's checkpoints, copies them to another host, and serves copies."""

import logging
import threading
import time
from contextlib import closing
from pathlib import Path
from typing import Final, NoReturn

import msgspec

from lighttime.emulator.checkpoints.config import CheckpointConfig
from lighttime.emulator.checkpoints.files import REJECTED_NAME, CheckpointId, list_checkpoints
from lighttime.emulator.checkpoints.transfer import CheckpointClient, CheckpointServer, sync_paths
from lighttime.emulator.sync.table import SAVED_COUNT, WRITTEN_COUNT, SyncTable
from lighttime.plan.file_system import replace_file
from lighttime.transport.retry_log import RetryLog

_INVENTORY_NAME: Final = "checkpoint-inventory"
_POLL_SECONDS: Final = 0.02
# If no other host has a checkpoint of the nodes, one without nodes is awaited for this long.
_IDLE_HOST_TIMEOUT_SECONDS: Final = 15.0

_logger: Final = logging.getLogger(__name__)


class Inventory(msgspec.Struct):
    restorable: list[CheckpointId]  # some host has the file of each node of this host
    holders: list[tuple[str, int]]  # the addresses of the hosts that have any such file


def read_inventory(runtime_directory: Path) -> Inventory | None:
    """Return None until the keeper has asked the other hosts."""
    try:
        data = (runtime_directory / _INVENTORY_NAME).read_bytes()
    except FileNotFoundError:
        return None
    return msgspec.msgpack.decode(data, type=Inventory)


def _take_inventory(config: CheckpointConfig) -> Inventory:
    if config.codec is None:
        return Inventory([], [])
    found = [set(list_checkpoints(config.directory / str(node))) for node in config.nodes]
    rejected = set(list_checkpoints(config.directory / REJECTED_NAME))
    pending = {
        address: RetryLog(f"listing the checkpoints on {address[0]}")
        for address in config.addresses
    }
    holders = []
    deadline = time.monotonic() + _IDLE_HOST_TIMEOUT_SECONDS
    while True:
        for address in reversed(list(pending)):
            try:
                with closing(CheckpointClient(config, address)) as client:
                    files = client.list_files(lists_only_copies=False)
            except OSError as error:
                pending[address].record_failure(error)
                continue
            del pending[address]
            found = [known.union(listed) for known, listed in zip(found, files, strict=True)]
            holders += [address] if any(files) else []
        restorable = set.intersection(*found) - rejected
        if config.required_addresses.isdisjoint(pending) and (
            restorable or not pending or time.monotonic() > deadline
        ):
            return Inventory(sorted(restorable), holders)
        time.sleep(_POLL_SECONDS)


def _save_checkpoints(config: CheckpointConfig, logs: dict[tuple[str, int], RetryLog]) -> None:
    """Sync the latest checkpoint, and copy it to the first other host that accepts it."""
    directories = [config.directory / str(node) for node in config.nodes]
    paths = [item.get_path(path) for path in directories for item in list_checkpoints(path)[-1:]]
    sync_paths(paths)
    for address, retry_log in logs.items() if paths else ():
        try:
            with closing(CheckpointClient(config, address)) as client:
                client.upload_latest_checkpoints()
        except OSError as error:
            retry_log.record_failure(error)
        else:
            retry_log.record_success()
            return


def keep_checkpoints(config: CheckpointConfig, table: SyncTable) -> NoReturn:
    if config.addresses:
        server = CheckpointServer(config)
        if not config.nodes:
            server.serve_connections()
        threading.Thread(target=server.serve_connections, daemon=True).start()
    if read_inventory(config.runtime_directory) is None:
        data = msgspec.msgpack.encode(_take_inventory(config))
        with replace_file(config.runtime_directory / _INVENTORY_NAME, sync=False) as path:
            path.write_bytes(data)
    logs = {item: RetryLog(f"copying checkpoints to {item[0]}") for item in config.addresses[:-1]}
    while True:
        time.sleep(_POLL_SECONDS)
        if (count := int(table.header[WRITTEN_COUNT])) > table.header[SAVED_COUNT]:
            try:
                _save_checkpoints(config, logs)
            except OSError as error:  # a restore verifies the files
                _logger.warning("cannot sync the checkpoints: %s", error)
            table.header[SAVED_COUNT] = count
