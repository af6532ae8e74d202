"""Bundles without a reservation, at a relay that keeps storage for a reserved submission."""

import numpy as np

from lighttime.ledger import schema
from lighttime.plan.constants import DAY, SECOND
from tests.support.records import RecordedRun
from tests.support.scenarios import both_ways, make_flow, make_run_config

RELAY = 1
OTHER_STREAM = 9


def count_early_arrivals(start, charge):
    """Return how many of 50 bundles a 1 MB relay stores, with `charge` reserved from `start` on."""
    run_config = make_run_config(
        [*both_ways("a", "relay", 0, 600), *both_ways("relay", "b", 1000, 10 * 86_400)],
        [make_flow("a", "b", count=50, size=9744)],
        storage={"relay": 1_000_000},
        payload_mode="virtual",
    )
    row = [RELAY, OTHER_STREAM, 0, 1, start, 10 * DAY, charge]
    run_config.routing_tables["reserved_storage"] = np.array([row]).T.copy()
    return RecordedRun(run_config).sum_field(schema.STORE, node="relay")


def test_bundles_leave_the_storage_of_a_submission_that_is_due():
    assert count_early_arrivals(900 * SECOND, 700_000) == 27


def test_reservation_after_the_next_contact_keeps_no_storage():
    assert count_early_arrivals(DAY, 700_000) == 50


def test_class_that_holds_nothing_may_add_one_bundle():
    """Opposing classes could otherwise deadlock."""
    assert count_early_arrivals(900 * SECOND, 990_000) == 1
