import pytest
from msgspec.structs import replace

from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch.provisioning import _can_continue_epoch
from lighttime.cluster.placement.epochs import (
    HostInventory,
    LaunchRecord,
    check_host_names,
    plan_epoch,
)
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.plan.errors import InputError

A, B = (HostEntry("127.0.0.1", port, name) for port, name in enumerate("ab", 1))
UNMIRRORED = Layout("0" * 16, ["x", "y"], [0, 1], 1.0, [A, B], has_identities=True)
DETACHED = LaunchRecord(is_deployed=True, has_served=False)


def test_nodes_without_mirrors_move_before_the_clock_has_started():
    layout = plan_epoch(UNMIRRORED, [A], [HostInventory("a", 0, stores={0: 0})], DETACHED)
    assert (layout.node_hosts, layout.has_stores) == ([0, 0], False)


@pytest.mark.parametrize("inventory", [HostInventory("a", 0, 0, {0: 0}), HostInventory()])
def test_nodes_without_mirrors_stay_if_the_clock_may_have_started(inventory):
    with pytest.raises(InputError, match="omits b, whose nodes cannot move"):
        plan_epoch(UNMIRRORED, [A], [inventory], DETACHED)


def test_node_follows_its_store_to_a_renamed_host():
    inventories = [
        HostInventory("a", 0, 0, {0: 0}),
        HostInventory(),
        HostInventory("b", 0, 0, {1: 0}),
    ]
    hosts = [A, HostEntry("127.0.0.1", 3, "new"), HostEntry("127.0.0.1", 2, "renamed")]
    layout = plan_epoch(UNMIRRORED, hosts, inventories, DETACHED)
    assert (layout.node_hosts, layout.has_stores) == ([0, 2], True)


def test_disks_are_current_after_an_epoch_that_began_without_them():
    layout = plan_epoch(UNMIRRORED, [A, B], [HostInventory()] * 2, DETACHED)
    disks = [HostInventory("a", 0, 0, {0: 0}), HostInventory("b", 0, 0, {1: 0})]
    layout = plan_epoch(layout, [A, B], disks, DETACHED)
    assert (layout.epoch, layout.required_epoch, layout.lacks_replicas) == (2, 0, False)


@pytest.mark.parametrize(
    ("disk", "expected_epoch"),
    [
        (HostInventory("a", 1, 0), 0),
        (HostInventory("a", 1, 1), 1),
        (HostInventory("a", 0, 0), 1),  # a backup from before epoch 1
        (HostInventory("a", 2), 1),  # the empty disk that took its name
        (HostInventory("c", 1), 1),  # it had no replica, so the clock did not wait for it
    ],
)
def test_returned_host_decides_whether_its_epoch_has_served(disk, expected_epoch):
    layout = replace(UNMIRRORED, epoch=1, required_epoch=0)
    for _ in range(2):
        layout = plan_epoch(layout, [A, B], [HostInventory()] * 2, DETACHED)
        assert layout.required_epoch == 1
    layout = plan_epoch(layout, [A, B], [disk, HostInventory()], DETACHED)
    assert layout.required_epoch == expected_epoch


def test_no_backup_disproves_an_epoch_that_is_known_to_have_served():
    layout = replace(UNMIRRORED, epoch=1, required_epoch=0)
    seen = plan_epoch(layout, [A, B], [HostInventory()] * 2, LaunchRecord(True, True))
    recorded = plan_epoch(layout, [A, B], [HostInventory(), HostInventory("b", 1, 1)], DETACHED)
    for layout in (seen, recorded):
        disks = [HostInventory("a", 1, 0), HostInventory()]
        assert plan_epoch(layout, [A, B], disks, LaunchRecord(False, False)).required_epoch == 1


@pytest.mark.parametrize(("has_reached_all_hosts", "expected"), [(False, 0), (True, 1)])
def test_old_disk_of_an_upgraded_run_is_outdated_once_its_clock_was_seen(
    has_reached_all_hosts, expected
):
    layout = Layout("0" * 16, ["x"], [0], 1.0, [A], epoch=1, has_stores=True)
    record = LaunchRecord(True, True, has_reached_all_hosts)
    disks = [HostInventory("a", 0, stores={0: 0})]
    assert plan_epoch(layout, [A], disks, record).required_epoch == expected


def test_disk_may_return_to_its_former_name():
    renamed = HostEntry("127.0.0.1", 3, "c")
    layout = replace(UNMIRRORED, hosts=[renamed, B], former_hosts=[A])
    check_host_names(layout, [A, B], ["c", "b"])
    check_host_names(layout, [renamed, B], ["a", "b"])  # the rename has not reached the host
    with pytest.raises(InputError, match="has the run's files of host c"):
        check_host_names(layout, [B], ["c"])


@pytest.mark.parametrize("is_active", [True, False])
def test_empty_host_begins_an_epoch_unless_the_others_are_active(is_active):
    layout = Layout("0" * 16, ["x", "y"], [0, 1], None, [A, B])
    statuses = [HostStatus(), HostStatus(epoch=0, is_active=is_active)]
    assert _can_continue_epoch(layout, statuses) == is_active


@pytest.mark.parametrize("other_epoch", [0, 1])
def test_confirmed_frame_counts_unless_a_later_epoch_has_begun_to_recompute(other_epoch):
    returned_disk = HostInventory("b", 0, 0, {1: 0}, confirmed_epoch=0)
    inventories = [HostInventory("a", 1, 0, {0: other_epoch}), returned_disk]
    layout = replace(UNMIRRORED, epoch=1, required_epoch=0)
    next_layout = plan_epoch(layout, [A, B], inventories, DETACHED)
    assert next_layout.has_confirmed_frames == (other_epoch == 0)
