"""A client's submission that arrives in chunks, each written straight to the store."""

from crc32c import crc32c
from msgspec.msgpack import encode
from msgspec.structs import replace
from xxhash import xxh3_64

from lighttime.emulator.client_protocol import Offer
from lighttime.emulator.payloads import Payloads
from lighttime.protocol.bp.header import Header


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
            self.payloads.write_staging(self._positions[index] + offset, part)
            red_part = part[: max(0, fragment.length - fragment.green_length - offset)]
            self._checksums[index] = crc32c(red_part, self._checksums[index])

    def adopt_fragments(self, sequence: int, created: int) -> list[Header]:
        """Record the complete payload's placements, and return the final headers."""
        headers = [
            replace(fragment, origin=created, checksum=checksum)
            for fragment, checksum in zip(self.fragments, self._checksums, strict=True)
        ]
        for header, position in zip(headers, self._positions, strict=True):
            self.payloads.adopt_staging(header, sequence, position)
        return headers

    def close(self) -> None:
        """Free the extents, unless they were adopted."""
        for fragment, position in zip(self.fragments, self._positions, strict=False):
            self.payloads.index.unpin_extent(position, fragment.length)
        self._positions = []
