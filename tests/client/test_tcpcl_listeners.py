"""Which peers a TCPCL listener admits, when it answers them, and which bundles they get."""

import contextlib
import json
import os
import resource
import socket
import sys
import time
from dataclasses import replace
from unittest.mock import Mock

import pytest

from lighttime.client import Client, conversion
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.manifest import read_manifest
from lighttime.emulator.application import MAX_IDLE_CHECKS
from lighttime.emulator.client_protocol import get_client_socket_path
from lighttime.emulator.lease_marker import record_lease_expiry, record_lease_renewal
from lighttime.emulator.tcpcl import service
from lighttime.emulator.tcpcl.addressing import FIRST_EXTERNAL_SERVICE
from lighttime.plan.model import Endpoint
from lighttime.scenario.run_config import TcpclListener
from lighttime.transport.event_loop import EventLoop
from tests.client.test_tcpcl import make_bundle
from tests.support.cluster import (
    TIMEOUT_S,
    find_local_hosts,
    reserve_port,
    wait_for_status,
    wait_until,
)
from tests.support.live_run import PLAN_END, make_chain_scenario, start_live_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_flow,
    make_run_config,
    make_scenario,
)
from tests.support.tcpcl_peer import Peer


@pytest.fixture(scope="module")
def ports():
    with reserve_port() as first, reserve_port() as second:
        yield {200: first, 201: second}


@pytest.fixture(scope="module")
def live_run(tmp_path_factory, ports):
    """A run whose input has the format of 0.3.0, whose listeners may have shared mailboxes."""
    options = [f"--tcpcl=earth:{port}:{number}" for number, port in ports.items()]
    with start_live_run(tmp_path_factory.mktemp("tcpcl"), make_chain_scenario(), *options) as run:
        wait_for_status(run.directory, "running")
        run.command.kill()
        find_local_hosts(run.directory)[0].kill_processes()
        path = run.directory / "input/replay.json"
        path.write_text(json.dumps(json.loads(path.read_text()) | {"format_version": 2}))
        path.with_name("checksums.json").unlink()
        run.command = run.testbed.start_command("resume", run.directory)
        wait_for_status(run.directory, "running")
        yield run
        assert run.stop()["bundles"]["lost"] == 0


def test_two_listeners_of_a_node_have_separate_mailboxes(tmp_path):
    with reserve_port() as first, reserve_port() as second:
        ports = {200: first, 201: second}
        options = [f"--tcpcl=earth:{port}:{number}" for number, port in ports.items()]
        with start_live_run(tmp_path, make_chain_scenario(), *options) as run:
            wait_for_status(run.directory, "running")
            bundles = {number: make_bundle(f"ipn:{number}.1", b"payload") for number in (201, 200)}
            with Peer(ports[200], "ipn:100.0") as sender:
                assert [sender.send_bundle(bundle) for bundle in bundles.values()] == [None, None]
            for number in (200, 201):
                with Peer(ports[number], f"ipn:{number}.0") as peer:
                    assert peer.receive_bundle() == bundles[number]


def test_bundle_in_the_shared_mailbox_of_an_earlier_release_reaches_its_own_peer(
    live_run, ports, monkeypatch
):
    mailboxes = dict.fromkeys(ports, Endpoint(2, FIRST_EXTERNAL_SERVICE))
    monkeypatch.setattr(conversion, "map_external_nodes", lambda _: mailboxes)
    with Client(live_run.directory) as client:
        for number in (201, 200):
            client.submit("earth", f"ipn:{number}.1", b"for %d" % number)
    for number in (200, 201):
        with Peer(ports[number], f"ipn:{number}.0") as peer:
            assert b"for %d" % number in peer.receive_bundle()


