"""Derived bundle sizes, and blocks that grow with a backlog."""

from dataclasses import replace

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import EXPEDITED
from lighttime.plan.fragments import BASE_BUNDLE_SIZE
from lighttime.protocol.ltp.parameters import BLOCK_GROWTH_TABLE, MAX_BLOCK_SIZE
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from lighttime.tuner.search.targets import build_target_config, list_target_changes
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
    make_scenario,
)

PASS_STARTS = range(6000, 36_000, 6000)
END = 40_000
FILES = make_flow("satellite", "center", count=12, size=300_000_000, interval=1700)
PACKETS = make_flow("satellite", "center", count=20_000, size=100_000, interval=1)


def list_contacts(loss=0.001, duration=500, rate=3e8):
    contacts = make_bidirectional_contacts("station", "center", 0, END, 1e9, 0.02)
    for start in PASS_STARTS:
        contacts += make_bidirectional_contacts(
            "satellite", "station", start, start + duration, rate, 0.005, loss
        )
    return contacts


def make_config(flows, contacts=None, **options):
    return make_run_config(contacts or list_contacts(), flows, payload_mode="virtual", **options)


def remove_growth(run_config):
    tables = dict(run_config.routing_tables)
    del tables[BLOCK_GROWTH_TABLE]
    return replace(run_config, routing_tables=tables)


def run_audited(run_config):
    run = RecordedRun(run_config)
    summary = audit_ledgers(run_config, run.ledgers)
    assert summary.has_passed
    assert summary.bytes.delivered == summary.bytes.offered
    return run


def get_max_length(run):
    return max(record.length for record in run.select_records(schema.STORE))


def list_block_sizes(run):
    sizes = {}
    for record in run.select_records(schema.FORWARD, node="satellite"):
        sizes[record.session] = sizes.get(record.session, 0) + record.count * record.length
    return list(sizes.values())


def compute_mean_latency(run):
    flow = run.run_config.plan.flows[0]
    records = run.select_records(schema.DELIVER)
    total = sum(
        record.time - flow.get_time(sequence)
        for record in records
        for sequence in range(record.first, record.first + record.count)
    )
    return total / sum(record.count for record in records)


@pytest.mark.parametrize("loss", [0, 0.001, 0.01])
def test_large_files_take_large_bundles_at_under_one_percent_of_latency(loss):
    contacts, flows = list_contacts(loss), [FILES | {"count": 4, "interval": 5100}]
    derived = run_audited(make_config(flows, contacts))
    stated = make_config(flows, contacts, settings=["max_bundle_size=1 MB"])
    base = run_audited(remove_growth(stated))
    assert get_max_length(base) == BASE_BUNDLE_SIZE
    assert get_max_length(derived) >= 32 * BASE_BUNDLE_SIZE
    assert compute_mean_latency(derived) <= 1.01 * compute_mean_latency(base)


@pytest.mark.parametrize("loss", [0, 0.001, 0.05])
def test_backlog_takes_fewer_blocks_at_under_one_percent_of_latency(loss):
    run_config = make_config([PACKETS | {"count": 6000}], list_contacts(loss))
    grown, base = run_audited(run_config), run_audited(remove_growth(run_config))
    assert max(list_block_sizes(base)) <= MAX_BLOCK_SIZE
    assert 3 * len(list_block_sizes(grown)) < len(list_block_sizes(base))
    assert compute_mean_latency(grown) <= 1.01 * compute_mean_latency(base)


@pytest.mark.parametrize(
    "options",
    [
        {"settings": ["ltp.block_size=4 MB"]},
        {"settings": ["custody.partial_blocks=false"]},
        {"settings": ["routing.algorithm=sabr"]},
        {"storage": {"station": 200_000_000}},
    ],
)
def test_blocks_keep_their_base_size(options):
    run = run_audited(make_config([PACKETS | {"count": 1000}], **options))
    assert max(list_block_sizes(run)) <= MAX_BLOCK_SIZE


def test_bundles_without_slack_take_smaller_blocks():
    flow = PACKETS | {"count": 1000, "interval": 0.01}
    relaxed, urgent = (
        max(list_block_sizes(run_audited(make_config([flow | {"lifetime": lifetime}]))))
        for lifetime in (END, 6040)
    )
    assert urgent < 2 * MAX_BLOCK_SIZE < relaxed / 10


