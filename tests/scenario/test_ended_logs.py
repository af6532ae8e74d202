"""A log that has ended says nothing about the passes that a change adds after its end."""

import pytest

from lighttime import apply_changes
from tests.support.pass_plans import build_orbiter, list_actual, list_passes


@pytest.mark.xfail(strict=True, reason="time after the last planned pass gets the log's median")
def test_log_does_not_slow_an_added_pass_after_the_last_planned_one():
    planned, log = list_passes((100, 200), (1000, 1100)), list_passes((100, 200), rate=50_000)
    base = build_orbiter(planned, actual_contacts=log)
    option = apply_changes(base, 50, add_contacts=list_passes((2000, 2400)))
    assert list_actual(option, columns=["rate"])[-1] == (2000, 2400, 100_000)
