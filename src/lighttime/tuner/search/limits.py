"""Lifetimes and storage budgets for classes of flows and nodes, within the stated ones."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Final

import numpy as np

from lighttime.analysis.summary import Summary
from lighttime.analysis.trial.outcome import Outcome, list_flow_classes
from lighttime.plan.constants import SECOND
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.name_classes import group_names
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, describe_size, format_duration, format_size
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
from lighttime.tuner.search.keys import format_assignments

TAIL_PROBABILITY: Final = 0.001  # that a sample's maximum exceeds its estimate
# That quantile of a Gumbel distribution, in standard deviations above the mean.
_TAIL_DEVIATIONS: Final = (-math.log(TAIL_PROBABILITY) - np.euler_gamma) * math.sqrt(6) / math.pi


@dataclass(frozen=True)
class Limit:
    key: str
    value: str
    stated_value: str  # the least of the class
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


def _limit_lifetimes(plan: Plan, estimate_need: Estimator) -> Iterator[Limit]:
    for pattern, indexes in _group_indexes([flow.class_name for flow in plan.flows]):
        stated = plan.flows[indexes[0]].lifetime
        for flow in map(plan.flows.__getitem__, indexes):
            rows = np.arange(len(flow.submissions.times) if flow.submissions else 1)
            stated = min(stated, int(flow.get_deadlines(rows).min(initial=flow.min_lifetime)))
        need, reason = estimate_need(indexes)
        if need and (value := round_up_lifetime(need)) < stated:
            texts = format_duration(value), describe_duration(stated)
            yield Limit(f"flows.{pattern}.lifetime", *texts, reason)


def _limit_storage(plan: Plan, estimate_need: Estimator) -> Iterator[Limit]:
    for pattern, indexes in _group_indexes([node.name for node in plan.nodes]):
        stated = min(plan.nodes[index].storage_bytes for index in indexes)
        need, reason = estimate_need(indexes)
        if need and (value := round_up_significant(need)) < stated:
            yield Limit(f"nodes.{pattern}.storage", format_size(value), format_size(stated), reason)


class MeasuredLimits:
    """Pools the maxima of `outcomes`. If those replayed periods, `summary` adds a whole run's."""

    def __init__(
        self,
        plan: Plan,
        settings: Settings,
        outcomes: list[Outcome],
        margin: float,
        summary: Summary | None = None,
    ) -> None:
        self._plan = plan = resolve_plan(plan, settings)
        self._margin = margin
        self._gaps = forecast_traffic(plan, settings).contact_gap
        flow_classes = list_flow_classes(plan)
        columns = [*map(list(dict.fromkeys(flow_classes)).index, flow_classes)]
        latencies = [[item.max_latency for item in outcome.classes] for outcome in outcomes]
        self._latencies = np.array(latencies)[:, columns]  # per sample and flow
        self._peaks = np.array([outcome.peak_storage for outcome in outcomes])
        if summary:
            by_name = {flow.name: int((flow.max_latency_s or 0) * SECOND) for flow in summary.flows}
            run_latencies = [by_name.get(flow.class_name, 0) for flow in plan.flows]
            run_peaks = [node.peak_storage_bytes for node in summary.nodes]
            self._latencies = np.vstack([self._latencies, run_latencies])
            self._peaks = np.vstack([self._peaks, run_peaks])
        self._min_storage = compute_min_storage(plan, settings, self._peaks.max(axis=0))

    def list_lifetimes(self) -> list[Limit]:
        def estimate_need(indexes: list[int]) -> tuple[float, str]:
            maxima, gap = self._latencies[:, indexes].max(axis=1), self._gaps[indexes].max()
            tail = estimate_tail(maxima)
            return tail and tail * (1 + self._margin) + gap, (
                f"The worst latency was {describe_duration(maxima.max())}, and is estimated at "
                f"{describe_duration(tail)} in 1,000 samples; plus {self._margin:.0%}, and "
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
                f"The peak was {describe_size(maxima.max())}, and {basis}; plus {self._margin:.0%}"
                f", times {factor} for a lost pass and to avoid back-pressure"
            )

        return list(_limit_storage(self._plan, estimate_need))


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

    return [*_limit_lifetimes(plan, estimate_lifetime), *_limit_storage(plan, estimate_budget)]


def restore_stated_limits(plan: Plan, settings: Settings) -> Iterator[Change]:
    """Yield changes that raise the lifetimes and budgets of `settings` to those of `plan`."""
    resolved = resolve_plan(plan, settings)
    lifetimes = {
        flow.class_name: flow.lifetime
        for flow, current in zip(plan.flows, resolved.flows, strict=True)
        if current.lifetime < flow.lifetime
    }
    budgets = {
        node.name: node.storage_bytes
        for node, current in zip(plan.nodes, resolved.nodes, strict=True)
        if current.storage_bytes < node.storage_bytes
    }
    for table, field, values in ("flows", "lifetime", lifetimes), ("nodes", "storage", budgets):
        if values:
            assignments = format_assignments(plan, table, field, values)
            yield Change(f"Restore the {field} that the scenario states", assignments)
