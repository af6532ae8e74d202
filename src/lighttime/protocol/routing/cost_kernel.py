"""Builds and reads cost tables, compiled with Numba.

A cost table gives the least `arrival + hop_cost * hop count` from each node to one destination, for
a zero-size bundle that is ready within one epoch, and a lower bound after it. Each entry describes
a route: up to its last departure, a bundle that is ready at `t` costs `max(floor, t + duration)`.

A table is limited to the last hops of all routes. Before those, a region stands for any of its
nodes, and only the windows between regions count. Its cost is a lower bound for all longer routes.

The table is one array: a lower bound on the cost of the routes that it omits, the index of the
first entry of each node and region, and the entries as (floor, last departure, duration).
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
    REGION,
    SKIP,
    START,
)
from lighttime.protocol.routing.primitives import HEAP, find_first_above, pop_label, push_label

ENTRY_LENGTH: Final = 3
_ROWS_PER_LABEL: Final = 3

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


def compute_table_length(node_count: int, entry_count: int) -> int:
    return node_count + 2 + ENTRY_LENGTH * entry_count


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
def estimate_cost(table: IntArray, node: int, region: int, time: int, hop_cost: int) -> int:
    """Return a lower bound on the cost from `node`, which is not the destination, at `time`.

    `table` may be empty. All reads stay within it even if another process overwrites it.
    """
    cost = 0
    if region + 2 < len(table):
        cost = _scan_entries(table, node + 1, time, table[0])
        cost = _scan_entries(table, region + 1, time, cost)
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
) -> tuple[int, bool, bool]:
    """Write a cost table to `table`; return (length, is limited in hops, is truncated).

    The search runs backward from `destination` in the order of the floors. It ends when the costs
    of all `sources` are known up to `epoch_end`, when those of their regions are known for another
    half epoch, or, truncated, after work in proportion to `labels`. It has at most one entry per
    label.
    """
    node_count = nodes.shape[1] - 1
    # Element 2 * node is the node's last settled label; the next one is 1 if its cost is needed.
    for index in range(len(node_labels)):
        node_labels[index] = -1
    pending_region_count, is_limited = 0, False
    for source in sources:
        pending_region_count += node_labels[2 * nodes[REGION, source] + 1] < 0
        node_labels[2 * nodes[REGION, source] + 1] = 1
        node_labels[2 * source + 1] = source != destination
    pending_count, final_key, unused = len(sources), 0, -1
    bound = omitted_floor = NEVER
    remaining_rows, is_truncated = _ROWS_PER_LABEL * len(labels), False
    region_end = epoch_end + (epoch_end - epoch_start) // 2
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
        is_region = nodes[REGION, node] == node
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
            end = region_end if is_region else epoch_end
            if pending_count and node_labels[2 * node + 1] == 1 and last_departure >= end:
                node_labels[2 * node + 1] = 0
                pending_region_count -= is_region
                pending_count = pending_count - (not is_region) if pending_region_count else 0
                final_key = max(final_key, floor + hop_cost, end + duration + hop_cost)
            if label and not nodes[IS_TRANSIT, node]:
                continue
            # Windows that end before `open_time` connect to a settled label that is as cheap.
            max_latency = nodes[MAX_INBOUND_DELAY, node] + processing_delay
            open_time = max(epoch_start, covered_time - max_latency)
            cursor = find_first_above(inbound, first_row, end_row, open_time)
            open_row = cursor - 1

        is_at_limit = labels[label, _HOP_COUNT] == max_hops
        is_limited |= is_at_limit
        step_cost = 0 if is_region else hop_cost  # a region's cost includes the hop into it
        while True:
            while open_row >= first_row and inbound[open_row, END] <= open_time:
                open_row = inbound[open_row, SKIP]
            if is_at_limit:
                is_at_limit, row, open_row, cursor = False, -1, -1, end_row
            elif open_row >= first_row:
                row = open_row
                open_row -= 1
            else:
                if cursor == end_row or inbound[cursor, START] > last_departure:
                    break
                row = cursor
                labels[label, _KEY] = max(floor, inbound[row, START] + duration) + step_cost
                if labels[label, _KEY] > key + 2 * hop_cost:
                    labels[label, _CURSOR] = cursor
                    push_label(labels, heap_size, label)
                    heap_size += 1
                    break
                cursor += 1

            remaining_rows -= 1
            if not remaining_rows:
                bound, is_truncated = key, True
                break
            sender, start, end, latency = nodes[REGION, node], epoch_start, NEVER, 0
            if row >= 0:
                sender, start = inbound[row, PEER], max(inbound[row, START], epoch_start)
                end, latency = inbound[row, END], inbound[row, DELAY] + processing_delay
            next_departure = min(end - 1, last_departure - latency)
            next_duration = duration + latency + step_cost
            next_floor = max(floor + step_cost, start + next_duration)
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
                bound, is_truncated = key, True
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
    length: int = node_count + 2
    for node in range(node_count):
        table[node + 1] = length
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
    table[node_count + 1] = length
    return length, is_limited, is_truncated
