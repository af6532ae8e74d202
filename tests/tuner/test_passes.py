"""`lighttime passes` and its Python API."""

import dataclasses
import json

import numpy as np
import polars as pl
import pytest

import lighttime
from lighttime.plan.constants import HOUR
from lighttime.plan.errors import InputError
from lighttime.replay.runner import InlineExecutor
from lighttime.scenario.intervals import select_rows
from lighttime.tuner.passes.text import list_conclusions
from tests.support.commands import capture_command
from tests.support.station_plans import make_product, make_rows
from tests.support.whatif import build_rover_scenario, make_pass

OWN_SEED = 4
CANCEL = [{"link": "rover<->dss14", "start": "3 h", "end": "4 h"}]
USEFUL = make_pass("dss43", "03:00", "03:30")
CANDIDATES = [
    *make_pass("dss43", "00:20", "00:50"),  # before the last six images exist
    *make_pass("dss43", "02:40", "02:44"),  # too short
    *USEFUL,
    *make_pass("dss43", "07:00", "07:30"),  # after the deadline
]


def build_failed_scenario(at=None, **keys):
    return lighttime.apply_changes(build_rover_scenario(**keys), at, cancel=CANCEL)


def plan_inline(scenario, directory, candidates=None, **parameters):
    defaults = {"seed_count": 4, "executor": InlineExecutor(), "job_count": 1}
    options = lighttime.PassesOptions(**defaults | parameters)
    return lighttime.plan_passes(scenario, directory, candidates, options)


def list_periods(passes):
    return [(item.link, item.start[11:16], item.end[11:16]) for item in passes]


@pytest.fixture(scope="module")
def result(tmp_path_factory):
    return plan_inline(build_failed_scenario(), tmp_path_factory.mktemp("passes"), CANDIDATES)


def test_requests_the_only_sufficient_pass_in_both_directions(result):
    (item,) = result.request
    assert list_periods([item]) == [("rover<->dss43", "03:00", "03:30")]
    assert {(row.source, row.destination) for row in item.contacts} == {
        ("rover", "dss43"),
        ("dss43", "rover"),
    }
    assert item.effect.missed_count.mean >= 2
    assert result.summary.meets_deadlines and result.summary.is_finished
    summary = json.loads((result.directory / "passes.json").read_text())
    assert len(summary["request"]) == 1 and summary["release"] == []


def test_run_repeats_an_unseen_sample_of_the_request(result, tmp_path):
    sample = result.summary.get_option("request").samples[1]
    assert sample.seed != result.summary.past_seed
    path = result.directory / "options/request"
    run = lighttime.run_scenario(path, tmp_path / "run", seed=sample.seed, in_process=True)
    assert run.summary.has_passed and run.summary.is_on_time
    assert run.summary.digest == sample.digest
    chances = result.products.group_by("option").agg(pl.col("on_time_probability").min())
    assert dict(chances.rows()) == {"as-planned": 0, "request": 1}


def test_one_long_pass_is_preferred_to_two_short_ones(tmp_path):
    short = [*make_pass("dss43", "02:35", "02:50"), *make_pass("dss43", "04:00", "04:15")]
    result = plan_inline(build_failed_scenario(), tmp_path / "short", short, max_release_count=0)
    assert len(result.request) == 2 and not result.summary.own_missed_count_with_request
    result = plan_inline(build_failed_scenario(), tmp_path, short + USEFUL, max_release_count=0)
    assert list_periods(result.request) == [("rover<->dss43", "03:00", "03:30")]


def test_no_sufficient_set_is_stated(tmp_path):
    candidates = make_pass("dss43", "07:00", "07:30")
    summary = plan_inline(build_failed_scenario(), tmp_path, candidates).summary
    assert not summary.request and not summary.meets_deadlines
    assert "no tested set of candidates measurably helps" in list_conclusions(summary)[0]


def test_request_takes_no_antenna_from_a_planned_pass(tmp_path):
    names = "rover", "dss14", "dss43", "earth"
    nodes = [{"name": name} | ({"antennas": 1} if name == "rover" else {}) for name in names]
    candidates = make_pass("dss43", "01:45", "02:46")
    result = plan_inline(build_failed_scenario(nodes=nodes), tmp_path, candidates, seed_count=2)
    # The rover transmits to dss14 from 02:00 to 02:30, and receives from it 60 s later.
    periods = [(row.start_s, row.end_s) for item in result.request for row in item.contacts]
    assert sorted(periods) == [(105 * 60, 119 * 60)] * 2 + [(151 * 60, 166 * 60)] * 2
    assert sorted(list_periods(result.request)) == [
        ("rover<->dss43", "01:45", "01:59"),
        ("rover<->dss43", "02:31", "02:46"),
    ]


