"""The planners are candidates for causes and for advice."""

from lighttime.analysis.explain.causes import list_findings
from lighttime.scenario.resolve import build_run_config
from tests.support.finished_runs import create_run, list_run_changes
from verification.feasible.wide import generate_wide


def test_file_that_the_reserved_schedule_loses_is_not_blamed_on_storage(tmp_path):
    run = create_run(tmp_path, build_run_config(generate_wide(70223), payload_mode="virtual"))
    (finding,) = (item for item in list_findings(run, 9, 600) if item.example)
    assert (finding.advice.title, finding.example) == ("Routing and scheduling", "flow33:0")
    assert "a replay with --set routing.planner=" in finding.advice.evidence[-1]
    assert "routing.planner=none" in str(list_run_changes(run))
