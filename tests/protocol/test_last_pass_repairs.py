"""Repairs and copies in the last contact of a link."""

import pytest

from lighttime.ledger import schema
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


@pytest.mark.parametrize(("delay", "duration"), [(700, 1800), (900, 2100)])
def test_repair_in_flight_outlasts_the_inactivity_timeout(delay, duration):
    """The round trip exceeds `INACTIVITY_TIMEOUT`, and the contact permits one repair."""
    contacts = make_bidirectional_contacts("a", "b", 0, duration, 1e6, delay, 0.001)
    flows = [make_flow("a", "b", size=1_000_000)]
    options = {"end": 20_000, "settings": ["routing.algorithm=sabr"], "payload_mode": "virtual"}
    runs = [RecordedRun(make_run_config(contacts, flows, seed=n, **options)) for n in range(5)]
    assert any(run.select_records(schema.TRANSMIT, use=schema.USE_REPAIR) for run in runs)
    assert [run.sum_field(schema.DELIVER) for run in runs] == [1] * 5


def replay_product(size, seed):
    """Replay one product on the only contact, which carries 22.2 MB."""
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 1800, 1e5, 60, 0.001),
        [make_flow("a", "b", size=size)],
        end=5000,
        seed=seed,
        settings=["max_bundle_size=1 MB"],
        payload_mode="virtual",
    )
    return RecordedRun(run_config)


@pytest.mark.parametrize("size", [21_500_000, 21_900_000])
def test_copy_does_not_displace_the_last_fragment_of_its_product(size):
    run = replay_product(size, 0)
    assert run.sum_field(schema.TRANSMIT, "data_size", use=schema.USE_FIRST) >= size


def test_copies_complete_a_product_that_leaves_airtime_for_them():
    """Without copies, 7 of these seeds deliver it."""
    assert all(replay_product(21_000_000, seed).sum_field(schema.DELIVER) for seed in range(10))
