"""The route search, compiled with Numba."""

from typing import Final

import numpy as np

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.model import IntArray
from lighttime.protocol.numba_kernels import compile_borrowing_kernel
from lighttime.protocol.routing.cost_kernel import estimate_cost
from lighttime.protocol.routing.graph import (
    BYTE_TIME,
    DELAY,
    END,
    FIRST_ROW,
    FULL_TIME,
    INBOUND_OFFSET,
    IS_TRANSIT,
    LINK,
    LINK_OFFSET,
    MIN_HOP_COST,
    NUMBER_RANK,
    OUTBOUND_OFFSET,
    PEER,
    RATE,
    RECEIVER,
    REGION,
    SKIP,
    SPARE_VOLUME,
    START,
    STORAGE,
    TAIL,
    TYPE_BIT,
    WINDOW,
)
from lighttime.protocol.routing.primitives import (
    HEAP,
    WORKSPACE_FULL,
    find_first_above,
    is_before,
    pop_label,
    prefetch_item,
    push_label,
)

# Hops already taken are discounted by this fraction of their cost, so that the search follows one
# of many nearly equal routes to its end.
_DISCOUNT_DIVISOR: Final = 16
# A hop costs double if less of its pass remains than this plus its airtime: it is easily missed.
_MIN_SLACK: Final = 10 * SECOND
_PREFETCH_COUNT: Final = 3  # later windows of a node

# Columns of a label. The first four are its order.
_COST: Final = 0  # a lower bound for the routes that continue it from _READY_TIME on
_READY_TIME: Final = 1
_NEGATED_TERMINATION: Final = 2
_NEXT_HOP_RANK: Final = 3
_NODE: Final = 4
_ARRIVAL: Final = 5
_PENALTY: Final = 6  # the cost of its hops and airtime
_INBOUND: Final = 7  # the window of its last hop
_PARENT: Final = 8
_CURSOR: Final = 9  # the next row of "outbound" to scan; -1 until the label is settled
_NEXT_SETTLED: Final = 10  # of the same node


@compile_borrowing_kernel
def _get_ready_time(ready_times: IntArray, key: int) -> int:
    if not len(ready_times) or not ready_times[0, 0] <= key <= ready_times[-1, 0]:
        return 0
    index = find_first_above(ready_times, np.int64(0), len(ready_times), key) - 1  # type: ignore[arg-type]
    return int(ready_times[index, 1]) if ready_times[index, 0] == key else 0


@compile_borrowing_kernel
def _is_dominated(labels: IntArray, label: int, arrival: int, penalty: int) -> bool:
    """Return whether the list from `label` on has one with at most `arrival` and `penalty`."""
    while label >= 0 and (labels[label, _ARRIVAL] > arrival or labels[label, _PENALTY] > penalty):
        label = labels[label, _NEXT_SETTLED]
    return label >= 0


@compile_borrowing_kernel
def _get_border(nodes: IntArray, outbound: IntArray, region: int, start: int) -> slice:
    """Return the rows of `region` whose START is `start`; see `graph.py`."""
    first_row, end_row = nodes[OUTBOUND_OFFSET, region], nodes[OUTBOUND_OFFSET, region + 1]
    first_row = find_first_above(outbound, first_row, end_row, start - 1)
    return slice(first_row, find_first_above(outbound, first_row, end_row, start))


@compile_borrowing_kernel
def _are_dominated(
    node: int,
    peers: IntArray,
    ready_times: IntArray,
    labels: IntArray,
    node_labels: IntArray,
    arrival: int,
    penalty: int,
) -> bool:
    """Return whether all permitted `peers` are settled with at most `arrival` and `penalty`.

    The result is False if they include `node`.
    """
    for peer in peers:
        if peer == node or (
            not _is_dominated(labels, node_labels[2 * peer], arrival, penalty)
            and _get_ready_time(ready_times, -1 - 2 * peer) < NEVER
        ):
            return False
    return len(peers) > 0


