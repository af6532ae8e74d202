"""Allocation of the nodes' antennas to passes: first come, first served, without preemption."""

from bisect import bisect_left, bisect_right

import numpy as np

from lighttime.plan.model import ContactTable, IntArray, Node, Plan
from lighttime.plan.overrides import WILDCARD, compute_specificity, matches_pattern
from lighttime.scenario.intervals import clip_to_windows, find_passes

Interval = tuple[int, int]


def _add_interval(bounds: list[int], start: int, end: int) -> None:
    """Merge `start:end` into `bounds`, the alternating starts and ends of disjoint intervals."""
    first, last = bisect_left(bounds, start), bisect_right(bounds, end)
    bounds[first:last] = [start] * (first % 2 == 0) + [end] * (last % 2 == 0)


class AntennaPool:
    """The times at which one node serves each neighbor. A neighbor takes one antenna."""

    def __init__(self, antenna_count: int) -> None:
        self._antenna_count = antenna_count
        self._bounds: dict[int, list[int]] = {}  # by neighbor

    def discard_neighbors(self, time: int) -> None:
        """Discard the neighbors whose reservations all end by `time`."""
        self._bounds = {peer: bounds for peer, bounds in self._bounds.items() if bounds[-1] > time}

    def reserve_antenna(self, peer: int, start: int, end: int) -> None:
        _add_interval(self._bounds.setdefault(peer, []), start, end)

    def find_busy_intervals(self, peer: int, start: int, end: int) -> list[Interval]:
        """Return the parts of `start:end` in which neighbors other than `peer` use all antennas."""
        events = []
        for other_peer, bounds in self._bounds.items():
            if other_peer != peer:
                first = bisect_right(bounds, start) // 2 * 2
                for index in range(first, bisect_left(bounds, end), 2):
                    events += [(max(start, bounds[index]), 1), (min(end, bounds[index + 1]), -1)]
        intervals, used_count, previous_time = [], 0, start
        for time, step in sorted(events):
            if used_count >= self._antenna_count and previous_time < time:
                intervals.append((previous_time, time))
            used_count, previous_time = used_count + step, time
        return intervals


AntennaUse = tuple[AntennaPool, int, int, int]


def find_antenna_key(node: Node, link_type: str) -> tuple[str, int]:
    """Return the key of the antennas of `node` for `link_type`, and their count; 0 is unlimited."""
    if not isinstance(node.antennas, dict):
        return WILDCARD, node.antennas or 0
    keys = [key for key in reversed(node.antennas) if matches_pattern(key, link_type)]
    key = max(keys, key=lambda key: (key == link_type, compute_specificity(key)), default="")
    return key, node.antennas.get(key, 0)


class NodeAntennas:
    """The pools of one node: for each key of its `antennas`, its receivers and transmitters."""

    def __init__(self, node: Node, link_types: list[str]) -> None:
        self._pools: list[list[AntennaPool]] = []  # by link type; the transmitters' pool is second
        pools_by_key: dict[str, list[AntennaPool]] = {}
        for key, count in (find_antenna_key(node, name) for name in link_types):
            sizes = dict.fromkeys((count * node.receivers_per_antenna, count))
            pools = [AntennaPool(size) for size in sizes if size]
            self._pools.append(pools_by_key.setdefault(key, pools))

    def list_uses(
        self, link_type: int, transmits: bool, peer: int, min_shift: int = 0, max_shift: int = 0
    ) -> list[AntennaUse]:
        pools = self._pools[link_type][: 1 + transmits]
        return [(pool, peer, min_shift, max_shift) for pool in pools]


def create_antennas(plan: Plan) -> dict[int, NodeAntennas]:
    """Return the free antennas of the nodes that have a limit."""
    nodes = enumerate(plan.nodes)
    return {index: NodeAntennas(node, plan.link_types) for index, node in nodes if node.antennas}


def reserve_antennas(uses: list[AntennaUse], start: int, end: int) -> list[Interval]:
    """Reserve the parts of `start:end` for which all `uses` have an antenna; return the others.

    A use is a pool, a peer, and the least and greatest shift from `start:end` to the pool's time.
    """
    blocked: list[int] = []
    for pool, peer, min_shift, max_shift in uses:
        for first, last in pool.find_busy_intervals(peer, start + min_shift, end + max_shift):
            _add_interval(blocked, max(start, first - max_shift), min(end, last - min_shift))
    for first, last in zip([start, *blocked[1::2]], [*blocked[::2], end], strict=True):
        for pool, peer, min_shift, max_shift in uses if first < last else ():
            pool.reserve_antenna(peer, first + min_shift, last + max_shift)
    return list(zip(blocked[::2], blocked[1::2], strict=True))


