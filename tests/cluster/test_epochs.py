import pytest
from msgspec.structs import replace

from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch.epoch_change import can_continue_epoch
from lighttime.cluster.manifest import Manifest
from lighttime.cluster.placement.epochs import (
    HostInventory,
    check_host_names,
    find_required_epoch,
    merge_start_counts,
    plan_epoch,
)
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.migrations.unagreed_epochs import derive_required_epoch
from lighttime.plan.errors import InputError

A, B = (HostEntry("127.0.0.1", port, name) for port, name in enumerate("ab", 1))
UNMIRRORED = Layout("0" * 16, ["x", "y"], [0, 1], 1.0, [A, B])


def test_nodes_without_mirrors_move_before_the_clock_has_started():
    layout = plan_epoch(UNMIRRORED, [A], [HostInventory("a", 0, stores={0: 0})], -1)
    assert (layout.node_hosts, layout.has_stores) == ([0, 0], False)


@pytest.mark.parametrize("inventory", [HostInventory("a", 0, 0, {0: 0}), HostInventory()])
def test_nodes_without_mirrors_stay_if_the_clock_may_have_started(inventory):
    with pytest.raises(InputError, match="omits b, whose nodes cannot move"):
        plan_epoch(UNMIRRORED, [A], [inventory], 0)


def test_node_follows_its_store_to_a_renamed_host():
    inventories = [
        HostInventory("a", 0, 0, {0: 0}),
        HostInventory(),
        HostInventory("b", 0, 0, {1: 0}),
    ]
    hosts = [A, HostEntry("127.0.0.1", 3, "new"), HostEntry("127.0.0.1", 2, "renamed")]
    layout = plan_epoch(UNMIRRORED, hosts, inventories, 0)
    assert (layout.node_hosts, layout.has_stores) == ([0, 2], True)


def test_disks_are_current_after_an_epoch_that_began_without_them():
    layout = plan_epoch(UNMIRRORED, [A, B], [HostInventory()] * 2, 0)
    disks = [HostInventory("a", 0, 0, {0: 0}), HostInventory("b", 0, 0, {1: 0})]
    layout = plan_epoch(layout, [A, B], disks, find_required_epoch(layout, False, disks))
    assert (layout.epoch, layout.required_epoch) == (2, 0)


@pytest.mark.parametrize(
    ("has_started", "is_deployed", "disk", "expected_epoch"),
    [
        (False, True, HostInventory("a", 1, 0), 0),
        (True, True, HostInventory("a", 1, 0), 1),  # a backup from before the clock
        (False, True, HostInventory("a", 1, 1), 1),
        (False, True, HostInventory("a", 0, 0), 1),  # a backup from before epoch 1
        (False, True, HostInventory("c", 1), 1),  # the hosts of the replicas are omitted
        (False, False, HostInventory("a", 0, 0), 0),  # epoch 1 has not reached the host
    ],
)
def test_required_epoch_follows_from_the_record(has_started, is_deployed, disk, expected_epoch):
    layout = replace(UNMIRRORED, epoch=1, required_epoch=0)
    disks = [disk, HostInventory()]
    assert find_required_epoch(layout, has_started, disks, is_deployed) == expected_epoch


def test_forced_epoch_continues_from_the_newest_replicas():
    layout = replace(UNMIRRORED, epoch=2, required_epoch=1, mirror_hosts=[1, 0])
    disks = [HostInventory("a", 1, 1, stores={0: 1}, mirrors={1: 0})]
    with pytest.raises(InputError, match="omits b, and no other host has a complete"):
        plan_epoch(layout, [A], disks, 2)
    layout = plan_epoch(layout, [A], disks, 2, is_forced=True)
    assert (layout.node_hosts, layout.required_epoch, layout.is_forced) == ([0, 0], 0, True)
    assert plan_epoch(layout, [A], disks, 0).is_forced


