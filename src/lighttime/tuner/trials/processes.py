"""Runs on node processes, which give the same outcome as in-process replays."""

import shutil
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.trial.recorded import measure_run
from lighttime.analysis.trial.replay import ReplayLimits, TrialResult
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.manifest import RunError, read_manifest
from lighttime.scenario.run_config import RunConfig
from lighttime.tuner.trials.digests import compute_context_digest

# The first runs of the scenario itself, with and without corrections. Either can confirm a result.
KEPT_RUN_NAMES: Final = (".kept-run-1", ".kept-run-2")
_KEY_NAME: Final = "tuning.key"


def has_run(run_directory: Path, run_config: RunConfig) -> bool:
    """Return whether `run_on_processes` of this code has finished `run_config` there."""
    path = run_directory / _KEY_NAME
    return path.exists() and path.read_text() == compute_context_digest(run_config)


def run_on_processes(
    run_config: RunConfig, run_directory: Path, seconds: float, on_warning: Callable[[str], None]
) -> bool:
    """Replace `run_directory` by an audited run. Remove it and return False after `seconds`."""
    shutil.rmtree(run_directory, ignore_errors=True)
    launcher = Launcher(run_directory, on_warning=on_warning)
    timer = threading.Timer(min(seconds, threading.TIMEOUT_MAX), launcher.request_stop)
    timer.start()
    try:
        launcher.start_run(run_config)
        has_timed_out = timer.finished.is_set()
    finally:
        timer.cancel()
    manifest = read_manifest(run_directory)
    if manifest.plan_time >= manifest.plan_end:
        (run_directory / _KEY_NAME).write_text(compute_context_digest(run_config))
        return True
    shutil.rmtree(run_directory)
    if not has_timed_out:
        raise KeyboardInterrupt("a run on node processes was stopped")
    return False


@dataclass(frozen=True)
class ProcessDriver:
    """Runs one trial at a time on all cores, in a subdirectory of `directory`."""

    directory: Path
    seed: int  # of the scenario itself

    def run_trial(self, run_config: RunConfig, limits: ReplayLimits) -> TrialResult:
        start_time, run_directory = time.monotonic(), self.directory / ".trial-run"
        if not run_on_processes(run_config, run_directory, limits.seconds, lambda _: None):
            return TrialResult()
        run = FinishedRun(run_directory)
        if not run.summary.has_passed:
            raise RunError(f"the audit failed: {run.summary.violations[0]}")
        outcome = measure_run(run)
        free_names = [name for name in KEPT_RUN_NAMES if not (self.directory / name).exists()]
        if free_names and run_config.seed == self.seed:
            run_directory.rename(self.directory / free_names[0])
        shutil.rmtree(run_directory, ignore_errors=True)
        seconds = time.monotonic() - start_time
        return TrialResult(seconds, outcome.burst_count, run_config.plan.end, outcome=outcome)
