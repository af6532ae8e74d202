"""What an external bundle keeps on its way through the emulated network."""

from random import Random

import cbor2
import pytest

from lighttime.client import Client
from lighttime.protocol.bp.encoder import BLOCK_GREEN_GAPS, BLOCK_PAYLOAD, BLOCK_PRIORITY, CRC_NONE
from tests.client.test_send_recv import read_files
from tests.client.test_tcpcl import make_bundle
from tests.support.cluster import TIMEOUT_S, reserve_port, wait_for_status
from tests.support.commands import run_main
from tests.support.live_run import make_chain_scenario, start_live_run
from tests.support.tcpcl_peer import Peer


@pytest.fixture
def listening_run(tmp_path):
    """A lossy chain, and the ports of rover and earth."""
    with reserve_port() as first, reserve_port() as second:
        options = [f"--tcpcl=rover:{first}", f"--tcpcl=earth:{second}:200"]
        with start_live_run(tmp_path, make_chain_scenario(0.05), *options) as run:
            wait_for_status(run.directory, "running")
            yield run, (first, second)


def send_to_nodes(ports, bundle):
    for port in ports:
        with Peer(port, "ipn:100.0") as peer:
            assert peer.send_bundle(bundle) is None


def test_bundle_that_two_nodes_accept_is_delivered_once(listening_run, tmp_path):
    run, ports = listening_run
    payloads = [Random(0).randbytes(1_200_000), b"after a kill", b"after the end"]
    bundles = [make_bundle("ipn:3.1", payload) for payload in payloads]
    with Client(run.directory) as client, client.open_receiver("earth") as receiver:
        send_to_nodes(ports, bundles[0])
        send_to_nodes(ports[1:], bundles[1])
        received = [receiver.receive(TIMEOUT_S) for _ in range(2)]
        receiver.acknowledge(received[-1])
        run.kill_node("earth")
        send_to_nodes(ports[:1], bundles[1])
        while run.get_status().delivered_bundles < 4:
            assert receiver.receive_many(timeout=0.2) == []
    assert [bundle.payload for bundle in received] == payloads[:2]
    send_to_nodes(ports, bundles[2])
    run.stop()
    for command, *options in (["extract"], ["recv", "--endpoint", "earth"]):
        assert run_main(command, run.directory, "--out", tmp_path / command, *options) == 0
        assert read_files(tmp_path / command) == {"bundle-000003": payloads[2]}


def test_peer_gets_the_priority_and_the_lost_green_ranges(listening_run):
    run, ports = listening_run
    expected = bytearray(b"\x01" * 1_500_000)
    with Client(run.directory) as client:
        client.submit("rover", "ipn:200.1", expected, green_size=900_000, priority="expedited")
    with Peer(ports[1], "ipn:200.0") as peer:
        blocks = {block[0]: block for block in cbor2.loads(peer.receive_bundle())[1:]}
    green_size, *gaps = cbor2.loads(blocks[BLOCK_GREEN_GAPS][4])
    for start, end in zip(gaps[::2], gaps[1::2], strict=True):
        expected[start:end] = bytes(end - start)
    assert green_size == 900_000 and gaps
    assert blocks[BLOCK_PAYLOAD][3:] == [CRC_NONE, expected]
    assert cbor2.loads(blocks[BLOCK_PRIORITY][4]) == [0, 2, 0, 0]
