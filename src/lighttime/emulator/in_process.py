"""The in-process driver: many nodes in one process, with stores in memory."""

from functools import partial
from pathlib import Path
from typing import Final

from lighttime.emulator.driver import ChildUsage, NodeCounters
from lighttime.emulator.frame import Frame, carries_signal
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.node_snapshots import NodeFiles
from lighttime.ledger.schema import ALL_KINDS, FAILED_PROCESS
from lighttime.plan.constants import UNLIMITED
from lighttime.plan.garbage_collection import use_replay_thresholds
from lighttime.plan.huge_pages import HeapCollapser
from lighttime.protocol.timers import Scheduler, Timer
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.timeline import Timeline
from lighttime.store.memory import MemoryStore

_MIN_HUGE_HEAP_NODE_COUNT: Final = 200  # the state of fewer nodes gains nothing from huge pages
_MAX_BUFFERED_ROWS: Final = 512  # a commit to memory is cheap, and each node keeps its buffer
_HEAP_CHECK_INTERVAL: Final = 10_000  # events


def _needs_sync(node: EmulatedNode) -> bool:
    """Return whether the frames in `node.outbox` depend on unsynced commit points."""
    committer = node.committer
    return committer.needs_sync or (
        any(carries_signal(frame) for _, frame, _ in node.outbox)
        and committer.is_signal_blocked(committer.store.get_durable_ticket())
    )


class LocalDriver:
    """A `Driver` of the nodes `indexes`. A subclass orders their events and carries frames.

    With `files`, it continues their snapshot on the timeline of `run_config`.
    """

    def __init__(
        self,
        run_config: RunConfig,
        indexes: list[int],
        stores: list[MemoryStore] | None,
        files: NodeFiles | None,
    ) -> None:
        self._run_config = run_config
        self._kind_mask = ALL_KINDS
        self._files = files
        self.now: int = files.snapshot.time if files else 0
        self.event_count = 0
        self._frame_count = 0
        self._syncs_frames = stores is not None
        self.stores: list[MemoryStore] = []
        self.nodes: list[EmulatedNode] = []
        timeline = Timeline(run_config)
        for position, index in enumerate(indexes):
            if files and files.snapshot.directory:
                node, store, frame_count = files.read_node(index)
                self._frame_count = max(self._frame_count, frame_count)
                if run_config is not files.run_config:
                    node.load_timeline(timeline)
            else:
                store = stores[position] if stores else MemoryStore()
                node = EmulatedNode(run_config, index, store)
            self.stores.append(store)
            self.nodes.append(node)
        self._heap = HeapCollapser()
        is_large = len(run_config.plan.nodes) >= _MIN_HUGE_HEAP_NODE_COUNT
        self._heap_check_count = 0 if is_large else UNLIMITED

    def select_record_kinds(self, kind_mask: int) -> None:
        """See `EmulatedNode.select_records`. Only ALL_KINDS permits a snapshot or a timeline."""
        self._kind_mask = kind_mask
        for node in self.nodes:
            node.select_records(kind_mask)

    def take_ledger_rows(self) -> list[bytes]:
        return [store.take_ledger_rows() for store in self.stores]

    def list_counters(self) -> list[NodeCounters]:
        return [
            NodeCounters(
                node.agent.delivery.delivered_count,
                node.agent.delivery.delivered_size,
                node.agent.custodian.budget.used,
                node.context.ledger.miss_count,
            )
            for node in self.nodes
        ]

    def get_child_usage(self) -> ChildUsage:
        return ChildUsage()

    def save_nodes(self, directory: Path) -> list[bytes]:
        assert self._files and self._run_config is self._files.run_config
        assert self._kind_mask == ALL_KINDS
        rows = self.take_ledger_rows()
        for node, store in zip(self.nodes, self.stores, strict=True):
            self._files.write_node(node, store, self._frame_count, directory)
        return rows

    def close(self) -> list[bytes]:
        for node in self.nodes:
            node.close(self.now)
        return [store.get_ledger_rows() for store in self.stores]

    def _run_event(self, position: int, time: int) -> int:
        """Process the event of `nodes[position]` at `time`, and return the time of its next one."""
        node = self.nodes[position]
        node.run_event(time)
        self.event_count += 1
        self._flush_node(node)
        if node.has_crashed:
            self.stores[position].close()
            node = self.nodes[position] = node.create_successor(self.stores[position])
            node.select_records(self._kind_mask)
        return node.get_next_time()

    def _collapse_heap_if_due(self) -> None:
        if self.event_count >= self._heap_check_count:
            self._heap_check_count += _HEAP_CHECK_INTERVAL
            self._heap.collapse_if_grown()

    def _flush_node(self, node: EmulatedNode) -> None:
        committer = node.committer
        if node.outbox:
            if self._syncs_frames and _needs_sync(node):
                committer.write_commit(node.now, True)
            for peer, frame, data in node.outbox:
                assert not isinstance(data, list), "only node processes send file ranges"
                self._send_frame(node.index, peer, frame, data)
            node.outbox = []
        is_full = not self._syncs_frames and committer.count_buffered_rows() > _MAX_BUFFERED_ROWS
        if is_full or committer.is_write_due():
            committer.write_commit(node.now, not self._syncs_frames)

    def _send_frame(self, sender: int, peer: int, frame: Frame, data: memoryview | None) -> None:
        raise NotImplementedError


