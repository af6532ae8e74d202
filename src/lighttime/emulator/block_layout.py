"""Maps offsets in a block to offsets in the concatenation of its real payloads."""

from bisect import bisect_right

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from lighttime.ledger.schema import CLIENT_STREAM
from lighttime.protocol.bp.block import Block
from lighttime.protocol.bp.encoder import get_trailer_size
from lighttime.protocol.bp.header import (
    Header,
    count_within,
    get_stream_kind,
    measure_bundles,
    measure_payloads,
    unpack_header,
)
from lighttime.protocol.ranges import add_range


def is_client_bundle(header: Header) -> bool:
    return get_stream_kind(header.stream) == CLIENT_STREAM


@mypyc_attr(acyclic=True)
class BlockLayout:
    """Client payloads are always real; generated payloads only if `generates_payloads`."""

    def __init__(self, block: Block, generates_payloads: bool) -> None:
        self.headers: list[Header] = []
        self.payload_starts: list[int] = []
        self.has_client_payload = False
        self._block_starts: list[int] | None = None  # computed for the first partial frame
        self._entries = block.entries
        self._block_length = block.length
        self._generates_payloads = generates_payloads
        payload_start = 0
        for entry in block.entries:
            header = unpack_header(entry.packed_header)
            is_client = is_client_bundle(header)
            self.has_client_payload = self.has_client_payload or is_client
            self.headers.append(header)
            self.payload_starts.append(payload_start)
            if generates_payloads or is_client:
                payload_start += measure_payloads(header, entry.first, entry.count)
        self.payload_size = payload_start

    def map_ranges(self, block_ranges: vec[i64]) -> list[int]:
        """Return the ranges of real payload bytes that lie in `block_ranges`."""
        ranges: list[int] = []
        for index in range(0, len(block_ranges), 2):
            start = self._map_offset(block_ranges[index])
            end = self._map_offset(block_ranges[index + 1])
            if start < end:
                add_range(ranges, start, end)
        return ranges

    def _compute_block_starts(self) -> list[int]:
        starts: list[int] = []
        start = 0
        for index, entry in enumerate(self._entries):
            starts.append(start)
            table = self.headers[index].table
            start += measure_bundles(table, entry.encoded_size, entry.first, entry.count)
        return starts

    def _map_offset(self, block_offset: int) -> int:
        if not block_offset:
            return 0
        if block_offset == self._block_length:
            return self.payload_size
        if self._block_starts is None:
            self._block_starts = self._compute_block_starts()
        index = bisect_right(self._block_starts, block_offset) - 1
        entry, header = self._entries[index], self.headers[index]
        if not self._generates_payloads and not is_client_bundle(header):
            return self.payload_starts[index]
        offset = block_offset - self._block_starts[index]
        # These bundles end with the one that has `offset`.
        count = count_within(header.table, entry.encoded_size, entry.first, offset) + 1
        count = min(count, entry.count)
        end = measure_bundles(header.table, entry.encoded_size, entry.first, count)
        length = measure_payloads(header, entry.first + count - 1, 1)
        later_size = min(length, max(0, end - get_trailer_size(header) - offset))
        return (
            self.payload_starts[index] + measure_payloads(header, entry.first, count) - later_size
        )
