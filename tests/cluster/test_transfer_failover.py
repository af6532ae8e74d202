"""A client follows a failover even in the middle of a large message."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from lighttime.client import Client
from lighttime.cluster.launch.status import get_run_status
from tests.support.cluster import find_local_hosts
from tests.support.paced_cluster import Cluster


@pytest.mark.xfail(strict=True, reason="journal/bugs/open-transfer-ignores-failover.md")
def test_upload_to_a_silent_host_continues_after_the_failover(testbed):
    testbed.failover_timeout = "3 s"
    cluster = Cluster(testbed)
    cluster.start_run("abc")
    daemon = cluster.daemons[get_run_status(cluster.run_directory).nodes[0].host]
    with ThreadPoolExecutor(1) as executor, Client(cluster.run_directory, timeout=3600) as client:
        client.submit("rover", "earth", b"opens the connection")
        daemon.command.process.send_signal(signal.SIGSTOP)
        try:
            find_local_hosts(daemon.directory)[0].kill_processes()
            upload = executor.submit(client.submit, "rover", "earth", bytes(20_000_000))
            cluster.submit_bundle("after the failover")
            assert upload.result(timeout=10).bundle_id
        finally:
            daemon.cut_power()
