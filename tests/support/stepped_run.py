"""Runs the unpaced loops of all nodes in turn, with a simulated wall clock and simulated disks."""

import threading
from concurrent.futures import Future
from functools import partial

from lighttime.emulator import unpaced_loop
from lighttime.emulator.checkpoints.node_checkpoints import NodeCheckpoints
from lighttime.emulator.context import PHASE_FINISHED, STATUS_PHASE
from lighttime.emulator.node_status import StatusWriter
from lighttime.emulator.node_store import open_successor
from lighttime.emulator.sync.table import IS_CLOSING
from lighttime.plan.constants import MILLISECOND
from lighttime.store.memory import MemoryStore
from tests.support.custody_order import StoreImage

TICK = MILLISECOND  # the wall time in which each node gets one turn
MAX_TICK_COUNT = 100_000


class SlowStore(MemoryStore):
    """A background sync takes `draw_latency()` ticks."""

    def __init__(self, draw_latency, segment_size):
        super().__init__(segment_size)
        self._draw_latency = draw_latency
        self._remaining_tick_count = 0
        self.commit_count = self.snapshot_count = 0
        self.after_sync = lambda: None

    def commit(self, records, ledger_rows, *, snapshot, wait):
        self.commit_count += 1
        self.snapshot_count += snapshot
        self._remaining_tick_count = self._remaining_tick_count or self._draw_latency()
        return super().commit(records, ledger_rows, snapshot=snapshot, wait=wait)

    def advance_sync(self):
        if self._remaining_tick_count == 1:
            self.sync_commits()
        self._remaining_tick_count = max(0, self._remaining_tick_count - 1)

    def sync_commits(self):
        super().sync_commits()
        self._remaining_tick_count = 0
        self.after_sync()

    def copy_image(self):
        """Return the synced records, with all payload writes so far."""
        payload_files = [bytes(self._payload)] if self._payload else []
        return StoreImage(list(self._records), self.get_ledger_rows(), payload_files)


class SteppedRun:
    """`host` is a `LocalNodes` with `SlowStore`s. Only one thread runs at a time."""

    def __init__(self, host, monkeypatch):
        self.host = host
        self.stores = [host.contexts[node].open_store() for node in host.nodes]
        self.tick_count = 0
        # By node: the turns that it ended although it had a grant for its next event.
        self.blocked_counts = [0] * len(host.nodes)
        self.after_tick = lambda: None
        self._turns = [threading.Semaphore(0) for _ in host.nodes]
        self._turn_end = threading.Semaphore(0)
        monkeypatch.setattr(unpaced_loop, "monotonic_ns", lambda: self.tick_count * TICK)
        for node, sync in host.syncs.items():
            sync.wait_for_grant = sync.wait_for_input = partial(self._end_turn, node)

    def run_to_end(self):
        host = self.host
        results = [Future() for _ in host.nodes]
        for node, result in enumerate(results):
            threading.Thread(target=self._run_node, args=(node, result), daemon=True).start()
        while not all(result.done() for result in results):
            self.tick_count += 1
            assert self.tick_count < MAX_TICK_COUNT, "the nodes do not finish"
            for node, result in enumerate(results):
                if not result.done():
                    self._turns[node].release()
                    self._turn_end.acquire()
                if result.done():
                    result.result()
                self.stores[node].advance_sync()
                host.run_scheduler()
            if all(c.status[STATUS_PHASE] == PHASE_FINISHED for c in host.contexts.values()):
                host.table.header[IS_CLOSING] = 1
            self.after_tick()

    def _run_node(self, node, result):
        context, sync = self.host.contexts[node], self.host.syncs[node]
        self._turns[node].acquire()
        try:
            status = StatusWriter(context, sync)
            loop = unpaced_loop.UnpacedLoop(context, sync, status, NodeCheckpoints(context))
            loop.run_until_stop()
            while sync.node.has_crashed:
                sync.node.committer.store.close()
                open_successor(context, sync)
                loop.run_until_stop()
            loop.close()
            result.set_result(None)
        except BaseException as error:
            result.set_exception(error)
        self._turn_end.release()

    def _end_turn(self, node, *_):
        sync = self.host.syncs[node]
        limit = min(sync.clock.safe_time, self.host.run_config.plan.end)
        self.blocked_counts[node] += sync.inbox.get_next_time() < limit
        self._turn_end.release()
        self._turns[node].acquire()
        sync.clock.poll_loop(0)
        return self.tick_count * TICK
