"""Compares the time in which links were up with the usable time of their planned passes."""

from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.model import ContactTable, FloatArray, IntArray, Plan
from lighttime.scenario.conditions import DAMAGE_KINDS, ErrorModel, OutageModel
from lighttime.scenario.damage import find_tracked_time, sample_actual_contacts
from lighttime.scenario.intervals import clip_to_windows, find_passes, subtract_contacts
from lighttime.scenario.link_roles import find_permanent_rows

LOST, LATE, CUT_SHORT, INTERRUPTED, INTACT = range(len(DAMAGE_KINDS) + 1)
MIN_DAMAGE_FRACTION: Final = 0.02  # of a pass; less is the jitter of its logged times
_BACKGROUND_SAMPLE_COUNT: Final = 40


class PassDamage(NamedTuple):
    """By pass."""

    kinds: IntArray  # an index into `DAMAGE_KINDS`, or `INTACT`
    lost_times: FloatArray  # usable time
    gap_counts: IntArray


def compute_volumes(table: ContactTable) -> FloatArray:
    """Return the bytes that each row is expected to deliver."""
    return np.asarray((table.end - table.start) / SECOND * table.rate / 8 * (1 - table.loss))


class PlannedPasses:
    """The scheduled passes of `plan`. A log states its times in multiples of `resolution`."""

    def __init__(self, plan: Plan, resolution: int = 1) -> None:
        self._plan, self._scheduled = plan, plan.get_scheduled_plan()
        self._resolution = resolution
        self.passes = passes = find_passes(self._scheduled.contacts)
        self.is_permanent = find_permanent_rows(self._scheduled, passes)
        usable, indexes = self.assign_passes(plan.contacts)
        self.volumes = self.sum_by_pass(indexes, compute_volumes(usable))
        self.usable_times = self.sum_by_pass(indexes, usable.end - usable.start)
        tracked, pass_indexes = find_tracked_time(passes, plan.schedule)
        self.tracked_times = self.sum_by_pass(pass_indexes, tracked.end - tracked.start)
        self.usable_start = np.full(len(passes.start), NEVER)
        self.usable_end = np.zeros_like(passes.start)
        np.minimum.at(self.usable_start, indexes, usable.start)
        np.maximum.at(self.usable_end, indexes, usable.end)

    def assign_passes(self, table: ContactTable) -> tuple[ContactTable, IntArray]:
        """Return the parts of `table` within the passes, and the index of each one's pass."""
        return clip_to_windows(table, self.passes.offsets, self.passes.start, self.passes.end)

    def sum_by_pass(self, indexes: IntArray, values: FloatArray | IntArray) -> FloatArray:
        return np.bincount(indexes, values, len(self.passes.start)).astype(np.float64)

    def find_gaps(self, actual: ContactTable) -> tuple[ContactTable, IntArray]:
        """Return the usable time that `actual` lacks, and the pass of each gap."""
        gaps = find_passes(subtract_contacts(self._plan.contacts, actual))
        return self.assign_passes(gaps)

    def classify_passes(self, actual: ContactTable) -> PassDamage:
        """Return the damage of each pass, whose kind is that of its greatest loss."""
        gaps, indexes = self.find_gaps(actual)
        durations = gaps.end - gaps.start
        is_head = gaps.start == self.usable_start[indexes]
        is_tail = gaps.end == self.usable_end[indexes]
        is_lost = self.sum_by_pass(indexes, durations) >= self.usable_times
        durations = np.where(durations < self._resolution, 0, durations)
        masks = is_head, is_tail, ~(is_head | is_tail)
        losses = np.array([self.sum_by_pass(indexes, durations * mask) for mask in masks])
        is_intact = losses.max(axis=0) < MIN_DAMAGE_FRACTION * self.usable_times
        kinds = np.select([is_lost, is_intact], [LOST, INTACT], LATE + losses.argmax(axis=0))
        gap_counts = self.sum_by_pass(indexes, np.sign(durations)).astype(np.int64)
        return PassDamage(kinds, losses.sum(axis=0), gap_counts)

    def simulate_background(self, model: ErrorModel) -> list[PassDamage]:
        """Return samples of the damage that the outages and crashes of `model` cause alone."""
        outages = model.outages + [
            OutageModel(
                link=f"{name}<->*", mean_interval=item.mean_interval, duration=item.duration
            )
            for name, item in model.crashes.items()
        ]
        return [
            self.classify_passes(
                sample_actual_contacts(self._plan, ErrorModel(outages=outages), seed)
            )
            for seed in range(_BACKGROUND_SAMPLE_COUNT if outages else 0)
        ]


def count_damage_shares(samples: list[PassDamage], indexes: IntArray) -> FloatArray:
    """Return, per sample and kind of damage, the share of the passes `indexes` that have it."""
    counts = [np.bincount(item.kinds[indexes], minlength=INTACT + 1)[:INTACT] for item in samples]
    return np.asarray(np.array(counts or [np.zeros(INTACT, int)]) / max(1, len(indexes)))
