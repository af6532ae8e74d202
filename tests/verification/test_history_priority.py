import numpy as np
import pytest

from lighttime.ledger import schema
from lighttime.ledger.columns import convert_rows
from lighttime.protocol.bp.header import make_stream
from tests.support.scenarios import make_run_config
from verification.history_check.priority import find_interrupted_bundles


def make_row(time, kind, peer=0):
    row = [time, kind, make_stream(schema.CLIENT_STREAM, 0, 2), 7, 1, 0, 100, peer]
    return row + [0] * (schema.ROW_WIDTH - len(row))


@pytest.mark.parametrize(
    ("node", "time", "expected"),
    [(0, 15, {"client/a/c:7"}), (1, 15, {"client/a/c:7"}), (2, 15, set()), (1, 25, set())],
)
def test_only_a_restart_on_its_hop_interrupts_a_bundle(node, time, expected):
    plan = make_run_config([("a", "b", 0, 50), ("b", "c", 0, 50)]).plan
    rows = [[make_row(10, schema.FORWARD, 1)], [make_row(20, schema.STORE)], []]
    rows[node].append(make_row(time, schema.RESTART))
    ledgers = [convert_rows(np.array(items, "<i8").tobytes()) for items in rows]
    assert find_interrupted_bundles(plan, ledgers.__getitem__) == expected
