"""Publishes a node's progress in its row of the status table."""

from time import monotonic_ns

from lighttime.emulator.context import (
    PHASE_CONNECTING,
    STATUS_CREATION_TIME,
    STATUS_DELIVERED_BYTES,
    STATUS_DELIVERED_COUNT,
    STATUS_MISS_COUNT,
    STATUS_PHASE,
    STATUS_PLAN_TIME,
    STATUS_PROGRESS_TIME,
    STATUS_ROWS_REQUEST,
    STATUS_SAMPLE_REQUEST,
    STATUS_STORED_BYTES,
    STATUS_WAITING_FOR,
    NodeContext,
)
from lighttime.emulator.sampler import Sampler
from lighttime.emulator.sync.synchronizer import Synchronizer
from lighttime.emulator.sync.table import SLOWEST_NODE


class StatusWriter:
    def __init__(self, context: NodeContext, sync: Synchronizer) -> None:
        self.row = context.status
        self.phase = PHASE_CONNECTING
        self._sync = sync
        self._sampler = Sampler(context)
        self._progress_time: memoryview = context.table.progress_times[context.node :].data

    def write_status(self, max_time: int) -> None:
        """Publish the plan time before which the node has no event left, at most `max_time`."""
        row = self.row
        sync = self._sync
        node = sync.node
        progress_time: int = self._progress_time[0]
        time = min(sync.inbox.get_next_time(), max(sync.clock.safe_time, progress_time))
        time = max(node.now, min(time, max_time))
        if time != row[STATUS_PLAN_TIME] or self.phase != row[STATUS_PHASE]:
            row[STATUS_PROGRESS_TIME] = monotonic_ns()
        row[STATUS_PLAN_TIME] = time
        slowest_node: int = sync.clock.header[SLOWEST_NODE]
        row[STATUS_WAITING_FOR] = -1 if slowest_node == node.index else slowest_node
        row[STATUS_DELIVERED_COUNT] = node.agent.delivery.delivered_count
        row[STATUS_DELIVERED_BYTES] = node.agent.delivery.delivered_size
        row[STATUS_STORED_BYTES] = node.agent.custodian.budget.used
        row[STATUS_MISS_COUNT] = node.context.ledger.miss_count
        row[STATUS_CREATION_TIME] = node.last_creation_time
        row[STATUS_PHASE] = self.phase
        if row[STATUS_SAMPLE_REQUEST] or row[STATUS_ROWS_REQUEST]:
            self._sampler.answer_requests(node, time)
