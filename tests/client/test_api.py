from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from random import Random

import pytest

from lighttime.client import (
    MAX_PAYLOAD_SIZE,
    Client,
    EndpointBusyError,
    KeyConflictError,
    NodeDownError,
    Receipt,
    RunEndedError,
    StorageFullError,
    Submission,
    upload,
)
from lighttime.client.connection import NodeConnection
from lighttime.client.endpoints import NodeLocator, read_run_identity
from lighttime.emulator import client_protocol
from lighttime.plan.errors import InputError
from lighttime.scenario.run_config_files import save_run_config
from tests.support.cluster import TIMEOUT_S, read_summary, wait_until
from tests.support.live_run import make_chain_scenario, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_run_config


def receive_items(receiver, count):
    return [receiver.receive(TIMEOUT_S) for _ in range(count)]


def test_payloads_of_all_sizes_arrive_once_with_their_attributes(client, endpoint):
    payloads = {str(size): Random(size).randbytes(size) for size in (0, 1, 10**6, 3 * 10**6 + 1)}
    receipts = {
        name: client.submit("rover:7", endpoint, payload, name=name, priority="bulk")
        for name, payload in payloads.items()
    }
    with client.open_receiver(endpoint) as receiver:
        bundles = receive_items(receiver, len(payloads))
        receiver.acknowledge(bundles[-1])
        assert receiver.receive_many(timeout=0.1) == []
    assert [bundle.number for bundle in bundles] == [1, 2, 3, 4]
    assert {bundle.name: bundle.payload for bundle in bundles} == payloads
    for bundle in bundles:
        assert bundle.bundle_id == receipts[bundle.name].bundle_id
        assert (bundle.source, bundle.priority, bundle.is_corrupt) == ("ipn:1.7", "bulk", False)
        assert bundle.delivery_time > bundle.creation_time + 30


def test_priority_is_accepted_in_any_case(client, endpoint):
    client.submit("rover", endpoint, b"science", priority="BULK")
    with client.open_receiver(endpoint) as receiver:
        bundle = receiver.receive(TIMEOUT_S)
        receiver.acknowledge(bundle)
    assert bundle.priority == "bulk"


def test_idempotency_key_survives_a_kill_of_the_source(live_run, client, endpoint):
    first = client.submit("rover", endpoint, b"command", key="command 1")
    live_run.kill_node("rover")
    second = client.submit("rover", endpoint, b"command", key="command 1")
    assert second == Receipt(first.bundle_id, first.creation_time, is_duplicate=True)
    with pytest.raises(KeyConflictError):
        client.submit("rover", endpoint, b"changed", key="command 1")
    with pytest.raises(KeyConflictError):
        client.submit("rover", endpoint, b"command", key="command 1", priority="bulk")
    with client.open_receiver(endpoint) as receiver:
        receiver.acknowledge(receiver.receive(TIMEOUT_S))
        with pytest.raises(TimeoutError):
            receiver.receive(0.2)


def test_new_receiver_continues_after_the_last_acknowledgement(live_run, client, endpoint):
    client.submit_many("rover", [Submission(endpoint, bytes([index])) for index in range(5)])
    with client.open_receiver(endpoint) as receiver:
        bundles = receive_items(receiver, 5)
        receiver.acknowledge(bundles[1])
        with pytest.raises(EndpointBusyError):
            client.open_receiver(endpoint)
        with pytest.raises(InputError, match="number 6 exceeds"):
            receiver.acknowledge(6)
    live_run.kill_node("earth")
    with client.open_receiver(endpoint) as receiver:
        assert receiver.acknowledged_number == 2
        assert receive_items(receiver, 3) == bundles[2:]
        receiver.acknowledge(5)


def test_kills_of_every_node_repeat_and_skip_nothing(live_run, client, endpoint):
    payloads = [b"%06d" % index * 20 for index in range(1200)]

    def generate_submissions():
        for index, payload in enumerate(payloads):
            if index in (700, 900):
                live_run.kill_node("rover" if index == 700 else "relay")
            yield Submission(endpoint, payload)

    received = []
    with ThreadPoolExecutor() as pool, client.open_receiver(endpoint) as receiver:
        results = pool.submit(client.submit_many, "rover", generate_submissions())
        while len(received) < len(payloads):
            bundles = receiver.receive_many(timeout=TIMEOUT_S)
            if not received:
                live_run.kill_node("earth")
            received += bundles
            receiver.acknowledge(bundles[-1])
        assert receiver.receive_many(timeout=0.3) == []
    expected = zip([receipt.bundle_id for receipt in results.result()], payloads, strict=True)
    assert sorted((bundle.bundle_id, bundle.payload) for bundle in received) == sorted(expected)


