"""A coordinator's connections to the coordinators of the other hosts.

A message is the size of a control record, that record (a round, for example) and a batch of frame
messages. The batch precedes the record in effect, and either may be empty.
"""

import os
import time
from collections.abc import Callable
from functools import partial
from typing import Final

import msgspec
import numpy as np

from lighttime.emulator.context import CoordinatorContext
from lighttime.emulator.sync.frame_log import (
    FrameLog,
    LostFramesError,
    decode_chunk,
    open_published_log,
)
from lighttime.emulator.sync.frame_relay import FrameRelay, HostLink
from lighttime.emulator.sync.node_clock import Sleeper
from lighttime.emulator.sync.outbox import Outbox
from lighttime.emulator.sync.rounds import Round, Rounds
from lighttime.emulator.sync.scheduler import UNREPORTED_COUNT, Schedule
from lighttime.emulator.sync.table import GENERATION, IS_CLOSING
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
_LOG_PERIOD: Final = 250 * MILLISECOND
_ACKNOWLEDGEMENT_PERIOD: Final = 20 * MILLISECOND
# A recomputed host retains all frames of the run so far, and scans them for 1/50 of its time.
_TRIM_PERIOD_FACTOR: Final = 50


class Hello(msgspec.Struct, array_like=True, tag=1):
    """The first record of a connection. The times and int64 arrays are those of `SyncTable`."""

    round_number: int
    reached_time: int
    logged_times: bytes  # of the sender's nodes
    start_times: bytes  # of the sender's nodes
    promised_times: bytes  # of the recipient's nodes
    connection_count: int  # of the earlier connections between the two hosts
    incarnation: bytes  # identifies the sender's process
    peer_incarnation: bytes  # the recipient's, as the sender last saw it
    received_count: int  # of the unnumbered messages from `peer_incarnation`


class LoggedFrames(msgspec.Struct, array_like=True, tag=2):
    chunk: bytes


class Acknowledgement(msgspec.Struct, array_like=True, tag=3):
    received_count: int  # as in `Hello`


Record = Round | Hello | LoggedFrames | Acknowledgement
_decode_record: Final = msgspec.msgpack.Decoder(Record).decode
_NO_RECORD: Final = HEADER.pack(0)


def _encode_record(record: Record) -> bytes:
    data = msgspec.msgpack.encode(record)
    return HEADER.pack(len(data)) + data


