"""Fragment overhead at a source that one submission nearly fills."""

import json

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

LONG_PASS = make_bidirectional_contacts("a", "b", 1000, 2000)
SHORT_PASSES = [
    contact
    for start in range(100, 2000, 100)
    for contact in make_bidirectional_contacts("a", "b", start, start + 1)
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
        (SHORT_PASSES + make_bidirectional_contacts("a", "b", 3000, 3010), {}),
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
    manifest["plan"].pop("fragment_count_limits")
    manifest_path.write_text(json.dumps(manifest))
    (tmp_path / "checksums.json").unlink()
    assert count_deliveries(load_run_config(tmp_path)) == 9


def test_source_with_unlimited_neighbors_keeps_its_free_storage_for_alarms():
    alarms = make_flow("a", "b", size=200, count=3, start=100, priority=EXPEDITED)
    flows = [make_flow("a", "b", size=977_000), alarms]
    assert count_deliveries(make_run_config(LONG_PASS, flows, storage={"a": 1_000_000})) == 4


def test_backlog_spends_the_overhead_that_fits_to_pass_a_full_neighbor():
    flows = [
        make_backlog("a", "b", [191_125]),
        make_backlog("a", "b", [2406] * 2),
        make_flow("b", "a", size=10_000, count=17),
    ]
    storage = {"a": 200_000, "b": 200_000}
    contacts = make_bidirectional_contacts("a", "b", 100, 100_000)
    assert count_deliveries(make_run_config(contacts, flows, storage=storage)) == 20


@pytest.mark.xfail(strict=True, reason="journal/bugs/fragment-overhead.md")
def test_source_with_an_empty_limited_neighbor_keeps_its_free_storage_for_alarms():
    alarms = make_flow("a", "b", size=200, count=3, start=100, priority=EXPEDITED)
    flows = [make_flow("a", "b", size=977_000), alarms]
    storage = {"a": 1_000_000, "b": 10_000_000}
    assert count_deliveries(make_run_config(LONG_PASS, flows, storage=storage)) == 4


def test_leading_fragments_leave_storage_for_rows_at_their_destination():
    flows = [
        make_backlog("a", "b", [1000] + [64_000] * 15),
        make_backlog("b", "a", [64_000] * 15),
        make_backlog("a", "a", [24_500]),
    ]
    run_config = make_run_config(LONG_PASS, flows, storage={"a": 1_000_000, "b": 1_000_000})
    assert count_deliveries(run_config) >= 2


@pytest.mark.xfail(strict=True, reason="journal/bugs/leading-fragments-slow-exchange.md")
def test_opposing_backlogs_of_unequal_rows_arrive_within_their_lifetimes():
    groups = [
        ("ab", NORMAL, 18_000, [(558, 7043), (105, 14_046), (85, 624), (55, 34_627), (25, 44_622)]),
        ("ab", NORMAL, 864_000, [(828, 24_522), (585, 49_178), (329, 4347), (76, 43_432)]),
        ("ab", BULK, 18_000, [(785, 33_141), (445, 1929), (295, 8038), (164, 16_070)]),
        (
            "ba",
            NORMAL,
            18_000,
            [
                (953, 18_001),
                (786, 3885),
                (598, 9961),
                (508, 16_470),
                (439, 11_321),
                (199, 22_315),
                (165, 13_298),
            ],
        ),
    ]
    flows = [
        make_flow(
            *path,
            submissions=[(-age, size) for age, size in rows],
            is_backlog=True,
            priority=priority,
            lifetime=lifetime,
        )
        for path, priority, lifetime, rows in groups
    ]
    contacts = [
        contact
        for start in range(100, 100_000, 5000)
        for contact in make_bidirectional_contacts("a", "b", start, start + 1500, 256_000, 240)
    ]
    run_config = make_run_config(contacts, flows, storage={"a": 300_000, "b": 100_000})
    assert count_deliveries(run_config) == 20
