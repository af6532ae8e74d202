"""`status` counts every accepted submission as stored."""

import pytest

from tests.support.cluster import wait_for_status
from tests.support.live_run import LiveRun
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="open-status-omits-waiting-submissions.md"
)
def test_status_counts_submissions_that_wait_for_a_pass(testbed):
    contacts = make_bidirectional_contacts("rover", "earth", 800_000, 900_000, 1e6, 1)
    flow = make_flow("rover", "earth", count=11, size=20_000, interval=10, lifetime=50_000_000)
    run = LiveRun(testbed, make_scenario(contacts, [flow]), 500, [])
    status = wait_for_status(run.directory, "running", lambda status: status.plan_time_s > 500)
    assert run.stop()["bundles"]["held"] == 11
    assert sum(node.stored_bytes for node in status.nodes) >= 220_000
