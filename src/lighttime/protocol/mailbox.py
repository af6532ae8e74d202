"""Durable, numbered queues that a client reads and acknowledges."""

from lighttime.protocol.bp.header import Header
from lighttime.protocol.bp.metadata import decode_metadata
from lighttime.protocol.custody.journal import Journal


class Mailbox:
    """A view of the journal's values for one `service`. Entries are numbered from 1.

    With `kind` "bundles", an entry starts with the stream, sequence number and handover time of a
    submission. With "reports", it is a stream, sequence number, reporter, time and, optionally,
    the flags and the source service.
    """

    def __init__(self, journal: Journal, kind: str, service: int) -> None:
        self._journal = journal
        self._name = f"{kind}/{service}"

    def get_last_number(self) -> int:
        return self._journal.get_counter(f"{self._name}/last")

    def get_acknowledged_number(self) -> int:
        return self._journal.get_counter(f"{self._name}/acknowledged")

    def get_entry(self, number: int) -> tuple[int, ...]:
        return self._journal.values[f"{self._name}/{number}"]

    def get_receiver(self) -> tuple[int, ...]:
        """Return the scope and the ID of the latest receiver, or () if none is recorded."""
        return self._journal.values.get(f"{self._name}/receiver", ())

    def set_receiver(self, identity: tuple[int, ...]) -> None:
        self._journal.set_value(f"{self._name}/receiver", identity)
        self._journal.request_sync()

    def commit_receiver(self, identity: tuple[int, ...]) -> None:
        """Like `set_receiver`, in the last commit point. A node that is down makes no new one."""
        name = f"{self._name}/receiver"
        self._journal.values[name] = self._journal.committed_values[name] = identity

    def append(self, entry: tuple[int, ...]) -> None:
        number = self._journal.increment_counter(f"{self._name}/last") + 1
        self._journal.set_value(f"{self._name}/{number}", entry)

    def replace_submission(self, old: tuple[int, int], new: tuple[int, int]) -> None:
        """Give the unacknowledged entry of the submission `old` to the submission `new`."""
        for number in range(self.get_acknowledged_number() + 1, self.get_last_number() + 1):
            entry = self.get_entry(number)
            if entry[:2] == old:
                self._journal.set_value(f"{self._name}/{number}", (*new, *entry[2:]))

    def acknowledge(self, number: int) -> list[tuple[int, ...]]:
        """Remove and return the entries up to and including `number`."""
        number = min(number, self.get_last_number())
        entries = []
        for removed in range(self.get_acknowledged_number() + 1, number + 1):
            entries.append(self.get_entry(removed))
            self._journal.set_value(f"{self._name}/{removed}", ())
        if entries:
            self._journal.set_value(f"{self._name}/acknowledged", (number,))
            self._journal.request_sync()
        return entries


def _get_external_name(header: Header) -> str:
    """Only a TCPCL listener, at service 0, sets an identity, and only in the first fragment."""
    if header.source_service or not (identity := decode_metadata(header.metadata).identity):
        return ""
    return f"bundles/external/{identity.hex()}"


def find_repeated_submission(
    journal: Journal, header: Header, sequence: int
) -> tuple[int, int] | None:
    """Return the stream and sequence of another registered submission of the same external bundle.

    `header` is that of the first fragment.
    """
    registered = journal.values.get(_get_external_name(header))
    if registered is None or registered == (header.stream, sequence):
        return None
    return registered[0], registered[1]


def register_external_bundle(journal: Journal, header: Header, sequence: int) -> None:
    """Make this the submission that represents its external bundle, if it has one."""
    if name := _get_external_name(header):
        journal.set_value(name, (header.stream, sequence))


def unregister_external_bundle(journal: Journal, header: Header, sequence: int) -> None:
    name = _get_external_name(header)
    if journal.values.get(name) == (header.stream, sequence):
        journal.set_value(name, ())


def list_mailboxes_with_receivers(journal: Journal) -> list[tuple[str, int]]:
    """Return the kind and the service of each mailbox that has a recorded receiver."""
    names = [name.split("/") for name in journal.values if name.endswith("/receiver")]
    return [(parts[0], int(parts[1])) for parts in names]


def get_active_services(journal: Journal) -> tuple[int, ...]:
    """Return the services whose bundles a receiver is reading. This outlasts a restart."""
    return journal.values.get("receivers", ())


def commit_active_services(journal: Journal, services: tuple[int, ...]) -> None:
    """Add `services` to the last commit point. A node that is down can make no new one."""
    journal.values["receivers"] = journal.committed_values["receivers"] = services


def set_active_services(journal: Journal, services: tuple[int, ...]) -> None:
    if services != get_active_services(journal):
        journal.set_value("receivers", services)
        journal.request_sync()
