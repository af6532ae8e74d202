"""Reads and acknowledges the bundles or the expiry reports of one endpoint."""

import math
import operator
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import Generic, Self, TypeVar

from lighttime.client.connection import create_backoff, sleep_before_retry
from lighttime.client.endpoints import RunEndedError
from lighttime.client.errors import CorruptPayloadError, EndpointBusyError, NodeDownError
from lighttime.client.mailbox_connection import MailboxConnection
from lighttime.client.model import Bundle, ExpiryReport
from lighttime.emulator.client_protocol import (
    MAX_BATCH_COUNT,
    MAX_WAIT_SECONDS,
    Acknowledge,
    Download,
    Entries,
    MailboxKind,
    MailboxRequest,
    Receive,
)
from lighttime.plan.errors import InputError

ItemT = TypeVar("ItemT", Bundle, ExpiryReport)


class Receiver(Generic[ItemT]):
    """The only reader of an endpoint until `close`. Use it from one thread at a time.

    A receiver returns each item once, in the order of `number`. The node keeps every item until
    it is acknowledged, and a new receiver starts after the last acknowledged one. If another one
    takes the endpoint while this one is disconnected, all later calls raise `EndpointBusyError`.
    """

    def __init__(
        self,
        connection: MailboxConnection,
        kind: MailboxKind,
        service: int,
        convert_entries: Callable[[Entries, memoryview, str], list[ItemT]],
    ) -> None:
        self._connection = connection
        self._mailbox = (kind, service)
        self._convert_entries: Callable[[Entries, memoryview, str], list[ItemT]] = convert_entries
        self._received_number = 0
        self._is_continuous = False  # it has waited without a timeout
        self._call_depth = 0
        self.acknowledged_number = 0
        self._max_acknowledged_number = math.inf  # that this receiver can account for
        try:
            self._call_node(Receive(*self._mailbox, 0, 0, 0))
            self._max_acknowledged_number = self.acknowledged_number
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[ItemT]:
        """Yield items until the run has ended and has no more. The caller acknowledges them."""
        try:
            while True:
                yield from self.receive_many(1)
        except RunEndedError:
            return

    def receive(self, timeout: float | None = None) -> ItemT:
        """Return the next item, or raise TimeoutError after `timeout` wall seconds."""
        items = self.receive_many(1, timeout)
        if not items:
            raise TimeoutError(f"nothing arrived within the timeout of {timeout} s")
        return items[0]

    def receive_many(
        self, max_count: int = MAX_BATCH_COUNT, timeout: float | None = None
    ) -> list[ItemT]:
        """Return 1 to `max_count` items as soon as there is one, or none after `timeout`."""
        if max_count < 1:
            raise InputError(f"max_count must be positive, not {max_count}")
        max_count = min(operator.index(max_count), MAX_BATCH_COUNT)
        self._is_continuous |= timeout is None
        deadline = math.inf if timeout is None else time.monotonic() + float(timeout)
        with self._track_call():
            while True:
                wait_seconds = min(MAX_WAIT_SECONDS, max(0, deadline - time.monotonic()))
                request = Receive(*self._mailbox, self._received_number, max_count, wait_seconds)
                items = self._convert_entries(*self._call_node(request), self.get_store_version())
                if items:
                    self._received_number = items[-1].number
                if items or (wait_seconds < MAX_WAIT_SECONDS and time.monotonic() >= deadline):
                    return items

    def acknowledge(self, last: ItemT | int) -> None:
        """Let the node delete an item, given itself or by its number, and all earlier items."""
        number = last.number if isinstance(last, Bundle | ExpiryReport) else operator.index(last)
        self._max_acknowledged_number = max(self._max_acknowledged_number, number)
        self._call_node(Acknowledge(*self._mailbox, number))

    def get_store_version(self) -> str:
        """Return text for `Client.verify_stores` that covers all items and acknowledgements."""
        return self._connection.get_store_version()

    def close(self) -> None:
        self._connection.close()

    @contextmanager
    def _track_call(self) -> Iterator[None]:
        """Tell the node when the outermost call ends, unless the receiver stays active."""
        self._call_depth += 1
        try:
            yield
        finally:
            self._call_depth -= 1
            if not self._call_depth and not self._is_continuous:
                self._connection.end_call()

    def _call_node(self, request: MailboxRequest) -> tuple[Entries, memoryview]:
        if self._connection.is_closed:
            raise ValueError("the receiver is closed")
        start_time, backoff = time.monotonic(), create_backoff()
        busy_timeout = -1.0
        while True:
            try:
                with self._track_call():
                    entries, payloads = self._connection.call_mailbox(request)
            except (EndpointBusyError, NodeDownError) as error:
                timeout = self._connection.timeout
                if isinstance(error, EndpointBusyError):
                    timeout = self._connection.busy_timeout
                    if timeout != busy_timeout:
                        start_time, busy_timeout = time.monotonic(), timeout
                if time.monotonic() - start_time >= timeout:
                    raise
                sleep_before_retry(backoff)
            else:
                # The node cannot detect this for a forked receiver, which has a new identity.
                known_number = max(self._max_acknowledged_number, self._received_number)
                if entries.acknowledged_number > known_number:
                    self._connection.raise_replaced(request)
                self.acknowledged_number = entries.acknowledged_number
                return entries, payloads


class BundleReceiver(Receiver[Bundle]):
    """With `stream`, a large bundle's `payload` is empty, and only `read_chunks` has its bytes."""

    def __init__(
        self,
        connection: MailboxConnection,
        service: int,
        build_bundles: Callable[[Entries, memoryview, str], list[Bundle]],
        stream: bool,
    ) -> None:
        def load_bundles(entries: Entries, payloads: memoryview, version: str) -> list[Bundle]:
            return list(map(self._load_payload, build_bundles(entries, payloads, version)))

        super().__init__(connection, "bundles", service, build_bundles if stream else load_bundles)

    def read_chunks(self, bundle: Bundle) -> Iterator[bytes | memoryview]:
        """Yield the verified payload of an unacknowledged bundle, or raise CorruptPayloadError."""
        is_intact = not bundle.is_corrupt
        if offset := len(bundle.payload):
            yield bundle.payload
        while is_intact and offset < bundle.size:
            try:
                _, chunk = self._call_node(Download(*self._mailbox, bundle.number, offset))
            except NodeDownError:
                if self._is_continuous:  # it waits for any downtime, as in `receive_many`
                    continue
                raise
            if is_intact := bool(chunk):
                offset += len(chunk)
                yield chunk
        if not is_intact:
            raise CorruptPayloadError(f"the payload of {bundle.bundle_id} is damaged beyond repair")

    def _load_payload(self, bundle: Bundle) -> Bundle:
        if len(bundle.payload) == bundle.size:
            return bundle
        try:
            return replace(bundle, payload=b"".join(self.read_chunks(bundle)))
        except CorruptPayloadError:
            return replace(bundle, is_corrupt=True)
