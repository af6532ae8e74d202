from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def test_block_that_times_out_in_an_outage_is_not_refused():
    faults = [make_fault("a", "b", 2, 9000)]
    flows = [make_flow("a", "b", size=900_000)]
    run = RecordedRun(
        make_run_config(make_bidirectional_contacts("a", "b", 0, 20_000), flows, faults=faults)
    )
    summary = audit_ledgers(run.run_config, run.ledgers)
    assert run.select_records(schema.CANCEL, is_sender=0)
    assert summary.is_fully_delivered
    assert summary.airtime_s.refused == 0
