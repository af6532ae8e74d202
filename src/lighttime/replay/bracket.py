"""Bisection with several trials per round."""

import math
from dataclasses import dataclass, field


@dataclass
class Bracket:
    """Finds the least of `step_count` steps at which a condition holds.

    It starts at `first_step`, and rises by at most `max_stride` steps per round.
    """

    step_count: int
    first_step: int
    max_stride: int
    results: dict[int, bool] = field(default_factory=dict)

    @property
    def upper_step(self) -> int:
        """The least step at which the condition held, or `step_count`."""
        return min((step for step, holds in self.results.items() if holds), default=self.step_count)

    @property
    def lower_step(self) -> int:
        """The greatest step below `upper_step` at which it did not hold, or -1."""
        return max((step for step in self.results if step < self.upper_step), default=-1)

    def list_next_steps(self, count: int) -> list[int]:
        """Return at most `count` evenly spaced steps, and none once the bracket is closed."""
        lower, upper = self.lower_step, self.upper_step
        part_count = count + 1
        if upper == self.step_count:
            upper, part_count = min(upper - 1, max(self.first_step, lower + self.max_stride)), count
        offsets = {math.ceil((upper - lower) * (index + 1) / part_count) for index in range(count)}
        return sorted({lower + offset for offset in offsets} - self.results.keys())
