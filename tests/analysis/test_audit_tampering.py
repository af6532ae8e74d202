"""Every check of the audit fails on a correct run's ledger after one edit."""

from dataclasses import replace
from functools import cache
from operator import methodcaller
from random import Random

import numpy as np
import pytest
from msgspec import structs

from lighttime.analysis.audit.checks import CHECKS
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.ledger import schema
from lighttime.plan.constants import MILLISECOND, SECOND
from lighttime.protocol.bp.header import make_stream
from tests.support import audit_cases, priority_cases
from tests.support.audit_cases import EARTH, RELAY, ROVER, LedgerEditor, assert_violation


@cache
def run_case(name):
    run_config = (vars(audit_cases) | vars(priority_cases))[f"make_{name}_run_config"]()
    ledgers = run_in_process(run_config)
    assert audit_ledgers(run_config, ledgers).violations == []
    return run_config, ledgers


def add_to_fields(*arguments, **increments):
    return methodcaller("add_to_fields", *arguments, **increments)


def remove_records(*arguments):
    return methodcaller("remove_records", *arguments)


def duplicate_record(*arguments):
    return methodcaller("duplicate_record", *arguments)


def extend_reception_into_handover(editor):
    """Move the first reception from the relay, whose acquisition follows the handover, by 1 s."""
    index = editor.get_values(EARTH, schema.RECEIVE, "first_start").tolist().index(150 * SECOND)
    editor.add_to_fields(EARTH, schema.RECEIVE, index, first_start=-SECOND)


def extend_bulk_burst(editor):
    """Move the last bulk segment before the first expedited block to just before that block."""
    index = editor.get_values(ROVER, schema.TRANSMIT, "priority").tolist().index(2)
    bulk = max(
        i for i in range(index) if not editor.get_values(ROVER, schema.TRANSMIT, "priority")[i]
    )
    start = editor.get_values(ROVER, schema.TRANSMIT, "start")[index]
    last_start = editor.get_values(ROVER, schema.TRANSMIT, "last_start")[bulk]
    editor.add_to_fields(ROVER, schema.TRANSMIT, bulk, last_start=start - 1 - last_start)


def extend_bulk_burst_and_clear_masks(editor):
    """Also claim that the waiting bundles may use no link, although the plan has no policy."""
    extend_bulk_burst(editor)
    masks = editor.get_values(ROVER, schema.QUEUE, "link_mask")
    editor.add_to_fields(ROVER, schema.QUEUE, slice(None), link_mask=-masks)


def requeue_at_bulk_start(editor):
    """Extend the expedited bundle's wait, with a second record at the bulk segment's start."""
    expedited_time, bulk_time = editor.get_values(RELAY, schema.FORWARD, "time")
    editor.add_to_fields(RELAY, schema.QUEUE, -1, time=bulk_time - expedited_time)
    editor.add_to_fields(RELAY, schema.FORWARD, time=bulk_time - expedited_time + 1)


def relabel_expedited_burst(editor):
    """Turn the first burst of an expedited block into a bulk repair."""
    index = editor.get_values(ROVER, schema.TRANSMIT, "priority").tolist().index(2)
    editor.add_to_fields(ROVER, schema.TRANSMIT, index, priority=-2, use=schema.USE_REPAIR)


def hold_expedited_bundle(peer):
    """Hold the expedited bundle for `peer` from time 0, while the bulk data is transmitted."""

    def insert_hold(editor):
        hold = editor.rows[ROVER][editor.find_rows(ROVER, schema.QUEUE)[-1]].copy()
        for name, value in {"time": 0, "peer": peer, "reason": schema.HELD_NO_ROUTE}.items():
            hold[audit_cases.get_column_index(schema.QUEUE, name)] = value
        editor.rows[ROVER] = np.vstack([hold, editor.rows[ROVER]])

    return insert_hold


def insert_route(peer):
    def insert_record(editor):
        row = np.zeros(schema.ROW_WIDTH, np.int64)
        row[1:3] = schema.ROUTE, peer
        editor.rows[ROVER] = np.vstack([row, editor.rows[ROVER]])

    return insert_record


def keep_expired_copy(editor):
    """Replace the relay's first expiry and all reports with a copy that is held until the end."""
    rows = editor.rows[RELAY]
    held = rows[editor.find_rows(RELAY, schema.EXPIRE)[0]].copy()
    held[:2] = rows[-1, 0], schema.HELD
    editor.remove_records(RELAY, schema.EXPIRE, 0)
    editor.duplicate_record(RELAY, schema.END)
    editor.rows[RELAY][-2] = held


def store_declined_bulk(editor):
    """Turn the relay's last DECLINE record, which is of later bulk, into a STORE record."""
    editor.add_to_fields(RELAY, schema.DECLINE, -1, kind=schema.STORE - schema.DECLINE)


