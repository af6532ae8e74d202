"""A node that is restored from its pickle continues exactly as the original would."""

import os
import pickle
from functools import partial
from random import Random

import numpy as np
import pytest

from lighttime.emulator.checkpoints.state_pickle import (
    PluginStateError,
    SharedObjects,
    decode_state,
    encode_state,
)
from lighttime.emulator.in_process import Simulation, run_in_process
from lighttime.plan.constants import SECOND
from lighttime.protocol.timers import CallbackTimer
from lighttime.scenario.resolve import build_run_config
from lighttime.solvers import route_samples
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from verification.congested_scenarios import generate_congested_case
from verification.fault_scenarios import FAULT_PHASE_END, generate_case, generate_listed_case

RESTORE_COUNT = 6


class PluginRouter:
    pass


class DescendingSet(set):
    """Changes a result that depends on the order of a set, which a pickle does not preserve."""

    __module__ = "builtins"

    def __iter__(self):
        return iter(sorted(super().__iter__(), reverse=True))

    def __reduce__(self):
        return set, (list(self),)


def reorder_sets(node, excluded):
    """Replace the sets in attributes and dictionaries. Compiled classes have no `__dict__`."""
    visited, replacements, pending = {id(item): item for item in excluded}, {}, [node]
    while pending:
        value = pending.pop()
        if id(value) in visited or callable(value):
            continue
        visited[id(value)] = value
        members = getattr(value, "__dict__", value)
        if isinstance(members, list | tuple):
            pending += members
        for key, member in members.items() if isinstance(members, dict) else ():
            if type(member) is set:
                members[key] = replacements.setdefault(id(member), DescendingSet(member))
            pending.append(member)


def run_with_restores(run_config, times):
    """Return each node's ledger, after replacing all nodes with copies at each of `times`."""
    simulation = Simulation(run_config)
    shared = SharedObjects(run_config)
    for time in sorted(times):
        simulation.run_until(time)
        for index, node in enumerate(simulation.nodes):
            external = {"store": simulation.stores[index]}
            data = node.payloads.encode_detached(partial(encode_state, node, shared, external))
            restored = decode_state(data, shared, external)
            reorder_sets(restored, [*shared.objects.values(), *external.values()])
            simulation.nodes[index] = restored
    simulation.run_until(run_config.plan.end)
    return simulation.close()


@pytest.mark.parametrize("generate", [generate_case, generate_congested_case, generate_listed_case])
@pytest.mark.parametrize("seed", range(6))
def test_restored_nodes_write_the_same_ledgers(generate, seed):
    payload_mode = "real" if seed % 2 else "virtual"
    run_config = build_run_config(generate(seed).scenario, payload_mode=payload_mode)
    times = Random(seed).sample(range(FAULT_PHASE_END * SECOND), RESTORE_COUNT)
    assert run_with_restores(run_config, times) == run_in_process(run_config)


def test_restored_nodes_keep_their_cost_tables_and_plan_updates(monkeypatch):
    monkeypatch.setattr(route_samples, "_MIN_TABLE_NODE_COUNT", 0)
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 900),
        *make_bidirectional_contacts("b", "c", 300, 900),
    ]
    run_config = make_run_config(
        contacts,
        [make_flow("a", "c", count=20, interval=30)],
        plan_updates=[
            (time, [*contacts, *make_bidirectional_contacts("a", "c", time, time + 400)])
            for time in (100, 400)
        ],
    )
    assert all("targets" in revision.routing_tables for revision in run_config.revisions)
    times = [50 * SECOND, 200 * SECOND, 450 * SECOND]
    assert run_with_restores(run_config, times) == run_in_process(run_config)


@pytest.fixture
def run_config():
    return make_run_config(make_bidirectional_contacts("a", "b", 0, 99), [make_flow("a", "b")])


def copy_state(root, run_config):
    shared = SharedObjects(run_config)
    return decode_state(encode_state(root, shared, {}), shared, {})


def test_views_remain_aliases_and_the_input_is_not_copied(run_config):
    array, starts = np.arange(6).reshape(2, 3).T.copy("F"), run_config.plan.contacts.start
    root = [array, array[1:, 1], array[:, 1].data, starts[1:].data, run_config.plan.flows]
    restored, column, view, input_view, flows = copy_state(root, run_config)
    restored[2, 1] = 9
    assert restored.tolist() == [[0, 3], [1, 4], [2, 9]]
    assert (column.tolist(), view.tolist()) == ([4, 9], [3, 4, 9])
    assert np.shares_memory(input_view, starts)
    assert flows is run_config.plan.flows


def test_long_chain_of_objects_needs_no_recursion(run_config):
    timer = CallbackTimer(list)
    for _ in range(3000):
        timer = CallbackTimer(timer.fire)
    timer, length = copy_state(timer, run_config), 0
    while timer.callback is not list:
        timer, length = timer.callback.__self__, length + 1
    assert length == 3000


@pytest.mark.parametrize("plugin_object", [PluginRouter(), PluginRouter, copy_state])
def test_code_of_a_plugin_is_refused(run_config, plugin_object):
    with pytest.raises(PluginStateError, match="test_state_pickle"):
        copy_state([plugin_object], run_config)


class Reduction:
    def __init__(self, function, *arguments):
        self.reduction = function, arguments

    def __reduce__(self):
        return self.reduction


@pytest.mark.parametrize(
    "root",
    [
        os.getpid,
        eval,
        run_in_process,  # a function of a module that has state classes
        SharedObjects,  # a class of the project that is no state
        Reduction(getattr, CallbackTimer, "__init__"),
        Reduction(getattr, [], "append"),
        Reduction(np.ndarray, (1,), "O"),
    ],
)
def test_pickle_that_names_anything_but_state_is_refused(run_config, root):
    with pytest.raises(pickle.UnpicklingError, match="of a node's state"):
        decode_state(pickle.dumps(root) + pickle.dumps([]), SharedObjects(run_config), {})
