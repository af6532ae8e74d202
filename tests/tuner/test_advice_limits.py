"""Open bugs in what `passes`, `whatif`, `report` and `tune --duration` state."""

import csv
import json

import pytest

import lighttime
from lighttime.plan.constants import HOUR
from lighttime.plan.settings_file import load_settings
from lighttime.replay.runner import InlineExecutor
from tests.support.commands import capture_command, run_main

PRODUCT_HEADER = "time,source,destination,size,deadline,lifetime,flow,name,priority"


def write_scenario(directory, pass_hours, products, *, keys="", file_keys="", tables=""):
    """Each pass lasts 2 h in both directions, with a light time of 10 min."""
    contacts = ["source,destination,start,end,rate (kbit/s),delay (s)"]
    for start in (hour * 3600 for hour in pass_hours):
        contacts.append(f"dss14,orbiter,{start},{start + 7200},256,600")
        contacts.append(f"orbiter,dss14,{start},{start + 7200},2000,600")
    directory.mkdir()
    (directory / "contacts.csv").write_text("\n".join(contacts))
    (directory / "products.csv").write_text("\n".join([PRODUCT_HEADER, *products]))
    (directory / "scenario.toml").write_text(
        f'{keys}\nend = "24 h"\n[files]\n{file_keys}\nplanned_contacts = "contacts.csv"\n'
        f'submissions = "products.csv"\n{tables}\n'
    )
    return directory


@pytest.mark.parametrize(
    ("keys", "file_keys", "lost"),
    [
        ("", "", 0.005),
        ("", 'time_reference = ["dss14"]', 0.005),
        ("seed = 166", "", 0.01),
    ],
)
def test_only_spare_pass_is_not_released(tmp_path, keys, file_keys, lost):
    """If the pass at 2 h is lost, only that at 6 h delivers the product `a` on time."""
    products = [
        "1000,orbiter,dss14,20 MB,9 h,,science,a,bulk",
        "1000,dss14,orbiter,1 MB,23 h,,commands,c,expedited",
        "32000,dss14,orbiter,10 kB,14 h,,commands,d,expedited",
    ]
    texts = {"keys": keys, "file_keys": file_keys, "tables": f"[error_model]\nlost = {lost}"}
    path = write_scenario(tmp_path / "input", (2, 6, 12, 18), products, **texts)
    options = lighttime.PassesOptions(seed_count=2, executor=InlineExecutor(), job_count=1)
    result = lighttime.plan_passes(path, tmp_path / "output", None, options)
    assert "6 h" not in [item.start for item in result.release]


def write_later_deadline_scenario(directory, first_lifetime):
    products = [
        f"1000,orbiter,dss14,1 MB,,{first_lifetime},science,a,normal",
        "40000,orbiter,dss14,1 MB,12 h,13 h,science,b,normal",
    ]
    return write_scenario(directory, (2, 20), products)


@pytest.mark.parametrize("target", ["ion", "hdtn"])
def test_exported_lifetime_covers_a_deadline_after_the_duration(tmp_path, target):
    path = write_later_deadline_scenario(tmp_path / "input", "4 h")
    options = "--duration", "5h", "--plan-only", "--target", target
    run_main("tune", path, *options, "--out", tmp_path / "output")
    (row,) = csv.DictReader((tmp_path / "output" / target / "flows.csv").read_text().splitlines())
    assert int(row["lifetime_s"]) >= 12 * 3600


def test_relaxed_lifetime_covers_a_deadline_after_the_duration(tmp_path):
    path = write_later_deadline_scenario(tmp_path / "input", "1 h")
    run_main("tune", path, "--duration", "5h", "--jobs", 1, "--out", tmp_path / "output")
    settings = load_settings(tmp_path / "output" / "relaxed.toml")
    assert settings.flows["science"].lifetime >= 12 * HOUR


def test_option_restores_or_names_products_that_a_scripted_change_drops(tmp_path):
    products = [f"{time},orbiter,dss14,1 MB,,,science,at-{time},normal" for time in (1000, 40000)]
    tables = '[[changes]]\nat = "3 h"\nproducts = [{ flow = "science", drop = true }]'
    path = write_scenario(tmp_path / "input", (20,), products, tables=tables)
    options = [{"name": "restore", "products": [{"flow": "science", "priority": "bulk"}]}]
    parameters = lighttime.WhatIfOptions(at="6 h", seed_count=1, executor=InlineExecutor())
    lighttime.compare_options(path, options, tmp_path / "output", parameters)
    summary = json.loads((tmp_path / "output" / "whatif.json").read_text())
    assert summary["product_count"] == 2 or summary["warnings"]


def test_report_prints_no_empty_settings(tmp_path, capsys):
    products = [f"{time},orbiter,dss14,1 MB,,,science,,normal" for time in range(7200, 9700, 450)]
    timers = 'timers.policy = "fixed", timers.round_trip = "1 min"'
    tables = f'[branch]\nat = "1 h"\nsettings = {{ {timers} }}'
    path = write_scenario(tmp_path / "input", (), products, tables=tables)
    with open(path / "contacts.csv", "a") as file:
        file.write("\norbiter,dss14,7200,10000,20,600\ndss14,orbiter,7200,10000,20,600")
    run_main("run", path, "--in-process", "--payload", "virtual", "--out", tmp_path / "run")
    _, output = capture_command(capsys, "report", tmp_path / "run", "--budget", "10min")
    assert "Its settings:" not in [line.strip() for line in output.splitlines()]
