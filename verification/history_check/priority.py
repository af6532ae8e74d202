"""The priority promise as clients see it, on one path that loses no segment.

Suppose that a source accepts a bulk bundle after an expedited one for the same destination.
If every node sends the expedited bundle first, it is first at the next, and so at the destination.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from lighttime.emulator.mailbox_reader import get_stream_nodes
from lighttime.ledger import schema
from lighttime.ledger.columns import TIME_COLUMN
from lighttime.plan.model import IntArray, Plan
from lighttime.protocol.bp.header import get_stream_kind


class Transit(NamedTuple):
    creation_time: float
    end_time: float  # of its delivery or, if it has none, of its lifetime
    priority: str
    label: str
    route: tuple[str, str]


def find_interrupted_bundles(plan: Plan, read_ledger: Callable[[int], IntArray]) -> set[str]:
    """Return the IDs of client bundles that were on a hop when one of its nodes restarted.

    A bundle is on a hop from its FORWARD record until the next hop stores or declines it.
    """
    ledgers = [read_ledger(node)[TIME_COLUMN:] for node in range(len(plan.nodes))]
    kinds = (schema.FORWARD, schema.STORE, schema.DECLINE, schema.RESTART)
    rows = sorted(
        (*row, node)
        for node, ledger in enumerate(ledgers)
        for row in ledger[:8, np.isin(ledger[1], kinds)].T.tolist()
    )
    hops: dict[tuple[int, int, int], tuple[int, int]] = {}  # by (stream, sequence, offset)
    interrupted = set()
    for _, kind, stream, first, count, offset, _, peer, node in rows:
        if kind == schema.RESTART:
            interrupted.update(key[:2] for key, hop in hops.items() if node in hop)
        elif get_stream_kind(stream) == schema.CLIENT_STREAM:
            for key in [(stream, first + index, offset) for index in range(count)]:
                if kind == schema.FORWARD:
                    hops[key] = (node, peer)
                elif hops.get(key) == (peer, node):
                    del hops[key]
    return {
        "client/{}/{}:{}".format(
            *(plan.nodes[node].name for node in get_stream_nodes(stream)), sequence
        )
        for stream, sequence in interrupted
    }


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
