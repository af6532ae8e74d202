"""A peer cannot extend the handshake by sending single bytes."""

import contextlib
import socket
import threading
import time

import pytest

from lighttime.transport import gateway
from lighttime.transport.blocking import BlockingConnection

TIMEOUT_S = 0.3
TLS_RECORD = b"\x16\x03\x01\x02\x00" + bytes(100)


@pytest.mark.parametrize("has_route", [False, True])
def test_slow_handshake_is_dropped_at_the_deadline(monkeypatch, has_route):
    monkeypatch.setattr(gateway, "HANDSHAKE_TIMEOUT_SECONDS", TIMEOUT_S)
    peer, stream = socket.socketpair()

    def send_slowly():
        with peer, contextlib.suppress(OSError):
            for value in gateway.create_route(b"key", "run", "mirror") if has_route else TLS_RECORD:
                peer.send(bytes([value]))
                time.sleep(TIMEOUT_S / 6)

    thread = threading.Thread(target=send_slowly)
    thread.start()
    with stream, pytest.raises(TimeoutError):
        if has_route:
            gateway.read_route(stream, b"key")
        else:
            BlockingConnection(stream, b"key", timeout=TIMEOUT_S)
    thread.join()
