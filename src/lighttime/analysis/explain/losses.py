"""Finds the LTP blocks that lost segments, whether or not their sender learned of it."""

import numpy as np

from lighttime.analysis.recorded_run import RecordedRun
from lighttime.ledger import schema


def is_block_refused(run: RecordedRun, node: int, peer: int, session: int) -> bool:
    """Return whether `peer` had no storage for the block `session` of `node`."""
    cancels = run.read_records(schema.CANCEL, peer)
    is_refusal = (cancels.reason == schema.CANCELLED_NO_STORAGE) & (cancels.is_sender == 0)
    return bool((is_refusal & (cancels.peer == node) & (cancels.session == session)).any())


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
