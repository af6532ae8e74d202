"""`sweep --find-minimum`."""

import json
import re
import shlex
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pytest

import lighttime
from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import load_settings
from lighttime.replay.runner import InlineExecutor
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.tuner.sweep.minimum import VERIFIED_STEP_COUNT, choose_best_step, list_next_steps
from lighttime.tuner.sweep.output import build_sweep_page, format_sweep
from tests.support.commands import capture_command
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)
from tests.support.tuning import make_relay_scenario, replay_scenario


def sweep_minimum(scenario, directory, key, **options):
    defaults = {"executor": InlineExecutor(), "job_count": 1, "seed_count": 2}
    options = lighttime.SweepOptions(minimum_key=key, **defaults | options)
    return lighttime.sweep_scenario(scenario, directory, options)


def make_store_scenario(**options):
    """`r` must hold 1 MB from 100 s to 500 s. Its downlink has 10 s at 8 Mbit/s."""
    contacts = make_bidirectional_contacts("a", "r", 100, 200, 8e6) + make_bidirectional_contacts(
        "r", "b", 500, 510, 8e6
    )
    flow = make_flow("a", "b", count=50, size=20_000, interval=0.001, name="science")
    return make_scenario(contacts, [flow], end=2000, **options)


@pytest.mark.parametrize(
    ("key", "least_value"),
    [("nodes.r.storage", 1e6), ("flows.science.lifetime", 500), ("links.r->b.rate", 8e5)],
)
def test_minimum_is_near_its_analytic_value(tmp_path, key, least_value):
    result = sweep_minimum(make_store_scenario(), tmp_path, key)
    (minimum,) = result.minimums
    assert least_value <= minimum.value < 1.2 * least_value
    assert minimum.failing_value < minimum.value < 1.06 * minimum.failing_value
    assert (minimum.seed_count, minimum.max_miss_probability) == (1, None)
    assert 1e6 < minimum.peak_storage_bytes["r"] < 1.2e6
    assert "no random input" in format_sweep(result)
    (entry,) = json.loads((tmp_path / "minimums.json").read_text())
    assert entry["value"] == minimum.value
    charts = [item for section in build_sweep_page("", result).sections for item in section.blocks]
    assert sorted(charts[-1].data[0]["x"]) == ["a", "b", "r"]


def test_confidence_is_that_of_audited_runs_with_unseen_seeds(tmp_path):
    scenario = make_relay_scenario(0.1, seed=7)
    (minimum,) = sweep_minimum(scenario, tmp_path, "flows.*.lifetime", seed_count=3).minimums

    def count_misses(seconds, seeds):
        settings = load_settings(assignments=[f"flows.*.lifetime={seconds} s"])
        summaries = (replay_scenario(replace(scenario, seed=seed), settings) for seed in seeds)
        return sum(not summary.is_on_time for summary in summaries)

    assert count_misses(minimum.value, range(7, 10)) == 0
    assert count_misses(minimum.failing_value, range(7, 10)) > 0
    assert count_misses(minimum.value, range(10, 19)) == minimum.unseen_miss_count
    assert minimum.unseen_seed_count == 9
    assert minimum.max_miss_probability >= 1 - 0.05 ** (1 / 9)


def test_result_does_not_depend_on_the_job_count(tmp_path):
    scenario, key = make_relay_scenario(0.02), "flows.science.lifetime"
    with ThreadPoolExecutor(1) as executor:
        parallel = sweep_minimum(scenario, tmp_path / "a", key, job_count=6, executor=executor)
    assert parallel.minimums == sweep_minimum(scenario, tmp_path / "b", key).minimums


def test_each_load_has_a_written_scenario_with_its_minimum_rate(tmp_path):
    result = sweep_minimum(make_store_scenario(), tmp_path, "links.r<->*.rate", loads=[1, 2])
    single, double = result.minimums
    assert 1.8 < double.value / single.value < 2.2
    scenario = lighttime.load_scenario(tmp_path / double.scenario_name)
    assert set(scenario.plan.contacts.rate.tolist()) == {double.value}
    summary = replay_scenario(scenario, None)
    assert (summary.is_on_time, summary.bytes.offered) == (True, 2_000_000)


