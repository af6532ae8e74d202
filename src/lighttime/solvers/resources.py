"""The unreserved airtime and storage of a plan, and the search for a path that fits in them."""

from array import array
from bisect import bisect_left, bisect_right
from collections import defaultdict
from heapq import heappop, heappush
from typing import Final, NamedTuple

import numpy as np

from lighttime.plan.constants import EXPEDITED, NEVER
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.custody.budget import StorageBudget
from lighttime.protocol.custody.classes import LOCAL_CLASS, SOURCE_CLASS
from lighttime.protocol.custody.division import apply_forecast
from lighttime.protocol.custody.forecast import TrafficForecast
from lighttime.protocol.ltp.parameters import scale_loss
from lighttime.protocol.routing.graph import BYTE_TIME, DELAY, END, FIRST_ROW, LINK, RATE, START

AIRTIME_FACTOR: Final = 1.25  # the excess is for reports, signals and repairs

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
    bundle_charge: int  # of the largest fragment
    traffic_class: int


class Margins(NamedTuple):
    """What a path needs beyond fitting. The defaults are the strictest."""

    needs_prompt_report: bool = True  # or the sender may send a second copy on another route
    needs_ample_storage: bool = True  # or the sender may lack credit
    failure_probability: float = 1e-5  # that a hop needs more repairs than it has time for
    needs_early_storage: bool = True  # from `Transfer.first_departure` on
    needs_one_window: bool = True  # or a hop may take the submission's bundles in several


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
    first_departure: int  # precedes `start` if expedited fragments, which never wait, can leave
    start: int
    end: int
    contact_end: int
    latency: int
    arrival: int  # after the repairs
    signal_time: int  # when the custody signal is back at `sender`, or the submission expires
    # The start within the last window. Links send in this order, so in its earlier windows a
    # submission takes only the airtime that others leave.
    due_time: int


class Store:
    """The reserved bytes of one node, as a step function of time."""

    def __init__(self, node: int, budget: StorageBudget) -> None:
        self._node = node
        self.budget = budget  # stays empty
        self._times = [0, NEVER]
        self._sizes = array("q", [0, 0])  # from each of `_times` on
        self._intervals: dict[int, list[Interval]] = {}  # by limit, until the next change

    def add_charge(self, start: int, end: int, charge: int) -> None:
        first, last = self._split_step(start), self._split_step(end)
        np.asarray(self._sizes)[first:last] += charge
        self._intervals.clear()

    def list_free_intervals(self, submission: Submission, is_ample: bool) -> list[Interval]:
        """Return the maximal intervals in which the admission rule lets `submission` in.

        With `is_ample`, the store also stays below the level from which its senders need credit.
        """
        classes = {submission.source: SOURCE_CLASS, submission.destination: LOCAL_CLASS}
        storage_class = classes.get(self._node, submission.traffic_class)
        is_expedited = submission.priority == EXPEDITED
        space = self.budget.measure_space(storage_class, is_expedited, submission.bundle_charge, 0)
        limit = (min(space, self.budget.scarcity_level) if is_ample else space) - submission.charge
        if limit not in self._intervals:
            fits = np.zeros(len(self._times) + 1, np.bool_)
            np.less_equal(np.asarray(self._sizes)[:-1], limit, out=fits[1:-1])
            bounds = [self._times[index] for index in (fits[1:] != fits[:-1]).nonzero()[0].tolist()]
            self._intervals[limit] = list(zip(bounds[::2], bounds[1::2], strict=True))
        return self._intervals[limit]

    def _split_step(self, time: int) -> int:
        index = bisect_left(self._times, time)
        if self._times[index] != time:
            self._times.insert(index, time)
            self._sizes.insert(index, self._sizes[index - 1])
        return index


