"""Opens the store of a node process, and detects one that has lost the process's commits."""

import logging
import os
import shutil
from contextlib import suppress
from pathlib import Path
from typing import Final

from lighttime.emulator.context import NodeContext
from lighttime.emulator.sync.synchronizer import Synchronizer
from lighttime.migrations.commits import migrate_commits
from lighttime.store.errors import CorruptStoreError
from lighttime.store.interface import Recovery, Store
from lighttime.store.layout import CURRENT_NAME, PAYLOAD_NAME

_logger: Final = logging.getLogger(__name__)


class OutdatedStoreError(CorruptStoreError):
    """The store has lost commits of the running node, which must restart."""


def check_store_location(directory: Path, store: Store) -> None:
    """Raise OutdatedStoreError if the open `store` no longer has the files in `directory`."""
    with suppress(FileNotFoundError):
        attributes = (directory / CURRENT_NAME / PAYLOAD_NAME).stat()
        if os.path.samestat(attributes, os.fstat(store.flush_payloads())):
            return
    raise OutdatedStoreError(f"the store in {directory} was deleted or replaced while it was open")


def recover_store(context: NodeContext) -> tuple[Store, Recovery]:
    """Open the node's store. A disposable one that is corrupt is replaced by an empty one."""
    store = context.open_store()
    try:
        recovery = store.recover()
        recovery.records[:] = migrate_commits(recovery.records)
        return store, recovery
    except CorruptStoreError as error:
        if not context.is_store_disposable:
            raise
        _logger.warning("recomputing the store: %s", error)
    shutil.rmtree(context.store_directory, ignore_errors=True)
    store = context.open_store()
    return store, store.recover()


def open_successor(context: NodeContext, sync: Synchronizer) -> None:
    """Recover the node after a scripted crash. Its store must have been closed."""
    crashed = sync.node
    sync.replace_node(crashed.create_successor(context.open_store()))
    if not sync.node.has_run or sync.node.now < crashed.now:
        raise OutdatedStoreError(
            f"the store in {context.store_directory} ends at plan time {sync.node.now}; "
            f"expected the crash at {crashed.now}"
        )
