"""Converts between the values of the client API and the messages of the client protocol."""

import math
import operator
import os
import re
from datetime import timedelta
from functools import cache
from typing import Final

import numpy as np

from lighttime.client.model import Bundle, ExpiryReport, Lifetime, Receipt, Submission
from lighttime.emulator.client_protocol import (
    CHUNK_SIZE,
    MAX_KEY_SIZE,
    MAX_PAYLOAD_SIZE,
    Accepted,
    BundleEntry,
    Entries,
    Offer,
    ReportEntry,
    describe_oversized_payload,
)
from lighttime.emulator.mailbox_reader import get_stream_nodes
from lighttime.emulator.tcpcl.addressing import LISTENER_SERVICE, map_external_nodes
from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import Endpoint
from lighttime.plan.units import describe_size, parse_duration
from lighttime.protocol.bp.encoder import REPORT_CORRUPT, REPORT_UNFORWARDED
from lighttime.protocol.bp.metadata import Metadata, decode_metadata, encode_metadata
from lighttime.scenario.nodes import NodeResolver, format_endpoint
from lighttime.scenario.run_config import RunConfig

MAX_NAME_SIZE: Final = 255
_IPN_ENDPOINT: Final = re.compile(r"\s*ipn:([0-9]{1,19})\.([0-9]{1,18})\s*", re.IGNORECASE)


def check_payload_size(size: int) -> None:
    if size > MAX_PAYLOAD_SIZE:
        limit = describe_size(MAX_PAYLOAD_SIZE)
        raise InputError(f"the payload size of {size} bytes exceeds the limit of {limit}")


def convert_lifetime(lifetime: Lifetime | None) -> int:
    """Return `lifetime` in nanoseconds, or 0 for None."""
    if lifetime is None:
        return 0
    if isinstance(lifetime, str):
        duration: float = parse_duration(lifetime)
    elif isinstance(lifetime, timedelta):
        duration = SECOND * lifetime.total_seconds()
    elif isinstance(lifetime, np.timedelta64):
        duration = SECOND * float(lifetime / np.timedelta64(1, "s"))
    else:
        duration = SECOND * float(lifetime)  # NumPy's narrow types would overflow
    if not 0 < duration < NEVER:
        raise InputError(f"lifetime {lifetime!r} must be positive and less than 36 years")
    return math.ceil(duration)


def encode_key(key: str | None) -> bytes:
    if key is None:
        return b"\xff" + os.urandom(12)  # no UTF-8 text has this prefix
    encoded = os.fsencode(key)
    if not 0 < len(encoded) <= MAX_KEY_SIZE:
        raise InputError(f"key must have 1 to {MAX_KEY_SIZE} bytes, not {len(encoded)}")
    return encoded


