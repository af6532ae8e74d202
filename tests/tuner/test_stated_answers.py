"""A few seeds of each property of `verification.stated_answers`."""

import pytest

from verification.stated_answers import (
    check_advice,
    check_changes,
    check_confidence,
    check_remedies,
)


def list_failures(checks):
    checks = [*checks]
    assert checks
    return [check for check in checks if check[1]]


@pytest.mark.parametrize("seed", range(12))
def test_changes_equal_the_same_edits_of_the_own_files(seed):
    assert list_failures(check_changes(seed)) == []


@pytest.mark.parametrize("seed", [1, 6])
def test_requests_give_the_stated_result_in_the_own_files(tune, tmp_path, seed):
    assert list_failures([*check_advice(seed), *check_remedies(seed, tune, tmp_path)]) == []


@pytest.mark.parametrize("seed", [4, 8, 50])
def test_runs_do_not_contradict_the_stated_confidence(seed):
    assert list_failures(check_confidence(seed, sample_count=40)) == []
