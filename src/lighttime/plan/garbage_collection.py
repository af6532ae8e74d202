"""Garbage collector settings for the package's own processes."""

import atexit
import gc
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final

# Events create few reference cycles; at the default thresholds, collection takes 9% of the time.
_THRESHOLDS: Final = (20_000, 20, 100)
# The new objects that all node processes of a run may have before they collect.
_MAX_YOUNG_COUNT: Final = 4_000_000
_MAX_REPLAY_YOUNG_COUNT: Final = 1_000_000  # the same for an in-process replay
_OLD_THRESHOLDS: Final = (4, 4)
_BACKOFF_FACTOR: Final = 16


def set_node_thresholds(node_count: int, has_crashes: bool) -> None:
    """Bound the garbage of all nodes. In a small run, rare collections traverse backlogs less.

    All nodes wait for the collection of one, so it backs off while it finds little garbage. It does
    not if the node `has_crashes`, whose garbage only a collection of all generations finds.
    """
    min_threshold = _MAX_YOUNG_COUNT // node_count
    gc.set_threshold(min_threshold, *_OLD_THRESHOLDS)

    def adjust_threshold(phase: str, statistics: dict[str, int]) -> None:
        if phase == "stop":
            threshold = min(_BACKOFF_FACTOR * gc.get_threshold()[0], _MAX_REPLAY_YOUNG_COUNT)
            has_garbage = statistics["collected"] > min_threshold // 4
            gc.set_threshold(min_threshold if has_garbage else threshold, *_OLD_THRESHOLDS)

    if min_threshold < _MAX_REPLAY_YOUNG_COUNT and not has_crashes:
        gc.callbacks.append(adjust_threshold)


@contextmanager
def use_replay_thresholds(node_count: int) -> Iterator[None]:
    """Collect only when the objects have grown by a count that is proportional to `node_count`.

    A replay in a steady state then never collects, and the cycles that crashes or plugins leave
    stay bounded. The context should span all steps of a replay: at its end, the caller's thresholds
    apply again and a collection traverses all new objects (journal/event-cost.md).
    """
    thresholds = gc.get_threshold()
    gc.set_threshold(min(_THRESHOLDS[0] * node_count, _MAX_REPLAY_YOUNG_COUNT), *_OLD_THRESHOLDS)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


def reduce_garbage_collection() -> None:
    """Collect rarely, and not at exit, where that takes 0.5 s once Numba has been imported."""
    gc.set_threshold(*_THRESHOLDS)
    atexit.register(gc.freeze)