def find_delay_ranges(table: ContactTable, passes: ContactTable) -> tuple[IntArray, IntArray]:
    """Return the least and the greatest delay in each of the `passes` of `table`."""
    pass_indexes = clip_to_windows(table, passes.offsets, passes.start, passes.end)[1]
    min_delays, max_delays = passes.delay.copy(), passes.delay.copy()
    np.minimum.at(min_delays, pass_indexes, table.delay)
    np.maximum.at(max_delays, pass_indexes, table.delay)
    return min_delays, max_delays


def select_windows(
    table: ContactTable, passes: ContactTable, windows: list[tuple[int, int, int]]
) -> ContactTable:
    """Return the parts of `table` in `windows`, each a row of `passes`, a start and an end."""
    indexes, starts, ends = np.array(sorted(windows), np.int64).reshape(-1, 3).T
    return clip_to_windows(table, indexes.searchsorted(passes.offsets), starts, ends)[0]


def _number_antennas(plan: Plan) -> IntArray:
    """Return a number for the antennas at each link's source and destination; 0 is unlimited."""
    numbers = np.zeros((len(plan.nodes), len(plan.link_types)), np.int64)
    for index, node in enumerate(plan.nodes):
        if node.antennas:
            keys = [find_antenna_key(node, name) for name in plan.link_types]
            numbers[index] = [keys.index(key) + 1 if key[1] else 0 for key in keys]
    ends = np.array([plan.link_source, plan.link_destination])
    return np.asarray(numbers[ends, plan.link_type])


def find_limited_ends(plan: Plan, wired_links: IntArray) -> np.ndarray:
    """Return whether each link needs a counted antenna: at its source, and at its destination."""
    ends = np.array([plan.link_source, plan.link_destination])
    is_limited: np.ndarray = _number_antennas(plan) > 0
    is_limited[:, wired_links] &= ~np.isin(ends[:, wired_links], np.delete(ends, wired_links, 1))
    return is_limited


def _find_track_starts(pairs: IntArray, start: IntArray, end: IntArray) -> IntArray:
    """Return the start of each pass's track: the overlapping passes of one pair of nodes."""
    times, steps = np.append(end, start), np.repeat([-1, 1], len(start))
    order = np.lexsort((times, np.tile(pairs, 2)))
    is_first = (steps[order] == 1) & (steps[order].cumsum() == 1)
    times[order] = times[order][is_first][is_first.cumsum() - 1]
    return times[len(start) :]


def find_blocked_time(plan: Plan, wired_links: IntArray) -> ContactTable:
    """Return the parts of `plan.contacts` for which either node has no free antenna.

    A pass needs its source's antenna while it lasts, and its destination's one delay later.
    Tracks are served in the order in which they first need a counted antenna, then in node order.
    """
    table, passes = plan.contacts, find_passes(plan.contacts)
    min_delays, max_delays = find_delay_ranges(table, passes)
    is_limited = find_limited_ends(plan, wired_links)[:, passes.link]
    ends = np.array([plan.link_source, plan.link_destination])[:, passes.link]
    pairs = ends.min(axis=0) * len(plan.nodes) + ends.max(axis=0)
    numbers = _number_antennas(plan)[:, passes.link]
    for number in np.where(ends[0] < ends[1], numbers, numbers[::-1]):
        pairs = pairs * (len(plan.link_types) + 1) + number  # other antennas make another track
    shifts = np.where(is_limited[0], 0, min_delays)
    track_starts = _find_track_starts(pairs, passes.start + shifts, passes.end + shifts)
    order = np.lexsort((passes.start, pairs, track_starts))
    order = order[is_limited[:, order].any(axis=0)]
    columns = track_starts, passes.start, passes.end, plan.link_type[passes.link], *ends
    columns += *is_limited, min_delays, max_delays

    antennas = create_antennas(plan)
    windows: list[tuple[int, int, int]] = []
    for index, *row in zip(
        order.tolist(), *(item[order].tolist() for item in columns), strict=True
    ):
        track_start, start, end, link_type, source, destination, sends, receives, *delays = row
        uses = antennas[source].list_uses(link_type, True, destination) if sends else []
        if receives:
            uses += antennas[destination].list_uses(link_type, False, source, *delays)
        for pool, *_ in uses:
            pool.discard_neighbors(track_start)
        windows += [(index, *window) for window in reserve_antennas(uses, start, end)]
    return select_windows(table, passes, windows)
