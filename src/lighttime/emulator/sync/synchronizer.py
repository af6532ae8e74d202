"""Connects one node to the other processes of its host: frames, reports and grants."""

import time
from functools import partial
from typing import Final

from lighttime.emulator.channel import MAX_FRAME_SIZE
from lighttime.emulator.context import NodeContext
from lighttime.emulator.heap_template import choose_idle_discard_period, discard_pages_if_synced
from lighttime.emulator.message_loss import handle_message_loss
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.sync.batch_receiver import BatchReceiver
from lighttime.emulator.sync.frame_message import PASSIVE, UNNUMBERED, OutboundMessage
from lighttime.emulator.sync.inbox import Inbox
from lighttime.emulator.sync.node_clock import NodeClock
from lighttime.emulator.sync.outbox import Outbox
from lighttime.emulator.sync.slot_control import choose_spin_time
from lighttime.emulator.sync.table import CAN_SPIN, HAS_INPUT, MAX_POST_COUNT
from lighttime.plan.constants import MILLISECOND, NEVER
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.local_sockets import LossHandler

# Frames are sent after this many events or payload bytes, to keep the neighbors busy.
MAX_STEP_EVENTS: Final = 32
MAX_STEP_BYTES: Final = 2_000_000
# The receiver of this many payload bytes writes them to its store before they are due.
_MIN_EAGER_SIZE: Final = 256_000
# After a wait shorter than this many wall nanoseconds, a node polls as long before it sleeps.
_SPIN_TIME: Final = 50_000
# A node that has slept for this many wall nanoseconds is presumed to have no contact.
_MIN_IDLE_TIME: Final = 500 * MILLISECOND
# A frame starts a new message unless one of this many latest ones has its receiver.
_MAX_SCAN_COUNT: Final = 2 * MAX_STEP_EVENTS
_read_monotonic_time: Final = time.monotonic_ns  # compiled code looks other globals up by name


