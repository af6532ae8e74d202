"""The checks of a backlog against the storage budgets."""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator
from dataclasses import replace
from functools import partial
from heapq import merge
from itertools import chain, repeat

import numpy as np
from msgspec import structs

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, UNLIMITED
from lighttime.plan.fragments import (
    MIN_FRAGMENT_SIZE,
    choose_fragment_size,
    get_endpoint_capacity,
    measure_fragments,
)
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.scenario.model import Scenario


def _measure_fragments(
    plan: Plan, settings: Settings, flow: Flow, sizes: IntArray
) -> tuple[IntArray, IntArray]:
    nodes = flow.bundle_source.node, flow.destination.node
    choose_size = partial(choose_fragment_size, plan, settings.max_bundle_size, *nodes)
    return measure_fragments(flow, sizes, get_endpoint_capacity(plan, *nodes), choose_size)


def measure_charges(plan: Plan, settings: Settings, flow: Flow, sizes: IntArray) -> IntArray:
    """Return the storage that submissions of `flow` with these `sizes` take."""
    return _measure_fragments(plan, settings, flow, sizes)[1]


def measure_largest_charges(
    plan: Plan, settings: Settings, flow: Flow, sizes: IntArray
) -> IntArray:
    """Return the charge of the largest bundle of each submission of `flow` with these `sizes`."""
    fragment_sizes, _ = _measure_fragments(plan, settings, flow, sizes)
    return np.minimum(sizes, fragment_sizes) + BUNDLE_STORAGE_OVERHEAD


class _BacklogStorage:
    """The free storage of each node with a backlog for other nodes, and its bundles' charges."""

    def __init__(self, plan: Plan, settings: Settings) -> None:
        self._plan = plan
        self.flows: dict[int, list[Flow]] = defaultdict(list)
        self.free_sizes: dict[int, int] = {}
        self.min_charges: dict[int, int] = {}
        self.max_charges: dict[int, int] = {}
        self.min_row_charges: dict[int, int] = {}  # the least of the rows' largest bundles
        self._fragments: dict[int, list[tuple[IntArray, IntArray]]] = defaultdict(list)
        for flow in plan.flows:
            node = flow.source.node
            if not (flow.is_backlog and flow.submissions) or node == flow.destination.node:
                continue
            sizes = flow.submissions.sizes
            if not len(sizes):
                continue
            self.flows[node].append(flow)
            fragment_sizes, charges = _measure_fragments(plan, settings, flow, sizes)
            free_size = self.free_sizes.get(node, plan.nodes[node].bundle_capacity)
            self.free_sizes[node] = free_size - int(charges.sum())
            self._fragments[node].append((sizes, fragment_sizes))
            row_charges = np.minimum(sizes, fragment_sizes) + BUNDLE_STORAGE_OVERHEAD
            largest, least = int(row_charges.max()), int(row_charges.min())
            self.min_row_charges[node] = min(least, self.min_row_charges.get(node, least))
            smallest = int(((sizes - 1) % fragment_sizes + 1).min()) + BUNDLE_STORAGE_OVERHEAD
            self.max_charges[node] = max(largest, self.max_charges.get(node, 0))
            self.min_charges[node] = min(smallest, self.min_charges.get(node, smallest))

    def find_blocked_nodes(self, charges: dict[int, int], receivers: Container[int]) -> set[int]:
        """Return the nodes whose neighbors in `receivers` are blocked and lack `charges`."""
        neighbors = {
            node: [peer for peer in self._list_receivers(node) if peer in receivers]
            for node in self.flows
        }
        blocked = {
            node
            for node, peers in neighbors.items()
            if peers and all(self.free_sizes.get(peer, UNLIMITED) < charges[node] for peer in peers)
        }
        while unblocked := {node for node in blocked if not blocked.issuperset(neighbors[node])}:
            blocked -= unblocked
        return blocked

    def find_unexpiring_nodes(self) -> set[int]:
        return {
            node
            for node, flows in self.flows.items()
            if min(flow.first_expiry for flow in flows) >= self._plan.end
        }

    def find_deadlocked_nodes(self) -> set[int]:
        """Return the nodes at which no bundle can move or expire."""
        nodes = self.find_unexpiring_nodes()
        charges = {node: charge * (node in nodes) for node, charge in self.min_charges.items()}
        return self.find_blocked_nodes(charges, range(len(self._plan.nodes)))

    def find_undeliverable_nodes(self) -> set[int]:
        """Return unexpiring nodes that are linked only to each other, if no row of theirs can move.

        Each row then has a bundle that exceeds the free storage of all of them together.
        """
        nodes = self.find_unexpiring_nodes()
        closed = nodes & self.find_blocked_nodes(self.min_row_charges, range(len(self._plan.nodes)))
        neighbors = {node: self._plan.get_neighbors(node) for node in closed}
        while opened := {node for node in closed if not closed.issuperset(neighbors[node])}:
            closed -= opened
        free_size = sum(self.free_sizes[node] for node in closed)
        return closed if all(self.min_row_charges[node] > free_size for node in closed) else set()

    def measure_exchange_space(self, nodes: set[int]) -> int:
        """Return the least free storage that one of `nodes` has together with a receiver."""
        return min(
            self.free_sizes[node] + self.free_sizes[peer]
            for node in nodes
            for peer in nodes.intersection(self._list_receivers(node))
        )

    def find_eviction_charge(self, node: int, size: int) -> int:
        """Return the least charge such that the bundles of `node` up to it take `size` bytes."""
        sizes, fragment_sizes = np.hstack(self._fragments[node])
        counts, last_sizes = np.divmod(sizes - 1, fragment_sizes)
        charges = np.append(np.minimum(sizes, fragment_sizes), last_sizes + 1)
        charges += BUNDLE_STORAGE_OVERHEAD
        order = charges.argsort()
        totals = (charges * np.append(counts, np.ones_like(counts)))[order].cumsum()
        return int(charges[order].take(totals.searchsorted(size), mode="clip"))

    def _list_receivers(self, node: int) -> list[int]:
        plan = self._plan
        destinations = {flow.destination.node for flow in self.flows[node]}
        peers = [plan.link_destination.item(link) for link in plan.get_outbound_links(node)]
        return [peer for peer in peers if plan.nodes[peer].transit or peer in destinations]


