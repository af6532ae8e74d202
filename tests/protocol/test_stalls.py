"""No bundle waits beside a working link for an answer that cannot come, or for a contact's rows."""

from dataclasses import replace

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import Simulation
from lighttime.emulator.smoke_test import measure_delivery
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, HOUR, NORMAL, SECOND
from lighttime.scenario.intervals import select_rows
from lighttime.scenario.resolve import build_run_config
from lighttime.store.memory import MemoryStore
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
    make_scenario,
)

DAY_S = 86_400


def replay_audited(contacts, flows, **options):
    run = RecordedRun(make_run_config(contacts, flows, payload_mode="virtual", **options))
    assert audit_ledgers(run.run_config, run.ledgers).violations == []
    return run


def get_last_delivery_time(run, stream, count):
    assert run.sum_field(schema.DELIVER, stream=stream) == count
    return run.select_records(schema.DELIVER, stream=stream)[-1].time


@pytest.mark.parametrize("lifetime", [7200, None])
@pytest.mark.parametrize(("return_end", "priority"), [(800, NORMAL), (800, BULK), (0, BULK)])
def test_unconfirmable_expedited_refusal_stops_no_later_traffic(return_end, priority, lifetime):
    contacts = [
        ("rover", "relay", 0, DAY_S, 2e6, 300),
        *make_bidirectional_contacts("relay", "earth", 0, DAY_S, 2e6),
    ]
    contacts += [("relay", "rover", 0, return_end, 256_000, 300)] if return_end else []
    timing = {"interval": 0.1, "lifetime": lifetime, "priority": EXPEDITED}
    flows = [
        make_flow("rover", "earth", count=20, size=100_000, **timing),
        make_flow("rover", "earth", count=24, start=28_800, interval=600, priority=priority),
    ]
    run = replay_audited(contacts, flows, storage={"relay": 1_000_000})
    assert run.select_records(schema.DECLINE) or run.select_records(schema.CANCEL, node="relay")
    assert get_last_delivery_time(run, 1, 24) < 12 * HOUR


def test_probe_of_a_cancelled_import_is_answered():
    faults = [make_fault(*hop, 32, 18_000) for hop in (("a", "b"), ("b", "a"))]
    run = replay_audited(
        make_bidirectional_contacts("a", "b", 0, DAY_S, 2e6, 240),
        [make_flow("a", "b", size=1_000_000, start=30, priority=EXPEDITED)],
        faults=faults,
        settings=["ltp.checkpoint_interval=50"],
    )
    assert get_last_delivery_time(run, 0, 1) < 5.5 * HOUR


def test_lost_pass_that_is_shorter_than_the_round_trip_takes_two_round_trips():
    passes = [
        make_bidirectional_contacts("a", "b", t, t + 600, 2e6, 1200)
        for t in range(600, DAY_S, 7200)
    ]
    run = replay_audited(
        [contact for contacts in passes for contact in contacts],
        [make_flow("a", "b", count=25, size=1_000_000, interval=10)],
        faults=[make_fault(*hop, 600, 1200) for hop in (("a", "b"), ("b", "a"))],
    )
    assert get_last_delivery_time(run, 0, 25) < (600 + 4 * 7200 + 1800) * SECOND


def fail_link(run_config, link_type):
    """Remove the actual contacts of the links of `link_type`."""
    plan, actual = run_config.plan, run_config.actual
    is_failed = plan.link_type.take(actual.link) == plan.link_types.index(link_type)
    return replace(run_config, actual=select_rows(actual, (~is_failed).nonzero()[0]))


@pytest.mark.parametrize("failed_type", ["a-band", "z-band"])
@pytest.mark.parametrize("failed_rate", [2e6, 2e7])
@pytest.mark.parametrize("interval", [600, 5])
@pytest.mark.parametrize("failed_hop", [("a", "b"), ("b", "a")])
def test_silent_outage_of_a_parallel_link_only_delays(
    failed_type, failed_rate, interval, failed_hop
):
    contacts = make_bidirectional_contacts("a", "b", 0, DAY_S, 2e6, 240, 0, "m-band")
    contacts.append((*failed_hop, 0, DAY_S, failed_rate, 240, 0, failed_type))
    flow = make_flow("a", "b", count=36, size=64_000, interval=interval, lifetime=7200)
    run_config = fail_link(make_run_config(contacts, [flow], payload_mode="virtual"), failed_type)
    run = RecordedRun(run_config)
    assert audit_ledgers(run_config, run.ledgers).violations == []
    assert run.sum_field(schema.DELIVER) == run.sum_field(schema.RELEASE, node="a", stream=0) == 36


