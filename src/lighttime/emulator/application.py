"""What live applications can do at a node of a paced run: submit, read and acknowledge."""

from collections.abc import Callable
from time import monotonic_ns, time_ns
from typing import Final

import msgspec
from crc32c import crc32c
from xxhash import xxh3_64

from lighttime.emulator.client_protocol import (
    Accepted,
    Failure,
    MailboxKind,
    Offer,
    Upload,
)
from lighttime.emulator.client_upload import StagedBatch, StagedSubmission
from lighttime.emulator.context import STATUS_WALL_ORIGIN, NodeContext
from lighttime.emulator.mailbox_reader import Fragment, MailboxReader
from lighttime.emulator.node_loop import NodeLoop
from lighttime.ledger.schema import CLIENT_STREAM, QUEUED_NEW, REFUSED_STORAGE, STATE_NO_ROUTE
from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import compute_charge
from lighttime.plan.units import describe_duration, describe_size
from lighttime.protocol.agent import Agent
from lighttime.protocol.bp.header import Header, make_stream
from lighttime.protocol.bp.metadata import decode_metadata
from lighttime.protocol.custody.holdings import RangeList
from lighttime.protocol.mailbox import Mailbox, get_active_services, set_active_services

# A receiver is active until this many checks, a second apart, find no request since its last one.
# A count instead of a deadline, which would expire while the node is paused.
MAX_IDLE_CHECKS: Final = 5
_IDLE_CHECK_SECONDS: Final = 1.0


def _get_key_name(service: int, key: bytes) -> str:
    return f"key/{service}/{key.decode('latin-1')}"


def _compute_digest(offer: Offer, payload: memoryview) -> int:
    digest = xxh3_64(msgspec.msgpack.encode(offer))
    digest.update(payload)
    return digest.intdigest()


def _add_checksum(fragment: Header, payload: memoryview) -> Header:
    red_end = fragment.offset + fragment.length - fragment.green_length
    return msgspec.structs.replace(fragment, checksum=crc32c(payload[fragment.offset : red_end]))


