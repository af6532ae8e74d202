import re

import polars as pl
import pytest

import lighttime
from lighttime.plan.errors import InputError
from lighttime.replay.runner import InlineExecutor
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.tuner.sweep.output import build_sweep_page, format_sweep
from tests.support.commands import capture_command
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from tests.support.tuning import make_relay_scenario


def sweep_inline(scenario, directory, **options):
    options = lighttime.SweepOptions(**{"executor": InlineExecutor(), "job_count": 2} | options)
    return lighttime.sweep_scenario(scenario, directory, options)


def test_margin_is_found_to_five_percent(tmp_path):
    # The contact carries 2.5 MB, of which headers take about 1%; 1 MB is offered.
    flow = make_flow("a", "b", count=50, size=20_000)
    scenario = make_scenario(make_bidirectional_contacts("a", "b", 100, 120), [flow])
    (margin,) = sweep_inline(scenario, tmp_path, seed_count=1, finds_margin=True).margins
    assert 2.35 < margin.load < 2.5
    assert margin.load < margin.failing_load < 1.05 * margin.load


def test_rows_equal_single_runs_and_a_larger_sweep_reuses_them(tmp_path):
    scenario = make_relay_scenario(0.02, seed=5)
    grid = {"variations": {"flows.*.lifetime": ["900 s", "2 h"]}, "loads": [1.5]}
    assert sweep_inline(scenario, tmp_path / "sweep", seed_count=1, **grid).replay_count == 2
    assert sweep_inline(scenario, tmp_path / "sweep", seed_count=2, **grid).replay_count == 2
    frame = pl.read_parquet(tmp_path / "sweep" / "sweep.parquet")
    assert frame.select("seed", "is_on_time").rows() == [(5, 0), (6, 0), (5, 1), (6, 1)]
    options = {"overrides": {"flows.*.lifetime": "900 s"}, "in_process": True}
    run = lighttime.run_scenario(scenario, tmp_path / "run", seed=6, load=1.5, **options)
    assert frame["delivered_bytes"][1] == run.summary.bytes.delivered


def test_sweep_names_the_winner_and_the_keys_without_effect(tmp_path):
    variations = {"flows.science.lifetime": ["900 s", "2 h"], "flows.*.lifetime": ["1 s", "1 d"]}
    text = format_sweep(
        sweep_inline(make_relay_scenario(), tmp_path, seed_count=1, variations=variations)
    )
    assert re.search(r"At load 1, \S+=2 h \S+=1 s, \S+=2 h \S+=1 d tie", text)
    assert re.findall(r"warning: (\S+) had no effect", text) == ["flows.*.lifetime"]
    del variations["flows.*.lifetime"]
    text = format_sweep(
        sweep_inline(make_relay_scenario(), tmp_path, seed_count=1, variations=variations)
    )
    assert text.endswith("At load 1, flows.science.lifetime=2 h is best.")


def test_dask_workers_give_the_local_results(tmp_path):
    from distributed import Client

    scenario = make_relay_scenario(0.02)
    options = {"host": "127.0.0.1", "scheduler_port": 0, "dashboard_address": "127.0.0.1:0"}
    with Client(n_workers=1, threads_per_worker=2, local_directory=tmp_path, **options) as client:
        result = sweep_inline(
            scenario, tmp_path / "a", seed_count=3, executor=client.get_executor()
        )
    assert result.frame.height == 3
    assert result.frame.equals(sweep_inline(scenario, tmp_path / "b", seed_count=3).frame)


@pytest.mark.parametrize(
    ("options", "expected_status", "message"),
    [
        (["--seeds", "1", "--jobs", "1", "--vary", "routing.algorithm=cgr, sabr"], 0, "sabr"),
        (["--vary", "timers.policy"], 2, "expected KEY=V1,V2"),
        (["--vary", "timers.margin=1s,soon"], 2, "--vary timers.margin=soon"),
        (["--load", "1,x"], 2, "expected factors"),
        (["--load", "0"], 2, "positive factor"),
        (["--seeds", "1000000000"], 2, "the limit is 100,000"),
    ],
)
def test_command(tmp_path, capsys, options, expected_status, message):
    write_files(tmp_path, format_scenario(make_relay_scenario()))
    status, output = capture_command(capsys, "sweep", tmp_path, "--out", tmp_path / "out", *options)
    assert status == expected_status, output
    assert message in output
    assert (tmp_path / "out" / "sweep.html").exists() == (status == 0)


def test_margin_does_not_depend_on_the_job_count(tmp_path):
    frames = [
        sweep_inline(
            make_relay_scenario(0.02),
            tmp_path / str(job_count),
            seed_count=1,
            finds_margin=True,
            job_count=job_count,
        ).frame
        for job_count in (1, 3)
    ]
    assert frames[0].equals(frames[1])


@pytest.mark.parametrize("seed_count", [1, 5, 6])
def test_winner_of_a_random_scenario_needs_six_seeds(tmp_path, seed_count):
    variations = {"flows.science.lifetime": ["10 s", "2 h"]}
    result = sweep_inline(
        make_relay_scenario(0.02), tmp_path, seed_count=seed_count, variations=variations
    )
    expected = "lifetime=2 h is best." if seed_count == 6 else "use at least 6 seeds."
    assert format_sweep(result).endswith(expected)


def test_load_past_the_fragment_limit_is_refused_before_any_replay(tmp_path):
    flow = make_flow("a", "b", count=2, size=5_000_000)
    scenario = make_scenario(make_bidirectional_contacts("a", "b", 100, 200), [flow])
    with pytest.raises(InputError, match="stored fragments"):
        sweep_inline(scenario, tmp_path / "out", loads=[1, 2e6])
    assert not (tmp_path / "out").exists()


def test_margin_search_ends_at_the_submission_limit(tmp_path, monkeypatch):
    monkeypatch.setattr("lighttime.plan.submissions.MAX_FLOW_SUBMISSIONS", 100)
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 100, 900), [make_flow("a", "b", count=20)]
    )
    result = sweep_inline(scenario, tmp_path, seed_count=1, finds_margin=True)
    assert (result.failure_count, result.margins[0].failing_load) == (0, None)
    assert 4 <= result.margins[0].load <= 5


def test_charts_separate_long_labels_and_omit_the_latency_of_no_delivery(tmp_path):
    padding = "0" * 30
    variations = {"flows.science.lifetime": [f"{padding}{n}.{padding} s" for n in (1, 7200)]}
    result = sweep_inline(make_relay_scenario(), tmp_path, seed_count=1, variations=variations)
    delivery, _, latency, _ = build_sweep_page("", result).sections[0].blocks
    assert [trace["y"] for trace in delivery.data] == [(0,), (100,)]
    assert len({trace["x"] for trace in delivery.data}) == 2
    assert [trace["y"][0] is None for trace in latency.data] == [True, False]


@pytest.mark.parametrize(
    "options",
    [{"loads": ["1x"]}, {"loads": None}, {"variations": ["a"]}, {"variations": {"a": None}}],
)
def test_invalid_options_are_input_errors(options):
    with pytest.raises(InputError, match="expected"):
        lighttime.SweepOptions(**options)
