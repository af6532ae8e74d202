"""Checks a witness against a scenario. It shares no code or constant with the scheduler.

Sizes are those of the smallest fragments, so a valid witness holds for any fragment size. Times are
in seconds.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate, cycle, pairwise, product, zip_longest
from typing import NamedTuple

from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import MIN_FRAGMENT_SIZE, compute_charge
from lighttime.plan.model import Flow
from lighttime.scenario.model import Scenario
from verification.feasible.witness import Interval, Transfer, Witness

MAX_BUNDLE_HEADER_SIZE = 128
MAX_SEGMENT_HEADER_SIZE = 64
MAX_FAILURE_PROBABILITY = 1e-5  # per transfer
TOLERANCE = 1e-6  # for the rounding of times

Pair = tuple[str, str]


class Contact(NamedTuple):
    start: float
    end: float
    rate: float
    delay: float
    loss: float


class Message(NamedTuple):
    departure: float
    arrival: float  # after processing at both ends
    capacity: float  # bytes
    loss: float


class WitnessError(Exception):
    """The witness is no proof. The text starts with the name of the broken rule."""


def check_rule(is_satisfied: object, rule: str, subject: object) -> None:
    if not is_satisfied:
        raise WitnessError(f"{rule}: {subject}")


def compute_data_bound(size: int, segment_size: int) -> int:
    """Return an upper bound on the bytes that the first transmission of `size` bytes radiates."""
    block_size = size + MAX_BUNDLE_HEADER_SIZE * math.ceil(size / MIN_FRAGMENT_SIZE)
    # One more segment acknowledges the report.
    return block_size + MAX_SEGMENT_HEADER_SIZE * (math.ceil(block_size / segment_size) + 1)


def compute_feedback_bound(size: int) -> int:
    """Return an upper bound on the bytes of one round of reports and signals on `size` bytes."""
    return 1000 + size // 300


def compute_failure_bound(segment_count: int, repair_capacity: int, data: list[Message]) -> float:
    """Bound the probability that a segment is missing after the transmissions `data`.

    Either more than `repair_capacity` segments are lost, or one is missing after every repair. A
    repair fails with its report, its checkpoint or that segment.
    """
    loss = max(message.loss for message in data)
    expected_losses = segment_count * loss
    if not expected_losses:
        return 0
    bound = expected_losses * (3 * loss) ** (len(data) - 1)
    if repair_capacity < segment_count:
        excess = repair_capacity + 1
        bound += math.exp(min(0, excess * math.log(expected_losses) - math.lgamma(excess + 1)))
    return bound


def interleave_intervals(data: list[Interval], reports: list[Interval]) -> Iterator[Interval]:
    return (interval for pair in zip_longest(data, reports) for interval in pair if interval)


class _Validator:
    def __init__(self, scenario: Scenario) -> None:
        self._plan, self._settings = scenario.plan, scenario.settings
        self._contacts: dict[Pair, list[Contact]] = defaultdict(list)
        self._busy: dict[Pair, list[Interval]] = defaultdict(list)
        self._data: dict[Pair, list[tuple[int, Interval]]] = defaultdict(list)  # with the priority
        self._waits: dict[Pair, list[tuple[int, Interval]]] = defaultdict(list)
        self._storage_changes: dict[str, list[tuple[float, int]]] = defaultdict(list)
        plan, table = self._plan, self._plan.contacts
        for link, ends in enumerate(zip(plan.link_source, plan.link_destination, strict=True)):
            sender, receiver = (plan.nodes[node].name for node in ends)
            for row in range(table.offsets[link], table.offsets[link + 1]):
                window = table.start[row] / SECOND, table.end[row] / SECOND
                values = table.rate[row], table.delay[row] / SECOND, table.loss[row]
                self._contacts[sender, receiver].append(Contact(*window, *values))

    def check_path(self, flow: Flow, sequence_number: int, path: list[Transfer]) -> None:
        subject = f"{flow.name}:{sequence_number}"
        node = self._plan.nodes[flow.source.node].name
        stored_time = flow.get_time(sequence_number) / SECOND
        expiry = min(stored_time + flow.lifetime / SECOND, self._plan.end / SECOND)
        ready_time = stored_time + self._settings.processing_delay / SECOND
        charge = compute_charge(flow.size, MIN_FRAGMENT_SIZE)
        for transfer in path:
            check_rule(transfer.sender == node, "path", subject)
            pair = transfer.sender, transfer.receiver
            arrival = self._check_data(transfer, flow.size, ready_time)
            release_time = self._check_signals(transfer, flow.size, arrival)
            self._storage_changes[node] += [(stored_time, charge), (release_time, -charge)]
            self._data[pair] += [(flow.priority, interval) for interval in transfer.data]
            self._waits[pair].append((flow.priority, (stored_time, transfer.data[-1][1])))
            node, stored_time, ready_time = transfer.receiver, transfer.data[0][0], arrival
        check_rule(node == self._plan.nodes[flow.destination.node].name, "path", subject)
        check_rule(ready_time <= expiry, "lifetime", subject)
        self._storage_changes[node] += [(stored_time, charge), (ready_time, -charge)]

    def check_shared_resources(self) -> None:
        for pair, intervals in self._busy.items():
            for earlier, later in pairwise(sorted(intervals)):
                check_rule(earlier[1] <= later[0], "overlap", (pair, earlier, later))
        for pair, waits in self._waits.items():
            for (waiting_priority, wait), (priority, sent) in product(waits, self._data[pair]):
                overlaps = wait[0] < sent[1] and sent[0] < wait[1]
                check_rule(priority >= waiting_priority or not overlaps, "priority", (pair, sent))
        for node in self._plan.nodes:
            changes = (change for _, change in sorted(self._storage_changes[node.name]))
            check_rule(max(accumulate(changes, initial=0)) <= node.storage_bytes, "storage", node)

    def _check_data(self, transfer: Transfer, size: int, ready_time: float) -> float:
        """Return when the receiver has all `size` bytes."""
        check_rule(len(transfer.data) == len(transfer.reports) + 1, "repair", transfer)
        intervals = list(interleave_intervals(transfer.data, transfer.reports))
        messages = self._check_exchange((transfer.sender, transfer.receiver), intervals, ready_time)
        data, reports = messages[::2], messages[1::2]
        segment_size = self._settings.ltp.segment_size
        encoded_size = compute_data_bound(size, segment_size)
        check_rule(data[0].capacity >= encoded_size, "volume", transfer)
        for report in reports:
            check_rule(report.capacity >= compute_feedback_bound(size), "volume", transfer)
        segment_count = math.ceil(encoded_size / segment_size)
        repair_size = min((repair.capacity for repair in data[1:]), default=0)
        repair_capacity = int(repair_size // (segment_size + MAX_SEGMENT_HEADER_SIZE))
        if repair_size >= encoded_size:
            repair_capacity = segment_count
        failure_bound = compute_failure_bound(segment_count, repair_capacity, data)
        check_rule(failure_bound <= MAX_FAILURE_PROBABILITY, "repair", transfer)
        return data[-1].arrival

    def _check_signals(self, transfer: Transfer, size: int, arrival: float) -> float:
        """Return when the sender deletes its copy."""
        if not transfer.signals:
            return math.inf
        ready_time = arrival + self._settings.custody_signal_delay / SECOND
        pair = transfer.receiver, transfer.sender
        messages = self._check_exchange(pair, transfer.signals, ready_time)
        signal_size, signals = compute_feedback_bound(size), messages[::2]
        check_rule(min(message.capacity for message in messages) >= signal_size, "volume", transfer)
        segment_count = math.ceil(signal_size / self._settings.ltp.segment_size)
        failure_bound = compute_failure_bound(segment_count, segment_count, signals)
        check_rule(failure_bound <= MAX_FAILURE_PROBABILITY, "signal", transfer)
        return signals[-1].arrival

    def _check_exchange(self, pair: Pair, intervals: list[Interval], time: float) -> list[Message]:
        """Check messages that alternate between the link `pair` and its return link."""
        messages = []
        for link, interval in zip(cycle((pair, pair[::-1])), intervals):
            message = self._transmit_message(link, interval)
            check_rule(message.departure >= time - TOLERANCE, "causality", (link, interval))
            # The answer may follow a timeout instead of the message.
            time = message.arrival + self._settings.timers.margin / SECOND
            messages.append(message)
        return messages

    def _transmit_message(self, pair: Pair, interval: Interval) -> Message:
        start, end = interval
        self._busy[pair].append(interval)
        for contact in self._contacts[pair]:
            if contact.start <= start < end <= contact.end:
                arrival = end + contact.delay + 2 * self._settings.processing_delay / SECOND
                return Message(start, arrival, (end - start) * contact.rate / 8, contact.loss)
        raise WitnessError(f"contact: {pair, interval}")


def validate_witness(scenario: Scenario, witness: Witness) -> None:
    """Raise `WitnessError` unless `witness` delivers every submission of `scenario`."""
    validator = _Validator(scenario)
    for index, flow in enumerate(scenario.plan.flows):
        for sequence_number in range(flow.count_submissions(flow.end)):
            validator.check_path(flow, sequence_number, witness.get((index, sequence_number), []))
    validator.check_shared_resources()
