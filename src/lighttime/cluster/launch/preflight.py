"""Estimates what a run needs, and compares that with a machine before the run starts.

Only a lower bound refuses a run. The expected use, which is a heuristic, causes a warning.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Final

import numpy as np

from lighttime.cluster.local.resources import Machine
from lighttime.plan.constants import HOUR, SECOND
from lighttime.plan.model import FloatArray, Flow, Plan
from lighttime.plan.units import describe_size
from lighttime.scenario.run_config import PayloadMode

_TIME_STEP_COUNT: Final = 256
_TRANSIT_TIME: Final = 6 * HOUR  # the assumed time between leaving the source and delivery
_COPY_COUNT: Final = 2  # a bundle awaiting a custody signal is stored twice
_BASE_DESCRIPTOR_COUNT: Final = 24
_MIN_NODE_DISK: Final = 1_500_000
_EXPECTED_NODE_DISK: Final = 12_000_000
_MIN_NODE_MEMORY: Final = 2_000_000
_EXPECTED_NODE_MEMORY: Final = 20_000_000
_BASE_MEMORY: Final = 300_000_000


@dataclass(frozen=True)
class ResourceEstimate:
    descriptor_count: int  # in the busiest process
    task_count: int  # processes and threads
    min_memory_bytes: int
    expected_memory_bytes: int
    min_disk_bytes: int
    expected_disk_bytes: int


@dataclass(frozen=True)
class PreflightResult:
    problems: list[str] = field(default_factory=list)  # the run cannot fit
    warnings: list[str] = field(default_factory=list)  # the run may not fit


def _count_offered_bytes(flow: Flow, times: FloatArray) -> FloatArray:
    counts = np.ceil((np.minimum(times, flow.end) - flow.start) / flow.interval)
    return np.asarray(np.maximum(counts, 0) * flow.size)


def _estimate_payload_bytes(plan: Plan, nodes: Sequence[int]) -> tuple[float, float]:
    """Return the peak backlog that sources cannot transmit, and the expected peak of live data."""
    times = np.linspace(0, plan.end, _TIME_STEP_COUNT + 1)
    offered, unexpired, capacity = np.zeros((3, len(plan.nodes), len(times)))
    in_transit = np.zeros(len(times))
    for flow in plan.flows:
        flow_bytes = _count_offered_bytes(flow, times)
        offered[flow.source.node] += flow_bytes
        unexpired[flow.source.node] += flow_bytes - _count_offered_bytes(
            flow, times - flow.lifetime
        )
        transit_time = min(flow.lifetime, _TRANSIT_TIME)
        in_transit += flow_bytes - _count_offered_bytes(flow, times - transit_time)
    contacts = plan.contacts
    volumes = (contacts.end - contacts.start) / SECOND * contacts.rate / 8
    steps = np.searchsorted(times[:-1], contacts.start)
    np.add.at(capacity, (plan.link_source[contacts.link], steps), volumes)
    budgets = np.array([node.storage_bytes for node in plan.nodes], dtype=np.float64)
    backlog = np.clip(unexpired - capacity.cumsum(axis=1), 0, budgets[:, None])
    # Capacity that precedes the traffic is lost, which the lower bound `backlog` ignores.
    surplus = offered - capacity.cumsum(axis=1)
    queue = np.minimum(surplus - np.minimum.accumulate(surplus, axis=1), unexpired)
    open_time = np.bincount(contacts.link, contacts.end - contacts.start, len(plan.link_source))
    queue[plan.link_source[open_time >= plan.end / 2]] = 0  # these sources transmit at once
    queue = np.clip(queue, backlog, budgets[:, None])
    selected = list(nodes)
    live = queue[selected].sum(axis=0) + _COPY_COUNT * in_transit * len(nodes) / len(plan.nodes)
    return backlog[selected].sum(axis=0).max(), min(live.max(), budgets[selected].sum())


def estimate_resources(
    plan: Plan, payload_mode: PayloadMode = "real", nodes: Sequence[int] | None = None
) -> ResourceEstimate:
    """Estimate the peak needs of `nodes` (default: all) as processes on one machine."""
    nodes = range(len(plan.nodes)) if nodes is None else nodes
    backlog, live = _estimate_payload_bytes(plan, nodes) if payload_mode == "real" else (0, 0)
    pairs = np.unique(np.sort([plan.link_source, plan.link_destination], axis=0), axis=1)
    neighbor_counts = np.bincount(pairs.ravel(), minlength=len(plan.nodes))[list(nodes)]
    return ResourceEstimate(
        descriptor_count=_BASE_DESCRIPTOR_COUNT + int(neighbor_counts.max(initial=0)),
        task_count=2 * len(nodes) + 2,
        min_memory_bytes=_MIN_NODE_MEMORY * len(nodes),
        expected_memory_bytes=_BASE_MEMORY + _EXPECTED_NODE_MEMORY * len(nodes),
        min_disk_bytes=_MIN_NODE_DISK * len(nodes) + int(backlog),
        expected_disk_bytes=_EXPECTED_NODE_DISK * len(nodes) + int(live),
    )


def check_resources(estimate: ResourceEstimate, machine: Machine, name: str) -> PreflightResult:
    """Compare `estimate` with `machine`, which the messages call `name`."""
    result = PreflightResult()
    if estimate.descriptor_count > machine.descriptor_limit:
        result.problems.append(
            f"{name} allows {machine.descriptor_limit} open files per process, and a node needs "
            f"{estimate.descriptor_count}; raise the hard limit (`ulimit -Hn`, or nofile in "
            "/etc/security/limits.conf)"
        )
    if estimate.task_count > machine.task_limit:
        result.problems.append(
            f"{name} allows {machine.task_limit} processes and threads, and the run needs "
            f"{estimate.task_count}; raise `ulimit -Hu` or the cgroup's pids.max, or use "
            "--in-process or --hosts"
        )

    def compare_sizes(kind: str, available: int, least: int, expected: int, remedy: str) -> None:
        prefix = f"{name} has {describe_size(available)} of {kind}, and the run"
        if least > available:
            result.problems.append(f"{prefix} needs at least {describe_size(least)}; {remedy}")
        elif expected > available:
            result.warnings.append(f"{prefix} may need about {describe_size(expected)}; {remedy}")

    compare_sizes(
        "available memory",
        machine.memory_bytes,
        estimate.min_memory_bytes,
        estimate.expected_memory_bytes,
        "free memory, or spread the nodes with --hosts",
    )
    compare_sizes(
        "free disk space",
        machine.disk_bytes,
        estimate.min_disk_bytes,
        estimate.expected_disk_bytes,
        "use a larger disk, --payload virtual or a shorter --duration",
    )
    return result
