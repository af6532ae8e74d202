"""A small repair does not wait behind a backlog until its link's last timely pass has ended."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_flow


@pytest.mark.parametrize("seed", [0, 2])
def test_repair_precedes_a_backlog_with_an_earlier_last_departure(seed):
    contacts = [
        *make_bidirectional_contacts("orbiter", "first", 0, 3000, 100_000, 100, 0.005),
        *make_bidirectional_contacts("orbiter", "second", 8000, 9000, 100_000, 100, 0.005),
        *make_bidirectional_contacts("first", "earth", 0, 12_000, 1e8, 0.01),
        *make_bidirectional_contacts("second", "earth", 0, 12_000, 1e8, 0.01),
    ]
    flows = [
        make_flow("orbiter", "earth", size=1_000_000, lifetime=10_000),
        make_flow(
            "orbiter", "earth", count=400, size=100_000, start=100, interval=0.1, lifetime=4000
        ),
    ]
    run = replay_audited(contacts, flows, seed=seed)
    (delivery,) = run.select_records(schema.DELIVER, stream=0)
    assert delivery.time < 3000 * SECOND
