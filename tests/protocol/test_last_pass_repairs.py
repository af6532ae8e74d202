"""Repairs and copies in the last contact of a link."""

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


@pytest.mark.xfail(strict=True, reason="journal/bugs/copy-displaces-last-fragment.md")
def test_copy_does_not_displace_the_last_fragment_of_its_product():
    """The only contact carries 22.2 MB, so a product of 21.9 MB leaves no airtime for a copy."""
    run_config = make_run_config(
        both_ways("a", "b", 0, 1800, 1e5, 60, 0.001),
        [make_flow("a", "b", size=21_900_000)],
        end=5000,
        settings=["max_bundle_size=1 MB"],
        payload_mode="virtual",
    )
    run = RecordedRun(run_config)
    assert run.sum_field(schema.TRANSMIT, "data_size", use=schema.USE_FIRST) >= 21_900_000
