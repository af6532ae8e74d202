"""Divides the cores and the memory of the machines among concurrent trials."""

from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Final, NamedTuple, Protocol

from lighttime.plan.constants import UNLIMITED
from lighttime.replay.simulation import ReplayLimits, TrialResult
from lighttime.replay.worker import Trial


class Host(Protocol):
    name: str
    is_lost: bool

    def mark_lost(self) -> None:
        """Set `is_lost` until the host answers again."""


class CoreRequest(NamedTuple):
    """The cores for one trial. It gets more than `min_count` only if they would be idle."""

    min_count: int = 1
    max_count: int = 1  # takes precedence
    trial_count: int | None = None  # it may take its share of the free cores among this many


_ONE_CORE: Final = CoreRequest()


@dataclass(eq=False)
class WorkerPool:
    """This machine, an executor or a host."""

    submit_trial: Callable[[Trial, ReplayLimits], Future[TrialResult]]
    core_count: int = 1
    memory_bytes: int = UNLIMITED
    host: Host | None = None
    # Only local workers have this. They also end their stalled trials.
    kill_trial: Callable[[Future[TrialResult]], None] | None = None
    get_progress: Callable[[Future[TrialResult]], float] = lambda _: 0  # 0 is unknown
    has_shards: bool = False  # a trial can use several cores
    reservations: list["Reservation"] = field(default_factory=list)

    def count_free_cores(self) -> int:
        return self.core_count - sum(item.core_count for item in self.reservations)

    def has_free_core(self) -> bool:
        return self.count_free_cores() > 0

    def choose_core_count(self, request: CoreRequest, required_bytes: int) -> int:
        if not self.has_shards:
            return 1
        counts = [request.min_count, self.core_count // max(1, self.count_workers(required_bytes))]
        if request.trial_count:
            counts.append(self.count_free_cores() // request.trial_count)
        return min(max(counts), request.max_count, self.core_count)

    def count_workers(self, required_bytes: int) -> int:
        return min(self.core_count, self.memory_bytes // required_bytes)


@dataclass(frozen=True)
class Reservation:
    """Cores of `pool` and `memory_bytes` of its memory, for a trial with `load`."""

    pool: WorkerPool
    memory_bytes: int
    load: float
    core_count: int = 1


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

    def count_cores(self) -> int:
        return sum(pool.core_count for pool in self._list_usable_pools())

    def reserve_worker(self, load: float, request: CoreRequest = _ONE_CORE) -> Reservation | None:
        required_bytes = self._get_required_bytes(load)
        for pool in filter(WorkerPool.has_free_core, self._list_usable_pools()):
            core_count = pool.choose_core_count(request, required_bytes)
            share = self._get_memory_share(pool, load, core_count)
            total_bytes = share + sum(
                self._get_memory_share(pool, item.load, item.core_count)
                for item in pool.reservations
            )
            has_memory = max(required_bytes, total_bytes) <= pool.memory_bytes
            if has_memory and core_count <= pool.count_free_cores():
                pool.reservations.append(Reservation(pool, share, load, core_count))
                return pool.reservations[-1]
        return None

    def release_worker(self, reservation: Reservation) -> None:
        reservation.pool.reservations.remove(reservation)

    def increase_required_memory(self, released: Reservation) -> bool:
        """Reserve more for trials of at least `released.load`. Return False if no pool has more."""
        pool, load = released.pool, released.load
        if pool.host:  # the trial did not fit beside the host's remaining ones
            exceeded_bytes = pool.memory_bytes // (len(pool.reservations) + 1)
            required_bytes = exceeded_bytes + 1
        else:
            exceeded_bytes = released.memory_bytes
            required_bytes = 2 * exceeded_bytes
        if exceeded_bytes >= self._get_max_memory_bytes():
            return False
        self._required_bytes[load] = max(self._required_bytes.get(load, 0), required_bytes)
        return True

    def _get_memory_share(self, pool: WorkerPool, load: float, core_count: int) -> int:
        """Trials that require equal memory and cores get equal shares of all of the memory."""
        worker_count = pool.count_workers(self._get_required_bytes(load))
        core_share = pool.memory_bytes * core_count // pool.core_count
        return max(core_share, pool.memory_bytes // max(1, worker_count))

    def _list_usable_pools(self) -> list[WorkerPool]:
        remote_pools = [pool for pool in self._pools if pool.host and not pool.host.is_lost]
        return remote_pools or [pool for pool in self._pools if not pool.host]

    def _get_max_memory_bytes(self) -> int:
        return max(pool.memory_bytes for pool in self._list_usable_pools())

    def _get_required_bytes(self, load: float) -> int:
        sizes = (size for min_load, size in self._required_bytes.items() if min_load <= load)
        return min(max(sizes), self._get_max_memory_bytes())