@compile_borrowing_kernel
def _prefetch_window(windows: IntArray, cost_table: IntArray, receiver: int, window: int) -> None:
    """Overlap the cache misses of the windows that a label is about to scan."""
    for field in (RATE, TAIL, LINK):
        prefetch_item(windows, field * windows.shape[1] + window)
    if receiver + 1 < len(cost_table):
        prefetch_item(cost_table, cost_table[receiver + 1])


@compile_borrowing_kernel
def _find_first_arrival(
    windows: IntArray,
    nodes: IntArray,
    inbound: IntArray,
    ready_times: IntArray,
    receiver: int,
    region: int,
    time: int,
    deadline: int,
) -> int:
    """Return the earliest arrival at `receiver` over one window from `region`, or from any if -1.

    The result respects `ready_times` and excludes the processing delay. Without an arrival by
    `deadline`, it is NEVER.
    """
    time = max(time, _get_ready_time(ready_times, -1 - 2 * receiver))
    first_row, end_row = nodes[INBOUND_OFFSET, receiver], nodes[INBOUND_OFFSET, receiver + 1]
    cursor = find_first_above(inbound, first_row, end_row, time)
    open_row, arrival = cursor - 1, NEVER
    while time < arrival and time <= deadline:
        while open_row >= first_row and inbound[open_row, END] <= time:
            open_row = inbound[open_row, SKIP]
        if open_row >= first_row:
            row, open_row = open_row, open_row - 1
        elif cursor < end_row and inbound[cursor, START] <= min(arrival, deadline):
            row, cursor = cursor, cursor + 1
        else:
            break
        if region < 0 or nodes[REGION, inbound[row, PEER]] == region:
            window, departure = inbound[row, WINDOW], max(time, inbound[row, START])
            for key in (window, windows.shape[1] + windows[LINK, window]):
                departure = max(departure, _get_ready_time(ready_times, key))
            if departure < inbound[row, END] and departure + inbound[row, DELAY] <= deadline:
                arrival = min(arrival, departure + inbound[row, DELAY])
    return arrival


@compile_borrowing_kernel
def _clear_node_labels(node_labels: IntArray, labels: IntArray, label_count: int) -> None:
    """Most searches visit few nodes, and the elements of the others are in no cache."""
    for node in labels[:label_count, _NODE]:
        node_labels[2 * node] = node_labels[2 * node + 1] = -1


