"""The coordinators' agreement on the checkpoint to restore, and on when to write the next.

Each host announces the steps that it has completed, and begins the next once all have. Nodes
write only while all are halted and no frame is in transit, so their files are a consistent cut.
"""

import os
import secrets
import time
from functools import reduce
from operator import xor
from typing import Final

import msgspec

from lighttime.emulator.checkpoints.files import CheckpointId
from lighttime.emulator.checkpoints.keeper import read_inventory
from lighttime.emulator.checkpoints.period import read_period_variable
from lighttime.emulator.context import CoordinatorContext
from lighttime.emulator.sync.scheduler import DispatchState
from lighttime.emulator.sync.table import (
    CHECKPOINT_GENERATION,
    CHECKPOINT_NUMBER,
    CHECKPOINT_TOKEN,
    GENERATION,
    SAVED_COUNT,
    WRITTEN_COUNT,
)

# A step's number, modulo `_CYCLE_LENGTH`, says what the host has completed.
# With 1, its nodes have written a checkpoint or, in step 1, have restored one.
_READY: Final = 2  # that checkpoint is synced and copied, and the next is due
_HALTED: Final = 0  # its nodes have halted, and their frames have been sent
_CYCLE_LENGTH: Final = 3
_MAX_TIME_SHARE: Final = 0.025  # of the wall time, for which the nodes are halted
_MIN_PERIOD_SECONDS: Final = 5.0
# For `_MIN_PERIOD_SECONDS` after a rollback, these two apply instead, and the period doubles.
_RECOVERY_TIME_SHARE: Final = 0.2
_MIN_RECOVERY_PERIOD_SECONDS: Final = 0.25
_ESTIMATED_NODE_SECONDS: Final = 0.03  # on one core; it sets the first period
_ROLLBACK_POLL_SECONDS: Final = 0.2


class RollbackRequiredError(Exception):
    """All processes of the host must restart."""


class HostProgress(msgspec.Struct, array_like=True, frozen=True, tag=2):
    nonce: int  # identifies the coordinator's process
    reached_time: int  # by all its nodes before the rollback; a stop must reach it again
    restorable: list[CheckpointId] | None = None  # for all its nodes; None until that is known
    token: int = 0  # derived from the nonces of all hosts, once it has chosen a checkpoint
    step: int = 0
    has_caught_up: bool = False  # its nodes have passed the `reached_time` of all hosts
    has_left: bool = False  # it takes no further step


def have_nodes_reported(schedule: DispatchState) -> bool:
    """Return whether all nodes have reported in the current generation."""
    return bool((schedule.generations[schedule.nodes] == schedule.header[GENERATION]).all())


