import random
import re
import resource
import shutil
import time
from contextlib import closing, suppress
from functools import partial
from unittest.mock import Mock

import msgspec
import pytest

from lighttime.emulator.mirror import client, link, protocol, sessions
from lighttime.store import file_io
from lighttime.store.disk import DiskStore
from lighttime.store.errors import CorruptStoreError, DiskFullError, FencedError, StoreError
from lighttime.store.layout import FileRange
from lighttime.store.ledger_archive import read_ledger_chunks
from lighttime.store.log_format import Frame
from lighttime.store.pieces import MAX_PIECE_SIZE
from lighttime.transport import framing
from lighttime.transport.blocking import open_connection
from lighttime.transport.gateway import create_route
from tests.support.cluster import wait_until
from tests.support.mirror_host import HOST_NAME, KEY, MirrorHost
from tests.support.stores import (
    DAMAGE_ERRORS,
    PAYLOAD_DAMAGES,
    Workload,
    create_damaged_store,
    damage_payload,
    flip_byte,
    wait_until_durable,
)


@pytest.fixture(scope="module")
def shared_host(tmp_path_factory):
    with closing(MirrorHost(tmp_path_factory.mktemp("host") / "mirrors")) as host:
        yield host


@pytest.fixture
def host(shared_host):
    shutil.rmtree(shared_host.directory, ignore_errors=True)
    return shared_host


@pytest.mark.parametrize("seed", range(2))
def test_random_workload_survives_loss_or_rollback_of_either_disk(host, tmp_path, seed):
    workload = Workload(seed)
    generator = random.Random(seed)
    directories = [tmp_path / "store", host.directory / "0"]
    backups = [[None], [None]]
    for step in range(10):
        with closing(host.create_store(directories[0])) as store:
            workload.verify_recovery(store)
            workload.run_steps(store, generator.choice([3, 30]))
        side = generator.randrange(2)
        backup = generator.choice(backups[side][-2:])
        backups[side].append(directories[side].rename(tmp_path / f"backup-{step}"))
        if backup:
            shutil.copytree(backup, directories[side])
    with closing(host.create_store(directories[0])) as store:
        workload.verify_recovery(store)
    host.verify_mirror(workload)


@pytest.mark.parametrize("side", ["primary", "mirror"])
def test_copy_of_a_store_counts_as_progress(host, tmp_path, side):
    directory, report_progress = tmp_path / "store", Mock()
    with closing(host.create_store(directory)) as store:
        workload = Workload(0)
        workload.verify_recovery(store)
        workload.run_steps(store, 30)
    host.wait_for_session_exit()
    shutil.rmtree(directory if side == "primary" else host.directory / "0")
    with closing(host.create_store(directory, report_copy=report_progress)) as store:
        workload.verify_recovery(store)
    assert report_progress.call_count > 2


def create_large_store(host, directory, part_count):
    with closing(host.create_store(directory)) as store:
        store.recover()
        content = bytes([1]) * (part_count * MAX_PIECE_SIZE + 1)
        store.write_payload(store.allocate_extent(len(content)), content, mirrored=True)
        store.commit(b"", b"", snapshot=True, wait=True)
    host.wait_for_session_exit()


@pytest.mark.parametrize("side", ["primary", "mirror"])
def test_repeated_copy_does_not_count_as_progress(host, tmp_path, monkeypatch, side):
    directory, report_progress, counts = tmp_path / "store", Mock(), []
    create_large_store(host, directory, 2)
    shutil.rmtree(directory if side == "primary" else host.directory / "0")
    module = client if side == "primary" else link
    track_copy = module.track_copy

    def reset_first_copies(*arguments):
        yield from track_copy(*arguments)
        counts.append(report_progress.call_count)
        if len(counts) < 3:
            raise ConnectionResetError

    monkeypatch.setattr(module, "track_copy", reset_first_copies)
    with closing(host.create_store(directory, report_copy=report_progress)) as store:
        store.recover()
        store.commit(b"", b"", snapshot=False, wait=True)
    assert counts[0] > 2 and counts == [counts[0]] * 3


