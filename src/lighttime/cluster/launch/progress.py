"""Shows a run's progress on standard error: a bar on a terminal, else occasional lines."""

import time
from collections import deque
from contextlib import ExitStack
from typing import Final, Self

from rich.console import Console
from rich.progress import BarColumn, Progress, TaskProgressColumn, TextColumn

from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.launch.status import RunStatus
from lighttime.plan.constants import SECOND
from lighttime.plan.progress import Stage, StagePrinter, show_stages
from lighttime.plan.units import describe_duration

_SPEED_WINDOW_S: Final = 15.0
_LINE_INTERVAL_S: Final = 10.0
_MAX_STALL_CAUSE_COUNT: Final = 5


class ProgressDisplay:
    def __init__(self) -> None:
        self._console = Console(stderr=True, highlight=False)
        self._is_interactive = self._console.is_interactive or self._console.is_jupyter
        self._bar = Progress(
            TextColumn("{task.description}"),
            BarColumn(bar_width=None),
            TaskProgressColumn(),
            TextColumn("{task.fields[details]}", markup=False),
            console=self._console,
            transient=True,
            refresh_per_second=4,
        )
        self._task = self._bar.add_task("starting", total=None, details="")
        self._samples: deque[tuple[float, float]] = deque()  # (wall time, plan time) in seconds
        self._line_time = time.monotonic() + _LINE_INTERVAL_S
        self._waiting_for: list[str] = []
        self._contexts = ExitStack()

    def __enter__(self) -> Self:
        if self._is_interactive:
            self._contexts.enter_context(self._bar)
        handler = self._show_stage if self._is_interactive else StagePrinter()
        self._contexts.enter_context(show_stages(handler))
        return self

    def __exit__(self, *exception: object) -> None:
        self._contexts.close()

    def _show_stage(self, stage: Stage | None) -> None:
        self._bar.update(
            self._task, details=f"{stage.label}: {stage.describe_progress()}" if stage else ""
        )

    def show_warning(self, warning: str) -> None:
        self._console.out(f"warning: {warning}")

    def show_status(self, status: RunStatus) -> None:
        if status.waiting_for != self._waiting_for:
            self._waiting_for = status.waiting_for
            for stall_cause in status.waiting_for[:_MAX_STALL_CAUSE_COUNT]:
                self._console.out(f"waiting for {stall_cause}")
        details = status.describe_progress()
        if status.state == "running":
            details += self._describe_speed(status)
        self._bar.update(
            self._task,
            description=status.state,
            completed=status.plan_time_s,
            total=status.plan_end_s,
            details=details,
        )
        if not self._is_interactive and time.monotonic() >= self._line_time:
            self._line_time = time.monotonic() + _LINE_INTERVAL_S
            self._console.out(f"{status.state}: {details}")

    def _describe_speed(self, status: RunStatus) -> str:
        now = time.monotonic()
        self._samples.append((now, status.plan_time_s))
        while self._samples[0][0] < now - _SPEED_WINDOW_S:
            self._samples.popleft()
        wall_time, plan_time = self._samples[0]
        if status.plan_time_s <= plan_time:
            return ""
        speed = (status.plan_time_s - plan_time) / (now - wall_time)
        return f", {speed:,.{0 if speed >= 10 else 1}f}x, {describe_remaining_time(status, speed)}"


def describe_remaining_time(status: RunStatus, speed: float) -> str:
    """An unpaced run skips idle plan time, so its `speed` holds only until the traffic ends."""
    label, end_s = "ETA", status.plan_end_s
    if status.speed is None and status.traffic_end_s < end_s:
        label, end_s = "traffic ends in", status.traffic_end_s
        if status.plan_time_s >= end_s:
            return "traffic has ended"
    return f"{label} {describe_duration(round((end_s - status.plan_time_s) / speed) * SECOND)}"


def show_progress(launcher: Launcher) -> ProgressDisplay:
    """Return a context manager that displays the statuses and warnings of `launcher`."""
    display = ProgressDisplay()
    launcher.on_status, launcher.on_warning = display.show_status, display.show_warning
    return display
