"""Writes and verifies the payloads that flows define."""

from collections.abc import Callable
from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.emulator.pattern import generate_payloads, get_payload_pattern, locate_payloads
from lighttime.ledger.schema import LOST_DAMAGED
from lighttime.protocol.bp.header import Header
from lighttime.store.interface import Store

# Payloads are read in parts that stay in the processor's cache until they are compared.
_READ_SIZE: Final = 256 << 10
NO_LOSS: Final = -1


@mypyc_attr(acyclic=True)
class InboundBytes:
    """The bytes of a block from `peer`, or with -1, bytes that are already stored."""

    def __init__(self, peer: int) -> None:
        self.peer = peer
        self.loss_cause = NO_LOSS  # the greatest LOST_* value of the frames that lacked their bytes

    def mark_lost(self, cause: int) -> None:
        self.loss_cause = max(self.loss_cause, cause)


class GeneratedPayloads:
    """Each `position` is where payloads lie back to back in the payload file.

    `on_regeneration` takes the fields of a REGENERATE record.
    """

    def __init__(self, store: Store, on_regeneration: Callable[[int, int, int], None]) -> None:
        self._store = store
        self._on_regeneration = on_regeneration
        self._pad = get_payload_pattern()
        self._pad_view = memoryview(self._pad)

    def write_bundles(self, header: Header, first: int, count: int, position: int) -> None:
        for start, end in locate_payloads(header, first, count):
            self._store.write_payload(position, self._pad_view[start:end], mirrored=False)
            position += end - start

    def verify_bundles(
        self,
        header: Header,
        first: int,
        count: int,
        position: int,
        gaps: tuple[int, ...],
        inbound: InboundBytes,
    ) -> None:
        """Compare payloads outside `gaps`, and write them again if they differ or are missing."""
        cause = inbound.loss_cause
        if cause == NO_LOSS:
            if gaps:
                is_intact = self._match_with_gaps(header, first, count, position, gaps)
            else:
                is_intact = self._match_pad(locate_payloads(header, first, count), position)
            if is_intact:
                return
            cause = LOST_DAMAGED
        self._on_regeneration(count * header.length, inbound.peer, cause)
        self.write_bundles(header, first, count, position)

    def _match_pad(self, pad_ranges: list[tuple[int, int]], position: int) -> bool:
        for start, end in pad_ranges:
            while start < end:
                size = min(end - start, _READ_SIZE)
                if not self._pad.startswith(self._store.copy_payload(position, size), start):
                    return False
                start += size
                position += size
        return True

    def _match_with_gaps(
        self, header: Header, first: int, count: int, position: int, gaps: tuple[int, ...]
    ) -> bool:
        expected = b"".join(generate_payloads(header, first, count))
        data = bytearray(self._store.copy_payload(position, len(expected)))
        for base in range(0, len(data), header.length):
            for index in range(0, len(gaps), 2):
                gap = slice(base + gaps[index], base + gaps[index + 1])
                data[gap] = expected[gap]
        return expected.startswith(data)
