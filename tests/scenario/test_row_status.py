"""Rows that a status column excludes, in plans, submissions lists and backlogs."""

import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from tests.support.input_files import PLAN_TITLES, load_plan_text, load_scenario_text


def load_statuses(directory, title, cells):
    rows = "".join(f"a,b,{10 * i},{10 * i + 5},8,1,{cell}\n" for i, cell in enumerate(cells))
    contacts = load_plan_text(directory, f"{PLAN_TITLES},{title}\n{rows}")
    return (contacts.start // (10 * SECOND)).tolist(), contacts.warnings


@pytest.mark.parametrize(
    ("title", "cells"),
    [
        ("contactStatus", ["SCHEDULED", "CANCELLED", "FAILED_TO_SCHEDULE"]),
        ("Status", ["", "Canceled", "cancelled by user"]),
        ("pass state", ["completed", "Missed", "AWS_FAILED"]),
        ("status", ["SCHEDULED", "AVAILABLE", "AVAILABLE"]),
        ("status", ["available", "unavailable", "not scheduled"]),
        ("Cancelled?", ["", "x", "YES"]),
        ("status", ["Scheduled (moved)", "Cancelled - weather", "cancelled (DSS-14 red)"]),
        ("DSN status", ["SCHEDULED", "CANCELLED", "CANCELLED"]),
        ("result", ["pass", "fail", "fail"]),
        ("is_active", ["1.0", "0.0", "False"]),
    ],
)
def test_rows_that_will_not_happen_are_skipped_and_counted(tmp_path, title, cells):
    rows, (warning,) = load_statuses(tmp_path, title, cells)
    assert rows == [0]
    assert f"plan.csv:3: 2 rows of 3 with {cells[1]!r}" in warning
    assert warning.endswith("are skipped")


@pytest.mark.parametrize(
    ("title", "cells", "message"),
    [
        ("status", ["booked", "tentative"], "1 row of 2 with 'tentative' under 'status' is kept"),
        ("confirmed", ["yes", ""], "1 row of 2 with '' under 'confirmed' is kept"),
        ("notes", ["", "cancelled: wind"], "is ignored, so rows with 'cancelled: wind' count"),
        ("state", ["CA", "NM"], "the column 'state' is ignored"),
        ("state", ["OK", "CA"], "the column 'state' is ignored"),
        ("disabled", ["ranging", ""], "the column 'disabled' is ignored"),
        ("heater status", ["enabled", "disabled"], "the column 'heater status' is ignored"),
        ("status", ["Open", "Open"], "2 rows of 2 with 'Open' under 'status' are kept"),
        ("scheduled", ["0", "45"], "the column 'scheduled' is ignored"),
    ],
)
def test_doubtful_rows_are_kept_with_a_warning(tmp_path, title, cells, message):
    rows, (warning,) = load_statuses(tmp_path, title, cells)
    assert rows == [0, 1]
    assert message in warning


@pytest.mark.parametrize("cell", ["on hold", "3", "?", "scheduled (now cancelled)"])
def test_unknown_status_is_refused(tmp_path, cell):
    with pytest.raises(InputError, match=r"plan\.csv:3: status: unknown status"):
        load_statuses(tmp_path, "status", ["scheduled", cell])


def test_skipped_row_may_be_incomplete_or_overlap_its_replacement(tmp_path):
    rows = "a,b,0,9,8,1,cancelled\na,b,TBD,,,,cancelled\na,b,5,20,8,1,scheduled"
    contacts = load_plan_text(tmp_path, f"{PLAN_TITLES},status\n{rows}")
    assert (contacts.line.tolist(), contacts.end.tolist()) == ([4], [20 * SECOND])


def test_plan_of_only_skipped_rows_is_refused_with_the_cause(tmp_path):
    with pytest.raises(InputError, match=r"(?s)no contact.*'cancelled' under 'status' is skipped"):
        load_statuses(tmp_path, "status", ["cancelled"])


@pytest.mark.parametrize(("key", "titles"), [("submissions", "time,from"), ("backlog", "age,node")])
def test_cancelled_products_are_skipped(tmp_path, key, titles):
    rows = "0,a,b,100,queued\n0,a,b,20,Deleted\n0,a,b,3,downlinked"
    scenario = load_scenario_text(tmp_path, **{key: f"{titles},to,size,status\n{rows}"})
    assert sum(flow.count_bytes(scenario.plan.end) for flow in scenario.plan.flows) == 103
    skipped, kept = scenario.warnings
    assert ":3: 1 row of 3 with 'Deleted' under 'status' is skipped" in skipped
    assert ":4: 1 row of 3 with 'downlinked' under 'status' is kept" in kept