class Simulation(LocalDriver):
    """All nodes on one event queue.

    Frames wait for syncs only if the caller supplies `stores`, as it must for `restart_node`.
    """

    def __init__(
        self,
        run_config: RunConfig,
        stores: list[MemoryStore] | None = None,
        files: NodeFiles | None = None,
    ) -> None:
        super().__init__(run_config, list(range(len(run_config.plan.nodes))), stores, files)
        self._queue = Scheduler(0)
        self._wakeups = [Timer() for _ in self.nodes]  # their `order` is the node index
        for node in self.nodes:
            self.schedule_node(node.index, node.get_next_time())

    def schedule_node(self, index: int, time: int) -> None:
        wakeup = self._wakeups[index]
        if time < wakeup.deadline:
            self._queue.insert_timer(wakeup, time, index)

    def load_timeline(self, run_config: RunConfig) -> None:
        """Continue with `run_config`; see `EmulatedNode.load_timeline`."""
        assert self._kind_mask == ALL_KINDS
        self._run_config, timeline = run_config, Timeline(run_config)
        for node in self.nodes:
            node.load_timeline(timeline)
            self.schedule_node(node.index, node.get_next_time())

    def run_until(self, end: int) -> None:
        with use_replay_thresholds(len(self.nodes)):
            self._run_events(end)

    def _run_events(self, end: int) -> None:
        queue = self._queue
        lookahead: int = self._run_config.settings.processing_delay
        while not queue.is_empty() and queue.get_next_deadline() <= end:
            limit = min(queue.get_next_deadline() + lookahead, end + 1)
            index = queue.pop_timer().order
            time = self.nodes[index].get_next_time()
            while time < limit:
                time = self._run_event(index, time)
            self.schedule_node(index, time)
            self._collapse_heap_if_due()
        self.now = end

    def restart_node(self, index: int) -> None:
        """Recover a node from its store after an unscripted death at the current time."""
        assert self._syncs_frames, "restart_node needs the `stores` argument"
        has_history = self.nodes[index].frame_history is not None
        node = self.nodes[index] = EmulatedNode(self._run_config, index, self.stores[index])
        if has_history:
            self._repeat_frames(node)
            self._send_missing_frames(node)
        if not node.context.incarnation:  # no RESTART record will show this death
            node.record_failure(-1, FAILED_PROCESS)
        for peer in self._run_config.plan.get_neighbors(index):
            node.set_earliest_send_time(peer, self.now)
        self.schedule_node(index, node.get_next_time())

    def _repeat_frames(self, node: EmulatedNode) -> None:
        """Do what `FrameRepeater` does between the processes of a paced run."""
        node.start_frame_history(0)
        assert node.frame_history is not None
        for peer, links in self._run_config.plan.group_links_by_neighbor(node.index)[1].items():
            history = self.nodes[peer].frame_history
            assert history is not None
            is_open = partial(self.nodes[peer].is_export_open, node.index)
            cursors = node.frame_history.get_cursors(links)
            for sent in history.list_repeats(node.index, cursors, is_open):
                if (loaded := history.load_frame(sent)) is not None:
                    self._frame_count += 1
                    node.receive_repeated_frame(peer, loaded[0], loaded[1], self._frame_count)

    def _send_missing_frames(self, node: EmulatedNode) -> None:
        history = node.frame_history
        assert history is not None
        for peer, links in self._run_config.plan.group_links_by_neighbor(node.index)[0].items():
            receiver = self.nodes[peer]
            assert receiver.frame_history is not None
            cursors = receiver.frame_history.get_cursors(links)
            keys = receiver.frame_history.list_queued_keys(links)
            for sent in history.list_missing_frames(peer, cursors, keys):
                if (loaded := history.load_frame(sent)) is not None:
                    self._frame_count += 1
                    receiver.receive_missing_frame(
                        node.index, loaded[0], loaded[1], self._frame_count, self.now
                    )
            self.schedule_node(peer, receiver.get_next_time())

    def _send_frame(self, sender: int, peer: int, frame: Frame, data: memoryview | None) -> None:
        self._frame_count += 1
        node = self.nodes[peer]
        node.receive_frame(sender, frame, data, self._frame_count)
        self.schedule_node(peer, node.get_next_time())


def run_in_process(run_config: RunConfig) -> list[bytes]:
    """Replay the whole plan and return each node's ledger rows."""
    with use_replay_thresholds(len(run_config.plan.nodes)):
        simulation = Simulation(run_config)
        simulation.run_until(run_config.plan.end)
        return simulation.close()
