"""The first custodian of a backlog counts as its source in an expiry report."""

from dataclasses import replace

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.backlog import convert_to_backlog
from lighttime.scenario.resolve import build_run_config
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def test_report_of_a_returned_backlog_bundle_states_that_it_was_forwarded():
    common = [
        *make_bidirectional_contacts("orbiter", "relay", 100, 400),
        *make_bidirectional_contacts("orbiter", "relay", 1000, 1400),
    ]
    common += make_bidirectional_contacts("rover", "orbiter", 5000, 5600)
    scenario = make_scenario(
        [*common, *make_bidirectional_contacts("relay", "earth", 800, 900)],
        [make_flow("rover", "earth", submissions=[(0, 64_000)], lifetime=3600)],
        plan_updates=[
            (600, [*common, *make_bidirectional_contacts("orbiter", "earth", 2000, 2100)]),
            (1800, common),
        ],
    )
    flows = [convert_to_backlog(scenario.plan.flows[0], 0)]
    run = RecordedRun(build_run_config(replace(scenario, plan=replace(scenario.plan, flows=flows))))
    assert run.sum_field(schema.STORE, node="orbiter", stream=0) == 2
    (expiry,) = run.select_records(schema.EXPIRE, node="orbiter")
    assert not expiry.is_unforwarded
    assert audit_ledgers(run.run_config, run.ledgers).violations == []
