"""Reserves a path for each submission of a sparse forecast (journal/reservations.md)."""

import math
from collections import Counter, defaultdict, deque
from dataclasses import replace
from itertools import groupby, pairwise
from operator import attrgetter
from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import BULK, BUNDLE_HEADER_SIZE, BUNDLE_STORAGE_OVERHEAD, EXPEDITED
from lighttime.plan.flow_table import get_flow_table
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
_MAX_ROUND_COUNT: Final = 7
# The best round may leave this many submissions to late binding.
_MAX_UNRESERVED_COUNT: Final = 3
# A submission that has not fitted in this many rounds also precedes the expedited ones.
_PRECEDENCE_FAILURE_COUNT: Final = 2
# A schedule gives up its margins for one with 1/n of its late paths.
_MIN_LATENESS_GAIN: Final = 2
_ONE_WINDOW_MARGINS: Final = (
    Margins(True, False),
    Margins(False, False),
    Margins(False, False, 1e-2),
    Margins(False, False, 1e-2, False),
)
_SPANNING_MARGINS: Final = Margins(False, False, 1e-2, needs_one_window=False)
_NO_REPAIR_MARGINS: Final = _SPANNING_MARGINS._replace(failure_probability=math.inf)
_CHEAPEST_MARGINS: Final = Margins(needs_prompt_report=False)

_Paths = dict[Submission, list[Transfer]]


class _Strategy(NamedTuple):
    # A submission takes the first whose path meets its due time, or else the first that has a path.
    margins: tuple[Margins, ...]
    airtime_factor: float
    orders_by_expiry: bool = False  # instead of by due time
    # A submission may omit the time for repairs to meet its due time. If it is still late, it is
    # reserved after the others of its priority.
    favors_due_times: bool = False
    max_failure_count: int = 32  # in one round; with more, the plan counts as overloaded
    max_search_count: int = _MAX_SUBMISSION_COUNT  # submissions times rounds; limits the time


_ONE_WINDOW: Final = _Strategy(
    _ONE_WINDOW_MARGINS, AIRTIME_FACTOR, max_search_count=_MAX_ROUND_COUNT * _MAX_SUBMISSION_COUNT
)
# Without a margin, only one round runs: a schedule that needs more tolerates no lost pass.
_SPANNING_STRATEGIES: Final = (
    _Strategy((_SPANNING_MARGINS,), AIRTIME_FACTOR, orders_by_expiry=True, max_failure_count=8),
    _Strategy((_SPANNING_MARGINS,), 1.1, orders_by_expiry=True, max_failure_count=8),
    _Strategy((*_ONE_WINDOW_MARGINS, _SPANNING_MARGINS), 1, max_failure_count=0),
    _Strategy((_SPANNING_MARGINS,), 1, orders_by_expiry=True, max_failure_count=0),
)
_TIMELY: Final = _Strategy((_SPANNING_MARGINS,), 1, favors_due_times=True)


class _Schedule(NamedTuple):
    resources: Resources
    paths: _Paths


