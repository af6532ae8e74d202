"""A ledger that is read in parts and windows gives the results of one that is read whole."""

import numpy as np
import pytest

from lighttime.analysis.explain import windows
from lighttime.analysis.explain.flow import explain_flow
from lighttime.analysis.explain.late import explain_late
from lighttime.analysis.explain.undelivered import TIMED_KINDS, tabulate_undelivered
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.report.run_page import build_run_page
from lighttime.analysis.submission_table import read_submissions
from lighttime.ledger import reader, schema
from lighttime.plan.constants import BULK, SECOND
from tests.support.finished_runs import create_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


@pytest.fixture(scope="module")
def run_directory(tmp_path_factory):
    """The long outage causes refused, expired and late submissions; the relay crashes in it."""
    contacts = make_bidirectional_contacts("relay", "earth", 0, 9000, 1e6, 5, 0.01)
    for start in range(0, 9000, 300):
        contacts += make_bidirectional_contacts("rover", "relay", start, start + 100)
    flows = [
        make_flow("rover", "earth", name="a", count=1500, size=5000, interval=5, lifetime=900),
        make_flow("relay", "earth", name="b", count=20, interval=300),
        make_flow("relay", "earth", name="c", count=700, interval=10, priority=BULK, deadline=200),
    ]
    run_config = make_run_config(
        contacts,
        flows,
        faults=[make_fault("relay", "earth", 2000, 4500), make_fault("rover", "relay", 2000, 4000)],
        crashes=[("relay", 3500, 100)],
        storage={"rover": 700_000},
    )
    return create_run(tmp_path_factory.mktemp("runs") / "long", run_config).directory


def split_ledgers(monkeypatch):
    monkeypatch.setattr(reader, "PART_ROW_COUNT", 1000)
    monkeypatch.setattr(windows, "WINDOW_SUBMISSION_COUNT", 333)


def read_results(directory):
    run = FinishedRun(directory)
    return {
        "page": build_run_page(run, replay_seconds=0),
        "undelivered": tabulate_undelivered(run, list(Outcome), 0),
        "late": explain_late(run, 5, 0),
        "flow": explain_flow(run, "a", [0], 10),
        "submissions": read_submissions(run).rows(),
    }


def test_parts_change_no_result(run_directory, monkeypatch):
    summary = FinishedRun(run_directory).summary
    assert summary.bundles.refused and summary.bundles.expired and summary.late_count
    expected = read_results(run_directory)
    split_ledgers(monkeypatch)
    ledger = FinishedRun(run_directory).ledger
    assert all(map(ledger.is_large, ledger.nodes))
    for name, result in read_results(run_directory).items():
        assert result == expected[name], name


def test_only_windows_with_a_loss_are_undelivered(run_directory, monkeypatch):
    split_ledgers(monkeypatch)
    run = FinishedRun(run_directory)
    frame = read_submissions(run).filter(flow="a")
    lost_sequences = frame.filter(frame["outcome"] != "delivered")["sequence"].to_numpy()
    listed = list(windows.list_windows(run, [0], TIMED_KINDS))
    expected = [index not in lost_sequences // 333 for index in range(5)]
    assert [window.is_delivered for window in listed] == expected
    assert any(expected) and not all(expected)


@pytest.mark.parametrize("node", range(3))
def test_peak_storage_follows_the_records(run_directory, monkeypatch, node):
    split_ledgers(monkeypatch)
    run = FinishedRun(run_directory)
    peaks = run.find_peak_storage(node, np.arange(0, 9100, 20) * SECOND)
    assert 0 < peaks.max() <= run.summary.nodes[node].peak_storage_bytes
    assert peaks[-1] == run.summary.nodes[node].final_storage_bytes
    stores = run.read_records(schema.STORE, node)
    assert (peaks[stores.time // (20 * SECOND)] >= stores.count * stores.length).all()
