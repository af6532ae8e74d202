"""What `--target` predicts. The latencies in comments were measured in the real programs."""

import csv

import pytest

from lighttime.plan.constants import BULK, EXPEDITED, NORMAL, SECOND
from lighttime.plan.settings_file import load_settings
from lighttime.tuner.export.restrictions import restrict_scenario
from lighttime.tuner.output.text import list_verdicts
from lighttime.tuner.search.targets import build_target_config
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

TARGETS = ("ion", "hdtn")


def get_max_latencies(result):
    (outcome,) = result.validation.outcomes
    return {item.name: item.max_latency / SECOND for item in outcome.classes}


def make_backlog_scenario(priority, size, deadline, other_flows=()):
    """An alarm comes at 20 s, behind 80 s of science."""
    science = make_flow("probe", "earth", name="science", size=size, priority=BULK)
    science |= {"count": 4_000_000 // size, "start": 3, "interval": 0.001}
    alarm = make_flow("probe", "earth", name="alarm", start=20, priority=priority)
    contacts = make_bidirectional_contacts("probe", "earth", 10, 200, 400_000, 2)
    return make_scenario(contacts, [alarm | {"deadline": deadline}, science, *other_flows])


def list_windows(scenario, target, *assignments):
    table = build_target_config(scenario, load_settings(None, assignments), target).radio
    columns = table.link, table.start / SECOND, table.end / SECOND, table.delay / SECOND
    return list(zip(*(column.round().tolist() for column in columns), strict=True))


def test_ion_aggregates_expedited_bundles_for_one_second(tune, tmp_path):
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 130, 1e6, 1),
        *make_bidirectional_contacts("relay", "b", 0, 130, 1e6, 2),
    ]
    alarm = make_flow("a", "b", start=5, priority=EXPEDITED, lifetime=86_400, deadline=20)
    result = tune(make_scenario(contacts, [alarm]), target="ion")
    assert result.get_exit_status() == 0
    assert 5 <= get_max_latencies(result)["flow0"] < 10  # 3.7 s, and at most 5 s
    assert " 1 'udplso" in (tmp_path / "ion/node1/node1.rc").read_text()
    assert ",expedited,86400," in (tmp_path / "ion/flows.csv").read_text()


def test_ion_alarm_waits_for_two_bulk_bundles(tune):
    scenario = make_backlog_scenario(EXPEDITED, 1_000_000, 15)  # a bundle takes 20 s
    result = tune(scenario, target="ion", fixed_keys=["max_bundle_size"])
    assert result.get_exit_status() == 3
    assert get_max_latencies(result)["alarm"] > 42  # 41 s
    result = tune(scenario, target="ion")
    assert result.get_exit_status() == 0
    assert result.settings.max_bundle_size <= 200_000


@pytest.mark.parametrize(("target", "priority"), [("hdtn", EXPEDITED), ("ion", BULK)])
def test_alarm_without_a_higher_priority_waits_for_the_backlog(tune, target, priority):
    # These leave ION no unused priority for the alarm.
    others = [make_flow("earth", "probe", priority=item) for item in (NORMAL, EXPEDITED)]
    result = tune(make_backlog_scenario(priority, 100_000, 15, others), target=target)
    assert result.get_exit_status() == 3
    assert result.confirmation.late_count == 1
    assert 70 < get_max_latencies(result)["alarm"] < 100  # 80 s in HDTN


def test_ion_meets_a_deadline_with_an_unused_priority(tune, tmp_path):
    result = tune(make_backlog_scenario(BULK, 100_000, 15), target="ion")
    assert result.get_exit_status() == 0
    assert result.settings.routing.algorithm == "sabr"
    rows = csv.DictReader((tmp_path / "ion/flows.csv").read_text().splitlines())
    expected = [("normal", "0.1"), ("bulk", "0.0")]
    assert [(row["priority"], row["class_of_service"]) for row in rows] == expected
    assert any(note.endswith("the trials make alarm normal.") for note in result.notes)


@pytest.mark.parametrize(
    ("priority", "other_priority", "deadline", "expected"),
    [
        (NORMAL, BULK, 15, [EXPEDITED, NORMAL, BULK]),
        (NORMAL, EXPEDITED, 15, [NORMAL, BULK, EXPEDITED]),
        (BULK, NORMAL, 15, [NORMAL, BULK, EXPEDITED]),
        (EXPEDITED, NORMAL, 15, [EXPEDITED, NORMAL, BULK]),
        (NORMAL, BULK, 150, [NORMAL, NORMAL, BULK]),  # first in, first out suffices
    ],
)
def test_ion_priorities_keep_their_stated_order(priority, other_priority, deadline, expected):
    flows = [
        make_flow("a", "b", start=20, priority=priority, deadline=deadline),
        make_flow("a", "b", size=100_000, count=40, interval=0.001, priority=priority),
        make_flow("a", "b", priority=other_priority),
    ]
    scenario = make_scenario(make_bidirectional_contacts("a", "b", 10, 200, 400_000, 2), flows)
    assert [flow.priority for flow in restrict_scenario(scenario, True).plan.flows] == expected


