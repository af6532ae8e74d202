"""An in-process replay whose ledger and summary are in memory."""

from dataclasses import replace
from pathlib import Path

import polars as pl

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.recorded_run import RecordedRun
from lighttime.analysis.trial.replay import DRAIN_INTERVAL, ReplayLimits, stream_replay
from lighttime.ledger.columns import COLUMN_NAMES, convert_rows
from lighttime.ledger.reader import Ledger
from lighttime.scenario.run_config import RunConfig


class ReplayedRun(FinishedRun):
    """Raises `TimeoutError` after `seconds` of wall time. `directory` is only for messages."""

    def __init__(self, directory: Path, run_config: RunConfig, seconds: float) -> None:
        run_config = replace(run_config, payload_mode="virtual", speed=None, capture=None)
        batches: list[list[bytes]] = []

        def add_rows(ledgers: list[bytes]) -> int:
            batches.append(ledgers)
            return 0

        result = stream_replay(run_config, ReplayLimits(seconds), add_rows, DRAIN_INTERVAL)
        if result.plan_time < run_config.plan.end:
            raise TimeoutError(f"{directory}: the replay did not end within {seconds:g} s")
        ledgers = [b"".join(parts) for parts in zip(*batches, strict=True)]
        self._set_summary(audit_ledgers(run_config, ledgers))
        RecordedRun.__init__(self, directory, run_config.plan.end, run_config)
        self.ledger = Ledger(
            {
                node: pl.LazyFrame(dict(zip(COLUMN_NAMES, convert_rows(rows), strict=True)))
                for node, rows in enumerate(ledgers)
            }
        )
