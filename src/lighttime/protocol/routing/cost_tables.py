"""The cost tables of a plan: built on request, and cached in memory that processes can share.

A table depends only on the plan, so no route depends on which process built it, or when.
"""

import mmap
import threading
import weakref
from collections.abc import Sequence
from contextlib import AbstractContextManager
from typing import Final

import numpy as np

from lighttime.plan.constants import HOUR
from lighttime.plan.huge_pages import collapse_shared_memory, map_shared_memory
from lighttime.plan.model import IntArray
from lighttime.protocol.routing.cost_kernel import (
    build_cost_table,
    compute_table_length,
)
from lighttime.protocol.routing.graph import view_read_only
from lighttime.protocol.routing.primitives import WORKSPACE_WIDTH, fence_memory

# A target is a destination and a hop cost: target `2 * destination + i` has `hop_costs[i]`.
# Fields of the "targets" table, which has one column per target:
EPOCH_DURATION: Final = 0
MIN_ENTRY_COUNT: Final = 1  # a table gains hops until it has this many entries
FIRST_SOURCE: Final = 2  # in "target_sources"
END_SOURCE: Final = 3

# A search that starts further ahead of the plan time is distant. Its table is not prefetched, and
# serves few searches, so it has 1/n of the entries.
MAX_LOOKAHEAD: Final = HOUR
_DISTANT_DIVISOR: Final = 16

NO_TABLE: Final = np.empty(0, dtype=np.int64)
_ELEMENT_SIZE: Final = 8
# The ring's length is limited to the greater of these two.
_MAX_RING_LENGTH: Final = (256 << 20) // _ELEMENT_SIZE
_MAX_RING_LENGTH_PER_NODE: Final = (256 << 10) // _ELEMENT_SIZE
_TABLES_PER_TARGET: Final = 4  # that the ring holds, at twice their least entry count
_LABELS_PER_ENTRY: Final = 6
_MIN_LABEL_COUNT: Final = 1024
_MIN_MAPPED_LENGTH: Final = 1 << 15  # malloc reuses a shorter workspace without page faults
_KEYS_PER_TARGET: Final = 64  # directory entries, for nodes that are at different plan times
_PHASE_COUNT: Final = 89
_PHASE_STEP: Final = 55
_HEADER_LENGTH: Final = 3  # revision, key and length
_REVISION_STEP: Final = 22  # in the directory, so that coexisting revisions rarely share an entry


def estimate_ring_size(node_count: int) -> int:
    """Return the bytes of each host's `TableRing`. Small plans can exceed it, up to 256 MiB."""
    return _MAX_RING_LENGTH_PER_NODE * _ELEMENT_SIZE * node_count


def _count_max_labels(min_entry_count: int) -> int:
    return _MIN_LABEL_COUNT + _LABELS_PER_ENTRY * min_entry_count


def _map_array(length: int) -> IntArray:
    """Return zeros that take memory only once written, and return it to the system when freed."""
    return np.frombuffer(mmap.mmap(-1, length * _ELEMENT_SIZE, mmap.MAP_PRIVATE), dtype=np.int64)


