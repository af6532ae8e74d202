"""Blocks for traffic that is too sparse to fill them."""

import numpy as np
import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, NORMAL, SECOND
from lighttime.replay.meter import select_records, stack_rows
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

INTERVAL_S = 7
COUNT = 3000
ONE_PERIOD = ["ltp.max_aggregation_periods=1"]


def measure_trickle(contacts, settings=(), **options):
    """Return the number of blocks and the mean latency in seconds."""
    flow = make_flow("orbiter", "earth", count=COUNT, interval=INTERVAL_S, **options)
    run_config = make_run_config(contacts, [flow], settings=settings, end=100_000)
    ledgers = run_in_process(run_config)
    summary = audit_ledgers(run_config, ledgers)
    assert summary.has_passed and summary.is_fully_delivered and not summary.late_count
    rows, nodes = stack_rows(ledgers)
    deliveries = select_records(rows, nodes, schema.DELIVER)
    mean_time = np.average(deliveries["time"], weights=deliveries["count"]) / SECOND
    sessions = select_records(rows, nodes, schema.FORWARD)["session"]
    return len(set(sessions.tolist())), mean_time - INTERVAL_S * (COUNT - 1) / 2


def make_link(delay):
    return make_bidirectional_contacts("orbiter", "earth", 0, 60_000, 1e6, delay)


@pytest.mark.parametrize(("delay", "max_block_share"), [(5, 1), (1000, 0.9), (10_000, 0.4)])
def test_longer_waits_add_at_most_one_percent_to_the_latency(delay, max_block_share):
    base_count, base_latency = measure_trickle(make_link(delay), ONE_PERIOD, priority=BULK)
    count, latency = measure_trickle(make_link(delay), priority=BULK)
    assert count <= max_block_share * base_count
    assert latency <= 1.01 * base_latency


@pytest.mark.parametrize("options", [{"priority": NORMAL}, {"priority": BULK, "deadline": 10_700}])
def test_urgent_traffic_waits_for_one_period(options):
    link = make_link(10_000)
    assert measure_trickle(link, **options) == measure_trickle(link, ONE_PERIOD, **options)


def test_rate_changes_within_a_pass_add_no_blocks():
    steps = [
        contact
        for index, start in enumerate(range(0, 60_000, 100))
        for contact in make_bidirectional_contacts(
            "orbiter", "earth", start, start + 100, 1e6 + index % 2 * 1e5, 5
        )
    ]
    assert measure_trickle(steps)[0] == measure_trickle(make_link(5))[0]
