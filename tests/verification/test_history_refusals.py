import numpy as np
import pytest
from msgspec.structs import replace

from lighttime.ledger import schema
from lighttime.ledger.columns import convert_rows
from lighttime.plan.constants import BULK, EXPEDITED
from lighttime.protocol.bp.header import make_stream
from tests.support.scenarios import make_run_config
from verification.history_check import records
from verification.history_check.refusals import RefusalChecker
from verification.history_check.workload import generate_payload

ATTEMPT = records.Attempted("a", "ipn:1.9", "ipn:2.9", "ipn:1.9", 100, 0, "bulk", None, True, 1, 0)
FULL = records.Failed("a", "StorageFullError", "it keeps a reserve", 50.0, 51.0)
DISK_FULL = records.Failed("a", "DiskFullError", "", 50.0, 51.0)
DOWN = records.Failed("a", "NodeDownError", "", 50.0, 51.0)


def make_row(kind, **fields):
    row = [10, kind, *(fields.get(name, 0) for name in schema.FIELDS[kind])]
    return row + [0] * (schema.ROW_WIDTH - len(row))


def make_receipt(creation_time):
    return records.Accepted("b", "id:0", creation_time, False)


def make_flow_acceptance(creation_time):
    return make_row(schema.ACCEPT, count=1, size=700_000, created=creation_time, interval=1)


def make_refusal_row(size, priority=BULK):
    stream = make_stream(schema.CLIENT_STREAM, 0, 1)
    return make_row(schema.REFUSE, stream=stream, size=size, priority=priority)


def list_causes(events, rows, full_intervals, peer_rows=()):
    run_config = make_run_config(
        [("a", "b", 0, 50)],
        storage={"a": 1_000_000},
        crashes=[("a", 20, 10)],
        settings=["max_bundle_size=1000"],
    )
    ledgers = [convert_rows(np.array(items, "<i8").tobytes()) for items in (rows, peer_rows)]
    checker = RefusalChecker(run_config, ledgers.__getitem__, lambda node: full_intervals)
    history = {("submit", ATTEMPT.source): events, ("submit", ATTEMPT.destination): []}
    violations = [*checker.find_violations(history)]
    return ["violation"] * len(violations) + [*checker.cause_counts]


REFUSE = make_refusal_row(100)
STORE, RECOVER, RELEASE = (
    make_row(kind, count=2, length=245_000)
    for kind in (schema.STORE, schema.RECOVER, schema.RELEASE)
)
RESTART = make_row(schema.RESTART)
FLOW_REFUSE = make_row(schema.REFUSE, count=1, size=700_000, created=10, interval=1)


@pytest.mark.parametrize(
    ("events", "rows", "full_intervals", "expected_causes"),
    [
        ([FULL], [STORE, STORE, REFUSE], [], ["full budget"]),
        ([FULL], [STORE, make_row(schema.RESERVE, size=490_000), REFUSE], [], ["full budget"]),
        ([FULL], [STORE, RESTART, RECOVER, STORE, REFUSE], [], ["full budget"]),
        ([FULL], [REFUSE, make_flow_acceptance(10)], [], ["full budget"]),
        ([FULL], [REFUSE, make_flow_acceptance(11)], [], ["violation"]),
        ([FULL], [REFUSE, RESTART, FLOW_REFUSE], [], ["full budget"]),
        ([FULL], [RESTART, REFUSE, FLOW_REFUSE], [], ["violation"]),
        ([FULL], [STORE, REFUSE, STORE], [], ["violation"]),
        ([FULL], [STORE, STORE, RELEASE, REFUSE], [], ["violation"]),
        ([FULL], [STORE, RESTART, RECOVER, REFUSE], [], ["violation"]),
        ([FULL, FULL], [STORE, STORE, REFUSE], [], ["violation", "full budget"]),
        ([FULL], [REFUSE], None, ["violation"]),
        ([DISK_FULL], [REFUSE], None, ["unobserved disk"]),
        ([DISK_FULL], [REFUSE], [(50.4, 50.5)], ["full disk"]),
        ([DISK_FULL], [REFUSE], [(39, 49), (52, 53)], ["violation"]),
        ([FULL], [REFUSE], [(50.4, 50.5)], ["violation"]),
        ([make_receipt(19), DOWN, make_receipt(31)], [], [], ["scripted crash"]),
        ([make_receipt(19), FULL, make_receipt(31)], [], [], ["violation"]),
        ([DOWN, make_receipt(19)], [], [], ["violation"]),
        ([make_receipt(31), DOWN], [STORE, STORE, REFUSE], [(50.4, 50.5)], ["violation"]),
    ],
)
def test_refusal_needs_a_full_or_down_node(events, rows, full_intervals, expected_causes):
    assert list_causes([ATTEMPT, *events], rows, full_intervals) == expected_causes


def test_external_refusal_has_the_size_of_the_whole_bundle():
    attempt = replace(ATTEMPT, label="a-1", uses_tcpcl=True)
    refusal = records.Failed("a-1", "No Resources", "", 50.0, 51.0)
    rows = [STORE, STORE, make_refusal_row(len(generate_payload(attempt)))]
    assert list_causes([attempt, refusal], rows, []) == ["full budget"]


def test_undelivered_expedited_submission_justifies_no_refusal():
    stream = make_stream(schema.CLIENT_STREAM, 1, 0)
    fields = {"count": 1, "size": 510_000, "lifetime": 1, "priority": EXPEDITED}
    peer_rows = [make_row(schema.ACCEPT, stream=stream, **fields)]
    assert list_causes([ATTEMPT, FULL], [STORE, REFUSE], [], peer_rows) == ["violation"]
