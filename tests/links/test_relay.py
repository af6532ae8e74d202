"""Each datagram has one true outcome. The datagrams wait in the sockets before the relay runs."""

import socket
from contextlib import ExitStack
from ipaddress import IPv4Address
from time import sleep, time_ns

import pytest

from lighttime.emulator.capture.selection import select_capture
from lighttime.links.audit import audit_datagrams
from lighttime.links.records import DELIVERED, SEND_FAILED, DatagramLog
from lighttime.links.relay import Clock, Relay
from lighttime.plan.constants import NEVER
from lighttime.tuner.export.model import HOST
from lighttime.tuner.export.ports import HopPort
from tests.support.scenarios import make_run_config

SPEED = 1e6


@pytest.fixture
def receiver():
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind((HOST, 0))
        yield receiver


@pytest.fixture
def relay_datagrams(tmp_path, receiver):
    """Send datagrams of 1, 2, ... bytes to two ports of one hop, and then start a late relay."""

    def relay_datagrams(port_indexes, target_port=None, is_stopped=False, prepare=lambda: None):
        run_config = make_run_config([("a", "b", 0, 3e8, 1e6, 1)])
        run_config = select_capture(run_config, ["all"])
        sockets = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
        port = HopPort("a", "b", 0, receiver.getsockname()[1] if target_port is None else 0)
        with ExitStack() as stack:
            relay = Relay(run_config, [port] * 2, IPv4Address(HOST), NEVER, iter(sockets).__next__)
            stack.enter_context(relay)
            log, clock = DatagramLog(run_config, tmp_path), Clock(time_ns(), SPEED)
            prepare()
            sleep(0.05)  # the kernel turns its timestamps on asynchronously
            for size, index in enumerate(port_indexes, 1):
                receiver.sendto(bytes(size), sockets[index].getsockname())
            sleep(0.05)
            end = NEVER if is_stopped else clock.get_plan_time(time_ns())
            relay.forward_datagrams(clock, end, log, lambda: is_stopped)
        records = log.close()
        return records, audit_datagrams(run_config, records), relay, log

    return relay_datagrams


def test_ports_of_one_hop_keep_the_order_of_arrival(relay_datagrams, receiver):
    records, *_ = relay_datagrams([0] * 20 + [1] * 20)
    assert records.size[records.start.argsort()].tolist() == list(range(1, 41))
    assert [len(receiver.recv(100)) for _ in range(40)] == list(range(1, 41))


@pytest.mark.parametrize("is_stopped", [False, True])
def test_relay_that_is_behind_at_its_end_fails_the_audit(relay_datagrams, is_stopped):
    records, tally, *_ = relay_datagrams([0] * 10, is_stopped=is_stopped)
    assert records.outcome.tolist() == [DELIVERED] * 10
    assert [(item.check, item.count) for item in tally.list_violations()] == [("link.delay", 10)]


def test_failed_send_is_an_outcome(relay_datagrams):
    records, _, relay, _ = relay_datagrams([0] * 3, target_port=0)
    assert records.outcome.tolist() == [SEND_FAILED] * 3
    assert relay.send_error == f"{HOST}:0: Invalid argument"


def test_failed_capture_loses_no_record(relay_datagrams, tmp_path):
    def replace_capture():
        (tmp_path / "pcap/a,b.pcap").unlink()
        (tmp_path / "pcap/a,b.pcap").mkdir()

    records, *_, log = relay_datagrams([0] * 40, prepare=replace_capture)
    assert records.outcome.tolist() == [DELIVERED] * 40
    assert log.capture_error == "a,b.pcap: Is a directory"
