"""Sizes the input buffers, which hold a short transmission until its checkpoint reserves storage.

They are part of a node's budget. They save a frame per small block (journal/input-buffers.md).
"""

from typing import Final

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from lighttime.plan.constants import MAX_SHORT_DELAY
from lighttime.plan.model import Node, Plan

MIN_BUFFER_SIZE: Final = 4096
MAX_BUFFER_SIZE: Final = 65_536
BUDGET_DIVISOR: Final = 100  # all buffers of a node take at most 1/n of its budget


def find_buffered_links(plan: Plan) -> NDArray[np.bool_]:
    """Return whether each link has a contact with a short delay, on which a repair is cheap."""
    contacts = plan.contacts
    short_counts = np.append(0, (contacts.delay <= MAX_SHORT_DELAY).cumsum())
    return np.diff(short_counts.take(contacts.offsets)) > 0


def assign_input_buffers(plan: Plan, nodes: list[Node]) -> list[Node]:
    """Return `nodes` with one buffer for each inbound link of `find_buffered_links`."""
    is_buffered, receivers = find_buffered_links(plan), plan.link_destination
    counts = np.bincount(receivers[is_buffered], minlength=len(nodes)).tolist()
    unbuffered_peers: list[list[int]] = [[] for _ in nodes]
    hops = receivers * len(nodes) + plan.link_source
    for hop in np.setdiff1d(hops, hops[is_buffered]).tolist():
        unbuffered_peers[hop // len(nodes)].append(hop % len(nodes))
    assigned = []
    for node, count, peers in zip(nodes, counts, unbuffered_peers, strict=True):
        size = min(MAX_BUFFER_SIZE, node.storage_bytes // BUDGET_DIVISOR // max(1, count))
        if size < MIN_BUFFER_SIZE or not count:
            size, count, peers = 0, 0, []
        assigned.append(
            structs.replace(
                node, input_buffer_size=size, input_buffer_count=count, unbuffered_peers=(*peers,)
            )
        )
    return assigned


def get_input_buffer_size(receiver: Node, sender: int) -> int:
    """Return 0 for a link that a branch has made short, because it has no reserved storage."""
    return 0 if sender in receiver.unbuffered_peers else receiver.input_buffer_size
