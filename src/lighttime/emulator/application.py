"""What live applications can do at a node of a paced run: submit, read and acknowledge."""

from collections.abc import Callable
from functools import partial
from typing import Final

from lighttime.emulator.client_protocol import (
    PROTOCOL_VERSION,
    Entries,
    Failure,
    Hello,
    MailboxKind,
    MailboxRequest,
    create_busy_failure,
    create_replaced_failure,
)
from lighttime.emulator.client_submissions import ClientSubmissions, DeferredDispatch
from lighttime.emulator.context import STATUS_WALL_ORIGIN, NodeContext
from lighttime.emulator.descriptors import compute_max_client_descriptor
from lighttime.emulator.mailbox_reader import Fragment, MailboxReader
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.node_loop import NodeLoop
from lighttime.emulator.relay_heartbeat import RelayMonitor
from lighttime.plan.units import describe_duration
from lighttime.protocol.agent import Agent
from lighttime.protocol.bp.payload_port import PayloadReadError
from lighttime.protocol.mailbox import (
    Mailbox,
    commit_active_services,
    get_active_services,
    list_mailboxes_with_receivers,
    set_active_services,
)
from lighttime.store.interface import Store

# A receiver that does not wait is active until this many checks, a second apart, find no request.
# A count instead of a deadline, which would expire while the node is paused or unreachable.
# The mailbox of a disconnected receiver stays reserved for as many checks.
MAX_IDLE_CHECKS: Final = 5
_IDLE_CHECK_SECONDS: Final = 1.0
_ANONYMOUS: Final = (0, 0)  # the identity of a TCPCL session, or of a client up to release 0.5.0


class MailboxOwner:
    """A client or a TCPCL session. It stays active while it waits for bundles or for a reply."""

    def __init__(self, is_waiting: bool) -> None:
        self.is_waiting = is_waiting
        self.unsent_reply_count = 0
        # As in `Hello`. The identity is the receiver's scope and ID.
        self.identity: tuple[int, ...] = _ANONYMOUS
        self.has_mailbox = False
        self.closed_receiver_id = 0


