"""Proofs, tables and limits agree with the replays; options of the wrong type are refused."""

import re

import pytest
from msgspec import structs

from lighttime import InputError, TuningOptions, run_scenario
from lighttime.plan.constants import SECOND, UNLIMITED
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings
from lighttime.plan.units import parse_duration
from lighttime.replay.samples import Sample
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.changes import change_settings
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import resolve_plan
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.tuner.learning.corrections import Findings
from lighttime.tuner.output.page import build_tuning_page
from lighttime.tuner.output.tables import tabulate_comparison, tabulate_contingencies
from lighttime.tuner.output.text import list_verdicts
from lighttime.tuner.remedies.contingencies import Contingency
from lighttime.tuner.result import TuningResult
from lighttime.tuner.search.proposals import restore_stated_limits
from lighttime.tuner.search.validation import Validation
from tests.support.commands import capture_command
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
    make_scenario,
)
from tests.support.tuning import make_relay_scenario, replay_scenario


@pytest.mark.parametrize(
    "options",
    [
        {"actual": make_bidirectional_contacts("a", "b", 60, 120, 4e5)},
        {"faults": [make_fault("a", "b", rate=400_000)]},
    ],
)
def test_link_that_is_faster_than_planned_is_not_proved_too_slow(tune, tmp_path, capsys, options):
    flow = make_flow("a", "b", count=20, size=50_000)
    scenario = make_scenario(make_bidirectional_contacts("a", "b", 60, 120, 1e5), [flow], **options)
    result = tune(scenario)
    assert (result.diagnosis, result.get_exit_status()) == (None, 0)
    write_files(tmp_path / "scenario", format_scenario(scenario))
    _, output = capture_command(capsys, "check", tmp_path / "scenario")
    assert "by any routing" not in output
    assert "(with the outages and actual contacts)" in output


def restore_limits(plan, assignment, is_in_scenario):
    settings = load_settings(assignments=[assignment])
    changes = restore_stated_limits(plan, settings, settings if is_in_scenario else Settings())
    return resolve_plan(plan, change_settings(settings, changes))


@pytest.mark.parametrize("is_in_scenario", [False, True])
def test_restoring_budgets_keeps_the_increase_of_a_pattern(is_in_scenario):
    plan = make_relay_scenario(storage={"rover": 4_000_000, "relay": 100_000_000}).plan
    nodes = restore_limits(plan, "nodes.*.storage=10MB", is_in_scenario).nodes
    assert [node.storage_bytes for node in nodes] == [10_000_000, 100_000_000, UNLIMITED]


