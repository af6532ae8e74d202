"""The client bundles, reports and mailboxes that a node held when its run ended.

On one machine they are read from the node's store, which is never changed. A remote host exports
them to two files, which the launcher collects. See docs/storage.md.
"""

from dataclasses import dataclass
from pathlib import Path
from typing import Any, Final, Literal

import msgspec
from msgspec.structs import replace

from lighttime.emulator.payload_verifier import match_red_part, zero_gaps
from lighttime.ledger.checksum import CHECKSUM_PLACEHOLDER, has_valid_checksum, write_checksum
from lighttime.ledger.schema import CLIENT_STREAM
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import replace_file, sync_path
from lighttime.protocol.bp.header import Header, get_stream_kind, list_header_fields
from lighttime.protocol.bp.report_subject import ReportSubject
from lighttime.protocol.custody.recovery import DurableState
from lighttime.store import layout, log_format
from lighttime.store.errors import StoreError
from lighttime.store.file_io import read_padded
from lighttime.store.log_format import Piece
from lighttime.store.pieces import PieceTable, compute_pieces, find_damaged_pieces

HELD_DIRECTORY_NAME: Final = "held"


class DamagedExportError(InputError):
    """A file in RUN/held differs from what its host exported. The store may be intact."""


class HeldCopy(msgspec.Struct, array_like=True, gc=False):
    """A client bundle, or a report about one."""

    header: Header
    sequence: int
    gaps: tuple[int, ...]
    position: int  # in the payload file, or -1 if the payload is known to be damaged
    pieces: list[Piece]  # the checksums of a payload with a green part


class HeldIndex(msgspec.Struct):
    time: int  # when the node ended
    mailbox_values: dict[str, tuple[int, ...]]
    delivered: dict[int, list[int]]  # as in `Delivery`, for client streams
    copies: list[HeldCopy]
    format_version: Literal[1] = 1
    checksum: str = ""  # of the exported file; releases up to 0.3.0 wrote none


@dataclass(frozen=True)
class HeldBundles:
    index: HeldIndex
    payload_path: Path
    is_exported: bool = False

    def read_payload(self, copy: HeldCopy) -> memoryview | None:
        """Return the verified payload of `copy` with zeros in its gaps, or None.

        Only verified payloads are exported, so a mismatch in an export raises `DamagedExportError`.
        """
        payload = self._read_verified_payload(copy)
        if payload is None and self.is_exported and copy.position >= 0:
            raise DamagedExportError(
                f"{self.payload_path}: the payload at offset {copy.position} is damaged"
            )
        return payload

    def _read_verified_payload(self, copy: HeldCopy) -> memoryview | None:
        payload = memoryview(bytearray(copy.header.length))
        if not payload or copy.position < 0:
            return None if payload else payload
        with self.payload_path.open("rb", buffering=0) as file:
            read_padded(file.fileno(), copy.position, payload)
            if find_damaged_pieces(file.fileno(), copy.pieces):
                return None
        zero_gaps(payload, copy.gaps)
        return payload if match_red_part(copy.header, payload) else None


def _is_client_stream(stream: int) -> bool:
    return get_stream_kind(abs(stream)) == CLIENT_STREAM


def _read_store(store_directory: Path) -> HeldBundles:
    files_directory = store_directory / layout.CURRENT_NAME
    records: list[bytes] = []
    pieces = PieceTable()
    for frame in layout.read_active_segment(files_directory)[1].frames:
        log_format.apply_records(records, frame)
        pieces = pieces.apply_frame(frame)
    state = DurableState(records)
    copies = []
    for hold in state.list_all_holds():
        header = hold.header
        if _is_client_stream((header.subject or header).stream):
            locations = state.locations.find_locations(header, hold.first, 1)
            position = locations[0].position if locations else -1
            green = pieces.find_overlapping(position, header.length) if header.green_length else []
            copies.append(HeldCopy(header, hold.first, hold.gaps, position, green))
    index = HeldIndex(
        state.time,
        {n: value for n, value in state.values.items() if n.startswith(("bundles/", "reports/"))},
        {stream: ranges for stream, ranges in state.delivered.items() if _is_client_stream(stream)},
        copies,
    )
    return HeldBundles(index, files_directory / layout.PAYLOAD_NAME)


def get_index_path(run_directory: Path, node: int) -> Path:
    return run_directory / HELD_DIRECTORY_NAME / f"{node:05}.index"


def get_payload_path(run_directory: Path, node: int) -> Path:
    return get_index_path(run_directory, node).with_suffix(".payload")


def export_held_bundles(store_directory: Path, run_directory: Path, node: int) -> list[HeldCopy]:
    """Copy what clients can still fetch from the store of `node` to `run_directory`.

    Return the copies whose payloads are damaged. The caller excludes concurrent exports.
    """
    held = _read_store(store_directory)
    index_path, path = get_index_path(run_directory, node), get_payload_path(run_directory, node)
    index_path.parent.mkdir(0o700, exist_ok=True)
    partial_path = index_path.with_suffix(".partial")
    copies, damaged_copies = [], []
    with replace_file(path, temporary_path=partial_path), partial_path.open("wb") as file:
        for copy in held.index.copies:
            payload = held.read_payload(copy)
            if payload is None:
                copies.append(replace(copy, position=-1, pieces=[]))
                damaged_copies.append(copy)
                continue
            pieces = compute_pieces(file.tell(), payload) if copy.header.green_length else []
            copies.append(replace(copy, position=file.tell(), pieces=pieces))
            file.write(payload)
    index = replace(held.index, copies=copies, checksum=CHECKSUM_PLACEHOLDER)
    with replace_file(index_path, temporary_path=partial_path):
        partial_path.write_bytes(msgspec.msgpack.encode(index, enc_hook=list_header_fields))
        write_checksum(partial_path)
    sync_path(index_path.parent)
    return damaged_copies


def _decode_header(_: type, fields: list[Any]) -> Header:
    """Invert `list_header_fields`. MessagePack decodes a report's subject as a list."""
    header = Header(*fields)
    header.subject = msgspec.convert(header.subject, ReportSubject | None)
    return header


def _read_export(run_directory: Path, node: int) -> HeldBundles:
    path = get_index_path(run_directory, node)
    try:
        index = msgspec.msgpack.decode(path.read_bytes(), type=HeldIndex, dec_hook=_decode_header)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DamagedExportError(f"{path}: {error}") from error
    if index.checksum and not has_valid_checksum(path):
        raise DamagedExportError(f"{path}: the file's checksum is wrong")
    return HeldBundles(index, get_payload_path(run_directory, node), is_exported=True)


def describe_export_damage(run_directory: Path, node: int) -> str:
    """Verify the exported files of `node`. Return the first problem, or "" if they are intact."""
    try:
        held = _read_export(run_directory, node)
        held.payload_path.stat()
        for copy in held.index.copies:
            held.read_payload(copy)
    except (DamagedExportError, OSError) as error:
        return str(error)
    return ""


def load_held_bundles(run_directory: Path, node: int, node_name: str) -> HeldBundles:
    try:
        if get_index_path(run_directory, node).exists() or not (run_directory / "nodes").exists():
            return _read_export(run_directory, node)
        return _read_store(layout.get_store_directory(run_directory, node_name))
    except (StoreError, OSError, DamagedExportError) as error:
        raise InputError(
            f"{run_directory}: cannot read the bundles of node {node_name}: {error}"
        ) from error
