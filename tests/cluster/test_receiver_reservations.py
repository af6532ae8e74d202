"""An open receiver keeps its endpoint even while it is paused."""

import time

import pytest

from lighttime.client import Client, EndpointBusyError
from lighttime.cluster.remote.daemon import _CLIENT_UNACKNOWLEDGED_TIMEOUT_S
from lighttime.emulator.client_protocol import Receive
from tests.support.paced_cluster import Cluster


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
