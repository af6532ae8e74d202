"""An unmirrored store whose last confirmed frame is recorded on another host."""

import select
import shutil
import time
from contextlib import closing, suppress

import pytest
from msgspec.structs import replace
from xxhash import xxh3_64_digest

from lighttime.cluster.placement.layout import HostEntry, Layout, relocate_nodes
from lighttime.cluster.placement.witnesses import list_consulted_hosts, list_witness_hosts
from lighttime.emulator.mirror.witness import WitnessClient
from lighttime.store.errors import FencedError, RolledBackStoreError, StoreError
from lighttime.store.interface import NO_FRAME
from lighttime.store.layout import get_witness_path
from lighttime.store.watermark import read_watermark
from tests.support.cluster import wait_until
from tests.support.mirror_host import KEY, MirrorHost
from tests.support.restores import RESTORE_METHODS, restore_files
from tests.support.stores import wait_until_durable


@pytest.fixture
def host(tmp_path):
    with closing(MirrorHost(tmp_path / "witness")) as host:
        yield host


def commit_record(store, wait=True):
    return store.commit(b"record", b"", snapshot=False, wait=wait)


def read_witness(host):
    return read_watermark(get_witness_path(host.directory, 0))


def test_commit_is_durable_only_after_the_witness_has_it(host, tmp_path):
    with closing(host.create_witnessed_store(tmp_path / "store")) as store:
        store.recover()
        commit_record(store)
        frame = store.get_servable_frame()
        assert read_witness(host) == frame != NO_FRAME
        host.kill_server()
        descriptor = store.get_notification_descriptor()
        tickets = [commit_record(store, wait=False) for _ in range(10)]
        assert not select.select([descriptor], [], [], 0.5)[0]
        assert store.get_servable_frame() == frame
        host.start_server()
        wait_until_durable(store, tickets[-1])
        assert read_witness(host) == store.get_servable_frame() > frame


def test_commit_before_the_clock_needs_no_witness(host, tmp_path):
    store = host.create_witnessed_store(tmp_path / "store", is_clock_running=lambda: False)
    with closing(store):
        store.recover()
        host.kill_server()
        commit_record(store)
        assert read_witness(host) == store.get_servable_frame() == NO_FRAME
    host.start_server()


@pytest.mark.parametrize("epoch", [0, 1])
@pytest.mark.parametrize("backup_commit_count", [None, 0, 2])
def test_restored_store_fails_unchanged_until_its_disk_returns(
    host, tmp_path, backup_commit_count, epoch
):
    directory, backup = tmp_path / "store", tmp_path / "backup"
    backup.mkdir()
    with closing(host.create_witnessed_store(directory)) as store:
        store.recover()
        for count in range(3):
            if count == backup_commit_count:
                shutil.copytree(directory, backup, dirs_exist_ok=True)
            commit_record(store)
    files = {path: path.read_bytes() for path in backup.rglob("*") if path.is_file()}
    with pytest.raises(RolledBackStoreError, match=r"backup is .*: host mirror-host has witnessed"):
        host.create_witnessed_store(backup, epoch).recover()
    assert {path: path.read_bytes() for path in backup.rglob("*") if path.is_file()} == files
    with closing(host.create_witnessed_store(directory, epoch)) as store:
        assert store.recover().records.count(b"record") == 3


@pytest.mark.parametrize("has_restarted", [False, True])
@pytest.mark.parametrize("method", RESTORE_METHODS)
def test_old_or_empty_witness_of_an_idle_store_catches_up(host, tmp_path, method, has_restarted):
    with closing(host.create_witnessed_store(tmp_path / "store")) as store:
        store.recover()
        commit_record(store)
        shutil.copytree(host.directory, tmp_path / "backup")
        commit_record(store)
        if has_restarted:
            host.kill_server()
        restore_files(tmp_path / "backup", host.directory, method)
        if has_restarted:
            host.start_server()
        wait_until(lambda: read_witness(host) == store.get_servable_frame(), "it has caught up")


def test_recovered_frames_are_witnessed_before_the_node_uses_them(host, tmp_path):
    with closing(host.create_witnessed_store(tmp_path / "store")) as store:
        store.recover()
        commit_record(store)
    host.wait_for_session_exit()
    shutil.rmtree(host.directory)
    with closing(host.create_witnessed_store(tmp_path / "store")) as store:
        store.recover()
        assert read_witness(host) == store.get_servable_frame() != NO_FRAME


def test_witness_records_no_frame_of_an_epoch_that_has_not_started(host, tmp_path):
    with closing(host.create_witnessed_store(tmp_path / "store")) as store:
        store.recover()
        commit_record(store)
    shutil.copytree(tmp_path / "store", tmp_path / "moved")
    store = host.create_witnessed_store(tmp_path / "moved", 1, is_clock_running=lambda: False)
    with closing(store):
        store.recover()
    with closing(host.create_witnessed_store(tmp_path / "store", 2)) as store:
        assert store.recover().records.count(b"record") == 1


def test_detected_rollback_outlasts_the_witness(host, tmp_path):
    def create_store(name):
        directory = tmp_path / name
        return host.create_witnessed_store(directory / "store", watermark_path=directory / "0")

    with closing(create_store("disk")) as store:
        store.recover()
        shutil.copytree(tmp_path / "disk", tmp_path / "backup")
        commit_record(store)
    with pytest.raises(StoreError, match="host mirror-host has witnessed"):
        create_store("backup").recover()
    host.wait_for_session_exit()
    shutil.rmtree(host.directory)
    with pytest.raises(StoreError, match="is out of date"):
        create_store("backup").recover()


