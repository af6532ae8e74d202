"""Changes apply in their order, and an added pass behaves as if the plan's file had it."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from lighttime import apply_changes, build_scenario
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.changes import AddedContact, Change, change_scenario
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from lighttime.scenario.traffic_selection import select_scenario_traffic
from lighttime.tuner.scenario_source import load_scenario_or_run
from tests.support.input_files import load_scenario_text
from tests.support.pass_plans import (
    build_orbiter,
    list_actual,
    list_passes,
    list_rows,
    make_product,
    reload_scenario,
)

LINK = "orbiter<->station"
PLANNED = list_passes((100, 200), (8000, 8100))
EXTRA = list_passes((2000, 2400))


def rebuild_from_run(scenario, directory):
    save_run_config(build_run_config(scenario), directory)
    return rebuild_scenario(load_run_config(directory))


@pytest.fixture(params=["memory", "files", "run"])
def convert_scenario(request, tmp_path_factory):
    """Return a function that gives a scenario as the next command would read it."""
    return {
        "memory": lambda scenario: scenario,
        "files": reload_scenario,
        "run": lambda scenario: rebuild_from_run(scenario, tmp_path_factory.mktemp("run")),
    }[request.param]


@pytest.mark.parametrize("start", [0, 300])
@pytest.mark.parametrize("node", ["orbiter", "lander"])  # the plan has no link of the second
@pytest.mark.parametrize(
    "fault",
    [
        {"kind": "outage", "start": 1000, "end": 2100},
        {"kind": "change", "start": 1000, "end": 2100, "rate": "5 kbit/s"},
        {"kind": "lost", "at": 2050},
        {"kind": "cut_short", "at": 2050, "duration": 30},
        {"kind": "late", "at": 2050, "duration": 30},
        {"kind": "interrupted", "at": 2050, "duration": 300},
    ],
)
def test_added_pass_has_the_scripted_faults(convert_scenario, fault, node, start):
    planned = list_passes((100, 200)) + list_passes((1900, 2200), node="relay")
    planned += list_passes((0, 50), node="lander", peer="relay")
    extra = list_passes((2000, 2400), node=node)
    keys = {"faults": [fault | {"link": "station<->*"}], "start": start}
    option = convert_scenario(apply_changes(build_orbiter(planned, **keys), 500))
    option = convert_scenario(apply_changes(option, add_contacts=extra))
    expected = list_actual(build_orbiter(planned + extra, **keys), node, columns=["rate"])
    assert list_actual(option, node, columns=["rate"]) == expected
    assert (2000 - start, 2400 - start, 100_000) not in expected


def test_run_without_fault_tables_keeps_the_outage_of_idle_links():
    """Release 0.5.0 recorded only the links of a fault."""
    fault = {"kind": "outage", "link": "station<->*", "start": 1000, "end": 3000}
    base = build_orbiter(PLANNED + list_passes((1900, 2200), node="relay"), faults=[fault])
    base = replace(base, faults=[structs.replace(item, table=None) for item in base.faults])
    option = apply_changes(reload_scenario(base), 500, add_contacts=EXTRA)
    assert list_actual(option) == [(100, 200), (8000, 8100)]


@pytest.mark.parametrize(("kind", "expected"), [("lost", []), ("cut_short", [(8000, 8270)])])
@pytest.mark.parametrize("has_branch", [False, True])
def test_extension_moves_the_fault_of_its_pass(kind, expected, has_branch):
    fault = {"kind": kind, "link": LINK, "at": 8050} | ({} if kind == "lost" else {"duration": 30})
    base = build_orbiter(PLANNED, faults=[fault])
    base = apply_changes(base, 500) if has_branch else base
    contact = AddedContact(0, 8100 * SECOND, 8300 * SECOND, 8050 * SECOND)
    change = Change("", added_contacts=(contact,))
    for scenario in change_scenario(base, change), reload_scenario(base, change):
        rows = list_actual(scenario)[1:]
        assert [(rows[0][0], rows[-1][1]) for _ in rows[:1]] == expected
        assert sum(end - start for start, end in rows) == 270 * len(expected)


@pytest.mark.parametrize("time", [0, 500])
def test_changes_at_one_time_apply_in_their_order(convert_scenario, time):
    steps = [
        ({"add_contacts": EXTRA}, [(2000, 2400)]),
        ({"faults": [{"kind": "late", "link": LINK, "at": 2000, "duration": 50}]}, [(2050, 2400)]),
        ({"cancel": [{"link": LINK, "start": 1000, "end": 2300}]}, [(2300, 2400)]),
        ({"add_contacts": list_passes((2100, 2200))}, [(2100, 2200), (2300, 2400)]),
        ({"cancel": [{"link": LINK, "start": 1000, "end": 3000}]}, []),
    ]
    scenario = build_orbiter(PLANNED)
    for keys, expected in steps:
        scenario = convert_scenario(apply_changes(scenario, time, **keys))
        assert list_actual(scenario) == [(100, 200), *expected, (8000, 8100)]
        assert list_actual(select_scenario_traffic(scenario, None, 2)) == list_actual(scenario)


def test_later_addition_replaces_the_values_of_an_earlier_one(convert_scenario):
    option = apply_changes(build_orbiter(PLANNED), 500, add_contacts=EXTRA)
    option = apply_changes(option, add_contacts=list_passes((2100, 2400), rate=7000))
    rows = list_actual(convert_scenario(option), columns=["rate"])
    assert rows[1:3] == [(2000, 2100, 100_000), (2100, 2400, 7000)]


@pytest.mark.parametrize("is_scripted", [False, True])
def test_extension_of_an_added_pass_has_its_rate(is_scripted):
    option = apply_changes(
        build_orbiter(PLANNED), 500, add_contacts=list_passes((2000, 2400), rate=7000)
    )
    if is_scripted:
        option = replace(option, scripted_changes=(option.branch,), branch=None)
    periods = (300, 400), (2400, 2800)  # the first precedes the change
    contacts = (AddedContact(0, a * SECOND, b * SECOND, 2100 * SECOND) for a, b in periods)
    changed = reload_scenario(option, Change("", added_contacts=tuple(contacts)))
    assert [row[2] for row in list_actual(changed, columns=["rate"])[1:-1]] == [7000] * 3
    assert changed.list_branches()[0].contacts.end.max() == 8100 * SECOND
    assert 2800 * SECOND not in changed.list_branches()[0].contacts.end


def test_added_pass_can_be_lost():
    option = apply_changes(build_orbiter(PLANNED), 500, add_contacts=EXTRA)
    lost = change_scenario(option, Change("", lost_pass=((0, 1), 2000 * SECOND)))
    assert list_actual(lost) == [(100, 200), (8000, 8100)]


@pytest.mark.parametrize("rule", [{"drop": True}, {"priority": "bulk"}])
def test_deferred_rows_are_those_that_the_rules_left(rule):
    products = [make_product(f"s{index}", 1000 + index) for index in range(5)]
    option = apply_changes(build_orbiter(PLANNED, products), 500, products=[{"name": "s1"} | rule])
    rows = [(0, 2)] + [(1, 0)] * ("priority" in rule)
    (flow,) = reload_scenario(option, Change("", deferred_rows=tuple(rows))).plan.flows
    names = [flow.get_submission_name(row) for row in range(flow.count_submissions(flow.end))]
    assert names == ["s0", "s2", "s4"]


def test_added_pass_has_what_the_actual_contacts_record_of_its_link():
    actual = list_passes((100, 200), (8000, 8100), rate=50_000) + list_passes(
        (2000, 2100), rate=9000
    )
    option = apply_changes(build_orbiter(PLANNED, actual_contacts=actual), 500, add_contacts=EXTRA)
    rows = list_actual(reload_scenario(option), columns=["rate"])
    assert rows[1:3] == [(2000, 2100, 9000), (2100, 2400, 50_000)]


@pytest.mark.parametrize("rate", [50_000, 200_000])
def test_replanned_pass_keeps_its_recorded_values(convert_scenario, rate):
    actual = list_passes((100, 200), (8000, 8100), rate=50_000, delay="9 s")
    replanned = list_passes((8000, 8100), rate=rate, delay="9 s")
    base = build_orbiter(PLANNED, actual_contacts=actual)
    option = convert_scenario(apply_changes(base, 500, add_contacts=replanned))
    assert list_actual(option, columns=["rate", "delay"])[1:] == [(8000, 8100, 50_000, 9 * SECOND)]


@pytest.mark.parametrize("keys", [{}, {"start": 300}, {"acquisition_time": "10 s"}])
@pytest.mark.parametrize("is_scripted", [False, True])
def test_run_keeps_the_values_that_its_release_gave_added_time(tmp_path, keys, is_scripted):
    """Release 0.5.0 gave added and replanned time the stated values of `add_contacts`."""
    periods = (400, 450), (8000, 8100), (9000, 9100)
    slow = list_passes(*periods, rate=50_000)
    base = build_orbiter(list_passes(*periods), actual_contacts=slow, **keys)
    option = apply_changes(base, 500, add_contacts=EXTRA + list_passes(periods[1], rate=70_000))
    rates = np.select(
        [option.actual.start < time * SECOND - base.start for time in (500, 3000, 8500)],
        [50_000, 100_000, 70_000],
        50_000,
    )
    option = replace(option, actual=replace(option.actual, rate=rates))
    if is_scripted:
        option = replace(option, scripted_changes=(option.branch,), branch=None)
    rebuilt = rebuild_from_run(option, tmp_path)
    for scenario in reload_scenario(rebuilt), select_scenario_traffic(rebuilt, None, 2):
        assert list_actual(scenario, columns=["rate"]) == list_actual(option, columns=["rate"])


@pytest.mark.parametrize(
    ("time", "expected"), [(50, [50_000, 100_000]), (500, [50_000, 100_000, 100_000])]
)
def test_log_of_the_past_slows_neither_planned_nor_added_passes(convert_scenario, time, expected):
    base = build_orbiter(PLANNED, actual_contacts=list_passes((100, 200), rate=50_000))
    option = convert_scenario(apply_changes(base, time, add_contacts=EXTRA))
    assert [row[2] for row in list_actual(option, columns=["rate"])] == expected


def test_further_files_are_read_like_the_plan(tmp_path, convert_scenario):
    titles = "source,destination,start,lock,unlock,end\n"
    keys = 'files.columns = { start = "lock", end = "unlock" }\nfiles.two_way = true\n'
    keys += 'files.rate = "9 kbit/s"\nfiles.reverse_rate = "2 kbit/s"\nfiles.delay = 7\n'
    keys += 'files.time_reference = "*"\nend = 9999\n'
    scenario = load_scenario_text(tmp_path, keys, titles + "orbiter,station,0 s,100 s,200 s,300 s")
    (tmp_path / "extra.csv").write_text(titles + "orbiter,station,1000 s,2000 s,2400 s,3000 s")
    option = convert_scenario(apply_changes(scenario, 500))
    option = apply_changes(option, add_contacts=tmp_path / "extra.csv")
    for ends, rate in (("orbiter", "station"), 9000), (("station", "orbiter"), 2000):
        assert list_actual(option, *ends, columns=["rate", "delay"])[1][2:] == (rate, 7 * SECOND)
    assert list_actual(option)[1] == (2000, 2400)


def test_further_files_count_their_days_like_the_plan(tmp_path, convert_scenario):
    titles = "source,destination,day,start,end,rate (kbit/s),delay (s)\n"
    row = "orbiter,station,{},01:00:00,02:00:00,9,7"
    scenario = load_scenario_text(tmp_path, 'end = "9 d"', titles + row.format(100))
    (tmp_path / "extra.csv").write_text(titles + row.format(102))
    option = convert_scenario(apply_changes(scenario, 500))
    rows = list_actual(apply_changes(option, add_contacts=tmp_path / "extra.csv"))
    assert rows[1][0] - rows[0][0] == 2 * 86_400


def test_further_files_have_the_format_of_the_plan(tmp_path, convert_scenario):
    (tmp_path / "plan.txt").write_text("a contact +100 +200 1 2 1000 1")
    (tmp_path / "extra.txt").write_text("a contact +700 +800 1 2 1000 1")
    scenario = build_scenario(tmp_path / "plan.txt", files={"format": "pycgr"}, end=1000)
    option = convert_scenario(apply_changes(scenario, 500))
    rows = list_actual(apply_changes(option, add_contacts=tmp_path / "extra.txt"), "1", "2")
    assert rows == [(100, 200), (700, 800)]


def test_backlog_cannot_be_dropped_at_the_start():
    row = {"node": "orbiter", "destination": "station", "size": "1 kB", "flow": "science"}
    scenario = build_orbiter(PLANNED, backlog=[row | {"name": "stored"}])
    with pytest.raises(InputError, match="an accepted one cannot be dropped"):
        apply_changes(scenario, products=[{"name": "stored", "drop": True}])
    option = apply_changes(scenario, products=[{"flow": "science", "drop": True}])
    assert "the rule skips 1 product" in option.warnings[-1]
    plan = build_run_config(option).plan
    assert [flow.count_submissions(plan.end) for flow in plan.flows] == [0, 1]


@pytest.mark.parametrize("has_change", [False, True])
def test_run_keeps_the_outages_that_its_release_drew(tmp_path, has_change):
    periods = [(start, start + 100) for start in range(100, 9000, 300)]
    changes = [{"at": 50, "settings": ["timers.margin=2s"]}] * has_change
    scenario = build_orbiter(list_passes(*periods), error_model={"lost": 0.5}, changes=changes)
    run_config = replace(build_run_config(scenario), seed=1)  # seed 1 draws other outages
    save_run_config(run_config, tmp_path / "input")
    scenario = load_scenario_or_run(tmp_path)
    assert "draws other outages" in scenario.warnings[0]
    expected = list_rows(run_config.plan, run_config.actual)
    assert list_actual(scenario) == expected
    rows = list_actual(replace(reload_scenario(apply_changes(scenario, 4550)), seed=9))
    assert rows != expected
    assert [row for row in rows if row[0] < 4550] == [row for row in expected if row[0] < 4550]
