"""A store or mirror whose files are restored or deleted while it has them open."""

import select
import shutil
from contextlib import closing, suppress

import pytest

from lighttime.emulator.mirror.client import MirrorClient
from lighttime.store.disk import DiskStore
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.identity import ReplicaIdentity, verify_identity
from lighttime.store.ledger_archive import read_ledger_chunks
from lighttime.store.replica import open_replica
from tests.support.cluster import TIMEOUT_S, wait_until
from tests.support.mirror_host import KEY, MirrorHost
from tests.support.restores import RESTORE_METHODS, restore_files
from tests.support.stores import Workload, wait_until_durable

UNWITNESSED_LIMIT = "journal/bugs/replica-restored-while-open.md: no witness survives"


@pytest.fixture
def host(tmp_path):
    with closing(MirrorHost(tmp_path / "disk/mirrors")) as host:
        yield host


def create_unmirrored_store(tmp_path):
    identity = ReplicaIdentity("run", 0, "node-host", 0)
    return DiskStore(tmp_path / "disk/store", watermark_path=tmp_path / "disk/0", identity=identity)


def fill_store(store, tmp_path):
    """Copy `disk` to `backup` between two commits that change every file; return the model."""
    workload = Workload(1)
    store.recover()
    for is_after_backup in (False, True):
        if is_after_backup:
            shutil.copytree(tmp_path / "disk", tmp_path / "backup")
        workload.add_extent(store, 5000, mirrored=True)
        workload.commit_record(store, snapshot=True)
        wait_until_durable(store, workload.commit_record(store, wait=False))
    return workload


def restore_directory(tmp_path, name, method, pattern="*"):
    restore_files(tmp_path / "backup" / name, tmp_path / "disk" / name, method, pattern)


def wait_for_failure(store):
    with pytest.raises(CorruptStoreError):
        while select.select([store.get_notification_descriptor()], [], [], TIMEOUT_S)[0]:
            store.get_durable_ticket()
    with suppress(StoreError):  # the writer's thread has ended, so a pending commit fails
        store.close()


@pytest.mark.parametrize("pattern", ["*", "log-?", "ledger", "payload"])
@pytest.mark.parametrize("method", RESTORE_METHODS)
def test_changed_mirror_catches_up_before_the_next_commit(host, tmp_path, method, pattern):
    with closing(host.create_store(tmp_path / "store")) as store:
        workload = fill_store(store, tmp_path)
        restore_directory(tmp_path, "mirrors", method, pattern)
        workload.commit_record(store)
    host.verify_mirror(workload)


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("name", ["store", "mirrors/0"])
def test_identity_is_rewritten_before_the_next_commit(host, tmp_path, name, is_deleted):
    path = tmp_path / "disk" / name / "identity"
    with closing(host.create_store(tmp_path / "disk/store")) as store:
        workload = fill_store(store, tmp_path)
        expected = path.read_bytes()
        if is_deleted:
            path.unlink()
        else:
            path.write_bytes(bytes(len(expected)))
        workload.commit_record(store)
        assert path.read_bytes() == expected


def test_store_that_is_deleted_during_the_repair_of_its_identity_is_rewritten(
    tmp_path, monkeypatch
):
    def delete_store(directory):
        monkeypatch.undo()
        shutil.rmtree(directory)

    store = create_unmirrored_store(tmp_path)
    workload = fill_store(store, tmp_path)
    monkeypatch.setattr("lighttime.store.identity.read_identity", delete_store)
    wait_for_failure(store)
    with closing(create_unmirrored_store(tmp_path)) as store:
        assert list(filter(None, store.recover().records)) == workload.records


@pytest.mark.parametrize("method", RESTORE_METHODS)
def test_changed_mirror_of_an_idle_node_catches_up(host, tmp_path, method):
    def has_all_rows():
        with suppress(StoreError, OSError):
            return b"".join(read_ledger_chunks(host.directory / "0")) == workload.rows

    with closing(host.create_store(tmp_path / "store")) as store:
        workload = fill_store(store, tmp_path)
        restore_directory(tmp_path, "mirrors", method)
        wait_until(has_all_rows, "the mirror has caught up")
    host.verify_mirror(workload)


@pytest.mark.parametrize("is_idle", [False, True])
@pytest.mark.parametrize("method", ["replaced", "deleted"])
def test_store_without_a_mirror_is_rewritten_from_its_open_files(tmp_path, method, is_idle):
    store = create_unmirrored_store(tmp_path)
    workload = fill_store(store, tmp_path)
    restore_directory(tmp_path, ".", method)
    if not is_idle:
        with pytest.raises(CorruptStoreError):
            store.commit(b"", b"", snapshot=False, wait=True)
    wait_for_failure(store)
    with closing(create_unmirrored_store(tmp_path)) as store:
        assert list(filter(None, store.recover().records)) == workload.records
    with closing(open_replica(tmp_path / "disk/store")) as replica:
        assert replica.pieces.get_pieces() and not replica.find_damaged_pieces()
    assert b"".join(read_ledger_chunks(tmp_path / "disk/store")) == workload.rows


