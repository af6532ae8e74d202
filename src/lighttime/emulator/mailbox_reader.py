"""Answers a receiver's requests, at a running node or from the store of an ended run."""

from bisect import bisect_right
from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.emulator.client_protocol import (
    CHUNK_SIZE,
    MAX_BATCH_SIZE,
    Acknowledge,
    BundleEntry,
    Download,
    Entries,
    Failure,
    MailboxKind,
    MailboxRequest,
    Receive,
    ReportEntry,
)
from lighttime.ledger.schema import STREAM_NODE_BITS
from lighttime.protocol.bp.header import Header
from lighttime.protocol.bp.payload_port import PayloadReadError
from lighttime.protocol.mailbox import Mailbox
from lighttime.protocol.ranges import add_range

_NODE_MASK: Final = (1 << STREAM_NODE_BITS) - 1
Fragment = tuple[Header, tuple[int, ...]]  # with the gaps in its green part


def get_stream_nodes(stream: int) -> tuple[int, int]:
    """Return the source and the destination of a client stream."""
    return stream >> STREAM_NODE_BITS & _NODE_MASK, stream & _NODE_MASK


def build_entry(number: int, entry: tuple[int, ...], fragments: list[Fragment]) -> BundleEntry:
    """Describe the submission of a mailbox `entry`. Without `fragments`, it was corrupt."""
    stream, sequence, time = entry[0], entry[1], entry[2]
    if not fragments:
        source = get_stream_nodes(stream)[0]
        return BundleEntry(number, stream, sequence, source, 0, 0, 0, 0, time, 0, [], b"", True)
    gaps: list[int] = []
    for header, bounds in fragments:
        for index in range(0, len(bounds), 2):
            add_range(gaps, header.offset + bounds[index], header.offset + bounds[index + 1])
    header = fragments[0][0]
    return BundleEntry(
        number,
        stream,
        sequence,
        header.source,
        header.source_service,
        header.priority,
        header.origin,
        header.lifetime,
        time,
        header.total_length,
        gaps,
        header.metadata,
        False,
    )


@mypyc_attr(allow_interpreted_subclasses=True)
class MailboxReader:
    """The mailboxes of one node. Every payload byte is verified each time that it is read."""

    def get_mailbox(self, kind: MailboxKind, service: int) -> Mailbox:
        raise NotImplementedError

    def move_to_mailbox(self, service: int) -> bool:
        """Add the next complete submission to the bundle mailbox, or return False."""
        raise NotImplementedError

    def acknowledge_entries(self, kind: MailboxKind, service: int, number: int) -> None:
        raise NotImplementedError

    def list_fragments(self, stream: int, sequence: int) -> list[Fragment]:
        """Return the fragments of a submission in a mailbox, by offset."""
        raise NotImplementedError

    def read_fragment(self, fragment: Fragment, sequence: int) -> memoryview | None:
        """Return a verified payload, or None if it is damaged beyond repair."""
        raise NotImplementedError

    def answer_request(self, request: MailboxRequest) -> tuple[Entries | Failure, list[memoryview]]:
        """Return the reply to `request`, and its payloads."""
        mailbox = self.get_mailbox(request.kind, request.service)
        number = request.after if isinstance(request, Receive) else request.number
        if number > mailbox.get_last_number():
            # The receiver read from another store, and would silently skip this one's entries.
            text = f"number {number} exceeds the last received number {mailbox.get_last_number()}"
            return Failure("invalid", text), []
        if isinstance(request, Acknowledge):
            self.acknowledge_entries(request.kind, request.service, number)
        reply = Entries(mailbox.get_acknowledged_number())
        parts: list[memoryview] = []
        if isinstance(request, Download):
            if request.kind != "bundles" or number <= reply.acknowledged_number:
                return Failure("invalid", f"number {number} is no unacknowledged bundle"), []
            entry = mailbox.get_entry(number)
            fragments = self.list_fragments(entry[0], entry[1])
            parts = self._read_chunk(fragments, entry[1], request.offset) or []
        elif isinstance(request, Receive) and request.kind == "bundles":
            reply.bundles, parts = self.read_bundles(request.service, number, request.max_count)
        elif isinstance(request, Receive):
            first = max(number, reply.acknowledged_number) + 1
            end = min(mailbox.get_last_number() + 1, first + request.max_count)
            reply.reports = [ReportEntry(n, *mailbox.get_entry(n)) for n in range(first, end)]
        return reply, parts

    def read_bundles(
        self, service: int, after: int, max_count: int, max_size: int = CHUNK_SIZE
    ) -> tuple[list[BundleEntry], list[memoryview]]:
        """Hand over submissions. Return the entries above `after`, and payloads to `max_size`."""
        mailbox = self.get_mailbox("bundles", service)
        number = max(after, mailbox.get_acknowledged_number())
        last_number = mailbox.get_last_number()
        entries: list[BundleEntry] = []
        parts: list[memoryview] = []
        size = 0
        while len(entries) < max_count and size < MAX_BATCH_SIZE:
            number += 1
            if number > last_number and not self.move_to_mailbox(service):
                break
            numbers = mailbox.get_entry(number)
            fragments = self.list_fragments(numbers[0], numbers[1])
            entry = build_entry(number, numbers, fragments)
            if entry.size <= max_size:
                try:
                    payloads = self._read_chunk(fragments, numbers[1], 0, max_size)
                except PayloadReadError:
                    if not entries:
                        raise
                    break
                entry.is_corrupt = entry.is_corrupt or payloads is None
                parts += payloads or []
            entries.append(entry)
            size += entry.size
        return entries, parts

    def _read_chunk(
        self, fragments: list[Fragment], sequence: int, start: int, size: int = CHUNK_SIZE
    ) -> list[memoryview] | None:
        index = 0
        if start:
            index = max(0, bisect_right(fragments, start, key=lambda found: found[0].offset) - 1)
        parts: list[memoryview] = []
        while index < len(fragments) and fragments[index][0].offset < start + size:
            payload = self.read_fragment(fragments[index], sequence)
            if payload is None:
                return None
            offset: int = start - fragments[index][0].offset
            parts.append(payload[max(0, offset) : offset + size])
            index += 1
        return parts
