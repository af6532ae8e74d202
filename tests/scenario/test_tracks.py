import pytest

from lighttime.plan.constants import SECOND
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import ErrorModel
from lighttime.scenario.tracks import find_tracks
from tests.support.scenarios import make_run_config, make_scenario

PERIOD = 10_000
DELAY = 720
TRACK_COUNT = 60


def make_pass(source, destination, start, end):
    return source, destination, start, end, 1_000_000, DELAY


def list_lost_tracks(table, link):
    starts = table.start[table.offsets[link] : table.offsets[link + 1]]
    return set(range(TRACK_COUNT)) - set((starts // (PERIOD * SECOND)).tolist())


@pytest.mark.parametrize(
    ("downlink", "uplinks"),
    [
        ((1000, 5000), [(1000, 5000)]),
        ((1000, 5000), [(1000 - DELAY, 5000 - DELAY)]),  # one period at the orbiter
        ((1000, 5000), [(1000 + DELAY, 5000 + DELAY)]),  # one period at the station
        ((1000, 1300), [(1000 - DELAY, 1300 - DELAY)]),  # shorter than the light time
        ((1000, 1300), [(1000 + DELAY, 1300 + DELAY)]),
        ((1000, 5000), [(1600, 3560)]),
        ((1000, 5000), [(1000, 1300), (4000, 4300)]),
        ((2000, 2600), [(500, 6000)]),
    ],
)
def test_lost_track_loses_both_directions(downlink, uplinks):
    periods = [("orbiter", "station", *downlink)]
    periods += [("station", "orbiter", *uplink) for uplink in uplinks]
    contacts = [
        make_pass(source, destination, offset + start, offset + end)
        for offset in range(0, TRACK_COUNT * PERIOD, PERIOD)
        for source, destination, start, end in periods
    ]
    actual = make_run_config(contacts, error_model=ErrorModel(lost=0.3)).actual
    lost_tracks = list_lost_tracks(actual, 0)
    assert 8 <= len(lost_tracks) <= 28
    assert list_lost_tracks(actual, 1) == lost_tracks
    assert len(actual.start) == (TRACK_COUNT - len(lost_tracks)) * len(periods)


def list_outages(scenario):
    return [(fault.start // SECOND, fault.end // SECOND) for fault in scenario.faults]


@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        ('kind = "lost"\nlink = "a<->b"', [(1000, 1300), (280, 580)]),
        ('kind = "lost"\nlink = "a->b"', [(1000, 1300)]),
        ('kind = "late"\nlink = "a<->b"\nduration = 60', [(1000, 1060), (280, 340)]),
        ('kind = "interrupted"\nlink = "a<->b"\nduration = 60', [(1100, 1160)]),
    ],
)
def test_two_way_fault_reaches_the_shifted_direction(tmp_path, fault, expected):
    rows = ["a,b,1000,1300", "b,a,280,580", "a,b,9000,9300", "b,a,8280,8580"]
    (tmp_path / "plan.csv").write_text(
        "source,destination,start (s),end (s),rate (bit/s),delay (s)\n"
        + "".join(f"{row},1000,{DELAY}\n" for row in rows)
    )
    (tmp_path / "scenario.toml").write_text(
        f'[files]\nplanned_contacts = "plan.csv"\n[[faults]]\nat = 1100\n{fault}\n'
    )
    assert list_outages(load_scenario(tmp_path)) == expected


def test_tolerated_pass_is_lost_in_both_directions():
    contacts = [make_pass("a", "b", 1000, 1300), make_pass("b", "a", 280, 580)]
    change = Change("", lost_pass=((0, 1), 1000 * SECOND))
    scenario = change_scenario(make_scenario(contacts), change)
    assert list_outages(scenario) == [(1000, 1300), (280, 580)]


def count_tracks(contacts):
    plan = make_scenario(contacts).plan
    return len(set(find_tracks(plan, find_passes(plan.contacts)).tolist()))


def test_passes_one_light_time_apart_stay_separate_tracks():
    contacts = [
        make_pass(source, destination, start, start + 300)
        for start in range(0, 10 * DELAY, DELAY)
        for source, destination in ["ab", "ba"]
    ]
    assert count_tracks(contacts) == 10


def test_staggered_passes_form_no_chain():
    contacts = [
        make_pass(source, destination, start + shift, start + shift + 8000)
        for start in range(0, 10 * 9000, 9000)
        for source, destination, shift in [("a", "b", 0), ("b", "a", 2000)]
    ]
    assert count_tracks(contacts) == 10


def test_permanent_link_and_other_nodes_join_no_track():
    contacts = [make_pass("a", "b", start, start + 300) for start in (1000, 5000)]
    contacts += [make_pass("b", "a", 0, 9000), make_pass("c", "a", 1000, 1300)]
    assert count_tracks(contacts) == 4
