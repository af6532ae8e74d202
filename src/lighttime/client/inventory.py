"""The submissions and reports of an ended run that no receiver has acknowledged."""

import contextlib
import logging
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Final

from lighttime.client.ended_mailbox import EndedNode, Identity
from lighttime.client.errors import CorruptPayloadError
from lighttime.client.held_bundles import (
    DamagedExportError,
    HeldBundles,
    HeldCopy,
    HeldIndex,
    UnreadablePayloadError,
    get_index_path,
    load_held_bundles,
)
from lighttime.emulator.client_protocol import BundleEntry, MailboxKind, ReportEntry
from lighttime.emulator.mailbox_reader import build_entry, get_stream_nodes
from lighttime.plan.errors import InputError
from lighttime.plan.model import Node
from lighttime.protocol.ranges import find_present, measure_ranges

_logger: Final = logging.getLogger(__name__)


class Inventory:
    """Joins the copies at all `nodes`, since a submission's fragments may be at several.

    `problems` describes the nodes whose stores cannot be read; they count as empty.
    `outdated_stores` describes those that were read, but lack their node's last commit.
    `fallback_directory` has the exports of stores that may not have been closed, which replace
    the missing or damaged ones of `run_directory`.
    """

    def __init__(
        self, run_directory: Path, nodes: Sequence[Node], fallback_directory: Path | None = None
    ) -> None:
        self._fallback_directory = fallback_directory
        self.problems: list[str] = []
        self.outdated_stores: list[str] = []
        self._nodes = [self._open_node(run_directory, i, node.name) for i, node in enumerate(nodes)]
        # The node, service and number of each unacknowledged entry of a bundle mailbox.
        self._entries: dict[Identity, tuple[int, int, int]] = {}
        # Whether the subject of each mailbox entry is acknowledged, by kind.
        self._acknowledged: dict[tuple[MailboxKind, Identity], bool] = {}
        self.reports: dict[Identity, ReportEntry] = {}
        # By submission and offset: the nodes with a copy of that fragment, and the copies.
        self.submissions: dict[Identity, dict[int, list[tuple[int, HeldCopy]]]] = defaultdict(dict)
        for index in range(len(nodes)):
            self._read_mailboxes(index, "bundles")
            self._read_mailboxes(index, "reports")
        copies = [
            (i, copy) for i, node in enumerate(self._nodes) for copy in node.held.index.copies
        ]
        copies.sort(key=lambda item: (item[1].header.origin, item[1].header.offset))
        for index, copy in copies:
            self._add_copy(index, copy)
        self._remove_damaged_copies()
        self._remove_repetitions()

    def number_submissions(self) -> dict[tuple[int, int], dict[int, Identity]]:
        """Return the submissions by destination node and service, and then by number.

        One that has reached its endpoint has the number that a receiver gets. The others follow.
        """
        endpoints: dict[tuple[int, int], dict[int, Identity]] = defaultdict(dict)
        for identity, (node, service, number) in self._entries.items():
            endpoints[node, service][number] = identity
        last_numbers: dict[tuple[int, int], int] = {}
        for identity, fragments in self.submissions.items():
            if identity not in self._entries:
                header = next(iter(fragments.values()))[0][1].header
                endpoint = node, service = header.destination, header.destination_service
                last_number = self._nodes[node].get_mailbox("bundles", service).get_last_number()
                last_numbers[endpoint] = last_numbers.get(endpoint, last_number) + 1
                endpoints[endpoint][last_numbers[endpoint]] = identity
        return endpoints

    def describe_submission(self, identity: Identity, number: int) -> BundleEntry | None:
        """Return None if a fragment has expired or was corrupt; a report then says so."""
        copies = [copies[0][1] for copies in self.submissions.get(identity, {}).values()]
        if not copies or sum(copy.header.length for copy in copies) < copies[0].header.total_length:
            return None
        return build_entry(number, (*identity, 0), [(copy.header, copy.gaps) for copy in copies])

    def read_payload(self, identity: Identity) -> Iterator[memoryview]:
        """Yield an intact copy of each fragment, or raise `CorruptPayloadError`."""
        for offset, copies in self.submissions[identity].items():
            payloads = (
                self._read_copy(node, copy)
                for node, copy in copies
                if copy.gaps == copies[0][1].gaps
            )
            payload = next((payload for payload in payloads if payload is not None), None)
            if payload is None:
                raise CorruptPayloadError(f"no copy of the fragment at offset {offset} is intact")
            yield payload

    def _open_node(self, run_directory: Path, node: int, node_name: str) -> EndedNode:
        directory = run_directory
        if self._fallback_directory and get_index_path(self._fallback_directory, node).exists():
            directory = self._fallback_directory
            self.outdated_stores.append(
                f"no host has the closed store of node {node_name}, so an outdated copy was read; "
                "bundles may be missing, or may have been received before"
            )
        try:
            held = load_held_bundles(directory, node, node_name, accepts_outdated=True)
        except InputError as error:
            self.problems += error.problems
            held = HeldBundles(HeldIndex(0, {}, {}, []), run_directory)
        if held.outdated_reason:
            self.outdated_stores.append(held.outdated_reason)
        return EndedNode(run_directory, node, node_name, held)

    def _read_copy(self, node: int, copy: HeldCopy) -> memoryview | None:
        try:
            return self._nodes[node].held.read_payload(copy)
        except UnreadablePayloadError as error:  # another copy may be readable
            _logger.warning("%s", error)
        except DamagedExportError:
            pass
        return None

    def _read_mailboxes(self, index: int, kind: MailboxKind) -> None:
        node = self._nodes[index]
        for service in node.list_services(kind):
            for entry in node.remove_acknowledged(kind, service):
                self._acknowledged[kind, (entry[0], entry[1])] = True
            mailbox = node.get_mailbox(kind, service)
            first_number = mailbox.get_acknowledged_number() + 1
            entries = mailbox.acknowledge(mailbox.get_last_number())
            for number, entry in enumerate(entries, first_number):
                self._acknowledged[kind, (entry[0], entry[1])] = False
                if kind == "reports":
                    self.reports[entry[0], entry[1]] = ReportEntry(0, *entry)
                else:
                    self._entries[entry[0], entry[1]] = index, service, number

    def _add_copy(self, node: int, copy: HeldCopy) -> None:
        header, subject = copy.header, copy.header.subject
        if subject is None:
            identity = (header.stream, copy.sequence)
            if not self._is_acknowledged("bundles", identity, get_stream_nodes(header.stream)[1]):
                copies = self.submissions[identity].setdefault(header.offset, [])
                copies.append((node, copy))
                copies.sort(key=lambda item: measure_ranges(list(item[1].gaps)))
        else:
            identity = (subject.stream, subject.first)
            if not self._is_acknowledged("reports", identity, header.destination):
                details = (subject.flags, subject.source_service)
                report = ReportEntry(0, *identity, header.source, header.origin, *details)
                self.reports.setdefault(identity, report)

    def _remove_repetitions(self) -> None:
        """Keep one submission of each external bundle, and prefer a complete, intact one."""
        for identity in sorted(self.submissions, key=lambda i: not self.describe_submission(i, 0)):
            for _, copy in self.submissions.get(identity, {}).get(0, [])[:1]:
                node = self._nodes[copy.header.destination]
                repeated = node.find_repeated_submission(copy)
                if repeated is None:
                    node.register_copy(copy)
                elif self._is_damaged(repeated, node) and self._is_intact(identity):
                    node.register_copy(copy)
                    self.submissions.pop(repeated, None)
                    if repeated in self._entries:
                        self._entries[identity] = self._entries.pop(repeated)
                else:
                    del self.submissions[identity]

    def _is_damaged(self, identity: Identity, destination: EndedNode) -> bool:
        """A receiver also acknowledges a damaged submission, which stays in the store."""
        if identity in self.submissions:
            return not self._is_intact(identity)
        return destination.rank_damage(identity) > 0

    def _is_intact(self, identity: Identity) -> bool:
        with contextlib.suppress(CorruptPayloadError):
            size = sum(map(len, self.read_payload(identity)))
            entry = self.describe_submission(identity, 0)
            return entry is not None and entry.size == size
        return False

    def _remove_damaged_copies(self) -> None:
        """Ensure that the first copy of each fragment has the gaps of an intact one, if any is."""
        for fragments in self.submissions.values():
            for copies in fragments.values():
                while len({c.gaps for _, c in copies}) > 1 and self._read_copy(*copies[0]) is None:
                    del copies[0]

    def _is_acknowledged(self, kind: MailboxKind, identity: Identity, node: int) -> bool:
        """What `node` has delivered, and has in no mailbox, was acknowledged during the run."""
        stream, sequence = identity
        delivered = self._nodes[node].held.index.delivered
        ranges = delivered.get(stream if kind == "bundles" else -stream, [])
        is_delivered = bool(find_present(ranges, sequence, sequence + 1))
        return self._acknowledged.get((kind, identity), is_delivered)
