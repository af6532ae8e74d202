"""Reserves a path for each submission of a sparse forecast (journal/reservations.md)."""

import math
from collections import Counter, defaultdict
from dataclasses import replace
from itertools import pairwise
from typing import Final

import numpy as np

from lighttime.plan.constants import BULK, BUNDLE_HEADER_SIZE, BUNDLE_STORAGE_OVERHEAD, EXPEDITED
from lighttime.plan.fragments import choose_fragment_size, compute_charge
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.custody.classes import get_traffic_class
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.resources import AIRTIME_FACTOR, Margins, Resources, Submission, Transfer
from lighttime.solvers.route_samples import limit_fragment_sizes

# A round's time follows submissions times links, and the number of windows.
_MAX_ROUND_SIZE: Final = 200_000
_MAX_WINDOW_COUNT: Final = 40_000
_MAX_SUBMISSION_COUNT: Final = 2000
_MAX_ROUND_COUNT: Final = 8
_MAX_FAILURE_COUNT: Final = 32  # in one round; with more, the plan counts as overloaded
# The best round may leave this many submissions to late binding.
_MAX_UNRESERVED_COUNT: Final = 3
# A submission that has not fitted in this many rounds also precedes the expedited ones.
_PRECEDENCE_FAILURE_COUNT: Final = 2
# A submission takes the first whose path meets its due time, or else the first that has a path.
_MARGINS: Final = (
    Margins(True, False),
    Margins(False, False),
    Margins(False, False, 1e-2),
    Margins(False, False, 1e-2, False),
)
_SPANNING_MARGINS: Final = Margins(False, False, 1e-2, needs_one_window=False)
# For a submission whose paths with time for repairs are all late. That fallback is not reserved.
_NO_REPAIR_MARGINS: Final = Margins(False, False, math.inf)
_CHEAPEST_MARGINS: Final = Margins(needs_prompt_report=False)

_Paths = dict[Submission, list[Transfer]]


def build_reservation_table(
    plan: Plan, settings: Settings, tables: dict[str, IntArray], search: RouteSearch
) -> dict[str, IntArray] | None:
    """Return no table if the cheapest routes fit, "reservations" if other paths do, or else None.

    Its fields are node, stream, sequence number, earlier hops, next hop, release time, due time,
    end of the contact, and arrival at the destination.
    """
    if search.windows.shape[1] > _MAX_WINDOW_COUNT or plan.policies:
        return None
    count = sum(flow.count_submissions(plan.end) for flow in plan.flows)
    if (
        not 0 < count <= _MAX_SUBMISSION_COUNT
        or count * len(plan.link_source) > _MAX_ROUND_SIZE
        or any(flow.green_size for flow in plan.flows)
    ):
        return None
    plan = replace(plan, flows=limit_fragment_sizes(plan, settings, tables))
    planner = _Planner(plan, settings, search, tables["hop_costs"].tolist())
    submissions = list(planner.cheapest_routes)
    failure_counts: Counter[Submission] = Counter()
    best: tuple[Resources, _Paths] | None = None
    min_failure_count = _MAX_UNRESERVED_COUNT + 1
    # Round 0 tries the cheapest routes. After round 1, submissions that did not fit go first.
    for round_index in range(_MAX_ROUND_COUNT):
        submissions.sort(
            key=lambda item: (
                item.priority != EXPEDITED and failure_counts[item] < _PRECEDENCE_FAILURE_COUNT,
                -failure_counts[item],
                -item.priority,
                planner.due_times[item],
            )
        )
        resources = Resources(plan, settings, search.windows)
        max_failure_count = _MAX_FAILURE_COUNT if round_index else 0
        paths = planner.reserve_paths(resources, submissions, max_failure_count, not round_index)
        failures = [submission for submission in submissions if submission not in paths]
        if not round_index and not failures:
            return {}
        if round_index:
            failure_counts.update(failures)
            if len(failures) < min_failure_count:
                best, min_failure_count = (resources, paths), len(failures)
        # These did not fit even ahead of all others, so another round would not help them.
        is_final = all(failure_counts[item] > _PRECEDENCE_FAILURE_COUNT for item in failures)
        if is_final or (round_index and len(failures) > _MAX_FAILURE_COUNT):
            break
    if not best or not best[1]:
        best = planner.reserve_all_paths(submissions)
        return best and {"reservations": _tabulate_paths(*best)}
    # For late paths, try several windows, then no airtime margin, and then no time for repairs.
    for factor, may_omit_repairs in ((AIRTIME_FACTOR, False), (1, False), (AIRTIME_FACTOR, True)):
        if late_count := planner.count_late(best[1]):
            resources = Resources(plan, settings, search.windows, airtime_factor=factor)
            paths = planner.reserve_paths(
                resources, submissions, may_span=True, may_omit_repairs=may_omit_repairs
            )
            if paths.keys() >= best[1].keys() and planner.count_late(paths) < late_count:
                best = resources, paths
    _reserve_spanning_paths(*best, submissions)
    if len(best[1]) < len(submissions):
        # Unreserved submissions are sent after reserved ones, even if only a margin excluded them.
        best = planner.reserve_all_paths(submissions) or best
    if _favors_minority(best[1], submissions):
        return None
    return {"reservations": _tabulate_paths(*best)}


