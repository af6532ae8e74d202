"""The steps in which a contact's delay follows a linear change (journal/link-model.md)."""

from typing import Final

from lighttime.plan.constants import MILLISECOND

MIN_DELAY_STEP: Final = MILLISECOND
DELAY_STEP_DIVISOR: Final = 10_000  # a step is this fraction of the delay, if that is more


def compute_max_delay_drop(delay: int) -> int:
    """Return the largest drop to `delay` that counts as a step, and so reorders no segment."""
    return 2 * max(MIN_DELAY_STEP, delay // DELAY_STEP_DIVISOR)
