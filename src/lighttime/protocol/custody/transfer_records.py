"""The stored form of a transfer whose block has left on a long-delay link, in a paced run.

After an unscripted restart, the node continues such transfers. Resending their bundles would cost
a round trip of airtime (journal/frames-in-flight.md).
"""

import struct
from typing import Final

from lighttime.protocol.bp.block import Block, Entry
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.custody.records import Values

_PREFIX: Final = "transfer-1/"  # with the number of the format
_FIELD_COUNT: Final = 8
_ENTRY_FIELD_COUNT: Final = 5
_WORD_SIZE: Final = 8


class TransferRecord:
    """`block` has no green part. Its last segment left at `departure`."""

    def __init__(
        self, peer: int, session: int, key: int, departure: int, arrival: int, block: Block
    ) -> None:
        self.peer = peer
        self.session = session
        self.key = key
        self.departure = departure
        self.arrival = arrival
        self.block = block


def store_transfer(journal: Journal, record: TransferRecord) -> None:
    block = record.block
    words = [record.peer, record.session, record.key, record.departure, record.arrival]
    words += (block.length, block.custody_id, block.expedited_distance)
    for entry in block.entries:
        size = len(entry.packed_header)
        words += (entry.first, entry.count, entry.depth, entry.encoded_size, size)
        header = entry.packed_header + bytes(-size % _WORD_SIZE)
        words += struct.unpack(f"<{len(header) // _WORD_SIZE}q", header)
    journal.set_lazy_value(f"{_PREFIX}{record.session}", tuple(words))


def delete_transfer(journal: Journal, session: int) -> None:
    journal.set_lazy_value(f"{_PREFIX}{session}", ())


def delete_all_transfers(journal: Journal) -> None:
    journal.delete_lazy_values(_PREFIX)


def read_transfers(values: Values) -> list[TransferRecord]:
    """Return the stored transfers, in the order of their sessions."""
    records = [_decode_record(words) for name, words in values.items() if name.startswith(_PREFIX)]
    return sorted(records, key=lambda record: record.session)


def _decode_record(words: tuple[int, ...]) -> TransferRecord:
    peer, session, key, departure, arrival, length, custody_id, distance = words[:_FIELD_COUNT]
    entries: list[Entry] = []
    index = _FIELD_COUNT
    while index < len(words):
        first, count, depth, encoded_size, size = words[index : index + _ENTRY_FIELD_COUNT]
        start = index + _ENTRY_FIELD_COUNT
        index = start + (size + _WORD_SIZE - 1) // _WORD_SIZE
        header = struct.pack(f"<{index - start}q", *words[start:index])[:size]
        entries.append(Entry(header, first, count, depth, encoded_size, ()))
    block = Block(length, length, custody_id, entries, None, distance)
    return TransferRecord(peer, session, key, departure, arrival, block)
