"""How many file descriptors a node process opens."""

import resource
from typing import Final

_BASE_COUNT: Final = 24
_SOCKETS_PER_NEIGHBOR: Final = 2
# The pipes and streams of real payloads, and clients, need up to this multiple.
PEAK_DESCRIPTOR_FACTOR: Final = 3


def count_required_descriptors(neighbor_count: int) -> int:
    return _BASE_COUNT + _SOCKETS_PER_NEIGHBOR * neighbor_count


def compute_max_client_descriptor(neighbor_count: int) -> int:
    """Return the highest descriptor that a client may have. The node keeps those above it."""
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    required_count = count_required_descriptors(neighbor_count)
    reserved_count = min(PEAK_DESCRIPTOR_FACTOR * required_count, limit // 2)
    # The node's sockets and files at its start have the lowest numbers.
    return limit - 1 - max(reserved_count, _SOCKETS_PER_NEIGHBOR * neighbor_count)
