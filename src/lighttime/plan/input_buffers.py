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
    receivers = plan.link_destination[find_buffered_links(plan)]
    counts = np.bincount(receivers, minlength=len(nodes)).tolist()
    assigned = []
    for node, count in zip(nodes, counts, strict=True):
        size = min(MAX_BUFFER_SIZE, node.storage_bytes // BUDGET_DIVISOR // max(1, count))
        if size < MIN_BUFFER_SIZE or not count:
            size = count = 0
        assigned.append(structs.replace(node, input_buffer_size=size, input_buffer_count=count))
    return assigned
