"""Open bugs in the cost of planning. They count operations."""

from unittest.mock import Mock

import pytest

from lighttime.scenario.resolve import build_run_config
from lighttime.solvers import planned_past
from tests.support.open_bugs import require_setup
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-revisions-repeat-the-past.md"
)
def test_planning_of_revisions_takes_hops_linear_in_their_number(monkeypatch):
    take_hop = Mock(wraps=planned_past._Revision.take_hop)
    monkeypatch.setattr(planned_past._Revision, "take_hop", lambda *items: take_hop(*items))
    contacts = make_bidirectional_contacts("a", "b", 5000, 6000)

    def count_hops(update_count):
        take_hop.reset_mock()
        updates = [
            (100 + 10 * index, make_bidirectional_contacts("a", "b", 5000, 6001 + index))
            for index in range(update_count)
        ]
        flows = [make_flow("a", "b", count=20, size=10**7, interval=1)]
        settings = ["routing.planner=quotas"]
        build_run_config(make_scenario(contacts, flows, plan_updates=updates, settings=settings))
        require_setup(take_hop.call_count, "each revision is planned from its past")
        return take_hop.call_count

    assert count_hops(32) <= 6 * count_hops(8)
