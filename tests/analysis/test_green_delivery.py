"""Lost best-effort bytes are not delivered, in any result."""

import json
import shutil

import pytest

from lighttime.analysis.compare import Comparison
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.recorded_outcome import measure_run
from lighttime.analysis.report.run_page import build_run_page
from lighttime.analysis.submission_table import read_submissions
from lighttime.analysis.summary import format_verdict, read_summary
from lighttime.emulator.in_process import Simulation
from lighttime.emulator.smoke_test import measure_delivery
from lighttime.ledger import schema
from lighttime.tuner.confirmation import Confirmation
from lighttime.tuner.sweep.output import build_frame, format_sweep
from lighttime.tuner.sweep.result import Margin, SweepResult
from tests.support.commands import capture_command
from tests.support.finished_runs import create_run, get_block
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

OFFERED_SIZE = 500_000


def create_green_run(directory, green_size=90_000, **options):
    flows = [make_flow("a", "b", count=5, size=100_000, green_size=green_size, **options)]
    contacts = make_bidirectional_contacts("a", "b", 0, 900, 1e6, 1, 0.2)
    return create_run(directory, make_run_config(contacts, flows, payload_mode="virtual"))


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    return create_green_run(tmp_path_factory.mktemp("runs") / "green")


@pytest.fixture(scope="module")
def arrived_size(run):
    records = run.read_records(schema.DELIVER, 1)
    missing_size = int(records.count @ records.missing_size)
    assert records.count.sum() == 5 and missing_size > 20_000
    return OFFERED_SIZE - missing_size


def test_summary_and_exit_status(run, arrived_size, capsys):
    summary = run.summary
    assert summary.bytes.delivered == summary.flows[0].bytes.delivered == arrived_size
    assert summary.bytes.delivered + summary.bytes.green_missing == summary.bytes.accepted
    assert summary.has_passed and not summary.is_fully_delivered
    assert "NOT delivered" in format_verdict(summary)
    assert capture_command(capsys, "audit", run.directory)[0] == 0
    assert capture_command(capsys, "audit", run.directory, "--require-delivery")[0] == 3
    assert not Confirmation("", summary).is_on_time


def test_summary_without_the_green_outcome_is_corrected(run, arrived_size, tmp_path):
    path = shutil.copytree(run.directory, tmp_path / "run") / "summary.json"
    content = json.loads(path.read_text())
    for sizes in (content["bytes"], content["flows"][0]["bytes"]):
        sizes["delivered"] += sizes.pop("green_missing")
    path.write_text(json.dumps(content))
    assert read_summary(path.parent).bytes.delivered == arrived_size
    assert FinishedRun(path.parent).summary.flows == run.summary.flows


@pytest.mark.parametrize("max_bundle_size", ["1MB", "30kB"])
def test_progress_of_a_node_omits_missing_bytes(tmp_path, max_bundle_size):
    flows = [make_flow("a", "b", count=5, size=100_000, green_size=90_000)]
    contacts = make_bidirectional_contacts("a", "b", 0, 900, 1e6, 1, 0.2)
    run_config = make_run_config(contacts, flows, settings=[f"max_bundle_size={max_bundle_size}"])
    simulation = Simulation(run_config)
    simulation.run_until(run_config.plan.end)
    expected_size = create_run(tmp_path, run_config).summary.bytes.delivered
    assert simulation.nodes[1].agent.delivery.delivered_size == expected_size < OFFERED_SIZE


def test_submission_table(run, arrived_size):
    frame = read_submissions(run)
    assert (frame["size"] - frame["green_missing"]).sum() == arrived_size


def test_trial_and_check(run, arrived_size):
    outcome = measure_run(run)
    assert (outcome.delivered_bytes, outcome.missed_count) == (arrived_size, 5)
    assert not (outcome.is_complete or outcome.is_on_time)
    assert measure_delivery(run.plan, run.run_config.settings).size == arrived_size


def test_sweep_says_that_best_effort_loss_ends_the_margin(run):
    outcomes = {((), 1.0): {0: measure_run(run)}}
    samples = {point: list(by_seed.values()) for point, by_seed in outcomes.items()}
    result = SweepResult(build_frame(outcomes), [Margin((), None, 1.0)], samples, 0, 1, True)
    assert "1 replay missed only best-effort bytes" in format_sweep(result)


def test_late_partial_submission_is_missed_once(tmp_path):
    outcome = measure_run(create_green_run(tmp_path, deadline=0.5))
    assert (outcome.missed_count, outcome.missed_bytes) == (5, OFFERED_SIZE)
    assert not outcome.is_complete


def test_pages(run, arrived_size, tmp_path):
    page = build_run_page(run)
    assert page.level == page.metrics[0].level == "error"
    assert page.metrics[0].value == f"{arrived_size / OFFERED_SIZE:.1%}"
    assert get_block(page, "Offered against").data[1]["y"][-1] == arrived_size
    assert page.metrics[0].value in get_block(page, "Flows").rows[0]
    assert "Best-effort data was lost" in [callout.title for callout in page.callouts]
    comparison = Comparison([run, create_green_run(tmp_path / "red", green_size=0)])
    assert comparison.best_indexes == [1]
    assert comparison.format_verdict() == (
        "Every bundle was delivered in red. Best-effort data was lost in green."
    )
