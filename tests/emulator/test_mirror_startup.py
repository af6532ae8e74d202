"""Many nodes that connect to one mirror host at once do not overload it."""

import socket
import time
from contextlib import ExitStack, closing

import pytest

from lighttime.emulator.mirror import protocol, sessions
from lighttime.emulator.mirror.client import MirrorClient
from lighttime.emulator.mirror.server import MAX_HANDSHAKE_COUNT
from lighttime.emulator.mirror.sessions import MirrorAddress
from lighttime.transport.gateway import create_route
from tests.support.cluster import wait_until
from tests.support.mirror_host import KEY, MirrorHost, list_child_pids


def test_retries_and_timeouts_grow_with_the_mirrors_of_a_host(monkeypatch):
    timeouts, delays = [], []

    def refuse_connection(_address, _key, timeout, _route):
        timeouts.append(timeout)
        raise ConnectionRefusedError

    monkeypatch.setattr(sessions, "open_connection", refuse_connection)
    mirror = MirrorClient([MirrorAddress("host", ("127.0.0.1", 1), 2500)], KEY, "run", 0, 0)

    def record_delay(delay):
        delays.append(delay)
        if len(delays) == 50:
            mirror.close()

    monkeypatch.setattr(mirror._closing, "wait", record_delay)
    mirror.fetch_pieces([(0, 1, 0)], pytest.fail)
    assert 2500 / min(delays) <= 400  # attempts per second
    assert len(set(delays)) == len(delays)
    assert min(timeouts) >= 2500 / 50


def test_server_limits_its_concurrent_handshakes(tmp_path):
    with closing(MirrorHost(tmp_path / "mirrors")) as host, ExitStack() as sockets:
        with closing(host.create_store(tmp_path / "store")) as store:
            store.recover()
        host.wait_for_session_exit()
        start_time = time.monotonic()
        for _ in range(MAX_HANDSHAKE_COUNT + 2):  # these never begin their handshakes
            stream = sockets.enter_context(socket.create_connection(host.gateway.address))
            stream.sendall(create_route(KEY, "run", protocol.MIRROR_SERVICE))
        wait_until(
            lambda: len(list_child_pids(host.server.pid)) > MAX_HANDSHAKE_COUNT,
            "a silent peer loses its slot",
        )
        assert time.monotonic() - start_time >= 1
