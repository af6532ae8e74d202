"""Reading the positions of a host's replicas, in the caller and in workers."""

import shutil
import sys
from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.local import replica_files, scan_workers
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.inventory import read_commit_extents, read_replica_versions
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.placement.commit_extents import CommitExtents
from lighttime.cluster.placement.layout import Assignment, HostEntry, Layout
from lighttime.cluster.remote.disk_check import check_disk
from lighttime.plan.directory_pin import pin_directory
from lighttime.store.history import History
from lighttime.store.identity import ReplicaIdentity, write_identity
from lighttime.store.interface import FrameId
from lighttime.store.layout import get_watermark_path
from lighttime.store.log_format import Frame, Incarnation, Member
from lighttime.store.quorum import ReplicaState
from lighttime.store.replica import create_replica, open_replica
from lighttime.store.watermark import raise_watermark

NODE_COUNT = 5
LAYOUT = Layout(
    "0" * 16,
    [f"node{node}" for node in range(NODE_COUNT)],
    [node % 2 for node in range(NODE_COUNT)],
    speed=1.0,
    hosts=[HostEntry("127.0.0.1", name=name) for name in "ab"],
    mirror_hosts=[1 - node % 2 for node in range(NODE_COUNT)],
    epoch_id="first",
)
HISTORY = History([Incarnation(0, 1, 7, 1)], 1, 1, 0, [Member("a"), Member("b")])


@pytest.fixture
def state(tmp_path):
    """Host a, on which the replica of each node ends at frame `node + 1`."""
    (tmp_path / "input").mkdir()
    host = LocalHost(tmp_path, LAYOUT.run_id)
    host.install_assignment(Assignment(LAYOUT, 0))
    for node, name in enumerate(LAYOUT.node_names):
        directories = host.state.get_store_directory(name), host.state.mirror_directory / str(node)
        create_replica(directories[node % 2], replace(HISTORY, sequence=node + 1)).close()
        write_identity(directories[node % 2], ReplicaIdentity(LAYOUT.run_id, node, "a", 0))
        raise_watermark(get_watermark_path(tmp_path, node), FrameId(node, 7))
    yield host.state
    host.state.remove_version_directory()


def run_disk_check(state, read_peers):
    voters = Mock(read_commit_extents=read_peers)
    check_disk(state, Assignment(LAYOUT, 0), EpochRecord(LAYOUT, has_started=True), voters)


def test_disk_check_decodes_each_log_at_most_once(state, monkeypatch):
    read_history = Mock(wraps=replica_files.read_log_history)
    monkeypatch.setattr(replica_files, "read_log_history", read_history)
    run_disk_check(state, lambda *_: {})
    assert read_history.call_count == NODE_COUNT


@pytest.mark.parametrize("has_advanced", [False, True])
def test_disk_is_old_only_if_it_lacks_a_frame_after_the_peers_have_answered(state, has_advanced):
    def read_peers(*_):
        if has_advanced:
            with closing(open_replica(state.get_store_directory("node0"))) as store:
                store.append_frame(Frame(2, 1, False, [], memoryview(b"")))
        mirror = ReplicaState(replace(HISTORY, sequence=3, confirmed_sequence=2), 0, "b")
        return {"b": CommitExtents(0, {0: [mirror]})}

    run_disk_check(state, read_peers)
    assert state.old_disk_path.exists() != has_advanced


@pytest.mark.parametrize("failure", [None, "missing", "false"])
def test_workers_give_the_results_of_the_caller(state, monkeypatch, failure):
    def read_replicas(state):
        extents = [read_commit_extents(state, 0, nodes) for nodes in (None, {4, 1, 2})]
        return extents, read_replica_versions(state)

    (state.mirror_directory / "3" / "current" / "log-0").write_bytes(b"damaged")
    expected = read_replicas(state)
    assert [item.version[2] for item in expected[1]] == [1, 2, 3, 5]
    read_history = Mock(wraps=replica_files.read_log_history)
    monkeypatch.setattr(replica_files, "read_log_history", read_history)
    monkeypatch.setattr(scan_workers, "MIN_NODES_PER_WORKER", 2)
    if failure:
        monkeypatch.setattr(sys, "executable", shutil.which(failure) or "/missing")
    with pin_directory(state.directory) as directory:
        assert read_replicas(HostState(directory, LAYOUT.run_id)) == expected
    assert read_history.called == bool(failure)
