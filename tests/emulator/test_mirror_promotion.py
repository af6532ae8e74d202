"""A node that moves to the host of one of its mirrors takes over that mirror's payload file."""

import errno
import os
import random
from contextlib import ExitStack, closing
from unittest.mock import Mock

import pytest

from lighttime.emulator.mirror.client import MirrorClient
from lighttime.store import log_format
from lighttime.store.disk import DiskStore
from lighttime.store.identity import NO_EPOCH, ReplicaIdentity
from lighttime.store.layout import MIN_LINKED_SIZE
from tests.support.mirror_host import KEY, MirrorHost
from tests.support.stores import flip_byte

CONTENT = random.Random(0).randbytes(MIN_LINKED_SIZE)


class Hosts:
    """The store was on host a in epoch 0, with `CONTENT` and with mirrors on b and c."""

    def __init__(self, directory, servers):
        self.directory, self.servers = directory, servers
        self.mirror_path = directory / "b/0/current/payload"
        self.store_path = directory / "store-b/current/payload"
        with closing(self.create_store("a", "bc", 0, NO_EPOCH)) as store:
            store.recover()
            store.write_payload(store.allocate_extent(len(CONTENT)), CONTENT, mirrored=True)
            store.commit(b"", b"", snapshot=True, wait=True)
        self.wait_for_session_exit()

    def wait_for_session_exit(self):
        for server in self.servers.values():
            server.wait_for_session_exit()

    def create_store(self, host, mirrors, epoch, required_epoch, previous_mirrors=""):
        client = MirrorClient(
            [self.servers[name].address for name in mirrors],
            *(KEY, "run", 0, epoch),
            [self.servers[name].address for name in previous_mirrors],
            host=host,
            local_mirror_directory=self.directory / host / "0",
        )
        return DiskStore(
            self.directory / f"store-{host}",
            replicator=client,
            identity=ReplicaIdentity("run", 0, host, epoch),
            required_epoch=required_epoch,
        )

    def verify_recovery(self, *arguments):
        with closing(self.create_store(*arguments)) as store:
            store.recover()
            store.retain_extent(0, len(CONTENT))
            assert store.copy_payload(0, len(CONTENT)) == CONTENT
        self.wait_for_session_exit()


@pytest.fixture
def hosts(tmp_path):
    with ExitStack() as resources:
        servers = {
            name: resources.enter_context(closing(MirrorHost(tmp_path / name, name=name)))
            for name in "bc"
        }
        yield Hosts(tmp_path, servers)


def test_payload_file_of_a_former_mirror_moves_to_the_store(hosts):
    inode = hosts.mirror_path.stat().st_ino
    hosts.verify_recovery("b", "c", 1, 0, "b")
    attributes = hosts.store_path.stat()
    assert (attributes.st_ino, attributes.st_nlink) == (inode, 1)
    hosts.verify_recovery("d", "c", 2, 0, "b")  # epoch 1 has not started, and loses its store


@pytest.mark.parametrize("cause", ["current mirror", "damage", "no hard links"])
def test_payload_file_is_copied_if_it_cannot_move(hosts, monkeypatch, cause):
    if cause == "damage":
        flip_byte(hosts.mirror_path, 0)
    elif cause == "no hard links":
        monkeypatch.setattr(os, "link", Mock(side_effect=OSError(errno.EPERM, "")))
    inode = hosts.mirror_path.stat().st_ino
    mirrors, previous_mirrors = ("bc", "") if cause == "current mirror" else ("c", "b")
    hosts.verify_recovery("b", mirrors, 1, 0, previous_mirrors)
    assert hosts.mirror_path.stat().st_ino == inode != hosts.store_path.stat().st_ino


@pytest.mark.parametrize("successor", [("b", "c", 1, 0, "b"), ("b", "b", 2, 0, "c")])
def test_interrupted_move_leaves_no_shared_file(hosts, monkeypatch, successor):
    with monkeypatch.context() as patch:
        patch.setattr(MirrorClient, "start_replication", Mock(side_effect=KeyboardInterrupt))
        with pytest.raises(KeyboardInterrupt):
            hosts.verify_recovery("b", "c", 1, 0, "b")
    assert hosts.store_path.samefile(hosts.mirror_path)
    hosts.verify_recovery(*successor)
    assert hosts.store_path.stat().st_nlink == 1


def test_interrupted_move_keeps_the_read_quorum_of_the_mirrors(hosts, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(MirrorClient, "start_replication", Mock(side_effect=KeyboardInterrupt))
        with pytest.raises(KeyboardInterrupt):
            hosts.verify_recovery("b", "c", 1, 0, "b")
    hosts.verify_recovery("d", "c", 2, 0, "b")


def test_restarted_node_decodes_its_log_once(hosts, monkeypatch):
    with closing(hosts.create_store("a", "bc", 0, 0)) as store:
        store.recover()
        for _ in range(50):
            store.commit(b"", b"", snapshot=False, wait=True)
    hosts.wait_for_session_exit()
    decode_body = Mock(side_effect=log_format._decode_body)
    monkeypatch.setattr(log_format, "_decode_body", decode_body)
    with closing(hosts.create_store("a", "bc", 1, 0)) as store:
        store.recover()
        assert 50 < decode_body.call_count < 70
