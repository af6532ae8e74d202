"""Builds and reads cost tables, compiled with Numba.

A cost table gives the least `arrival + hop_cost * hop count` from each node to one destination, for
a zero-size bundle that is ready within one epoch, and a lower bound after it. Each entry describes
a route: up to its last departure, a bundle that is ready at `t` costs `max(floor, t + duration)`.

A table may be limited to the last hops of all routes. An extra node, the perimeter, then stands for
any node one hop before those, and its cost is a lower bound for all longer routes.

The table is one array: a lower bound on the cost of the routes that it omits, the index of the
first entry of the perimeter and of each node, and the entries as (floor, last departure, duration).
"""

from typing import Final

from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray
from lighttime.protocol.numba_kernels import compile_borrowing_kernel
from lighttime.protocol.routing.graph import (
    DELAY,
    END,
    INBOUND_OFFSET,
    IS_TRANSIT,
    MAX_INBOUND_DELAY,
    PEER,
    SKIP,
    START,
)
from lighttime.protocol.routing.primitives import HEAP, find_first_above, pop_label, push_label

ENTRY_LENGTH: Final = 3

# Columns of a label. The first four are its order.
_KEY: Final = 0  # its floor or, once settled, the least floor of the labels that it has yet to add
_NEGATED_LAST_DEPARTURE: Final = 1
_DURATION: Final = 2
_NODE: Final = 3
_FLOOR: Final = 4
_CURSOR: Final = 5  # the next row of "inbound" to scan; -1 until the label is settled
_NEXT: Final = 6  # the next settled label of the same node, or the next unused label
_NEXT_RELEVANT: Final = 7  # the next settled label that may cover more than this one
_HOP_COUNT: Final = 8

_PERIMETER: Final = -1


def compute_table_length(node_count: int, entry_count: int) -> int:
    return node_count + 3 + ENTRY_LENGTH * entry_count


def has_perimeter(table: IntArray) -> bool:
    return bool(table[2] > table[1])


@compile_borrowing_kernel
def _scan_entries(table: IntArray, offset_index: int, time: int, cost: int) -> int:
    index = max(0, table[offset_index])
    end = min(table[offset_index + 1], len(table) - ENTRY_LENGTH + 1)
    while index < end and table[index] < cost:
        if time <= table[index + 1]:
            cost = min(cost, max(table[index], time + table[index + 2]))
        index += ENTRY_LENGTH
    return cost


@compile_borrowing_kernel
def estimate_cost(table: IntArray, node: int, time: int, hop_cost: int) -> int:
    """Return a lower bound on the cost from `node`, which is not the destination, at `time`.

    `table` may be empty. All reads stay within it even if another process overwrites it.
    """
    cost = 0
    if node + 3 < len(table):
        cost = _scan_entries(table, node + 2, time, table[0])
        cost = _scan_entries(table, _PERIMETER + 2, time, cost)
    return max(cost, time + hop_cost)


@compile_borrowing_kernel
def _find_covered_time(labels: IntArray, settled: int, floor: int, duration: int) -> int:
    """Return until when the labels from `settled` on are as cheap as one with a higher `floor`."""
    covered_time = -1
    while settled >= 0:
        time = -labels[settled, _NEGATED_LAST_DEPARTURE]
        if labels[settled, _DURATION] > duration:
            time = min(time, floor - labels[settled, _DURATION])
        covered_time = max(covered_time, time)
        settled = labels[settled, _NEXT_RELEVANT]
    return covered_time


@compile_borrowing_kernel
def _settle_label(labels: IntArray, label: int, settled: int) -> None:
    """Put `label` before `settled`, and bypass the labels that end below its floor."""
    labels[label, _NEXT] = settled
    floor = labels[label, _FLOOR]
    while settled >= 0:
        if labels[settled, _DURATION] - labels[settled, _NEGATED_LAST_DEPARTURE] > floor:
            labels[label, _NEXT_RELEVANT] = settled
            label = settled
        settled = labels[settled, _NEXT_RELEVANT]
    labels[label, _NEXT_RELEVANT] = -1


