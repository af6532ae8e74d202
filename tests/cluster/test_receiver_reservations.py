"""Only an open receiver reserves an endpoint, and it does so even while it is paused."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lighttime.client import Client, EndpointBusyError
from lighttime.cluster.remote.daemon import _CLIENT_UNACKNOWLEDGED_TIMEOUT_S
from lighttime.emulator.client_protocol import Receive
from tests.client.test_interrupted_receivers import simulate_other_machine
from tests.support.live_run import make_chain_scenario, start_live_run
from tests.support.paced_cluster import Cluster


@pytest.mark.xfail(strict=True, reason="journal/bugs/open-closed-receiver-reserves-endpoint.md")
def test_bundle_does_not_expire_before_the_successor_of_a_closed_receiver(tmp_path, monkeypatch):
    with (
        start_live_run(tmp_path, make_chain_scenario(), speed=1) as run,
        ThreadPoolExecutor(1) as executor,
        Client(run.directory) as client,
    ):
        client.open_receiver("earth").close()
        time.sleep(0.5)  # the node deactivates the service
        run.kill_node("earth")
        client.submit("earth", "earth:2", b"waits for the restart")
        simulate_other_machine(monkeypatch, tmp_path)
        opening = executor.submit(client.open_receiver, "earth")
        client.submit("earth", "earth", b"payload", lifetime=2)
        assert [bundle.payload for bundle in opening.result().receive_many(1, 1)] == [b"payload"]


@pytest.mark.xfail(strict=True, reason="journal/bugs/open-paused-receiver-loses-endpoint.md")
def test_receiver_that_does_not_read_a_large_reply_keeps_its_endpoint(testbed):
    cluster = Cluster(testbed)
    cluster.start_run("a")
    with Client(cluster.run_directory) as client, client.open_receiver("rover") as receiver:
        client.submit("rover", "rover", b"first")
        client.submit("rover", "rover", bytes(3_900_000))
        assert receiver.receive().number == 1
        # A process that is paused after this request does not read the reply either.
        receiver._connection.send_request(Receive("bundles", 1, 1, 1, 1))
        time.sleep(_CLIENT_UNACKNOWLEDGED_TIMEOUT_S + 4)
        with pytest.raises(EndpointBusyError):
            client.open_receiver("rover")
