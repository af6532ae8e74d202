"""A receiver keeps its session for a repair that left before the link's last contact ended."""

import pytest

from lighttime.ledger import schema
from tests.support.records import RecordedRun
from tests.support.scenarios import both_ways, make_flow, make_run_config


@pytest.mark.parametrize(("delay", "duration"), [(700, 1800), (900, 2100)])
def test_repair_in_flight_outlasts_the_inactivity_timeout(delay, duration):
    """The round trip exceeds `INACTIVITY_TIMEOUT`, and the contact permits one repair."""
    contacts = both_ways("a", "b", 0, duration, 1e6, delay, 0.001)
    flows = [make_flow("a", "b", size=1_000_000)]
    options = {"end": 20_000, "settings": ["routing.algorithm=sabr"], "payload_mode": "virtual"}
    runs = [RecordedRun(make_run_config(contacts, flows, seed=n, **options)) for n in range(5)]
    assert any(run.select_records(schema.TRANSMIT, use=schema.USE_REPAIR) for run in runs)
    assert [run.sum_field(schema.DELIVER) for run in runs] == [1] * 5
