"""Replays the past that several trials share once, and saves it at the times where they fork.

`find_load_limit` compares a trial's input with that of the saved past, so a trial that does not
share it merely starts earlier (journal/timeline.md).
"""

import gc
import shutil
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Final

from lighttime.emulator.checkpoints.state_pickle import PluginStateError
from lighttime.emulator.divergence import bound_read_ahead, find_load_limit
from lighttime.emulator.driver import Driver, list_step_ends
from lighttime.emulator.node_snapshots import Snapshot
from lighttime.emulator.shards.driver import open_driver
from lighttime.replay.past import Cost, Past, write_cost, write_rows
from lighttime.replay.shared_files import SharedFiles
from lighttime.replay.simulation import DRAIN_INTERVAL, ReplayLimits, exceeds_memory
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from lighttime.scenario.timeline import Timeline

_INTERVAL_COUNT: Final = 8  # between the snapshots of a past that trials leave at any time
_MIN_GAIN: Final = 0.05  # of the time after a branch, for which a second snapshot is worth its cost


def list_snapshot_times(run_config: RunConfig, is_branch: bool) -> list[int]:
    """Return times just before the branch, or else spread over the traffic."""
    plan, timeline = run_config.plan, Timeline(run_config)
    if is_branch:
        branch_time = timeline.stages[-1].time
        late_time, early_time = (branch_time - lead for lead in bound_read_ahead(timeline))
        has_gain = late_time - early_time > _MIN_GAIN * (plan.end - branch_time)
        times = [early_time, late_time] if has_gain else [early_time]
    else:
        end = min(plan.end, max((flow.end for flow in plan.flows), default=0))
        times = [end * index // _INTERVAL_COUNT for index in range(1, _INTERVAL_COUNT)]
    return sorted({time for time in times if time > 0})


def _read_clocks(driver: Driver) -> Cost:
    return Cost(time.monotonic(), time.thread_time() + driver.get_child_usage().cpu_seconds)


@dataclass(frozen=True)
class SharedPast:
    """The entry `directory` of `files`. A missing part is replayed within `limits`."""

    files: SharedFiles
    directory: Path
    is_branch: bool
    limits: ReplayLimits
    on_progress: Callable[[int], object]  # gets the plan time of that replay

    @property
    def _input_directory(self) -> Path:
        return self.directory / "input"

    def find_past(
        self, build_past_config: Callable[[], RunConfig], run_config: RunConfig
    ) -> Past | None:
        """Return the latest snapshot from which a run of `run_config` can continue, if any."""

        def save_input() -> None:
            save_run_config(build_past_config(), self.directory / "partial-input")
            (self.directory / "partial-input").rename(self._input_directory)

        if not self.files.create_once(self._input_directory, save_input):
            return None
        past_config = load_run_config(self._input_directory)
        limit = find_load_limit(Timeline(past_config), Timeline(run_config))
        times = [time for time in list_snapshot_times(past_config, self.is_branch) if time <= limit]
        if times:
            path = self.directory / str(times[-1])
            self.files.create_once(path, lambda: self._extend_past(past_config, times))
        past = self._find_latest(times)
        return past if past.directories else None

    def _find_latest(self, times: list[int]) -> Past:
        saved_times = [time for time in times if (self.directory / str(time)).exists()]
        directories = [self.directory / str(time) for time in saved_times]
        latest = (directories[-1], saved_times[-1]) if directories else ()
        return Past(Snapshot(self._input_directory, *latest), directories)

    def _extend_past(self, run_config: RunConfig, times: list[int]) -> None:
        """Save the missing snapshots of `times`. If that fails, no later trial tries again."""
        start = self._find_latest(times).snapshot._replace(is_continued=True)
        failure_path = self.directory / "failed"
        end_time = time.monotonic() + self.limits.seconds
        if failure_path.exists():
            return
        try:
            with open_driver(run_config, self.limits.job_count, snapshot=start) as driver:
                for end in times:
                    if end > start.time and not self._save_interval(
                        driver, list_step_ends(run_config.plan.end), end, end_time
                    ):
                        break
                del driver
        except (PluginStateError, OSError, MemoryError):
            failure_path.touch()
        gc.collect()  # nodes are reference cycles

    def _save_interval(
        self, driver: Driver, step_ends: list[int], end: int, end_time: float
    ) -> bool:
        """Run until plan time `end`. Return False at the monotonic `end_time`."""
        directory, start = self.directory / "partial", _read_clocks(driver)
        shutil.rmtree(directory, ignore_errors=True)
        directory.mkdir()
        drain_time = time.monotonic()
        for step_end in [step_end for step_end in step_ends if driver.now < step_end < end]:
            driver.run_until(step_end)
            if time.monotonic() >= drain_time + DRAIN_INTERVAL:
                write_rows(directory, step_end, driver.take_ledger_rows())
                self.on_progress(step_end)
                drain_time = time.monotonic()
                if exceeds_memory(driver, self.limits.memory_bytes):
                    raise MemoryError
                if drain_time > end_time:
                    return False
        driver.run_until(end)
        write_rows(directory, end, driver.save_nodes(directory))
        write_cost(directory, Cost(*map(float.__sub__, _read_clocks(driver), start)))
        directory.rename(self.directory / str(end))
        return True
