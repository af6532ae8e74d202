"""A damaged or missing ledger gives neither a green page, a stale page nor a traceback."""

import os
import shutil

import pytest

from lighttime.analysis.compare import Comparison
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.report.comparison_page import build_comparison_page
from lighttime.analysis.report.page import Chart
from lighttime.analysis.report.run_page import build_run_page
from tests.support.commands import capture_command, run_main
from tests.support.finished_runs import create_run, get_block
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

DAMAGES = pytest.mark.parametrize("damage", [os.unlink, lambda path: os.truncate(path, 100)])


@pytest.fixture
def directory(passing_run, tmp_path):
    directory = shutil.copytree(passing_run.directory, tmp_path / "run")
    assert run_main("report", directory, "--budget=0") == 0
    return directory


def damage_ledgers(directory, damage):
    for path in (directory / "ledger").glob("*.parquet"):
        damage(path)


@DAMAGES
def test_commands_after_the_audit_of_lost_ledgers(directory, passing_run, damage, capsys):
    path = directory / "report.html"
    green_page = path.read_bytes()
    damage_ledgers(directory, damage)
    assert run_main("audit", directory) == 1
    assert not path.exists()
    assert (directory / "report.outdated-1.html").read_bytes() == green_page
    assert run_main("report", directory) == 0
    assert 'class="verdict error">AUDIT FAILED' in path.read_text()
    for other in (passing_run.directory, directory):
        assert run_main("compare", directory, other, "--out", path) == 0
        assert 'class="verdict error"' in path.read_text()
    table = directory / "table.csv"
    for options in (("--submissions", table), ("--backlog-at=10s", "--backlog-out", table)):
        status, output = capture_command(capsys, "report", directory, *options)
        assert status == 2 and "the ledger is incomplete" in output and not table.exists()


@DAMAGES
@pytest.mark.parametrize("command", ["report", "compare"])
def test_page_is_archived_without_an_audit(directory, passing_run, damage, command, capsys):
    path = directory / "report.html"
    damage_ledgers(directory, damage)
    others = [passing_run.directory] * (command == "compare")
    status, output = capture_command(capsys, command, directory, *others, "--out", path)
    assert status == 2 and "lighttime audit" in output and "report.outdated-1.html" in output
    assert not path.exists()


def test_other_file_is_not_archived(directory):
    path = directory / "report.html"
    path.write_text("notes")
    damage_ledgers(directory, os.unlink)
    assert (run_main("report", directory), run_main("audit", directory)) == (2, 1)
    assert path.read_text() == "notes"


def test_lost_ledger_of_a_failing_source_does_not_raise_the_delivery_ratio(tmp_path, passing_run):
    contacts = make_bidirectional_contacts("a", "c", 100, 900) + make_bidirectional_contacts(
        "b", "c", 100, 900
    )
    flows = [make_flow("a", "c", size=91_000, lifetime=10), make_flow("b", "c", size=9000)]
    assert create_run(tmp_path, make_run_config(contacts, flows)).summary.bytes.delivered == 9000
    os.truncate(tmp_path / "ledger" / "00000.parquet", 100)
    assert run_main("audit", tmp_path) == 1
    run = FinishedRun(tmp_path)
    assert not run.summary.is_fully_delivered
    comparison_page = build_comparison_page(Comparison([run, passing_run]))
    for page in (build_run_page(run), comparison_page):
        assert (page.level, page.metrics[0].value) == ("error", "unknown")
    assert "100%" not in str(build_run_page(run))
    assert ["delivery ratio", "-", "100%"] in get_block(comparison_page, "Results").rows
    assert len(get_block(comparison_page, "Delivered over time").data) == 1


def test_no_curve_counts_deliveries_without_their_source_ledger(tmp_path, passing_run):
    flows = [make_flow(*hop, count=10, interval=100, name=hop) for hop in ("ab", "bc")]
    contacts = make_bidirectional_contacts("a", "b", 0, 2000) + make_bidirectional_contacts(
        "b", "c", 0, 2000
    )
    complete_size = create_run(tmp_path, make_run_config(contacts, flows)).summary.bytes.delivered
    (tmp_path / "ledger" / "00000.parquet").unlink()
    assert run_main("audit", tmp_path) == 1
    run = FinishedRun(tmp_path)
    assert run.summary.bytes.delivered == complete_size / 2
    blocks = [block for section in build_run_page(run).sections for block in section.blocks]
    assert not any(isinstance(block, Chart) for block in blocks)
    page = build_comparison_page(Comparison([run, passing_run]))
    curves = get_block(page, "Delivered over time").data
    assert [curve["y"][-1] for curve in curves] == [passing_run.summary.bytes.delivered]
