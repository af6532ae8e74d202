"""Estimates what a run needs, and compares that with a machine before the run starts.

Only a lower bound refuses a run. The expected use, which is a heuristic, causes a warning.
"""

import os
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Final

import numpy as np

from lighttime.analysis.audit.run_directory import MIN_SIZE_FOR_PROCESSES, TASK_SIZE
from lighttime.analysis.audit.task_pool import MAX_WORKER_COUNT
from lighttime.cluster.local.large_transfers import should_move_on_threads
from lighttime.cluster.local.resources import MIN_TEMPLATE_PROCESS_COUNT, Machine
from lighttime.emulator.descriptors import count_required_descriptors
from lighttime.emulator.heap_template import (
    TEMPLATE_NODE_MEMORY,
    is_heap_template_supported,
    needs_idle_discards,
)
from lighttime.emulator.sync.synchronizer import MAX_STEP_EVENTS
from lighttime.emulator.unpaced_loop import compute_commit_period, compute_retained_limit
from lighttime.plan.arrays import sort_unique
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, SECOND
from lighttime.plan.fragments import BASE_BUNDLE_SIZE, get_fragment_limit
from lighttime.plan.model import FloatArray, Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.protocol.routing.cost_tables import estimate_ring_size
from lighttime.scenario.run_config import PayloadMode, PlanRevision
from lighttime.solvers.traffic_profile import (
    RouteSample,
    count_ranges,
    forecast_storage,
    sample_routes,
)
from lighttime.store.extents import MAX_GROWTH_SIZE

_TIME_STEP_COUNT: Final = 256
_MIN_NODE_DISK: Final = 1_500_000
_MIN_UNRESERVED_NODE_DISK: Final = 250_000  # of an unpaced node without payloads
_MIN_NODE_MEMORY: Final = 3_500_000  # with page tables and other kernel memory
_MIN_MIRROR_MEMORY: Final = 100_000
_MIN_MIRROR_SERVER_MEMORY: Final = 2_000_000
# The rest is fitted to measured runs (journal/resource-estimates.md).
# A payload file over the bytes that are allocated in it. Up to 1.7 was measured.
_MAX_FILE_RATIO: Final = 2
_FILE_RATIO: Final = 1.4  # in a small run, whose nodes all reach their retained limit
# In a large run, this many bytes per second are released during a commit period and a sync.
_MAX_RELEASE_RATE: Final = 4e9
_SYNC_SECONDS: Final = 1.0
# Ledger records per hop: of a range, of a range that no wait merges with others, and of a byte in
# bundles of up to the base size.
_RANGE_RECORDS: Final = 0.8
_TRANSFER_RECORDS: Final = 11.5
_BYTE_RECORDS: Final = 10e-6
# A store reuses released space only after the syncs of the later hops. Each takes as long as this
# many records per node.
_SYNC_RECORD_COUNT: Final = 1000
# Up to this many nodes, the events can outrun the disk until each node is at its retained limit.
_MAX_SMALL_NODE_COUNT: Final = 32
_NODE_DISK: Final = 3_800_000
_UNRESERVED_NODE_DISK: Final = 300_000
_RECORD_DISK: Final = 33  # in the store's ledger, its copy on another host, and the export
_RECORD_LOG_DISK: Final = 25
_MAX_LOG_DISK: Final = 20_000_000  # per node
_CONTACT_DISK: Final = 220  # in the run's input
_LAUNCHER_MEMORY: Final = 150_000_000
_SUPERVISOR_MEMORY: Final = 80_000_000  # with the coordinator
_NODE_MEMORY: Final = 9_500_000
_IDLE_DISCARD_SAVING: Final = 1_000_000  # per node
_MIRROR_MEMORY: Final = 400_000
_NEIGHBOR_MEMORY: Final = 25_000  # per node and neighbor
_RECORD_NODE_MEMORY: Final = 150
_MAX_NODE_MEMORY_GROWTH: Final = 4_000_000
_INPUT_ROW_MEMORY: Final = 600  # per contact or listed submission, while loading
_REVISED_ROW_MEMORY: Final = 400  # per contact of each revision, with its routing tables
_RECORD_EVIDENCE_SIZE: Final = 7.5  # which decides the number of audit workers
_RECORD_AUDIT_MEMORY: Final = 250  # without workers
# Further workers get smaller tasks.
_AUDIT_WORKER_MEMORY: Final = 120_000_000
_MAX_BUSY_WORKER_COUNT: Final = 10
_EXTRA_WORKER_MEMORY: Final = 25_000_000
_IN_PROCESS_NODE_MEMORY: Final = 500_000
_IN_PROCESS_SPARE_MEMORY: Final = 120_000_000  # per node: released and growing payload space
# The memory and disk per fragment that waits at its source, and per distinct header of those.
_FRAGMENT_COSTS: Final = (500, 150)
_HEADER_COSTS: Final = (2200, 400)


