"""How many file descriptors a node process opens."""

from typing import Final

_BASE_COUNT: Final = 24
_SOCKETS_PER_NEIGHBOR: Final = 2
# The pipes and streams of real payloads, and clients, need up to this multiple.
PEAK_DESCRIPTOR_FACTOR: Final = 3


def count_required_descriptors(neighbor_count: int) -> int:
    return _BASE_COUNT + _SOCKETS_PER_NEIGHBOR * neighbor_count
