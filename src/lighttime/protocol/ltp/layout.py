"""Segment sizes and times, computed per stretch of equal segments instead of per segment."""

from typing import Final

from librt import vecs
from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from lighttime.plan.cursor import compute_airtime, compute_volume
from lighttime.protocol.ltp.messages import CHECKPOINT_END_OF_BLOCK, Segment
from lighttime.protocol.range_vectors import append_range, count_members, create_range

# A segment has at most one private header extension, with a tag byte and a length byte.
RESERVATION_EXTENSION_SIZE: Final = 3  # priority byte; the charge follows as an SDNV
BUNDLE_POINTER_SIZE: Final = 2
CHECKPOINT_TIMING_SIZE: Final = 20  # added to the reservation: departure, excess, reorder time
REPORT_TIMING_SIZE: Final = 26  # departure, excess delay and echo, 8 bytes each
MAX_HEADER_SIZE: Final = 80
# Columns of a stretch.
_INDEX: Final = 0
_POSITION: Final = 1
_OFFSET: Final = 2
_LENGTH: Final = 3
_SIZE: Final = 4
_STRETCH_WIDTH: Final = 5
_TYPICAL_STRETCH_COUNT: Final = 4  # beside one per range


def measure_sdnv(value: i64) -> i64:
    size: i64 = 1
    while value >= 128:
        value >>= 7
        size += 1
    return size


def measure_header(engine: int, session: int) -> int:
    """Return the size of a segment header without extensions."""
    return 2 + measure_sdnv(engine) + measure_sdnv(session)


