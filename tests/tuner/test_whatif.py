"""`lighttime whatif`, its ranking and its Python API."""

import json
import math
from pathlib import Path

import numpy as np
import polars as pl
import pytest

import lighttime
from lighttime.analysis.backlog import find_backlog
from lighttime.analysis.finished_run import FinishedRun
from lighttime.plan.errors import InputError
from lighttime.replay.paired import (
    Measures,
    compute_t_quantile,
    rank_candidates,
    summarize_difference,
)
from lighttime.tuner.whatif.options_file import read_options
from lighttime.tuner.whatif.text import format_difference, tabulate_options
from tests.support.commands import capture_command
from tests.support.whatif import DAY_ONE, OPTIONS, build_rover_scenario, compare_inline, make_pass

NODE_NAMES = ("dss14", "dss43", "earth")
SPARE_PASS = {"link": "rover<->dss14", "start": "5 h"}


@pytest.fixture(scope="module")
def result(tmp_path_factory):
    return compare_inline(build_rover_scenario(), OPTIONS, tmp_path_factory.mktemp("whatif"))


def test_equal_options_tie(tmp_path):
    options = [{"name": "as-planned"}, {"name": "spare", "cancel": [SPARE_PASS]}]
    result = compare_inline(build_rover_scenario(), options, tmp_path)
    assert [(option.rank, option.decided_by) for option in result.options] == [(1, None)] * 2
    assert len({sample.digest for option in result.options for sample in option.samples}) > 5


def test_late_and_dropped_products_are_a_cost(result):
    options = {option.name: option for option in result.options}
    # Both miss nothing, but with two stations one more image waits for the third pass.
    assert options["borrow"].cost_difference.mean == 0 and options["as-planned"].rank == 1
    latencies = [options[name].compute_mean("mean_latency_s") for name in ("borrow", "as-planned")]
    assert options["borrow"].rank == 1 + (0.95 * latencies[0] > latencies[1])
    assert options["borrow"].rank < options["failed"].rank < options["drop"].rank
    assert options["failed"].missed_count_difference.mean == 2
    own_difference = result.options[0].latency_difference_s
    assert own_difference.minimum == own_difference.mean == own_difference.maximum == 0
    difference = options["failed"].cost_difference
    costs = [[item.cost for item in option.samples] for option in result.options]
    differences = np.subtract([item.cost for item in options["failed"].samples], costs[0])
    assert (difference.minimum, difference.maximum) == (differences.min(), differences.max())
    assert difference.higher_count == 5
    tail = 0.05 / (2 * len(OPTIONS) * (len(OPTIONS) - 1))
    probability = options["failed"].higher_cost_probability
    assert (probability.low, probability.high) == (pytest.approx(tail ** (1 / 5), 1e-5), 1)
    assert result.options[0].higher_cost_probability is None
    assert [sample.late_count for sample in options["drop"].samples] == [1] * 5
    assert (options["drop"].dropped_count, options["drop"].dropped_bytes) == (1, 10**6)


def test_products_have_their_chance_and_margins(result):
    products = pl.read_csv(result.directory / "products.csv")
    assert len(products) == 8 * len(OPTIONS)
    rows = {row["option"]: row for row in products.filter(name="image-7").iter_rows(named=True)}
    chances = {name: row["on_time_probability"] for name, row in rows.items()}
    assert chances == {"failed": 0, "borrow": 1, "drop": 0, "urgent": 1, "as-planned": 1}
    assert rows["drop"]["dropped"] and rows["drop"]["margin_median_s"] == -math.inf
    assert rows["urgent"]["priority"] == "expedited"
    assert (
        2.5 * 3600 < rows["urgent"]["margin_p5_s"] <= rows["urgent"]["margin_median_s"] < 3 * 3600
    )
    assert rows["failed"]["margin_median_s"] < -3600
    delivered = result.volumes.group_by("option").agg(pl.col("mean_bytes").sum())
    assert dict(delivered.rows()) == dict.fromkeys(chances, 8e6) | {"drop": 7e6}


@pytest.mark.parametrize(("name", "in_process"), [("borrow", True), ("urgent", False)])
def test_run_repeats_a_sample_and_passes_its_audit(result, tmp_path, name, in_process):
    options = json.loads((result.directory / "whatif.json").read_text())["options"]
    samples = next(option["samples"] for option in options if option["name"] == name)
    assert len({sample["digest"] for sample in samples}) == len(samples)
    path, seed = result.directory / "options" / name, samples[2]["seed"]
    run = lighttime.run_scenario(path, tmp_path / "run", seed=seed, in_process=in_process)
    assert run.summary.has_passed and run.summary.digest == samples[2]["digest"]


