"""`tune`, `report` and `whatif` on a scenario that already has changes."""

import re
from dataclasses import replace

import pytest

import lighttime
from lighttime import apply_changes, save_scenario
from lighttime.replay.runner import InlineExecutor
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.output.text import list_verdicts
from lighttime.tuner.remedies.replay import list_candidate_changes, try_remedies
from tests.support.commands import capture_command
from tests.support.pass_plans import build_orbiter, list_passes, make_product, measure_scenario
from tests.support.whatif import compare_inline

LOG_TITLES = "source,destination,start (s),end (s),volume (MB)"


def read_request(directory, name):
    return (directory / "remedies" / name / "request.txt").read_text()


def test_loss_of_an_added_pass_is_not_survived(tune):
    base = build_orbiter(list_passes((100, 200), (8000, 8100)))
    option = apply_changes(base, 500, add_contacts=list_passes((2000, 2400)))
    result = tune(option, tolerated_losses=["pass"])
    assert result.get_exit_status() == 3
    assert result.refusals[0].startswith("NOT survived")


def test_node_whose_products_a_rule_has_moved_can_be_lost(tune):
    contacts = list_passes((2000, 2400)) + list_passes((1500, 1600), node="rover", peer="orbiter")
    products = [make_product("a", 1000), make_product("b", 1000, flow="maps") | {"source": "rover"}]
    rules = [{"name": "a", "priority": "bulk"}]
    result = tune(apply_changes(build_orbiter(contacts, products), 500, products=rules))
    assert [item.missed_count for item in result.contingencies if item.kind == "node"] == [1]


def test_named_products_are_the_deferred_ones(tune, tmp_path):
    sizes = [2_000_000, 2_000_000, 100_000, 1_500_000, 100_000]
    products = [make_product(f"s{i}", 1000 + i, size, 8000) for i, size in enumerate(sizes)]
    products.append(make_product("e", 1500, 2_000_000, 8000, "engineering"))

    def build_option(omitted_names):
        rows = [row for row in products if row["name"] not in omitted_names]
        settings = {"routing": {"algorithm": "cgr"}}
        base = build_orbiter(list_passes((2000, 2360)), rows, settings=settings)
        return apply_changes(base, 500, products=[{"name": "s0", "drop": True}])

    result = tune(build_option([]), fixed_keys=["routing.*"])
    names = re.findall(r"^defer (\w+)", read_request(tmp_path, "deferred-products"), re.MULTILINE)
    assert names and measure_scenario(build_option(names), result.settings).is_on_time


def test_periodic_flow_keeps_its_past_when_it_is_deferred(tune, tmp_path):
    def build_option(end):
        flow = {"name": "maps", "source": "orbiter", "destination": "station", "size": 200_000}
        base = build_orbiter(
            list_passes((2000, 2200)),
            [make_product("e", 1500, 1_000_000, 8000)],
            flows=[flow | {"interval": 100, "end": end}],
            settings={"routing": {"algorithm": "cgr"}},
        )
        return apply_changes(base, 450)

    result = tune(build_option(1000), fixed_keys=["routing.*"])
    end = re.search(r"set its end to (.*)", read_request(tmp_path, "deferred-products"))[1]
    assert measure_scenario(build_option(end), result.settings).is_on_time
    assert build_option(end).plan.flows[0].count_submissions(450 * 10**9) == 5


def build_two_relays(*algorithms):
    """Both rovers' data fits only if they use both relays, which `cgr` does not."""
    contacts, flows = [], []
    for index, rover in enumerate(("rover1", "rover2")):
        for relay, start in ("early", 500 + 100 * index), ("late", 800 + 100 * index):
            contacts += list_passes((start, start + 90), node=rover, peer=relay, delay="10 ms")
        flows.append({"source": rover, "destination": "station", "size": 100_000, "interval": 2})
    contacts += list_passes((1200, 1290), node="early") + list_passes((3000, 3360), node="late")
    changes = [
        {"at": 100 + index, "settings": {"routing": {"algorithm": name}}}
        for index, name in enumerate(algorithms)
    ]
    flows = [flow | {"count": 9} for flow in flows]
    return lighttime.build_scenario(contacts, flows=flows, changes=changes, end=5000)


@pytest.mark.parametrize("algorithms", [["cgr"], ["sabr", "cgr"]])
def test_tuner_edits_the_change_that_overrides_its_settings(tune, tmp_path, algorithms):
    result = tune(build_two_relays(*algorithms))
    assert result.get_exit_status() == 3
    assert "routing.algorithm from the [[changes]] entry at 100 s" in result.notes[0]
    assert "Fix, verified: remove routing.algorithm from" in " ".join(list_verdicts(result))
    assert read_request(tmp_path, "later-settings").count("remove") == len(algorithms)
    assert measure_scenario(load_scenario(tmp_path / "remedies/later-settings")).is_on_time
    result = tune(build_two_relays(*algorithms), fixed_keys=["routing.algorithm"])
    assert "later-settings" not in [item.name for item in result.diagnosis.requests]


def test_report_edits_the_change_that_overrides_its_settings():
    scenario = build_two_relays("cgr")
    run_config = build_run_config(scenario, payload_mode="virtual")
    candidates = list_candidate_changes(run_config, measure_scenario(scenario))
    report = try_remedies(run_config, candidates, 600, 1, executor=InlineExecutor())
    best = report.best
    assert not best.undelivered_bytes
    assert report.best_settings is None  # it would repeat `best`
    assert [edit.key for item in best.changes for edit in item.setting_edits] == [
        "routing.algorithm"
    ]


@pytest.mark.parametrize(
    ("command", "name", "arguments"),
    [
        ("whatif", "options/a", ["options.toml"]),
        ("passes", "options/request", []),
        ("sweep", "minimums/a", []),
        ("calibrate", "scenario", ["log.csv"]),
    ],
)
def test_input_inside_the_replaced_outputs_is_refused(tmp_path, capsys, command, name, arguments):
    save_scenario(replace(build_orbiter(list_passes((2000, 2400))), name="a"), tmp_path / name)
    (tmp_path / "trials.jsonl").touch()
    (tmp_path / "calibration.json").touch()
    (tmp_path / "options.toml").write_text('[[options]]\nname = "a"')
    (tmp_path / "log.csv").write_text(f"{LOG_TITLES}\norbiter,station,2000,2400,5")
    paths = [tmp_path / item for item in (name, *arguments)]
    status, output = capture_command(capsys, command, *paths, "--out", tmp_path)
    assert status == 2 and "this input would be replaced" in output
    assert (tmp_path / name / "scenario.toml").exists()


def test_input_option_stays_beside_the_new_options(tmp_path):
    scenario = build_orbiter(list_passes((2000, 2400)))
    compare_inline(scenario, [{"name": "a"}, {"name": "b"}], tmp_path, at=500, seed_count=1)
    for _ in range(2):
        compare_inline(tmp_path / "options/a", [{"name": "c"}], tmp_path, at=500, seed_count=1)
    assert {path.name for path in (tmp_path / "options").iterdir()} == {"a", "c"}
    assert (tmp_path / "previous/options/b/scenario.toml").exists()


def test_remedy_does_not_replace_the_remedy_that_is_tuned(tune, tmp_path):
    path = tmp_path / "remedies/extended-passes"
    save_scenario(build_orbiter(list_passes((2000, 2006))), path)
    (tmp_path / "trials.jsonl").touch()
    assert "remedies/extended-passes-2." in " ".join(list_verdicts(tune(path)))
    assert not measure_scenario(load_scenario(path)).is_on_time
    assert measure_scenario(load_scenario(f"{path}-2")).is_on_time
