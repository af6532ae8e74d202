"""The exchanges in which a restarted paced node recovers the frames in flight to it and from it.

The node sends a request to each neighbor that may have such frames, and processes no event but
its start until each has answered with the frames and a completion. In normal operation, it
acknowledges its durable cursors, so that the senders can delete their `FrameHistory`.

The node's own frames may have died with its process or its host. It asks their receivers for an
inventory, and sends the stored frames that they lack, or all to one that does not answer in time.
It runs no event meanwhile, because a new frame would move the receiver's cursor past those.
"""

import secrets
from collections import deque
from functools import partial
from time import monotonic
from typing import Final

import msgspec

from lighttime.emulator.frame_history import (
    MAX_WORD_COUNT,
    Cursors,
    FrameHistory,
    FrameKey,
    SentFrame,
)
from lighttime.emulator.node import MAX_REPEAT_AGE
from lighttime.emulator.sync.frame_message import (
    CONTROL_MESSAGE,
    MISSING,
    REPEATED,
    OutboundMessage,
)
from lighttime.emulator.sync.synchronizer import MAX_STEP_BYTES, Synchronizer

_ACKNOWLEDGEMENT_PERIOD_SECONDS: Final = 2.0
# A request or its answer is lost if the neighbor or a coordinator restarts.
_RETRY_PERIOD_SECONDS: Final = 0.5
_INVENTORY_TIMEOUT_SECONDS: Final = 1.0  # from the end of the node's own wait for repeats
_MAX_MESSAGE_FRAME_COUNT: Final = 256


class Acknowledgement(msgspec.Struct, array_like=True, tag=0):
    cursors: Cursors


class Request(msgspec.Struct, array_like=True, tag=1):
    nonce: int  # identifies the process of the restarted node
    cursors: Cursors


class Completion(msgspec.Struct, array_like=True, tag=2):
    nonce: int  # of the request


class InventoryRequest(msgspec.Struct, array_like=True, tag=3):
    nonce: int  # identifies the process of the restarted node


class Inventory(msgspec.Struct, array_like=True, tag=4):
    nonce: int  # of the request
    cursors: Cursors
    queued_keys: list[FrameKey]


Record = Acknowledgement | Request | Completion | InventoryRequest | Inventory
_decode_record: Final = msgspec.msgpack.Decoder(Record).decode


