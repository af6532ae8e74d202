"""An independent TCPCLv4 peer carries pyd3tn's bundles."""

import contextlib
import json
import shutil
import socket
import struct
import subprocess
from random import Random

import pytest
from pyd3tn.bundle7 import Bundle, serialize_bundle7
from scapy.layers.inet import IP, TCP
from scapy.utils import wrpcap

from lighttime.emulator.tcpcl.selection import select_listeners
from lighttime.plan.errors import InputError
from tests.support.cluster import TIMEOUT_S, reserve_port, wait_for_status, wait_until
from tests.support.live_run import make_chain_scenario, run_tshark, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_run_config
from tests.support.tcpcl_peer import NO_RESOURCES, NOT_ACCEPTABLE, TRANSFER_MRU, Peer


def make_bundle(destination, payload, lifetime=1_000_000):
    return serialize_bundle7("ipn:100.5", destination, payload, lifetime=lifetime, hop_limit=30)


@pytest.fixture(scope="module")
def ports():
    with reserve_port() as first, reserve_port() as second:
        yield {"rover": first, "earth": second}


@pytest.fixture(scope="module")
def live_run(tmp_path_factory, ports):
    options = [
        "--tcpcl",
        f"rover:{ports['rover']}:100",
        "--tcpcl",
        f"earth:{ports['earth']}:200,201",
    ]
    options += ["--pcap", "rover->relay"]
    with start_live_run(
        tmp_path_factory.mktemp("tcpcl"), make_chain_scenario(0.01), *options
    ) as run:
        wait_for_status(run.directory, "running")
        yield run
        assert run.stop()["bundles"]["lost"] == 0


@pytest.fixture
def sender(live_run, ports):
    with Peer(ports["rover"], "ipn:100.0") as peer:
        assert peer.node_id == b"ipn:1.0"
        yield peer


def test_bundle_crosses_unchanged_and_once_despite_kills(live_run, ports):
    bundle = make_bundle("ipn:200.7", Random(0).randbytes(50_000))
    with pytest.raises(EOFError), Peer(ports["rover"], "ipn:100.0") as sender:
        assert sender.send_bundle(bundle) is None
        live_run.kill_node("rover")
        sender.read_fields("B")
    with pytest.raises((EOFError, ConnectionError)), Peer(ports["earth"], "ipn:200.0") as receiver:
        assert receiver.receive_bundle(NO_RESOURCES) == bundle
        live_run.kill_node("earth")
        while True:
            receiver.read_fields("B")
    live_run.wait_for_nodes("rover", "earth")
    last_bundle = make_bundle("ipn:200.7", b"last")
    with Peer(ports["rover"], "ipn:100.0") as sender, Peer(ports["earth"], "ipn:200.0") as receiver:
        assert sender.send_bundle(bundle) is None
        assert sender.send_bundle(last_bundle) is None
        assert [receiver.receive_bundle(), receiver.receive_bundle()] == [bundle, last_bundle]


def test_external_nodes_and_clients_exchange_payloads(client, endpoint, sender, ports):
    assert sender.send_bundle(make_bundle(client.resolve_endpoint(endpoint), b"telemetry")) is None
    with client.open_receiver(endpoint) as receiver:
        bundle = receiver.receive(TIMEOUT_S)
    assert (bundle.source, bundle.payload) == ("ipn:100.5", b"telemetry")
    client.submit("earth:4", bundle.source, b"command")
    reply = Bundle.parse(sender.receive_bundle())
    assert str(reply.primary_block.source) == "ipn:3.4"
    assert str(reply.primary_block.destination) == "ipn:100.5"
    assert reply.payload_block.data == b"command"


def test_invalid_and_unroutable_bundles_are_refused(sender):
    corrupt = make_bundle("ipn:200.1", b"payload").replace(b"payload", b"Payload")
    for data in (corrupt, b"text", make_bundle("ipn:77.1", b""), make_bundle("dtn://host/a", b"")):
        assert sender.send_bundle(data) == NOT_ACCEPTABLE


def test_unsupported_critical_block_is_refused_for_an_emulated_endpoint(sender):
    data = make_bundle("ipn:3.1", b"payload")
    index = data.rindex(b"\x86\x01\x01")  # the payload block
    critical_block = b"\x85\x18\x63\x09\x04\x00\x40"
    assert sender.send_bundle(data[:index] + critical_block + data[index:]) == NOT_ACCEPTABLE
    optional_block = critical_block.replace(b"\x04", b"\x00")
    assert sender.send_bundle(data[:index] + optional_block + data[index:]) is None


def test_bundle_larger_than_one_write_is_forwarded(sender):
    bundle = make_bundle("ipn:100.1", Random(1).randbytes(1_500_000))
    assert sender.send_bundle(bundle) is None
    assert sender.receive_bundle() == bundle


def test_half_closed_peer_gets_its_acknowledgement(live_run, ports):
    data = make_bundle("ipn:3.1", b"half-closed")
    peer = Peer(ports["rover"], "ipn:100.0")
    peer.write_fields(f"BBQ4xQ{len(data)}s", 1, 3, 0, len(data), data)
    assert peer.finish_stream() == struct.pack(">BBQQ", 2, 3, 0, len(data))


def test_connection_with_unread_input_is_closed_without_a_reset(live_run, ports):
    peer = Peer(ports["rover"], "ipn:100.0")
    peer.write_fields("B2000000x", 0x63)
    assert peer.finish_stream() == b"\x06\x01\x63"


