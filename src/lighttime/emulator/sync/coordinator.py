"""The process that schedules the nodes of one host, and connects them to the other hosts."""

import time
from dataclasses import replace
from typing import Final, NoReturn

import numpy as np

from lighttime.emulator.change_followers import HostChangeFollower
from lighttime.emulator.checkpoints.barrier import CheckpointBarrier, have_nodes_reported
from lighttime.emulator.context import STATUS_STOP, CoordinatorContext
from lighttime.emulator.sync.host_exchange import HostExchange
from lighttime.emulator.sync.lookahead import build_contact_graph
from lighttime.emulator.sync.node_clock import Sleeper
from lighttime.emulator.sync.scheduler import (
    BUSY_COUNT,
    GRANT_COUNT,
    OPEN_GENERATION,
    UNREPORTED_COUNT,
    create_dispatch_state,
    run_scheduler,
)
from lighttime.emulator.sync.slot_control import SlotControl, choose_spin_time, count_runnable_tasks
from lighttime.emulator.sync.table import (
    CAN_SPIN,
    CHANGE_COUNT,
    GENERATION,
    HAS_INPUT,
    IS_CLOSING,
    SLOWEST_NODE,
    WAKE_COUNT,
)
from lighttime.plan.constants import MILLISECOND
from lighttime.transport.event_loop import EventLoop

# All in wall nanoseconds.
_STATUS_PERIOD: Final = 20 * MILLISECOND
_SPIN_TIME: Final = MILLISECOND
_NETWORK_POLL_PERIOD: Final = 100_000


class Coordinator:
    """In a paced run, a successor rebuilds its state from the nodes and the other hosts."""

    def __init__(self, context: CoordinatorContext) -> None:
        table = self._table = context.table
        self._status = context.status
        loop = EventLoop()
        self._sleeper = Sleeper(table, table.coordinator, loop)
        is_local = np.array(context.node_hosts) == context.host
        self._schedule = create_dispatch_state(table, np.flatnonzero(is_local).tolist())
        self._changes = HostChangeFollower(context, is_local)
        context = replace(context, run_config=self._changes.start_config)
        self._graph = build_contact_graph(context.run_config, is_local)
        table.header[CHANGE_COUNT] = self._changes.change_count
        self._barrier = (
            CheckpointBarrier(context, self._schedule) if context.can_roll_back() else None
        )
        self._exchange: HostExchange | None = None
        if not is_local.all():
            self._exchange = HostExchange(
                context, self._schedule, loop, self._sleeper, self._barrier
            )
        table.header[GENERATION] += 1
        is_paced = context.run_config.speed is not None
        self._slots = SlotControl(table, len(self._schedule.nodes), is_paced)
        self._spin_time = choose_spin_time(len(context.node_hosts), _SPIN_TIME)
        self._passed_time = 0  # the highest `bounds` that all nodes have had
        self._is_stopping = False  # the nodes have been halted in order to close

    def schedule_nodes(self) -> NoReturn:
        status_time = 0
        while True:
            if self._exchange is None:
                self._run_scheduler(_STATUS_PERIOD if self._is_open() else MILLISECOND)
                self._open_generation()
            else:
                self._serve_hosts(self._exchange)
            if not self._is_open():
                self._advance_barrier()
            if time.monotonic_ns() >= status_time:
                status_time = time.monotonic_ns() + _STATUS_PERIOD
                self._publish_progress()
                self._load_changes()
                counters = self._schedule.counters
                if not counters[UNREPORTED_COUNT]:  # starting nodes would count as other tasks
                    self._slots.update_slots(count_runnable_tasks(), int(counters[BUSY_COUNT]))
                if self._status[STATUS_STOP]:
                    self._stop_nodes()
                self._advance_barrier()

    def _load_changes(self) -> None:
        """Grant all further times on the contacts of new `apply` commands."""
        if (result := self._changes.poll_changes()) is None:
            return
        graphs, change_time = result
        self._graph = graphs.graph
        if self._exchange is not None:
            assert graphs.network_graph is not None
            self._exchange.load_graph(graphs.network_graph, change_time)
        self._table.header[CHANGE_COUNT] = self._changes.change_count
        for node in self._schedule.nodes.tolist():
            self._sleeper.wake_process(node, HAS_INPUT)

    def _run_scheduler(self, duration: int) -> None:
        descriptor = self._sleeper.wake_descriptor
        spin_time = self._spin_time if self._table.header[CAN_SPIN] and self._is_open() else 0
        run_scheduler(self._schedule, self._graph, descriptor, spin_time, duration)

    def _is_open(self) -> bool:
        return bool(self._schedule.counters[OPEN_GENERATION] == self._table.header[GENERATION])

    def _open_generation(self) -> None:
        is_starting = self._barrier is not None and self._barrier.is_starting()
        if not self._is_open() and not self._table.has_halted() and not is_starting:
            self._schedule.counters[OPEN_GENERATION] = self._table.header[GENERATION]

    def _advance_barrier(self) -> None:
        if self._barrier is not None:
            has_frames = self._exchange is None or self._exchange.has_delivered_frames()
            self._barrier.advance_step(self._passed_time, has_frames)

    def _serve_hosts(self, exchange: HostExchange) -> None:
        counters = self._schedule.counters
        if exchange.deliver_input():
            self._open_generation()
        self._run_scheduler(_NETWORK_POLL_PERIOD if counters[BUSY_COUNT] else 0)
        is_busy = bool(counters[BUSY_COUNT])
        has_sent = exchange.send_output(is_busy, self._graph.bounds)
        timeout = _STATUS_PERIOD if self._is_open() else MILLISECOND
        self._sleeper.poll_loop(0 if is_busy or has_sent else timeout)

    def _publish_progress(self) -> None:
        schedule = self._schedule
        self._table.progress_times[:] = self._graph.bounds
        # A bound falls again when its node reads a passive frame.
        self._passed_time = max(self._passed_time, int(self._graph.bounds[schedule.nodes].min()))
        schedule.header[WAKE_COUNT] = schedule.counters[GRANT_COUNT]
        is_unreported = schedule.generations[schedule.nodes] != schedule.header[GENERATION]
        schedule.header[SLOWEST_NODE] = (
            schedule.nodes[is_unreported.argmax()]
            if is_unreported.any()
            else schedule.event_times.argmin()
        )

    def _stop_nodes(self) -> None:
        """Halt the unpaced nodes, and let them close once all have halted."""
        header = self._table.header
        if header[IS_CLOSING] or not have_nodes_reported(self._schedule):
            return
        if self._is_stopping and self._table.has_halted():
            header[IS_CLOSING] = 1
            for node in self._schedule.nodes.tolist():
                self._sleeper.wake_process(node, HAS_INPUT)
        elif self._is_open() and (self._barrier is None or self._barrier.request_close()):
            self._is_stopping = True
            self._table.begin_generation(is_halted=True)