def _compute_ring_lengths(tables: dict[str, IntArray]) -> tuple[int, int]:
    """Return the least and the preferred capacity of a ring for `tables`."""
    entry_counts, node_count = tables["targets"][MIN_ENTRY_COUNT], tables["nodes"].shape[1] - 1
    target_count = len(entry_counts)
    mean_length = compute_table_length(node_count, 2 * int(entry_counts.mean()))
    max_length = compute_table_length(node_count, _count_max_labels(int(entry_counts.max())))
    length_limit = max(_MAX_RING_LENGTH, _MAX_RING_LENGTH_PER_NODE * target_count // 2)
    length = min(length_limit, _TABLES_PER_TARGET * target_count * mean_length)
    return _TABLES_PER_TARGET * max_length, max(length, _TABLES_PER_TARGET * max_length)


def _get_directory_index(target: int, key: int, revision: int) -> int:
    offset = key + revision % _KEYS_PER_TARGET * _REVISION_STEP
    return 1 + target * _KEYS_PER_TARGET + offset % _KEYS_PER_TARGET


class TableRing:
    """A ring buffer of tables. Writers hold `lock`; readers check afterwards for an overwrite.

    Element 0 is the position up to which the ring is reserved, and a directory of positions
    follows. Positions only grow. A writer that dies leaves no directory entry. A ring can serve
    several revisions of a plan, each with a number that all its users agree on.
    """

    def __init__(
        self, target_count: int, capacity: int, lock: AbstractContextManager[object] | None
    ) -> None:
        self._target_count = target_count
        self._capacity: int = capacity
        self._base: int = 1 + target_count * _KEYS_PER_TARGET
        self._lock: AbstractContextManager[object] = lock or threading.Lock()
        self.is_shared = lock is not None
        length = self._base + self._capacity
        self._array: IntArray = (
            np.frombuffer(map_shared_memory(length * _ELEMENT_SIZE), np.int64)
            if self.is_shared
            else _map_array(length)
        )
        self._elements = self._array.data
        self._elements[0] = 2 * self._capacity  # so that position 0 counts as overwritten

    def use_huge_pages(self) -> None:
        """Save each process that shares the ring its page faults and page tables."""
        if self.is_shared:
            collapse_shared_memory(self._elements.cast("B"))

    def can_hold(self, tables: dict[str, IntArray]) -> bool:
        has_targets = bool(tables["targets"].shape[1] == self._target_count)
        return has_targets and _compute_ring_lengths(tables)[0] <= self._capacity

    def find_table(self, target: int, key: int, revision: int = 0) -> tuple[IntArray, int]:
        """Return a table and its position, or (NO_TABLE, 0)."""
        position: int = self._elements[_get_directory_index(target, key, revision)]
        start = self._base + position % self._capacity + _HEADER_LENGTH
        if not self.is_intact(position) or self._elements[start - 2] != key:
            return NO_TABLE, 0
        if self._elements[start - 3] != revision:
            return NO_TABLE, 0
        return self._array[start : start + self._elements[start - 1]], position

    def list_built_targets(self) -> IntArray:
        """Return the targets for which a table has ever been added."""
        return np.flatnonzero(self._array[1 : self._base].reshape(-1, _KEYS_PER_TARGET).any(axis=1))

    def is_intact(self, position: int) -> bool:
        """Return whether all reads so far of the table at `position` were valid."""
        if self.is_shared:  # otherwise the interpreter lock orders the threads' accesses
            fence_memory()
        end: int = self._elements[0]
        return end - position <= self._capacity

    def add_table(self, target: int, key: int, table: IntArray, revision: int = 0) -> None:
        length = _HEADER_LENGTH + len(table)
        with self._lock:
            position = self._elements[0]
            if position % self._capacity + length > self._capacity:
                position += -position % self._capacity
            self._elements[0] = position + length
            fence_memory()
            start = self._base + position % self._capacity
            self._array[start : start + _HEADER_LENGTH] = revision, key, len(table)
            self._array[start + _HEADER_LENGTH : start + length] = table
            fence_memory()
            self._elements[_get_directory_index(target, key, revision)] = position


# A ring and the revision's number in it, by the identity of a live "targets" table.
_RINGS: Final[dict[int, tuple[TableRing, int]]] = {}


def _register_ring(tables: dict[str, IntArray], ring: TableRing, revision: int) -> None:
    key = id(tables["targets"])
    weakref.finalize(tables["targets"], _RINGS.pop, key, None)
    _RINGS[key] = ring, revision


def create_table_ring(
    tables: dict[str, IntArray],
    lock: AbstractContextManager[object] | None = None,
    revised_tables: Sequence[dict[str, IntArray]] = (),
) -> TableRing:
    """Create one cache for the routers of `tables`, and of all `revised_tables` of their plan.

    With a `lock` that excludes other processes, the processes forked afterwards share the cache.
    """
    revisions = [tables, *revised_tables]
    capacity = max([_compute_ring_lengths(item)[1] for item in revisions])
    ring = TableRing(tables["targets"].shape[1], capacity, lock)
    for revision, item in enumerate(revisions):
        _register_ring(item, ring, revision)
    return ring


def join_table_ring(
    tables: dict[str, IntArray], first_tables: dict[str, IntArray], revision: int
) -> None:
    """Let `tables` use the shared ring of `first_tables` as `revision`, unless it is too small."""
    entry = _RINGS.get(id(first_tables.get("targets")))
    if entry is None or "targets" not in tables or id(tables["targets"]) in _RINGS:
        return
    if entry[0].is_shared and entry[0].can_hold(tables):
        _register_ring(tables, entry[0], revision)


def release_table_ring(tables: dict[str, IntArray]) -> None:
    """Free an unshared ring of `tables` once its present routers are gone."""
    key = id(tables.get("targets"))
    if key in _RINGS and not _RINGS[key][0].is_shared:
        del _RINGS[key]


class CostTables:
    """One router's access to the cost tables.

    `keeps_workspace` saves the page faults of each build, at the cost of megabytes of memory.
    """

    def __init__(
        self, tables: dict[str, IntArray], processing_delay: int, keeps_workspace: bool = False
    ) -> None:
        self.keeps_workspace = keeps_workspace
        self._workspace: IntArray = NO_TABLE
        ring, revision = _RINGS.get(id(tables["targets"])) or (create_table_ring(tables), 0)
        self.ring: TableRing = ring
        self._revision: int = revision
        self._tables = tables
        self._targets = tables["targets"]
        self._processing_delay = processing_delay
        self._hop_costs: list[int] = tables["hop_costs"].tolist()
        self._durations = self._targets[EPOCH_DURATION].data

    def __reduce__(self) -> tuple[object, ...]:
        """A checkpoint omits the cache."""
        return CostTables, (self._tables, self._processing_delay, self.keeps_workspace)

    def has_current_ring(self) -> bool:
        """Return False if `create_table_ring` has since replaced `ring`, or it was released."""
        return _RINGS.get(id(self._targets)) == (self.ring, self._revision)

    def get_table(
        self, destination: int, hop_cost: int, time: int, is_distant: bool = False
    ) -> tuple[IntArray, int]:
        """Return the table for `time` and its position in `ring`, or (NO_TABLE, 0)."""
        index = 0 if hop_cost == self._hop_costs[0] else 1
        if hop_cost != self._hop_costs[index]:
            return NO_TABLE, 0
        target = 2 * destination + index
        # The targets' epochs are staggered, so that their tables are not all due at once.
        duration: int = self._durations[target]
        phase = duration // _PHASE_COUNT * (target * _PHASE_STEP % _PHASE_COUNT)
        epoch = (time + phase) // duration
        key = 2 * epoch + int(is_distant)
        while True:
            table, position = self.ring.find_table(target, key, self._revision)
            if position:
                return table, position
            table = self._build_table(target, epoch * duration - phase, is_distant)
            self.ring.add_table(target, key, table, self._revision)

    def select_targets(self, nodes: list[int], part: int, part_count: int) -> IntArray:
        """Return the forecast's targets that have a source in `nodes`, or have had a table.

        Each of `part_count` processes can take one `part` of them.
        """
        targets = np.flatnonzero(self._targets[MIN_ENTRY_COUNT])[part::part_count]
        source_counts = np.append(0, np.isin(self._tables["target_sources"], nodes).cumsum())
        first_counts = source_counts[self._targets[FIRST_SOURCE, targets]]
        has_source = source_counts[self._targets[END_SOURCE, targets]] > first_counts
        return np.compress(has_source | np.isin(targets, self.ring.list_built_targets()), targets)

    def prefetch_tables(self, start: int, end: int, targets: IntArray) -> None:
        """Build the tables of `targets` whose epochs begin in `start:end`; at 0, also the first."""
        durations = self._targets[EPOCH_DURATION, targets]
        phases = durations // _PHASE_COUNT * (targets * _PHASE_STEP % _PHASE_COUNT)
        first_times = start + -(start + phases) % durations
        due: list[tuple[int, int]] = [] if start else [(0, target) for target in targets.tolist()]
        for index in np.flatnonzero(first_times < end).tolist():
            times = range(first_times.item(index), end, durations.item(index))
            due += [(time, targets.item(index)) for time in times]
        for time, target in sorted(due):
            self.get_table(target // 2, self._hop_costs[target % 2], time)

    def _get_workspace(self, length: int) -> IntArray:
        if length <= len(self._workspace):
            return self._workspace[:length]
        workspace = (
            np.empty(length, np.int64) if length < _MIN_MAPPED_LENGTH else _map_array(length)
        )
        if self.keeps_workspace:
            self._workspace = workspace
        return workspace

    def _build_table(self, target: int, epoch_start: int, is_distant: bool) -> IntArray:
        fields: list[int] = self._targets[:, target].tolist()
        nodes, inbound = (
            view_read_only(self._tables["nodes"]),
            view_read_only(self._tables["inbound"]),
        )
        sources = view_read_only(self._tables["target_sources"])
        min_entry_count = fields[MIN_ENTRY_COUNT] // (_DISTANT_DIVISOR if is_distant else 1)
        node_count, label_count = nodes.shape[1] - 1, _count_max_labels(min_entry_count)
        max_length = compute_table_length(node_count, label_count)
        workspace = self._get_workspace(max_length + label_count * WORKSPACE_WIDTH)
        table, labels = workspace[:max_length], workspace[max_length:]
        min_length = compute_table_length(node_count, min_entry_count)
        max_hops = 0
        previous_table: IntArray | None = None
        while True:
            max_hops += 1 + max_hops // 5
            length, is_limited, is_truncated = build_cost_table(
                nodes,
                inbound,
                sources[fields[FIRST_SOURCE] : fields[END_SOURCE]],
                labels.reshape(label_count, -1),
                np.empty(2 * nodes.shape[1], dtype=np.int64),
                table,
                target // 2,
                max(0, epoch_start),
                epoch_start + fields[EPOCH_DURATION],
                self._processing_delay,
                self._hop_costs[target % 2],
                max_hops,
            )
            if is_truncated and previous_table is not None:
                return previous_table
            if is_truncated or length >= min_length or not is_limited:
                return table[:length]
            previous_table = table[:length].copy()
