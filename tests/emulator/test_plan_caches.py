"""A forked node allocates no more in a large plan than in a small one with the same neighbors."""

import os
import tracemalloc
from dataclasses import replace

import pytest

from lighttime.cluster.local import services
from lighttime.emulator.checkpoints.state_pickle import SharedObjects, encode_state
from lighttime.emulator.node import EmulatedNode
from lighttime.plan.constants import ALL_LINK_TYPES, SECOND
from lighttime.plan.model import Policy
from lighttime.protocol.routing import cost_tables
from lighttime.protocol.routing.outages import Outage
from lighttime.scenario.run_config_files import save_run_config
from lighttime.store.memory import MemoryStore
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

MAX_EXTRA_SIZE = 8000  # for 1,000 more nodes, flows and policies


def load_star_plan(directory, terminal_count, first_node, has_update):
    """Return the input as the supervisor has it before it forks."""
    terminals = [f"terminal{index}" for index in range(terminal_count)]
    contacts = [
        row for name in terminals for row in make_bidirectional_contacts("hub", name, 0, 1000)
    ]
    flows = [make_flow(name, "hub", submissions=[(1, 100), (2, 5000)]) for name in terminals]
    run_config = make_run_config(
        contacts,
        flows,
        nodes=[first_node],
        storage=dict.fromkeys(terminals, 10**6),
        non_transit=terminals,
        plan_updates=[(5, contacts[:-2])] if has_update else (),
        settings=["routing.planner=none"],
    )
    policies = [
        Policy(flow.source.node, flow.source, flow.destination, ALL_LINK_TYPES)
        for flow in run_config.plan.flows
    ]
    save_run_config(
        replace(run_config, plan=replace(run_config.plan, policies=policies)), directory
    )
    return services._load_input.__wrapped__(directory, None)[0]


def measure_terminal(run_config):
    """Return the peak of a terminal's allocations, and the size of its pickle."""
    names = [node.name for node in run_config.plan.nodes]
    index, hub = names.index("terminal1"), names.index("hub")
    shared_objects = SharedObjects(run_config)
    EmulatedNode(run_config, hub, MemoryStore()).agent.forwarder.router.search.find_route(
        index, hub, 0
    )  # builds a cost table, which all processes share
    tracemalloc.start()
    try:
        node = EmulatedNode(run_config, index, store := MemoryStore())
        outage = Outage(index, hub, 0, 3 * SECOND)
        node.agent.forwarder.router.outages.add_outage(0, outage)
        while (time := node.get_next_time()) < 10 * SECOND:
            node.run_event(time)
        peak_size = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    return peak_size, len(encode_state(node, shared_objects, {"store": store}))


@pytest.mark.parametrize(
    ("first_node", "has_update"), [("hub", False), ("terminal0", False), ("hub", True)]
)
def test_memory_of_a_forked_node_does_not_grow_with_the_plan(tmp_path, first_node, has_update):
    _, small, large = (
        measure_terminal(load_star_plan(tmp_path / str(count), count, first_node, has_update))
        for count in (3, 300, 1300)  # the first one imports modules
    )
    assert large[0] < small[0] + MAX_EXTRA_SIZE
    assert large[1] < small[1] + MAX_EXTRA_SIZE


def test_cost_tables_are_moved_to_huge_pages_before_the_nodes_are_forked(tmp_path, monkeypatch):
    marker_path = tmp_path / "collapsed"
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(32))
    monkeypatch.setattr(cost_tables, "collapse_shared_memory", lambda _: marker_path.touch())
    load_star_plan(tmp_path / "input", 100, "hub", False)
    assert marker_path.exists()
