"""The steps in which a contact's delay follows a linear change (journal/link-model.md)."""

from typing import Final

from lighttime.plan.constants import MILLISECOND, SECOND

MIN_DELAY_STEP: Final = MILLISECOND
DELAY_STEP_DIVISOR: Final = 10_000  # a step is this fraction of the delay, if that is more


def _compute_step(delay: int) -> int:
    return max(MIN_DELAY_STEP, delay // DELAY_STEP_DIVISOR)


def round_receive_time(time: int, delay: int) -> int:
    """Return the whole second within one step of the receive time `time`, or else `time`.

    A step has the `delay` of its middle, so its bounds miss the receive times of the plan's file.
    """
    rounded_time = (time + SECOND // 2) // SECOND * SECOND
    return rounded_time if abs(rounded_time - time) <= _compute_step(delay) else time


def compute_max_delay_drop(delay: int) -> int:
    """Return the largest drop to `delay` that counts as a step, and so reorders no segment."""
    return 2 * _compute_step(delay)
