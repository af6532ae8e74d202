"""Moves UDP datagrams through their channels on the wall clock."""

import re
import select
import socket
import struct
from collections.abc import Callable
from contextlib import ExitStack
from heapq import heappop, heappush
from ipaddress import IPv4Address
from time import time_ns
from typing import Final, NamedTuple, TextIO

from lighttime.links.channel import DatagramChannel
from lighttime.links.ports import find_port_links
from lighttime.links.records import (
    DELIVERED,
    IN_FLIGHT,
    NO_CONTACT,
    SEND_FAILED,
    DatagramLog,
    Transit,
)
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.nodes import NodeResolver
from lighttime.scenario.run_config import RunConfig
from lighttime.tuner.export.ports import HopPort

# Linux socket options that the `socket` module lacks.
_SO_TIMESTAMPNS: Final = 35
_SO_MEMINFO: Final = 55
_TIMESPEC: Final = struct.Struct("ll")
_MEMINFO_DROP_COUNT: Final = struct.Struct("32xI")
_ANCILLARY_SIZE: Final = socket.CMSG_SPACE(_TIMESPEC.size)
_SOCKET_BUFFER_SIZE: Final = 1 << 24
_MAX_DATAGRAM_SIZE: Final = 1 << 16
_MAX_SLEEP_SECONDS: Final = 0.1
# `epoll` rounds a timeout up to a millisecond, so the loop polls for this long before a due time.
_POLLING_SECONDS: Final = 0.002


def count_machine_overflows(snmp: TextIO) -> int:
    """Return how many datagrams found a UDP buffer full, from a network namespace's `net/snmp`."""
    snmp.seek(0)
    names, values = re.findall(r"^Udp: (.*)", snmp.read(), re.MULTILINE)
    return int(values.split()[names.split().index("RcvbufErrors")])


class Clock(NamedTuple):
    """Plan time as a function of the system clock, which the nodes' contact plans also follow."""

    start_unix_time: int
    speed: float

    def get_plan_time(self, unix_time: int) -> int:
        return int((unix_time - self.start_unix_time) * self.speed)


class _Listener(NamedTuple):
    socket: socket.socket
    channels: list[DatagramChannel]  # the parallel links of its hop
    target: tuple[str, int]


def _create_socket() -> socket.socket:
    return socket.socket(type=socket.SOCK_DGRAM)