@pytest.mark.parametrize("next_commit", [None, "frame", "snapshot"])
@pytest.mark.parametrize("has_mirror", [False, True])
def test_store_fails_to_recover_if_all_replicas_and_watermarks_are_overwritten(
    host, tmp_path, has_mirror, next_commit
):
    def create_store():
        if has_mirror:
            return host.create_store(tmp_path / "disk/store", watermark_path=tmp_path / "disk/0")
        return create_unmirrored_store(tmp_path)

    store = create_store()
    fill_store(store, tmp_path)
    restore_directory(tmp_path, ".", "overwritten")
    if next_commit:
        with pytest.raises(CorruptStoreError):
            store.commit(b"", b"", snapshot=next_commit == "snapshot", wait=True)
    wait_for_failure(store)
    with pytest.raises(StoreError, match=r"is out of date|is corrupt"):
        create_store().recover()


@pytest.mark.parametrize("method", RESTORE_METHODS)
def test_changed_store_fails_and_recovers_all_commits(host, tmp_path, method):
    store = host.create_store(tmp_path / "disk/store")
    workload = fill_store(store, tmp_path)
    restore_directory(tmp_path, "store", method)
    wait_for_failure(store)
    with closing(host.create_store(tmp_path / "disk/store")) as store:
        workload.verify_recovery(store)


@pytest.mark.parametrize("method", ["replaced", "deleted"])
def test_store_without_a_commit_since_its_recovery_is_rewritten(tmp_path, method):
    with closing(create_unmirrored_store(tmp_path)) as store:
        workload = fill_store(store, tmp_path)
    store = create_unmirrored_store(tmp_path)
    store.recover()
    restore_directory(tmp_path, ".", method)
    wait_for_failure(store)
    with closing(create_unmirrored_store(tmp_path)) as store:
        assert list(filter(None, store.recover().records)) == workload.records


def test_overwritten_store_requires_the_last_frame_of_its_previous_incarnation(tmp_path):
    workload = Workload(1)
    with closing(create_unmirrored_store(tmp_path)) as store:
        store.recover()
        workload.commit_record(store)
        shutil.copytree(tmp_path / "disk", tmp_path / "backup")
        workload.commit_record(store)
    store = create_unmirrored_store(tmp_path)
    store.recover()
    restore_directory(tmp_path, ".", "overwritten")
    wait_for_failure(store)
    with pytest.raises(StoreError, match="is out of date"):
        create_unmirrored_store(tmp_path).recover()


@pytest.mark.parametrize("method", ["replaced", "deleted"])
def test_store_that_waits_for_its_mirror_is_rewritten(host, tmp_path, monkeypatch, method):
    directory = tmp_path / "disk/store"
    with closing(host.create_store(directory)) as store:
        workload = fill_store(store, tmp_path)
    client = MirrorClient([host.address], KEY, "run", 0, 1)
    attempts = []

    def refuse_connection(*arguments):
        assert not attempts, "the store was not verified before the second attempt"
        attempts.append(arguments)
        restore_directory(tmp_path, "store", method)
        raise ConnectionRefusedError

    monkeypatch.setattr("socket.socket.connect", refuse_connection)
    identity = ReplicaIdentity("run", 0, "node-host", 1)
    with pytest.raises(CorruptStoreError):
        DiskStore(directory, replicator=client, identity=identity).recover()
    assert verify_identity(directory, identity).epoch == 0
    assert b"".join(read_ledger_chunks(directory)) == workload.rows


@pytest.mark.parametrize(
    "has_client",
    [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, reason=UNWITNESSED_LIMIT))],
)
def test_mirrored_store_that_is_killed_before_its_next_verification_keeps_its_commits(
    host, tmp_path, has_client
):
    with closing(host.create_store(tmp_path / "disk/store")) as store:
        workload = fill_store(store, tmp_path)
        client_frame = store.get_servable_frame()
    # A kill directly after the restore leaves the files of the backup, and the mirror is lost.
    with (
        closing(MirrorHost(tmp_path / "new_mirrors")) as new_host,
        closing(new_host.create_store(tmp_path / "backup/store", 1, required_epoch=0)) as store,
        suppress(StoreError),
    ):
        records = store.recover().records
        if has_client:
            store.check_client_frame(client_frame)
        assert list(filter(None, records)) == workload.records
