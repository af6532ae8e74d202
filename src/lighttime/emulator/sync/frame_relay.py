"""The coordinator's path for frames: batches those for each other host, and unpacks theirs."""

from collections import deque

from lighttime.emulator.sync.frame_message import MessageHeader
from lighttime.emulator.sync.outbox import Outbox
from lighttime.transport.connection import Connection
from lighttime.transport.framing import HEADER, HEADER_SIZE


class HostLink:
    """The frames for one other host.

    Messages stay in memory until that host acknowledges them, so that a new connection
    between the same two coordinators can resend them.
    """

    def __init__(self) -> None:
        self.is_ready = False  # connected, and the unacknowledged messages have been resent
        self.batch: list[bytes] = []  # sizes and messages
        self.batch_size = 0
        self.incarnation = b""  # of the host's coordinator; the counts below start with it
        self.received_count = 0  # of messages from that host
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
        """Drop those of the first `count` messages that are still retained."""
        while self._acknowledged_count < count:
            self.unacknowledged_size -= len(self._unacknowledged.popleft())
            self._acknowledged_count += 1

    def resume_messages(self, incarnation: bytes, acknowledged_count: int) -> None:
        """Batch the messages that the coordinator of a new connection lacks.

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
    def __init__(self, links: dict[int, HostLink], node_hosts: list[int], outbox: Outbox) -> None:
        self._links = links
        self._node_hosts = node_hosts
        self._outbox = outbox

    def add_outbound_message(self, _connection: Connection, message: memoryview) -> None:
        data = message.tobytes()
        link = self._links[self._node_hosts[MessageHeader(data).receiver]]
        link.retain_message(data)
        if link.is_ready:
            link.add_to_batch(data)

    def deliver_batch(self, batch: memoryview) -> None:
        offset = 0
        while offset < len(batch):
            start = offset + HEADER_SIZE
            size: int = HEADER.unpack_from(batch, offset)[0]
            offset = start + size
            data = batch[start:offset].tobytes()
            header = MessageHeader(data)
            self._links[self._node_hosts[header.sender]].received_count += 1
            self._outbox.send_message(header.receiver, header.active_time, (data,))
