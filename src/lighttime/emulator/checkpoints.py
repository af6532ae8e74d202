"""Checkpoints of a node in an unpaced run, which bound the time to recompute it.

A node pickles itself into a file beside its frame log, and does not sync that file. A restart
therefore verifies each checkpoint against the files that have survived. Without a valid one, it
replays the whole frame log.
"""

import hashlib
import logging
import os
import sys
import time
from functools import cache, partial
from pathlib import Path
from typing import Final, NamedTuple

import zstandard

from lighttime.emulator.capture.recorder import list_captured_links
from lighttime.emulator.checkpoint_period import PERIOD_VARIABLE, read_period_variable
from lighttime.emulator.context import NodeContext
from lighttime.emulator.heap_template import discard_unchanged_pages, has_heap_template
from lighttime.emulator.ledger_prefix import OutdatedStoreError
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.state_pickle import (
    PluginStateError,
    SharedObjects,
    decode_state,
    encode_state,
)
from lighttime.emulator.sync.frame_log import FrameLog, LogPosition
from lighttime.emulator.sync.synchronizer import SavedState, Synchronizer
from lighttime.ledger.schema import FAILED_PROCESS
from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.errors import InputError
from lighttime.plan.memory import release_free_memory
from lighttime.scenario.run_config import RunConfig
from lighttime.store.errors import CorruptStoreError
from lighttime.store.interface import Store
from lighttime.store.ledger_archive import read_ledger_chunks
from lighttime.transport.cluster_key import ensure_user_key, read_key

# In wall seconds. All nodes write at the multiples of their period, so that their delays overlap,
# and a restarted host replays one range of plan time, whose cost tables its nodes share.
BASE_PERIOD_SECONDS: Final = 30.0
NODES_PER_CORE_AND_PERIOD: Final = 24
_MAX_TIME_SHARE: Final = 0.03
_NEGLIGIBLE_SECONDS: Final = 0.2  # so that a short period of a test applies as given
_TAG_SIZE: Final = 32
_COMPRESSION_LEVEL: Final = 1
_POLL_SECONDS: Final = 0.01

_logger: Final = logging.getLogger(__name__)


class _InvalidCheckpointError(Exception):
    pass


_FILE_ERRORS: Final = (_InvalidCheckpointError, OutdatedStoreError, CorruptStoreError, OSError)


class _Checkpoint(NamedTuple):
    state: SavedState
    log_position: LogPosition
    logged_times: dict[int, int]  # by receiver; `state` retains no earlier frame for it
    extents: list[tuple[int, int]]


