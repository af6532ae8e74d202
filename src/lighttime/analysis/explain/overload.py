"""Tells a hop that has too much traffic from one whose contact failed."""

from typing import Final, NamedTuple

import numpy as np

from lighttime.analysis.explain.failure import UndeliveredBundle
from lighttime.analysis.explain.shortfalls import compute_volumes, count_sent_bits
from lighttime.analysis.explain.undelivered import find_undelivered
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Outcome

_MIN_UTILIZATION: Final = 0.8
_MAX_EXPLAINED_FRACTION: Final = 0.25  # of the undelivered bytes
_BITS_PER_BYTE: Final = 8


class HopLoad(NamedTuple):
    """The bytes of a hop in some interval."""

    planned: float
    actual: float
    sent: float

    @property
    def is_saturated(self) -> bool:
        return self.sent >= _MIN_UTILIZATION * self.actual > 0


def measure_hop_load(run: FinishedRun, hop: tuple[int, int], start: int, end: int) -> HopLoad:
    planned, _, actual = compute_volumes(run, hop, start, end)
    sent = count_sent_bits(run, *hop, start, end)
    return HopLoad(planned / _BITS_PER_BYTE, actual / _BITS_PER_BYTE, sent / _BITS_PER_BYTE)


def compute_explanatory_volume(
    run: FinishedRun, node: int, stream: int, start: int, end: int
) -> float:
    """Return the least lost or unused volume that explains the failures during `start:end`.

    Those are the undelivered bytes of `stream`, and of other streams whose custodian was `node`.
    """
    ranges = find_undelivered(run)
    ranges = ranges[(ranges.node == node) | (ranges.stream == stream)]
    first, last = (
        np.clip((time - ranges.created) // ranges.interval.clip(1) + 1, 0, ranges.count)
        for time in (start - ranges.lifetime, np.int64(end))
    )
    return _MAX_EXPLAINED_FRACTION * float((last - first) @ ranges.size)


def count_bytes_ahead(run: FinishedRun, bundle: UndeliveredBundle, time: int) -> int:
    """Return the undelivered bytes at `bundle.node` that were older, and unexpired at `time`."""
    return _measure_backlog(run, bundle, time)[0]


def find_backlog_start(run: FinishedRun, bundle: UndeliveredBundle, time: int) -> int:
    """Return the first creation time of the bundles in `count_bytes_ahead`, or else `time`."""
    return _measure_backlog(run, bundle, time)[1]


def _measure_backlog(run: FinishedRun, bundle: UndeliveredBundle, time: int) -> tuple[int, int]:
    ranges = find_undelivered(run)
    ranges = ranges[(ranges.node == bundle.node) & (ranges.outcome != Outcome.REFUSED.value)]
    ranges = ranges[ranges.destination == bundle.destination]
    first, end = (
        np.clip(-((ranges.created - limit) // ranges.interval.clip(1)), 0, ranges.count)
        for limit in (time - ranges.lifetime, np.int64(bundle.created))
    )
    creation_times = (ranges.created + first * ranges.interval)[first < end]
    return int((end - first).clip(0) @ ranges.size), int(creation_times.min(initial=time))
