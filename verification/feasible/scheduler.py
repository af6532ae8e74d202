"""Builds a witness by reserving the earliest path of one submission at a time.

Times are in seconds.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from heapq import heappop, heappush
from itertools import cycle, islice
from operator import itemgetter

from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import BASE_BUNDLE_SIZE, compute_charge
from lighttime.plan.settings import Settings
from verification.feasible.contacts import (
    PROCESSING_TIME,
    SEGMENT_SIZE,
    TIMER_MARGIN,
    Links,
    Pair,
    StorageChanges,
    compute_airtime,
    subtract_interval,
)
from verification.feasible.witness import Interval, Transfer

MAX_FAILURE_PROBABILITY = 1e-6  # per transfer
SIGNAL_DELAY = Settings().custody_signal_delay / SECOND


def count_rounds(size: int, loss: float) -> int:
    """Return the transmissions after which `size` bytes have almost certainly arrived.

    A repair fails if its report, its checkpoint or the segment itself is lost.
    """
    round_count, failure_probability = 1, math.ceil(2 * size / SEGMENT_SIZE + 1) * loss
    while failure_probability > MAX_FAILURE_PROBABILITY:
        round_count += 1
        failure_probability *= 3 * loss
    return round_count


def compute_feedback_size(size: int) -> int:
    """Return the bytes for the reports, or the custody signals, on a submission of `size` bytes."""
    return 500 + size // 500


class Scheduler:
    """Submissions must be reserved in descending order of priority."""

    def __init__(self, links: Links) -> None:
        self.storage_changes: StorageChanges = defaultdict(list)
        self._links = links
        self._receivers = defaultdict(list)
        for sender, receiver in links:
            self._receivers[sender].append(receiver)
        # Data needs unreserved time in which no higher priority waits for the link.
        self._data_intervals = {pair: link.passes for pair, link in links.items()}
        self._waits: list[tuple[Pair, Interval]] = []

    def lower_priority(self) -> None:
        """Keep later submissions off each link while an earlier one waits for it."""
        for pair, wait in self._waits:
            self._data_intervals[pair] = subtract_interval(self._data_intervals[pair], wait)
        self._waits.clear()

    def find_path(
        self, source: str, destination: str, start: float, size: int, deadline: float
    ) -> tuple[float, list[Transfer]]:
        """Return the earliest arrival and its transfers, or no transfers if after `deadline`."""
        heap: list[tuple[float, str, list[Transfer]]] = [(start + PROCESSING_TIME, source, [])]
        visited = set()
        while heap:
            time, node, path = heappop(heap)
            if time > deadline:
                break
            if node == destination:
                return time, path
            if node in visited:
                continue
            visited.add(node)
            for receiver in self._receivers[node]:
                if receiver not in visited and (
                    transfer := self._find_transfer((node, receiver), time, size)
                ):
                    arrival = self._compute_arrival((node, receiver), transfer.data[-1])
                    heappush(heap, (arrival, receiver, [*path, transfer]))
        return math.inf, []

    def reserve_path(self, path: list[Transfer], start: float, size: int) -> None:
        """Reserve the airtime and storage of `path`, and add its custody signals to it."""
        charge = compute_charge(size, BASE_BUNDLE_SIZE)
        stored_time = arrival = start
        for transfer in path:
            pair = transfer.sender, transfer.receiver
            arrival = self._compute_arrival(pair, transfer.data[-1])
            transfer.signals.extend(self._find_signals(pair, arrival + SIGNAL_DELAY, size))
            for interval in transfer.data + transfer.signals[1::2]:
                self._reserve_interval(pair, interval)
            for interval in transfer.reports + transfer.signals[::2]:
                self._reserve_interval(pair[::-1], interval)
            self._waits.append((pair, (stored_time, transfer.data[-1][1])))
            release_time = math.inf
            if transfer.signals:
                release_time = self._compute_arrival(pair[::-1], transfer.signals[-1])
            self._store_copy(transfer.sender, stored_time, release_time, charge)
            stored_time = transfer.data[0][0]
        self._store_copy(path[-1].receiver, stored_time, arrival, charge)

    def _store_copy(self, node: str, start: float, end: float, charge: int) -> None:
        self.storage_changes[node] += [(start, charge), (end, -charge)]

    def _reserve_interval(self, pair: Pair, interval: Interval) -> None:
        link = self._links[pair]
        link.unreserved = subtract_interval(link.unreserved, interval)
        self._data_intervals[pair] = subtract_interval(self._data_intervals[pair], interval)

    def _compute_arrival(self, pair: Pair, interval: Interval) -> float:
        return interval[1] + self._links[pair].delay + PROCESSING_TIME

    def _find_transfer(self, pair: Pair, time: float, size: int) -> Transfer | None:
        repair_size = min(size, size // 100 + 4 * SEGMENT_SIZE)
        repair = [(pair[::-1], compute_feedback_size(size), False), (pair, repair_size, True)]
        repair_count = count_rounds(size, self._links[pair].loss) - 1
        intervals = self._find_exchange([(pair, size, True), *repair * repair_count], time)
        return Transfer(*pair, intervals[::2], intervals[1::2], []) if intervals else None

    def _find_signals(self, pair: Pair, time: float, size: int) -> list[Interval]:
        signal_size = compute_feedback_size(size)
        signal_count = count_rounds(signal_size, self._links[pair].loss)
        messages = cycle([(pair[::-1], signal_size, False), (pair, signal_size, False)])
        return self._find_exchange(list(islice(messages, 2 * signal_count - 1)), time)

    def _find_exchange(self, messages: list[tuple[Pair, int, bool]], time: float) -> list[Interval]:
        """Return an interval for each (link, size, is data), or none at all.

        Each message starts after the previous one has arrived or its timer has expired.
        """
        exchange = []
        for pair, size, is_data in messages:
            if pair not in self._links:
                return []
            link = self._links[pair]
            airtime = compute_airtime(link, size)
            intervals = self._data_intervals[pair] if is_data else link.unreserved
            for start, end in intervals[bisect_right(intervals, time, key=itemgetter(1)) :]:
                departure = max(start, time)
                if departure + airtime + PROCESSING_TIME <= end:
                    break
            else:
                return []
            exchange.append((departure, departure + airtime))
            time = self._compute_arrival(pair, exchange[-1]) + TIMER_MARGIN
        return exchange
