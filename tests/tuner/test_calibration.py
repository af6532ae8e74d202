"""`lighttime calibrate` recovers a known error model from a log of passes."""

import json
from dataclasses import replace
from random import Random

import numpy as np
import polars as pl
import pytest

from lighttime import (
    CalibrationOptions,
    InputError,
    apply_changes,
    build_scenario,
    calibrate_scenario,
    load_scenario,
    save_scenario,
)
from lighttime.cli.main import main
from lighttime.plan.constants import SECOND
from lighttime.scenario.conditions import ErrorModel, LinkModel
from lighttime.scenario.intervals import clip_to_windows, find_passes
from lighttime.scenario.resolve import resolve_contacts
from lighttime.tuner.learning.estimators import estimate_frequency, estimate_probability
from lighttime.tuner.learning.planned_passes import compute_volumes
from tests.support.pass_logs import build_mission, draw_log, measure_coverage
from tests.support.telecom_scenarios import make_telecom_scenario

SLOW = ErrorModel(links=[LinkModel(rate_factor=0.7)])
PLAN = [
    {"from": source, "to": destination, "start": f"2030-01-0{day}T10:00:00Z", "duration": "1 h"}
    | {"rate": "8 kbit/s", "delay": "10 min"}
    for source, destination in (("probe", "DSS-14"), ("DSS-14", "probe"))
    for day in range(1, 8)
]
LOG = """link,start,end,volume (MB)
probe->DSS-14,2030-01-01 10:00,2030-01-01 11:00,1.8
probe->DSS-14,2030-01-02 10:15,2030-01-02 11:00,1.35
probe->DSS-14,2030-01-03 10:00,2030-01-03 10:30,0.9
probe->DSS-14,2030-01-05 10:00,2030-01-05 11:00,1.35
probe->DSS-14,2030-01-06 10:00,2030-01-06 10:00,0
probe->DSS-14,2030-01-07 10:00,2030-01-07 11:00,1.8
"""


def calibrate_text(directory, text=LOG, files=None, **options):
    (directory / "log.csv").write_text(text)
    scenario = build_scenario(
        PLAN, end="8 d", files={"time_reference": "DSS-*"} if files is None else files
    )
    return calibrate_scenario(scenario, directory / "log.csv", None, CalibrationOptions(**options))


def test_intervals_equal_the_published_ones():
    estimate = estimate_probability(3, 20)
    assert (estimate.low, estimate.high) == pytest.approx((0.0321, 0.3789), abs=1e-4)
    assert estimate_probability(0, 100).high == pytest.approx(1 - 0.025**0.01)
    estimate = estimate_frequency(10, 2)
    assert (estimate.low, estimate.high) == pytest.approx((4.795 / 2, 18.39 / 2), abs=1e-3)


def test_each_pass_is_classified(tmp_path):
    result = calibrate_text(tmp_path)
    outcomes = ["intact", "late", "cut_short", "unlisted", "interrupted", "lost", "intact"]
    assert result.passes["outcome"].to_list() == outcomes
    assert result.passes["predicted_size"].to_list() == [3_600_000] * 7
    (rule,) = result.scenario.error_model.links  # the uplink keeps the scenario's model
    assert (rule.link, rule.rate_factor, rule.rate_spread) == ("probe->DSS-14", 0.5, 0)
    expected = np.array([2, 1, 1, 1]) / 7
    assert [rule.lost, rule.late, rule.cut_short, rule.interrupted] == pytest.approx(expected, 1e-4)
    assert (rule.min_fraction + rule.max_fraction) / 2 == pytest.approx(1 / 3, 1e-4)
    assert any("no row for 1 of" in text for text in result.summary.warnings)
    (worse,) = result.pessimistic_scenario.error_model.links
    assert worse.lost == pytest.approx(0.7096, abs=1e-4)
    assert worse.lost + worse.late + worse.cut_short + worse.interrupted <= 1

    (item,) = calibrate_text(tmp_path, skip_unlisted=True).summary.links
    assert (item.failures.pass_count, item.failures.lost.value) == (6, 1 / 6)


OWN_LOG = LOG.replace("link,start,end,volume (MB)", "Track,BOT,EOT,Data")
OWN_COLUMNS = {"link": "Track", "start": "BOT", "end": "EOT", "volume (MB)": "Data"}


def test_column_mapping_gives_the_same_result(tmp_path):
    expected = calibrate_text(tmp_path)
    assert calibrate_text(tmp_path, OWN_LOG, columns=OWN_COLUMNS).passes.equals(expected.passes)

    save_scenario(expected.scenario, tmp_path / "scenario")
    (tmp_path / "log.csv").write_text(LOG.replace("start,end", "BOT,EOT"))
    arguments = [tmp_path / "scenario", tmp_path / "log.csv", "--out", tmp_path / "out"]
    with pytest.raises(SystemExit, match="0"):
        main(["calibrate", *map(str, arguments), "--column=start=BOT", "--column=end=EOT"])
    assert pl.read_csv(tmp_path / "out" / "passes.csv")["actual_size"].sum() == 7_200_000


