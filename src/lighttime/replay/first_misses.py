"""The earliest misses in a ledger. They do not depend on when its replay was stopped."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

from lighttime.ledger import schema
from lighttime.plan.arrays import find_covered, sort_unique
from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray, Plan
from lighttime.replay.outcome import FirstMisses

INTERVAL_COUNT: Final = 64  # per plan
SCANNED_KINDS: Final = (schema.REFUSE, schema.EXPIRE, schema.DELIVER, schema.TRANSMIT)
_SEQUENCE_BITS: Final = 32
_BURST_FIELDS: Final = ("use", "start", "end")
_RESEND_USES: Final = (
    schema.USE_CHECKPOINT_RESEND,
    schema.USE_CUSTODY_RESEND,
    schema.USE_CONTROL_RESEND,
)


def find_interval_end(plan_end: int, time: int) -> int:
    """Return the end of the one of `INTERVAL_COUNT` equal intervals that contains `time`."""
    length = -(-plan_end // INTERVAL_COUNT)
    return (time // length + 1) * length


def _get_column(rows: IntArray, kind: int, name: str) -> IntArray:
    return rows[:, 2 + schema.FIELDS[kind].index(name)]


def _select_misses(rows: IntArray) -> IntArray:
    """Return the `rows` that `LedgerWriter.miss_count` counts."""
    is_refused = _get_column(rows, schema.REFUSE, "reason") == schema.REFUSED_STORAGE
    is_unforwarded = _get_column(rows, schema.EXPIRE, "is_unforwarded") == 1
    kinds = rows[:, 1]
    is_miss = (kinds == schema.REFUSE) & is_refused | (kinds == schema.EXPIRE) & is_unforwarded
    return rows.compress(is_miss, axis=0)


def _select_flow_rows(rows: IntArray, flow_count: int) -> IntArray:
    return rows[rows[:, 2] < flow_count]


def _compute_key_ranges(rows: IntArray) -> IntArray:
    """Return the first key, and the end key, of the submissions that each of `rows` names."""
    stream, first, count = rows[:, 2:5].T
    keys = (stream << _SEQUENCE_BITS) + first
    return np.array([keys, keys + count])


class FirstMissMeter:
    def __init__(self, plan: Plan) -> None:
        self._plan = plan
        self._interval_length = find_interval_end(plan.end, 0)
        self._candidates = [np.empty((0, schema.ROW_WIDTH), np.int64)]
        self._deliveries = [np.empty((2, 0), np.int64)]  # see `_compute_key_ranges`
        self._airtime = np.zeros((INTERVAL_COUNT + 1, schema.USE_CONTROL_RESEND + 1), np.int64)

    def add_rows(self, rows: IntArray) -> None:
        flow_count = len(self._plan.flows)
        self._candidates.append(_select_flow_rows(_select_misses(rows), flow_count))
        deliveries, bursts = (
            rows[rows[:, 1] == kind] for kind in (schema.DELIVER, schema.TRANSMIT)
        )
        self._deliveries.append(_compute_key_ranges(_select_flow_rows(deliveries, flow_count)))
        use, start, stop = (_get_column(bursts, schema.TRANSMIT, name) for name in _BURST_FIELDS)
        np.add.at(self._airtime, (bursts[:, 0] // self._interval_length, use), stop - start)

    def find_first_misses(self, plan_time: int) -> FirstMisses | None:
        """Measure the replay up to the end of the first interval in which it misses a submission.

        Return None if it completed no such interval by `plan_time`; an expired copy may be a
        duplicate.
        """
        rows, plan_end = np.concatenate(self._candidates), self._plan.end
        ranges, delivered = _compute_key_ranges(rows), np.hstack(self._deliveries)
        # The submissions between two adjacent bounds are in the same records.
        bounds = sort_unique(np.hstack([ranges, delivered]).ravel())
        is_delivered = find_covered(np.sort(delivered[0]), np.sort(delivered[1]), bounds[:-1])
        missed_counts = np.diff(bounds) * ~is_delivered
        first_sums, end_sums = np.append(0, missed_counts.cumsum())[bounds.searchsorted(ranges)]
        is_missed = end_sums > first_sums
        end = find_interval_end(plan_end, int(rows[is_missed, 0].min(initial=NEVER)))
        if not is_missed.any() or min(end, plan_end) > plan_time:
            return None

        def count_misses(is_selected: NDArray[np.bool_]) -> int:
            starts, ends = np.sort(ranges[:, is_selected & (rows[:, 0] < end)])
            return int(missed_counts[find_covered(starts, ends, bounds[:-1])].sum())

        is_expired = rows[:, 1] == schema.EXPIRE
        is_blocked = _get_column(rows, schema.EXPIRE, "state") == schema.STATE_NEIGHBOR_FULL
        refused_count, expired_count, blocked_count = map(
            count_misses, (~is_expired, is_expired, is_expired & is_blocked)
        )
        airtime_by_use = self._airtime[: end // self._interval_length].sum(axis=0)
        share = float(airtime_by_use[[*_RESEND_USES]].sum() / max(1, airtime_by_use.sum()))
        return FirstMisses(min(end, plan_end), refused_count, expired_count, blocked_count, share)
