"""A store with two mirrors, which commits on either."""

import os
import shutil
import signal
import threading
import time
from contextlib import ExitStack, closing, nullcontext
from functools import partial
from pathlib import Path

import pytest

from lighttime.emulator.mirror import link
from lighttime.emulator.mirror.client import MirrorClient
from lighttime.emulator.mirror.sessions import SessionClient
from lighttime.emulator.mirror.status import MirrorStatus
from lighttime.store.disk import DiskStore
from lighttime.store.errors import DivergedError, FencedError, StoreError
from lighttime.store.identity import NO_EPOCH, ReplicaIdentity
from lighttime.store.ledger_archive import read_ledger_chunks
from lighttime.store.quorum import ReplicaSelection
from lighttime.transport import retry_log
from tests.support.cluster import wait_until
from tests.support.mirror_faults import SLOW_SYNC_SECONDS, create_guard, serve_faulty_mirrors
from tests.support.mirror_host import KEY, MirrorHost, list_child_pids
from tests.support.stores import Workload


class Replicas:
    """The store on host a begins with mirrors on b and c, and d is a spare."""

    def __init__(self, directory, hosts):
        self.directory, self.hosts = directory, hosts
        self.status = MirrorStatus()
        self.workload = Workload(1)

    def create_store(self, name="a", required_epoch=0, **options):
        b, c, d = (host.address for host in self.hosts.values())
        client = MirrorClient(
            *([b, c], KEY, "run", 0, 0),
            host="a",
            spare_addresses=[d],
            guard=create_guard(self.directory / name),
            report_status=lambda status: setattr(self, "status", status),
            **options,
        )
        identity = ReplicaIdentity("run", 0, "a", 0)
        return DiskStore(
            self.directory / name,
            replicator=client,
            identity=identity,
            required_epoch=required_epoch,
        )

    def open_new_store(self, **options):
        store = self.create_store(required_epoch=NO_EPOCH, **options)
        store.recover()
        self.workload.run_steps(store, 5)
        self.workload.commit_record(store)
        self.wait_for_mirrors("bc")
        return closing(store)

    def commit_steps(self, store, step_count):
        self.workload.run_steps(store, step_count)
        self.workload.commit_record(store)

    def wait_for_mirrors(self, names):
        def has_all_rows(name):
            try:
                return b"".join(read_ledger_chunks(self.directory / name / "0")) == rows
            except (OSError, StoreError):  # it is being copied
                return False

        rows = self.workload.rows
        wait_until(lambda: all(map(has_all_rows, names)), "the mirrors have caught up")

    def verify_recovery(self, name):
        with closing(self.create_store(name)) as store:
            self.workload.verify_recovery(store)

    def is_serving(self, name):
        client = SessionClient("a probe", KEY, "run", lambda _: None)
        return client._attempt_session(
            self.hosts[name].address, lambda _: None, client._open_connection
        )

    def set_fault(self, name, fault, is_active):
        host = self.hosts[name]
        if fault == "dead":
            host.start_server() if not is_active else host.kill_server()
        elif fault == "paused":
            for pid in [host.server.pid, *list_child_pids(host.server.pid)]:
                os.kill(pid, signal.SIGSTOP if is_active else signal.SIGCONT)
        else:
            path = Path(f"{host.directory}.{fault}")
            path.touch() if is_active else path.unlink()


@pytest.fixture
def replicas(tmp_path):
    with ExitStack() as stack:
        hosts = {name: MirrorHost(tmp_path / name, serve_faulty_mirrors, name) for name in "bcd"}
        replicas = Replicas(tmp_path, hosts)
        for name, host in hosts.items():
            stack.callback(host.close)
            stack.callback(replicas.set_fault, name, "paused", False)
        yield replicas


