"""A node's checkpoint restores its store, and no damage to it goes unnoticed."""

import errno
import os
import shutil
from contextlib import closing, nullcontext
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

from lighttime.emulator.checkpoints import keeper
from lighttime.emulator.checkpoints.barrier import RollbackRequiredError
from lighttime.emulator.checkpoints.config import StateCodec
from lighttime.emulator.checkpoints.discarded_rows import DiscardedRows, LedgerMismatchError
from lighttime.emulator.checkpoints.files import (
    REJECTED_NAME,
    CheckpointId,
    get_archive_path,
    list_checkpoints,
    read_archive_size,
)
from lighttime.emulator.checkpoints.node_checkpoints import NodeCheckpoints
from lighttime.emulator.checkpoints.state_pickle import SharedObjects
from lighttime.emulator.node_store import OutdatedStoreError, open_successor
from lighttime.emulator.sync.table import (
    CHECKPOINT_NUMBER,
    CHECKPOINT_TOKEN,
    SAVED_COUNT,
    WRITTEN_COUNT,
)
from lighttime.ledger import schema
from lighttime.ledger.columns import view_rows
from lighttime.plan.constants import EXPEDITED, SECOND
from lighttime.protocol.custody.recovery import DurableState
from lighttime.store import layout, log_format
from lighttime.store.disk import DiskStore
from lighttime.store.ledger_archive import read_ledger_chunks
from tests.support.custody_order import StoreImage
from tests.support.local_nodes import start_local_nodes
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


class Source:
    """Node a, which accepts a bundle every 10 s and has no contact yet."""

    def __init__(self, host):
        context, self.sync = host.contexts[0], host.syncs[0]
        codec = StateCodec(SharedObjects(host.run_config), b"key")
        self.context = replace(
            context,
            checkpoints=replace(context.checkpoints, codec=codec),
            open_store=lambda: DiskStore(context.store_directory),
        )
        self.checkpoints = NodeCheckpoints(self.context)
        self.directory = context.checkpoints.directory / "0"

    def select_checkpoint(self, number):
        self.context.table.header[[CHECKPOINT_NUMBER, CHECKPOINT_TOKEN]] = number, 7
        return CheckpointId(number, 7).get_path(self.directory)

    def write_checkpoint(self, number):
        """Checkpoint `number` has 10 times as many bundles."""
        node = self.sync.node
        while node.get_next_time() < 100 * number * SECOND:
            node.run_event(node.get_next_time())
        node.committer.add_commit_point(node.agent)
        node.committer.write_commit(node.now, True)
        path = self.select_checkpoint(number)
        self.checkpoints.write_checkpoint(self.sync)
        return path

    def restore_checkpoint(self, number):
        """Return the content of the store."""
        self.sync.node.committer.store.close()
        self.select_checkpoint(number)
        with closing(NodeCheckpoints(self.context).restore_node().node.committer.store):
            directory, records = self.context.store_directory, []
            for frame in layout.read_active_segment(directory / "current")[1].frames:
                log_format.apply_records(records, frame)
            rows = b"".join(read_ledger_chunks(directory))
            return StoreImage(records, rows, [(directory / "current/payload").read_bytes()])


@pytest.fixture
def source():
    flow = make_flow("a", "b", count=50, interval=10, lifetime=100_000, priority=EXPEDITED)
    with start_local_nodes(
        make_run_config(make_bidirectional_contacts("a", "b", 5000, 9000), [flow])
    ) as host:
        yield Source(host)


@pytest.mark.parametrize("number", [2, 3])
def test_store_has_the_ledger_records_and_payloads_of_either_kept_checkpoint(source, number):
    for written_number in (1, 2, 3):
        source.write_checkpoint(written_number)
    assert [item.number for item in list_checkpoints(source.directory)] == [2, 3]
    image = source.restore_checkpoint(number)
    accepted = {bundle for bundle, _ in image.list_bundles(schema.ACCEPT)}
    assert image.list_held_bundles(DurableState) == accepted
    assert 10 * (number - 1) < len(accepted) <= 10 * number
    assert view_rows(image.ledger_rows)[-2:, 1].tolist() == [schema.FAILURE, schema.REGENERATE]
    assert list_checkpoints(source.directory)[-1].number == number


@pytest.mark.parametrize("is_archive", [False, True])
def test_file_that_is_damaged_or_truncated_anywhere_is_rejected(source, is_archive):
    checkpoint_path = source.write_checkpoint(1)
    checkpoint_content = checkpoint_path.read_bytes()
    path = get_archive_path(source.context.store_directory) if is_archive else checkpoint_path
    content = path.read_bytes()[: read_archive_size(checkpoint_path) if is_archive else None]
    for offset in {*range(48), *range(0, len(content), 37), len(content) - 1}:
        flipped = bytearray(content)
        flipped[offset] ^= 1
        for damaged in (flipped, content[:offset]):
            checkpoint_path.write_bytes(checkpoint_content)
            path.write_bytes(damaged)
            with pytest.raises(RollbackRequiredError, match="ignoring checkpoint 1"):
                source.restore_checkpoint(1)
    assert list_checkpoints(source.directory.with_name(REJECTED_NAME)) == [(1, 7)]