def test_host_with_voter_only_gets_no_node_or_mirror():
    layout = replace(UNMIRRORED, mirror_hosts=[1, 0])
    hosts = [A, HostEntry("127.0.0.1", 3, "v", voter_only=True)]
    disks = [HostInventory("a", 0, 0, stores={0: 0}, mirrors={1: 0}), HostInventory()]
    layout = plan_epoch(layout, hosts, disks, 0)
    assert (layout.hosts, layout.node_hosts, layout.mirror_hosts) == (hosts, [0, 0], [0, 0])


@pytest.mark.parametrize(("served_epoch", "expected"), [(-1, 0), (1, 1)])
def test_old_disk_of_an_upgraded_run_is_outdated_once_its_clock_was_seen(
    tmp_path, served_epoch, expected
):
    layout = Layout("0" * 16, ["x"], [0], 1.0, [A], epoch=1, has_stores=True, epoch_format=1)
    manifest = Manifest(layout, 1, "real", served_epoch=served_epoch)
    disks = [HostInventory("a", 0, stores={0: 0})]
    assert derive_required_epoch(tmp_path, manifest, disks) == expected


@pytest.mark.parametrize(
    ("disk", "expected_epoch"),
    [
        (HostInventory("a", 1, 0), 0),
        (HostInventory("a", 1, 1), 1),
        (HostInventory("a", 0, 0), 1),  # a backup from before epoch 1
        (HostInventory("c", 1), 1),  # it had no replica, so the clock did not wait for it
    ],
)
def test_hosts_decide_whether_an_unagreed_epoch_has_served(tmp_path, disk, expected_epoch):
    manifest = Manifest(replace(UNMIRRORED, epoch=1, required_epoch=0, epoch_format=2), 1, "real")
    assert derive_required_epoch(tmp_path, manifest, [disk, HostInventory()]) == expected_epoch


def test_disk_may_return_to_its_former_name():
    renamed = HostEntry("127.0.0.1", 3, "c")
    layout = replace(UNMIRRORED, hosts=[renamed, B])
    check_host_names(layout, [A, B], ["c", "b"])
    check_host_names(layout, [renamed, B], ["a", "b"])  # the rename has not reached the host
    with pytest.raises(InputError, match="has the run's files of host c"):
        check_host_names(layout, [B], ["c"])


@pytest.mark.parametrize("is_active", [True, False])
def test_empty_host_begins_an_epoch_unless_the_others_are_active(is_active):
    layout = Layout("0" * 16, ["x", "y"], [0, 1], None, [A, B])
    statuses = [HostStatus(), HostStatus(epoch=0, is_active=is_active)]
    assert can_continue_epoch(layout, statuses) == is_active


@pytest.mark.parametrize("other_epoch", [0, 1])
def test_confirmed_frame_counts_unless_a_later_epoch_has_begun_to_recompute(other_epoch):
    returned_disk = HostInventory("b", 0, 0, {1: 0}, confirmed_epoch=0)
    inventories = [HostInventory("a", 1, 0, {0: other_epoch}), returned_disk]
    layout = replace(UNMIRRORED, epoch=1, required_epoch=0)
    next_layout = plan_epoch(layout, [A, B], inventories, 0)
    assert next_layout.has_confirmed_frames == (other_epoch == 0)


@pytest.mark.parametrize(
    ("own_count", "known_counts", "expected_counts"),
    [
        (2, {}, [2, 5]),  # no node has started in this epoch
        (3, {}, [3, 6]),
        (3, {0: 1, 1: 9}, [3, 9]),
    ],
)
def test_start_counts_outlast_a_lost_host(own_count, known_counts, expected_counts):
    layout = replace(UNMIRRORED, epoch=1, start_counts=[2, 5])
    inventories = [
        HostInventory("a", 1, start_counts={0: own_count}),
        HostInventory("b", 0, start_counts={1: 1}),  # an old disk
    ]
    assert merge_start_counts(layout, inventories, known_counts) == expected_counts
