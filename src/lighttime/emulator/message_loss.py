"""Ends an unpaced process that has lost a message or payload bytes, before it reports progress."""

import time
from collections.abc import Callable
from typing import Final

from lighttime.emulator.checkpoints.barrier import RollbackRequiredError
from lighttime.emulator.sync.table import IS_CLOSING, SyncTable

# If the peer has died, the supervisor records why, and rolls all nodes back, within this time.
_SUPERVISOR_TIMEOUT_SECONDS: Final = 1.0


def handle_message_loss(
    table: SyncTable, can_roll_back: Callable[[], bool], error: OSError
) -> None:
    """Return only if the loss is harmless: the nodes are closing, or repair it as paced ones do.

    The absence of a peer requires a rollback. Any other `error` also counts as this process's own.
    """
    has_paced_node = table.start_times.any()  # it has started from its store, and closes by itself
    if table.header[IS_CLOSING] or has_paced_node or not can_roll_back():
        return
    if not isinstance(error, FileNotFoundError | ConnectionError):
        raise error
    time.sleep(_SUPERVISOR_TIMEOUT_SECONDS)
    raise RollbackRequiredError(f"data for another process or from it was lost: {error}")
