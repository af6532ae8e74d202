"""A trial that writes only the records that it measures has the outcome of a whole ledger."""

import numpy as np
import pytest

from lighttime.emulator.in_process import run_in_process
from lighttime.emulator.shards.driver import open_driver
from lighttime.ledger.columns import view_rows
from lighttime.ledger.schema import CRASH
from lighttime.replay.meter import MEASURED_KINDS, OutcomeMeter
from lighttime.replay.simulation import ReplayLimits, measure_replay
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


@pytest.fixture(scope="module")
def run_config():
    """The relay recovers its copies twice, and some of them expire."""
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 0, 2000),
        *make_bidirectional_contacts("relay", "dsn", 1000, 2000),
    ]
    flows = [make_flow("rover", "dsn", count=100, interval=10, lifetime=800)]
    crashes = [("relay", 300, 20), ("relay", 700, 20)]
    return make_run_config(contacts, flows, crashes=crashes, payload_mode="virtual")


@pytest.mark.parametrize("job_count", [1, 2])
def test_driver_omits_only_the_records_outside_its_mask(run_config, job_count):
    kind_mask = sum(1 << kind for kind in MEASURED_KINDS)
    with open_driver(run_config, job_count, kind_mask=kind_mask) as driver:
        driver.run_until(run_config.plan.end)
        ledgers = driver.close()
        assert sum(counters.miss_count for counters in driver.list_counters()) > 0
    all_rows = list(map(view_rows, run_in_process(run_config)))
    assert sum((rows[:, 1] == CRASH).sum() for rows in all_rows) == 2
    for rows, ledger in zip(all_rows, ledgers, strict=True):
        assert view_rows(ledger).tolist() == rows[np.isin(rows[:, 1], MEASURED_KINDS)].tolist()


def test_trial_has_the_outcome_of_the_whole_ledger(run_config):
    meter = OutcomeMeter(run_config)
    meter.add_rows(run_in_process(run_config))
    expected = meter.build_outcome()
    assert 0 < expected.undelivered_counts[0] < 100
    assert measure_replay(run_config, ReplayLimits()).outcome == expected
