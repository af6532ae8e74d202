"""A node's cost does not grow with its past. The tests count operations and live objects."""

import gc

from lighttime.emulator.in_process import run_in_process
from lighttime.plan.model import Plan
from lighttime.store.memory import MemoryStore
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


def test_recovered_commits_are_linear_in_the_scripted_crashes(monkeypatch):
    commit_counts, recover_store = [], MemoryStore.recover

    def count_commits(store):
        commit_counts.append(len(store._records))
        return recover_store(store)

    def count_recovered_commits(crash_count):
        commit_counts.clear()
        contacts = make_bidirectional_contacts("a", "b", 0, 100 * crash_count + 100)
        crashes = [("b", 100 * index + 50, 1) for index in range(crash_count)]
        run_in_process(make_run_config(contacts, [make_flow("a", "b")], crashes=crashes))
        return sum(commit_counts)

    monkeypatch.setattr(MemoryStore, "recover", count_commits)
    assert count_recovered_commits(400) <= 8 * count_recovered_commits(100)


def test_superseded_plans_are_freed():
    def count_plans():
        gc.collect()
        return sum(type(item) is Plan for item in gc.get_objects())

    contacts = make_bidirectional_contacts("a", "b", 0, 1000)
    updates = [
        (10 * index, make_bidirectional_contacts("a", "b", 0, 1000 + index))
        for index in range(1, 21)
    ]
    run_config = make_run_config(contacts, [make_flow("a", "b")], plan_updates=updates)
    initial_count = count_plans()
    run_in_process(run_config)
    assert count_plans() - initial_count <= 2
