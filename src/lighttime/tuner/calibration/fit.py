"""Estimates each link's behavior from its compared passes, and converts that to an error model."""

import math
from collections.abc import Iterator
from dataclasses import replace
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.constants import DAY, MILLISECOND, SECOND
from lighttime.plan.model import IntArray
from lighttime.scenario.conditions import (
    DAMAGE_KINDS,
    MAX_RATE_SPREAD,
    ErrorModel,
    LinkModel,
    OutageModel,
)
from lighttime.scenario.error_model_checks import MAX_EVENT_COUNT
from lighttime.scenario.intervals import clip_to_windows, find_passes, select_rows
from lighttime.scenario.model import Scenario
from lighttime.scenario.tracks import find_tracks
from lighttime.tuner.calibration.comparison import PassComparison, find_scripted_rows
from lighttime.tuner.calibration.log import PassLog
from lighttime.tuner.calibration.result import CalibrationSummary, LinkCalibration, LinkOutages
from lighttime.tuner.learning import estimators
from lighttime.tuner.learning.estimators import Damage, Estimate, Failures
from lighttime.tuner.learning.planned_passes import INTACT, count_damage_shares

MIN_RATE_FACTOR: Final = 0.01
_DIGIT_COUNT: Final = 4
_MIN_SHARED_FRACTION: Final = 0.9  # of the gaps of two directions that fail together
_MIN_UPTIME_SHARE: Final = 0.05  # of a link's log; less would give an unbounded rate of outages
_MAX_EDGE_SHARE: Final = 0.25


