"""Serves a receiver from what its node held when the run ended."""

import fcntl
import os
from collections import defaultdict
from pathlib import Path
from typing import Final

from lighttime.client.errors import EndpointBusyError
from lighttime.client.held_bundles import HeldBundles, HeldCopy, load_held_bundles
from lighttime.emulator.client_protocol import MailboxKind
from lighttime.emulator.mailbox_reader import Fragment, MailboxReader
from lighttime.plan.file_system import attribute_errors, sync_path
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.mailbox import Mailbox, register_external_bundle
from lighttime.protocol.ranges import find_present
from lighttime.store.file_io import create_directory

# Has one file per mailbox, with the last number acknowledged since the run's end.
ACKNOWLEDGED_DIRECTORY_NAME: Final = "acknowledged"
Identity = tuple[int, int]  # the stream and the sequence number of a submission


class EndedNode(MailboxReader):
    """The mailboxes of `node`. All readers number the bundles that it had not handed over alike."""

    def __init__(
        self, run_directory: Path, node: int, node_name: str, held: HeldBundles | None = None
    ) -> None:
        self.held = held or load_held_bundles(run_directory, node, node_name)
        self._directory = run_directory / ACKNOWLEDGED_DIRECTORY_NAME
        self._node = node
        self._node_name = node_name
        self._journal = Journal(self.held.index.mailbox_values)
        self._claimed_fd = -1
        self._copies: dict[Identity, dict[int, HeldCopy]] = defaultdict(dict)  # then by offset
        for copy in sorted(
            self.held.index.copies, key=lambda c: (c.header.origin, c.header.offset)
        ):
            if copy.header.destination == node and copy.header.subject is None:
                self._copies[copy.header.stream, copy.sequence][copy.header.offset] = copy
        for identity, copies in self._copies.items():
            if self._is_ready(list(copies.values())) and self.register_copy(copies[0]):
                mailbox = self.get_mailbox("bundles", copies[0].header.destination_service)
                # A lagging node accepts submissions whose creation is ahead of its plan time.
                time = max(self.held.index.time, copies[0].header.origin)
                mailbox.append((*identity, time))

    def register_copy(self, copy: HeldCopy) -> bool:
        """Return False if the first fragment `copy` repeats a registered external bundle."""
        return register_external_bundle(self._journal, copy.header, copy.sequence)

    def claim_mailbox(self, kind: MailboxKind, service: int) -> None:
        """Become the only receiver of a mailbox, until `close`."""
        create_directory(self._directory)
        path = self._directory / f"{self._node}-{kind}-{service}"
        self._claimed_fd = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
        try:
            fcntl.flock(self._claimed_fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.close()
            raise EndpointBusyError(
                f"another receiver is reading the {kind} of {self._node_name}:{service}"
            ) from None
        sync_path(self._directory)
        self.remove_acknowledged(kind, service)

    def remove_acknowledged(self, kind: MailboxKind, service: int) -> list[tuple[int, ...]]:
        """Remove and return the entries that receivers have acknowledged since the run's end."""
        path = self._directory / f"{self._node}-{kind}-{service}"
        number = int(path.read_bytes() or 0) if path.exists() else 0
        return self.get_mailbox(kind, service).acknowledge(number)

    def list_services(self, kind: MailboxKind) -> list[int]:
        names = (name.split("/") for name in self._journal.values if name.endswith("/last"))
        return sorted(int(parts[1]) for parts in names if parts[0] == kind)

    def close(self) -> None:
        if self._claimed_fd >= 0:
            os.close(self._claimed_fd)
            self._claimed_fd = -1

    def get_mailbox(self, kind: MailboxKind, service: int) -> Mailbox:
        return Mailbox(self._journal, kind, service)

    def hand_over(self, service: int) -> bool:
        return False

    def acknowledge_entries(self, kind: MailboxKind, service: int, number: int) -> None:
        mailbox = self.get_mailbox(kind, service)
        if number > mailbox.get_acknowledged_number():
            with attribute_errors(self._directory):
                os.pwrite(self._claimed_fd, b"%19d\n" % number, 0)
                os.fsync(self._claimed_fd)
            mailbox.acknowledge(number)

    def list_fragments(self, stream: int, sequence: int) -> list[Fragment]:
        return [(copy.header, copy.gaps) for copy in self._copies[stream, sequence].values()]

    def read_fragment(self, fragment: Fragment, sequence: int) -> memoryview | None:
        header = fragment[0]
        return self.held.read_payload(self._copies[header.stream, sequence][header.offset])

    def _is_ready(self, copies: list[HeldCopy]) -> bool:
        """Return whether a submission is complete, unexpired and not handed over yet."""
        index = self.held.index
        header, sequence = copies[0].header, copies[0].sequence
        return (
            sum(copy.header.length for copy in copies) == header.total_length
            and header.origin + header.lifetime >= index.time
            and not find_present(index.delivered.get(header.stream, []), sequence, sequence + 1)
        )
