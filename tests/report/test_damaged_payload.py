from lighttime.analysis.audit.run_directory import audit_run
from lighttime.ledger import schema
from tests.support import audit_cases
from tests.support.audit_cases import RELAY
from tests.support.commands import run_main


def test_refusal_at_a_node_with_repairs_is_not_blamed_on_storage_alone(tmp_path, capsys):
    editor = audit_cases.LedgerEditor(audit_cases.make_relay_run_config())
    for kind in (schema.REPAIR, schema.DECLINE):
        editor.duplicate_record(RELAY, schema.STORE)
        editor.add_to_fields(RELAY, schema.STORE, kind=kind - schema.STORE)
    ledgers = [rows.tobytes() for rows in editor.rows]
    audit_cases.write_run_directory(tmp_path, editor.run_config, ledgers)
    audit_run(tmp_path)
    assert run_main("explain", tmp_path, f"{editor.run_config.plan.flows[0].name}:0") == 0
    assert "the host had damaged the payload" in capsys.readouterr().out
