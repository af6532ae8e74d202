"""A daemon that a hosts file lists at another address may still answer at its previous one."""

import contextlib
import dataclasses
import socket
import threading

from tests.cluster.test_removed_hosts import CAPTURE_NAME, start_captured_run


def copy_bytes(source, target):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            target.sendall(data)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def forward_port(port):
    """Yield another loopback port, whose connections lead to `port`."""

    def relay_connection(client):
        address = "127.0.0.1", port
        with contextlib.suppress(OSError), client, socket.create_connection(address) as server:
            threading.Thread(target=copy_bytes, args=(server, client), daemon=True).start()
            copy_bytes(client, server)

    def accept_connections():
        with contextlib.suppress(OSError):
            while True:
                client, _ = listener.accept()
                threading.Thread(target=relay_connection, args=(client,), daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        try:
            yield listener.getsockname()[1]
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def test_a_host_is_not_collected_again_at_its_previous_address(testbed):
    cluster, _ = start_captured_run(testbed, "ab")
    with forward_port(cluster.daemons["a"].port) as port:
        cluster.daemons["a"] = dataclasses.replace(cluster.daemons["a"], port=port)
        cluster.move_run("ab")
        testbed.run_command("stop", "run")
    _, *repeated_paths = cluster.run_directory.rglob(CAPTURE_NAME)
    assert not repeated_paths
