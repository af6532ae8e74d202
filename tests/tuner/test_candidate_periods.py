"""A request is available time, and its printed start and end are what was replayed."""

import pytest

import lighttime
from lighttime.plan.constants import HOUR
from lighttime.replay.runner import InlineExecutor
from lighttime.tuner.passes.candidates import read_candidates
from lighttime.tuner.passes.inventory import PassInventory, describe_track
from lighttime.tuner.remedies.plan_changes import list_pass_series
from tests.support.station_plans import make_ground_rows, make_product, make_rows
from tests.support.tuning import create_runner

NODES = [{"name": "orbiter"}, {"name": "other"}, {"name": "dss", "antennas": 1}, {"name": "moc"}]
PLANNED = [
    *make_rows("other", "dss", 5, 5.5),
    *make_rows("orbiter", "dss", 20, 21),
    *make_ground_rows("dss", (0, 24)),
]
PRODUCTS = [make_product("a", 3, "120 MB"), make_product("b", 3, "20 MB", source="other")]


def build_scenario(contacts=PLANNED, **keys):
    return lighttime.build_scenario(contacts, submissions=PRODUCTS, nodes=NODES, **keys)


def describe_candidates(scenario, rows):
    inventory = PassInventory(scenario, scenario.branch.time if scenario.branch else 0)
    return [describe_track(scenario, track) for track in read_candidates(rows, inventory)[0]]


@pytest.mark.parametrize("files", [{}, {"time_reference": "dss"}])
def test_printed_periods_can_be_booked(tmp_path, files):
    options = lighttime.PassesOptions(max_release_count=0, executor=InlineExecutor(), job_count=1)
    candidates = make_rows("orbiter", "dss", 4, 6.5)
    result = lighttime.plan_passes(build_scenario(files=files), tmp_path, candidates, options)
    assert result.summary.meets_deadlines and len(result.request) == 2
    booked = [
        row | {"start": item.start, "end": item.end}
        for item in result.request
        for row in candidates
    ]
    scenario = build_scenario(PLANNED + booked, files=files)
    assert not len(scenario.plan.schedule.blocked.start)
    summary = lighttime.run_scenario(
        scenario, tmp_path / "run", in_process=True, payload="virtual"
    ).summary
    assert summary.is_on_time


def test_request_that_an_earlier_one_divides_has_two_parts():
    inventory = PassInventory(build_scenario(), 0)
    rows = make_rows("other", "dss", 9, 10) + make_rows("orbiter", "dss", 8, 12)
    long_track, short_track = read_candidates(rows, inventory)[0]
    parts = inventory.allocate_antennas([short_track, long_track])[1]
    assert [describe_track(inventory.scenario, item)[1:] for item in parts] == [
        ("8 h", "8 h 50 min"),
        ("10 h 10 min", "12 h"),
    ]


def test_longest_candidate_keeps_both_directions():
    inventory = PassInventory(build_scenario(files={"time_reference": "dss"}), 0)
    rows = make_rows("orbiter", "dss", 7, 17) + make_rows("other", "dss", 8, 9)
    assert [len(track.contacts) for track in read_candidates(rows, inventory)[0]] == [2, 2]


def test_part_does_not_overlap_a_planned_pass_with_another_delay():
    scenario = build_scenario(files={"time_reference": "dss"})
    rows = make_rows("orbiter", "dss", 18, 23, delay="598 s")
    periods = [item[1:] for item in describe_candidates(scenario, rows) if "<->" in item[0]]
    assert periods == [("18 h", "19 h 59 min 58 s"), ("21 h", "23 h")]


def test_cancelled_time_is_no_candidate_and_frees_the_antenna_after_it():
    cancel = [{"link": "dss<->*", "end": "12 h"}]
    scenario = lighttime.apply_changes(build_scenario(), "2 h", cancel=cancel)
    rows = make_rows("orbiter", "dss", 4, 5) + make_rows("orbiter", "dss", 11, 13)
    assert describe_candidates(scenario, rows) == [("orbiter<->dss", "12 h", "13 h")]


def test_part_with_one_cancelled_direction_names_the_other():
    cancel = [{"link": "dss->o*", "end": "12 h"}]
    scenario = lighttime.apply_changes(build_scenario(), "2 h", cancel=cancel)
    assert describe_candidates(scenario, make_rows("orbiter", "dss", 11, 13)) == [
        ("orbiter->dss", "11 h", "12 h"),
        ("orbiter<->dss", "12 h", "13 h"),
    ]


def test_pass_remedies_use_neither_past_nor_cancelled_time():
    contacts = [row for hour in (2, 8, 20) for row in make_rows("orbiter", "moc", hour, hour + 0.5)]
    products = [make_product("a", 1, "100 MB", "16 h")]
    scenario = lighttime.apply_changes(
        lighttime.build_scenario(contacts, submissions=products),
        "6 h",
        cancel=[{"link": "orbiter<->moc", "start": "7 h", "end": "15 h"}],
    )
    runner = create_runner(scenario)
    ((result,),) = runner.replay_changes("", [[]], [runner.model.own_sample])
    series = list_pass_series(scenario, scenario.plan, [result.outcome], None)
    added = [
        row for steps in series for row in (*steps[-1].added_contacts, *steps[-1].new_contacts)
    ]
    assert any(row.end < 17 * HOUR for row in added)
    assert all(
        row.start >= 15 * HOUR or 6 * HOUR <= row.start < row.end <= 7 * HOUR for row in added
    )
