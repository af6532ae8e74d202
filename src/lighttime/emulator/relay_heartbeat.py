"""Tells the nodes of a host whether its daemon is relaying their clients.

The daemon rewrites a file while it does. The file stays empty in a run on one machine.
"""

import contextlib
import os
import time
from pathlib import Path
from typing import Final

HEARTBEAT_INTERVAL_SECONDS: Final = 0.25
_FILE_NAME: Final = "relay-heartbeat"


def write_relay_heartbeat(runtime_directory: Path) -> None:
    """Only nodes create the file, so this cannot obstruct the deletion of `runtime_directory`."""
    with open(os.open(runtime_directory / _FILE_NAME, os.O_WRONLY), "wb", buffering=0) as file:
        file.write(time.monotonic_ns().to_bytes(8))


class RelayMonitor:
    def __init__(self, runtime_directory: Path) -> None:
        self._path = runtime_directory / _FILE_NAME
        self._heartbeat = b""
        with contextlib.suppress(OSError):
            self._path.touch(0o600)

    def check_reachability(self) -> bool:
        """Return whether clients could reach the node at some time since the previous call."""
        previous, self._heartbeat = self._heartbeat, b""
        with contextlib.suppress(OSError):
            self._heartbeat = self._path.read_bytes()
        return not self._heartbeat or self._heartbeat != previous
