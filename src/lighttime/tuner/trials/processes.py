"""Runs on node processes, which give the same outcome as in-process replays."""

import tempfile
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.trial.recorded import measure_run
from lighttime.analysis.trial.replay import ReplayLimits, TrialResult
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.manifest import RunError, read_manifest
from lighttime.scenario.run_config import RunConfig


def run_on_processes(
    run_config: RunConfig, run_directory: Path, seconds: float, on_warning: Callable[[str], None]
) -> bool:
    """Run and audit `run_config`. Return False if it was stopped after `seconds`."""
    launcher = Launcher(run_directory, on_warning=on_warning)
    timer = threading.Timer(min(seconds, threading.TIMEOUT_MAX), launcher.request_stop)
    timer.start()
    try:
        launcher.start_run(run_config)
        has_timed_out = timer.finished.is_set()
    finally:
        timer.cancel()
    manifest = read_manifest(run_directory)
    if manifest.plan_time < manifest.plan_end and not has_timed_out:
        raise KeyboardInterrupt(f"the run {run_directory} was stopped")
    return manifest.plan_time >= manifest.plan_end


@dataclass(frozen=True)
class ProcessDriver:
    """Runs one trial at a time on all cores, in a temporary subdirectory of `directory`."""

    directory: Path

    def run_trial(self, run_config: RunConfig, limits: ReplayLimits) -> TrialResult:
        start_time = time.monotonic()
        with tempfile.TemporaryDirectory(prefix="trial-", dir=self.directory) as name:
            if not run_on_processes(run_config, Path(name), limits.seconds, lambda _: None):
                return TrialResult()
            run = FinishedRun(Path(name))
            if not run.summary.has_passed:
                raise RunError(f"the audit failed: {run.summary.violations[0]}")
            outcome = measure_run(run)
        seconds = time.monotonic() - start_time
        return TrialResult(seconds, outcome.burst_count, run_config.plan.end, outcome=outcome)
