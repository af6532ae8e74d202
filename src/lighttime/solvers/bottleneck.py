"""The capacity bound and the bottleneck of a scenario, as `check` and reports state them."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from typing import Final

import numpy as np

from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size
from lighttime.solvers.capacity import describe_bottleneck
from lighttime.solvers.path_bound import compute_path_bound

_ACTUAL_SCOPE: Final = "with the outages and actual contacts"
# The actual contacts set the bottleneck if the lesser of the two loads is below this share of the
# greater, or if only one of them admits the forecast traffic.
_MAX_ACTUAL_LOAD_SHARE: Final = 0.9


@dataclass(frozen=True)
class CapacityAssessment:
    offered_bytes: int
    planned_bytes: int  # the bound on the planned contacts
    actual_bytes: int  # the bound on the actual contacts
    bottleneck: str

    def describe_bound(self) -> str:
        offered, planned, actual = map(
            describe_size, (self.offered_bytes, self.planned_bytes, self.actual_bytes)
        )
        text = f"at most {planned} of {offered} can be delivered"
        return text if actual == planned else f"{text} as planned, and {actual} {_ACTUAL_SCOPE}"


def _have_equal_capacity(first: ContactTable, second: ContactTable) -> bool:
    names = ("offsets", "start", "end", "rate", "delay")
    return all(np.array_equal(getattr(first, name), getattr(second, name)) for name in names)


def assess_capacity(plan: Plan, actual: ContactTable, settings: Settings) -> CapacityAssessment:
    """Bound the delivery of `plan.flows`, and name the links or stores nearest their limit."""
    plans = [plan]
    if not _have_equal_capacity(plan.contacts, actual):
        plans.append(replace(plan, contacts=actual))
    with ThreadPoolExecutor() as executor:  # NumPy releases the GIL
        bounds = list(executor.map(partial(compute_path_bound, settings=settings), plans))
    planned_bound, actual_bound = bounds[0], bounds[-1]
    least_load, greatest_load = sorted((planned_bound.max_load, actual_bound.max_load))
    bottleneck = describe_bottleneck(plan, planned_bound)
    if least_load < _MAX_ACTUAL_LOAD_SHARE * greatest_load or least_load < 1 <= greatest_load:
        bottleneck = f"{describe_bottleneck(plan, actual_bound)} ({_ACTUAL_SCOPE})"
    return CapacityAssessment(
        planned_bound.offered_bytes,
        planned_bound.deliverable_bytes,
        actual_bound.deliverable_bytes,
        bottleneck,
    )
