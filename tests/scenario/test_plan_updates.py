"""A relay enters safe mode, and a revised plan sends the traffic through a backup."""

import json

import pytest

from lighttime.emulator.in_process import run_in_process
from lighttime.ledger.columns import view_rows
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.contact_list import list_table_contacts
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from tests.support.commands import capture_command

SCENARIO = """
files.planned_contacts = "first.csv"
nodes = [{name = "rover"}, {name = "relay"}, {name = "backup"}, {name = "earth"}]
flows = [{source = "rover", destination = "earth", size = 900, interval = 50, count = 20}]
faults = [{kind = "crash", node = "relay", at = 500, duration = 9000}]
"""
UPDATE = '[[plan_updates]]\nplanned_contacts = "second.csv"\nat = 1200\n'
FIRST_PASSES = [("rover", "relay", 100), ("relay", "earth", 300)]
PLANS = {
    "first.csv": [*FIRST_PASSES, ("rover", "relay", 2000), ("relay", "earth", 2300)],
    "second.csv": [("rover", "backup", 1150), ("backup", "earth", 3000)],
}


@pytest.fixture
def write_scenario(tmp_path):
    def write(text):
        for name, passes in PLANS.items():
            rows = [
                f"{source},{destination},{start},150,80000,1"
                for *pair, start in passes
                for source, destination in (pair, pair[::-1])
            ]
            (tmp_path / name).write_text(
                "\n".join(["from,to,start,duration,rate_bps,delay", *rows])
            )
        (tmp_path / "scenario.toml").write_text(SCENARIO + text)
        return tmp_path

    return write


def test_update_delivers_everything_under_both_drivers(write_scenario, capsys):
    directory = write_scenario(UPDATE)
    digests = []
    for name, *options in [("processes",), ("in-process", "--in-process")]:
        arguments = "run", str(directory), "--require-delivery", "--out", str(directory / name)
        status, output = capture_command(capsys, *arguments, *options)
        assert status == 0, output
        digests.append(json.loads((directory / name / "summary.json").read_text())["digest"])
    assert digests[0] == digests[1]


def test_no_node_acts_on_an_update_before_its_time(write_scenario):
    def list_early_records(text):
        run_config = build_run_config(load_scenario(write_scenario(f"end = 4000\n{text}")))
        rows = view_rows(b"".join(run_in_process(run_config)))
        return rows[rows[:, 0] < 1200 * SECOND].tolist()

    assert list_early_records(UPDATE) == list_early_records(UPDATE.replace("1200", "3100"))


def test_link_follows_the_plan_of_its_transmitter(write_scenario):
    plan = load_scenario(write_scenario(f'{UPDATE}nodes = ["rover"]')).plan
    contacts = list_table_contacts(plan, plan.contacts).list_contacts()
    assert [(*row[:2], row.start // SECOND) for row in contacts if "rover" in row][2:] == [
        ("rover", "backup", 1200),
        ("relay", "rover", 2000),
    ]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (f'{UPDATE}nodes = ["rovr"]', "toml:9: unknown node 'rovr'"),
        (UPDATE.replace("1200", "9999"), "toml:8: the plan has ended"),
        (UPDATE.replace("second", "third"), "third.csv: No such file"),
    ],
)
def test_invalid_update_is_refused(write_scenario, text, message):
    with pytest.raises(InputError, match=message):
        load_scenario(write_scenario(text))


def test_actual_contacts_without_the_added_ones_cause_one_warning(write_scenario):
    (warning,) = load_scenario(
        write_scenario(f'files.actual_contacts = "first.csv"\n{UPDATE}')
    ).warnings
    assert "first.csv: the file lacks 8.33 min of the 8.33 min" in warning
