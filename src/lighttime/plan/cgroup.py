"""The resource limits of this process: those of its control group, and `--jobs`."""

import contextlib
import os
import re
from collections.abc import Iterator
from numbers import Integral
from pathlib import Path

from lighttime.plan.constants import UNLIMITED
from lighttime.plan.errors import InputError


def _read_limits(file_name: str) -> Iterator[list[int]]:
    """Yield the fields of `file_name` in this cgroup (v2) and each ancestor that has a limit."""
    if match := re.search(r"^0::/(.*)$", Path("/proc/self/cgroup").read_text(), re.MULTILINE):
        for cgroup in (Path(match[1]), *Path(match[1]).parents):
            with contextlib.suppress(OSError, ValueError):  # no such controller, or "max"
                yield [*map(int, Path("/sys/fs/cgroup", cgroup, file_name).read_text().split())]


def get_cgroup_limit(file_name: str) -> int:
    """Return the least first field of `file_name` in this cgroup (v2) and its ancestors."""
    return min((fields[0] for fields in _read_limits(file_name)), default=UNLIMITED)


def count_usable_cores() -> int:
    """Return the number of cores that this process's affinity and CPU quota permit."""
    counts = [max(1, quota // period) for quota, period in _read_limits("cpu.max")]
    return min([len(os.sched_getaffinity(0)), *counts])


def check_job_count(job_count: int | None) -> None:
    if job_count is not None and not (isinstance(job_count, Integral) and job_count >= 1):
        raise InputError(f"job_count must be an integer, and at least 1: {job_count!r}")