def test_substitutes_are_not_released_together(tmp_path):
    """Two of the passes at 02:00, 03:00 and 04:00 are needed, although each alone can go."""
    added = make_pass("dss43", "04:00", "04:30")
    changed = lighttime.apply_changes(build_rover_scenario(), add_contacts=added)
    scenario = dataclasses.replace(changed, branch=None)
    result = plan_inline(scenario, tmp_path, at="90 min")
    starts = sorted(start for _, start, _ in list_periods(result.release))
    assert len(starts) == 2 and starts[0] in ("02:00", "03:00", "04:00") and starts[1] == "06:00"
    assert not any(sample.cost for sample in result.summary.get_option("release").samples)
    assert not result.request and result.summary.meets_deadlines


def test_spare_pass_is_kept_if_other_samples_need_it(tmp_path):
    """The scenario's own sample loses no pass, and needs neither that at 01:00 nor a spare."""
    keys = {"error_model": {"lost": 0.3}, "seed": OWN_SEED}
    result = plan_inline(build_rover_scenario(**keys), tmp_path, seed_count=8)
    assert "01:00" not in [start for _, start, _ in list_periods(result.release)]


RARE_OUTAGE = {"link": "rover<->*", "mean_interval": "100 d", "duration": "1 h"}


@pytest.mark.parametrize(
    "model",
    [
        {"lost": 1e-3},
        pytest.param(
            {"outages": [RARE_OUTAGE]},
            marks=pytest.mark.xfail(strict=True, reason="only samples test outages"),
        ),
    ],
)
def test_spare_pass_is_kept_for_a_loss_that_no_sample_has(tmp_path, model):
    """Two of the passes at 02:00, 03:00 and 04:00 are needed, and either may be lost."""
    scenario = build_rover_scenario(error_model=model)
    added = [row for hour in "457" for row in make_pass("dss43", f"0{hour}:00", f"0{hour}:30")]
    changed = lighttime.apply_changes(scenario, add_contacts=added)
    result = plan_inline(dataclasses.replace(changed, branch=None), tmp_path, at="90 min")
    assert result.release and all(start >= "05:00" for _, start, _ in list_periods(result.release))


@pytest.mark.parametrize(
    "keys",
    [
        {"error_model": {"lost": 0.005}, "files": {"time_reference": ["dss14"]}},
        {"error_model": {"lost": 0.01}, "seed": 166},  # it loses the pass at 6 h
    ],
    ids=["directions-differ-by-a-light-time", "own-sample-loses-the-spare"],
)
@pytest.mark.parametrize("at", [None, "10 min"])
def test_only_spare_of_a_product_is_kept(tmp_path, keys, at):
    """If the pass at 2 h is lost, only that at 6 h delivers the image on time."""
    hours = 2, 6, 12, 18
    rows = [
        row for hour in hours for row in make_rows("dss14", "orbiter", hour, hour + 2, "2 Mbit/s")
    ]
    uplink = {"source": "dss14", "destination": "orbiter"}
    products = [
        make_product("image", 0.25, "20 MB", "9 h", destination="dss14") | {"priority": "bulk"},
        make_product("load", 0.25, "1 MB", "23 h", **uplink) | {"priority": "expedited"},
        make_product("command", 9, "10 kB", "14 h", **uplink) | {"priority": "expedited"},
    ]
    scenario = lighttime.build_scenario(rows, submissions=products, end="24 h", **keys)
    assert not plan_inline(scenario, tmp_path, at=at).release


def test_request_grows_for_misses_of_other_samples(tmp_path):
    scenario = build_rover_scenario(error_model={"lost": 0.3}, seed=OWN_SEED)
    candidates = [row for hour in "234" for row in make_pass("dss43", f"0{hour}:31", f"0{hour}:58")]
    result = plan_inline(scenario, tmp_path, candidates, seed_count=20, max_release_count=0)
    summary = result.summary
    assert not summary.own_missed_count and result.request
    before, after = (summary.get_option(name) for name in ("as-planned", "request"))
    assert after.rank < before.rank