class HostExchange(MeshHandler):
    """`has_caught_up` returns whether the nodes have repeated all events that others rely on."""

    def __init__(
        self,
        context: CoordinatorContext,
        schedule: Schedule,
        loop: EventLoop,
        sleeper: Sleeper,
        has_caught_up: Callable[[], bool],
    ) -> None:
        table = self._table = context.table
        self._context = context
        self._schedule = schedule
        self._loop = loop
        self._has_caught_up = has_caught_up
        self._incarnation = os.urandom(16)
        run_config = context.run_config
        # Numbered frames are emitted before this plan time.
        self._numbered_end_time: int = (
            run_config.plan.end + 1 if run_config.speed is None else run_config.fast_forward
        )
        node_hosts = np.array(context.node_hosts)
        hosts = sorted(set(context.node_hosts) - {context.host})
        self._host_nodes = {host: np.flatnonzero(node_hosts == host) for host in hosts}
        self._rounds = Rounds(context.run_config, schedule, self._host_nodes)
        self._links = {host: HostLink(self._open_log(host)) for host in hosts}
        self._unseen_hosts = set(hosts)
        self._outbox = Outbox(sleeper, loop, list(range(len(node_hosts))))
        self._relay = FrameRelay(
            self._links, context.node_hosts, self._outbox, table.logged_times.data
        )
        self._node_loop = EventLoop()
        self._network_loop = EventLoop()
        self._watched_loops: set[EventLoop] = set()
        self._receiver = LocalReceiver(
            self._node_loop, table.directory, table.coordinator, self._relay.add_outbound_message
        )
        self._relay.listen_time = time.monotonic_ns()
        self._mesh: Mesh | None = None
        self._previous_generation = int(table.header[GENERATION])  # of the last coordinator
        # Closed nodes neither report nor resend the frames that the previous coordinator has lost.
        self._has_started_after_halt = bool(table.header[IS_CLOSING])
        self._generation = 0
        self._round_time = self._log_time = self._trim_time = self._acknowledgement_time = 0

    def deliver_input(self) -> bool:
        """Pass received frames and bounds to the scheduler. Return whether it may grant times."""
        outbox = self._outbox
        generation = int(self._table.header[GENERATION])
        if self._generation != generation:
            self._generation = generation
            self._loop.poll(0)
            outbox.resend_lost_messages()
        self._watch_loop(self._network_loop, outbox.sender.unsent_size < _MAX_UNSENT_SIZE)
        if self._network_loop in self._watched_loops and self._network_loop.has_timers():
            self._network_loop.poll(0)
        if outbox.sender.unsent_size:
            outbox.wake_blocking_receivers()
            return False
        if outbox.posts:
            np.minimum.at(self._schedule.posted_times, outbox.posts[::2], outbox.posts[1::2])
            outbox.posts.clear()
        self._rounds.apply_round()
        return not self._unseen_hosts

    def send_output(self, is_busy: bool, bounds: IntArray) -> bool:
        """Send full batches and a due round; return whether a round began.

        The scheduler has all posts of the frames that were emitted before `bounds`.
        """
        mesh = self._mesh
        unacknowledged_size = sum(link.unacknowledged_size for link in self._links.values())
        has_space = mesh is None or max(mesh.unsent_size, unacknowledged_size) < _MAX_UNSENT_SIZE
        self._watch_loop(self._node_loop, has_space)
        if mesh is None:
            # An earlier report omits the frames that the previous coordinator has lost.
            generation = self._schedule.generations[self._schedule.nodes].min()
            if generation > self._previous_generation or self._has_started_after_halt:
                self._mesh = self._context.open_mesh(self._network_loop, self)
            return False
        if self._rounds.behind_hosts and self._table.header[IS_CLOSING]:
            self._check_logs(int(bounds[self._schedule.nodes].min()))
        now = time.monotonic_ns()
        if now >= self._acknowledgement_time:
            self._acknowledgement_time = now + _ACKNOWLEDGEMENT_PERIOD
            self._send_acknowledgements()
        if now >= self._log_time and has_space:
            self._log_time = now + _LOG_PERIOD
            self._write_logs(int(bounds[self._schedule.nodes].min()))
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
        for host, link in self._links.items():
            if link.is_ready and (record or link.batch_size >= _MAX_BATCH_SIZE):
                while link.batch_size > _MAX_UNSENT_SIZE:
                    mesh.send(host, _NO_RECORD, link.take_batch(_MAX_UNSENT_SIZE))
                mesh.send(host, record or _NO_RECORD, link.take_batch(_MAX_UNSENT_SIZE))
        return bool(record)

    def have_hosts_caught_up(self) -> bool:
        """Return whether no host is known to need further events of this host's nodes."""
        return self._rounds.have_hosts_caught_up()

    def on_connect(self, peer: int) -> None:
        table, nodes = self._table, self._schedule.nodes
        promised_times = np.maximum(table.promised_times, self._schedule.reported_bounds)
        hello = Hello(
            round_number=self._rounds.sent.number,
            reached_time=int(table.reached_times.max()),
            logged_times=table.logged_times[nodes].tobytes(),
            start_times=table.start_times[nodes].tobytes(),
            promised_times=promised_times[self._host_nodes[peer]].tobytes(),
            connection_count=int(table.connection_counts[self._host_nodes[peer][0]]),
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
        self._relay.deliver_batch(data[end:])
        if end == HEADER_SIZE:
            return
        record = _decode_record(data[HEADER_SIZE:end])
        if isinstance(record, Round):
            self._table.unsynced_times[self._host_nodes[peer]] = record.unsynced_time
            self._table.remote_replay_times[self._host_nodes[peer]] = record.replay_time
            self._rounds.receive_round(peer, record)
        elif isinstance(record, LoggedFrames):
            for descriptor in decode_chunk(record.chunk):
                self._relay.deliver_logged_message(descriptor)
        elif isinstance(record, Acknowledgement):
            self._links[peer].acknowledge_messages(record.received_count)
        else:
            self._answer_hello(peer, record)

    def _are_frames_posted(self) -> bool:
        """A restarted node reports too late an event time until its lost frames are resent."""
        header = self._table.header
        has_resent = header[IS_CLOSING] or (
            self._generation == header[GENERATION] and not self._schedule.counters[UNREPORTED_COUNT]
        )
        return bool(has_resent) and not self._outbox.posts

    def _answer_hello(self, host: int, hello: Hello) -> None:
        table, nodes, link = self._table, self._schedule.nodes, self._links[host]
        counts = table.connection_counts[self._host_nodes[host]]
        table.connection_counts[self._host_nodes[host]] = counts.clip(hello.connection_count) + 1
        table.start_times[self._host_nodes[host]] = np.frombuffer(hello.start_times, np.int64)
        promised_times = np.frombuffer(hello.promised_times, np.int64)
        table.promised_times[nodes] = np.maximum(table.promised_times[nodes], promised_times)
        # That host has processed no frame that was emitted after these times.
        table.reached_times[self._host_nodes[host]] = max(hello.reached_time, promised_times.max())
        logged_times = np.frombuffer(hello.logged_times, np.int64)
        self._rounds.reconnect_host(host, hello.round_number, logged_times)
        link.logged_time = int(logged_times.min())
        if link.log is not None:
            link.log.write_chunk(0)
            for chunk in link.log.read_chunks():
                if chunk.latest_time >= max(1, link.logged_time):
                    self._send_record(host, LoggedFrames(chunk.data))
        is_known = hello.peer_incarnation == self._incarnation
        link.resume_messages(hello.incarnation, hello.received_count if is_known else 0)
        assert self._mesh is not None
        while link.batch:
            self._mesh.send(host, _NO_RECORD, link.take_batch(_MAX_UNSENT_SIZE))
        sent = self._rounds.sent
        self._send_record(host, Round(sent.number, is_behind=sent.is_behind))
        link.is_ready = True
        self._unseen_hosts.discard(host)

    def _are_logs_complete(self) -> bool:
        """Return whether the logs have all numbered frames that the nodes can ever emit."""
        logs = [link.log for link in self._links.values() if link.log is not None]
        return all(log.end_time >= self._numbered_end_time for log in logs)

    def _check_logs(self, end_time: int) -> None:
        """Restart the closed nodes, unless the logs can stand in for them."""
        if not self._are_logs_complete():
            self._write_logs(end_time)
            if not self._are_logs_complete():
                host = min(self._rounds.behind_hosts)
                raise LostFramesError(f"host {host} needs the events of nodes that have closed")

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
        replay_time = table.get_replay_time(nodes)
        # Behind a new connection may be closed nodes, whose times only a restart can recover.
        is_behind = not table.has_halted() and (
            self._rounds.is_next_round_blank() or not self._has_caught_up()
        )
        # Closed nodes acknowledge no frame, so the times of repeated ones would bound them forever.
        is_final = table.header[IS_CLOSING] and self._are_logs_complete()
        blank = Round(0, int(table.unsynced_times[nodes].min()), replay_time, is_behind=is_behind)
        message = self._rounds.start_round(blank, self._numbered_end_time if is_final else 0)
        if message is None:
            return b""
        if message.event_times and self._context.run_config.speed is not None:
            event_times = np.frombuffer(message.event_times, np.int64)
            table.promised_times[nodes] = np.maximum(table.promised_times[nodes], event_times)
        return _encode_record(message)

    def _open_log(self, host: int) -> FrameLog | None:
        """The table's `logged_times` of remote nodes are the end time of these logs."""
        run_config = self._context.run_config
        if run_config.speed is not None and not run_config.fast_forward:
            return None
        path = self._context.frame_directory / f"host-{host}"
        receivers = self._host_nodes[host]
        placement = f"{self._schedule.nodes.tolist()} to {receivers.tolist()}"
        return open_published_log(path, self._table, receivers.tolist(), placement)

    def _write_logs(self, end_time: int) -> None:
        self._receiver.receive_messages()
        for host, link in self._links.items():
            if link.log is not None:
                link.log.write_chunk(end_time)
                self._table.logged_times[self._host_nodes[host]] = link.log.end_time
        if (start := time.monotonic_ns()) >= self._trim_time:
            self._outbox.drop_logged_messages()
            self._trim_time = start + (time.monotonic_ns() - start) * _TRIM_PERIOD_FACTOR

    def _watch_loop(self, loop: EventLoop, is_watched: bool) -> None:
        if is_watched == (loop in self._watched_loops):
            return
        self._watched_loops ^= {loop}
        if is_watched:
            self._loop.add_reader(loop.fileno(), partial(loop.poll, 0))
        else:
            self._loop.remove_reader(loop.fileno())
