import subprocess
import sys

import pytest

import lighttime
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def test_importing_the_package_loads_no_dependency():
    code = "import sys, lighttime; assert not {'numpy', 'msgspec'} & set(sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


def test_every_exported_name_resolves():
    assert [getattr(lighttime, name).__name__ for name in lighttime.__all__] == lighttime.__all__


def test_ledger_frames_name_nodes_and_agree_with_the_summary(reference_directory):
    run = lighttime.open_run(str(reference_directory))
    counts = run.read_records("deliver").group_by("node").sum().select("node", "count")
    assert dict(counts.iter_rows()) == {"operations": 200, "rover": 20}
    assert run.summary.bundles.delivered == run.get_status().delivered_bundles == 220
    assert run.read_submissions().height == run.summary.bundles.offered
    assert set(run.read_records("store", "rover")["peer"]) == {None, "relay"}
    with pytest.raises(lighttime.InputError, match="did you mean 'deliver'"):
        run.read_records("delivery")


def test_options_apply_and_node_names_cannot_escape_the_run_directory(testbed):
    scenario = make_scenario(
        make_bidirectional_contacts("../[b]a", "..", 0, 100), [make_flow("../[b]a", "..", count=50)]
    )
    run = lighttime.run_scenario(
        scenario,
        testbed.directory / "a run [1]",
        duration="10 s",
        seed=7,
        overrides={"routing.algorithm": "cgr", "custody_signal_delay": "5 s"},
    )
    assert (run.summary.bundles.delivered, run.summary.seed) == (10, 7)
    assert run.replay.settings.routing.algorithm == "cgr"
    assert len(list(run.directory.glob("nodes/*/current"))) == 2


def test_mapping_is_refused_as_settings_and_may_be_nested_as_overrides(tmp_path):
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 100), [make_flow("a", "b", count=1)]
    )
    mapping = {"routing": {"algorithm": "cgr"}}
    with pytest.raises(lighttime.InputError, match="pass a mapping as `overrides`"):
        lighttime.run_scenario(scenario, tmp_path, settings=mapping)
    run = lighttime.run_scenario(scenario, tmp_path, overrides=mapping, in_process=True)
    assert run.replay.settings.routing.algorithm == "cgr"
    with pytest.raises(lighttime.InputError, match="did you mean 'b'"):
        run.read_records("deliver", "B")


def test_tuning_takes_strings_for_paths_and_the_duration(
    scenario_directory, reference_directory, tmp_path
):
    options = lighttime.TuningOptions(
        duration="1 h", run_directories=[str(reference_directory)], is_plan_only=True
    )
    result = lighttime.tune_scenario(str(scenario_directory), str(tmp_path), options)
    assert result.findings.tables
    assert (tmp_path / "settings.toml").exists()


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("budget_seconds", "1 min"),
        ("target", "dtn7"),
        ("margin", 50),
        ("job_count", 0),
        ("fixed_keys", "timers.*"),
        ("executor", "dask"),
        ("run_directories", "first"),
    ],
)
def test_invalid_tuning_option_is_refused(name, value):
    with pytest.raises(lighttime.InputError, match=name):
        lighttime.TuningOptions(**{name: value})
