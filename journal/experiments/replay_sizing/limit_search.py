"""The search for limits that deliver a working set, and of which none can be lowered alone."""

import math
from collections.abc import Iterable, Mapping
from typing import Final

from lighttime.tuner.causes import CauseFinder
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.samples import Sample
from lighttime.tuner.scale import MINIMALITY_STEP, Levels, LimitScale
from lighttime.tuner.working_set import WorkingSet

# All steps are in levels.
ESTIMATION_STEPS: Final = (24, 12, 6, 3)
DISTANT_ESTIMATION_STEPS: Final = (16, 8, 4)
RELAXATION_STEP: Final = 24  # keeps the secondary limits from causing failures
MAX_RAISE_PROBES: Final = 4  # per failure and batch
RAISE_STEP: Final = 4  # the largest in the first batch; it doubles with each further one
MIN_PROBED_SAMPLES: Final = 2  # per limit or cause, and batch


class LimitSearch:
    """Primary limits are minimized first, and the secondary ones as far as those permit."""

    def __init__(
        self,
        working_set: WorkingSet,
        scales: list[LimitScale],
        causes: CauseFinder,
        slot_count: int,
    ) -> None:
        self._set = working_set
        self._scales = scales
        self._causes = causes
        self._slot_count = slot_count
        self.levels: Levels = (0,) * len(scales)
        self.move_levels(dict.fromkeys(causes.distant, RELAXATION_STEP))
        self._floors: dict[int, int] = {}
        self._failed_levels: dict[int, int] = {}  # outside the working set
        self.witnesses: dict[int, Sample] = {}  # by limit: its most recent failure
        self.minimal_indexes: set[int] = set()  # of the limits that failed one step lower

    def move_levels(self, steps: Mapping[int, int]) -> None:
        self.levels = self._shift_levels(steps)

    def limit_reductions(self, step: int) -> None:
        """Make `lower_levels` stop `step` levels below the current ones."""
        self._floors = {index: level - step for index, level in enumerate(self.levels)}

    def estimate_levels(self) -> None:
        """Estimate the primary and secondary limits. The result may be too low."""
        causes = self._causes
        self._estimate_group(causes.primary, causes.secondary, ESTIMATION_STEPS)
        self._raise_group(causes.primary, causes.secondary)
        self._estimate_group(causes.secondary, [], ESTIMATION_STEPS[1:])

    def estimate_distant_levels(self, samples: list[Sample]) -> None:
        """Bisect one common fraction of their peaks: these nodes share traffic and congestion."""
        distant = self._causes.distant
        self.move_levels({index: -self.levels[index] for index in distant})
        for step in DISTANT_ESTIMATION_STEPS:
            levels = self._shift_levels(dict.fromkeys(distant, -step))
            failures = self._set.find_failures("Estimating limits", levels, samples)
            if not any(
                self._causes.find_declining_nodes(item, distant) for item in failures.values()
            ):
                self.levels = levels

    def _estimate_group(self, group: list[int], relaxed: list[int], sizes: Iterable[int]) -> None:
        """Bisect all limits of `group` in the same replays, in steps of `sizes`."""
        for step in sizes:
            steps = dict.fromkeys(group, -step)
            levels = self._shift_levels(steps | dict.fromkeys(relaxed, RELAXATION_STEP))
            failures = self._set.find_failures("Estimating limits", levels, self._set.samples)
            for sample, outcome in failures.items():
                for index in self._find_causes(levels, sample, outcome, group):
                    steps[index], self.witnesses[index] = 0, sample
            self.move_levels(steps)

    def raise_levels(self) -> None:
        """Raise limits until they deliver the working set."""
        causes = self._causes
        self._raise_group(causes.primary, causes.secondary)
        self._raise_group(causes.secondary, [])
        self._raise_group(causes.primary + causes.secondary, [])

    def exclude_level(self, index: int, step: int) -> None:
        """Raise limit `index` by `step`, because it failed outside the working set."""
        self._failed_levels[index] = self.levels[index]
        self.move_levels({index: step})
        self._floors[index] = self.levels[index]

    def find_minimal_limits(self) -> set[int]:
        indexes = self._causes.primary + self._causes.secondary
        return self._probe_single_limits(dict.fromkeys(indexes, MINIMALITY_STEP))

    def lower_levels(self) -> None:
        """Lower limits until each fails one step lower. `levels` must deliver the working set."""
        steps = dict.fromkeys(self._causes.primary + self._causes.secondary, MINIMALITY_STEP)
        success_counts = dict.fromkeys(steps, 0)
        self.minimal_indexes = set()
        while steps:
            failed = self._probe_single_limits(steps)
            self.minimal_indexes |= {index for index in failed if steps[index] == MINIMALITY_STEP}
            levels = self._shift_levels({index: -step for index, step in steps.items()})
            failed |= {index for index, floor in self._floors.items() if levels[index] < floor}
            lowered = self._lower_together({key: steps[key] for key in steps if key not in failed})
            for index, step in list(steps.items()):
                if index in lowered:
                    success_counts[index] += 1
                    steps[index] *= 2 if success_counts[index] > 1 else 1
                elif index in failed and step == MINIMALITY_STEP:
                    del steps[index]
                else:
                    steps[index], success_counts[index] = max(MINIMALITY_STEP, step // 2), 0

    def _shift_levels(self, steps: Mapping[int, int]) -> Levels:
        return tuple(
            scale.clamp_level(self.levels[index] + steps.get(index, 0))
            for index, scale in enumerate(self._scales)
        )

    def _find_causes(
        self, levels: Levels, sample: Sample, outcome: Outcome | None, group: Iterable[int]
    ) -> list[int]:
        values = self._set.get_values(levels)
        loads = {
            index: self._set.get_demand(sample, index) / values[index]
            for index in group
            if levels[index] < self._scales[index].max_level
        }
        return self._causes.find_causes(values, outcome, loads)

    def _raise_group(self, group: list[int], relaxed: list[int]) -> None:
        """Remove the failures that `group` causes while the limits at `relaxed` are generous."""
        label, relaxation = "Raising limits", dict.fromkeys(relaxed, RELAXATION_STEP)
        is_last = len(group) + len(self._causes.distant) == len(self.levels)
        samples, batch_count = self._set.samples, 0
        while True:
            levels = self._shift_levels(relaxation)
            causes = {
                sample: indexes
                for sample, outcome in self._set.find_failures(label, levels, samples).items()
                if (indexes := self._find_causes(levels, sample, outcome, group) or group * is_last)
            }
            count = min(MAX_RAISE_PROBES, max(1, self._slot_count // max(1, len(causes))))
            steps = [(RAISE_STEP << batch_count) * (rank + 1) // count for rank in range(count)]
            probes = {
                (sample, step): (
                    self._shift_levels(relaxation | dict.fromkeys(indexes, step)),
                    sample,
                )
                for sample, indexes in causes.items()
                for step in steps[: count * (count > 1)]  # the next iteration probes a single step
            }
            failed = self._set.find_failed_probes(label, list(probes.values()))
            passed = {key for key, probe in probes.items() if probe not in failed}
            raises: dict[int, int] = {}
            for sample, indexes in causes.items():
                step = next((step for step in steps if (sample, step) in passed), steps[-1])
                for index in indexes:
                    if step > raises.get(index, 0):
                        raises[index], self.witnesses[index] = step, sample
            if self._shift_levels(raises) == self.levels:
                return
            self.levels, self.minimal_indexes = self._shift_levels(raises), set()
            samples, batch_count = list(causes), batch_count + 1
            self._set.add_samples(samples)

    def _probe_single_limits(self, steps: Mapping[int, int]) -> set[int]:
        """Return the limits that fail, when lowered alone, on their most demanding samples."""
        count = max(MIN_PROBED_SAMPLES, self._slot_count // len(steps))
        failed, probes = set(), {}
        for index, step in steps.items():
            levels = self._shift_levels({index: -step})
            if levels == self.levels or levels[index] <= self._failed_levels.get(index, -math.inf):
                failed.add(index)
                continue
            for sample in self._rank_samples(index, levels)[:count]:
                probes[levels, sample] = index
        for probe in reversed(self._set.find_failed_probes("Lowering limits", list(probes))):
            failed.add(probes[probe])
            self.witnesses[probes[probe]] = probe[1]
        return failed

    def _rank_samples(self, index: int, levels: Levels) -> list[Sample]:
        """Return the samples that `levels` may fail, the most likely for limit `index` first."""
        return sorted(
            (sample for sample in self._set.samples if not self._set.is_implied(levels, sample)),
            key=lambda item: (
                item != self.witnesses.get(index),
                -self._set.get_demand(item, index),
            ),
        )

    def _lower_together(self, steps: Mapping[int, int]) -> list[int]:
        """Apply those of `steps` with which the working set is delivered, and return their keys."""
        label, indexes = "Lowering limits", list(steps)
        while indexes:
            # The first of these that fails a sample identifies a cause.
            prefixes = [
                self._shift_levels({index: -steps[index] for index in indexes[: count + 1]})
                for count in range(len(indexes))
            ]
            failures = self._set.find_failures(label, prefixes[-1], self._set.samples)
            if not failures:
                self.levels = prefixes[-1]
                break
            samples = list(failures)[: max(MIN_PROBED_SAMPLES, self._slot_count // len(indexes))]
            probes = [(levels, sample) for sample in samples for levels in prefixes]
            failed = self._set.find_failed_probes(label, probes)
            causes = {
                indexes[[(levels, sample) in failed for levels in prefixes].index(True)]: sample
                for sample in samples
            }
            self.witnesses |= causes
            indexes = [index for index in indexes if index not in causes]
        return indexes
