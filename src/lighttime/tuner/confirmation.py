"""The audited run of the tuned settings on node processes."""

import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import msgspec

from lighttime.analysis.summary import Summary, read_summary
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.manifest import RunError, read_manifest
from lighttime.plan.settings import Settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.search.ranking import MAX_CLASS_SLOWDOWN
from lighttime.tuner.search.targets import Target, apply_link_timing
from lighttime.tuner.trials.log import find_unused_path
from lighttime.tuner.trials.runner import Observer

MIN_CONFIRMATION_SECONDS: Final = 60  # a confirming run gets this long, even beyond the budget


@dataclass(frozen=True)
class Confirmation:
    run_directory: str
    summary: Summary

    @property
    def late_count(self) -> int:
        return sum(flow.late for flow in self.summary.flows)

    @property
    def missed_count(self) -> int:
        return self.summary.bundles.offered - self.summary.bundles.delivered + self.late_count

    @property
    def is_on_time(self) -> bool:
        return not self.missed_count

    def is_worse_than(self, other: "Confirmation") -> bool:
        if self.missed_count != other.missed_count:
            return self.missed_count > other.missed_count
        return any(
            latency.p99 > (1 + MAX_CLASS_SLOWDOWN) * other.summary.latency.get(name, latency).p99
            for name, latency in self.summary.latency.items()
        )


class Confirmer:
    """Runs each settings once. `run_settings` returns None on a timeout."""

    def __init__(self, run_settings: Callable[[Settings], Confirmation | None]) -> None:
        self._run_settings = run_settings
        self._results: dict[bytes, Confirmation | None] = {}
        self.run_seconds = 0.0  # of the last run

    def get_confirmation(self, settings: Settings) -> Confirmation | None:
        return self._results.get(msgspec.json.encode(settings))

    def confirm_settings(self, settings: Settings) -> Confirmation | None:
        if (key := msgspec.json.encode(settings)) not in self._results:
            start_time = time.monotonic()
            self._results[key] = self._run_settings(settings)
            self.run_seconds = time.monotonic() - start_time
        return self._results[key]


def run_confirmation(
    scenario: Scenario,
    target: Target,
    directory: Path,
    observer: Observer,
    deadline: float,
    settings: Settings,
) -> Confirmation | None:
    """Run the scenario itself on node processes. Return None if `deadline` stops the run."""
    scenario = apply_link_timing(scenario, settings, target)
    run_directory = find_unused_path(directory / "confirmation")
    observer.show_progress("Confirming on node processes", 0, 1)
    launcher = Launcher(run_directory, on_warning=observer.show_message)
    seconds = max(MIN_CONFIRMATION_SECONDS, deadline - time.monotonic())
    timer = threading.Timer(min(seconds, threading.TIMEOUT_MAX), launcher.request_stop)
    timer.start()
    try:
        launcher.start_run(build_run_config(scenario, settings, payload_mode="virtual"))
        has_timed_out = timer.finished.is_set()
    finally:
        timer.cancel()
    manifest = read_manifest(run_directory)
    if manifest.plan_time >= manifest.plan_end:
        return Confirmation(str(run_directory), read_summary(run_directory))
    if not has_timed_out:
        raise RunError(f"the confirming run {run_directory} was stopped")
    return None
