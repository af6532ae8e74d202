"""Garbage collector settings for the package's own processes."""

import atexit
import gc
from typing import Final

# Events create few reference cycles; at the default thresholds, collection takes 9% of the time.
GC_THRESHOLDS: Final = (20_000, 20, 100)
# The new objects that all node processes of a run may have before they collect.
_MAX_YOUNG_COUNT: Final = 4_000_000
_OLD_THRESHOLDS: Final = (4, 4)


def set_node_thresholds(node_count: int) -> None:
    """Bound the garbage of all nodes. In a small run, rare collections traverse backlogs less."""
    gc.set_threshold(_MAX_YOUNG_COUNT // node_count, *_OLD_THRESHOLDS)


def reduce_garbage_collection() -> None:
    """Collect rarely, and not at exit, where that takes 0.5 s once Numba has been imported."""
    gc.set_threshold(*GC_THRESHOLDS)
    atexit.register(gc.freeze)
