"""Moves real payload bytes between frames and the store.

A frame's bytes are written to the extent of their block as soon as the socket delivers them,
which may be long before their arrival in plan time. That extent is the spool of radiated frames,
and becomes the stored copy when the node takes custody, so each hop writes each byte once.
"""

import logging
import weakref
from bisect import bisect_right
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.emulator.block_layout import BlockLayout, is_client_bundle
from lighttime.emulator.frame import Frame, PayloadPieces
from lighttime.emulator.generated_payloads import GeneratedPayloads, InboundBytes
from lighttime.emulator.payload_index import PayloadIndex, SourceExtent, allocate_buffer
from lighttime.emulator.payload_mover import PayloadMover
from lighttime.emulator.payload_verifier import PayloadVerifier, zero_gaps
from lighttime.ledger.schema import LOST_AT_RECEIVER, LOST_UNSENT
from lighttime.plan.model import Flow
from lighttime.protocol.bp.block import Block
from lighttime.protocol.bp.fragment_series import get_bundle_range
from lighttime.protocol.bp.header import Header, measure_payloads
from lighttime.protocol.bp.payload_port import PayloadPort, PayloadReadError
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.custody.records import Hold, Location
from lighttime.protocol.ranges import add_range, find_missing, measure_ranges
from lighttime.store.interface import PayloadRange, Store
from lighttime.transport.local_sockets import LossHandler

MAX_SOURCE_EXTENT_SIZE: Final = 4_000_000
# A frame is sent from the page cache if its ranges in the payload file have this mean size.
MIN_ZERO_COPY_SIZE: Final = 64_000

_logger: Final = logging.getLogger(__name__)


@mypyc_attr(acyclic=True)
class Spool(InboundBytes):
    """The extent of an inbound block."""

    def __init__(self, peer: int, session: int, position: int, size: int) -> None:
        super().__init__(peer)
        self.session = session
        self.position = position
        self.size = size
        self.frame_count = 0  # frames written but not yet processed
        self.is_imported = False
        self.written_ranges: list[int] = []  # of a block with client payloads
        self.is_damaged = False  # according to the sender
        self.layout: BlockLayout | None = None


@mypyc_attr(acyclic=True)
class _ExportedRange:
    """Converted bundles `first:end` of a block, between which it may have those of other flows."""

    def __init__(self, header: Header, first: int) -> None:
        self.header = header
        self.first = self.end = first
        self.location_index = 0  # in `Outbound.locations`


@mypyc_attr(acyclic=True)
class Outbound:
    """The pinned locations of an outbound block, and the parts of its payloads in the file."""

    def __init__(self, layout: BlockLayout) -> None:
        self.layout = layout
        self.locations: list[Location] = []
        self.headers: list[Header] = []  # of each location
        self.starts = [0]  # of each part, among the block's payloads
        self.positions: list[int] = []  # of each part, in the file
        self.is_damaged = False
        self.file_ranges: list[weakref.ref[PayloadRange]] = []

    def append_bundles(self, exported: _ExportedRange, count: int) -> None:
        """Move the first `count` bundles of `exported` to the end of the parts."""
        while count:
            location = self.locations[exported.location_index]
            index = exported.first - location.first
            part_count = min(count, location.count - index)
            self.positions.append(location.position + index * location.length)
            self.starts.append(self.starts[-1] + part_count * location.length)
            if index + part_count == location.count:
                exported.location_index += 1
            exported.first += part_count
            count -= part_count

    def locate_ranges(self, ranges: list[int]) -> list[tuple[int, int]]:
        """Return the (position, size) in the payload file of `ranges`, joining adjacent ones."""
        file_ranges: list[tuple[int, int]] = []
        end = -1
        for bound in range(0, len(ranges), 2):
            start = ranges[bound]
            index = bisect_right(self.starts, start) - 1 if start else 0
            while start < ranges[bound + 1]:
                size = min(ranges[bound + 1], self.starts[index + 1]) - start
                position = self.positions[index] + start - self.starts[index]
                first = file_ranges.pop()[0] if position == end else position
                end = position + size
                file_ranges.append((first, end - first))
                start += size
                index += 1
        return file_ranges

    def is_referenced(self) -> bool:
        """Return whether an unsent or unread frame refers to the block's bytes in the file."""
        while self.file_ranges and self.file_ranges[-1]() is None:
            self.file_ranges.pop()
        return bool(self.file_ranges)


