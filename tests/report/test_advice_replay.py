"""Advice states what a replay of it recovered, or that it is untested."""

import json
import re
import shlex
import shutil
from functools import partial
from itertools import chain
from random import Random

from lighttime.analysis.explain.remedies import describe_effect
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.recorded_outcome import measure_run
from lighttime.analysis.report.run_page import build_run_page
from lighttime.cli.remedies import find_remedies
from lighttime.replay.runner import InlineExecutor, TrialRunner
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.changes import Attempt
from lighttime.tuner.remedies import replay
from lighttime.tuner.remedies.replay import try_remedies
from tests.support.commands import capture_command
from tests.support.finished_runs import create_run, make_lost_contact_run_config
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from tests.support.small_networks import make_random_run_config


def create_storage_run(directory, *settings):
    """Create a run whose source needs both more storage and a longer lifetime."""
    flow = make_flow("a", "b", count=30, lifetime=600)
    contacts, storage = make_bidirectional_contacts("a", "b", 1000, 9000), {"a": 30_000}
    return create_run(
        directory, make_run_config(contacts, [flow], storage=storage, settings=settings)
    )


def test_combined_advice_delivers_when_its_options_are_applied(tmp_path, capsys):
    run = create_storage_run(tmp_path / "before")
    _, output = capture_command(capsys, "report", run.directory)
    assert re.search(r"to the plan: .*lifetime=20 min.*storage=60 kB.* recovers all 30 kB", output)
    assert "Best: set nodes.a.storage=60 kB, and add the pass a<->b" in output
    options = re.search("Its settings: (.*)", output)[1]
    assert "Tested: set nodes.a.storage=60 kB. That recovers 0 B of 30 kB" in output
    _, output = capture_command(capsys, "explain", run.directory, "flow0:0", "--json", "--budget=0")
    assert json.loads(output)["cause"]["remedies"][0].startswith("Best ")
    after = create_storage_run(tmp_path / "after", *shlex.split(options)[1::2])
    assert after.summary.is_fully_delivered


def test_no_change_is_advised_without_a_replay(tmp_path, failing_run, capsys):
    run = FinishedRun(shutil.copytree(failing_run.directory, tmp_path / "run"))
    _, output = capture_command(capsys, "explain", run.directory, "images:7", "--budget=0")
    remedies = output.split("What to change:\n")[1].splitlines()
    assert remedies[0].startswith("  The budget ended before any change was replayed")
    assert "lifetime=" not in output


def test_run_is_the_baseline_if_its_replay_times_out(tmp_path, monkeypatch):
    run_trials = TrialRunner.run_trials

    def drop_baseline(runner, label, trials, *limits):
        outcomes = run_trials(runner, label, trials, *limits)
        return [
            item if trial.plan_changes or trial.settings != run.run_config.settings else None
            for trial, item in zip(trials, outcomes, strict=True)
        ]

    monkeypatch.setattr(TrialRunner, "run_trials", drop_baseline)
    monkeypatch.setattr(replay, "try_remedies", partial(try_remedies, executor=InlineExecutor()))
    run = create_run(tmp_path, make_lost_contact_run_config())
    *causes, advice = build_run_page(run, find_remedies(run, 600)).callouts
    assert advice.impact.startswith("tested by")
    assert re.search("Best: .* recovers all 250 kB", "\n".join(advice.evidence))
    assert "Not tested" not in str([*causes, advice])


def test_late_deliveries_get_advice(tmp_path, monkeypatch):
    monkeypatch.setattr(replay, "try_remedies", partial(try_remedies, executor=InlineExecutor()))
    flow = make_flow("a", "b", count=3, deadline=700, lifetime=5000)
    run = create_run(
        tmp_path,
        make_run_config(make_bidirectional_contacts("a", "b", 1000, 1100), [flow], end=1200),
    )
    assert run.summary.is_fully_delivered
    advice = build_run_page(run, find_remedies(run, 600)).callouts[-1]
    assert re.match("Best: add the pass .* 3 fewer bundles after the deadline", advice.evidence[0])


def test_global_session_limit_is_corrected_by_one_key():
    contacts = make_bidirectional_contacts("a", "b", 0, 900) + make_bidirectional_contacts(
        "b", "c", 0, 900, 1e7, 100
    )
    run_config = make_run_config(contacts, [make_flow("a", "c")], settings=["ltp.max_sessions=1"])
    outcome = measure_replay(run_config, ReplayLimits()).outcome
    (change,) = chain(*replay.list_candidate_changes(run_config, outcome))
    (assignment,) = change.assignments
    assert int(assignment.removeprefix("ltp.max_sessions=")) > 32


def test_outcome_from_the_ledger_equals_that_of_a_replay(tmp_path):
    run = create_run(tmp_path, make_random_run_config(Random(3), payload_mode="virtual"))
    assert run.summary.restarts
    assert measure_run(run) == measure_replay(run.run_config, ReplayLimits()).outcome


def test_comparison_puts_the_setting_that_a_replay_confirms_first(tmp_path, capsys):
    before = create_storage_run(tmp_path / "before", "nodes.a.storage=1MB", "routing.algorithm=cgr")
    after = create_storage_run(tmp_path / "after", "nodes.a.storage=2MB", "flows.*.lifetime=1h")
    _, output = capture_command(capsys, "compare", before.directory, after.directory)
    rows = output.split("input or effective setting")[1].splitlines()[1:3]
    assert [" ".join(row.split()) for row in rows] == [
        "flows.flow0.lifetime 10 min 1 h recovers all 30 kB, with 30 bundles after the deadline",
        "routing.algorithm cgr balanced no effect",
    ]


def test_partial_recovery_is_not_rounded_to_the_undelivered_size(failing_run):
    baseline = Attempt((), 10**9, 755_000_000, 2, 0, 0, 0, [2])
    attempt = Attempt((), 10**9, 20_000, 1, 0, 0, 0, [1])
    assert describe_effect(failing_run, baseline, attempt) == "recovers all but 20 kB of 755 MB"


def test_net_recovery_lists_the_flow_that_the_change_makes_undelivered(tmp_path):
    flows = [make_flow("a", "b", name="images"), make_flow("b", "a", name="commands")]
    run = create_run(tmp_path, make_run_config(make_bidirectional_contacts("a", "b", 0, 99), flows))
    baseline = Attempt((), 9000, 8000, 1, 0, 0, 0, [1, 0])
    attempt = Attempt((), 9000, 1000, 1, 0, 0, 0, [0, 1])
    assert describe_effect(run, baseline, attempt) == (
        "recovers 7 kB of 8 kB (undelivered bundles: images 1 -> 0, commands 0 -> 1)"
    )


def test_airtime_saving_names_the_airtime_that_it_counts(failing_run):
    baseline, attempt = (Attempt((), 9, 0, 0, 0, size, 0, [0]) for size in (70 * 10**9, 10**10))
    assert describe_effect(failing_run, baseline, attempt).endswith(
        "cuts the airtime of retransmissions and control by 1 min"
    )
