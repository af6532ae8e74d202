"""A saturated link spends no airtime on bundles that would expire before they arrive."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import EXPEDITED, NORMAL
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import both_ways, make_flow


@pytest.mark.parametrize("priority", [NORMAL, EXPEDITED])
def test_overloaded_link_delivers_its_capacity(priority):
    timing = {"count": 149, "interval": 6.705, "lifetime": 150}
    flow = make_flow("a", "b", size=1_000_000, priority=priority, **timing)
    run = replay_audited(both_ways("a", "b", 0, 2000, 1e6, 120), [flow])
    assert run.sum_field(schema.DELIVER) == run.sum_field(schema.FORWARD) >= 120  # 8 s each
