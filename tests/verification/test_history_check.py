import os

import pytest
from msgspec.structs import replace

from tests.support.scenarios import make_run_config
from verification.history_check import records
from verification.history_check.__main__ import parse_options, run_check
from verification.history_check.checker import HistoryChecker
from verification.history_check.light_time import ArrivalBound
from verification.history_check.verdict import is_explained_by_damage
from verification.history_check.workload import (
    MAX_CONTENDED_REQUESTS,
    compute_digest,
    generate_payload,
)

SOURCE, SINK = "ipn:1.9", "ipn:3.9"
ATTEMPT = records.Attempted("a", SOURCE, SINK, SOURCE, 100, 10, "bulk", 500.0, True, 100.0, 0.0)
RECEIPT = records.Accepted("a", "id:0", 5.0, False)
DUPLICATE_RECEIPT = replace(RECEIPT, is_duplicate=True)
CONFLICT = records.KeyReused("a", "KeyConflictError")
SECOND_RECEIPT = records.Accepted("b", "id:1", 6.0, False)
REFUSAL = records.Failed("c", "StorageFullError", "", 0.0, 0.1)
CONTENTION = records.Contended(MAX_CONTENDED_REQUESTS - 1)
DIGEST = compute_digest(generate_payload(ATTEMPT))
DELIVERY = records.Received(1, "id:0", "a", SOURCE, "bulk", DIGEST, (), False, 5.0, 131.0, 1.3)
REREAD = replace(DELIVERY, wall_time=2.0)
REPORT = records.Reported(1, "id:1", 506.5, 6.0)
EXTERNAL = replace(
    ATTEMPT, label="x-1", source="ipn:8.1", destination="ipn:9.1", lifetime=None, uses_tcpcl=True
)
SECOND_EXTERNAL = replace(EXTERNAL, label="x-2")
TRANSFER, SECOND_TRANSFER = (
    records.Transferred(attempt.label, compute_digest(generate_payload(attempt)))
    for attempt in (EXTERNAL, SECOND_EXTERNAL)
)
EXTRACTION = records.Extracted("a", DIGEST)
SESSION = records.SessionOpened()
HISTORY = {
    ("submit", "ipn:8.1"): [EXTERNAL, records.Accepted("x-1", "x-1", 0, False), SECOND_EXTERNAL],
    ("bundles", "ipn:9.1"): [SESSION, TRANSFER, SESSION, TRANSFER, SECOND_TRANSFER],
    ("submit", SOURCE): [
        *(ATTEMPT, RECEIPT, ATTEMPT, DUPLICATE_RECEIPT, CONFLICT),
        *(replace(ATTEMPT, label="b"), SECOND_RECEIPT, replace(ATTEMPT, label="c"), REFUSAL),
    ],
    ("bundles", SINK): [
        *(records.Opened(0), DELIVERY, records.Opened(0), REREAD),
        *(records.Acknowledging(1), records.Acknowledged(1), records.Opened(1)),
    ],
    ("reports", SOURCE): [records.Opened(0), REPORT, CONTENTION],
}


def change_delivery(**changes):
    return {DELIVERY: [replace(DELIVERY, **changes)], REREAD: []}


def remove_bytes(start, end):
    payload = bytearray(generate_payload(ATTEMPT))
    payload[start:end] = bytes(end - start)
    return change_delivery(missing_ranges=((start, end),), digest=compute_digest(payload))


def find_broken_promises(replacements, **options):
    """Check `HISTORY` with each key of `replacements` replaced by a list of events."""
    history = {
        client: [new for event in events for new in replacements.get(event, [event])]
        for client, events in HISTORY.items()
    }
    checker = HistoryChecker(history, **options)
    bound = ArrivalBound(make_run_config([("a", "b", 0, 50), ("b", "c", 100, 150, 1e6, 30)]))
    return {v.promise for v in checker.find_violations(bound.find_earliest_arrival)}


