"""The clock of a paced run: plan time as a function of the wall time since plan time 0."""

from collections.abc import Sequence
from typing import NamedTuple

from lighttime.plan.constants import NEVER
from lighttime.scenario.commands import Command


class PaceSegment(NamedTuple):
    """The clock from one command to the next. Both wall times are nanoseconds since plan time 0."""

    speed: float  # during a pause, the speed that follows it
    is_paused: bool = False
    plan_time: int = 0
    elapsed_time: int = 0  # with pauses
    running_time: int = 0  # without pauses


class Pace:
    """`speed` is the run's initial one. Lags and link delays are measured in running time."""

    def __init__(self, speed: float, commands: Sequence[Command] = ()) -> None:
        self.segments = [PaceSegment(speed)]
        for command in commands:
            if command.kind != "apply":
                last = self.segments[-1]
                self.segments.append(
                    PaceSegment(
                        command.speed if command.kind == "speed" else last.speed,
                        last.is_paused if command.kind == "speed" else command.kind == "pause",
                        command.time,
                        command.elapsed_time,
                        self.measure_running_time(command.elapsed_time),
                    )
                )

    def find_segment(self, elapsed_time: int) -> PaceSegment:
        index = len(self.segments) - 1
        while index and self.segments[index].elapsed_time > elapsed_time:
            index -= 1
        return self.segments[index]

    def _find_plan_segment(self, plan_time: int) -> PaceSegment:
        index = len(self.segments) - 1
        while index and self.segments[index].plan_time > plan_time:
            index -= 1
        return self.segments[index]

    def compute_plan_time(self, elapsed_time: int) -> int:
        segment = self.find_segment(elapsed_time)
        duration = 0 if segment.is_paused else elapsed_time - segment.elapsed_time
        return segment.plan_time + int(duration * segment.speed)

    def measure_running_time(self, elapsed_time: int) -> int:
        segment = self.find_segment(elapsed_time)
        duration = 0 if segment.is_paused else elapsed_time - segment.elapsed_time
        return segment.running_time + duration

    def compute_running_time(self, plan_time: int) -> int:
        """Return the running time at which `plan_time` is due."""
        segment = self._find_plan_segment(plan_time)
        return segment.running_time + int((plan_time - segment.plan_time) / segment.speed)

    def compute_elapsed_time(self, plan_time: int) -> int:
        """Return when the clock leaves `plan_time`, or NEVER if it pauses before then."""
        segment = self._find_plan_segment(plan_time)
        if segment.is_paused:
            return NEVER
        return segment.elapsed_time + int((plan_time - segment.plan_time) / segment.speed)
