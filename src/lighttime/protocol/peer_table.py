"""Per-neighbor state that is created on first use."""

from collections.abc import Callable
from typing import TypeVar

from mypy_extensions import mypyc_attr

T = TypeVar("T")


@mypyc_attr(native_class=False)
class PeerTable(dict[int, T]):
    """Indexing with a missing node index calls `connect_peer`, which must add it."""

    def __init__(self, connect_peer: Callable[[int], None]) -> None:
        self._connect_peer = connect_peer

    def __missing__(self, peer: int) -> T:
        self._connect_peer(peer)
        return self[peer]
