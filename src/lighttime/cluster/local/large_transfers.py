"""Decides whether a run of many nodes moves its payloads on threads.

The hops of a large transfer then overlap, which saves a tenth to a fifth of the replay. For small
ones, the threads' wake-ups cost more than that (journal/payloads-on-many-nodes.md).
"""

import resource
from contextlib import suppress
from pathlib import Path
from typing import Final

import numpy as np

from lighttime.cluster.local.resources import describe_machine
from lighttime.emulator.descriptors import PEAK_DESCRIPTOR_FACTOR, count_required_descriptors
from lighttime.plan.memory import get_total_bytes
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.solvers.traffic_profile import count_ranges

_MIN_MEAN_RANGE_SIZE: Final = 64_000
_THREADS_PER_NODE: Final = 3  # and up to one per link
_MAX_THREAD_COUNT: Final = 8192
# The thread of a link takes about 170 kB, which the memory estimates omit.
_MAX_LINKS_PER_NODE: Final = 8
_MAX_INBOUND_COUNT: Final = 1024  # at most the backlog of `create_listener`
# A process with threads discards no pages. The nodes may take this much of memory and tasks.
_NODE_MEMORY: Final = 13_000_000
_MAX_MACHINE_SHARE: Final = 0.25


def _read_backlog_limit() -> int:
    """Return how many streams can connect to a node before it accepts one. Another would block."""
    with suppress(OSError, ValueError):  # some sandboxes lack this file
        return min(_MAX_INBOUND_COUNT, int(Path("/proc/sys/net/core/somaxconn").read_text()))
    return 0


def _has_address_limit() -> bool:
    """Each thread maps a stack and an arena, up to 72 MB, and a hub has one thread per link."""
    limits = map(resource.getrlimit, (resource.RLIMIT_AS, resource.RLIMIT_DATA))
    return any(soft_limit != resource.RLIM_INFINITY for soft_limit, _ in limits)


def should_move_on_threads(plan: Plan, settings: Settings) -> bool:
    """Return whether the transfers of `plan` are large, and this machine has room for threads."""
    thread_count = _THREADS_PER_NODE * len(plan.nodes) + len(plan.link_source)
    if thread_count > _MAX_THREAD_COUNT or _has_address_limit():
        return False
    if len(plan.link_source) > _MAX_LINKS_PER_NODE * len(plan.nodes):
        return False
    size = sum(flow.count_bytes(plan.end) for flow in plan.flows)
    range_count = sum(count_ranges(flow, plan.end, settings) for flow in plan.flows)
    if size <= _MIN_MEAN_RANGE_SIZE * range_count:
        return False
    machine = describe_machine(Path("/"))
    link_counts = np.bincount(np.append(plan.link_source, plan.link_destination), minlength=1)
    descriptor_count = PEAK_DESCRIPTOR_FACTOR * count_required_descriptors(int(link_counts.max()))
    return bool(
        descriptor_count <= machine.descriptor_limit
        and np.bincount(plan.link_destination, minlength=1).max() <= _read_backlog_limit()
        and thread_count <= _MAX_MACHINE_SHARE * machine.task_limit
        and _NODE_MEMORY * len(plan.nodes) <= _MAX_MACHINE_SHARE * get_total_bytes()
    )
