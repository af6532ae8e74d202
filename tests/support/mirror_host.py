"""A mirror server process behind a loopback gateway."""

import multiprocessing
import os
import shutil
import signal
import tempfile
from contextlib import closing, suppress
from pathlib import Path

from lighttime.cluster.local.process_lock import get_process_state, is_process_alive
from lighttime.emulator.mirror.client import MirrorClient
from lighttime.emulator.mirror.server import serve_mirrors
from lighttime.emulator.mirror.sessions import MirrorAddress
from lighttime.emulator.mirror.witness import WitnessClient
from lighttime.store.disk import DiskStore
from lighttime.store.identity import ReplicaIdentity
from lighttime.store.ledger_archive import read_ledger_chunks
from tests.support.cluster import wait_until
from tests.support.gateway import Gateway

KEY = b"key"
HOST_NAME = "mirror-host"


def list_child_pids(pid):
    child_pids = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        with suppress(OSError):  # the process has exited
            if b"\nPPid:\t%d\n" % pid in Path("/proc", name, "status").read_bytes():
                child_pids.append(int(name))
    return child_pids


class MirrorHost:
    def __init__(self, directory, serve=serve_mirrors, name=HOST_NAME):
        self.serve = serve
        self.directory = directory
        self.socket_directory = Path(tempfile.mkdtemp())
        self.gateway = Gateway(self.socket_directory, KEY)
        self.address = MirrorAddress(name, self.gateway.address)
        self.start_server()

    def start_server(self, epoch=0):
        # A forked server would inherit the locks of open stores.
        self.server = multiprocessing.get_context("forkserver").Process(
            target=self.serve,
            args=(self.socket_directory, self.directory, KEY, epoch, self.address.host),
        )
        self.server.start()

    def kill_server(self):
        """Kill the server, and wait until its children have exited too."""
        os.kill(self.server.pid, signal.SIGSTOP)
        wait_until(lambda: get_process_state(self.server.pid) == "T", "the server is paused")
        child_pids = list_child_pids(self.server.pid)
        self.server.kill()
        self.server.join()
        wait_until(lambda: not any(map(is_process_alive, child_pids)), "the children have exited")

    def wait_for_session_exit(self):
        wait_until(lambda: not list_child_pids(self.server.pid), "the sessions have exited")

    def create_store(
        self,
        directory,
        epoch=0,
        previous_addresses=(),
        report_copy=lambda: None,
        is_stopping=lambda: False,
        **options,
    ):
        client = MirrorClient(
            [self.address],
            KEY,
            "run",
            0,
            epoch,
            previous_addresses,
            report_progress=report_copy,
            is_stopping=is_stopping,
        )
        identity = ReplicaIdentity("run", 0, "node-host", epoch)
        return DiskStore(directory, replicator=client, identity=identity, **options)

    def create_witnessed_store(self, directory, epoch=0, first_epoch=0, **options):
        witness = WitnessClient([self.address], KEY, "run", 0, epoch, first_epoch)
        identity = ReplicaIdentity("run", 0, "node-host", epoch)
        return DiskStore(directory, witness=witness, identity=identity, **options)

    def verify_mirror(self, workload, epoch=0):
        """Check that a node with an empty disk recovers all of `workload`."""
        directory = Path(tempfile.mkdtemp(dir=self.directory.parent))
        with closing(self.create_store(directory, epoch)) as store:
            assert workload.verify_recovery(store)
        assert b"".join(read_ledger_chunks(directory)) == workload.rows

    def close(self):
        self.kill_server()
        self.gateway.close()
        shutil.rmtree(self.socket_directory)
