"""A ROUTE record applies to the bundles that wait in its queue, and to no others."""

from functools import partial
from types import SimpleNamespace

import numpy as np

from lighttime.analysis.explain.bundle import explain_bundle
from lighttime.analysis.explain.decisions import list_decisions
from lighttime.analysis.tables import Table
from lighttime.ledger import schema
from lighttime.ledger.schema import FORWARD, QUEUE, RELEASE, RESTART, ROUTE
from tests.report.test_explain import assert_events
from tests.support.finished_runs import create_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)

DEFAULTS = dict.fromkeys(("time", "stream", "offset", "first", "projected_arrival", "basis"), 0)
DEFAULTS |= {"count": 1, "length": 10, "peer": 1, "reason": 0, "queue": 1}
HELD, RETRY = ({"reason": reason} for reason in (schema.HELD_NEIGHBOR_FULL, schema.QUEUED_RETRY))


def apply_routes(function, *records):
    rows = [(kind, DEFAULTS | fields | {"row": row}) for row, (kind, fields) in enumerate(records)]

    def select_kind(kind, _node=0):
        selected = [fields for other, fields in rows if other == kind]
        return Table(
            **{name: np.array([row[name] for row in selected], np.int64) for name in rows[0][1]}
        )

    return function(SimpleNamespace(read_records=select_kind), 0, select_kind)


def test_route_applies_only_during_a_wait_in_its_queue():
    records = [
        (ROUTE, {}),
        (QUEUE, {}),
        (ROUTE, {"queue": 2}),
        (ROUTE, {"peer": 2}),
        (QUEUE, {"queue": 2}),
        (ROUTE, {}),
        (ROUTE, {"queue": 2, "peer": 3}),
        (FORWARD, {}),
        (ROUTE, {"queue": 2}),
        (QUEUE, {"queue": 3}),
        (RESTART, {}),
        (ROUTE, {"queue": 3}),
        (QUEUE, {}),
        (RELEASE, {}),
        (ROUTE, {}),
    ]
    decisions = apply_routes(partial(list_decisions, sequence=0), *records)
    assert decisions.row.tolist() == [1, 3, 4, 6, 9, 12]
    assert decisions.peer.tolist() == [1, 2, 1, 3, 1, 1]


def test_route_applies_once_to_a_bundle_of_a_range_that_leaves_in_parts():
    records = [(QUEUE, {"count": 5}), (ROUTE, {}), (FORWARD, {"count": 2}), (ROUTE, {})]
    assert apply_routes(partial(list_decisions, sequence=0), *records).row.tolist() == [0, 1]


def test_credit_for_other_bundles_does_not_interrupt_a_wait_for_storage():
    records = [(QUEUE, {}), *[(ROUTE, HELD), (ROUTE, RETRY)] * 3, (FORWARD, {})]
    assert apply_routes(partial(list_decisions, sequence=0), *records).row.tolist() == [0, 1, 6]


def test_explain_shows_the_next_hop_that_a_queue_takes_after_a_missed_contact(tmp_path):
    hops = [("a", "first", 100), ("first", "b", 500), ("a", "second", 900), ("second", "b", 1500)]
    contacts = [
        row
        for *ends, start in hops
        for row in make_bidirectional_contacts(*ends, start, start + 100)
    ]
    faults = [make_fault("a", "first", announced=True)]
    run = create_run(tmp_path, make_run_config(contacts, [make_flow("a", "b")], faults=faults))
    assert run.read_records(QUEUE, 0).peer.tolist() == [1]
    assert_events(
        explain_bundle(run, "flow0:0"),
        ("a", "routed to first"),
        ("a", "rerouted to second"),
        ("a", "sent to second"),
    )
