"""Time an authenticated TCP connection between two processes. Usage: host_connection.py"""

import multiprocessing
import os
import statistics
import time

from lighttime.transport.blocking import open_connection
from lighttime.transport.connection import Connection
from lighttime.transport.event_loop import EventLoop
from lighttime.transport.sockets import Acceptor, create_listener

KEY = b"benchmark key"
MEGABYTE_COUNT = 1000


class Responder(Connection):
    """Answers each short message with this process's CPU time."""

    def on_message(self, data: memoryview) -> None:
        if len(data) < 1000:
            self.send(str(time.process_time()).encode())


def serve_connections(listener) -> None:
    loop = EventLoop()
    Acceptor(loop, listener, lambda stream: Responder(loop, stream, KEY))
    while True:
        loop.poll(None)


def measure_median(operation, count: int) -> float:
    durations = []
    for _ in range(count):
        start = time.perf_counter()
        operation()
        durations.append(time.perf_counter() - start)
    return statistics.median(durations)


def main() -> None:
    listener = create_listener(("127.0.0.1", 0))
    address = listener.getsockname()
    multiprocessing.Process(target=serve_connections, args=(listener,), daemon=True).start()
    handshake = measure_median(lambda: open_connection(address, KEY).close(), 200)
    with open_connection(address, KEY) as connection:

        def get_server_time() -> float:
            connection.send(bytes(100))
            return float(connection.receive())

        round_trip = measure_median(get_server_time, 5000)
        message = os.urandom(1_000_000)
        clocks = get_server_time, time.process_time, time.perf_counter
        starts = [read_clock() for read_clock in clocks]
        for _ in range(MEGABYTE_COUNT):
            connection.send(message)
        receiver, sender, wall = (
            read() - start for read, start in zip(clocks, starts, strict=True)
        )
    print(
        f"handshake {handshake * 1e3:.2f} ms, round trip {round_trip * 1e6:.0f} us, "
        f"{MEGABYTE_COUNT / wall:.0f} MB/s, CPU per GB: sender {sender:.2f} s, "
        f"receiver {receiver:.2f} s"
    )


if __name__ == "__main__":
    main()
