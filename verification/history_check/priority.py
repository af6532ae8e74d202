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
from lighttime.plan.constants import SECOND
from lighttime.plan.model import IntArray
from lighttime.protocol.bp.header import get_stream_kind
from lighttime.scenario.run_config import RunConfig
from verification.history_check.light_time import ArrivalBound

ARRIVAL_KINDS = (schema.STORE, schema.MERGE, schema.DUPLICATE, schema.DECLINE)
SIGNAL_TIMEOUT_S = 60  # a sender queries this long after a custody signal was due

Hop = tuple[int, int]  # the sender and the receiver


class Transit(NamedTuple):
    creation_time: float
    end_time: float  # of its delivery or, if it has none, of its lifetime
    priority: str
    label: str
    route: tuple[str, str]


class RepairBound:
    """When the plan lets a hop repair what a restart has lost. Times are plan seconds."""

    def __init__(self, run_config: RunConfig) -> None:
        settings = run_config.settings
        self._endpoints = [f"ipn:{node.number}" for node in run_config.plan.nodes]
        self._arrivals = ArrivalBound(run_config)
        self._turnaround = (settings.processing_delay + settings.timers.margin) / SECOND
        self._signal_delay = settings.custody_signal_delay / SECOND

    def add_round_trips(self, hop: Hop, time: float, count: int) -> float:
        ends = [self._endpoints[node] for node in hop]
        for source, destination in [ends, ends[::-1]] * count:
            time = self._arrivals.find_earliest_arrival(source, destination, time)
            time += self._turnaround
        return time

    def find_deadline(self, hop: Hop, time: float) -> float:
        """Return when the next hop has a block that was lost at `time`.

        At worst, it has reported the block and then lost it. The sender then awaits the custody
        signal and its repair, and needs a round trip each for its query and the resent block.
        """
        time = self.add_round_trips(hop, time, 1) + self._signal_delay
        time = self.add_round_trips(hop, time, 2) + SIGNAL_TIMEOUT_S
        return self.add_round_trips(hop, time, 2)


def _read_transfers(run_config: RunConfig, read_ledger: Callable[[int], IntArray]) -> list[tuple]:
    """Return the restarts and the records of transfers, by time, each followed by its node."""
    ledgers = [read_ledger(node)[TIME_COLUMN:] for node in range(len(run_config.plan.nodes))]
    kinds = (schema.FORWARD, schema.RESTART, *ARRIVAL_KINDS)
    rows = [
        (*row, node)
        for node, ledger in enumerate(ledgers)
        for row in ledger[:8, np.isin(ledger[1], kinds)].T.tolist()
    ]
    return sorted(rows, key=lambda row: row[0])


def find_reordered_bundles(
    run_config: RunConfig, read_ledger: Callable[[int], IntArray]
) -> dict[str, set[str]]:
    """Return, by ID, the client bundles that may have passed each one that a restart interrupted.

    A bundle is on a hop from its FORWARD record until the next hop records it. A restart of either
    node interrupts it then, or up to a round trip earlier, because RESTART has the time of the last
    commit. It may be passed by what the next hop stores before it, until `find_deadline`.
    """
    plan, bound = run_config.plan, RepairBound(run_config)
    in_transit: dict[Hop, set[tuple[str, int]]] = defaultdict(set)  # of (ID, fragment offset)
    deadlines: dict[Hop, dict[tuple[str, int], float]] = defaultdict(dict)
    outage_ends: dict[Hop, float] = {}
    reordered: dict[str, set[str]] = defaultdict(set)
    for time, kind, stream, first, count, offset, _, peer, node in _read_transfers(
        run_config, read_ledger
    ):
        time /= SECOND
        if kind == schema.RESTART:
            for neighbor in plan.get_neighbors(node):
                for hop in ((node, neighbor), (neighbor, node)):
                    outage_ends[hop] = bound.add_round_trips(hop, time, 1)
                    deadlines[hop] = dict.fromkeys(in_transit[hop], bound.find_deadline(hop, time))
        elif get_stream_kind(stream) == schema.CLIENT_STREAM:
            prefix = "/".join(["client", *(plan.nodes[n].name for n in get_stream_nodes(stream))])
            hop = (node, peer) if kind == schema.FORWARD else (peer, node)
            for key in [(f"{prefix}:{first + index}", offset) for index in range(count)]:
                if kind == schema.FORWARD:
                    in_transit[hop].add(key)
                    if time <= outage_ends.get(hop, -1):
                        deadlines[hop][key] = bound.find_deadline(hop, time)
                    continue
                in_transit[hop].discard(key)
                deadlines[hop].pop(key, None)
                for (bundle_id, _), deadline in deadlines[hop].items():
                    if kind == schema.STORE and time <= deadline:
                        reordered[bundle_id].add(key[0])
    return dict(reordered)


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
