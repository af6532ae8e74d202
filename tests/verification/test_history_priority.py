import numpy as np
import pytest
from msgspec.structs import replace

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import Simulation
from lighttime.ledger import schema
from lighttime.ledger.columns import convert_rows, view_rows
from lighttime.plan.constants import EXPEDITED, SECOND
from lighttime.protocol.bp.header import make_stream
from lighttime.store.memory import MemoryStore
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from tests.verification.test_history_check import ATTEMPT, DELIVERY, RECEIPT, SINK
from verification.history_check.checker import HistoryChecker
from verification.history_check.priority import find_reordered_bundles


def make_row(time, kind, sequence=0, peer=0):
    stream = make_stream(schema.CLIENT_STREAM, 0, 2)
    row = [time * SECOND, kind, stream, sequence, 1, 0, 100, peer]
    return row + [0] * (schema.ROW_WIDTH - len(row))


@pytest.mark.parametrize(
    ("node", "restart_time", "store_time", "is_loss_explained"),
    [
        (0, 105, 110, True),
        (1, 105, 110, True),
        (2, 105, 110, False),  # not on the hop
        (1, 115, 110, False),
        (1, 99, 110, True),  # the node ran on after its last commit
        (1, 50, 110, False),
        (1, 105, 300, True),
        (1, 105, 400, False),  # the repair is overdue
        (1, 490, 1050, True),  # the repair needs the next contact
        (1, 490, 1400, False),
        (1, 1450, 1510, False),  # bundle 7 has arrived
    ],
)
def test_restart_excuses_a_reordering_only_until_the_repair_is_due(
    node, restart_time, store_time, is_loss_explained
):
    """Bundle 7 leaves node a at 100 s, and node b stores it at 1,500 s."""
    contacts = make_bidirectional_contacts("a", "b", 0, 500, 1e6, 1) + make_bidirectional_contacts(
        "a", "b", 1000, 2000, 1e6, 1
    )
    run_config = make_run_config(contacts + make_bidirectional_contacts("b", "c", 0, 2000))
    stores = [make_row(store_time, schema.STORE, 8), make_row(1500, schema.STORE, 7)]
    rows = [[make_row(100, schema.FORWARD, 7, 1)], stores, []]
    rows[node].append(make_row(restart_time, schema.RESTART))
    ledgers = [convert_rows(np.array(sorted(items), "<i8").tobytes()) for items in rows]
    expected = {"client/a/c:7": {"client/a/c:8"}} if is_loss_explained else {}
    assert find_reordered_bundles(run_config, ledgers.__getitem__) == expected


def test_correct_run_reorders_a_bundle_that_was_forwarded_after_the_time_of_a_restart():
    """Node b is killed at 10.5 s, while the bundle of 10 s is on its way."""
    flow = make_flow("a", "b", count=4, interval=5, priority=EXPEDITED)
    run_config = make_run_config(make_bidirectional_contacts("a", "b", 0, 2000, 1e6, 3), [flow])
    simulation = Simulation(run_config, [MemoryStore(), MemoryStore()])
    simulation.run_until(10_500 * SECOND // 1000)
    simulation.restart_node(1)
    simulation.run_until(run_config.plan.end)
    ledgers = simulation.close()
    assert not audit_ledgers(run_config, ledgers).violations
    sender, receiver = map(view_rows, ledgers)
    (restart_time,) = receiver[receiver[:, 1] == schema.RESTART, 0]
    forward_time = sender[(sender[:, 1] == schema.FORWARD) & (sender[:, 3] == 2), 0][0]
    assert restart_time < forward_time < restart_time + 6 * SECOND
    sequences = receiver[receiver[:, 1] == schema.DELIVER, 3].tolist()
    assert sequences.index(3) < sequences.index(2)


@pytest.mark.parametrize(("passing_id", "expected_count"), [(RECEIPT.bundle_id, 0), ("other", 1)])
def test_interrupted_bundle_is_judged_against_all_other_bulk(passing_id, expected_count):
    events = [ATTEMPT, RECEIPT, DELIVERY, replace(ATTEMPT, label="e", priority="expedited")]
    events.append(replace(RECEIPT, label="e", bundle_id="e", creation_time=4))
    events.append(replace(DELIVERY, number=2, label="e", delivery_time=132))
    checker = HistoryChecker({("bundles", SINK): events})
    assert len(list(checker.find_priority_violations({"e": {passing_id}}))) == expected_count
