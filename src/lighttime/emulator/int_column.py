"""An array of integers that compiled code reads without creating objects."""

from librt.strings import read_i64_le
from mypy_extensions import i64

from lighttime.plan.model import IntArray


class IntColumn:
    def __init__(self, values: IntArray) -> None:
        self._data: bytes = values.astype("<i8", copy=False).tobytes()

    def get_value(self, index: i64) -> i64:
        return read_i64_le(self._data, index << 3)

    def count_until(self, value: i64) -> i64:
        """Return how many of the ascending values are at most `value`."""
        low: i64 = 0
        high: i64 = len(self._data) >> 3
        while low < high:
            middle = (low + high) >> 1
            if self.get_value(middle) <= value:
                low = middle + 1
            else:
                high = middle
        return low