@dataclass(frozen=True)
class ResourceEstimate:
    descriptor_count: int  # in the busiest process
    task_count: int  # processes and threads
    min_memory_bytes: int
    expected_memory_bytes: int
    in_process_memory_bytes: int  # expected, with the in-process driver
    min_disk_bytes: int
    expected_disk_bytes: int  # on the sampled routes; a fast disk needs less
    max_disk_bytes: int  # on any routes and any disk


@dataclass(frozen=True)
class PreflightResult:
    problems: list[str] = field(default_factory=list)  # the run cannot fit
    warnings: list[str] = field(default_factory=list)  # the run may not fit


def _count_offered_bytes(flow: Flow, times: IntArray) -> FloatArray:
    counts = flow.count_before(times)
    if flow.submissions:
        return flow.sum_sizes(counts).astype(np.float64)
    return counts.astype(np.float64) * flow.size


def _estimate_backlogs(plan: Plan) -> tuple[FloatArray, FloatArray]:
    """Return each source's least and expected backlog, by time."""
    times = np.linspace(0, plan.end, _TIME_STEP_COUNT + 1).astype(np.int64)
    offered, unexpired, min_unexpired, capacity = np.zeros((4, len(plan.nodes), len(times)))
    max_sizes, min_sizes = np.zeros(len(plan.nodes)), np.full(len(plan.nodes), np.inf)
    for flow in plan.flows:
        node = flow.source.node
        if node == flow.destination.node:
            continue
        max_sizes[node] = max(max_sizes[node], flow.max_size)
        min_size = flow.submissions.sizes.min(initial=flow.size) if flow.submissions else flow.size
        min_sizes[node] = min(min_sizes[node], min_size)
        flow_bytes = _count_offered_bytes(flow, times)
        offered[node] += flow_bytes
        unexpired[node] += flow_bytes - _count_offered_bytes(flow, times - flow.lifetime)
        min_unexpired[node] += flow_bytes - _count_offered_bytes(flow, times - flow.min_lifetime)
    contacts = plan.contacts
    volumes = (contacts.end - contacts.start) / SECOND * contacts.rate / 8
    steps = np.searchsorted(times[:-1], contacts.start)
    np.add.at(capacity, (plan.link_source[contacts.link], steps), volumes)
    budgets = np.array([node.storage_bytes for node in plan.nodes], dtype=np.float64)
    backlog = np.clip(min_unexpired - capacity.cumsum(axis=1), 0, budgets[:, None])
    # Capacity that precedes the traffic is lost, which the lower bound `backlog` ignores.
    surplus = offered - capacity.cumsum(axis=1)
    queue = np.minimum(surplus - np.minimum.accumulate(surplus, axis=1), unexpired)
    open_time = np.bincount(contacts.link, contacts.end - contacts.start, len(plan.link_source))
    queue[plan.link_source[open_time >= plan.end / 2]] = 0  # these sources transmit at once
    # With its reserves, a source can refuse a submission that would fill over half of its budget.
    accepted_sizes = (budgets / 2 - max_sizes).clip(0) / (1 + BUNDLE_STORAGE_OVERHEAD / min_sizes)
    return backlog.clip(max=accepted_sizes[:, None]), np.clip(queue, backlog, budgets[:, None])


