"""An open receiver keeps its endpoint and its bundles while it has no connection."""

import contextlib
import multiprocessing
import signal
import time

import pytest

from lighttime.client import Client, EndpointBusyError, receiver_lock
from lighttime.emulator.application import MAX_IDLE_CHECKS
from tests.support.cluster import TIMEOUT_S, wait_until
from tests.support.live_run import make_chain_scenario, start_live_run


def test_bundle_does_not_expire_just_after_the_connection_is_dropped(tmp_path):
    with (
        start_live_run(tmp_path, make_chain_scenario(), speed=1) as run,
        Client(run.directory) as client,
        client.open_receiver("earth") as receiver,
    ):
        receipt = client.submit("earth", "earth", b"payload", lifetime=2)
        receiver.acknowledge(0)
        receiver._connection._connection.shutdown()  # as a daemon does when its lease lapses
        expiry_time = receipt.creation_time + 2
        wait_until(lambda: run.get_status().plan_time_s > expiry_time, "the lifetime has ended")
        assert [bundle.payload for bundle in receiver.receive_many(1, 1)] == [b"payload"]


def test_second_receiver_does_not_silently_take_bundles_after_a_restart(tmp_path):
    with start_live_run(tmp_path, make_chain_scenario()) as run, Client(run.directory) as client:
        for payload in (b"first", b"second", b"third"):
            client.submit("earth", "earth", payload)
        receiver = client.open_receiver("earth")
        assert receiver.receive().number == 1
        run.kill_node("earth")
        with contextlib.suppress(EndpointBusyError), client.open_receiver("earth") as other:
            other.receive()
            other.acknowledge(other.receive())
        with contextlib.suppress(EndpointBusyError):
            assert receiver.receive().number == 2


@pytest.fixture
def run(tmp_path):
    with start_live_run(tmp_path, make_chain_scenario()) as run, Client(run.directory) as client:
        for payload in (b"first", b"second", b"third"):
            client.submit("earth", "earth", payload)
        yield run


def interrupt_receiver(run, receiver, fault):
    if fault == "restart":
        run.kill_node("earth")
    elif fault == "disconnection":
        receiver._connection._connection.shutdown()
    else:
        run.stop()


def simulate_other_machine(monkeypatch, tmp_path):
    """Let later receivers see no lock of the earlier ones."""
    (tmp_path / "boot_id").write_text("another machine")
    monkeypatch.setattr(receiver_lock, "_BOOT_ID_PATH", tmp_path / "boot_id")
    monkeypatch.setattr(receiver_lock.ReceiverLock, "is_receiver_open", lambda *_: False)


@pytest.mark.parametrize("fault", ["restart", "disconnection", "stop"])
def test_idle_receiver_keeps_its_endpoint(run, fault):
    with Client(run.directory) as client:
        receiver = client.open_receiver("earth")
        assert receiver.receive().number == 1
        interrupt_receiver(run, receiver, fault)
        with pytest.raises(EndpointBusyError):
            client.open_receiver("earth")
        receiver.acknowledge(1)
        assert receiver.receive().number == 2
        receiver.close()
        assert client.open_receiver("earth").receive().number == 2


@pytest.mark.parametrize("fault", ["restart", "disconnection", "stop"])
def test_receiver_learns_that_one_on_another_machine_has_replaced_it(
    run, fault, monkeypatch, tmp_path
):
    with Client(run.directory) as client:
        receiver = client.open_receiver("earth")
        assert receiver.receive().number == 1
        interrupt_receiver(run, receiver, fault)
        simulate_other_machine(monkeypatch, tmp_path)
        start_time = time.monotonic()
        with client.open_receiver("earth") as other:
            assert fault == "stop" or time.monotonic() - start_time > MAX_IDLE_CHECKS - 2
            other.acknowledge(other.receive())
        for call in (lambda: receiver.acknowledge(3), receiver.receive):
            with pytest.raises(EndpointBusyError, match="has taken the bundles of earth:1"):
                call()
        assert client.open_receiver("earth").receive().number == 2


def test_closed_receiver_does_not_delay_one_on_another_machine(run, monkeypatch, tmp_path):
    monkeypatch.setattr("lighttime.client.mailbox_connection.RESERVATION_TIMEOUT_SECONDS", 0)
    with Client(run.directory, timeout=MAX_IDLE_CHECKS - 2) as client:
        client.open_receiver("earth").close()
        simulate_other_machine(monkeypatch, tmp_path)
        assert client.open_receiver("earth").receive().number == 1


def test_bundle_does_not_expire_while_a_successor_waits_for_a_reservation(tmp_path, monkeypatch):
    with start_live_run(tmp_path, make_chain_scenario(), speed=1) as run:
        with Client(run.directory) as client:
            client.open_receiver("earth").close()
            client.submit("earth", "earth:2", b"it makes the close durable")
        run.kill_node("earth")
        simulate_other_machine(monkeypatch, tmp_path)
        with Client(run.directory) as client:
            client.submit("earth", "earth", b"payload", lifetime=MAX_IDLE_CHECKS - 1)
            bundles = client.open_receiver("earth").receive_many(1, 1)
            assert [bundle.payload for bundle in bundles] == [b"payload"]


def test_killed_receiver_does_not_delay_its_successor(run, monkeypatch):
    context = multiprocessing.get_context("fork")
    has_received = context.Event()

    def receive_bundle():
        receiver = Client(run.directory).open_receiver("earth")
        receiver.acknowledge(receiver.receive())
        has_received.set()
        signal.pause()

    process = context.Process(target=receive_bundle)
    process.start()
    has_received.wait(TIMEOUT_S)
    process.kill()
    process.join()
    monkeypatch.setattr("lighttime.client.mailbox_connection.RESERVATION_TIMEOUT_SECONDS", 0)
    with Client(run.directory, timeout=MAX_IDLE_CHECKS - 2) as client:
        assert client.open_receiver("earth").receive().number == 2


def test_receiver_with_the_identity_of_a_forked_child_skips_no_bundle(run):
    with Client(run.directory) as client:
        receiver = client.open_receiver("earth")
        assert receiver.receive().number == 1
        receiver._connection.detach_from_parent()
        with client.open_receiver("earth") as other:
            other.acknowledge(other.receive_many(2)[1])
        with pytest.raises(EndpointBusyError, match="has taken"):
            receiver.receive()
