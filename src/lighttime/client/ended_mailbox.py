"""Serves a receiver from what its node held when the run ended."""

import contextlib
import fcntl
import os
from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from pathlib import Path

from lighttime.client.acknowledgements import Acknowledgements
from lighttime.client.endpoints import MANIFEST_FILE_NAME
from lighttime.client.errors import EndpointBusyError
from lighttime.client.held_bundles import (
    DamagedExportError,
    HeldBundles,
    HeldCopy,
    UnreadablePayloadError,
    load_held_bundles,
)
from lighttime.emulator.client_protocol import MailboxKind
from lighttime.emulator.mailbox_reader import Fragment, MailboxReader
from lighttime.plan.errors import InputError
from lighttime.plan.file_owner import require_owner
from lighttime.plan.file_system import attribute_errors
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.mailbox import Mailbox, find_repeated_submission, register_external_bundle
from lighttime.protocol.ranges import find_present
from lighttime.scenario.run_config_files import load_run_config

Identity = tuple[int, int]  # the stream and the sequence number of a submission


def _get_key(copy: HeldCopy) -> tuple[int, int, int]:
    """Return what all copies of a fragment have in common."""
    return copy.header.stream, copy.sequence, copy.header.offset


class EndedNode(MailboxReader):
    """The mailboxes of `node`. All readers number the bundles that it had not handed over alike."""

    def __init__(
        self, run_directory: Path, node: int, node_name: str, held: HeldBundles | None = None
    ) -> None:
        self.held = held or load_held_bundles(run_directory, node, node_name)
        self._run_directory = run_directory
        self._acknowledgements = Acknowledgements(run_directory)
        self._node = node
        self._node_name = node_name
        self._journal = Journal(self.held.index.mailbox_values)
        self._locked_fd = -1
        self._intact_gaps: dict[tuple[int, int, int], tuple[int, ...]] = {}  # by `_get_key`
        self._copies: dict[Identity, dict[int, HeldCopy]] = defaultdict(dict)  # then by offset
        for copy in sorted(
            self.held.index.copies, key=lambda c: (c.header.origin, c.header.offset)
        ):
            if copy.header.destination == node and copy.header.subject is None:
                self._copies[copy.header.stream, copy.sequence][copy.header.offset] = copy
        for identity, copies in self._copies.items():
            if not self._is_ready(list(copies.values())):
                continue
            mailbox = self.get_mailbox("bundles", copies[0].header.destination_service)
            repeated = self.find_repeated_submission(copies[0])
            if repeated is None:
                self.register_copy(copies[0])
                # A lagging node accepts submissions whose creation is ahead of its plan time.
                time = max(self.held.index.time, copies[0].header.origin)
                mailbox.append((*identity, time))
            elif (rank := self.rank_damage(repeated)) and self.rank_damage(identity) < rank:
                # The entry keeps its number, so that later damage renumbers nothing.
                self.register_copy(copies[0])
                mailbox.replace_submission(repeated, identity)

    def find_repeated_submission(self, copy: HeldCopy) -> Identity | None:
        """Return the registered submission whose external bundle the first fragment repeats."""
        return find_repeated_submission(self._journal, copy.header, copy.sequence)

    def register_copy(self, copy: HeldCopy) -> None:
        register_external_bundle(self._journal, copy.header, copy.sequence)

    def rank_damage(self, identity: Identity) -> int:
        """Return 2 if a fragment at this node is damaged, 1 if one cannot be read, or else 0."""
        copies = self._copies.get(identity, {}).values()
        with contextlib.suppress(DamagedExportError, UnreadablePayloadError):
            return 2 if any(self.held.read_payload(copy) is None for copy in copies) else 0
        return 1

    def lock_mailbox(self, kind: MailboxKind, service: int) -> None:
        """Become the only receiver of a mailbox, until `close`."""
        require_owner(self._run_directory / MANIFEST_FILE_NAME)
        path = self._acknowledgements.create_file(f"{self._node}-{kind}-{service}")
        if not path.exists():
            self.remove_acknowledged(kind, service)  # raises InputError
        self._locked_fd = os.open(path, os.O_RDWR)
        try:
            fcntl.flock(self._locked_fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            self.close()
            raise EndpointBusyError(
                f"another receiver is reading the {kind} of {self._node_name}:{service}"
            ) from None
        try:
            self.remove_acknowledged(kind, service)
        except InputError:
            self.close()
            raise
        mailbox, marker_path = self.get_mailbox(kind, service), self._acknowledgements.marker_path
        if marker_path.exists() and mailbox.get_last_number() > mailbox.get_acknowledged_number():
            self.close()
            raise InputError(
                "this run directory may be a copy, or another may have collected this run first, "
                f"and only that one records which {kind} of {self._node_name}:{service} were "
                "acknowledged since the run's end. `lighttime extract` saves all of them; to "
                f"receive them here, delete {marker_path}"
            )

    def remove_acknowledged(self, kind: MailboxKind, service: int) -> list[tuple[int, ...]]:
        """Remove and return the entries that receivers have acknowledged since the run's end."""
        name, subject = f"{self._node}-{kind}-{service}", f"{kind} of {self._node_name}:{service}"
        number = self._acknowledgements.read_number(name, subject)
        return self.get_mailbox(kind, service).acknowledge(number)

    def list_services(self, kind: MailboxKind) -> list[int]:
        names = (name.split("/") for name in self._journal.values if name.endswith("/last"))
        return sorted(int(parts[1]) for parts in names if parts[0] == kind)

    def close(self) -> None:
        if self._locked_fd >= 0:
            os.close(self._locked_fd)
            self._locked_fd = -1
            with contextlib.suppress(OSError):  # it outdates a backup from during the call
                self._acknowledgements.claim_directory()

    def get_mailbox(self, kind: MailboxKind, service: int) -> Mailbox:
        return Mailbox(self._journal, kind, service)

    def move_to_mailbox(self, service: int) -> bool:
        return False

    def acknowledge_entries(self, kind: MailboxKind, service: int, number: int) -> None:
        mailbox = self.get_mailbox(kind, service)
        if number > mailbox.get_acknowledged_number():
            with attribute_errors(self._acknowledgements.directory):
                os.pwrite(self._locked_fd, b"%19d\n" % number, 0)
                os.fsync(self._locked_fd)
            mailbox.acknowledge(number)

    def list_fragments(self, stream: int, sequence: int) -> list[Fragment]:
        return [(c.header, self._find_gaps(c)) for c in self._copies[stream, sequence].values()]

    def read_fragment(self, fragment: Fragment, sequence: int) -> memoryview | None:
        header, gaps = fragment
        copies = self._read_intact_copies(self._copies[header.stream, sequence][header.offset])
        return next((payload for copy, payload in copies if copy.gaps == gaps), None)

    def _find_gaps(self, copy: HeldCopy) -> tuple[int, ...]:
        """Return the gaps of the first intact copy of a fragment; another node's may differ."""
        if copy.header.green_length and _get_key(copy) not in self._intact_gaps:
            gaps = next((intact.gaps for intact, _ in self._read_intact_copies(copy)), copy.gaps)
            self._intact_gaps[_get_key(copy)] = gaps
        return self._intact_gaps.get(_get_key(copy), copy.gaps)

    def _read_intact_copies(self, copy: HeldCopy) -> Iterator[tuple[HeldCopy, memoryview]]:
        """Yield this node's `copy` and then those of other nodes, omitting the damaged ones.

        An acknowledgement discards every copy, so if a copy, or a node that may have one, cannot be
        read, the iteration ends with `InputError`.
        """
        problems: list[str] = []
        for held, candidate in self._list_copies(copy):
            try:
                if (payload := held.read_payload(candidate)) is not None:
                    yield candidate, payload
            except UnreadablePayloadError as error:
                problems += error.problems
        if problems := problems + self._other_copies[1]:
            raise InputError(
                f"a payload at node {self._node_name} is damaged or unreadable, and stays in its "
                "mailbox; `lighttime extract` saves the other bundles",
                *problems,
            )

    def _list_copies(self, copy: HeldCopy) -> Iterator[tuple[HeldBundles, HeldCopy]]:
        """Yield this node's `copy`, and only then load the other nodes for theirs."""
        yield self.held, copy
        yield from self._other_copies[0].get(_get_key(copy), [])

    @cached_property
    def _other_copies(
        self,
    ) -> tuple[dict[tuple[int, int, int], list[tuple[HeldBundles, HeldCopy]]], list[str]]:
        """The other nodes' copies for this node, by `_get_key`, and the errors of reading them."""
        copies = defaultdict(list)
        problems: list[str] = []
        for index, node in enumerate(load_run_config(self._run_directory / "input").plan.nodes):
            if index == self._node:
                continue
            try:
                held = load_held_bundles(self._run_directory, index, node.name)
            except InputError as error:
                problems += error.problems
                continue
            for copy in held.index.copies:
                if copy.header.destination == self._node and copy.header.subject is None:
                    copies[_get_key(copy)].append((held, copy))
        return copies, problems

    def _is_ready(self, copies: list[HeldCopy]) -> bool:
        """Return whether a submission is complete, unexpired and not handed over yet."""
        index = self.held.index
        header, sequence = copies[0].header, copies[0].sequence
        return (
            sum(copy.header.length for copy in copies) == header.total_length
            and header.origin + header.lifetime >= index.time
            and not find_present(index.delivered.get(header.stream, []), sequence, sequence + 1)
        )
