"""Bulk does not overtake an expedited bundle that the next hop has declined."""

from random import Random

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED
from tests.support.audit_cases import make_refusal_run_config, make_return_run_config
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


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


def test_hop_that_refuses_the_repetition_of_an_expedited_block_declines_later_bulk():
    contacts = [
        ("rover", "station", 0, 20_000, 64_000, 600, 0.01),
        ("station", "rover", 0, 20_000, 32_000, 600, 0.01),
        *make_bidirectional_contacts("station", "archive", 15_000, 20_000, 2e6, 0.05),
    ]
    alarms = {"size": 100_000, "start": 1000, "interval": 0.001, "count": 4, "lifetime": 1500}
    flows = [
        make_flow("rover", "station", priority=EXPEDITED, **alarms),
        make_flow("rover", "station", size=500, start=1200, priority=BULK),
        make_flow("station", "archive", size=10_000, start=1100, count=100),
    ]
    faults = [make_fault("rover", "station", 999, 1050.8)]
    run = RecordedRun(
        make_run_config(contacts, flows, faults=faults, storage={"station": 1_000_000}, end=20_000)
    )
    assert run.select_records(schema.CANCEL, node="station", reason=schema.CANCELLED_NO_STORAGE)
    assert audit_ledgers(run.run_config, run.ledgers).violations == []


def make_full_neighbor_run_config(seed):
    """An orbiter has expedited files for a full rover, and bulk for another that is a detour."""
    random, contacts, flows = Random(seed), [], []

    def add_pass(first, second, start, end):
        contacts.append((first, second, start, end, 64_000, 0.02, 0.01))
        contacts.append((second, first, start, end, 128_000, 0.02, 0.01))

    def add_submissions(count, source, destination, start, sizes, priority, lifetime):
        for _ in range(count):
            time, size = start + random.randrange(700), random.randrange(*sizes)
            options = {"start": time, "size": size, "priority": priority, "lifetime": lifetime}
            flows.append(make_flow(source, destination, **options))

    for start in range(0, 12_000, 4000):
        add_pass("orbiter", "rover1", start, start + 800)
        add_pass("orbiter", "rover2", start + 300, start + 1100)
        add_pass("rover2", "relay", start + 1500, start + 2000)
        add_pass("relay", "rover1", start + 2200, start + 3000)
        add_submissions(5, "orbiter", "rover1", start, (50_000, 300_000), EXPEDITED, 9000)
        add_submissions(20, "orbiter", "rover2", start, (100, 3000), BULK, 9000)
        for priority in range(EXPEDITED + 1):
            add_submissions(20, "rover1", "relay", start, (2000, 100_000), priority, 600)
    storage = {"rover1": 1_000_000} | dict.fromkeys(["rover2", "relay", "orbiter"], 4_000_000)
    options = {"storage": storage, "settings": ["max_bundle_size=50 kB"], "end": 16_000}
    return make_run_config(contacts, flows, payload_mode="virtual", **options)


@pytest.mark.parametrize("seed", [1, 9, 27])
def test_refused_expedited_bundle_takes_no_additional_hop_of_an_earlier_plan(seed):
    run = RecordedRun(make_full_neighbor_run_config(seed))
    assert audit_ledgers(run.run_config, run.ledgers).violations == []
