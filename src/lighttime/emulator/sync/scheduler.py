"""The coordinator's inner loop: takes the nodes' reports and wakes those with a safe event."""

from functools import partial
from typing import Final, NamedTuple

import numpy as np

from lighttime.emulator.sync.atomics import exchange_word, load_word, store_word
from lighttime.emulator.sync.dispatch import (
    START_TIMEOUT,
    fill_slots,
    mark_queued,
    revoke_delayed_slot,
    write_queue_entry,
    write_queue_length,
)
from lighttime.emulator.sync.lookahead import (
    ContactGraph,
    compute_safe_times,
    create_graph,
    raise_safe_times,
)
from lighttime.emulator.sync.table import (
    GENERATION,
    GRANT_NUMBER,
    GRANT_SAFE_TIME,
    JOINING,
    MAX_SLOT_COUNT,
    OPEN_SLOT_COUNT,
    REPORT_AWAITED,
    REPORT_BOUND,
    REPORT_EMPTY,
    REPORT_GENERATION,
    REPORT_GRANT_NUMBER,
    REPORT_POST_COUNT,
    REPORT_POSTS,
    REPORT_WAKE_TIME,
    ROW_WIDTH,
    SLOT_WIDTH,
    WORD_SIZE,
    SyncTable,
)
from lighttime.emulator.sync.wakeup import QUEUED, read_monotonic_time, wait_for_wake, wake_process
from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray
from lighttime.protocol.numba_kernels import compile_inline_kernel, compile_kernel

# Indexes into `DispatchState.counters`.
UNREPORTED_COUNT: Final = 0  # the nodes that have not reported in the current generation
BUSY_COUNT: Final = 1  # the nodes that have a safe event, or a grant to acknowledge
REPORT_COUNT: Final = 2
GRANT_COUNT: Final = 3
PASS_COUNT: Final = 4
OPEN_GENERATION: Final = 5  # set by the caller: the generation in which times may be granted
_QUEUE_LENGTH: Final = 6
_ANNOUNCED_GENERATION: Final = 7
_NODE_MASK: Final = (1 << 20) - 1
_ROW_SIZE: Final = WORD_SIZE * ROW_WIDTH
_SLOT_CHECK_PERIOD: Final = START_TIMEOUT // 4


class DispatchState(NamedTuple):
    """Parts of the `SyncTable`, then state that a new coordinator rebuilds from reports."""

    header: IntArray
    rows: IntArray
    report_states: IntArray
    promised_times: IntArray
    nodes: IntArray  # those of this host
    counters: IntArray
    queue: IntArray  # the nodes that wait for a slot, in the low bits of their sorted event times
    # The remaining arrays are indexed by node.
    generations: IntArray
    reported_bounds: IntArray  # for the nodes of other hosts, the result of the last round
    wake_times: IntArray
    posted_times: IntArray  # the earliest frame since the last grant or round
    granted_times: IntArray  # the earliest frame of the unacknowledged grant; else above NEVER
    event_times: IntArray  # the least of the bound and those two


def create_dispatch_state(table: SyncTable, nodes: list[int]) -> DispatchState:
    def create_array(value: int) -> IntArray:
        return np.full(table.coordinator, value, np.int64)

    return DispatchState(
        header=table.header,
        rows=table.rows,
        report_states=table.report_states,
        promised_times=table.promised_times,
        nodes=np.array(nodes, np.int64),
        counters=np.zeros(_ANNOUNCED_GENERATION + 1, np.int64),
        queue=create_array(0),
        generations=create_array(0),
        reported_bounds=create_array(0),
        wake_times=create_array(NEVER),
        posted_times=create_array(NEVER),
        granted_times=create_array(NEVER + 1),
        event_times=create_array(0),
    )


