"""Records on their way to the store. Durability is defined in plan time, by commit points."""

from typing import Final

from lighttime.plan.constants import MINUTE
from lighttime.protocol.bp.header import Header
from lighttime.protocol.custody.records import RecordWriter, Values

# Records that no output depends on reach a commit point once any of these limits is exceeded.
MAX_LAZY_AGE: Final = 30 * MINUTE
MAX_LAZY_RECORDS: Final = 4096
MAX_LAZY_RELEASED_BYTES: Final = 64_000_000


class Journal:
    """Collects records. The driver makes a commit point after an event that requested one."""

    def __init__(self, values: Values) -> None:
        self.values = values
        self.writer = RecordWriter()  # has the records since the last store commit
        self.is_recoverable = True  # or else `writer` lacks the holds and releases
        # Since the last commit point. Locations do not count, as they depend on the payload mode.
        self.uncommitted_count = 0
        self._uncommitted_values: Values = {}
        # The bytes of `writer` and the changed values up to the last commit point.
        self._committed_size = 0
        self.committed_values: Values = {}
        # The lazy values since the last commit point, up to it, and in store commits.
        self._uncommitted_lazy_values: Values = {}
        self._committed_lazy_values: Values = {}
        self.written_lazy_values: Values = {}
        self.needs_commit = False
        # No output of this or a later event may leave the process before the commit is synced.
        self.needs_sync = False
        self._first_release_time = -1
        self._released_size = 0
        self.transfer_time = -1  # of the latest release to a next hop

    def set_value(self, name: str, numbers: tuple[int, ...]) -> None:
        """Store `numbers` under `name`; an empty tuple deletes it."""
        if numbers:
            self.values[name] = numbers
        else:
            del self.values[name]
        self._uncommitted_values[name] = numbers
        self.uncommitted_count += 1

    def set_committed_value(self, name: str, numbers: tuple[int, ...]) -> None:
        """As `set_value`, but the next store commit has it, whatever the last commit point."""
        if numbers:
            self.values[name] = numbers
        else:
            del self.values[name]
        self.committed_values[name] = numbers

    def set_lazy_value(self, name: str, numbers: tuple[int, ...]) -> None:
        """As `set_value`, but the change needs no commit point unless an earlier record does.

        It reaches `values` with the store commit that has the ledger rows so far.
        """
        self._uncommitted_lazy_values[name] = numbers

    def delete_lazy_values(self, prefix: str) -> None:
        """Delete all lazy values whose names have `prefix`, as of the next store commit."""
        for pending_values in (self._uncommitted_lazy_values, self._committed_lazy_values):
            for name in [name for name in pending_values if name.startswith(prefix)]:
                del pending_values[name]
        for name in [name for name in self.values if name.startswith(prefix)]:
            self.set_committed_value(name, ())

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

    def record_hold(
        self, header: Header, first: int, count: int, depth: int, gaps: tuple[int, ...]
    ) -> None:
        if self.is_recoverable:
            self.writer.write_hold(header, first, count, depth, gaps)
        self.uncommitted_count += 1

    def record_delivery(self, stream: int, first: int, count: int) -> None:
        self.writer.write_delivery(stream, first, count)
        self.uncommitted_count += 1
        self.needs_commit = True

    def record_release(
        self, header: Header, first: int, count: int, now: int, size: int, is_transfer: bool
    ) -> None:
        """Also bound the disk space and the duplicates that uncommitted releases can cost.

        With `is_transfer`, the copy of a next hop replaces this one.
        """
        if is_transfer:
            self.transfer_time = now
        if self.is_recoverable:
            self.writer.write_drop(header, first, count, now if is_transfer else -1)
        self.uncommitted_count += 1
        if self._first_release_time < 0:
            self._first_release_time = now
        self._released_size += size
        if (
            self._released_size > MAX_LAZY_RELEASED_BYTES
            or now - self._first_release_time > MAX_LAZY_AGE
            or self.uncommitted_count > MAX_LAZY_RECORDS
        ):
            self.needs_commit = True

    def begin_snapshot(self) -> None:
        """Replace all records with the values. The caller writes the rest, then a commit point."""
        self.writer.truncate_records(0)
        self.committed_values = self.values.copy()

    def add_commit_point(self) -> None:
        self._committed_size = self.writer.get_size()
        if self._uncommitted_values:
            self.committed_values.update(self._uncommitted_values)
            self._uncommitted_values.clear()
        self._commit_lazy_values()
        self.uncommitted_count = 0
        self.needs_commit = False
        self.needs_sync = False
        self._first_release_time = -1
        self._released_size = 0

    def discard_uncommitted(self, values: Values) -> None:
        """Replace the changes since the last commit point with `values`, as in a crash."""
        self.writer.truncate_records(self._committed_size)
        self._uncommitted_values = values
        self.add_commit_point()

    def take_commit(self, time: int, max_lag: int, confirmed_time: int) -> bytes:
        """Remove and encode the changes up to the last commit point."""
        if not self.uncommitted_count:
            self._commit_lazy_values()
        if self._committed_lazy_values:
            self._write_lazy_values()
        commit = self.writer.take_commit(
            self._committed_size, self.committed_values, time, max_lag, confirmed_time
        )
        self._committed_size = 0
        self.committed_values = {}
        return commit

    def _write_lazy_values(self) -> None:
        for name, numbers in self._committed_lazy_values.items():
            if numbers or name in self.values:
                self.set_committed_value(name, numbers)
        self.written_lazy_values.update(self._committed_lazy_values)
        self._committed_lazy_values.clear()

    def _commit_lazy_values(self) -> None:
        if self._uncommitted_lazy_values:
            self._committed_lazy_values.update(self._uncommitted_lazy_values)
            self._uncommitted_lazy_values.clear()