@pytest.mark.parametrize("is_stopping", [False, True])
def test_verification_by_the_mirror_counts_as_progress_once_per_stop(
    host, tmp_path, monkeypatch, is_stopping
):
    directory, report_progress, part_count = tmp_path / "store", Mock(), 3
    create_large_store(host, directory, part_count)
    begin_session, counts, stop_flag = link.MirrorLink._begin_session, [], Mock(return_value=False)

    def record_session(*arguments):
        count = report_progress.call_count
        begin_session(*arguments)
        report_progress.reset_mock()
        counts.append(count)

    monkeypatch.setattr(link.MirrorLink, "_begin_session", record_session)
    store = host.create_store(directory, report_copy=report_progress, is_stopping=stop_flag)
    with closing(store):
        store.recover()
        for _ in range(2):
            store.commit(b"", b"", snapshot=False, wait=True)
            stop_flag.return_value = is_stopping
            session_count = len(counts)
            host.kill_server()
            host.start_server()
            wait_until(lambda count=session_count: len(counts) > count, "the node reconnects")
    assert counts == [part_count, part_count, 0 if is_stopping else part_count]


@pytest.mark.parametrize("is_restored", [False, True])
def test_verification_of_a_store_counts_as_progress(host, tmp_path, monkeypatch, is_restored):
    directory, report_progress, part_count = tmp_path / "store", Mock(), 3
    content = random.Random(0).randbytes(part_count * MAX_PIECE_SIZE + 1)
    with closing(host.create_store(directory)) as store:
        store.recover()
        store.write_payload(store.allocate_extent(len(content)), content, mirrored=True)
        for _ in range(part_count):  # each snapshot archives one chunk of the ledger
            store.commit(b"", b"rows", snapshot=False, wait=True)
            store.commit(b"", b"", snapshot=True, wait=True)
    host.wait_for_session_exit()
    if is_restored:
        shutil.rmtree(directory)
    monkeypatch.setattr(client, "track_copy", lambda ranges, _: ranges)  # excludes copied ranges
    options = {"report_progress": report_progress, "report_copy": report_progress}
    with closing(host.create_store(directory, **options)) as store:
        store.recover()
        store.commit(b"", b"", snapshot=False, wait=True)
        mirror_count = 2 * part_count  # it verifies its ledger and its payloads once
        assert report_progress.call_count - mirror_count == (4 if is_restored else 2) * part_count
        report_progress.reset_mock()
    assert report_progress.call_count == 2 * part_count


@pytest.mark.parametrize("damage", [*DAMAGE_ERRORS, *PAYLOAD_DAMAGES])
@pytest.mark.parametrize("side", ["primary", "mirror"])
def test_damaged_replica_is_repaired_from_other(host, tmp_path, side, damage):
    directory = tmp_path / "store"
    damaged = directory if side == "primary" else host.directory / "0"
    workload = create_damaged_store(lambda: host.create_store(directory), damaged, damage)
    with closing(host.create_store(directory)) as store:
        assert workload.verify_recovery(store) == (side == "primary" and damage != "payload")
    assert b"".join(read_ledger_chunks(directory)) == workload.rows
    host.verify_mirror(workload)


@pytest.mark.parametrize("lost_log", [None, "store", "mirror"])
def test_replicas_with_different_damage_repair_each_other(host, tmp_path, lost_log):
    directories = {"store": tmp_path / "store", "mirror": host.directory / "0"}
    create_store = partial(host.create_store, directories["store"])
    workload = create_damaged_store(create_store, directories["store"], "payload")
    damage_payload(directories["mirror"], list(workload.extents.values())[-1][0])
    if lost_log:
        (directories[lost_log] / "current/log-1").unlink()
    with closing(create_store()) as store:
        workload.verify_recovery(store)
    host.verify_mirror(workload)


@pytest.mark.parametrize("name", ["payload", "log-1", "ledger", "directory"])
def test_store_that_is_damaged_while_open_is_whole_after_close(host, tmp_path, name):
    directory = tmp_path / "store"
    workload = create_damaged_store(lambda: host.create_store(directory), directory, "none")
    with closing(host.create_store(directory)) as store:
        workload.verify_recovery(store)
        if name == "directory":  # a deleted store refuses further commits
            workload.commit_record(store)
            shutil.rmtree(directory)
        else:
            flip_byte(directory / "current" / name, 30)
            workload.commit_record(store)
    assert b"".join(read_ledger_chunks(directory)) == workload.rows
    with closing(DiskStore(directory)) as store:
        workload.verify_recovery(store)