def test_rate_factor_applies_to_the_plan_and_to_faults_of_its_link_only():
    faults = [make_fault(*hop, 150, 505, rate=4e6) for hop in (("a", "r"), ("r", "b"))]
    scenario = make_store_scenario(faults=faults)
    (link,) = scenario.faults[1].links
    changed = change_scenario(scenario, Change("", rate_factors=((link, 0.25),)))
    before, after = (build_run_config(item) for item in (scenario, changed))
    for old, new in (before.plan.contacts, after.plan.contacts), (before.actual, after.actual):
        assert new.rate.tolist() == (old.rate // (1 + 3 * (old.link == link))).tolist()


def test_printed_options_override_more_specific_settings(tmp_path, capsys):
    scenario = make_store_scenario(settings=["nodes.r.storage=100 kB"])
    write_files(tmp_path / "input", format_scenario(scenario))
    arguments = "--out", tmp_path / "out", "--jobs", "2", "--find-minimum", "nodes.*.storage"
    status, output = capture_command(capsys, "sweep", tmp_path / "input", *arguments)
    options = shlex.split(re.search("lighttime run: (.*)", output)[1])
    options += "--out", tmp_path / "run", "--in-process", "--payload", "virtual"
    assert status == 0
    assert capture_command(capsys, "run", tmp_path / "input", *options, "--require-on-time")[0] == 0


def test_printed_options_have_the_duration_and_the_settings_file(tmp_path, capsys):
    """A run directory has no such options, so its minimum is written as a scenario."""
    contacts = make_bidirectional_contacts("a", "r", 100, 200, 8e6)
    contacts += make_bidirectional_contacts("r", "b", 500, 510, 8e6)
    flow = make_flow("a", "b", count=20, size=20_000)
    scenario = make_scenario(contacts, [flow], end=2000, storage={"a": 50_000})
    write_files(tmp_path / "input", format_scenario(scenario))
    (tmp_path / "large.toml").write_text('[nodes.a]\nstorage = "1 GB"\n')
    options = "--duration", "10s", "--settings", tmp_path / "large.toml"
    arguments = "--jobs", "2", "--find-minimum", "nodes.r.storage"
    run_options = "--in-process", "--payload", "virtual", "--require-on-time"
    _, output = capture_command(
        capsys, "sweep", tmp_path / "input", "--out", tmp_path / "first", *arguments, *options
    )
    assert "only the traffic of the first 10s" in output
    options = *shlex.split(re.search("lighttime run: (.*)", output)[1]), *run_options
    assert not capture_command(
        capsys, "run", tmp_path / "input", "--out", tmp_path / "a", *options
    )[0]
    _, output = capture_command(
        capsys, "sweep", tmp_path / "a", "--out", tmp_path / "second", *arguments
    )
    path = tmp_path / "second" / re.search(r"the scenario (\S+)\.", output)[1]
    assert lighttime.load_scenario(path).settings.nodes["r"].storage < 300_000
    assert not capture_command(capsys, "run", path, "--out", tmp_path / "b", *run_options)[0]


def test_search_for_an_unneeded_store_ends_before_fragments_become_tiny(tmp_path):
    hops = ("a", "r"), ("r", "b"), ("a", "b")
    contacts = [item for hop in hops for item in make_bidirectional_contacts(*hop, 0, 1000, 1e8)]
    scenario = make_scenario(contacts, [make_flow("a", "b", count=2, size=10**8)])
    result = sweep_minimum(scenario, tmp_path, "nodes.r.storage")
    assert result.minimums[0].value == pytest.approx(20_000, rel=0.05)
    assert "the traffic may not depend on it" in format_sweep(result)


def test_no_minimum_is_stated_if_the_largest_value_fails(tmp_path):
    result = sweep_minimum(make_store_scenario(storage={"r": 10**5}), tmp_path, "flows.*.lifetime")
    (minimum,) = result.minimums
    assert minimum.value is None and not any(item.on_time_count for item in minimum.tested_values)
    assert "Minimum flows.*.lifetime: none; even " in format_sweep(result)
    assert f"Nor is any of {len(minimum.tested_values) - 1} smaller values" in format_sweep(result)


def test_minimum_is_found_if_only_a_small_store_diverts_the_traffic(tmp_path):
    """`sabr` sends all that fits to `early`, but neither downlink carries both flows."""
    contacts = make_bidirectional_contacts("early", "earth", 1000, 1100, 1e5)
    contacts += make_bidirectional_contacts("late", "earth", 2000, 2100, 1.3e5)
    for rover, start in ("a", 100), ("b", 200):
        contacts += [(rover, "early", start, start + 50, 1e6)]
        contacts += [("early", rover, start, start + 50, 1e4)]  # too slow to return the excess
        contacts += make_bidirectional_contacts(rover, "late", start + 400, start + 450, 1e6)
    flows = [make_flow(rover, "earth", count=10, size=100_000) for rover in "ab"]
    scenario = make_scenario(contacts, flows, end=3000, settings=["routing.algorithm=sabr"])
    result = sweep_minimum(scenario, tmp_path, "nodes.early.storage")
    (minimum,) = result.minimums
    assert replay_scenario(
        scenario, load_settings(assignments=minimum.assignments, base=scenario.settings)
    ).is_on_time
    assert not minimum.tested_values[-1].on_time_count
    assert "larger values that are NOT on time: " in format_sweep(result)


def test_store_that_cannot_hold_its_backlog_is_refused_without_a_failure(tmp_path):
    flow = make_flow("a", "b", submissions=[(-9000, 500_000, 20_000)], is_backlog=True)
    scenario = make_scenario(make_bidirectional_contacts("a", "b", 100, 200), [flow], end=1000)
    result = sweep_minimum(scenario, tmp_path / "storage", "nodes.a.storage")
    assert (result.failure_count, 500_000 < result.minimums[0].value < 600_000) == (0, True)
    assert " is refused (" in format_sweep(result)
    result = sweep_minimum(scenario, tmp_path / "lifetime", "flows.*.lifetime")
    assert 9100 < result.minimums[0].value < 9600


@pytest.mark.parametrize(
    ("key", "message"),
    [
        ("timers.margin", "expected nodes.NODE.storage"),
        ("nodes.x.storage", "--find-minimum nodes.x.storage: unknown node 'x'"),
        ("flows.x*.lifetime", "matches no flow"),
        ("links.a->b.rate", "the plan has no link 'a->b'"),
        ("nodes.r.storage", "cannot be both varied and minimized"),
    ],
)
def test_bad_key_is_refused_before_any_replay(tmp_path, key, message):
    variations = {"nodes.r.storage": ["1 GB"]}
    with pytest.raises(InputError, match=message):
        sweep_minimum(make_store_scenario(), tmp_path / "out", key, variations=variations)
    assert not (tmp_path / "out").exists()


def search_steps(is_on_time, first_step):
    results = {}
    while steps := list_next_steps(results, first_step, 100):
        assert not results.keys() & steps
        results |= {step: is_on_time(step) for step in steps}
    return choose_best_step(results)[0], results


@pytest.mark.parametrize("first_step", [0, 37, 99])
def test_search_finds_each_threshold(first_step):
    for threshold in range(101):
        best_step, results = search_steps(threshold.__le__, first_step)
        assert best_step == (threshold if threshold < 100 else None)
        assert len(results) <= 13 + VERIFIED_STEP_COUNT


def test_no_value_shortly_above_the_minimum_fails():
    random = np.random.default_rng(0)
    for _ in range(300):
        is_on_time = np.arange(100) + random.normal(0, 5, 100) > random.integers(10, 60)
        step, _ = search_steps(is_on_time.item, int(random.integers(100)))
        assert is_on_time[step : step + VERIFIED_STEP_COUNT + 1].all() and not is_on_time[step - 1]
