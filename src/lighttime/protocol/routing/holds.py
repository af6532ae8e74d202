"""Loop damping: bundles that took more hops than their stream's others wait for growing periods."""

from typing import Final

from lighttime.plan.constants import EXPEDITED, HOUR, SECOND
from lighttime.protocol.timers import round_up

DAMPING_DEPTH: Final = 8  # lower custody depths are not recorded
_DEPTH_TOLERANCE: Final = 3  # by which the routes of one stream differ without a loop
_MIN_PERIOD: Final = 15 * SECOND  # doubles with every second excess transfer
_MAX_EXPONENT: Final = 8
_MIN_SLACK_PERIODS: Final = 4
_GENERATION_TIME: Final = 4 * HOUR  # a depth is kept for one to two of these


class LoopDamper:
    """The least custody depth at which each stream has recently reached one node."""

    def __init__(self) -> None:
        self._depths: dict[int, int] = {}
        self._old_depths: dict[int, int] = {}
        self._passed: set[tuple[int, int, int]] = set()  # by `try_pass`, in this generation
        self._generation = 0

    def measure_excess_depth(self, now: int, stream: int, priority: int, depth: int) -> int:
        """Record `depth`, and return its excess over the least; 0 if bundles must not be held."""
        # Bulk bundles would overtake a held expedited one.
        if depth < DAMPING_DEPTH or priority == EXPEDITED:
            return 0
        generation = now // _GENERATION_TIME
        if generation != self._generation:
            self._generation, self._old_depths, self._depths = generation, self._depths, {}
            self._passed = set()
        min_depth = self._depths[stream] = min(depth, self._depths.get(stream, depth))
        excess_depth = depth - min(min_depth, self._old_depths.get(stream, depth))
        return excess_depth if excess_depth > _DEPTH_TOLERANCE else 0

    def try_pass(self, stream: int, sequence: int, offset: int, latency: int) -> bool:
        """Return whether a bundle with an excess depth may take its route of `latency` at once.

        It may have left its loop if it can arrive within the shortest hold, and has not passed
        this node before. Holding it would take storage from the links that feed the node.
        """
        if latency >= _MIN_PERIOD:
            return False
        count = len(self._passed)
        self._passed.add((stream, sequence, offset))
        return len(self._passed) > count


def find_release_time(now: int, excess_depth: int, slack: int) -> int:
    """Return until when to hold a range with `excess_depth`.

    `slack` is the delay after which it would miss its deadline or a window of its route.
    """
    period_count = max(0, slack) // (_MIN_SLACK_PERIODS * _MIN_PERIOD)
    exponent = min(min(excess_depth // 2, _MAX_EXPONENT), period_count.bit_length() - 1)
    return now if exponent < 0 else round_up(now, _MIN_PERIOD << exponent)
