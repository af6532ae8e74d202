"""Bulk does not overtake an expedited bundle that the next hop has declined."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import EXPEDITED
from tests.support.audit_cases import make_refusal_run_config, make_return_run_config
from tests.support.records import RecordedRun
from tests.support.scenarios import make_fault


def count_overtaking_bundles(run):
    """Count the bulk that left after the expedited bundle, and that the relay stored before it."""
    first_departure = run.select_records(schema.FORWARD, node="a", stream=1)[0].time
    store_time = run.select_records(schema.STORE, node="relay", stream=1)[-1].time
    assert run.sum_field(schema.FORWARD, node="a", stream=1) > 1, "the relay declined nothing"
    later_forwards = run.select_records(schema.FORWARD, node="a", stream=0)
    first_id = min(sent.custody_id for sent in later_forwards if sent.time > first_departure)
    stores = run.select_records(schema.STORE, node="relay", stream=0)
    return sum(
        stored.count
        for stored in stores
        if stored.custody_id >= first_id and stored.time < store_time
    )


def assert_full_delivery(run):
    summary = audit_ledgers(run.run_config, run.ledgers)
    assert summary.violations == []
    assert summary.bundles.delivered == summary.bundles.offered


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({}, id="one bundle"),
        pytest.param({"size": 400_000}, id="fragments"),
        pytest.param({"crashes": [("relay", 440, 1)]}, id="relay restarts after its refusal"),
    ],
)
def test_relay_stores_a_declined_expedited_bundle_before_later_bulk(options):
    run = RecordedRun(make_refusal_run_config(**options))
    assert count_overtaking_bundles(run) == 0
    assert_full_delivery(run)


def test_bulk_waits_for_the_repair_of_a_resent_expedited_bundle():
    reference = RecordedRun(make_refusal_run_config())
    resend_time = reference.select_records(schema.FORWARD, node="a", stream=1)[-1].time / 1e9
    outage = make_fault("a", "relay", resend_time + 1, resend_time + 2)
    run = RecordedRun(make_refusal_run_config(faults=[outage]))
    assert run.select_records(schema.TRANSMIT, priority=EXPEDITED, use=schema.USE_REPAIR)
    assert count_overtaking_bundles(run) == 0
    assert_full_delivery(run)


def test_bulk_resumes_after_the_declined_bundle_has_expired():
    run = RecordedRun(make_refusal_run_config(lifetime=500))
    assert run.select_records(schema.EXPIRE, node="a", stream=1)
    assert run.sum_field(schema.DELIVER, stream=0) == 150


def test_bulk_waits_while_an_expedited_bundle_changes_its_queue():
    run = RecordedRun(make_return_run_config())
    assert [sent.stream for sent in run.select_records(schema.FORWARD, node="relay")] == [0, 1]
    assert_full_delivery(run)
