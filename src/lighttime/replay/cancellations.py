"""The submissions that ION would lose with a cancelled LTP session."""

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.arrays import expand_counts
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import CancellingOutage


def _compute_keys(streams: IntArray, sequence_numbers: IntArray) -> IntArray:
    return streams << 32 | sequence_numbers


class CancelledSubmissions:
    def __init__(self, outages: list[CancellingOutage]) -> None:
        self._outages = outages
        self._keys = [np.zeros(0, np.int64)]

    def add_transfers(self, records: dict[str, IntArray]) -> None:
        """Add `FORWARD` records, in any order."""
        is_cancelled = np.zeros(len(records["time"]), np.bool_)
        for outage in self._outages:
            is_hop = (records["node"] == outage.node) & (records["peer"] == outage.peer)
            is_cancelled |= (
                is_hop & (outage.start <= records["time"]) & (records["time"] < outage.end)
            )
        rows, offsets = expand_counts(records["count"] * is_cancelled)
        self._keys.append(_compute_keys(records["stream"][rows], records["first"][rows] + offsets))

    def contains(self, flows: IntArray, sequence_numbers: IntArray) -> NDArray[np.bool_]:
        return np.isin(_compute_keys(flows, sequence_numbers), np.concatenate(self._keys))
