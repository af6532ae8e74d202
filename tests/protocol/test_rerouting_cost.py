"""What an event costs late binding must not grow with the backlog that it affects."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, NORMAL, SECOND
from lighttime.protocol.routing.search import RouteSearch
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)

EVENT_START, EVENT_END = 900 * SECOND, 2500 * SECOND
# In each case, the first pass carries a few bundles at most, and "other" takes the backlog later.
CASES = {
    "silence": ([], [make_fault("relay", "a")]),
    "missed_contact": ([], [make_fault("a", "relay", announced=True)]),
    "overbooking": (
        [make_flow("a", "b", start=950, size=100_000, count=6, interval=5, priority=NORMAL)],
        [],
    ),
}


def measure_event(monkeypatch, case, bundle_count):
    """Return the source's routing records and all searches during the first pass."""
    flows, faults = CASES[case]
    contacts = [
        *make_bidirectional_contacts("a", "relay", 1000, 1600, 8000),
        *make_bidirectional_contacts("relay", "b", 2600, 2900),
        *make_bidirectional_contacts("a", "other", 3000, 4000, 1e8),
        *make_bidirectional_contacts("other", "b", 5000, 6000, 1e8),
    ]
    # Different sizes keep the bundles from forming ranges.
    submissions = [(index / 10, 20_000 + index % 7) for index in range(bundle_count)]
    backlog = make_flow("a", "b", priority=BULK, submissions=submissions)
    # Reserved submissions, of which a plan has at most 2,000, are routed one by one.
    options = {"faults": faults, "settings": ["routing.planner=none"], "payload_mode": "virtual"}
    run_config = make_run_config(contacts, [backlog, *flows], **options)
    searches = []
    find_route = RouteSearch.find_route

    def count_search(*arguments, **options):
        searches.append(arguments)
        return find_route(*arguments, **options)

    def drive_simulation(simulation):
        simulation.run_until(EVENT_START)
        with monkeypatch.context() as patcher:
            patcher.setattr(RouteSearch, "find_route", count_search)
            simulation.run_until(EVENT_END)

    run = RecordedRun(run_config, drive_simulation=drive_simulation)
    assert (
        len({record.first for record in run.select_records(schema.QUEUE, stream=0)}) == bundle_count
    )
    assert run.sum_field(schema.DELIVER, stream=0) == bundle_count
    changes = run.select_records(schema.ROUTE, node="a")
    assert any(EVENT_START < record.time < EVENT_END for record in changes)
    records = [*changes, *run.select_records(schema.QUEUE, node="a")]
    return sum(EVENT_START < record.time < EVENT_END for record in records), len(searches)


@pytest.mark.parametrize("case", CASES)
def test_records_and_searches_do_not_grow_with_the_backlog(monkeypatch, case):
    record_count, search_count = measure_event(monkeypatch, case, 100)
    large_record_count, large_search_count = measure_event(monkeypatch, case, 1000)
    assert large_record_count <= record_count < 100
    assert large_search_count <= search_count