@compile_kernel
def _take_reports(dispatch: DispatchState, wake_descriptor: int) -> int:
    rows, posted_times = dispatch.rows, dispatch.posted_times
    states_address = np.int64(dispatch.report_states.ctypes.data)
    report_count = 0
    for node in dispatch.nodes:
        state = states_address + WORD_SIZE * node
        if load_word(state) == REPORT_EMPTY:
            continue
        report_count += 1
        for index in range(REPORT_POSTS, REPORT_POSTS + 2 * rows[node, REPORT_POST_COUNT], 2):
            receiver = rows[node, index]
            posted_times[receiver] = min(posted_times[receiver], rows[node, index + 1])
        dispatch.reported_bounds[node] = rows[node, REPORT_BOUND]
        dispatch.wake_times[node] = rows[node, REPORT_WAKE_TIME]
        dispatch.generations[node] = rows[node, REPORT_GENERATION]
        if rows[node, REPORT_GRANT_NUMBER] == rows[node, GRANT_NUMBER]:
            dispatch.granted_times[node] = NEVER + 1
        if dispatch.generations[node] == JOINING:
            dispatch.header[GENERATION] += 1
        if exchange_word(state, REPORT_EMPTY) == REPORT_AWAITED:
            wake_process(np.int64(rows.ctypes.data) + _ROW_SIZE * node, wake_descriptor)
    dispatch.counters[REPORT_COUNT] += report_count
    return report_count


@compile_kernel
def _await_generation(dispatch: DispatchState, wake_descriptor: int) -> None:
    """Count the nodes that have not reported in the current generation, and wake them once."""
    generation = dispatch.header[GENERATION]
    unreported_count = unseen_count = 0
    for node in dispatch.nodes:
        unreported_count += dispatch.generations[node] != generation
        unseen_count += dispatch.generations[node] == 0
    counters = dispatch.counters
    counters[UNREPORTED_COUNT] = unreported_count
    # While the host starts, waking all nodes for each new one would take quadratic time.
    if counters[_ANNOUNCED_GENERATION] < (1 if unseen_count else generation):
        counters[_ANNOUNCED_GENERATION] = generation
        for node in dispatch.nodes:
            wake_process(np.int64(dispatch.rows.ctypes.data) + _ROW_SIZE * node, wake_descriptor)


@compile_inline_kernel
def _write_grant(dispatch: DispatchState, node: int, row: int, safe_time: int) -> None:
    dispatch.granted_times[node] = min(dispatch.granted_times[node], dispatch.posted_times[node])
    dispatch.posted_times[node] = NEVER
    store_word(row + WORD_SIZE * GRANT_SAFE_TIME, safe_time)
    exchange_word(row + WORD_SIZE * GRANT_NUMBER, load_word(row + WORD_SIZE * GRANT_NUMBER) + 1)


@compile_kernel
def _extend_queued_grants(
    dispatch: DispatchState, safe_times: IntArray, wake_descriptor: int
) -> None:
    """Remove the nodes that have been woken from the queue, and give the others later times."""
    queue, rows_address = dispatch.queue, int(np.int64(dispatch.rows.ctypes.data))
    length = 0
    for index in range(dispatch.counters[_QUEUE_LENGTH]):
        node = queue[index] & _NODE_MASK
        row = rows_address + _ROW_SIZE * node
        if load_word(row) != QUEUED:
            continue
        queue[length] = queue[index]
        length += 1
        if safe_times[node] > load_word(row + WORD_SIZE * GRANT_SAFE_TIME):
            _write_grant(dispatch, node, row, safe_times[node])
            if load_word(row) != QUEUED:  # it may have read the previous number
                wake_process(row, wake_descriptor)
    dispatch.counters[_QUEUE_LENGTH] = length


@compile_kernel
def _grant_safe_times(dispatch: DispatchState, graph: ContactGraph, wake_descriptor: int) -> None:
    rows, event_times, promised_times = dispatch.rows, dispatch.event_times, dispatch.promised_times
    posted_times, granted_times = dispatch.posted_times, dispatch.granted_times
    reported_bounds, wake_times = dispatch.reported_bounds, dispatch.wake_times
    bounds, safe_times = graph.bounds, graph.safe_times
    for node in range(len(event_times)):
        event_times[node] = min(reported_bounds[node], posted_times[node], granted_times[node])
    if not raise_safe_times(graph, event_times):
        compute_safe_times(graph, event_times)
    for node in range(len(event_times)):
        promised_times[node] = max(promised_times[node], bounds[node])
    _extend_queued_grants(dispatch, safe_times, wake_descriptor)
    rows_address = int(np.int64(rows.ctypes.data))
    slots = rows_address + rows.nbytes
    queue = dispatch.queue
    length = sorted_length = dispatch.counters[_QUEUE_LENGTH]
    busy_count = 0
    for node in dispatch.nodes.view(np.uint64):  # unsigned indexes need no wraparound check
        safe_time = safe_times[node]
        if granted_times[node] <= NEVER:
            busy_count += 1
        elif min(wake_times[node], posted_times[node]) < safe_time:
            busy_count += 1
            dispatch.counters[GRANT_COUNT] += 1
            row = rows_address + _ROW_SIZE * int(np.int64(node))
            _write_grant(dispatch, node, row, safe_time)
            if length < len(queue) and mark_queued(slots, row):
                queue[length] = event_times[node] & ~_NODE_MASK | np.int64(node)
                length += 1
            else:
                wake_process(row, wake_descriptor)
        elif event_times[node] < safe_time and wake_times[node] <= safe_time:
            busy_count += 1
    if length > sorted_length:
        queue[:length].sort()  # all other nodes wait for the earliest events
    for index in range(length):
        row = rows_address + _ROW_SIZE * (queue[index] & _NODE_MASK)
        write_queue_entry(slots, index + 1, row)
    write_queue_length(slots, length)
    dispatch.counters[_QUEUE_LENGTH] = length
    dispatch.counters[BUSY_COUNT] = busy_count
    dispatch.counters[PASS_COUNT] += 1