class Resources:
    """Of parallel windows between two nodes, it uses one at a time."""

    def __init__(
        self,
        plan: Plan,
        settings: Settings,
        windows: IntArray,
        airtime_factor: float = AIRTIME_FACTOR,
    ) -> None:
        self._settings = settings
        self.stores: list[Store] = []
        for index, node in enumerate(plan.nodes):
            budget = StorageBudget(node.bundle_capacity)
            apply_forecast(budget, TrafficForecast(plan, settings.max_bundle_size, index, {}))
            self.stores.append(Store(index, budget))
        # By sender and receiver: start, end and priority of bulk and normal submissions' airtime.
        self._preemptible: dict[tuple[int, int], list[tuple[int, int, int]]] = defaultdict(list)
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
            byte_time = airtime_factor * BYTE_TIME / rate
            latency = delay + settings.processing_delay
            previous_end = hop[-1].end if hop else 0
            if previous_end < end:
                hop.append(Window(end, max(start, previous_end), byte_time, latency, loss, end))
        self._unreserved = [
            {receiver: hop.copy() for receiver, hop in hops.items()} for hops in self._windows
        ]

    def reserve_path(self, submission: Submission, path: list[Transfer]) -> None:
        time = submission.time
        for transfer in path:
            self._reserve_airtime(submission, transfer)
            store = self.stores[transfer.sender]
            store.add_charge(time, transfer.signal_time, submission.charge)
            store.budget.grow_headroom(submission.bundle_charge)
            time = transfer.first_departure
        self.stores[submission.destination].add_charge(time, path[-1].arrival, submission.charge)

    def find_path(
        self, submission: Submission, margins: Margins, next_hops: dict[int, int] | None
    ) -> list[Transfer]:
        """Return the earliest timely path that fits, along `next_hops` if given, or [].

        This is safe interval path planning: a state is a node and an interval in which its store
        has space. A copy must enter the node, and be released, within one such interval.
        """
        _, _, source, destination, priority, time, deadline, *_ = submission
        is_ample = margins.needs_ample_storage
        intervals = {source: self.stores[source].list_free_intervals(submission, is_ample)}
        heap: list[tuple[int, int, int, list[Transfer]]] = [
            (time, source, end, []) for start, end in intervals[source] if start <= time < end
        ]
        settled: set[tuple[int, int]] = set()
        while heap:
            time, node, free_end, path = heappop(heap)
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
                    intervals[peer] = self.stores[peer].list_free_intervals(submission, is_ample)
                for start, end in intervals[peer]:
                    if end <= time or (peer, end) in settled:
                        continue
                    transfer = self._find_transfer(
                        submission, margins, node, peer, max(time, start)
                    )
                    if transfer and priority == EXPEDITED:
                        transfer = self._advance_departure(
                            submission, margins, path, transfer, start
                        )
                    if (
                        not transfer
                        or transfer.arrival > deadline
                        or transfer.signal_time > free_end
                    ):
                        break
                    if transfer.arrival < end:
                        heappush(heap, (transfer.arrival, peer, end, [*path, transfer]))
        return []

    def _reserve_airtime(self, submission: Submission, transfer: Transfer) -> None:
        """An expedited submission also takes the earlier airtime that its fragments could use."""
        windows = self._unreserved[transfer.sender][transfer.receiver]
        intervals = _list_airtime(
            windows, transfer.first_departure, transfer.start, submission.size
        )
        intervals += _list_airtime(windows, transfer.start, transfer.end, NEVER)
        if submission.priority != EXPEDITED:
            self._preemptible[transfer.sender, transfer.receiver] += [
                (start, end, submission.priority) for start, end in intervals
            ]
        for start, end in intervals:
            index = bisect_right(windows, (start, NEVER))
            parts = windows[index]._replace(end=start), windows[index]._replace(start=end)
            windows[index : index + 1] = [part for part in parts if part.start < part.end]

    def _advance_departure(
        self,
        submission: Submission,
        margins: Margins,
        path: list[Transfer],
        transfer: Transfer,
        storage_time: int,
    ) -> Transfer | None:
        """Set when the first fragment of the expedited `transfer` leaves, after `path`.

        Return None if it could preempt reserved airtime, or arrive before `storage_time`.
        """
        time = path[-1].first_departure + path[-1].latency if path else submission.time
        windows = self._windows[transfer.sender][transfer.receiver]
        time = max(time, windows[bisect_right(windows, (time, NEVER))].start)
        if (time < storage_time and margins.needs_early_storage) or self._preempts_airtime(
            submission, (transfer.sender, transfer.receiver), time, transfer.end
        ):
            return None
        return transfer._replace(first_departure=min(max(time, storage_time), transfer.start))

    def _preempts_airtime(
        self, submission: Submission, hop: tuple[int, int], start: int, end: int
    ) -> bool:
        return any(
            start < other_end and other_start < end and priority < submission.priority
            for other_start, other_end, priority in self._preemptible[hop]
        )

    def _find_transfer(
        self, submission: Submission, margins: Margins, sender: int, receiver: int, time: int
    ) -> Transfer | None:
        """Return the earliest transfer from `time` on. Only its first transmission is reserved."""
        windows = self._unreserved[sender][receiver]
        unit = submission.size if margins.needs_one_window else submission.bundle_charge
        airtime = _find_airtime(windows, time, submission.size, unit)
        if airtime is None:
            return None
        window, start, end = airtime
        if start < window.start and self._preempts_airtime(
            submission, (sender, receiver), start, window.contact_end
        ):
            return None
        arrival = end + window.latency
        forward, backward = self._windows[sender][receiver], self._windows[receiver].get(sender, [])
        if margins.needs_prompt_report and (
            _find_arrival(backward, arrival, 0) > _find_pass_end(forward, window) + window.latency
        ):
            return None
        segment_size = self._settings.ltp.segment_size
        loss = scale_loss(window.loss, min(segment_size, submission.size))
        loss_count = (submission.size // segment_size + 1) * loss
        while loss_count > margins.failure_probability and arrival <= submission.deadline:
            report_time = _find_arrival(backward, arrival, 0)
            repair_size = min(submission.size, int((1 + loss_count) * segment_size))
            arrival = _find_arrival(forward, report_time, repair_size)
            # A repair needs its report, its data and its checkpoint.
            loss_count *= 1 - (1 - loss) * (1 - window.loss) ** 2
        signal_time = _find_arrival(backward, arrival + self._settings.custody_signal_delay, 0)
        signal_time = min(signal_time, submission.deadline)
        times = start, start, end, window.contact_end, window.latency, arrival, signal_time
        return Transfer(sender, receiver, *times, max(start, window.start))


def _find_window(windows: list[Window], time: int, size: int) -> Window | None:
    """Return the first of `windows` that carries `size` bytes from `time` on."""
    for index in range(bisect_right(windows, (time, NEVER)), len(windows)):
        window = windows[index]
        if max(time, window.start) + size * window.byte_time < window.end:
            return window
    return None


def _find_pass_end(windows: list[Window], window: Window) -> int:
    """Return the end of `window` and of those of `windows` that follow it without a gap."""
    end = window.contact_end
    index = bisect_right(windows, (end, NEVER))
    while index < len(windows) and windows[index].start == end:
        end, index = windows[index].end, index + 1
    return end


def _find_airtime(
    windows: list[Window], time: int, size: int, unit: int
) -> tuple[Window, int, int] | None:
    """Return the last window, start and end of `size` bytes that leave in parts of `unit`."""
    start = NEVER
    for index in range(bisect_right(windows, (time, NEVER)), len(windows)):
        window = windows[index]
        first = max(time, window.start)
        if first + size * window.byte_time < window.end:
            return window, min(start, first), first + int(size * window.byte_time)
        count = min(int((window.end - first) / window.byte_time), size - 1) // unit
        if count:
            start, size = min(start, first), size - count * unit
    return None


def _list_airtime(windows: list[Window], start: int, end: int, size: int) -> list[Interval]:
    """Return the parts of `windows` within `start:end` that the first `size` bytes take."""
    intervals: list[Interval] = []
    remaining_size = float(size)
    for index in range(bisect_right(windows, (start, NEVER)), len(windows)):
        window = windows[index]
        first = max(start, window.start)
        last = min(end, window.end, first + int(remaining_size * window.byte_time))
        if last <= first:
            break
        intervals.append((first, last))
        remaining_size -= (last - first) / window.byte_time
    return intervals


def _find_arrival(windows: list[Window], time: int, size: int) -> int:
    window = _find_window(windows, time, size)
    if window is None:
        return NEVER
    return max(time, window.start) + int(size * window.byte_time) + window.latency
