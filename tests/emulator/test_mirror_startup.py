"""Many nodes that connect to one mirror host at once do not overload it."""

import errno
import os
import signal
import socket
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from lighttime.emulator.mirror import protocol, sessions, workers
from lighttime.emulator.mirror.client import MirrorClient
from lighttime.emulator.mirror.server import serve_mirrors
from lighttime.emulator.mirror.sessions import MirrorAddress
from lighttime.store.disk import DiskStore
from lighttime.store.identity import ReplicaIdentity
from lighttime.transport.gateway import create_route
from tests.support.cluster import wait_until
from tests.support.mirror_host import KEY, MirrorHost, list_child_pids


def serve_on_one_core(socket_directory, directory, *arguments):
    """Each call fails while a file `fork`, or `sync-INODE`, exists beside `directory`."""
    fork, fdatasync = os.fork, os.fdatasync

    def fork_or_fail():
        if (failure_path := directory.with_name("fork")).exists():
            failure_path.write_text("failed")
            raise OSError(errno.EAGAIN, os.strerror(errno.EAGAIN))
        return fork()

    def sync_or_fail(fd):
        if (failure_path := directory.with_name(f"sync-{os.fstat(fd).st_ino}")).exists():
            failure_path.unlink()
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        fdatasync(fd)

    os.fork, os.fdatasync = fork_or_fail, sync_or_fail
    os.sched_getaffinity = lambda _: {0}
    workers.MAX_SESSION_COUNT = 4
    serve_mirrors(socket_directory, directory, *arguments)


@pytest.fixture
def host(tmp_path):
    with closing(MirrorHost(tmp_path / "mirrors", serve_on_one_core)) as host:
        wait_until((host.socket_directory / "mirror.gate").exists, "the server listens")
        yield host


def open_store(resources, host, node):
    client = MirrorClient([host.address], KEY, "run", node, 0)
    identity = ReplicaIdentity("run", node, "node-host", 0)
    store = DiskStore(host.directory.with_name(str(node)), replicator=client, identity=identity)
    resources.enter_context(closing(store)).recover()
    return store


def commit_record(store):
    store.commit(b"", b"", snapshot=False, wait=True)


def count_descriptors(pids):
    return sum(len(list(Path(f"/proc/{pid}/fd").iterdir())) for pid in pids)


def test_retries_and_timeouts_grow_with_the_mirrors_of_a_host(monkeypatch):
    timeouts, delays = [], []

    def refuse_connection(_address, _key, timeout, _route):
        timeouts.append(timeout)
        raise ConnectionRefusedError

    monkeypatch.setattr(sessions, "open_connection", refuse_connection)
    mirror = MirrorClient([MirrorAddress("host", ("127.0.0.1", 1), 2500)], KEY, "run", 0, 0)

    def record_delay(delay):
        delays.append(delay)
        if len(delays) == 50:
            mirror.close()

    monkeypatch.setattr(mirror._closing, "wait", record_delay)
    mirror.fetch_pieces([(0, 1, 0)], pytest.fail)
    assert 2500 / min(delays) <= 400  # attempts per second
    assert len(set(delays)) == len(delays)
    assert min(timeouts) >= 2500 / 50


def test_node_recovers_and_commits_on_one_connection(host, monkeypatch):
    open_connection, connections = sessions.open_connection, []

    def record_connection(*arguments):
        connections.append(open_connection(*arguments))
        return connections[-1]

    monkeypatch.setattr(sessions, "open_connection", record_connection)
    for start_count in (1, 2):
        with ExitStack() as resources:
            commit_record(open_store(resources, host, 0))
        assert [connection.fileno() for connection in connections] == [-1] * start_count


def test_mirror_that_is_deleted_after_its_comparison_is_copied_again(host, monkeypatch):
    with ExitStack() as resources:
        commit_record(open_store(resources, host, 0))
    start_replication, log_path = MirrorClient.start_replication, host.directory / "0/current/log-0"

    def delete_log_and_start(*arguments):
        log_path.unlink()
        start_replication(*arguments)

    monkeypatch.setattr(MirrorClient, "start_replication", delete_log_and_start)
    with ExitStack() as resources:
        commit_record(open_store(resources, host, 0))
        assert log_path.exists()


@pytest.mark.parametrize(("node_count", "worker_count"), [(2, 2), (8, 2), (9, 3)])
def test_sessions_share_the_workers(host, node_count, worker_count):
    with ExitStack() as resources:
        for store in [open_store(resources, host, node) for node in range(node_count)]:
            commit_record(store)
        assert len(list_child_pids(host.server.pid)) == worker_count
    host.wait_for_session_exit()


def test_silent_peers_do_not_delay_a_session(host):
    with ExitStack() as resources:
        streams = [socket.create_connection(host.gateway.address) for _ in range(20)]
        for stream in streams:  # these never begin their handshakes
            resources.enter_context(stream).sendall(
                create_route(KEY, "run", protocol.MIRROR_SERVICE)
            )
        commit_record(open_store(resources, host, 0))
        for stream in streams:
            with pytest.raises(BlockingIOError):  # the server has not ended it yet
                stream.recv(1, socket.MSG_DONTWAIT)


def test_ended_sessions_leave_no_descriptor_in_their_worker(host, tmp_path):
    with ExitStack() as resources:
        for node in range(2):
            open_store(resources, host, node)
        pids = list_child_pids(host.server.pid)
        expected_count = count_descriptors(pids)
        for _ in range(2):  # a copy, and then an existing mirror
            with ExitStack() as session:
                commit_record(open_store(session, host, 2))
        with closing(host.create_witnessed_store(tmp_path / "witnessed")) as store:
            store.recover()
        wait_until(lambda: count_descriptors(pids) == expected_count, "the files are closed")


def test_failed_sync_ends_only_its_own_session(host, tmp_path):
    with ExitStack() as resources:
        stores = [open_store(resources, host, node) for node in range(4)]
        pids = list_child_pids(host.server.pid)
        failure_path = tmp_path / f"sync-{(host.directory / '0/current/log-0').stat().st_ino}"
        failure_path.touch()
        commit_record(stores[0])
        assert not failure_path.exists()
        assert list_child_pids(host.server.pid) == pids


def test_nodes_of_a_killed_worker_reconnect(host):
    with ExitStack() as resources:
        stores = [open_store(resources, host, node) for node in range(4)]
        os.kill(list_child_pids(host.server.pid)[0], signal.SIGKILL)
        for store in stores:
            commit_record(store)
    host.wait_for_session_exit()


def test_mirror_server_survives_a_failed_fork(host, tmp_path):
    failure_path = tmp_path / "fork"
    failure_path.touch()
    with socket.create_connection(host.gateway.address) as stream:
        stream.sendall(create_route(KEY, "run", protocol.MIRROR_SERVICE))
        assert not stream.recv(1)
    assert failure_path.read_text() == "failed"
    failure_path.unlink()
    with ExitStack() as resources:
        open_store(resources, host, 0)
        failure_path.touch()
        commit_record(open_store(resources, host, 1))  # in the worker of node 0
    assert failure_path.read_text() == "failed"