def enlarge_unreserved_data(editor):
    """Let the data before the lost checkpoint exceed the input buffer and the free storage."""
    editor.add_to_fields(RELAY, schema.RECEIVE, size=200_000)


def forbid_transit(editor):
    plan = editor.run_config.plan
    nodes = [structs.replace(node, transit=False) for node in plan.nodes]
    editor.run_config = replace(editor.run_config, plan=replace(plan, nodes=nodes))


def hide_among_longer_waits(editor):
    """Withhold the expedited bundle, beside nine reports that wait longer without any route."""
    hold_expedited_bundle(-1)(editor)
    reports = editor.rows[ROVER][:1].repeat(9, axis=0)
    stream = make_stream(schema.REPORT_STREAM, ROVER, ROVER)
    reports[:, audit_cases.get_column_index(schema.QUEUE, "stream")] = stream
    reports[:, audit_cases.get_column_index(schema.QUEUE, "first")] = np.arange(9)
    editor.rows[ROVER] = np.vstack([reports, editor.rows[ROVER]])


def relabel_before_repair(editor):
    """Turn the control segment that directly precedes the expedited repair into bulk."""
    index = editor.get_values(ROVER, schema.TRANSMIT, "use").tolist().index(schema.USE_REPAIR)
    editor.add_to_fields(ROVER, schema.TRANSMIT, index - 1, priority=-3)


def backdate_client_bulk(editor):
    """Make all submissions a client's, and create the expedited one after bulk has left."""
    delays = editor.get_values(ROVER, schema.ACCEPT, "stream") * 500 * SECOND
    editor.add_to_fields(ROVER, schema.ACCEPT, slice(None), created=delays)
    stream = make_stream(schema.CLIENT_STREAM, ROVER, RELAY)
    for kind in (schema.ACCEPT, schema.FORWARD):
        streams = editor.get_values(ROVER, kind, "stream")
        editor.add_to_fields(ROVER, kind, slice(None), stream=stream - streams)