class LinkFitter:
    def __init__(
        self, scenario: Scenario, log: PassLog, comparison: PassComparison, skip_unlisted: bool
    ) -> None:
        self._scenario, self._comparison = scenario, comparison
        self._planned = planned = comparison.planned
        self._background = planned.simulate_background(scenario.error_model)
        self._acquisition_times = planned.passes.get_acquisition_times(0)
        self._is_used = comparison.is_compared & ~comparison.is_scripted & ~planned.is_permanent
        gaps = planned.find_gaps(comparison.received)[0]
        if skip_unlisted:
            gaps = clip_to_windows(gaps, log.rows.offsets, log.rows.start, log.rows.end)[0]
        gaps, indexes = planned.assign_passes(find_passes(gaps))
        gaps = replace(
            gaps,
            start=np.maximum(gaps.start, comparison.logged_start[indexes]),
            end=np.minimum(gaps.end, comparison.logged_end[indexes]),
        )
        # A row that ends at 23:59:59 leaves no gap before midnight.
        is_outage = planned.is_permanent[indexes] & (gaps.end - gaps.start > log.resolution)
        self._outages = select_rows(
            gaps, np.flatnonzero(is_outage & ~find_scripted_rows(scenario, gaps))
        )

    def _fit_failures(self, indexes: IntArray) -> Failures | None:
        if not len(indexes):
            return None
        kinds, fractions = self._comparison.kinds[indexes], self._comparison.fractions[indexes]
        damage = [
            Damage(DAMAGE_KINDS[kind], fraction)
            for kind, fraction in zip(kinds.tolist(), fractions.tolist(), strict=True)
            if kind != INTACT
        ]
        shares = count_damage_shares(self._background, indexes)
        failures = estimators.estimate_failures(damage, len(indexes), shares)
        return self._widen_for_blind_spots(self._correct_edges(failures, indexes), indexes)

    def _correct_edges(self, failures: Failures, indexes: IntArray) -> Failures:
        """An interruption within one acquisition time of either end looks late or cut short."""
        fraction = ((failures.min_fraction or 0) + (failures.max_fraction or 0)) / 2
        slacks = self._planned.tracked_times[indexes] * (1 - fraction)
        shares = self._acquisition_times[indexes] / slacks.clip(1)
        if not (share := float(shares.clip(max=_MAX_EDGE_SHARE).mean())):
            return failures
        interrupted = estimators.subtract_background(
            failures.interrupted, np.zeros(1), 1 - 2 * share, 1
        )
        samples = np.array(
            [min(share * interrupted.value, failures.late.value, failures.cut_short.value)]
        )
        value = failures.interrupted.value + 2 * samples.item()  # the total stays as measured
        return structs.replace(
            failures,
            late=estimators.subtract_background(failures.late, samples),
            cut_short=estimators.subtract_background(failures.cut_short, samples),
            interrupted=Estimate(value, failures.interrupted.low, interrupted.high),
        )

    def _widen_for_blind_spots(self, failures: Failures, indexes: IntArray) -> Failures:
        links = self._planned.passes.link[indexes].tolist()
        share = float(np.mean([self._comparison.blind_spots[link].share for link in links]))
        high = failures.interrupted.high or 0
        excess = min(1, high / max(1 - share, 1e-9)) - high
        estimates = {
            name: structs.replace(item, high=min(1, (item.high or 0) + excess))
            for name, item in (("interrupted", failures.interrupted), ("damaged", failures.damaged))
        }
        return structs.replace(failures, **estimates)

    def _is_two_way(self, link: int) -> bool:
        plan, table = self._scenario.plan, self._outages
        reverse_links = plan.find_links(plan.link_destination[link], plan.link_source[link])
        for reverse in (
            item for item in reverse_links if plan.link_type[item] == plan.link_type[link]
        ):
            rows = np.flatnonzero(np.isin(table.link, (link, reverse)))
            start, end = np.sort(table.start[rows]), np.sort(table.end[rows])
            shared_time = (end[:-1] - start[1:]).clip(0).sum()
            return bool(2 * shared_time > _MIN_SHARED_FRACTION * (end - start).sum())
        return False

    def _fit_outages(self, link: int, indexes: IntArray) -> LinkOutages | None:
        if not len(indexes):
            return None
        planned, table = self._planned, self._outages
        durations = (table.end - table.start)[slice(*table.offsets[link : link + 2])] / SECOND
        shares = self._comparison.predicted_sizes[indexes] / planned.volumes[indexes]
        period = float(shares @ planned.usable_times[indexes])
        uptime = max(period - float(durations.sum()) * SECOND, _MIN_UPTIME_SHARE * period) / DAY
        declared = [item.gap_counts[indexes] @ shares / uptime for item in self._background]
        daily_count = estimators.subtract_background(
            estimators.estimate_frequency(len(durations), uptime), np.array(declared or 0.0)
        )
        if not len(durations):
            return LinkOutages(0, False, daily_count, None, None, None)
        duration_range = estimators.fit_uniform_range(durations)
        return LinkOutages(
            len(durations),
            self._is_two_way(link),
            daily_count,
            estimators.estimate_mean(durations),
            *duration_range,
        )

    def fit_link(self, link: int) -> LinkCalibration:
        plan, comparison = self._scenario.plan, self._comparison
        indexes = np.arange(*self._planned.passes.offsets[link : link + 2])
        indexes, ratios = indexes[comparison.is_compared[indexes]], comparison.rate_ratios[link]
        failures = self._fit_failures(indexes[self._is_used[indexes]])
        rate_factor, rate_spread = None, 0.0
        if len(ratios):
            # The ratio of the sums, with the variance of a ratio estimator.
            weights = comparison.rate_weights[link] / comparison.rate_weights[link].mean()
            mean = float(np.average(ratios, weights=weights))
            rate_factor = estimators.estimate_mean(mean + weights * (ratios - mean))
            deviation = math.sqrt(np.average(np.square(ratios - mean), weights=weights))
            rate_spread = math.sqrt(3) * deviation / mean
        if rate_factor and rate_factor.high and failures:  # concealed interruptions lower the mean
            share = (failures.interrupted.high or 0) * failures.pass_count / len(ratios)
            concealed = min(1, share) * comparison.blind_spots[link].fraction
            rate_factor = structs.replace(rate_factor, high=rate_factor.high / (1 - concealed))
        return LinkCalibration(
            plan.format_hop(plan.link_source[link], plan.link_destination[link]),
            plan.link_types[plan.link_type[link]],
            len(indexes),
            round(comparison.predicted_sizes[indexes].sum()),
            round(comparison.actual_sizes[indexes].sum()),
            rate_factor,
            min(MAX_RATE_SPREAD, round(rate_spread, _DIGIT_COUNT)),
            failures,
            self._fit_outages(link, indexes[self._planned.is_permanent[indexes]]),
        )

    def fit_link_types(self) -> dict[str, Failures]:
        """The passes of a track fail together, so only its largest one of each type counts."""
        plan, passes = self._scenario.plan.get_scheduled_plan(), self._planned.passes
        tracks, types = find_tracks(plan, passes), plan.link_type[passes.link]
        order = np.argsort(-self._planned.volumes, kind="stable")
        results = {}
        for link_type, name in enumerate(plan.link_types):
            indexes = order[(self._is_used & (types == link_type))[order]]
            indexes = indexes[np.unique(tracks[indexes], return_index=True)[1]]
            if failures := self._fit_failures(indexes):
                results[name] = failures
        return results


