"""The ledgers that the tuner learns from: those of finished runs, or of a pilot replay."""

import math
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Final

import numpy as np

from lighttime.analysis.summary import read_summary
from lighttime.ledger.reader import open_ledger
from lighttime.ledger.schema import END, FEEDBACK, RECEIVE, TRANSMIT
from lighttime.plan.errors import InputError
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.replay.meter import select_records, stack_rows
from lighttime.replay.runner import OutOfTimeError
from lighttime.replay.simulation import ReplayLimits, stream_replay
from lighttime.scenario.changed_input import load_current_input
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config

PILOT_BURST_COUNT: Final = 30_000

# Returns all records of one kind as columns: "node", "time" and the kind's fields.
RecordReader = Callable[[int], Mapping[str, IntArray]]


@dataclass(frozen=True)
class MeasuredRun:
    name: str
    plan: Plan
    settings: Settings
    read_records: RecordReader
    start: int | None = None  # the `start` of its scenario, if it is recorded


def load_measured_run(run_directory: Path) -> MeasuredRun:
    """Open a finished run's ledger, plan and settings, without its actual contacts."""
    if any(item.promise == "evidence" for item in read_summary(run_directory).violations):
        raise InputError(f"{run_directory}: the run's ledger is incomplete")
    ledger = open_ledger(run_directory / "ledger")
    run_config = load_current_input(run_directory)
    if ledger.nodes != list(range(len(run_config.plan.nodes))):
        raise InputError(f"{run_directory / 'ledger'}: expected one file per node")

    def read_records(kind: int) -> dict[str, IntArray]:
        return {column.name: column.to_numpy() for column in ledger.read_records(kind)}

    start = None
    if inputs := run_config.contact_inputs:
        start = inputs.uncut.start if inputs.uncut else 0
    return MeasuredRun(
        str(run_directory), run_config.plan, run_config.settings, read_records, start
    )


def measure_pilot_run(scenario: Scenario, seconds: float = math.inf) -> MeasuredRun:
    """Replay the first `PILOT_BURST_COUNT` bursts, and keep the records about the links.

    Raise `OutOfTimeError` after `seconds`, because a part would give other results.
    """
    deadline = time.monotonic() + seconds
    run_config = build_run_config(scenario, payload_mode="virtual")
    parts = []
    burst_count, is_late = 0, False

    def add_rows(ledgers: list[bytes]) -> int:
        nonlocal burst_count
        if any(ledgers):
            rows, nodes = stack_rows(ledgers)
            is_kept = np.isin(rows[:, 1], (TRANSMIT, RECEIVE, FEEDBACK, END))
            parts.append((rows[is_kept], nodes[is_kept]))
            burst_count += int((rows[:, 1] == TRANSMIT).sum())
        return burst_count

    def check_deadline(_driver: object) -> bool:
        nonlocal is_late
        is_late = burst_count <= PILOT_BURST_COUNT and time.monotonic() > deadline
        return is_late

    limits = ReplayLimits(burst_count=PILOT_BURST_COUNT)
    stream_replay(run_config, limits, add_rows, 0, check_deadline)
    if is_late:
        raise OutOfTimeError
    rows, nodes = map(np.concatenate, zip(*parts, strict=True))
    read_records = partial(select_records, rows, nodes)
    return MeasuredRun(
        "the pilot run", run_config.plan, run_config.settings, read_records, scenario.start
    )
