"""The creation times and sizes of consecutive listed submissions that share a header."""

from typing import Final

from librt.strings import BytesWriter, read_i32_le, read_i64_le, write_i32_le, write_i64_le
from mypy_extensions import i64, mypyc_attr

from lighttime.plan.constants import NEVER

TABLE_TAG: Final = 0  # the first byte; no MessagePack array starts with it
_ROWS_OFFSET: Final = 9
_ROW_SIZE: Final = 16
_PAYLOAD_DEFICIT: Final = 8
_ENCODED_DEFICIT: Final = 12


@mypyc_attr(acyclic=True)
class BundleTable:
    """Has bundles `first:end`. A *deficit* is how much smaller they are than the largest one.

    `data` is TABLE_TAG, `first`, and a row for each sequence number up to and including `end`. A
    row has the creation time, and the payload and encoded deficits of all earlier bundles.
    """

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.first: i64 = read_i64_le(data, 1)
        self.end: i64 = self.first + (len(data) - _ROWS_OFFSET) // _ROW_SIZE - 1

    def get_creation_time(self, sequence: i64) -> i64:
        return read_i64_le(self.data, self._locate_row(sequence))

    def find_first_created(self, time: i64) -> i64:
        """Return the first bundle that was created at or after `time`, or `end`."""
        sequence = self.first
        while sequence < self.end and self.get_creation_time(sequence) < time:
            sequence += 1
        return sequence

    def measure_payload_deficit(self, first: i64, count: i64) -> i64:
        return self._sum_column(_PAYLOAD_DEFICIT, first, count)

    def measure_encoded_deficit(self, first: i64, count: i64) -> i64:
        return self._sum_column(_ENCODED_DEFICIT, first, count)

    def count_within(self, first: i64, max_encoded_size: i64, size: i64) -> i64:
        """Return how many bundles from `first` on have at most `size` encoded bytes in all."""
        low: i64 = 0
        high = self.end - first
        while low < high:
            count = (low + high + 1) >> 1
            if count * max_encoded_size - self.measure_encoded_deficit(first, count) <= size:
                low = count
            else:
                high = count - 1
        return low

    def _sum_column(self, column: i64, first: i64, count: i64) -> i64:
        offset = self._locate_row(first) + column
        end_sum = i64(read_i32_le(self.data, offset + count * _ROW_SIZE))
        return end_sum - i64(read_i32_le(self.data, offset))

    def _locate_row(self, sequence: i64) -> i64:
        return _ROWS_OFFSET + (sequence - self.first) * _ROW_SIZE


class TableBuilder:
    def __init__(self, first: int) -> None:
        self._buffer = BytesWriter()
        self._buffer.append(TABLE_TAG)
        write_i64_le(self._buffer, first)
        self._payload_deficit = 0
        self._encoded_deficit = 0

    def add_bundle(self, creation_time: int, payload_deficit: int, encoded_deficit: int) -> None:
        write_i64_le(self._buffer, creation_time)
        write_i32_le(self._buffer, self._payload_deficit)
        write_i32_le(self._buffer, self._encoded_deficit)
        self._payload_deficit += payload_deficit
        self._encoded_deficit += encoded_deficit

    def build_table(self) -> BundleTable:
        self.add_bundle(NEVER, 0, 0)
        return BundleTable(self._buffer.getvalue())
