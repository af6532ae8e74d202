"""Checks the use of links against the scheduled passes' acquisition times and the nodes' antennas.

It reads the contacts as scheduled, and nothing that the allocation of antennas computed.
"""

import numpy as np

from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.tables import Table, concatenate_tables, sort_table
from lighttime.plan.model import IntArray


def _list_events(intervals: Table) -> Table:
    """Return the starts of `intervals` with a `step` of 1, then their ends with a `step` of -1."""
    parts = [
        intervals.select_columns("node", "peer", time=time, step=np.full(len(time), step))
        for time, step in ((intervals.start, 1), (intervals.end, -1))
    ]
    return concatenate_tables(parts, parts[0].column_names)


def check_antennas(shard: Shard, uses: Table, wired_links: IntArray) -> None:
    """Count the distinct peers of each node over time. `uses` has intervals in the node's time."""
    plan = shard.run_config.plan
    limits = np.array([node.antennas or 0 for node in plan.nodes])
    radio_nodes = np.delete([plan.link_source, plan.link_destination], wired_links, axis=1)
    is_exempt = np.isin(uses.link, wired_links) & np.isin(uses.node, radio_nodes)
    uses = uses[(limits.take(uses.node) > 0) & ~is_exempt & (uses.start < uses.end)]
    events = shard.prepend_carried("antenna_events", _list_events(uses))
    events = sort_table(events, "node", "peer", "time")
    # Keep the events at which a node starts or stops serving a peer.
    events = events[events.step.cumsum() == (events.step > 0)]
    if shard.is_continued:
        shard.carry_rows("antenna_events", events)
        return
    events = sort_table(events, "node", "time", "step")
    is_valid = (events.step < 0) | (events.step.cumsum() <= limits.take(events.node))
    shard.findings.require("link.antennas", events, is_valid)