def test_missing_green_ranges_are_listed_and_read_as_zeros(client, endpoint):
    expected = bytearray(b"\x01" * 2_500_000)
    client.submit("rover", endpoint, expected, green_size=2_000_000)
    with client.open_receiver(endpoint) as receiver:
        bundle = receiver.receive(TIMEOUT_S)
        receiver.acknowledge(bundle)
    assert bundle.missing_ranges[0][0] >= 500_000
    assert bundle.missing_ranges[-1][1] > 1_000_000
    for start, end in bundle.missing_ranges:
        expected[start:end] = bytes(end - start)
    assert bundle.payload == expected


def test_each_expired_submission_has_one_report(client, endpoint):
    receipts = [
        client.submit("rover", endpoint, bytes(size), lifetime=lifetime, report_to="relay:9")
        for size, lifetime in [(10, 0.001), (2_500_000, "10 s"), (10, "5 min")]
    ]
    with client.open_report_receiver("relay:9") as receiver:
        reports = receive_items(receiver, 3)
        receiver.acknowledge(reports[-1])
        assert receiver.receive_many(timeout=0.2) == []
    assert {report.bundle_id for report in reports} == {receipt.bundle_id for receipt in receipts}
    outcomes = {r.bundle_id: (r.reporter, r.may_be_forwarded, r.may_be_delivered) for r in reports}
    assert outcomes[receipts[0].bundle_id] == ("rover", False, False)
    with client.open_receiver(endpoint) as receiver:
        assert receiver.receive_many(timeout=0) == []


def test_handed_over_bundle_outlasts_an_identical_one_that_expires(client, endpoint):
    with client.open_receiver(endpoint) as receiver:
        _, unread = client.submit_many(endpoint, [Submission(endpoint, b"", lifetime=10_000)] * 2)
        bundle = receiver.receive(TIMEOUT_S)
    with client.open_report_receiver(endpoint) as receiver:
        assert receiver.receive(TIMEOUT_S).bundle_id == unread.bundle_id
    with client.open_receiver(endpoint) as receiver:
        assert receiver.receive_many(timeout=0) == [bundle]


def test_full_node_refuses_until_an_acknowledgement_frees_storage(client, endpoint):
    payload = bytes(12_000_000)
    client.submit("earth", endpoint, payload)
    with pytest.raises(StorageFullError, match="node earth has no storage for 12 MB"):
        client.submit("earth", endpoint, payload, key="second")
    with client.open_receiver(endpoint) as receiver:
        receiver.acknowledge(receiver.receive(TIMEOUT_S))
        assert not client.submit("earth", endpoint, payload, key="second").is_duplicate
        receiver.acknowledge(receiver.receive(TIMEOUT_S))


@pytest.mark.parametrize(
    ("size", "options", "message"),
    [
        (1, {"destination": "eart"}, "unknown node 'eart'"),
        (1, {"report_to": "ipn:9.1"}, "no node has number 9"),
        (1, {"priority": "urgent"}, "priority 'urgent'"),
        (1, {"lifetime": 0}, "must be positive"),
        (1, {"lifetime": float("nan")}, "must be positive"),
        (1, {"green_size": 2}, "green_size 2"),
        (1, {"key": ""}, "key must have"),
        (1, {"name": "n" * 256}, "name must have"),
        (20_000_000, {}, "cannot reassemble"),
    ],
)
def test_invalid_submission_is_rejected(client, size, options, message):
    with pytest.raises(InputError, match=message):
        client.submit("rover", payload=bytes(size), **{"destination": "earth", **options})


def test_file_above_the_size_limit_is_rejected_unread(client, tmp_path):
    with (tmp_path / "sparse").open("wb") as file:
        file.truncate(MAX_PAYLOAD_SIZE + 1)
    with pytest.raises(InputError, match="exceeds the limit of 100 GB"):
        client.submit("rover", "earth", tmp_path / "sparse")


