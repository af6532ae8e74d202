"""Run options as the command line and the Python API accept them."""

import re
import time
from itertools import count
from pathlib import Path
from typing import Final

from lighttime.plan.errors import InputError

MIN_SPEED: Final = 0.01
MAX_SPEED: Final = 1e7


def parse_speed(speed: str | float) -> float | None:
    """Parse "max" as None, and "60" or "60x" as plan seconds per wall second."""
    text = str(speed).strip().lower()
    if text == "max":
        return None
    try:
        value = float(text.removesuffix("x"))
    except ValueError:
        value = 0
    if not MIN_SPEED <= value <= MAX_SPEED:
        raise InputError(
            f"invalid speed {speed!r}; expected max or a number from {MIN_SPEED} to {MAX_SPEED:.0f}"
        )
    return value


def choose_run_directory(scenario_name: str) -> Path:
    """Return an unused path under ./runs."""
    name = re.sub(r"[^\w-]+", "-", scenario_name)[:40].strip("-") or "run"
    base = f"{name}-{time.strftime('%Y%m%d-%H%M%S')}"
    paths = (Path("runs", f"{base}-{index}" if index > 1 else base) for index in count(1))
    return next(path for path in paths if not path.exists())