def test_commit_that_a_deleted_store_refuses_leaves_it_whole(host, tmp_path):
    directory = tmp_path / "store"
    workload = create_damaged_store(lambda: host.create_store(directory), directory, "none")
    store = host.create_store(directory)
    workload.verify_recovery(store)
    workload.commit_record(store)
    shutil.rmtree(directory)
    with pytest.raises(CorruptStoreError):
        store.commit(b"", b"", snapshot=False, wait=True)
    with suppress(CorruptStoreError):
        store.close()
    with closing(DiskStore(directory)) as store:
        assert list(filter(None, store.recover().records)) == list(filter(None, workload.records))
    assert b"".join(read_ledger_chunks(directory)) == workload.rows


def test_regenerated_bytes_inside_a_mirrored_range_reach_the_mirror(host, tmp_path):
    workload = Workload(1)
    with closing(host.create_store(tmp_path)) as store:
        store.recover()
        position = workload.add_extent(store, 5000, mirrored=True)
        workload.extents[position][0][10:18] = b"repaired"
        store.write_payload(position + 10, b"repaired", mirrored=False)
        workload.commit_record(store)
        assert store.verify_payload(position, 5000)
    host.verify_mirror(workload)


def test_damage_before_the_commit_is_repaired(host, tmp_path):
    workload = Workload(1)
    with closing(host.create_store(tmp_path)) as store:
        store.recover()
        for is_committed_first in (False, True):
            position = workload.add_extent(store, 5000, mirrored=True)
            store.flush_payloads()
            damage_payload(tmp_path, workload.extents[position][0])
            if is_committed_first:
                workload.commit_record(store)
            store.repair_payload(position, 5000)
            assert store.verify_payload(position, 5000)
    host.verify_mirror(workload)


def test_close_mirrors_payload_written_after_last_commit(host, tmp_path):
    workload = Workload(1)
    with closing(host.create_store(tmp_path)) as store:
        store.recover()
        workload.add_extent(store, 5000, mirrored=True)
    host.verify_mirror(workload)


def test_restored_flag_lasts_until_snapshot(host, tmp_path):
    directory = tmp_path / "store"
    workload = create_damaged_store(lambda: host.create_store(directory), directory, "empty")
    for snapshot, expected in [(False, True), (True, True), (False, False)]:
        with closing(host.create_store(directory)) as store:
            assert workload.verify_recovery(store) == expected
            workload.commit_record(store, snapshot)


@pytest.mark.parametrize("damage", ["empty", "old", "ledger"])
def test_loss_of_both_replicas_is_reported(host, tmp_path, damage):
    def create_store():
        return host.create_store(tmp_path / "store", watermark_path=tmp_path / "watermark")

    create_damaged_store(create_store, host.directory / "0", damage)
    shutil.rmtree(tmp_path / "store")
    with pytest.raises(StoreError, match="is empty and its mirror has no complete copy"):
        create_store().recover()


@pytest.mark.parametrize("loses_disk", [False, True])
def test_commits_wait_for_restarted_mirror(host, tmp_path, loses_disk):
    workload = Workload(1)
    with closing(host.create_store(tmp_path)) as store:
        store.recover()
        wait_until_durable(store, workload.run_steps(store, 20))
        host.kill_server()
        workload.add_extent(store, 15_000_000, mirrored=True)
        tickets = [workload.commit_record(store, wait=False) for _ in range(20)]
        time.sleep(0.1)
        durable_ticket = store.get_durable_ticket()
        if loses_disk:
            shutil.rmtree(host.directory)
        host.start_server()
        assert durable_ticket < tickets[0]
        wait_until_durable(store, tickets[-1])
    host.verify_mirror(workload)


@pytest.mark.parametrize("epoch", [0, 1])
def test_successor_fences_running_incarnation(host, tmp_path, epoch):
    workload = Workload(1)
    old = host.create_store(tmp_path / "old")
    old.recover()
    workload.commit_record(old)
    with closing(host.create_store(tmp_path / "new", epoch)) as new:
        workload.verify_recovery(new)
        with pytest.raises(FencedError):
            old.commit(b"fenced", b"fenced", snapshot=False, wait=True)
        with suppress(FencedError):
            old.close()
        workload.commit_record(new)
    with closing(host.create_store(tmp_path / "old", epoch=2)) as returned:
        assert workload.verify_recovery(returned)