EDITS = [
    ("evidence.unreadable", "relay", add_to_fields(RELAY, schema.COMMIT, kind=100)),
    ("evidence.no_end", "relay", remove_records(RELAY, schema.END)),
    ("evidence.invalid_field", "relay", add_to_fields(RELAY, schema.TRANSMIT, link=99)),
    ("evidence.invalid_field", "relay", add_to_fields(RELAY, schema.STORE, stream=1)),
    ("evidence.invalid_field", "relay", insert_route(3)),
    ("evidence.invalid_field", "relay", insert_route(-1)),
    ("evidence.invalid_field", "relay", add_to_fields(RELAY, schema.RECEIVE, arrival=-(2**63))),
    ("evidence.invalid_field", "relay", add_to_fields(RELAY, schema.RECEIVE, size=-(10**9))),
    ("evidence.invalid_field", "relay", add_to_fields(EARTH, schema.DELIVER, missing_size=-1)),
    ("evidence.unreadable", "relay", add_to_fields(ROVER, schema.END, time=2**62)),
    ("evidence.order", "relay", add_to_fields(RELAY, schema.COMMIT, -1, time=-1000 * SECOND)),
    ("evidence.order", "crash", remove_records(EARTH, schema.RESTART)),
    ("delivery.undecided", "relay", remove_records(ROVER, schema.ACCEPT, -1)),
    ("delivery.undecided", "full", remove_records(ROVER, schema.REFUSE, 0)),
    ("delivery.decided_twice", "relay", duplicate_record(ROVER, schema.ACCEPT)),
    ("delivery.unplanned", "relay", add_to_fields(ROVER, schema.ACCEPT, lifetime=1)),
    ("delivery.unplanned", "relay", add_to_fields(ROVER, schema.ACCEPT, created=-1)),
    ("delivery.unaccepted", "relay", add_to_fields(EARTH, schema.DELIVER, -1, count=1)),
    ("delivery.duplicate", "relay", duplicate_record(EARTH, schema.DELIVER)),
    ("delivery.duplicate", "expiry", duplicate_record(ROVER, schema.REPORT)),
    ("delivery.wrong_node", "relay", add_to_fields(ROVER, schema.ACCEPT, destination=-1)),
    ("delivery.wrong_node", "expiry", add_to_fields(ROVER, schema.ACCEPT, report_to=1)),
    ("delivery.outside_lifetime", "relay", add_to_fields(EARTH, schema.DELIVER, time=500 * SECOND)),
    ("delivery.incomplete", "fragment", remove_records(EARTH, schema.STORE, 1)),
    ("delivery.incomplete", "relay", add_to_fields(EARTH, schema.DELIVER, missing_size=1)),
    ("delivery.corrupt", "relay", add_to_fields(EARTH, schema.DELIVER, kind=2)),
    ("delivery.regenerated", "relay", methodcaller("append_record", RELAY, schema.REGENERATE, 1)),
    ("delivery.early_expiry", "expiry", add_to_fields(ROVER, schema.ACCEPT, lifetime=60 * SECOND)),
    ("delivery.overdue", "expiry", keep_expired_copy),
    ("delivery.report_lost", "expiry", remove_records(ROVER, schema.REPORT, 0)),
    ("delivery.false_report", "expiry", add_to_fields(ROVER, schema.REPORT, count=1)),
    ("delivery.lost", "relay", remove_records(EARTH, schema.DELIVER, 0)),
    ("custody.unheld_copy", "relay", duplicate_record(RELAY, schema.RELEASE)),
    ("custody.stored_twice", "relay", duplicate_record(RELAY, schema.STORE)),
    ("custody.transfer_depth", "relay", add_to_fields(RELAY, schema.FORWARD, depth=1)),
    ("custody.depth_rule", "relay", add_to_fields(RELAY, schema.STORE, depth=1)),
    ("custody.reused_id", "relay", add_to_fields(ROVER, schema.FORWARD, 1, custody_id=-1)),
    ("custody.unsent", "relay", remove_records(ROVER, schema.FORWARD, 0)),
    ("custody.premature_signal", "relay", remove_records(RELAY, schema.COMMIT, slice(-1))),
    ("custody.unconfirmed", "relay", remove_records(RELAY, schema.SIGNAL, 0)),
    ("custody.unconfirmed", "relay", add_to_fields(RELAY, schema.SIGNAL, accepted=-1)),
    ("custody.unconfirmed", "relay", add_to_fields(RELAY, schema.SIGNAL, time=60 * SECOND)),
    ("custody.unconfirmed", "crash", remove_records(RELAY, schema.SIGNAL, 0)),
    ("custody.undelivered", "duplicate", add_to_fields(RELAY, schema.DUPLICATE, first=4)),
    ("custody.unreported", "expiry", remove_records(RELAY, schema.EXPIRE, 0)),
    ("custody.unreported", "expiry", remove_records(RELAY, schema.STORE, -1)),
    ("custody.not_recovered", "crash", add_to_fields(RELAY, schema.RECOVER, count=-1)),
    ("custody.not_recovered", "crash", add_to_fields(RELAY, schema.RECOVER, count=1)),
    ("custody.not_recovered", "crash", add_to_fields(RELAY, schema.RECOVER, depth=-1)),
    ("custody.final_holdings", "relay", remove_records(RELAY, schema.RELEASE, 0)),
    ("custody.transit", "relay", forbid_transit),
    ("storage.over_budget", "full", add_to_fields(RELAY, schema.RESERVE, size=120_000)),
    ("storage.over_budget", "full", add_to_fields(RELAY, schema.END, peak_storage=120_000)),
    ("storage.unreserved", "lost_checkpoint", enlarge_unreserved_data),
    ("storage.dropped", "relay", add_to_fields(RELAY, schema.RELEASE, reason=4)),
    ("storage.dropped", "expiry", add_to_fields(RELAY, schema.RELEASE, reason=1)),
    ("delivery.false_report", "expiry", add_to_fields(RELAY, schema.EXPIRE, is_unforwarded=1)),
    ("storage.accounting", "relay", add_to_fields(RELAY, schema.END, peak_storage=-1)),
    ("storage.accounting", "relay", add_to_fields(ROVER, schema.STORE, length=-1)),
    ("storage.accounting", "relay", remove_records(RELAY, schema.RESERVE, 0)),
    ("priority.bulk_first", "priority", extend_bulk_burst),
    ("priority.bulk_first", "priority", extend_bulk_burst_and_clear_masks),
    ("priority.bulk_first", "policy", extend_bulk_burst_and_clear_masks),
    ("priority.bulk_first", "late_expedited", hold_expedited_bundle(RELAY)),
    ("priority.bulk_first", "return", requeue_at_bulk_start),
    ("priority.withheld", "late_expedited", hold_expedited_bundle(-1)),
    ("priority.withheld", "late_expedited", hide_among_longer_waits),
    ("priority.before_repair", "repair", relabel_before_repair),
    ("priority.backdated", "parallel", backdate_client_bulk),
    ("priority.interleaved", "priority", relabel_expedited_burst),
    ("priority.overtaken", "refusal", store_declined_bulk),
    ("priority.unqueued", "priority", remove_records(ROVER, schema.QUEUE)),
    ("priority.mislabeled", "priority", add_to_fields(ROVER, schema.TRANSMIT, priority=1)),
    ("link.wrong_node", "relay", add_to_fields(ROVER, schema.TRANSMIT, link=1)),
    ("link.wrong_node", "relay", add_to_fields(ROVER, schema.RECEIVE, link=-1)),
    ("link.outside_plan", "relay", add_to_fields(EARTH, schema.TRANSMIT, start=-100 * SECOND)),
    ("link.rate", "relay", add_to_fields(ROVER, schema.TRANSMIT, size=1)),
    ("link.rate", "relay", add_to_fields(ROVER, schema.TRANSMIT, last_start=900 * SECOND)),
    ("link.overlap", "relay", duplicate_record(ROVER, schema.TRANSMIT)),
    ("link.acquisition", "handover", add_to_fields(ROVER, schema.TRANSMIT, start=-1)),
    ("link.acquisition", "handover", add_to_fields(EARTH, schema.RECEIVE, first_start=-1)),
    ("link.antennas", "handover", extend_reception_into_handover),
    ("link.outside_contact", "relay", add_to_fields(EARTH, schema.RECEIVE, first_start=-1)),
    ("link.delay", "relay", add_to_fields(EARTH, schema.RECEIVE, arrival=10 * MILLISECOND + 1)),
    ("link.delay", "relay", add_to_fields(EARTH, schema.RECEIVE, arrival=-10 * MILLISECOND - 1)),
    ("link.untransmitted", "relay", remove_records(ROVER, schema.TRANSMIT, 0)),
    ("link.untransmitted", "relay", duplicate_record(RELAY, schema.RECEIVE)),
    ("link.unreceived", "relay", remove_records(RELAY, schema.RECEIVE, 0)),
    ("link.unreceived", "crash", remove_records(RELAY, schema.RECEIVE, -1)),
    ("link.no_downtime", "crash", remove_records(EARTH, schema.RESTART)),
]