@pytest.mark.parametrize(
    ("fault", "reason"),
    [("dead", "port"), ("paused", "does not answer"), ("slow", "slow"), ("full", "is full")],
)
def test_faulty_mirror_delays_no_commit_and_catches_up(replicas, fault, reason):
    def commit_until_reported():
        start_time = time.monotonic()
        replicas.commit_steps(store, 1)
        durations.append(time.monotonic() - start_time)
        return len(durations) >= 40 and reason in replicas.status.lags.get("b", "")

    durations = []
    with replicas.open_new_store() as store:
        replicas.set_fault("b", fault, True)
        wait_until(commit_until_reported, "the status names the mirror")
        assert sorted(durations)[len(durations) // 2] < SLOW_SYNC_SECONDS
        assert not (replicas.status.error or store.describe_full_disk(1))
        replicas.set_fault("b", fault, False)
        replicas.wait_for_mirrors("b")
        wait_until(lambda: replicas.status == MirrorStatus(), "the status is cleared")
        replicas.set_fault("c", "dead", True)
        replicas.commit_steps(store, 5)
    replicas.set_fault("c", "dead", False)
    replicas.verify_recovery("empty")


def test_backlog_of_a_paused_mirror_is_bounded(replicas, monkeypatch):
    monkeypatch.setattr(link, "MAX_BACKLOG_SIZE", 20_000)
    with replicas.open_new_store() as store:
        replicas.set_fault("b", "paused", True)
        replicas.commit_steps(store, 60)
        assert store._replicator._links._watches[0].link._backlog is None
        replicas.set_fault("b", "paused", False)
        replicas.wait_for_mirrors("b")
    replicas.verify_recovery("empty")


def test_intact_store_restarts_without_one_mirror(replicas):
    with replicas.open_new_store():
        replicas.set_fault("b", "dead", True)
    with closing(replicas.create_store()) as store:
        replicas.workload.verify_recovery(store)
        replicas.commit_steps(store, 5)
    replicas.set_fault("b", "dead", False)
    replicas.verify_recovery("empty")


@pytest.mark.parametrize("damage", ["empty", "restored"])
def test_lagging_mirror_alone_does_not_restore_a_store(replicas, tmp_path, damage):
    with replicas.open_new_store() as store:
        shutil.copytree(tmp_path / "c", tmp_path / "backup")
        replicas.set_fault("b", "dead", True)
        replicas.commit_steps(store, 5)
    replicas.set_fault("b", "dead", False)
    shutil.rmtree(tmp_path / "c")
    if damage == "restored":
        (tmp_path / "backup").rename(tmp_path / "c")
    with pytest.raises(StoreError, match="may lack confirmed log frames"):
        replicas.create_store("empty").recover()
    assert (tmp_path / "c.old-disk").exists() == (damage == "restored")
    (tmp_path / "a.version").unlink()  # a failed run loses its runtime directory
    replicas.verify_recovery("a")


def test_one_mirror_suffices_if_the_other_is_full_from_the_start(replicas):
    Path(f"{replicas.hosts['b'].directory}.full").touch()
    with closing(replicas.create_store(required_epoch=NO_EPOCH)) as store:
        store.recover()
        replicas.commit_steps(store, 5)
    replicas.set_fault("b", "dead", True)
    replicas.verify_recovery("empty")
    replicas.set_fault("b", "dead", False)


def test_spare_replaces_a_dead_mirror(replicas):
    with replicas.open_new_store(replacement_timeout=1) as store:
        replicas.set_fault("b", "dead", True)
        replicas.commit_steps(store, 5)
        replicas.wait_for_mirrors("d")
        wait_until(lambda: store._writer.is_counted("d"), "the spare is a member")
        replicas.set_fault("c", "dead", True)
        replicas.commit_steps(store, 5)
    replicas.set_fault("c", "dead", False)
    replicas.verify_recovery("empty")  # b is still dead, and c names d
    replicas.set_fault("b", "dead", False)


@pytest.mark.parametrize("is_spare_late", [False, True])
def test_spare_reveals_the_restore_of_a_store_and_its_other_mirror(
    replicas, tmp_path, is_spare_late
):
    """The restored logs name only b and c, and b has no later frame."""
    with replicas.open_new_store(replacement_timeout=1) as store:
        for name in "ac":
            shutil.copytree(tmp_path / name, tmp_path / f"backup-{name}")
        replicas.set_fault("b", "dead", True)
        replicas.commit_steps(store, 5)
        wait_until(lambda: store._writer.is_counted("d"), "the spare is a member")
        replicas.commit_steps(store, 5)
        replicas.wait_for_mirrors("d")
        replicas.set_fault("b", "dead", False)
    replicas.hosts["c"].wait_for_session_exit()
    for name in "ac":
        shutil.rmtree(tmp_path / name)
        (tmp_path / f"backup-{name}").rename(tmp_path / name)
        (tmp_path / f"{name}.version").unlink()  # the host has rebooted
        (tmp_path / f"{name}.retained").unlink(missing_ok=True)
    if is_spare_late:
        replicas.set_fault("d", "dead", True)
        threading.Timer(2, replicas.set_fault, ("d", "dead", False)).start()
    replicas.verify_recovery("a")


def test_new_mirror_that_lacks_the_frame_which_adds_it_completes_a_read_quorum(
    replicas, monkeypatch
):
    def drop_adding_frame(self, frame, enqueue_frame=link.MirrorLink.enqueue_frame):
        if not (self.address.host == "d" and "d" in [member.host for member in frame.members]):
            enqueue_frame(self, frame)

    monkeypatch.setattr(link.MirrorLink, "enqueue_frame", drop_adding_frame)
    with replicas.open_new_store(replacement_timeout=1) as store:
        replicas.set_fault("b", "dead", True)
        wait_until(lambda: store._writer.is_counted("d"), "the spare is a member")
        replicas.set_fault("d", "dead", True)
    monkeypatch.undo()
    replicas.set_fault("d", "dead", False)
    replicas.verify_recovery("empty")
    replicas.set_fault("b", "dead", False)


def test_moved_node_asks_the_unplanned_mirror_on_its_own_host(replicas, tmp_path):
    with replicas.open_new_store(replacement_timeout=1) as store:
        replicas.set_fault("b", "dead", True)
        wait_until(lambda: store._writer.is_counted("d"), "the spare is a member")
        replicas.set_fault("c", "dead", True)
        replicas.commit_steps(store, 5)
    for name in "bc":
        replicas.set_fault(name, "dead", False)
    _, c, d = (host.address for host in replicas.hosts.values())
    client = MirrorClient([c], KEY, "run", 0, 1, host="d", other_addresses=[c, d])
    identity = ReplicaIdentity("run", 0, "d", 1)
    store = DiskStore(tmp_path / "moved", replicator=client, identity=identity, required_epoch=0)
    with closing(store):
        replicas.workload.verify_recovery(store)


def test_recovery_creates_no_mirror_on_a_host_that_no_log_names(replicas, tmp_path):
    b, _, d = (host.address for host in replicas.hosts.values())
    replicas.set_fault("b", "dead", True)
    threading.Timer(1, replicas.set_fault, ("b", "dead", False)).start()
    client = MirrorClient([b], KEY, "run", 0, 0, host="d", other_addresses=[b, d])
    identity = ReplicaIdentity("run", 0, "d", 0)
    with closing(DiskStore(tmp_path / "store", replicator=client, identity=identity)) as store:
        store.recover()
    assert not (tmp_path / "d" / "0").exists()


def interrupt_recovery_at_the_spare(replicas, tmp_path, monkeypatch):
    def exit_process(selection, host, replica, add_replica=ReplicaSelection.add_replica):
        if host == "d":
            raise SystemExit
        add_replica(selection, host, replica)

    with replicas.open_new_store():
        pass
    (tmp_path / "a.version").unlink()  # the host has rebooted
    for name in "bc":
        replicas.set_fault(name, "dead", True)
    with monkeypatch.context() as patches, pytest.raises(SystemExit):
        patches.setattr(ReplicaSelection, "add_replica", exit_process)
        replicas.create_store().recover()
    for name in "bc":
        replicas.set_fault(name, "dead", False)
    for name in "bc":  # the successor must not ask the spare
        wait_until(partial(replicas.is_serving, name), "the mirror server listens")


def replace_mirror(replicas):
    def is_replaced():
        store._writer.raise_failure()
        return store._writer.is_counted("d")

    with closing(replicas.create_store(replacement_timeout=1)) as store:
        replicas.workload.verify_recovery(store)
        replicas.set_fault("b", "dead", True)
        try:
            wait_until(is_replaced, "the spare is a member")
        finally:
            replicas.set_fault("b", "dead", False)


def test_interrupted_recovery_does_not_fence_its_successor(replicas, tmp_path, monkeypatch):
    interrupt_recovery_at_the_spare(replicas, tmp_path, monkeypatch)
    replace_mirror(replicas)


def test_node_restarts_above_a_term_that_its_store_has_not_recorded(
    replicas, tmp_path, monkeypatch
):
    interrupt_recovery_at_the_spare(replicas, tmp_path, monkeypatch)
    (tmp_path / "a" / "term").unlink()  # as after a restore, or in release 0.5.0
    with pytest.raises(StoreError, match="restarts with a higher one") as error:
        replace_mirror(replicas)
    assert not isinstance(error.value, FencedError)
    with closing(replicas.create_store(replacement_timeout=1)) as store:
        replicas.workload.verify_recovery(store)
        replicas.set_fault("b", "dead", True)
        wait_until(lambda: store._writer.is_counted("d"), "the spare is a member")
    replicas.set_fault("b", "dead", False)


def test_rebooted_store_does_not_wait_for_a_dead_spare(replicas, tmp_path):
    with replicas.open_new_store():
        replicas.set_fault("d", "dead", True)
    (tmp_path / "a.version").unlink()
    replicas.verify_recovery("a")
    replicas.set_fault("d", "dead", False)


def test_last_commit_of_a_mirror_is_not_overwritten(replicas, tmp_path):
    """No later frame records that it was confirmed."""
    with replicas.open_new_store() as store:
        replicas.set_fault("c", "dead", True)
        shutil.copytree(tmp_path / "a", tmp_path / "restored")
        replicas.workload.commit_record(store)
    replicas.set_fault("c", "dead", False)
    b, c, _ = (host.address for host in replicas.hosts.values())
    for epoch, address in ((1, c), (2, b)):
        client = MirrorClient([address], KEY, "run", 0, epoch, host="a")
        identity = ReplicaIdentity("run", 0, "a", epoch)
        store = DiskStore(
            tmp_path / "restored", replicator=client, identity=identity, required_epoch=epoch - 1
        )
        with closing(store), pytest.raises(DivergedError) if address is b else nullcontext():
            store.recover()
    replicas.wait_for_mirrors("b")


def test_change_of_members_reaches_a_mirror_only_after_the_store(replicas, monkeypatch):
    def record_order(self, frame, enqueue_frame=link.MirrorLink.enqueue_frame):
        if frame.members:
            are_synced.append(self._replica.version.sequence >= frame.sequence)
        enqueue_frame(self, frame)

    are_synced = []
    monkeypatch.setattr(link.MirrorLink, "enqueue_frame", record_order)
    with replicas.open_new_store(replacement_timeout=1) as store:
        replicas.set_fault("b", "dead", True)
        wait_until(lambda: store._writer.is_counted("d"), "the spare is a member")
    replicas.set_fault("b", "dead", False)
    assert len(are_synced) > 2 and all(are_synced)


def test_recovery_names_a_failing_mirror_although_the_others_answer(
    replicas, tmp_path, monkeypatch
):
    """No failover removes a host until a node reports that it waits for it."""

    def connect_mirror(client, address, **options):
        nonlocal timeout_count
        if address.host == "b" and "b" not in replicas.status.awaited_hosts:
            timeout_count += 1
            assert timeout_count < 10
            raise TimeoutError("timed out")
        return connect_directly(client, address, **options)

    with replicas.open_new_store():
        pass
    (tmp_path / "a.version").unlink()
    timeout_count, connect_directly = 0, MirrorClient._connect_mirror
    monkeypatch.setattr(retry_log, "monotonic", lambda: time.monotonic() + 5 * timeout_count)
    monkeypatch.setattr(MirrorClient, "_connect_mirror", connect_mirror)
    replicas.verify_recovery("a")
    assert timeout_count == 1
    assert not replicas.status.awaited_hosts
