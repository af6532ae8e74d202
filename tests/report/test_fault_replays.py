"""The replays that test a cause, and the runs that they cannot test."""

from dataclasses import replace

import pytest

from lighttime.analysis import replayed_run
from lighttime.analysis.explain import fault_replays
from lighttime.analysis.explain.bundle import explain_bundle
from lighttime.analysis.explain.causes import list_findings
from lighttime.analysis.trial.replay import ReplayLimits
from tests.support.finished_runs import create_run
from tests.support.scenarios import both_ways, make_fault, make_flow, make_run_config


def create_relay_run(directory, **options):
    """`r` is down for the whole pass in which `a` could send it 200 kB."""
    contacts = [*both_ways("a", "r", 100, 200), *both_ways("r", "b", 300, 400)]
    flows = [make_flow("a", "b", count=10, size=20_000, lifetime=500)]
    return create_run(
        directory, make_run_config(contacts, flows, crashes=[("r", 50, 200)], end=1000, **options)
    )


def find_only_cause(run, replay_seconds=600):
    (finding,) = list_findings(run, 9, replay_seconds)
    assert explain_bundle(run, finding.example, None, replay_seconds).cause == finding.advice
    return finding.advice


def test_only_a_replayed_downtime_is_called_tested(tmp_path):
    run = create_relay_run(tmp_path)
    tested, estimated = find_only_cause(run), find_only_cause(run, 0)
    assert tested.title == estimated.title == "r was down"
    assert tested.evidence[:-1] == estimated.evidence
    assert tested.evidence[-1].startswith("Tested: a replay delivers flow0:5 once")


def test_outage_of_a_later_hop_replaces_a_downtime_that_cost_nothing(tmp_path):
    cause = find_only_cause(create_relay_run(tmp_path, faults=[make_fault("r", "b", 300, 400)]))
    assert cause.title.startswith("Lost contact on r->b")
    assert cause.evidence[-1].startswith(
        "This evidence is from a replay without the downtime of r,"
    )


def test_fault_that_needs_the_removal_of_another_is_described_so(tmp_path):
    cause = find_only_cause(create_relay_run(tmp_path, faults=[make_fault("a", "r", loss=1.0)]))
    assert cause.title == "Capacity lost to segment loss on a->r"
    assert cause.evidence[1].endswith("once this fault is removed, after 1 other fault.")


@pytest.mark.parametrize("problem", ["other result", "timeout", "error"])
def test_failed_replay_leaves_the_estimated_cause(tmp_path, monkeypatch, problem):
    run = create_relay_run(tmp_path)

    def create_replay(directory, run_config, seconds):
        if problem == "error":
            raise ImportError("the plugin is not installed")
        return replayed_run.ReplayedRun(directory, replace(run_config, crashes=[]), seconds)

    if problem == "timeout":
        monkeypatch.setattr(replayed_run, "ReplayLimits", lambda seconds: ReplayLimits(-1))
    else:
        monkeypatch.setattr(fault_replays, "ReplayedRun", create_replay)
    assert find_only_cause(run) == find_only_cause(run, 0)


@pytest.mark.xfail(strict=True, reason="journal/bugs/cause-exceeds-its-volume.md")
def test_estimate_does_not_name_a_downtime_if_a_later_hop_loses_as_much(tmp_path):
    run = create_relay_run(tmp_path, faults=[make_fault("r", "b", 300, 400)])
    assert find_only_cause(run, 0).title != "r was down"


@pytest.mark.xfail(strict=True, reason="journal/bugs/cause-exceeds-its-volume.md")
def test_outage_is_not_named_if_a_later_hop_loses_as_much(tmp_path):
    contacts = [*both_ways("a", "r", 100, 200), *both_ways("r", "b", 300, 400, 800)]  # 10 kB
    flows = [make_flow("a", "b", count=10, size=20_000, lifetime=500)]
    faults = [make_fault("a", "r", 100, 200)]
    run = create_run(tmp_path, make_run_config(contacts, flows, faults=faults, end=1000))
    assert not find_only_cause(run).title.startswith("Lost contact")
