import errno
import itertools
import multiprocessing
import os
import random
import resource
import threading
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing

import pytest

from lighttime.store import file_io
from lighttime.store.disk import DiskStore
from lighttime.store.errors import DiskFullError, StoreError, StoreLockedError
from lighttime.store.ledger_archive import MAX_JOINED_SIZE, MIN_COMPRESSED_SIZE, read_ledger_chunks
from tests.support.stores import (
    DAMAGE_ERRORS,
    PAYLOAD_DAMAGES,
    Workload,
    create_damaged_store,
    wait_until_durable,
)

FORK = multiprocessing.get_context("fork")


@pytest.fixture
def store(tmp_path):
    with closing(DiskStore(tmp_path)) as store:
        store.recover()
        yield store


def get_disk_usage(directory):
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*"))


@pytest.mark.parametrize("seed", range(3))
def test_random_workload_survives_reopening(tmp_path, seed):
    workload = Workload(seed)
    descriptor_count, thread_count = len(os.listdir("/proc/self/fd")), threading.active_count()
    for _ in range(6):
        with closing(DiskStore(tmp_path / "store", watermark_path=tmp_path / "watermark")) as store:
            assert not workload.verify_recovery(store)
            workload.run_steps(store, 40)
        assert b"".join(read_ledger_chunks(tmp_path / "store")) == workload.rows
    assert len(os.listdir("/proc/self/fd")) <= descriptor_count
    assert threading.active_count() <= thread_count


@pytest.mark.parametrize("damage", DAMAGE_ERRORS)
def test_damage_without_mirror_names_what_is_missing(tmp_path, damage):
    def create_store():
        return DiskStore(tmp_path / "store", watermark_path=tmp_path / "watermark")

    create_damaged_store(create_store, tmp_path / "store", damage)
    for _ in range(2):
        with pytest.raises(StoreError, match=DAMAGE_ERRORS[damage]) as error:
            create_store().recover()
        assert "no mirror" in str(error.value)


@pytest.mark.parametrize("damage", PAYLOAD_DAMAGES)
def test_payload_damage_without_mirror_is_confined_to_its_ranges(tmp_path, damage):
    directory = tmp_path / "store"
    workload = create_damaged_store(lambda: DiskStore(directory), directory, damage)
    first, _, last = workload.extents
    with closing(DiskStore(directory)) as store:
        assert store.recover().records == workload.records
        store.repair_payload(first, 5000)
        assert not store.verify_payload(first, 5000)
        assert store.verify_payload(last, 5000) == (damage == "payload")


def test_truncated_generated_payload_is_detected(store, tmp_path):
    Workload(1).add_extent(store, 100, mirrored=False)
    store.commit(b"", b"", snapshot=False, wait=True)
    store.close()
    os.truncate(tmp_path / "current/payload", 99)
    assert store.recover().restored


def test_expect_existing_refuses_empty_directory(tmp_path):
    with pytest.raises(StoreError, match="is empty"):
        DiskStore(tmp_path, expect_existing=True).recover()


def test_second_writer_is_refused(store, tmp_path):
    with pytest.raises(StoreLockedError):
        DiskStore(tmp_path).recover()


