"""Takes the submissions of clients into custody at their source."""

from collections import deque
from secrets import randbits
from time import time_ns
from typing import Final

from lighttime.emulator.client_fragments import FragmentSizer
from lighttime.emulator.client_protocol import (
    Accepted,
    Failure,
    FinishUpload,
    Offer,
    Upload,
    create_digest,
    describe_oversized_payload,
)
from lighttime.emulator.client_upload import StagedBatch, StagedSubmission
from lighttime.emulator.context import NodeContext
from lighttime.emulator.node_loop import NodeLoop
from lighttime.ledger.schema import CLIENT_STREAM, QUEUED_NEW, REFUSED_STORAGE, STATE_NO_ROUTE
from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import limit_to_relays
from lighttime.plan.units import describe_size
from lighttime.protocol.agent import Agent
from lighttime.protocol.bp.header import Header, copy_header, fragment_header, make_stream
from lighttime.protocol.bp.metadata import decode_metadata
from lighttime.protocol.custody.classes import LOCAL_CLASS
from lighttime.protocol.custody.holdings import Holding, RangeList

_SEQUENCE_JUMP_BITS: Final = 40


def _get_key_name(service: int, key: bytes) -> str:
    return f"key/{service}/{key.decode('latin-1')}"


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
        # During a pause, the clock does not pass the creation times from before a restart.
        self._last_creation_time = node_loop.node.last_creation_time
        self._fragment_sizer = FragmentSizer(context.run_config, context.node)
        self._uploads: dict[object, StagedSubmission] = {}  # by connection
        self._used_streams: set[int] = set()
        # The expiries that wait for an admission time, which comes first, with their agent.
        self._deferred_expiries: deque[tuple[int, Agent, Holding]] = deque()
        node_loop.before_close = self._run_deferred_expiries
        # The store of a restarted process may be a backup that lacks the latest sequence numbers.
        # A node allocates less than one per microsecond, so a correct clock exceeds them all.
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
        batch.close()
        return results

    def upload_chunk(
        self, connection: object, request: Upload, chunk: memoryview, failure: Failure | None
    ) -> Failure | None:
        """Stage a part of a payload. `failure` is from `begin_request`."""
        refusal = None if request.offset else self._begin_upload(connection, request.offer, failure)
        refusal = refusal or self._continue_upload(connection, request, chunk, failure)
        if refusal is not None:
            self.close_upload(connection)
        return refusal

    def finish_upload(
        self, connection: object, request: FinishUpload, failure: Failure | None
    ) -> Accepted | Failure | None:
        """Like `submit_offers` for a staged payload. Return None if more must be verified."""
        offer = request.offer
        result = self._find_receipt(offer, request.digest) or failure
        if result is None:
            staged = self._find_upload(connection, offer, offer.size)
            if staged is None or not staged.fragments:
                result = self._create_interruption()
            else:
                result = self._verify_upload(staged, request.digest)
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
            journal.needs_commit = True  # no later ledger row is durable before a commit point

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
        run_config, source = self._context.run_config, self._context.node
        text = describe_oversized_payload(run_config, source, offer.destination, offer.size)
        return Failure("invalid", text) if text else None

    def _submit_offer(
        self,
        offer: Offer,
        payload: memoryview,
        batch: StagedBatch,
        start: int,
        failure: Failure | None,
    ) -> Accepted | Failure:
        hasher = create_digest(offer)
        hasher.update(payload)
        digest = hasher.intdigest()
        result = self._find_receipt(offer, digest) or failure or self._check_offer(offer)
        if result is not None:
            return result
        fragments = self._build_fragments(offer, self._allocate_creation_time())
        result = self._check_space(fragments)
        if result is not None:
            return result
        header = fragments[0]
        if not offer.size or batch.can_hold(fragments):
            if offer.size and not batch.write_extent():
                return self._create_damage_failure()
            sequence = self._allocate_sequence(header.stream)
            fragments = [batch.adopt_bundle(header, sequence, start)]
            return self._accept_submission(offer, digest, fragments, sequence)
        staged = StagedSubmission(self._node_loop.node.payloads, offer, fragments)
        staged.append_chunk(payload)
        while result is None:
            result = self._verify_upload(staged, digest)
        staged.close()
        return result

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
    ) -> Failure | None:
        offer = request.offer
        if not 0 < len(chunk) <= offer.size - request.offset:
            text = f"{len(chunk)} bytes at offset {request.offset} are no chunk of {offer.size}"
            return Failure("invalid", text)
        staged = self._find_upload(connection, offer, request.offset)
        if staged is None:
            return self._create_interruption()
        if staged.fragments:
            if failure := failure or self._check_disk(len(chunk)):
                return failure
            # This limits the client to the speed of disk and mirror.
            self._node_loop.node.agent.journal.request_sync()
        staged.append_chunk(chunk)
        return None

    def _find_upload(self, connection: object, offer: Offer, size: int) -> StagedSubmission | None:
        """Return the upload of `connection` if it has the first `size` bytes of `offer`."""
        staged = self._uploads.get(connection)
        if staged is None or staged.payloads is not self._node_loop.node.payloads:
            return None
        return staged if staged.size == size and staged.offer == offer else None

    def _verify_upload(self, staged: StagedSubmission, digest: int) -> Accepted | Failure | None:
        """Verify a step of a complete payload, and take custody of it after the last one."""
        if not staged.verify_step():
            return self._create_damage_failure()
        if staged.verified_size < staged.size:
            return None
        created = self._allocate_creation_time()
        staged.fragments[0] = copy_header(staged.fragments[0])
        staged.fragments[0].origin = created
        if failure := self._check_space(staged.fragments):
            return failure
        sequence = self._allocate_sequence(staged.fragments[0].stream)
        fragments = staged.adopt_fragments(sequence, created)
        return self._accept_submission(staged.offer, digest, fragments, sequence)

    def _create_interruption(self) -> Failure:
        return Failure("interrupted", f"node {self._node_name} lacks the earlier chunks")

    def _create_damage_failure(self) -> Failure:
        text = f"the disk of node {self._node_name} damaged the payload before it was accepted"
        return Failure("damaged", text)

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
        if self._min_sequence and stream not in self._used_streams:
            self._used_streams.add(stream)
            sequence = agent.journal.get_counter(f"sequence/{stream}")
            if sequence < self._min_sequence:
                sequence = self._min_sequence
            else:  # the clock was set back, so it is no bound on the numbers after a backup
                sequence += randbits(_SEQUENCE_JUMP_BITS)
            agent.journal.set_value(f"sequence/{stream}", (sequence,))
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
                self._defer_expiry(agent, bundle_range.holding)
        header = fragments[0]
        name = _get_key_name(offer.source_service, offer.key)
        agent.journal.set_value(name, (header.stream, sequence, header.origin, digest))
        return Accepted(header.stream, sequence, header.origin, False)

    def _defer_expiry(self, agent: Agent, holding: Holding) -> None:
        expiries = self._deferred_expiries
        while expiries and expiries[0][0] < agent.context.now:
            expiries.popleft()
        expiries.append((self._dispatch.admission_time, agent, holding))
        agent.context.set_timer(holding, self._dispatch.admission_time)

    def _run_deferred_expiries(self) -> None:
        """The node closes before their admission times, and sends no further frame."""
        for _, agent, holding in self._deferred_expiries:
            if agent is self._node_loop.node.agent and holding.has_ranges():
                agent.expiry.expire_bundles(holding)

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
        node = self._node_loop.node
        size = node.agent.admission.choose_fragment_size(header)
        budget = node.agent.custodian.budget
        stored_size = budget.get_stored_size() - budget.get_usage(LOCAL_CLASS)
        if (run_config := node.timeline.run_config) is not self._fragment_sizer.run_config:
            self._plan, self._fragment_sizer = run_config.plan, FragmentSizer(run_config, source)
        size = self._fragment_sizer.limit_fragment_size(header, size, node.now, stored_size)
        return fragment_header(
            header, limit_to_relays(self._plan, source, offer.destination, offer.size, size)
        )

    def _allocate_creation_time(self) -> int:
        """Return a unique time, so that no two submissions share a header and an expiry timer.

        The clock of a node that has just restarted is still at its last commit. The wall clock
        keeps that delay from shortening the lifetime.
        """
        wall_time = min(self._node_loop.wall_time, self._plan.end)
        time = max(self._node_loop.node.now, min(wall_time, self._dispatch.admission_time))
        self._last_creation_time = max(time, self._last_creation_time + 1)
        return self._last_creation_time
