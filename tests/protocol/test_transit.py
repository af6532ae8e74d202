"""An eviction moves bundles only to nodes that may store them."""

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from tests.support.priority_cases import make_eviction_run_config
from tests.support.records import RecordedRun


def list_stored_streams(run):
    return {stored.stream for stored in run.select_records(schema.STORE, node="lander")}


def test_node_without_transit_stores_only_its_own_bundles():
    assert list_stored_streams(RecordedRun(make_eviction_run_config(non_transit=()))) != {2}
    run = RecordedRun(make_eviction_run_config())
    assert list_stored_streams(run) == {2}
    summary = audit_ledgers(run.run_config, run.ledgers)
    assert summary.violations == []
    assert summary.bundles.delivered == 3
