"""A run of many nodes moves its payloads on threads only if that pays, and fits the machine."""

import resource
from itertools import permutations

import pytest
from msgspec import structs

from lighttime.cluster.local import large_transfers
from lighttime.cluster.local.resources import Machine
from lighttime.plan.settings import Settings
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def make_star(size, leaf_count=3):
    leaves = [f"leaf{index}" for index in range(leaf_count)]
    contacts = [row for leaf in leaves for row in make_bidirectional_contacts(leaf, "hub", 0, 9000)]
    flows = [make_flow(leaf, "hub", count=3, size=size, interval=1000) for leaf in leaves]
    return make_scenario(contacts, flows)


@pytest.mark.parametrize(
    ("size", "limits", "total_bytes", "backlog", "expected"),
    [
        (100_000, {}, 10**10, 128, True),
        (10_000, {}, 10**10, 128, False),
        (100_000, {"task_limit": 40}, 10**10, 128, False),
        (100_000, {"descriptor_limit": 40}, 10**10, 128, False),
        (100_000, {}, 10**8, 128, False),
        (100_000, {}, 10**10, 2, False),
    ],
)
def test_threads_need_large_transfers_and_spare_resources(
    monkeypatch, size, limits, total_bytes, backlog, expected
):
    machine = structs.replace(Machine(4, 1024, 4096, total_bytes, 10**10), **limits)
    monkeypatch.setattr(large_transfers, "describe_machine", lambda _: machine)
    monkeypatch.setattr(large_transfers, "get_total_bytes", lambda: total_bytes)
    monkeypatch.setattr(large_transfers, "_read_backlog_limit", lambda: backlog)
    assert large_transfers.should_move_on_threads(make_star(size).plan, Settings()) is expected


@pytest.mark.parametrize("limit", [None, resource.RLIMIT_AS, resource.RLIMIT_DATA])
def test_threads_need_an_unlimited_address_space(monkeypatch, limit):
    def get_limits(name):
        return (3 * 10**9 if name == limit else resource.RLIM_INFINITY), resource.RLIM_INFINITY

    machine = Machine(4, 1024, 4096, 10**10, 10**10)
    monkeypatch.setattr(large_transfers, "describe_machine", lambda _: machine)
    monkeypatch.setattr(resource, "getrlimit", get_limits)
    uses_threads = large_transfers.should_move_on_threads(make_star(100_000).plan, Settings())
    assert uses_threads is (limit is None)


@pytest.mark.parametrize(("node_count", "expected"), [(9, True), (10, False)])
def test_threads_need_few_links_per_node(monkeypatch, node_count, expected):
    machine = Machine(4, 1024, 4096, 10**10, 10**10)
    monkeypatch.setattr(large_transfers, "describe_machine", lambda _: machine)
    monkeypatch.setattr(large_transfers, "_has_address_limit", lambda: False)
    names = [f"node{index}" for index in range(node_count)]
    contacts = [(*pair, 0, 9000) for pair in permutations(names, 2)]
    plan = make_scenario(contacts, [make_flow(*names[:2], size=100_000)]).plan
    assert large_transfers.should_move_on_threads(plan, Settings()) is expected