def test_only_one_copy_of_a_running_store_confirms_commits(host, tmp_path):
    original = host.create_witnessed_store(tmp_path / "store")
    original.recover()
    commit_record(original)
    shutil.copytree(tmp_path / "store", tmp_path / "copy")
    with closing(host.create_witnessed_store(tmp_path / "copy")) as copy:
        copy.recover()
        with pytest.raises(StoreError, match="its store is out of date"):
            commit_record(original)
        commit_record(copy)
    with suppress(StoreError):
        original.close()
    with pytest.raises(RolledBackStoreError):
        host.create_witnessed_store(tmp_path / "store").recover()


def test_forced_epoch_ignores_only_the_frames_of_earlier_ones(host, tmp_path):
    with closing(host.create_witnessed_store(tmp_path / "lost")) as store:
        store.recover()
        commit_record(store)
    with closing(host.create_witnessed_store(tmp_path / "store", 1, first_epoch=1)) as store:
        store.recover()
        commit_record(store)
    with pytest.raises(RolledBackStoreError):
        host.create_witnessed_store(tmp_path / "empty", 1, first_epoch=1).recover()


def test_store_whose_host_mirrors_itself_also_waits_for_its_witness(host, tmp_path):
    witness = WitnessClient([host.address], KEY, "run", 0, 0)
    with (
        closing(MirrorHost(tmp_path / "mirrors")) as own_host,
        closing(own_host.create_store(tmp_path / "store", witness=witness)) as store,
    ):
        store.recover()
        for stopped_host in (host, own_host):
            stopped_host.kill_server()
            ticket = commit_record(store, wait=False)
            time.sleep(0.3)
            assert store.get_durable_ticket() < ticket
            stopped_host.start_server()
            wait_until_durable(store, ticket)
        assert read_witness(host) == store.get_servable_frame() != NO_FRAME


def test_witness_refuses_an_earlier_epoch(host, tmp_path):
    host.kill_server()
    host.start_server(epoch=1)
    with pytest.raises(FencedError):
        host.create_witnessed_store(tmp_path / "store").recover()


def test_witnesses_do_not_depend_on_the_order_of_the_hosts():
    hosts = [HostEntry(name, name=name) for name in "wxyz"]
    layout = Layout("0" * 16, list("abcd"), [2, 0, 2, 1], 60, hosts)
    assert list_witness_hosts(layout) == [[1], [2], [0], []]
    reversed_layout = replace(layout, hosts=hosts[::-1], node_hosts=[1, 3, 1, 2])
    assert list_witness_hosts(reversed_layout) == [[], [3], [1], [2]]
    assert list_witness_hosts(replace(layout, node_hosts=[1] * 4)) == [[], [0, 2, 3], [], []]
    assert not any(list_witness_hosts(replace(layout, speed=None)))
    assert not any(list_witness_hosts(replace(layout, mirror_hosts=[3] * 4)))
    self_mirrored = replace(layout, hosts=hosts[:2], node_hosts=[0] * 4, mirror_hosts=[0] * 4)
    assert list_witness_hosts(self_mirrored) == [[1], []]


def test_former_witness_is_consulted_until_the_new_mirror_has_served():
    a, b, voter = (HostEntry(name, name=name, voter_only=name == "c") for name in "abc")
    self_mirrored = Layout("0" * 16, ["node"], [0], 60, [b, voter], mirror_hosts=[0])
    layout = relocate_nodes(self_mirrored, [a, b, voter], [[1]], [[1]])
    assert (layout.node_hosts, layout.mirror_hosts) == ([1], [0])
    assert list_consulted_hosts(layout, 1, has_served=False) == [0, 2]
    assert list_consulted_hosts(layout, 1, has_served=True) == []


def test_former_witness_fails_a_store_that_was_restored_with_its_mirror(host, tmp_path):
    def create_store(mirror_host, name, epoch):
        witness = WitnessClient([host.address], KEY, "run", 0, epoch, is_recording=not epoch)
        return mirror_host.create_store(tmp_path / name, epoch, witness=witness)

    with closing(MirrorHost(tmp_path / "own")) as own_host:
        with closing(create_store(own_host, "store", 0)) as store:
            store.recover()
            shutil.copytree(tmp_path / "store", tmp_path / "backup")
            commit_record(store)
        frame = read_witness(host)
    with closing(MirrorHost(tmp_path / "new")) as new_host:
        with pytest.raises(RolledBackStoreError):
            create_store(new_host, "backup", 1).recover()
        with closing(create_store(new_host, "store", 1)) as store:
            store.recover()
            commit_record(store)
    assert read_witness(host) == frame


def test_watermark_in_the_store_of_an_earlier_release_counts_beside_an_empty_witness(
    host, tmp_path
):
    def create_store():
        return host.create_witnessed_store(tmp_path / "store", watermark_path=tmp_path / "0")

    with closing(create_store()) as store:
        store.recover()
        commit_record(store)
    assert not (tmp_path / "store/watermark").exists()
    data = b"LTWITN1\n" + (7).to_bytes(8, "little")
    (tmp_path / "store/watermark").write_bytes(data + xxh3_64_digest(data))
    with pytest.raises(StoreError, match="log frames 4 to 7 or later are missing"):
        create_store().recover()
