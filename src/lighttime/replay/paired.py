"""Ranks candidates by their paired differences on the same samples."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from lighttime.plan.model import FloatArray
from lighttime.replay.ranking import MIN_LATENCY_GAIN
from lighttime.replay.selection import SIGNIFICANCE_LEVEL, compute_p_value


class Difference(msgspec.Struct, frozen=True):
    """Paired differences of the samples.

    The mean has no confidence interval: a loss that no sample has can move it by any amount.
    """

    mean: float
    minimum: float
    maximum: float
    higher_count: int  # of the samples with a positive difference
    lower_count: int


class Measures(NamedTuple):
    """A candidate's value in each sample. Lower is better."""

    costs: FloatArray
    latencies: FloatArray


class Rank(NamedTuple):
    value: (
        int  # worse than that of each candidate that beats it, and no better than a cheaper one's
    )
    winner_index: int | None = None  # a candidate of the previous rank that beats it, if any
    measure: str = ""  # in which that one is better


def compute_t_quantile(level: float, degrees: int) -> float:
    """Return the value that Student's t exceeds in magnitude with the probability `level`."""
    # With t = sqrt(degrees) * tan(angle), the density of the angle is cos(angle) ** (degrees - 1).
    angles = np.linspace(0, min(math.pi / 2, 12 / math.sqrt(degrees)), 1 << 16)
    densities = np.cos(angles).clip(0) ** (degrees - 1)
    shares = np.append(0, (densities[1:] + densities[:-1]).cumsum())
    return math.sqrt(degrees) * math.tan(np.interp(1 - level, shares / shares[-1], angles))


def _compute_half_width(differences: FloatArray, outlier: float, level: float) -> float:
    """Return that of the t interval of confidence 1 - `level`.

    Most pairs are equal and a few differ widely, so small samples understate the variance. It
    therefore includes one further pair that differs by `outlier`.
    """
    count = len(differences)
    variance = differences.var(ddof=1) + outlier**2 / count
    return compute_t_quantile(level, count - 1) * math.sqrt(variance / count)


def summarize_difference(values: FloatArray, baseline: FloatArray) -> Difference:
    differences = values - baseline
    return Difference(
        mean=float(differences.mean()),
        minimum=float(differences.min()),
        maximum=float(differences.max()),
        higher_count=int((differences > 0).sum()),
        lower_count=int((differences < 0).sum()),
    )


def compute_pair_level(candidate_count: int) -> float:
    """Return the level at which all pairs together have `SIGNIFICANCE_LEVEL`."""
    return SIGNIFICANCE_LEVEL / max(1, math.comb(candidate_count, 2))


def _is_reliably_higher(
    values: FloatArray, baseline: FloatArray, is_random: bool, level: float
) -> bool:
    """Return whether a t test or, because one outlier weakens that, the sign test says so."""
    differences = values - baseline
    if not differences.mean() > 0:
        return False
    if len(differences) == 1:
        return not is_random
    outlier = float(min(np.ptp(values), np.ptp(baseline)))
    counts = int((differences > 0).sum()), int((differences < 0).sum())
    is_higher = bool(differences.mean() > _compute_half_width(differences, outlier, level))
    return is_higher or compute_p_value(*counts) <= level


def _find_advantage(first: Measures, second: Measures, is_random: bool, level: float) -> str:
    """Return "cost" if `first` costs less, "latency" if it is faster by enough, or else ""."""
    if _is_reliably_higher(second.costs, first.costs, is_random, level):
        return "cost"
    is_faster = first.latencies.mean() < (1 - MIN_LATENCY_GAIN) * second.latencies.mean()
    is_faster &= _is_reliably_higher(second.latencies, first.latencies, is_random, level)
    return "latency" if is_faster else ""


def rank_candidates(candidates: Sequence[Measures], is_random: bool) -> dict[int, Rank]:
    """Return the rank of each candidate's index, in order of rank and then of mean cost.

    Only a candidate with no higher mean cost can beat another, so there is no cycle. Variance can
    protect a candidate from being beaten, but does not lift it above one that costs less.
    """
    level, ranks = compute_pair_level(len(candidates)), dict[int, Rank]()
    means = [(item.costs.mean(), item.latencies.mean()) for item in candidates]
    for index in sorted(range(len(candidates)), key=means.__getitem__):
        rank = Rank(1)
        for other, other_rank in ranks.items():
            if other_rank.value >= rank.value and (
                measure := _find_advantage(candidates[other], candidates[index], is_random, level)
            ):
                rank = Rank(other_rank.value + 1, other, measure)
        cheaper_ranks = (ranks[item].value for item in ranks if means[item][0] < means[index][0])
        min_value = max(cheaper_ranks, default=1)
        ranks[index] = rank if rank.value >= min_value else Rank(min_value)
    return dict(sorted(ranks.items(), key=lambda item: item[1].value))
