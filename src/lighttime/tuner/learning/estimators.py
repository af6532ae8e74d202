"""The estimators of an error model, which measured runs and pass logs share."""

import math
from collections.abc import Sequence
from functools import cache
from typing import Final, NamedTuple

import msgspec
import numpy as np

from lighttime.plan.model import FloatArray
from lighttime.replay.paired import compute_t_quantile
from lighttime.scenario.conditions import DAMAGE_KINDS, LinkModel

CONFIDENCE: Final = 0.95
_TAIL: Final = (1 - CONFIDENCE) / 2
_NORMAL_QUANTILE: Final = 1.96  # of `CONFIDENCE`
_POISSON_TRIAL_COUNT: Final = 10**9  # makes a binomial count a Poisson count
_DIGIT_COUNT: Final = 6

get_t_quantile: Final = cache(compute_t_quantile)


class Estimate(msgspec.Struct, frozen=True):
    """A value and its interval of `CONFIDENCE`. One measurement of a mean gives no interval."""

    value: float
    low: float | None
    high: float | None


class Damage(NamedTuple):
    kind: str  # one of `DAMAGE_KINDS`
    fraction: float  # of the pass


class Failures(msgspec.Struct, frozen=True):
    """The probabilities that a pass fails, as in an `ErrorModel`."""

    pass_count: int
    lost: Estimate
    late: Estimate
    cut_short: Estimate
    interrupted: Estimate
    damaged: Estimate  # in any of these ways
    min_fraction: float | None  # None if no pass had partial damage
    max_fraction: float | None

    def build_rule(self, link: list[str] | str | None, link_type: str | None) -> LinkModel:
        values = [getattr(self, kind).value for kind in DAMAGE_KINDS]
        scale = 10**_DIGIT_COUNT / max(1, sum(values))
        lost, late, cut_short, interrupted = (
            math.floor(value * scale + 1e-6) / 10**_DIGIT_COUNT for value in values
        )
        fractions = self.min_fraction, self.max_fraction
        return LinkModel(link, link_type, lost, late, cut_short, interrupted, *fractions)


@cache
def _bound_probability(count: int, trial_count: int, level: float = _TAIL) -> float:
    """Return the probability per trial at which `count` or fewer events have the chance `level`."""
    if count >= trial_count:
        return 1.0
    counts = np.arange(count + 1)
    log_binomials = np.append(0, np.log((trial_count - counts[:-1]) / counts[1:]).cumsum())
    low, high = 0.0, 1.0
    while high - low > 1e-7 * high:
        value = (low + high) / 2
        logs = (
            log_binomials + counts * math.log(value) + (trial_count - counts) * math.log1p(-value)
        )
        is_excluded = np.exp(logs).sum() <= level
        low, high = (low, value) if is_excluded else (value, high)
    return high


def estimate_probability(count: int, trial_count: int, tail: float = _TAIL) -> Estimate:
    """Return the share of `count` in `trial_count`, with its Clopper-Pearson interval.

    Each end of the interval is wrong with a probability of at most `tail`.
    """
    low = _bound_probability(count - 1, trial_count, 1 - tail) if count else 0.0
    return Estimate(count / trial_count, low, _bound_probability(count, trial_count, tail))


def estimate_frequency(count: int, period: float) -> Estimate:
    """Return the rate of a Poisson process that has had `count` events in `period`."""
    values = msgspec.structs.astuple(estimate_probability(count, _POISSON_TRIAL_COUNT))
    return Estimate(*(value * _POISSON_TRIAL_COUNT / period for value in values))


def estimate_mean(values: FloatArray) -> Estimate:
    mean, count = float(values.mean()), len(values)
    if count == 1:
        return Estimate(mean, None, None)
    width = get_t_quantile(1 - CONFIDENCE, count - 1) * values.std(ddof=1) / math.sqrt(count)
    return Estimate(mean, mean - float(width), mean + float(width))


def fit_uniform_range(values: FloatArray, limit: float = math.inf) -> tuple[float, float]:
    """Return the range in `0:limit` whose uniform distribution has the moments of `values`."""
    mean = float(values.mean())
    width = min(math.sqrt(3) * float(values.std()), mean, limit - mean)
    return mean - width, mean + width


def subtract_background(
    estimate: Estimate, samples: FloatArray, scale: float = 1, limit: float = math.inf
) -> Estimate:
    """Return `(estimate - mean of samples) / scale`, widened by the spread of `samples`."""
    if not samples.any() and scale == 1:
        return estimate
    value, width = estimate.value - samples.mean(), _NORMAL_QUANTILE * samples.std()
    low = value - math.hypot(estimate.value - (estimate.low or 0), width)
    high = value + math.hypot((estimate.high or 0) - estimate.value, width)
    # A count below the background's mean is chance, and is no evidence for a narrower interval.
    high = max(high, (estimate.high or 0) - estimate.value)
    return Estimate(*(float(np.clip(item / scale, 0, limit)) for item in (value, low, high)))


def estimate_failures(
    damage: Sequence[Damage], pass_count: int, background: FloatArray | None = None
) -> Failures:
    """Return the probabilities that explain the `damage` of `pass_count` passes.

    `background` has, per sample and kind, the share of these passes that other causes damage.
    """
    shares = np.zeros((1, len(DAMAGE_KINDS))) if background is None else background
    clear_share = max(1 - shares.sum(axis=1).mean(), 1 / pass_count)
    # Other causes decide the kind of an otherwise intact pass, and can lose any pass.
    intact_share = min(1, (1 - len(damage) / pass_count) / clear_share)
    estimates = []
    for kind, samples in zip(DAMAGE_KINDS, shares.T, strict=True):
        estimate = estimate_probability(sum(item.kind == kind for item in damage), pass_count)
        if kind == "lost":
            scale = max(1 - samples.mean(), 1 / pass_count)
            estimates.append(subtract_background(estimate, samples, scale, 1))
        else:
            # They may decide the kind of any other pass too, which gives the lower bound.
            low = subtract_background(estimate, samples, clear_share, 1).low
            high = subtract_background(estimate, samples * intact_share, clear_share, 1).high
            # Where both causes damage a part of a pass, either decides its kind equally often.
            partial_share = max(0, 1 - intact_share - estimates[0].value)
            scale = clear_share + shares[:, 1:].sum(axis=1).mean() / 2
            samples = samples * (intact_share + partial_share / 2)
            value = subtract_background(estimate, samples, scale, 1).value
            estimates.append(Estimate(value, min(value, low or 0), high))
    damaged = estimate_probability(len(damage), pass_count)
    damaged = subtract_background(damaged, shares.sum(axis=1), clear_share, 1)
    fractions = np.array([item.fraction for item in damage if item.kind != "lost"]).clip(0, 1)
    bounds: list[float | None] = [None, None]
    if len(fractions):
        bounds = [round(value, _DIGIT_COUNT) for value in fit_uniform_range(fractions, 1)]
    lost, late, cut_short, interrupted = estimates
    return Failures(pass_count, lost, late, cut_short, interrupted, damaged, *bounds)
