"""When a source hands its submissions to routing."""

from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

PASS_START, PASS_END = 3000, 3400


def replay_pass(first_submission_time):
    """Replay a flow that takes a tenth of the link's rate."""
    contacts = make_bidirectional_contacts(
        "a", "b", PASS_START, PASS_END
    ) + make_bidirectional_contacts("a", "b", 6000, 7000)
    count = PASS_END - first_submission_time
    flow = make_flow("a", "b", start=first_submission_time, interval=1, count=count, size=12_500)
    run = RecordedRun(make_run_config(contacts, [flow], payload_mode="virtual"))
    assert run.sum_field(schema.DELIVER) == count
    return run


def count_dispatches(run, start, end):
    return sum(
        start * SECOND <= row.time < end * SECOND for row in run.select_records(schema.ACCEPT)
    )


def test_submissions_behind_a_backlog_are_dispatched_together():
    run = replay_pass(0)
    assert count_dispatches(run, PASS_START + 100, PASS_START + 220) <= 5


def test_submissions_without_a_backlog_leave_before_the_pass_ends():
    run = replay_pass(PASS_START)
    deliveries = run.select_records(schema.DELIVER)
    assert sum(row.count for row in deliveries if row.time > 6000 * SECOND) <= 1
