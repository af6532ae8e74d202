"""A few seeds of `verification.stated_answers`, which need no tuning."""

import pytest

from verification.stated_answers import check_changes


def list_failures(checks):
    checks = [*checks]
    assert checks
    return [check for check in checks if check[1]]


@pytest.mark.parametrize("seed", range(12))
def test_changes_equal_the_same_edits_of_the_own_files(seed):
    assert list_failures(check_changes(seed)) == []
