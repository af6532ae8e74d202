"""What `audit` and `report` say about stopped runs and damaged ledgers, and what they keep."""

import os
import shutil

import pytest

from lighttime.analysis.summary import format_verdict, read_summary
from lighttime.emulator.in_process import Simulation
from lighttime.ledger import schema
from lighttime.plan.constants import MILLISECOND, SECOND
from tests.support.audit_cases import LedgerEditor, write_run_directory
from tests.support.commands import capture_command, run_main
from tests.support.finished_runs import create_run
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from tests.support.stores import flip_byte

RUN_CONFIG = make_run_config(
    make_bidirectional_contacts("a", "b", 0, 2000),
    [make_flow("a", "b", count=10, interval=100)],
    end=2000,
)


@pytest.mark.parametrize(
    ("stop_time", "expected_status", "expected_text"),
    [(250, 3, "NOT offered: 7 planned bundles"), (1500, 0, "before the end of its plan")],
)
def test_stop_is_found_in_the_ledger(tmp_path, capsys, stop_time, expected_status, expected_text):
    simulation = Simulation(RUN_CONFIG)
    simulation.run_until(stop_time * SECOND)
    write_run_directory(tmp_path, RUN_CONFIG, simulation.close())
    status, output = capture_command(capsys, "audit", tmp_path, "--require-delivery")
    assert (status, expected_text in output) == (expected_status, True)
    assert ("Every byte was delivered" in output) == (not expected_status)
    summary = read_summary(tmp_path)
    assert (summary.is_stopped, summary.plan_time_s) == (True, stop_time)


def test_every_replaced_summary_is_kept(tmp_path, capsys):
    create_run(tmp_path, RUN_CONFIG)
    path = tmp_path / "summary.json"
    original = path.read_bytes()
    earlier = original.replace(read_summary(tmp_path).digest.encode(), b"0" * 32)
    path.write_bytes(earlier)
    assert "summary.1.json" in capture_command(capsys, "audit", tmp_path)[1]
    shutil.rmtree(tmp_path / "ledger")
    assert [run_main("audit", tmp_path) for _ in range(2)] == [1, 1]
    copies = sorted(tmp_path.glob("summary.*.json"))
    assert [copy.read_bytes() for copy in copies] == [earlier, original]


@pytest.mark.parametrize(
    "damage_file", [lambda path: os.truncate(path, 100), lambda path: flip_byte(path, 100)]
)
def test_report_never_passes_a_damaged_ledger(tmp_path, damage_file):
    create_run(tmp_path, RUN_CONFIG)
    damage_file(tmp_path / "ledger/00001.parquet")
    assert run_main("report", tmp_path, "--budget", 0) == 2
    assert run_main("audit", tmp_path) == 1
    assert run_main("report", tmp_path, "--budget", 0) == 0
    page = (tmp_path / "report.html").read_text()
    assert ("AUDIT FAILED" in page, "Audit passed" in page) == (True, False)


def test_wall_clock_error_of_a_short_link_is_stated():
    contacts = make_bidirectional_contacts("a", "b", 0, 3000, 1e6, 0.6)
    editor = LedgerEditor(make_run_config(contacts, [make_flow("a", "b")], speed=60))
    editor.add_to_fields(1, schema.RECEIVE, wall_delay=5 * MILLISECOND)
    verdict = format_verdict(editor.audit_ledgers())
    assert "up to 5.0 ms, which exceeds 1% of the link delay only on short links." in verdict
    assert "50.0%" not in verdict