def test_mapped_column_replaces_its_unmapped_alternative(tmp_path):
    titles = "From,To,Track,start,end,Locked,volume (MB)"
    row = "DSS-14,probe,probe->DSS-14,2030-01-01 10:00,2030-01-01 11:00,30,0.9"
    columns = {"link": "Track", "duration (min)": "Locked"}
    result = calibrate_text(tmp_path, f"{titles}\n{row}\n", columns=columns)
    assert result.passes.select("link", "outcome").rows() == [("probe->DSS-14", "cut_short")]
    assert any("'end' is ignored" in text for text in result.summary.warnings)


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({}, "no header row .* give --column"),
        (OWN_COLUMNS | {"end": "EOS"}, "unknown title 'EOS'"),
        (OWN_COLUMNS | {"rate": "DL"}, "unknown column 'rate'"),
        ({"link": "Track", "start": "BOT", "end": "EOT", "volume": "Data"}, "a bare number"),
        ({"volume": "Data (Mb)"}, r"as in 'volume \(MB\)' or 'volume \(Mbit\)'"),
    ],
)
def test_invalid_column_mapping_is_refused(tmp_path, columns, message):
    with pytest.raises(InputError, match=message):
        calibrate_text(tmp_path, OWN_LOG, columns=columns)


def test_other_spellings_give_the_same_result(tmp_path):
    rows = pl.read_csv(LOG.encode()).select(
        (pl.col("volume (MB)") * 8).alias("Volume (Mbit)"),
        pl.lit("probe").alias("From"),
        pl.lit("DSS-14").alias("To"),
        pl.col("start").alias("AOS (ERT)"),
        pl.col("end").alias("LOS (ERT)"),
        pl.when(pl.col("volume (MB)") > 0)
        .then(pl.lit("ok"))
        .otherwise(pl.lit("failed"))
        .alias("status"),
    )
    text = rows.reverse().write_csv(separator=";", decimal_comma=True)
    assert calibrate_text(tmp_path, text).passes.equals(calibrate_text(tmp_path).passes)


def test_log_with_another_time_reference_causes_a_warning(tmp_path):
    text = (
        LOG.replace(" 11:00", " 11:10")
        .replace(" 10:00,2030", " 10:10,2030")
        .replace("10:00,0", "10:10,0")
    )
    warnings = calibrate_text(tmp_path, text, files={}).summary.warnings
    assert any("one light time" in warning for warning in warnings)
    result = calibrate_text(tmp_path, f"# Time reference: DSS-*\n{text}", files={})
    assert result.passes["outcome"][0] == "intact"
    assert not any("one light time" in warning for warning in result.summary.warnings)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("probe->DSS-14,2030-01-02", "probe<->DSS-14,2030-01-02", ":3: .*one direction"),
        ("probe->DSS-14,2030-01-02", "prob->DSS-14,2030-01-02", ":3: .*did you mean 'probe'"),
        (",0.9", ",-0.9", ":4: .*0 or more"),
        (",0.9", ",", ":4: .*empty"),
        ("10:00,0", "10:00,1", ":6: .*lasts no time"),
        ("01-02 10:15,2030-01-02", "01-01 10:15,2030-01-01", ":3: .*overlaps the one on line 2"),
        ("2030-", "2031-", "no row overlaps a planned pass"),
        ("(MB)", "(GB)", "500 times the volume"),
        (" (MB)", "", "not a whole number of bytes"),
        ("volume (MB)", "remark", "such as 'volume"),
    ],
)
def test_invalid_log_is_refused(tmp_path, old, new, message):
    with pytest.raises(InputError, match=message):
        calibrate_text(tmp_path, LOG.replace(old, new))


