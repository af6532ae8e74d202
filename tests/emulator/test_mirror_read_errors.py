"""A payload survives disk errors at a node or its mirror while either replica has it."""

import errno
import os
import shutil
import threading
import time
from contextlib import closing, contextmanager
from random import Random
from unittest.mock import patch

import pytest

from lighttime.emulator.mirror.server import serve_mirrors
from lighttime.store.replica import VERIFY_INTERVAL_SECONDS
from tests.support.cluster import wait_until
from tests.support.mirror_host import MirrorHost
from tests.support.stores import damage_payload

CONTENT = Random(1).randbytes(50_000)
READ_CALLS = ("pread", "preadv")
WRITE_CALLS = ("pwrite", "pwritev")


def patch_file_calls(directory):
    """Make a call fail with EIO while `directory` has an entry NAME-INODE for it and its file."""

    def wrap_call(name, call):
        def call_or_fail(fd, *arguments):
            if (directory / f"{name}-{os.fstat(fd).st_ino}").exists():
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return call(fd, *arguments)

        return call_or_fail

    calls = {name: wrap_call(name, getattr(os, name)) for name in READ_CALLS + WRITE_CALLS}
    return patch.multiple(os, **calls)


def serve_with_faults(socket_directory, directory, *arguments):
    with patch_file_calls(directory.parent):
        serve_mirrors(socket_directory, directory, *arguments)


@pytest.fixture
def host(tmp_path):
    with (
        closing(MirrorHost(tmp_path / "mirrors", serve_with_faults)) as host,
        patch_file_calls(tmp_path),
    ):
        yield host


@pytest.fixture
def add_fault(tmp_path):
    """Return a function that makes calls on a replica's payload file fail, and returns an undo."""

    def create_links(directory, names, pattern="current/payload"):
        paths = list(directory.glob(pattern))
        links = {tmp_path / f"{name}-{p.stat().st_ino}": p for name in names for p in paths}
        assert links
        for link, path in links.items():
            link.hardlink_to(path)
        return lambda: [link.unlink() for link in links]

    return create_links


@pytest.fixture
def open_store(host, tmp_path):
    """Return a function that opens a mirrored store with `CONTENT` at position 0."""
    with closing(host.create_store(tmp_path / "store")) as store:
        store.recover()
        assert store.allocate_extent(len(CONTENT)) == 0
        store.write_payload(0, CONTENT, mirrored=True)
        store.commit(b"", b"", snapshot=True, wait=True)
    host.wait_for_session_exit()

    @contextmanager
    def recover_store():
        with closing(host.create_store(tmp_path / "store")) as store:
            store.recover()
            store.retain_extent(0, len(CONTENT))
            yield store

    return recover_store


def read_payload(store):
    payload, _ = store.reread_payload(0, len(CONTENT))
    assert store.match_payload(0, payload) and store.copy_payload(0, len(CONTENT)) == payload
    return payload


def has_content(directory):
    return CONTENT in (directory / "current/payload").read_bytes()


@pytest.mark.parametrize("names", [READ_CALLS, READ_CALLS + WRITE_CALLS])
def test_fetched_payload_is_served_from_memory(open_store, add_fault, tmp_path, names):
    with open_store() as store:
        add_fault(tmp_path / "store", names)
        assert read_payload(store) == CONTENT
        part = bytearray(20_000)
        store.read_payload(7, memoryview(part))
        assert (part, store.has_unstored_payloads()) == (CONTENT[7:20_007], True)
        store.free_extent(0, len(CONTENT))
        assert not store.has_unstored_payloads()


def test_store_recovers_although_its_repair_fails(open_store, add_fault, tmp_path):
    add_fault(tmp_path / "store", READ_CALLS + WRITE_CALLS)
    with open_store() as store:
        assert read_payload(store) == CONTENT


def test_mirror_that_cannot_write_a_repair_is_replaced(open_store, add_fault, host):
    damage_payload(host.directory / "0", CONTENT)
    add_fault(host.directory / "0", WRITE_CALLS)
    with open_store():
        assert has_content(host.directory / "0")


@pytest.mark.parametrize("is_mirror_lost", [False, True])
def test_copy_is_completed_after_a_read_error(
    open_store, add_fault, host, tmp_path, is_mirror_lost
):
    source, target = tmp_path / "store", host.directory / "0"
    if not is_mirror_lost:
        source, target = target, source
    shutil.rmtree(target)
    remove_fault = add_fault(source, READ_CALLS)
    with open_store():
        assert not has_content(target)
        remove_fault()
        wait_until(lambda: has_content(target), "the copy is complete")


def test_unreadable_mirror_is_not_replaced_with_a_damaged_copy(
    open_store, add_fault, host, tmp_path
):
    damage_payload(tmp_path / "store", CONTENT)
    remove_fault = add_fault(host.directory / "0", READ_CALLS)
    with open_store() as store:
        remove_write_fault = add_fault(host.directory / "0", WRITE_CALLS)
        store.write_payload(store.allocate_extent(3), b"new", mirrored=True)
        timer = threading.Timer(1, remove_write_fault)
        timer.start()
        store.commit(b"", b"", snapshot=False, wait=True)
        timer.join()
        remove_fault()
        assert read_payload(store) == CONTENT


@pytest.mark.parametrize(
    ("name", "pattern"),
    [("store", "current/*"), ("mirrors/0", "current/*"), ("mirrors/0", "owner")],
)
def test_read_errors_of_an_open_replica_are_not_a_change(
    open_store, add_fault, tmp_path, caplog, name, pattern
):
    with open_store() as store:
        remove_fault = add_fault(tmp_path / name, READ_CALLS, pattern)
        time.sleep(3 * VERIFY_INTERVAL_SECONDS)
        if pattern != "owner":  # a request requires the fencing check
            store.commit(b"", b"", snapshot=False, wait=True)
        remove_fault()
        store.commit(b"", b"", snapshot=False, wait=True)
        assert "lost its mirror connection" not in caplog.text


@pytest.mark.parametrize("names", [("store", "mirrors/0"), ("mirrors/0", "store")])
def test_replica_with_an_unreadable_log_is_not_replaced_with_a_damaged_copy(
    open_store, add_fault, tmp_path, names
):
    damage_payload(tmp_path / names[0], CONTENT)
    timer = threading.Timer(1, add_fault(tmp_path / names[1], READ_CALLS, "current/*"))
    timer.start()
    with open_store() as store:
        timer.join()
        assert has_content(tmp_path / names[1]) and read_payload(store) == CONTENT


def test_unreadable_mirror_is_replaced_once_its_payload_file_is_deleted(
    open_store, add_fault, host
):
    damage_payload(host.directory.parent / "store", CONTENT)
    add_fault(host.directory / "0", READ_CALLS, "current/*")
    timer = threading.Timer(1, (host.directory / "0/current/payload").unlink)
    timer.start()
    with open_store():
        timer.join()
        assert not has_content(host.directory / "0")


def test_repair_waits_for_an_unreadable_mirror(open_store, add_fault, host, tmp_path):
    with open_store() as store:
        damage_payload(tmp_path / "store", CONTENT)
        timer = threading.Timer(1, add_fault(host.directory / "0", READ_CALLS))
        timer.start()
        assert read_payload(store) == CONTENT
        timer.join()
