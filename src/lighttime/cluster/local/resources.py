"""What a machine can give to a run."""

import contextlib
import os
import resource
import shutil
import timeit
from pathlib import Path
from random import Random
from typing import Final

import msgspec

from lighttime.plan.cgroup import get_cgroup_limit
from lighttime.plan.constants import UNLIMITED
from lighttime.plan.memory import get_available_bytes

# From this many on, processes are forked from a heap template, which takes 0.5 s and 200 MB.
MIN_TEMPLATE_PROCESS_COUNT: Final = 200
_REPEAT_COUNT: Final = 60
_BENCHMARK_SIZE: Final = 20_000
_REFERENCE_STEPS_PER_SECOND: Final = 9e6


class Machine(msgspec.Struct, frozen=True):
    core_count: int
    descriptor_limit: int  # per process, after `raise_soft_limits`
    task_limit: int  # processes and threads
    memory_bytes: int  # available
    disk_bytes: int  # free
    core_speed: float = 1.0  # from `measure_core_speed`
    directory: str = ""  # a daemon's `RunRegistry.reported_directory`


def raise_soft_limits() -> None:
    for limit in (resource.RLIMIT_NOFILE, resource.RLIMIT_NPROC):
        _, hard_limit = resource.getrlimit(limit)
        resource.setrlimit(limit, (hard_limit, hard_limit))


def _get_hard_limit(limit: int) -> int:
    _, hard_limit = resource.getrlimit(limit)
    return UNLIMITED if hard_limit == resource.RLIM_INFINITY else hard_limit


def measure_core_speed() -> float:
    """Return the speed of interpreted code, relative to the reference core of the load forecast."""
    keys = Random(0).sample(range(_BENCHMARK_SIZE), _BENCHMARK_SIZE)
    durations = timeit.repeat(
        lambda: {key: str(key) for key in keys}, number=1, repeat=_REPEAT_COUNT
    )
    return _BENCHMARK_SIZE / min(durations) / _REFERENCE_STEPS_PER_SECOND


def count_free_tasks() -> int:
    """Return how many more processes and threads the kernel has identifiers and room for."""
    with contextlib.suppress(OSError, ValueError):  # some sandboxes lack these files
        limits = (Path("/proc/sys/kernel", name).read_text() for name in ("pid_max", "threads-max"))
        task_count = Path("/proc/loadavg").read_text().split()[3].partition("/")[2]
        return max(0, min(map(int, limits)) - int(task_count))
    return UNLIMITED


def describe_machine(directory: Path) -> Machine:
    """Describe this machine, with the file system that holds or will hold `directory`."""
    directory = directory.absolute()
    existing = next(path for path in (directory, *directory.parents) if path.exists())
    process_limit = _get_hard_limit(resource.RLIMIT_NPROC) if os.getuid() else UNLIMITED
    return Machine(
        core_count=len(os.sched_getaffinity(0)),
        descriptor_limit=_get_hard_limit(resource.RLIMIT_NOFILE),
        task_limit=min(process_limit, get_cgroup_limit("pids.max"), count_free_tasks()),
        memory_bytes=get_available_bytes(),
        disk_bytes=shutil.disk_usage(existing).free,
    )
