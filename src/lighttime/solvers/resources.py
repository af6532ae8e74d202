"""The unreserved airtime and storage of a plan, and the search for a path that fits in them."""

from bisect import bisect_left, bisect_right
from heapq import heappop, heappush
from typing import Final, NamedTuple

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.routing.graph import BYTE_TIME, DELAY, END, FIRST_ROW, LINK, RATE, START

_AIRTIME_FACTOR: Final = 1.25  # the excess is for reports, signals and repairs
_TIMER_MARGIN: Final = 2 * SECOND  # per message of a repair

Interval = tuple[int, int]


class Submission(NamedTuple):
    stream: int
    sequence: int
    source: int
    destination: int
    priority: int
    time: int
    deadline: int
    size: int  # encoded bytes of all fragments
    charge: int  # their storage


class Margins(NamedTuple):
    hop_cost: int
    storage_share: float  # of a store, which all reservations together may fill
    failure_probability: float  # that a hop needs more repairs than it has time for


class Window(NamedTuple):
    end: int
    start: int
    byte_time: float
    latency: int
    loss: float
    contact_end: int  # `end` before any reservation


class Transfer(NamedTuple):
    """One submission on one hop, with the airtime `start:end`."""

    sender: int
    receiver: int
    start: int
    end: int
    contact_end: int
    arrival: int  # after the repairs
    signal_time: int  # when the custody signal is back at `sender`, or the submission expires


class Store:
    """The reserved bytes of one node, as a step function of time."""

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._times = [0, NEVER]
        self._sizes = [0, 0]

    def add_charge(self, start: int, end: int, charge: int) -> None:
        for index in range(self._split_step(start), self._split_step(end)):
            self._sizes[index] += charge

    def list_free_intervals(self, charge: int, share: float) -> list[Interval]:
        """Return the maximal intervals in which `charge` more bytes fit in `share` of the store."""
        limit = share * self._capacity - charge
        if max(self._sizes) <= limit:
            return [(0, NEVER)]
        intervals: list[Interval] = []
        for start, end, size in zip(self._times, self._times[1:], self._sizes, strict=False):
            if size <= limit:
                is_adjacent = intervals and intervals[-1][1] == start
                intervals.append((intervals.pop()[0] if is_adjacent else start, end))
        return intervals

    def _split_step(self, time: int) -> int:
        index = bisect_left(self._times, time)
        if self._times[index] != time:
            self._times.insert(index, time)
            self._sizes.insert(index, self._sizes[index - 1])
        return index


