"""The horizon protocol between two neighboring node processes.

A horizon promises that no further frame is processed before it, unless the frame is caused by one
of the recipient's own frames beyond the acknowledged count. The recipient bounds those replies
itself. A promise therefore never depends on the recipient's clock, and idle neighbors skip to
their next event instead of creeping forward together.
"""

from collections import deque
from typing import Final

from lighttime.emulator.frame import Frame, carries_signal
from lighttime.emulator.groups import MAX_RUN_AHEAD
from lighttime.emulator.horizon import DirectionHorizon
from lighttime.emulator.peer_message import Message, encode_message
from lighttime.plan.constants import MAX_SHORT_DELAY, NEVER
from lighttime.scenario.run_config import RunConfig
from lighttime.store.interface import MessagePart, PayloadRange

# A horizon alone is sent only if it advances by more than 1/n of the link's latency.
HORIZON_STEP_DIVISOR: Final = 4
LONG_DELAY_STEP_DIVISOR: Final = 2
# Frames on a long-delay link wait for the next horizon, up to this many payload bytes.
MAX_COALESCED_SIZE: Final = 1_000_000


class PeerLink:
    """The synchronization state for one neighbor. `slot` is its group slot, or -1."""

    def __init__(
        self, run_config: RunConfig, peer: int, slot: int, outbound: list[int], inbound: list[int]
    ) -> None:
        self.peer = peer
        self.slot = slot
        self._outbound = DirectionHorizon(run_config, outbound, inbound, MAX_RUN_AHEAD)
        self._inbound = DirectionHorizon(run_config, inbound, outbound, MAX_RUN_AHEAD)
        self.is_connected = False
        self.has_greeted = False
        self.earliest_send_time = 0
        self.horizon = 0  # no frame from the peer is earlier, replies included
        self.quiet_until = -1  # `update_promise` has no effect up to this event time
        self.frames: list[Frame] = []
        self._payloads: list[MessagePart] = []
        self._payload_size = 0
        self._promise = 0  # what the peer's `horizon` is once it has read all messages
        self._sent_count = 0
        self._received_count = 0
        # (frame number, earliest reply) of unacknowledged frames, ascending in both.
        self._replies: deque[tuple[int, int]] = deque()

    def reset(self, horizon: int) -> None:
        """Start a new connection, on which the peer sends no frame before `horizon`."""
        self.is_connected = True
        self.horizon = horizon
        self.quiet_until = -1
        self._promise = self._sent_count = self._received_count = 0
        self._replies.clear()

    def disconnect(self) -> None:
        self.is_connected = False
        self._clear_frames()

    def add_frame(self, frame: Frame, data: memoryview | list[PayloadRange] | None) -> int:
        """Add `frame` to the next message, and return the size of its payload `data`."""
        self.frames.append(frame)
        size = 0
        if isinstance(data, list):
            self._payloads += data
            size = sum([len(part) for part in data])
        elif data is not None:
            self._payloads.append(data)
            size = len(data)
        self._payload_size += size
        if self.slot < 0:
            self._sent_count += 1
            reply_time = self._inbound.find_earliest_frame(frame.time)
            while self._replies and self._replies[-1][1] >= reply_time:
                self._replies.pop()
            self._replies.append((self._sent_count, reply_time))
            self.horizon = min(self.horizon, reply_time)
        return size

    def receive_message(self, message: Message, earliest_frame_time: int) -> None:
        replies = self._replies
        acknowledged_count: int = message.acknowledged_count
        while replies and replies[0][0] <= acknowledged_count:
            replies.popleft()
        self.horizon = min(message.horizon, replies[0][1]) if replies else message.horizon
        if earliest_frame_time < NEVER:
            self._received_count += len(message.frames)
            reply_time = self._outbound.find_earliest_frame(earliest_frame_time)
            self._promise = min(self._promise, reply_time)
            self.quiet_until = -1

    def update_promise(self, event_time: int) -> bool:
        """Given no event before `event_time`, return whether a message is worth sending.

        The peer cannot process a frame before it has a later horizon, so on a long-delay link
        frames share the message of that horizon.
        """
        if self._promise >= NEVER:
            self.quiet_until = NEVER
            return self.has_urgent_frames()
        outbound = self._outbound
        horizon = outbound.find_earliest_frame(max(event_time, self.earliest_send_time))
        is_long = outbound.latency > MAX_SHORT_DELAY
        step = outbound.latency // (LONG_DELAY_STEP_DIVISOR if is_long else HORIZON_STEP_DIVISOR)
        is_due = horizon > self._promise + step or self.has_urgent_frames()
        if is_due:
            self._promise = max(self._promise, horizon)
        self.quiet_until = min(
            outbound.departure + self._promise + step - horizon, outbound.valid_until
        )
        return is_due

    def has_urgent_frames(self) -> bool:
        """Return whether there are frames that should not wait for the next horizon."""
        return len(self.frames) > 0 and (
            self._outbound.latency <= MAX_SHORT_DELAY
            or self._payload_size >= MAX_COALESCED_SIZE
            or self._promise >= NEVER
        )

    def has_signal(self) -> bool:
        return any(carries_signal(frame) for frame in self.frames)

    def take_message(self) -> list[MessagePart]:
        parts: list[MessagePart] = [
            encode_message(Message(self._promise, self._received_count, self.frames))
        ]
        parts += self._payloads
        self._clear_frames()
        return parts

    def _clear_frames(self) -> None:
        self.frames = []
        self._payloads = []
        self._payload_size = 0