def test_bundle_in_the_shared_mailbox_needs_no_session_of_the_other_peer(
    live_run, ports, monkeypatch
):
    mailboxes = dict.fromkeys(ports, Endpoint(2, FIRST_EXTERNAL_SERVICE))
    with monkeypatch.context() as patch:
        patch.setattr(conversion, "map_external_nodes", lambda _: mailboxes)
        with Client(live_run.directory) as client:
            client.submit("earth", "ipn:201.1", b"old")
    with Client(live_run.directory) as client:
        for number in (201, 200):
            client.submit("earth", f"ipn:{number}.1", b"new")
    with Peer(ports[201], "ipn:201.0") as peer:
        first_bundle = peer.receive_bundle()
        if b"old" in first_bundle:
            assert b"new" in peer.receive_bundle()
    for number in (200,) if b"old" in first_bundle else (200, 201):  # empties the mailboxes
        with Peer(ports[number], f"ipn:{number}.0") as peer:
            peer.receive_bundle()
    assert b"old" in first_bundle


@pytest.mark.parametrize("has_restarted", [False, True])
def test_external_bundles_leave_the_shared_mailbox_in_order(
    live_run, ports, monkeypatch, has_restarted
):
    """A restart puts 256 or more bundles behind placeholders."""
    bundles = [make_bundle("ipn:201.1", b"%d" % index) for index in range(300)]
    mailboxes = dict.fromkeys(ports, Endpoint(2, FIRST_EXTERNAL_SERVICE))
    monkeypatch.setattr(conversion, "map_external_nodes", lambda _: mailboxes)
    monkeypatch.setattr(conversion, "encode_metadata", lambda _: b"")  # as a listener submits them
    with Client(live_run.directory) as client:
        for bundle in bundles:
            client.submit("earth", "ipn:201.1", bundle)
    if has_restarted:
        live_run.kill_node("earth")
        live_run.wait_for_nodes("earth")
    with Peer(ports[201], "ipn:201.0") as peer:
        assert [peer.receive_bundle() for _ in bundles] == bundles


def test_unacknowledged_bundle_leaves_the_shared_mailbox(live_run, ports, monkeypatch):
    """The session of an earlier release had begun to send it to the wrong peer."""
    mailbox = Endpoint(2, FIRST_EXTERNAL_SERVICE)
    monkeypatch.setattr(conversion, "map_external_nodes", lambda _: dict.fromkeys(ports, mailbox))
    with Client(live_run.directory) as client:
        client.submit("earth", "ipn:201.1", b"old")
        monkeypatch.setattr(client._converter, "find_endpoint", lambda _: mailbox)
        with client.open_receiver("earth") as receiver:
            assert receiver.receive(TIMEOUT_S).payload == b"old"
    with Peer(ports[201], "ipn:201.0") as peer:
        assert b"old" in peer.receive_bundle()


def test_bundle_in_the_shared_mailbox_passes_an_entry_of_the_other_peer(
    live_run, ports, monkeypatch
):
    mailbox = Endpoint(2, FIRST_EXTERNAL_SERVICE)
    monkeypatch.setattr(conversion, "map_external_nodes", lambda _: dict.fromkeys(ports, mailbox))
    with Client(live_run.directory) as client:
        for index in range(4):
            client.submit("earth", f"ipn:{200 + index % 2}.1", b"bundle %d" % index)
        monkeypatch.setattr(client._converter, "find_endpoint", lambda _: mailbox)
        with client.open_receiver("earth") as receiver:
            assert all(receiver.receive(TIMEOUT_S) for _ in range(4))
    for number in (201, 200):
        with Peer(ports[number], f"ipn:{number}.0") as peer:
            for index in (number - 200, number - 198):
                assert b"bundle %d" % index in peer.receive_bundle()


def test_bundle_in_the_shared_mailbox_expires_during_a_session_of_the_other_peer(
    live_run, ports, monkeypatch
):
    mailbox = Endpoint(2, FIRST_EXTERNAL_SERVICE)
    monkeypatch.setattr(conversion, "map_external_nodes", lambda _: dict.fromkeys(ports, mailbox))
    with Client(live_run.directory) as client, client.open_report_receiver("earth") as reports:

        def submit_during_transfer(_):
            receipt = client.submit("earth", "ipn:201.1", b"old", lifetime=2000)
            report = reports.receive(TIMEOUT_S)
            assert report.bundle_id == receipt.bundle_id
            reports.acknowledge(report)

        client.submit("earth", "ipn:200.1", b"first")
        with Peer(ports[200], "ipn:200.0") as peer:
            assert b"first" in peer.receive_bundle(save_bundle=submit_during_transfer)