def compute_period(local_node_count: int) -> float:
    node_limit = NODES_PER_CORE_AND_PERIOD * len(os.sched_getaffinity(0))
    default_period = BASE_PERIOD_SECONDS * -(-local_node_count // node_limit)
    return read_period_variable() or default_period


def list_checkpoint_paths(frame_directory: Path, node: int) -> list[Path]:
    """Return the latest checkpoint's path, then that of the one whose prerequisites are synced."""
    return [frame_directory / f"{node}.{suffix}" for suffix in ("checkpoint", "previous")]


@cache
def _get_tag_key() -> bytes:
    """Return a key that depends on the user's secret and on the installed files.

    Without the secret, any user of the installation could make `resume` unpickle a file.
    """
    key = hashlib.blake2b(read_key(ensure_user_key()) + sys.version.encode())
    for path in sorted(Path(__file__).parents[1].rglob("*")):
        if path.suffix in (".py", ".so"):
            attributes = path.stat()
            key.update(f"{path} {attributes.st_size} {attributes.st_ctime_ns}".encode())
    return key.digest()


def _compute_tag(data: bytes) -> bytes:
    return hashlib.blake2b(data, digest_size=_TAG_SIZE, key=_get_tag_key()).digest()


def prepare_checkpoints(run_config: RunConfig) -> SharedObjects | None:
    """Return `NodeContext.shared_objects`. Call it in the parent of the node processes."""
    if run_config.speed is not None:
        return None
    if read_period_variable() == 0:
        _logger.warning("writing no checkpoints: %s is 0", PERIOD_VARIABLE)
        return None
    try:
        _get_tag_key()
    except (InputError, OSError, RuntimeError) as error:  # the user has no usable home directory
        _logger.warning("writing no checkpoints: %s", error)
        return None
    return SharedObjects(run_config)


class Checkpoints:
    def __init__(self, context: NodeContext) -> None:
        self._context = context
        is_captured = bool(list_captured_links(context.run_config, context.node))
        self._shared = None if is_captured else context.shared_objects
        self._paths = list_checkpoint_paths(context.frame_directory, context.node)
        remote_count = context.routes.count(context.table.coordinator)
        self._period = compute_period(len(context.routes) - remote_count)
        self._schedule_checkpoint(0)
        self._plan_time = 0  # of the last checkpoint
        self.restored_position: LogPosition | None = None  # in the frame log

    def is_due(self, node: EmulatedNode) -> bool:
        if self._shared is None or time.time() < self._due_time:
            return False
        self._schedule_checkpoint(0)
        return node.has_started and not node.has_crashed and node.now > self._plan_time

    def write_checkpoint(self, sync: Synchronizer) -> None:
        """The frame log must have all received frames, and all emitted ones must have been sent."""
        start_time = time.thread_time()
        if has_heap_template():  # first, so that no node waits for the disk at its peak memory
            sync.node.committer.store.stop_writer_thread()
        self._plan_time = sync.node.now
        try:
            data = self._encode_checkpoint(sync)
        except Exception as error:  # the run can continue without them
            is_defect = not isinstance(error, PluginStateError)
            _logger.warning("writing no checkpoints: %s", error, exc_info=is_defect)
            self._shared = None
            return
        latest_path, previous_path = self._paths
        try:
            if latest_path.exists():
                previous_path.unlink(missing_ok=True)
                latest_path.rename(previous_path)
            latest_path.write_bytes(_compute_tag(data) + data)
        except OSError as error:  # a restart rejects the partial file, and uses the previous one
            _logger.warning("cannot write %s: %s", latest_path, error)
        release_free_memory()
        discard_unchanged_pages()
        self._schedule_checkpoint(time.thread_time() - start_time)

    def delete_files(self) -> None:
        for path in self._paths:
            path.unlink(missing_ok=True)

    def restore_node(self, store: Store, log: FrameLog) -> Synchronizer | None:
        """Continue from the latest valid checkpoint, if any. `store` must be newly recovered."""
        for path in self._paths:
            if self._shared is None or not path.exists():
                continue
            try:
                checkpoint = self._read_checkpoint(path, self._shared, store, log)
            except Exception as error:  # replaying the whole log gives the same result
                is_defect = not isinstance(error, _FILE_ERRORS)
                _logger.warning("ignoring %s: %s", path.name, error, exc_info=is_defect)
                path.unlink(missing_ok=True)
                continue
            node = checkpoint.state[0].node
            _logger.warning("continuing from the checkpoint at plan time %d", node.now)
            for position, size in checkpoint.extents:
                store.claim_extent(position, size)
            node.committer.suspend_records()
            sync = Synchronizer(self._context, node, log)
            sync.import_state(checkpoint.state)
            self.restored_position = checkpoint.log_position
            return sync
        return None

    def _schedule_checkpoint(self, cpu_seconds: float) -> None:
        """A node whose last checkpoint took many `cpu_seconds` uses a multiple of the period."""
        period = self._period
        while cpu_seconds > max(period * _MAX_TIME_SHARE, _NEGLIGIBLE_SECONDS):
            period *= 2
        self._due_time = (time.time() / period + 1.5) // 1 * period

    def _encode_checkpoint(self, sync: Synchronizer) -> bytes:
        log, store = sync.inbox.log, sync.node.committer.store
        assert log is not None and self._shared is not None
        state, table = sync.export_state(), self._context.table
        logged_times = {receiver: table.logged_times.item(receiver) for receiver in state[1]}
        checkpoint = _Checkpoint(state, log.position, logged_times, store.list_used_extents())
        encode = partial(encode_state, checkpoint, self._shared, {"store": store, "log": log})
        return zstandard.compress(sync.node.payloads.encode_detached(encode), _COMPRESSION_LEVEL)

    def _read_checkpoint(
        self, path: Path, shared: SharedObjects, store: Store, log: FrameLog
    ) -> _Checkpoint:
        content = path.read_bytes()
        tag, data = content[:_TAG_SIZE], content[_TAG_SIZE:]
        if tag != _compute_tag(data):
            raise _InvalidCheckpointError("it is corrupt, or from another user or installation")
        external = {"store": store, "log": log}
        checkpoint: _Checkpoint = decode_state(zstandard.decompress(data), shared, external)
        if not (log.end_time and log.has_prefix(checkpoint.log_position)):
            raise _InvalidCheckpointError("the node's frame log lacks frames that it has received")
        table = self._context.table
        for receiver, logged_time in checkpoint.logged_times.items():
            while not table.has_logged_time[receiver]:
                time.sleep(_POLL_SECONDS)
            if table.logged_times[receiver] < logged_time:
                raise _InvalidCheckpointError(
                    f"the frame log for node {receiver} ends before plan time {logged_time}"
                )
        prefix = checkpoint.state[0].node.committer.ledger_prefix
        assert prefix is not None
        prefix.read_stored_rows(read_ledger_chunks(self._context.store_directory))
        # The checkpoint can have uncommitted regenerations whose failure record the store has lost.
        writer = LedgerWriter()
        writer.record_failure(checkpoint.state[0].node.now, -1, FAILED_PROCESS)
        prefix.leading_rows = writer.take_rows(1)
        return checkpoint
