"""The coordinator's path for frames: batches those for each other host, and unpacks theirs."""

from collections import deque

from lighttime.emulator.sync.frame_log import FrameLog
from lighttime.emulator.sync.frame_message import (
    EXPLAINED,
    UNNUMBERED,
    MessageHeader,
    replace_connection_time,
)
from lighttime.emulator.sync.outbox import Outbox, RetainedMessage
from lighttime.plan.constants import NEVER
from lighttime.transport.connection import Connection
from lighttime.transport.framing import HEADER, HEADER_SIZE


class HostLink:
    """The frames for one other host. `log` has all numbered ones, so that it can be recomputed.

    Unnumbered messages stay in memory until that host acknowledges them, so that a new connection
    between the same two coordinators can resend them.
    """

    def __init__(self, log: FrameLog | None) -> None:
        self.log = log
        self.is_ready = False  # connected, and the log has been resent
        self.logged_time = 0  # the host's nodes have logged all earlier frames
        self.batch: list[bytes] = []  # sizes and messages
        self.batch_size = 0
        self.incarnation = b""  # of the host's coordinator; the counts below start with it
        self.received_count = 0  # of unnumbered messages from that host
        self.confirmed_count = 0  # `received_count` in the last acknowledgement to that host
        self.unacknowledged_size = 0
        self._unacknowledged: deque[bytes] = deque()
        self._acknowledged_count = 0

    def add_to_batch(self, message: bytes) -> None:
        self.batch.append(HEADER.pack(len(message)))
        self.batch.append(message)
        self.batch_size += len(message)

    def retain_message(self, message: bytes) -> None:
        self._unacknowledged.append(message)
        self.unacknowledged_size += len(message)

    def acknowledge_messages(self, count: int) -> None:
        """Drop the retained messages among the first `count` unnumbered ones."""
        while self._acknowledged_count < count:
            self.unacknowledged_size -= len(self._unacknowledged.popleft())
            self._acknowledged_count += 1

    def resume_messages(self, incarnation: bytes, acknowledged_count: int) -> None:
        """Batch the unnumbered messages that the coordinator of a new connection lacks.

        Another `incarnation` gets none: its nodes have restarted, and may have processed them.
        """
        if incarnation == self.incarnation:
            self.acknowledge_messages(acknowledged_count)
            for message in self._unacknowledged:
                self.add_to_batch(message)
        else:
            self.incarnation = incarnation
            self._unacknowledged.clear()
            self.unacknowledged_size = self._acknowledged_count = 0
            self.received_count = self.confirmed_count = 0

    def take_batch(self, max_size: int) -> bytes:
        """Remove and return the first messages, until they reach `max_size` bytes."""
        end, size = len(self.batch), self.batch_size
        if size > max_size:
            end = size = 0
            while size < max_size:
                size += len(self.batch[end + 1])
                end += 2
        batch = b"".join(self.batch[:end])
        del self.batch[:end]
        self.batch_size -= size
        return batch


class FrameRelay:
    def __init__(
        self,
        links: dict[int, HostLink],
        node_hosts: list[int],
        outbox: Outbox,
        logged_times: memoryview,
    ) -> None:
        self.listen_time = 0  # `time.monotonic_ns()`, once the nodes can connect
        self._links = links
        self._node_hosts = node_hosts
        self._outbox = outbox
        self._logged_times = logged_times

    def add_outbound_message(self, _connection: Connection, message: memoryview) -> None:
        header = MessageHeader(message)
        link = self._links[self._node_hosts[header.receiver]]
        data = message.tobytes()
        if header.connection_time < NEVER:  # another host cannot compare it with its own clock
            is_explained = header.connection_time <= self.listen_time
            data = replace_connection_time(data, EXPLAINED if is_explained else NEVER)
        if header.sequence == UNNUMBERED:
            link.retain_message(data)
        elif link.log is not None:
            link.log.append_descriptor(data[: header.descriptor_size], header.latest_time)
            if header.latest_time < link.logged_time:
                return
        if link.is_ready:
            link.add_to_batch(data)

    def deliver_batch(self, batch: memoryview) -> None:
        offset = 0
        while offset < len(batch):
            start = offset + HEADER_SIZE
            size: int = HEADER.unpack_from(batch, offset)[0]
            offset = start + size
            self.deliver_message(batch[start:offset])

    def deliver_logged_message(self, descriptor: memoryview) -> None:
        """Deliver a message that another host has resent from its log, on a new connection."""
        self.deliver_message(memoryview(replace_connection_time(descriptor.tobytes(), EXPLAINED)))

    def deliver_message(self, message: memoryview) -> None:
        header = MessageHeader(message)
        receiver = header.receiver
        logged_time: int = self._logged_times[receiver]
        is_numbered = header.sequence != UNNUMBERED
        if is_numbered and header.latest_time < logged_time:
            return
        if not is_numbered:
            self._links[self._node_hosts[header.sender]].received_count += 1
        data = message.tobytes()
        self._outbox.send_message(receiver, header.active_time, (data,))
        if is_numbered:
            descriptor = data[: header.descriptor_size]
            self._outbox.retain_message(
                RetainedMessage(receiver, header.active_time, header.latest_time, descriptor)
            )
