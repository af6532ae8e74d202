"""Conservative time synchronization of one node process with its neighbors."""

from collections import deque
from collections.abc import Callable

from lighttime.emulator.group_clock import GroupClock
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.payloads import MIN_ZERO_COPY_SIZE
from lighttime.emulator.peer_link import PeerLink
from lighttime.emulator.peer_message import (
    GREETING,
    Message,
    decode_message,
    encode_message,
)
from lighttime.plan.constants import NEVER
from lighttime.protocol.ranges import measure_ranges
from lighttime.scenario.run_config import RunConfig
from lighttime.store.interface import MessagePart
from lighttime.transport.mesh import Mesh, MeshHandler


class HeldMessage:
    """A message that waits for store commit `ticket`."""

    def __init__(self, link: PeerLink, ticket: int, parts: list[MessagePart]) -> None:
        self.link = link
        self.ticket = ticket
        self.parts = parts
        self.size = sum([len(part) for part in parts])


class Synchronizer(MeshHandler):
    """Computes the safe time, below which events may run, and sends frames and horizons.

    Members of the node's group synchronize through `group`, other neighbors through horizons.
    `write_commit` starts the store commit on which an outgoing custody signal depends.
    """

    mesh: Mesh

    def __init__(
        self,
        run_config: RunConfig,
        node: EmulatedNode,
        group: GroupClock | None,
        write_commit: Callable[[], None],
    ) -> None:
        plan = run_config.plan
        self.node = node
        self.group = group
        self._run_config = run_config
        self._write_commit = write_commit
        self._links: dict[int, PeerLink] = {}
        self._outbound_links, inbound = plan.group_links_by_neighbor(node.index)
        for peer, outbound in self._outbound_links.items():
            slot = -1 if group is None else group.slots.get(peer, -1)
            self._links[peer] = PeerLink(run_config, peer, slot, outbound, inbound[peer])
        self._external_links = [link for link in self._links.values() if link.slot < 0]
        self._loaded_links: list[PeerLink] = []  # in the group, with frames not in a message yet
        self.zero_copy_peers: set[int] = set()  # those that may send file ranges
        self.has_new_frames = False  # collected since the last `publish`
        self.ungreeted_count = len(self._links)
        self._has_input = True  # a horizon or frame has arrived since the last `publish`
        self.held_size = 0
        self._held: deque[HeldMessage] = deque()
        self._held_counts: dict[int, int] = {}  # by peer
        self._durable_ticket = 0
        # Frames for group members that are held or partly written, as (link, earliest time).
        self._unposted: list[tuple[PeerLink, int]] = []
        self._group_safe_time = NEVER if group is None else 0
        self._published_event_time = -1
        self._published_wake_time = -1
        self._event_bound = 0
        self._horizon = 0  # the earliest among the external links
        self._second_horizon = 0
        self._slowest_link: PeerLink | None = None

    def get_safe_time(self) -> int:
        return min(self._horizon, self._group_safe_time)

    def find_blocking_peer(self) -> int:
        for link in self._links.values():
            if not link.is_connected or not link.has_greeted:
                return link.peer
        if self.group is not None and self._group_safe_time < self._horizon:
            return self.group.find_slowest_member()
        return -1 if self._slowest_link is None else self._slowest_link.peer

    def collect_frames(self) -> int:
        """Take the node's outbox, lower the safe time for replies, and return the payload bytes."""
        size = 0
        for peer, frame, data in self.node.outbox:
            link = self._links[peer]
            if not link.is_connected:
                continue
            self.has_new_frames = True
            if link.slot >= 0 and not link.frames:
                self._loaded_links.append(link)
            size += link.add_frame(frame, data)
            if link.slot < 0:
                self._horizon = min(self._horizon, link.horizon)
            elif self.group is not None:
                reply_time = frame.time + self.group.inbound_latencies[link.slot]
                self._group_safe_time = min(self._group_safe_time, reply_time)
        self.node.outbox = []
        return size

    def publish(self, event_time: int, event_bound: int) -> bool:
        """Send frames and horizons, and update the safe time.

        The next event is at `event_time`, and clients add none before `event_bound`. Return True if
        the sockets must be read before the safe time holds.
        """
        self._has_input = self.has_new_frames = False
        self._event_bound = event_bound
        self._find_horizons()
        for link in self._loaded_links:
            self._send_message(link)
        self._loaded_links = []
        group = self.group
        if group is None:
            self._send_horizons()
            return False
        while True:
            has_mail = self._exchange_with_group(group, event_time)
            self._send_horizons()
            if has_mail or self._find_wake_time(event_time) == self._published_wake_time:
                return has_mail

    def release_messages(self, durable_ticket: int) -> None:
        self._durable_ticket = durable_ticket
        held = self._held
        while held and held[0].ticket <= durable_ticket:
            message = held.popleft()
            self.held_size -= message.size
            self._held_counts[message.link.peer] -= 1
            self.mesh.send(message.link.peer, *message.parts)

    def needs_publishing(self) -> bool:
        """Return whether input or a finished write has made the last `publish` outdated."""
        if self._has_input or (self.group is not None and self.group.is_signalled):
            return True
        return any(self._is_written(link) for link, _ in self._unposted)

    def _is_written(self, link: PeerLink) -> bool:
        return not self._held_counts.get(link.peer) and not self.mesh.get_unsent_size(link.peer)

    def on_connect(self, peer: int) -> None:
        link = self._links[peer]
        # Other neighbors hold promises that rest on the horizon from the peer's last incarnation.
        floor = self.node.now + 1 if self.node.has_run else 0
        if link.slot < 0:
            floor = max(floor, min(link.horizon, self._event_bound))
            self._horizon = min(self._horizon, floor)
        link.reset(floor)
        self._has_input = True
        self.mesh.send(peer, encode_message(Message(floor, GREETING, [])))

    def on_disconnect(self, peer: int) -> None:
        link = self._links[peer]
        link.disconnect()
        self._held = deque([message for message in self._held if message.link is not link])
        self.held_size = sum([message.size for message in self._held])
        self._held_counts[peer] = 0

    def on_message(self, peer: int, data: memoryview) -> None:
        is_zero_copy = len(data) >= MIN_ZERO_COPY_SIZE and peer in self.zero_copy_peers
        if is_zero_copy and self.mesh.abort_if_peer_closed(peer):
            return  # the peer's next incarnation may have overwritten the pages behind `data`
        link = self._links[peer]
        message, offset = decode_message(data)
        if message.acknowledged_count == GREETING:
            self._receive_greeting(link, message.horizon)
            return
        earliest_time = NEVER
        for frame in message.frames:
            payload = None
            if frame.pieces is not None:
                size = measure_ranges(frame.pieces.ranges)
                payload = data[offset : offset + size]
                offset += size
            self.node.receive_frame(peer, frame, payload)
            earliest_time = min(earliest_time, frame.time)
        if earliest_time < link.earliest_send_time:
            # The peer expects replies to its own frames.
            self._set_earliest_send_time(link, earliest_time)
        if link.slot < 0:
            link.receive_message(message, earliest_time)
            self._has_input = True

    def _receive_greeting(self, link: PeerLink, floor: int) -> None:
        actual = self._run_config.actual
        least_delay = NEVER
        for index in self._outbound_links[link.peer]:
            delays = actual.delay[actual.offsets[index] : actual.offsets[index + 1]]
            least_delay = int(delays.min(initial=least_delay))
        latency = least_delay + self._run_config.settings.processing_delay
        # A restarted peer's `floor` may be lower, but a horizon may rest on its previous one.
        self._set_earliest_send_time(link, max(link.earliest_send_time, floor - latency))
        self._has_input = True
        if not link.has_greeted:
            link.has_greeted = True
            self.ungreeted_count -= 1

    def _set_earliest_send_time(self, link: PeerLink, time: int) -> None:
        if self.group is not None and link.slot >= 0:
            time = max(time, self.group.earliest_send_time)
        link.earliest_send_time = time
        self.node.set_earliest_send_time(link.peer, time)

    def _find_horizons(self) -> None:
        first = second = NEVER
        slowest: PeerLink | None = None
        for link in self._external_links:
            horizon = link.horizon
            if horizon < first:
                second = first
                first = horizon
                slowest = link
            elif horizon < second:
                second = horizon
        self._horizon = first
        self._second_horizon = second
        self._slowest_link = slowest

    def _get_promise_bound(self, link: PeerLink) -> int:
        """Return the earliest event that neither `link` nor the group causes."""
        horizon = self._second_horizon if link is self._slowest_link else self._horizon
        return min(self._event_bound, horizon)

    def _send_horizons(self) -> None:
        for link in self._external_links:
            bound = max(self.node.now, min(self._get_promise_bound(link), self._group_safe_time))
            is_outdated = bound > link.quiet_until or link.has_urgent_frames()
            if is_outdated and link.is_connected and link.update_promise(bound):
                self._send_message(link)

    def _find_wake_time(self, event_time: int) -> int:
        """Return the group safe time beyond which this node has an event or a horizon to send."""
        wake_time = event_time if event_time < self._horizon else NEVER
        for link in self._external_links:
            if link.is_connected and link.quiet_until < min(
                wake_time, self._get_promise_bound(link)
            ):
                wake_time = link.quiet_until
        plan_end: int = self._run_config.plan.end
        return min(wake_time, plan_end) if self._group_safe_time <= plan_end else wake_time

    def _exchange_with_group(self, group: GroupClock, event_time: int) -> bool:
        published_time = min(self._event_bound, self._horizon)
        reply_time = NEVER
        mail: list[tuple[int, int]] = []
        if self._unposted:
            unposted = self._unposted
            self._unposted = []
            for link, time in unposted:
                if not self._is_written(link):
                    self._unposted.append((link, time))
                    published_time = min(published_time, time - group.outbound_latencies[link.slot])
                    reply_time = min(reply_time, time + group.inbound_latencies[link.slot])
                else:
                    mail.append((link.slot, time))
        wake_time = self._find_wake_time(event_time)
        is_unchanged = (
            published_time == self._published_event_time and wake_time == self._published_wake_time
        )
        if is_unchanged and not mail and not group.is_signalled:
            return False
        group.exchange(self.node.now, published_time, wake_time, mail)
        if group.complete_join():
            for link in self._links.values():
                self._set_earliest_send_time(link, link.earliest_send_time)
        self._published_event_time = min(published_time, group.mail_time)
        self._event_bound = min(self._event_bound, group.mail_time)
        self._published_wake_time = wake_time
        self._group_safe_time = min(group.safe_time, reply_time)
        return group.mail_time < NEVER

    def _commit_dependencies(self, link: PeerLink) -> int:
        """Return the store commit that the frames of `link` wait for, and start it if needed."""
        committer = self.node.committer
        if not committer.is_signal_blocked(self._durable_ticket) or not link.has_signal():
            return committer.sync_ticket
        if committer.needs_signal_sync:
            self._write_commit()
        return committer.signal_ticket

    def _send_message(self, link: PeerLink) -> None:
        time = NEVER
        for frame in link.frames:
            time = min(time, frame.time)
        if link.slot >= 0:
            self._unposted.append((link, time))
        ticket = self._commit_dependencies(link)
        parts = link.take_message()
        if (time < NEVER and ticket > self._durable_ticket) or (
            len(self._held) > 0 and self._held_counts.get(link.peer)
        ):
            message = HeldMessage(link, ticket, parts)
            self._held.append(message)
            self.held_size += message.size
            self._held_counts[link.peer] = self._held_counts.get(link.peer, 0) + 1
        else:
            self.mesh.send(link.peer, *parts)
