"""Dijkstra's algorithm on contacts, from or to one node, for a bundle of size zero.

A row of `links` is (first contact, end contact, far node). Node `i` has the rows
`offsets[i]:offsets[i + 1]`: its outbound links, or its inbound ones in a backward search.
"""

from lighttime.plan.model import IntArray
from lighttime.protocol.numba_kernels import compile_inline_kernel, compile_kernel


@compile_inline_kernel
def _set_key(tree: IntArray, node: int, key: int) -> None:
    """Set a leaf of `tree`, in which each inner entry is the minimum of its two children."""
    index = len(tree) // 2 + node
    tree[index] = key
    while index > 1:
        index >>= 1
        tree[index] = min(tree[2 * index], tree[2 * index + 1])


@compile_inline_kernel
def _find_later_row(column: IntArray, row: int, end_row: int, time: int) -> int:
    """Return the first of `row:end_row` whose value in `column` exceeds `time`."""
    while row < end_row:
        middle = (row + end_row) // 2
        if column[middle] <= time:
            row = middle + 1
        else:
            end_row = middle
    return row


def _search_times(
    start: IntArray,
    end: IntArray,
    delay: IntArray,
    links: IntArray,
    offsets: IntArray,
    is_transit: IntArray,
    is_searched: IntArray,
    processing_delay: int,
    is_backward: bool,
    root: int,
    root_key: int,
    keys: IntArray,
    tree: IntArray,
) -> None:
    """Set `keys` to the earliest arrivals from `root`, or the negated latest departures to it.

    `keys` and the scratch array `tree`, of twice its length, are filled with the unreached value.
    The search enters only the nodes that `is_searched` selects.
    """
    unreached = keys[root]
    keys[root] = root_key
    _set_key(tree, root, root_key)
    while tree[1] < unreached:
        key, index = tree[1], 1
        while index < len(keys):
            index = 2 * index + (tree[2 * index] != key)
        node = index - len(keys)
        _set_key(tree, node, unreached)
        if node != root and not is_transit[node]:
            continue
        for link in range(offsets[node], offsets[node + 1]):
            first_row, end_row, peer = links[link, 0], links[link, 1], links[link, 2]
            best = keys[peer]
            if not is_searched[peer] or best <= key + processing_delay:
                continue
            if is_backward:
                arrival = -key - processing_delay
                row = _find_later_row(start, first_row, end_row, arrival) - 1
                while row >= first_row and -end[row] < best:
                    if start[row] + delay[row] <= arrival:
                        best = min(best, max(1 - end[row], delay[row] - arrival))
                    row -= 1
            else:
                row = _find_later_row(end, first_row, end_row, key)
                while row < end_row and start[row] < best:
                    best = min(best, max(key, start[row]) + delay[row] + processing_delay)
                    row += 1
            if best < keys[peer]:
                keys[peer] = best
                _set_key(tree, peer, best)


search_times = compile_kernel(_search_times, nogil=True, _nrt=False)
