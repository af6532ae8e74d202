"""Actual contacts and plan updates that omit part of the plan."""

import pytest

from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.input_files import PLAN_TITLES, list_intervals, load_scenario_text

PLAN = f"{PLAN_TITLES}\na,b,0,600,8000,1\nb,c,1000,2000,8000,1\n"
LOG = f"{PLAN_TITLES}\na,b,100,600,8000,1\n"
LISTED_LINKS = 'files.actual_coverage = "listed_links"\n'


def test_unlisted_links_are_named(tmp_path):
    scenario = load_scenario_text(tmp_path, "", PLAN, actual_contacts=LOG)
    assert list_intervals(scenario.actual) == [(100, 600)]
    (warning,) = scenario.warnings
    assert "no row for 1 planned link (b->c), so nothing moves there" in warning


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        (LISTED_LINKS, [(100, 600), (1000, 2000)]),
        (f"{LISTED_LINKS}acquisition_time = 30", [(130, 600), (1030, 2000)]),
        ('files.actual_coverage = "complete"', [(100, 600)]),
    ],
)
def test_stated_coverage_applies_and_survives_writing(tmp_path, keys, expected):
    scenario = load_scenario_text(tmp_path, keys, PLAN, actual_contacts=LOG)
    write_files(tmp_path / "copy", format_scenario(scenario))
    for item in (scenario, load_scenario(tmp_path / "copy")):
        assert (list_intervals(build_run_config(item).actual), item.warnings) == (expected, [])


@pytest.mark.parametrize("row", ["b,c,,,,,failed", "b,c,1000,1000,8000,1,", "b,c,3000,4000,8,1,"])
def test_link_with_a_row_but_no_time_stays_down(tmp_path, row):
    log = f"{PLAN_TITLES},status\na,b,100,600,8000,1,\n{row}"
    scenario = load_scenario_text(tmp_path, LISTED_LINKS, PLAN, actual_contacts=log)
    assert list_intervals(scenario.actual) == [(100, 600)]


def test_log_that_ends_before_the_plan_causes_a_warning(tmp_path):
    plan = PLAN.replace("b,c", "a,b")
    (warning,) = load_scenario_text(tmp_path, "", plan, actual_contacts=LOG).warnings
    assert "the file ends at 10 min, so a run moves nothing over 1 later planned contact" in warning


@pytest.mark.parametrize(
    ("hours", "message", "key"),
    [(range(4), "ends at 3", 'end = "4 h"'), (range(4, 8), "begins at 4 h", 'start = "4 h"')],
)
def test_permanent_link_does_not_hide_a_partial_period(tmp_path, hours, message, key):
    plan, log = (
        f"{PLAN_TITLES}\nb,c,0,30000,8000,1\n"
        + "".join(f"a,b,{3600 * hour},{3600 * hour + 600},8000,1\n" for hour in item)
        for item in (range(8), hours)
    )
    (warning,) = load_scenario_text(tmp_path, "", plan, actual_contacts=log).warnings
    assert message in warning
    assert "a run moves nothing over 4" in warning
    warnings = load_scenario_text(tmp_path, key, plan, actual_contacts=log).warnings
    assert not [item for item in warnings if "nothing moves" in item]


def test_update_that_omits_an_endpoint_names_the_links(tmp_path):
    (tmp_path / "update.csv").write_text(LOG)
    keys = 'plan_updates = [{at = 50, planned_contacts = "update.csv"}]'
    assert load_scenario_text(tmp_path, keys, PLAN).warnings == []
    keys += '\nflows = [{source = "a", destination = "c", size = 9, count = 1}]'
    (warning,) = load_scenario_text(tmp_path, keys, PLAN).warnings
    assert "no row for 1 planned link (b->c), so it cancels all contacts there" in warning
    (tmp_path / "update.csv").write_text(LOG + "b,c,1000,1500,8000,1")
    assert load_scenario_text(tmp_path, keys, PLAN).warnings == []
