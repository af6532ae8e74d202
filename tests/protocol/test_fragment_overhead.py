"""Fragment overhead at a source that one submission nearly fills."""

import json

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import EXPEDITED
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from tests.support.scenarios import both_ways, make_flow, make_run_config

LONG_PASS = both_ways("a", "b", 1000, 2000)
SHORT_PASSES = [
    contact for start in range(100, 2000, 100) for contact in both_ways("a", "b", start, start + 1)
]


def count_deliveries(run_config):
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert not summary.violations
    return summary.bundles.delivered


def make_backlog(source, destination, sizes):
    rows = [(0, size) for size in sizes]
    return make_flow(source, destination, submissions=rows, is_backlog=True)


def make_nearly_full_run_config(contacts, storage):
    flows = [make_backlog("a", "b", [970_000]), make_backlog("a", "b", [1000] * 8)]
    return make_run_config(contacts, flows, storage={"a": 1_000_000, **storage})


CASES = pytest.mark.parametrize(
    ("contacts", "storage"),
    [
        (LONG_PASS, {}),
        (LONG_PASS, {"b": 10_000_000}),
        (SHORT_PASSES + both_ways("a", "b", 3000, 3010), {}),
    ],
    ids=["unlimited neighbor", "limited neighbor", "short passes"],
)


@CASES
def test_backlog_that_fits_without_the_overhead_is_delivered(contacts, storage):
    assert count_deliveries(make_nearly_full_run_config(contacts, storage)) == 9


@CASES
def test_saved_plan_of_an_earlier_release_keeps_its_storage_budget(tmp_path, contacts, storage):
    save_run_config(make_nearly_full_run_config(contacts, storage), tmp_path)
    manifest_path = tmp_path / "replay.json"
    manifest = json.loads(manifest_path.read_text()) | {"format_version": 2}  # without checksums
    manifest["plan"].pop("overhead_sources", None)
    manifest_path.write_text(json.dumps(manifest))
    (tmp_path / "checksums.json").unlink()
    assert count_deliveries(load_run_config(tmp_path)) == 9


def test_source_with_unlimited_neighbors_keeps_its_free_storage_for_alarms():
    alarms = make_flow("a", "b", size=200, count=3, start=100, priority=EXPEDITED)
    flows = [make_flow("a", "b", size=977_000), alarms]
    assert count_deliveries(make_run_config(LONG_PASS, flows, storage={"a": 1_000_000})) == 4
