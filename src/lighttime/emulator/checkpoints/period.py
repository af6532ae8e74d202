"""The environment variable that overrides the checkpoint period. It imports nothing heavy."""

import os
from typing import Final

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import parse_duration

PERIOD_VARIABLE: Final = "LIGHTTIME_CHECKPOINT_SECONDS"


def read_period_variable() -> float | None:
    """Return the seconds in `PERIOD_VARIABLE`, or None if it is empty. 0 disables checkpoints."""
    text = os.environ.get(PERIOD_VARIABLE, "").strip()
    try:
        return parse_duration(text) / SECOND if text else None
    except InputError as error:
        raise InputError(f"{PERIOD_VARIABLE}: {error}") from error
