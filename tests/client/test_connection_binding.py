"""A request reaches only its own run, epoch and node, and an abandoned connection has no effect."""

import multiprocessing
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from unittest.mock import ANY

import msgspec
import pytest

from lighttime.client import (
    Client,
    EndpointBusyError,
    NodeUnreachableError,
    RunEndedError,
    Submission,
    endpoints,
)
from lighttime.client.connection import NodeConnection
from lighttime.client.endpoints import NodeLocator, read_endpoints, read_run_identity
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.manifest import read_manifest, update_manifest
from lighttime.emulator.client_protocol import (
    PROTOCOL_VERSION,
    REPLY_DECODER,
    Acknowledge,
    Entries,
    Failure,
    Hello,
    Offer,
    Receive,
    Submit,
    decode_message,
    encode_message,
)
from lighttime.plan.errors import InputError
from tests.support.cluster import TIMEOUT_S, wait_for_status
from tests.support.live_run import make_chain_scenario, start_live_run

EARTH = 2


def exchange_messages(connection, request):
    connection.send(encode_message(request))
    return decode_message(connection.receive_view(), REPLY_DECODER)[0]


def create_hello(run, connection_number, client_id):
    run_id = read_run_identity(run.directory).run_id
    return Hello(PROTOCOL_VERSION, run_id, 0, EARTH, client_id, connection_number)


def open_greeted_connection(run, connection_number, client_id):
    run.wait_for_nodes("earth")
    connection = NodeLocator(run.directory, EARTH).connect_node()
    connection.set_timeout(TIMEOUT_S)
    hello = create_hello(run, connection_number, client_id)
    assert hello.is_served_by(exchange_messages(connection, hello))
    return connection


def get_service(endpoint):
    return int(endpoint.partition(":")[2])


def create_submit_request(endpoint):
    return Submit([Offer(b"late", 1, EARTH, get_service(endpoint), EARTH, 1, 1, 0, 0, 0, b"")], [])


@pytest.mark.parametrize("request_type", [Submit, Acknowledge, Receive])
def test_late_request_on_an_abandoned_connection_has_no_effect(
    live_run, client, endpoint, request_type
):
    service, client_id = get_service(endpoint), endpoint.encode()
    client.submit("earth", endpoint, b"")
    receive = Receive("bundles", service, 0, 10, 1)
    late_request = {
        Submit: create_submit_request(endpoint),
        Acknowledge: Acknowledge("bundles", service, 1),
        Receive: receive,
    }[request_type]
    with open_greeted_connection(live_run, 1, client_id) as abandoned:
        while not exchange_messages(abandoned, receive).bundles:
            pass
        with open_greeted_connection(live_run, 2, client_id) as current:
            with pytest.raises(ConnectionError):
                exchange_messages(abandoned, late_request)
            with pytest.raises(EndpointBusyError):
                client.open_receiver(endpoint)
            assert [entry.number for entry in exchange_messages(current, receive).bundles] == [1]


def test_late_greeting_does_not_end_a_later_connection(live_run, endpoint):
    with open_greeted_connection(live_run, 2, endpoint.encode()) as current:
        with (
            NodeLocator(live_run.directory, EARTH).connect_node() as late,
            pytest.raises(ConnectionError),
        ):
            exchange_messages(late, create_hello(live_run, 1, endpoint.encode()))
        request = Receive("bundles", get_service(endpoint), 0, 1, 0)
        assert exchange_messages(current, request) == Entries(0, frame=ANY)


@pytest.mark.parametrize("change", [{"run_id": "other"}, {"epoch": 1}, {"node": 0}, {"version": 2}])
def test_node_serves_no_request_that_was_made_for_another(live_run, endpoint, change):
    live_run.wait_for_nodes("earth")
    hello = msgspec.structs.replace(create_hello(live_run, 1, b"id"), **change)
    with NodeLocator(live_run.directory, EARTH).connect_node() as connection:
        assert not hello.is_served_by(exchange_messages(connection, hello))
        assert isinstance(exchange_messages(connection, create_submit_request(endpoint)), Failure)


def test_client_and_receiver_do_not_attach_to_the_next_run_in_the_directory(tmp_path):
    with start_live_run(tmp_path, make_chain_scenario()) as run:
        client = Client(run.directory)
        receiver = client.open_receiver("earth")
        run.stop()
    shutil.rmtree(run.directory)
    shutil.rmtree(tmp_path / "scenario")
    with start_live_run(tmp_path, make_chain_scenario()) as run, closing(client):
        with Client(run.directory) as next_client:
            next_client.submit("earth", "earth", b"for the next run")
        with pytest.raises(RunEndedError, match="now holds the run"):
            client.submit("rover", "earth", b"")
        with pytest.raises(RunEndedError, match="now holds the run"):
            receiver.receive(TIMEOUT_S)
        run.stop()
        with pytest.raises(RunEndedError, match="now holds the run"):
            receiver.receive(TIMEOUT_S)


