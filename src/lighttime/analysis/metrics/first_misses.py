"""The earliest misses in a run's ledger. They do not depend on when the run was stopped."""

from typing import Final

import numpy as np

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.recorded_outcome import scan_ledger
from lighttime.ledger import schema
from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.model import IntArray
from lighttime.replay.outcome import FirstMisses

INTERVAL_COUNT: Final = 64  # per plan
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


def _list_submissions(rows: IntArray, flow_count: int) -> tuple[IntArray, IntArray]:
    """Return the index in `rows`, and a key, of each submission of a flow that they name."""
    stream, first, count = rows[:, 2:5].T
    indexes, offsets = expand_counts(count * (stream < flow_count))
    return indexes, (stream[indexes] << _SEQUENCE_BITS) + first[indexes] + offsets


def find_first_misses(run: FinishedRun) -> FirstMisses | None:
    """Measure `run` up to the end of the first interval in which it misses a submission.

    Return None if it completed no such interval; an expired copy may be a duplicate.
    """
    flow_count, length = len(run.plan.flows), find_interval_end(run.plan.end, 0)
    candidates, deliveries = [np.empty((0, schema.ROW_WIDTH), np.int64)], [np.empty(0, np.int64)]
    airtime = np.zeros((INTERVAL_COUNT + 1, schema.USE_CONTROL_RESEND + 1), np.int64)

    def add_rows(_: int, rows: IntArray) -> None:
        candidates.append(_select_misses(rows))
        deliveries.append(_list_submissions(rows[rows[:, 1] == schema.DELIVER], flow_count)[1])
        bursts = rows[rows[:, 1] == schema.TRANSMIT]
        use, start, stop = (_get_column(bursts, schema.TRANSMIT, name) for name in _BURST_FIELDS)
        np.add.at(airtime, (bursts[:, 0] // length, use), stop - start)

    scan_ledger(run, (schema.REFUSE, schema.EXPIRE, schema.DELIVER, schema.TRANSMIT), add_rows)
    rows = np.concatenate(candidates)
    indexes, keys = _list_submissions(rows, flow_count)
    is_missed = ~np.isin(keys, np.concatenate(deliveries))
    rows, keys = rows[indexes[is_missed]], keys[is_missed]
    end = find_interval_end(run.plan.end, int(rows[:, 0].min(initial=NEVER)))
    if not len(rows) or (run.summary.is_stopped and end > run.summary.plan_time_s * SECOND):
        return None
    is_expired = rows[:, 1] == schema.EXPIRE
    is_blocked = _get_column(rows, schema.EXPIRE, "state") == schema.STATE_NEIGHBOR_FULL
    refused_count, expired_count, blocked_count = (
        len(np.unique(keys[mask & (rows[:, 0] < end)]))
        for mask in (~is_expired, is_expired, is_expired & is_blocked)
    )
    airtime_by_use = airtime[: end // length].sum(axis=0)
    share = float(airtime_by_use[[*_RESEND_USES]].sum() / max(1, airtime_by_use.sum()))
    return FirstMisses(min(end, run.plan.end), refused_count, expired_count, blocked_count, share)
