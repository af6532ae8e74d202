"""A scripted downtime that begins during the download of a large bundle."""

import itertools

import pytest

from lighttime.client import NodeDownError, Receiver
from lighttime.emulator.client_protocol import CHUNK_SIZE, Download
from tests.client.test_send_recv import read_files
from tests.support.cluster import TIMEOUT_S
from tests.support.commands import run_main

CONTENT = bytes(range(256)) * (CHUNK_SIZE // 256) + b"end"


@pytest.fixture(autouse=True)
def interrupt_download(client, endpoint, monkeypatch):
    """Submit `CONTENT`, and let the download of its second chunk outlast the timeout twice."""
    client.submit("earth", endpoint, CONTENT, name="large")
    call_node, counter = Receiver._call_node, itertools.count()

    def call_down_node(receiver, request):
        if isinstance(request, Download) and request.offset and next(counter) < 2:
            raise NodeDownError("node earth is down")
        return call_node(receiver, request)

    monkeypatch.setattr(Receiver, "_call_node", call_down_node)


def test_recv_waits_for_the_node(live_run, endpoint, tmp_path):
    options = ("--endpoint", endpoint, "--out", tmp_path, "--count", 1)
    assert run_main("recv", live_run.directory, *options) == 0
    assert read_files(tmp_path) == {"large": CONTENT}


def test_only_a_call_with_a_timeout_gives_up(client, endpoint):
    with client.open_receiver(endpoint) as receiver:
        with pytest.raises(NodeDownError):
            receiver.receive(TIMEOUT_S)
        bundle = next(iter(receiver))
        assert bundle.payload == CONTENT
        receiver.acknowledge(bundle)
