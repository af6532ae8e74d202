import time

import pytest
from msgspec.structs import replace

from lighttime.cluster.host import HostStatus
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.failover import (
    Heartbeat,
    identify_failover,
    is_failover_due,
    limit_added_hosts,
    needs_other_hosts,
    select_hosts,
)
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.cluster.placement.shares import list_demoted_nodes, plan_shared_epoch
from lighttime.cluster.remote.heartbeats import FailureDetector
from lighttime.cluster.remote.hosts_file import read_hosts_file
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError

DIRECTORY = "run directory "


def list_hosts(names):
    return [HostEntry("127.0.0.1", 1, name) for name in names]


def make_layout(names, node_hosts, **fields):
    node_names = list(map(str, range(len(node_hosts))))
    return Layout("0" * 16, node_names, node_hosts, hosts=list_hosts(names), epoch_id="x", **fields)


def join_names(hosts):
    return "".join(host.name for host in hosts)


@pytest.mark.parametrize(
    ("node_hosts", "silent_names", "expected_names", "is_needed"),
    [
        ([0, 1, 2], {"a": "", "b": "", "c": ""}, "abc", False),
        ([0, 1, 2], {"b": "a", "c": "a"}, "bc", True),
        ([0, 1, 2], {"b": "a", "c": ""}, "bc", True),
        ([0, 1, 1], {"a": "b", "b": "", "c": ""}, "bc", True),  # one link; b has more nodes
        ([0, 1, 2], {"a": "", "b": "", "c": "", DIRECTORY: "a"}, "abc", False),
        ([0, 1, 1], {"a": "c", "b": "c"}, "ab", False),  # no node needs c
        ([0, 1, 1], {"c": "a", "b": ""}, "ab", False),  # its broken link removes no other host
        ([0, 0, 0], {"b": "a", "c": "a"}, "bc", True),
    ],
)
def test_the_connected_hosts_are_selected(node_hosts, silent_names, expected_names, is_needed):
    layout = make_layout("abc", node_hosts)
    heartbeats = {name: Heartbeat(silent_names=frozenset(s)) for name, s in silent_names.items()}
    hosts = select_hosts(layout, heartbeats)
    assert (join_names(hosts), needs_other_hosts(layout, hosts)) == (expected_names, is_needed)


@pytest.mark.parametrize(
    ("names", "awaited_names", "expected"),
    [("abcd", "", False), ("abcd", "e", True), ("abcde", "e", False), ("abc", "", True)],
)
def test_a_silent_mirror_host_stays_unless_a_node_or_the_majority_needs_it(
    names, awaited_names, expected
):
    layout = make_layout("abcde", [0], speed=1.0, mirror_hosts=[3], second_mirror_hosts=[4])
    assert needs_other_hosts(layout, list_hosts(names), set(awaited_names)) == expected


def test_a_host_returns_once_all_hosts_have_heard_it_for_the_timeout():
    layout = make_layout("ab", [0, 1], lost_hosts=list_hosts("c"))
    steady = Heartbeat(steady_names=frozenset("c"))
    heartbeats = {"a": steady, "b": Heartbeat(), "c": Heartbeat()}
    assert join_names(select_hosts(layout, heartbeats)) == "ab"
    assert join_names(select_hosts(layout, heartbeats | {"b": steady})) == "abc"


@pytest.mark.parametrize(
    ("names", "voter_names", "expected_names"),
    [("a", {"a"}, "a"), ("a", {"a", DIRECTORY}, "ab"), ("ab", {"a", "b"}, "abc")],
)
def test_returned_hosts_never_take_the_majority(names, voter_names, expected_names):
    layout = make_layout(names, [0], lost_hosts=list_hosts("abcde"[len(names) :]))
    hosts = limit_added_hosts(layout, layout.list_members(), voter_names)
    assert join_names(hosts) == expected_names


@pytest.mark.parametrize(
    ("status", "expected"),
    [
        (HostStatus(epoch=0, is_active=True), False),
        (HostStatus(epoch=0, is_standby=True), True),
        (HostStatus(), True),
        (HostStatus(epoch=0), False),
        (HostStatus(epoch=0, is_standby=True, failure="full disk"), False),
    ],
)
def test_a_failover_continues_no_run_that_has_ended_or_failed(status, expected):
    layout = make_layout("ab", [0, 1])
    statuses = [HostStatus(epoch=0, is_active=True), status]
    assert is_failover_due(layout, layout.hosts, statuses) == expected