def build_reservation_table(
    plan: Plan,
    settings: Settings,
    tables: dict[str, IntArray],
    search: RouteSearch,
    is_required: bool = False,
) -> dict[str, IntArray] | None:
    """Return "reservations" if paths fit, or else None; unless `is_required`, no table if the
    cheapest routes fit.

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
    # Deadlines may order the submissions only if each of them then has a path.
    for uses_deadlines in (True, False) if get_flow_table(plan).deadline_streams else (False,):
        planner = _Planner(plan, settings, search, tables["hop_costs"].tolist(), uses_deadlines)
        if not (is_required and planner.due_times) and planner.fits_cheapest_routes():
            return {}
        best = _search_best_schedule(planner)
        if len(best.paths) == len(planner.due_times):
            break
    if not best.paths or _favors_minority(best.paths, list(planner.due_times)):
        return None
    return {"reservations": _tabulate_paths(*best)}


def _search_best_schedule(planner: "_Planner") -> _Schedule:
    submissions = list(planner.due_times)
    best = planner.search_schedule(_ONE_WINDOW)
    if len(best.paths) < len(submissions) - _MAX_UNRESERVED_COUNT:
        best.paths.clear()
    elif best.paths:
        _reserve_spanning_paths(*best, planner.sort_submissions(_ONE_WINDOW, Counter()))
    # Unreserved submissions are sent after reserved ones, even if only a margin excluded them.
    for strategy in _SPANNING_STRATEGIES:
        if len(best.paths) < len(submissions):
            other = planner.search_schedule(strategy)
            best = other if len(other.paths) == len(submissions) else best
    if len(best.paths) == len(submissions) and (late_count := planner.count_late(best.paths)):
        max_count = late_count // _MIN_LATENESS_GAIN
        other = planner.search_schedule(_TIMELY, max_count)
        if len(other.paths) == len(submissions) and planner.count_late(other.paths) <= max_count:
            best = other
    return best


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
        self,
        plan: Plan,
        settings: Settings,
        search: RouteSearch,
        hop_costs: list[int],
        uses_deadlines: bool,
    ) -> None:
        self._plan, self._settings, self._windows = plan, settings, search.windows
        # The next hop by node, for each submission that has a timely route.
        self._cheapest_routes: dict[Submission, dict[int, int]] = {}
        self.due_times: dict[Submission, int] = {}
        for item in _list_submissions(plan, settings):
            hop_cost = hop_costs[item.priority == EXPEDITED]
            arrival, windows = search.find_route(
                item.source, item.destination, item.time, hop_cost=hop_cost, deadline=item.deadline
            )
            if windows:
                nodes = [item.source, *map(search.get_receiver, windows)]
                self._cheapest_routes[item] = dict(pairwise(nodes))
                flow = plan.flows[item.stream]
                latency = flow.get_deadlines(np.array([item.sequence])).item(0)
                due_time = min(flow.get_time(item.sequence) + latency, item.deadline)
                # A deadline that even the cheapest route misses gives no precedence.
                is_timely = uses_deadlines and arrival <= due_time
                self.due_times[item] = due_time if is_timely else item.deadline

    def count_late(self, paths: _Paths) -> int:
        return sum(path[-1].arrival > self.due_times[item] for item, path in paths.items())

    def fits_cheapest_routes(self) -> bool:
        resources = self._create_resources(AIRTIME_FACTOR)
        for item in self.sort_submissions(_ONE_WINDOW, Counter()):
            resources.stores[item.source].add_charge(item.time, item.time + 1, -item.charge)
            path = resources.find_path(item, _CHEAPEST_MARGINS, self._cheapest_routes[item])
            if not path:
                return False
            resources.reserve_path(item, path)
        return True

    def sort_submissions(
        self, strategy: _Strategy, failure_counts: Counter[Submission]
    ) -> list[Submission]:
        return sorted(
            self.due_times,
            key=lambda item: (
                item.priority != EXPEDITED and failure_counts[item] < _PRECEDENCE_FAILURE_COUNT,
                -failure_counts[item],
                -item.priority,
                item.deadline if strategy.orders_by_expiry else 0,
                self.due_times[item],
            ),
        )

    def search_schedule(self, strategy: _Strategy, max_late_count: float = math.inf) -> _Schedule:
        """Return the round with the most paths. Submissions that did not fit go first in the next.

        One that did not fit after its deferral first returns to its own rank.
        The search ends early once a round has over `max_late_count` late paths.
        """
        failure_counts: Counter[Submission] = Counter()
        deferrable = set(self.due_times if strategy.favors_due_times else ())
        best = _Schedule(self._create_resources(strategy.airtime_factor), {})
        for _ in range(min(_MAX_ROUND_COUNT, strategy.max_search_count // len(self.due_times))):
            submissions = self.sort_submissions(strategy, failure_counts)
            schedule, deferred = self._reserve_paths(strategy, submissions, deferrable)
            if len(schedule.paths) > len(best.paths):
                best = schedule
            failures = self.due_times.keys() - schedule.paths.keys()
            failure_counts.update(failures - deferred)
            deferrable -= failures
            if (
                # These did not fit even ahead of all others, so another round would not help them.
                all(failure_counts[item] > _PRECEDENCE_FAILURE_COUNT for item in failures)
                or len(failures) > strategy.max_failure_count
                or self.count_late(schedule.paths) > max_late_count
            ):
                break
        return best

    def _create_resources(self, airtime_factor: float) -> Resources:
        resources = Resources(self._plan, self._settings, self._windows, airtime_factor)
        # A refusal is final, so earlier paths must leave space for each submission at its source.
        for item in self.due_times:
            resources.stores[item.source].add_charge(item.time, item.time + 1, item.charge)
        return resources

    def _reserve_paths(
        self, strategy: _Strategy, submissions: list[Submission], deferrable: set[Submission]
    ) -> tuple[_Schedule, set[Submission]]:
        """Reserve `submissions` in their order. Also return the deferred ones of `deferrable`."""
        resources = self._create_resources(strategy.airtime_factor)
        schedule, failure_count = _Schedule(resources, {}), 0
        deferred: set[Submission] = set()
        for _, group in groupby(submissions, attrgetter("priority")):
            pending = deque(group)
            while pending and failure_count <= strategy.max_failure_count:
                item = pending.popleft()
                store = resources.stores[item.source]
                store.add_charge(item.time, item.time + 1, -item.charge)
                path = self._find_path(resources, item, strategy)
                if not path:
                    failure_count += 1
                elif (
                    path[-1].arrival > self.due_times[item]
                    and item in deferrable
                    and item not in deferred
                ):
                    store.add_charge(item.time, item.time + 1, item.charge)
                    deferred.add(item)
                    pending.append(item)
                else:
                    schedule.paths[item] = path
                    resources.reserve_path(item, path)
        return schedule, deferred

    def _find_path(
        self, resources: Resources, submission: Submission, strategy: _Strategy
    ) -> list[Transfer]:
        late_path: list[Transfer] = []  # with the strictest margins, if none meets the due time
        for margins in strategy.margins:
            path = resources.find_path(submission, margins, None)
            if path and path[-1].arrival <= self.due_times[submission]:
                return path
            late_path = late_path or path
        # The repairs are not reserved, so the late path must show that they have a margin.
        latency = late_path[-1].arrival - submission.time if late_path else math.inf
        has_margin = AIRTIME_FACTOR * latency <= submission.deadline - submission.time
        if has_margin and strategy.favors_due_times:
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
