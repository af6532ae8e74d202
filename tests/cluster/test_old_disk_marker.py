"""Replicas that catch up under a running daemon."""

import shutil

import pytest

from lighttime.client import Client
from lighttime.cluster.placement.commit_extents import needs_old_disk_marker
from lighttime.store.history import History
from lighttime.store.log_format import Incarnation
from tests.support.cluster import find_local_hosts, wait_until
from tests.support.paced_cluster import Cluster
from tests.support.restores import restore_files

HISTORY = History([Incarnation(2, 1, 7, 1)], term=1, sequence=5, confirmed_sequence=4)


@pytest.fixture
def cluster(testbed):
    testbed.expected_exception = "^FencedError"
    return Cluster(testbed)


@pytest.mark.parametrize(
    ("history", "confirmed", "min_epoch", "target", "expected"),
    [
        (HISTORY, 6, 2, 0, True),
        (HISTORY, 7, 2, 6, True),
        (HISTORY, 5, 2, 0, False),  # it lacks only unconfirmed frames
        (HISTORY, 6, 2, 6, False),  # `check_disk` has recorded it
        (HISTORY, 6, 3, 0, False),  # an earlier epoch has left it
        (History(), 6, -1, 0, False),  # it is deleted or corrupt
    ],
)
def test_marker_needs_a_complete_replica_that_lacks_a_confirmed_frame(
    history, confirmed, min_epoch, target, expected
):
    assert needs_old_disk_marker(history, confirmed, min_epoch, target) == expected


@pytest.mark.parametrize("is_restored", [False, True])
def test_only_a_restored_mirror_marks_its_host(cluster, is_restored):
    cluster.start_run("ab")
    backup = cluster.copy_disk("b", "backup")
    for name in ("second", "third", "fourth"):
        cluster.submit_bundle(name)
    (host,) = find_local_hosts(cluster.daemons["b"].directory)
    if is_restored:
        restore_files(next(backup.glob("runs/*/mirrors")), host.state.mirror_directory, "replaced")
    else:
        shutil.rmtree(host.state.mirror_directory / "0/current")
    cluster.submit_bundle("late")
    wait_until(lambda: not host.state.old_disk_path.exists(), "the daemon has checked the disk")
    assert set(host.state.read_catch_up_targets()) == ({0, 1} if is_restored else set())
    with Client(cluster.run_directory) as client:  # the mirror of earth must catch up too
        client.submit("earth", "rover", b"reply", name="reply")
    cluster.names.add("reply")
    cluster.daemons["a"].cut_power()
    cluster.move_run("b")
    cluster.check_bundles()
