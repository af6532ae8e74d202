"""Maps between the byte offsets of a block and the indexes of its bundles."""

from librt.vecs import vec
from mypy_extensions import i64

from lighttime.protocol.bp.block import Block
from lighttime.protocol.bp.header import count_within, measure_bundles, unpack_table
from lighttime.protocol.range_vectors import append_range


def count_bundles(block: Block) -> int:
    bundle_count = 0
    for entry in block.entries:
        bundle_count += entry.count
    return bundle_count


def list_bundle_starts(block: Block) -> list[int]:
    """Return the offset of each bundle, followed by the end of the last."""
    starts = [0]
    for entry in block.entries:
        table = unpack_table(entry.packed_header)
        for sequence in range(entry.first, entry.first + entry.count):
            starts.append(starts[-1] + measure_bundles(table, entry.encoded_size, sequence, 1))
    return starts


def find_intact_bundles(block: Block, received: vec[i64]) -> vec[i64]:
    """Return the index ranges of the bundles that lie entirely in the byte ranges `received`."""
    indexes = vec[i64]()
    bound = entry_start = first_index = 0
    for entry in block.entries:
        size: int = entry.encoded_size
        count: int = entry.count
        table = unpack_table(entry.packed_header)
        entry_end = entry_start + measure_bundles(table, size, entry.first, count)
        while bound < len(received) and received[bound] < entry_end:
            start = received[bound] - entry_start
            first = count_within(table, size, entry.first, start - 1) + 1 if start > 0 else 0
            end = count_within(table, size, entry.first, received[bound + 1] - entry_start)
            end = min(count, end)
            if first < end:
                indexes = append_range(indexes, first_index + first, first_index + end)
            if received[bound + 1] > entry_end:
                break
            bound += 2
        entry_start = entry_end
        first_index += count
    return indexes
