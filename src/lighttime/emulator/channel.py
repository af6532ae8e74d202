"""One emulated link: windows, delay and loss, applied to whole bursts."""

from lighttime.emulator.frame import Frame
from lighttime.emulator.horizon import LinkHorizon
from lighttime.emulator.loss import create_loss_model
from lighttime.emulator.overtaking import OvertakingTracker
from lighttime.plan.constants import NEVER
from lighttime.plan.cursor import ContactCursor
from lighttime.protocol.context import Context
from lighttime.protocol.ltp.layout import Burst, DataFormat, DataTransmission
from lighttime.protocol.ltp.messages import Batch
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.ranges import find_missing, find_present
from lighttime.protocol.timers import CallbackTimer
from lighttime.scenario.run_config import RunConfig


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
        run_config: RunConfig,
        link: int,
        output: ChannelOutput,
        trackers: dict[int, OvertakingTracker],
    ) -> None:
        super().__init__(link, ContactCursor(run_config.radio, link))
        self.peer = int(run_config.plan.link_destination[link])
        self._context = context
        self._output = output
        self._overtaking = trackers.setdefault(self.peer, OvertakingTracker())
        self._overtaking.horizons.append(LinkHorizon(run_config, link, 0))
        self._actual = ContactCursor(run_config.actual, link)
        self._loss = create_loss_model(run_config.settings.loss_model, run_config.seed, link)
        self._processing_delay: int = run_config.settings.processing_delay
        self._peer_downtimes: list[tuple[int, int]] = [
            (crash.time, crash.time + crash.downtime)
            for crash in run_config.crashes
            if crash.node == self.peer
        ]
        self._burst: Burst | None = None
        # The current burst's frames still to emit, last first: (segment index ranges, delay).
        self._frames: list[tuple[list[int], int]] = []
        self._timer = CallbackTimer(self._emit_due_frames)

    def start_burst(self, burst: Burst) -> None:
        self._plan_frames(burst)
        self._emit_due_frames()

    def finish_burst(self, burst: Burst) -> None:
        if self._burst is None and not self._emit_single_segment(burst):
            self._plan_frames(burst)
        self._burst = None
        self._timer.cancel()
        while self._frames:
            segments, delay = self._frames.pop()
            if segments[-1] > burst.end:
                segments = find_present(segments, burst.first, burst.end)
            if segments:
                self._emit_segments(burst, segments, delay)
        transmission = burst.transmission
        data_size = 0
        if isinstance(transmission, DataTransmission):
            data_size = transmission.measure_data(burst.first, burst.end)
        self.busy_until = burst.get_start_time(burst.end)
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

    def _emit_single_segment(self, burst: Burst) -> bool:
        """Emit or lose a burst of one segment. Return False unless it lies inside one contact."""
        actual = self._actual
        actual.seek(burst.start)
        is_inside = actual.start <= burst.start and burst.get_start_time(burst.end) <= actual.end
        if not is_inside or self._peer_downtimes:
            return False
        if not self._loss.find_lost_segments(actual, burst, burst.first, burst.end):
            self._emit_segments(burst, [burst.first, burst.end], actual.delay)
        return True

    def _plan_frames(self, burst: Burst) -> None:
        self._burst = burst
        actual = self._actual
        burst_end = burst.get_start_time(burst.end)
        index = burst.first
        while index < burst.end:
            start = burst.get_start_time(index)
            actual.seek(start)
            if actual.start > start:
                index = burst.find_segment(min(actual.start - 1, burst_end)) + 1
                continue
            end_index = burst.end
            if burst_end > actual.end or self._peer_downtimes:
                end_index, is_carried = self._find_boundary(burst, index, burst_end)
                if not is_carried:
                    index = end_index
                    continue
            lost = self._loss.find_lost_segments(actual, burst, index, end_index)
            survivors = find_missing(lost, index, end_index) if lost else [index, end_index]
            self._add_frames(burst, survivors)
            index = end_index
        self._frames.reverse()

    def _find_boundary(self, burst: Burst, index: int, burst_end: int) -> tuple[int, bool]:
        """Return how far the conditions of segment `index` last, and whether it is carried."""
        actual = self._actual
        end = burst.get_start_time(index + 1)
        if end > actual.window_end:
            return index + 1, False
        actual.seek(end - 1)
        limit = min(actual.end, burst_end)
        latency = actual.delay + self._processing_delay
        for crash_time, restart_time in self._peer_downtimes:
            if end + latency < crash_time:
                limit = min(limit, crash_time - latency - 1)
            elif end + latency <= restart_time:
                return burst.find_segment(min(limit, restart_time - latency)), False
        return burst.find_segment(limit), True

    def _add_frames(self, burst: Burst, segments: list[int]) -> None:
        if not segments:
            return
        delay = self._actual.delay
        first = segments[0]
        end = segments[-1]
        transmission = burst.transmission
        cuts: list[int] = []
        if end > first + 1 and isinstance(transmission, DataTransmission):
            if self._output.splits_batches:
                cuts = list(range(first + 1, end))
            elif transmission.plain_charge or _continues_block(burst, transmission):
                cuts.append(first + 1)
            latency = delay + self._processing_delay
            for time in transmission.data_format.action_times:
                if time >= burst.start + latency:
                    cuts.append(min(end, burst.find_segment(time - latency - 1)))
                    cuts.append(min(end, burst.find_segment(time - latency)))
        if not cuts:
            self._frames.append((segments, delay))
            return
        cuts.sort()
        cuts.append(end)
        for cut in cuts:
            if cut > first:
                part = find_present(segments, first, cut)
                first = cut
                if part:
                    self._frames.append((part, delay))

    def _emit_due_frames(self) -> None:
        burst = self._burst
        while burst is not None and self._frames:
            segments, delay = self._frames[-1]
            if segments[-1] == burst.end:
                return
            due_time = burst.get_start_time(segments[-1] - 1)
            if due_time > burst.start:
                due_time += 1  # a preemption at the segment's start time still withdraws it
            if due_time > self._context.now:
                self._context.set_timer(self._timer, due_time)
                return
            self._frames.pop()
            self._emit_segments(burst, segments, delay)

    def _emit_segments(self, burst: Burst, segments: list[int], delay: int) -> None:
        """Emit one frame, except that segments which a later one can overtake go singly."""
        now = self._context.now
        latency = delay + self._processing_delay
        earliest = NEVER if now == burst.start else self._overtaking.find_earliest_frame(now)
        # A parallel link can take over the session while the last segment is still radiating.
        has_parallel_link = len(self._overtaking.horizons) > 1
        if earliest >= (burst.get_start_time(segments[-1]) if has_parallel_link else now) + latency:
            self._emit_frame(burst, segments, delay, min(earliest, now + latency))
            return
        cut = max(segments[0], burst.find_segment(earliest - latency))
        if cut > segments[0]:
            self._emit_frame(burst, find_present(segments, segments[0], cut), delay, earliest)
        for index in range(cut, segments[-1]):
            single = find_present(segments, index, index + 1)
            if single:
                self._emit_frame(burst, single, delay, earliest)

    def _emit_frame(self, burst: Burst, segments: list[int], delay: int, earliest: int) -> None:
        transmission = burst.transmission
        size = 0
        for bound in range(0, len(segments), 2):
            size += transmission.get_size_before(segments[bound + 1])
            size -= transmission.get_size_before(segments[bound])
        tail = transmission.tail if segments[-1] == transmission.count else None
        end = burst.get_start_time(segments[-1])
        # After a preemption the last surviving segment, which is plain data, may lie in the past.
        time = max(end + delay + self._processing_delay, earliest)
        if isinstance(transmission, DataTransmission):
            ranges = transmission.find_data_ranges(segments)
            charge = transmission.plain_charge
            if tail is not None:
                charge = transmission.data_format.charge
                if tail.block is None or tail.block.length > transmission.data_format.segment_size:
                    self._add_action_times(transmission.data_format, time, tail.reorder_time)
            batch = Batch(transmission.session, transmission.priority, charge, ranges, tail)
        else:
            batch = Batch(transmission.session, transmission.priority, 0, [], tail)
        first_start = burst.get_start_time(segments[0])
        frame = Frame(time, self.link, burst.start, first_start, end, end + delay, size, batch)
        self._output.emit_frame(self.peer, frame)

    def _add_action_times(self, data_format: DataFormat, time: int, reorder_time: int) -> None:
        """Note that the receiver acts on a transmission's end at `time`, or defers that."""
        if data_format.action_times:
            earliest = self._overtaking.find_earliest_frame(self._context.now)
            data_format.action_times = [
                action_time for action_time in data_format.action_times if action_time >= earliest
            ]
        data_format.action_times.append(time)
        data_format.action_times.append(time + reorder_time)
