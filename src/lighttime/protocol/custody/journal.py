"""Records on their way to the store. Durability is defined in plan time, by commit points."""

from typing import Final

from lighttime.plan.constants import MINUTE
from lighttime.protocol.custody.records import Record, Value

# Records that no output depends on reach a commit point once any of these limits is exceeded.
MAX_LAZY_AGE: Final = 30 * MINUTE
MAX_LAZY_RECORDS: Final = 4096
MAX_LAZY_RELEASED_BYTES: Final = 64_000_000


class Journal:
    """Collects records. The driver makes a commit point after an event that requested one."""

    def __init__(self, values: dict[str, tuple[int, ...]]) -> None:
        self.values = values
        self.records: list[Record] = []  # since the last commit point
        # Kept apart, so that the commit points do not depend on the payload mode.
        self.locations: list[Record] = []
        self.needs_commit = False
        # No output of this or a later event may leave the process before the commit is synced.
        self.needs_sync = False
        self._first_release_time = -1
        self._released_size = 0

    def set_value(self, name: str, numbers: tuple[int, ...]) -> None:
        """Store `numbers` under `name`; an empty tuple deletes it."""
        if numbers:
            self.values[name] = numbers
        else:
            del self.values[name]
        self.records.append(Value(name, numbers))

    def get_counter(self, name: str) -> int:
        return self.values.get(name, (0,))[0]

    def increment_counter(self, name: str) -> int:
        """Add one to a counter and return its previous value."""
        value = self.get_counter(name)
        self.set_value(name, (value + 1,))
        return value

    def request_sync(self) -> None:
        self.needs_commit = True
        self.needs_sync = True

    def count_release(self, now: int, size: int) -> None:
        """Bound the disk space and the duplicates that uncommitted releases can cost."""
        if self._first_release_time < 0:
            self._first_release_time = now
        self._released_size += size
        if (
            self._released_size > MAX_LAZY_RELEASED_BYTES
            or now - self._first_release_time > MAX_LAZY_AGE
            or len(self.records) > MAX_LAZY_RECORDS
        ):
            self.needs_commit = True

    def take_records(self) -> list[Record]:
        """Return and clear the records since the last commit point."""
        records = self.records + self.locations
        self.records = []
        self.locations = []
        self.needs_commit = False
        self.needs_sync = False
        self._first_release_time = -1
        self._released_size = 0
        return records
