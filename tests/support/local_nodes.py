"""The nodes and the scheduler of one host, all in the test's process and driven step by step."""

import tempfile
import threading
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

import numpy as np

from lighttime.emulator.checkpoints.config import CheckpointConfig
from lighttime.emulator.context import STATUS_WIDTH, NodeContext
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.sync.lookahead import build_contact_graph
from lighttime.emulator.sync.scheduler import OPEN_GENERATION, create_dispatch_state, run_scheduler
from lighttime.emulator.sync.synchronizer import Synchronizer
from lighttime.emulator.sync.table import GENERATION, SyncTable
from lighttime.store.disk import DiskStore


class LocalNodes:
    def __init__(self, run_config, directory, resources, create_store):
        self.run_config = run_config
        self.nodes = list(range(len(run_config.plan.nodes)))
        self.table = SyncTable(directory, len(self.nodes))
        self._directory = directory
        self._resources = resources
        self._create_store = create_store
        self._schedule = create_dispatch_state(self.table, self.nodes)
        self._graph = build_contact_graph(run_config, np.ones(len(self.nodes), bool))
        self._socket = resources.enter_context(self.table.open_wake_socket(len(self.nodes)))
        self.contexts = {}
        self.syncs = {}
        for node in self.nodes:
            self.start_node(node)

    def start_node(self, node):
        """Start `node`, or a new incarnation of it, with an empty store."""
        directory = Path(tempfile.mkdtemp(dir=self._directory))
        store = self._resources.enter_context(closing(self._create_store(directory / "store")))
        context = self.contexts[node] = NodeContext(
            run_config=self.run_config,
            node=node,
            table=self.table,
            routes=self.nodes,
            runtime_directory=self._directory,
            capture_directory=directory,
            store_directory=directory / "store",
            checkpoints=CheckpointConfig(directory, self._directory, None, self.nodes, []),
            status=memoryview(bytearray(8 * STATUS_WIDTH)).cast("q"),
            is_store_disposable=False,
            can_roll_back=lambda: False,
            open_store=lambda: store,
        )
        emulated_node = EmulatedNode(self.run_config, node, store)
        emulated_node.committer.confirmed_time = -1  # as in an unpaced run
        sync = Synchronizer(context, emulated_node, False)
        self.syncs[node] = sync
        self.call_with_scheduler(sync.join_host)
        return sync

    def call_with_scheduler(self, function):
        thread = threading.Thread(target=function, daemon=True)
        thread.start()
        while thread.is_alive():
            self.run_scheduler()
            thread.join(0.001)

    def run_scheduler(self):
        self._schedule.counters[OPEN_GENERATION] = self.table.header[GENERATION]
        run_scheduler(self._schedule, self._graph, self._socket.fileno(), 0, 0)

    def report_time(self, node, time):
        """Let `node` read its input, report its next event at `time`, and request a grant."""
        sync = self.syncs[node]
        sync.clock.wait_for_wake(0, 0)
        sync.read_input()
        sync.report_times(time, sync.clock.safe_time)
        self.run_scheduler()


@contextmanager
def start_local_nodes(run_config, create_store=DiskStore):
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        yield LocalNodes(run_config, directory, resources, create_store)


def run_until_output(node):
    while not node.outbox:
        node.run_event(node.get_next_time())
