"""What live applications can do at a node of a paced run: submit, read and acknowledge."""

from collections.abc import Callable
from time import monotonic_ns

import msgspec
from crc32c import crc32c
from xxhash import xxh3_64

from lighttime.emulator.client_protocol import (
    MAX_BATCH_SIZE,
    Accepted,
    BundleEntry,
    Failure,
    MailboxKind,
    Offer,
    ReportEntry,
)
from lighttime.emulator.context import STATUS_WALL_ORIGIN, NodeContext
from lighttime.emulator.node_loop import NodeLoop
from lighttime.ledger.schema import CLIENT_STREAM, QUEUED_NEW, REFUSED_STORAGE, STATE_NO_ROUTE
from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import compute_charge
from lighttime.plan.units import describe_duration, describe_size
from lighttime.protocol.agent import Agent
from lighttime.protocol.bp.header import Header, fragment_header, make_stream
from lighttime.protocol.bp.metadata import decode_metadata
from lighttime.protocol.custody.holdings import RangeList
from lighttime.protocol.mailbox import Mailbox
from lighttime.protocol.ranges import add_range


def _get_key_name(service: int, key: bytes) -> str:
    return f"key/{service}/{key.decode('latin-1')}"


def _compute_digest(offer: Offer, payload: memoryview) -> int:
    digest = xxh3_64(msgspec.msgpack.encode(offer))
    digest.update(payload)
    return digest.intdigest()


def _add_checksum(fragment: Header, payload: memoryview) -> Header:
    red_end = fragment.offset + fragment.length - fragment.green_length
    return msgspec.structs.replace(fragment, checksum=crc32c(payload[fragment.offset : red_end]))


