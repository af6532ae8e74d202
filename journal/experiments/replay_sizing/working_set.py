"""The samples and windows on which sizing searches, and what their replays have shown."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from operator import ge
from typing import Final, TypeVar

from lighttime.tuner.evaluation import Evaluator
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.samples import Sample
from lighttime.tuner.scale import Levels, LimitScale
from lighttime.tuner.sufficiency import Outcomes, list_undelivered_flows

# A limit of this multiple of its use in a replay is assumed not to affect that replay.
NEUTRAL_HEADROOM: Final = 1.4
# The periods before and after an event that a window includes; tried in this order.
WINDOW_EXTENTS: Final = ((2, 1), (5, 2), (12, 2))
# A window of the last extent slows every later batch, so it is tried only for this few failures.
MAX_LONG_WINDOW_COUNT: Final = 4

_Item = TypeVar("_Item")
Probe = tuple[Levels, Sample]
Failures = dict[Sample, Outcome | None]  # None is a timeout


class BudgetExhaustedError(Exception):
    """The evaluator's deadline has passed."""


@dataclass
class _History:
    demands: list[int]  # the largest use of each limit
    sufficient_limits: list[list[float]] = field(default_factory=list)


class WorkingSet:
    """Skips a replay if smaller limits have delivered its sample; `verify_levels` skips none.

    `references` holds the outcome of each whole sample with maximal limits.
    """

    def __init__(
        self, evaluator: Evaluator, references: Outcomes, scales: list[LimitScale]
    ) -> None:
        self._evaluator = evaluator
        self._references = references
        self._scales = scales
        self._histories: dict[Sample, _History] = {}
        self._failures: dict[Probe, Outcome | None] = {}
        self.samples: list[Sample] = []  # the most recent failure first

    def get_values(self, levels: Levels) -> list[int]:
        return list(map(LimitScale.get_value, self._scales, levels))

    def get_demand(self, sample: Sample, index: int) -> int:
        history = self._histories.get(sample) or self._references[sample.select_window(None)]
        return history.demands[index]

    def add_samples(self, samples: Iterable[Sample]) -> None:
        self.samples = list(dict.fromkeys([*samples, *self.samples]))

    def add_failure_windows(self, levels: Levels, failures: Failures, count: int) -> Failures:
        """Add up to `count` windows that reproduce the worst of `failures`.

        Return those of `failures` that were tried, and for which no new window was found.
        """
        events = _rank_failure_events(failures)[:count]
        unexplained = {sample: failures[sample] for sample, _ in events}
        for extent in WINDOW_EXTENTS:
            if extent == WINDOW_EXTENTS[-1]:
                is_short_list = len(failures) <= MAX_LONG_WINDOW_COUNT
                events = [event for event in events if is_short_list and event[0] in unexplained]
            windows = {event: event[0].select_periods(event[1], *extent) for event in events}
            reproduced = self.verify_levels("Locating failures", levels, windows.values())
            self.add_samples(reproduced)
            events = [event for event in events if windows[event] not in reproduced]
            for window in reproduced:
                unexplained.pop(window.select_window(None), None)
        return unexplained

    def verify_levels(self, label: str, levels: Levels, samples: Iterable[Sample]) -> Failures:
        probes = [(levels, sample) for sample in samples]
        self._replay_probes(label, probes)
        return {probe[1]: self._failures[probe] for probe in probes if probe in self._failures}

    def find_failures(self, label: str, levels: Levels, samples: Iterable[Sample]) -> Failures:
        failures = self.find_failed_probes(label, [(levels, sample) for sample in samples])
        return {sample: outcome for (_, sample), outcome in failures.items()}

    def find_failed_probes(self, label: str, probes: list[Probe]) -> dict[Probe, Outcome | None]:
        self._replay_probes(label, [probe for probe in probes if not self.is_implied(*probe)])
        return {probe: self._failures[probe] for probe in probes if probe in self._failures}

    def is_implied(self, levels: Levels, sample: Sample) -> bool:
        """Return whether an earlier replay implies that `levels` deliver `sample`."""
        if (levels, sample) in self._failures or sample not in self._histories:
            return False
        values = self.get_values(levels)
        return any(all(map(ge, values, item)) for item in self._histories[sample].sufficient_limits)

    def _replay_probes(self, label: str, probes: list[Probe]) -> None:
        probes = [probe for probe in probes if probe not in self._failures]
        if not probes:
            return
        requests = [(self.get_values(levels), sample) for levels, sample in probes]
        outcomes = self._evaluator.run_probes(label, requests)
        if not all(outcomes) and self._evaluator.has_expired():
            raise BudgetExhaustedError
        for probe, outcome in zip(probes, outcomes, strict=True):
            self._record_outcome(*probe, outcome)

    def _record_outcome(self, levels: Levels, sample: Sample, outcome: Outcome | None) -> None:
        values = self.get_values(levels)
        history = self._histories.setdefault(sample, _History([0] * len(values)))
        reference = self._references[sample.select_window(None)]
        history.demands = list(map(max, history.demands, (outcome or reference).demands))
        if outcome and not list_undelivered_flows(outcome, reference):
            neutral_values = (NEUTRAL_HEADROOM * demand for demand in outcome.demands)
            history.sufficient_limits.append(list(map(min, values, neutral_values)))
            return
        self._failures[levels, sample] = outcome
        history.sufficient_limits = [
            item for item in history.sufficient_limits if not all(map(ge, values, item))
        ]


def rank_peak_windows(references: Outcomes, spacings: dict[int, int]) -> list[Sample]:
    """Return windows around the uses of the limits in `spacings`, the largest uses first.

    A limit's share of the first windows is inversely proportional to its value in `spacings`.
    """
    ranked = []
    for index, spacing in spacings.items():
        items = sorted(references.items(), key=lambda item: -item[1].demands[index])
        for rank, (sample, outcome) in enumerate(items):
            window = sample.select_periods(outcome.demand_periods[index], *WINDOW_EXTENTS[0])
            ranked.append((rank * spacing, window))
    return _merge_rankings(ranked)


def _rank_failure_events(failures: Failures) -> list[tuple[Sample, int]]:
    """Return the (sample, period) in which each failure starts: every flow's largest first."""
    sizes: dict[int, dict[tuple[Sample, int], int]] = {}
    for sample, outcome in failures.items():
        for flow, counts in enumerate(outcome.undelivered_by_period if outcome else []):
            flow_sizes = sizes.setdefault(flow, {})
            for period, count in counts.items():
                if period - 1 not in counts:
                    event = sample, period
                flow_sizes[event] = flow_sizes.get(event, 0) + count
    return _merge_rankings(
        entry
        for flow_sizes in sizes.values()
        for entry in enumerate(sorted(flow_sizes, key=flow_sizes.__getitem__, reverse=True))
    )


def _merge_rankings(ranked: Iterable[tuple[int, _Item]]) -> list[_Item]:
    """Return the distinct items of (rank, item) pairs by ascending rank."""
    return list(dict.fromkeys(item for _, item in sorted(ranked, key=lambda entry: entry[0])))
