"""Runs on node processes, which give the same outcome as in-process replays."""

import contextlib
import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.recorded_outcome import measure_run, scan_ledger
from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.launch.status import RunStatus
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.manifest import RunError, read_manifest
from lighttime.cluster.remote.hosts_file import HostsFile
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.replay.digests import compute_context_digest, compute_plugin_digest
from lighttime.replay.first_misses import SCANNED_KINDS, FirstMissMeter, find_interval_end
from lighttime.replay.outcome import FirstMisses
from lighttime.replay.runner import Observer
from lighttime.replay.simulation import ReplayLimits, TrialResult, compute_progress
from lighttime.scenario.run_config import RunConfig

# A timer storm replays many times slower, and may miss nothing for days. A run that is to stop at a
# miss ends after the first share of its timeout if, at its speed so far, it needs the second.
MIN_TIME_SHARE: Final = 0.25
MAX_PROJECTED_TIME_SHARE: Final = 2
_KEY_NAME: Final = "tuning.key"


def _compute_run_key(run_config: RunConfig) -> str:
    return compute_context_digest((run_config, compute_plugin_digest(run_config.settings)))


def has_run(run_directory: Path, run_config: RunConfig) -> bool:
    """Return whether `run_on_processes` of this code has finished `run_config` there."""
    path = run_directory / _KEY_NAME
    return path.exists() and path.read_text() == _compute_run_key(run_config)


def remove_run(run_directory: Path) -> None:
    """Delete `run_directory` if it exists, and the run's stores on the hosts that answer."""
    with contextlib.suppress(InputError):  # there is no manifest, or no cluster key
        manifest = read_manifest(run_directory)
        if manifest.layout.hosts:
            with contextlib.closing(Deployment.open(run_directory, manifest)) as deployment:
                deployment.remove_run()
    shutil.rmtree(run_directory, ignore_errors=True)


class _RunTimeoutError(RunError):
    """Makes the launcher kill the nodes, without the export and the audit of a stop."""


@dataclass
class _MissWatcher:
    """Stops the run of `launcher` once all nodes have passed the interval of its first miss."""

    launcher: Launcher
    stop_time: int = NEVER
    has_stopped_run: bool = False

    def poll_nodes(self) -> None:
        manifest = read_manifest(self.launcher.run_directory)
        state = HostState(self.launcher.run_directory, manifest.layout.run_id)
        nodes = state.read_statuses(manifest.layout.get_nodes(0))
        if times := [node.plan_time for node in nodes if node.miss_count]:
            self.stop_time = min(self.stop_time, find_interval_end(manifest.plan_end, min(times)))
        is_due = self.stop_time <= min(node.plan_time for node in nodes) < manifest.plan_end
        if is_due and not self.launcher.is_stop_requested:  # a signal may have come first
            self.has_stopped_run = True
            self.launcher.request_stop()


def is_too_slow(traffic_share: float, time_share: float) -> bool:
    """Return whether a run at `traffic_share` after `time_share` of its timeout cannot finish."""
    return time_share > max(MIN_TIME_SHARE, MAX_PROJECTED_TIME_SHARE * traffic_share)


def run_on_processes(
    run_config: RunConfig,
    run_directory: Path,
    seconds: float,
    observer: Observer,
    *,
    stops_at_miss: bool = False,
    hosts_file: HostsFile | None = None,
    on_poll: Callable[[], None] = lambda: None,
) -> bool:
    """Replace `run_directory` by an audited run. Remove it and return False after `seconds`."""
    remove_run(run_directory)
    start_time = time.monotonic()

    def check_status(status: RunStatus) -> None:
        on_poll()
        if status.state in ("starting", "running", "stalled"):
            elapsed_seconds = time.monotonic() - start_time
            if elapsed_seconds > seconds:
                raise _RunTimeoutError
            if share := compute_progress(run_config.plan, round(status.plan_time_s * SECOND)):
                observer.show_estimate(share, elapsed_seconds * (1 / share - 1))
            if stops_at_miss:
                watcher.poll_nodes()
                progress = status.plan_time_s / max(1, status.traffic_end_s)
                if watcher.stop_time == NEVER and is_too_slow(progress, elapsed_seconds / seconds):
                    raise _RunTimeoutError

    watcher = _MissWatcher(Launcher(run_directory, check_status, observer.show_message))
    try:
        watcher.launcher.start_run(run_config, hosts_file)
    except _RunTimeoutError:
        remove_run(run_directory)
        return False
    manifest = read_manifest(run_directory)
    if manifest.plan_time >= manifest.plan_end:
        (run_directory / _KEY_NAME).write_text(_compute_run_key(run_config))
    elif not watcher.has_stopped_run:
        remove_run(run_directory)
        raise KeyboardInterrupt("a run on node processes was stopped")
    if watcher.launcher.is_stop_requested and not watcher.has_stopped_run:
        raise KeyboardInterrupt("a signal arrived while a run on node processes closed")
    return True


def find_first_misses(run: FinishedRun) -> FirstMisses | None:
    meter = FirstMissMeter(run.plan)
    scan_ledger(run, SCANNED_KINDS, lambda _, rows: meter.add_rows(rows))
    is_stopped = run.summary.is_stopped
    return meter.find_first_misses(
        round(run.summary.plan_time_s * SECOND) if is_stopped else run.plan.end
    )


@dataclass(frozen=True)
class ProcessDriver:
    """A `TrialDriver` that leaves a whole run in `run_directory`, as a possible confirmation."""

    run_directory: Path
    observer: Observer
    stops_at_miss: bool = False

    def __call__(self, run_config: RunConfig, limits: ReplayLimits) -> TrialResult:
        result = TrialResult()
        try:
            result = self._measure_trial(run_config, limits.seconds)
        finally:
            if not result.outcome:
                shutil.rmtree(self.run_directory, ignore_errors=True)  # it can fill the disk
        return result

    def _measure_trial(self, run_config: RunConfig, seconds: float) -> TrialResult:
        start_time = time.monotonic()
        if not run_on_processes(
            run_config, self.run_directory, seconds, self.observer, stops_at_miss=self.stops_at_miss
        ):
            return TrialResult(seconds)
        run = FinishedRun(self.run_directory)
        if not run.summary.has_passed:
            raise RunError(f"the audit failed: {run.summary.violations[0]}")
        outcome = None if run.summary.is_stopped else measure_run(run)
        return TrialResult(
            time.monotonic() - start_time,
            outcome.burst_count if outcome else 0,
            run_config.plan.end if outcome else round(run.summary.plan_time_s * SECOND),
            outcome=outcome,
            first_misses=None if outcome and outcome.is_on_time else find_first_misses(run),
        )
