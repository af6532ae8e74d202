"""Numba kernels with which shards publish their nodes' times, and wait for each other.

In each round, a shard writes a *record* to shared memory and arrives at a barrier. A record has the
next event time of each of its nodes, and the time of its earliest frame for each other node.
`times` has both, by node.
"""

import mmap
from typing import Final, NamedTuple

import numpy as np

from lighttime.emulator.sync.atomics import compare_exchange_word, load_word, store_word
from lighttime.emulator.sync.lookahead import ContactGraph, compute_safe_times, create_graph
from lighttime.emulator.sync.table import WORD_SIZE
from lighttime.emulator.sync.wakeup import read_monotonic_time, wait_for_wake, wake_process
from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray
from lighttime.protocol.numba_kernels import compile_kernel

# A shard may read the records of round `n - 1` until it leaves the barrier of round `n`.
RECORD_BUFFER_COUNT: Final = 3
# Fields of a record. The offsets of its frames by shard follow, and then pairs of node and time.
_EARLIEST_TIME: Final = 0
_PAIRS_END: Final = 1
_ROUND_NUMBER: Final = 2  # written last
_OFFSETS: Final = 3
_WAIT_ROW_WIDTH: Final = 16  # two cache lines, which processors fetch together
ARRIVAL_COUNT: Final = 0  # in the last wait row: over all shards and rounds


class RoundTable(NamedTuple):
    """The memory that the shards share."""

    records: IntArray  # by round modulo `RECORD_BUFFER_COUNT`, and shard
    wait_rows: IntArray  # see `wakeup`; by shard, and one more
    progress_times: IntArray  # by shard


def _map_shared_array(*shape: int) -> IntArray:
    return np.frombuffer(mmap.mmap(-1, WORD_SIZE * int(np.prod(shape))), np.int64).reshape(shape)


def create_round_table(shard_count: int, node_count: int) -> RoundTable:
    width = _OFFSETS + shard_count + 1 + 2 * node_count
    return RoundTable(
        _map_shared_array(RECORD_BUFFER_COUNT, shard_count, width + -width % _WAIT_ROW_WIDTH),
        _map_shared_array(shard_count + 1, _WAIT_ROW_WIDTH),
        _map_shared_array(shard_count),
    )


@compile_kernel
def publish_record(
    records: IntArray,
    wait_rows: IntArray,
    owners: IntArray,
    times: IntArray,
    offsets: IntArray,
    shard: int,
    round_number: int,
) -> None:
    """Write the record of `shard`, forget its frames' `times`, and arrive at the barrier."""
    record, shard_count = records[round_number % RECORD_BUFFER_COUNT, shard], records.shape[1]
    for index in range(shard_count + 1):
        record[_OFFSETS + index] = offsets[index]
    end, earliest = _OFFSETS + shard_count + 1, NEVER
    for node in range(len(times)):
        if times[node] < NEVER:
            earliest = min(earliest, times[node])
            record[end], record[end + 1] = node, times[node]
            end += 2
            if owners[node] != shard:
                times[node] = NEVER
    record[_EARLIEST_TIME], record[_PAIRS_END] = earliest, end
    store_word(int(np.int64(record.ctypes.data)) + WORD_SIZE * _ROUND_NUMBER, round_number)
    first_row, row_size = int(np.int64(wait_rows.ctypes.data)), WORD_SIZE * _WAIT_ROW_WIDTH
    counter = first_row + row_size * shard_count + WORD_SIZE * ARRIVAL_COUNT
    count = load_word(counter)
    while compare_exchange_word(counter, count, count + 1) != count:
        count = load_word(counter)
    if count + 1 == shard_count * round_number:
        for other in range(shard_count):
            wake_process(first_row + row_size * other, -1)


