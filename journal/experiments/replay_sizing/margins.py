"""Margins beyond the requested one, for limits that deliver every byte but waste airtime."""

import statistics
from typing import Final

from lighttime.tuner.evaluation import Evaluator
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.samples import Sample, spread_windows
from lighttime.tuner.sufficiency import (
    Outcomes,
    list_neutral_limits,
    list_resent_bytes,
    list_undelivered_flows,
)

STEP_COUNT: Final = 8  # values per limit; the largest has no effect on a replay
SAMPLE_COUNT: Final = 4
WINDOW_LENGTH: Final = 24  # in periods
MARGIN_TRIAL_COUNT: Final = STEP_COUNT * SAMPLE_COUNT  # as many whole replays take about as long
MAX_MEAN_RESENT_SHARE: Final = 0.0005  # of the offered bytes, per limit


def widen_wasteful_limits(
    evaluator: Evaluator,
    references: Outcomes,
    minimums: list[int],
    margin: float,
    uses_windows: bool,
) -> list[int]:
    """Return `minimums` plus `margin`, or more where that avoids retransmissions.

    With longer lifetimes, bundles wait instead of being resent, which needs more storage than
    `minimums` do. A budget's margin therefore starts from at least its node's median peak.
    """
    samples = list(references)[:SAMPLE_COUNT]
    if uses_windows:
        samples = spread_windows(samples, WINDOW_LENGTH)
    flow_count = len(evaluator.space.plan.flows)
    peaks = zip(*(outcome.peak_storage for outcome in references.values()), strict=True)
    budgets = map(max, minimums[flow_count:], map(statistics.median_low, peaks))
    limits = [round(value * (1 + margin)) for value in (*minimums[:flow_count], *budgets)]
    result = list(map(max, limits, list_neutral_limits(references)))
    for group in range(flow_count), range(flow_count, len(limits)):
        steps = [
            [
                round(high * (low / high) ** (step / (STEP_COUNT - 1))) if index in group else high
                for index, (low, high) in enumerate(zip(limits, result, strict=True))
            ]
            for step in range(STEP_COUNT)
        ]
        result = _select_limits(evaluator, steps, samples)
    return result


def _select_limits(
    evaluator: Evaluator, steps: list[list[int]], samples: list[Sample]
) -> list[int]:
    """Return each limit's last value in the descending `steps` before it causes waste."""
    max_limits = evaluator.space.max_limits
    probes = [(list(map(min, step, max_limits)), sample) for step in steps for sample in samples]
    outcomes = iter(evaluator.run_probes("Sizing margins", probes))
    rows = [[next(outcomes) for _ in samples] for _ in steps]
    result = list(steps[0])
    indexes = set(range(len(result)))
    for limits, row in zip(steps, rows, strict=True):
        if not all(row + rows[0]):
            continue
        indexes &= _find_efficient_limits(limits, [*filter(None, row)], [*filter(None, rows[0])])
        for index in indexes:
            result[index] = limits[index]
    return result


def _find_efficient_limits(
    limits: list[int], outcomes: list[Outcome], references: list[Outcome]
) -> set[int]:
    """Return the indexes of the limits that cause no waste; none if a replay failed."""
    sizes, max_size = [], 0.0
    for outcome, reference in zip(outcomes, references, strict=True):
        if list_undelivered_flows(outcome, reference):
            return set()
        sizes.append(list_resent_bytes(limits, outcome, reference))
        max_size += MAX_MEAN_RESENT_SHARE * outcome.offered_bytes
    totals = map(sum, zip(*sizes, strict=True))
    return {index for index, size in enumerate(totals) if size <= max_size}
