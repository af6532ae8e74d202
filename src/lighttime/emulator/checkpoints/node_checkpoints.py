"""Writes and restores one node's part of a checkpoint: its state, store records and ledger."""

import hashlib
import hmac
import logging
import shutil
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Final

import msgspec
import zstandard
from xxhash import xxh3_64

from lighttime.emulator.capture.prefixes import list_capture_prefixes
from lighttime.emulator.capture.recorder import delete_captures
from lighttime.emulator.checkpoints.barrier import RollbackRequiredError
from lighttime.emulator.checkpoints.config import StateCodec
from lighttime.emulator.checkpoints.discarded_rows import DiscardedRows, LedgerMismatchError
from lighttime.emulator.checkpoints.files import (
    HEADER,
    REJECTED_NAME,
    CheckpointId,
    delete_checkpoints,
    get_archive_path,
    list_checkpoints,
)
from lighttime.emulator.checkpoints.keeper import read_inventory
from lighttime.emulator.checkpoints.state_pickle import (
    PluginStateError,
    decode_state,
    encode_state,
)
from lighttime.emulator.checkpoints.transfer import CheckpointClient
from lighttime.emulator.context import NodeContext, record_step
from lighttime.emulator.heap_template import discard_unchanged_pages, has_heap_template
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.node_store import check_store_location
from lighttime.emulator.sync.synchronizer import Synchronizer
from lighttime.emulator.sync.table import CHECKPOINT_NUMBER, CHECKPOINT_TOKEN
from lighttime.ledger.schema import FAILED_PROCESS
from lighttime.plan.file_system import replace_file
from lighttime.plan.memory import release_free_memory
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.file_io import create_directory, create_entry
from lighttime.store.interface import Recovery, Store
from lighttime.store.layout import CURRENT_NAME, read_active_segment
from lighttime.store.ledger_archive import decompress_chunks, read_compressed_chunks
from lighttime.store.log_format import apply_records
from lighttime.store.rollback import roll_back_files

_COMPRESSION_LEVEL: Final = 1
_POLL_SECONDS: Final = 0.02
_DOWNLOAD_ATTEMPT_COUNT: Final = 5
_DOWNLOAD_RETRY_SECONDS: Final = 1.0

_logger: Final = logging.getLogger(__name__)


class _InvalidCheckpointError(Exception):
    pass


class _Content(msgspec.Struct, array_like=True):
    archive_size: int
    archive_digest: int
    records: bytes  # of the store, up to the node's last commit point
    extents: list[tuple[int, int]]
    sent_counts: dict[int, int]
    received_counts: dict[int, int]
    captures: list[tuple[int, int]]  # the size and the digest of each capture file
    state: bytes