@pytest.mark.parametrize("target", TARGETS)
@pytest.mark.parametrize(("storage", "expected_status"), [("2MB", 3), ("4MB", 0)])
def test_relay_must_hold_all_that_arrives(tune, target, storage, expected_status):
    """With back-pressure, two passes suffice for 2 MB. HDTN delivered 19 of 35."""
    contacts = [
        *make_bidirectional_contacts("a", "relay", 5, 60),
        *make_bidirectional_contacts("a", "relay", 100, 140),
    ]
    contacts += make_bidirectional_contacts("relay", "b", 65, 195)
    flow = make_flow("a", "b", size=100_000, count=35, interval=0.1)
    scenario = make_scenario(contacts, [flow], settings=[f"nodes.relay.storage={storage}"])
    result = tune(scenario, target=target)
    assert result.get_exit_status() == expected_status
    assert ("relay would hold 3.51 MB" in list_verdicts(result)[0]) == bool(expected_status)
    assert result.settings.nodes["relay"] == scenario.settings.nodes["relay"]
    assert result.settings.nodes["a"].storage > 3_500_000


def test_store_must_fit_a_pass_that_hdtn_starts_early(tune):
    """The trials receive under 1 MB in the first pass, and HDTN up to 2.3 MB."""
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 20),
        *make_bidirectional_contacts("a", "relay", 200, 300),
    ]
    contacts += make_bidirectional_contacts("relay", "b", 30, 400, 1e7)
    flow = make_flow("a", "b", size=50_000, count=50, interval=0.001)
    result = tune(make_scenario(contacts, [flow], storage={"relay": 2_000_000}), target="hdtn")
    assert result.validation.outcomes[0].peak_storage[1] < 2_000_000
    assert result.get_exit_status() == 3


@pytest.mark.parametrize("deadlines", [(None, 100), (140, None)])
def test_hdtn_relay_must_be_on_time_in_order_of_creation_and_of_arrival(tune, deadlines):
    """The older flow reaches the relay last. Each flow is late in only one of the orders."""
    contacts = [
        *make_bidirectional_contacts("old", "relay", 60, 110, 2e6),
        *make_bidirectional_contacts("new", "relay", 5, 110, 2e6),
    ]
    contacts += make_bidirectional_contacts("relay", "earth", 80, 300, 4e5, 2)
    flows = [
        make_flow("old", "earth", size=100_000, count=10, interval=0.1, deadline=deadlines[0]),
        make_flow("new", "earth", size=100_000, count=20, start=30, deadline=deadlines[1]),
    ]
    result = tune(make_scenario(contacts, flows), target="hdtn")
    assert result.get_exit_status() == 3
    assert result.validation.has_passed == bool(result.refusals) == bool(deadlines[0])


def test_hdtn_pass_starts_when_a_ping_can_be_answered():
    contacts = [("a", "b", 0, 100, 1e6, 10), ("a", "b", 200, 400, 1e6, 10), ("a", "c", 0, 400)]
    contacts += [("b", "a", 0, 100, 1e6, 10), ("b", "a", 300, 400, 1e6, 10)]
    windows = list_windows(make_scenario(contacts), "hdtn", "timers.round_trip=25s")
    assert [window[:3] for window in windows] == [
        (0, 55, 100),
        (0, 345, 400),
        (2, 55, 100),
        (2, 355, 400),
    ]


def test_ion_bundles_block_only_links_that_they_share_with_a_higher_priority():
    flows = [make_flow("a", "b", size=500_000, priority=BULK), make_flow("a", "b", priority=NORMAL)]
    flows.append(make_flow("b", "a", priority=EXPEDITED))
    scenario = make_scenario(make_bidirectional_contacts("a", "b", 0, 100, 420_000, 5), flows)
    windows = list_windows(scenario, "ion", "ltp.aggregation_time=1s")
    assert windows == [(0, 1, 88, 27), (1, 1, 98, 7)]


def test_trials_lack_what_the_export_lacks():
    contacts = [("a", "b", 0, 100, 1e5, 1, 0, "uhf"), ("a", "b", 50, 150, 1e6, 1, 0, "optical")]
    contacts.append(("a", "b", 200, 300, 1e5, 1, 0, "uhf"))
    scenario = make_scenario(contacts, [make_flow("a", "b", green_size=500)], non_transit=["b"])
    plan = restrict_scenario(scenario, has_priorities=True).plan
    assert sorted(plan.contacts.start // SECOND) == [50, 200]
    assert (plan.flows[0].green_size, plan.nodes[1].transit) == (0, True)
