"""An open bug in which a slow peer counts as a dead one."""

import socket
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from lighttime.transport.blocking import BlockingConnection

BUFFER_SIZE = 16_384
KEY = b"0123456789abcdef-test"


@pytest.mark.xfail(
    strict=True, raises=TimeoutError, reason="journal/bugs/open-transient-errors-are-final.md"
)
def test_peer_that_acknowledges_but_does_not_read_stays_connected():
    """The peer is a paused receiver, or a mirror whose disk stalls."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, BUFFER_SIZE)
        stream = socket.create_connection(listener.getsockname())
        peer_stream = listener.accept()[0]
    message = bytes(256 * BUFFER_SIZE)
    with ThreadPoolExecutor(1) as executor:
        handshake = executor.submit(BlockingConnection, peer_stream, KEY, timeout=None)
        with (
            BlockingConnection(stream, KEY, is_client=True, timeout=None) as sender,
            handshake.result() as receiver,
        ):
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_SIZE)
            sender.set_unacknowledged_timeout(0.3)
            sending = executor.submit(sender.send, message)
            if wait([sending], timeout=30).done:  # the receiver is paused meanwhile
                sending.result()
            assert receiver.receive() == message
