"""Outdated, diverged and misaddressed replicas never replace current ones."""

import shutil
from contextlib import closing, suppress

import pytest

from lighttime.emulator.mirror import protocol
from lighttime.store.errors import DivergedError, FencedError, StoreError
from lighttime.store.identity import read_identity
from lighttime.store.ledger_archive import read_ledger_chunks
from lighttime.transport.blocking import open_connection
from lighttime.transport.gateway import create_route
from tests.support.mirror_host import HOST_NAME, KEY, MirrorHost


@pytest.fixture
def hosts(tmp_path):
    with (
        closing(MirrorHost(tmp_path / "a")) as a,
        closing(MirrorHost(tmp_path / "b", name="b")) as b,
    ):
        yield a, b


def commit_rows(store, *rows):
    with closing(store):
        store.recover()
        for row in rows:
            store.commit(b"", row, snapshot=False, wait=True)


def read_rows(directory):
    return b"".join(read_ledger_chunks(directory))


def open_mirror(host, name, term, nonce):
    route = create_route(KEY, "run", protocol.MIRROR_SERVICE)
    with open_connection(host.gateway.address, KEY, route=route) as connection:
        protocol.send_message(connection, protocol.Open("run", 0, name, 0, term, nonce))
        return protocol.receive_message(connection)


@pytest.mark.parametrize("outdated", ["store", "mirror"])
def test_replica_of_an_earlier_epoch_is_not_used(hosts, tmp_path, outdated):
    a, b = hosts
    commit_rows(a.create_store(tmp_path / "old"), b"1")
    commit_rows(b.create_store(tmp_path / "new", 1, [a.address]), b"2")
    assert [read_identity(host.directory / "0").epoch for host in hosts] == [0, 1]
    shutil.rmtree(a.directory if outdated == "store" else tmp_path / "old")
    with pytest.raises(StoreError, match="ledger rows of epoch 1 are missing"):
        a.create_store(tmp_path / "old", 2, required_epoch=1).recover()
    commit_rows(a.create_store(tmp_path / "old", 2, [b.address], required_epoch=1), b"3")
    assert read_rows(tmp_path / "old") == read_rows(a.directory / "0") == b"123"


@pytest.mark.parametrize("store_epoch", [0, 2])
def test_diverged_replicas_are_both_kept(hosts, tmp_path, store_epoch):
    a, b = hosts
    commit_rows(a.create_store(tmp_path / "first"), b"1")
    shutil.copytree(tmp_path / "first", tmp_path / "second")
    commit_rows(a.create_store(tmp_path / "first", store_epoch), b"2")
    commit_rows(b.create_store(tmp_path / "second", 1), b"3")
    with pytest.raises(DivergedError, match="have diverged"):
        b.create_store(tmp_path / "first", 3).recover()
    assert (read_rows(tmp_path / "first"), read_rows(b.directory / "0")) == (b"12", b"13")


def test_superseded_incarnation_cannot_take_its_mirror_back(hosts, tmp_path):
    host = hosts[0]
    store = host.create_store(tmp_path / "store")
    store.recover()
    # Another incarnation has opened the mirror, but has not written to it yet.
    assert isinstance(open_mirror(host, HOST_NAME, 50, 1), protocol.Opened)
    with pytest.raises(FencedError):
        store.commit(b"", b"fenced", snapshot=False, wait=True)
    with suppress(FencedError):
        store.close()
    assert read_rows(host.directory / "0") == b""


def test_late_claim_of_a_dead_incarnation_fences_nothing(hosts, tmp_path):
    with closing(hosts[0].create_store(tmp_path / "store")) as store:
        store.recover()
        assert open_mirror(hosts[0], HOST_NAME, 1, 1) == protocol.TermRejected(1)
        store.commit(b"", b"row", snapshot=False, wait=True)


def test_host_creates_no_mirror_that_is_meant_for_another(hosts, tmp_path):
    commit_rows(hosts[0].create_store(tmp_path / "store"))  # waits for the server
    shutil.rmtree(hosts[0].directory)
    assert "expected host other" in open_mirror(hosts[0], "other", 1, 1).reason
    assert not hosts[0].directory.exists()


def test_clearing_a_store_clears_its_mirror(hosts, tmp_path):
    store = hosts[0].create_store(tmp_path / "store", is_clock_running=lambda: False)
    commit_rows(store, b"recomputable")
    with closing(store):
        store.clear()
    assert read_rows(tmp_path / "store") == read_rows(hosts[0].directory / "0") == b""
