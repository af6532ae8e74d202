"""Finds the LTP blocks that lost segments, whether or not their sender learned of it."""

from typing import Final

import numpy as np

from lighttime.analysis.recorded_run import RecordedRun
from lighttime.analysis.tables import Table
from lighttime.ledger import schema
from lighttime.plan.constants import MAX_SHORT_DELAY
from lighttime.plan.model import IntArray

_MAX_NEGLIGIBLE_LOSS: Final = 0.01


def get_max_loss_rate(run: RecordedRun, node: int, peer: int) -> float:
    actual = run.run_config.actual
    rows = (slice(*actual.offsets[link : link + 2]) for link in run.plan.find_links(node, peer))
    return max((float(actual.loss[row].max(initial=0)) for row in rows), default=0.0)


def is_loss_negligible(run: RecordedRun, node: int, peer: int) -> bool:
    """Return whether the hop's losses are rare and are typically repaired within seconds."""
    reports = select_gap_reports(run, node, peer)
    is_prompt = len(reports) > 0 and np.median(reports.round_trip) <= 2 * MAX_SHORT_DELAY
    return bool(is_prompt) and get_max_loss_rate(run, node, peer) <= _MAX_NEGLIGIBLE_LOSS


def select_gap_reports(run: RecordedRun, node: int, peer: int) -> Table:
    """Return the LTP reports from `peer` to `node` that show missing data.

    A lossless hop has none: its gaps come from outages, or from reordering on parallel links.
    """
    reports = run.read_records(schema.FEEDBACK, node)
    is_lossy = get_max_loss_rate(run, node, peer) > 0
    return reports[(reports.peer == peer) & (reports.missing_size > 0) & is_lossy]


def is_block_refused(run: RecordedRun, node: int, peer: int, session: int) -> bool:
    """Return whether `peer` had no storage for the block `session` of `node`."""
    cancels = run.read_records(schema.CANCEL, peer)
    is_refusal = (cancels.reason == schema.CANCELLED_NO_STORAGE) & (cancels.is_sender == 0)
    return bool((is_refusal & (cancels.peer == node) & (cancels.session == session)).any())


def has_lost_segments(run: RecordedRun, node: int, peer: int, sessions: IntArray) -> bool:
    """Return whether one of the `sessions` of `node` lost segments on the hop to `peer`."""
    return bool(np.isin(select_gap_reports(run, node, peer).session, sessions).any()) or any(
        has_link_dropped_segments(run, node, peer, session) for session in sessions.tolist()
    )


def has_link_dropped_segments(run: RecordedRun, node: int, peer: int, session: int) -> bool:
    """Return whether the whole block was transmitted, and a lossy contact dropped part of it."""
    forwards = run.read_records(schema.FORWARD, node)
    forwards = forwards[(forwards.session == session) & (forwards.peer == peer)]
    bursts = run.read_records(schema.TRANSMIT, node)
    bursts = bursts[bursts.session == session]
    bursts = bursts[np.isin(bursts.use, (schema.USE_FIRST, schema.USE_CUSTODY_RESEND))]
    if not len(forwards) or bursts.data_size.sum() <= forwards.count @ forwards.length:
        return False
    actual, receptions = run.run_config.actual, run.read_records(schema.RECEIVE, peer)
    last_arrival = run.end_time - run.run_config.settings.processing_delay
    columns = bursts.get_columns(("link", "start", "end", "size"))
    for link, start, end, size in zip(*columns, strict=True):
        could_lose = any(
            actual.link[row] == link and actual.loss[row] and end + actual.delay[row] < last_arrival
            for row in run.find_contacts(actual, (node, peer), start, end)
        )
        received = receptions[receptions.start == start]
        if could_lose and received.size[received.link == link].sum() < size:
            return True
    return False