class CheckpointBarrier:
    """The caller sends each new value of `progress` to the other hosts, after all their frames."""

    def __init__(self, context: CoordinatorContext, schedule: DispatchState) -> None:
        self.progress = HostProgress(secrets.randbits(62), context.reached_time)
        self.has_started = False  # a host has run events, so no other can restart alone
        self._context = context
        self._schedule = schedule
        self._table = context.table
        self._peers: dict[int, HostProgress | None] = dict.fromkeys(
            set(context.node_hosts) - {context.host}
        )
        self._restored: CheckpointId | None = None
        self._begun_step = 1  # `progress.step` equals it once this host has completed it
        run_config = context.run_config
        self._end_time = (
            run_config.plan.end if run_config.speed is None else run_config.fast_forward
        )
        self._written_time = 0  # the plan time of the last checkpoint
        self._start_time = self._halt_time = self._due_time = self._poll_time = 0.0
        core_count = len(os.sched_getaffinity(0))
        self._last_duration = _ESTIMATED_NODE_SECONDS * len(schedule.nodes) / core_count

    def is_starting(self) -> bool:
        """Return whether a node of some host has not been restored yet."""
        return self._begun_step == 1

    def receive_progress(self, host: int, progress: HostProgress) -> None:
        if host in self._peers:
            self._peers[host] = progress

    def handle_restart(self, host: int) -> None:
        """Note that the coordinator of `host` is another process than before."""
        if not self.has_started:
            self._peers[host] = None
        elif self._context.can_roll_back():
            raise RollbackRequiredError(f"host {host} has restarted")
        else:  # that host must not roll back beside paced nodes
            self._peers.clear()
            self._update_progress(restorable=None, has_caught_up=True)
            self._leave_barrier()

    def request_close(self) -> bool:
        """Return whether the running nodes may close. Closed ones could hold other hosts back."""
        if not all(h.has_caught_up for h in self._list_hosts()):
            return False
        self._leave_barrier()
        return True

    def advance_step(self, passed_time: int, has_delivered_frames: bool) -> None:
        """`passed_time` is the plan time that all nodes of this host have passed."""
        if self.is_starting() and not self._choose_checkpoint():
            return
        if not self.progress.has_caught_up and not self.is_starting():
            reached_time = max(host.reached_time for host in self._list_hosts())
            if passed_time >= min(reached_time, self._end_time):
                self._update_progress(has_caught_up=True)
        if self.progress.has_left:
            return
        step = self._begun_step
        if self.progress.step < step and self._is_step_complete(passed_time):
            self._update_progress(step=step)
        hosts = self._list_hosts()
        if any(host.has_left and host.step < step for host in hosts):
            self._leave_barrier()
        elif has_delivered_frames and all(
            host.token == self.progress.token and host.step >= step for host in hosts
        ):
            self._begin_next_step(passed_time)

    def _list_hosts(self) -> list[HostProgress]:
        return [self.progress, *filter(None, self._peers.values())]

    def _update_progress(self, **changes: object) -> None:
        self.progress = msgspec.structs.replace(self.progress, **changes)

    def _leave_barrier(self) -> None:
        """Abandon any checkpoint in progress."""
        if self.progress.has_left:
            return
        self._update_progress(has_left=True)
        while self._begun_step % _CYCLE_LENGTH != _READY:
            self._begun_step += 1
        if self._table.has_halted():
            self._table.begin_generation(is_halted=False)

    def _choose_checkpoint(self) -> bool:
        """Let the nodes restore the latest checkpoint of all hosts. Return whether it is known."""
        if (now := time.monotonic()) >= self._poll_time:
            self._poll_time = now + _ROLLBACK_POLL_SECONDS
            if not self._context.can_roll_back():
                raise RollbackRequiredError("the clock has started, so nodes start from stores")
        if self.progress.restorable is None:
            if (inventory := read_inventory(self._table.directory)) is None:
                return False
            self._update_progress(restorable=inventory.restorable)
        hosts = self._list_hosts()
        offers = [set(host.restorable) for host in hosts if host.restorable is not None]
        if len(offers) <= len(self._peers):
            return False
        chosen = max(set.intersection(*offers), default=CheckpointId(0, 1))
        if self._restored is None:
            self._restored = chosen
            self._table.header[CHECKPOINT_NUMBER] = chosen.number
            self._table.header[CHECKPOINT_TOKEN] = chosen.token
        elif self._restored != chosen:
            raise RollbackRequiredError("the hosts have chosen another checkpoint")
        if (token := reduce(xor, [host.nonce for host in hosts]) | 1) != self.progress.token:
            self._update_progress(token=token)
        return True

    def _is_step_complete(self, passed_time: int) -> bool:
        if self._begun_step % _CYCLE_LENGTH != _READY:
            return have_nodes_reported(self._schedule)
        header = self._table.header
        return bool(
            self._context.writes_checkpoints
            and time.monotonic() >= self._due_time
            and header[SAVED_COUNT] == header[WRITTEN_COUNT]
            and self._written_time < passed_time < self._end_time
        )

    def _begin_next_step(self, passed_time: int) -> None:
        table, completed = self._table, self._begun_step % _CYCLE_LENGTH
        if completed == _READY:
            self._halt_time, self._written_time = time.monotonic(), passed_time
            table.begin_generation(is_halted=True)
        elif completed == _HALTED:
            table.header[CHECKPOINT_NUMBER] += 1
            table.header[CHECKPOINT_TOKEN] = self.progress.token
            table.header[CHECKPOINT_GENERATION] = table.header[GENERATION] + 1
            table.begin_generation(is_halted=True)
        else:
            self._schedule_checkpoint()
            table.header[WRITTEN_COUNT] += 1
            if table.has_halted():
                table.begin_generation(is_halted=False)
            self.has_started = True
        self._begun_step += 1

    def _schedule_checkpoint(self) -> None:
        """Use the shorter of the last two durations, so that one paused process delays nothing."""
        now, duration = time.monotonic(), self._last_duration
        if self.is_starting():
            self._start_time = now
        else:
            self._last_duration = now - self._halt_time
            is_first = self._begun_step <= 1 + _CYCLE_LENGTH
            duration = self._last_duration if is_first else min(duration, self._last_duration)
        period = max(_MIN_PERIOD_SECONDS, duration / _MAX_TIME_SHARE)
        uptime = now - self._start_time
        if uptime < _MIN_PERIOD_SECONDS and any(host.reached_time for host in self._list_hosts()):
            # Failures that are more frequent than the usual period must not prevent all progress.
            period = max(_MIN_RECOVERY_PERIOD_SECONDS, uptime, duration / _RECOVERY_TIME_SHARE)
        self._due_time = now + (read_period_variable() or period)
