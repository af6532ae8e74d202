"""Storage budgets for a program without back-pressure, from replays with unlimited stores."""

from itertools import chain
from typing import Final

import numpy as np
from numpy.typing import ArrayLike

from lighttime.plan.constants import UNLIMITED
from lighttime.plan.model import Plan
from lighttime.plan.units import describe_size
from lighttime.scenario.changes import Change
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.derived import compute_min_storage
from lighttime.solvers.derived_forecast import forecast_traffic
from lighttime.solvers.derived_hops import round_up_significant
from lighttime.tuner.result import TuningResult
from lighttime.tuner.search.keys import format_assignments
from lighttime.tuner.search.validation import Validation

_LOST_PASS_FACTOR: Final = 2

ScopedPeaks = dict[str, list[ArrayLike]]  # the nodes' peaks in replays, by a text that names them


def list_failed_peaks(validation: Validation | None) -> list[ArrayLike]:
    """Return the nodes' peaks in each sample, unless `validation` tolerates their overflows."""
    if not (validation and validation.has_failed):
        return []
    return [outcome.peak_storage for outcome in validation.outcomes]


def estimate_peaks(plan: Plan, result: TuningResult) -> list[ArrayLike]:
    """Return the nodes' peaks in a failed validation, and in the confirming run or forecast."""
    peaks = list_failed_peaks(result.validation)
    if result.confirmation:
        return [*peaks, [node.peak_storage_bytes for node in result.confirmation.summary.nodes]]
    plan = resolve_plan(plan, result.settings)
    return [*peaks, forecast_traffic(plan, result.settings).peak_storage]


def describe_overflows(plan: Plan, peaks: ScopedPeaks, program: str) -> list[str]:
    """Describe each node of `plan` that overflows, in the first scope in which it does."""
    lines: dict[int, str] = {}
    for scope, rows in peaks.items():
        for index, (node, peak) in enumerate(
            zip(plan.nodes, np.max(np.array(rows), 0), strict=True)
        ):
            if peak > node.storage_bytes and index not in lines:
                lines[index] = (
                    f"NOT met{scope}: {node.name} would hold {describe_size(peak)}, and its "
                    f"storage is {describe_size(node.storage_bytes)}. {program} holds nothing back "
                    "for a full neighbor, so the replays had unlimited storage."
                )
    return list(lines.values())


def derive_budgets(
    plan: Plan, result: TuningResult, scoped_peaks: ScopedPeaks, margin: float
) -> Change:
    """Return a finite budget for each node of `plan` that has none, which no sample exceeds."""
    outcomes = result.validation.outcomes if result.validation else []
    rows = [*chain(*scoped_peaks.values()), *(outcome.peak_storage for outcome in outcomes)]
    peaks = np.array(rows, dtype=np.float64).max(axis=0)
    needs = np.maximum(peaks, compute_min_storage(plan, result.settings, peaks))
    budgets = {
        node.name: round_up_significant(need * (1 + margin) * _LOST_PASS_FACTOR)
        for node, need in zip(plan.nodes, needs, strict=True)
        if node.storage_bytes >= UNLIMITED
    }
    reason = (
        f"A store must be finite: the peak or a rerouted backlog, plus {margin:.0%}, "
        f"times {_LOST_PASS_FACTOR} for a lost pass"
    )
    return Change(reason, format_assignments(plan, "nodes", "storage", budgets))
