"""The `Outcome` of a finished run, from its ledger."""

import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Final

import numpy as np

from lighttime.analysis.finished_run import FinishedRun
from lighttime.ledger.columns import LedgerError
from lighttime.ledger.row_reader import read_rows
from lighttime.plan.errors import InputError
from lighttime.plan.model import IntArray
from lighttime.replay.meter import MEASURED_KINDS, OutcomeMeter
from lighttime.replay.outcome import Outcome

_MAX_THREAD_COUNT: Final = 16  # each holds about 100 MB


def scan_ledger(
    run: FinishedRun, kinds: Sequence[int], add_rows: Callable[[int, IntArray], object]
) -> None:
    """Pass each node and batch of its records of `kinds` to `add_rows`, one call at a time."""
    lock = threading.Lock()

    def scan_node(node: int) -> None:
        for rows in read_rows(run.directory / "ledger", node):
            selected_rows = rows[np.isin(rows[:, 1], kinds)]
            with lock:
                add_rows(node, selected_rows)

    try:
        with ThreadPoolExecutor(min(_MAX_THREAD_COUNT, len(os.sched_getaffinity(0)))) as executor:
            list(executor.map(scan_node, run.ledger.nodes))
    except LedgerError as error:
        raise InputError(str(error)) from error


def measure_run(run: FinishedRun) -> Outcome:
    meter = OutcomeMeter(run.run_config)
    scan_ledger(
        run, MEASURED_KINDS, lambda node, rows: meter.add_rows([*[b""] * node, rows.tobytes()])
    )
    return meter.build_outcome()