class NodeCheckpoints:
    def __init__(self, context: NodeContext) -> None:
        config = context.checkpoints
        self._context = context
        self._config = config
        self._codec = config.codec
        self._directory = config.directory / str(context.node)
        self._archive_path = get_archive_path(context.store_directory)
        self._archive_hash = xxh3_64()  # of the chunks in the first `_archive_size` bytes
        self._archive_size = 0
        self._captures = list_capture_prefixes(context)
        self._restored: CheckpointId | None = None
        self._discarded_rows: DiscardedRows | None = None

    def write_checkpoint(self, sync: Synchronizer) -> None:
        """All frames must have been sent and received, and all commits must be durable."""
        if self._codec is not None:
            with self._config.writer_limit:
                self._write_file(sync, self._codec)
                release_free_memory()
                discard_unchanged_pages()

    def _write_file(self, sync: Synchronizer, codec: StateCodec) -> None:
        self.verify_ledger()
        checkpoint, store = self._get_checkpoint(), sync.node.committer.store
        try:
            records = self._archive_ledger(sync.node)
            if has_heap_template():
                store.stop_writer_thread()
            data = self._encode_checkpoint(sync, codec, checkpoint, records)
            self._directory.mkdir(parents=True, exist_ok=True)
            delete_checkpoints(self._directory, list_checkpoints(self._directory)[-1:])
            with replace_file(checkpoint.get_path(self._directory), sync=False) as path:
                path.write_bytes(data)
        except (_InvalidCheckpointError, OSError) as error:
            _logger.warning("cannot write checkpoint %d: %s", checkpoint.number, error)
        except StoreError:
            raise
        except Exception as error:  # the run can continue without them
            is_defect = not isinstance(error, PluginStateError)
            _logger.warning("writing no checkpoints: %s", error, exc_info=is_defect)
            self._codec = None

    def restore_node(self, store: Store | None = None, has_records: bool = False) -> Synchronizer:
        """Wait until the hosts have chosen a checkpoint, and return the node as it was then.

        In a fast-forward, `store` is the node's recovered store, which has served no client.
        """
        context = self._context
        while not context.table.header[CHECKPOINT_TOKEN]:
            time.sleep(_POLL_SECONDS)
        checkpoint = self._get_checkpoint()
        if not checkpoint.number:
            delete_checkpoints(self._directory, [])
            delete_captures(context.run_config, context.node, context.capture_directory)
            if store is None:
                shutil.rmtree(context.store_directory, ignore_errors=True)
                (store := context.open_store()).recover()
            elif has_records:
                store.clear()
            node = EmulatedNode(context.run_config, context.node, store, Recovery([]))
            node.committer.confirmed_time = -1
            return Synchronizer(context, node, False)
        self._restored = checkpoint
        try:
            return self._restore_checkpoint(checkpoint, store)
        except _InvalidCheckpointError as error:
            self._reject_checkpoint(checkpoint)
            raise RollbackRequiredError(
                f"ignoring checkpoint {checkpoint.number}: {error}"
            ) from None

    def verify_ledger(self) -> None:
        """Raise LedgerMismatchError if the restored node has not repeated its earlier rows."""
        try:
            if self._discarded_rows is not None:
                self._discarded_rows.verify_store()
        except LedgerMismatchError:
            for checkpoint in list_checkpoints(self._directory):
                self._reject_checkpoint(checkpoint)
            raise

    @contextmanager
    def reject_on_defect(self) -> Iterator[None]:
        """A restored state may cause an exception, so the next rollback is to an earlier one."""
        try:
            yield
        except Exception as error:
            is_fault = isinstance(error, OSError | StoreError | MemoryError | RollbackRequiredError)
            if self._restored and not is_fault:
                self._reject_checkpoint(self._restored)
            raise

    def _get_checkpoint(self) -> CheckpointId:
        header = self._context.table.header
        return CheckpointId(int(header[CHECKPOINT_NUMBER]), int(header[CHECKPOINT_TOKEN]))

    def _reject_checkpoint(self, checkpoint: CheckpointId) -> None:
        directory = self._config.directory / REJECTED_NAME
        create_entry(directory, create_directory)
        create_entry(checkpoint.get_path(directory), Path.touch)

    def _compute_tag(self, codec: StateCodec, checkpoint: CheckpointId, data: bytes) -> bytes:
        tag = hashlib.blake2b(digest_size=32, key=codec.tag_key)
        tag.update(f"{self._context.run_id} {self._context.node} {checkpoint}\n".encode())
        tag.update(data)
        return tag.digest()

    def _hash_archive(self, size: int) -> None:
        with self._archive_path.open("rb", 0) as archive:
            for chunk in read_compressed_chunks(archive.fileno(), size, self._archive_size):
                self._archive_hash.update(chunk)
                record_step(self._context.status)
        self._archive_size = size

    def _archive_ledger(self, node: EmulatedNode) -> bytes:
        """Move all committed ledger rows to the store's archive, and return the store's records."""
        directory = self._context.store_directory
        parts: list[bytes] = []
        for frame in read_active_segment(directory / CURRENT_NAME)[1].frames:
            apply_records(parts, frame)
        records = b"".join(parts)
        node.committer.begin_segment(records)
        segment = read_active_segment(directory / CURRENT_NAME)[1]
        check_store_location(directory, node.committer.store)
        if len(segment.frames) > 1:
            raise _InvalidCheckpointError("the disk has no space for the store's next log segment")
        try:
            self._hash_archive(segment.header.archive_size)
        except OSError as error:  # the hash may have a part of the new chunks
            raise CorruptStoreError(f"cannot read {self._archive_path}: {error}") from error
        return records

    def _encode_checkpoint(
        self, sync: Synchronizer, codec: StateCodec, checkpoint: CheckpointId, records: bytes
    ) -> bytes:
        node, store = sync.node, sync.node.committer.store
        encode = partial(encode_state, node, codec.shared_objects, {"store": store})
        observer, node.burst_observer = node.burst_observer, None  # it belongs to the process
        try:
            state = node.payloads.encode_detached(encode)
        finally:
            node.burst_observer = observer
        content = _Content(
            archive_size=self._archive_size,
            archive_digest=self._archive_hash.intdigest(),
            records=records,
            extents=store.list_used_extents(),
            sent_counts=sync.frame_counts,
            received_counts=sync.inbox.frame_counts,
            captures=[prefix.hash_file() for prefix in self._captures],
            state=state,
        )
        data = zstandard.compress(msgspec.msgpack.encode(content), _COMPRESSION_LEVEL)
        return HEADER.pack(self._compute_tag(codec, checkpoint, data), self._archive_size) + data

    def _read_content(self, codec: StateCodec, checkpoint: CheckpointId) -> _Content:
        """Read this host's file of `checkpoint`, and verify it and the archive."""
        try:
            file_data = checkpoint.get_path(self._directory).read_bytes()
            data = file_data[HEADER.size :]
            tag = self._compute_tag(codec, checkpoint, data)
            if not hmac.compare_digest(tag, file_data[: len(tag)]):
                raise _InvalidCheckpointError("it is corrupt, or from another user, build or input")
            content = msgspec.msgpack.decode(zstandard.decompress(data), type=_Content)
            if not file_data.startswith(HEADER.pack(tag, content.archive_size)):
                raise _InvalidCheckpointError("it is corrupt")
            self._archive_hash, self._archive_size = xxh3_64(), 0
            self._hash_archive(content.archive_size)
        except (OSError, CorruptStoreError) as error:
            raise _InvalidCheckpointError(str(error)) from error
        if self._archive_hash.intdigest() != content.archive_digest:
            raise _InvalidCheckpointError("the store has another ledger")
        return content

    def _download_checkpoint(self, checkpoint: CheckpointId, address: tuple[str, int]) -> bool:
        report_progress = partial(record_step, self._context.status)
        for _ in range(_DOWNLOAD_ATTEMPT_COUNT):
            try:
                with closing(CheckpointClient(self._config, address)) as client:
                    return client.download_checkpoint(
                        self._context.node, checkpoint, self._archive_path, report_progress
                    )
            except OSError as error:
                _logger.warning("cannot fetch the checkpoint from %s: %s", address[0], error)
                time.sleep(_DOWNLOAD_RETRY_SECONDS)
        return False

    def _find_content(self, codec: StateCodec, checkpoint: CheckpointId) -> _Content:
        """Return this host's file, or else the first valid copy."""
        inventory = read_inventory(self._config.runtime_directory)
        holders = iter(inventory.holders if inventory else [])
        while True:
            try:
                return self._read_content(codec, checkpoint)
            except _InvalidCheckpointError:
                checkpoint.get_path(self._directory).unlink(missing_ok=True)
                if not any(self._download_checkpoint(checkpoint, holder) for holder in holders):
                    raise
                delete_checkpoints(self._directory, [checkpoint])  # their archive is gone

    def _restore_checkpoint(self, checkpoint: CheckpointId, store: Store | None) -> Synchronizer:
        context, codec = self._context, self._codec
        assert codec is not None
        if store is None:
            content = self._find_content(codec, checkpoint)
            earlier = [item for item in list_checkpoints(self._directory) if item <= checkpoint]
            delete_checkpoints(self._directory, earlier)
            self._discarded_rows = DiscardedRows(context.store_directory, content.archive_size)
            roll_back_files(context.store_directory, content.archive_size, content.records)
            store = context.open_store()
            store.recover()
        else:
            content = self._refill_store(codec, checkpoint, store)
        for prefix, (size, digest) in zip(self._captures, content.captures, strict=True):
            if not prefix.restore_file(size, digest):
                raise _InvalidCheckpointError("this host lacks a part of the node's capture")
        try:
            node: EmulatedNode = decode_state(content.state, codec.shared_objects, {"store": store})
        except Exception as error:
            _logger.exception("cannot decode the node's state")
            raise _InvalidCheckpointError(str(error)) from error
        _logger.warning("continuing from the checkpoint at plan time %d", node.now)
        for position, size in content.extents:
            store.retain_extent(position, size)
        node.committer.sync_ticket = node.committer.signal_ticket = 0  # of the earlier store
        node.record_failure(-1, FAILED_PROCESS)
        node.restore_payloads()
        # A copy whose release is tentative has no bytes, so no recovery may find it.
        node.committer.confirm_releases(node.now)
        node.committer.write_commit(node.now, True)
        sync = Synchronizer(context, node, False)
        sync.frame_counts, sync.inbox.frame_counts = content.sent_counts, content.received_counts
        return sync

    def _refill_store(self, codec: StateCodec, checkpoint: CheckpointId, store: Store) -> _Content:
        """Roll back the store of a fast-forward with commits, which its mirror also receives."""
        store_archive_path = self._archive_path
        self._archive_path = self._directory / store_archive_path.name
        with suppress(OSError):  # a download must not write into the open store
            shutil.copyfile(store_archive_path, self._archive_path)
        content = self._find_content(codec, checkpoint)
        self._discarded_rows = DiscardedRows(self._context.store_directory, content.archive_size)
        with self._archive_path.open("rb", 0) as archive:
            shutil.rmtree(self._directory)  # the store's archive will have other chunks
            store.clear()
            chunks = read_compressed_chunks(archive.fileno(), content.archive_size)
            for rows in decompress_chunks(chunks):
                store.commit(b"", rows, snapshot=False, wait=False)
        store.commit(content.records, b"", snapshot=True, wait=True)
        self._discarded_rows.skip_stored_rows()
        self._archive_path = store_archive_path
        self._archive_hash, self._archive_size = xxh3_64(), 0
        return content
