"""Estimates what a run needs, and compares that with a machine before the run starts.

Only a lower bound refuses a run. The expected use, which is a heuristic, causes a warning.
"""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Final

import numpy as np

from lighttime.analysis.audit.task_pool import MAX_WORKER_COUNT
from lighttime.cluster.local.resources import Machine
from lighttime.emulator.descriptors import count_required_descriptors
from lighttime.plan.arrays import sort_unique
from lighttime.plan.constants import EXPEDITED, HOUR, MINUTE, SECOND
from lighttime.plan.model import FloatArray, Flow, IntArray, Plan
from lighttime.plan.settings import LtpSettings, Settings
from lighttime.plan.units import describe_size
from lighttime.protocol.routing.cost_tables import estimate_ring_size
from lighttime.scenario.run_config import PayloadMode
from lighttime.solvers.traffic_profile import sample_traffic

_TIME_STEP_COUNT: Final = 256
# Freed space that a node of a small run cannot reuse yet, because its disk lags behind its events.
_UNSYNCED_DISK: Final = 1_000_000_000
_MAX_SMALL_NODE_COUNT: Final = 32
_MIN_NODE_DISK: Final = 1_500_000
_MIN_NODE_MEMORY: Final = 2_000_000
_MIN_MIRROR_MEMORY: Final = 1_000_000
# The rest is fitted to measured runs (journal/check.md).
_COPY_COUNT: Final = 2  # a bundle awaiting a custody signal is stored twice
# Each store keeps the space of its own peak, so bytes occupy disk far longer than they travel.
_TRANSIT_TIME_PER_LATENCY: Final = 20
_MIN_TRANSIT_TIME: Final = 5 * MINUTE
_MAX_TRANSIT_TIME: Final = 6 * HOUR
_NODE_DISK: Final = {"virtual": 4_000_000, "real": 7_000_000}
_TRANSFER_DISK: Final = 300  # ledger and frame log, per range of bundles and hop
_EXPORT_SHARE: Final = 0.75  # of that, added by the export while stores and frame logs still exist
_CONTACT_DISK: Final = 220  # in the run's input
_BASE_MEMORY: Final = 190_000_000
_NODE_MEMORY: Final = 11_500_000
_MIRROR_MEMORY: Final = 4_000_000
_NEIGHBOR_MEMORY: Final = 25_000  # per node and neighbor
# Protocol state, and the audit workers that follow the replay, per byte of ledgers and frame logs.
_MEMORY_PER_RECORD_BYTE: Final = 0.75
_MAX_NODE_MEMORY_GROWTH: Final = 4_000_000
_INPUT_ROW_MEMORY: Final = 600  # per contact or listed submission, while loading
_AUDIT_WORKER_MEMORY: Final = 80_000_000
_DISK_PER_AUDIT_WORKER: Final = 12_000_000
# The memory and disk per fragment that waits at its source, and per distinct header of those.
_FRAGMENT_COSTS: Final = (500, 150)
_HEADER_COSTS: Final = (2200, 400)


@dataclass(frozen=True)
class ResourceEstimate:
    descriptor_count: int  # in the busiest process
    task_count: int  # processes and threads
    min_memory_bytes: int
    expected_memory_bytes: int
    min_disk_bytes: int
    expected_disk_bytes: int
    restart_disk_bytes: int  # if all nodes restart, and keep their old payloads while they catch up


@dataclass(frozen=True)
class PreflightResult:
    problems: list[str] = field(default_factory=list)  # the run cannot fit
    warnings: list[str] = field(default_factory=list)  # the run may not fit


def _count_offered_bytes(flow: Flow, times: IntArray) -> FloatArray:
    counts = flow.count_before(times)
    if flow.submissions:
        return flow.sum_sizes(counts).astype(np.float64)
    return counts.astype(np.float64) * flow.size


