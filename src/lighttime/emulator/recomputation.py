"""Brings a node of an unpaced run back to an earlier incarnation's state, from its frame log."""

import logging
import os
import shutil
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final

from lighttime.emulator.capture.recorder import delete_captures, list_captured_links
from lighttime.emulator.context import NodeContext, record_step
from lighttime.emulator.ledger_prefix import LedgerPrefix, OutdatedStoreError
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.sync.frame_log import (
    FrameLog,
    LogPosition,
    decode_chunk,
    open_published_log,
)
from lighttime.emulator.sync.frame_message import MessageHeader
from lighttime.emulator.sync.synchronizer import Synchronizer
from lighttime.migrations.commits import migrate_commits
from lighttime.plan.constants import HOUR, NEVER
from lighttime.plan.file_system import replace_file, sync_path
from lighttime.protocol.custody.recovery import DurableState
from lighttime.store.errors import CorruptStoreError
from lighttime.store.file_io import create_entry
from lighttime.store.interface import Recovery, Store
from lighttime.store.layout import CURRENT_NAME, PAYLOAD_NAME
from lighttime.store.ledger_archive import read_ledger_chunks

# An earlier process's payload bytes stay for this much plan time beyond its last event.
_PROTECTION_MARGIN: Final = HOUR

_logger = logging.getLogger(__name__)


class NewEpochRequiredError(Exception):
    """The node can be recomputed only if all nodes are, which a launcher must decide."""


def record_completion(context: NodeContext, log: FrameLog) -> None:
    """Make the end of a fast-forward durable, before any host can record that it is over."""
    log.sync_chunks()
    sync_path(context.frame_directory)
    if context.completion_path is not None:
        create_entry(context.completion_path, Path.touch)
        sync_path(context.completion_path.parent)


def check_completed_log(context: NodeContext, log: FrameLog) -> None:
    """Raise NewEpochRequiredError if `log` has lost frames of a finished fast-forward.

    Nodes of other hosts may have left the fast-forward since, and would not repeat them.
    """
    path, run_config = context.completion_path, context.run_config
    end_time = min(run_config.fast_forward, run_config.plan.end + 1)
    if path is not None and log.end_time < end_time and path.exists():
        raise NewEpochRequiredError(
            f"its frame log ends at plan time {log.end_time}; expected {end_time}, the end of the "
            "fast-forward, which other hosts may have left"
        )


def _delete_store(context: NodeContext) -> None:
    shutil.rmtree(context.store_directory, ignore_errors=True)


def discard_store(context: NodeContext, store: Store) -> None:
    """Drop the content of `store`, which has served no client, and that of its mirror."""
    if context.run_config.speed is None:
        _delete_store(context)
    else:
        store.clear()
        store.close()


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
    _delete_store(context)
    store = context.open_store()
    return store, store.recover()


def _write_time(time: int, path: Path) -> None:
    with replace_file(path) as temporary_path:
        temporary_path.write_text(str(time))
    sync_path(path.parent)


def open_unpaced_store(context: NodeContext, log: FrameLog) -> tuple[Store, int, int]:
    """Open the store of an unpaced run, or replace it if its ledger cannot be continued.

    Also return the latest plan time of it and those it replaced, which a stop must reach again,
    and the time up to which they have no tentative release.
    """
    store, recovery = recover_store(context)
    state = DurableState(recovery.records)
    path = context.frame_directory / f"{context.node}.time"
    replaced_time = 0
    with suppress(FileNotFoundError, ValueError):  # a damaged file counts as missing, like a log
        replaced_time = int(path.read_bytes())
    stored_time = max(state.time, replaced_time)
    if state.is_new or (log.end_time and "closed" not in state.values):
        return store, stored_time, max(state.confirmed_time, replaced_time)
    store.close()
    create_entry(path, partial(_write_time, stored_time))
    _delete_store(context)
    return recover_store(context)[0], stored_time, stored_time


def create_initial_node(context: NodeContext, store: Store) -> EmulatedNode:
    """Return the node as at plan time 0. It appends to the ledger of the opened `store`."""
    node = EmulatedNode(context.run_config, context.node, store, Recovery([]))
    prefix = LedgerPrefix()
    prefix.read_stored_rows(read_ledger_chunks(context.store_directory))
    node.committer.replace_stored_records(prefix)
    delete_captures(context.run_config, context.node, context.capture_directory)
    return node


def open_successor(context: NodeContext, sync: Synchronizer) -> None:
    """Recover the node after a scripted crash. Its store must have been closed."""
    crashed = sync.node
    if crashed.committer.has_record_gap:
        raise OutdatedStoreError(
            f"the store has had no snapshot between a checkpoint and the crash at {crashed.now}"
        )
    sync.replace_node(crashed.create_successor(context.open_store()))
    if not sync.node.has_run or sync.node.now < crashed.now:
        raise OutdatedStoreError(
            f"the store ends at plan time {sync.node.now}; expected the crash at {crashed.now}"
        )


def get_frame_log_path(context: NodeContext) -> Path:
    return context.frame_directory / str(context.node)


def open_frame_log(context: NodeContext) -> FrameLog:
    return open_published_log(get_frame_log_path(context), context.table, [context.node], "")


def replay_frame_log(context: NodeContext, sync: Synchronizer, start: LogPosition | None) -> None:
    """Run the logged events from `start` on. The frames that they emit are only retained."""
    plan_end: int = context.run_config.plan.end
    log = sync.inbox.log
    if log is None or not log.end_time:
        return
    _protect_stored_payloads(context, sync.node, log)
    sync.node.payloads.is_recomputing = not list_captured_links(context.run_config, context.node)
    for chunk in log.read_chunks(start):
        for descriptor in decode_chunk(chunk.data):
            sync.inbox.accept_message(MessageHeader(descriptor), descriptor)
        _run_events(context, sync, min(chunk.end_time, plan_end + 1))
        for message in sync.take_messages():
            sync.outbox.retain_message(sync.number_message(message))
        record_step(context.status)
    sync.clock.safe_time = log.end_time
    sync.node.finish_recomputing()


def _protect_stored_payloads(context: NodeContext, node: EmulatedNode, log: FrameLog) -> None:
    """Keep the stored bytes, which may include the last synced copies of released bundles."""
    table = context.table
    time = max(log.end_time, table.reached_times[node.index], table.emitted_times[node.index])
    end_time = min(int(time) + _PROTECTION_MARGIN, context.run_config.plan.end)
    node.committer.protect_stored_payloads(node.committer.store.get_payload_size(), end_time)


def _run_events(context: NodeContext, sync: Synchronizer, end_time: int) -> None:
    """No neighbor can advance before this node has joined, so a replay never waits for a sync."""
    neighbors = context.run_config.plan.get_neighbors(context.node)
    synced_time = int(context.table.unsynced_times.take(neighbors).min(initial=NEVER))
    sync.node.committer.confirm_releases(min(synced_time, end_time - 1))
    time = sync.inbox.get_next_time()
    while time < end_time:
        node = sync.node
        node.run_event(time)
        if node.outbox:
            sync.collect_frames()
        if node.has_crashed:
            node.committer.store.close()
            open_successor(context, sync)
        elif node.committer.is_write_due():
            node.committer.write_commit(node.now, False)
            node.committer.free_released_space(NEVER)  # the earlier process's bytes are protected
        time = sync.inbox.get_next_time()
