"""The cost tables of a plan: built on request, and cached in memory that processes can share.

A table depends only on the plan, so no route depends on which process built it, or when.
"""

import mmap
import threading
import weakref
from contextlib import AbstractContextManager
from typing import Final

import numpy as np

from lighttime.plan.model import IntArray
from lighttime.protocol.routing.cost_kernel import ENTRY_LENGTH, build_cost_table
from lighttime.protocol.routing.graph import view_read_only
from lighttime.protocol.routing.primitives import WORKSPACE_WIDTH, fence_memory

# Fields of the "targets" table, which lists the destinations and hop costs that have cost tables.
# It is sorted by destination.
DESTINATION: Final = 0
HOP_COST: Final = 1
EPOCH_DURATION: Final = 2
FIRST_SOURCE: Final = 3  # in "target_sources"
END_SOURCE: Final = 4

NO_TABLE: Final = np.empty(0, dtype=np.int64)
_ELEMENT_SIZE: Final = 8
_MAX_CACHE_SIZE: Final = 1 << 29
_CACHE_SIZE_PER_NODE: Final = 256  # and target
_MAX_LABELS_PER_NODE: Final = 64
_MIN_NODE_COUNT: Final = 16
_EPOCHS_PER_TARGET: Final = 32  # directory entries, for nodes that are at different plan times
_HEADER_LENGTH: Final = 2  # epoch and length


def count_max_targets(node_count: int) -> int:
    """Return for how many targets the cache holds a table of typical size."""
    return _MAX_CACHE_SIZE // (_CACHE_SIZE_PER_NODE * max(_MIN_NODE_COUNT, node_count))


def _count_max_labels(nodes: IntArray) -> int:
    return _MAX_LABELS_PER_NODE * max(_MIN_NODE_COUNT, len(nodes[0]))


def _map_array(length: int, flags: int) -> IntArray:
    """Return zeros that take memory only once written, and return it to the system when freed."""
    return np.frombuffer(mmap.mmap(-1, length * _ELEMENT_SIZE, flags), dtype=np.int64)


class TableRing:
    """A ring buffer of tables. Writers hold `lock`; readers check afterwards for an overwrite.

    Element 0 is the position up to which the ring is reserved, and a directory of positions
    follows. Positions only grow. A writer that dies leaves no directory entry.
    """

    def __init__(
        self, tables: dict[str, IntArray], lock: AbstractContextManager[object] | None
    ) -> None:
        target_count, node_count = tables["targets"].shape[1], tables["nodes"].shape[1]
        size = min(_MAX_CACHE_SIZE, 4 * target_count * node_count * _CACHE_SIZE_PER_NODE)
        max_length = (ENTRY_LENGTH + 1) * _count_max_labels(tables["nodes"])
        self._capacity: int = max(size // _ELEMENT_SIZE, 4 * max_length)
        self._base: int = 1 + target_count * _EPOCHS_PER_TARGET
        self._lock: AbstractContextManager[object] = lock or threading.Lock()
        flags = mmap.MAP_PRIVATE if lock is None else mmap.MAP_SHARED
        self._array = _map_array(self._base + self._capacity, flags)
        self._elements = self._array.data
        self._elements[0] = 2 * self._capacity  # so that position 0 counts as overwritten

    def find_table(self, target: int, epoch: int) -> tuple[IntArray, int]:
        """Return a table and its position, or (NO_TABLE, 0)."""
        position = self._elements[1 + target * _EPOCHS_PER_TARGET + epoch % _EPOCHS_PER_TARGET]
        start = self._base + position % self._capacity + _HEADER_LENGTH
        if not self.is_intact(position) or self._elements[start - 2] != epoch:
            return NO_TABLE, 0
        return self._array[start : start + self._elements[start - 1]], position

    def is_intact(self, position: int) -> bool:
        """Return whether all reads so far of the table at `position` were valid."""
        fence_memory()
        return self._elements[0] - position <= self._capacity

    def add_table(self, target: int, epoch: int, table: IntArray) -> None:
        length = _HEADER_LENGTH + len(table)
        with self._lock:
            position = self._elements[0]
            if position % self._capacity + length > self._capacity:
                position += -position % self._capacity
            self._elements[0] = position + length
            fence_memory()
            start = self._base + position % self._capacity
            self._array[start : start + _HEADER_LENGTH] = epoch, len(table)
            self._array[start + _HEADER_LENGTH : start + length] = table
            fence_memory()
            self._elements[1 + target * _EPOCHS_PER_TARGET + epoch % _EPOCHS_PER_TARGET] = position


_RINGS: Final[dict[int, TableRing]] = {}  # by the identity of a live "targets" table


def create_table_ring(
    tables: dict[str, IntArray], lock: AbstractContextManager[object] | None = None
) -> TableRing:
    """Create the cache of the routers of `tables`.

    With a `lock` that excludes other processes, the processes forked afterwards share the cache.
    """
    key = id(tables["targets"])
    weakref.finalize(tables["targets"], _RINGS.pop, key, None)
    ring = _RINGS[key] = TableRing(tables, lock)
    return ring


class CostTables:
    """One router's access to the cost tables."""

    def __init__(self, tables: dict[str, IntArray], processing_delay: int) -> None:
        self.ring = _RINGS.get(id(tables["targets"])) or create_table_ring(tables)
        self._tables = tables
        self._targets = tables["targets"]
        self._processing_delay = processing_delay
        self._offsets = tables["target_offsets"].data  # each destination's first target
        self._hop_costs = self._targets[HOP_COST].data
        self._durations = self._targets[EPOCH_DURATION].data

    def get_table(self, destination: int, hop_cost: int, time: int) -> tuple[IntArray, int]:
        """Return the table for `time` and its position in `ring`, or (NO_TABLE, 0)."""
        for target in range(self._offsets[destination], self._offsets[destination + 1]):
            if self._hop_costs[target] == hop_cost:
                # The targets' epochs are staggered, so that their tables are not all due at once.
                duration = self._durations[target]
                phase = duration // len(self._durations) * target
                epoch = (time + phase) // duration
                while True:
                    table, position = self.ring.find_table(target, epoch)
                    if position:
                        return table, position
                    table = self._build_table(target, epoch * duration - phase)
                    self.ring.add_table(target, epoch, table)
        return NO_TABLE, 0

    def _build_table(self, target: int, epoch_start: int) -> IntArray:
        fields: list[int] = self._targets[:, target].tolist()
        nodes = view_read_only(self._tables["nodes"])
        sources = self._tables["target_sources"][fields[FIRST_SOURCE] : fields[END_SOURCE]]
        label_count = _count_max_labels(nodes)
        table = _map_array((ENTRY_LENGTH + 1) * label_count, mmap.MAP_PRIVATE)
        length = build_cost_table(
            nodes,
            view_read_only(self._tables["inbound"]),
            view_read_only(sources),
            _map_array(label_count * WORKSPACE_WIDTH, mmap.MAP_PRIVATE).reshape(label_count, -1),
            np.empty(2 * nodes.shape[1], dtype=np.int64),
            table,
            fields[DESTINATION],
            max(0, epoch_start),
            epoch_start + fields[EPOCH_DURATION],
            self._processing_delay,
            fields[HOP_COST],
        )
        return table[:length]
