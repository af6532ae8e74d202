import pytest

from verification.storage_model import MUTATIONS, NETWORKS, StorageModel, find_deadlock


@pytest.mark.parametrize(("name", "spare_count"), [*((name, 0) for name in NETWORKS), ("ring", 1)])
def test_storage_classes_never_deadlock(name, spare_count):
    result = StorageModel(NETWORKS[name], spare_count).check_deadlock_freedom()
    assert result.state_count > len(NETWORKS[name])
    assert result.deadlock is None


@pytest.mark.parametrize("mutation", MUTATIONS)
def test_each_rule_is_necessary(mutation):
    assert find_deadlock(mutation) is not None
