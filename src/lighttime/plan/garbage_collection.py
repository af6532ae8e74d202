"""Garbage collector settings for the package's own processes."""

import atexit
import gc
from typing import Final

# Events create few reference cycles; at the default thresholds, collection takes 9% of the time.
GC_THRESHOLDS: Final = (20_000, 20, 100)


def reduce_garbage_collection() -> None:
    """Collect rarely, and not at exit, where that takes 0.5 s once Numba has been imported."""
    gc.set_threshold(*GC_THRESHOLDS)
    atexit.register(gc.freeze)
