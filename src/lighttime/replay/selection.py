"""Selects the best of several settings or runs, whatever their order."""

import math
from collections.abc import Iterable, Sequence
from typing import Final

from lighttime.plan.model import ContactTable
from lighttime.plan.settings import Settings
from lighttime.replay.outcome import Outcome
from lighttime.replay.ranking import MIN_DELIVERY_GAIN, Comparison, compute_miss_score
from lighttime.scenario.model import ErrorModel

SIGNIFICANCE_LEVEL: Final = 0.05
MIN_RANDOM_SAMPLE_COUNT: Final = math.ceil(math.log2(2 / SIGNIFICANCE_LEVEL))


def is_seed_dependent(
    error_model: ErrorModel, actual: ContactTable, variants: Iterable[Settings]
) -> bool:
    """Return whether the seed can change a replay of the `actual` contacts with any `variants`."""
    return (
        error_model != ErrorModel()
        or bool(((actual.loss > 0) & (actual.loss < 1)).any())
        or any(settings.loss_model != Settings().loss_model for settings in variants)
    )


def compute_p_value(win_count: int, loss_count: int) -> float:
    """Return the two-sided probability that chance gives so few losses."""
    count = win_count + loss_count
    return 2 * sum(math.comb(count, losses) for losses in range(loss_count + 1)) / (1 << count)


def _is_winner(comparison: Comparison, is_random: bool) -> bool:
    """Return whether `comparison.after` is better and, if `is_random`, passes a sign test."""
    if not is_random:
        return comparison.is_reliably_better
    return any(
        getattr(comparison, name)
        and compute_p_value(*comparison.count_wins(name)) <= SIGNIFICANCE_LEVEL
        for name in ("delivers_more", "is_better")
    )


def select_best(candidates: Sequence[Sequence[Outcome]], is_random: bool) -> list[int]:
    """Return the indexes of the `candidates` that no other beats or, in a cycle, the fewest others.

    `Comparison` has thresholds, so it is not transitive. `is_random` says that the outcomes of a
    candidate are random samples, and not its only possible result. A candidate that only its
    variance protects is omitted if it misses more than a beaten one.
    """
    defeat_counts = [
        sum(_is_winner(Comparison(outcomes, other), is_random) for other in candidates)
        for outcomes in candidates
    ]
    min_count = min(defeat_counts)
    indexes = [index for index, count in enumerate(defeat_counts) if count == min_count]
    scores = [*map(compute_miss_score, candidates)]
    beaten_scores = (item for index, item in enumerate(scores) if index not in indexes)
    max_score = max(min(beaten_scores, default=math.inf), min(scores[item] for item in indexes))
    return [index for index in indexes if (1 - MIN_DELIVERY_GAIN) * scores[index] <= max_score]
