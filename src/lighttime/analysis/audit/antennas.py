"""Checks the use of links against the scheduled passes' acquisition times and the nodes' antennas.

It reads the contacts as scheduled, and nothing that the allocation of antennas computed.
"""

from typing import Final

import numpy as np

from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.tables import Table, concatenate_tables, sort_table
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.overrides import compute_specificity, matches_pattern

_KEYS: Final = ("node", "group", "peer")


def _tabulate_antennas(plan: Plan, nodes: IntArray) -> tuple[IntArray, IntArray]:
    """Return, by node and link type, the index of the antennas that serve it and their count."""
    groups, counts = np.zeros((2, len(plan.nodes), len(plan.link_types)), np.int64)
    for node in nodes.tolist():
        antennas = plan.nodes[node].antennas
        if not isinstance(antennas, dict):
            counts[node] = antennas or 0
            continue
        for group, key in enumerate(
            sorted(antennas, key=lambda key: ("*" not in key, compute_specificity(key)))
        ):
            types = [matches_pattern(key, name) for name in plan.link_types]
            groups[node, types], counts[node, types] = group, antennas[key]
    return groups, counts


def _list_events(intervals: Table) -> Table:
    """Return the starts of `intervals` with a `step` of 1, then their ends with a `step` of -1."""
    parts = [
        intervals.select_columns(*_KEYS, "limit", time=time, step=np.full(len(time), step))
        for time, step in ((intervals.start, 1), (intervals.end, -1))
    ]
    return concatenate_tables(parts, parts[0].column_names)


def check_antennas(shard: Shard, uses: Table, wired_links: IntArray, name: str) -> None:
    """Count the distinct peers of each node over time. `uses` has intervals in the node's time.

    `name` identifies this count among those that one section passes to the next.
    """
    plan = shard.run_config.plan
    groups, counts = _tabulate_antennas(plan, np.unique(uses.node))
    indexes = uses.node, plan.link_type.take(uses.link)
    uses.set_columns(group=2 * groups[indexes], limit=counts[indexes])
    radio_nodes = np.delete([plan.link_source, plan.link_destination], wired_links, axis=1)
    is_exempt = np.isin(uses.link, wired_links) & np.isin(uses.node, radio_nodes)
    uses = uses[(uses.limit > 0) & ~is_exempt & (uses.start < uses.end)]
    # Every use takes a receiver's share of an antenna. Odd groups count the transmitters.
    factors = np.array([node.receivers_per_antenna for node in plan.nodes]).take(uses.node)
    sent, names = uses[(uses.is_outbound > 0) & (factors > 1)], ("node", "peer", "start", "end")
    parts = [
        uses.select_columns(*names, "group", limit=uses.limit * factors),
        sent.select_columns(*names, "limit", group=sent.group + 1),
    ]
    uses = concatenate_tables(parts, (*names, "group", "limit"))
    events = shard.prepend_carried(name, _list_events(uses))
    events = sort_table(events, *_KEYS, "time")
    # Keep the events at which a node starts or stops serving a peer.
    events = events[events.step.cumsum() == (events.step > 0)]
    if shard.is_continued:
        shard.carry_rows(name, events)
        return
    events = sort_table(events, "node", "group", "time", "step")
    is_valid = (events.step < 0) | (events.step.cumsum() <= events.limit)
    shard.findings.require("link.antennas", events, is_valid)