def test_commits_continue_on_reserve_of_full_mirror(tmp_path, monkeypatch):
    with closing(MirrorHost(tmp_path / "mirrors")) as host:
        resource.prlimit(host.server.pid, resource.RLIMIT_FSIZE, (1280 << 10, 1280 << 10))
        with closing(host.create_store(tmp_path / "store")) as store:
            store.recover()
            assert not store.describe_full_disk(0)
            for _ in range(200):
                snapshot = store.needs_snapshot()
                records = bytes(300_000 if snapshot else 20_000)
                store.commit(records, b"", snapshot=snapshot, wait=True)
            assert str(host.directory) in store.describe_full_disk(0)
            monkeypatch.setattr(file_io, "DISK_FULL_TIMEOUT_SECONDS", 0)
            with pytest.raises(DiskFullError, match=str(host.directory)):
                store.allocate_extent(10)


def test_full_disk_during_a_copy_to_the_mirror_is_named(tmp_path, monkeypatch):
    with closing(MirrorHost(tmp_path / "mirrors")) as host:
        create_large_store(host, tmp_path / "store", 12)
        shutil.rmtree(host.directory)
        resource.prlimit(host.server.pid, resource.RLIMIT_FSIZE, (MAX_PIECE_SIZE,) * 2)
        monkeypatch.setattr(file_io, "DISK_FULL_TIMEOUT_SECONDS", 0)
        reasons = []

        def record_failure(_, reason):
            reasons.append(reason)
            assert "timed out" not in reason

        monkeypatch.setattr(sessions.RetryLog, "record_failure", record_failure)
        message = f"{host.directory}.* is full"
        store = host.create_store(tmp_path / "store")
        with closing(store), pytest.raises(DiskFullError, match=message):
            store.recover()
        assert reasons and all(re.search(message, reason) for reason in reasons)


def test_mirror_moves_to_another_host(host, tmp_path):
    directory = tmp_path / "store"
    workload = create_damaged_store(lambda: host.create_store(directory), directory, "empty")
    with closing(MirrorHost(tmp_path / "mirrors", name="new")) as new_host:
        with closing(new_host.create_store(directory, 1, [host.address])) as store:
            assert workload.verify_recovery(store)
        new_host.verify_mirror(workload, epoch=1)
    with pytest.raises(FencedError, match="epoch 1"):
        host.create_store(tmp_path / "old").recover()


@pytest.mark.parametrize(
    "message",
    [
        FileRange("../outside", 0, b"data"),
        FileRange("payload", -1, b"data"),
        FileRange("log-1", 0, b"data"),
        protocol.Append([Frame(99, 1, True, [], b"")]),
        protocol.EndCopy(),
        "text",
    ],
)
def test_invalid_request_closes_connection_and_changes_nothing(host, tmp_path, message):
    directory = tmp_path / "store"
    workload = create_damaged_store(lambda: host.create_store(directory), directory, "empty")
    route = create_route(KEY, "run", protocol.MIRROR_SERVICE)
    with open_connection(host.gateway.address, KEY, route=route) as connection:
        protocol.send_message(connection, protocol.Open("run", 0, HOST_NAME, 0, 99, 0))
        while isinstance(reply := protocol.receive_message(connection), protocol.Verifying):
            pass
        assert isinstance(reply, protocol.Opened)
        connection.send(msgspec.msgpack.encode(message))
        assert protocol.receive_message(connection).reason.startswith("ProtocolError: ")
        with pytest.raises(ConnectionError):
            connection.receive()
    host.verify_mirror(workload)


def test_frames_above_the_message_size_limit_are_mirrored(host, tmp_path, monkeypatch):
    monkeypatch.setattr(framing, "MAX_MESSAGE_SIZE", 400)
    monkeypatch.setattr(protocol, "CHUNK_SIZE", 300)
    workload = Workload(3)
    with closing(host.create_store(tmp_path)) as store:
        store.recover()
        workload.add_extent(store, 5000, mirrored=True)
        workload.run_steps(store, 10)
    host.verify_mirror(workload)
