"""Damage that looks like a torn write, unreadable sectors, and stores of another node."""

import errno
import mmap
import os
from contextlib import closing

import pytest

from lighttime.store.disk import DiskStore
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.identity import ReplicaIdentity, read_identity
from tests.support.mirror_host import MirrorHost
from tests.support.stores import Workload, flip_byte

IDENTITY = ReplicaIdentity("run", 0, "host", 0)


@pytest.fixture
def break_sector(monkeypatch):
    """Return a function that makes reads of one byte of a file fail, until that is written."""
    sectors = set()

    def patch_call(name, get_range):
        call = getattr(os, name)

        def call_with_bad_sectors(fd, *arguments):
            offset, size = get_range(*arguments)
            inode = os.fstat(fd).st_ino
            hits = {item for item in sectors if item[0] == inode and 0 <= item[1] - offset < size}
            if hits and "read" in name:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            sectors.difference_update(hits)
            return call(fd, *arguments)

        monkeypatch.setattr(os, name, call_with_bad_sectors)

    patch_call("pread", lambda size, offset: (offset, size))
    patch_call("pwrite", lambda data, offset: (offset, len(data)))
    for name in ("preadv", "pwritev"):
        patch_call(name, lambda parts, offset: (offset, sum(map(len, parts))))
    return lambda path, offset: sectors.add((path.stat().st_ino, offset))


def test_damaged_last_frame_is_reported_from_what_was_synced(tmp_path, monkeypatch):
    directory, watermark_path = tmp_path / "store", tmp_path / "watermark"
    synced_contents = {}

    def record_sync(fd):
        path = tmp_path / os.readlink(f"/proc/self/fd/{fd}")
        synced_contents[path] = path.read_bytes()

    monkeypatch.setattr(os, "fdatasync", record_sync)
    with closing(DiskStore(directory, watermark_path=watermark_path, identity=IDENTITY)) as store:
        store.recover()
        store.commit(b"last record", b"", snapshot=False, wait=True)
        contents_at_confirmation = dict(synced_contents)
    for path in tmp_path.rglob("watermark"):
        path.write_bytes(contents_at_confirmation.get(path, b""))
    log_path = directory / "current/log-0"
    flip_byte(log_path, log_path.read_bytes().index(b"last record"))
    with pytest.raises(StoreError, match="is out of date and it has no mirror"):
        DiskStore(directory, watermark_path=watermark_path, identity=IDENTITY).recover()


@pytest.mark.parametrize("name", ["payload", "log-0"])
def test_unreadable_sector_is_restored_from_the_mirror(tmp_path, break_sector, name):
    workload, directory = Workload(1), tmp_path / "store"
    with closing(MirrorHost(tmp_path / "mirrors")) as host:
        with closing(host.create_store(directory)) as store:
            store.recover()
            workload.add_extent(store, 5000, mirrored=True)
            workload.commit_record(store)
        break_sector(directory / "current" / name, 600)
        with closing(host.create_store(directory)) as store:
            assert workload.verify_recovery(store) == (name == "log-0")


def test_unreadable_sector_without_mirror_damages_only_its_page(tmp_path, break_sector):
    with closing(DiskStore(tmp_path)) as store:
        store.recover()
        workload = Workload(1)
        first, second = (workload.add_extent(store, mmap.PAGESIZE, True) for _ in range(2))
        workload.commit_record(store)
        break_sector(tmp_path / "current/payload", first + 1)
        assert not any(store.copy_payload(first, 100))
        assert store.copy_payload(first, second + 100)[second:] == workload.extents[second][0][:100]
        assert not store.verify_payload(first, 1)
        assert store.verify_payload(second, mmap.PAGESIZE)
    break_sector(tmp_path / "current/log-0", 0)
    with pytest.raises(CorruptStoreError, match="log-0 is unreadable"):
        DiskStore(tmp_path).recover()


def test_store_of_another_node_is_refused(tmp_path):
    with closing(DiskStore(tmp_path, identity=IDENTITY)) as store:
        store.recover()
    with pytest.raises(StoreError, match=r"holds node 0 of run run .* expected node 1"):
        DiskStore(tmp_path, identity=ReplicaIdentity("run", 1, "host", 0)).recover()


def test_first_commit_under_the_clock_makes_a_store_permanent(tmp_path):
    clock = []
    identity = ReplicaIdentity("run", 0, "host", 0, is_disposable=True)
    store = DiskStore(tmp_path, identity=identity, is_clock_running=lambda: bool(clock))
    with closing(store):
        store.recover()
        store.commit(b"recomputable", b"", snapshot=False, wait=True)
        assert read_identity(tmp_path).is_disposable
        assert store.clear().records == []
        clock.append(True)
        store.commit(b"accepted", b"", snapshot=False, wait=True)
        assert not read_identity(tmp_path).is_disposable
        with pytest.raises(StoreError, match="may have served clients"):
            store.clear()
        assert store.recover().records == [b"accepted"]
