"""One emulated link: windows, delay and loss, applied to whole bursts."""

from typing import Final

from librt import vecs
from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from lighttime.emulator.frame import Frame
from lighttime.emulator.horizon import LinkHorizon
from lighttime.emulator.loss import create_link_loss, find_lost_ranges
from lighttime.emulator.overtaking import OvertakingTracker
from lighttime.plan.constants import NEVER
from lighttime.plan.cursor import ContactCursor
from lighttime.plan.delay_steps import compute_max_delay_drop
from lighttime.protocol.context import Context
from lighttime.protocol.ltp.layout import Burst, DataFormat, DataTransmission
from lighttime.protocol.ltp.messages import Batch
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.range_vectors import (
    NO_RANGES,
    create_range,
    intersect_range,
    subtract_ranges,
)
from lighttime.protocol.timers import CallbackTimer
from lighttime.scenario.timeline import Timeline, count_past_items

# A batch that later segments can overtake is divided into at most this many frames. They are all
# in flight together, so one per segment would take memory in proportion to the link's rate.
MAX_OVERTAKEN_FRAMES: Final = 64
# Data bytes. A frame travels between processes in one message, whose size is limited. The limit
# decides how overtaken segments are grouped, so it must not depend on the payload mode or speed.
MAX_FRAME_SIZE: Final = 32_000_000


class ChannelOutput:
    """Takes what a node's channels produce."""

    # Emit every segment as its own frame. It is the reference for tests of batching, and is off
    # because it multiplies the cost by the segments per block (journal/segment-batches.md).
    splits_batches: bool = False

    def emit_frame(self, peer: int, frame: Frame) -> None:
        raise NotImplementedError

    def record_burst(self, link: int, burst: Burst) -> None:
        """Observe all segments of a finished burst, lost or not."""
        raise NotImplementedError


def _continues_block(burst: Burst, transmission: DataTransmission) -> bool:
    """Return whether the receiver may have buffered segments from before `burst`."""
    return burst.first > 0 or (transmission.ranges[0] > 0 and not transmission.tail.reply_serial)


@mypyc_attr(acyclic=True, free_list_len=1)
class _PlannedFrame:
    """The surviving segments of a frame: index ranges `segments`, or else all of `first:end`."""

    def __init__(self, first: int, end: int, segments: vec[i64], delay: int) -> None:
        self.first = first
        self.end = end
        self.segments = segments
        self.delay = delay
        self.next: _PlannedFrame | None = None

    def select_segments(self, first: int, end: int) -> "_PlannedFrame | None":
        """Return the part within `first:end`, unless it is empty."""
        first, end = max(first, self.first), min(end, self.end)
        if first >= end:
            return None
        if not len(self.segments):
            return _PlannedFrame(first, end, NO_RANGES, self.delay)
        return _plan_frame(intersect_range(self.segments, first, end), self.delay)


def _plan_frame(segments: vec[i64], delay: int) -> _PlannedFrame | None:
    if not len(segments):
        return None
    first, end = segments[0], segments[-1]
    return _PlannedFrame(first, end, segments if len(segments) > 2 else NO_RANGES, delay)


