"""Estimates how full stores get between custody signals, and selects the worst intervals.

This is a heuristic on direct return contacts and mean traffic. `custody_bound.py` proves a bound
on each selected interval, so a poor selection can only raise that bound.
"""

import math
from collections.abc import Iterator
from functools import reduce
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import MILLISECOND
from lighttime.plan.model import FloatArray, IntArray, Plan

_SOURCE_COUNT: Final = 4
_RELAY_COUNT: Final = 8
_RUN_GROWTH_FACTOR: Final = 1.5
_BITS_PER_BYTE_MILLISECOND: Final = 8000


class NodeTraffic(NamedTuple):
    """By node: the period and storage charge of its submissions. Times are in milliseconds."""

    start: IntArray
    end: IntArray
    lifetime: IntArray
    charge: FloatArray
    charge_per_sent_byte: FloatArray  # the most storage that one byte of airtime frees


class Interval(NamedTuple):
    node: int  # whose store the interval is selected for
    start: int
    end: int


class _Gaps(NamedTuple):
    """Nothing that `node` sends from `start` on is confirmed before `end`; by node and time."""

    node: IntArray
    start: IntArray
    end: IntArray
    sent_bytes: FloatArray  # the cumulative volume of contacts up to `start`


def _list_gaps(plan: Plan, rows: IntArray, starts: IntArray, ends: IntArray) -> _Gaps:
    """Return the gaps of the contacts `rows`, within each node's period from `starts` to `ends`."""
    contacts, node_count, span = plan.contacts, len(plan.nodes), plan.end // MILLISECOND + 1
    start, end, delay = (
        column // MILLISECOND for column in (contacts.start, contacts.end, contacts.delay)
    )
    link_ends = np.array([plan.link_source, plan.link_destination])
    hop_keys = (link_ends * node_count + link_ends[::-1]).ravel()
    hops, return_hops = np.unique(hop_keys, return_inverse=True)[1].reshape(2, -1) * span
    keys = hops[contacts.link] + end
    by_key = keys.argsort(kind="stable")
    keys = np.append(keys[by_key], len(hop_keys) * span)

    # Split each contact where a return contact ends.
    nodes = plan.link_source[contacts.link[rows]]
    periods = np.array([start[rows], end[rows]]).clip(starts[nodes], ends[nodes])
    offsets = return_hops[contacts.link[rows]]
    first, last = keys.searchsorted(offsets + (periods + delay[rows]).clip(max=span - 1), "right")
    parts, index = expand_counts(last - first + 1)
    rows, nodes, offsets, returns = rows[parts], nodes[parts], offsets[parts], first[parts] + index
    part_ends = np.minimum(periods[1, parts], keys[returns] - offsets - delay[rows])
    part_starts = np.where(index, np.roll(part_ends, 1), periods[0, parts])
    return_rows = by_key.take(returns, mode="clip")
    replies = np.maximum(np.maximum(part_starts, start[rows]) + delay[rows], start[return_rows])
    replies = np.where(keys[returns] - offsets < span, replies + delay[return_rows], span)
    volumes = (part_ends - part_starts) * (contacts.rate[rows] / _BITS_PER_BYTE_MILLISECOND)

    # An empty part begins each node's period, and no reply follows its last part.
    is_used, indexes = volumes > 0, np.arange(node_count)
    nodes = np.append(indexes, nodes[is_used])
    times = np.append(starts, part_ends[is_used])
    order = (nodes * span + times).argsort(kind="stable")
    nodes, times = nodes[order], times[order]
    reply_keys = nodes * span + np.append(ends, replies[is_used])[order].clip(max=ends[nodes])
    next_keys = np.minimum.accumulate(np.append(reply_keys[1:], node_count * span)[::-1])[::-1]
    sent_bytes = np.append(np.zeros(node_count), volumes[is_used])[order].cumsum()
    return _Gaps(nodes, times, (next_keys - nodes * span).clip(times, ends[nodes]), sent_bytes)


