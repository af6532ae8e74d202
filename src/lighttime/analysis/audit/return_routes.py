"""Finds until when a sender's plan has a route for the custody signals of its neighbors."""

from typing import Final

import numpy as np

from lighttime.analysis.tables import Table
from lighttime.plan.constants import MINUTE, NEVER
from lighttime.plan.model import ContactTable, IntArray
from lighttime.plan.overrides import get_hop_settings
from lighttime.plan.plugins import ROUTERS
from lighttime.plan.settings import Settings
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.timeline import Timeline

_HOP_MARGIN: Final = MINUTE


def _list_settings(run_config: RunConfig) -> list[Settings]:
    """Return the settings at the plan's start and at its end, which a branch can change."""
    timeline = Timeline(run_config)
    return [timeline.get_stage(time).settings for time in (0, run_config.plan.end)]


def _find_last_departures(run_config: RunConfig, contacts: ContactTable, node: int) -> IntArray:
    """Return the latest time at which a message from each node reaches `node`, or -1."""
    plan = run_config.plan
    sources, destinations = plan.link_source[contacts.link], plan.link_destination[contacts.link]
    can_receive = np.array([item.transit for item in plan.nodes])
    for settings in _list_settings(run_config):
        can_receive &= settings.routing.algorithm in ROUTERS.built_in_names
    can_receive[node] = True  # a plugin need not route signals through other nodes
    latency = contacts.delay + run_config.settings.processing_delay
    departures = np.full(len(plan.nodes), -1)
    departures[node] = NEVER
    while True:
        times = np.minimum(contacts.end, departures.take(destinations) - latency) - _HOP_MARGIN
        is_usable = (times >= contacts.start) & can_receive.take(destinations)
        previous = departures.copy()
        np.maximum.at(departures, sources[is_usable], times[is_usable])
        if (previous == departures).all():
            return departures


def _find_last_return(run_config: RunConfig, node: int, peer: int, end: int) -> int:
    plan, hop = run_config.plan, run_config.plan.format_hop(node, peer)
    margin = run_config.settings.processing_delay + max(
        max(get_hop_settings(settings, hop).margin or 0, settings.timers.margin)
        for settings in _list_settings(run_config)
    )
    for revision in run_config.list_revisions(node):
        contacts, last_time = revision.contacts, 0
        for link in plan.find_links(peer, node):
            ends = contacts.end[contacts.offsets[link] : contacts.offsets[link + 1]]
            last_time = max(last_time, int(ends.max(initial=0)) - _HOP_MARGIN)
        if last_time - margin < end and revision.time < end:
            last_time = int(_find_last_departures(run_config, contacts, node)[peer])
            end = min(end, max(revision.time, last_time - margin))
    return end


def limit_to_return_routes(run_config: RunConfig, transfers: Table) -> IntArray:
    """Return each transfer's `end`, or the earlier time from which `peer` cannot signal `node`."""
    ends = transfers.end.copy()
    for node, peer in set(zip(transfers.node.tolist(), transfers.peer.tolist(), strict=True)):
        is_hop = (transfers.node == node) & (transfers.peer == peer)
        limit = _find_last_return(run_config, node, peer, int(ends[is_hop].max()))
        ends[is_hop] = ends[is_hop].clip(max=limit)
    return ends
