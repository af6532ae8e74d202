"""Serves the client protocol on a node's Unix socket."""

from __future__ import annotations

import socket
from functools import partial
from pathlib import Path

import msgspec

from lighttime.emulator.application import ApplicationPort
from lighttime.emulator.client_protocol import (
    PROTOCOL_VERSION,
    REQUEST_DECODER,
    Entries,
    Failure,
    Hello,
    MailboxRequest,
    Receive,
    Reply,
    Request,
    Submit,
    Submitted,
    Upload,
    decode_message,
    encode_message,
)
from lighttime.transport.connection import Connection
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.sockets import Acceptor, create_listener


class ClientService:
    def __init__(self, loop: EventLoop, port: ApplicationPort, socket_path: Path) -> None:
        self.loop = loop
        self.port = port
        self.waiting: dict[ClientConnection, Receive] = {}
        port.arrival_callbacks.append(self._retry_waiting)
        Acceptor(loop, create_listener(socket_path), partial(ClientConnection, self))

    def _retry_waiting(self) -> None:
        for connection, request in list(self.waiting.items()):
            connection.handle_request(request, may_wait=True)


class ClientConnection(Connection):
    def __init__(self, service: ClientService, stream: socket.socket) -> None:
        super().__init__(service.loop, stream)
        self._service = service
        self._port = service.port

    def on_message(self, data: memoryview) -> None:
        self._end_wait(self._service.waiting.get(self))
        try:
            request, payloads = decode_message(data, REQUEST_DECODER)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            self._send_reply(Failure("invalid", f"malformed request: {error}"))
        else:
            self.handle_request(request, payloads, may_wait=True)

    def on_close(self, error: OSError | None) -> None:
        self._service.waiting.pop(self, None)
        self._port.release_connection(self)

    def handle_request(
        self, request: Request, payloads: memoryview | None = None, *, may_wait: bool
    ) -> None:
        failure = self._port.begin_request()
        if failure is not None and failure.reason == "starting":
            # The client connects again and repeats its unanswered requests.
            self.abort(None)
        elif isinstance(request, Hello):
            self._send_reply(Hello(PROTOCOL_VERSION))
        elif isinstance(request, Submit):
            self._send_reply(self._submit_offers(request, payloads or memoryview(b""), failure))
        elif isinstance(request, Upload):
            result = self._port.submissions.upload_chunk(
                self, request, payloads or memoryview(b""), failure
            )
            self._send_reply(Submitted([] if result is None else [result]))
        elif not self._port.claim_mailbox(request.kind, request.service, request.receiver_id, self):
            endpoint = f"{self._port.node_name}:{request.service}"
            text = f"another receiver is reading the {request.kind} of {endpoint}"
            self._send_reply(Failure("busy", text))
        elif failure is None:
            reply, parts = self._port.answer_request(request)
            self._reply_or_wait(request, reply, parts, may_wait)
        elif failure.reason == "ended" or not isinstance(request, Receive):
            self._send_reply(failure)
        else:
            mailbox = self._port.get_mailbox(request.kind, request.service)
            self._reply_or_wait(request, Entries(mailbox.get_acknowledged_number()), [], may_wait)

    def _submit_offers(
        self, request: Submit, payloads: memoryview, failure: Failure | None
    ) -> Reply:
        size = sum(offer.size for offer in request.offers)
        if size != len(payloads):
            return Failure("invalid", f"expected {size} payload bytes, received {len(payloads)}")
        if failure is None:
            for service, key in request.released_keys:
                self._port.submissions.release_key(service, key)
        return Submitted(self._port.submissions.submit_offers(request.offers, payloads, failure))

    def _reply_or_wait(
        self, request: MailboxRequest, reply: Reply, parts: list[memoryview], may_wait: bool
    ) -> None:
        is_empty = isinstance(reply, Entries) and not reply.bundles and not reply.reports
        if not (isinstance(request, Receive) and is_empty and may_wait and request.wait_seconds):
            self._send_reply(reply, *parts)
        elif self not in self._service.waiting:
            self._service.waiting[self] = request
            self._service.loop.call_later(request.wait_seconds, partial(self._end_wait, request))

    def _end_wait(self, request: Receive | None) -> None:
        if request is not None and self._service.waiting.get(self) is request:
            self.handle_request(request, may_wait=False)

    def _send_reply(self, reply: Reply, *payloads: memoryview) -> None:
        self._service.waiting.pop(self, None)
        self._port.finish_request(partial(self.send, encode_message(reply), *payloads))