@pytest.mark.parametrize(
    "replacements",
    [
        {},
        remove_bytes(90, 100),
        {DELIVERY: [EXTRACTION], REREAD: []},
        {REPORT: [records.ExtractedReport("id:1")]},
        {CONTENTION: [records.Interrupted("NodeUnreachableError('node a')", 1.0)]},
    ],
)
def test_valid_history_passes(replacements):
    assert find_broken_promises(replacements) == set()


@pytest.mark.parametrize(
    ("promise", "replacements"),
    [
        ("no-loss", {DELIVERY: [], REREAD: []}),
        ("no-loss", {REPORT: []}),
        ("no-loss", {TRANSFER: []}),
        ("at-most-once", {SECOND_TRANSFER: [TRANSFER]}),
        ("at-most-once", {SECOND_TRANSFER: [SESSION, SECOND_TRANSFER, TRANSFER]}),
        ("at-most-once", {REREAD: [REREAD, replace(REREAD, number=2)]}),
        ("at-most-once", {DELIVERY: [records.Saved("a", DIGEST)] * 2, REREAD: []}),
        ("only-accepted", {REREAD: [records.Saved("c", DIGEST)]}),
        ("only-accepted", {REREAD: [records.Saved("unknown", DIGEST)]}),
        ("only-accepted", {REPORT: [REPORT, replace(REPORT, number=2, bundle_id="id:2")]}),
        ("integrity", change_delivery(digest=compute_digest(b""))),
        ("integrity", change_delivery(priority="normal")),
        ("integrity", change_delivery(source=SINK)),
        ("integrity", change_delivery(is_corrupt=True)),
        ("integrity", change_delivery(creation_time=7.0)),
        ("integrity", remove_bytes(89, 100)),
        ("integrity", {SECOND_TRANSFER: [replace(SECOND_TRANSFER, digest=DIGEST)]}),
        ("integrity", {SECOND_TRANSFER: [SESSION, replace(TRANSFER, digest=DIGEST)]}),
        ("integrity", {DELIVERY: [], REREAD: [], CONFLICT: [records.Saved("a", DIGEST)]}),
        ("integrity", {CONFLICT: [replace(EXTRACTION, digest="")]}),
        ("at-most-once", {CONFLICT: [EXTRACTION, EXTRACTION]}),
        ("only-accepted", {CONFLICT: [replace(EXTRACTION, label="c")]}),
        ("report", {CONFLICT: [records.ExtractedReport("id:0", is_corrupt=True)]}),
        ("report", {REPORT: [replace(REPORT, is_corrupt=True)]}),
        ("lifetime", change_delivery(delivery_time=505.1)),
        ("link", change_delivery(delivery_time=129.9)),
        ("link", change_delivery(wall_time=1.1)),
        ("report", {REPORT: [replace(REPORT, expiry_time=505.0)]}),
        ("report", {REPORT: [REPORT, records.Reported(2, "id:0", 506.5, 6.0, False)]}),
        ("report", {REPORT: [replace(REPORT, wall_time=4.8)]}),
        ("report", {REPORT: [REPORT, replace(REPORT, number=2)]}),
        ("report", {REPORT: [], REREAD: [REREAD, replace(REPORT, number=2)]}),
        ("idempotency", {DUPLICATE_RECEIPT: [replace(DUPLICATE_RECEIPT, bundle_id="id:7")]}),
        ("idempotency", {DUPLICATE_RECEIPT: [RECEIPT]}),
        ("idempotency", {DUPLICATE_RECEIPT: [replace(REFUSAL, label="a")]}),
        ("idempotency", {CONFLICT: [replace(CONFLICT, result="Receipt")]}),
        (
            "unique-id",
            {
                SECOND_RECEIPT: [replace(SECOND_RECEIPT, bundle_id="id:0")],
                REPORT: [replace(REPORT, bundle_id="id:0")],
            },
        ),
        ("refusal", {REFUSAL: [replace(REFUSAL, error="KeyConflictError")]}),
        ("exclusivity", {CONTENTION: [records.Contended(MAX_CONTENDED_REQUESTS)]}),
        ("witness", {CONTENTION: [records.Interrupted("RolledBackError('node a')", 1.0)]}),
        ("numbering", change_delivery(number=2)),
        ("numbering", {REREAD: [REREAD, REREAD]}),
        ("numbering", {REREAD: [replace(REREAD, delivery_time=140.0)]}),
        ("acknowledgement", {records.Opened(1): [records.Opened(0)]}),
        ("acknowledgement", {records.Opened(1): [records.Opened(2)]}),
    ],
)
def test_modified_history_breaks_its_promise(promise, replacements):
    assert find_broken_promises(replacements) == {promise}


