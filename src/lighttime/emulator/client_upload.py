"""Writes clients' payloads to the store: many small ones at once, or a large one in chunks."""

from typing import Final

from crc32c import crc32c
from msgspec.msgpack import encode
from xxhash import xxh3_64

from lighttime.emulator.client_protocol import Offer
from lighttime.emulator.payloads import Payloads
from lighttime.protocol.bp.header import Header, copy_header

# The payloads of a request up to this size share an extent, which lasts as long as any of them.
MAX_SHARED_SIZE: Final = 1_000_000


class StagedBatch:
    """`data` is the concatenated payloads of one request."""

    def __init__(self, payloads: Payloads, data: memoryview) -> None:
        self._payloads = payloads
        self._data = data
        self._position = -1

    def adopt_submission(self, fragments: list[Header], sequence: int, start: int) -> None:
        """Store the submission whose payload begins at `start` in `data`."""
        header = fragments[0]
        size = len(self._data)
        # The checksum of a green part must not cover other bundles.
        if len(fragments) > 1 or header.green_length or size > MAX_SHARED_SIZE:
            self._payloads.create_bundles(fragments, sequence, 1, self._data[start:])
        elif header.length:
            if self._position < 0:
                self._position = self._payloads.store.allocate_extent(size)
                self._payloads.store.write_payload(self._position, self._data, mirrored=True)
            self._payloads.index.add_location(header, sequence, 1, self._position, size, start)


class StagedSubmission:
    """Gives each of `fragments` an extent that no record names until `adopt_fragments`.

    Without `fragments`, it only computes the digest, to compare with that of an idempotency key.
    """

    def __init__(self, payloads: Payloads, offer: Offer, fragments: list[Header]) -> None:
        self.payloads = payloads
        self.offer = offer
        self.fragments = fragments
        self.size = 0
        self.digest = xxh3_64(encode(offer))
        self._positions: list[int] = []
        self._checksums: list[int] = []

    def append_chunk(self, chunk: memoryview) -> None:
        self.digest.update(chunk)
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
