"""The capacity bound and the proved limit of a scenario, as `check` and reports state them."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Final

import numpy as np
from msgspec import structs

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


def _compute_deliverable_share(bound: CapacityBound) -> float:
    return max(1, bound.deliverable_bytes) / max(1, bound.offered_bytes)


def _raise_to_scaled_traffic(plan: Plan, settings: Settings, bound: CapacityBound) -> CapacityBound:
    """Return the path bound `bound` with a `max_load` that also holds for `scale_traffic`.

    The solvers multiply each submission's size. `scale_traffic` shortens the interval of a periodic
    flow instead, which admits more if single submissions saturate a resource.
    """
    if not 1 <= bound.max_load < MAX_LOAD or all(flow.submissions for flow in plan.flows):
        return bound

    def bound_scaled_traffic(load: float) -> CapacityBound:
        scaled = compute_path_bound(scale_traffic(plan, load), settings)
        return structs.replace(scaled, max_load=load * scaled.max_load)

    with suppress(InputError):  # `--load` refuses a multiple past the limits on traffic too
        fitting_load = bound.max_load * LOAD_PRECISION
        scaled = bound_scaled_traffic(fitting_load)
        # `max_load` omits traffic without a route, such as added submissions between contacts.
        share_ratio = _compute_deliverable_share(scaled) / _compute_deliverable_share(bound)
        if scaled.max_load <= fitting_load * LOAD_PRECISION or share_ratio < _MIN_SHARE_RATIO:
            return bound
        load = float(MAX_LOAD)
        for _ in range(_MAX_SCALING_STEP_COUNT):
            scaled = bound_scaled_traffic(load)
            if scaled.max_load >= MAX_LOAD:
                return structs.replace(bound, max_load=float(MAX_LOAD), bottlenecks=[])
            has_converged = scaled.max_load * LOAD_PRECISION >= load
            load = max(scaled.max_load, fitting_load)
            if has_converged:
                break
        return structs.replace(bound, max_load=load, bottlenecks=scaled.bottlenecks)
    return bound


def _compute_bound(plan: Plan, settings: Settings) -> CapacityBound:
    """Return the lower of the path bound and the custody bound."""
    bound, custody = compute_path_bound(plan, settings), compute_custody_bound(plan, settings)
    deliverable_bytes = min(bound.deliverable_bytes, custody.deliverable_bytes)
    if bound.max_load < custody.max_load:
        bound = _raise_to_scaled_traffic(plan, settings, bound)
    # Traffic that cannot be delivered also fills its source, whose store is then not the cause.
    is_overflow_secondary = custody.max_load < 1 and deliverable_bytes < custody.deliverable_bytes
    if custody.max_load < bound.max_load and not is_overflow_secondary:
        bound = custody
    return structs.replace(bound, deliverable_bytes=deliverable_bytes)


def _count_deliverable_bytes(plan: Plan, settings: Settings) -> int:
    bounds = compute_path_bound(plan, settings), compute_custody_bound(plan, settings)
    return min(bound.deliverable_bytes for bound in bounds)


def assess_capacity(plan: Plan, actual: ContactTable, settings: Settings) -> CapacityAssessment:
    """Bound the delivery of `plan.flows`, and name the links or stores that limit their load."""
    if _have_equal_capacity(plan.contacts, actual):
        bound = _compute_bound(plan, settings)
        planned_bytes, scope = bound.deliverable_bytes, ""
    else:
        with ThreadPoolExecutor(1) as executor:  # NumPy releases the GIL
            planned = executor.submit(_count_deliverable_bytes, plan, settings)
            bound = _compute_bound(replace(plan, contacts=actual), settings)
        planned_bytes, scope = planned.result(), f" ({_ACTUAL_SCOPE})"
    text = describe_bottleneck(plan, bound) + scope
    return CapacityAssessment(bound.offered_bytes, planned_bytes, bound.deliverable_bytes, text)
