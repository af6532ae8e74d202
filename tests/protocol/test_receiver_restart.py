from lighttime.ledger.schema import CANCEL, DELIVER, TIMEOUT, TIMER_CHECKPOINT, TIMER_CUSTODY
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def test_reports_of_a_restarted_receiver_are_not_taken_for_duplicates():
    """The receiver restarts between its first report and the arrival of the repair."""
    run = RecordedRun(
        make_run_config(
            make_bidirectional_contacts("relay", "earth", 0, 10_000, 1e6, 30),
            [make_flow("relay", "earth", size=500_000)],
            faults=[make_fault("relay", "earth", 1, 2)],
            crashes=[("earth", 60, 0)],
        )
    )
    assert run.sum_field(DELIVER) == 1
    assert run.select_records(TIMEOUT, timer=TIMER_CHECKPOINT) == []
    assert run.select_records(CANCEL, is_sender=1) == []


def test_data_claimed_before_a_receiver_restart_is_repaired_in_the_same_session():
    """The claims of both incarnations cover the block together, but neither has all of it."""
    run = RecordedRun(
        make_run_config(
            make_bidirectional_contacts("relay", "earth", 0, 12_000, 1e6, 900),
            [make_flow("relay", "earth", size=500_000)],
            faults=[make_fault("relay", "earth", 31, 32), make_fault("relay", "earth", 1, 2)],
            crashes=[("earth", 1800, 0)],
        )
    )
    assert run.sum_field(DELIVER) == 1
    assert run.select_records(TIMEOUT, timer=TIMER_CUSTODY) == []