class Resources:
    """Of parallel windows between two nodes, it uses one at a time."""

    def __init__(self, plan: Plan, settings: Settings, windows: IntArray) -> None:
        self._settings = settings
        self.stores = [Store(node.bundle_capacity) for node in plan.nodes]
        self._is_transit = [node.transit for node in plan.nodes]
        self._windows: list[dict[int, list[Window]]] = [{} for _ in plan.nodes]
        windows = windows[:, windows[END].argsort(kind="stable")]
        for sender, receiver, loss, start, end, rate, delay in zip(
            plan.link_source[windows[LINK]].tolist(),
            plan.link_destination[windows[LINK]].tolist(),
            plan.contacts.loss[windows[FIRST_ROW]].tolist(),
            *windows[[START, END, RATE, DELAY]].tolist(),
            strict=True,
        ):
            hop = self._windows[sender].setdefault(receiver, [])
            byte_time = _AIRTIME_FACTOR * BYTE_TIME / rate
            latency = delay + settings.processing_delay
            previous_end = hop[-1].end if hop else 0
            if previous_end < end:
                hop.append(Window(end, max(start, previous_end), byte_time, latency, loss, end))
        self._unreserved = [
            {receiver: hop.copy() for receiver, hop in hops.items()} for hops in self._windows
        ]

    def reserve_airtime(self, transfer: Transfer) -> None:
        windows = self._unreserved[transfer.sender][transfer.receiver]
        index = bisect_right(windows, (transfer.start, NEVER))
        parts = (
            windows[index]._replace(end=transfer.start),
            windows[index]._replace(start=transfer.end),
        )
        windows[index : index + 1] = [part for part in parts if part.start < part.end]

    def find_path(
        self, submission: Submission, margins: Margins, next_hops: dict[int, int] | None
    ) -> list[Transfer]:
        """Return the cheapest timely path that fits, along `next_hops` if given, or [].

        This is safe interval path planning: a state is a node and an interval in which its store
        has space. A copy must enter the node, and be released, within one such interval.
        """
        _, _, source, destination, _, time, deadline, _, charge = submission
        share = margins.storage_share
        intervals = {source: self.stores[source].list_free_intervals(charge, share)}
        heap: list[tuple[int, int, int, int, list[Transfer]]] = [
            (time, time, source, end, []) for start, end in intervals[source] if start <= time < end
        ]
        settled: set[tuple[int, int]] = set()
        while heap:
            _, time, node, free_end, path = heappop(heap)
            if node == destination:
                return path
            if (node, free_end) in settled:
                continue
            settled.add((node, free_end))
            visited = {transfer.sender for transfer in path}
            for peer in self._windows[node] if next_hops is None else [next_hops[node]]:
                if peer in visited or not (peer == destination or self._is_transit[peer]):
                    continue
                if peer not in intervals:
                    intervals[peer] = self.stores[peer].list_free_intervals(charge, share)
                for start, end in intervals[peer]:
                    if end <= time or (peer, end) in settled:
                        continue
                    transfer = self._find_transfer(
                        submission, margins, node, peer, max(time, start)
                    )
                    if (
                        not transfer
                        or transfer.arrival > deadline
                        or transfer.signal_time > free_end
                    ):
                        break
                    if transfer.arrival < end:
                        cost = transfer.arrival + margins.hop_cost * len(path)
                        heappush(heap, (cost, transfer.arrival, peer, end, [*path, transfer]))
        return []

    def _find_transfer(
        self, submission: Submission, margins: Margins, sender: int, receiver: int, time: int
    ) -> Transfer | None:
        """Return the earliest transfer from `time` on. Only its first transmission is reserved."""
        window = _find_window(self._unreserved[sender][receiver], time, submission.size)
        if window is None:
            return None
        start = max(time, window.start)
        end = start + int(submission.size * window.byte_time)
        arrival = end + window.latency
        forward, backward = self._windows[sender][receiver], self._windows[receiver].get(sender, [])
        segment_size = self._settings.ltp.segment_size
        loss_count = (submission.size // segment_size + 1) * window.loss
        while loss_count > margins.failure_probability and arrival <= submission.deadline:
            report_time = _find_arrival(backward, arrival + _TIMER_MARGIN, 0)
            repair_size = min(submission.size, int((1 + loss_count) * segment_size))
            arrival = _find_arrival(forward, report_time + _TIMER_MARGIN, repair_size)
            # A repair needs its report, its data and its checkpoint.
            loss_count *= 1 - (1 - window.loss) ** 3
        signal_time = _find_arrival(backward, arrival + self._settings.custody_signal_delay, 0)
        signal_time = min(signal_time, submission.deadline)
        return Transfer(sender, receiver, start, end, window.contact_end, arrival, signal_time)


def _find_window(windows: list[Window], time: int, size: int) -> Window | None:
    """Return the first of `windows` that carries `size` bytes from `time` on."""
    for index in range(bisect_right(windows, (time, NEVER)), len(windows)):
        window = windows[index]
        if max(time, window.start) + size * window.byte_time < window.end:
            return window
    return None


def _find_arrival(windows: list[Window], time: int, size: int) -> int:
    window = _find_window(windows, time, size)
    if window is None:
        return NEVER
    return max(time, window.start) + int(size * window.byte_time) + window.latency
