"""Tells hosts of the current epoch, since one that was restored may know none of its hosts."""

import contextlib
import math
import threading
import time
from collections.abc import Mapping
from typing import Final

from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Learn
from lighttime.cluster.errors import RunError
from lighttime.cluster.placement.failover import Heartbeat, list_uninformed_hosts
from lighttime.cluster.placement.layout import HostEntry, Layout, strip_launcher_keys
from lighttime.cluster.remote.remote_host import RemoteHost

_INTERVAL_S: Final = 2.0  # longer than an idle daemon waits before it exits
MAX_ANNOUNCEMENT_DELAY_S: Final = _INTERVAL_S + 1  # from the start of a reachable daemon


class EpochAnnouncer:
    def __init__(self, key: bytes) -> None:
        self._key = key
        self._due_times: dict[str, float] = {}  # by name; infinite during a request

    def announce_epoch(
        self, layout: Layout, name: str, heartbeats: Mapping[str, Heartbeat]
    ) -> None:
        """Start the requests that are due from the site `name`, and wait for none."""
        for entry in list_uninformed_hosts(layout, name, heartbeats):
            if self._due_times.get(entry.name, 0) <= time.monotonic():
                self._due_times[entry.name] = math.inf
                threading.Thread(
                    target=self._send_record, args=(entry, layout), daemon=True
                ).start()

    def _send_record(self, entry: HostEntry, layout: Layout) -> None:
        host = RemoteHost(entry, self._key, layout.run_id)
        with contextlib.closing(host), contextlib.suppress(OSError, RunError):
            host.ask_voter(Learn(EpochRecord(strip_launcher_keys(layout))))
        self._due_times[entry.name] = time.monotonic() + _INTERVAL_S
