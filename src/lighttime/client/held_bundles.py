"""The client bundles, reports and mailboxes that a node held when its run ended.

On one machine they are read from the node's store, which is never changed. A remote host exports
them to two files, which the launcher collects. See docs/internals/storage.md.
"""

import os
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any, Final, Literal

import msgspec
from msgspec.structs import replace

from lighttime.client.endpoints import MANIFEST_FILE_NAME, read_run_identity
from lighttime.emulator.payload_verifier import match_red_part, zero_gaps
from lighttime.ledger.checksum import CHECKSUM_PLACEHOLDER, has_valid_checksum, write_checksum
from lighttime.ledger.schema import CLIENT_STREAM
from lighttime.migrations.commits import migrate_commits
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import replace_file, sync_path
from lighttime.protocol.bp.header import Header, get_stream_kind, list_header_fields
from lighttime.protocol.bp.report_subject import ReportSubject
from lighttime.protocol.custody.recovery import DurableState
from lighttime.store import layout, log_format
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.file_io import read_padded
from lighttime.store.identity import ReplicaIdentity, read_identity
from lighttime.store.log_format import Piece
from lighttime.store.payload_ranges import RANGES_SUFFIX, ZERO_POSITION, PayloadRanges
from lighttime.store.pieces import PieceTable, compute_pieces, match_range
from lighttime.store.watermark import read_watermark

HELD_DIRECTORY_NAME: Final = "held"
_UNREADABLE_POSITION: Final = -2  # of an exported copy that its host could not read


class DamagedExportError(InputError):
    """A file in RUN/held differs from what its host exported. The store may be intact."""


class UnreadablePayloadError(InputError):
    """The read of a payload failed. It may be intact, so it must not be acknowledged."""


class HeldCopy(msgspec.Struct, array_like=True, gc=False):
    """A client bundle, or a report about one."""

    header: Header
    sequence: int
    gaps: tuple[int, ...]
    position: int  # in the payload file; -1 if the payload is damaged, or `_UNREADABLE_POSITION`
    pieces: list[Piece]  # the checksums of a payload with a green part


class HeldIndex(msgspec.Struct):
    time: int  # when the node ended
    mailbox_values: dict[str, tuple[int, ...]]
    delivered: dict[int, list[int]]  # as in `Delivery`, for client streams
    copies: list[HeldCopy]
    format_version: Literal[1] = 1
    identity: ReplicaIdentity | None = None  # of the store
    checksum: str = ""  # of the exported file; releases up to 0.3.0 wrote none


@dataclass(frozen=True)
class HeldBundles:
    index: HeldIndex
    payload_path: Path
    is_exported: bool = False
    outdated_reason: str = ""  # set if the store is not the one that its node closed last

    def read_payload(self, copy: HeldCopy) -> memoryview | None:
        """Return the verified payload of `copy` with zeros in its gaps, or None.

        Only verified payloads are exported, so a mismatch in an export raises `DamagedExportError`.
        None means that the payload is wrong; a failed read raises `UnreadablePayloadError`.
        """
        if copy.position == _UNREADABLE_POSITION:
            raise UnreadablePayloadError(
                f"{self.payload_path} lacks a payload that the node's host could not read"
            )
        try:
            payload = self._read_verified_payload(copy)
        except OSError as error:
            raise UnreadablePayloadError(
                f"cannot read {self.payload_path} at offset {copy.position}: {error.strerror}"
            ) from error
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
            read_padded(file.fileno(), copy.position, payload, raises_errors=True)
            if not match_range(file.fileno(), copy.pieces, copy.position, payload):
                return None
        zero_gaps(payload, copy.gaps)
        return payload if match_red_part(copy.header, payload) else None


def _is_client_stream(stream: int) -> bool:
    return get_stream_kind(abs(stream)) == CLIENT_STREAM


def _read_store(store_directory: Path, required_sequence: int) -> HeldBundles:
    files_directory = store_directory / layout.CURRENT_NAME
    records: list[bytes] = []
    pieces = PieceTable()
    frames = layout.read_active_segment(files_directory)[1].frames
    for frame in frames:
        log_format.apply_records(records, frame)
        pieces = pieces.apply_frame(frame)
    state = DurableState(migrate_commits(records))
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
        identity=read_identity(store_directory),
    )
    reason = ""
    if "closed" not in state.values or frames[-1].sequence < required_sequence:
        reason = (
            f"{store_directory} is outdated or truncated: its log ends at frame "
            f"{frames[-1].sequence}, before the node's last commit"
        )
    return HeldBundles(index, files_directory / layout.PAYLOAD_NAME, outdated_reason=reason)


def _describe_foreign_index(index: HeldIndex, run_directory: Path, node: int) -> str:
    """Say whose `index` is, or return "" if nothing shows that it is not that of `node`."""
    if (identity := index.identity) is None:
        return ""
    has_manifest = (run_directory / MANIFEST_FILE_NAME).exists()
    run_id = read_run_identity(run_directory).run_id if has_manifest else identity.run_id
    if (identity.run_id, identity.node) == (run_id, node):
        return ""
    return f"holds node {identity.node} of run {identity.run_id}; expected node {node} of {run_id}"


def get_index_path(run_directory: Path, node: int) -> Path:
    return run_directory / HELD_DIRECTORY_NAME / f"{node:05}.index"


def get_payload_path(run_directory: Path, node: int) -> Path:
    return get_index_path(run_directory, node).with_suffix(".payload")