class FrameRepeater:
    """Both ends of the exchanges. Its messages must follow the node's earlier ones in order."""

    def __init__(self, sync: Synchronizer) -> None:
        self._sync = sync
        self._plan = sync.node.timeline.run_config.plan
        self._inbound_links = self._plan.group_links_by_neighbor(sync.node.index)[1]
        self._nonce = secrets.randbits(63)
        self._awaited_peers: set[int] | None = None  # None until the clock runs
        self._request_time = self._acknowledgement_time = 0.0
        self._messages: list[OutboundMessage] = []
        # By peer: the nonce of its request, and the frames that are still to send.
        self._answers: dict[int, tuple[int, deque[SentFrame]]] = {}
        # The receivers whose inventory this node awaits, and the frames that the others lack.
        self._unconfirmed_peers = set(self._history.list_peers() if sync.is_recovered else ())
        self._missing_frames: dict[int, deque[SentFrame]] = {}
        # Those of `_unconfirmed_peers` that have not requested their frames themselves.
        self._blocking_peers = set(self._unconfirmed_peers)
        self._inventory_deadline: float | None = None
        self._inventory_request_time = 0.0
        self._inventory_retry_period = _RETRY_PERIOD_SECONDS
        self._inventory_nonces: dict[int, int] = {}  # of the unanswered requests, by peer
        self._durable_cursors: Cursors = {}
        # The cursors of the store commits up to `_written_ticket`.
        self._written_cursors: Cursors = {}
        self._written_ticket = 0

    @property
    def _history(self) -> FrameHistory:
        history = self._sync.node.frame_history
        assert history is not None
        return history

    def has_output(self) -> bool:
        return bool(self._messages or self._answers or self._missing_frames)

    def is_blocking_events(self) -> bool:
        """Return whether a new frame could overtake a stored one that its receiver lacks."""
        return bool(self._blocking_peers or self._missing_frames)

    def handle_records(self) -> None:
        inbox = self._sync.inbox
        messages, inbox.control_messages = inbox.control_messages, []
        for peer, data in messages:
            record = _decode_record(data)
            is_open = partial(self._sync.node.is_export_open, peer)
            if isinstance(record, Acknowledgement):
                self._history.discard_processed(peer, record.cursors, is_open)
            elif isinstance(record, Request):
                self._blocking_peers.discard(peer)  # it runs no event before the completion
                if peer not in self._answers or self._answers[peer][0] != record.nonce:
                    repeats = self._history.list_repeats(peer, record.cursors, is_open)
                    self._answers[peer] = record.nonce, deque(repeats)
            elif isinstance(record, InventoryRequest):
                self._inventory_nonces[peer] = record.nonce
            elif isinstance(record, Inventory):
                if record.nonce == self._nonce and peer in self._unconfirmed_peers:
                    self._confirm_peer(peer, record.cursors, record.queued_keys)
            elif record.nonce == self._nonce and self._awaited_peers:
                self._awaited_peers.discard(peer)
                inbox.awaits_repeats = bool(self._awaited_peers)

    def request_frames(self, time: int) -> None:
        """Send the due requests. No node had passed plan time `time` when this one joined."""
        if self._awaited_peers is None:
            self._awaited_peers = self._find_senders(time)
            self._sync.inbox.awaits_repeats = bool(self._awaited_peers)
        if monotonic() >= self._request_time:
            self._request_time = monotonic() + _RETRY_PERIOD_SECONDS
            for peer in self._awaited_peers:
                cursors = self._history.get_cursors(self._inbound_links[peer])
                self._add_record(peer, Request(self._nonce, cursors))

    def exchange_inventories(self) -> None:
        """Send the due requests for an inventory, and the answers to those of other nodes."""
        if self._unconfirmed_peers and monotonic() >= self._inventory_request_time:
            self._inventory_request_time = monotonic() + self._inventory_retry_period
            self._inventory_retry_period *= 2  # so that the socket of a suspended peer never fills
            for peer in self._unconfirmed_peers:
                self._add_record(peer, InventoryRequest(self._nonce))
        # An earlier inventory would lack the repeats, which the peer would then send twice.
        while self._inventory_nonces and not self._sync.inbox.awaits_repeats:
            peer, nonce = self._inventory_nonces.popitem()
            links, history = self._inbound_links[peer], self._history
            keys = history.list_queued_keys(links)
            self._add_record(peer, Inventory(nonce, history.get_cursors(links), keys))

    def expire_inventories(self) -> None:
        """Treat each inventory that is overdue as an empty one. Its receiver drops duplicates."""
        if not self._blocking_peers or self._sync.inbox.awaits_repeats:
            return
        if self._inventory_deadline is None:
            self._inventory_deadline = monotonic() + _INVENTORY_TIMEOUT_SECONDS
        elif monotonic() >= self._inventory_deadline:
            for peer in list(self._blocking_peers):
                self._confirm_peer(peer, {}, [])

    def run_periodic_tasks(self) -> None:
        """Acknowledge the durable cursors, and store no frames while the disk is nearly full."""
        if monotonic() < self._acknowledgement_time:
            return
        self._acknowledgement_time = monotonic() + _ACKNOWLEDGEMENT_PERIOD_SECONDS
        history, store = self._history, self._sync.node.committer.store
        if history.word_count or not history.max_word_count:
            history.max_word_count = 0 if store.describe_full_disk(0) else MAX_WORD_COUNT
            if not history.max_word_count:
                history.discard_frames()
        durable_ticket, ticket = store.peek_tickets()
        if durable_ticket < self._written_ticket:
            return
        self._durable_cursors |= self._written_cursors
        for peer in {int(self._plan.link_source[link]) for link in self._written_cursors}:
            links = self._durable_cursors.keys() & self._inbound_links[peer]
            cursors = {link: self._durable_cursors[link] for link in links}
            self._add_record(peer, Acknowledgement(cursors))
        self._written_cursors, self._written_ticket = history.take_written_cursors(), ticket

    def take_messages(self) -> list[OutboundMessage]:
        """Return the pending records, and the next stored frames up to MAX_STEP_BYTES."""
        size = 0
        while self._answers and size < MAX_STEP_BYTES:
            peer = next(iter(self._answers))
            nonce, frames = self._answers[peer]
            if frames:
                size += self._add_repeats(peer, frames, REPEATED)
            else:
                del self._answers[peer]
                self._add_record(peer, Completion(nonce))
        while self._missing_frames and size < MAX_STEP_BYTES:
            peer, frames = next(iter(self._missing_frames.items()))
            size += self._add_repeats(peer, frames, MISSING)
            if not frames:
                del self._missing_frames[peer]
        messages, self._messages = self._messages, []
        return messages

    def _confirm_peer(self, peer: int, cursors: Cursors, queued_keys: list[FrameKey]) -> None:
        self._unconfirmed_peers.remove(peer)
        self._blocking_peers.discard(peer)
        if frames := self._history.list_missing_frames(peer, cursors, queued_keys):
            self._missing_frames[peer] = deque(frames)

    def _add_repeats(self, peer: int, frames: deque[SentFrame], kind: int) -> int:
        """Move the first of `frames` to a message, and return its payload size."""
        message = OutboundMessage(peer, self._sync.node.now, kind)
        for _ in range(min(len(frames), _MAX_MESSAGE_FRAME_COUNT)):
            if loaded := self._history.load_frame(frames.popleft()):
                message.add_frame(*loaded)
            if message.payload_size >= MAX_STEP_BYTES:
                break
        self._messages.append(message)
        return message.payload_size

    def _add_record(self, peer: int, record: Record) -> None:
        message = OutboundMessage(peer, self._sync.node.now, CONTROL_MESSAGE)
        message.payloads.append(msgspec.msgpack.encode(record))
        self._messages.append(message)

    def _find_senders(self, time: int) -> set[int]:
        """Return the neighbors with a contact from which a frame can have left by `time`."""
        node = self._sync.node
        contacts, senders = node.timeline.run_config.actual, set()
        for peer, links in self._inbound_links.items():
            for link in links:
                rows = slice(contacts.offsets[link], contacts.offsets[link + 1])
                is_recent = contacts.end[rows] >= node.now - MAX_REPEAT_AGE - contacts.delay[rows]
                if (is_recent & (contacts.start[rows] <= time)).any():
                    senders.add(peer)
        return senders