def test_every_check_has_an_edit():
    assert {check for check, _, _ in EDITS} == CHECKS.keys() - {"evidence.forced"}  # no record


@pytest.mark.parametrize(("check", "case", "edit"), EDITS, ids=[edit[0] for edit in EDITS])
def test_edit_is_detected(monkeypatch, check, case, edit):
    editor = LedgerEditor(*run_case(case))
    edit(editor)
    assert_violation(editor.audit_ledgers(), check)
    audit_cases.divide_ledgers_at_every_commit(monkeypatch)
    assert_violation(editor.audit_ledgers(), check)


@pytest.mark.parametrize("case", sorted({case for _, case, _ in EDITS}))
def test_sections_change_no_result(monkeypatch, case):
    expected = audit_ledgers(*run_case(case))
    audit_cases.divide_ledgers_at_every_commit(monkeypatch)
    assert audit_ledgers(*run_case(case)) == expected


def test_delay_error_of_one_percent_passes_and_keeps_the_digest():
    editor = LedgerEditor(*run_case("relay"))
    digest = editor.audit_ledgers().digest
    editor.add_to_fields(EARTH, schema.RECEIVE, arrival=10 * MILLISECOND)
    editor.add_to_fields(RELAY, schema.RECEIVE, wall_delay=1)
    summary = editor.audit_ledgers()
    assert summary.has_passed
    assert summary.digest == digest


def test_digest_covers_records_that_no_check_reads():
    editor = LedgerEditor(*run_case("relay"))
    digest = editor.audit_ledgers().digest
    editor.add_to_fields(ROVER, schema.FEEDBACK, expected=1)
    assert editor.audit_ledgers().digest != digest


@pytest.mark.parametrize("ledger_count", [0, 2])
def test_missing_ledgers_fail(ledger_count):
    run_config, ledgers = run_case("relay")
    assert_violation(audit_ledgers(run_config, ledgers[:ledger_count]), "evidence.unreadable")


def test_every_truncation_fails():
    run_config, ledgers = run_case("crash")
    for size in range(0, len(ledgers[RELAY]), schema.ROW_BYTES * 3 // 2):
        summary = audit_ledgers(run_config, [ledgers[ROVER], ledgers[RELAY][:size], ledgers[EARTH]])
        assert all(result.violations for result in summary.promises.values())


@pytest.mark.parametrize("case", ["crash", "expiry", "priority", "duplicate"])
@pytest.mark.filterwarnings("ignore:invalid value encountered in cast")
def test_arbitrary_field_values_raise_no_exception(case):
    random = Random(1)
    digest = audit_ledgers(*run_case(case)).digest
    for _ in range(50):
        editor = LedgerEditor(*run_case(case))
        for _ in range(20):
            rows = random.choice(editor.rows)
            value = random.choice([-(2**63), -1, 0, 1, 2**28, 2**40, 2**63 - 1])
            rows[random.randrange(len(rows)), random.choice([0, *range(2, 12)])] = value
        assert editor.audit_ledgers().digest != digest
