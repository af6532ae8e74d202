"""The capacity bound and the proved limit of a scenario, as `check` and reports state them."""

import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from decimal import ROUND_CEILING, Context
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.constants import MILLISECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.submissions import scale_traffic
from lighttime.plan.units import describe_size
from lighttime.solvers.capacity import LOAD_PRECISION, MAX_LOAD, CapacityBound, describe_bottleneck
from lighttime.solvers.custody_bound import compute_custody_bound
from lighttime.solvers.path_bound import compute_path_bound

_ACTUAL_SCOPE: Final = "with the outages and actual contacts"
_MAX_SCALING_STEP_COUNT: Final = 4
_MIN_SHARE_RATIO: Final = 0.99
_MIN_CONFIRMING_RATIO: Final = 0.95
_MAX_STABLE_DEVIATION: Final = 0.005  # the precision of three digits
_MAX_SCALED_ROW_COUNT: Final = 1_000_000
_MAX_LIST_STEP_COUNT: Final = 6
_LIST_LOAD_FACTOR: Final = 1.01  # above each estimate, so that one solution usually proves it
# Returns the bound of the traffic at a load, given the `min_confirming_load`. Its `max_load` is a
# multiple of the forecast.
_LoadBounder = Callable[[float, float], CapacityBound]


@dataclass(frozen=True)
class CapacityAssessment:
    offered_bytes: int
    planned_bytes: int  # the bound on the planned contacts
    actual_bytes: int  # the bound on the actual contacts
    bottleneck: str  # the proved limit on the actual contacts; a run may saturate sooner

    def describe_bound(self) -> str:
        offered, planned, actual = map(
            describe_size, (self.offered_bytes, self.planned_bytes, self.actual_bytes)
        )
        text = f"at most {planned} of {offered} can be delivered"
        return text if actual == planned else f"{text} as planned, and {actual} {_ACTUAL_SCOPE}"


def _have_equal_capacity(first: ContactTable, second: ContactTable) -> bool:
    names = ("offsets", "start", "end", "rate", "delay")
    return all(np.array_equal(getattr(first, name), getattr(second, name)) for name in names)


def _is_within(actual: ContactTable, plan: Plan) -> bool:
    """Return whether `actual` has only planned time, with no higher rate and no lower delay."""
    planned, span = plan.contacts, plan.end // MILLISECOND + 1
    planned_keys, keys = (
        table.link * span + table.start // MILLISECOND for table in (planned, actual)
    )
    rows = planned_keys.searchsorted(keys, "right") - 1
    is_within = (actual.link == planned.link[rows]) & (actual.start >= planned.start[rows])
    is_within &= (actual.end <= planned.end[rows]) & (actual.rate <= planned.rate[rows])
    return bool((is_within & (actual.delay >= planned.delay[rows])).all())


def _compute_deliverable_share(bound: CapacityBound) -> float:
    return max(1, bound.deliverable_bytes) / max(1, bound.offered_bytes)


def _count_scaled_rows(plan: Plan) -> int:
    """Return the listed submissions that `scale_traffic` repeats or omits."""
    listed_flows = (flow for flow in plan.flows if flow.submissions and not flow.is_backlog)
    return sum(flow.count_submissions(flow.end) for flow in listed_flows)


def _round_up_load(load: float) -> float:
    """Round up to the three digits that `describe_bottleneck` prints."""
    return float(Context(prec=3, rounding=ROUND_CEILING).create_decimal(f"{load:.12g}"))


def _search_list_limit(plan: Plan, bound: CapacityBound, bound_load: _LoadBounder) -> CapacityBound:
    """Return `bound` with a `max_load` whose own traffic is proved not to fit.

    The lists of each higher load contain those of that load, so they do not fit either. This is a
    secant search on the utilization of the limiting resource, which is linear in the load.
    """
    max_load = _MAX_SCALED_ROW_COUNT / _count_scaled_rows(plan)
    max_load = min(MAX_LOAD, max(2 * math.ceil(bound.load_factor), max_load))
    # The (load, utilization) of the highest load without a proof, and of the lowest with one.
    low, high = (1.0, 1 / bound.max_load), None
    if bound.max_load < 1:
        low, high = (0.0, 0.0), low
    load, proved = bound.max_load, structs.replace(bound, max_load=0.0)
    for _ in range(_MAX_LIST_STEP_COUNT):
        load = _round_up_load(min(max_load, load * _LIST_LOAD_FACTOR))
        if load <= low[0] or (high and load >= high[0]):
            break
        try:
            scaled = bound_load(load, _MIN_CONFIRMING_RATIO / LOAD_PRECISION)
        except InputError:  # `--load` refuses a multiple past the limits on traffic too
            break
        previous, point = low, (load, load / max(scaled.max_load, load / MAX_LOAD))
        if point[1] >= 1:
            high = point
            bottlenecks = bound.bottlenecks if bound.max_load < 1 else scaled.bottlenecks
            proved = structs.replace(bound, max_load=load, bottlenecks=bottlenecks)
        else:
            low = point
        if high and min(high[1], high[0] / max(low[0], bound.max_load)) <= LOAD_PRECISION:
            break
        (first_load, first_use), (last_load, last_use) = (low, high) if high else (previous, low)
        slope = (last_use - first_use) / (last_load - first_load)
        # Without a slope, the added rows avoid the resource. A whole multiple repeats every row.
        load = low[0] + (1 - low[1]) / slope if slope > 0 else math.floor(load) + 1
        load = load if high else max(load, low[0] / low[1])
    return proved if high else structs.replace(bound, max_load=low[0], bottlenecks=[])


