"""A host daemon's part of one run: its processes, and its vote on the run's epochs."""

import contextlib
import secrets
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from lighttime.cluster.consensus.proposer import describe_duplicate_host
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import (
    Learn,
    Read,
    Restore,
    Vote,
    VoterRequest,
    VoterState,
    merge_states,
)
from lighttime.cluster.consensus.voter_file import apply_durably, read_voter_state
from lighttime.cluster.durable_files import write_record
from lighttime.cluster.errors import RunError, retry_on_full_disk
from lighttime.cluster.host import HostStatus
from lighttime.cluster.local.command_log import CommandPublisher
from lighttime.cluster.local.inventory import get_rollback_path
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.local.spare_supervisor import SpareSupervisor
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.layout import Assignment, Layout
from lighttime.cluster.remote.remote_host import RemoteHost


class VotingHost(LocalHost):
    """Starts no process in an epoch that it has not confirmed since it was constructed."""

    def __init__(
        self, directory: Path, run_id: str, key: bytes, spare: SpareSupervisor | None = None
    ) -> None:
        super().__init__(directory, run_id, key)
        self._spare = spare or SpareSupervisor()
        self.missing_voters: list[str] = []  # of the last attempt to confirm the epoch
        # Exists while a failover has ended the nodes, so that the daemon can complete it.
        self.standby_path = self.state.control_directory / "standby"
        self._voter_lock = threading.Lock()
        self._publisher = CommandPublisher(self.state)
        self._incarnation = secrets.token_hex(8)
        self._start_time = time.monotonic()
        self._is_trusted = False
        self._voter_state: VoterState | None = None  # outlasts a restore of the files in place
        self._confirmed_record: EpochRecord | None = None
        self._installed_epoch: int | None = None  # since this object was constructed

    def ask_voter(self, request: VoterRequest) -> Vote | None:
        if isinstance(request, Restore) and not self._is_trusted and self._installed_epoch is None:
            self._check_recorded_address()
        with self._voter_lock:
            assignment = self.state.read_assignment()
            if assignment is None:
                return None
            directory, layout = self.state.control_directory, assignment.layout
            state = read_voter_state(directory, VoterState(EpochRecord(layout)))
            state = merge_states([state, self._voter_state or state])
            name = layout.get_host_name(assignment.host)
            is_trusted = self._is_trusted or not layout.has_voters()  # no old disk can harm it
            uptime = time.monotonic() - self._start_time
            vote = Vote(name, state, is_trusted, self._incarnation, uptime=uptime)
            vote = apply_durably(directory, vote, request)
            self._voter_state, self._is_trusted = vote.state, vote.is_trusted
            with contextlib.suppress(OSError):  # `restart_supervisor` repeats it
                vote = replace(vote, hold_time=self._publish_record())
            return vote

    def _check_recorded_address(self) -> None:
        """Raise RunError if this disk is a copy, and its original answers."""
        assignment = self.state.read_assignment()
        if assignment is None or self._key is None or not assignment.layout.has_voters():
            return
        entry, vote = assignment.layout.hosts[assignment.host], None
        original = RemoteHost(entry, self._key, self.state.run_id)
        with contextlib.closing(original), contextlib.suppress(OSError, RunError):
            vote = original.ask_voter(Read())
        if vote and vote.name == entry.name and vote.incarnation != self._incarnation:
            raise RunError(describe_duplicate_host(entry.name))

    def record_rollback(self, reason: str) -> None:
        """Fail the run, and make every later epoch need `resume --force`."""
        with self.lock:
            assignment = self.state.read_assignment()
            if assignment and not assignment.layout.is_forced:
                self.state.record_failure(reason)
                path = get_rollback_path(self.state)
                retry_on_full_disk(self.state.directory, partial(write_record, path, reason))

    def _publish_record(self) -> int | None:
        """Give the voter's commands and hold to the nodes. The caller holds `_voter_lock`."""
        if self._voter_state is None or not self._voter_state.record.layout.has_voters():
            return None
        if not (self._is_trusted or self._confirmed_record):  # its nodes may have a later log
            return None
        commands = self._voter_state.record.list_commands()
        if self._voter_state.is_held:
            return self._publisher.hold_clock(commands)
        self._publisher.publish_commands(commands)
        return None

    def get_held_version(self) -> object:
        """Return the version of the record for whose successor the clock waits, or None."""
        state = self._voter_state
        return state.record.get_version() if state and state.is_held else None

    def get_known_layout(self, installed_epoch: int = -1) -> Layout | None:
        """Return the latest epoch that this voter knows to be chosen, such as an installed one."""
        if self._voter_state is None or self._voter_state.record.layout.epoch < installed_epoch:
            self.ask_voter(Read())
        return self._voter_state.record.layout if self._voter_state else None

    def has_started_clock(self) -> bool:
        return self._voter_state is not None and self._voter_state.record.has_started

    def has_pending_failover(self) -> bool:
        """Return whether this voter has accepted a failover without learning the outcome."""
        state = self._voter_state
        if state is None or state.accepted is None:
            return False
        return state.accepted.record.layout.is_failover_of(state.record.layout)

    def get_status(self, *, inspect_processes: bool = False) -> HostStatus:
        status = super().get_status(inspect_processes=inspect_processes)
        status.missing_voters = self.missing_voters if status.is_active else []
        status.is_confirming = status.is_active and self._confirmed_record is None
        status.is_standby = not status.is_active and self.standby_path.exists()
        return status

    def get_inventory(self) -> HostInventory:
        inventory = super().get_inventory()
        return replace(inventory, is_continuous=inventory.epoch == self._installed_epoch)

    def is_watched(self) -> bool:
        # In this order, since `start_nodes` replaces the second marker with the first.
        paths = self.state.active_path, self.standby_path, self.state.active_path
        return any(path.exists() for path in paths)

    def _enter_standby(self) -> None:
        retry_on_full_disk(self.state.directory, partial(write_record, self.standby_path, True))

    def install_assignment(self, assignment: Assignment) -> None:
        with self.lock:
            installed = self.state.read_assignment()
            if installed is None or installed.layout.epoch < assignment.layout.epoch:
                self._installed_epoch = assignment.layout.epoch
                if assignment.layout.base_epoch_id:
                    self.state.control_directory.mkdir(exist_ok=True)
                    self._enter_standby()
                else:
                    self.standby_path.unlink(missing_ok=True)
            super().install_assignment(assignment)

    def suspend_nodes(self, epoch: int) -> None:
        """Act as `kill_nodes`, but keep taking part in failovers."""
        with self.lock:
            installed = self.state.read_assignment()
            if installed and installed.layout.epoch <= epoch and self.state.active_path.exists():
                self._enter_standby()
            self.kill_nodes(epoch)

    def end_epoch(self, epoch: int) -> None:
        """Act as `kill_nodes`, and leave the next epoch to a launcher or to the other hosts."""
        with self.lock:
            installed = self.state.read_assignment()
            if installed is None or installed.layout.epoch <= epoch:
                self.standby_path.unlink(missing_ok=True)
            self.kill_nodes(epoch)

    def _take_supervisor(self) -> subprocess.Popen[bytes]:
        return self._spare.take_process()

    def revoke_confirmation(self) -> None:
        self._confirmed_record = None

    def record_confirmation(self, record: EpochRecord) -> None:
        """Let the nodes of the epoch of `record` start, which is the current one."""
        state, epoch = self.state, record.layout.epoch
        with self.lock:
            if record.has_started and state.read_served_epoch() < epoch:  # the disk is old
                with hold_file_lock(state.startup_lock_path):
                    write_record(state.served_path, epoch)
            if record.revision:
                self.ask_voter(Learn(record))
            self._confirmed_record, self.missing_voters = record, []

    def is_confirmed(self) -> bool:
        """Return whether the assignment's epoch was confirmed, and no later one is known."""
        record, assignment = self._confirmed_record, self.state.read_assignment()
        known = self.get_known_layout()
        if record is None or assignment is None or (known and known.epoch > record.layout.epoch):
            return False
        return record.has_epoch_of(assignment.layout)

    def start_nodes(self, *, reopen: bool = False) -> None:
        with self.lock:
            assignment = self.state.read_assignment()
            if assignment and not assignment.layout.has_voters():
                self.record_confirmation(EpochRecord(assignment.layout))
            super().start_nodes(reopen=reopen)
            if self.state.active_path.exists():
                self.standby_path.unlink(missing_ok=True)

    def restart_supervisor(self) -> None:
        with self.lock:
            if self.is_confirmed():
                with self._voter_lock:
                    self._publish_record()
                super().restart_supervisor()
