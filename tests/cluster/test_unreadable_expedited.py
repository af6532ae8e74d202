"""An expedited bundle that its sender cannot read does not close the hop for intact bundles."""

import os
import signal

import pytest

from lighttime.client import Client
from tests.client.test_integrity import pause_earth
from tests.cluster.test_unreadable_payloads import FAIL_READS, UNREADABLE
from tests.support.cluster import TIMEOUT_S
from tests.support.live_run import LiveRun, make_chain_scenario

FAILED_AUDIT = pytest.mark.xfail(strict=True, reason="unreadable-payload-discarded.md, Cost")


@pytest.mark.parametrize(
    ("priority", "later_priority"),
    [
        ("normal", "normal"),
        ("expedited", "normal"),
        pytest.param("expedited", "bulk", marks=FAILED_AUDIT),
    ],
)
def test_intact_bundle_passes_an_unreadable_one(
    testbed, customize_python, priority, later_priority
):
    customize_python(FAIL_READS)
    run = LiveRun(testbed, make_chain_scenario(), 1000, [])
    with Client(run.directory) as client:
        pid = pause_earth(run.directory)
        client.submit("relay", "earth", UNREADABLE, priority=priority)
    (testbed.directory / "fail-relay").touch()
    os.kill(pid, signal.SIGCONT)
    payloads, received = [bytes([index]) * len(UNREADABLE) for index in range(3)], []
    with Client(run.directory) as client, client.open_receiver("earth") as receiver:
        for payload in payloads:  # the first can leave before the refusal arrives
            client.submit("relay", "earth", payload, priority=later_priority)
            receiver.acknowledge(bundle := receiver.receive(TIMEOUT_S))
            received.append(bundle.payload)
    run.stop()
    assert received == payloads
