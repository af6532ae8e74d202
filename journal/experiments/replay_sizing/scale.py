"""The values that sizing tries for one lifetime or storage budget."""

import math
from typing import Final

RESOLUTION: Final = 1.04  # the ratio of the values of adjacent levels
MINIMALITY_STEP: Final = 3  # a limit is minimal if it fails this many levels lower
DEMAND_HEADROOM: Final = 1.04  # covers the storage reserves, which ordinary traffic cannot use

Levels = tuple[int, ...]  # one per limit, in the order of `solvers.derived.list_limit_keys`


class LimitScale:
    """Integer levels on a geometric scale; level 0 just covers `demand`."""

    def __init__(self, demand: int, minimum: int, maximum: int) -> None:
        self._minimum, self._maximum = min(minimum, maximum), maximum
        self._origin = self._clamp_value(demand * DEMAND_HEADROOM)
        self.min_level = math.floor(math.log(self._minimum / self._origin, RESOLUTION))
        self.max_level = math.ceil(math.log(maximum / self._origin, RESOLUTION))

    def get_value(self, level: int) -> int:
        return self._clamp_value(self._origin * RESOLUTION**level)

    def clamp_level(self, level: int) -> int:
        return min(self.max_level, max(self.min_level, level))

    def _clamp_value(self, value: float) -> int:
        return min(self._maximum, max(self._minimum, math.ceil(value)))
