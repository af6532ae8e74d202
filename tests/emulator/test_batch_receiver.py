import socket
import tempfile
from collections import defaultdict
from pathlib import Path
from random import Random

import pytest

from lighttime.emulator.sync.batch_receiver import BatchReceiver
from lighttime.transport.connection import COPY_LIMIT
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.framing import HEADER


class Peers:
    """The first byte of a message is the index of its sender."""

    def __init__(self, directory, count):
        self.received = defaultdict(list)
        self.batched_count = 0
        self.receiver = BatchReceiver(
            EventLoop(),
            directory,
            0,
            self._receive_message,
            self._receive_small_message,
            pytest.fail,
        )
        self._path = str(directory / "frames-0.sock")
        self.streams = [self.connect_stream() for _ in range(count)]

    def connect_stream(self):
        stream = socket.socket(socket.AF_UNIX)
        stream.connect(self._path)
        return stream

    def _receive_message(self, _connection, data):
        self.received[data[0]].append(bytes(data))

    def _receive_small_message(self, message):
        self.batched_count += 1
        self.received[message[0]].append(message)


@pytest.mark.parametrize(("seed", "peer_count"), [(0, 3), (1, 3), (2, 150)])
def test_each_call_takes_all_whole_messages_in_order_however_they_are_split(seed, peer_count):
    random = Random(seed)
    with tempfile.TemporaryDirectory() as name:
        peers = Peers(Path(name), peer_count)
        expected = defaultdict(list)
        unsent = {}  # by sender: a message, and the rest of its bytes
        for _ in range(600 // peer_count + 20):
            for index, stream in enumerate(peers.streams):
                if index in unsent:
                    message, data = unsent.pop(index)
                    stream.sendall(data)
                    expected[index].append(message)
                for _ in range(random.choice([0, 1, 1, 1, 5])):
                    size = random.choices([60, 300, COPY_LIMIT - 2, COPY_LIMIT], [20, 20, 1, 1])[0]
                    message = bytes([index]) + random.randbytes(size)
                    stream.sendall(HEADER.pack(len(message)) + message)
                    expected[index].append(message)
                if random.random() < 0.1:
                    message = bytes([index]) + random.randbytes(random.choice([60, 70_000]))
                    data, cut = HEADER.pack(len(message)) + message, random.choice([1, 4, 30])
                    stream.sendall(data[:cut])
                    unsent[index] = message, data[cut:]
                elif random.random() < 0.05:  # a new connection may reuse the descriptor
                    stream.close()
                    peers.receiver.receive_messages()
                    peers.streams[index] = peers.connect_stream()
            peers.receiver.receive_messages()
            assert peers.received == expected
        for stream in peers.streams:
            stream.close()
    assert peers.batched_count > 100