def test_silent_outage_of_a_lossy_parallel_link_only_delays():
    contacts = make_bidirectional_contacts("a", "b", 0, DAY_S, 2e6, 240, 0.01, "m-band")
    contacts.append(("a", "b", 0, DAY_S, 2e7, 240, 0.01, "a-band"))
    flow = make_flow("a", "b", count=36, size=64_000, interval=600, lifetime=21_600)
    run = RecordedRun(
        fail_link(make_run_config(contacts, [flow], payload_mode="virtual"), "a-band")
    )
    assert run.sum_field(schema.DELIVER) == 36


def test_parallel_link_is_used_again_after_its_outage():
    contacts = make_bidirectional_contacts("a", "b", 0, DAY_S, 64_000, 240, 0, "s-band")
    contacts.append(("a", "b", 0, DAY_S, 2e6, 240, 0, "x-band"))
    actual = [*contacts[:2], ("a", "b", 3000, DAY_S, 2e6, 240, 0, "x-band")]
    flow = make_flow("a", "b", count=100, size=1_000_000, interval=60)
    run = replay_audited(contacts, [flow], actual=actual)
    assert get_last_delivery_time(run, 0, 100) < 6300 * SECOND


@pytest.mark.parametrize("row_duration", [1, 60, 80])
@pytest.mark.parametrize("rate_step", [0, 1, -1])
def test_segment_spans_adjacent_contacts(row_duration, rate_step):
    rows = [
        make_bidirectional_contacts(
            "a", "b", t, t + row_duration, 160 + rate_step * t // 100, 600 + t / 20_000
        )
        for t in range(0, 2400, row_duration)
    ]
    flow = make_flow("a", "b", size=6000, priority=EXPEDITED)
    run = replay_audited([contact for contacts in rows for contact in contacts], [flow])
    assert get_last_delivery_time(run, 0, 1) < 925 * SECOND


def test_segment_waits_for_a_much_faster_adjacent_contact():
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 10, 160),
        *make_bidirectional_contacts("a", "b", 10, 900, 2e6),
    ]
    run = replay_audited(contacts, [make_flow("a", "b", size=6000, priority=EXPEDITED)])
    assert get_last_delivery_time(run, 0, 1) < 13 * SECOND


def test_frames_on_the_slower_parallel_link_follow_blocks_and_not_segments():
    contacts = [("a", "b", 0, 100, 1e10, 2, 0, "backup")]
    contacts += make_bidirectional_contacts("a", "b", 0, 100, 1e10, 0.05, 0, "fiber")
    run = replay_audited(contacts, [make_flow("a", "b", size=80_000_000)])
    segment_count = run.sum_field(schema.TRANSMIT, "segment_count", node="a")
    assert run.sum_field(schema.DELIVER) == 1
    assert len(run.select_records(schema.RECEIVE, node="b")) < segment_count / 10


def make_hourly_passes(rate):
    passes = [
        make_bidirectional_contacts("a", "b", t, t + 600, rate, 0.01)
        for t in range(1800, DAY_S, 3600)
    ]
    return [contact for contacts in passes for contact in contacts]


@pytest.mark.parametrize("crashes", [[], [("a", 5000, 10)]])
@pytest.mark.parametrize("is_listed", [False, True])
def test_submissions_after_a_plan_update_are_fragmented_for_its_passes(crashes, is_listed):
    flow = make_flow("a", "b", count=4, size=800_000, interval=7200, lifetime=43_200)
    if is_listed:
        flow["submissions"] = [(time, 800_000) for time in range(0, 28_800, 7200)]
    updates = [(3600, make_hourly_passes(8000))]
    run = replay_audited(make_hourly_passes(2e6), [flow], plan_updates=updates, crashes=crashes)
    assert run.select_records(schema.STORE, node="a")[0].length == 800_000
    assert run.sum_field(schema.DELIVER) == 4


def test_replay_of_check_does_not_foresee_a_plan_update():
    flow = make_flow("a", "b", size=800_000, start=3000, priority=EXPEDITED)
    updates = [(3600, make_hourly_passes(8000))]
    options = {"plan_updates": updates, "settings": ["routing.algorithm=sabr"]}  # spans no passes
    scenario = make_scenario(make_hourly_passes(2e6), [flow], **options)
    expected_size = RecordedRun(build_run_config(scenario)).sum_field(schema.DELIVER, "size")
    arguments = scenario.plan, scenario.settings, scenario.revisions
    assert measure_delivery(*arguments).size == expected_size == 0


def test_death_before_the_first_commit_excuses_the_lost_frames():
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 900), [make_flow("a", "b")]
    )
    simulation = Simulation(run_config, [MemoryStore(), MemoryStore()])
    simulation.run_until(SECOND)
    simulation.restart_node(1)
    simulation.run_until(run_config.plan.end)
    summary = audit_ledgers(run_config, simulation.close())
    assert (summary.violations, summary.restarts, summary.bundles.delivered) == ([], [], 1)
