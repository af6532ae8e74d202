"""A running node keeps a payload that its disk does not return, and serves the others meanwhile."""

import os
import signal
from random import Random

import pytest

from lighttime.client import Client
from lighttime.client.errors import NodeDownError
from tests.client.test_integrity import pause_earth
from tests.support.cluster import TIMEOUT_S
from tests.support.live_run import LiveRun, make_chain_scenario

MARKER = b"bad sector"
# While the file fail-NODE exists, that node's reads of MARKER fail. The retries do not wait.
FAIL_READS = f"""
import errno, os, pathlib, time
pread, preadv, sleep = os.pread, os.preadv, time.sleep
def check_read(fd, size, offset):
    name = pathlib.Path("/proc/self/comm").read_text().strip()
    is_payload = os.readlink(f"/proc/self/fd/{{fd}}").endswith("/payload")
    if is_payload and pathlib.Path(__file__).with_name("fail-" + name).exists():
        if {MARKER!r} in pread(fd, size, offset):
            raise OSError(errno.EIO, "Input/output error")
os.pread = lambda fd, size, offset: check_read(fd, size, offset) or pread(fd, size, offset)
os.preadv = lambda fd, parts, at: check_read(fd, len(parts[0]), at) or preadv(fd, parts, at)
time.sleep = lambda seconds: sleep(0 if seconds == 0.25 else seconds)
"""
UNREADABLE = Random(0).randbytes(10_000) + MARKER * 3 + Random(1).randbytes(10_000)


@pytest.fixture
def run(testbed, customize_python):
    customize_python(FAIL_READS)
    return LiveRun(testbed, make_chain_scenario(), 1000, [])


@pytest.mark.parametrize(
    "options", [{}, {"green_size": 15_000}, {"priority": "expedited"}], ids=str
)
@pytest.mark.parametrize("source", ["earth", "relay"])
def test_unreadable_bundle_follows_the_later_ones_once_it_can_be_read(run, source, options):
    fault_path = run.testbed.directory / f"fail-{source}"
    with Client(run.directory) as client:
        pid = pause_earth(run.directory) if source == "relay" else 0
        client.submit(source, "earth", UNREADABLE, **options)
    fault_path.touch()
    if pid:
        os.kill(pid, signal.SIGCONT)
    with Client(run.directory) as client, client.open_receiver("earth") as receiver:
        for payload in (b"first", b"second"):
            client.submit(source, "earth", payload)
            receiver.acknowledge(bundle := receiver.receive(TIMEOUT_S))
            assert bundle.payload == payload
        fault_path.unlink()
        receiver.acknowledge(bundle := receiver.receive(TIMEOUT_S))
        assert bundle.payload == UNREADABLE
    assert run.stop()["bundles"]["delivered"] == 3


def test_bundle_that_becomes_unreadable_in_its_mailbox_stays_there(run):
    fault_path = run.testbed.directory / "fail-earth"
    with Client(run.directory) as client, client.open_receiver("earth") as receiver:
        client.submit("earth", "earth", UNREADABLE)
        receiver.receive(TIMEOUT_S)
    with Client(run.directory, timeout=2) as client, client.open_receiver("earth") as receiver:
        fault_path.touch()
        with pytest.raises(NodeDownError, match="cannot read the payload"):
            receiver.receive(TIMEOUT_S)
    fault_path.unlink()
    with Client(run.directory) as client, client.open_receiver("earth") as receiver:
        assert receiver.receive(TIMEOUT_S).payload == UNREADABLE
    run.stop()
