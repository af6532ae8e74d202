"""A relay keeps storage for its own flow only until its next contact."""

import pytest

from lighttime.ledger import schema
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_flow

HOUR_S = 3600


@pytest.mark.parametrize("relay_flow_hours", [12, 24])
def test_submissions_after_a_conjunction_take_no_storage_during_it(relay_flow_hours):
    """The downlink resumes in hour 12. The traffic until then takes 3.3 MB of the relay's 4 MB."""
    contacts = []
    for hour in range(26):
        start = hour * HOUR_S
        contacts += make_bidirectional_contacts("rover", "relay", start + 1800, start + 2100)
        if not 2 <= hour < 12:
            contacts += make_bidirectional_contacts("relay", "earth", start, start + 1500, 1e6, 60)
    # Over 2,000 submissions get no reservations, which would disable the forecast shares.
    flows = [
        make_flow("rover", "earth", count=24 * HOUR_S // 40, size=2000, interval=40),
        make_flow("relay", "earth", count=relay_flow_hours * HOUR_S // 80, size=2000, interval=80),
    ]
    run = replay_audited(contacts, flows, storage={"relay": 4_000_000, "rover": 250_000})
    assert run.sum_field(schema.DELIVER) == sum(flow["count"] for flow in flows)
