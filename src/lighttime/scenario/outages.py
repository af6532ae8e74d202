"""Draws the outages of `[[error_model.outages]]`, which do not depend on the passes.

Each rule has a stream per site or pair of nodes, keyed by names, so that a change to the contacts
moves no outage.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import xxhash

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import MILLISECOND
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.overrides import matches_pattern
from lighttime.scenario.conditions import ErrorModel, OutageModel
from lighttime.scenario.intervals import clip_to_windows
from lighttime.scenario.link_patterns import LinkMatcher, list_patterns


class OutageGroup(NamedTuple):
    """Links that fail together."""

    name: str
    model: OutageModel
    links: IntArray
    is_inbound: IntArray  # by element of `links`: the outage holds where its signal arrives


class Past(NamedTuple):
    """The outages that affect a transmission before `time` are those of `seed`, or none."""

    time: int
    seed: int | None
    contacts: ContactTable  # their delays decide which outages those are


def list_outage_groups(plan: Plan, model: ErrorModel) -> Iterator[OutageGroup]:
    matcher, rule_counts = LinkMatcher(plan), Counter[str]()
    for rule in model.outages:
        members = defaultdict(list)
        for link in np.flatnonzero(matcher.match_links(rule.link, rule.link_type)).tolist():
            nodes = plan.nodes[plan.link_source[link]], plan.nodes[plan.link_destination[link]]
            if rule.site is None:
                members["<->".join(sorted(node.name for node in nodes))].append((link, 0))
                continue
            for side, site in enumerate(node.site or node.name for node in nodes):
                if matches_pattern(rule.site, site):
                    members[site].append((link, side))
        for name, rows in members.items():
            rule_counts[key := f"{name} {list_patterns(rule.link_type)}"] += 1
            yield OutageGroup(f"{key} {rule_counts[key]}", rule, *np.array(rows).T)


def _draw_windows(group: OutageGroup, plan_end: int, seed: int) -> IntArray:
    """Return the starts and the ends of the outages. The first may be in progress at time 0."""
    model = group.model
    max_duration = model.max_duration or model.duration
    generator = np.random.default_rng([seed, xxhash.xxh3_64_intdigest(group.name.encode())])
    count = generator.poisson((plan_end + max_duration) / model.mean_interval)
    start = generator.uniform(-max_duration, plan_end, count)
    end = start + generator.uniform(model.duration, max_duration, count)
    return np.array([start, end]).astype(np.int64) // MILLISECOND * MILLISECOND


def _list_rows(table: ContactTable, links: IntArray) -> tuple[IntArray, IntArray]:
    """Return the rows of `links`, and the index in `links` of each."""
    members, indexes = expand_counts(table.offsets[links + 1] - table.offsets[links])
    return table.offsets[links[members]] + indexes, members


def _merge_windows(links: IntArray, start: IntArray, end: IntArray) -> IntArray:
    """Return the three columns, sorted, with the windows of a link that touch merged."""
    times, links = np.append(start, end), np.tile(links, 2)
    order = np.lexsort((times, links))
    steps = np.repeat([1, -1], len(start))[order]
    depths = steps.cumsum()
    first, last = order[(steps == 1) & (depths == 1)], order[depths == 0]
    return np.array([links[first], times[first], times[last]])


def draw_outages(
    plan: Plan, model: ErrorModel, seed: int, past: Past | None = None
) -> ContactTable:
    """Return the parts of `plan.contacts` that the outages of `seed` remove."""
    table, parts = plan.contacts, [np.zeros((3, 0), np.int64)]
    for group in list_outage_groups(plan, model):
        windows = _draw_windows(group, plan.end, seed)
        if past and past.seed is None:
            windows = windows[:, windows[0] >= past.time]
        elif past and past.seed is not None:
            rows, _ = _list_rows(past.contacts, group.links[group.is_inbound > 0])
            rows = rows[past.contacts.start[rows] < past.time]
            time = past.time + past.contacts.delay[rows].max(initial=0)
            earlier = _draw_windows(group, plan.end, past.seed)
            windows = np.hstack([earlier[:, earlier[0] < time], windows[:, windows[0] >= time]])
        _, start, end = _merge_windows(0 * windows[0], *windows)
        rows, members = _list_rows(table, group.links)
        shifts = table.delay[rows] * group.is_inbound[members]
        first = end.searchsorted(table.start[rows] + shifts, "right")
        owners, indexes = expand_counts(start.searchsorted(table.end[rows] + shifts) - first)
        rows, shifts, indexes = rows[owners], shifts[owners], first[owners] + indexes
        start = np.maximum(start[indexes] - shifts, table.start[rows])
        end = np.minimum(end[indexes] - shifts, table.end[rows])
        parts.append(np.array([table.link[rows], start, end]))
    links, start, end = _merge_windows(*np.hstack(parts))
    offsets = links.searchsorted(np.arange(len(table.offsets)))
    return clip_to_windows(table, offsets, start, end)[0]
