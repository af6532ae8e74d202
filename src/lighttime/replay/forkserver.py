"""The program that forks this machine's trial workers, after importing their code once.

Its standard input is a socket, on which it receives one socket for each new worker.
"""

import contextlib
import os
import signal
import socket
import sys
import traceback
from multiprocessing.connection import Connection

from lighttime.emulator.node_snapshots import import_state_modules
from lighttime.plan.garbage_collection import reduce_garbage_collection
from lighttime.protocol.routing import factory
from lighttime.replay import worker


def _serve_trials(connection: Connection) -> None:
    worker.initialize_worker()
    connection.send(os.getpid())
    sys.path[:] = connection.recv()  # for plugins, and for the class of the model
    model, directory = connection.recv()
    while True:
        trial, limits = connection.recv()
        connection.send(worker.run_trial(model, trial, None, limits, connection.send, directory))


def _run_worker(descriptor: int) -> None:
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    try:
        with contextlib.suppress(EOFError, ConnectionError):
            _serve_trials(Connection(descriptor))
    except BaseException:
        traceback.print_exc()
    os._exit(0)


def main() -> None:
    reduce_garbage_collection()
    factory.warm_up()
    import_state_modules()
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # the kernel then reaps the workers
    requests = socket.socket(fileno=sys.stdin.fileno())
    while descriptors := socket.recv_fds(requests, 1, 1)[1]:
        if not os.fork():
            os.dup2(os.open(os.devnull, os.O_RDONLY), requests.fileno())
            _run_worker(descriptors[0])
        os.close(descriptors[0])
    os.killpg(os.getpid(), signal.SIGKILL)  # the parent has exited


if __name__ == "__main__":
    main()
