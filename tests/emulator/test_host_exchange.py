"""The coordinator of node a on host 0. The test plays node a, and host 1 with node b."""

import tempfile
from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock

import numpy as np
import pytest

from lighttime.emulator.checkpoints.barrier import RollbackRequiredError
from lighttime.emulator.context import STATUS_WIDTH, CoordinatorContext
from lighttime.emulator.frame import Frame
from lighttime.emulator.sync import host_exchange
from lighttime.emulator.sync.coordinator import Coordinator
from lighttime.emulator.sync.frame_message import UNNUMBERED, MessageHeader, OutboundMessage
from lighttime.emulator.sync.host_exchange import Acknowledgement, Hello
from lighttime.emulator.sync.node_clock import NodeClock
from lighttime.emulator.sync.outbox import Outbox
from lighttime.emulator.sync.rounds import Round
from lighttime.emulator.sync.table import PROMISED_ROUND_COUNT, STARTED_ROUND_COUNT, SyncTable
from lighttime.plan.constants import BULK, NEVER, SECOND
from lighttime.protocol.ltp.messages import Batch
from lighttime.protocol.range_vectors import create_range
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.framing import HEADER, HEADER_SIZE
from lighttime.transport.sockets import create_listener
from tests.support.scenarios import make_bidirectional_contacts, make_run_config

END_S = 1000


def encode_times(*times):
    return np.array(times, np.int64).tobytes()


def encode_message(sender, sequence, *times_s):
    message = OutboundMessage(1 - sender, 0)
    for time_s in times_s:
        batch = Batch(1, BULK, 0, create_range(0, 1), None)
        message.add_frame(Frame(time_s * SECOND, sender, 0, 0, 0, 0, 1, batch), None)
    return message.encode_descriptor(sender, sequence)


class Hosts:
    def __init__(self, directory, speed):
        run_config = replace(
            make_run_config(make_bidirectional_contacts("a", "b", 0, END_S), end=END_S), speed=speed
        )
        self.table = SyncTable(directory, 2)
        self.records, self.frame_times_s = [], []  # that host 0 has sent
        mesh = Mock(unsent_size=0, send=self._decode_message)
        status = memoryview(bytearray(8 * STATUS_WIDTH)).cast("q")
        self.coordinator = Coordinator(
            CoordinatorContext(
                run_config, 0, [0, 1], self.table, status, lambda *_: mesh, lambda: speed is None
            )
        )
        self.exchange = self.coordinator._exchange
        self.clock = NodeClock(self.table, 0, EventLoop())
        self._node_socket = create_listener(directory / "frames-0.sock")
        self.report_time(0)
        self.connect_host(b"first")

    def _decode_message(self, _peer, record, batch=b""):
        if len(record) > HEADER_SIZE:
            self.records.append(host_exchange._decode_record(record[HEADER_SIZE:]))
        while batch:
            end = HEADER_SIZE + HEADER.unpack_from(batch)[0]
            header = MessageHeader(memoryview(batch[HEADER_SIZE:end]))
            self.frame_times_s.append(header.create_reader().read_frame().time // SECOND)
            batch = batch[end:]

    def serve_hosts(self):
        self.coordinator._sleeper.wake_process(self.table.coordinator, 1)  # it must not sleep
        self.coordinator._serve_hosts(self.exchange)

    def report_time(self, time):
        self.clock.wait_for_wake(0, 0)
        self.clock.take_generation()
        self.clock.take_grant()
        assert self.clock.write_report(time, NEVER, [])
        self.serve_hosts()

    def receive_record(self, record, message=b""):
        batch = HEADER.pack(len(message)) + message if message else b""
        self.exchange.on_message(1, memoryview(host_exchange._encode_record(record) + batch))

    def connect_host(self, incarnation, received_count=0):
        self.exchange.on_disconnect(1)
        self.exchange.on_connect(1)
        own_incarnation, zero = self.records[-1].incarnation, encode_times(0)
        self.receive_record(Hello(0, zero, zero, incarnation, own_incarnation, received_count))


@pytest.fixture
def directory():
    with tempfile.TemporaryDirectory() as name:
        yield Path(name)


def test_restart_of_a_host_that_has_sent_frames_rolls_this_host_back(directory):
    hosts = Hosts(directory, None)
    hosts.connect_host(b"restarted before any event")
    hosts.receive_record(Round(0), encode_message(1, 0, 900))
    hosts.connect_host(b"restarted before any event")
    with pytest.raises(RollbackRequiredError, match="host 1 has restarted"):
        hosts.connect_host(b"restarted again")


@pytest.mark.parametrize("speed", [1.0, None])
def test_new_connection_resends_the_frames_that_the_same_coordinator_lacks(directory, speed):
    hosts = Hosts(directory, speed)
    outbox = Outbox(hosts.clock, EventLoop(), [0, hosts.table.coordinator], pytest.fail)

    def send_frames(*times_s):
        for time_s in times_s:
            outbox.send_message(
                1,
                time_s * SECOND,
                (encode_message(0, UNNUMBERED if speed else time_s - 1, time_s),),
            )
        hosts.exchange._receiver.receive_messages()

    send_frames(1, 2, 3)
    hosts.receive_record(Acknowledgement(1))
    hosts.exchange.on_disconnect(1)
    send_frames(4)
    hosts.connect_host(b"first", received_count=2)
    assert hosts.frame_times_s == [3, 4]
    hosts.connect_host(b"restarted")
    assert hosts.frame_times_s == [3, 4]


def test_paced_frames_are_acknowledged_and_counted_in_the_next_hello(directory):
    hosts = Hosts(directory, 1.0)
    hosts.receive_record(Round(0), encode_message(1, UNNUMBERED, 5))
    hosts.exchange._acknowledgement_time = 0
    hosts.serve_hosts()
    assert Acknowledgement(1) in hosts.records
    hosts.exchange.on_connect(1)
    assert (hosts.records[-1].peer_incarnation, hosts.records[-1].received_count) == (b"first", 1)


def test_idle_node_promises_no_silence_beyond_the_frames_of_a_lagging_neighbor(directory):
    """A restarted node sends nothing before its promised time. The light time is 1 s."""
    hosts = Hosts(directory, 1.0)
    hosts.report_time(900 * SECOND)
    for number in range(1, 6):  # node b stays at 10 s
        hosts.receive_record(Round(number, 0, encode_times(10 * SECOND)))
        hosts.serve_hosts()
    assert 11 * SECOND <= hosts.table.promised_times[0] < 20 * SECOND


def test_round_counts_as_promised_only_once_it_is_complete(directory):
    hosts = Hosts(directory, 1.0)
    header = hosts.table.header
    for number in range(1, 6):
        hosts.receive_record(Round(number, 0, encode_times(1000 * SECOND)))
        hosts.serve_hosts()
    hosts.report_time(900 * SECOND)
    assert header[PROMISED_ROUND_COUNT] < header[STARTED_ROUND_COUNT]
    hosts.receive_record(Round(hosts.records[-1].number))  # blank: another host may have its times
    hosts.serve_hosts()
    assert header[PROMISED_ROUND_COUNT] == header[STARTED_ROUND_COUNT]
    assert hosts.table.promised_times[0] == 900 * SECOND
