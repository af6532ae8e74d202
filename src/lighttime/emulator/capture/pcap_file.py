"""A pcap file of LTP segments, each inside a UDP datagram (RFC 7122)."""

import contextlib
import os
import struct
from collections.abc import Iterable
from ipaddress import IPv4Address
from pathlib import Path
from typing import Final

from lighttime.plan.constants import SECOND
from lighttime.plan.file_system import sync_path
from lighttime.store.file_io import create_entry, sync_file, write_range
from lighttime.store.unsynced_files import sync_tracked_file, track_file

LTP_PORT: Final = 1113
MAX_CAPTURE_SOURCE_SIZE: Final = 230  # bytes of the source's name, which starts a file's name
# The node with index `i` has this address plus `i`, in the range reserved by RFC 2544.
FIRST_NODE_ADDRESS: Final = IPv4Address("198.18.0.1")

_NANOSECOND_MAGIC: Final = 0xA1B23C4D
_LINK_TYPE_RAW_IP: Final = 101
_FILE_HEADER: Final = struct.pack(
    "<IHHIIII", _NANOSECOND_MAGIC, 2, 4, 0, 0, 65535, _LINK_TYPE_RAW_IP
)
_RECORD_HEADER: Final = struct.Struct("<IIII")
# Version and header length, total length, flags, time to live, protocol, checksum, addresses.
_IP_HEADER: Final = struct.Struct(">BxH2xHBBH8s")
_UDP_HEADER: Final = struct.Struct(">HHH2x")
_DO_NOT_FRAGMENT: Final = 0x4000
_PROTOCOL_UDP: Final = 17
_MAX_BUFFER_SIZE: Final = 1 << 20


def _measure_complete_records(path: Path) -> int:
    """Return the size of `path` without the partial or zeroed records that a failure left."""
    file_size = path.stat().st_size
    complete_size = 0
    end = len(_FILE_HEADER)
    with path.open("rb") as file:
        if not any(file.read(end)):
            return 0
        while end <= file_size:
            complete_size = file.seek(end)
            header = file.read(_RECORD_HEADER.size).ljust(_RECORD_HEADER.size, b"\0")
            if not (packet_size := _RECORD_HEADER.unpack(header)[2]):
                break
            end += _RECORD_HEADER.size + packet_size
    return complete_size


def sync_capture(path: Path) -> None:
    """Make the file at `path` durable, with the entries of itself and its directory."""
    sync_tracked_file(path)
    for item in path.parent, path.parent.parent:
        sync_path(item)


class CaptureFile:
    """Appends to `path`. It keeps no descriptor or buffer, so it survives a scripted crash.

    With `is_synced`, each append is durable when it returns. With `is_synced_later`, the process
    keeps a descriptor for `sync_capture`.
    """

    def __init__(
        self,
        path: Path,
        source: int,
        destination: int,
        *,
        is_synced: bool = False,
        is_synced_later: bool = False,
    ) -> None:
        self._path, self._is_synced, self._is_synced_later = path, is_synced, is_synced_later
        self._addresses = b"".join(
            (FIRST_NODE_ADDRESS + node).packed for node in (source, destination)
        )
        create_entry(path.parent, lambda path: path.mkdir(0o700, parents=True, exist_ok=True))
        with contextlib.suppress(OSError):  # releases up to 0.5.0 let all users read the payloads
            if is_synced:
                path.parent.chmod(0o700)
        create_entry(path, Path.touch)
        size = _measure_complete_records(path)
        os.truncate(path, size)
        if not size:
            self._append_bytes(_FILE_HEADER)
        if is_synced:
            sync_capture(path)

    def append_segments(self, segments: Iterable[tuple[int, bytes]]) -> None:
        """Write pairs of Unix time in nanoseconds and encoded segment."""
        records = bytearray()
        for time, segment in segments:
            packet = self._encapsulate_segment(segment)
            seconds, nanoseconds = divmod(time, SECOND)
            size = len(packet)
            records += _RECORD_HEADER.pack(seconds % 2**32, nanoseconds, size, size) + packet
            if len(records) >= _MAX_BUFFER_SIZE:
                self._append_bytes(records)
                records = bytearray()
        self._append_bytes(records)

    def _append_bytes(self, data: bytes | bytearray) -> None:
        """On a full disk, wait for free space."""
        with self._path.open("r+b", buffering=0) as file:
            if self._is_synced_later:
                track_file(self._path, file.fileno())
            write_range(file.fileno(), file.seek(0, os.SEEK_END), data)
            if self._is_synced:
                sync_file(file.fileno())

    def _encapsulate_segment(self, segment: bytes) -> bytes:
        udp_size = _UDP_HEADER.size + len(segment)
        fields = (0x45, _IP_HEADER.size + udp_size, _DO_NOT_FRAGMENT, 64, _PROTOCOL_UDP)
        # The ones' complement sum of 16-bit words is the remainder modulo 0xFFFF.
        checksum = -int.from_bytes(_IP_HEADER.pack(*fields, 0, self._addresses)) % 0xFFFF
        ip_header = _IP_HEADER.pack(*fields, checksum, self._addresses)
        return ip_header + _UDP_HEADER.pack(LTP_PORT, LTP_PORT, udp_size) + segment
