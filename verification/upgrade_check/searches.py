"""Resumes the tuning and sweep directories of an earlier release."""

from pathlib import Path

import polars as pl

from verification.upgrade_check import scenario
from verification.upgrade_check.workspace import CURRENT_PROGRAM, wait_until


def make_directory(workspace, program, arguments, is_interrupted):
    process = workspace.start_command(program, *arguments, "--out", "old")
    if is_interrupted:
        wait_until(
            lambda: any(path.stat().st_size for path in Path("old").glob("*.jsonl")),
            "a trial is recorded",
        )
        workspace.kill_processes()
    else:
        workspace.wait_for_exit(process)


def check_tuning(workspace, program, is_interrupted):
    scenario.write_scenario(1200)
    arguments = ("tune", "scenario", "--duration", "1h", "--jobs", 1)
    replay = ("run", "scenario", "--settings", "old/settings.toml", "--require-delivery")
    make_directory(workspace, program, arguments, is_interrupted)
    if not is_interrupted:
        workspace.run_command(CURRENT_PROGRAM, *replay, "--out", "before")
    workspace.run_command(CURRENT_PROGRAM, *arguments, "--out", "old")
    workspace.run_command(CURRENT_PROGRAM, *replay, "--out", "after")


def check_sweep(workspace, program, is_interrupted):
    """The result must not include trials of the earlier release's nodes."""
    if "sweep" not in workspace.run_command(program, "--help"):  # 0.1.0
        return
    scenario.write_scenario(120)
    variation = ("--vary", "routing.algorithm=sabr,balanced")
    arguments = ("sweep", "scenario", *variation, "--seeds", 6, "--jobs", 1)
    make_directory(workspace, program, arguments, is_interrupted)
    for directory in ("old", "fresh"):
        workspace.run_command(CURRENT_PROGRAM, *arguments, "--out", directory)
    assert pl.read_parquet("old/sweep.parquet").equals(pl.read_parquet("fresh/sweep.parquet"))
