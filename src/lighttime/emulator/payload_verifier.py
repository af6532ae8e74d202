"""Verifies stored payload bytes, and repairs them where possible (docs/storage.md)."""

from typing import Final

from crc32c import crc32c

from lighttime.emulator.pattern import generate_payloads, get_pad, locate_payloads
from lighttime.emulator.payload_index import allocate_buffer
from lighttime.protocol.bp.header import Header
from lighttime.protocol.bp.payload_port import PayloadPort
from lighttime.store.interface import Store

# Generated payloads are read in parts that stay in the processor's cache until they are compared.
_READ_SIZE: Final = 256 << 10


def match_red_part(header: Header, payload: memoryview) -> bool:
    """Return whether the red part of a client bundle's `payload` has the source's checksum."""
    red_part = payload[: -header.green_length] if header.green_length else payload
    return crc32c(red_part) == header.checksum


def zero_gaps(payload: memoryview, gaps: tuple[int, ...]) -> None:
    for index in range(0, len(gaps), 2):
        payload[gaps[index] : gaps[index + 1]] = bytes(gaps[index + 1] - gaps[index])


class PayloadVerifier:
    """Each `position` is where payloads lie back to back in the payload file of `store`."""

    def __init__(self, store: Store, port: PayloadPort) -> None:
        self._store = store
        self._port = port
        self._buffer = memoryview(b"")
        self._pad = get_pad()
        self._pad_view = memoryview(self._pad)

    def write_generated(self, header: Header, first: int, count: int, position: int) -> None:
        for start, end in locate_payloads(header, first, count):
            self._store.write_payload(position, self._pad_view[start:end], mirrored=False)
            position += end - start

    def verify_generated(
        self, header: Header, first: int, count: int, position: int, gaps: tuple[int, ...]
    ) -> None:
        """Compare generated payloads outside `gaps`, and write them again if they differ."""
        if gaps:
            is_intact = self._match_with_gaps(header, first, count, position, gaps)
        else:
            is_intact = self._match_pad(locate_payloads(header, first, count), position)
        if not is_intact:
            self.write_generated(header, first, count, position)
            self._port.on_repair(count * header.length)

    def read_intact(self, header: Header, position: int) -> memoryview | None:
        """Return the payload of a client bundle, or None if it is damaged.

        A green part has no end-to-end checksum, since any hop may lose some of it. The store's
        checksums cover the bytes that did arrive.
        """
        payload = self._store.copy_payload(position, header.length)
        if header.green_length and not self._store.verify_payload(position, header.length):
            return None
        return payload if match_red_part(header, payload) else None

    def read_repaired(self, header: Header, position: int) -> memoryview | None:
        """Return the payload of a client bundle in custody, or None if it is beyond repair."""
        payload = self.read_intact(header, position)
        if payload is None:
            self._store.repair_payload(position, header.length)
            payload = self.read_intact(header, position)
            if payload is not None:
                self._port.on_repair(header.length)
        return payload

    def _match_pad(self, pad_ranges: list[tuple[int, int]], position: int) -> bool:
        if not self._buffer:
            self._buffer = allocate_buffer(_READ_SIZE)
        for start, end in pad_ranges:
            while start < end:
                size = min(end - start, _READ_SIZE)
                data = self._buffer[:size]
                self._store.read_payload(position, data)
                if not self._pad.startswith(data, start):
                    return False
                start += size
                position += size
        return True

    def _match_with_gaps(
        self, header: Header, first: int, count: int, position: int, gaps: tuple[int, ...]
    ) -> bool:
        expected = b"".join(generate_payloads(header, first, count))
        data = allocate_buffer(len(expected))
        self._store.read_payload(position, data)
        for base in range(0, len(data), header.length):
            for index in range(0, len(gaps), 2):
                gap = slice(base + gaps[index], base + gaps[index + 1])
                data[gap] = expected[gap]
        return expected.startswith(data)
