"""Scalar access to the contacts of one link."""

from bisect import bisect_right
from typing import Any, Final
from weakref import WeakValueDictionary

from mypy_extensions import i64, mypyc_attr

from lighttime.plan.constants import MAX_SHORT_DELAY, NEVER, SECOND
from lighttime.plan.model import ContactTable

_BYTE_TIME: Final = 8 * SECOND  # at 1 bit/s
# Compiled code boxes an `int` product with a factor above 2**30. Up to this factor, the product
# with `_BYTE_TIME` fits an `i64`.
_MAX_NATIVE_FACTOR: Final = 1 << 30
_RECENT_CONTACT_COUNT: Final = 8
_NEAR_CONTACT_COUNT: Final = 16


def compute_airtime(size: int, rate: int) -> int:
    """Return the nanoseconds, rounded up, that `size` bytes take at `rate` bit/s."""
    if size < _MAX_NATIVE_FACTOR and rate < NEVER // 2:
        native_size: i64 = size
        return (native_size * _BYTE_TIME + rate - 1) // rate
    return (size * _BYTE_TIME + rate - 1) // rate


def compute_volume(duration: int, rate: int) -> int:
    """Return the whole bytes that fit in `duration` nanoseconds at `rate` bit/s."""
    native_duration: i64 = duration
    byte_times, remainder = native_duration // _BYTE_TIME, native_duration % _BYTE_TIME
    if rate < _MAX_NATIVE_FACTOR:
        return byte_times * rate + remainder * rate // _BYTE_TIME
    if rate < _MAX_NATIVE_FACTOR << 16 and 0 <= byte_times < 1 << 16:
        high_product = remainder * (rate >> 16)  # a long multiplication, with 16 low bits
        low_product = (high_product % _BYTE_TIME << 16) + remainder * (rate & 0xFFFF)
        return byte_times * rate + (high_product // _BYTE_TIME << 16) + low_product // _BYTE_TIME
    return duration * rate // _BYTE_TIME


@mypyc_attr(weakrefs=True)
class ContactColumns:
    """Views of the columns of `table`, whose items are read without a call into NumPy."""

    def __init__(self, table: ContactTable) -> None:
        self.table = table
        self.starts = table.start.data
        self.ends = table.end.data
        self.rates = table.rate.data
        self.delays = table.delay.data
        self.losses: memoryview[Any] = table.loss.data
        self.bursts = table.burst.data


_columns_by_table_id: Final[WeakValueDictionary[int, ContactColumns]] = WeakValueDictionary()


def _get_columns(table: ContactTable) -> ContactColumns:
    columns = _columns_by_table_id.get(id(table))
    if columns is None:
        columns = _columns_by_table_id[id(table)] = ContactColumns(table)
    return columns


class Contact:
    """One row of a contact table, as scalars."""

    def __init__(self) -> None:
        self.row = 0
        self.previous_end = 0
        self.start = 0
        self.end = 0
        self.rate = 1
        self.delay = 0
        self.loss = 0.0
        self.burst = 1
        # The window is the contact and the contacts that follow it without a gap.
        self.window_end = 0

    def copy_fields(self, source: "Contact") -> None:
        self.row = source.row
        self.previous_end = source.previous_end
        self.start = source.start
        self.end = source.end
        self.rate = source.rate
        self.delay = source.delay
        self.loss = source.loss
        self.burst = source.burst
        self.window_end = source.window_end


class ContactCursor(Contact):
    """One contact of a link. Past the last contact, `start` and `end` are NEVER."""

    def __init__(self, table: ContactTable, link: int) -> None:
        super().__init__()
        self.columns = _get_columns(table)
        self._first_row = int(table.offsets[link])
        self._end_row = int(table.offsets[link + 1])
        self._window_row = -1
        self._window_end_row = -1
        self._cached_window_end = 0  # of the rows `_window_row:_window_end_row`
        self.row = self._first_row
        # On a long-delay link, callers alternate between times that are light times apart.
        self._recent: list[Contact] | None = None

    def load_table(self, table: ContactTable, link: int) -> None:
        """Follow `link` in `table` from the next `seek` on."""
        other = ContactCursor(table, link)
        self.copy_fields(other)
        self.columns = other.columns
        self._first_row, self._end_row = other._first_row, other._end_row
        self._window_row = self._window_end_row = -1
        self._recent = None

    def seek(self, time: int) -> None:
        """Move to the first contact that ends after `time`."""
        if self.previous_end <= time < self.end:
            return
        if self._recent is not None:
            for contact in self._recent:
                if contact.previous_end <= time < contact.end:
                    self.copy_fields(contact)
                    return
        self._read_contact(time)
        if self.delay > MAX_SHORT_DELAY:
            recent = self._recent = self._recent or []
            contact = recent.pop() if len(recent) == _RECENT_CONTACT_COUNT else Contact()
            contact.copy_fields(self)
            recent.insert(0, contact)

    def _read_contact(self, time: int) -> None:
        columns = self.columns
        ends = columns.ends
        row = self.row + 1
        key: Any = row  # compiled code boxes it only once
        end: int = ends[key] if 0 < self.end <= time and row < self._end_row else -1
        if time < end:
            self.previous_end = self.end
        else:
            first_row, end_row = self._first_row, self._end_row
            if end >= 0:  # the contact is usually near, and distant rows are in no cache
                first_row, near_row = row + 1, row + _NEAR_CONTACT_COUNT
                end_row = near_row if near_row < end_row and time < ends[near_row] else end_row
            row = key = bisect_right(ends, time, first_row, end_row)
            self.previous_end = ends[row - 1] if row > self._first_row else 0
            if row == self._end_row:
                self.row = row
                self.start = self.end = self.window_end = NEVER
                return
            end = ends[key]
        self.row, self.end = row, end
        self.start = columns.starts[key]
        self.rate = columns.rates[key]
        self.delay = columns.delays[key]
        self.loss = columns.losses[key]
        self.burst = columns.bursts[key]
        if not self._window_row <= row < self._window_end_row:
            row += 1
            while row < self._end_row and columns.starts[row] == end:
                row = self._window_end_row if row == self._window_row else row + 1
                end = ends[row - 1]
            self._window_row, self._window_end_row, self._cached_window_end = self.row, row, end
        self.window_end = self._cached_window_end


def find_next_window(cursors: list[ContactCursor], time: int) -> tuple[int, int]:
    """Return the start (at least `time`) and end of the next window, or (NEVER, NEVER)."""
    start = end = NEVER
    for cursor in cursors:
        cursor.seek(time)
        departure = max(time, cursor.start)
        if departure < start or (departure == start and cursor.window_end > end):
            start = departure
            end = cursor.window_end
    return start, end
