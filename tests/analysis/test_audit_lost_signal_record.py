import numpy as np
import pytest

from lighttime.ledger import schema
from tests.support.audit_cases import (
    RELAY,
    LedgerEditor,
    get_column_index,
    list_failed_checks,
    make_relay_run_config,
)
from tests.support.scenarios import make_flow


def derive_row(row, kind, **fields):
    row = row.copy()
    for name, value in {"kind": kind, **fields}.items():
        row[get_column_index(kind, name)] = value
    return row


@pytest.mark.parametrize("is_received_again", [True, False])
@pytest.mark.parametrize("is_killed", [True, False])
def test_signal_record_may_be_missing_only_if_a_killed_incarnation_had_the_transfer(
    is_received_again, is_killed
):
    """The relay restarts twice where its ledger had the signal; the first restart is scripted."""
    editor = LedgerEditor(make_relay_run_config([make_flow("rover", "earth")]))
    rows = editor.rows[RELAY]
    index = editor.find_rows(RELAY, schema.SIGNAL)[0]
    store = rows[editor.find_rows(RELAY, schema.STORE)[0]]
    store = derive_row(store, schema.STORE, time=rows[index, 0])
    commit = rows[index - 1]
    recover = derive_row(store, schema.RECOVER, peer=-1)
    inserted = [derive_row(commit, schema.RESTART, incarnation=1, scripted=1), recover]
    inserted += [derive_row(store, schema.MERGE)] * is_received_again
    restart = derive_row(commit, schema.RESTART, incarnation=2, scripted=not is_killed)
    inserted += [commit, restart, recover]
    editor.rows[RELAY] = np.vstack([rows[:index], *inserted, rows[index + 1 :]])
    is_confirmed = "custody.unconfirmed" not in list_failed_checks(editor.audit_ledgers())
    assert is_confirmed == (is_received_again and is_killed)
