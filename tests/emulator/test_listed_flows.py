"""Flows whose submissions come from a list."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import Simulation
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)

CONTACTS = [
    *make_bidirectional_contacts("a", "b", 100, 200),
    *make_bidirectional_contacts("b", "c", 300, 400),
]


def run_list(submissions, **options):
    flows = [make_flow("a", "c", submissions=submissions)]
    return RecordedRun(make_run_config(CONTACTS, flows, **options))


@pytest.mark.parametrize("crashes", [[], [("a", 50, 0), ("b", 250, 5)]])
def test_each_row_is_accepted_and_delivered_with_its_time_and_size(crashes):
    rows = [(1, 200), (1, 200), (1, 9000), (7, 2_500_000), (150, 1)]
    run = run_list(rows, crashes=crashes)
    accepted = run.select_records(schema.ACCEPT)
    assert [(record.created // SECOND, record.size) for record in accepted] == rows
    delivered = {
        sequence: record.size
        for record in run.select_records(schema.DELIVER)
        for sequence in range(record.first, record.first + record.count)
    }
    assert delivered == {index: size for index, (_, size) in enumerate(rows)}
    assert not run.select_records(schema.CORRUPT)


def test_refusal_of_a_large_row_does_not_cover_a_later_small_one():
    run = run_list([(1, 30_000), (2, 60_000), (3, 1000)], storage={"a": 80_000})
    assert [record.first for record in run.select_records(schema.REFUSE)] == [1]
    assert run.sum_field(schema.DELIVER) == 2


def test_each_row_has_its_own_lifetime():
    run = run_list([(1, 500, 1000), (2, 500, 20), (3, 500, 1000)])
    assert [record.first for record in run.select_records(schema.EXPIRE)] == [1]
    assert sorted(record.first for record in run.select_records(schema.DELIVER)) == [0, 2]


def run_before_first_contact(rows, **options):
    """Return the (first, count) of the source's ranges once the link opens."""
    flows = [make_flow("a", "c", submissions=rows)]
    simulation = Simulation(make_run_config(CONTACTS, flows, **options))
    simulation.run_until(100 * SECOND)
    return [(hold.first, hold.count) for hold in simulation.nodes[0].agent.custodian.list_holds()]


def test_small_rows_with_one_lifetime_share_a_range():
    rows = [(1 + index / 10, 100 + index, 5000) for index in range(70)]
    rows += [(9, 300_000, 5000), (9, 10, 5000), (9, 20, 5000), (9, 30, 6000), (9, 0, 6000)]
    expected = [(0, 64), (64, 6), (70, 1), (71, 2), (73, 1), (74, 1)]
    assert run_before_first_contact(rows) == expected


@pytest.mark.parametrize(
    "options", [{"storage": {"b": 100_000}}, {"settings": ["routing.algorithm=sabr"]}]
)
def test_rows_do_not_share_a_range_with_a_small_store_or_another_router(options):
    assert run_before_first_contact([(1, 200), (1, 300)], **options) == [(0, 1), (1, 1)]


def test_rows_of_one_range_have_their_own_records_and_expire_one_by_one():
    rows = [(time, 100 + time, 330) for time in (1, 2, 3, 50, 51)]
    run = run_list(rows, faults=[make_fault("b", "c", 300, 340)])
    stored = run.select_records(schema.STORE, node="b", stream=0)
    assert [(record.count, record.length) for record in stored] == [(1, row[1]) for row in rows]
    assert [record.custody_id - stored[0].custody_id for record in stored] == [0, 1, 2, 3, 4]
    assert [record.first for record in run.select_records(schema.EXPIRE)] == [0, 1, 2]
    assert [record.size for record in run.select_records(schema.DELIVER)] == [150, 151]
    assert audit_ledgers(run.run_config, run.ledgers).has_passed
