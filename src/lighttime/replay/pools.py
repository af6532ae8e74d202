"""Divides the cores and the memory of the machines among concurrent trials."""

from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Protocol

from lighttime.plan.constants import UNLIMITED
from lighttime.replay.simulation import ReplayLimits, TrialResult
from lighttime.replay.worker import Trial


class Host(Protocol):
    name: str
    is_lost: bool

    def mark_lost(self) -> None:
        """Set `is_lost` until the host answers again."""


@dataclass(eq=False)
class WorkerPool:
    """This machine, an executor or a host."""

    submit_trial: Callable[[Trial, ReplayLimits], Future[TrialResult]]
    core_count: int = 1
    memory_bytes: int = UNLIMITED
    host: Host | None = None
    running_loads: list[float] = field(default_factory=list)  # `Trial.load` of each running trial

    def has_free_core(self) -> bool:
        return len(self.running_loads) < self.core_count

    def count_workers(self, required_bytes: int) -> int:
        return min(self.core_count, self.memory_bytes // required_bytes)


@dataclass(frozen=True)
class Reservation:
    """One core of `pool` and `memory_bytes` of its memory, for a trial with `load`."""

    pool: WorkerPool
    memory_bytes: int
    load: float


class PoolAllocator:
    """Fills `pools` in order. One without a host is used only while no host is reachable."""

    def __init__(self, pools: list[WorkerPool], min_trial_bytes: int = 1) -> None:
        self._pools = pools
        # The memory that a trial requires, from each `Trial.load` upward.
        self._required_bytes = {0.0: min_trial_bytes}

    def count_workers(self) -> int:
        """Return how many trials with the scenario's own load can run at once."""
        required_bytes = self._get_required_bytes(1)
        return sum(pool.count_workers(required_bytes) for pool in self._list_usable_pools())

    def has_free_core(self) -> bool:
        return any(pool.has_free_core() for pool in self._list_usable_pools())

    def reserve_worker(self, load: float) -> Reservation | None:
        required_bytes = self._get_required_bytes(load)
        for pool in filter(WorkerPool.has_free_core, self._list_usable_pools()):
            shares = [self._get_memory_share(pool, item) for item in (load, *pool.running_loads)]
            if max(required_bytes, sum(shares)) <= pool.memory_bytes:
                pool.running_loads.append(load)
                return Reservation(pool, shares[0], load)
        return None

    def release_worker(self, reservation: Reservation) -> None:
        reservation.pool.running_loads.remove(reservation.load)

    def increase_required_memory(self, released: Reservation) -> bool:
        """Reserve more for trials of at least `released.load`. Return False if no pool has more."""
        pool, load = released.pool, released.load
        if pool.host:  # the trial did not fit beside the host's remaining ones
            exceeded_bytes = pool.memory_bytes // (len(pool.running_loads) + 1)
            required_bytes = exceeded_bytes + 1
        else:
            exceeded_bytes = released.memory_bytes
            required_bytes = 2 * exceeded_bytes
        if exceeded_bytes >= self._get_max_memory_bytes():
            return False
        self._required_bytes[load] = max(self._required_bytes.get(load, 0), required_bytes)
        return True

    def _get_memory_share(self, pool: WorkerPool, load: float) -> int:
        """Trials that require equal memory get equal shares of all of the pool's memory."""
        return pool.memory_bytes // max(1, pool.count_workers(self._get_required_bytes(load)))

    def _list_usable_pools(self) -> list[WorkerPool]:
        remote_pools = [pool for pool in self._pools if pool.host and not pool.host.is_lost]
        return remote_pools or [pool for pool in self._pools if not pool.host]

    def _get_max_memory_bytes(self) -> int:
        return max(pool.memory_bytes for pool in self._list_usable_pools())

    def _get_required_bytes(self, load: float) -> int:
        sizes = (size for min_load, size in self._required_bytes.items() if min_load <= load)
        return min(max(sizes), self._get_max_memory_bytes())