def check_uniform_share(seed, directory):
    scenario = make_telecom_scenario(Random(seed), directory)
    plan, steps = scenario.plan, scenario.plan.contacts
    table = find_passes(steps)
    indexes = clip_to_windows(steps, table.offsets, table.start, table.end)[1]
    end_delays = steps.delay[indexes.searchsorted(np.arange(len(table.start)), "right") - 1]
    is_received = np.isin(plan.link_destination[table.link], scenario.time_reference)
    rows = pl.DataFrame(
        {
            "source": [plan.nodes[node].name for node in plan.link_source[table.link]],
            "destination": [plan.nodes[node].name for node in plan.link_destination[table.link]],
            "band": [plan.link_types[index] for index in plan.link_type[table.link]],
            "start (s)": (table.start + table.delay * is_received + scenario.start) / SECOND,
            "end (s)": (table.end + end_delays * is_received + scenario.start) / SECOND,
            "volume (B)": 0.7 * np.bincount(indexes, compute_volumes(steps)),
        }
    )
    result = calibrate_scenario(replace(scenario, faults=[]), rows, directory / "out")
    assert set(result.passes["outcome"]) == {"intact", "permanent"}
    for item in result.summary.links:
        assert item.rate_factor.value == pytest.approx(0.7, abs=1e-3), item
    calibrated = load_scenario(directory / "out" / "scenario")
    assert calibrated.error_model == result.scenario.error_model
    assert np.array_equal(calibrated.plan.contacts.rate, steps.rate)
    load_scenario(directory / "out" / "pessimistic")


@pytest.mark.parametrize("seed", range(6))
def test_uniform_share_comes_back_on_every_link(seed, tmp_path):
    check_uniform_share(seed, tmp_path)


def test_rows_that_a_later_start_cuts_keep_their_rate():
    rows = draw_log(replace(build_mission(5), error_model=SLOW), 0)
    summary = calibrate_scenario(build_mission(5, start=14_000), rows).summary
    assert [item.rate_factor.value for item in summary.links] == pytest.approx([0.7] * 6, abs=1e-3)


def test_link_that_was_down_throughout_gives_scenarios_that_load(tmp_path):
    rows = [row | {"volume (B)": 0} for row in draw_log(build_mission(5), 0)]
    result = calibrate_scenario(build_mission(5), rows, tmp_path)
    assert set(result.passes["outcome"]) == {"lost", "permanent"}
    for name in "scenario", "pessimistic":
        actual = resolve_contacts(load_scenario(tmp_path / name), 1)[1]
        assert not len(actual.start)


def test_intervals_cover_a_known_model():
    rule = {"lost": 0.1, "late": 0.1, "interrupted": 0.1, "rate_factor": 0.7, "rate_spread": 0.03}
    for name, (coverage, bias) in measure_coverage(60, rule, range(100)).items():
        assert coverage >= 0.92, name
        assert abs(bias) < (0.15 if name == "daily_count" else 0.012), name


def test_declared_outages_and_scripted_faults_are_not_counted_twice():
    weather = {"site": "dss", "mean_interval": 60_000, "duration": 20_000}
    faults = [{"kind": "outage", "link": "rover<->orbiter", "end": 1_000_000}]
    declared = build_mission(400, {"outages": [weather]}, faults=faults)
    rows = draw_log(declared, 1)
    links = {item.link: item for item in calibrate_scenario(declared, rows).summary.links}
    assert links["rover->orbiter"].failures.lost.value == 0
    assert (
        links["orbiter->dss"].failures.lost.low == links["dss->earth"].outages.daily_count.low == 0
    )
    result = calibrate_scenario(build_mission(400), rows, None, CalibrationOptions(pool=True))
    assert result.summary.link_types["x"].lost.low > 0.15
    assert result.summary.link_types["x"].pass_count <= 400  # both directions are one track
    (rule,) = result.scenario.error_model.outages
    assert rule.link == "dss<->earth"
    assert rule.mean_interval / SECOND == pytest.approx(60_000, rel=0.3)


def test_command_writes_a_model_that_runs_and_options_use(tmp_path, capsys):
    scenario = build_mission(30)
    save_scenario(replace(scenario, actual=scenario.plan.contacts), source := tmp_path / "mission")
    rows = pl.DataFrame(draw_log(replace(scenario, error_model=SLOW), 0))
    rows.write_csv(tmp_path / "log.csv")
    arguments = [
        "calibrate",
        str(source),
        str(tmp_path / "log.csv"),
        "--out",
        str(tmp_path / "out"),
    ]
    for _ in range(2):
        with pytest.raises(SystemExit, match="0"):
            main(arguments)
    assert "The log has 70.0% of the predicted volume" in capsys.readouterr().out
    assert (tmp_path / "out" / "previous" / "report.html").exists()
    assert len(json.loads((tmp_path / "out" / "calibration.json").read_text())["links"]) == 6
    assert len(pl.read_csv(tmp_path / "out" / "passes.csv")) == len(rows)

    next_week = build_mission(9, files={"error_model": str(tmp_path / "out" / "error_model.toml")})
    calibrated = load_scenario(tmp_path / "out" / "scenario")
    for item in next_week, calibrated, apply_changes(calibrated, 5000):
        assert set(resolve_contacts(item, 3)[1].rate) == {700_000, 612_500}

    (source / "passes.csv").write_text("the user's own file")
    with pytest.raises(InputError, match="was not written by lighttime calibrate"):
        calibrate_scenario(scenario, rows, source)
