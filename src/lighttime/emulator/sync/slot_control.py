"""Decides on how many cores the nodes of a host may poll; see `dispatch`."""

import os
from collections import deque
from pathlib import Path
from statistics import median_low
from typing import Final

import numpy as np

from lighttime.emulator.sync.table import (
    ALL_CORES,
    CAN_SPIN,
    CORE_MASK_WIDTH,
    GENERATION,
    MAX_SLOT_COUNT,
    OPEN_SLOT_COUNT,
    SLOT_CORE,
    SLOT_COUNT,
    SLOT_OWNER,
    WORD_SIZE,
    SyncTable,
)
from lighttime.plan.cgroup import get_cgroup_limit
from lighttime.plan.constants import UNLIMITED
from lighttime.plan.model import IntArray

_MIN_CORE_COUNT: Final = 4
_CORES_PER_SPARE_CORE: Final = 8  # for the coordinator, the stores' threads and the kernel
_LOAD_SAMPLE_COUNT: Final = 25
# Updates after an overload before slots reopen, so that concurrent runs seldom share their cores.
_REOPEN_DELAY: Final = 100
_MASK_SIZE: Final = WORD_SIZE * CORE_MASK_WIDTH
_DEDICATED_SPIN_TIME: Final = 1_000_000


def choose_spin_time(node_count: int, shared_spin_time: int) -> int:
    """Return the wall nanoseconds for which a process polls: longer if each node has a core."""
    return _DEDICATED_SPIN_TIME if node_count <= len(os.sched_getaffinity(0)) else shared_spin_time


def build_core_mask(cores: list[int]) -> IntArray:
    bits = np.isin(np.arange(8 * _MASK_SIZE), cores)
    return np.packbits(bits, bitorder="little").view(np.int64)


def count_runnable_tasks() -> int:
    return int(Path("/proc/loadavg").read_text().split()[3].partition("/")[0])


class SlotControl:
    """Without idle cores, a process that polls takes the core of the one that it waits for."""

    def __init__(self, table: SyncTable, node_count: int, is_paced: bool) -> None:
        self._table = table
        cores = self._cores = sorted(os.sched_getaffinity(0), reverse=True)
        has_quota = get_cgroup_limit("cpu.max") < UNLIMITED
        self._may_spin = len(cores) >= _MIN_CORE_COUNT and not is_paced and not has_quota
        self._other_counts: deque[int] = deque(maxlen=_LOAD_SAMPLE_COUNT)
        self._reopen_delay = 0
        self._generation = 0
        slot_cores = cores[: -max(1, len(cores) // _CORES_PER_SPARE_CORE)][:MAX_SLOT_COUNT]
        if not self._may_spin or node_count <= len(cores):
            slot_cores = []
        masks = table.slots[:, SLOT_CORE : SLOT_CORE + CORE_MASK_WIDTH]
        for number, core in enumerate(slot_cores, 1):
            masks[number] = build_core_mask([core])
        table.slots[0, ALL_CORES : ALL_CORES + CORE_MASK_WIDTH] = build_core_mask(cores)
        table.slots[0, OPEN_SLOT_COUNT] = 0
        table.slots[0, SLOT_COUNT] = len(slot_cores)

    def update_slots(self, runnable_count: int, busy_count: int) -> None:
        """Take a sample of the machine's runnable tasks, and of the nodes that have work."""
        header, slots = self._table.header, self._table.slots
        if self._generation != header[GENERATION]:  # an owner may have been killed
            self._generation = int(header[GENERATION])
            slots[1:, SLOT_OWNER] = 0
        previous_count = int(slots[0, OPEN_SLOT_COUNT])
        own_count = int((slots[1:, SLOT_OWNER] > 0).sum()) if previous_count else busy_count
        other_count = max(0, runnable_count - own_count - 1)
        header[CAN_SPIN] = self._may_spin and other_count + 1 < (os.cpu_count() or 1) * 3 // 4
        self._other_counts.append(other_count)
        open_count = int(slots[0, SLOT_COUNT]) - median_low(self._other_counts)
        is_overloaded = open_count <= len(self._cores) // 2
        self._reopen_delay = _REOPEN_DELAY if is_overloaded else max(0, self._reopen_delay - 1)
        open_count = 0 if self._reopen_delay else open_count
        if open_count != previous_count:
            slots[0, OPEN_SLOT_COUNT] = open_count
            os.sched_setaffinity(0, self._cores[open_count:])