class Payloads(PayloadPort):
    """`on_regeneration` takes the fields of a REGENERATE record."""

    def __init__(
        self,
        store: Store,
        journal: Journal,
        generates_payloads: bool,
        flows: Sequence[Flow],
        on_regeneration: Callable[[int, int, int], None],
    ) -> None:
        self.store = store
        self._on_regeneration = on_regeneration
        self._generates_payloads = generates_payloads
        self._spools: dict[tuple[int, int], Spool] = {}  # by (peer, session)
        self._found_spool: Spool | None = None  # an event looks up one spool several times
        self._outbound: dict[int, Outbound] = {}  # by session
        self._closed_outbound: list[Outbound] = []  # still pinned
        self.zero_copy_peers: set[int] = set()  # those whose frames may carry file ranges
        self.index = PayloadIndex(store, journal.writer, flows)
        self._addressing = self.index.addressing
        self._source_extent = SourceExtent(store, self.index)
        self._verifier = PayloadVerifier(store, self)
        self._generated: GeneratedPayloads | PayloadMover = self._create_generator()
        self.mover: PayloadMover | None = None

    def start_mover(self, socket_directory: Path, node: int, handle_loss: LossHandler) -> None:
        """Leave all payload I/O to threads. No node of the run may have clients or crashes."""
        self._generated = self.mover = PayloadMover(
            self.store.flush_payloads(), socket_directory, node, handle_loss
        )
        self.store.attach_writer(self.mover.create_barrier)

    def finish_moving(self) -> None:
        """Wait for the mover, so that the ledger gets all of its regenerations."""
        if self.mover is not None:
            self.mover.wait_until_idle()
            self._record_regenerations()

    def regenerate_payloads(self, holds: list[Hold]) -> None:
        """Write the generated payloads of `holds`, which the store lacks."""
        located: list[tuple[Header, Location]] = []
        for hold in holds:
            header = hold.header
            if not is_client_bundle(header):
                header, first, count = self._addressing.convert_bundles(
                    header, hold.first, hold.count
                )
                for location in self.index.find_locations(header, first, count):
                    located.append((header, location))
        self._regenerate_locations(located)

    def encode_detached(self, encode: Callable[[], bytes]) -> bytes:
        """Call `encode` without the threads, buffers and unsent frames, which a restore lacks."""
        outbounds = [*self._outbound.values(), *self._closed_outbound]
        saved = self.mover, self._generated, [outbound.file_ranges for outbound in outbounds]
        self.mover, self._generated = None, self._create_generator()
        for outbound in outbounds:
            outbound.file_ranges = []
        try:
            return encode()
        finally:
            self.mover, self._generated, file_ranges = saved
            for outbound, ranges in zip(outbounds, file_ranges, strict=True):
                outbound.file_ranges = ranges

    def restore_payloads(self, holds: list[Hold]) -> None:
        """After a rollback, write the payloads of `holds` and of the open exports."""
        for spool in self._spools.values():
            spool.mark_lost(LOST_AT_RECEIVER)
        self.regenerate_payloads(holds)
        for outbound in self._outbound.values():
            self._regenerate_locations(list(zip(outbound.headers, outbound.locations, strict=True)))

    def inherit_spools(self, crashed: "Payloads") -> None:
        """Keep the bytes of the frames that were in flight at a scripted crash."""
        for key, spool in crashed._spools.items():
            if spool.frame_count:
                spool.is_imported = False
                self._spools[key] = spool
                self.index.retain_extent(spool.position, spool.size)
                self.index.pin_extent(spool.position)

    def create_bundles(
        self, fragments: list[Header], first: int, count: int, data: memoryview | None
    ) -> None:
        """Write one submission's `data`, or generated payloads."""
        if data is not None or self._generates_payloads:
            for header in fragments:
                if header.length:
                    first_number, bundle_count = get_bundle_range(header, first, count)
                    self._create_fragments(header, first_number, bundle_count, data)

    def allocate_staging(self, size: int) -> int:
        """Return the position of an extent that stays allocated until `index.unpin_extent`."""
        position = self.store.allocate_extent(size)
        self.index.pin_extent(position)
        return position

    def read_bundle(
        self, header: Header, sequence: int, gaps: tuple[int, ...]
    ) -> memoryview | None:
        if not header.length:
            return memoryview(b"")
        position = self.index.find_locations(header, sequence, 1)[0].position
        payload = self._verifier.read_repaired(header, position)
        if payload is not None and gaps:
            payload = memoryview(bytearray(payload))
            zero_gaps(payload, gaps)
        return payload

    def load_frame(self, peer: int, frame: Frame) -> memoryview | list[PayloadRange] | None:
        """Set `frame.pieces` and return the real payload bytes that the frame carries, if any."""
        if not self._outbound or not frame.batch.ranges:
            return None
        outbound = self._outbound.get(frame.batch.session)
        if outbound is None:
            return None
        layout = outbound.layout
        ranges = layout.map_ranges(frame.batch.ranges)
        frame.pieces = PayloadPieces(
            layout.payload_size, ranges, layout.has_client_payload, outbound.is_damaged
        )
        if self.mover is not None and ranges:
            parts = self.mover.send_frame(peer, frame.pieces, outbound.locate_ranges(ranges))
            outbound.file_ranges += [weakref.ref(part) for part in parts]
            return None
        if layout.has_client_payload and outbound.headers[0].green_length:
            return self._load_green_frame(outbound, frame.pieces)
        if measure_ranges(ranges) >= MIN_ZERO_COPY_SIZE and peer in self.zero_copy_peers:
            locations = outbound.locate_ranges(ranges)
            is_contiguous = measure_ranges(ranges) >= MIN_ZERO_COPY_SIZE * len(locations)
            if is_contiguous and not self.store.has_unstored_payloads():
                fd = self.store.flush_payloads()
                parts = [PayloadRange(fd, position, size) for position, size in locations]
                outbound.file_ranges += [weakref.ref(part) for part in parts]
                return parts
        return self.read_outbound(frame.batch.session, ranges)

    def locate_outbound(self, session: int, ranges: list[int]) -> list[tuple[int, int]]:
        """Return the (position, size) in the payload file of `ranges` of an open export."""
        return self._outbound[session].locate_ranges(ranges)

    def read_outbound(self, session: int, ranges: list[int]) -> memoryview:
        """Return `ranges` of the concatenated real payloads of an open export."""
        file_ranges = self.locate_outbound(session, ranges)
        if len(file_ranges) == 1:
            return self.store.copy_payload(*file_ranges[0])
        data = allocate_buffer(measure_ranges(ranges))
        filled = 0
        for position, size in file_ranges:
            self.store.read_payload(position, data[filled : filled + size])
            filled += size
        return data

    def spool_frame(
        self, peer: int, session: int, pieces: PayloadPieces, data: memoryview | None
    ) -> None:
        """Write a frame's bytes. `data` is None if the message lacked them."""
        spool = self._find_spool(peer, session)
        if spool is None:
            spool = self._create_spool(peer, session, pieces.total_size)
        spool.frame_count += 1
        spool.is_damaged = spool.is_damaged or pieces.is_damaged
        ranges = pieces.ranges
        if not ranges:
            return
        if self.mover is not None:
            self.mover.receive_frame(pieces, spool.position, spool)
            return
        if data is None:
            spool.mark_lost(LOST_UNSENT)
            return
        consumed = 0
        for bound in range(0, len(ranges), 2):
            start, end = ranges[bound], ranges[bound + 1]
            piece = data if len(ranges) == 2 else data[consumed : consumed + end - start]
            consumed += end - start
            if pieces.is_mirrored:
                self._write_new_bytes(spool, start, piece)
            else:
                self.store.write_payload(spool.position + start, piece, mirrored=False)

    def finish_frame(self, peer: int, session: int) -> None:
        spool = self._find_spool(peer, session)
        assert spool is not None
        spool.frame_count -= 1
        self._record_regenerations()
        self._discard_if_unused(peer, session, spool)

    def open_import(self, peer: int, session: int) -> None:
        spool = self._find_spool(peer, session)
        if spool is not None:
            spool.is_imported = True

    def verify_import(
        self,
        peer: int,
        session: int,
        block: Block,
        entry_index: int,
        first: int,
        count: int,
        gaps: tuple[int, ...],
    ) -> bool:
        spool = self._find_spool(peer, session)
        if spool is None and not self._generates_payloads:
            return True
        if spool is None:  # no frame of the block had `pieces`
            size = BlockLayout(block, True).payload_size
            if not size:
                return True
            spool = self._create_spool(peer, session, size)
            spool.is_imported = True
            spool.mark_lost(LOST_UNSENT)
        header, start = self._locate_import(spool, block, entry_index, first)
        position = spool.position + start
        if start < 0:
            return True
        header, first, count = self._addressing.convert_bundles(header, first, count)
        if is_client_bundle(header):
            is_unverifiable = spool.is_damaged and header.green_length > 0
            if is_unverifiable or self._verifier.read_intact(header, position) is None:
                _logger.warning("a bundle from node %d failed verification, and is declined", peer)
                if not spool.is_damaged:
                    self.on_repair(header.length)  # the sender's intact copy replaces it
                return False
        else:
            self._generated.verify_bundles(header, first, count, position, gaps, spool)
        return True

    def adopt_bundles(
        self, peer: int, session: int, block: Block, entry_index: int, first: int, count: int
    ) -> None:
        spool = self._find_spool(peer, session)
        if spool is not None:
            header, start = self._locate_import(spool, block, entry_index, first)
            if start >= 0:
                header, first, count = self._addressing.convert_bundles(header, first, count)
                self.index.add_location(header, first, count, spool.position, spool.size, start)

    def close_import(self, peer: int, session: int) -> None:
        spool = self._find_spool(peer, session)
        if spool is not None:
            spool.is_imported = False
            self._discard_if_unused(peer, session, spool)

    def open_export(self, session: int, block: Block) -> None:
        if self.index.is_empty():
            return
        outbound = Outbound(BlockLayout(block, self._generates_payloads))
        ranges, parts = self._join_entries(block, outbound.layout)
        for exported in ranges:
            header, first = exported.header, exported.first
            exported.location_index = len(outbound.locations)
            for location in self.index.find_locations(header, first, exported.end - first):
                self.index.pin_extent(location.extent_position)
                outbound.locations.append(location)
                outbound.headers.append(header)
                if is_client_bundle(header) and self._read_exported(header, location) is None:
                    outbound.is_damaged = True
        for exported, count in parts:
            outbound.append_bundles(exported, count)
        if outbound.locations:
            self._outbound[session] = outbound

    def close_export(self, session: int) -> None:
        if session in self._outbound:
            self._closed_outbound.append(self._outbound.pop(session))
            self.index.apply_changes()
        self._unpin_closed_exports()

    def verify_bundles(self, header: Header, first: int, count: int, gaps: tuple[int, ...]) -> bool:
        if not self._generates_payloads or not header.length:
            return True
        header, first, count = self._addressing.convert_bundles(header, first, count)
        for found in self.index.find_locations(header, first, count):
            self._generated.verify_bundles(
                header, found.first, found.count, found.position, gaps, InboundBytes(-1)
            )
            count -= found.count
        return count == 0

    def release_bundles(self, header: Header, first: int, count: int) -> None:
        if self._closed_outbound and not self._closed_outbound[0].is_referenced():
            self._unpin_closed_exports()
        if self.index.is_empty():
            return
        converted, first, count = self._addressing.convert_bundles(header, first, count)
        if self.index.cancel_addition(converted, first, count):
            return
        if converted is header:
            self.index.remove_locations(header, first, count)
        else:
            self.index.defer_removal(converted, first, count)

    def _create_generator(self) -> GeneratedPayloads:
        return GeneratedPayloads(self.store, self._on_regeneration)

    def _create_spool(self, peer: int, session: int, size: int) -> Spool:
        position = self.allocate_staging(size)
        spool = self._spools[peer, session] = Spool(peer, session, position, size)
        return spool

    def _record_regenerations(self) -> None:
        while self.mover is not None and self.mover.regenerations:
            size, peer, cause = self.mover.regenerations.popleft()
            self._on_regeneration(size, peer, cause)

    def _join_entries(
        self, block: Block, layout: BlockLayout
    ) -> tuple[list[_ExportedRange], list[tuple[_ExportedRange, int]]]:
        """Return the real payloads of `block` in few ranges, and each entry's range and count."""
        ranges: list[_ExportedRange] = []
        parts: list[tuple[_ExportedRange, int]] = []
        by_stream: dict[int, _ExportedRange] = {}
        for index, entry in enumerate(block.entries):
            header, first, count = self._addressing.convert_bundles(
                layout.headers[index], entry.first, entry.count
            )
            if not self._has_real_payload(header):
                continue
            exported = by_stream.get(header.stream)
            if exported is None or exported.header is not header or exported.end != first:
                exported = by_stream[header.stream] = _ExportedRange(header, first)
                ranges.append(exported)
            exported.end += count
            parts.append((exported, count))
        return ranges, parts

    def _has_real_payload(self, header: Header) -> bool:
        return header.length > 0 and (self._generates_payloads or is_client_bundle(header))

    def _write_new_bytes(self, spool: Spool, start: int, data: memoryview) -> None:
        """Skip repeated bytes: they may be in custody here, and damaged at the sender by now."""
        missing = find_missing(spool.written_ranges, start, start + len(data))
        add_range(spool.written_ranges, start, start + len(data))
        for bound in range(0, len(missing), 2):
            piece = data[missing[bound] - start : missing[bound + 1] - start]
            self.store.write_payload(spool.position + missing[bound], piece, mirrored=True)

    def _read_exported(self, header: Header, location: Location) -> memoryview | None:
        try:
            payload = self._verifier.read_repaired(header, location.position)
        except PayloadReadError:
            self.on_read_error(header, location.first)
            return None
        if payload is None:
            self.on_corruption(header, location.first)
        return payload

    def _load_green_frame(self, outbound: Outbound, pieces: PayloadPieces) -> memoryview:
        """Read a frame of a client bundle with a green part, which only the sender can verify."""
        payload = self._read_exported(outbound.headers[0], outbound.locations[0])
        ranges = pieces.ranges
        if payload is None:
            pieces.is_damaged = True
            return memoryview(bytes(measure_ranges(ranges)))
        parts = [payload[ranges[index] : ranges[index + 1]] for index in range(0, len(ranges), 2)]
        return memoryview(b"".join(parts))

    def _locate_import(
        self, spool: Spool, block: Block, entry_index: int, first: int
    ) -> tuple[Header, int]:
        """Return an entry's header, and where in the spool bundle `first` is; -1 without bytes."""
        if spool.layout is None:
            spool.layout = BlockLayout(block, self._generates_payloads)
        header = spool.layout.headers[entry_index]
        if not self._has_real_payload(header):
            return header, -1
        entry_first = block.entries[entry_index].first
        offset = measure_payloads(header, entry_first, first - entry_first)
        return header, spool.layout.payload_starts[entry_index] + offset

    def _unpin_closed_exports(self) -> None:
        if not self._closed_outbound:
            return
        closed, self._closed_outbound = self._closed_outbound, []
        for outbound in closed:
            if outbound.is_referenced():
                self._closed_outbound.append(outbound)
                continue
            for location in outbound.locations:
                self.index.unpin_extent(location.extent_position, location.extent_size)

    def _find_spool(self, peer: int, session: int) -> Spool | None:
        spool = self._found_spool
        if spool is None or spool.session != session or spool.peer != peer:
            spool = self._found_spool = self._spools.get((peer, session)) if self._spools else None
        return spool

    def _discard_if_unused(self, peer: int, session: int, spool: Spool) -> None:
        if not spool.frame_count and not spool.is_imported:
            del self._spools[peer, session]
            self._found_spool = None
            self.index.unpin_extent(spool.position, spool.size)

    def _create_fragments(
        self, header: Header, first: int, count: int, data: memoryview | None
    ) -> None:
        end = first + count
        length: int = header.length
        while first < end:
            count = min(end - first, max(1, MAX_SOURCE_EXTENT_SIZE // length))
            size = measure_payloads(header, first, count)
            if data is None:
                extent = self._source_extent
                start = extent.allocate_range(header.stream, size)
                unit, number, unit_count = self._addressing.convert_bundles(header, first, count)
                self.index.add_location(
                    unit, number, unit_count, extent.position, extent.size, start
                )
                self._generated.write_bundles(unit, number, unit_count, extent.position + start)
            else:
                position = self.store.allocate_extent(size)
                self.index.add_location(header, first, count, position, size, 0)
                fragment = data[header.offset : header.offset + size]
                self.store.write_payload(position, fragment, mirrored=True)
            first += count

    def _regenerate_locations(self, located: list[tuple[Header, Location]]) -> None:
        size = 0
        for header, location in located:
            self._generated.write_bundles(header, location.first, location.count, location.position)
            size += location.count * location.length
        if size:
            self._on_regeneration(size, -1, LOST_AT_RECEIVER)