def _count_leading_rows(flows: list[Flow], size: int) -> Counter[str]:
    """Return, by flow name, how many rows an eviction serves first to deliver `size` bytes."""
    rows = merge(
        *(
            zip(
                repeat(-flow.priority),
                flow.submissions.times,
                repeat(index),
                flow.submissions.sizes,
            )
            for index, flow in enumerate(flows)
            if flow.submissions
        )
    )
    counts: Counter[str] = Counter()
    for _, _, index, row_size in rows:
        counts[flows[index].name] += 1
        size -= row_size
        if size <= 0:
            break
    return counts


def _find_first_request(flows: list[Flow]) -> tuple[int, int]:
    """Return the node and the size of the row that an eviction serves first."""
    *_, node, size = min(
        (-flow.priority, rows.times.item(0), index, flow.source.node, rows.sizes.item(0))
        for index, flow in enumerate(flows)
        if (rows := flow.submissions)
    )
    return node, size


def _choose_candidate(default: Plan, candidates: Iterable[tuple[float, Plan]]) -> Plan:
    """Return the first plan with space for two fragments, or else the most above one fragment."""
    best_plan, best_ratio = default, 1.0
    for ratio, candidate in candidates:
        if ratio >= 2:
            return candidate
        if ratio > best_ratio:
            best_plan, best_ratio = candidate, ratio
    return best_plan


