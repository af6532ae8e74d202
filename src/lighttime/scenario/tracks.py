"""Groups the passes between two nodes into tracks, which share a signal path and fail together."""

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.scenario.link_roles import find_permanent_rows


def _find_passes_at(passes: ContactTable, links: IntArray, times: IntArray) -> IntArray:
    """Return the row of the pass of each of `links` that is in progress at `times`, or -1."""
    starts, ranks = np.unique(passes.start, return_inverse=True)
    keys = passes.link * len(starts) + ranks
    rows = keys.searchsorted(links * len(starts) + starts.searchsorted(times, "right")) - 1
    return np.where((passes.link[rows] == links) & (passes.end[rows] > times), rows, -1)


def _list_opposite_links(plan: Plan) -> IntArray:
    """Return one row per parallel link: each link's opposite link of that rank, or -1."""
    hops = plan.link_source * len(plan.nodes) + plan.link_destination
    opposite_hops = plan.link_destination * len(plan.nodes) + plan.link_source
    order = hops.argsort()
    first = hops.searchsorted(opposite_hops, "left", order)
    last = hops.searchsorted(opposite_hops, "right", order)
    indexes = first + np.arange((last - first).max())[:, np.newaxis]
    return np.where(indexes < last, order[indexes % len(order)], -1)


def _match_opposite_passes(
    plan: Plan, passes: ContactTable, rows: IntArray, is_scheduled: NDArray[np.bool_]
) -> IntArray:
    """Return the opposite pass that best covers the period of each of `rows`, or the row itself.

    A schedule aligns the two directions in transmit time, or at either of the two nodes.
    """
    matches, best_scores = rows.copy(), np.zeros(len(rows))
    opposite_links = _list_opposite_links(plan)[:, passes.link[rows]]
    for sign in (0, 1, -1):
        start, end = (
            column[rows] + sign * passes.delay[rows] for column in (passes.start, passes.end)
        )
        for links in opposite_links:
            others = _find_passes_at(passes, links, (start + end) // 2)
            other_start, other_end = passes.start[others], passes.end[others]
            overlap = np.minimum(end, other_end) - np.maximum(start, other_start)
            scores = overlap / (np.maximum(end, other_end) - np.minimum(start, other_start))
            is_better = (others >= 0) & is_scheduled[others] & (scores > best_scores)
            matches[is_better], best_scores[is_better] = others[is_better], scores[is_better]
    return matches


def find_tracks(plan: Plan, passes: ContactTable, *, has_only_passes: bool = False) -> IntArray:
    """Return, for each of `passes`, the row of the longest pass of its track.

    Passes between two nodes that start together form a track. If they all have one direction,
    they join the track of a longer opposite pass that covers most of their period. With
    `has_only_passes`, no row is a permanent link, however much of `plan` it covers.
    """
    source, destination = plan.link_source[passes.link], plan.link_destination[passes.link]
    duration = passes.end - passes.start
    keys = np.stack(
        (passes.start, np.maximum(source, destination), np.minimum(source, destination))
    )
    order = np.lexsort((-duration, *keys))
    is_first = np.diff(keys[:, order], prepend=-1).any(axis=0)
    tracks = np.empty_like(order)
    tracks[order] = order[is_first][is_first.cumsum() - 1]
    is_two_way = np.bincount(tracks, source != source[tracks], len(tracks)) > 0
    rows = order[is_first & ~is_two_way[order]]
    if not len(rows):
        return tracks
    is_scheduled = ~find_permanent_rows(plan, passes) | has_only_passes
    matches = tracks[_match_opposite_passes(plan, passes, rows, is_scheduled)]
    # Equal durations are ordered by start, so that no two tracks join each other.
    is_joined = (duration[matches] > duration[rows]) | (
        (duration[matches] == duration[rows]) & (passes.start[matches] < passes.start[rows])
    )
    tracks[rows[is_joined]] = matches[is_joined]
    while (tracks[tracks] != tracks).any():
        tracks = tracks[tracks]
    return tracks
