"""The earliest misses in a run's ledger. They do not depend on when the run was stopped."""

from typing import Final

import numpy as np

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.trial.outcome import FirstMisses
from lighttime.analysis.trial.recorded import scan_ledger
from lighttime.ledger import schema
from lighttime.plan.arrays import expand_counts
from lighttime.plan.model import IntArray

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
    return rows.compress(np.where(rows[:, 1] == schema.REFUSE, is_refused, is_unforwarded), axis=0)


def _list_submissions(rows: IntArray, flow_count: int) -> IntArray:
    """Return a key for each submission of a flow in `rows`, of any kind about submissions."""
    stream, first, count = rows[:, 2:5].T
    indexes, offsets = expand_counts(count * (stream < flow_count))
    return np.asarray((stream[indexes] << _SEQUENCE_BITS) + first[indexes] + offsets)


def find_first_misses(run: FinishedRun) -> FirstMisses | None:
    """Measure `run` up to the end of the interval of its first refusal or expiry.

    Return None if no submission is missed by then; an expired copy may be a duplicate.
    """
    flow_count, parts = len(run.plan.flows), list[IntArray]()
    kinds = schema.REFUSE, schema.EXPIRE
    scan_ledger(run, kinds, lambda _, rows: parts.append(_select_misses(rows)))
    if not any(map(len, parts)):
        return None
    misses = np.concatenate(parts)
    end = find_interval_end(run.plan.end, int(misses[:, 0].min()))
    misses = misses[misses[:, 0] < end]
    deliveries: list[IntArray] = []
    airtime = np.zeros(schema.USE_CONTROL_RESEND + 1, np.int64)  # by use

    def add_rows(_: int, rows: IntArray) -> None:
        rows = rows[rows[:, 0] < end]
        deliveries.append(_list_submissions(rows[rows[:, 1] == schema.DELIVER], flow_count))
        bursts = rows[rows[:, 1] == schema.TRANSMIT]
        use, start, stop = (_get_column(bursts, schema.TRANSMIT, name) for name in _BURST_FIELDS)
        np.add.at(airtime, use, stop - start)

    scan_ledger(run, (schema.DELIVER, schema.TRANSMIT), add_rows)
    is_expired = misses[:, 1] == schema.EXPIRE
    is_blocked = _get_column(misses, schema.EXPIRE, "state") == schema.STATE_NEIGHBOR_FULL
    refused_count, expired_count, blocked_count = (
        len(np.setdiff1d(_list_submissions(misses[mask], flow_count), np.concatenate(deliveries)))
        for mask in (~is_expired, is_expired, is_expired & is_blocked)
    )
    share = float(airtime[[*_RESEND_USES]].sum() / max(1, airtime.sum()))
    result = FirstMisses(min(end, run.plan.end), refused_count, expired_count, blocked_count, share)
    return result if result.missed_count else None
