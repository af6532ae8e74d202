"""A silent host costs a client only time, even in the middle of a large message."""

import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from lighttime.client import Client
from lighttime.cluster.launch.status import get_run_status
from lighttime.emulator.application import MAX_IDLE_CHECKS
from lighttime.transport.framing import HEADER
from tests.support.cluster import find_local_hosts
from tests.support.paced_cluster import Cluster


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


def test_download_from_a_silent_host_continues_after_the_failover(testbed):
    testbed.failover_timeout = "3 s"
    cluster = Cluster(testbed)
    cluster.start_run("abc")
    daemon = cluster.daemons[get_run_status(cluster.run_directory).nodes[0].host]
    stream, silent_stream = socket.socketpair()
    with (
        silent_stream,
        ThreadPoolExecutor(1) as executor,
        Client(cluster.run_directory, timeout=3600) as client,
    ):
        client.submit("rover", "rover", b"payload")
        receiver = client.open_receiver("rover")
        daemon.command.process.send_signal(signal.SIGSTOP)
        try:
            find_local_hosts(daemon.directory)[0].kill_processes()
            connection = receiver._connection._connection
            stream.settimeout(connection._stream.gettimeout())
            connection.close()
            connection._stream, connection._session = stream, None
            silent_stream.sendall(HEADER.pack(1000) + b"the first bytes of a reply")
            download = executor.submit(receiver.receive)
            cluster.submit_bundle("after the failover")
            assert download.result(timeout=10).payload == b"payload"
        finally:
            silent_stream.close()
            daemon.cut_power()


def test_bundle_does_not_expire_while_the_daemon_cannot_relay_its_receiver(testbed):
    cluster = Cluster(testbed)
    cluster.start_run("a")
    daemon, lifetime = cluster.daemons["a"], MAX_IDLE_CHECKS + 2
    with Client(cluster.run_directory) as client, client.open_receiver("rover") as receiver:
        receiver._connection._connection.shutdown()
        client.submit("rover", "rover", b"payload", lifetime=lifetime)
        time.sleep(0.2)  # the daemon relays the disconnection
        daemon.command.process.send_signal(signal.SIGSTOP)
        try:
            time.sleep(lifetime + 1)
        finally:
            daemon.command.process.send_signal(signal.SIGCONT)
        assert [bundle.payload for bundle in receiver.receive_many(1, 1)] == [b"payload"]
