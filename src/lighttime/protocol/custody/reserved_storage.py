"""The storage that one node keeps for the reserved submissions that have yet to arrive."""

import numpy as np

from lighttime.plan.model import IntArray


class ReservedStorage:
    """Reads the columns of `node` in the table "reserved_storage" of `solvers/reservations.py`.

    A bundle without a reservation is expected to stay for `stay_time`.
    """

    def __init__(self, table: IntArray, node: int, stay_time: int) -> None:
        _, streams, sequences, depths, starts, ends, charges = table[:, table[0] == node]
        self._stay_time = stay_time
        # The column of each submission that a neighbor sends, by stream and sequence number.
        self._columns: dict[int, dict[int, int]] = {}
        for column in np.flatnonzero(depths).tolist():
            self._columns.setdefault(streams.item(column), {})[sequences.item(column)] = column
        self._missing_sizes: IntArray = charges.copy()
        # The node's own submissions are in its store from their start on.
        self._last_arrivals: IntArray = np.where(depths, ends, starts)
        times = np.append(ends, starts)
        order = times.argsort(kind="stable")
        self._event_times: IntArray = times[order]
        self._event_columns: IntArray = order % len(starts)
        self._event_signs: IntArray = np.where(order < len(starts), -1, 1)

    def record_arrival(self, stream: int, first: int, end: int, charge: int) -> None:
        """Count one stored bundle of `charge` bytes for each of the submissions `first:end`."""
        for column in self._list_columns(stream, first, end):
            self._missing_sizes[column] = max(0, self._missing_sizes.item(column) - charge)

    def measure_kept_size(self, stream: int, first: int, end: int, now: int) -> int:
        """Return the bytes that bundles in transit of the submissions `first:end` leave free."""
        if self._list_columns(stream, first, end):
            return 0
        sizes = self._missing_sizes * (self._last_arrivals >= now)
        totals = (sizes[self._event_columns] * self._event_signs).cumsum()
        start, stop = self._event_times.searchsorted([now, now + self._stay_time]).tolist()
        return int(totals[max(0, start - 1) : stop].max(initial=0))

    def _list_columns(self, stream: int, first: int, end: int) -> list[int]:
        columns = self._columns.get(stream)
        if columns is None:
            return []
        return [columns[sequence] for sequence in range(first, end) if sequence in columns]
