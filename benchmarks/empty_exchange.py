"""Time rounds without nodes: the lower bound that the network and TLS set for a run's rounds.

    python benchmarks/empty_exchange.py HOST_INDEX ADDRESS... --key-file FILE [--size BYTES]

Start it on all hosts, each with the index of its own address. In a round, a host sends one message
to each peer and waits for one from each. With `--ring`, it has only two peers.
"""

import argparse
import socket
import time
from pathlib import Path

import numpy as np

from lighttime.transport.cluster_key import read_key
from lighttime.transport.connection import Connection
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.sockets import connect_socket, create_listener

CONNECT_TIMEOUT_SECONDS = 60
WARM_UP_ROUND_COUNT = 100


class PeerConnection(Connection):
    message_count = 0

    def on_message(self, data: memoryview) -> None:
        self.message_count += 1


def connect_peer(address: tuple[str, int]) -> socket.socket:
    deadline = time.monotonic() + CONNECT_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        try:
            return connect_socket(address, CONNECT_TIMEOUT_SECONDS)
        except ConnectionRefusedError:
            time.sleep(0.1)
    raise TimeoutError(f"no listener at {address} within {CONNECT_TIMEOUT_SECONDS} s")


def connect_peers(loop: EventLoop, arguments: argparse.Namespace) -> list[PeerConnection]:
    """Connect to the peers with a lower index, and accept the others."""
    key, host = read_key(arguments.key_file), arguments.host_index
    addresses = [(address, arguments.port) for address in arguments.addresses]
    offsets = (-1, 1) if arguments.ring else range(1, len(addresses))
    with create_listener(addresses[host]) as listener:
        return [
            PeerConnection(
                loop,
                connect_peer(addresses[peer]) if peer < host else listener.accept()[0],
                key,
                is_client=peer < host,
            )
            for peer in sorted({(host + offset) % len(addresses) for offset in offsets})
        ]


def wait_for_round(loop: EventLoop, connections: list[PeerConnection], round_number: int) -> None:
    for connection in connections:
        while connection.message_count < round_number or not (round_number or connection.is_open):
            if connection.is_closed:
                raise ConnectionError(f"a peer disconnected before round {round_number}")
            loop.poll(None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("host_index", type=int)
    parser.add_argument("addresses", nargs="+")
    parser.add_argument("--key-file", type=Path, required=True)
    parser.add_argument("--port", type=int, default=4601)
    parser.add_argument("--size", type=int, default=0, help="bytes per message")
    parser.add_argument("--rounds", type=int, default=2000)
    parser.add_argument("--ring", action="store_true")
    arguments = parser.parse_args()
    loop = EventLoop()
    connections = connect_peers(loop, arguments)
    wait_for_round(loop, connections, 0)
    message = bytes(arguments.size)
    end_times = []
    for round_number in range(1, WARM_UP_ROUND_COUNT + arguments.rounds + 2):
        for connection in connections:
            connection.send(message)
        wait_for_round(loop, connections, round_number)
        end_times.append(time.perf_counter())
    milliseconds = 1e3 * np.diff(end_times[WARM_UP_ROUND_COUNT:])
    print(
        f"{len(connections)} peers, {arguments.size} B: mean {milliseconds.mean():.2f} ms, "
        f"median {np.median(milliseconds):.2f} ms, p99 {np.percentile(milliseconds, 99):.2f} ms"
    )


if __name__ == "__main__":
    main()
