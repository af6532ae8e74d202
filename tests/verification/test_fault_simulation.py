import pytest

from lighttime.store.memory import MemoryStore
from verification.fault_simulation import check_seed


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
