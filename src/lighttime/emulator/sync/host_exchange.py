"""A coordinator's connections to the coordinators of the other hosts.

A message is the size of a control record, that record (a round, for example) and a batch of frame
messages. The batch precedes the record in effect, and either may be empty.
"""

import os
import time
from functools import partial
from typing import Final

import msgspec
import numpy as np

from lighttime.emulator.checkpoints.barrier import CheckpointBarrier, HostProgress
from lighttime.emulator.context import CoordinatorContext
from lighttime.emulator.message_loss import handle_message_loss
from lighttime.emulator.sync.frame_relay import FrameRelay, HostLink
from lighttime.emulator.sync.lookahead import ContactGraph
from lighttime.emulator.sync.node_clock import Sleeper
from lighttime.emulator.sync.outbox import Outbox
from lighttime.emulator.sync.rounds import Round, Rounds
from lighttime.emulator.sync.scheduler import UNREPORTED_COUNT, DispatchState
from lighttime.emulator.sync.table import GENERATION, HAS_INPUT, IS_CLOSING
from lighttime.plan.constants import MILLISECOND
from lighttime.plan.model import IntArray
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.framing import HEADER, HEADER_SIZE
from lighttime.transport.local_sockets import LocalReceiver
from lighttime.transport.mesh import Mesh, MeshHandler

# A batch of this size leaves before its round.
_MAX_BATCH_SIZE: Final = 256_000
# While this many bytes wait for the network or for the nodes, their source is not read.
_MAX_UNSENT_SIZE: Final = 32_000_000
# While its nodes are busy, a host starts a round at most once in this time per other host.
_BUSY_ROUND_PERIOD: Final = MILLISECOND // 4
# It also waits for them to reach the target time of the last round, but no longer than this.
_MAX_ROUND_DELAY: Final = 20 * MILLISECOND
_ACKNOWLEDGEMENT_PERIOD: Final = 20 * MILLISECOND


class Hello(msgspec.Struct, array_like=True, tag=1):
    """The first record of a connection. The times and int64 arrays are those of `SyncTable`."""

    round_number: int
    start_times: bytes  # of the sender's nodes
    promised_times: bytes  # of the recipient's nodes
    incarnation: bytes  # identifies the sender's process
    peer_incarnation: bytes  # the recipient's, as the sender last saw it
    received_count: int  # of the messages from `peer_incarnation`


class Acknowledgement(msgspec.Struct, array_like=True, tag=3):
    received_count: int  # as in `Hello`


Record = Round | Hello | HostProgress | Acknowledgement
_decode_record: Final = msgspec.msgpack.Decoder(Record).decode
_NO_RECORD: Final = HEADER.pack(0)


def _encode_record(record: Record) -> bytes:
    data = msgspec.msgpack.encode(record)
    return HEADER.pack(len(data)) + data