def fragment_blocked_backlogs(scenario: Scenario, plan: Plan, settings: Settings) -> Plan:
    """Return `plan` with small fragments for the first rows of backlogs that block each other.

    The delivery of those rows frees space for a whole bundle at each node. Until then, one of two
    neighbors has space for the next fragment if both together have space for two.
    """
    storage = _BacklogStorage(plan, settings)
    # The links of a third node without a backlog may end before an eviction can use them.
    blocked = storage.find_blocked_nodes(storage.max_charges, storage.flows)
    if not blocked:
        return plan
    max_size = max(storage.max_charges[node] for node in blocked) - BUNDLE_STORAGE_OVERHEAD
    row_counts: Counter[str] = Counter()
    for node in blocked:
        row_counts += _count_leading_rows(storage.flows[node], max_size)
    requester, row_size = _find_first_request(
        [flow for flow in plan.flows if row_counts[flow.name]]
    )

    def list_candidates(nodes: set[int], whole_size: int) -> Iterator[tuple[float, Plan]]:
        """Yield plans that fragment at `nodes`, each after its free storage per fragment."""
        divisor = 2
        while (size := -(-whole_size // divisor)) >= MIN_FRAGMENT_SIZE:
            flows = [
                structs.replace(flow, leading_row_count=count, leading_fragment_size=size)
                if flow.source.node in nodes and (count := row_counts[flow.name])
                else flow
                for flow in plan.flows
            ]
            candidate = replace(plan, flows=flows)
            if check_backlog_storage(scenario, candidate, settings):
                return
            storage = _BacklogStorage(candidate, settings)
            charges = [storage.find_eviction_charge(node, row_size) for node in blocked - nodes]
            charge = max([size + BUNDLE_STORAGE_OVERHEAD, *charges])
            yield storage.measure_exchange_space(blocked) / charge, candidate
            divisor += 1 + divisor // 4

    best_plan = _choose_candidate(plan, list_candidates(blocked, max_size))
    best_storage = _BacklogStorage(best_plan, settings)
    # The remaining candidates can deadlock undetected, so deadlocked nodes remain refused.
    if best_storage.find_deadlocked_nodes() or not best_storage.find_undeliverable_nodes():
        return best_plan
    # Equal fragments of the first request take less overhead, and none at its neighbors still less.
    candidates = chain(list_candidates(blocked, row_size), list_candidates({requester}, row_size))
    return _choose_candidate(best_plan, candidates)


def choose_backlog_fragments(scenario: Scenario, plan: Plan, settings: Settings) -> Plan:
    """Return `plan` with the backlog's fragments, and less overhead if a check would refuse it."""
    backlog_flows = [flow for flow in plan.flows if flow.is_backlog]
    sources = {flow.bundle_source.node for flow in backlog_flows}

    def build_candidate(count: int) -> Plan:
        limits = tuple(count if node in sources else UNLIMITED for node in range(len(plan.nodes)))
        return fragment_blocked_backlogs(
            scenario, replace(plan, fragment_count_limits=limits), settings
        )

    def is_refused(candidate: Plan) -> bool:
        checks = (check_backlog_storage, check_backlog_deadlock)
        return any(check(scenario, candidate, settings) for check in checks)

    candidate = build_candidate(UNLIMITED)
    if is_refused(candidate):
        candidate, count = build_candidate(1), 2
        max_count = max(flow.max_size for flow in backlog_flows) // MIN_FRAGMENT_SIZE
        while count <= max_count and not is_refused(next_candidate := build_candidate(count)):
            candidate, count = next_candidate, 2 * count
    return candidate


def check_backlog_deadlock(scenario: Scenario, plan: Plan, settings: Settings) -> list[str]:
    """Return a problem for each node of a group in which no row could ever leave or expire."""
    storage = _BacklogStorage(plan, settings)
    causes = {
        node: f"each row has a bundle of {describe_size(storage.min_row_charges[node])} or more, "
        "and the backlogs leave this node and its neighbors less free storage in total"
        for node in storage.find_undeliverable_nodes()
    }
    for node in storage.find_deadlocked_nodes():
        causes[node] = (
            f"its smallest bundle needs {describe_size(storage.min_charges[node])}, and the "
            "backlogs of its neighbors leave them less free storage"
        )
    problems = []
    for node, cause in sorted(causes.items()):
        flows = storage.flows[node]
        location = scenario.flow_locations.get(flows[0].name, scenario.name)
        if scenario.backlog_lines:
            location += f":{max(scenario.backlog_lines[flow.name].max() for flow in flows)}"
        problems.append(
            f"{location}: the backlog at {plan.nodes[node].name!r} can never leave: {cause}; "
            "enlarge a store or remove rows"
        )
    return problems


def check_backlog_storage(scenario: Scenario, plan: Plan, settings: Settings) -> list[str]:
    """Return a problem for each node whose backlog exceeds its budget in a run's `plan`."""
    flows_by_node = defaultdict(list)
    for flow in plan.flows:
        if flow.is_backlog and flow.submissions:
            flows_by_node[flow.source.node].append((flow, flow.submissions.sizes))
    problems = []
    for index, flows in flows_by_node.items():
        node = plan.nodes[index]
        charges = np.concatenate([measure_charges(plan, settings, *item) for item in flows])
        if (excess := int(charges.sum()) - node.bundle_capacity) <= 0:
            continue
        location = scenario.flow_locations.get(flows[0][0].name, scenario.name)
        if scenario.backlog_lines:
            lines = np.concatenate([scenario.backlog_lines[flow.name] for flow, _ in flows])
            order = lines.argsort()
            row = order[charges[order].cumsum().searchsorted(node.bundle_capacity, "right")]
            location += f":{lines[row]}"
        problems.append(
            f"{location}: the backlog at {node.name!r} exceeds its storage of "
            f"{describe_size(node.storage_bytes)} from this row on, by {describe_size(excess)} in "
            "total with bundle headers and input buffers"
        )
    return problems