def _count_ranges(flow: Flow, plan_end: int) -> int:
    """Return the ranges in which a source dispatches `flow`, under default settings."""
    count = flow.count_submissions(plan_end)
    if flow.submissions or flow.priority == EXPEDITED:
        return count
    return min(count, 1 + count * flow.interval // LtpSettings().aggregation_time)


def _estimate_payload_bytes(plan: Plan, transit_time: int) -> tuple[FloatArray, ...]:
    """Return, by time: each source's least and expected backlog, and the bytes in transit."""
    times = np.linspace(0, plan.end, _TIME_STEP_COUNT + 1).astype(np.int64)
    offered, unexpired, capacity = np.zeros((3, len(plan.nodes), len(times)))
    in_transit = np.zeros(len(times))
    for flow in plan.flows:
        flow_bytes = _count_offered_bytes(flow, times)
        offered[flow.source.node] += flow_bytes
        unexpired[flow.source.node] += flow_bytes - _count_offered_bytes(
            flow, times - flow.lifetime
        )
        in_transit += flow_bytes - _count_offered_bytes(
            flow, times - min(flow.lifetime, transit_time)
        )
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
    return backlog, np.clip(queue, backlog, budgets[:, None]), in_transit


def _estimate_fragment_costs(plan: Plan, settings: Settings) -> FloatArray:
    """Return each node's memory and disk for the fragments that wait at it as their source."""
    costs = np.zeros((len(plan.nodes), 2))
    sizes = [min(settings.max_bundle_size, flow.max_fragment_size) for flow in plan.flows]
    pairs = [pair for pair in zip(plan.flows, sizes, strict=True) if pair[0].max_size > pair[1]]
    if not pairs:
        return costs
    offered = np.zeros(len(plan.nodes))
    for flow in plan.flows:
        offered[flow.source.node] += flow.count_bytes(plan.end)
    waiting_shares = _estimate_payload_bytes(plan, 0)[1].max(axis=1) / offered.clip(1)
    for flow, fragment_size in pairs:
        count = waiting_shares[flow.source.node] * flow.count_bytes(plan.end) / fragment_size
        # The submissions of a periodic flow share their headers.
        header_count = count if flow.submissions else min(count, flow.size / fragment_size)
        costs[flow.source.node] += np.dot([count, header_count], [_FRAGMENT_COSTS, _HEADER_COSTS])
    return costs


class ResourceModel:
    """What is computed once for a plan, to estimate the needs of any set of its nodes."""

    def __init__(
        self, plan: Plan, payload_mode: PayloadMode, settings: Settings | None = None
    ) -> None:
        self._plan = plan
        self._fragment_costs = _estimate_fragment_costs(plan, settings or Settings())
        self._payload_mode = payload_mode
        hop_count, latency = sample_traffic(plan)
        range_count = sum(_count_ranges(flow, plan.end) for flow in plan.flows)
        self._record_bytes = _TRANSFER_DISK * range_count * hop_count
        listed_count = sum(len(flow.submissions.times) for flow in plan.flows if flow.submissions)
        self._input_row_count = len(plan.contacts.start) + listed_count
        ends = np.sort([plan.link_source, plan.link_destination], axis=0)
        pairs = np.divmod(sort_unique(ends[0] * len(plan.nodes) + ends[1]), len(plan.nodes))
        self._neighbor_counts = np.bincount(np.concatenate(pairs), minlength=len(plan.nodes))
        if payload_mode == "real":
            transit_time = _MIN_TRANSIT_TIME + int(_TRANSIT_TIME_PER_LATENCY * latency)
            self._payloads = _estimate_payload_bytes(plan, min(_MAX_TRANSIT_TIME, transit_time))

    def _find_payload_peaks(self, nodes: list[int]) -> tuple[float, float]:
        """Return the least and the expected peak of the payload bytes on `nodes`."""
        if self._payload_mode != "real":
            return 0, 0
        backlog, queue, in_transit = self._payloads
        share = len(nodes) / len(self._plan.nodes)
        live = queue[nodes].sum(axis=0) + _COPY_COUNT * in_transit * share
        budget = sum(self._plan.nodes[node].storage_bytes for node in nodes)
        unsynced = 0.0
        if len(self._plan.nodes) <= _MAX_SMALL_NODE_COUNT:
            offered = sum(flow.count_bytes(self._plan.end) for flow in self._plan.flows)
            unsynced = min(offered * share / 4, _UNSYNCED_DISK * len(nodes))
        return backlog[nodes].sum(axis=0).max(), min(float(live.max()), budget) + unsynced

    def estimate_nodes(self, nodes: Sequence[int], mirror_count: int = 0) -> ResourceEstimate:
        """Estimate the peak needs of `nodes` and `mirror_count` mirrors on one machine."""
        count = len(nodes)
        backlog, live = self._find_payload_peaks(list(nodes))
        mirror_bytes = int(self._record_bytes * mirror_count / len(self._plan.nodes))
        record_bytes = int(self._record_bytes * count / len(self._plan.nodes))
        worker_count = min(
            record_bytes // _DISK_PER_AUDIT_WORKER,
            count,
            len(os.sched_getaffinity(0)),
            MAX_WORKER_COUNT,
        )
        growth = min(int(_MEMORY_PER_RECORD_BYTE * record_bytes), _MAX_NODE_MEMORY_GROWTH * count)
        growth += _NEIGHBOR_MEMORY * int(self._neighbor_counts[list(nodes)].sum())
        # Most audit workers start when the nodes have ended.
        memory = max(_NODE_MEMORY * count + growth, _AUDIT_WORKER_MEMORY * worker_count)
        fragment_memory, fragment_disk = map(int, self._fragment_costs[list(nodes)].sum(axis=0))
        memory += _MIRROR_MEMORY * mirror_count + fragment_memory
        memory += estimate_ring_size(len(self._plan.nodes)) if count else 0
        disk = _NODE_DISK[self._payload_mode] * count + _CONTACT_DISK * len(
            self._plan.contacts.start
        )
        disk += _NODE_DISK["virtual"] * mirror_count + mirror_bytes
        disk += fragment_disk + int((1 + _EXPORT_SHARE) * record_bytes + live)
        neighbor_count = int(self._neighbor_counts[list(nodes)].max(initial=0))
        return ResourceEstimate(
            descriptor_count=count_required_descriptors(neighbor_count),
            task_count=2 * (count + mirror_count) + 3,
            min_memory_bytes=_MIN_NODE_MEMORY * count + _MIN_MIRROR_MEMORY * mirror_count,
            expected_memory_bytes=_BASE_MEMORY + _INPUT_ROW_MEMORY * self._input_row_count + memory,
            min_disk_bytes=_MIN_NODE_DISK * (count + mirror_count) + int(backlog),
            expected_disk_bytes=disk,
            restart_disk_bytes=disk + int(live),
        )


def estimate_resources(
    plan: Plan,
    payload_mode: PayloadMode = "real",
    nodes: Sequence[int] | None = None,
    settings: Settings | None = None,
) -> ResourceEstimate:
    """Estimate the peak needs of `nodes` (default: all) as processes on one machine."""
    nodes = range(len(plan.nodes)) if nodes is None else nodes
    return ResourceModel(plan, payload_mode, settings).estimate_nodes(nodes)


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
    if estimate.expected_disk_bytes <= machine.disk_bytes < estimate.restart_disk_bytes:
        result.warnings.append(
            f"{name} has {describe_size(machine.disk_bytes)} of free disk space, and the run may "
            f"need about {describe_size(estimate.restart_disk_bytes)} if its nodes are restarted"
        )
    return result