def _estimate_fragment_costs(plan: Plan, settings: Settings) -> FloatArray:
    """Return each node's memory and disk for the fragments that wait at it as their source."""
    costs = np.zeros((len(plan.nodes), 2))
    sizes = [get_fragment_limit(settings.max_bundle_size, flow) for flow in plan.flows]
    pairs = [pair for pair in zip(plan.flows, sizes, strict=True) if pair[0].max_size > pair[1]]
    if not pairs:
        return costs
    sources = {flow.source.node for flow, _ in pairs}
    plan = replace(plan, flows=[flow for flow in plan.flows if flow.source.node in sources])
    offered = np.zeros(len(plan.nodes))
    for flow in plan.flows:
        offered[flow.source.node] += flow.count_bytes(plan.end)
    waiting_shares = _estimate_backlogs(plan)[1].max(axis=1) / offered.clip(1)
    for flow, fragment_size in pairs:
        count = waiting_shares[flow.source.node] * flow.count_bytes(plan.end) / fragment_size
        # The submissions of a periodic flow share their headers.
        header_count = count if flow.submissions else min(count, flow.size / fragment_size)
        costs[flow.source.node] += np.dot([count, header_count], [_FRAGMENT_COSTS, _HEADER_COSTS])
    return costs


def _count_records(plan: Plan, settings: Settings, sample: RouteSample) -> float:
    """Return the ledger records of the submissions that `sample` stands for."""
    flow, hop_count = sample.flow, len(sample.links)
    range_count = count_ranges(flow, plan.end, settings)
    interval = flow.interval * flow.count_submissions(plan.end) / range_count
    transfer_count = float((interval / (interval + sample.waits)).sum())
    count = range_count * (_RANGE_RECORDS * hop_count + _TRANSFER_RECORDS * transfer_count)
    scale = max(1, get_fragment_limit(settings.max_bundle_size, flow) / BASE_BUNDLE_SIZE)
    count += _BYTE_RECORDS / scale * hop_count * flow.count_bytes(plan.end)
    return sample.sent_share * count


def _bound_payload_sizes(plan: Plan) -> FloatArray:
    """Return an upper bound on the size of each node's payload file."""
    own, addressed = np.zeros((2, len(plan.nodes)))
    for flow in plan.flows:
        own[flow.source.node] += flow.count_bytes(plan.end)
        addressed[flow.destination.node] += flow.count_bytes(plan.end)
    is_transit = np.array([node.transit for node in plan.nodes])
    budgets = np.array([node.storage_bytes for node in plan.nodes], dtype=np.float64)
    stored = np.minimum(budgets, np.where(is_transit, own.sum(), own + addressed))
    # A node checks its retained limit only between steps.
    step_size = MAX_STEP_EVENTS * max((flow.max_size for flow in plan.flows), default=0)
    allocated = stored + stored.clip(max=step_size) + compute_retained_limit(len(plan.nodes))
    contacts = plan.contacts
    volumes = (contacts.end - contacts.start) / SECOND * contacts.rate / 8
    # A node can receive a bundle repeatedly, so only its contacts bound the bytes that it writes.
    written = own + np.bincount(plan.link_destination[contacts.link], volumes, len(plan.nodes))
    sizes = np.minimum(_MAX_FILE_RATIO * allocated, written) * (stored > 0)
    return np.asarray(sizes + np.minimum(sizes / 2, MAX_GROWTH_SIZE))