def test_upload_in_chunks_survives_a_kill_of_the_source(
    live_run, client, endpoint, tmp_path, monkeypatch
):
    payload = Random(0).randbytes(2 * client_protocol.CHUNK_SIZE + 1)
    path = tmp_path / "product"
    path.write_bytes(payload)
    read_chunks = upload.read_chunks

    def kill_after_first_chunk(*arguments):
        monkeypatch.setattr(upload, "read_chunks", read_chunks)
        chunks = read_chunks(*arguments)
        yield next(chunks)
        live_run.kill_node("rover")
        yield from chunks

    monkeypatch.setattr(upload, "MAX_PIPELINE_CHUNKS", 1)
    monkeypatch.setattr(upload, "read_chunks", kill_after_first_chunk)
    assert not client.submit("rover", endpoint, path, key="product").is_duplicate
    assert client.submit("rover", endpoint, payload, key="product").is_duplicate
    with pytest.raises(KeyConflictError):
        client.submit("rover", endpoint, payload[::-1], key="product")
    with client.open_receiver(endpoint, stream=True) as receiver:
        bundle = receiver.receive(TIMEOUT_S)
        assert (bundle.size, bundle.payload) == (len(payload), b"")
        assert b"".join(receiver.read_chunks(bundle)) == payload
        receiver.acknowledge(bundle)


def test_node_answers_mutated_requests(client):
    client.submit("relay", "relay", b"")
    random = Random(0)
    offer = client_protocol.Offer(b"key", 1, 1, 2, 1, 2, 1, 0, 4, 0, b"\xa1\x64name\x41a")
    requests = [
        client_protocol.encode_message(client_protocol.Submit([offer], [(1, b"key")])) + b"data",
        client_protocol.encode_message(client_protocol.Receive("bundles", 2, 0, 1, 0)),
        client_protocol.encode_message(client_protocol.Acknowledge("bundles", 2, 1)),
    ]
    reply_types = set()
    run_id = read_run_identity(client.run_directory).run_id
    hello = client_protocol.Hello(client_protocol.PROTOCOL_VERSION, run_id, 0, 1, b"id", 1)
    with NodeLocator(client.run_directory, 1).connect_node() as connection:
        connection.send(client_protocol.encode_message(hello))
        connection.receive()
        for _ in range(1500):
            request = bytearray(random.choice(requests))
            request[random.randrange(len(request))] = random.choice([0, 2, random.randrange(256)])
            connection.send(request)
            data = memoryview(connection.receive())
            reply, _ = client_protocol.decode_message(data, client_protocol.REPLY_DECODER)
            reply_types.add(type(reply).__name__)
    assert reply_types == {"Failure", "Submitted", "Entries"}


@pytest.mark.parametrize("kind", ["bundles", "reports"])
def test_position_beyond_the_mailbox_is_an_error(client, kind):
    request = client_protocol.Receive(kind, 99, after=440, max_count=1, wait_seconds=0)
    run_id = read_run_identity(client.run_directory).run_id
    with (
        closing(NodeConnection(client.run_directory, run_id, 0, "first", TIMEOUT_S)) as connection,
        pytest.raises(InputError, match="number 440 exceeds the last received number 0"),
    ):
        connection.call(request, client_protocol.Entries)


def test_unpaced_and_missing_runs_are_rejected(tmp_path):
    with pytest.raises(InputError, match="not a run directory"):
        Client(tmp_path, timeout=0)
    save_run_config(
        make_run_config(make_bidirectional_contacts("rover", "relay", 0, 10)), tmp_path / "input"
    )
    with pytest.raises(InputError, match="--speed max"):
        Client(tmp_path)


def test_down_node_and_ended_run_have_distinct_errors(tmp_path):
    scenario = make_chain_scenario(crashes=[("earth", 1, 5), ("rover", 2, 1_000_000)])
    with start_live_run(tmp_path, scenario) as run, Client(run.directory) as client:
        wait_until(lambda: run.get_status().plan_time_s > 10, "the crashes have occurred")
        with pytest.raises(NodeDownError, match="node rover is down"):
            client.submit("rover", "earth", b"")
        client.submit("relay", "earth", b"after the restart")
        receiver = client.open_receiver("earth")
        assert receiver.receive(TIMEOUT_S).payload == b"after the restart"
        run.stop()
        assert read_summary(run.directory)["bundles"]["held"] == 1  # it is not acknowledged
        assert list(receiver) == []
        receiver.close()
        with pytest.raises(RunEndedError):
            client.submit("relay", "earth", b"")
        with Client(run.directory) as late_client:
            assert late_client.open_receiver("earth").receive().payload == b"after the restart"