class ApplicationPort:
    """A request is `begin_request`, any number of operations, and then `finish_request`."""

    def __init__(self, context: NodeContext, node_loop: NodeLoop) -> None:
        self._context = context
        self._plan = context.run_config.plan
        self._node_loop = node_loop
        self._admission_time = 0
        # The accepted runs that wait for `_deferred_until`, which belong to `_deferred_agent`.
        self._deferred_ranges = RangeList(STATE_NO_ROUTE, -1)
        self._deferred_until = -1
        self._deferred_agent: Agent | None = None
        self._last_creation_time = -1
        self._observed_agent: Agent | None = None
        self._observed_arrival_count = 0
        self._claims: dict[tuple[MailboxKind, int], tuple[bytes, object]] = {}
        self.node_name = self._plan.nodes[context.node].name
        # Called when a mailbox may have new entries.
        self.arrival_callbacks: list[Callable[[], None]] = []
        node_loop.after_events = self._notify_arrivals

    def begin_request(self) -> Failure | None:
        """Advance the node's clock, or return why the node cannot change its state."""
        node = self._node_loop.node
        # Without the wall clock, a submission would get a creation time in the past.
        is_starting = node.has_crashed or not self._context.status[STATUS_WALL_ORIGIN]
        self._admission_time = -1 if is_starting else self._node_loop.begin_client_event()
        if self._admission_time >= 0:
            return None
        if is_starting or node.is_restart_due():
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

    def submit_offer(
        self, offer: Offer, payload: memoryview, failure: Failure | None
    ) -> Accepted | Failure:
        """Store a submission. With a `failure` from `begin_request`, only look up its key."""
        journal = self._node_loop.node.agent.journal
        name = _get_key_name(offer.source_service, offer.key)
        digest = _compute_digest(offer, payload)
        if name in journal.values:
            stream, sequence, created, stored_digest = journal.values[name]
            if digest == stored_digest:
                return Accepted(stream, sequence, created, True)
            text = "the idempotency key was already used with another payload or other options"
            return Failure("key_conflict", text)
        result = failure or self._check_offer(offer) or self._store_submission(offer, payload)
        if isinstance(result, Accepted):
            journal.set_value(name, (result.stream, result.sequence, result.created, digest))
        return result

    def release_key(self, service: int, key: bytes) -> None:
        journal = self._node_loop.node.agent.journal
        name = _get_key_name(service, key)
        if name in journal.values:
            journal.set_value(name, ())

    def claim_mailbox(
        self, kind: MailboxKind, service: int, receiver_id: bytes, connection: object
    ) -> bool:
        """Reserve a mailbox for `connection`; return False if another receiver has it."""
        claim = self._claims.get((kind, service))
        if claim is not None and claim[0] != receiver_id:
            return False
        self._claims[kind, service] = (receiver_id, connection)
        return True

    def release_mailboxes(self, connection: object) -> None:
        self._claims = {
            key: claim for key, claim in self._claims.items() if claim[1] is not connection
        }

    def get_mailbox(self, kind: MailboxKind, service: int) -> Mailbox:
        delivery = self._node_loop.node.agent.delivery
        if kind == "bundles":
            return delivery.get_bundle_mailbox(service)
        return delivery.get_report_mailbox(service)

    def read_bundles(
        self, service: int, after: int, max_count: int
    ) -> tuple[list[BundleEntry], list[memoryview]]:
        """Hand over submissions; return the entries above `after` and their fragments' bytes."""
        delivery = self._node_loop.node.agent.delivery
        mailbox = delivery.get_bundle_mailbox(service)
        number = max(after, mailbox.get_acknowledged_number())
        entries: list[BundleEntry] = []
        parts: list[memoryview] = []
        size = 0
        while len(entries) < max_count and size < MAX_BATCH_SIZE:
            if number == mailbox.get_last_number():
                delivery.hand_over(service)
            number += 1
            if number > mailbox.get_last_number():
                break
            entries.append(self._read_bundle(number, mailbox.get_entry(number), parts))
            size += entries[-1].size
        return entries, parts

    def read_reports(self, service: int, after: int, max_count: int) -> list[ReportEntry]:
        mailbox = self.get_mailbox("reports", service)
        first = max(after, mailbox.get_acknowledged_number()) + 1
        numbers = range(first, mailbox.get_last_number() + 1)[:max_count]
        return [ReportEntry(number, *mailbox.get_entry(number)) for number in numbers]

    def acknowledge_entries(self, kind: MailboxKind, service: int, number: int) -> None:
        if kind == "reports":
            self.get_mailbox(kind, service).acknowledge(number)
            return
        self._node_loop.node.agent.delivery.acknowledge_bundles(service, number)
        # The event at the admission time advertises the freed storage.
        self._schedule_admission()

    def _notify_arrivals(self) -> None:
        agent = self._node_loop.node.agent
        count = agent.delivery.client_arrival_count
        if count != self._observed_arrival_count or agent is not self._observed_agent:
            self._observed_agent = agent
            self._observed_arrival_count = count
            for callback in self.arrival_callbacks:
                callback()

    def _check_offer(self, offer: Offer) -> Failure | None:
        nodes = self._plan.nodes
        if max(offer.destination, offer.report_to) >= len(nodes):
            return Failure("invalid", f"a node index exceeds the node count {len(nodes)}")
        if offer.green_size > offer.size:
            text = f"green_size {offer.green_size} exceeds the payload size {offer.size}"
            return Failure("invalid", text)
        try:
            decode_metadata(offer.metadata)
        except ValueError as error:
            return Failure("invalid", str(error))
        destination = nodes[offer.destination]
        max_bundle_size = self._context.run_config.settings.max_bundle_size
        if compute_charge(offer.size, max_bundle_size) > destination.storage_bytes:
            return Failure(
                "invalid",
                f"node {destination.name} cannot reassemble a payload of {offer.size} bytes in "
                f"its storage of {describe_size(destination.storage_bytes)}",
            )
        return None

    def _store_submission(self, offer: Offer, payload: memoryview) -> Accepted | Failure:
        node = self._node_loop.node
        agent = node.agent
        budget = agent.custodian.budget
        header = self._build_header(offer)
        fragment_size = agent.custodian.choose_fragment_size(header)
        sequence = agent.allocate_sequence(header.stream)
        charge = compute_charge(offer.size, fragment_size)
        if not budget.count_submittable(offer.priority, charge, min(offer.size, fragment_size)):
            usage = f"{describe_size(budget.used)} of {describe_size(budget.capacity)}"
            return self._refuse_submission(header, sequence, f"it uses {usage} and keeps a reserve")
        fragments = [
            _add_checksum(fragment, payload) for fragment in fragment_header(header, fragment_size)
        ]
        if offer.metadata:
            fragments[0] = msgspec.structs.replace(fragments[0], metadata=offer.metadata)
        if not node.payloads.create_bundles(fragments, sequence, 1, payload):
            return self._refuse_submission(header, sequence, "its disk is full")
        self._schedule_admission()
        for bundle_range in agent.accept_submissions(fragments, sequence, 1):
            bundle_range.move_to(self._deferred_ranges)
            # An expiry report is a transmission too.
            if bundle_range.holding.deadline < self._admission_time:
                agent.context.set_timer(bundle_range.holding, self._admission_time)
        return Accepted(header.stream, sequence, header.origin, False)

    def _refuse_submission(self, header: Header, sequence: int, cause: str) -> Failure:
        agent = self._node_loop.node.agent
        agent.refuse_submissions(header, sequence, 1, REFUSED_STORAGE)
        agent.journal.request_sync()
        size = describe_size(header.total_length)
        return Failure("storage_full", f"node {self.node_name} has no storage for {size}: {cause}")

    def _build_header(self, offer: Offer) -> Header:
        source = self._context.node
        created = self._allocate_creation_time()
        return Header(
            stream=make_stream(CLIENT_STREAM, source, offer.destination),
            source=source,
            source_service=offer.source_service,
            destination=offer.destination,
            destination_service=offer.destination_service,
            report_to=offer.report_to,
            report_to_service=offer.report_to_service,
            priority=offer.priority,
            origin=created,
            interval=0,
            lifetime=offer.lifetime or self._plan.end + SECOND,
            total_length=offer.size,
            offset=0,
            length=offer.size,
            green_length=offer.green_size,
        )

    def _allocate_creation_time(self) -> int:
        """Return a unique time, so that no two submissions share a header and an expiry timer.

        The clock of a node that has just restarted is still at its last commit. The wall clock
        keeps that delay from shortening the lifetime.
        """
        context = self._context
        elapsed = monotonic_ns() - context.status[STATUS_WALL_ORIGIN]
        wall_time = min(int(elapsed * (context.run_config.speed or 0)), self._plan.end)
        time = max(self._node_loop.node.now, min(wall_time, self._admission_time))
        self._last_creation_time = max(time, self._last_creation_time + 1)
        return self._last_creation_time

    def _schedule_admission(self) -> None:
        """Make `_deferred_ranges` the list that is dispatched at the current admission time."""
        agent = self._node_loop.node.agent
        if agent is not self._deferred_agent or self._deferred_until != self._admission_time:
            self._deferred_agent = agent
            self._deferred_until = self._admission_time
            self._deferred_ranges = agent.schedule_dispatch(self._admission_time, QUEUED_NEW)

    def _read_bundle(
        self, number: int, entry: tuple[int, ...], parts: list[memoryview]
    ) -> BundleEntry:
        node = self._node_loop.node
        stream, sequence, delivered, is_corrupt = entry
        ranges = node.agent.delivery.get_assembly(stream, sequence).list_ranges()
        ranges.sort(key=lambda bundle_range: bundle_range.holding.offset)
        gaps: list[int] = []
        for bundle_range in ranges:
            offset = bundle_range.holding.offset
            parts.append(
                node.payloads.read_bundle(bundle_range.holding.header, sequence, bundle_range.gaps)
            )
            for index in range(0, len(bundle_range.gaps), 2):
                add_range(
                    gaps, offset + bundle_range.gaps[index], offset + bundle_range.gaps[index + 1]
                )
        header = ranges[0].holding.header
        return BundleEntry(
            number=number,
            stream=stream,
            sequence=sequence,
            source=header.source,
            source_service=header.source_service,
            priority=header.priority,
            created=header.origin,
            lifetime=header.lifetime,
            delivered=delivered,
            size=header.total_length,
            gaps=gaps,
            metadata=header.metadata,
            is_corrupt=bool(is_corrupt),
        )
