"""Finds the LTP blocks that lost segments, whether or not their sender learned of it."""

import numpy as np

from lighttime.analysis.explain.trace import Record
from lighttime.analysis.recorded_run import RecordedRun
from lighttime.ledger import schema


def is_block_refused(run: RecordedRun, node: int, peer: int, session: int) -> bool:
    """Return whether `peer` had no storage for the block `session` of `node`."""
    cancels = run.read_records(schema.CANCEL, peer)
    is_refusal = (cancels.reason == schema.CANCELLED_NO_STORAGE) & (cancels.is_sender == 0)
    return bool((is_refusal & (cancels.peer == node) & (cancels.session == session)).any())


def is_burst_lost_in_restart(run: RecordedRun, peer: int, burst: Record) -> bool:
    """Return whether `burst` is in the gap in receptions around an unscripted restart of `peer`.

    A `RESTART` has the time of the last durable commit, which precedes the failure.
    """
    restarts = run.read_records(schema.RESTART, peer)
    restarts = restarts[restarts.scripted == 0]
    if not len(restarts):
        return False
    actual, receptions = run.run_config.actual, run.read_records(schema.RECEIVE, peer)
    receptions = receptions[receptions.link == burst["link"]]
    rows = run.find_contacts(actual, (burst["node"], peer), burst["start"], burst["end"])
    delays = [actual.delay[row] for row in rows if actual.link[row] == burst["link"]]
    arrival = burst["end"] + max(delays, default=0) + run.run_config.settings.processing_delay
    if not delays or arrival >= run.end_time or (receptions.start == burst["start"]).any():
        return False
    previous_row = receptions.row[receptions.start < burst["start"]].max(initial=-1)
    return bool(((restarts.row > previous_row) & (restarts.time <= arrival)).any())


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
