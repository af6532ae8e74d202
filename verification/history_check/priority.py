"""The priority promise as clients see it, on one path that loses no segment.

Suppose that a source accepts a bulk bundle after an expedited one for the same destination.
If every node sends the expedited bundle first, it is first at the next, and so at the destination.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple


class Transit(NamedTuple):
    creation_time: float
    end_time: float  # of its delivery or, if it has none, of its lifetime
    priority: str
    label: str
    route: tuple[str, str]


def find_overtaken_bundles(transits: list[Transit]) -> Iterator[tuple[Transit, Transit]]:
    """Yield each overtaken expedited bundle, with the first later bulk bundle to be delivered."""
    first_bulk = defaultdict(lambda: Transit(0, math.inf, "bulk", "", ("", "")))  # by route
    # At equal creation times, "expedited" is visited before "bulk", so they are not compared.
    for transit in sorted(transits, key=lambda t: (t.creation_time, t.priority), reverse=True):
        bulk = first_bulk[transit.route]
        if transit.priority == "bulk" and transit.end_time < bulk.end_time:
            first_bulk[transit.route] = transit
        elif transit.priority == "expedited" and bulk.end_time < transit.end_time:
            yield transit, bulk