def test_run_directory_keeps_the_past_of_its_seed_and_settings(tmp_path):
    scenario = build_rover_scenario(error_model={"interrupted": 0.9})
    options = {"in_process": True, "payload": "virtual"}
    overrides = {"ltp.block_size": "50 kB"}
    run = lighttime.run_scenario(scenario, tmp_path / "a", seed=9, overrides=overrides, **options)
    change = [{"name": "sabr", "settings": {"routing": {"algorithm": "sabr"}}}]
    compare_inline(run.directory, change, tmp_path / "out", at=f"{DAY_ONE}02:10:00Z", seed_count=1)
    branch = lighttime.run_scenario(
        tmp_path / "out/options/sabr", tmp_path / "b", seed=1, **options
    )
    expected, bursts = (item.read_records("transmit") for item in (run, branch))
    is_past = pl.col("time") < 130 * 60 * 10**9
    assert bursts.filter(is_past).drop("row").equals(expected.filter(is_past).drop("row"))
    assert len(expected.filter(is_past)) > 50 and not bursts.equals(expected)


def test_repeated_command_reuses_its_replays(result, tmp_path):
    assert result.replay_count == 25
    scenario, options = build_rover_scenario(), OPTIONS[:2]
    assert compare_inline(scenario, options, tmp_path, seed_count=1).replay_count == 2
    assert [
        option.rank for option in compare_inline(scenario, options, tmp_path, seed_count=1).options
    ] == [1, 1]
    assert compare_inline(scenario, options, tmp_path, seed_count=2).replay_count == 2


@pytest.mark.parametrize("error_model", [{}, {"lost": 1e-9}])
@pytest.mark.parametrize("log_end", ["02:10", "02:00"])
def test_end_of_an_actual_contacts_log_is_no_outage(tmp_path, error_model, log_end):
    """All three passes before 05:00 are needed, and the log ends in or before the second."""
    ground = {"start": f"{DAY_ONE}00:00:00Z", "end": f"{DAY_ONE}{log_end}:00Z", "delay": "10 ms"}
    log = make_pass("dss14", "01:00", "01:30")
    log += make_pass("dss14", "02:00", log_end) if log_end > "02:00" else []
    log += [
        {"source": source, "destination": destination, "rate": "1 Gbit/s", "loss": 0.0, **ground}
        for source, destination in (("dss14", "earth"), ("earth", "dss14"))
    ]
    scenario = build_rover_scenario(actual_contacts=log, error_model=error_model)
    result = compare_inline(scenario, [{}], tmp_path, at=f"{DAY_ONE}{log_end}:00Z", seed_count=2)
    assert result.products["on_time_probability"].min() == 1
    assert any("the samples follow the plan" in text for text in result.summary.warnings)

    if log_end == "02:10":  # the ground link fails 10 minutes before the log ends
        log[-2]["end"] = f"{DAY_ONE}02:00:00Z"
        scenario = build_rover_scenario(actual_contacts=log, error_model=error_model)
        result = compare_inline(scenario, [{}], tmp_path, at="130 min", seed_count=1)
        assert result.options[0].samples[0].undelivered_count == 6
        assert "dss14->earth" in result.summary.warnings[-1]


def test_ineffective_parts_of_an_option_cause_warnings(tmp_path):
    nodes = [{"name": "rover", "antennas": 1}, *({"name": name} for name in NODE_NAMES)]
    option = {
        "add_contacts": make_pass("dss43", "03:10", "03:20")[:1],
        "products": [{"flow": "images", "drop": True}],
    }
    _, warnings = read_options([option], build_rover_scenario(nodes=nodes), 5400 * 10**9)
    expected = "only one direction of rover->dss43", "antenna conflict", "skips 2 products"
    assert all(part in text for part, text in zip(expected, warnings, strict=True))
    with pytest.raises(InputError, match=r"add_contacts: invalid value \['a.csv', 'b.csv'\]"):
        read_options([{"add_contacts": ["a.csv", "b.csv"]}], build_rover_scenario(), 0)