PERMANENT_CHAIN = make_bidirectional_contacts(
    "satellite", "a", 0, END, 1e8
) + make_bidirectional_contacts("a", "center", 0, END, 1e8)
DISTANT_CHAIN = [
    *make_bidirectional_contacts("satellite", "station", 0, END, 1e8, 840, 0.0001),
    *make_bidirectional_contacts("station", "center", 0, END, 1e9),
]
THIN_FALLBACK = [
    *make_bidirectional_contacts("satellite", "backup", 30_000, 30_200, 2e6),
    *make_bidirectional_contacts("backup", "center", 0, END, 1e9, 0.02),
]


@pytest.mark.parametrize(
    ("flow", "contacts", "options"),
    [
        (FILES, list_contacts() + THIN_FALLBACK, {}),
        (FILES, list_contacts(), {"storage": {"station": 100_000_000}}),
        (FILES, list_contacts(duration=2), {}),
        (FILES, [item for item in list_contacts() if item[1] != "satellite"], {}),
        (FILES, PERMANENT_CHAIN, {}),
        (FILES | {"deadline": 5000}, list_contacts(), {}),
        (FILES | {"size": 4_000_000_000, "count": 24, "interval": 100}, list_contacts(), {}),
        (FILES, DISTANT_CHAIN, {}),
        (FILES | {"green_size": 1000}, list_contacts(), {}),
    ],
    ids=[
        "fallback",
        "store",
        "passes",
        "one-way",
        "prompt",
        "deadline",
        "overload",
        "repair",
        "green",
    ],
)
def test_bundles_keep_their_base_size(flow, contacts, options):
    plan = make_config([flow], contacts, **options).plan
    assert plan.flows[0].max_fragment_size <= BASE_BUNDLE_SIZE


def test_thin_link_limits_only_the_flows_that_could_use_it():
    contacts = [*list_contacts(), *make_bidirectional_contacts("station", "lander", 0, 300, 1e6)]
    upload = make_flow("center", "lander", size=3_000_000, priority=EXPEDITED)
    plan = make_config([FILES, upload], contacts, non_transit=["lander"]).plan
    assert plan.flows[0].max_fragment_size >= 32 * BASE_BUNDLE_SIZE
    assert plan.flows[1].max_fragment_size <= BASE_BUNDLE_SIZE


def test_plan_update_with_shorter_passes_reduces_later_bundles():
    flow = FILES | {"count": 2, "interval": 14_000, "size": 100_000_000}
    run = run_audited(make_config([flow], plan_updates=[(13_000, list_contacts(duration=2))]))
    lengths = [
        max(record.length for record in run.select_records(schema.STORE, first=sequence))
        for sequence in (0, 1)
    ]
    assert lengths[0] >= 8 * lengths[1]


def test_large_bundles_survive_outages_and_crashes():
    faults = [make_fault("satellite", "station", 6005, 6300)]
    crashes = [("station", 12_010, 100), ("satellite", 18_005, 60)]
    run = run_audited(make_config([FILES], faults=faults, crashes=crashes))
    assert get_max_length(run) > BASE_BUNDLE_SIZE


def test_real_payloads_give_the_same_digest():
    flows = [FILES | {"count": 2, "size": 70_000_000}]
    virtual = make_config(flows)
    digests = {
        audit_ledgers(run_config, run_audited(run_config).ledgers).digest
        for run_config in (virtual, replace(virtual, payload_mode="real"))
    }
    assert virtual.plan.flows[0].max_fragment_size > 32_000_000
    assert len(digests) == 1


def test_saved_run_keeps_its_sizes(tmp_path):
    run_config = make_config([FILES | {"count": 2}, PACKETS | {"count": 500}])
    save_run_config(run_config, tmp_path)
    assert RecordedRun(load_run_config(tmp_path)).ledgers == RecordedRun(run_config).ledgers


@pytest.mark.parametrize("target", ["ion", "hdtn"])
def test_targets_state_the_base_size(target):
    scenario = make_scenario(list_contacts(), [FILES | {"count": 1, "size": 5_000_000}])
    changes = list_target_changes(scenario.plan, scenario.settings, target)
    assert any("max_bundle_size=1 MB" in change.assignments for change in changes)
    run_config = build_target_config(scenario, scenario.settings, target)
    assert get_max_length(RecordedRun(run_config)) == BASE_BUNDLE_SIZE