def _select_upper_bounds(failures: Failures) -> Failures:
    """Return the most lost passes, and the most damaged ones, that the intervals permit."""
    lost, *others = (getattr(failures, kind).high for kind in DAMAGE_KINDS)
    rest = max(0, (failures.damaged.high or 0) - lost)
    values = [getattr(failures, kind).value for kind in DAMAGE_KINDS[1:]]
    excesses = np.subtract(others, values)
    shares = excesses / (excesses.sum() or 1) * max(0, rest - sum(values))
    scale = min(1, rest / (sum(values) or 1))
    bounds = zip(DAMAGE_KINDS, [lost, *(np.multiply(values, scale) + shares).tolist()], strict=True)
    return structs.replace(
        failures, **{kind: Estimate(value, None, None) for kind, value in bounds}
    )


def _round_duration(seconds: float) -> int:
    return max(MILLISECOND, round(float(f"{seconds:.3g}") * 1000) * MILLISECOND)


def _list_outage_rules(
    links: list[LinkCalibration], plan_end: int, is_pessimistic: bool
) -> Iterator[OutageModel]:
    """Directions with the same gaps fail together."""
    outages = {(item.link, item.link_type): item.outages for item in links if item.outages}
    for (link, link_type), item in outages.items():
        reverse = "->".join(reversed(link.split("->")))
        is_two_way = item.is_two_way
        daily_count = item.daily_count.high if is_pessimistic else item.daily_count.value
        if daily_count and item.max_duration_s and not (is_two_way and reverse < link):
            min_interval = 2 * (plan_end / SECOND + item.max_duration_s) / MAX_EVENT_COUNT
            yield OutageModel(
                link=link.replace("->", "<->") if is_two_way else link,
                link_type=link_type,
                mean_interval=_round_duration(max(min_interval, DAY / SECOND / daily_count)),
                duration=_round_duration(item.min_duration_s or 0),
                max_duration=_round_duration(item.max_duration_s),
            )


def build_error_model(
    scenario: Scenario, summary: CalibrationSummary, *, is_pessimistic: bool = False
) -> ErrorModel:
    """Return the model of `scenario` with a further rule for each link type and link."""
    base = scenario.error_model

    def build_rule(failures: Failures | None, link: str | None, link_type: str) -> LinkModel:
        if failures is None:
            return LinkModel(link, link_type)
        return (_select_upper_bounds(failures) if is_pessimistic else failures).build_rule(
            link, link_type
        )

    rules = [build_rule(failures, None, name) for name, failures in summary.link_types.items()]
    for item in summary.links:
        rule = build_rule(None if summary.link_types else item.failures, item.link, item.link_type)
        if factor := item.rate_factor:
            value = factor.low if is_pessimistic and factor.low is not None else factor.value
            value = max(MIN_RATE_FACTOR, round(value, _DIGIT_COUNT))
            rule = structs.replace(rule, rate_factor=value, rate_spread=item.rate_spread)
        rules.append(rule)
    outages = [
        *base.outages,
        *_list_outage_rules(summary.links, scenario.plan.end + scenario.start, is_pessimistic),
    ]
    return structs.replace(base, links=base.links + rules, outages=outages)