def test_client_of_a_copy_does_not_reach_the_nodes_of_the_original(live_run, tmp_path):
    live_run.wait_for_nodes("rover")
    shutil.copytree(live_run.directory / "input", tmp_path / "input")
    for name in ("run.json", "endpoints.json"):
        shutil.copy(live_run.directory / name, tmp_path)
    with Client(tmp_path, timeout=0) as client, pytest.raises(NodeUnreachableError, match="resume"):
        client.submit("rover", "earth", b"")


def test_connected_client_leaves_the_node_of_an_earlier_epoch(tmp_path):
    with start_live_run(tmp_path, make_chain_scenario()) as run:
        run.wait_for_nodes("earth")
        wait_for_status(run.directory, "running")
        run.command.kill()
        layout = read_manifest(run.directory).layout
        request = Receive("bundles", 1, 0, 1, 1)
        with closing(NodeConnection(run.directory, layout.run_id, EARTH, "earth", 5)) as connection:
            connection.call(request, Entries)
            update_manifest(run.directory, layout=msgspec.structs.replace(layout, epoch=1))
            with pytest.raises(NodeUnreachableError):
                for _ in range(3):
                    connection.call(request, Entries)


def test_forked_processes_get_their_own_receipts_and_not_the_receiver(client, endpoint):
    context = multiprocessing.get_context("fork")
    results = context.SimpleQueue()

    def submit_payloads(name):
        names = [f"{name}{index}" for index in range(20)]
        receipts = {client.submit("earth", endpoint, b"", name=n).bundle_id: n for n in names}
        with pytest.raises(EndpointBusyError):
            receiver.receive(0)
        client.close()
        results.put(receipts)

    receiver = client.open_receiver(endpoint)
    expected = {client.submit("earth", endpoint, b"", name="parent").bundle_id: "parent"}
    processes = [context.Process(target=submit_payloads, args=[name]) for name in "abc"]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    for process in processes:
        assert process.exitcode == 0
        expected |= results.get()
    bundles = [receiver.receive(TIMEOUT_S) for _ in range(61)]
    assert {bundle.bundle_id: bundle.name for bundle in bundles} == expected


def test_forked_process_gets_the_receiver_that_its_parent_closes(client, endpoint):
    context = multiprocessing.get_context("fork")
    is_closed = context.Event()

    def receive_bundle():
        assert is_closed.wait(TIMEOUT_S)
        assert receiver.receive(TIMEOUT_S).payload == b"payload"

    client.submit("earth", endpoint, b"payload")
    with client.open_receiver(endpoint) as receiver:
        process = context.Process(target=receive_bundle)
        process.start()
    is_closed.set()
    process.join()
    assert process.exitcode == 0


@pytest.mark.parametrize("closes_client", [False, True])
def test_close_from_another_thread_ends_a_call(live_run, endpoint, closes_client):
    with Client(live_run.directory, timeout=20) as client, ThreadPoolExecutor() as pool:
        receiver = client.open_receiver(endpoint)
        future = pool.submit(receiver.receive, 30)
        time.sleep(0.2)
        (client if closes_client else receiver).close()
        with pytest.raises(ValueError, match="closed"):
            future.result(15)
        with pytest.raises(ValueError, match="closed"):
            receiver.receive(0)
        client.open_receiver(endpoint).close()


def test_socket_of_another_user_gets_no_request(client, endpoint, monkeypatch):
    client.open_receiver(endpoint).close()
    monkeypatch.setattr(endpoints, "find_unix_peer_user", lambda _: os.geteuid() + 1)
    with pytest.raises(InputError, match="who did not start the run"):
        client.submit_many("earth", [Submission(endpoint, b"secret")])
    monkeypatch.undo()
    assert client.open_receiver(endpoint).receive_many(timeout=0.2) == []


def test_status_table_of_another_user_is_ignored(live_run, tmp_path, monkeypatch):
    wait_for_status(live_run.directory, "running")
    state = HostState(tmp_path, "copy")
    state.runtime_directory = Path(read_endpoints(live_run.directory).socket_directory)
    state.table_path = state.runtime_directory / "status"
    assert state.read_statuses([0])[0].pid
    attributes = list(state.runtime_directory.lstat())
    attributes[4] += 1  # st_uid
    monkeypatch.setattr(Path, "lstat", lambda _: os.stat_result(attributes))
    assert not state.read_statuses([0])[0].pid
