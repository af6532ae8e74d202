"""Durable, numbered queues that a client reads and acknowledges."""

from lighttime.protocol.bp.header import Header
from lighttime.protocol.bp.metadata import decode_metadata
from lighttime.protocol.custody.journal import Journal


class Mailbox:
    """A view of the journal's values for one `service`. Entries are numbered from 1.

    With `kind` "bundles", an entry starts with the stream, sequence number and handover time of a
    submission. With "reports", it is a stream, sequence number, reporter, time and optional flags.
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

    def append(self, entry: tuple[int, ...]) -> None:
        number = self._journal.increment_counter(f"{self._name}/last") + 1
        self._journal.set_value(f"{self._name}/{number}", entry)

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


def register_external_bundle(journal: Journal, header: Header, sequence: int) -> bool:
    """Return False if another submission of the same external bundle was registered earlier.

    `header` is that of the first fragment. Only a TCPCL listener, at service 0, sets an identity.
    """
    if header.source_service or not (identity := decode_metadata(header.metadata).identity):
        return True
    name = f"bundles/external/{identity.hex()}"
    if name not in journal.values:
        journal.set_value(name, (header.stream, sequence))
    return journal.values[name] == (header.stream, sequence)


def get_active_services(journal: Journal) -> tuple[int, ...]:
    """Return the services whose bundles a receiver is reading. This outlasts a restart."""
    return journal.values.get("receivers", ())


def set_active_services(journal: Journal, services: tuple[int, ...]) -> None:
    if services != get_active_services(journal):
        journal.set_value("receivers", services)
        journal.request_sync()