def test_bundle_of_an_absent_peer_expires_in_the_shared_mailbox(client, ports):
    with Peer(ports[201], "ipn:201.0"), client.open_report_receiver("earth") as reports:
        client.submit("earth", "ipn:200.1", b"payload", lifetime=2000)
        report = reports.receive(TIMEOUT_S)
        assert report is not None
        reports.acknowledge(report)


def test_bundle_does_not_expire_while_its_peer_receives_another(client, ports):
    def submit_during_transfer(_):
        time.sleep(MAX_IDLE_CHECKS + 2)
        client.submit("earth", "ipn:200.1", b"second", lifetime=1000)
        with client.open_report_receiver("earth") as reports:
            assert reports.receive_many(timeout=2) == []

    client.submit("earth", "ipn:200.1", b"first")
    with Peer(ports[200], "ipn:200.0") as peer:
        assert b"first" in peer.receive_bundle(save_bundle=submit_during_transfer)
        assert b"second" in peer.receive_bundle()


def test_bundle_does_not_expire_while_a_second_session_takes_over(client, ports):
    with contextlib.ExitStack() as resources:
        new_peers = []

        def replace_session(_):
            new_peers.append(resources.enter_context(Peer(ports[200], "ipn:200.0")))
            client.submit("earth", "ipn:200.1", b"second", lifetime=600)  # before its first tick
            time.sleep(0.3)
            raise ConnectionAbortedError

        client.submit("earth", "ipn:200.1", b"first")
        with pytest.raises(ConnectionAbortedError), Peer(ports[200], "ipn:200.0") as old_peer:
            old_peer.receive_bundle(save_bundle=replace_session)
        assert b"first" in new_peers[0].receive_bundle()
        client.submit("earth", "ipn:200.1", b"last")
        bundles = [new_peers[0].receive_bundle()]
        if b"last" not in bundles[0]:
            bundles.append(new_peers[0].receive_bundle())
    assert b"second" in bundles[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/tcpcl-last-hop.md")
def test_bundle_whose_acknowledgement_is_lost_reaches_its_peer_once(client, ports):
    received = []

    def save_then_fail(data):
        received.append(data)
        raise ConnectionAbortedError

    client.submit("earth", "ipn:201.1", b"first")
    with pytest.raises(ConnectionAbortedError), Peer(ports[201], "ipn:201.0") as peer:
        peer.receive_bundle(save_bundle=save_then_fail)
    client.submit("earth", "ipn:201.1", b"last")
    with Peer(ports[201], "ipn:201.0") as peer:
        while b"last" not in received[-1]:
            received.append(peer.receive_bundle())
    assert len(received) == 2


def test_connection_of_another_user_is_refused(monkeypatch, caplog, tmp_path):
    monkeypatch.setattr(service, "find_tcp_peer_user", lambda _: os.geteuid() + 1)
    port = Mock(is_starting=lambda: False, max_descriptor=sys.maxsize)
    with reserve_port() as number, contextlib.closing(EventLoop()) as loop:
        run_config = make_run_config(make_bidirectional_contacts("rover", "earth", 0, 10))
        run_config = replace(run_config, tcpcl_listeners=[TcpclListener(0, number, [200])])
        (listener,) = service.open_listeners(run_config, 0)
        tcpcl = service.TcpclService(loop, port, run_config, 0, [listener], tmp_path)
        with listener, socket.create_connection(("127.0.0.1", number)) as stream:
            loop.poll(TIMEOUT_S)
            assert not tcpcl.connections and stream.recv(1) == b""
    assert "is neither the run's user nor root" in caplog.text


def test_node_serves_no_peer_while_its_host_has_no_lease(tmp_path):
    scenario = make_scenario(make_bidirectional_contacts("rover", "earth", 0, 10), end=PLAN_END)
    with (
        reserve_port() as port,
        start_live_run(tmp_path, scenario, "--tcpcl", f"rover:{port}:100", speed=10) as run,
    ):
        wait_for_status(run.directory, "running")
        run_id = read_manifest(run.directory).layout.run_id
        runtime_directory = HostState(run.directory, run_id).runtime_directory

        def is_listening():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", port)) == 0

        with contextlib.suppress(OSError), Peer(port, "ipn:100.0") as peer:
            assert peer.send_bundle(make_bundle("ipn:2.1", b"before")) is None
            record_lease_expiry(runtime_directory)
            wait_until(lambda: not is_listening(), "the listener is closed")
            with pytest.raises((OSError, EOFError)):
                peer.send_bundle(make_bundle("ipn:2.1", b"without a lease"))
        record_lease_renewal(runtime_directory)
        wait_until(is_listening, "the listener is open")
        with Peer(port, "ipn:100.0") as peer:
            assert peer.send_bundle(make_bundle("ipn:2.1", b"after")) is None


def test_idle_node_answers_after_a_fast_forward(tmp_path):
    scenario = make_scenario(
        make_bidirectional_contacts("rover", "earth", PLAN_END // 2, PLAN_END), end=PLAN_END
    )
    with reserve_port() as port:
        options = ["--fast-forward", "1h", "--tcpcl", f"rover:{port}:100"]
        with start_live_run(tmp_path, scenario, *options, speed=10) as run:
            wait_for_status(run.directory, "running")
            with Peer(port, "ipn:100.0") as peer:
                assert peer.send_bundle(make_bundle("ipn:2.1", b"payload")) is None


def test_port_is_open_during_a_fast_forward(tmp_path):
    flow = make_flow("rover", "earth", size=100, interval=5, count=PLAN_END // 5)
    scenario = make_scenario(
        make_bidirectional_contacts("rover", "earth", 0, PLAN_END), [flow], end=PLAN_END
    )
    with reserve_port() as port:
        options = ["--fast-forward", f"{PLAN_END - 1}s", "--tcpcl", f"rover:{port}:100"]
        with start_live_run(tmp_path, scenario, *options) as run:
            wait_for_status(run.directory, "starting", lambda status: status.plan_time_s > 0)
            with socket.create_connection(("127.0.0.1", port), TIMEOUT_S) as stream:
                assert stream.getpeername() == ("127.0.0.1", port)


@pytest.mark.parametrize("is_tcpcl", [False, True])
def test_surplus_connections_leave_a_node_its_descriptors(tmp_path, is_tcpcl):
    limit = 200
    with reserve_port() as port, contextlib.ExitStack() as streams:
        options = ["--tcpcl", f"rover:{port}:100"]
        with start_live_run(tmp_path, make_chain_scenario(), *options) as run:
            wait_for_status(run.directory, "running")
            state = find_local_hosts(run.directory)[0].state
            supervisor_pid = state.supervisor_lock.get_holder()
            resource.prlimit(supervisor_pid, resource.RLIMIT_NOFILE, (limit, limit))
            run.kill_node("rover")  # its successor inherits the limit
            client = streams.enter_context(Client(run.directory))
            client.submit("rover", "rover", b"")
            address = str(get_client_socket_path(state.runtime_directory, 0))
            for _ in range(limit):
                stream = socket.socket(socket.AF_INET if is_tcpcl else socket.AF_UNIX)
                streams.enter_context(stream).connect(("127.0.0.1", port) if is_tcpcl else address)
            stream.settimeout(20)
            assert stream.recv(1) == b""
            client.submit("rover", "earth", b"to a new neighbor")
            assert client.open_receiver("earth").receive(TIMEOUT_S).payload == b"to a new neighbor"