def _favors_minority(paths: _Paths, submissions: list[Submission]) -> bool:
    """Return whether `paths` would put under half of a priority's bytes ahead of the others."""
    sizes: Counter[tuple[int, bool]] = Counter()
    for item in submissions:
        sizes[item.priority, item in paths] += item.size
    return any(sizes[item.priority, True] < sizes[item.priority, False] for item in paths)


def _reserve_spanning_paths(
    resources: Resources, paths: _Paths, submissions: list[Submission]
) -> None:
    """Add to `paths` the other `submissions` that fit if a hop may use several windows."""
    for item in submissions:
        if item not in paths and (path := resources.find_path(item, _SPANNING_MARGINS, None)):
            paths[item] = path
            resources.reserve_path(item, path)


def _list_submissions(plan: Plan, settings: Settings) -> list[Submission]:
    submissions = []
    for stream, flow in enumerate(plan.flows):
        nodes = flow.source.node, flow.destination.node
        for sequence in range(flow.count_submissions(plan.end)):
            size, lifetime = flow.get_size(sequence), flow.get_lifetime(sequence)
            fragment_size = choose_fragment_size(
                plan, settings.max_bundle_size, flow.bundle_source.node, nodes[1], size
            )
            properties = (
                size + BUNDLE_HEADER_SIZE * max(1, -(-size // fragment_size)),
                compute_charge(size, fragment_size),
                min(size, fragment_size) + BUNDLE_STORAGE_OVERHEAD,
                get_traffic_class(nodes[1], flow.priority, lifetime, plan.end),
            )
            created = flow.get_time(sequence)
            time, deadline = max(0, created), min(plan.end, created + lifetime)
            submissions.append(
                Submission(stream, sequence, *nodes, flow.priority, time, deadline, *properties)
            )
    return submissions


class _Planner:
    def __init__(
        self, plan: Plan, settings: Settings, search: RouteSearch, hop_costs: list[int]
    ) -> None:
        self._plan, self._settings, self._windows = plan, settings, search.windows
        # The next hop by node, for each submission that has a timely route.
        self.cheapest_routes: dict[Submission, dict[int, int]] = {}
        self.due_times: dict[Submission, int] = {}
        for item in _list_submissions(plan, settings):
            hop_cost = hop_costs[item.priority == EXPEDITED]
            arrival, windows = search.find_route(
                item.source, item.destination, item.time, hop_cost=hop_cost, deadline=item.deadline
            )
            if windows:
                nodes = [item.source, *map(search.get_receiver, windows)]
                self.cheapest_routes[item] = dict(pairwise(nodes))
                flow = plan.flows[item.stream]
                latency = flow.get_deadlines(np.array([item.sequence])).item(0)
                due_time = min(flow.get_time(item.sequence) + latency, item.deadline)
                # A deadline that even the cheapest route misses gives no precedence.
                self.due_times[item] = due_time if arrival <= due_time else item.deadline

    def count_late(self, paths: _Paths) -> int:
        return sum(path[-1].arrival > self.due_times[item] for item, path in paths.items())

    def reserve_all_paths(self, submissions: list[Submission]) -> tuple[Resources, _Paths] | None:
        """Return a schedule of all `submissions` in which a hop may take several windows."""
        submissions = sorted(submissions, key=lambda item: (-item.priority, self.due_times[item]))
        for factor in (AIRTIME_FACTOR, 1):
            resources = Resources(self._plan, self._settings, self._windows, airtime_factor=factor)
            paths = self.reserve_paths(resources, submissions, max_failure_count=0, may_span=True)
            if len(paths) == len(submissions):
                return resources, paths
        return None

    def reserve_paths(
        self,
        resources: Resources,
        submissions: list[Submission],
        max_failure_count: int = _MAX_FAILURE_COUNT,
        is_cheapest: bool = False,
        may_span: bool = False,
        may_omit_repairs: bool = False,
    ) -> _Paths:
        """Return the paths of those of `submissions` that fit, reserved in their order.

        With `is_cheapest`, only the cheapest routes count.
        With `may_span`, a hop takes several windows if only that meets the due time.
        With `may_omit_repairs`, only the first transmission must meet it, if nothing else does.
        """
        stores = resources.stores
        # A refusal is final, so earlier paths must leave space for each submission at its source.
        for item in submissions:
            stores[item.source].add_charge(item.time, item.time + 1, item.charge)
        paths: _Paths = {}
        for count, item in enumerate(submissions, 1):
            stores[item.source].add_charge(item.time, item.time + 1, -item.charge)
            if is_cheapest:
                path = resources.find_path(item, _CHEAPEST_MARGINS, self.cheapest_routes[item])
            else:
                path = self._find_path(resources, item, may_span, may_omit_repairs)
            if path:
                paths[item] = path
                resources.reserve_path(item, path)
            elif count - len(paths) > max_failure_count:
                break
        return paths

    def _find_path(
        self, resources: Resources, submission: Submission, may_span: bool, may_omit_repairs: bool
    ) -> list[Transfer]:
        late_path: list[Transfer] = []  # with the strictest margins, if none meets the due time
        for margins in (*_MARGINS, _SPANNING_MARGINS) if may_span else _MARGINS:
            path = resources.find_path(submission, margins, None)
            if path and path[-1].arrival <= self.due_times[submission]:
                return path
            late_path = late_path or path
        if late_path and may_omit_repairs:
            path = resources.find_path(submission, _NO_REPAIR_MARGINS, None)
            if path and path[-1].arrival <= self.due_times[submission]:
                return path
        return late_path


def _tabulate_paths(resources: Resources, paths: _Paths) -> IntArray:
    """Release each transfer once its receiver has space, and it would preempt no reserved airtime.

    Expedited submissions never wait.
    """
    bulk_ends: dict[tuple[int, int], list[int]] = defaultdict(list)
    for item, path in paths.items():
        for transfer in path if item.priority == BULK else []:
            bulk_ends[transfer.sender, transfer.receiver].append(transfer.end)
    rows = []
    for item, path in paths.items():
        time = 0 if item.priority == EXPEDITED else item.time
        for depth, transfer in enumerate(path):
            if item.priority != EXPEDITED:
                store = resources.stores[transfer.receiver]
                intervals = store.list_free_intervals(item, True)
                starts = [start for start, end in intervals if start < transfer.start <= end]
                time = max(time, min(starts, default=transfer.start))
                ends = bulk_ends[transfer.sender, transfer.receiver]
                if item.priority > BULK and any(time < end <= transfer.start for end in ends):
                    time = transfer.start
                store.add_charge(time, transfer.start, item.charge)
            key = transfer.sender, item.stream, item.sequence, depth
            times = time, transfer.due_time, transfer.contact_end, path[-1].arrival
            rows.append((*key, transfer.receiver, *times))
    return np.array(sorted(rows), dtype=np.int64).T.copy()
