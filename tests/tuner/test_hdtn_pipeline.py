"""The bundles in HDTN's pipeline at the end of a pass."""

import pytest

from lighttime.tuner.output.text import list_verdicts
from tests.support.scenarios import both_ways, make_flow, make_scenario


@pytest.mark.parametrize(("end", "count", "status"), [(140, 50, 3), (400, 50, 0), (140, 10, 0)])
def test_pipeline_that_outlasts_the_other_relay_fails(tune, end, count, status):
    """In the first case, HDTN f92cec5c delivers 22 of 50."""
    contacts = [*both_ways("a", "r", 0, 45, 1e5, 1), *both_ways("r", "e", 5, 90, 4e5, 1)]
    contacts += [*both_ways("a", "q", 55, end, 4e5, 1), *both_ways("q", "e", 60, end + 30, 4e5, 1)]
    flows = [make_flow("a", "e", size=20_000, count=count, start=1, interval=0.1)]
    result = tune(make_scenario(contacts, flows), target="hdtn")
    assert result.get_exit_status() == status
    assert ("HDTN's pipeline at a" in list_verdicts(result)[0]) == bool(status)
