"""Converts between the bundles of external nodes and the submissions of the emulated network."""

import logging
import os
from hashlib import sha256
from typing import Final

from lighttime.emulator.application import ApplicationPort
from lighttime.emulator.client_protocol import BundleEntry, Failure, FailureReason, Offer
from lighttime.emulator.tcpcl.addressing import (
    FIRST_EXTERNAL_SERVICE,
    LISTENER_SERVICE,
    map_external_nodes,
)
from lighttime.emulator.tcpcl.messages import RefusalReason
from lighttime.migrations.shared_mailboxes import SharedMailbox
from lighttime.plan.constants import MILLISECOND, SECOND
from lighttime.plan.model import Endpoint
from lighttime.protocol.bp.decoder import (
    NULL_ENDPOINT,
    BundleError,
    EndpointId,
    decode_bundle,
)
from lighttime.protocol.bp.encoder import (
    FLAG_ADMINISTRATIVE,
    FLAG_FRAGMENT,
    encode_external_bundle,
    make_sequence_number,
)
from lighttime.protocol.bp.metadata import Metadata, decode_metadata, encode_metadata
from lighttime.scenario.run_config import RunConfig

_logger: Final = logging.getLogger(__name__)
_REFUSAL_REASONS: Final[dict[FailureReason, RefusalReason]] = {
    "invalid": RefusalReason.NOT_ACCEPTABLE,
    # The same primary block and payload, with other extension blocks.
    "key_conflict": RefusalReason.COMPLETED,
}


class Gateway:
    def __init__(self, run_config: RunConfig, node: int, port: ApplicationPort) -> None:
        self._plan = run_config.plan
        self._port = port
        self._own_endpoint = Endpoint(node, LISTENER_SERVICE)
        self._indexes = {node.number: index for index, node in enumerate(self._plan.nodes)}
        self._external_nodes = map_external_nodes(run_config)
        listeners = [listener for listener in run_config.tcpcl_listeners if listener.node == node]
        self._has_other_gateways = len(listeners) < len(run_config.tcpcl_listeners)
        self.shared_mailboxes = {  # by external node
            number: SharedMailbox(port, service, self.find_mailbox_service)
            for listener in listeners
            if listener.has_shared_mailboxes and len(listeners) > 1
            for service, number in enumerate(listener.peer_numbers, FIRST_EXTERNAL_SERVICE)
        }
        self.node_id = f"ipn:{self._plan.nodes[node].number}.0"

    def find_mailbox_service(self, peer_number: int) -> int | None:
        """Return the service number at which this node keeps an external node's bundles."""
        endpoint = self._external_nodes.get(peer_number)
        return endpoint.service if endpoint and endpoint.node == self._own_endpoint.node else None

    def import_bundle(self, data: memoryview) -> RefusalReason | None:
        """Submit an external node's bundle, or return why not. The caller finishes the request."""
        try:
            offer, payload = self._build_offer(data)
        except BundleError as error:
            return self._refuse_bundle(Failure("invalid", str(error)))
        (result,) = self._port.submissions.submit_offers(
            [offer], payload, self._port.begin_request()
        )
        return self._refuse_bundle(result) if isinstance(result, Failure) else None

    def export_bundle(self, entry: BundleEntry, payload: bytes) -> bytes:
        """Return the bundle for an entry of an external node's mailbox."""
        metadata = decode_metadata(entry.metadata)
        if metadata.destination is None:
            return payload
        fragments = self._port.list_fragments(entry.stream, entry.sequence)
        return encode_external_bundle(
            source=(self._plan.nodes[entry.source].number, entry.source_service),
            destination=metadata.destination,
            sequence_number=make_sequence_number(entry.stream, entry.sequence),
            lifetime=entry.lifetime,
            age=max(0, entry.delivered - entry.created),
            priority=entry.priority,
            green_length=sum(header.green_length for header, _ in fragments),
            gaps=entry.gaps,
            payload=payload,
        )

    def _refuse_bundle(self, failure: Failure) -> RefusalReason:
        _logger.warning("TCPCL listener of %s refused a bundle: %s", self.node_id, failure.text)
        return _REFUSAL_REASONS.get(failure.reason, RefusalReason.NO_RESOURCES)

    def _find_endpoint(self, endpoint_id: EndpointId) -> Endpoint | None:
        node = self._indexes.get(endpoint_id.node_number)
        if node is None or endpoint_id.service >= FIRST_EXTERNAL_SERVICE:
            return None
        return Endpoint(node, endpoint_id.service)

    def _build_offer(self, data: memoryview) -> tuple[Offer, memoryview]:
        """Submit a bundle for an external node whole, and otherwise only its payload."""
        bundle = decode_bundle(data)
        destination = self._external_nodes.get(bundle.destination.node_number)
        payload = data
        if destination is None:
            destination = self._find_endpoint(bundle.destination)
            payload = bundle.payload
            if destination is None:
                raise BundleError(f"unknown destination {bundle.destination.uri}")
            if bundle.flags & (FLAG_FRAGMENT | FLAG_ADMINISTRATIVE):
                raise BundleError("an emulated node takes no external fragment or status report")
            if bundle.unsupported_types:
                raise BundleError(f"unsupported block types {bundle.unsupported_types}")
        identity = sha256(bundle.primary_block)
        identity.update(bundle.payload)
        if bundle.source == NULL_ENDPOINT:
            identity.update(os.urandom(16))  # anonymous bundles have no identity
        digest = identity.digest()[:16]
        # The key is known only here, so the destination removes what other nodes have accepted too.
        is_repeatable = self._has_other_gateways and bundle.source != NULL_ENDPOINT
        metadata = Metadata(source=bundle.source.uri, identity=digest if is_repeatable else b"")
        report_to = self._find_endpoint(bundle.report_to) or self._own_endpoint
        offer = Offer(
            key=b"\xfe" + digest,
            source_service=LISTENER_SERVICE,
            destination=destination.node,
            destination_service=destination.service,
            report_to=report_to.node,
            report_to_service=report_to.service,
            priority=bundle.priority,
            lifetime=min(max(1, bundle.lifetime_ms * MILLISECOND), self._plan.end + SECOND),
            size=len(payload),
            green_size=0,
            metadata=encode_metadata(metadata),
        )
        return offer, payload