class Converter:
    def __init__(self, run_config: RunConfig) -> None:
        self._run_config = run_config
        self.nodes = run_config.plan.nodes
        self.find_endpoint = cache(NodeResolver(self.nodes).find_endpoint)
        self._format_source = cache(
            lambda *numbers: format_endpoint(self.nodes, Endpoint(*numbers))
        )
        self._external_nodes = map_external_nodes(run_config)

    def find_destination(self, text: str) -> tuple[Endpoint, tuple[int, int] | None]:
        """Return the emulated endpoint for `text`, and its ipn numbers if it is external."""
        match = _IPN_ENDPOINT.fullmatch(text) if self._external_nodes else None
        if match and int(match[1]) in self._external_nodes:
            return self._external_nodes[int(match[1])], (int(match[1]), int(match[2]))
        return self.find_endpoint(text), None

    def resolve_endpoint(self, text: str) -> str:
        endpoint, external = self.find_destination(text)
        return "ipn:{}.{}".format(*external) if external else format_endpoint(self.nodes, endpoint)

    def build_offer(self, source: Endpoint, submission: Submission, size: int) -> Offer:
        """Validate `submission`, whose payload has `size` bytes."""
        check_payload_size(size)
        priority = str(submission.priority).lower()
        if priority not in PRIORITY_NAMES:
            raise InputError(
                f"priority {submission.priority!r} is not one of {', '.join(PRIORITY_NAMES)}"
            )
        try:
            green_size = operator.index(submission.green_size)
        except TypeError:
            raise InputError(f"green_size {submission.green_size!r} must be an integer") from None
        if not 0 <= green_size <= size:
            raise InputError(
                f"green_size {green_size} must be between 0 and the payload size {size}"
            )
        name = os.fsencode(submission.name)
        if len(name) > MAX_NAME_SIZE:
            raise InputError(f"name must have at most {MAX_NAME_SIZE} bytes, not {len(name)}")
        destination, external = self.find_destination(submission.destination)
        if problem := describe_oversized_payload(
            self._run_config, source.node, destination.node, size
        ):
            raise InputError(problem)
        report_to = (
            source if submission.report_to is None else self.find_endpoint(submission.report_to)
        )
        return Offer(
            key=encode_key(submission.key),
            source_service=source.service,
            destination=destination.node,
            destination_service=destination.service,
            report_to=report_to.node,
            report_to_service=report_to.service,
            priority=PRIORITY_NAMES.index(priority),
            lifetime=convert_lifetime(submission.lifetime),
            size=size,
            green_size=green_size,
            metadata=encode_metadata(Metadata(name, destination=external)),
        )

    def build_receipt(
        self, accepted: Accepted, has_generated_key: bool, store_version: str
    ) -> Receipt:
        bundle_id = self.format_bundle_id(accepted.stream, accepted.sequence)
        is_duplicate = accepted.is_duplicate and not has_generated_key
        return Receipt(bundle_id, accepted.created / SECOND, is_duplicate, store_version)

    def build_bundles(
        self, entries: Entries, payloads: memoryview, store_version: str
    ) -> list[Bundle]:
        """A bundle above `CHUNK_SIZE` has an empty `payload`."""
        bundles = []
        end = 0
        for entry in entries.bundles:
            start = end
            if entry.size <= CHUNK_SIZE and not entry.is_corrupt:
                end += entry.size
            bundles.append(self.build_bundle(entry, bytes(payloads[start:end]), store_version))
        return bundles

    def build_reports(
        self, entries: Entries, payloads: memoryview, store_version: str
    ) -> list[ExpiryReport]:
        return [self.build_report(entry) for entry in entries.reports]

    def build_bundle(self, entry: BundleEntry, payload: bytes, store_version: str = "") -> Bundle:
        metadata = decode_metadata(entry.metadata)
        source = self._format_source(entry.source, entry.source_service)
        return Bundle(
            number=entry.number,
            bundle_id=self.format_bundle_id(entry.stream, entry.sequence),
            source=metadata.source or source,
            name=os.fsdecode(metadata.name),
            payload=payload,
            missing_ranges=list(zip(entry.gaps[::2], entry.gaps[1::2], strict=True)),
            is_corrupt=entry.is_corrupt,
            priority=PRIORITY_NAMES[entry.priority],
            creation_time=entry.created / SECOND,
            delivery_time=entry.delivered / SECOND,
            size=entry.size,
            store_version=store_version,
        )

    def build_report(self, entry: ReportEntry) -> ExpiryReport:
        source, destination = get_stream_nodes(entry.stream)
        may_be_forwarded = not entry.flags & REPORT_UNFORWARDED and entry.reporter != destination
        is_corrupt = bool(entry.flags & REPORT_CORRUPT)
        if entry.reporter == destination:  # a receiver may have read the copy before its damage
            may_be_delivered = is_corrupt
        else:  # after a lost custody signal, an earlier hop may have sent a copy around a relay
            may_be_delivered = may_be_forwarded or entry.reporter != source
        if entry.source_service == LISTENER_SERVICE:  # another node may have accepted it too
            listener_nodes = {listener.node for listener in self._run_config.tcpcl_listeners}
            may_be_delivered |= source in listener_nodes and len(listener_nodes) > 1
        return ExpiryReport(
            number=entry.number,
            bundle_id=self.format_bundle_id(entry.stream, entry.sequence),
            reporter=self.nodes[entry.reporter].name,
            expiry_time=entry.time / SECOND,
            is_corrupt=is_corrupt,
            may_be_forwarded=may_be_forwarded,
            may_be_delivered=may_be_delivered,
        )

    def format_bundle_id(self, stream: int, sequence: int) -> str:
        source, destination = get_stream_nodes(stream)
        return f"client/{self.nodes[source].name}/{self.nodes[destination].name}:{sequence}"
