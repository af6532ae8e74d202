"""A node that is restored without its payload file generates the bytes that it will need."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import Simulation
from lighttime.ledger import schema
from lighttime.ledger.columns import view_rows
from lighttime.plan.constants import EXPEDITED, SECOND
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

FLOW_SIZE = 150_000


def make_chain_run_config(contact_start_s, crashes):
    contacts = make_bidirectional_contacts(
        "a", "b", contact_start_s, 10_000
    ) + make_bidirectional_contacts("b", "c", 0, 10_000)
    flow = make_flow("a", "c", count=3, size=FLOW_SIZE // 3, priority=EXPEDITED)
    return make_run_config(contacts, [flow], crashes=crashes)


def run_with_restored_source(run_config, end_time_s):
    """Check the audit of the run, and return the source's ledger rows."""
    simulation = Simulation(run_config)
    simulation.run_until(end_time_s * SECOND)
    store = simulation.stores[0]
    store.write_payload(0, bytes(store.get_payload_size()), mirrored=False)
    simulation.nodes[0].record_failure(-1, schema.FAILED_PROCESS)
    simulation.nodes[0].restore_payloads()
    simulation.run_until(run_config.plan.end)
    ledgers = simulation.close()
    summary = audit_ledgers(run_config, ledgers)
    assert (summary.violations, summary.bundles.delivered) == ([], 3)
    return view_rows(ledgers[0])


def sum_regenerated_sizes(rows):
    return rows[rows[:, 1] == schema.REGENERATE, 2].sum()


@pytest.mark.parametrize("end_time_s", [150, 250, 350])
def test_restore_before_during_or_after_a_downtime_leaves_intact_payloads(end_time_s):
    rows = run_with_restored_source(make_chain_run_config(500, [("a", 200, 100)]), end_time_s)
    assert sum_regenerated_sizes(rows) == FLOW_SIZE


def test_crash_that_reverts_restored_releases_finds_their_payloads():
    run_config = make_chain_run_config(0, [("a", 200, 100), ("a", 300.001, 100)])
    rows = run_with_restored_source(run_config, 150)
    assert rows[rows[:, 1] == schema.RECOVER, 4].sum() == 2 * 3
    assert sum_regenerated_sizes(rows) == FLOW_SIZE  # after the first crash only