def test_written_option_reads_further_contacts_in_the_original_time_reference(tmp_path):
    scenario = build_rover_scenario(files={"time_reference": "dss*"})
    keys = {key: value for key, value in OPTIONS[1].items() if key != "name"}
    option = lighttime.apply_changes(scenario, "90 min", **keys)
    lighttime.save_scenario(option, tmp_path)
    rows = make_pass("dss43", "04:00", "04:30")
    for item in option, lighttime.load_scenario(tmp_path):
        contacts = lighttime.apply_changes(item, add_contacts=rows).branch.change.new_contacts
        assert sorted(contact.start // (60 * 10**9) for contact in contacts) == [179, 180, 239, 240]


def test_many_unnamed_products_share_rows_of_equal_chance(tmp_path, monkeypatch):
    monkeypatch.setattr("lighttime.tuner.whatif.output.MAX_UNMERGED_COUNT", 100)
    flow = {"source": "rover", "destination": "earth", "size": 100, "interval": "1 min"}
    flows = [flow | {"name": "telemetry", "deadline": "20 min"}, flow | {"name": "logs"}]
    result = compare_inline(build_rover_scenario(flows=flows), OPTIONS[:2], tmp_path, seed_count=2)
    merged = pl.read_csv(tmp_path / "products.csv")
    assert len(merged) < len(result.products) / 10
    assert merged["name"].drop_nulls().equals(result.products["name"].drop_nulls())
    offsets = np.append(0, merged["count"].cum_sum())
    assert offsets[-1] == len(result.products)
    for row, offset in zip(merged.iter_rows(named=True), offsets, strict=False):
        products = result.products.slice(offset, row["count"])
        assert products["sequence"][0] == row["sequence"]
        for name in ("option", "flow", "on_time_probability"):
            assert set(products[name]) == {row[name]}
        assert row["margin_p5_s"] == pytest.approx(products["margin_p5_s"].min(), abs=0.001)


def test_any_setting_can_change_at_time_zero(tmp_path):
    options = [{"settings": {"nodes": {"rover": {"storage": "3 MB"}}}}, {}]
    first, second = compare_inline(build_rover_scenario(), options, tmp_path, at=None).options
    assert (first.name, first.rank, second.name, second.rank) == ("option-2", 1, "option-1", 2)
    assert second.samples[0].undelivered_count


def test_command_prints_the_ranking(tmp_path, capsys):
    lighttime.save_scenario(build_rover_scenario(), tmp_path / "rover")
    (tmp_path / "options.toml").write_text(
        '[[options]]\nname = "=a<b>"\n[[options]]\nname = "down"\n'
        'faults = [{ kind = "outage", link = "rover<->*", end = 2030-01-01T04:00:00Z }]\n'
    )
    paths = tmp_path / "rover", tmp_path / "options.toml", "--out", tmp_path / "out"
    arguments = "--at", "90min", "--seeds", 3, "--jobs", 2, "--period", "sol"
    status, output = capture_command(capsys, "whatif", *paths, *arguments)
    assert status == 0 and "=a<b> is best: every product is on time in 3 of 3 samples" in output
    page = (tmp_path / "out/report.html").read_text()
    assert "Delivered per sol" in page and "=a<b>" not in page
    assert "\n'=a<b>,images,0,image-0," in (tmp_path / "out/products.csv").read_text()


REFUSED_LINES = {
    '  { link = "rover<->dss99" },': "unknown node 'dss99'",
    '  { link = "rover<->earth" },': "the plan has no link 'rover<->earth'",
    '  { link = "rover<->dss14", start = "1 h" },': "this changes the past",
    '  { link = "rover<->dss14", start = "7 h" }]': "has no planned contact",
    'products = [{ name = "image-9", drop = true },': "unknown product 'image-9'",
    '  { flow = "imags", drop = true },': "did you mean 'images'",
    '  { name = "image-0", drop = true },': "an accepted one cannot be dropped",
    '  { name = "image-7" }]': "either `priority` or `drop = true`",
    'faults = [{ kind = "lost", link = "rover->dss14", at = "85 min" }]': "this changes the past",
    'add_contacts = "early.csv"': "early.csv:2: this changes the past",
    "[[options]]": None,
    'name = "FIRST"': "duplicate option name",
    "[options.settings]": None,
    'nodes.rover.storage = "1 GB"': "nodes.rover.storage cannot change during a run",
    "[[options]] ": None,
    'name = "../up"': "cannot name a directory",
    "cancle = []": "did you mean 'cancel'",
    'settings = { routing.algorithm = "none" }': "'none'",
}


def test_every_bad_line_is_refused_before_anything_runs(tmp_path):
    lines = ["[[options]]", 'name = "first"', "cancel = [", *REFUSED_LINES]
    (path := tmp_path / "options.toml").write_text("\n".join(lines))
    pl.DataFrame(make_pass("dss43", "01:00", "02:00")[:1]).write_csv(tmp_path / "early.csv")
    with pytest.raises(InputError) as error:
        compare_inline(build_rover_scenario(), path, tmp_path / "out")
    for number, expected in enumerate(REFUSED_LINES.values(), 4):
        problems = [text for text in error.value.problems if text.startswith(f"{path}:{number}:")]
        assert [expected in text for text in problems] == [True] * bool(expected), error.value
    assert not (tmp_path / "out").exists()


def test_scenario_changes_in_python_and_has_a_table_of_passes(tmp_path):
    keys = {key: value for key, value in OPTIONS[1].items() if key != "name"}
    faults = [{"kind": "cut_short", "link": "rover->dss43", "at": "190 min", "duration": "5 min"}]
    scenario = lighttime.apply_changes(build_rover_scenario(), "90 min", faults=faults, **keys)
    run = lighttime.run_scenario(scenario, tmp_path / "run", in_process=True, payload="virtual")
    passes = run.read_passes().filter(source="rover")
    assert passes["destination"].to_list() == ["dss14", "dss14", "dss43", "dss14"]
    assert passes["capacity"].to_list() == [4_500_000] * 4
    assert passes["outage_s"].to_list() == [0, 0, 300, 0]
    assert 8e6 < passes["first_size"].sum() < 8.01e6 < passes["sent_size"].sum()
    with pytest.raises(InputError, match=r"^cancel\[0\]: unknown node"):
        lighttime.apply_changes(scenario, cancel=[{"link": "x->y"}])


@pytest.mark.parametrize(("degrees", "expected"), [(1, 12.706), (4, 2.776), (999, 1.962)])
def test_t_quantile_matches_the_tables(degrees, expected):
    assert compute_t_quantile(0.05, degrees) == pytest.approx(expected, abs=0.001)


def test_chance_rarely_separates_equal_options_and_pairing_finds_a_small_gain():
    random, latencies = np.random.default_rng(0), np.ones(20)
    false_count = 0
    for _ in range(100):
        costs = 10 * random.exponential(size=20) + random.exponential(size=(5, 20))
        ranks = rank_candidates([Measures(row, latencies) for row in costs], is_random=True)
        false_count += any(rank.value > 1 for rank in ranks.values())
    assert false_count <= 5
    pair = [Measures(costs[0] + 0.01, latencies), Measures(costs[0], latencies)]
    assert rank_candidates(pair, is_random=True) == {1: (1, None, ""), 0: (2, 1, "cost")}


def test_table_has_the_range_of_the_samples_and_an_interval_of_the_chance(result):
    """No interval of the mean is stated, because none covers a loss that all samples lack."""
    table = tabulate_options(result.summary)
    cells = {row[1]: dict(zip(table.headers, row, strict=True)) for row in table.rows}
    assert cells["failed"]["Costs more in"] == "5 of 5 (26% to 100%)"
    assert cells["borrow"]["Costs more in"] == "0 of 5 (0% to 74%)"
    difference = summarize_difference(np.array([1.0, 2.0, 7.0]), np.array([2.0, 2.0, 3.0]))
    assert format_difference(difference) == "+1 (-1 to +4)"


def test_example_notebook_runs(tmp_path, capsys):
    cells = json.loads((Path(__file__).parents[2] / "examples/whatif.ipynb").read_text())["cells"]
    source = "\n".join("".join(cell["source"]) for cell in cells if cell["cell_type"] == "code")
    source = source.replace("mkdtemp()", f"mkdtemp(dir={str(tmp_path)!r})")
    exec(source.replace("seed_count=30", "seed_count=2"), {})
    assert capsys.readouterr().out.endswith("True True\n")


def test_stored_product_has_its_new_priority_in_the_table_and_in_a_later_backlog(tmp_path):
    option = {"name": "urgent", "products": [{"name": "image-7", "priority": "expedited"}]}
    result = compare_inline(build_rover_scenario(), [option], tmp_path, at="110 min", seed_count=1)
    assert result.products.filter(priority="expedited")["name"].to_list() == ["image-7"]
    run = lighttime.run_scenario(tmp_path / "options/urgent", tmp_path / "run", in_process=True)
    rows = find_backlog(FinishedRun(tmp_path / "run"), 115 * 60 * 10**9).rows
    assert run.summary.has_passed and len(rows) == 6
    assert rows.filter(priority="expedited")["name"].to_list() == ["image-7"]


def test_sweep_of_a_run_has_its_seed_and_settings(tmp_path, capsys):
    options = {"in_process": True, "payload": "virtual", "overrides": {"flows.*.lifetime": "1 h"}}
    run = lighttime.run_scenario(build_rover_scenario(), tmp_path / "run", seed=9, **options)
    arguments = "--seeds", "1", "--jobs", "1", "--out", tmp_path / "out"
    assert capture_command(capsys, "sweep", run.directory, *arguments)[0] == 0
    row = pl.read_parquet(tmp_path / "out/sweep.parquet").row(0, named=True)
    assert row["seed"] == 9 and 0 < row["delivered_bytes"] == run.summary.bytes.delivered < 8e6


def test_products_that_exceed_the_memory_are_refused_before_any_replay(tmp_path, monkeypatch):
    monkeypatch.setattr("lighttime.tuner.whatif.execution.get_available_bytes", lambda: 100)
    with pytest.raises(InputError, match=r"needs at least .* of memory, and 100 B is available"):
        compare_inline(build_rover_scenario(), OPTIONS, tmp_path)
    assert not list(tmp_path.iterdir())