class Channel(Radio):
    """Turns bursts into frames.

    A frame is emitted once its last segment has started, so no preemption can change it. Only two
    kinds of segment make a receiver act: the last of a transmission, and the first to reach it
    after an interruption, unless it only starts to fill an input buffer. Each of them ends a
    frame, and no frame spans an action that another burst causes, so a batch behaves as its
    segments would.
    """

    def __init__(
        self,
        context: Context,
        timeline: Timeline,
        link: int,
        output: ChannelOutput,
        trackers: dict[int, OvertakingTracker],
    ) -> None:
        super().__init__(link, ContactCursor(timeline.get_stage(context.now).radio, link))
        run_config = timeline.run_config
        self.peer = int(run_config.plan.link_destination[link])
        self._context = context
        self._output = output
        self._processing_delay: int = run_config.settings.processing_delay
        self.load_timeline(timeline, trackers.setdefault(self.peer, OvertakingTracker()))
        self._has_linear_delays: bool = run_config.plan.has_linear_delays
        self._latest_frame_time = 0  # only with linear delays
        self._burst: Burst | None = None
        # The linked list of the current burst's frames that are still to emit.
        self._next_frame: _PlannedFrame | None = None
        self._last_frame: _PlannedFrame | None = None
        self._timer = CallbackTimer(self._emit_due_frames)

    def load_timeline(self, timeline: Timeline, tracker: OvertakingTracker) -> None:
        """Decide the later bursts on `timeline`. All channels to the peer get one new `tracker`."""
        run_config = timeline.run_config
        self._overtaking = tracker
        tracker.horizons.append(LinkHorizon(run_config, self.link, 0))
        self._actual = ContactCursor(run_config.actual, self.link)
        self._loss = create_link_loss(run_config, self.link)
        self._peer_crashes = timeline.list_crashes(self.peer) or None

    def start_burst(self, burst: Burst) -> None:
        self._plan_frames(burst)
        self._emit_due_frames()

    def finish_burst(self, burst: Burst) -> None:
        if self._burst is None:
            self._plan_frames(burst)
        else:
            self._timer.cancel()
        self._burst = None
        planned = self._next_frame
        self._next_frame = self._last_frame = None
        while planned is not None:
            part = planned if planned.end <= burst.end else planned.select_segments(0, burst.end)
            if part is not None:
                self._emit_segments(burst, part)
            planned = planned.next
        transmission = burst.transmission
        data_size = 0
        if isinstance(transmission, DataTransmission):
            data_size = transmission.measure_data(burst.first, burst.end)
        self.busy_until = burst.end_time
        self._context.ledger.record_transmission(
            self._context.now,
            self.link,
            burst.start,
            self.busy_until,
            burst.get_start_time(burst.end - 1),
            transmission.get_size_before(burst.end) - transmission.get_size_before(burst.first),
            data_size,
            burst.end - burst.first,
            transmission.priority,
            transmission.use,
            transmission.session,
        )
        self._output.record_burst(self.link, burst)

    def _plan_frames(self, burst: Burst) -> None:
        self._burst = burst
        actual = self._actual
        burst_end = burst.end_time
        index = burst.first
        while index < burst.end:
            start = burst.get_start_time(index)
            actual.seek(start)
            if actual.start > start:
                index = burst.find_segment(min(actual.start - 1, burst_end)) + 1
                continue
            end_index = burst.end
            if burst_end > actual.end or self._peer_crashes is not None:
                end_index, is_carried = self._find_boundary(burst, index, burst_end)
                if not is_carried:
                    index = end_index
                    continue
            lost = find_lost_ranges(self._loss, actual, burst, index, end_index)
            if not len(lost):
                self._add_frames(burst, _PlannedFrame(index, end_index, NO_RANGES, actual.delay))
            else:
                segments = subtract_ranges(index, end_index, lost)
                if survivors := _plan_frame(segments, actual.delay):
                    self._add_frames(burst, survivors)
            index = end_index

    def _find_boundary(self, burst: Burst, index: int, burst_end: int) -> tuple[int, bool]:
        """Return how far the conditions of segment `index` last, and whether it is carried."""
        actual = self._actual
        end = burst.get_start_time(index + 1)
        if end > actual.window_end:
            return index + 1, False
        actual.seek(end - 1)
        limit = min(actual.end, burst_end)
        latency = actual.delay + self._processing_delay
        if (crashes := self._peer_crashes) is not None:
            past_count = count_past_items(crashes, end + latency)
            if past_count:
                restart_time: int = crashes[past_count - 1].time + crashes[past_count - 1].downtime
                if end + latency <= restart_time:
                    return burst.find_segment(min(limit, restart_time - latency)), False
            if past_count < len(crashes):
                limit = min(limit, crashes[past_count].time - latency - 1)
        return burst.find_segment(limit), True

    def _add_frames(self, burst: Burst, survivors: _PlannedFrame) -> None:
        first = survivors.first
        transmission = burst.transmission
        if survivors.end > first + 1 and isinstance(transmission, DataTransmission):
            while (cut := self._find_cut(burst, transmission, survivors, first)) < survivors.end:
                self._append_frame(survivors.select_segments(first, cut))
                first = cut
        is_whole = first == survivors.first
        self._append_frame(survivors if is_whole else survivors.select_segments(first, NEVER))

    def _find_cut(
        self, burst: Burst, transmission: DataTransmission, survivors: _PlannedFrame, first: int
    ) -> int:
        """Return the least index above `first` at which a frame of `survivors` must end."""
        if self._output.splits_batches or (
            first == survivors.first
            and (transmission.plain_charge or _continues_block(burst, transmission))
        ):
            return first + 1
        cut = min(survivors.end, first + MAX_FRAME_SIZE // transmission.data_format.segment_size)
        latency = survivors.delay + self._processing_delay
        for time in transmission.data_format.action_times:
            if time >= burst.start + latency:
                index = burst.find_segment(time - latency - 1)
                if index <= first:
                    index = burst.find_segment(time - latency)
                if index > first:
                    cut = min(cut, index)
        return cut

    def _append_frame(self, planned: _PlannedFrame | None) -> None:
        if planned is not None:
            if self._last_frame is None:
                self._next_frame = planned
            else:
                self._last_frame.next = planned
            self._last_frame = planned

    def _emit_due_frames(self) -> None:
        burst = self._burst
        while burst is not None and (planned := self._next_frame) is not None:
            if planned.end == burst.end:
                return
            due_time = burst.get_start_time(planned.end - 1)
            if due_time > burst.start:
                due_time += 1  # a preemption at the segment's start time still withdraws it
            if due_time > self._context.now:
                self._context.set_timer(self._timer, due_time)
                return
            self._next_frame = planned.next
            self._emit_segments(burst, planned)

    def _emit_segments(self, burst: Burst, planned: _PlannedFrame) -> None:
        """Emit one frame, except that segments which a later one can overtake are divided."""
        now = self._context.now
        if now == burst.start:
            self._emit_frame(burst, planned, 0)
            return
        latency = planned.delay + self._processing_delay
        earliest = self._overtaking.find_earliest_frame(now)
        # A parallel link can take over the session while the last segment is still radiating.
        has_parallel_link = len(self._overtaking.horizons) > 1
        if earliest >= (burst.get_start_time(planned.end) if has_parallel_link else now) + latency:
            self._emit_frame(burst, planned, min(earliest, now + latency))
            return
        cut = max(planned.first, burst.find_segment(earliest - latency))
        if head := planned.select_segments(0, cut):
            self._emit_frame(burst, head, earliest)
        step = 1 + (planned.end - cut) // MAX_OVERTAKEN_FRAMES
        for index in range(cut, planned.end, step):
            if part := planned.select_segments(index, index + step):
                self._emit_frame(burst, part, earliest)

    def _emit_frame(self, burst: Burst, planned: _PlannedFrame, earliest: int) -> None:
        transmission = burst.transmission
        segments, delay = planned.segments, planned.delay
        size = transmission.get_size_before(planned.end)
        size -= transmission.get_size_before(planned.first)
        for bound in range(1, len(segments) - 1, 2):
            size -= transmission.get_size_before(segments[bound + 1])
            size += transmission.get_size_before(segments[bound])
        tail = transmission.tail if planned.end == transmission.count else None
        end = burst.get_start_time(planned.end)
        # After a preemption the last surviving segment, which is plain data, may lie in the past.
        time = max(end + delay + self._processing_delay, earliest)
        if self._has_linear_delays:
            if 0 < self._latest_frame_time - time <= compute_max_delay_drop(delay):
                time = self._latest_frame_time
            self._latest_frame_time = time
        ranges, charge, priority = NO_RANGES, 0, transmission.priority
        if isinstance(transmission, DataTransmission):
            ranges, priority = transmission.ranges, transmission.data_format.priority
            if size < transmission.size:
                if not len(segments):
                    segments = create_range(planned.first, planned.end)
                ranges = transmission.find_data_ranges(segments)
            charge = transmission.plain_charge
            if tail is not None:
                charge = transmission.data_format.charge
                if tail.block is None or tail.block.length > transmission.data_format.segment_size:
                    self._add_action_times(transmission.data_format, time, tail.reorder_time)
        batch = Batch(transmission.session, priority, charge, ranges, tail)
        first_start = burst.get_start_time(planned.first)
        frame = Frame(time, self.link, burst.start, first_start, end, end + delay, size, batch)
        self._output.emit_frame(self.peer, frame)

    def _add_action_times(self, data_format: DataFormat, time: int, reorder_time: int) -> None:
        """Note that the receiver acts on a transmission's end at `time`, or defers that."""
        action_times = vec[i64]([time, time + reorder_time])
        if len(data_format.action_times):
            earliest = self._overtaking.find_earliest_frame(self._context.now)
            for action_time in data_format.action_times:
                if action_time >= earliest:
                    action_times = vecs.append(action_times, action_time)
        data_format.action_times = action_times
