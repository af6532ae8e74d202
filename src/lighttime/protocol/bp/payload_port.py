"""The protocol core's view of payload bytes, which it refers to but never touches."""

from collections.abc import Callable

from lighttime.protocol.bp.block import Block
from lighttime.protocol.bp.header import Header


class PayloadReadError(Exception):
    """The disk does not return a payload now. It may be intact, so its bundle must be kept."""


class PayloadPort:
    """Keeps the payloads of bundles `first:first + count` of a header and of open blocks."""

    # The core sets these. Called with the size of payloads that were damaged and are replaced:
    on_repair: Callable[[int], None]
    # Called with the header and sequence number of a stored bundle that is beyond repair:
    on_corruption: Callable[[Header, int], None]
    # Likewise, for a bundle that is being sent and whose payload the disk does not return now:
    on_read_error: Callable[[Header, int], None]

    def open_import(self, peer: int, session: int) -> None:
        """Keep the bytes that arrive for an inbound block."""
        raise NotImplementedError

    def verify_import(
        self,
        peer: int,
        session: int,
        block: Block,
        entry_index: int,
        first: int,
        count: int,
        gaps: tuple[int, ...],
    ) -> bool:
        """Return whether bundles of `block.entries[entry_index]` are intact outside `gaps`."""
        raise NotImplementedError

    def adopt_bundles(
        self, peer: int, session: int, block: Block, entry_index: int, first: int, count: int
    ) -> None:
        """Keep bundles of `block.entries[entry_index]` beyond `close_import`."""
        raise NotImplementedError

    def close_import(self, peer: int, session: int) -> None:
        raise NotImplementedError

    def open_export(self, session: int, block: Block) -> None:
        """Keep the payloads of an outbound block readable, even if its bundles are released."""
        raise NotImplementedError

    def close_export(self, session: int) -> None:
        raise NotImplementedError

    def verify_bundles(self, header: Header, first: int, count: int, gaps: tuple[int, ...]) -> bool:
        """Return whether generated payloads, outside `gaps`, are intact or could be repaired."""
        raise NotImplementedError

    def read_bundle(
        self, header: Header, sequence: int, gaps: tuple[int, ...]
    ) -> memoryview | None:
        """Return a client bundle's verified payload with zeros in its `gaps`.

        None means that it is damaged beyond repair; a failed read raises `PayloadReadError`.
        """
        raise NotImplementedError

    def release_bundles(self, header: Header, first: int, count: int) -> None:
        raise NotImplementedError
