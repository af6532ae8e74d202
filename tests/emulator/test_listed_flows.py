"""Flows whose submissions come from a list."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from tests.support.records import RecordedRun
from tests.support.scenarios import both_ways, make_flow, make_run_config

CONTACTS = [*both_ways("a", "b", 100, 200), *both_ways("b", "c", 300, 400)]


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