@compile_borrowing_kernel
def build_cost_table(
    nodes: IntArray,
    inbound: IntArray,
    sources: IntArray,
    labels: IntArray,
    node_labels: IntArray,
    table: IntArray,
    destination: int,
    epoch_start: int,
    epoch_end: int,
    processing_delay: int,
    hop_cost: int,
    max_hops: int,
) -> int:
    """Write a cost table to `table` and return its length. It has at most one entry per label.

    The search runs backward from `destination` in the order of the floors. It ends when the costs
    of all `sources`, if any, are exact up to `epoch_end`, when that of the perimeter is exact for
    another half epoch, or when `labels` is full.
    """
    node_count = nodes.shape[1] - 1
    # Element 2 * node is the node's last settled label; the next one is 1 if its cost is needed.
    for index in range(len(node_labels)):
        node_labels[index] = -1
    for source in sources:
        node_labels[2 * source + 1] = 1
    pending_count, final_key, unused = max(1, len(sources)), 0, -1
    bound = omitted_floor = NEVER
    perimeter_end = epoch_end + (epoch_end - epoch_start) // 2
    labels[0, _KEY] = labels[0, _FLOOR] = epoch_start
    labels[0, _NEGATED_LAST_DEPARTURE] = -NEVER
    labels[0, _DURATION] = labels[0, _HOP_COUNT] = labels[0, HEAP] = 0
    labels[0, _NODE] = destination
    labels[0, _CURSOR] = -1
    label_count = heap_size = len(labels[:1])

    while heap_size and bound == NEVER:
        heap_size -= 1
        label = pop_label(labels, heap_size)
        key, node, cursor = labels[label, _KEY], labels[label, _NODE], labels[label, _CURSOR]
        if not pending_count and key > final_key:
            bound = key
            break
        floor, duration = labels[label, _FLOOR], labels[label, _DURATION]
        last_departure = -labels[label, _NEGATED_LAST_DEPARTURE]
        first_row, end_row = nodes[INBOUND_OFFSET, node], nodes[INBOUND_OFFSET, node + 1]
        open_row = open_time = -1
        if cursor < 0:
            covered_time = _find_covered_time(labels, node_labels[2 * node], floor, duration)
            if covered_time >= last_departure:
                labels[label, _NEXT], unused = unused, label
                continue
            if covered_time + duration > floor:
                # By the time that it is needed, a cheaper label may have appeared.
                labels[label, _KEY] = labels[label, _FLOOR] = covered_time + duration
                push_label(labels, heap_size, label)
                heap_size += 1
                continue
            _settle_label(labels, label, node_labels[2 * node])
            node_labels[2 * node] = label
            if pending_count and node_labels[2 * node + 1] == 1 and last_departure >= epoch_end:
                node_labels[2 * node + 1] = 0
                pending_count -= 1
                final_key = max(final_key, floor + hop_cost, epoch_end + duration + hop_cost)
            if node == _PERIMETER and last_departure >= perimeter_end:
                pending_count, final_key = 0, max(floor, perimeter_end + duration)
            if node == _PERIMETER or (label and not nodes[IS_TRANSIT, node]):
                continue
            # Windows that end before `open_time` connect to a settled label that is as cheap.
            max_latency = nodes[MAX_INBOUND_DELAY, node] + processing_delay
            open_time = max(epoch_start, covered_time - max_latency)
            cursor = find_first_above(inbound, first_row, end_row, open_time)
            open_row = cursor - 1

        is_at_perimeter = labels[label, _HOP_COUNT] == max_hops
        while True:
            while open_row >= first_row and inbound[open_row, END] <= open_time:
                open_row = inbound[open_row, SKIP]
            if is_at_perimeter:
                is_at_perimeter, row, open_row, cursor = False, -1, -1, end_row
            elif open_row >= first_row:
                row = open_row
                open_row -= 1
            else:
                if cursor == end_row or inbound[cursor, START] > last_departure:
                    break
                row = cursor
                labels[label, _KEY] = max(floor, inbound[row, START] + duration) + hop_cost
                if labels[label, _KEY] > key + 2 * hop_cost:
                    labels[label, _CURSOR] = cursor
                    push_label(labels, heap_size, label)
                    heap_size += 1
                    break
                cursor += 1

            sender, start, end, latency = _PERIMETER, epoch_start, NEVER, processing_delay
            if row >= 0:
                sender, start = inbound[row, PEER], max(inbound[row, START], epoch_start)
                end, latency = inbound[row, END], latency + inbound[row, DELAY]
            next_departure = min(end - 1, last_departure - latency)
            next_duration = duration + latency + hop_cost
            next_floor = max(floor + hop_cost, start + next_duration)
            if next_departure < start or (not pending_count and next_floor > final_key):
                if next_departure >= start:
                    omitted_floor = min(omitted_floor, next_floor)
                continue
            settled = node_labels[2 * sender]
            if _find_covered_time(labels, settled, next_floor, next_duration) >= next_departure:
                continue
            child = unused
            if child >= 0:
                unused = labels[child, _NEXT]
            elif label_count < len(labels):
                child = label_count
                label_count += 1
            else:
                bound = key
                break
            labels[child, _KEY] = labels[child, _FLOOR] = next_floor
            labels[child, _NEGATED_LAST_DEPARTURE] = -next_departure
            labels[child, _DURATION] = next_duration
            labels[child, _NODE] = sender
            labels[child, _HOP_COUNT] = labels[label, _HOP_COUNT] + 1
            labels[child, _CURSOR] = -1
            push_label(labels, heap_size, child)
            heap_size += 1

    table[0] = min(bound, omitted_floor)
    length: int = node_count + 3
    for node in range(_PERIMETER, node_count):
        table[node + 2] = length
        label = node_labels[2 * node]
        while label >= 0:
            length, label = length + ENTRY_LENGTH, labels[label, _NEXT]
        index, label = length, node_labels[2 * node]
        while label >= 0:
            index -= ENTRY_LENGTH
            table[index] = labels[label, _FLOOR]
            table[index + 1] = -labels[label, _NEGATED_LAST_DEPARTURE]
            table[index + 2] = labels[label, _DURATION]
            label = labels[label, _NEXT]
    table[node_count + 2] = length
    return length
