"""An unreachable host ends a connection, and a peer that only stops reading does not."""

import errno
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from lighttime.transport.blocking import BlockingConnection
from tests.support.packet_filters import drop_incoming_packets

BUFFER_SIZE = 16_384
LARGE_MESSAGE = bytes(256 * BUFFER_SIZE)
KEY = b"0123456789abcdef-test"


@pytest.fixture
def connections(monkeypatch):
    monkeypatch.setattr("lighttime.transport.sockets._KEEPALIVE_SECONDS", 1)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_SIZE)
        stream = socket.create_connection(listener.getsockname())
        peer_stream = listener.accept()[0]
    with ThreadPoolExecutor(1) as executor:
        handshake = executor.submit(BlockingConnection, peer_stream, KEY, timeout=None)
        with (
            BlockingConnection(stream, KEY, is_client=True, timeout=None) as sender,
            handshake.result() as receiver,
        ):
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_SIZE)
            sender.set_unacknowledged_timeout(1)
            yield sender, receiver, executor
            sender.shutdown()


def test_peer_that_acknowledges_but_does_not_read_stays_connected(connections):
    """The peer is a paused receiver, or a mirror whose disk stalls."""
    sender, receiver, executor = connections
    sender.set_unacknowledged_timeout(0.3)
    sending = executor.submit(sender.send, LARGE_MESSAGE)
    # The receiver is paused meanwhile, and the interval of the window probes doubles to over 10 s.
    if wait([sending], timeout=30).done:
        sending.result()
    assert receiver.receive() == LARGE_MESSAGE


def test_peer_that_becomes_unreachable_with_a_zero_window_is_disconnected(connections):
    sender, receiver, executor = connections
    sending = executor.submit(sender.send, LARGE_MESSAGE)
    time.sleep(0.5)
    drop_incoming_packets(receiver.fileno())
    assert sending.exception(60).errno == errno.ETIMEDOUT


@pytest.mark.parametrize("has_unacknowledged_data", [False, True])
@pytest.mark.parametrize("is_polling", [False, True])
def test_wait_for_an_unreachable_peer_fails(connections, has_unacknowledged_data, is_polling):
    def receive_reply():
        while is_polling and not sender.wait_until_readable(0.1):
            pass
        sender.receive()

    sender, receiver, executor = connections
    drop_incoming_packets(receiver.fileno())
    if has_unacknowledged_data:
        sender.send(b"request")
    assert executor.submit(receive_reply).exception(60).errno == errno.ETIMEDOUT


def test_checks_of_the_peer_do_not_shorten_the_timeout_of_a_wait(connections):
    sender, _, _ = connections
    sender.set_timeout(0.5)
    start_time = time.monotonic()
    with pytest.raises(TimeoutError):
        sender.receive()
    assert time.monotonic() - start_time >= 0.5