def _estimate_payload_sizes(
    plan: Plan, samples: list[RouteSample], record_count: float, queues: FloatArray
) -> FloatArray:
    """Return the size of each node's payload file, and that of its payloads in memory.

    Stores keep the space of their own peak until the run ends, so the peaks of all nodes add up.
    """
    node_count = len(plan.nodes)
    weights, throughputs, peaks = forecast_storage(plan, samples)
    peaks = np.maximum(peaks, queues)
    spare_sizes = np.full(node_count, float(compute_retained_limit(node_count) + MAX_GROWTH_SIZE))
    if node_count > _MAX_SMALL_NODE_COUNT:
        sizes = np.array([item.sent_share * item.flow.count_bytes(plan.end) for item in samples])
        hop_count = sizes @ np.array([len(item.links) for item in samples]) / max(1, sizes.sum())
        share = _SYNC_RECORD_COUNT * hop_count * node_count / max(1, record_count)
        seconds = compute_commit_period(node_count) / SECOND + _SYNC_SECONDS
        share = min(share, _MAX_RELEASE_RATE * seconds / max(1.0, float(weights @ throughputs)))
        file_sizes = peaks + np.minimum(spare_sizes, share * throughputs)
    else:
        file_sizes = _FILE_RATIO * (peaks + spare_sizes)
    totals = weights * np.minimum([file_sizes, peaks + _IN_PROCESS_SPARE_MEMORY], throughputs)
    if node_count > _MAX_SMALL_NODE_COUNT:  # the samples miss most nodes
        totals[:] = totals.mean(axis=1, keepdims=True)
    return np.asarray(totals)


def _estimate_worker_memory(record_count: float) -> float:
    """Return the memory of the audit's worker processes."""
    size = _RECORD_EVIDENCE_SIZE * record_count
    if size < MIN_SIZE_FOR_PROCESSES:
        return 0
    count = min(max(4, size / TASK_SIZE), len(os.sched_getaffinity(0)), MAX_WORKER_COUNT)
    busy_count = min(count, _MAX_BUSY_WORKER_COUNT)
    return _AUDIT_WORKER_MEMORY * busy_count + _EXTRA_WORKER_MEMORY * (count - busy_count)


