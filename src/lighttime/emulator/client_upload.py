"""Writes clients' payloads to the store: many small ones at once, or a large one in chunks."""

from typing import Final

from crc32c import crc32c

from lighttime.emulator.client_protocol import Offer
from lighttime.emulator.payloads import Payloads
from lighttime.protocol.bp.header import Header, copy_header

# The payloads of a request up to this size share an extent, which lasts as long as any of them.
MAX_SHARED_SIZE: Final = 1_000_000
# One request reads back about this much of an upload, since the node runs no event meanwhile.
VERIFY_STEP_SIZE: Final = 16_000_000


class StagedBatch:
    """The extent that the payloads of one request share. `data` is their concatenation."""

    def __init__(self, payloads: Payloads, data: memoryview) -> None:
        self._payloads = payloads
        self._data = data
        self._position = -1
        self._is_intact = False

    def can_hold(self, fragments: list[Header]) -> bool:
        # The checksum of a green part must not cover other bundles.
        is_whole = len(fragments) == 1 and not fragments[0].green_length
        return is_whole and 0 < len(self._data) <= MAX_SHARED_SIZE

    def write_extent(self) -> bool:
        """Write `data` if this is the first call. Return whether it was read back intact."""
        if self._position < 0:
            store, size = self._payloads.store, len(self._data)
            self._position = self._payloads.allocate_staging(size)
            store.write_payload(self._position, self._data, mirrored=True)
            self._is_intact = store.verify_payload(self._position, size)
        return self._is_intact

    def adopt_bundle(self, header: Header, sequence: int, start: int) -> Header:
        """Record the location of the payload at `start` in `data`, and return the final header."""
        header = copy_header(header)
        header.checksum = crc32c(self._data[start : start + header.length])
        if header.length:
            size = len(self._data)
            self._payloads.index.add_location(header, sequence, 1, self._position, size, start)
        return header

    def close(self) -> None:
        """Free the extent, unless a bundle has adopted it."""
        if self._position >= 0:
            self._payloads.index.unpin_extent(self._position, len(self._data))


class StagedSubmission:
    """Gives each of `fragments` an extent that no record names until `adopt_fragments`.

    Without `fragments`, it stores nothing: the offer's key already has a receipt.
    """

    def __init__(self, payloads: Payloads, offer: Offer, fragments: list[Header]) -> None:
        self.payloads = payloads
        self.offer = offer
        self.fragments = fragments
        self.size = 0
        self.verified_size = 0
        self._verified_count = 0
        self._positions: list[int] = []
        self._checksums: list[int] = []

    def append_chunk(self, chunk: memoryview) -> None:
        start = self.size
        self.size += len(chunk)
        for index in range(max(0, len(self._positions) - 1), len(self.fragments)):
            fragment = self.fragments[index]
            if fragment.offset >= self.size:
                break
            if index == len(self._positions):
                self._positions.append(self.payloads.allocate_staging(fragment.length))
                self._checksums.append(0)
            offset = max(0, start - fragment.offset)  # of `part` in the fragment
            part = chunk[fragment.offset + offset - start :][: fragment.length - offset]
            self.payloads.store.write_payload(self._positions[index] + offset, part, mirrored=True)
            red_part = part[: max(0, fragment.length - fragment.green_length - offset)]
            self._checksums[index] = crc32c(red_part, self._checksums[index])

    def verify_step(self) -> bool:
        """Read back the next fragments of the complete payload; return whether they are intact."""
        end = min(self.size, self.verified_size + VERIFY_STEP_SIZE)
        while self.verified_size < end:
            length = self.fragments[self._verified_count].length
            position = self._positions[self._verified_count]
            if not self.payloads.store.verify_payload(position, length):
                return False
            self._verified_count += 1
            self.verified_size += length
        return True

    def adopt_fragments(self, sequence: int, created: int) -> list[Header]:
        """Record the complete payload's locations, and return the final headers."""
        headers = [copy_header(fragment) for fragment in self.fragments]
        for header, checksum, position in zip(
            headers, self._checksums, self._positions, strict=True
        ):
            header.origin, header.checksum = created, checksum
            self.payloads.index.add_location(header, sequence, 1, position, header.length, 0)
        return headers

    def close(self) -> None:
        """Free the extents, unless they were adopted."""
        for fragment, position in zip(self.fragments, self._positions, strict=False):
            self.payloads.index.unpin_extent(position, fragment.length)
        self._positions = []