@compile_inline_kernel
def _requeue_delayed_node(dispatch: DispatchState, slots: int, now: int) -> bool:
    """Return whether a node has lost its slot. The next pass publishes it as the first entry."""
    queue, length = dispatch.queue, dispatch.counters[_QUEUE_LENGTH]
    row = revoke_delayed_slot(slots, now) if length < len(queue) else 0
    if row:
        for index in range(length, 0, -1):
            queue[index] = queue[index - 1]
        queue[0] = (row - np.int64(dispatch.rows.ctypes.data)) // _ROW_SIZE
        dispatch.counters[_QUEUE_LENGTH] = length + 1
    return row != 0


@partial(compile_kernel, nogil=True)  # `HostChangeFollower` has a thread
def run_scheduler(
    dispatch: DispatchState,
    graph: ContactGraph,
    wake_descriptor: int,
    spin_time: int,
    duration: int,
) -> None:
    """Answer reports for `duration` wall nanoseconds, but at least once."""
    header, counters = dispatch.header, dispatch.counters
    row = int(np.int64(dispatch.rows.ctypes.data)) + _ROW_SIZE * (len(dispatch.rows) - 1)
    slots = row + _ROW_SIZE
    now = pass_time = check_time = read_monotonic_time(row)
    deadline = now + duration
    is_outdated, is_open = True, False
    while True:
        has_pass = _take_reports(dispatch, wake_descriptor) or is_outdated
        if has_pass:
            is_outdated = False
            if counters[UNREPORTED_COUNT] or counters[_ANNOUNCED_GENERATION] < header[GENERATION]:
                _await_generation(dispatch, wake_descriptor)
            is_open = header[GENERATION] == counters[OPEN_GENERATION]
            is_open = is_open and not counters[UNREPORTED_COUNT]
            if is_open:
                _grant_safe_times(dispatch, graph, wake_descriptor)
            else:
                counters[BUSY_COUNT] = 0
        fill_slots(slots, wake_descriptor)
        now = read_monotonic_time(row)
        pass_time = now if has_pass else pass_time
        has_slots = is_open and load_word(slots + WORD_SIZE * OPEN_SLOT_COUNT) > 0
        if has_slots and now >= check_time:
            is_outdated = _requeue_delayed_node(dispatch, slots, now)
            if is_outdated:
                continue
            check_time = now + _SLOT_CHECK_PERIOD
        if now >= deadline:
            return
        if has_slots and now < pass_time + spin_time:
            wait_for_wake(row, _SLOT_CHECK_PERIOD, 0)
        else:
            wait_for_wake(row, 0 if has_slots else spin_time, deadline - now)


def warm_up() -> None:
    """Load the kernels, so that a forked coordinator starts at once."""
    size = ROW_WIDTH + SLOT_WIDTH * (MAX_SLOT_COUNT + 1) + 1
    words = np.zeros(size, np.int64)[:ROW_WIDTH]
    empty = words[:0]
    graph = create_graph(np.zeros((0, 0), np.int64), 0)
    counters = words.copy()
    dispatch = DispatchState(
        words, words.reshape(1, -1), empty, empty, empty, counters, *[empty] * 7
    )
    compute_safe_times(graph, empty)
    run_scheduler(dispatch, graph, -1, 0, 0)