@compile_kernel
def take_records(
    records: IntArray, taken_rounds: IntArray, ranges: IntArray, shard: int, round_number: int
) -> int:
    """Take the published records of the round that `taken_rounds` lacks, and return their number.

    Set `ranges` to the offset and the size of each one's frames for `shard`, and other sizes to 0.
    """
    count = 0
    for other in range(records.shape[1]):
        record, ranges[2 * other + 1] = records[round_number % RECORD_BUFFER_COUNT, other], 0
        address = int(np.int64(record.ctypes.data)) + WORD_SIZE * _ROUND_NUMBER
        if taken_rounds[other] < round_number and load_word(address) == round_number:
            taken_rounds[other] = round_number
            count += 1
            ranges[2 * other] = record[_OFFSETS + shard]
            ranges[2 * other + 1] = record[_OFFSETS + shard + 1] - record[_OFFSETS + shard]
    return count


@compile_kernel
def await_records(
    records: IntArray,
    wait_rows: IntArray,
    shard: int,
    round_number: int,
    seen_count: int,
    spin_time: int,
    timeout: int,
) -> int:
    """Wait for all records of the round, and return their least time.

    While it polls, return -1 once `ARRIVAL_COUNT` exceeds `seen_count`.
    """
    shard_count = records.shape[1]
    first_row, row_size = int(np.int64(wait_rows.ctypes.data)), WORD_SIZE * _WAIT_ROW_WIDTH
    counter = first_row + row_size * shard_count + WORD_SIZE * ARRIVAL_COUNT
    row = first_row + row_size * shard
    deadline = read_monotonic_time(row) + spin_time
    count = load_word(counter)
    while count < shard_count * round_number:
        if read_monotonic_time(row) >= deadline:
            wait_for_wake(row, 0, timeout)
        elif count > seen_count:
            return -1
        count = load_word(counter)
    earliest = NEVER
    for other in range(shard_count):
        earliest = min(earliest, records[round_number % RECORD_BUFFER_COUNT, other, _EARLIEST_TIME])
    return earliest


@compile_kernel
def raise_safe_times(
    records: IntArray,
    graph: ContactGraph,
    owners: IntArray,
    taken_rounds: IntArray,
    safe_times: IntArray,
    round_number: int,
) -> None:
    """Raise `safe_times` to those that the records up to `taken_rounds` prove."""
    event_times = np.full(len(graph.bounds), NEVER)
    for number in range(round_number - 1, round_number + 1):
        for other, record in enumerate(records[number % RECORD_BUFFER_COUNT]):
            if number <= taken_rounds[other]:
                for index in range(_OFFSETS + records.shape[1] + 1, record[_PAIRS_END], 2):
                    node = record[index]
                    if number >= taken_rounds[owners[node]]:  # a later record supersedes it
                        event_times[node] = min(event_times[node], record[index + 1])
    compute_safe_times(graph, event_times)
    for node in range(len(safe_times)):
        safe_times[node] = max(safe_times[node], graph.safe_times[node])


@compile_kernel
def select_due_nodes(nodes: IntArray, times: IntArray, limit: int, selected: IntArray) -> int:
    """Put the `nodes` that have an event before `limit` in `selected`, and return their number."""
    count = 0
    for node in nodes:
        if times[node] < limit:
            selected[count] = node
            count += 1
    return count


@compile_kernel
def select_safe_nodes(
    nodes: IntArray, times: IntArray, safe_times: IntArray, limit: int, selected: IntArray
) -> int:
    """Like `select_due_nodes`, for the events before both `limit` and `safe_times`, by time."""
    count = 0
    for node in nodes:
        if times[node] < min(limit, safe_times[node]):
            selected[count] = node
            count += 1
    selected[:count] = selected[:count][np.argsort(times[selected[:count]])]
    return count


def warm_up() -> None:
    """Load the kernels, so that forked shards share them."""
    records, wait_rows, _ = create_round_table(1, 0)
    empty, pair = np.zeros(0, np.int64), np.zeros(2, np.int64)
    publish_record(records, wait_rows, empty, empty, pair, 0, 1)
    await_records(records, wait_rows, 0, 1, 0, 0, 0)
    take_records(records, pair, pair, 0, 1)
    raise_safe_times(records, create_graph(np.zeros((0, 0), np.int64), 0), empty, pair, empty, 1)
    select_due_nodes(empty, empty, 0, empty)
    select_safe_nodes(empty, empty, empty, 0, empty)