def _scan_runs(
    gaps: _Gaps, traffic: NodeTraffic
) -> Iterator[tuple[IntArray, FloatArray, FloatArray]]:
    """Yield the start, added charge and freed charge of ever longer runs that end with each gap."""
    nodes, indexes = gaps.node, np.arange(len(gaps.node))
    node_starts = nodes.searchsorted(np.arange(len(traffic.charge)))[nodes]
    rates = (traffic.charge / (traffic.end - traffic.start).clip(1))[nodes]
    earliest_starts, ratios = (
        gaps.end - traffic.lifetime[nodes],
        traffic.charge_per_sent_byte[nodes],
    )
    length, max_length = 1, np.bincount(nodes).max()
    while length < _RUN_GROWTH_FACTOR * max_length:
        first = np.maximum(indexes - length + 1, node_starts)
        starts = np.maximum(gaps.start[first], earliest_starts)
        yield (
            starts,
            rates * (gaps.end - starts),
            (gaps.sent_bytes - gaps.sent_bytes[first]) * ratios,
        )
        length = math.ceil(length * _RUN_GROWTH_FACTOR)


def estimate_peak_charges(plan: Plan, rows: IntArray, traffic: NodeTraffic) -> FloatArray:
    """Return each node's peak charge if it sends `traffic` on the contacts `rows`."""
    gaps = _list_gaps(plan, rows, traffic.start, traffic.end)
    charges = reduce(np.maximum, (added - freed for _, added, freed in _scan_runs(gaps, traffic)))
    peaks = np.zeros(len(plan.nodes))
    np.maximum.at(peaks, gaps.node, charges)
    return peaks


def _select_intervals(
    gaps: _Gaps, traffic: NodeTraffic, capacities: FloatArray, count: int
) -> list[Interval]:
    """Return the worst run of consecutive gaps of each of the `count` most loaded nodes."""
    nodes, starts, utilizations = gaps.node, gaps.start, np.zeros(len(gaps.node))
    gap_capacities = capacities[nodes]
    for run_starts, added, freed in _scan_runs(gaps, traffic):
        values = added / (gap_capacities + freed)
        starts = np.where(values > utilizations, run_starts, starts)
        utilizations = np.maximum(values, utilizations)
    peaks = np.zeros(len(capacities))
    np.maximum.at(peaks, nodes, utilizations)
    intervals = []
    for node in (-peaks).argsort(kind="stable")[:count].tolist():
        if peaks[node]:
            row = np.flatnonzero((nodes == node) & (utilizations == peaks[node]))[0]
            start, end = int(starts[row]) * MILLISECOND, int(gaps.end[row]) * MILLISECOND
            intervals.append(Interval(node, start, end - 1))
    return intervals


def find_downstream_links(plan: Plan, destination: int) -> NDArray[np.bool_]:
    """Return the links whose receiver is fewer links from `destination` than their sender."""
    hop_counts = np.full(len(plan.nodes), len(plan.nodes))
    hop_counts[destination] = 0
    for hop_count in range(len(plan.nodes)):
        senders = plan.link_source[hop_counts[plan.link_destination] == hop_count]
        if not len(senders):
            break
        hop_counts[senders] = hop_counts[senders].clip(max=hop_count + 1)
    return np.asarray(hop_counts[plan.link_destination] < hop_counts[plan.link_source])


def select_source_intervals(
    plan: Plan, traffic: NodeTraffic, capacities: FloatArray
) -> list[Interval]:
    """Return the intervals in which sources' own submissions take most of their `capacities`."""
    is_source = (traffic.charge > 0) & np.isfinite(capacities)
    rows = np.flatnonzero(is_source[plan.link_source][plan.contacts.link])
    gaps = _list_gaps(plan, rows, traffic.start, traffic.end)
    return _select_intervals(gaps, traffic, capacities, _SOURCE_COUNT)


def select_relay_intervals(
    plan: Plan, traffic: NodeTraffic, capacities: FloatArray, destination: int
) -> list[Interval]:
    """Return the intervals in which all traffic would overload relays toward `destination` most."""
    is_relay = np.array([node.transit for node in plan.nodes]) & np.isfinite(capacities)
    is_relay[destination] = False
    is_used = find_downstream_links(plan, destination) & is_relay[plan.link_source]
    rows = np.flatnonzero(is_used[plan.contacts.link])
    main_source, ones = traffic.charge.argmax(), np.ones(len(plan.nodes), dtype=np.int64)
    total = NodeTraffic(
        ones * traffic.start[traffic.charge > 0].min(),
        ones * traffic.end.max(),
        ones * traffic.lifetime[main_source],
        is_relay * traffic.charge.sum(),
        ones.astype(np.float64),
    )
    gaps = _list_gaps(plan, rows, total.start, total.end)
    return _select_intervals(gaps, total, capacities, _RELAY_COUNT)
