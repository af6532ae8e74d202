"""`lighttime passes` and its Python API."""

import json

import pytest

import lighttime
from lighttime.replay.runner import InlineExecutor
from tests.support.whatif import CANCEL, build_rover_scenario, make_pass

USEFUL = make_pass("dss43", "03:00", "03:30")
CANDIDATES = [
    *make_pass("dss43", "00:20", "00:50"),  # before the last six images exist
    *make_pass("dss43", "02:40", "02:44"),  # too short
    *USEFUL,
    *make_pass("dss43", "07:00", "07:30"),  # after the deadline
]


def build_failed_scenario(at=None, **keys):
    return lighttime.apply_changes(build_rover_scenario(**keys), at, cancel=CANCEL)


def plan_inline(scenario, directory, candidates=None, **parameters):
    defaults = {"seed_count": 4, "executor": InlineExecutor(), "job_count": 1}
    options = lighttime.PassesOptions(**defaults | parameters)
    return lighttime.plan_passes(scenario, directory, candidates, options)


def list_periods(passes):
    return [(item.link, item.start[11:16], item.end[11:16]) for item in passes]


@pytest.fixture(scope="module")
def result(tmp_path_factory):
    return plan_inline(build_failed_scenario(), tmp_path_factory.mktemp("passes"), CANDIDATES)


def test_requests_the_only_sufficient_pass_in_both_directions(result):
    (item,) = result.request
    assert (item.start_s, item.end_s) == (3 * 3600, 3.5 * 3600)
    assert {(row.source, row.destination) for row in item.contacts} == {
        ("rover", "dss43"),
        ("dss43", "rover"),
    }
    assert item.effect.missed_count.mean >= 2
    assert result.summary.meets_deadlines and result.summary.is_finished
    summary = json.loads((result.directory / "passes.json").read_text())
    assert len(summary["request"]) == 1 and summary["release"] == []
