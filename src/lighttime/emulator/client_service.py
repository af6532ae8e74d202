"""Serves the client protocol on a node's Unix socket."""

from __future__ import annotations

import socket
from functools import partial
from pathlib import Path

import msgspec

from lighttime.emulator.application import ApplicationPort, MailboxOwner
from lighttime.emulator.client_protocol import (
    REQUEST_DECODER,
    Accepted,
    EndCall,
    Entries,
    Failure,
    FinishUpload,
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
from lighttime.plan.directory_pin import resolve_pinned_paths
from lighttime.store.errors import RolledBackStoreError
from lighttime.transport.connection import Connection
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.sockets import Acceptor, create_listener


class ClientService:
    def __init__(self, loop: EventLoop, port: ApplicationPort, socket_path: Path) -> None:
        self.loop = loop
        self.port = port
        self.connections: dict[bytes, ClientConnection] = {}  # by `Hello.client_id`
        self.waiting: dict[ClientConnection, Receive] = {}
        port.arrival_callbacks.append(self._retry_waiting)
        listener = create_listener(socket_path)
        Acceptor(loop, listener, partial(ClientConnection, self), port.max_descriptor)

    def _retry_waiting(self) -> None:
        for connection, request in list(self.waiting.items()):
            connection.handle_request(request, may_wait=True)


class ClientConnection(Connection):
    def __init__(self, service: ClientService, stream: socket.socket) -> None:
        super().__init__(service.loop, stream)
        self._service = service
        self._port = service.port
        self._hello: Hello | None = None
        self._owner = MailboxOwner(False)

    def on_message(self, data: memoryview) -> None:
        self._end_wait(self._service.waiting.get(self))
        try:
            request, payloads = decode_message(data, REQUEST_DECODER)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            self._send_reply(Failure("invalid", f"malformed request: {error}"))
        else:
            if isinstance(request, EndCall):
                self._owner.is_waiting = False
                if request.is_closing:
                    self._port.release_mailboxes(self._owner)
            else:
                self._owner.is_waiting = True
                self.handle_request(request, payloads, may_wait=True)

    def on_close(self, error: OSError | None) -> None:
        self._end_requests()
        self._port.reserve_mailboxes(self._owner)

    def handle_request(
        self, request: Request, payloads: memoryview | None = None, *, may_wait: bool
    ) -> None:
        submissions = self._port.submissions
        failure = self._port.begin_request()
        if failure is not None and failure.reason == "starting":
            # The client connects again and repeats its unanswered requests.
            self.abort(None)
        elif isinstance(request, Hello) != (self._hello is None):
            self._send_reply(Failure("invalid", "a connection must begin with its only greeting"))
        elif isinstance(request, Hello):
            self._handle_greeting(request)
        elif isinstance(request, Submit):
            self._send_reply(self._submit_offers(request, payloads or memoryview(b""), failure))
        elif isinstance(request, Upload):
            chunk = payloads or memoryview(b"")
            self._send_result(submissions.upload_chunk(self, request, chunk, failure))
        elif isinstance(request, FinishUpload):
            self._send_result(submissions.finish_upload(self, request, failure))
        elif not self._port.lock_mailbox(request.kind, request.service, self._owner):
            refusal = self._port.check_mailbox_access(request.kind, request.service, self._owner)
            assert refusal is not None
            self._send_reply(refusal)
        elif failure is None:
            reply, parts = self._port.answer_request(request)
            self._reply_or_wait(request, reply, parts, may_wait)
        elif failure.reason == "ended" or not isinstance(request, Receive):
            self._send_reply(failure)
        else:
            mailbox = self._port.get_mailbox(request.kind, request.service)
            self._reply_or_wait(request, Entries(mailbox.get_acknowledged_number()), [], may_wait)

    def _handle_greeting(self, hello: Hello) -> None:
        """Fence the client's earlier connection, whose requests may still be on their way."""
        if hello.is_served_by(self._port.greeting):
            try:
                self._port.get_store().check_client_frame(hello.frame)
            except RolledBackStoreError as error:  # the store makes the node's loop raise it too
                text = resolve_pinned_paths(f"node {self._port.node_name}: {error}")
                self.send(encode_message(Failure("rolled_back", text)))
                return
            previous = self._service.connections.get(hello.client_id)
            if previous is not None:
                assert previous._hello is not None
                if previous._hello.connection_number >= hello.connection_number:
                    self.abort(None)
                    return
                previous.close()
                previous._end_requests()
                self._owner = previous._owner
            self._owner.identity = (hello.receiver_scope, hello.receiver_id)
            self._owner.has_mailbox = hello.has_mailbox
            self._owner.closed_receiver_id = hello.closed_receiver_id
            self._hello = hello
            self._service.connections[hello.client_id] = self
        self._send_reply(self._port.greeting)

    def _end_requests(self) -> None:
        self._service.waiting.pop(self, None)
        self._port.submissions.close_upload(self)
        if self._hello is not None:
            del self._service.connections[self._hello.client_id]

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

    def _send_result(self, result: Accepted | Failure | None) -> None:
        self._send_reply(Submitted([] if result is None else [result]))

    def _send_reply(self, reply: Reply, *payloads: memoryview) -> None:
        self._service.waiting.pop(self, None)
        self._owner.unsent_reply_count += 1
        self._port.finish_request(partial(self._write_reply, self._owner, reply, payloads))

    def _write_reply(
        self, owner: MailboxOwner, reply: Reply, payloads: tuple[memoryview, ...]
    ) -> None:
        owner.unsent_reply_count -= 1
        if not isinstance(reply, Failure):
            reply.frame = self._port.get_store().get_servable_frame()
        self.send(encode_message(reply), *payloads)
