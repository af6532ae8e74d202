"""An open receiver keeps its endpoint and its bundles while it has no connection."""

import contextlib

import pytest

from lighttime.client import Client, EndpointBusyError
from tests.support.cluster import wait_until
from tests.support.live_run import make_chain_scenario, start_live_run


@pytest.mark.xfail(strict=True, reason="journal/bugs/open-dropped-connection-expires-bundles.md")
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


@pytest.mark.xfail(strict=True, reason="journal/bugs/open-restart-releases-endpoint.md")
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
