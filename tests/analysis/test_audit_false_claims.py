"""Records that are consistent in their own ledger, and that only the plan or a peer can refute."""

import pytest

from lighttime.analysis.audit import stages
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, DAY, EXPEDITED, SECOND
from lighttime.protocol.bp.header import Header, make_stream
from tests.analysis.test_audit_tampering import hold_expedited_bundle
from tests.support.audit_cases import (
    ROVER,
    LedgerEditor,
    divide_ledgers_at_every_commit,
    list_failed_checks,
    make_full_run_config,
    make_relay_run_config,
    run_and_audit,
)
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)
from verification.simulated_clients import store_submission


def test_client_bundle_must_be_queued_at_the_priority_of_its_acceptance():
    def submit_bundle(simulation):
        stream = make_stream(schema.CLIENT_STREAM, 0, 2)
        header = Header(stream, 0, 1, 2, 1, 0, 1, BULK, 0, 0, DAY, 100, 0, 100)
        simulation.run_until(0)
        store_submission(simulation.nodes[ROVER], header, 0, 100, SECOND)
        simulation.nodes[ROVER].commit_if_requested()
        simulation.schedule_node(ROVER, SECOND)

    run = RecordedRun(make_relay_run_config([]), drive_simulation=submit_bundle)
    editor = LedgerEditor(run.run_config, run.ledgers)
    assert list_failed_checks(editor.audit_ledgers()) == set()
    editor.add_to_fields(ROVER, schema.ACCEPT, priority=EXPEDITED - BULK)
    assert list_failed_checks(editor.audit_ledgers()) == {"priority.mislabeled"}


def test_node_with_unlimited_storage_must_not_refuse_for_lack_of_storage():
    editor = LedgerEditor(make_full_run_config())
    assert list_failed_checks(editor.audit_ledgers()) == set()
    editor.run_config = make_relay_run_config()
    assert list_failed_checks(editor.audit_ledgers()) == {"storage.accounting"}


@pytest.mark.parametrize(
    ("non_transit", "expected"), [([], {"priority.withheld"}), (["relay"], set())]
)
def test_only_a_route_through_transit_nodes_refutes_a_hold(non_transit, expected):
    """The ledgers of one run are audited against plans that differ in the relay's `transit`."""
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 10, 900),
        *make_bidirectional_contacts("relay", "earth", 10, 900),
    ]
    flows = [
        make_flow("rover", "relay", size=100_000, priority=BULK),
        make_flow("rover", "earth", start=600, priority=EXPEDITED),
    ]
    editor = LedgerEditor(make_run_config(contacts, flows))
    hold_expedited_bundle(-1)(editor)
    editor.run_config = make_run_config(contacts, flows, non_transit=non_transit)
    assert list_failed_checks(editor.audit_ledgers()) & {"priority.withheld"} == expected


@pytest.mark.parametrize(
    ("update_time", "informed_nodes", "expected"),
    [(5, ["relay", "earth"], set()), (5, [], {"priority.withheld"}), (200, [], set())],
)
def test_only_a_route_that_the_node_knew_refutes_a_hold(update_time, informed_nodes, expected):
    """A plan update adds the downlink. The bulk bundle leaves at 10 s, during the hold."""
    uplink = make_bidirectional_contacts("rover", "relay", 10, 900)
    contacts = [*uplink, *make_bidirectional_contacts("relay", "earth", 300, 900)]
    flows = [
        make_flow("rover", "relay", size=100_000, priority=BULK),
        make_flow("rover", "earth", start=600, priority=EXPEDITED),
    ]
    editor = LedgerEditor(make_run_config(contacts, flows))
    hold_expedited_bundle(-1)(editor)
    plan_updates = [(update_time, contacts, *informed_nodes)]
    editor.run_config = make_run_config(uplink, flows, plan_updates=plan_updates)
    assert list_failed_checks(editor.audit_ledgers()) == expected


def test_rate_above_the_planned_one_refutes_no_hold():
    """The bundle fits the downlink only at its actual rate, which the rover cannot know."""
    flows = [
        make_flow("rover", "relay", size=100_000, start=700, priority=BULK),
        make_flow("rover", "earth", size=100, priority=EXPEDITED),
        make_flow("rover", "earth", size=100_000, start=600, priority=EXPEDITED),
    ]
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 0, 2000),
        *make_bidirectional_contacts("relay", "earth", 0, 2000, 100),
    ]
    faults = [make_fault("relay", "earth", rate=1_000_000)]
    settings = ["routing.algorithm=sabr"]  # `balanced` holds no fragment that fits by itself
    summary = run_and_audit(make_run_config(contacts, flows, faults=faults, settings=settings))
    assert (summary.violations, summary.bundles.held) == ([], 1)


@pytest.mark.parametrize(("loss", "size"), [(1.0, 1000), (0.8, 1_000_000)])
def test_contact_that_loses_too_much_refutes_no_hold(loss, size):
    contacts = [
        ("probe", "earth", 0, 1000, 64_000, 240, 0.01),
        ("probe", "earth", 1000, 1600, 64_000, 240, loss),
        ("earth", "probe", 0, 7200, 8000, 240),
    ]
    flows = [
        make_flow("probe", "earth", size=size, start=1100, priority=EXPEDITED),
        make_flow("probe", "earth", size=100_000, count=200, priority=BULK),
    ]
    assert run_and_audit(make_run_config(contacts, flows, payload_mode="virtual")).violations == []


@pytest.mark.parametrize("row_count", [1, 200, 300])
def test_bookings_of_earlier_sections_explain_a_hold(monkeypatch, row_count):
    """The downlink has the volume for 11 of the 12 images."""
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 0, 4000, 256_000),
        *make_bidirectional_contacts("relay", "earth", 3000, 3600, 8000),
    ]
    flows = [
        make_flow("rover", "earth", size=50_000, count=12, interval=60, priority=EXPEDITED),
        make_flow("rover", "earth", size=100, count=5, interval=600, priority=EXPEDITED),
        make_flow("rover", "relay", size=10_000, count=40, interval=99, priority=BULK),
    ]
    monkeypatch.setattr(stages, "SECTION_ROW_COUNT", row_count)
    summary = run_and_audit(make_run_config(contacts, flows, settings=["routing.algorithm=sabr"]))
    assert (summary.violations, summary.bundles.held) == ([], 1)


def test_route_of_an_earlier_section_refutes_a_hold(monkeypatch):
    """Only the first bulk burst is in time for the downlink, whose light time spans sections."""
    uplink = make_bidirectional_contacts("rover", "relay", 10, 900)
    flows = [
        make_flow("rover", "earth", size=100, priority=BULK),
        make_flow("rover", "relay", count=5, start=350, interval=20, priority=BULK),
        make_flow("rover", "earth", start=600, priority=EXPEDITED),
    ]
    contacts = [*uplink, *make_bidirectional_contacts("relay", "earth", 200, 900)]
    editor = LedgerEditor(make_run_config(contacts, flows, end=1000))
    hold_expedited_bundle(-1)(editor)
    contacts = [*uplink, *make_bidirectional_contacts("relay", "earth", 200, 400, 1e6, 200)]
    editor.run_config = make_run_config(contacts, flows, end=1000)
    assert "priority.withheld" in list_failed_checks(editor.audit_ledgers())
    divide_ledgers_at_every_commit(monkeypatch)
    assert "priority.withheld" in list_failed_checks(editor.audit_ledgers())