@pytest.mark.parametrize(
    ("lifetime", "is_in_scenario", "expected"),
    [(10, False, [20, 120]), (10, True, [20, 20]), (60, False, [60, 60]), (60, True, [60, 60])],
)
def test_restoring_lifetimes_neither_shortens_nor_exceeds_one(lifetime, is_in_scenario, expected):
    flow = make_flow("a", "b", submissions=[(0, 100, 20), (1, 100, 120)])
    plan = make_scenario(make_bidirectional_contacts("a", "b", 0, 200), [flow]).plan
    (restored,) = restore_limits(plan, f"flows.*.lifetime={lifetime}s", is_in_scenario).flows
    assert [restored.get_lifetime(row) // SECOND for row in (0, 1)] == expected


def test_comparison_shows_a_miss_in_a_sample_that_only_the_result_replayed():
    contacts, flows = (
        make_bidirectional_contacts("a", "b", 0, 100),
        [make_flow("a", "b", size=64_000)],
    )
    delivered, missed = (
        measure_replay(make_run_config(contacts, flows, faults=faults), ReplayLimits()).outcome
        for faults in ([], [make_fault("a", "b")])
    )
    samples = [*map(Sample, range(100))]
    result = TuningResult(Settings(), Settings(), Findings())
    result.before = Validation(samples[:16], [delivered] * 16)
    result.validation = Validation(samples, [delivered] * 99 + [missed])
    assert result.get_exit_status() == 0
    assert tabulate_comparison(result).rows[:2] == [
        ("On time", "16 of 16", "99 of 100"),
        ("Undelivered", "0 B", "640 B"),
    ]
    page = build_tuning_page(make_scenario(contacts, flows), result)
    assert page.verdict.endswith("but missed data in 1 of 100 samples.")


def test_late_submission_is_described_by_its_latency(tune):
    flow = make_flow("a", "b", deadline=50)
    result = tune(make_scenario(make_bidirectional_contacts("a", "b", 0, 1000, 1e6, 60), [flow]))
    assert "1 of flow0 late (latency up to 1" in "\n".join(result.diagnosis.lines)


def test_loss_after_which_nothing_arrives_has_no_rise_in_latency():
    result = TuningResult(Settings(), Settings(), Findings())
    result.contingencies = [Contingency("node", "relay", 3, 3000, 0, 0)]
    assert tabulate_contingencies(result).rows[0][3:] == ("-", "-")


@pytest.mark.parametrize(
    "options",
    [
        {"margin": "50%"},
        {"job_count": "2"},
        {"seed": "1"},
        {"settings": {"timers.policy": "fixed"}},
        {"fixed_keys": [1]},
        {"run_directories": None},
        {"hosts_path": 1},
    ],
)
def test_tuning_option_of_the_wrong_type_is_named(options):
    with pytest.raises(InputError, match=next(iter(options))):
        TuningOptions(**options)


@pytest.mark.parametrize("options", [{"load": "2"}, {"overrides": ["routing.algorithm=cgr"]}])
def test_run_option_of_the_wrong_type_is_named(tmp_path, options):
    with pytest.raises(InputError, match=next(iter(options))):
        run_scenario(make_relay_scenario(), tmp_path / "run", **options)


def test_starting_settings_can_be_a_path(tune, tmp_path):
    (path := tmp_path / "start.toml").write_text('custody_signal_delay = "15 s"')
    scenario = make_relay_scenario(settings=["timers.margin=3s"])
    result = tune(scenario, settings=str(path), is_plan_only=True)
    assert result.settings == structs.replace(scenario.settings, custody_signal_delay=15 * SECOND)


def tune_idle_timer_storm(tune):
    """Return the contacts, the flows, the starting settings and the result."""
    contacts = [
        row
        for start in range(0, 5760, 720)
        for row in make_bidirectional_contacts("a", "b", start + 90, start + 450, 2e6, 60)
    ]
    flows = [make_flow("a", "b", count=6, size=100_000, interval=60, lifetime=1800)]
    start = load_settings(assignments=["timers.policy=fixed", "timers.round_trip=20s"])
    return contacts, flows, start, tune(make_scenario(contacts, flows, end=5760), settings=start)


def test_result_misses_no_more_than_the_start_under_any_crash(tune):
    contacts, flows, start, result = tune_idle_timer_storm(tune)
    for downtime in range(180, 2160, 180):
        crashed = make_scenario(contacts, flows, end=5760, crashes=[("b", 0, downtime)])
        before, after = (
            replay_scenario(crashed, item).bundles for item in (start, result.settings)
        )
        assert after.delivered >= before.delivered


def test_longer_crash_that_only_the_start_survives_is_stated(tune):
    contacts, flows, start, result = tune_idle_timer_storm(tune)
    assert result.settings == start
    (line,) = (line for line in list_verdicts(result) if "Not adopted: timers.policy=plan" in line)
    downtime = parse_duration(re.search("b down for (.*) from 0", line)[1]) / SECOND
    crashed = make_scenario(contacts, flows, end=5760, crashes=[("b", 0, downtime)])
    before, after = (replay_scenario(crashed, item).bundles for item in (start, None))
    assert f"but {before.delivered - after.delivered} more missed submissions" in line


@pytest.mark.parametrize(("storage", "is_verified"), [(2_000_000, True), (300_000, False)])
def test_remedy_for_a_target_is_verified_only_if_run_delivers(tune, tmp_path, storage, is_verified):
    flows = [make_flow("a", "b", count=20, size=50_000)]
    contacts = make_bidirectional_contacts("a", "b", 60, 120, 1e5)
    result = tune(make_scenario(contacts, flows, storage={"a": storage}, end=900), target="ion")
    (line,) = (line for line in result.diagnosis.lines if "remedies/extended-passes" in line)
    assert line.startswith("Fix, verified") == is_verified
    summary = replay_scenario(load_scenario(tmp_path / "remedies" / "extended-passes"), None)
    assert summary.is_fully_delivered == is_verified
