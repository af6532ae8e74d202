"""Verifies and repairs the stored payloads of clients (docs/internals/storage.md)."""

from crc32c import crc32c

from lighttime.protocol.bp.header import Header
from lighttime.protocol.bp.payload_port import PayloadPort, PayloadReadError
from lighttime.store.interface import Store


def match_red_part(header: Header, payload: memoryview) -> bool:
    """Return whether the red part of a client bundle's `payload` has the source's checksum."""
    red_part = payload[: -header.green_length] if header.green_length else payload
    return crc32c(red_part) == header.checksum


def zero_gaps(payload: memoryview, gaps: tuple[int, ...]) -> None:
    for index in range(0, len(gaps), 2):
        payload[gaps[index] : gaps[index + 1]] = bytes(gaps[index + 1] - gaps[index])


class PayloadVerifier:
    """Each `position` is that of a payload in the payload file of `store`."""

    def __init__(self, store: Store, port: PayloadPort) -> None:
        self._store = store
        self._port = port

    def read_intact(self, header: Header, position: int) -> memoryview | None:
        """Return the payload of a client bundle, or None if it is damaged or unreadable."""
        payload = self._store.copy_payload(position, header.length)
        return payload if self._is_intact(header, position, payload) else None

    def read_repaired(self, header: Header, position: int) -> memoryview | None:
        """Return the payload of a client bundle in custody, as `PayloadPort.read_bundle` does."""
        payload = self.read_intact(header, position)
        if payload is None:
            payload, is_readable = self._store.reread_payload(position, header.length)
            if not self._is_intact(header, position, payload):
                if not is_readable:
                    raise PayloadReadError(f"cannot read the payload at offset {position}")
                return None
            self._port.on_repair(header.length)
        return payload

    def _is_intact(self, header: Header, position: int, payload: memoryview) -> bool:
        """A green part has no end-to-end checksum, since any hop may lose some of it.

        The store's checksums cover the bytes that did arrive.
        """
        if header.green_length and not self._store.match_payload(position, payload):
            return False
        return match_red_part(header, payload)