class ApplicationPort(MailboxReader):
    """A request is `begin_request`, any number of operations, and then `finish_request`."""

    def __init__(self, context: NodeContext, node_loop: NodeLoop) -> None:
        self._context = context
        self._plan = context.run_config.plan
        self._node_loop = node_loop
        self._dispatch = DeferredDispatch()
        self.submissions = ClientSubmissions(context, node_loop, self._dispatch)
        self._observed_agent: Agent | None = None
        self._observed_arrival_count = 0
        self._owners: dict[tuple[MailboxKind, int], MailboxOwner] = {}
        self._idle_counts = dict.fromkeys(get_active_services(node_loop.node.agent.journal), 0)
        mailboxes = list_mailboxes_with_receivers(node_loop.node.agent.journal)
        self._reservation_counts = dict.fromkeys(mailboxes, 0)  # checks since the disconnection
        self._closed_mailboxes: set[tuple[MailboxKind, int]] = set()  # by their latest receivers
        self._relay = RelayMonitor(context.runtime_directory)
        self.node_name = self._plan.nodes[context.node].name
        self.greeting = Hello(PROTOCOL_VERSION, context.run_id, context.epoch, context.node)
        neighbor_count = len(self._plan.get_neighbors(context.node))
        self.max_descriptor = compute_max_client_descriptor(neighbor_count)
        # Called when a mailbox may have new entries, or has been released.
        self.arrival_callbacks: list[Callable[[], None]] = []
        node_loop.after_events = self._notify_arrivals
        self._has_idle_timer = False
        self._schedule_idle_check()

    def is_starting(self) -> bool:
        """Return whether the node cannot answer requests yet, but will soon."""
        node = self._node_loop.node
        # Without the wall clock, a submission would get a creation time in the past.
        has_clock = self._context.status[STATUS_WALL_ORIGIN] != 0
        return node.has_crashed or not has_clock or node.is_restart_due()

    def begin_request(self) -> Failure | None:
        """Advance the node's clock, or return why the node cannot change its state."""
        node = self._node_loop.node
        is_starting = self.is_starting()
        self._dispatch.admission_time = -1 if is_starting else self._node_loop.begin_client_event()
        if self._dispatch.admission_time >= 0:
            return None
        if is_starting:
            return Failure("starting", f"node {self.node_name} is starting")
        if node.has_started:
            return Failure("ended", "the run has reached the end of its plan")
        until = describe_duration(node.get_next_time())
        text = f"node {self.node_name} is down after a scripted crash until plan time {until}"
        return Failure("down", text)

    def finish_request(self, callback: Callable[[], None]) -> None:
        """Call `callback` once all state that the request saw or changed is durable."""
        node = self._node_loop.node
        if node.has_started and not node.has_crashed:
            self._node_loop.call_when_durable(callback)
        else:
            callback()

    def get_node(self) -> EmulatedNode:
        return self._node_loop.node

    def get_store(self) -> Store:
        return self._node_loop.node.committer.store

    def lock_mailbox(self, kind: MailboxKind, service: int, owner: MailboxOwner) -> bool:
        """Reserve a mailbox for `owner`; return False if another one has it."""
        key = (kind, service)
        if self._owners.get(key) is not owner:
            if self.check_mailbox_access(kind, service, owner) is not None:
                if kind == "bundles" and key in self._reservation_counts:  # `owner` waits for it
                    self._activate_service(service)
                return False
            self._owners[key] = owner
            self._reservation_counts.pop(key, 0)
            self._closed_mailboxes.discard(key)
            self._store_receiver(kind, service, owner.identity)
        if kind == "bundles":
            self._activate_service(service)
        return True

    def check_mailbox_access(
        self, kind: MailboxKind, service: int, owner: MailboxOwner
    ) -> Failure | None:
        """Return why `owner`, which has not locked the mailbox, cannot lock it."""
        key, endpoint = (kind, service), f"{self.node_name}:{service}"
        latest = self.get_mailbox(kind, service).get_receiver() or owner.identity
        if owner.has_mailbox and latest != owner.identity:
            return create_replaced_failure(kind, endpoint)
        if key in self._owners:
            return create_busy_failure(kind, endpoint)
        if latest in (owner.identity, _ANONYMOUS) or key in self._closed_mailboxes:
            return None
        if latest[0] == owner.identity[0]:  # `owner` can tell whether the latest one is open
            is_reserved = latest[1] != owner.closed_receiver_id
        else:
            is_reserved = key in self._reservation_counts
        return create_busy_failure(kind, endpoint, latest[1]) if is_reserved else None

    def release_mailboxes(self, owner: MailboxOwner) -> None:
        """End the locks of an `owner` that will not return."""
        for key in self._unlock_mailboxes(owner):
            self._closed_mailboxes.add(key)
            if key[0] == "bundles" and self.is_starting():
                self._idle_counts[key[1]] = 0  # the node has closed it, so it may reconnect
            elif key[0] == "bundles":
                # The caller may be a durability callback, which must not start a request.
                self._node_loop.loop.call_later(0, partial(self._deactivate_service, key[1]))

    def reserve_mailboxes(self, owner: MailboxOwner) -> None:
        """Keep the mailboxes and the bundles of an `owner` that has only lost its connection."""
        for key in self._unlock_mailboxes(owner):
            self._reservation_counts[key] = 0
            if key[0] == "bundles" and (owner.is_waiting or owner.unsent_reply_count):
                self._idle_counts[key[1]] = 0
            self._schedule_idle_check()

    def get_mailbox(self, kind: MailboxKind, service: int) -> Mailbox:
        return self._node_loop.node.agent.delivery.get_mailbox(kind, service)

    def answer_request(self, request: MailboxRequest) -> tuple[Entries | Failure, list[memoryview]]:
        try:
            return super().answer_request(request)
        except PayloadReadError as error:
            return Failure("down", f"node {self.node_name} {error}; it stays in its mailbox"), []

    def move_to_mailbox(self, service: int) -> bool:
        agent = self._node_loop.node.agent
        delivered_count = agent.delivery.delivered_count
        has_entry = agent.delivery.move_to_mailbox(service)
        if agent.delivery.delivered_count > delivered_count:  # a repeated external bundle
            self._dispatch.schedule_dispatch(agent)  # advertises its storage
        return has_entry

    def is_mailbox_locked(self, kind: MailboxKind, service: int) -> bool:
        return (kind, service) in self._owners

    def move_entry(self, service: int, number: int, target_service: int) -> None:
        """Move the bundles up to entry `number` to the end of another mailbox."""
        for entry in self.get_mailbox("bundles", service).acknowledge(number):
            self.get_mailbox("bundles", target_service).append(entry)

    def list_fragments(self, stream: int, sequence: int) -> list[Fragment]:
        ranges = self._node_loop.node.agent.delivery.list_handed_over(stream, sequence)
        return [(bundle_range.holding.header, bundle_range.gaps) for bundle_range in ranges]

    def read_fragment(self, fragment: Fragment, sequence: int) -> memoryview | None:
        node = self._node_loop.node
        header, gaps = fragment
        payload = node.payloads.read_bundle(header, sequence, gaps)
        if payload is None:
            deferred_ranges = self._dispatch.schedule_dispatch(node.agent)
            for bundle_range in node.agent.delivery.list_handed_over(header.stream, sequence):
                node.agent.expiry.discard_corrupt(bundle_range).move_to(deferred_ranges)
        return payload

    def acknowledge_entries(self, kind: MailboxKind, service: int, number: int) -> None:
        if kind == "reports":
            self.get_mailbox(kind, service).acknowledge(number)
            return
        self._node_loop.node.agent.delivery.acknowledge_bundles(service, number)
        # The event at the admission time advertises the freed storage.
        self._dispatch.schedule_dispatch(self._node_loop.node.agent)

    def _unlock_mailboxes(self, owner: MailboxOwner) -> list[tuple[MailboxKind, int]]:
        keys = [key for key, current_owner in self._owners.items() if current_owner is owner]
        for key in keys:
            del self._owners[key]
        return keys

    def _store_receiver(self, kind: MailboxKind, service: int, identity: tuple[int, ...]) -> None:
        """Record `identity` before its first reply. After the plan's end, it gets no entries."""
        node, mailbox = self._node_loop.node, self.get_mailbox(kind, service)
        if (mailbox.get_receiver() or _ANONYMOUS) == identity:
            return
        if self._dispatch.admission_time >= 0:
            mailbox.set_receiver(identity)
        elif not node.has_started:
            mailbox.commit_receiver(identity)
            node.committer.write_commit(node.now, True)

    def _notify_arrivals(self) -> None:
        agent = self._node_loop.node.agent
        count = agent.delivery.client_arrival_count
        if agent is not self._observed_agent:
            self._commit_active_services()  # of the receivers that connected during a downtime
        if count != self._observed_arrival_count or agent is not self._observed_agent:
            self._observed_agent = agent
            self._observed_arrival_count = count
            for callback in self.arrival_callbacks:
                callback()

    def _activate_service(self, service: int) -> None:
        self._idle_counts[service] = 0
        self._store_active_services()
        self._store_downtime_service(service)
        self._schedule_idle_check()

    def _deactivate_service(self, service: int) -> None:
        """Let bundles for a released mailbox expire, unless a waiting session locks it."""
        for callback in self.arrival_callbacks:
            callback()
        if ("bundles", service) not in self._owners:
            self._idle_counts.pop(service, 0)
            self._commit_active_services()

    def _schedule_idle_check(self) -> None:
        agent = self._node_loop.node.agent
        stored = get_active_services(agent.journal)
        has_work = stored or self._idle_counts or agent.delivery.unreadable_ranges
        if (has_work or self._reservation_counts) and not self._has_idle_timer:
            self._has_idle_timer = True
            self._node_loop.loop.call_later(_IDLE_CHECK_SECONDS, self._check_idle_receivers)

    def _check_idle_receivers(self) -> None:
        self._has_idle_timer = False
        is_reachable = self._relay.check_reachability() and not self.is_starting()
        if is_reachable:
            self._reservation_counts = {
                key: count + 1
                for key, count in self._reservation_counts.items()
                if count < MAX_IDLE_CHECKS
            }
        if is_reachable and self._node_loop.node.has_started:
            for (kind, service), owner in self._owners.items():
                if kind == "bundles" and (owner.is_waiting or owner.unsent_reply_count):
                    self._idle_counts[service] = 0
            self._idle_counts = {
                service: count + 1
                for service, count in self._idle_counts.items()
                if count < MAX_IDLE_CHECKS
            }
            self._commit_active_services()
            self._retry_unreadable_payloads()
        self._schedule_idle_check()

    def _retry_unreadable_payloads(self) -> None:
        delivery = self._node_loop.node.agent.delivery
        if delivery.unreadable_ranges and self.begin_request() is None:
            delivery.queue_unreadable_ranges()
            self.finish_request(lambda: None)
            self._notify_arrivals()

    def _commit_active_services(self) -> None:
        stored = get_active_services(self._node_loop.node.agent.journal)
        if stored != tuple(self._idle_counts) and self.begin_request() is None:
            self._store_active_services()
            self.finish_request(lambda: None)

    def _store_downtime_service(self, service: int) -> None:
        """Let a receiver that connects to a node that is down outlast the node's process."""
        node = self._node_loop.node
        stored = get_active_services(node.agent.journal)
        if service not in stored and not node.has_started and not self.is_starting():
            commit_active_services(node.agent.journal, (*stored, service))
            node.committer.write_commit(node.now, True)

    def _store_active_services(self) -> None:
        if self._dispatch.admission_time >= 0:
            set_active_services(self._node_loop.node.agent.journal, tuple(self._idle_counts))
