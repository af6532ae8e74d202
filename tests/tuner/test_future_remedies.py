"""The remedies for a what-if option leave the time before its present unchanged."""

from dataclasses import replace

import lighttime
from lighttime.plan.constants import HOUR
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.changed_files import load_changed_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.remedies.replay import list_candidate_changes
from tests.support.station_plans import make_product, make_rows
from tests.support.tuning import create_runner


def build_option(*assignments):
    """The pass at 2 h carries one of two products, and that at 20 h follows their expiry."""
    contacts = [row for hour in (2, 20) for row in make_rows("orbiter", "moc", hour, hour + 0.05)]
    products = [make_product(name, 1, "3 MB", "10 h") | {"lifetime": "10 h"} for name in "ab"]
    scenario = lighttime.build_scenario(contacts, submissions=products, end="24 h")
    settings = load_settings(assignments=assignments, base=scenario.settings)
    return lighttime.apply_changes(replace(scenario, settings=settings), "6 h")


def test_tune_requests_only_later_passes(tune):
    requests = tune(build_option()).diagnosis.requests
    assert [item.name for item in requests] == ["added-passes"]
    assert min(row.start for row in requests[0].changes[0].added_contacts) >= 6 * HOUR


def test_report_tries_settings_only_from_the_present():
    scenario = build_option("routing.algorithm=sabr", "ltp.segment_size=500 B")
    runner = create_runner(scenario)
    ((result,),) = runner.replay_changes("", [[]], [runner.model.own_sample])
    candidates = list_candidate_changes(build_run_config(scenario), result.outcome)
    changes = [change for stage in candidates for change in stage]
    assert not candidates.limits and not any(change.assignments for change in changes)
    assignments = set()
    for change in changes:
        changed = load_changed_scenario(scenario, scenario.settings, [change])
        assignments.update(changed.branch.change.assignments)
    assert "routing.algorithm=balanced" in assignments
