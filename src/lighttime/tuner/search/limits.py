"""Timers, lifetimes and storage budgets for classes of hops, flows and nodes."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Final

import numpy as np

from lighttime.plan.constants import NEVER
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.name_classes import group_names
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import split_assignment
from lighttime.plan.units import (
    describe_duration,
    describe_size,
    format_count,
    format_duration,
    format_size,
)
from lighttime.replay.outcome import Outcome, list_flow_classes
from lighttime.scenario.changes import Change
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.derived import (
    compute_min_storage,
    derive_lifetimes,
    derive_storage,
    round_up_lifetime,
)
from lighttime.solvers.derived_forecast import forecast_traffic
from lighttime.solvers.derived_hops import round_up_significant
from lighttime.tuner.search.proposals import HopClasses

TAIL_PROBABILITY: Final = 0.001  # that a sample's maximum exceeds its estimate
# That quantile of a Gumbel distribution, in standard deviations above the mean.
_TAIL_DEVIATIONS: Final = (-math.log(TAIL_PROBABILITY) - np.euler_gamma) * math.sqrt(6) / math.pi


@dataclass(frozen=True)
class Limit:
    key: str
    value: str
    stated_value: str  # the least of the class; empty for a timer
    reason: str

    @property
    def change(self) -> Change:
        return Change(self.reason, (f"{self.key}={self.value}",))


def estimate_tail(maxima: IntArray) -> float:
    """Return the value that a sample's maximum exceeds with `TAIL_PROBABILITY`."""
    deviation = maxima.std(ddof=min(1, len(maxima) - 1))
    return float(max(maxima.max(), maxima.mean() + _TAIL_DEVIATIONS * deviation))


def _group_indexes(names: Sequence[str]) -> Iterator[tuple[str, list[int]]]:
    indexes = defaultdict[str, list[int]](list)
    for index, name in enumerate(names):
        indexes[name].append(index)
    for pattern, members in group_names(indexes).items():
        yield pattern, [index for name in members for index in indexes[name]]


# Returns the value that the flows or nodes with these indexes need, and the reason.
Estimator = Callable[[list[int]], tuple[float, str]]


def find_max_deadline(flow: Flow) -> int:
    """Return the longest deadline of `flow`. Without any, return 0."""
    rows = np.arange(len(flow.submissions.times) if flow.submissions else 1)
    deadlines = flow.get_deadlines(rows)
    return int(deadlines[deadlines < NEVER].max(initial=0))


def _limit_lifetimes(plan: Plan, estimate_need: Estimator) -> Iterator[Limit]:
    for pattern, indexes in _group_indexes([flow.class_name for flow in plan.flows]):
        flows = [plan.flows[index] for index in indexes]
        stated = min(flow.min_lifetime for flow in flows)
        need, reason = estimate_need(indexes)
        value = round_up_lifetime(need)
        if (deadline := max(map(find_max_deadline, flows))) > value:
            value, reason = deadline, f"{reason}; raised to the deadline"
        if need and value < stated:
            texts = format_duration(value), describe_duration(stated)
            yield Limit(f"flows.{pattern}.lifetime", *texts, reason)


def _limit_storage(plan: Plan, estimate_need: Estimator) -> Iterator[Limit]:
    for pattern, indexes in _group_indexes([node.name for node in plan.nodes]):
        stated = min(plan.nodes[index].storage_bytes for index in indexes)
        need, reason = estimate_need(indexes)
        if need and (value := round_up_significant(need)) < stated:
            yield Limit(f"nodes.{pattern}.storage", format_size(value), format_size(stated), reason)


class MeasuredLimits:
    """Pools the maxima of `outcomes`."""

    def __init__(
        self, plan: Plan, settings: Settings, outcomes: list[Outcome], margin: float
    ) -> None:
        self._plan = plan = resolve_plan(plan, settings)
        self._margin = margin
        self._scope = f"in {format_count(len(outcomes), 'on-time sample')} of the search"
        self._gaps = forecast_traffic(plan, settings).contact_gap
        flow_classes = list_flow_classes(plan)
        columns = [*map(list(dict.fromkeys(flow_classes)).index, flow_classes)]
        latencies = [[item.max_latency for item in outcome.classes] for outcome in outcomes]
        self._latencies = np.array(latencies)[:, columns]  # per sample and flow
        self._peaks = np.array([outcome.peak_storage for outcome in outcomes])
        self._min_storage = compute_min_storage(plan, settings, self._peaks.max(axis=0))

    def list_lifetimes(self) -> list[Limit]:
        def estimate_need(indexes: list[int]) -> tuple[float, str]:
            maxima, gap = self._latencies[:, indexes].max(axis=1), self._gaps[indexes].max()
            tail = estimate_tail(maxima)
            return tail and tail * (1 + self._margin) + gap, (
                f"The worst latency {self._scope} was {describe_duration(maxima.max())}, and is "
                f"estimated at {describe_duration(tail)} in 1,000 samples; plus "
                f"{self._margin:.0%}, and "
                f"{describe_duration(gap)} for one more lost pass"
            )

        return list(_limit_lifetimes(self._plan, estimate_need))

    def list_budgets(self, factor: int) -> list[Limit]:
        def estimate_need(indexes: list[int]) -> tuple[float, str]:
            maxima = self._peaks[:, indexes].max(axis=1)
            tail, minimum = estimate_tail(maxima), self._min_storage[indexes].max()
            basis = f"is estimated at {describe_size(tail)} in 1,000 samples"
            if minimum > tail:
                basis = f"a rerouted backlog or a few submissions take {describe_size(minimum)}"
            return max(tail, minimum) * (1 + self._margin) * factor, (
                f"The peak {self._scope} was {describe_size(maxima.max())}, and {basis}; plus "
                f"{self._margin:.0%}, times {factor} for a lost pass and to avoid back-pressure"
            )

        return list(_limit_storage(self._plan, estimate_need))


def list_hop_timers(plan: Plan, settings: Settings) -> list[Limit]:
    """Return the timers of each class of hops, which apply under the `fixed` policy."""
    hops = HopClasses(plan, settings)
    margin = f"; the policy adds {describe_duration(settings.timers.margin)} per direction"
    return [
        Limit(*split_assignment(item), "", change.description + margin * (field == "round_trip"))
        for field in ("round_trip", "custody_timeout")
        for change in [hops.derive_change(field)]
        for item in change.assignments
    ]


def forecast_limits(plan: Plan, settings: Settings) -> list[Limit]:
    """Return the limits that the plan alone suggests."""
    plan = resolve_plan(plan, settings)
    forecast = forecast_traffic(plan, settings)
    lifetimes = derive_lifetimes(plan, settings, forecast)
    budgets = derive_storage(plan, settings, forecast)

    def estimate_lifetime(indexes: list[int]) -> tuple[float, str]:
        latency = describe_duration(forecast.latency[indexes].max())
        reason = f"Twice the forecast latency of {latency}, plus repairs and one contact gap"
        return lifetimes[indexes].max() * lifetimes[indexes].all(), reason

    def estimate_budget(indexes: list[int]) -> tuple[float, str]:
        peak = describe_size(forecast.peak_storage[indexes].max())
        return budgets[indexes].max(), f"At least four times the forecast peak of {peak}"

    limits = [*_limit_lifetimes(plan, estimate_lifetime), *_limit_storage(plan, estimate_budget)]
    return limits + list_hop_timers(plan, settings)