@compile_borrowing_kernel
def search_route(
    windows: IntArray,
    links: IntArray,
    nodes: IntArray,
    outbound: IntArray,
    inbound: IntArray,
    forecast: IntArray,
    ready_times: IntArray,
    cost_table: IntArray,
    labels: IntArray,
    scratch: IntArray,
    source: int,
    destination: int,
    start_time: int,
    deadline: int,
    size: int,
    storage_size: int,
    link_mask: int,
    processing_delay: int,
    hop_cost: int,
) -> tuple[int, int]:
    """Return (arrival, hop count) of the cheapest route, (NEVER, 0), or (0, WORKSPACE_FULL).

    The search is A* over the labels that are not dominated in (arrival, penalty), guided by
    `cost_table`. A label scans its node's windows in time order, and returns to the heap whenever
    waiting longer costs more than another label. Ties prefer the earliest arrival at each node,
    then the latest termination, then the lowest next hop. A label is dropped once it can improve on
    no neighbor of its node or, outside the destination's region, on no exit or on no gateway of its
    region, or on no entry of the destination's.

    The rows of `ready_times` are (key, earliest departure), by ascending key; `search.py` defines
    the keys. A non-empty `forecast` limits the route to spare volume and storage. `scratch`
    has three elements per node. Its first third receives the route's windows, and the rest is -1
    before and after the search.
    """
    is_restricted = len(ready_times) > 0
    has_forecast = forecast.shape[1] > 0
    discount = hop_cost // _DISCOUNT_DIVISOR
    entries = outbound[_get_border(nodes, outbound, nodes[REGION, destination], 2), PEER]
    goal = NEVER - 1  # the least cost of a label at the destination
    # `cost_table` knows no restrictions, so they raise its bounds for the last hop of all routes,
    # and for the hop that leaves the source's region.
    source_region = nodes[REGION, source]
    min_cost = min_exit_cost = 0
    if is_restricted and len(cost_table):
        graph = windows, nodes, inbound, ready_times
        arrival = _find_first_arrival(*graph, destination, -1, start_time, deadline)
        min_cost = min_exit_cost = arrival + processing_delay + hop_cost
        if source_region != nodes[REGION, destination]:
            exit_cost = NEVER
            for peer in outbound[_get_border(nodes, outbound, source_region, 0), PEER]:
                arrival = _find_first_arrival(*graph, peer, source_region, start_time, deadline)
                cost = arrival = arrival + processing_delay
                if peer != destination:
                    cost = estimate_cost(cost_table, peer, nodes[REGION, peer], arrival, hop_cost)
                exit_cost = min(exit_cost, cost)
            min_exit_cost = max(min_cost, exit_cost + hop_cost)
    # Element 2 * node is the node's last settled label, and the next one its cheapest label.
    node_labels = scratch[nodes.shape[1] :]
    for column in range(HEAP + 1):
        labels[0, column] = -1 if _INBOUND <= column < HEAP else 0
    labels[0, _NEGATED_TERMINATION] = -NEVER
    labels[0, _NODE] = source
    labels[0, _ARRIVAL] = start_time
    label_count = heap_size = len(labels[:1])

    while heap_size:
        heap_size -= 1
        label = pop_label(labels, heap_size)
        node, time, penalty = labels[label, _NODE], labels[label, _ARRIVAL], labels[label, _PENALTY]
        if node == destination:
            hop_count, ancestor = 0, label
            while ancestor:
                hop_count, ancestor = hop_count + 1, labels[ancestor, _PARENT]
            for index in range(hop_count - 1, -1, -1):
                scratch[index], label = labels[label, _INBOUND], labels[label, _PARENT]
                for field in (START, END, DELAY, FIRST_ROW):  # which the caller reads next
                    prefetch_item(windows, field * windows.shape[1] + scratch[index])
            _clear_node_labels(node_labels, labels, label_count)
            return time, hop_count
        first_row, end_row = nodes[OUTBOUND_OFFSET, node], nodes[OUTBOUND_OFFSET, node + 1]
        cursor, open_row = labels[label, _CURSOR], -1
        if cursor < 0:
            if _is_dominated(labels, node_labels[2 * node], time, penalty + discount):
                continue
            labels[label, _NEXT_SETTLED] = node_labels[2 * node]
            node_labels[2 * node] = label
            cursor = find_first_above(outbound, first_row, end_row, time)
            open_row = cursor - 1
        elif _is_dominated(labels, node_labels[2 * node], labels[label, _READY_TIME], penalty - 1):
            continue
        ready_time, region = max(time, labels[label, _READY_TIME]), nodes[REGION, node]
        peers = links[RECEIVER, nodes[LINK_OFFSET, node] : nodes[LINK_OFFSET, node + 1]]
        min_penalty = penalty + hop_cost
        if _are_dominated(node, peers, ready_times, labels, node_labels, ready_time, min_penalty):
            continue
        if region != nodes[REGION, destination]:
            exits = outbound[_get_border(nodes, outbound, region, 0), PEER]
            gateways = outbound[_get_border(nodes, outbound, region, 1), PEER]
            state = ready_times, labels, node_labels, ready_time, min_penalty
            if (
                _are_dominated(node, entries, *state)
                or _are_dominated(node, exits, *state)
                or _are_dominated(node, gateways, *state)
            ):
                continue
        last_departure = deadline
        if has_forecast and label:
            full_time = forecast[FULL_TIME, labels[label, _INBOUND]]
            last_departure = min(deadline, max(time, full_time - 1))

        row = open_row
        while row >= first_row:
            if outbound[row, END] <= time:
                row = outbound[row, SKIP]
            else:
                _prefetch_window(windows, cost_table, outbound[row, PEER], outbound[row, WINDOW])
                row -= 1
        for row in range(cursor, min(end_row, cursor + _PREFETCH_COUNT)):
            _prefetch_window(windows, cost_table, outbound[row, PEER], outbound[row, WINDOW])

        while True:
            while open_row >= first_row and outbound[open_row, END] <= time:
                open_row = outbound[open_row, SKIP]
            if open_row >= first_row:
                row, departure = open_row, time
                open_row -= 1
            else:
                if cursor == end_row or outbound[cursor, START] > last_departure:
                    break
                row, departure = cursor, outbound[cursor, START]
                cost = estimate_cost(cost_table, node, region, departure, hop_cost)
                cost = max(cost, min_exit_cost if region == source_region else min_cost)
                if cost >= NEVER or cost + penalty - discount > goal:
                    break
                labels[label, _COST] = cost + penalty - discount
                labels[label, _READY_TIME] = departure
                if heap_size and is_before(labels, labels[0, HEAP], label):
                    labels[label, _CURSOR] = cursor
                    push_label(labels, heap_size, label)
                    heap_size += 1
                    break
                cursor += 1
                ahead = cursor + _PREFETCH_COUNT - 1
                if ahead < end_row:
                    _prefetch_window(
                        windows, cost_table, outbound[ahead, PEER], outbound[ahead, WINDOW]
                    )

            receiver, window = outbound[row, PEER], outbound[row, WINDOW]
            latency = outbound[row, DELAY] + processing_delay
            settled = node_labels[2 * receiver]
            if _is_dominated(labels, settled, departure + latency, penalty + hop_cost):
                continue
            if receiver != destination and not nodes[IS_TRANSIT, receiver]:
                continue
            if nodes[STORAGE, receiver] < storage_size:
                continue
            if not label and not links[TYPE_BIT, windows[LINK, window]] & link_mask:
                continue
            if has_forecast and forecast[SPARE_VOLUME, window] < size:
                continue
            if is_restricted:
                node_key, link_key = -1 - 2 * receiver, windows.shape[1] + windows[LINK, window]
                for key in (window, node_key, node_key - (label == 0), link_key):
                    departure = max(departure, _get_ready_time(ready_times, key))
            duration = outbound[row, END] - departure
            byte_time = BYTE_TIME / windows[RATE, window]
            # A gigabyte at a goodput of 1 bit/s overflows 64 bits.
            airtime = int(min(size * byte_time, float(NEVER)))
            slack = duration - airtime + windows[TAIL, window] * byte_time
            if duration <= 0 or slack < 0:
                continue
            cost = arrival = departure + airtime + latency
            next_penalty = penalty + hop_cost - discount
            if hop_cost > MIN_HOP_COST:
                next_penalty += airtime + hop_cost * (slack < _MIN_SLACK + airtime)
            if receiver != destination:
                next_region = nodes[REGION, receiver]
                cost = estimate_cost(cost_table, receiver, next_region, arrival, hop_cost)
                cost = max(cost, min_exit_cost if next_region == source_region else min_cost)
            cost += next_penalty
            cheapest = node_labels[2 * receiver + 1]
            if cost > goal or arrival > deadline:
                continue
            if _is_dominated(labels, cheapest, arrival - 1, next_penalty):
                continue
            if label_count == len(labels):
                _clear_node_labels(node_labels, labels, label_count)
                return 0, WORKSPACE_FULL
            if receiver == destination:
                goal = cost
            child = label_count
            if cheapest < 0 or (
                arrival + next_penalty < labels[cheapest, _ARRIVAL] + labels[cheapest, _PENALTY]
            ):
                node_labels[2 * receiver + 1] = child
            labels[child, _COST] = cost
            labels[child, _READY_TIME] = labels[child, _ARRIVAL] = arrival
            labels[child, _NEGATED_TERMINATION] = max(
                labels[label, _NEGATED_TERMINATION], -outbound[row, END]
            )
            labels[child, _NEXT_HOP_RANK] = (
                labels[label, _NEXT_HOP_RANK] if label else nodes[NUMBER_RANK, receiver]
            )
            labels[child, _NODE] = receiver
            labels[child, _PENALTY] = next_penalty
            labels[child, _INBOUND] = window
            labels[child, _PARENT] = label
            labels[child, _CURSOR] = labels[child, _NEXT_SETTLED] = -1
            push_label(labels, heap_size, child)
            label_count += 1
            heap_size += 1
    _clear_node_labels(node_labels, labels, label_count)
    return NEVER, 0
