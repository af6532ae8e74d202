import re

import pytest

from lighttime.analysis.audit import run_directory
from lighttime.plan import progress
from lighttime.plan.progress import StagePrinter, show_stages, track_stage
from tests.support.cluster import wait_until
from tests.support.finished_runs import create_run, make_lost_contact_run_config


def test_long_stage_prints_its_share_and_estimate(monkeypatch, capsys):
    monkeypatch.setattr(progress, "UPDATE_INTERVAL_S", 0.01)
    monkeypatch.setattr(progress, "LINE_INTERVAL_S", 0.01)
    lines = []

    def read_line():
        lines.extend(capsys.readouterr().err.splitlines())
        return lines

    with show_stages(StagePrinter()), track_stage("outer", 4) as stage, track_stage("inner"):
        stage.start_time -= 20
        stage.advance()
        wait_until(lambda: any("%" in line for line in read_line()), "a line of progress")
    assert re.fullmatch(r"outer: 25%, ETA 1[.\d]* min", lines[-1])
    assert not any("inner" in line for line in lines)


def test_short_stage_prints_nothing(capsys):
    with show_stages(StagePrinter()), track_stage("short"):
        pass
    assert not capsys.readouterr().err


@pytest.mark.parametrize("min_size", [0, 1 << 40], ids=["processes", "threads"])
def test_audit_stages_end_at_their_totals(tmp_path, monkeypatch, min_size):
    run = create_run(tmp_path, make_lost_contact_run_config())
    stages, create_stage = [], progress.Stage

    def record_stage(*arguments):
        stages.append(create_stage(*arguments))
        return stages[-1]

    monkeypatch.setattr(progress, "Stage", record_stage)
    monkeypatch.setattr(run_directory, "MIN_SIZE_FOR_PROCESSES", min_size)
    assert run_directory.summarize_run(tmp_path) == run.summary
    assert len(stages) == 3
    assert all(stage.completed == pytest.approx(stage.total) and stage.total for stage in stages)
