"""Storage budgets for a program without back-pressure, from replays with unlimited stores."""

from typing import Final

import numpy as np
from numpy.typing import ArrayLike

from lighttime.analysis.trial.outcome import Outcome
from lighttime.plan.constants import UNLIMITED
from lighttime.plan.model import FloatArray, Plan
from lighttime.plan.units import describe_size
from lighttime.scenario.changes import Change
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.derived import compute_min_storage
from lighttime.solvers.derived_forecast import forecast_traffic
from lighttime.solvers.derived_hops import round_up_significant
from lighttime.tuner.result import TuningResult
from lighttime.tuner.search.keys import format_assignments
from lighttime.tuner.search.validation import SAMPLES_PER_TOLERATED_FAILURE

_LOST_PASS_FACTOR: Final = 2


def estimate_peaks(plan: Plan, result: TuningResult, other_outcome: Outcome | None) -> FloatArray:
    """Return each node's peak, apart from the share of samples that validation tolerates."""
    peaks: list[ArrayLike] = [other_outcome.peak_storage] if other_outcome else []
    if result.validation and result.validation.outcomes:
        samples = [outcome.peak_storage for outcome in result.validation.outcomes]
        peaks.append(
            np.quantile(samples, 1 - 1 / SAMPLES_PER_TOLERATED_FAILURE, 0, method="inverted_cdf")
        )
    if result.confirmation:
        peaks.append([node.peak_storage_bytes for node in result.confirmation.summary.nodes])
    else:
        plan = resolve_plan(plan, result.settings)
        peaks.append(forecast_traffic(plan, result.settings).peak_storage)
    max_peaks: FloatArray = np.array(peaks, dtype=np.float64).max(axis=0)
    return max_peaks


def describe_overflows(plan: Plan, peaks: FloatArray, program: str) -> list[str]:
    return [
        f"NOT met: {node.name} would hold {describe_size(peak)}, and its storage is "
        f"{describe_size(node.storage_bytes)}. {program} holds nothing back for a full "
        "neighbor, so the replays had unlimited storage."
        for node, peak in zip(plan.nodes, peaks, strict=True)
        if peak > node.storage_bytes
    ]


def derive_budgets(plan: Plan, result: TuningResult, peaks: FloatArray, margin: float) -> Change:
    """Return a finite budget for each node of `plan` that has none."""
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
