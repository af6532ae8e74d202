"""Actual contacts and plan updates that omit part of the plan."""

import json

import pytest

from lighttime.plan.errors import InputError
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.input_files import PLAN_TITLES, list_intervals, load_scenario_text

PLAN = f"{PLAN_TITLES}\na,b,0,600,8000,1\nb,c,1000,2000,8000,1\n"
LOG = f"{PLAN_TITLES}\na,b,100,600,8000,1\n"
LISTED_LINKS = 'files.actual_coverage = "listed_links"\n'


def format_passes(link, hours):
    """Return the rows of ten-minute passes of `link`, such as "a,b", that start at `hours`."""
    return "".join(f"{link},{3600 * hour},{3600 * hour + 600},8000,1\n" for hour in hours)


def load_log(directory, plan_rows, log_rows, keys=""):
    plan, log = (f"{PLAN_TITLES}\n{rows}" for rows in (plan_rows, log_rows))
    return load_scenario_text(directory, keys, plan, actual_contacts=log)


def test_log_that_omits_links_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"no row for 1 planned link \(b->c\).*actual_coverage"):
        load_scenario_text(tmp_path, "", PLAN, actual_contacts=LOG)


@pytest.mark.parametrize("keys", [None, 'files.nodes = "nodes.json"', "error_model.lost = 0.1"])
def test_log_of_the_ccsds_layout_is_complete(tmp_path, keys):
    load_scenario_text(tmp_path, 'files.actual_coverage = "complete"', PLAN, actual_contacts=LOG)
    path = tmp_path / "scenario.toml"
    path.write_text(path.read_text().replace('files.actual_coverage = "complete"', keys or ""))
    nodes = [{"node_label": name} for name in "abc"]
    (tmp_path / "nodes.json").write_text(json.dumps(nodes))
    if keys is None:
        path.unlink()
    scenario = load_scenario(tmp_path)
    assert list_intervals(scenario.actual) == [(100, 600)]
    (warning,) = scenario.warnings
    assert "no row for 1 planned link (b->c), so nothing moves there" in warning


@pytest.mark.parametrize(
    ("omitted_rows", "lost_hours", "is_complete"),
    [
        (format_passes("a,c", [2]), {3}, True),
        (format_passes("a,c", [2]), set(), False),  # the log lacks no other pass
        (format_passes("a,c", range(6)), {2, 3, 4, 5}, False),  # too many passes to be lost
        (format_passes("c,b", [2]), {3}, False),  # no listed path replaces the link
    ],
)
def test_omitted_link_is_down_only_if_losses_explain_it(
    tmp_path, omitted_rows, lost_hours, is_complete
):
    relay_rows = format_passes("b,c", range(9))
    plan = relay_rows + format_passes("a,b", range(9)) + omitted_rows
    log = relay_rows + format_passes("a,b", sorted(set(range(9)) - lost_hours))
    if is_complete:
        assert len(load_log(tmp_path, plan, log).actual.start) == 17
    else:
        with pytest.raises(InputError, match="may be a partial log"):
            load_log(tmp_path, plan, log)


@pytest.mark.parametrize(
    ("hours", "message", "key"),
    [(range(4), "ends at 3.*a->b", 'end = "4 h"'), (range(4, 8), "begins at 4 h", 'start = "4 h"')],
)
def test_log_of_part_of_the_period_is_refused(tmp_path, hours, message, key):
    permanent_row = "b,c,0,30000,8000,1\n"
    plan, log = (permanent_row + format_passes("a,b", item) for item in (range(8), hours))
    with pytest.raises(InputError, match=message):
        load_log(tmp_path, plan, log)
    for keys in (key, 'files.actual_coverage = "complete"'):
        assert len(load_log(tmp_path, plan, log, keys).actual.start) == 5


def test_failed_rows_account_for_the_last_passes(tmp_path):
    log = f"{PLAN_TITLES},status\n{format_passes('a,b', [0])}" + "a,b,,,,,failed\n" * 4
    plan = f"{PLAN_TITLES}\n{format_passes('a,b', range(5))}"
    scenario = load_scenario_text(tmp_path, "", plan, actual_contacts=log)
    assert list_intervals(scenario.actual) == [(0, 600)]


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
    assert "the file ends at 10 min, so nothing moves over 1 later planned contact" in warning


def test_update_that_omits_an_endpoint_names_the_links(tmp_path):
    (tmp_path / "update.csv").write_text(LOG)
    keys = 'plan_updates = [{at = 50, planned_contacts = "update.csv"}]'
    assert load_scenario_text(tmp_path, keys, PLAN).warnings == []
    keys += '\nflows = [{source = "a", destination = "c", size = 9, count = 1}]'
    (warning,) = load_scenario_text(tmp_path, keys, PLAN).warnings
    assert "no row for 1 planned link (b->c), so it cancels all contacts there" in warning
    (tmp_path / "update.csv").write_text(LOG + "b,c,1000,1500,8000,1")
    assert load_scenario_text(tmp_path, keys, PLAN).warnings == []
