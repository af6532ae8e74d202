"""The bundles in HDTN's pipeline at the end of a pass."""

import pytest

from lighttime.tuner.output.text import list_verdicts
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


@pytest.mark.parametrize(("end", "count", "status"), [(140, 50, 3), (400, 50, 0), (140, 10, 0)])
def test_pipeline_that_outlasts_the_other_relay_fails(tune, end, count, status):
    """In the first case, HDTN f92cec5c delivers 22 of 50."""
    contacts = [
        *make_bidirectional_contacts("a", "r", 0, 45, 1e5, 1),
        *make_bidirectional_contacts("r", "e", 5, 90, 4e5, 1),
    ]
    contacts += [
        *make_bidirectional_contacts("a", "q", 55, end, 4e5, 1),
        *make_bidirectional_contacts("q", "e", 60, end + 30, 4e5, 1),
    ]
    flows = [make_flow("a", "e", size=20_000, count=count, start=1, interval=0.1)]
    result = tune(make_scenario(contacts, flows), target="hdtn")
    assert result.get_exit_status() == status
    assert ("HDTN's pipeline at a" in list_verdicts(result)[0]) == bool(status)


def test_other_flow_fails_behind_the_released_pipeline(tune):
    """The trials send the overflow of a->r before 200 s. HDTN sends it to q after its retries."""
    contacts = [
        *make_bidirectional_contacts("a", "r", 0, 45, 1e5, 1),
        *make_bidirectional_contacts("r", "e", 5, 90, 4e5, 1),
    ]
    contacts += [
        *make_bidirectional_contacts("a", "q", 55, 400, 4e5, 1),
        *make_bidirectional_contacts("q", "e", 60, 430, 5e4, 1),
    ]
    flows = [
        make_flow("a", "e", size=20_000, count=50, start=1, interval=0.1),
        make_flow("q", "e", name="status", count=10, start=200, interval=5, deadline=8),
    ]
    result = tune(make_scenario(contacts, flows), target="hdtn")
    assert (result.get_exit_status(), result.validation.has_passed) == (3, True)
    assert "HDTN's pipeline at a" in list_verdicts(result)[0]
    assert "of status" in list_verdicts(result)[0]
