"""Maps between the byte offsets of a block and the indexes of its bundles."""

from lighttime.protocol.bp.block import Block
from lighttime.protocol.ranges import add_range


def count_bundles(block: Block) -> int:
    bundle_count = 0
    for entry in block.entries:
        bundle_count += entry.count
    return bundle_count


def list_bundle_starts(block: Block) -> list[int]:
    """Return the offset of each bundle, followed by the end of the last."""
    starts = [0]
    for entry in block.entries:
        for _ in range(entry.count):
            starts.append(starts[-1] + entry.encoded_size)
    return starts


def find_intact_bundles(block: Block, received: list[int]) -> list[int]:
    """Return the index ranges of the bundles that lie entirely in the byte ranges `received`."""
    indexes: list[int] = []
    bound = entry_start = first_index = 0
    for entry in block.entries:
        size: int = entry.encoded_size
        count: int = entry.count
        entry_end = entry_start + count * size
        while bound < len(received) and received[bound] < entry_end:
            first = max(0, received[bound] - entry_start + size - 1) // size
            end = min(count, (received[bound + 1] - entry_start) // size)
            if first < end:
                add_range(indexes, first_index + first, first_index + end)
            if received[bound + 1] > entry_end:
                break
            bound += 2
        entry_start = entry_end
        first_index += count
    return indexes
