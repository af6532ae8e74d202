"""Measures the datagram rate that one link of `lighttime links` sustains on loopback.

The receiver times each datagram with the sender's timestamp, independently of the relay's records.
"""

import argparse
import socket
import subprocess
import sys
import time
from multiprocessing import Process
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np

from lighttime.plan.constants import MILLISECOND, SECOND
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.tuner.export.model import HOST
from lighttime.tuner.export.ports import PORTS
from tests.support.scenarios import make_scenario

DURATION_S = 10
DELAY_S = 1
END_S = 13
TARGET_PORT, LISTEN_PORT = PORTS[1:3]


def send_datagrams(rate: int, size: int) -> None:
    sender, start_time = socket.socket(type=socket.SOCK_DGRAM), time.time_ns()
    for index in range(rate * DURATION_S):
        while (now := time.time_ns()) < start_time + index * SECOND // rate:
            pass
        sender.sendto(now.to_bytes(8).ljust(size), (HOST, LISTEN_PORT))


def receive_delays(receiver: socket.socket) -> list[int]:
    delays = []
    try:
        while True:
            send_time = int.from_bytes(receiver.recv(8))
            delays.append(time.time_ns() - send_time)
    except TimeoutError:
        return delays


def measure_rate(rate: int, size: int, capture: str) -> str:
    scenario = make_scenario([("a", "b", 0, END_S, 1e11, DELAY_S)], [])
    with TemporaryDirectory() as directory, socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 24)
        receiver.bind((HOST, TARGET_PORT))
        receiver.settimeout(2 * DELAY_S)
        write_files(Path(directory), format_scenario(scenario))
        command = [sys.executable, "-m", "lighttime", "links", directory, "--pcap", capture]
        command += ["--out", f"{directory}/out", "--end", str(END_S)]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as relay:
            relay.stdout.readline()
            Process(target=send_datagrams, args=(rate, size)).start()
            errors = (np.array(receive_delays(receiver)) - DELAY_S * SECOND) / MILLISECOND
            relay.communicate()
    median, p99, maximum = np.percentile(np.abs(errors), [50, 99, 100])
    return (
        f"{rate:,}/s: {rate * DURATION_S - len(errors):,} missing; error p50 {median:.3f} ms, "
        f"p99 {p99:.3f} ms, max {maximum:.3f} ms; exit status {relay.returncode}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rates", type=int, nargs="+", help="datagrams per second")
    parser.add_argument("--size", type=int, default=1400)
    parser.add_argument("--pcap", default="all")
    arguments = parser.parse_args()
    for rate in arguments.rates:
        print(measure_rate(rate, arguments.size, arguments.pcap), flush=True)


if __name__ == "__main__":
    main()