class Relay(ExitStack):
    """Binds the listening ports at once, and closes them on exit."""

    def __init__(
        self,
        run_config: RunConfig,
        ports: list[HopPort],
        address: IPv4Address,
        max_queue_time: int,
        create_socket: Callable[[], socket.socket] = _create_socket,
    ) -> None:
        super().__init__()
        plan, resolver = run_config.plan, NodeResolver(run_config.plan.nodes)
        links = range(len(plan.link_source))
        channels = [DatagramChannel(run_config, link, max_queue_time) for link in links]
        self._poller = self.enter_context(select.epoll())
        self._listeners: dict[int, _Listener] = {}
        # A heap of due time, receive time, record, descriptor and datagram.
        self._in_flight: list[tuple[int, int, Transit, int, bytes]] = []
        # The plan time and the content of the next datagram of some sockets, by descriptor.
        self._heads: dict[int, tuple[int, bytes]] = {}
        self.send_error: str | None = None  # of the first `SEND_FAILED` datagram
        self._create_socket = create_socket
        for port in ports:
            listener = self._bind_socket(str(address), port.listen_port)
            self._listeners[listener.fileno()] = _Listener(
                listener,
                [channels[link] for link in find_port_links(plan, resolver, port)],
                (port.target_address, port.target_port),
            )

    def _bind_socket(self, address: str, port: int) -> socket.socket:
        try:
            listener = self.enter_context(self._create_socket())
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _SOCKET_BUFFER_SIZE)
            listener.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMPNS, 1)
            listener.bind((address, port))
        except OSError as error:
            self.close()
            raise InputError(f"cannot listen on {address}:{port}: {error.strerror}") from error
        self._poller.register(listener, select.EPOLLIN)
        return listener

    def forward_datagrams(
        self, clock: Clock, end: int, log: DatagramLog, should_stop: Callable[[], bool]
    ) -> int:
        """Run until plan time `end` or until `should_stop`, and return the plan time reached."""
        in_flight, get_plan_time = self._in_flight, clock.get_plan_time
        wall_second = SECOND * clock.speed
        try:
            while (now := get_plan_time(time_ns())) < end:
                next_time = in_flight[0][0] if in_flight else end
                if next_time <= now:
                    self._send_datagram(clock, log)
                elif should_stop():
                    break
                else:
                    timeout = max(0, (next_time - now) / wall_second - _POLLING_SECONDS)
                    self._receive_datagram(min(timeout, _MAX_SLEEP_SECONDS), clock, end, log)
            # If the relay is behind, it now handles what it should have handled by `end`.
            end = min(get_plan_time(time_ns()), end)
            while self._receive_datagram(0, clock, end, log):
                pass
            while in_flight and in_flight[0][0] <= end:
                self._send_datagram(clock, log)
        finally:
            for _, _, transit, _, _ in in_flight:
                log.record_outcome(transit, IN_FLIGHT)
        return max(0, end)

    def _send_datagram(self, clock: Clock, log: DatagramLog) -> None:
        _, _, transit, descriptor, datagram = heappop(self._in_flight)
        listener, _, target = self._listeners[descriptor]
        try:
            listener.sendto(datagram, target)
        except OSError as error:
            self.send_error = self.send_error or f"{target[0]}:{target[1]}: {error.strerror}"
            log.record_outcome(transit, SEND_FAILED)
        else:
            log.record_outcome(transit, DELIVERED, clock.get_plan_time(time_ns()))

    def _receive_datagram(self, timeout: float, clock: Clock, end: int, log: DatagramLog) -> bool:
        """Transmit the earliest datagram of all sockets. Return False if none is before `end`.

        The kernel's timestamp counts, so a wait in a socket's buffer changes no delay or order.
        """
        heads = self._heads
        for descriptor, _ in self._poller.poll(0 if heads else timeout, len(self._listeners) or 1):
            if descriptor not in heads:
                listener = self._listeners[descriptor].socket
                datagram, ancillary, _, _ = listener.recvmsg(_MAX_DATAGRAM_SIZE, _ANCILLARY_SIZE)
                seconds, nanoseconds = _TIMESPEC.unpack(ancillary[0][2])
                heads[descriptor] = clock.get_plan_time(seconds * SECOND + nanoseconds), datagram
        if not heads or heads[descriptor := min(heads, key=heads.__getitem__)][0] >= end:
            return False
        self._transmit_datagram(descriptor, *heads.pop(descriptor), log)
        return True

    def _transmit_datagram(
        self, descriptor: int, time: int, datagram: bytes, log: DatagramLog
    ) -> None:
        channels, size = self._listeners[descriptor].channels, len(datagram)
        channel = channels[0]
        if len(channels) > 1:
            channel = min(channels, key=lambda item: item.find_end_time(time, size))
        transit, outcome, due_time = channel.transmit_datagram(time, size)
        if outcome == IN_FLIGHT:
            heappush(self._in_flight, (due_time, time, transit, descriptor, datagram))
        else:
            log.record_outcome(transit, outcome)
        if outcome < NO_CONTACT:
            link, _, _, start, _ = transit
            log.capture_datagram(link, start, datagram)

    def count_overflows(self) -> int:
        """Return the number of datagrams that the kernel dropped before the relay read them."""
        option = socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO_DROP_COUNT.size
        return sum(
            _MEMINFO_DROP_COUNT.unpack(listener.socket.getsockopt(*option))[0]
            for listener in self._listeners.values()
        )