def test_file_of_another_checkpoint_is_rejected(source):
    source.write_checkpoint(1).replace(source.write_checkpoint(2))
    with pytest.raises(RollbackRequiredError, match="it is corrupt"):
        source.restore_checkpoint(2)


def test_unreadable_archive_is_rejected(source, monkeypatch):
    def fail_read(*_):
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    source.write_checkpoint(1)
    monkeypatch.setattr(os, "preadv", fail_read)
    with pytest.raises(RollbackRequiredError, match="unreadable"):
        source.restore_checkpoint(1)


def test_failed_write_is_logged_and_leaves_no_file(source, caplog):
    source.directory.touch()
    assert not source.write_checkpoint(1).exists()
    assert "cannot write checkpoint 1" in caplog.text


def test_failed_sync_is_logged_and_permits_the_next_checkpoint(source, monkeypatch, caplog):
    source.write_checkpoint(1)
    table = source.context.table
    table.header[WRITTEN_COUNT] = 1
    monkeypatch.setattr(os, "fsync", Mock(side_effect=OSError(errno.EIO, os.strerror(errno.EIO))))
    monkeypatch.setattr(keeper, "read_inventory", Mock())
    monkeypatch.setattr(keeper, "time", Mock(sleep=Mock(side_effect=[None, SystemExit])))
    with pytest.raises(SystemExit):
        keeper.keep_checkpoints(source.context.checkpoints, table)
    monkeypatch.undo()
    assert "cannot sync the checkpoints: [Errno 5]" in caplog.text
    assert table.header[SAVED_COUNT] == 1


@pytest.mark.parametrize("is_deleted", [False, True])
def test_scripted_crash_detects_an_old_or_deleted_store(source, is_deleted):
    directory = source.context.store_directory
    source.write_checkpoint(1)
    old_directory = shutil.copytree(directory, directory.with_name("old"))
    source.write_checkpoint(2)
    source.sync.node.committer.store.close()
    shutil.rmtree(directory)
    if not is_deleted:
        old_directory.rename(directory)
    with pytest.raises(OutdatedStoreError, match=f"ends at plan time {0 if is_deleted else 90}"):
        open_successor(source.context, source.sync)
    source.sync.node.committer.store.close()


def test_no_checkpoint_refers_to_a_store_that_has_replaced_the_open_one(source):
    directory = source.context.store_directory
    shutil.copytree(directory.rename(directory.with_name("detached")), directory)
    with pytest.raises(OutdatedStoreError):
        source.write_checkpoint(1)
    assert not list_checkpoints(source.directory)


@pytest.mark.parametrize("has_diverged", [False, True])
def test_restored_node_must_repeat_the_discarded_ledger_rows(source, has_diverged):
    source.write_checkpoint(1)
    source.write_checkpoint(2)
    source.sync.node.committer.store.close()
    source.select_checkpoint(1)
    source.checkpoints = NodeCheckpoints(source.context)
    source.sync = source.checkpoints.restore_node()
    with closing(source.sync.node.committer.store):
        source.checkpoints.verify_ledger()  # it has none of those rows yet
        if has_diverged:
            source.sync.node.context.ledger.record_commit(0)
        with pytest.raises(LedgerMismatchError) if has_diverged else nullcontext():
            source.write_checkpoint(2)
    assert (source.directory / "2-7").exists() != has_diverged
    assert list_checkpoints(source.directory.with_name(REJECTED_NAME)) == [(1, 7)] * has_diverged


@pytest.mark.parametrize("last_time", [3, 4])
def test_rows_that_a_refill_has_left_in_the_log_are_not_compared(tmp_path, last_time):
    def encode_rows(*times):
        return np.array([[time, schema.COMMIT] + [0] * (schema.ROW_WIDTH - 2) for time in times])

    directory = tmp_path / "store"
    with closing(DiskStore(directory)) as store:
        store.recover()
        store.commit(b"", encode_rows(2, 3).tobytes(), snapshot=False, wait=True)
    discarded_rows = DiscardedRows(directory, 0)
    shutil.rmtree(directory)
    with closing(DiskStore(directory)) as store:
        store.recover()
        store.commit(b"", encode_rows(1).tobytes(), snapshot=True, wait=True)
        discarded_rows.skip_stored_rows()
        store.commit(b"", encode_rows(2, last_time).tobytes(), snapshot=False, wait=True)
    with nullcontext() if last_time == 3 else pytest.raises(LedgerMismatchError):
        discarded_rows.verify_store()