class HostExchange(MeshHandler):
    """`barrier` is None if the nodes start from their stores, as those of a paced run do."""

    def __init__(
        self,
        context: CoordinatorContext,
        schedule: DispatchState,
        loop: EventLoop,
        sleeper: Sleeper,
        barrier: CheckpointBarrier | None,
    ) -> None:
        table = self._table = context.table
        self._context = context
        self._schedule = schedule
        self._loop = loop
        self._barrier = barrier
        self._sent_progress: HostProgress | None = None
        self._incarnation = os.urandom(16)
        node_hosts = np.array(context.node_hosts)
        hosts = sorted(set(context.node_hosts) - {context.host})
        self._host_nodes = {host: np.flatnonzero(node_hosts == host) for host in hosts}
        self._rounds = Rounds(context.run_config, schedule, self._host_nodes)
        self._links = {host: HostLink() for host in hosts}
        self._unseen_hosts = set(hosts)
        handle_loss = partial(handle_message_loss, table, context.can_roll_back)
        self._outbox = Outbox(sleeper, loop, list(range(len(node_hosts))), handle_loss)
        self._relay = FrameRelay(self._links, context.node_hosts, self._outbox)
        self._node_loop = EventLoop()
        self._network_loop = EventLoop()
        self._watched_loops: set[EventLoop] = set()
        self._receiver = LocalReceiver(
            self._node_loop,
            table.directory,
            table.coordinator,
            self._relay.add_outbound_message,
            handle_loss,
        )
        self._mesh: Mesh | None = None
        self._previous_generation = int(table.header[GENERATION])  # of the last coordinator
        self._has_started_after_halt = bool(table.header[IS_CLOSING])  # closed nodes do not report
        self._generation = 0
        self._round_time = self._acknowledgement_time = 0

    def deliver_input(self) -> bool:
        """Pass received frames and bounds to the scheduler. Return whether it may grant times."""
        outbox = self._outbox
        generation = int(self._table.header[GENERATION])
        if self._generation != generation:
            self._generation = generation
            self._loop.poll(0)  # closes the connections to nodes that have restarted
        self._watch_loop(self._network_loop, outbox.sender.unsent_size < _MAX_UNSENT_SIZE)
        if self._network_loop in self._watched_loops and self._network_loop.has_timers():
            self._network_loop.poll(0)
        if outbox.sender.unsent_size:
            outbox.wake_blocking_receivers()
            return False
        if outbox.posts:
            receivers = np.array(outbox.posts[::2])
            self._table.rows[receivers, HAS_INPUT] = 1
            np.minimum.at(self._schedule.posted_times, receivers, outbox.posts[1::2])
            outbox.posts.clear()
        self._rounds.apply_round()
        return not self._unseen_hosts

    def send_output(self, is_busy: bool, bounds: IntArray) -> bool:
        """Send full batches and a due round; return whether a round began."""
        mesh = self._mesh
        unacknowledged_size = sum(link.unacknowledged_size for link in self._links.values())
        has_space = mesh is None or max(mesh.unsent_size, unacknowledged_size) < _MAX_UNSENT_SIZE
        self._watch_loop(self._node_loop, has_space)
        if mesh is None:
            # The `Hello` of a paced run has times that the nodes publish before they report.
            generation = self._schedule.generations[self._schedule.nodes].min()
            has_reports = generation > self._previous_generation or self._has_started_after_halt
            if has_reports or self._barrier is not None:
                self._mesh = self._context.open_mesh(self._network_loop, self)
            return False
        if self._barrier is not None and self._barrier.progress is not self._sent_progress:
            self._sent_progress = self._barrier.progress
            self._receiver.receive_messages()  # the progress of a halted host follows all frames
            self._send_batches(mesh, _encode_record(self._sent_progress))
        now = time.monotonic_ns()
        if now >= self._acknowledgement_time:
            self._acknowledgement_time = now + _ACKNOWLEDGEMENT_PERIOD
            self._send_acknowledgements()
        record = b""
        is_due = not is_busy or (
            now >= self._round_time
            and (
                now >= self._round_time + _MAX_ROUND_DELAY
                or bounds[self._schedule.nodes].min() >= self._rounds.target_time
            )
        )
        if is_due and self._are_frames_posted() and self._rounds.can_start_round():
            self._round_time = now + _BUSY_ROUND_PERIOD * len(self._links)
            record = self._start_round()
        self._send_batches(mesh, record)
        return bool(record)

    def load_graph(self, graph: ContactGraph, change_time: int) -> None:
        self._rounds.load_graph(graph, change_time)

    def has_delivered_frames(self) -> bool:
        """Return whether all received frames are in the sockets of the nodes."""
        return not self._outbox.sender.unsent_size

    def on_connect(self, peer: int) -> None:
        table, nodes = self._table, self._schedule.nodes
        self._rounds.freeze_bounds(peer)
        promised_times = np.maximum(table.promised_times, self._schedule.reported_bounds)
        hello = Hello(
            round_number=self._rounds.sent.number,
            start_times=table.start_times[nodes].tobytes(),
            promised_times=promised_times[self._host_nodes[peer]].tobytes(),
            incarnation=self._incarnation,
            peer_incarnation=self._links[peer].incarnation,
            received_count=self._links[peer].received_count,
        )
        self._send_record(peer, hello)

    def on_disconnect(self, peer: int) -> None:
        link = self._links[peer]
        link.is_ready = False
        link.batch, link.batch_size = [], 0

    def on_message(self, peer: int, data: memoryview) -> None:
        end = HEADER_SIZE + HEADER.unpack_from(data)[0]
        if end < len(data):
            self._note_remote_output()
            self._relay.deliver_batch(data[end:])
        if end == HEADER_SIZE:
            return
        record = _decode_record(data[HEADER_SIZE:end])
        if isinstance(record, Round):
            if record.event_times:
                self._note_remote_output()
            self._table.unsynced_times[self._host_nodes[peer]] = record.unsynced_time
            self._rounds.receive_round(peer, record)
        elif isinstance(record, HostProgress):
            if self._barrier is not None:
                self._barrier.receive_progress(peer, record)
        elif isinstance(record, Acknowledgement):
            self._links[peer].acknowledge_messages(record.received_count)
        else:
            self._answer_hello(peer, record)

    def _note_remote_output(self) -> None:
        if self._barrier is not None:
            self._barrier.has_started = True

    def _send_batches(self, mesh: Mesh, record: bytes) -> None:
        """Send all batches, followed by `record`. If that is empty, send only the full ones."""
        for host, link in self._links.items():
            if link.is_ready and (record or link.batch_size >= _MAX_BATCH_SIZE):
                while link.batch_size > _MAX_UNSENT_SIZE:
                    mesh.send(host, _NO_RECORD, link.take_batch(_MAX_UNSENT_SIZE))
                mesh.send(host, record or _NO_RECORD, link.take_batch(_MAX_UNSENT_SIZE))

    def _are_frames_posted(self) -> bool:
        """A halted node may await another host's syncs, which rounds carry, before it reports."""
        if self._outbox.posts or (self._barrier is not None and self._barrier.is_starting()):
            return False
        is_current = self._generation == self._table.header[GENERATION]
        has_reports = is_current and not self._schedule.counters[UNREPORTED_COUNT]
        return bool(has_reports) or self._table.has_halted()

    def _answer_hello(self, host: int, hello: Hello) -> None:
        table, nodes, link = self._table, self._schedule.nodes, self._links[host]
        if self._barrier is not None and link.incarnation not in (b"", hello.incarnation):
            self._barrier.handle_restart(host)
        table.start_times[self._host_nodes[host]] = np.frombuffer(hello.start_times, np.int64)
        promised_times = np.frombuffer(hello.promised_times, np.int64)
        table.promised_times[nodes] = np.maximum(table.promised_times[nodes], promised_times)
        self._rounds.reconnect_host(hello.round_number)
        is_known = hello.peer_incarnation == self._incarnation
        link.resume_messages(hello.incarnation, hello.received_count if is_known else 0)
        assert self._mesh is not None
        while link.batch:
            self._mesh.send(host, _NO_RECORD, link.take_batch(_MAX_UNSENT_SIZE))
        self._send_record(host, Round(self._rounds.sent.number))
        self._sent_progress = None
        link.is_ready = True
        self._unseen_hosts.discard(host)

    def _send_acknowledgements(self) -> None:
        for host, link in self._links.items():
            if link.is_ready and link.received_count > link.confirmed_count:
                link.confirmed_count = link.received_count
                self._send_record(host, Acknowledgement(link.received_count))

    def _send_record(self, host: int, record: Record) -> None:
        assert self._mesh is not None
        self._mesh.send(host, _encode_record(record))

    def _start_round(self) -> bytes:
        table, nodes = self._table, self._schedule.nodes
        self._receiver.receive_messages()
        message = self._rounds.start_round(int(table.unsynced_times[nodes].min()))
        return b"" if message is None else _encode_record(message)

    def _watch_loop(self, loop: EventLoop, is_watched: bool) -> None:
        if is_watched == (loop in self._watched_loops):
            return
        self._watched_loops ^= {loop}
        if is_watched:
            self._loop.add_reader(loop.fileno(), partial(loop.poll, 0))
        else:
            self._loop.remove_reader(loop.fileno())