def export_held_bundles(
    store_directory: Path, run_directory: Path, node: int, *, has_ended: bool = True
) -> list[HeldCopy]:
    """Write the index of `node` to `run_directory`, and the `PayloadRanges` of its payload file.

    Return the copies whose payloads are damaged or unreadable. The caller excludes concurrent
    exports.
    """
    required_sequence = read_watermark(layout.get_watermark_path(run_directory, node)).sequence
    held = _read_store(store_directory, required_sequence)
    if has_ended and held.outdated_reason:
        raise CorruptStoreError(held.outdated_reason)
    index_path = get_index_path(run_directory, node)
    index_path.parent.mkdir(0o700, exist_ok=True)
    partial_path = index_path.with_suffix(".partial")
    copies, damaged_copies = [], []
    exported = PayloadRanges(os.fsencode(held.payload_path.absolute()), [])
    position = 0
    for copy in held.index.copies:
        try:
            payload, missing_position = held.read_payload(copy), -1
        except UnreadablePayloadError:
            payload, missing_position = None, _UNREADABLE_POSITION
        if payload is None:
            copies.append(replace(copy, position=missing_position, pieces=[]))
            damaged_copies.append(copy)
            continue
        pieces = compute_pieces(position, payload) if copy.header.green_length else []
        copies.append(replace(copy, position=position, pieces=pieces))
        position += len(payload)
        for number, (start, end) in enumerate(pairwise((0, *copy.gaps, len(payload)))):
            is_gap = number % 2
            exported.ranges.append(
                (ZERO_POSITION if is_gap else copy.position + start, end - start)
            )
    with replace_file(index_path.with_suffix(RANGES_SUFFIX), temporary_path=partial_path):
        partial_path.write_bytes(msgspec.msgpack.encode(exported))
    _write_index(index_path, replace(held.index, copies=copies))
    return damaged_copies


def _write_index(path: Path, index: HeldIndex) -> None:
    partial_path = path.with_suffix(".partial")
    index = replace(index, checksum=CHECKSUM_PLACEHOLDER)
    with replace_file(path, temporary_path=partial_path):
        partial_path.write_bytes(msgspec.msgpack.encode(index, enc_hook=list_header_fields))
        write_checksum(partial_path)
    sync_path(path.parent)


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
    if problem := _describe_foreign_index(index, run_directory, node):
        raise DamagedExportError(f"{path}: {problem}")
    return HeldBundles(index, get_payload_path(run_directory, node), is_exported=True)


def describe_export_damage(run_directory: Path, node: int) -> str:
    """Verify the exported files of `node`. Return the first problem, or "" if they are intact."""
    try:
        held = _read_export(run_directory, node)
        held.payload_path.stat()
        for copy in held.index.copies:
            if copy.position >= 0:
                held.read_payload(copy)
    except (DamagedExportError, UnreadablePayloadError, OSError) as error:
        return str(error)
    return ""


def is_export_readable(run_directory: Path, node: int) -> bool:
    """Return whether the index of `node` is intact; its payloads may not be."""
    try:
        _read_export(run_directory, node)
    except (DamagedExportError, OSError):
        return False
    return True


def lacks_payloads(run_directory: Path, node: int, *, ignores_damaged: bool) -> bool:
    """Return whether the export of `node` is valid, and omits a damaged or unreadable payload."""
    try:
        positions = {copy.position for copy in _read_export(run_directory, node).index.copies}
    except (DamagedExportError, OSError):
        return False
    return _UNREADABLE_POSITION in positions or (-1 in positions and not ignores_damaged)


def _encode_copy_key(copy: HeldCopy) -> bytes:
    fields = copy.header, copy.sequence, copy.gaps
    return msgspec.msgpack.encode(fields, enc_hook=list_header_fields)


def restore_payloads(run_directory: Path, source_directory: Path, node: int) -> None:
    """Add to the export of `node` the payloads that only its export in `source_directory` has."""
    held, source = _read_export(run_directory, node), _read_export(source_directory, node)
    source_copies = {_encode_copy_key(copy): copy for copy in source.index.copies}
    with held.payload_path.open("ab") as file:
        for copy in held.index.copies:
            source_copy = source_copies.get(_encode_copy_key(copy)) if copy.position < 0 else None
            if source_copy and source_copy.position >= 0:
                payload = source.read_payload(source_copy)
                assert payload is not None
                copy.position = file.tell()
                if copy.header.green_length:
                    copy.pieces = compute_pieces(copy.position, payload)
                file.write(payload)
    _write_index(get_index_path(run_directory, node), held.index)


def load_held_bundles(
    run_directory: Path, node: int, node_name: str, *, accepts_outdated: bool = False
) -> HeldBundles:
    try:
        if get_index_path(run_directory, node).exists() or not (run_directory / "nodes").exists():
            return _read_export(run_directory, node)
        directory = layout.get_store_directory(run_directory, node_name)
        required_sequence = read_watermark(layout.get_watermark_path(run_directory, node)).sequence
        held = _read_store(directory, required_sequence)
        if problem := _describe_foreign_index(held.index, run_directory, node):
            raise StoreError(f"{directory} {problem}")
        if held.outdated_reason and not accepts_outdated:
            raise CorruptStoreError(held.outdated_reason)
        return held
    except (StoreError, OSError, DamagedExportError) as error:
        raise InputError(
            f"{run_directory}: cannot read the bundles of node {node_name}: {error}"
        ) from error
