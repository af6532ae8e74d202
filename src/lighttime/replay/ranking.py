"""Compares two settings on the same samples: delivery, storms, latency, airtime and storage."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from operator import attrgetter
from statistics import fmean, geometric_mean
from typing import Final

from lighttime.plan.constants import PRIORITY_NAMES, SECOND
from lighttime.plan.units import describe_duration, describe_size
from lighttime.replay.outcome import ClassOutcome, Outcome

MIN_DELIVERY_GAIN: Final = 0.02
MIN_LATENCY_GAIN: Final = 0.05
MIN_AIRTIME_CHANGE: Final = 0.005  # of all airtime, and at least a second
LARGE_AIRTIME_GAIN: Final = 0.1  # of all airtime: the waste of a timer storm
MAX_STORM_SLOWDOWN: Final = 1.0  # of any class, that ending a storm may cost
MIN_STORAGE_GAIN: Final = 0.25
MAX_PRIORITY_SLOWDOWN: Final = 0.02
MAX_CLASS_SLOWDOWN: Final = 0.1
MIN_SIGN_DEVIATIONS: Final = 2


def _compute_lateness_score(outcomes: Sequence[Outcome]) -> float:
    return sum(
        (1 << item.priority) * item.late_share_sum / max(1, item.offered_count)
        for outcome in outcomes
        for item in outcome.priorities
    )


def compute_miss_score(outcomes: Sequence[Outcome]) -> float:
    """Add the missed shares of the bytes and of each priority, weighted by 1, 2 and 4.

    An undelivered submission counts 2. A late one counts 1 plus the share of its latency that
    followed its deadline. A partial one counts only by its missing bytes.
    """
    return _compute_lateness_score(outcomes) + sum(
        (outcome.missed_bytes + outcome.undelivered_bytes) / max(1, outcome.offered_bytes)
        + sum(
            (1 << item.priority)
            * (2 * (item.offered_count - item.delivered_count) + item.late_count)
            / max(1, item.offered_count)
            for item in outcome.priorities
        )
        for outcome in outcomes
    )


def _compute_latency_ratios(pairs: list[tuple[ClassOutcome, ClassOutcome]]) -> list[float]:
    """Return the ratio of after to before for the mean, median and p99 of one class."""
    pairs = [pair for pair in pairs if all(item.delivered_count for item in pair)]
    return [
        (1 + sum(getattr(after, name) for _, after in pairs))
        / (1 + sum(getattr(before, name) for before, _ in pairs))
        for name in ("mean_latency", "median_latency", "p99_latency")
    ]


@dataclass(frozen=True)
class Comparison:
    """`before` and `after` have one outcome per sample, and are not empty."""

    before: Sequence[Outcome]
    after: Sequence[Outcome]

    def compute_increase(self, name: str) -> float:
        """Return the mean increase of the attribute `name` of `Outcome`."""
        before, after = (sum(getattr(item, name) for item in side) for side in self._sides)
        return float(after - before) / len(self.before)

    @property
    def _sides(self) -> tuple[Sequence[Outcome], Sequence[Outcome]]:
        return self.before, self.after

    def _list_ratios(self, name: str) -> list[list[float]]:
        before, after = ([getattr(item, name) for item in side] for side in self._sides)
        return [
            _compute_latency_ratios(
                [(old[index], new[index]) for old, new in zip(before, after, strict=True)]
            )
            for index in range(len(before[0]))
        ]

    @property
    def _priority_slowdowns(self) -> list[float]:
        return [geometric_mean(ratios) - 1 for ratios in self._list_ratios("priorities")]

    @property
    def _class_slowdown(self) -> float:
        return max(map(max, self._list_ratios("classes") + self._list_ratios("priorities"))) - 1

    @property
    def _waste_increase(self) -> float:
        airtime = max(fmean(sum(outcome.airtime) for outcome in side) for side in self._sides)
        return self.compute_increase("wasted_airtime") / max(SECOND / MIN_AIRTIME_CHANGE, airtime)

    @property
    def _storage_increase(self) -> float:
        before, after = (sum(sum(item.peak_storage) for item in side) for side in self._sides)
        return (after - before) / max(1, before)

    @property
    def delivers_less(self) -> bool:
        before, after = map(compute_miss_score, self._sides)
        # Lateness is continuous, so any change of the settings moves it slightly.
        tolerance = MIN_DELIVERY_GAIN * _compute_lateness_score(self.before)
        return after > before + tolerance or self.compute_increase("undelivered_bytes") > 0

    @property
    def delivers_more(self) -> bool:
        before, after = map(compute_miss_score, self._sides)
        return after < (1 - MIN_DELIVERY_GAIN) * before and not self.delivers_less

    @property
    def saves_much_airtime(self) -> bool:
        return self._waste_increase < -LARGE_AIRTIME_GAIN

    @property
    def ends_storm(self) -> bool:
        return self.saves_much_airtime and self._class_slowdown <= MAX_STORM_SLOWDOWN

    @property
    def is_worse(self) -> bool:
        """Whether `after` delivers less or, without delivering more, has a storm or is slower."""
        if self.delivers_less or self.delivers_more:
            return self.delivers_less
        is_slower = (
            max(self._priority_slowdowns) > MAX_PRIORITY_SLOWDOWN
            or self._class_slowdown > MAX_CLASS_SLOWDOWN
        )
        return self.reverse.ends_storm or (is_slower and not self.ends_storm)

    @property
    def has_no_regression(self) -> bool:
        """Whether `after` costs nothing, with enough slack for that to hold on other samples."""
        return (
            not self.is_worse
            and self._class_slowdown <= MAX_CLASS_SLOWDOWN / 2
            and self._waste_increase < MIN_AIRTIME_CHANGE
        )

    @property
    def is_better(self) -> bool:
        if self.delivers_more:
            return True
        if self.is_worse or self._class_slowdown > MAX_CLASS_SLOWDOWN / 2:
            return self.ends_storm and not self.is_worse
        return (
            min(self._priority_slowdowns) < -MIN_LATENCY_GAIN
            or self._waste_increase < -MIN_AIRTIME_CHANGE
            or (self._storage_increase < -MIN_STORAGE_GAIN and self.has_no_regression)
        )

    @property
    def reverse(self) -> "Comparison":
        return Comparison(self.after, self.before)

    @property
    def is_reliably_better(self) -> bool:
        """Whether `after` is better, and in more samples than chance explains.

        A gain in delivery that is too rare to count does not hide the gains in other samples.
        """
        return self.reliably_delivers_more or (
            self.is_better and self._passes_sign_test("is_better")
        )

    @property
    def reliably_delivers_more(self) -> bool:
        return self.delivers_more and self._passes_sign_test("delivers_more")

    def count_wins(self, property_name: str) -> tuple[int, int]:
        """Count the samples in which the property holds, and those in which its reverse does."""
        pairs = [Comparison([old], [new]) for old, new in zip(*self._sides, strict=True)]
        criterion = attrgetter(property_name)
        return sum(map(criterion, pairs)), sum(criterion(pair.reverse) for pair in pairs)

    def _passes_sign_test(self, property_name: str) -> bool:
        win_count, loss_count = self.count_wins(property_name)
        min_lead = MIN_SIGN_DEVIATIONS * math.sqrt(max(1, win_count + loss_count))
        return bool(win_count - loss_count >= min(min_lead, len(self.before)))

    @property
    def ends_storm_without_proved_cost(self) -> bool:
        """Whether `after` ends a storm, and chance explains any more misses that it has."""
        return self.ends_storm and not self.reverse.is_reliably_better

    def describe_effects(self) -> tuple[str, str]:
        """Return the gains and the costs, as means per sample."""
        count, size, lateness, waste = map(
            self.compute_increase, ("missed_count", "missed_bytes", "lateness", "wasted_airtime")
        )
        undelivered_size = self.compute_increase("undelivered_bytes")
        digits = (len(self.before) > 1) + (abs(count) < 0.05)
        storage = self._storage_increase
        # Each effect has an increase, the least magnitude that is reported, and a template.
        effects = [
            (count, 0.0, f"{abs(count):,.{digits}f} {{0}} missed submissions"),
            (size, 0, f"{describe_size(abs(size))} {{1}} missed"),
            (
                undelivered_size if undelivered_size != size else 0,
                0,
                f"{describe_size(abs(undelivered_size))} {{1}} undelivered",
            ),
            (lateness, SECOND, f"{describe_duration(abs(lateness))} {{1}} total lateness"),
            *(
                (slowdown, 0.01, f"{abs(slowdown):.0%} {{1}} {name} latency")
                for name, slowdown in zip(PRIORITY_NAMES, self._priority_slowdowns, strict=True)
            ),
            (self._waste_increase, 0.001, f"{describe_duration(abs(waste))} {{1}} wasted airtime"),
            (storage, 0.05, f"{abs(storage):.0%} {{1}} peak storage"),
        ]
        gains = [text.format("fewer", "less") for value, least, text in effects if value < -least]
        costs = [text.format("more", "more") for value, least, text in effects if value > least]
        return ", ".join(gains), ", ".join(costs)