class ResourceModel:
    """What is computed once for a plan, to estimate the needs of any set of its nodes."""

    def __init__(
        self,
        plan: Plan,
        payload_mode: PayloadMode,
        settings: Settings | None = None,
        is_paced: bool = False,
        revisions: Sequence[PlanRevision] = (),
    ) -> None:
        self._revised_row_count = sum(len(item.contacts.start) for item in revisions)
        self._is_paced = is_paced
        self._has_reserves = is_paced or payload_mode == "real"
        self._plan, settings = plan, settings or Settings()
        is_moving = payload_mode == "real" and not is_paced
        self._has_payload_threads = is_moving and should_move_on_threads(plan, settings)
        self._fragment_costs = _estimate_fragment_costs(plan, settings)
        samples = sample_routes(plan, settings)
        record_count = sum(_count_records(plan, settings, sample) for sample in samples)
        self._node_record_count = record_count / len(plan.nodes)
        listed_count = sum(len(flow.submissions.times) for flow in plan.flows if flow.submissions)
        self._input_row_count = len(plan.contacts.start) + listed_count
        ends = np.sort([plan.link_source, plan.link_destination], axis=0)
        pairs = np.divmod(sort_unique(ends[0] * len(plan.nodes) + ends[1]), len(plan.nodes))
        self._neighbor_counts = np.bincount(np.concatenate(pairs), minlength=len(plan.nodes))
        self._backlogs = np.zeros((len(plan.nodes), 1))
        self._payload_sizes = np.zeros((3, len(plan.nodes)))
        if payload_mode == "real":
            self._backlogs, queues = _estimate_backlogs(plan)
            sizes = _estimate_payload_sizes(plan, samples, record_count, queues.max(axis=1))
            self._payload_sizes = np.vstack([sizes, _bound_payload_sizes(plan)])

    def estimate_nodes(
        self, nodes: Sequence[int], mirror_count: int = 0, witness_count: int = 0
    ) -> ResourceEstimate:
        """Estimate the peak needs of `nodes`, mirrors and witness sessions on one machine."""
        session_count = mirror_count + witness_count
        nodes, count, records = list(nodes), len(nodes), self._node_record_count
        fragment_memory, fragment_disk = self._fragment_costs[nodes].sum(axis=0)
        file_size, stored_size, max_file_size = self._payload_sizes[:, nodes].sum(axis=1)
        base_memory = _LAUNCHER_MEMORY + _INPUT_ROW_MEMORY * self._input_row_count
        base_memory += _REVISED_ROW_MEMORY * self._revised_row_count
        state_memory = fragment_memory + _NEIGHBOR_MEMORY * self._neighbor_counts[nodes].sum()
        state_memory += estimate_ring_size(len(self._plan.nodes)) if count else 0
        discards_pages = count >= MIN_TEMPLATE_PROCESS_COUNT and not self._is_paced
        has_threads = self._has_payload_threads and count == len(self._plan.nodes)
        discards_pages = discards_pages and not has_threads and is_heap_template_supported()
        saved_memory = _IDLE_DISCARD_SAVING if discards_pages and needs_idle_discards(count) else 0
        node_memory: float = TEMPLATE_NODE_MEMORY - saved_memory if discards_pages else _NODE_MEMORY
        node_memory += min(_RECORD_NODE_MEMORY * records, _MAX_NODE_MEMORY_GROWTH)
        replay_memory = _SUPERVISOR_MEMORY + node_memory * count + _MIRROR_MEMORY * session_count
        min_node_memory = _MIN_NODE_MEMORY - saved_memory
        worker_memory = _estimate_worker_memory(records * count)
        audit_memory = worker_memory or _RECORD_AUDIT_MEMORY * records * count
        # Node processes end before the audit, whereas the in-process driver keeps its heap.
        memory = base_memory + max(replay_memory + state_memory, audit_memory)
        heap_size = _IN_PROCESS_NODE_MEMORY * count + state_memory + stored_size

        backlog = self._backlogs[nodes].sum(axis=0).max()
        payload_size = max(backlog, min(file_size, max_file_size))
        min_node_disk = _MIN_NODE_DISK if self._has_reserves else _MIN_UNRESERVED_NODE_DISK
        node_disk: float = _NODE_DISK if self._has_reserves else _UNRESERVED_NODE_DISK
        node_disk += _RECORD_DISK * records
        node_disk += min(_RECORD_LOG_DISK * records, _MAX_LOG_DISK)
        disk = node_disk * (count + mirror_count) + fragment_disk + payload_size
        disk += _CONTACT_DISK * (len(self._plan.contacts.start) + self._revised_row_count)
        neighbor_count = int(self._neighbor_counts[nodes].max(initial=0))
        return ResourceEstimate(
            descriptor_count=count_required_descriptors(neighbor_count),
            task_count=2 * (count + session_count) + 3,
            min_memory_bytes=min_node_memory * count
            + _MIN_MIRROR_MEMORY * session_count
            + _MIN_MIRROR_SERVER_MEMORY * bool(session_count),
            expected_memory_bytes=int(memory),
            in_process_memory_bytes=int(
                base_memory + _SUPERVISOR_MEMORY + heap_size + audit_memory
            ),
            min_disk_bytes=min_node_disk * (count + mirror_count) + int(backlog),
            expected_disk_bytes=int(disk),
            max_disk_bytes=int(disk + max_file_size - payload_size),
        )


def estimate_resources(
    plan: Plan,
    payload_mode: PayloadMode = "real",
    nodes: Sequence[int] | None = None,
    settings: Settings | None = None,
    revisions: Sequence[PlanRevision] = (),
) -> ResourceEstimate:
    """Estimate the peak needs of `nodes` (default: all) as processes on one machine."""
    nodes = range(len(plan.nodes)) if nodes is None else nodes
    return ResourceModel(plan, payload_mode, settings, revisions=revisions).estimate_nodes(nodes)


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
            f"{estimate.task_count}; raise `ulimit -Hu`, the cgroup's pids.max, kernel.pid_max or "
            "kernel.threads-max, or use --in-process or --hosts"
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
