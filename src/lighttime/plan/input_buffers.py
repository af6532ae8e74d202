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
    is_buffered = find_buffered_links(plan)
    senders: list[list[int]] = [[] for _ in nodes]
    for link in np.flatnonzero(is_buffered).tolist():
        senders[plan.link_destination[link]].append(plan.link_source.item(link))
    assigned = []
    for node, peers in zip(nodes, senders, strict=True):
        count = len(peers)
        size = min(MAX_BUFFER_SIZE, node.storage_bytes // BUDGET_DIVISOR // max(1, count))
        if size < MIN_BUFFER_SIZE or not count:
            size = count = 0
        assigned.append(
            structs.replace(
                node, input_buffer_size=size, input_buffer_count=count, buffered_peers=(*peers,)
            )
        )
    return assigned


def get_input_buffer_size(receiver: Node, sender: int) -> int:
    """Return 0 for a link that became short during the run, for which no storage is reserved."""
    peers = receiver.buffered_peers
    return receiver.input_buffer_size if peers is None or sender in peers else 0
