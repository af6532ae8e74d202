"""Loads the changes of `apply` commands in the running processes (journal/live-changes.md).

The coordinator loads a change first, and then counts it in CHANGE_COUNT. Until then, the nodes of
its host neither pass the change's load limit, nor promise a time after the change.
"""

from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from lighttime.emulator.command_reader import CommandReader
from lighttime.emulator.context import CoordinatorContext, NodeContext
from lighttime.emulator.pacing import Pacer
from lighttime.emulator.shared_cost_tables import share_changed_cost_tables
from lighttime.emulator.sync.lookahead import ContactGraph, build_contact_graph
from lighttime.emulator.sync.synchronizer import Synchronizer
from lighttime.emulator.sync.table import CHANGE_COUNT
from lighttime.plan.constants import MINUTE, NEVER
from lighttime.scenario.changed_input import ChangedInputs, list_changes, select_apply_commands
from lighttime.scenario.commands import Command, read_commands
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.timeline import Timeline

# A load takes several milliseconds of CPU time, so 1,000 at once delay the run.
MAX_LOAD_PERIOD: Final = 10 * MINUTE


def _load_node_input(context: NodeContext, changes: Sequence[str], is_verified: bool) -> RunConfig:
    inputs = ChangedInputs(context.host_directory, context.run_config)
    run_config = inputs.load_input(changes, is_verified=is_verified)
    if changes:
        share_changed_cost_tables(run_config, changes)
    return run_config


def load_start_config(context: NodeContext) -> RunConfig:
    """Return the input with which a node recovers from its store."""
    return _load_node_input(context, list_changes(read_commands(context.runtime_directory)), False)


class NodeChangeFollower:
    def __init__(self, context: NodeContext, sync: Synchronizer) -> None:
        self._context = context
        self._sync = sync
        self._changes: tuple[str, ...] = ()
        self._granted_count = 0  # of the changes that both the node and its safe time reflect
        # The least values of the other changes.
        self.load_limit: int = NEVER
        self.change_time: int = NEVER
        self._load_time: int = NEVER  # until it is chosen

    def read_commands(self, commands: Sequence[Command]) -> None:
        self._changes = list_changes(commands)
        self._load_time = NEVER
        for command in select_apply_commands(commands)[self._granted_count :]:
            self.load_limit = min(self.load_limit, command.load_limit)
            self.change_time = min(self.change_time, command.time)
        self._limit_safe_time()

    def load_due_changes(self, pacer: Pacer) -> None:
        """Call this between events, after each `Synchronizer.read_input`.

        The nodes load in turn, within the first half of the time to the load limit.
        """
        if self.load_limit == NEVER:
            return
        if self._load_time == NEVER:
            period = min(MAX_LOAD_PERIOD, max(0, self.load_limit - pacer.wall_time) // 2)
            node_count = len(self._context.run_config.plan.nodes)
            self._load_time = pacer.wall_time + period * self._context.node // node_count
        if pacer.is_paused or pacer.admission_time >= self._load_time:
            self.load_changes()
        else:
            self._limit_safe_time()

    def load_changes(self) -> None:
        """Only limit the safe time unless the coordinator has loaded the changes."""
        if self.load_limit == NEVER:
            return
        sync, context, changes = self._sync, self._context, self._changes
        if sync.clock.header[CHANGE_COUNT] < len(changes):
            self._limit_safe_time()
            return
        sync.clock.wait_for_wake(0, 0)  # takes the last grant of the former contact graph
        sync.read_input()
        self._limit_safe_time()
        branch_count = len(context.run_config.list_branches()) + len(changes)
        if len(sync.node.timeline.run_config.list_branches()) < branch_count:
            sync.node.load_timeline(Timeline(_load_node_input(context, changes, True)))
        self._granted_count = len(changes)
        self.load_limit = self.change_time = self._load_time = NEVER

    def _limit_safe_time(self) -> None:
        clock = self._sync.clock
        if clock.safe_time > self.load_limit:
            clock.safe_time = self.load_limit + 1


class ChangedGraphs(NamedTuple):
    commands: list[Command]  # the `apply` commands that they reflect
    graph: ContactGraph  # of the contacts to the host's nodes
    network_graph: ContactGraph | None  # of all contacts; None if the host has all nodes


class HostChangeFollower:
    """The coordinator's input. A thread loads each change, because all nodes need its grants."""

    def __init__(self, context: CoordinatorContext, is_local: NDArray[np.bool_]) -> None:
        self._inputs = ChangedInputs(context.host_directory, context.run_config)
        self._commands = CommandReader(context.runtime_directory, context.status)
        self._is_local = is_local
        self._executor = ThreadPoolExecutor(1)
        self._future: Future[ChangedGraphs] | None = None
        commands = select_apply_commands(self._commands.log.commands)
        self.start_config = self._inputs.load_input(list_changes(commands))
        self.change_count = len(commands)

    def poll_changes(self) -> tuple[ChangedGraphs, int] | None:
        """Return newly built graphs, and the time of their earliest new change."""
        if self._future is None:
            if self._commands.refresh_log():
                commands = select_apply_commands(self._commands.log.commands)
                if len(commands) != self.change_count:
                    self._future = self._executor.submit(self._build_graphs, commands)
            return None
        if not self._future.done():
            return None
        loaded = self._future.result()
        self._future = None
        time = min(command.time for command in loaded.commands[self.change_count :])
        self.change_count = len(loaded.commands)
        return loaded, time

    def _build_graphs(self, commands: list[Command]) -> ChangedGraphs:
        changes, is_local = list_changes(commands), self._is_local
        run_config = self._inputs.find_input(changes) or self._inputs.run_builder(changes)
        graph, network_graph = build_contact_graph(run_config, is_local), None
        if not is_local.all():
            network_graph = build_contact_graph(run_config, np.ones_like(is_local))
        return ChangedGraphs(commands, graph, network_graph)
