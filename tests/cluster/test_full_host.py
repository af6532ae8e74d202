"""A host whose disk is full must not keep the other hosts from beginning an epoch."""

import pytest

from lighttime.client import Client, NodeUnreachableError
from tests.cluster.test_failover import FAILOVER_TIMEOUT, destroy_host, wait_for_hosts
from tests.cluster.test_three_replicas import FULL_HOST, read_mirror_names
from tests.support.cluster import wait_until
from tests.support.paced_cluster import Cluster


@pytest.fixture
def cluster(testbed):
    testbed.failover_timeout = FAILOVER_TIMEOUT
    testbed.expected_exception = "^FencedError"
    return Cluster(testbed)


def test_failover_omits_a_full_host_until_it_has_space(cluster, customize_python, tmp_path):
    path = tmp_path / "is-full"
    customize_python(FULL_HOST.format(path=str(path)))
    cluster.start_run("abcde")
    cluster.launcher.kill()
    path.touch()
    cluster.submit_bundle("late")
    wait_until(lambda: read_mirror_names(cluster, "rover") == {"c", "d"}, "d has replaced b")
    destroy_host(cluster.testbed, cluster.daemons["a"])
    cluster.submit_bundle("during")
    wait_for_hosts(cluster.run_directory, cluster.daemons["c"], "cde")
    path.unlink()
    wait_for_hosts(cluster.run_directory, cluster.daemons["c"], "bcde")
    cluster.submit_bundle("after")
    cluster.check_bundles()


@pytest.mark.xfail(strict=True, raises=NodeUnreachableError, reason="full-host-in-read-quorum.md")
def test_failover_reads_a_mirror_on_a_full_host(cluster, customize_python, tmp_path):
    path = tmp_path / "is-full"
    customize_python(FULL_HOST.format(path=str(path)))
    cluster.start_run("abcde")
    cluster.launcher.kill()
    path.touch()
    destroy_host(cluster.testbed, cluster.daemons["a"])
    try:
        with Client(cluster.run_directory, timeout=20) as client:
            client.open_receiver("rover:50")
    finally:
        path.unlink()
        wait_for_hosts(cluster.run_directory, cluster.daemons["c"], "bcde")
        cluster.check_bundles()
