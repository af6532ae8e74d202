"""The fraction of each actual contact's volume that segment loss removed."""

from typing import Final

import numpy as np

from lighttime.analysis.tables import Table
from lighttime.plan.model import FloatArray
from lighttime.protocol.ltp.parameters import REFERENCE_SEGMENT_SIZE
from lighttime.scenario.run_config import RunConfig

_MIN_SAMPLE_SIZE: Final = 100  # segments


def compute_loss_fractions(
    run_config: RunConfig, link: int, bursts: Table, receptions: Table, end_time: int
) -> FloatArray:
    """Return a fraction for each actual contact of `link`, from its TRANSMIT and RECEIVE records.

    A contact that carried too few segments gets the probability of the Poisson model instead.
    """
    actual, settings = run_config.actual, run_config.settings
    rows = slice(*actual.offsets[link : link + 2])
    starts, ends, event_lengths = actual.start[rows], actual.end[rows], actual.burst[rows]
    sizes = bursts.size / bursts.segment_count.clip(1)
    segment_size = sizes.max(initial=0) or settings.ltp.segment_size
    exponents = (segment_size / REFERENCE_SEGMENT_SIZE + event_lengths - 1) / event_lengths
    fractions: FloatArray = 1 - (1 - actual.loss[rows]) ** exponents
    if not len(starts):
        return fractions

    # Only bursts that no outage, downtime or end of the run could have cut are a sample.
    indexes = (starts.searchsorted(bursts.start, "right") - 1).clip(0)
    due_times = bursts.end + actual.delay[rows][indexes] + settings.processing_delay
    is_sample = (starts[indexes] <= bursts.start) & (bursts.end <= ends[indexes])
    is_sample &= due_times < end_time
    nodes = run_config.plan.link_source[link], run_config.plan.link_destination[link]
    for crash in run_config.crashes:
        if crash.node in nodes:
            is_sample &= (due_times < crash.time) | (crash.time + crash.downtime < bursts.start)
    bursts, indexes = bursts[is_sample], indexes[is_sample]
    receptions = receptions[np.isin(receptions.start, bursts.start)]
    reception_indexes = starts.searchsorted(receptions.start, "right") - 1
    sent = np.bincount(indexes, bursts.size, len(starts))
    received = np.bincount(reception_indexes, receptions.size, len(starts))
    is_measured = np.bincount(indexes, bursts.segment_count, len(starts)) >= _MIN_SAMPLE_SIZE
    fractions[is_measured] = 1 - received[is_measured] / sent[is_measured]
    return fractions
