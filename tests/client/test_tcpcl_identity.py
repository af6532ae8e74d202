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
from tests.support.live_run import PLAN_END, make_chain_scenario, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_scenario
from tests.support.stores import damage_payload
from tests.support.tcpcl_peer import Peer


@pytest.fixture
def listening_run(request, tmp_path):
    """A chain that is lossy by default, and the ports of rover and earth."""
    with reserve_port() as first, reserve_port() as second:
        options = [f"--tcpcl=rover:{first}", f"--tcpcl=earth:{second}:200"]
        scenario = make_chain_scenario(getattr(request, "param", 0.05))
        with start_live_run(tmp_path, scenario, *options) as run:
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


@pytest.mark.parametrize("listening_run", [0.0], indirect=True)
@pytest.mark.parametrize(
    ("command", "is_handed_over"),
    [("live recv", False), ("live recv", True), ("recv", False), ("extract", True)],
)
def test_intact_copy_replaces_a_damaged_one(listening_run, tmp_path, command, is_handed_over):
    run, ports = listening_run
    payload = Random(0).randbytes(20_000)
    bundle = make_bundle("ipn:3.1", payload)
    send_to_nodes(ports[1:], bundle)
    with Client(run.directory) as client:
        if is_handed_over:
            with client.open_receiver("earth") as receiver:
                receiver.receive(TIMEOUT_S)
        damage_payload(run.directory / "nodes/earth", payload)
        send_to_nodes(ports[:1], bundle)
        client.submit("rover", "earth:9", b"follows the second copy", priority="bulk")
        with client.open_receiver("earth:9") as receiver:
            receiver.acknowledge(receiver.receive(TIMEOUT_S))
    options = ["--out", tmp_path / "out"]
    if command == "live recv":
        assert run_main("recv", run.directory, "--endpoint", "earth", "--count", 2, *options) == 1
    else:
        run.stop()
        options += ["--endpoint", "earth"] * (command == "recv")
        assert run_main(command, run.directory, *options) == 0
    assert list(read_files(tmp_path / "out").values()) == [payload]


def test_extract_prefers_an_intact_copy_at_its_source(tmp_path):
    payload = Random(0).randbytes(20_000)
    scenario = make_scenario(
        make_bidirectional_contacts("rover", "earth", PLAN_END - 1, PLAN_END), end=PLAN_END
    )
    with reserve_port() as first, reserve_port() as second:
        options = [f"--tcpcl=rover:{first}", f"--tcpcl=earth:{second}"]
        with start_live_run(tmp_path, scenario, *options) as run:
            wait_for_status(run.directory, "running")
            send_to_nodes((first, second), make_bundle("ipn:2.1", payload))
            run.stop()
    damage_payload(run.directory / "nodes/earth", payload)
    assert run_main("extract", run.directory, "--out", tmp_path / "out") == 0
    assert list(read_files(tmp_path / "out").values()) == [payload]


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


@pytest.mark.parametrize("listening_run", [0.0], indirect=True)
def test_report_of_a_repetition_does_not_deny_the_delivery(listening_run):
    run, ports = listening_run
    bundle = make_bundle("ipn:3.1", b"payload", lifetime=2000)
    with Client(run.directory) as client:
        with client.open_receiver("earth") as receiver:
            assert receiver.receive_many(timeout=0) == []
            send_to_nodes(ports[1:], bundle)
            receiver.acknowledge(receiver.receive(TIMEOUT_S))
        send_to_nodes(ports[:1], bundle)
        assert client.open_report_receiver("rover:0").receive(TIMEOUT_S).may_be_delivered
