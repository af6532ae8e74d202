"""The audited run of the tuned settings on node processes."""

import time
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Final

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.recorded_outcome import measure_run
from lighttime.analysis.summary import Summary, read_summary
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size, format_count
from lighttime.replay.cancellations import CancelledSubmissions
from lighttime.replay.outcome import CancelledSession
from lighttime.replay.runner import Observer
from lighttime.scenario.model import Scenario
from lighttime.tuner.search.targets import Target, build_target_config
from lighttime.tuner.trials.host_runs import run_on_hosts
from lighttime.tuner.trials.processes import has_run, run_on_processes

CONFIRMATION_NAME: Final = "confirmation"
PENDING_NAME: Final = ".pending-confirmation"  # until its settings are written too
MIN_CONFIRMATION_SECONDS: Final = 60  # a confirming run gets this long, even beyond the budget


@dataclass(frozen=True)
class Confirmation:
    run_directory: str
    summary: Summary
    # For ION: the first session that it would cancel, and what it would lose of the deliveries.
    first_cancellation: CancelledSession | None = None
    cancelled_count: int = 0
    cancelled_bytes: int = 0

    @property
    def late_count(self) -> int:
        return self.summary.late_count

    @property
    def missed_count(self) -> int:
        bundles = self.summary.bundles
        return bundles.offered - bundles.delivered + self.late_count + self.cancelled_count

    @property
    def is_on_time(self) -> bool:
        return self.summary.is_fully_delivered and not (self.late_count or self.cancelled_count)

    def describe_result(self) -> str:
        summary = self.summary
        shortfall = summary.bytes.offered - summary.bytes.delivered + self.cancelled_bytes
        delivery = f"{describe_size(shortfall)} was NOT"
        if self.cancelled_count:
            delivery = f"with the sessions that ION cancels, {delivery}"
        elif summary.bundles.refused and summary.bytes.delivered == summary.bytes.accepted:
            delivery = f"full sources refused {describe_size(shortfall)}; every accepted byte was"
        elif summary.is_fully_delivered:
            delivery = "every byte was"
        late = f"; {format_count(self.late_count, 'submission')} arrived LATE"
        return (
            "Confirming run on node processes, with virtual payloads: "
            f"the audit {'passed' if summary.has_passed else 'FAILED'} and "
            f"{delivery} delivered{late * bool(self.late_count)}."
        )


def run_confirmation(
    scenario: Scenario,
    target: Target,
    directory: Path,
    observer: Observer,
    deadline: float,
    settings: Settings,
    hosts_path: Path | str | None = None,
) -> Confirmation | None:
    """Run the scenario itself on node processes, unless `directory` has that run.

    Return None if `deadline` stops the run.
    """
    run_config = build_target_config(scenario, settings, target)
    run_directory = directory / PENDING_NAME
    if has_run(directory / CONFIRMATION_NAME, run_config):
        run_directory = directory / CONFIRMATION_NAME
    elif not has_run(run_directory, run_config):
        observer.show_progress("Confirming on node processes", 0, 1)
        seconds = max(MIN_CONFIRMATION_SECONDS, deadline - time.monotonic())
        run_scenario = partial(run_on_hosts, Path(hosts_path)) if hosts_path else run_on_processes
        if not run_scenario(run_config, run_directory, seconds, observer):
            return None
    summary = read_summary(run_directory)
    if not (summary.has_passed and CancelledSubmissions(run_config)):
        return Confirmation(str(run_directory), summary)
    outcome = measure_run(FinishedRun(run_directory))
    delivered_count = sum(item.delivered_count for item in outcome.priorities)
    return Confirmation(
        str(run_directory),
        summary,
        outcome.first_cancellation,
        summary.bundles.delivered - delivered_count,
        summary.bytes.delivered - outcome.delivered_bytes,
    )