@pytest.mark.parametrize(("end", "request_count"), [("04:12", 0), ("04:30", 1)])
def test_pass_for_the_own_sample_alone_must_prevent_all_its_misses(tmp_path, end, request_count):
    scenario = build_rover_scenario(error_model={"lost": 1e-6})
    contacts = scenario.plan.contacts
    actual = select_rows(contacts, np.flatnonzero(contacts.start != 3 * HOUR))
    scenario = dataclasses.replace(scenario, actual=actual)
    candidates = make_pass("dss43", "04:00", end)
    summary = plan_inline(scenario, tmp_path, candidates, max_release_count=0).summary
    assert summary.own_missed_count > 1 and len(summary.request) == request_count
    assert not any(sample.cost for sample in summary.get_option("as-planned").samples)
    assert ("or ends all misses" in list_conclusions(summary)[0]) == (not request_count)


def test_rare_misses_do_not_imply_that_candidates_were_tested(tmp_path):
    scenario = build_rover_scenario(error_model={"lost": 0.15}, seed=OWN_SEED)
    result = plan_inline(scenario, tmp_path, USEFUL, seed_count=12, max_release_count=0)
    assert result.replay_count == 13 and not result.summary.meets_deadlines
    assert "tested only for simultaneous misses" in list_conclusions(result.summary)[0]


def test_ended_budget_is_stated(tmp_path):
    summary = plan_inline(build_failed_scenario(), tmp_path, USEFUL, budget_seconds=1e-6).summary
    assert not (summary.is_finished or summary.meets_deadlines or summary.release)
    assert "The budget ended" in list_conclusions(summary)[-1]


@pytest.mark.parametrize(
    ("candidates", "parameters", "message"),
    [
        (USEFUL + make_pass("dss99", "04:00", "04:30"), {}, "candidates.csv:4: .*dss99"),
        (USEFUL, {"at": "4 h"}, "no view period lies between"),
        (USEFUL, {"release_links": "rover<->dss99"}, "--release rover<->dss99"),
    ],
)
def test_bad_input_is_refused_before_any_replay(tmp_path, candidates, parameters, message):
    with pytest.raises(InputError, match=message):
        plan_inline(build_rover_scenario(), tmp_path / "out", candidates, **parameters)
    assert not (tmp_path / "out").exists()


def run_without_third_pass(directory):
    faults = [{"kind": "outage", "link": "rover<->dss14", "start": "3 h", "end": "4 h"}]
    scenario = build_rover_scenario(faults=faults, candidate_passes=CANDIDATES)
    lighttime.save_scenario(scenario, directory / "rover")
    options = {"in_process": True, "payload": "virtual"}
    return lighttime.run_scenario(directory / "rover", directory / "run", **options)


def test_command_takes_a_run_and_the_candidates_of_its_scenario(tmp_path, capsys):
    assert not run_without_third_pass(tmp_path).summary.is_on_time
    arguments = "--out", tmp_path / "out", "--at", "150min", "--seeds", 2, "--jobs", 2
    status, output = capture_command(capsys, "passes", tmp_path / "run", *arguments)
    assert status == 0 and "Request 1 pass, " in output and "2030-01-01T03:00" in output
    assert "rover&lt;-&gt;dss43" in (tmp_path / "out/report.html").read_text()


def test_report_advises_only_candidates(tmp_path, capsys):
    run_without_third_pass(tmp_path)
    _, output = capture_command(capsys, "report", tmp_path / "run")
    assert "add the pass rover<->dss43 from 2030-01-01T03:00:00Z" in " ".join(output.split())


def test_tune_requests_only_candidates(tmp_path):
    faults = [{"kind": "outage", "link": "rover<->dss14", "start": "3 h", "end": "4 h"}]
    scenario = build_rover_scenario(faults=faults, candidate_passes=CANDIDATES)
    lighttime.tune_scenario(scenario, tmp_path, lighttime.TuningOptions(job_count=2))
    (path,) = tmp_path.glob("**/*-passes/request.txt")
    lines = [line for line in path.read_text().splitlines() if line.startswith(("add", "extend"))]
    assert len(lines) == 2 and all("from 2030-01-01T03:00:00Z" in line for line in lines)
