"""Which recorded failures explain a regeneration of payloads."""

import pytest

from lighttime.analysis.audit import run_directory
from lighttime.analysis.summary import format_verdict
from lighttime.ledger import schema
from tests.analysis.test_audit_tampering import run_case
from tests.support import audit_cases
from tests.support.audit_cases import EARTH, RELAY, ROVER, LedgerEditor


def regenerate_payloads(cause):
    return RELAY, schema.REGENERATE, 20_000, ROVER, cause


def record_failure(node, cause=schema.FAILED_PROCESS, peer=-1):
    return node, schema.FAILURE, peer, cause


IN_TRANSIT = regenerate_payloads(schema.LOST_IN_TRANSIT)
AT_RECEIVER = regenerate_payloads(schema.LOST_AT_RECEIVER)
RESTARTS = [record_failure(ROVER), record_failure(RELAY)]
UNEXPLAINED = {"delivery.regenerated"}
CASES = [
    ([IN_TRANSIT], UNEXPLAINED),
    ([IN_TRANSIT, record_failure(ROVER)], set()),
    ([IN_TRANSIT, record_failure(RELAY)], set()),
    ([IN_TRANSIT, record_failure(EARTH)], UNEXPLAINED),
    ([IN_TRANSIT, record_failure(RELAY, schema.FAILED_CONNECTION, ROVER)], set()),
    ([IN_TRANSIT, record_failure(RELAY, schema.FAILED_CONNECTION, EARTH)], UNEXPLAINED),
    ([IN_TRANSIT, record_failure(ROVER, schema.FAILED_CONNECTION, RELAY)], set()),
    ([IN_TRANSIT, record_failure(ROVER, schema.FAILED_CONNECTION, EARTH)], UNEXPLAINED),
    ([IN_TRANSIT, record_failure(EARTH, schema.FAILED_CONNECTION, RELAY)], UNEXPLAINED),
    ([record_failure(RELAY, schema.FAILED_STORE), IN_TRANSIT], UNEXPLAINED),
    ([record_failure(RELAY), AT_RECEIVER], set()),
    ([record_failure(RELAY, schema.FAILED_STORE), AT_RECEIVER], set()),
    ([AT_RECEIVER, record_failure(RELAY)], UNEXPLAINED),
    ([record_failure(ROVER), AT_RECEIVER], UNEXPLAINED),
    ([*RESTARTS, regenerate_payloads(schema.LOST_UNSENT)], UNEXPLAINED),
    ([*RESTARTS, regenerate_payloads(99)], UNEXPLAINED),
    ([*RESTARTS, regenerate_payloads(schema.LOST_DAMAGED)], {"delivery.corrupt"}),
    ([record_failure(RELAY, peer=3)], {"evidence.invalid_field"}),
]


def edit_ledgers(records):
    editor = LedgerEditor(*run_case("relay"))
    for record in records:
        editor.append_record(*record)
    return editor


@pytest.mark.parametrize(("records", "expected_checks"), CASES)
def test_regeneration_needs_a_matching_failure(records, expected_checks):
    summary, undisturbed = edit_ledgers(records).audit_ledgers(), edit_ledgers([]).audit_ledgers()
    assert audit_cases.list_failed_checks(summary) == expected_checks
    assert summary.digest == undisturbed.digest
    assert (summary == undisturbed) == (not expected_checks)
    assert ("Every byte was delivered" in format_verdict(summary)) == (not expected_checks)


@pytest.mark.parametrize("restarted_node", [ROVER, EARTH])
def test_failure_is_found_in_the_result_of_another_task(tmp_path, monkeypatch, restarted_node):
    monkeypatch.setattr(run_directory, "TASK_SIZE", 1)
    editor = edit_ledgers([IN_TRANSIT, IN_TRANSIT, record_failure(restarted_node)])
    ledgers = [rows.tobytes() for rows in editor.rows]
    audit_cases.write_run_directory(tmp_path, editor.run_config, ledgers)
    counts = [violation.count for violation in run_directory.summarize_run(tmp_path).violations]
    assert counts == ([] if restarted_node == ROVER else [2])
