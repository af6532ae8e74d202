"""Takes the submissions of clients into custody at their source."""

from time import monotonic_ns, time_ns

import msgspec
from crc32c import crc32c
from xxhash import xxh3_64

from lighttime.emulator.client_protocol import (
    Accepted,
    Failure,
    Offer,
    Upload,
)
from lighttime.emulator.client_upload import StagedBatch, StagedSubmission
from lighttime.emulator.context import STATUS_WALL_ORIGIN, NodeContext
from lighttime.emulator.node_loop import NodeLoop
from lighttime.ledger.schema import CLIENT_STREAM, QUEUED_NEW, REFUSED_STORAGE, STATE_NO_ROUTE
from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import compute_charge
from lighttime.plan.units import describe_size
from lighttime.protocol.agent import Agent
from lighttime.protocol.bp.header import Header, copy_header, make_stream
from lighttime.protocol.bp.metadata import decode_metadata
from lighttime.protocol.custody.holdings import RangeList


def _get_key_name(service: int, key: bytes) -> str:
    return f"key/{service}/{key.decode('latin-1')}"


def _compute_digest(offer: Offer, payload: memoryview) -> int:
    digest = xxh3_64(msgspec.msgpack.encode(offer))
    digest.update(payload)
    return digest.intdigest()


def _add_checksum(fragment: Header, payload: memoryview) -> Header:
    red_end = fragment.offset + fragment.length - fragment.green_length
    fragment = copy_header(fragment)
    fragment.checksum = crc32c(payload[fragment.offset : red_end])
    return fragment


class DeferredDispatch:
    """Keeps the bundles that a request creates from being routed before `admission_time`."""

    def __init__(self) -> None:
        self.admission_time = 0  # of the current request, or -1 if it must change nothing
        self._ranges = RangeList(STATE_NO_ROUTE, -1)
        self._time = -1
        self._agent: Agent | None = None

    def schedule_dispatch(self, agent: Agent) -> RangeList:
        """Return the list that `agent` dispatches at `admission_time`."""
        if agent is not self._agent or self._time != self.admission_time:
            self._agent = agent
            self._time = self.admission_time
            self._ranges = agent.schedule_dispatch(self._time, QUEUED_NEW)
        return self._ranges


class ClientSubmissions:
    def __init__(
        self, context: NodeContext, node_loop: NodeLoop, dispatch: DeferredDispatch
    ) -> None:
        self._context = context
        self._plan = context.run_config.plan
        self._node_loop = node_loop
        self._dispatch = dispatch
        self._node_name = self._plan.nodes[context.node].name
        self._last_creation_time = -1
        self._uploads: dict[object, StagedSubmission] = {}  # by connection
        self._used_streams: set[int] = set()
        # The store of a restarted process may be a backup that lacks the latest sequence numbers.
        # A node allocates less than one per microsecond, so the clock exceeds them all.
        self._min_sequence = time_ns() // 1000 if node_loop.node.context.incarnation else 0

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
            self.close_upload(connection)
        return result

    def close_upload(self, connection: object) -> None:
        staged = self._uploads.pop(connection, None)
        node = self._node_loop.node
        if staged is not None and staged.payloads is node.payloads and not node.has_crashed:
            staged.close()

    def release_key(self, service: int, key: bytes) -> None:
        journal = self._node_loop.node.agent.journal
        name = _get_key_name(service, key)
        if name in journal.values:
            journal.set_value(name, ())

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
        if compute_charge(offer.size, max_bundle_size) > destination.bundle_capacity:
            return Failure(
                "invalid",
                f"node {destination.name} cannot reassemble a payload of {offer.size} bytes in "
                f"its storage of {describe_size(destination.bundle_capacity)}",
            )
        return None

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
        self.close_upload(connection)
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
        interruption = Failure("interrupted", f"node {self._node_name} lacks the earlier chunks")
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
        staged.fragments[0] = copy_header(staged.fragments[0])
        staged.fragments[0].origin = created
        if failure := self._check_space(staged.fragments):
            return failure
        sequence = self._allocate_sequence(staged.fragments[0].stream)
        fragments = staged.adopt_fragments(sequence, created)
        return self._accept_submission(offer, digest, fragments, sequence)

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
            f"node {self._node_name} has no storage for {describe_size(header.total_length)}: it "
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
        deferred_ranges = self._dispatch.schedule_dispatch(agent)
        for bundle_range in agent.admission.accept_submissions(fragments, sequence, 1):
            bundle_range.move_to(deferred_ranges)
            # An expiry report is a transmission too.
            if bundle_range.holding.deadline < self._dispatch.admission_time:
                agent.context.set_timer(bundle_range.holding, self._dispatch.admission_time)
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
        return self._node_loop.node.agent.admission.fragment_submission(header)

    def _allocate_creation_time(self) -> int:
        """Return a unique time, so that no two submissions share a header and an expiry timer.

        The clock of a node that has just restarted is still at its last commit. The wall clock
        keeps that delay from shortening the lifetime.
        """
        context = self._context
        elapsed = monotonic_ns() - context.status[STATUS_WALL_ORIGIN]
        wall_time = min(int(elapsed * (context.run_config.speed or 0)), self._plan.end)
        time = max(self._node_loop.node.now, min(wall_time, self._dispatch.admission_time))
        self._last_creation_time = max(time, self._last_creation_time + 1)
        return self._last_creation_time
