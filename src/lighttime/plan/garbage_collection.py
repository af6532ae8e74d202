"""Garbage collector settings for the package's own processes."""

import atexit
import gc
from typing import Final

# Events create few reference cycles; at the default thresholds, collection takes 9% of the time.
GC_THRESHOLDS: Final = (20_000, 20, 100)
# The new objects that all node processes of a run may have before they collect.
_MAX_YOUNG_COUNT: Final = 4_000_000


def set_node_thresholds(node_count: int) -> None:
    """Let the nodes of a small run collect more rarely: a collection traverses their backlogs."""
    gc.set_threshold(max(GC_THRESHOLDS[0], _MAX_YOUNG_COUNT // node_count), *GC_THRESHOLDS[1:])


def reduce_garbage_collection() -> None:
    """Collect rarely, and not at exit, where that takes 0.5 s once Numba has been imported."""
    gc.set_threshold(*GC_THRESHOLDS)
    atexit.register(gc.freeze)