def measure_report_body(report: Segment) -> int:
    claims = report.claims
    lower: i64 = report.lower
    size: i64 = REPORT_TIMING_SIZE + measure_sdnv(report.serial) + measure_sdnv(report.reply_serial)
    size += measure_sdnv(report.upper) + measure_sdnv(lower) + measure_sdnv(len(claims) // 2)
    for index in range(0, len(claims), 2):
        size += measure_sdnv(claims[index] - lower)
        size += measure_sdnv(claims[index + 1] - claims[index])
    return size


@mypyc_attr(acyclic=True)
class Transmission:
    """Segments of one session that wait to be radiated in order. This class is one segment."""

    def __init__(self, session: int, priority: int, use: int, tail: Segment, size: int) -> None:
        self.session = session
        self.priority = priority
        self.use = use
        self.tail = tail
        self.size = size
        self.count = 1
        self.sent_count = 0

    def get_size_before(self, index: int) -> int:
        """Return the encoded bytes of segments `0:index`."""
        return self.size if index else 0

    def count_segments_within(self, size: int) -> int:
        """Return how many leading segments fit in `size` encoded bytes."""
        return 1 if size >= self.size else 0


@mypyc_attr(acyclic=True, free_list_len=1)
class DataFormat:
    """What the data segments of one session share."""

    def __init__(
        self,
        engine: int,
        session: int,
        priority: int,
        segment_size: int,
        charge: int,
        has_pointer: bool,
    ) -> None:
        self.session = session
        # Of the block. It selects the receiver's storage limit, also for a repetition.
        self.priority = priority
        self.segment_size = segment_size
        self.charge = charge
        self.has_pointer = has_pointer  # to the first bundle that starts in the segment
        self.header_size = measure_header(engine, session)
        # The client service number takes one byte.
        self.fixed_size = self.header_size + RESERVATION_EXTENSION_SIZE + 1
        if has_pointer:
            self.fixed_size += BUNDLE_POINTER_SIZE
        # For the radio: when the receiver reads the session's state. No batch spans these times.
        self.action_times = vec[i64]()


@mypyc_attr(acyclic=True, free_list_len=1)
class DataTransmission(Transmission):
    """The data segments that carry `ranges` of a block; the last one is `tail`.

    If `is_buffered`, only `tail` carries the block's charge.
    """

    def __init__(
        self,
        data_format: DataFormat,
        priority: int,
        use: int,
        tail: Segment,
        ranges: vec[i64],
        is_buffered: bool,
    ) -> None:
        super().__init__(data_format.session, priority, use, tail, 0)
        self.data_format = data_format
        self.ranges = ranges
        self.plain_charge = 0 if is_buffered else data_format.charge
        self.tail_length = 0  # block data in `tail`
        self._tail_position = 0
        # Per stretch: its first segment's index, encoded position and block offset, and each
        # segment's data length and encoded size. Built when the transmission is first divided.
        self._stretches = vec[i64]()
        self._measure_stretches(False)

    def get_size_before(self, index: int) -> int:
        if index == 0:
            return 0
        if index >= self.count - 1:
            return self.size if index == self.count else self._tail_position
        stretches = self._get_stretches()
        row = _find_stretch(stretches, _INDEX, index)
        size = stretches[row + _SIZE]
        return stretches[row + _POSITION] + (index - stretches[row + _INDEX]) * size

    def count_segments_within(self, size: int) -> int:
        if size >= self._tail_position:
            return self.count if size >= self.size else self.count - 1
        stretches = self._get_stretches()
        row = _find_stretch(stretches, _POSITION, size)
        count = (size - stretches[row + _POSITION]) // stretches[row + _SIZE]
        return stretches[row + _INDEX] + count

    def find_data_ranges(self, segments: vec[i64]) -> vec[i64]:
        """Return the block data of the segment index ranges `segments`."""
        if segments[1] - segments[0] == self.count:
            return self.ranges
        ranges = vec[i64](capacity=len(segments))
        stretches = self._get_stretches()
        for bound in range(0, len(segments), 2):
            first = segments[bound]
            end = segments[bound + 1]
            row = _find_stretch(stretches, _INDEX, first)
            while first < end:
                length = stretches[row + _LENGTH]
                offset = stretches[row + _OFFSET] + (first - stretches[row + _INDEX]) * length
                row += _STRETCH_WIDTH
                stop = end
                if row < len(stretches) and stretches[row + _INDEX] < end:
                    stop = stretches[row + _INDEX]
                ranges = append_range(ranges, offset, offset + (stop - first) * length)
                first = stop
        return ranges

    def measure_data(self, first: int, end: int) -> int:
        """Return the bytes of block data in segments `first:end`."""
        if end - first == self.count:
            return count_members(self.ranges)
        return count_members(self.find_data_ranges(create_range(first, end)))

    def _get_stretches(self) -> vec[i64]:
        if len(self._stretches) == 0:
            row_count = _TYPICAL_STRETCH_COUNT + len(self.ranges) // 2
            self._stretches = vec[i64](capacity=row_count * _STRETCH_WIDTH)
            self._measure_stretches(True)
        return self._stretches

    def _measure_stretches(self, keeps_rows: bool) -> None:
        """Set the totals and, if `keeps_rows`, append a row per stretch to `_stretches`."""
        data_format = self.data_format
        ranges = self.ranges
        charge_size = measure_sdnv(self.plain_charge)
        fixed_size: i64 = data_format.fixed_size + charge_size
        segment_size: i64 = data_format.segment_size
        index: i64 = 0
        position = length = size = index
        for bound in range(0, len(ranges), 2):
            offset = ranges[bound]
            end = ranges[bound + 1]
            while offset < end:
                length = min(segment_size, end - offset)
                offset_size = measure_sdnv(offset)
                count: i64 = 1
                if end - offset >= 2 * length:
                    size_limit: i64 = 1 << 7 * offset_size  # of the offsets with this size
                    count = (min(end - length, size_limit - 1) - offset) // length + 1
                size = fixed_size + offset_size + measure_sdnv(length) + length
                if keeps_rows:
                    stretches = vecs.append(vecs.append(self._stretches, index), position)
                    stretches = vecs.append(vecs.append(stretches, offset), length)
                    self._stretches = vecs.append(stretches, size)
                index += count
                position += count * size
                offset += count * length
        self.count = index
        self.tail_length = length
        self._tail_position = position - size
        self.size = position + measure_sdnv(data_format.charge) - charge_size
        tail = self.tail
        if tail.type <= CHECKPOINT_END_OF_BLOCK:
            self.size += CHECKPOINT_TIMING_SIZE
            self.size += measure_sdnv(tail.serial) + measure_sdnv(tail.reply_serial)
            if tail.block is not None and tail.block.expedited_distance:
                self.size += measure_sdnv(tail.block.expedited_distance)


def _find_stretch(stretches: vec[i64], column: i64, value: i64) -> i64:
    """Return the start of the last row of `stretches` whose `column` is at most `value`."""
    low: i64 = 0
    high = len(stretches) // _STRETCH_WIDTH
    while high - low > 1:
        middle = (low + high) >> 1
        if stretches[middle * _STRETCH_WIDTH + column] <= value:
            low = middle
        else:
            high = middle
    return low * _STRETCH_WIDTH


@mypyc_attr(acyclic=True, free_list_len=1)
class Burst:
    """Segments `first:end` of a transmission, radiated back to back from `start` at `rate`."""

    def __init__(self, transmission: Transmission, start: int, rate: int) -> None:
        self.transmission = transmission
        self.start = start
        self.rate = rate
        self.first = transmission.sent_count
        self.end = transmission.count
        self._position = transmission.get_size_before(self.first)
        self.end_time = start + compute_airtime(transmission.size - self._position, rate)

    def truncate_segments(self, end: int) -> None:
        """Omit the segments from index `end` on."""
        if end < self.end:
            self.end_time = self.get_start_time(end)
            self.end = end

    def get_start_time(self, index: int) -> int:
        """Return when segment `index` starts, which is when the one before it ends."""
        if index == self.first:
            return self.start
        if index == self.end:
            return self.end_time
        size = self.transmission.get_size_before(index) - self._position
        return self.start + compute_airtime(size, self.rate)

    def find_segment(self, time: int) -> int:
        """Return the index of the first segment that ends after `time`, or `end`."""
        if time <= self.start:
            return self.first
        size = self._position + compute_volume(time - self.start, self.rate)
        return min(self.transmission.count_segments_within(size), self.end)
