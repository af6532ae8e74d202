from dataclasses import replace

import pytest

from lighttime.plan.constants import SECOND
from lighttime.store.memory import MemoryStore
from verification.fault_simulation import add_link_models, check_case, check_seed, generate_case


# In the last three seeds, a checkpoint overtakes a batch of its own session.
@pytest.mark.parametrize("seed", [*range(60), 1685, 3045, 3600])
def test_random_fault_scenario_passes(seed):
    assert check_seed(seed).failures == []


@pytest.mark.parametrize("seed", [1, 7, 9, 13])
def test_random_fault_scenario_with_listed_flows_passes(seed):
    assert check_seed(seed, is_listed=True).failures == []


@pytest.mark.parametrize(
    ("seed", "kind"),
    [*((seed, {}) for seed in range(12)), (1, {"is_listed": True}), (2, {"has_clients": True})],
)
def test_random_fault_scenario_with_deadlines_passes(seed, kind):
    assert check_seed(seed, has_deadlines=True, **kind).failures == []


@pytest.mark.xfail(strict=True, reason="journal/bugs/one-way-block-exceeds-free-storage.md")
def test_missing_fragment_reaches_a_small_store_over_a_one_way_link():
    case = add_link_models(generate_case(772193))
    scenario = replace(case.scenario, plan=replace(case.scenario.plan, end=30_000 * SECOND))
    failures = check_case(replace(case, scenario=scenario), is_verbose=False).failures
    assert not [text for text in failures if text.startswith("incomplete delivery: flow1")]


def test_leaked_extents_are_detected(monkeypatch):
    monkeypatch.setattr(MemoryStore, "free_extent", lambda *_: None)
    assert check_seed(1).failures[0].startswith("accounting error in allocated extents")


def test_store_that_skips_syncs_is_detected(monkeypatch):
    commit = MemoryStore.commit

    def commit_without_sync(store, records, ledger_rows, *, snapshot, wait):
        return commit(store, records, ledger_rows, snapshot=snapshot, wait=False)

    monkeypatch.setattr(MemoryStore, "commit", commit_without_sync)
    failures = (failure for seed in range(20) for failure in check_seed(seed).failures)
    assert any(failure.startswith("violation of custody.") for failure in failures)


def test_segment_of_a_crashed_node_keeps_its_link_busy_after_a_further_death():
    assert check_seed(609_473).failures == []