@pytest.mark.parametrize(("is_corrupt", "expected"), [(True, set()), (False, {"integrity"})])
def test_unmirrored_damage_must_be_declared(is_corrupt, expected):
    replacements = change_delivery(digest=compute_digest(b""), is_corrupt=is_corrupt)
    assert find_broken_promises(replacements, allows_corruption=True) == expected


@pytest.mark.parametrize("allows_corruption", [False, True])
@pytest.mark.parametrize("is_corrupt", [False, True])
def test_reread_differs_only_by_declared_unmirrored_damage(is_corrupt, allows_corruption):
    replacements = {REREAD: [replace(REREAD, digest=compute_digest(b""), is_corrupt=is_corrupt)]}
    expected = set() if is_corrupt and allows_corruption else {"numbering"}
    assert find_broken_promises(replacements, allows_corruption=allows_corruption) == expected


@pytest.mark.parametrize(
    ("creation_time", "delivery_time", "lifetime", "expected_count"),
    [(4, 132, None, 1), (4, 131, None, 0), (5, 132, None, 0), (4, None, 128, 1), (4, None, 126, 0)],
)
def test_later_bulk_bundle_must_not_overtake(
    creation_time, delivery_time, lifetime, expected_count
):
    """The bulk bundle is accepted at 5 s and delivered at 131 s."""
    events = [ATTEMPT, RECEIPT, DELIVERY]
    events.append(replace(ATTEMPT, label="e", priority="expedited", lifetime=lifetime))
    events.append(replace(RECEIPT, label="e", bundle_id="e", creation_time=creation_time))
    if delivery_time:
        events.append(replace(DELIVERY, number=2, label="e", delivery_time=delivery_time))
    violations = HistoryChecker({("bundles", SINK): events}).find_priority_violations()
    assert len(list(violations)) == expected_count


@pytest.mark.parametrize(
    ("counts", "allows_corruption", "expected"),
    [
        ({"delivery.corrupt": 2}, False, True),
        ({"delivery.corrupt": 3}, False, False),
        ({"delivery.corrupt": 3}, True, True),
        ({"delivery.corrupt": 2, "delivery.regenerated": 1}, True, False),
        ({}, True, False),
    ],
)
def test_damage_explains_only_unmirrored_payloads(counts, allows_corruption, expected):
    violations = [{"check": check, "count": count} for check, count in counts.items()]
    assert is_explained_by_damage(violations, 2, allows_corruption=allows_corruption) == expected


def test_event_log_drops_an_incomplete_line(tmp_path):
    path = tmp_path / "events"
    records.EventLog(path).append_events(ATTEMPT, RECEIPT)
    os.truncate(path, path.stat().st_size - 5)
    records.EventLog(path).append_events(DELIVERY)
    assert records.read_events(path) == [ATTEMPT, DELIVERY]


def test_promises_hold_through_kills_and_pauses(tmp_path):
    arguments = [
        "--faults",
        "12",
        "--routes",
        "2",
        "--rate",
        "30",
        "--speed",
        "50",
        "--disk-size",
        "0",
        "--out",
    ]
    result = run_check(parse_options([*arguments, str(tmp_path / "check")]))
    assert result["violations"] == []
    assert sum(result["faults"].values()) == 12


def test_promises_hold_while_an_omitted_host_runs(tmp_path):
    arguments = "--daemons 2 --seed 70 --faults 1 --routes 2 --rate 30 --disk-size 0"
    result = run_check(parse_options([*arguments.split(), "--out", str(tmp_path / "check")]))
    assert result["violations"] == []
    assert result["faults"]["omitted host"] == 1