class Synchronizer:
    """With `is_recovered`, the node of a paced run has started from its store."""

    def __init__(self, context: NodeContext, node: EmulatedNode, is_recovered: bool) -> None:
        self.is_recovered = is_recovered
        self.node = node
        self.loop = EventLoop()
        self.clock = NodeClock(context.table, context.node, self.loop)
        self.inbox = Inbox(node, is_recovered, context.run_config.speed is not None)
        self.handle_loss: LossHandler = partial(
            handle_message_loss, context.table, context.can_roll_back
        )
        self.outbox = Outbox(self.clock, self.loop, context.routes, self.handle_loss)
        self._receiver: BatchReceiver | None = None
        self._messages: list[OutboundMessage] = []
        self.frame_counts: dict[int, int] = {}  # of the numbered frames, by receiver
        self._unposted_time = NEVER  # the earliest emission of the frames in `outbox.posts`
        self._spin_time = 0
        self._max_spin_time = choose_spin_time(len(context.routes), _SPIN_TIME)
        self._discard_period = choose_idle_discard_period(context.count_local_nodes())
        self._discard_time = 0 if self._discard_period < NEVER else NEVER  # the next, at least

    def replace_node(self, node: EmulatedNode) -> None:
        """Continue with the incarnation that follows a scripted crash."""
        self.node = self.inbox.node = node

    def join_host(self) -> None:
        directory, inbox = self.clock.table.directory, self.inbox
        self._receiver = BatchReceiver(
            self.loop,
            directory,
            self.node.index,
            inbox.receive_message,
            inbox.receive_small_message,
            self.handle_loss,
        )
        self.clock.join_host()

    def read_input(self) -> bool:
        """Update `clock.safe_time`, and receive its frames. Return whether a generation began."""
        is_new_generation = self.clock.take_generation()
        safe_time = self.clock.take_grant()
        if self.clock.take_flag(HAS_INPUT) or is_new_generation:
            assert self._receiver is not None
            self._receiver.receive_messages()
        self.clock.safe_time = safe_time
        return is_new_generation

    def collect_frames(self) -> int:
        """Add the node's emitted frames to messages, and return their payload size."""
        node = self.node
        size = 0
        for peer, frame, data in node.outbox:
            size += self._open_message(peer).add_frame(frame, data)
        node.outbox = []
        return size

    def has_messages(self) -> bool:
        return len(self._messages) > 0

    def take_messages(self) -> list[OutboundMessage]:
        messages, self._messages = self._messages, []
        return messages

    def send_numbered_messages(self) -> None:
        for message in self.take_messages():
            sequence = self.frame_counts.get(message.receiver, 0)
            self.frame_counts[message.receiver] = sequence + len(message.frames)
            self._send_message(message, message.encode_descriptor(self.node.index, sequence))

    def send_unnumbered_message(self, message: OutboundMessage) -> None:
        # A frame's delay in wall time is measured. The receiver of repeated frames awaits them.
        message.active_time = message.earliest_time if message.kind == UNNUMBERED else PASSIVE
        self._send_message(message, message.encode_descriptor(self.node.index, message.kind))

    def is_blocked(self) -> bool:
        """Return whether a full socket holds back messages; no event should run then."""
        return self.outbox.sender.unsent_size > 0

    def report_times(self, bound: int, wake_time: int) -> None:
        """Promise no new frame before `bound`, and request a grant beyond `wake_time`."""
        posts = self.outbox.posts
        if self.is_blocked():
            self.clock.write_report(min(bound, self._unposted_time), wake_time, [])
            return
        while len(posts) > 2 * MAX_POST_COUNT:
            held_bound = min(bound, self._unposted_time)
            if not self.clock.write_report(held_bound, wake_time, posts[: 2 * MAX_POST_COUNT]):
                return
            del posts[: 2 * MAX_POST_COUNT]
        if self.clock.write_report(bound, wake_time, posts):
            posts.clear()
            self._unposted_time = NEVER

    def wait_for_grant(self, now: int, timeout: int) -> int:
        """Sleep without watching the sockets. Take and return `time.monotonic_ns()`."""
        if self.is_blocked():
            self.wait_for_input(timeout)
        elif now < self._discard_time or timeout <= _MIN_IDLE_TIME:
            self.clock.wait_for_dispatch(self._spin_time, timeout)
        else:
            self.clock.wait_for_dispatch(self._spin_time, _MIN_IDLE_TIME)
            is_idle = _read_monotonic_time() >= now + _MIN_IDLE_TIME
            if is_idle and discard_pages_if_synced(self.node.committer.store):
                self._discard_time = now + self._discard_period
        end: int = _read_monotonic_time()
        may_spin = end - now < self._max_spin_time and self.clock.header[CAN_SPIN]
        self._spin_time = self._max_spin_time if may_spin else 0
        return end

    def wait_for_input(self, timeout: int) -> None:
        if self.is_blocked():
            self.outbox.wake_blocking_receivers()
        self.clock.poll_loop(timeout)

    def _open_message(self, receiver: int) -> OutboundMessage:
        """Return the latest message for `receiver`, or a new one."""
        messages = self._messages
        for index in range(len(messages) - 1, max(0, len(messages) - _MAX_SCAN_COUNT) - 1, -1):
            if messages[index].receiver == receiver:
                if messages[index].payload_size <= MAX_FRAME_SIZE:
                    return messages[index]
                break
        message = OutboundMessage(receiver, self.node.now)
        messages.append(message)
        return message

    def _send_message(self, message: OutboundMessage, descriptor: bytes) -> None:
        self._unposted_time = min(self._unposted_time, message.emission_time)
        parts = (descriptor, *message.payloads) if message.payloads else (descriptor,)
        self.outbox.send_message(message.receiver, message.active_time, parts)
        if message.payload_size >= _MIN_EAGER_SIZE:
            self.outbox.wake_receiver(message.receiver)