def test_only_failovers_of_the_same_command_are_followed():
    first = make_layout("abc", [0])
    second = identify_failover(first, replace(first, epoch=1, hosts=first.hosts[:2]), "y")
    third = identify_failover(second, replace(second, epoch=2), "z")
    assert join_names(third.lost_hosts) == "c"
    assert third.is_failover_of(first)
    assert third.is_failover_of(second)
    assert not second.is_failover_of(third)
    assert not third.is_failover_of(replace(first, epoch=1, epoch_id="resumed"))


def test_a_node_that_moves_home_reads_its_previous_store():
    layout = make_layout("bc", [1, 0], speed=1.0, mirror_hosts=[0, 1], home_hosts=["a", "b"])
    inventories = [
        HostInventory("b", 0, 0, {1: 0}, {0: 0}),
        HostInventory("c", 0, 0, {0: 0}, {1: 0}),
    ]
    planned = plan_shared_epoch(layout, list_hosts("bca"), [*inventories, HostInventory()], 0)
    assert list(map(planned.get_host_name, planned.node_hosts)) == ["a", "b"]
    assert 0 in list_demoted_nodes(planned, 1)
    # The node's watermark, which stays on host c, may be why the epoch has failed or not started.
    arguments = list_hosts("bca"), [*inventories, HostInventory()], 0
    assert plan_shared_epoch(layout, *arguments, has_failed=True).node_hosts == [1, 0]
    assert plan_shared_epoch(replace(layout, epoch=1), *arguments).node_hosts == [1, 0]


def test_rejoin_leaves_the_largest_stores_until_their_home_has_a_mirror():
    layout = make_layout("bc", [1, 1, 1, 0], mirror_hosts=[0, 0, 0, 1], home_hosts=[*"aaab"])
    moved = dict.fromkeys(range(3), 0)
    inventories = [
        HostInventory("b", 0, 0, {3: 0}, moved, mirror_sizes={0: 70, 1: 20, 2: 30}),
        HostInventory("c", 0, 0, moved, {3: 0}),
        HostInventory("a", mirrors={0: -1}, mirror_sizes={0: 1}),
    ]

    def plan_hosts(max_copy_size):
        planned = plan_shared_epoch(
            layout, list_hosts("bca"), inventories, 0, max_copy_size=max_copy_size
        )
        assert 2 in planned.get_replica_hosts(0)
        return "".join(map(planned.get_host_name, planned.node_hosts))

    assert list(map(plan_hosts, [120, 119, 49])) == ["aaab", "caab", "cacb"]
    inventories[2] = HostInventory("a", mirrors={0: 0})
    assert plan_hosts(50) == "aaab"


def test_rejoin_moves_a_large_store_to_a_home_that_would_be_its_only_mirror():
    layout = make_layout("b", [0, 0], mirror_hosts=[0, 0], home_hosts=[*"ab"])
    replicas = dict.fromkeys(range(2), 0)
    inventories = [
        HostInventory("b", 0, 0, replicas, replicas, mirror_sizes={0: 70}),
        HostInventory("a"),
    ]
    planned = plan_shared_epoch(layout, list_hosts("ba"), inventories, 0, max_copy_size=50)
    assert list(map(planned.get_host_name, planned.node_hosts)) == ["a", "b"]


def test_a_pause_of_the_observer_is_not_the_silence_of_other_hosts(monkeypatch):
    layout = make_layout("ab", [0], failover_timeout=10 * SECOND)
    monkeypatch.setattr(FailureDetector, "_probe_host", lambda *_: None)
    detector, now = FailureDetector(layout, b"", "a", Heartbeat), time.monotonic() + 3600
    monkeypatch.setattr(time, "monotonic", lambda: now)
    detector.advance_time()
    assert not detector.list_silent_hosts()
    for _ in range(20):
        now += detector.interval_s
        detector.advance_time()
    assert detector.list_silent_hosts() == {"b"}


@pytest.mark.parametrize(
    ("line", "expected_seconds"),
    [("", 30), ("failover_timeout = 45", 45), ('failover_timeout = "2 min"', 120)],
)
def test_failover_timeout_is_a_duration(testbed, line, expected_seconds):
    path = testbed.directory / "hosts.toml"
    text = 'key_file = "cluster.key"\n{}\n[[hosts]]\naddress = "127.0.0.1"\n'
    path.write_text(text.format(line))
    assert read_hosts_file(path).failover_timeout == expected_seconds * SECOND
    path.write_text(text.format("failover_timeout = 0"))
    with pytest.raises(InputError, match=r"hosts.toml:2: failover_timeout: expected at least 1 s"):
        read_hosts_file(path)
