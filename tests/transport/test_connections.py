import random
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial

import pytest

from lighttime.transport.blocking import BlockingConnection, open_connection
from lighttime.transport.connection import Connection
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.framing import HEADER, AuthenticationError, ProtocolError
from lighttime.transport.gateway import create_route, read_route
from lighttime.transport.sockets import Acceptor, create_listener
from lighttime.transport.tls import TlsSession


class EchoConnection(Connection):
    def on_message(self, data):
        self.send(bytes(data))


def exchange_message(key, message):
    """Send `message` to a non-blocking echo server and return the reply."""

    def run_client():
        with open_connection(listener.getsockname(), key) as connection:
            connection.send(message)
            return connection.receive()

    listener = create_listener(("127.0.0.1", 0))
    with (
        closing(EventLoop()) as loop,
        closing(Acceptor(loop, listener, lambda stream: EchoConnection(loop, stream, b"key"))),
        ThreadPoolExecutor(1) as executor,
    ):
        future = executor.submit(run_client)
        while not future.done():
            loop.poll(0.01)
        return future.result()


@pytest.mark.parametrize("size", [0, 100, 9 << 20])
def test_blocking_and_non_blocking_ends_interoperate(size):
    message = random.Random(1).randbytes(size)
    assert exchange_message(b"key", message) == message


def test_wrong_key_is_refused():
    with pytest.raises(AuthenticationError):
        exchange_message(b"wrong", b"")


def test_tcp_requires_key():
    with pytest.raises(ValueError, match="key must not be None"):
        exchange_message(None, b"")


def test_receive_resumes_after_timeout_and_refuses_oversized_frame():
    local, remote = socket.socketpair()
    with BlockingConnection(local) as connection, remote:
        connection.set_timeout(0.001)
        for byte in HEADER.pack(3) + b"abc":
            with pytest.raises(TimeoutError):
                connection.receive()
            remote.send(bytes([byte]))
        assert connection.receive() == b"abc"
        remote.send(b"\xff" * 4)
        with pytest.raises(ProtocolError, match="exceeds the limit"):
            connection.receive()


def test_frames_split_at_random_offsets_are_reassembled():
    generator = random.Random(2)
    expected = [generator.randbytes(generator.randrange(12)) for _ in range(500)]
    data = b"".join(HEADER.pack(len(message)) + message for message in expected) + b"\xff" * 4
    received = []

    class RecordingConnection(Connection):
        def on_message(self, data):
            received.append(bytes(data))

    local, remote = socket.socketpair()
    with closing(EventLoop()) as loop, remote:
        connection = RecordingConnection(loop, local)
        while data:
            data = data[remote.send(data[: generator.randint(1, 20)]) :]
            loop.poll(0)
    assert received == expected
    assert connection.is_closed


def add_records(session, records):
    session.input_buffer[: len(records)] = records
    session.add_input(len(records))


def decrypt_records(session, records):
    add_records(session, records)
    target = memoryview(bytearray(100))
    return bytes(target[: session.decrypt_into(target)])


@pytest.mark.parametrize("fault", ["altered", "replayed", "reordered", "reflected", "truncated"])
def test_session_encrypts_and_refuses_an_invalid_record(fault):
    client, server = TlsSession(b"key", True), TlsSession(b"key", False)
    for sender, receiver in [(client, server), (server, client)] * 2:
        sender.advance_handshake(partial(add_records, receiver))
    records = [b"".join(client.encrypt_parts([b"payload"])) for _ in range(3)]
    replies = [b"".join(server.encrypt_parts([b"payload"])) for _ in range(2)]
    assert b"payload" not in records[0]
    assert decrypt_records(server, records[0]) == b"payload"
    invalid = {
        "altered": records[1][:8] + bytes([records[1][8] ^ 1]) + records[1][9:],
        "replayed": records[0],
        "reordered": records[2],
        "reflected": replies[1],
        "truncated": records[1][:9] + records[2],
    }
    with pytest.raises(AuthenticationError):
        decrypt_records(server, invalid[fault])


@pytest.mark.parametrize(
    ("version", "reason"),
    [(ssl.TLSVersion.TLSv1_3, "CERTIFICATE"), (ssl.TLSVersion.TLSv1_2, "UNSUPPORTED_PROTOCOL")],
)
def test_server_refuses_a_client_without_the_key(version, reason):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.maximum_version = version
    local, remote = socket.socketpair()
    client = context.wrap_socket(remote, do_handshake_on_connect=False)
    with client, ThreadPoolExecutor(1) as executor:
        executor.submit(client.do_handshake)
        with pytest.raises(AuthenticationError, match=reason):
            BlockingConnection(local, b"key")


def test_message_that_was_read_ahead_counts_as_readable():
    local, remote = socket.socketpair()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(BlockingConnection, remote, b"key", is_client=True)
        with BlockingConnection(local, b"key") as server, future.result() as client:
            client.send(b"first")
            client.send(b"second")
            assert (server.receive(), server.wait_until_readable(0)) == (b"first", True)
            assert (server.receive(), server.wait_until_readable(0)) == (b"second", False)


def parse_route(data):
    local, remote = socket.socketpair()
    with remote:
        remote.sendall(data)
    with local:
        return read_route(local, b"key")


def test_only_intact_route_is_accepted():
    route = create_route(b"key", "run", "mesh-1")
    assert parse_route(route) == ("run", "mesh-1")
    assert parse_route(b"\x16\x03\x01") is None
    invalid = [create_route(b"wrong", "run", "mesh-1"), create_route(b"key", "run", "../mesh")]
    for index in range(1, len(route)):
        invalid += [route[:index], route[:index] + bytes([route[index] ^ 1]) + route[index + 1 :]]
    for data in invalid:
        with pytest.raises(ProtocolError):
            parse_route(data)