def test_payload_is_synced_first_and_only_when_dirty(store, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fdatasync", lambda fd: synced.append(os.readlink(f"/dev/fd/{fd}")))
    Workload(1).add_extent(store, 100, mirrored=False)
    for _ in range(2):
        store.commit(b"record", b"", snapshot=False, wait=True)
    assert [os.path.basename(path) for path in synced] == ["payload", "log-0", "log-0"]


def test_extent_is_reused_only_after_earlier_commits_are_durable(store, monkeypatch):
    sync_allowed = threading.Event()
    monkeypatch.setattr(os, "fdatasync", lambda fd: sync_allowed.wait(30))
    position = store.allocate_extent(65536)
    ticket = store.commit(b"release", b"", snapshot=False, wait=False)
    store.free_extent(position, 65536)
    assert store.allocate_extent(65536) != position
    assert store.get_durable_ticket() < ticket
    sync_allowed.set()
    wait_until_durable(store, ticket)
    assert store.allocate_extent(65536) == position


def test_disk_usage_follows_live_data(store, tmp_path):
    for index in range(300):
        size = 200_000 + index
        position = store.allocate_extent(size)
        store.write_payload(position, bytes(size), mirrored=index % 2 == 0)
        store.commit(bytes(1000), bytes(96_000), snapshot=store.needs_snapshot(), wait=True)
        store.free_extent(position, size)
    assert get_disk_usage(tmp_path) < 8 << 20
    store.free_extent(store.allocate_extent(50 << 20), 50 << 20)
    store.close()
    assert get_disk_usage(tmp_path) < 8 << 20


def test_recovered_store_returns_space_without_any_allocation(store, tmp_path):
    position = Workload(1).add_extent(store, 10 << 20, mirrored=True)
    store.close()
    store.recover()
    store.retain_extent(position, 10 << 20)
    store.free_extent(position, 10 << 20)
    store.commit(b"", b"", snapshot=False, wait=True)
    store.close()
    assert get_disk_usage(tmp_path) < 8 << 20


@pytest.mark.parametrize("function_name", ["mkdir", "open", "rename"])
def test_store_creation_waits_for_free_space(tmp_path, monkeypatch, function_name):
    original_function = getattr(os, function_name)
    is_disk_full = itertools.repeat(True)

    def call_unless_disk_is_full(path, *arguments, **options):
        if (function_name != "open" or arguments[0] & os.O_CREAT) and next(is_disk_full):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return original_function(path, *arguments, **options)

    monkeypatch.setattr(os, function_name, call_unless_disk_is_full)
    monkeypatch.setattr(file_io, "DISK_FULL_TIMEOUT_SECONDS", 0.1)
    watermark_path = tmp_path / "watermarks" / "0"
    with closing(DiskStore(tmp_path / "store", watermark_path=watermark_path)) as store:
        with pytest.raises(DiskFullError, match=f"the disk at .* free for {tmp_path}.* is full"):
            store.recover()
        is_disk_full = itertools.cycle([True, False])  # the first attempt of every call fails
        store.recover()
        store.commit(b"", b"rows", snapshot=False, wait=True)
    assert list(read_ledger_chunks(tmp_path / "store")) == [b"rows"]


def commit_beyond_file_size_limit(directory):
    with closing(DiskStore(directory)) as store:
        store.recover()
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.setrlimit(resource.RLIMIT_FSIZE, (1280 << 10, limits[1]))
        file_io.DISK_FULL_TIMEOUT_SECONDS = 0.1
        with pytest.raises(DiskFullError, match=f"on host .* free for {directory}.* is full"):
            store.allocate_extent(2 << 20)
        for _ in range(500):
            store.commit(bytes(9000), os.urandom(960), snapshot=store.needs_snapshot(), wait=True)
        assert str(directory) in store.describe_full_disk(0)
        file_io.DISK_FULL_TIMEOUT_SECONDS = 60
        threading.Timer(0.1, resource.setrlimit, (resource.RLIMIT_FSIZE, limits)).start()
        assert store.allocate_extent(2 << 20) >= 0
        assert not store.describe_full_disk(0)


def test_commits_continue_on_reserve_when_files_cannot_grow(tmp_path):
    with ProcessPoolExecutor(1, FORK) as executor:
        executor.submit(commit_beyond_file_size_limit, tmp_path).result()
    assert sum(map(len, read_ledger_chunks(tmp_path))) == 500 * 960


def test_failed_sync_ends_process(tmp_path):
    def fail_sync(fd):
        raise OSError(errno.EIO, "injected")

    def commit_record():
        store = DiskStore(tmp_path)
        store.recover()
        os.fdatasync = fail_sync
        wait_until_durable(store, store.commit(b"record", b"", snapshot=False, wait=False))

    process = FORK.Process(target=commit_record)
    process.start()
    process.join()
    assert process.exitcode == os.EX_IOERR


def test_killed_writer_loses_no_durable_commit(tmp_path):
    durable_count = FORK.RawValue("q", 0)
    store = DiskStore(tmp_path / "store", watermark_path=tmp_path / "watermark")

    def commit_forever():
        count = int([b"0", *store.recover().records][-1])
        while True:
            count += 1
            position = store.allocate_extent(3000)
            store.write_payload(position, os.urandom(3000), mirrored=True)
            store.commit(b"%d" % count, b"%d," % count, snapshot=count % 5 == 0, wait=True)
            durable_count.value = count
            store.free_extent(position, 3000)

    generator = random.Random(1)
    kill_count = 0
    while kill_count < 40 or durable_count.value < 20:
        process = FORK.Process(target=commit_forever)
        process.start()
        kill_count += 1
        time.sleep(generator.uniform(0, 0.001 * kill_count))
        process.kill()
        process.join()
        assert process.exitcode == -9
    with closing(store):
        count = int(store.recover().records[-1])
    assert count >= durable_count.value
    expected = b"".join(b"%d," % (index + 1) for index in range(count))
    assert b"".join(read_ledger_chunks(tmp_path / "store")) == expected


def test_compressed_ledger_rows_keep_their_order_in_the_log_and_the_archive(tmp_path):
    sizes = [8, MIN_COMPRESSED_SIZE, MIN_COMPRESSED_SIZE, 0, 8] * 2
    commits = [bytes([index]) * size for index, size in enumerate(sizes)]
    store = DiskStore(tmp_path)
    store.recover()
    for index, rows in enumerate(commits):
        store.commit(b"record", rows, snapshot=index == 6, wait=True)
        assert not store.needs_snapshot()
    store.close()
    assert b"".join(read_ledger_chunks(tmp_path)) == b"".join(commits)


def test_rows_of_small_commits_are_archived_in_bounded_chunks(tmp_path):
    commits = [os.urandom(MIN_COMPRESSED_SIZE - 1) for _ in range(20)]
    with closing(DiskStore(tmp_path)) as store:
        store.recover()
        for rows in commits:
            store.commit(b"", rows, snapshot=False, wait=True)
        store.commit(b"", b"", snapshot=True, wait=True)
    chunks = list(read_ledger_chunks(tmp_path))
    assert b"".join(chunks) == b"".join(commits)
    assert max(map(len, chunks)) <= MAX_JOINED_SIZE


def test_stopped_writer_thread_starts_again_with_the_next_commit(store):
    thread_count = threading.active_count()
    for _ in range(2):
        ticket = store.commit(b"record", b"", snapshot=False, wait=False)
        assert threading.active_count() == thread_count + 1
        store.stop_writer_thread()
        assert store.get_durable_ticket() == ticket
        assert threading.active_count() == thread_count


def test_free_extents_keep_their_storage_until_the_disk_fills(store, tmp_path, monkeypatch):
    size = 8 << 20
    store.free_extent(store.allocate_extent(size), size)
    store.commit(b"", b"", snapshot=False, wait=True)
    usage = get_disk_usage(tmp_path)
    assert usage > size
    disk = os.statvfs_result((1, 1, 1 << 30, 0, 200 << 20, 0, 0, 0, 0, 0))  # 200 MiB are available
    monkeypatch.setattr(os, "fstatvfs", lambda _: disk)
    store.trim_free_extents()
    assert get_disk_usage(tmp_path) == usage - size


def test_store_without_a_reserve_allocates_little_more_than_its_content(tmp_path):
    def measure_store(directory, needs_reserve):
        for _ in range(2):  # it is created, and then opened
            with closing(DiskStore(directory, needs_reserve=needs_reserve)) as store:
                store.recover()
                store.commit(b"record", b"rows", snapshot=True, wait=True)
        assert b"".join(read_ledger_chunks(directory)) == b"rowsrows"
        return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())

    assert measure_store(tmp_path / "reserved", True) > 3 << 20
    assert measure_store(tmp_path / "unreserved", False) < 1 << 20