class ApplicationPort(MailboxReader):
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
        self._idle_counts = dict.fromkeys(get_active_services(node_loop.node.agent.journal), 0)
        self._uploads: dict[object, StagedSubmission] = {}  # by connection
        self._used_streams: set[int] = set()
        # The store of a restarted process may be a backup that lacks the latest sequence numbers.
        # A node allocates less than one per microsecond, so the clock exceeds them all.
        self._min_sequence = time_ns() // 1000 if node_loop.node.context.incarnation else 0
        self.node_name = self._plan.nodes[context.node].name
        # Called when a mailbox may have new entries.
        self.arrival_callbacks: list[Callable[[], None]] = []
        node_loop.after_events = self._notify_arrivals
        self._has_idle_timer = False
        self._schedule_idle_check()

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

    def submit_offers(
        self, offers: list[Offer], payloads: memoryview, failure: Failure | None
    ) -> list[Accepted | Failure]:
        """Store submissions. With a `failure` from `begin_request`, only look up their keys."""
        failure = failure or self._check_disk(len(payloads))
        batch = StagedBatch(self._node_loop.node.payloads, payloads)
        results: list[Accepted | Failure] = []
        end = 0
        for offer in offers:
            start = end
            end += offer.size
            results.append(self._submit_offer(offer, payloads[start:end], batch, start, failure))
        return results

    def upload_chunk(
        self, connection: object, request: Upload, chunk: memoryview, failure: Failure | None
    ) -> Accepted | Failure | None:
        """Like `submit_offers` for a part of a payload. Return None if more chunks must follow."""
        refusal = None if request.offset else self._begin_upload(connection, request.offer, failure)
        result = refusal or self._continue_upload(connection, request, chunk, failure)
        if result is not None:
            self._close_upload(connection)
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
        if kind == "bundles":
            self._idle_counts[service] = 0
            self._store_active_services()
            self._schedule_idle_check()
        return True

    def release_connection(self, connection: object) -> None:
        """Release the mailboxes and the incomplete upload of a closed `connection`."""
        self._close_upload(connection)
        for key, claim in list(self._claims.items()):
            if claim[1] is connection:
                del self._claims[key]
                if key[0] == "bundles":
                    self._idle_counts.pop(key[1], 0)
                    # The caller may be a durability callback, which must not start a request.
                    self._node_loop.loop.call_later(0, self._commit_active_services)

    def get_mailbox(self, kind: MailboxKind, service: int) -> Mailbox:
        return self._node_loop.node.agent.delivery.get_mailbox(kind, service)

    def hand_over(self, service: int) -> bool:
        return self._node_loop.node.agent.delivery.hand_over(service)

    def list_fragments(self, stream: int, sequence: int) -> list[Fragment]:
        ranges = self._node_loop.node.agent.delivery.list_handed_over(stream, sequence)
        return [(bundle_range.holding.header, bundle_range.gaps) for bundle_range in ranges]

    def read_fragment(self, fragment: Fragment, sequence: int) -> memoryview | None:
        node = self._node_loop.node
        header, gaps = fragment
        payload = node.payloads.read_bundle(header, sequence, gaps)
        if payload is None:
            self._schedule_admission()
            for bundle_range in node.agent.delivery.list_handed_over(header.stream, sequence):
                node.agent.expiry.discard_corrupt(bundle_range).move_to(self._deferred_ranges)
        return payload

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

    def _schedule_idle_check(self) -> None:
        if not self._has_idle_timer and get_active_services(self._node_loop.node.agent.journal):
            self._has_idle_timer = True
            self._node_loop.loop.call_later(_IDLE_CHECK_SECONDS, self._check_idle_receivers)

    def _check_idle_receivers(self) -> None:
        self._has_idle_timer = False
        if self._node_loop.node.has_started and self._context.status[STATUS_WALL_ORIGIN]:
            self._idle_counts = {
                service: count + 1
                for service, count in self._idle_counts.items()
                if count < MAX_IDLE_CHECKS
            }
            self._commit_active_services()
        self._schedule_idle_check()

    def _commit_active_services(self) -> None:
        stored = get_active_services(self._node_loop.node.agent.journal)
        if stored != tuple(self._idle_counts) and self.begin_request() is None:
            self._store_active_services()
            self.finish_request(lambda: None)

    def _store_active_services(self) -> None:
        if self._admission_time >= 0:
            set_active_services(self._node_loop.node.agent.journal, tuple(self._idle_counts))

    def _submit_offer(
        self,
        offer: Offer,
        payload: memoryview,
        batch: StagedBatch,
        start: int,
        failure: Failure | None,
    ) -> Accepted | Failure:
        digest = _compute_digest(offer, payload)
        result = self._find_receipt(offer, digest) or failure or self._check_offer(offer)
        if result is not None:
            return result
        fragments = self._build_fragments(offer, self._allocate_creation_time())
        result = self._check_space(fragments)
        if result is not None:
            return result
        sequence = self._allocate_sequence(fragments[0].stream)
        fragments = [_add_checksum(fragment, payload) for fragment in fragments]
        batch.adopt_submission(fragments, sequence, start)
        return self._accept_submission(offer, digest, fragments, sequence)

    def _begin_upload(
        self, connection: object, offer: Offer, failure: Failure | None
    ) -> Failure | None:
        node = self._node_loop.node
        fragments: list[Header] = []
        if _get_key_name(offer.source_service, offer.key) not in node.agent.journal.values:
            if failure := failure or self._check_offer(offer):
                return failure
            fragments = self._build_fragments(offer, self._allocate_creation_time())
            if failure := self._check_space(fragments) or self._check_disk(offer.size):
                return failure
        self._close_upload(connection)
        self._uploads[connection] = StagedSubmission(node.payloads, offer, fragments)
        return None

    def _continue_upload(
        self, connection: object, request: Upload, chunk: memoryview, failure: Failure | None
    ) -> Accepted | Failure | None:
        node = self._node_loop.node
        offer = request.offer
        if not 0 < len(chunk) <= offer.size - request.offset:
            text = f"{len(chunk)} bytes at offset {request.offset} are no chunk of {offer.size}"
            return Failure("invalid", text)
        staged = self._uploads.get(connection)
        interruption = Failure("interrupted", f"node {self.node_name} lacks the earlier chunks")
        if staged is None or staged.payloads is not node.payloads:
            return interruption
        if staged.size != request.offset or staged.offer != offer:
            return interruption
        if staged.fragments:
            if failure := failure or self._check_disk(len(chunk)):
                return failure
            node.agent.journal.request_sync()  # limits the client to the speed of disk and mirror
        staged.append_chunk(chunk)
        if staged.size < offer.size:
            return None
        digest = staged.digest.intdigest()
        result = self._find_receipt(offer, digest)
        if result is not None or not staged.fragments:
            return result or interruption
        created = self._allocate_creation_time()
        staged.fragments[0] = msgspec.structs.replace(staged.fragments[0], origin=created)
        if failure := self._check_space(staged.fragments):
            return failure
        sequence = self._allocate_sequence(staged.fragments[0].stream)
        fragments = staged.adopt_fragments(sequence, created)
        return self._accept_submission(offer, digest, fragments, sequence)

    def _close_upload(self, connection: object) -> None:
        staged = self._uploads.pop(connection, None)
        node = self._node_loop.node
        if staged is not None and staged.payloads is node.payloads and not node.has_crashed:
            staged.close()

    def _find_receipt(self, offer: Offer, digest: int) -> Accepted | Failure | None:
        journal = self._node_loop.node.agent.journal
        receipt = journal.values.get(_get_key_name(offer.source_service, offer.key))
        if receipt is None:
            return None
        stream, sequence, created, stored_digest = receipt
        if digest == stored_digest:
            return Accepted(stream, sequence, created, True)
        text = "the idempotency key was already used with another payload or other options"
        return Failure("key_conflict", text)

    def _check_space(self, fragments: list[Header]) -> Failure | None:
        """Refuse a submission that the node's storage budget does not admit."""
        agent = self._node_loop.node.agent
        if agent.admission.count_admissible(fragments):
            return None
        header = fragments[0]
        sequence = self._allocate_sequence(header.stream)
        agent.admission.refuse_submissions(header, sequence, 1, REFUSED_STORAGE)
        agent.journal.request_sync()
        budget = agent.custodian.budget
        return Failure(
            "storage_full",
            f"node {self.node_name} has no storage for {describe_size(header.total_length)}: it "
            f"uses {describe_size(budget.used)} of {describe_size(budget.capacity)} and keeps a "
            "reserve",
        )

    def _check_disk(self, size: int) -> Failure | None:
        """Fail without a ledger record: a host's disk is no part of the emulated network."""
        disk = self._node_loop.node.committer.store.describe_full_disk(size)
        if not disk:
            return None
        return Failure("disk_full", f"{disk} has no space for {describe_size(size)}")

    def _allocate_sequence(self, stream: int) -> int:
        agent = self._node_loop.node.agent
        if stream not in self._used_streams:
            self._used_streams.add(stream)
            if agent.journal.get_counter(f"sequence/{stream}") < self._min_sequence:
                agent.journal.set_value(f"sequence/{stream}", (self._min_sequence,))
        return agent.admission.allocate_sequence(stream)

    def _accept_submission(
        self, offer: Offer, digest: int, fragments: list[Header], sequence: int
    ) -> Accepted:
        agent = self._node_loop.node.agent
        self._schedule_admission()
        for bundle_range in agent.admission.accept_submissions(fragments, sequence, 1):
            bundle_range.move_to(self._deferred_ranges)
            # An expiry report is a transmission too.
            if bundle_range.holding.deadline < self._admission_time:
                agent.context.set_timer(bundle_range.holding, self._admission_time)
        header = fragments[0]
        name = _get_key_name(offer.source_service, offer.key)
        agent.journal.set_value(name, (header.stream, sequence, header.origin, digest))
        return Accepted(header.stream, sequence, header.origin, False)

    def _build_fragments(self, offer: Offer, created: int) -> list[Header]:
        source = self._context.node
        header = Header(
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
            metadata=offer.metadata,
        )
        fragments = self._node_loop.node.agent.admission.fragment_submission(header)
        for index in range(1, len(fragments)):
            fragments[index] = msgspec.structs.replace(fragments[index], metadata=b"")
        return fragments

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