def _confirm_periodic_limit(bound: CapacityBound, bound_load: _LoadBounder) -> CapacityBound:
    """Return `bound` with the limit that the traffic of a slightly higher load confirms."""
    with suppress(InputError):  # `--load` refuses a multiple past the limits on traffic too
        min_load = bound.max_load * LOAD_PRECISION
        # The program may be skipped only if it could not lower the limit out of the stable range.
        scaled = bound_load(min_load, (1 - _MAX_STABLE_DEVIATION) / LOAD_PRECISION)
        # A much lower limit depends on which submissions this load happens to keep.
        is_confirmed = _MIN_CONFIRMING_RATIO * bound.max_load <= scaled.max_load <= min_load
        # With few submissions, the limit varies with the load, so only the solved load is stated.
        is_stable = math.isclose(scaled.max_load, bound.max_load, rel_tol=_MAX_STABLE_DEVIATION)
        limit = bound.max_load if is_stable else _round_up_load(max(min_load, scaled.max_load))
        if bound.max_load < 1:
            return structs.replace(bound, max_load=limit if is_confirmed and limit < 1 else 0.0)
        # `max_load` omits traffic without a route, such as added submissions between contacts.
        share_ratio = _compute_deliverable_share(scaled) / _compute_deliverable_share(bound)
        if scaled.max_load <= min_load * LOAD_PRECISION:
            return structs.replace(bound, max_load=limit)
        if share_ratio < _MIN_SHARE_RATIO:
            return bound
        load = float(MAX_LOAD)
        for step in range(_MAX_SCALING_STEP_COUNT):
            scaled = bound_load(load, math.inf)
            if not step and scaled.max_load >= load:
                return structs.replace(bound, max_load=load, bottlenecks=[])
            previous_load, load = load, max(scaled.max_load, min_load)
            if load * LOAD_PRECISION >= previous_load:
                break
        return structs.replace(bound, max_load=load, bottlenecks=scaled.bottlenecks)
    return bound


def _adapt_to_scaled_traffic(
    plan: Plan,
    bound: CapacityBound,
    compute_bound: Callable[[Plan, float], CapacityBound],
) -> CapacityBound:
    """Return `bound` with a `max_load` that holds for `scale_traffic`.

    The solvers multiply each submission's size. `scale_traffic` changes their number instead, and
    keeps a backlog. That admits more if single submissions or a backlog saturate a resource.
    Below 1, a multiple that the scaled traffic does not confirm becomes 0, which is not stated.
    The second argument of `compute_bound` is the `min_confirming_load` of `compute_path_bound`.
    """
    if not 0 < bound.max_load < MAX_LOAD:
        return bound

    def bound_load(load: float, min_confirming_load: float) -> CapacityBound:
        scaled = compute_bound(scale_traffic(plan, load), min_confirming_load)
        return structs.replace(scaled, max_load=load * scaled.max_load)

    if _count_scaled_rows(plan):
        return _search_list_limit(plan, bound, bound_load)
    return _confirm_periodic_limit(bound, bound_load)


def _select_bound(
    plan: Plan, settings: Settings, bound: CapacityBound, custody: CapacityBound
) -> CapacityBound:
    """Return the lower of the path bound `bound` and the `custody` bound."""
    deliverable_bytes = min(bound.deliverable_bytes, custody.deliverable_bytes)
    # Traffic that cannot be delivered also fills its source, whose store is then not the cause.
    is_overflow_secondary = custody.max_load < 1 and deliverable_bytes < custody.deliverable_bytes
    if bound.max_load < custody.max_load or is_overflow_secondary:
        bound = _adapt_to_scaled_traffic(
            plan,
            bound,
            lambda scaled, load: compute_path_bound(scaled, settings, min_confirming_load=load),
        )
    # `scale_traffic` moves the submissions of a periodic flow, so a higher load can fit by chance.
    is_covered = all(flow.submissions or flow.is_backlog for flow in plan.flows)
    if custody.max_load < bound.max_load and not is_overflow_secondary:
        bound = custody
        if _count_scaled_rows(plan):
            bound = _adapt_to_scaled_traffic(
                plan, custody, lambda scaled, _: compute_custody_bound(scaled, settings)
            )
        else:
            is_covered = True
    return structs.replace(
        bound, deliverable_bytes=deliverable_bytes, covers_scaled_traffic=is_covered
    )


def _count_deliverable_bytes(plan: Plan, settings: Settings) -> int:
    bounds = compute_path_bound(plan, settings, max_load=0), compute_custody_bound(plan, settings)
    return min(bound.deliverable_bytes for bound in bounds)


def assess_capacity(plan: Plan, actual: ContactTable, settings: Settings) -> CapacityAssessment:
    """Bound the delivery of `plan.flows`, and name the links or stores that limit their load."""
    is_as_planned = _have_equal_capacity(plan.contacts, actual)
    actual_plan = plan if is_as_planned else replace(plan, contacts=actual)
    with ThreadPoolExecutor(1) as executor:  # NumPy releases the GIL
        custody_future = executor.submit(compute_custody_bound, actual_plan, settings)
        bound, custody = compute_path_bound(actual_plan, settings), custody_future.result()
        planned_bytes, planned_future = (
            min(bound.deliverable_bytes, custody.deliverable_bytes),
            None,
        )
        # If a part of the planned contacts admits all traffic, so does the whole.
        admits_all = planned_bytes == bound.offered_bytes
        if not (is_as_planned or (admits_all and _is_within(actual, plan))):
            planned_future = executor.submit(_count_deliverable_bytes, plan, settings)
        bound = _select_bound(actual_plan, settings, bound, custody)
    if planned_future:
        planned_bytes = planned_future.result()
    text = describe_bottleneck(plan, bound) + ("" if is_as_planned else f" ({_ACTUAL_SCOPE})")
    return CapacityAssessment(bound.offered_bytes, planned_bytes, bound.deliverable_bytes, text)