def test_listener_endpoint_gets_expiry_reports_and_unacceptable_bundles(client, sender):
    assert sender.send_bundle(make_bundle("ipn:200.1", b"", lifetime=1)) is None
    with client.open_report_receiver("rover:0") as receiver:
        assert receiver.receive(TIMEOUT_S).reporter == "rover"
    client.submit("rover", "ipn:100.1", bytes(TRANSFER_MRU))
    client.submit("rover", "ipn:100.1", b"refused")
    sender.receive_bundle(NOT_ACCEPTABLE)
    with client.open_receiver("rover:0") as receiver:
        payloads = [receiver.receive(TIMEOUT_S).payload for _ in range(2)]
    assert payloads == [bytes(TRANSFER_MRU), b"refused"]


def test_tshark_decodes_a_session_and_the_emulated_link(live_run, ports, tmp_path):
    with Peer(ports["rover"], "ipn:100.0") as peer, Peer(ports["earth"], "ipn:200.0") as receiver:
        peer.send_bundle(make_bundle("ipn:100.1", bytes(25_000)))
        peer.receive_bundle()
        peer.send_bundle(make_bundle("ipn:77.1", b"refused"))
        peer.send_bundle(make_bundle("ipn:200.1", b"captured"))
        receiver.receive_bundle()
    positions = {True: 1, False: 1}
    packets = []
    for is_sent, data in peer.traffic:
        source, destination = (40_000, 4556) if is_sent else (4556, 40_000)
        numbers = {"seq": positions[is_sent], "ack": positions[not is_sent]}
        packets.append(IP() / TCP(sport=source, dport=destination, flags="PA", **numbers) / data)
        positions[is_sent] += len(data)
    wrpcap(str(tmp_path / "session.pcap"), packets)
    rows = run_tshark(tmp_path / "session.pcap", ["tcpcl.v4.mhdr.type", "bpv7.primary.dst_uri"])
    message_types = {value for row in rows for value in row[0].split(",")}
    assert message_types == {"", "0x01", "0x02", "0x03", "0x05", "0x07"}
    assert [row[1] for row in rows if row[1]] == ["ipn:100.1", "ipn:100.1", "ipn:77.1", "ipn:200.1"]
    rows = run_tshark(live_run.directory / "pcap" / "rover,relay.pcap", ["bpv7.primary.dst_uri"])
    assert any("ipn:3.1000000000" in destination for (destination,) in rows)


@pytest.mark.skipif(shutil.which("bpsendfile") is None, reason="HDTN's programs are not on PATH")
def test_hdtn_transfers_a_file(live_run, ports, tmp_path):
    def write_outduct(node_number, port):
        outduct = {
            "name": "lighttime",
            "convergenceLayer": "tcpcl_v4",
            "nextHopNodeId": node_number,
            "remoteHostname": "127.0.0.1",
            "remotePort": port,
            "maxNumberOfBundlesInPipeline": 5,
            "maxSumOfBundleBytesInPipeline": 50_000_000,
            "keepAliveIntervalSeconds": 15,
            "tcpclAllowOpportunisticReceiveBundles": True,
            "tcpclV4MyMaxRxSegmentSizeBytes": 200_000,
            "tryUseTls": False,
            "tlsIsRequired": False,
            "useTlsVersion1_3": False,
            "doX509CertificateVerification": False,
            "verifySubjectAltNameInX509Certificate": False,
            "certificationAuthorityPemFileForVerification": "",
        }
        path = tmp_path / f"outduct-{node_number}.json"
        path.write_text(json.dumps({"outductConfigName": "test", "outductVector": [outduct]}))
        return path

    content = Random(0).randbytes(5_000_000)
    (tmp_path / "image.raw").write_bytes(content)
    output_path = tmp_path / "out" / "image.raw"
    receive_command = ["bpreceivefile", "--my-uri-eid=ipn:201.1", "--save-directory=out"]
    receive_command += ["--custody-transfer-outducts-config-file", write_outduct(3, ports["earth"])]
    send_command = ["bpsendfile", "--my-uri-eid=ipn:100.1", "--dest-uri-eid=ipn:201.1"]
    send_command += [
        "--use-bp-version-7",
        "--force-disable-custody",
        "--file-or-folder-path=image.raw",
    ]
    send_command += ["--max-bundle-size-bytes=1500000", "--bundle-lifetime-milliseconds=1000000000"]
    send_command += ["--outducts-config-file", write_outduct(1, ports["rover"])]
    with contextlib.ExitStack() as processes:
        for command in (receive_command, send_command):
            processes.callback(
                processes.enter_context(subprocess.Popen(command, cwd=tmp_path)).kill
            )
        wait_until(
            lambda: output_path.exists() and output_path.read_bytes() == content,
            "HDTN has the file",
        )


@pytest.mark.parametrize(
    ("options", "speed", "message"),
    [
        (["rover:{port}"], None, "requires a numeric --speed"),
        (["rover"], 60, "expected NODE:PORT"),
        (["rover:70000"], 60, "expected NODE:PORT"),
        (["rover:{port}:2"], 60, "not an unused ipn node number"),
        (["rover:{port}"], 60, "already in use"),
    ],
)
def test_invalid_listener_is_rejected(options, speed, message):
    run_config = make_run_config(make_bidirectional_contacts("rover", "relay", 0, 10), speed=speed)
    with socket.create_server(("127.0.0.1", 0)) as server, pytest.raises(InputError, match=message):
        select_listeners(
            run_config, [text.format(port=server.getsockname()[1]) for text in options]
        )


def test_end_of_the_run_terminates_the_session(tmp_path):
    with (
        reserve_port() as port,
        start_live_run(tmp_path, make_chain_scenario(), "--tcpcl", f"rover:{port}:100") as run,
    ):
        wait_for_status(run.directory, "running")
        peer = Peer(port, "ipn:100.0")
        run.stop()
        assert peer.finish_stream() == b"\x05\x00\x00"
